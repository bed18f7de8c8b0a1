//! What the names of a dataset's shards say of the others, as `train-00002-of-00008.parquet` does.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use crate::DatasetError;
use crate::files::DataFile;

/// Prose is numbered too, as in `lecture-1-of-3.txt`, but with fewer digits.
const PADDED_DIGITS_MIN: usize = 3;
const HASH_DIGITS_MIN: usize = 8;
const NUMBERS_SHOWN_MAX: usize = 5;

struct Shard<'a> {
    path: &'a Path,
    /// The rest of its name, which all shards of its split share, however often that was cut or packed anew.
    family: String,
    number: u64,
    count: Option<u64>,
}

impl<'a> Shard<'a> {
    fn of(file: &'a DataFile) -> Option<Self> {
        let pieces = Vec::from_iter(file.stem().split(['-', '_', '.']));
        let number = |at: usize| pieces[at].parse::<u64>().ok();
        let is_padded = |at: usize| pieces[at].len() >= PADDED_DIGITS_MIN;
        let is_table = file.table().is_some();
        let counted = (2..pieces.len()).rev().find_map(|last| {
            let is_counted = pieces[last - 1] == "of" && (is_table || is_padded(last));
            Some((last - 2..=last, number(last - 2)?, Some(number(last).filter(|_| is_counted)?)))
        });
        let numbered = || {
            let last = pieces.len() - 1;
            Some((last..=last, number(last).filter(|_| is_table && is_padded(last))?, None))
        };
        let (place, number, count) = counted.or_else(numbered)?;
        // Hugging Face used to end a name with the hash of its contents. A date there tells two crawls apart.
        let is_hash = |piece: &str| {
            piece.len() >= HASH_DIGITS_MIN
                && piece.bytes().all(|byte| byte.is_ascii_hexdigit())
                && piece.bytes().any(|byte| byte.is_ascii_alphabetic())
        };
        let after = pieces[place.end() + 1..].iter().filter(|piece| !is_hash(piece));
        let family =
            Vec::from_iter(pieces[..*place.start()].iter().chain(&["*"]).chain(after).copied()).join("-");
        Some(Self { path: &file.path, family, number, count })
    }
}

/// Refuses two uploads of one split, since nothing tells which is meant. Returns a warning for each split that lacks shards.
pub(crate) fn check(files: &[DataFile]) -> Result<Vec<String>, DatasetError> {
    let shards = Vec::from_iter(files.iter().filter_map(Shard::of));
    let (mut first_of_family, mut by_number) = (BTreeMap::new(), BTreeMap::new());
    let mut sets = BTreeMap::<_, Vec<&Shard>>::new();
    for shard in &shards {
        let family = (shard.path.parent(), &shard.family);
        if shard.count.is_some() {
            let first: &Shard = first_of_family.entry(family).or_insert(shard);
            let twin = by_number.insert((family, shard.number), shard);
            if let Some(other) = (first.count != shard.count).then_some(first).or(twin) {
                return Err(DatasetError::TwoUploads(other.path.into(), shard.path.into()));
            }
        }
        sets.entry((&shard.family, shard.count)).or_default().push(shard);
    }
    let mut warnings = Vec::new();
    for mut set in sets.into_values() {
        // One set may be spread over folders, or each folder may have a set of its own.
        let is_one_set = BTreeSet::from_iter(set.iter().map(|shard| shard.number)).len() == set.len();
        set.sort_by_key(|shard| shard.path.parent());
        let splits = set.chunk_by(|one, other| is_one_set || one.path.parent() == other.path.parent());
        warnings.extend(splits.filter_map(lacking));
    }
    Ok(warnings)
}

fn lacking(set: &[&Shard]) -> Option<String> {
    let numbers = BTreeSet::from_iter(set.iter().map(|shard| shard.number));
    let (&lowest, &highest) = (numbers.first()?, numbers.last()?);
    let all = match set[0].count {
        Some(count) if highest == count && lowest > 0 => 1..=count,
        Some(count) => 0..=count.checked_sub(1)?,
        // Without a count, only a few gaps in a run from the start mean anything. Other numbers are years or ids.
        None if lowest <= 1 && highest < 2 * numbers.len() as u64 => lowest..=highest,
        None => return None,
    };
    let count = all.end() - all.start() + 1;
    let missing = Some(count - numbers.range(all.clone()).count() as u64).filter(|&missing| missing > 0)?;
    let shown = all.filter(|number| !numbers.contains(number)).take(NUMBERS_SHOWN_MAX);
    let shown = Vec::from_iter(shown.map(|number| number.to_string())).join(", ");
    Some(format!(
        "{missing} of the {count} shards that go with {} are missing (number {shown}{}). If you meant to have all, fetch the dataset again.",
        set[0].path.display(),
        if missing > NUMBERS_SHOWN_MAX as u64 { " and more" } else { "" }
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn checked(names: &str) -> Result<Vec<String>, String> {
        let file = |name: &str| DataFile::new(name.into(), 0, std::time::UNIX_EPOCH, "text");
        check(&Vec::from_iter(names.split(' ').map(file))).map_err(|error| error.to_string())
    }

    #[test]
    fn two_uploads_of_a_split_are_refused() {
        for names in [
            "train-00000-of-00001.parquet train-00001-of-00002.parquet",
            "train-00000-of-00001-3fa9c01be7.parquet train-00000-of-00001-d41d8cd98f.parquet",
            "c4-train.0000-of-0001.json c4-train.0000-of-0001.json.gz",
            "data-00000-of-00001.arrow data-00000-of-00002.parquet",
            "shard_1_of_2.csv shard_1_of_3.csv",
            "books-000-of-002.txt books-000-of-001.txt.zst",
        ] {
            let error = checked(names).unwrap_err();
            assert!(names.split(' ').all(|name| error.contains(name)), "{error}");
        }
    }

    #[test]
    fn missing_shards_are_counted_and_named() {
        for (names, count, numbers) in [
            ("a-0000-of-0004.json a-0002-of-0004.json", "2 of the 4 ", "(number 1, 3)"),
            ("a-2-of-3.csv a-3-of-3.csv", "1 of the 3 ", "(number 1)"),
            ("a-00001-of-99999999999.jsonl", "99999999998 of the ", "(number 0, 2, 3, 4, 5 and more)"),
            (
                "de/a-0-of-2.csv en/a-0-of-2.csv en/a-1-of-2.csv",
                "1 of the 2 shards that go with de/",
                "(number 1)",
            ),
            ("000_00000.parquet 000_00001.parquet 000_00003.parquet", "1 of the 4 ", "(number 2)"),
        ] {
            let warnings = checked(names).unwrap();
            assert!(
                matches!(&warnings[..], [one] if one.starts_with(count) && one.contains(numbers)),
                "{warnings:?}"
            );
        }
    }

    #[test]
    fn whole_sets_side_by_side_are_no_fault() {
        for names in [
            "code-00000-of-00001.parquet web-00000-of-00002.parquet web-00001-of-00002.parquet",
            "de/train-0-of-1.jsonl en/train-0-of-2.jsonl en/train-1-of-2.jsonl",
            "train-0-of-1.de.jsonl train-0-of-1.en.jsonl",
            "crawl-0-of-1-20260101.jsonl crawl-0-of-1-20260201.jsonl",
            "a/train-001-of-002.jsonl b/train-002-of-002.jsonl",
            "lecture-1-of-3.txt lecture-1-of-5.txt",
            "news-2019.csv news-2021.csv part-001.csv part-002.csv a-0-of-0.csv",
        ] {
            assert_eq!(checked(names), Ok(Vec::new()), "{names}");
        }
    }
}
