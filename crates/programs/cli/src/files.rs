//! Small files that must survive a crash or a full disk.

use std::fs::{self, File, TryLockError};
use std::io::{self, Seek, SeekFrom, Write};
use std::path::Path;

use anyhow::{Result, anyhow, bail};
use hivemesh_durable::{sync_name, write_synced};
use hivemesh_world::format::{Format, Unreadable};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub fn unwritable(path: &Path, error: io::Error) -> anyhow::Error {
    let path = path.display();
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
            anyhow!("the disk is full, so {path} can't be written; free some space")
        }
        _ => anyhow!("can't write {path}: {error}; choose a folder that you may write to"),
    }
}

/// Leaves the old file or the new one, whole, and readable only by its owner. A link stays, and leads to it.
pub fn replace(path: &Path, bytes: &[u8]) -> Result<()> {
    replace_with(&tempfile::Builder::new(), path, bytes)
}

/// The same for a file with no secret in it. It may be read as any new file may.
pub fn replace_public(path: &Path, bytes: &[u8]) -> Result<()> {
    #[cfg_attr(windows, allow(unused_mut))]
    let mut drafts = tempfile::Builder::new();
    #[cfg(unix)]
    drafts.permissions(std::os::unix::fs::PermissionsExt::from_mode(0o666));
    replace_with(&drafts, path, bytes)
}

fn replace_with(drafts: &tempfile::Builder, path: &Path, bytes: &[u8]) -> Result<()> {
    let path = &fs::canonicalize(path).ok().filter(|_| path.is_symlink()).unwrap_or(path.into());
    let write = || {
        let mut draft = drafts.tempfile_in(path.parent().unwrap_or(path))?;
        draft.write_all(bytes)?;
        draft.as_file().sync_all()?;
        draft.persist(path)?;
        sync_name(path)
    };
    write().map_err(|error| unwritable(path, error))
}

/// Removes what [`replace`] has left in a folder when its process was killed.
pub fn remove_drafts(dir: &Path) -> Result<()> {
    let entries = fs::read_dir(dir).map_err(|error| unwritable(dir, error))?.flatten();
    let is_draft = |name: &str| name.strip_prefix(".tmp").is_some_and(|rest| rest.len() == 6);
    let mut drafts =
        entries.filter(|entry| entry.file_name().to_str().is_some_and(is_draft) && entry.path().is_file());
    drafts.try_for_each(|draft| remove(&draft.path()))
}

/// Needs no room on the disk, if the old file's blocks can hold the new. A power cut may leave a mixture of both.
pub fn overwrite_json(path: &Path, json: &[u8]) -> io::Result<()> {
    let mut file = File::options().write(true).open(path)?;
    let old_bytes = file.seek(SeekFrom::End(0))? as usize;
    // Spaces at its end do the old file no harm, should there be no room for them all.
    file.write_all(&b" ".repeat(json.len().saturating_sub(old_bytes)))?;
    file.rewind()?;
    file.write_all(&[json, &b" ".repeat(old_bytes.saturating_sub(json.len()))].concat())?;
    file.sync_data()
}

/// Keeps the computer's other users out of a file or a folder, where its file system knows of users.
#[cfg(unix)]
pub fn make_private(path: &Path) {
    let mode = if path.is_dir() { 0o700 } else { 0o600 };
    let _ = fs::set_permissions(path, std::os::unix::fs::PermissionsExt::from_mode(mode));
}

/// A user's folders are private already.
#[cfg(windows)]
pub fn make_private(_path: &Path) {}

/// A new file that anyone may read, and that survives a power cut once this returns.
pub fn create(path: &Path, bytes: &[u8]) -> Result<()> {
    write_synced(path, bytes).and_then(|()| sync_name(path)).map_err(|error| unwritable(path, error))
}

/// The new name survives a power cut once this returns.
pub fn rename(from: &Path, to: &Path) -> Result<()> {
    fs::rename(from, to).and_then(|()| sync_name(to)).map_err(|error| unwritable(to, error))
}

/// The file stays away after a power cut, once this returns.
pub fn remove(path: &Path) -> Result<()> {
    fs::remove_file(path).and_then(|()| sync_name(path)).map_err(|error| unwritable(path, error))
}

/// A JSON file, whose `format` field says its kind and version.
pub trait Json: Serialize + DeserializeOwned {
    const FORMAT: Format<Self>;
}

#[derive(Serialize, serde::Deserialize)]
struct Tagged<T> {
    format: Option<String>,
    #[serde(flatten)]
    fields: T,
}

pub fn encode_json<T: Json>(value: &T) -> serde_json::Result<Vec<u8>> {
    serde_json::to_vec_pretty(&Tagged { format: Some(T::FORMAT.tag()), fields: value })
}

/// Editors and PowerShell on Windows add a byte order mark, and may write UTF-16.
pub fn decode_json<T: Json>(file: &[u8]) -> Result<T, Unreadable> {
    let (text, _, false) = encoding_rs::UTF_8.decode(file) else { return Err(Unreadable::Damaged) };
    let file = text.as_bytes();
    let Tagged::<serde_json::Map<_, _>> { format, .. } =
        serde_json::from_slice(file).map_err(|_| Unreadable::Damaged)?;
    let version = T::FORMAT.version_of(&format.ok_or(Unreadable::Older)?)?;
    T::FORMAT.read_body(version, file, fields_of)
}

/// All of a JSON file but its `format`.
pub fn fields_of<T: DeserializeOwned>(file: &[u8]) -> Option<T> {
    Some(serde_json::from_slice::<Tagged<T>>(file).ok()?.fields)
}

#[cfg(test)]
pub fn check_golden<T: Json>() {
    let files = hivemesh_testbed::golden::samples::<T>().into_iter().flat_map(|sample| encode_json(&sample));
    hivemesh_testbed::golden::files_of(&T::FORMAT, files, |file| decode_json::<T>(file).is_ok());
}

/// Makes a file that can be written over, but not replaced, as on a full disk. It lies so deep that no draft's name fits
/// beside it. Unlike a mount, that needs no privilege.
#[cfg(test)]
#[cfg(target_os = "linux")]
pub fn make_irreplaceable(path: &Path, contents: &str) {
    const FOLDER_BYTES: usize = 4090;
    let mut folder = path.parent().unwrap().canonicalize().unwrap();
    while let Some(left @ 1..) = FOLDER_BYTES.checked_sub(folder.as_os_str().len()) {
        folder.push("x".repeat(left.min(200)));
    }
    fs::create_dir_all(&folder).unwrap();
    fs::write(folder.join("f"), contents).unwrap();
    std::os::unix::fs::symlink(folder.join("f"), path).unwrap();
    assert!(replace(path, b"").is_err());
}

pub fn unreadable(path: &Path, why: Unreadable) -> anyhow::Error {
    let advice = match why {
        Unreadable::Damaged => "restore it from a backup, or move it away",
        Unreadable::Older => "use the version that wrote it, or start in a new folder",
        Unreadable::Newer => "install that version again",
    };
    anyhow!("{} is left untouched, because {why}; {advice}", path.display())
}

pub fn write_json(path: &Path, value: &impl Json) -> Result<()> {
    replace(path, &encode_json(value)?)
}

/// `None` if there is no such file.
pub fn read_json<T: Json>(path: &Path) -> Result<Option<T>> {
    match fs::read(path) {
        Ok(bytes) => decode_json(&bytes).map(Some).map_err(|why| unreadable(path, why)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => bail!("can't read {}: {error}", path.display()),
    }
}

/// Held until the file is dropped or the process dies. `None` if another process holds it.
pub fn try_lock(path: &Path) -> Result<Option<File>> {
    try_lock_by(path, File::try_lock)
}

/// The same, but any number of processes can hold it in this way.
pub fn try_lock_shared(path: &Path) -> Result<Option<File>> {
    try_lock_by(path, File::try_lock_shared)
}

fn try_lock_by(path: &Path, lock: fn(&File) -> Result<(), TryLockError>) -> Result<Option<File>> {
    let file = open_lock(path)?;
    match lock(&file) {
        Ok(()) => Ok(Some(file)),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(error)) => Err(unwritable(path, error)),
    }
}

/// As [`try_lock`], but it waits for the other process.
pub fn lock(path: &Path) -> Result<File> {
    let file = open_lock(path)?;
    file.lock().map_err(|error| unwritable(path, error))?;
    Ok(file)
}

fn open_lock(path: &Path) -> Result<File> {
    File::options().create(true).read(true).append(true).open(path).map_err(|error| unwritable(path, error))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::control::Control;

    #[test]
    fn a_byte_order_mark_is_no_damage() {
        let json = encode_json(&Control { port: 7, token: String::new() }).unwrap();
        let marked = format!("\u{feff}{}", String::from_utf8(json).unwrap());
        for file in [marked.encode_utf16().flat_map(u16::to_le_bytes).collect(), marked.into_bytes()] {
            assert_eq!(decode_json::<Control>(&file).unwrap().port, 7);
        }
    }

    #[cfg(unix)]
    #[test]
    fn a_link_is_written_through() {
        let folder = tempfile::tempdir().unwrap();
        let (stick, link) = (folder.path().join("stick"), folder.path().join("link"));
        fs::write(&stick, "old").unwrap();
        std::os::unix::fs::symlink(&stick, &link).unwrap();
        replace(&link, b"new").unwrap();
        assert!(link.is_symlink() && fs::read(stick).unwrap() == b"new");
    }
}
