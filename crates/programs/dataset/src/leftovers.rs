//! Files that the programs which write datasets leave beside them, and don't read themselves.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{fs, io};

use serde_json::Value;

use crate::DatasetError;
use crate::files::DataFile;

/// Takes them out of `files`, which are below `root`.
pub(crate) fn extract(root: &Path, files: &mut Vec<DataFile>) -> Result<Vec<DataFile>, DatasetError> {
    let folders = files.iter().flat_map(|file| below(root, &file.path)).filter_map(Path::parent);
    let listings =
        BTreeSet::from_iter(folders).into_iter().map(|folder| Ok((folder.into(), Listing::of(folder)?)));
    let listings: BTreeMap<PathBuf, _> = listings.collect::<Result<_, DatasetError>>()?;
    let is_leftover = |path: &Path| path.parent().is_some_and(|folder| listings[folder].excludes(path));
    Ok(files.extract_if(.., |file| below(root, &file.path).any(is_leftover)).collect())
}

/// The path, and the folders between it and `root`.
fn below<'a>(root: &'a Path, path: &'a Path) -> impl Iterator<Item = &'a Path> {
    path.ancestors().take_while(move |&path| path != root)
}

/// What Hugging Face's `datasets` has noted in one folder.
struct Listing {
    shards: Option<BTreeSet<String>>,
    /// Its splits, or the present one of the revisions in the Hub's cache.
    subfolders: Option<BTreeSet<String>>,
    may_have_caches: bool,
    /// It is the Hub's cache of a dataset, whose snapshots are links to its blobs.
    has_blobs: bool,
}

impl Listing {
    fn of(folder: &Path) -> Result<Self, DatasetError> {
        if folder.join("_delta_log").is_dir() {
            return Err(DatasetError::DeltaTable(folder.into()));
        }
        let shards = listed(folder, "state.json", "_data_files", "/filename")?;
        for path in shards.iter().flatten().map(|name| folder.join(name)) {
            fs::metadata(&path).map_err(DatasetError::unreadable(&path))?;
        }
        Ok(Self {
            shards,
            subfolders: listed(folder, "dataset_dict.json", "splits", "")?.or(present_revision(folder)?),
            may_have_caches: folder.join("dataset_info.json").exists(),
            has_blobs: is_hubs_cache(folder),
        })
    }

    fn excludes(&self, path: &Path) -> bool {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let lacks =
            |list: &Option<BTreeSet<String>>| list.as_ref().is_some_and(|list| !list.contains(&*name));
        match name.ends_with(".arrow") {
            true => lacks(&self.shards) || self.may_have_caches && name.starts_with("cache-"),
            false if self.has_blobs => name == "blobs" || name == "refs",
            // Spark and Hadoop keep unfinished tasks' files there.
            false => (name == "_temporary" || lacks(&self.subfolders)) && path.is_dir(),
        }
    }
}

fn is_hubs_cache(folder: &Path) -> bool {
    ["blobs", "refs", "snapshots"].iter().all(|name| folder.join(name).is_dir())
        || folder.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"datasets--"))
}

/// The one that `refs/main` names, if `folder` holds several revisions of a dataset.
fn present_revision(folder: &Path) -> Result<Option<BTreeSet<String>>, DatasetError> {
    let Some(cache) = folder.parent().filter(|&cache| folder.ends_with("snapshots") && is_hubs_cache(cache))
    else {
        return Ok(None);
    };
    let entries = fs::read_dir(folder).map_err(DatasetError::unreadable(folder))?;
    let revisions = Vec::from_iter(
        entries.flatten().filter(|entry| entry.path().is_dir()).map(|entry| entry.file_name()),
    );
    match fs::read_to_string(cache.join("refs/main")) {
        _ if revisions.len() < 2 => Ok(None),
        Ok(main) if revisions.contains(&main.trim().into()) => Ok(Some([main.trim().into()].into())),
        _ => Err(DatasetError::Revisions(folder.into())),
    }
}

/// The name at `pointer` in each element of the list `key`. Another program's file of this name has no such list.
fn listed(
    folder: &Path,
    file: &str,
    key: &str,
    pointer: &str,
) -> Result<Option<BTreeSet<String>>, DatasetError> {
    let path = folder.join(file);
    let bytes = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        read => read.map_err(DatasetError::unreadable(&path))?,
    };
    let notes: Value = serde_json::from_slice(&bytes).unwrap_or_default();
    let name = |element: &Value| Some(element.pointer(pointer)?.as_str()?.into());
    Ok(notes[key].as_array().and_then(|list| list.iter().map(name).collect()))
}
