use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use async_trait::async_trait;
use bytes::Bytes;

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

/// Makes the names in a folder survive a power cut, as far as its file system lets a program ask for that.
///
/// Windows can't open a folder, and journals names by itself. Some shared folders, such as VirtualBox's and older SMB
/// mounts, have no such call. Their files' contents are still synced, and their names are left to the server.
pub fn sync_folder(folder: &Path) -> io::Result<()> {
    if !cfg!(unix) {
        return Ok(());
    }
    match File::open(folder)?.sync_all() {
        Err(error) if matches!(error.kind(), io::ErrorKind::InvalidInput | io::ErrorKind::Unsupported) => {
            Ok(())
        }
        synced => synced,
    }
}

/// Syncs the folder that holds `file`.
pub fn sync_name(file: &Path) -> io::Result<()> {
    file.parent().map_or(Ok(()), sync_folder)
}

#[async_trait]
impl Disk for Folder {
    async fn read(&self, name: &str) -> io::Result<Option<Bytes>> {
        self.on_file(name, |path| unless_missing(fs::read(path).map(Bytes::from))).await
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
            let mut file = File::create(&draft)?;
            file.write_all(&bytes)?;
            file.sync_all()?;
            drop(file);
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

    /// Linux's `/proc` answers as such shared folders do.
    #[test]
    #[cfg(target_os = "linux")]
    fn a_folder_that_cannot_be_synced_is_no_error_but_a_missing_one_is() {
        assert_eq!(File::open("/proc").unwrap().sync_all().unwrap_err().kind(), io::ErrorKind::InvalidInput);
        sync_folder("/proc".as_ref()).unwrap();
        assert_eq!(sync_folder("/proc/missing".as_ref()).unwrap_err().kind(), io::ErrorKind::NotFound);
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
