//! The number of rows that a dataset's card promises, which tells of stale or missing shards whatever their names.

use crate::files::{DataFile, is_scoring_split};

const NAME: &str = "README.md";
/// Empty rows are no documents, so a few may lack. It is a guess.
const LACKING_SHARE_MAX: f64 = 0.005;

/// A warning, if the card among the files that were left out disagrees with the `rows` that were read.
pub(crate) fn check(left_out: &[DataFile], rows: u64) -> Option<String> {
    let mut cards = left_out.iter().map(|file| &file.path).filter(|path| path.ends_with(NAME));
    let card = cards.next().filter(|_| cards.next().is_none())?;
    let promised = training_rows(&std::fs::read_to_string(card).ok()?)?;
    let cause = match rows {
        _ if rows > promised => "Files of an earlier copy may lie among the present ones",
        _ if (rows as f64) < promised as f64 * (1.0 - LACKING_SHARE_MAX) => {
            "Unless the others are empty, files are missing"
        }
        _ => return None,
    };
    Some(format!("{} lists {promised} rows to train on, but {rows} were read. {cause}.", card.display()))
}

/// Hugging Face's `push_to_hub` writes each split's `name` and then its `num_examples` into the card's front matter.
fn training_rows(card: &str) -> Option<u64> {
    let mut lines = card.lines().map(|line| line.trim_start_matches(['\u{feff}', ' ']).trim_end());
    lines.next().filter(|&first| first == "---")?;
    let (mut split, mut rows) = ("", None);
    for line in lines.take_while(|&line| line != "---") {
        match line.trim_start_matches("- ").split_once(": ") {
            Some(("name", name)) => split = name,
            Some(("num_examples", count)) if !is_scoring_split(split) => {
                rows = rows.unwrap_or(0u64).checked_add(count.parse().ok()?);
            }
            _ => {}
        }
    }
    rows
}

#[test]
fn rows_beyond_the_cards_count_and_many_too_few_are_told() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join(NAME);
    let splits =
        "  - name: train\n    num_bytes: 9\n    num_examples: 6000\n  - name: test\n    num_examples: 50\n";
    std::fs::write(&path, format!("---\ndataset_info:\n  splits:\n{splits}---\nnum_examples: 7\n")).unwrap();
    let warning = |rows| check(&[DataFile::new(path.clone(), 0, std::time::UNIX_EPOCH, "text")], rows);
    assert_eq!([6000, 5990].map(warning), [None, None]);
    assert!(
        warning(14_000).unwrap().contains("6000 rows to train on, but 14000 were read. Files of an earlier")
    );
    assert!(warning(5900).unwrap().contains("missing"));
    std::fs::write(&path, "# Owls\nnum_examples: 7\n").unwrap();
    assert_eq!(warning(6000), None);
}
