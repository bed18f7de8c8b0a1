use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use async_trait::async_trait;
use bytes::Bytes;
use hivemesh_durable::{sync_name, write_synced};

use crate::{DRAFT_PREFIX, Disk};

/// A [`Disk`] in a real directory.
pub struct Folder(PathBuf);

impl Folder {
    /// Creates the directory if need be.
    pub fn open(path: impl Into<PathBuf>) -> io::Result<Self> {
        let path = path.into();
        fs::create_dir_all(&path)?;
        Ok(Self(path))
    }

    async fn on_file<T: Send + 'static>(
        &self,
        name: &str,
        job: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let path = self.0.join(name);
        tokio::task::spawn_blocking(move || job(&path)).await?
    }
}

fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

#[async_trait]
impl Disk for Folder {
    async fn read(&self, name: &str) -> io::Result<Option<Bytes>> {
        let directory = self.0.clone();
        self.on_file(name, move |path| match unless_missing(fs::read(path))? {
            Some(file) => Ok(Some(file.into())),
            // If the whole folder is gone, its disk may only be away.
            None => fs::metadata(directory).map(|_| None),
        })
        .await
    }

    async fn write(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.on_file(name, move |path| fs::write(path, bytes)).await
    }

    async fn append(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.on_file(name, move |path| {
            File::options().create(true).append(true).open(path)?.write_all(&bytes)
        })
        .await
    }

    async fn sync(&self, name: &str) -> io::Result<()> {
        self.on_file(name, |path| {
            File::options().write(true).open(path)?.sync_all()?;
            sync_name(path)
        })
        .await
    }

    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let from = self.0.join(from);
        self.on_file(to, move |to| fs::rename(from, to).and_then(|()| sync_name(to))).await
    }

    async fn create(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        let draft = self.0.join(format!("{DRAFT_PREFIX}{name}"));
        self.on_file(name, move |path| {
            write_synced(&draft, &bytes)?;
            fs::rename(draft, path).and_then(|()| sync_name(path))
        })
        .await
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        self.on_file(name, |path| unless_missing(fs::remove_file(path)).map(drop)).await
    }

    async fn list(&self, prefix: &str) -> io::Result<Vec<String>> {
        let prefix = prefix.to_owned();
        self.on_file("", move |directory| {
            let mut names = Vec::new();
            for entry in fs::read_dir(directory)? {
                names.extend(entry?.file_name().into_string().ok().filter(|name| name.starts_with(&prefix)));
            }
            names.sort();
            Ok(names)
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_folder_that_is_away_is_an_error_and_not_an_empty_one() {
        let directory = tempfile::tempdir().unwrap();
        let disk = Folder::open(directory.path().join("store")).unwrap();
        fs::rename(directory.path().join("store"), directory.path().join("away")).unwrap();
        assert_eq!(disk.read("log").await.unwrap_err().kind(), io::ErrorKind::NotFound);
    }

    #[tokio::test]
    async fn files_are_replaced_appended_listed_and_removed() {
        let directory = tempfile::tempdir().unwrap();
        let disk = Folder::open(directory.path()).unwrap();
        disk.replace("log-1", "ab".into()).await.unwrap();
        disk.append("log-1", "c".into()).await.unwrap();
        disk.write("other", "x".into()).await.unwrap();
        assert_eq!(disk.read("log-1").await.unwrap().unwrap(), "abc");
        assert_eq!(disk.list("log").await.unwrap(), ["log-1"]);

        disk.remove("log-1").await.unwrap();
        disk.remove("log-1").await.unwrap();
        assert_eq!(disk.read("log-1").await.unwrap(), None);
    }
}
