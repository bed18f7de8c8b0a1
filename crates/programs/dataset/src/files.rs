//! Which files of a folder or a glob are its data.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use crate::error::Problem;
use crate::location::Location;
use crate::read::read;
use crate::{ChatTemplate, DatasetError};

/// What Hugging Face keeps beside a dataset's rows.
const METADATA: [&str; 5] =
    ["README.md", "dataset_dict.json", "dataset_info.json", "dataset_infos.json", "state.json"];
const PACKED: [&str; 4] = [".gz", ".xz", ".zst", ".zstd"];
/// The names that Hugging Face knows splits by.
const TRAINING_SPLITS: [&str; 2] = ["train", "training"];
const SCORING_SPLITS: [&str; 8] =
    ["dev", "eval", "evaluation", "test", "testing", "val", "valid", "validation"];
/// Words that may stand beside a split's name, as in `test-00001-of-00008` or `training_set`.
const FILLERS: [&str; 5] = ["data", "of", "set", "shard", "split"];

#[derive(Debug)]
pub(crate) struct DataFile {
    pub path: PathBuf,
    pub bytes: u64,
    pub modified: SystemTime,
    /// The one that holds the text, if this is a table.
    pub column: String,
    /// Its column was named with it, so it is not prose.
    pub must_be_table: bool,
    /// Its ends of text are those of documents, as in an export's held-out text. Elsewhere they are strays.
    pub marks_documents: bool,
    /// Prose is then given byte for byte, with no end after it.
    pub is_verbatim: bool,
    /// Without one, a chat is a bad row.
    pub chat_template: Option<Arc<ChatTemplate>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TableFormat {
    Parquet,
    Arrow,
    /// Lines, or an array.
    Json,
    /// CSV or TSV.
    Delimited,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Split {
    Training,
    Scoring,
}

impl Split {
    /// A name with both kinds of word, such as `train_val`, is for training.
    fn among(words: &[String]) -> Option<Self> {
        let has = |names: &[&str]| words.iter().any(|word| names.contains(&word.as_str()));
        has(&TRAINING_SPLITS).then_some(Self::Training).or(has(&SCORING_SPLITS).then_some(Self::Scoring))
    }
}

/// The files to read, in order of their names, and those that are left out.
pub(crate) type FileList = (Vec<DataFile>, Vec<DataFile>);

impl DataFile {
    pub fn new(path: PathBuf, bytes: u64, modified: SystemTime, column: &str) -> Self {
        let column = column.into();
        Self {
            path,
            bytes,
            modified,
            column,
            must_be_table: false,
            marks_documents: false,
            is_verbatim: false,
            chat_template: None,
        }
    }

    /// The kind of table that its name promises.
    pub fn table(&self) -> Option<TableFormat> {
        let name = &self.name().to_ascii_lowercase();
        let name = PACKED.iter().find_map(|ending| name.strip_suffix(ending)).unwrap_or(name);
        match name.rsplit_once('.')?.1 {
            "parquet" => Some(TableFormat::Parquet),
            "arrow" | "arrows" | "feather" | "ipc" => Some(TableFormat::Arrow),
            "jsonl" | "json" | "ndjson" => Some(TableFormat::Json),
            "csv" | "tsv" | "tab" => Some(TableFormat::Delimited),
            _ => None,
        }
    }

    pub fn is_named_as_packed(&self) -> bool {
        PACKED.iter().any(|ending| self.name().to_ascii_lowercase().ends_with(ending))
    }

    /// Its name without the endings that say how it is written and packed.
    pub fn stem(&self) -> &str {
        fn without_ending(name: &str) -> &str {
            name.rsplit_once('.')
                .filter(|(_, ending)| ending.bytes().all(|byte| byte.is_ascii_alphabetic()))
                .map_or(name, |(stem, _)| stem)
        }
        without_ending(if self.is_named_as_packed() { without_ending(self.name()) } else { self.name() })
    }

    fn name(&self) -> &str {
        self.path.file_name().and_then(|name| name.to_str()).unwrap_or_default()
    }

    /// The split after which it or a folder above it is wholly named, as `test/0.parquet` is and `dev-docs.jsonl` isn't.
    fn named_split(&self, root: &Path) -> Option<Split> {
        self.names_upward(root).find_map(|name| {
            let mut words = words_of(name.split('.').next()?);
            words.retain(|word| !FILLERS.contains(&word.as_str()));
            Split::among(&words).filter(|_| words.len() == 1)
        })
    }

    /// Failing that, any word of its path will do, as for Hugging Face: `c4-train.01.json.gz`.
    fn split(&self, root: &Path) -> Option<Split> {
        self.named_split(root)
            .or_else(|| self.names_upward(root).find_map(|name| Split::among(&words_of(&name))))
    }

    /// Its folder and the words of its name but a split's, which its neighbour of another split has too.
    fn family(&self) -> (Option<PathBuf>, Vec<String>) {
        let mut words = words_of(self.name());
        words.retain(|word| Split::among(std::slice::from_ref(word)).is_none());
        (self.path.parent().map(Into::into), words)
    }

    /// The words of each name in its path, with a blank for a split's, and without the hash that Hugging Face adds.
    fn pattern(&self, root: &Path) -> Vec<Vec<Option<String>>> {
        let is_hash = |piece: &&str| piece.len() >= 8 && piece.bytes().all(|byte| byte.is_ascii_hexdigit());
        let unless_split = |word| Split::among(std::slice::from_ref(&word)).is_none().then_some(word);
        let words = |name: Cow<str>| {
            name.split(['-', '.'])
                .filter(|piece| !is_hash(piece))
                .flat_map(words_of)
                .map(unless_split)
                .collect()
        };
        self.names_upward(root).map(words).collect()
    }

    fn has_word_for_scoring(&self, root: &Path) -> bool {
        self.names_upward(root).any(|name| is_scoring_split(&name))
    }

    fn names_upward(&self, root: &Path) -> impl Iterator<Item = Cow<'_, str>> {
        self.path.strip_prefix(root).unwrap_or(&self.path).iter().rev().map(OsStr::to_string_lossy)
    }

    fn lacks_its_column(&self) -> bool {
        let start = read(self, &mut |_| false);
        matches!(start, Err(DatasetError::Row { problem: Problem::NoColumn { .. }, .. }))
    }
}

pub(crate) fn is_scoring_split(name: &str) -> bool {
    Split::among(&words_of(name)) == Some(Split::Scoring)
}

fn words_of(name: &str) -> Vec<String> {
    let letters = Vec::from_iter(name.chars());
    let runs = letters.chunk_by(|last, next| {
        last.is_alphabetic() && next.is_alphabetic() && !(last.is_lowercase() && next.is_uppercase())
    });
    runs.filter(|run| run[0].is_alphabetic()).map(|word| String::from_iter(word).to_lowercase()).collect()
}

/// The files to train on.
fn list(written: &Path, column: &str) -> Result<FileList, DatasetError> {
    let Folder { root, mut files, mut left_out, is_of_tables, is_dataset } = Folder::open(written, column)?;
    left_out.extend(extract_scoring_splits(root, &mut files, is_of_tables, is_dataset));
    Ok((files, left_out))
}

/// Of a dataset on the Hub, which has only its files' names and sizes to go by.
pub(crate) fn not_for_training(mut files: Vec<DataFile>) -> BTreeSet<PathBuf> {
    let is_hidden = |file: &DataFile| file.path.iter().any(|name| name.as_encoded_bytes().starts_with(b"."));
    let mut left_out =
        Vec::from_iter(files.extract_if(.., |file| is_hidden(file) || METADATA.contains(&file.name())));
    let is_of_tables = share(&files, |file| file.table().is_some()) > 0.5;
    let is_data =
        |file: &DataFile| if is_of_tables { file.table().is_some() } else { file.name().contains(".txt") };
    left_out.extend(files.extract_if(.., |file| !is_data(file)));
    left_out.extend(extract_scoring_splits(Path::new(""), &mut files, is_of_tables, true));
    left_out.into_iter().map(|file| file.path).collect()
}

fn extract_scoring_splits(
    root: &Path,
    files: &mut Vec<DataFile>,
    is_of_tables: bool,
    is_dataset: bool,
) -> Vec<DataFile> {
    let is_for_training = |file: &DataFile| file.split(root) == Some(Split::Training);
    // A source tree may have a `test/` and a small `train.py`.
    let has_splits =
        files.iter().any(is_for_training) && (is_dataset || share(files, is_for_training) > 1.0 / 3.0);
    let is_named_for_scoring = |file: &DataFile| is_scoring_split(file.name());
    let families =
        BTreeSet::from_iter(files.iter().filter(|file| !is_named_for_scoring(file)).map(DataFile::family));
    // `wiki.test.txt` beside `wiki.train.txt` is a test split, even in `training_data`.
    let for_training = files.iter().filter(|file| !file.has_word_for_scoring(root));
    let patterns = BTreeSet::from_iter(for_training.map(|file| file.pattern(root)));
    let is_for_scoring = |file: &DataFile| match has_splits {
        true if file.has_word_for_scoring(root) && patterns.contains(&file.pattern(root)) => true,
        _ if is_of_tables && is_named_for_scoring(file) && families.contains(&file.family()) => true,
        true => file.split(root) == Some(Split::Scoring),
        false => is_of_tables && file.named_split(root) == Some(Split::Scoring),
    };
    // Whoever gives a folder of nothing but test splits means those.
    if files.iter().all(is_for_scoring) {
        Vec::new()
    } else {
        files.extract_if(.., |file| is_for_scoring(file)).collect()
    }
}

/// It warns here, before hours of work, and in every command that reads data. Whoever names one file means just that.
fn check_shards(written: &Path, files: &[DataFile]) -> Result<(), DatasetError> {
    if !Location::parse(written).is_one_file() {
        crate::shards::check(files)?.iter().for_each(|warning| eprintln!("Warning: {warning}"));
    }
    Ok(())
}

/// The files to score.
pub(crate) fn list_held_out(written: &Path, column: &str) -> Result<Vec<DataFile>, DatasetError> {
    let files = held_out_files(written, column)?;
    check_shards(written, &files).map(|()| files)
}

/// Of a dataset with both kinds of split, they are not the training ones.
fn held_out_files(written: &Path, column: &str) -> Result<Vec<DataFile>, DatasetError> {
    let Folder { root, mut files, is_dataset, .. } = Folder::open(written, column)?;
    if is_dataset && files.iter().any(|file| file.split(root) == Some(Split::Scoring)) {
        files.retain(|file| file.split(root) != Some(Split::Training));
    }
    Ok(files)
}

/// A glob is a folder that has only the files that it matches.
struct Folder<'a> {
    root: &'a Path,
    /// Those that hold documents, of any split.
    files: Vec<DataFile>,
    left_out: Vec<DataFile>,
    is_of_tables: bool,
    /// It is mostly tables, or has Hugging Face's `.gitattributes`. Its card and scripts are then no documents.
    is_dataset: bool,
}

impl<'a> Folder<'a> {
    fn open(written: &'a Path, column: &str) -> Result<Self, DatasetError> {
        let location = Location::parse(written);
        let (root, mut files) = (location.root(), Vec::new());
        for path in location.matches()? {
            walk(&path, location.column.unwrap_or(column), &mut files)?;
        }
        // A glob may match both a folder and its files.
        files.sort_by(|one, other| one.path.cmp(&other.path));
        files.dedup_by(|one, other| one.path == other.path);
        let is_metadata = |file: &DataFile| METADATA.contains(&file.name());
        let is_table = |file: &DataFile| file.table().is_some() && !is_metadata(file);
        let is_delimited = |file: &DataFile| file.table() == Some(TableFormat::Delimited);
        // Beside files that are named as tables, the column may be meant for those alone.
        if location.column.is_some() && !files.iter().any(is_table) {
            files.iter_mut().for_each(|file| file.must_be_table = !is_metadata(file));
        }
        if location.is_one_file() {
            return Ok(Self { root, files, left_out: Vec::new(), is_of_tables: false, is_dataset: false });
        }
        // Beside other data, a CSV without the text is an index or a fixture. If most is such, the column is wrong.
        let is_index = |file: &DataFile| is_delimited(file) && file.lacks_its_column();
        let mut left_out = crate::leftovers::extract(root, &mut files)?;
        if share(&files, is_index) <= 0.5 {
            left_out.extend(files.extract_if(.., |file| is_index(file)));
        }
        let has_attributes = root.join(".gitattributes").exists();
        let is_of_tables = share(&files, is_table) > 0.5;
        let is_dataset = is_of_tables || has_attributes;
        // People keep a spreadsheet beside their other texts, so a CSV alone doesn't make scripts of those.
        let has_only_tables = is_of_tables
            && (has_attributes || share(&files, |file| is_table(file) && !is_delimited(file)) > 0.5);
        left_out.extend(files.extract_if(.., |file| match has_only_tables {
            true => !is_table(file),
            false => is_dataset && is_metadata(file),
        }));
        Ok(Self { root, files, left_out, is_of_tables, is_dataset })
    }
}

/// By their bytes.
fn share(files: &[DataFile], holds: impl Fn(&DataFile) -> bool) -> f64 {
    let all: u64 = files.iter().map(|file| file.bytes).sum();
    files.iter().filter(|file| holds(file)).map(|file| file.bytes).sum::<u64>() as f64 / all.max(1) as f64
}

/// The files to train on, of which none is of the held-out text.
pub(crate) fn list_without(
    root: &Path,
    held_out: Option<&Path>,
    column: &str,
) -> Result<FileList, DatasetError> {
    let (mut files, mut left_out) = list(root, column)?;
    check_shards(root, &files)?;
    if let Some(held_out) = held_out {
        let paths = Vec::from_iter(
            held_out_files(held_out, column)?.iter().flat_map(|file| file.path.canonicalize()),
        );
        left_out.extend(
            files.extract_if(.., |file| file.path.canonicalize().is_ok_and(|path| paths.contains(&path))),
        );
    }
    Ok((files, left_out))
}

fn walk(path: &Path, column: &str, files: &mut Vec<DataFile>) -> Result<(), DatasetError> {
    let unreadable = DatasetError::unreadable(path);
    let metadata = fs::metadata(path).map_err(&unreadable)?;
    if !metadata.is_dir() {
        // The chunks of a model of bytes look like text, but are passages out of order.
        if hivemesh_corpus::is_piece(&path.file_name().unwrap_or_default().to_string_lossy()) {
            return Err(DatasetError::Tokens(path.into()));
        }
        let modified = metadata.modified().map_err(unreadable)?;
        files.push(DataFile::new(path.into(), metadata.len(), modified, column));
        return Ok(());
    }
    let mut entries =
        fs::read_dir(path).and_then(Iterator::collect::<Result<Vec<_>, _>>).map_err(unreadable)?;
    entries.retain(|entry| !entry.file_name().as_encoded_bytes().starts_with(b"."));
    entries.sort_by_key(fs::DirEntry::file_name);
    entries.iter().try_for_each(|entry| walk(&entry.path(), column, files))
}
