//! Which files of a folder are its data.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use crate::DatasetError;
use crate::error::Problem;
use crate::read::read;

/// What Hugging Face keeps beside a dataset's rows.
const METADATA: [&str; 5] =
    ["README.md", "dataset_dict.json", "dataset_info.json", "dataset_infos.json", "state.json"];
/// The names that Hugging Face knows splits by.
const TRAINING_SPLITS: [&str; 2] = ["train", "training"];
const SCORING_SPLITS: [&str; 8] =
    ["dev", "eval", "evaluation", "test", "testing", "val", "valid", "validation"];

#[derive(Debug)]
pub(crate) struct DataFile {
    pub path: PathBuf,
    pub bytes: u64,
    pub modified: SystemTime,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TableFormat {
    Parquet,
    Arrow,
    Jsonl,
    /// CSV or TSV.
    Delimited,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Split {
    Training,
    Scoring,
}

/// The files to read, in order of their names, and those that are left out.
pub(crate) type FileList = (Vec<DataFile>, Vec<DataFile>);

impl DataFile {
    /// The kind of table that its name promises.
    pub fn table(&self) -> Option<TableFormat> {
        let name = &self.name().to_ascii_lowercase();
        let name =
            [".gz", ".zst", ".zstd"].iter().find_map(|ending| name.strip_suffix(ending)).unwrap_or(name);
        match name.rsplit_once('.')?.1 {
            "parquet" => Some(TableFormat::Parquet),
            "arrow" => Some(TableFormat::Arrow),
            "jsonl" | "json" | "ndjson" => Some(TableFormat::Jsonl),
            "csv" | "tsv" | "tab" => Some(TableFormat::Delimited),
            _ => None,
        }
    }

    fn name(&self) -> &str {
        self.path.file_name().and_then(|name| name.to_str()).unwrap_or_default()
    }

    /// Hugging Face finds a split by a word in a file's path, as in `test/0.parquet` or `c4-train.01.json.gz`.
    /// Of several, as in `train_test_split/test.csv`, the last counts.
    fn split(&self, root: &Path) -> Option<Split> {
        let path = self.path.strip_prefix(root).unwrap_or(&self.path).to_string_lossy().to_ascii_lowercase();
        path.rsplit(|letter: char| !letter.is_ascii_alphabetic()).find_map(|word| {
            let training = TRAINING_SPLITS.contains(&word).then_some(Split::Training);
            training.or(SCORING_SPLITS.contains(&word).then_some(Split::Scoring))
        })
    }

    fn lacks(&self, column: &str) -> bool {
        let start = read(self, column, &mut |_| false);
        matches!(start, Err(DatasetError::Row { problem: Problem::NoColumn { .. }, .. }))
    }
}

/// A folder that is mostly tables, or has Hugging Face's `.gitattributes`, is a dataset's: its card, scripts
/// and test splits are not for training. Nor are the test splits of a folder of text that is mostly in splits.
/// In any other folder only hidden files are passed over.
pub(crate) fn list(root: &Path, column: &str) -> Result<FileList, DatasetError> {
    let mut files = Vec::new();
    walk(root, &mut files)?;
    if !root.is_dir() {
        return Ok((files, Vec::new()));
    }
    let is_mostly = |holds: &dyn Fn(&DataFile) -> bool| {
        let size =
            |wanted| files.iter().filter(|file| holds(file) == wanted).map(|file| file.bytes).sum::<u64>();
        size(true) > size(false)
    };
    let is_metadata = |file: &DataFile| METADATA.contains(&file.name());
    let is_table = |file: &DataFile| file.table().is_some() && !is_metadata(file);
    let is_delimited = |file: &DataFile| file.table() == Some(TableFormat::Delimited);
    let (is_of_tables, is_of_other_tables) =
        (is_mostly(&is_table), is_mostly(&|file| is_table(file) && !is_delimited(file)));
    let is_dataset = is_of_tables || root.join(".gitattributes").exists();
    let is_in_splits = is_mostly(&|file| file.split(root).is_some())
        && files.iter().any(|file| file.split(root) == Some(Split::Training));

    let (mut rows, mut left_out): FileList = files.into_iter().partition(|file| match is_of_tables {
        // Beside parquet or JSONL, a CSV without the text is an index or a summary.
        true => is_table(file) && !(is_of_other_tables && is_delimited(file) && file.lacks(column)),
        false => !(is_dataset && is_metadata(file)),
    });
    let is_for_scoring = |file: &DataFile| file.split(root) == Some(Split::Scoring);
    // Whoever gives a folder of nothing but test splits means those.
    if (is_dataset || is_in_splits) && !rows.iter().all(is_for_scoring) {
        left_out.extend(rows.extract_if(.., |file| is_for_scoring(file)));
    }
    Ok((rows, left_out))
}

/// The same, but leaving out the files of the held-out text too.
pub(crate) fn list_without(
    root: &Path,
    held_out: Option<&Path>,
    column: &str,
) -> Result<FileList, DatasetError> {
    let (mut files, mut left_out) = list(root, column)?;
    if let Some(held_out) = held_out {
        let paths =
            Vec::from_iter(list(held_out, column)?.0.iter().flat_map(|file| file.path.canonicalize()));
        left_out.extend(
            files.extract_if(.., |file| file.path.canonicalize().is_ok_and(|path| paths.contains(&path))),
        );
    }
    Ok((files, left_out))
}

fn walk(path: &Path, files: &mut Vec<DataFile>) -> Result<(), DatasetError> {
    let unreadable = DatasetError::unreadable(path);
    let metadata = fs::metadata(path).map_err(&unreadable)?;
    if !metadata.is_dir() {
        // The chunks of a model of bytes look like text, but are passages out of order.
        if hivemesh_corpus::is_piece(&path.file_name().unwrap_or_default().to_string_lossy()) {
            return Err(DatasetError::Tokens(path.into()));
        }
        let modified = metadata.modified().map_err(unreadable)?;
        files.push(DataFile { path: path.into(), bytes: metadata.len(), modified });
        return Ok(());
    }
    let mut entries =
        fs::read_dir(path).and_then(Iterator::collect::<Result<Vec<_>, _>>).map_err(unreadable)?;
    entries.retain(|entry| !entry.file_name().as_encoded_bytes().starts_with(b"."));
    entries.sort_by_key(fs::DirEntry::file_name);
    entries.iter().try_for_each(|entry| walk(&entry.path(), files))
}
