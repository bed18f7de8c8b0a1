//! The manifests in an organiser's `corpus/`: the run's first, and one for each addition.

use std::fs::{self, File};
use std::io::Read;
use std::path::Path;
use std::time::SystemTime;

use hivemesh_corpus::{Digest, Manifest};

/// How every file with a format begins, unlike the corpus's many pieces of tokens.
const FORMAT_PREFIX: &[u8; 9] = b"hivemesh ";

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct StoredManifest {
    pub sources: usize,
    pub written: SystemTime,
    pub digest: Digest,
}

/// Oldest first, since each addition has the sources of the manifest before it, and more.
pub fn manifests_in(corpus: &Path) -> Vec<StoredManifest> {
    let read = |entry: fs::DirEntry| {
        let mut prefix = [0; FORMAT_PREFIX.len()];
        File::open(entry.path()).ok()?.read_exact(&mut prefix).ok()?;
        let file = (prefix == *FORMAT_PREFIX).then(|| fs::read(entry.path()))?.ok()?;
        let sources = Manifest::decode(&file).ok()?.sources.len();
        Some(StoredManifest {
            sources,
            written: entry.metadata().ok()?.modified().ok()?,
            digest: Digest::of(&file),
        })
    };
    let mut all = Vec::from_iter(fs::read_dir(corpus).into_iter().flatten().flatten().filter_map(read));
    all.sort();
    all
}
