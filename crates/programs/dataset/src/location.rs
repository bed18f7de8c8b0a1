//! Where data is, as people write it: a file, a folder or a glob, and perhaps `#COLUMN` after it.
//!
//! A path that exists is always taken as it is, whatever signs are in its name.

use std::path::{Path, PathBuf};

use glob::Pattern;

use crate::DatasetError;

const WILDCARDS: [char; 3] = ['*', '?', '['];

pub(crate) struct Location<'a> {
    path: &'a Path,
    pub column: Option<&'a str>,
}

impl<'a> Location<'a> {
    pub fn parse(written: &'a Path) -> Self {
        let parts = written.to_str().and_then(|text| text.rsplit_once('#')).filter(|_| !written.exists());
        match parts.map(|(path, column)| (Path::new(path), column)) {
            Some((path, column)) if (path.exists() || is_glob(path)) && !column.contains(['/', '*']) => {
                Self { path, column: Some(column) }
            }
            _ => Self { path: written, column: None },
        }
    }

    /// The file or the folder. For a glob, the folder that it searches.
    pub fn root(&self) -> &'a Path {
        self.path.ancestors().find(|path| !is_glob(path)).unwrap_or(self.path)
    }

    pub fn is_one_file(&self) -> bool {
        !is_glob(self.path) && !self.path.is_dir()
    }

    /// A glob's begins with its folder's, since `*.parquet` alone says little.
    pub fn name(&self) -> String {
        let name = PathBuf::from_iter(self.root().file_name().into_iter().chain(self.below_root(self.path)));
        name.to_string_lossy().into()
    }

    /// The path itself, or all that a glob matches and is not hidden.
    pub fn matches(&self) -> Result<Vec<PathBuf>, DatasetError> {
        if !is_glob(self.path) {
            return Ok(vec![self.path.into()]);
        }
        let root = self.root();
        let mut pattern =
            Path::new(&Pattern::escape(&root.to_string_lossy())).join(self.below_root(self.path));
        // Alone, that matches only folders.
        if pattern.ends_with("**") {
            pattern.push("*");
        }
        let found = glob::glob(&pattern.to_string_lossy())
            .map_err(|error| DatasetError::Glob(self.path.into(), error.msg))?;
        let mut paths = Vec::new();
        for path in found {
            let path = path.map_err(|error| DatasetError::Unreadable(error.path().into(), error.into()))?;
            let below = self.below_root(&path);
            if !below.iter().any(|name| name.as_encoded_bytes().starts_with(b".")) {
                paths.push(root.join(below));
            }
        }
        if paths.is_empty() {
            Err(DatasetError::Glob(self.path.into(), "nothing matches it"))
        } else {
            Ok(paths)
        }
    }

    /// The library drops a leading `./` from its matches.
    fn below_root<'p>(&self, path: &'p Path) -> &'p Path {
        let root = self.root();
        path.strip_prefix(root).or_else(|_| path.strip_prefix(root.strip_prefix(".")?)).unwrap_or(path)
    }
}

fn is_glob(path: &Path) -> bool {
    path.to_string_lossy().contains(WILDCARDS) && !path.exists()
}
