//! Making real files, and their names, survive a power cut.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

/// Creates or overwrites a file, and syncs its contents. Its name is safe only once its folder is synced too.
pub fn write_synced(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(bytes)?;
    file.sync_all()
}

/// Makes the names in a folder survive a power cut, as far as its file system lets a program ask for that.
///
/// On Windows it does nothing: see [`sync_name`]. Some shared folders, such as VirtualBox's and older SMB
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

/// Makes the name of `file` survive a power cut.
///
/// NTFS writes its journal of names lazily, unless the file is flushed under its new name.
pub fn sync_name(file: &Path) -> io::Result<()> {
    if cfg!(windows)
        && let Ok(renamed) = File::options().write(true).open(file)
    {
        renamed.sync_all()?;
    }
    file.parent().map_or(Ok(()), sync_folder)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    /// Linux's `/proc` answers as such shared folders do.
    #[test]
    fn a_folder_that_cannot_be_synced_is_no_error_but_a_missing_one_is() {
        assert_eq!(File::open("/proc").unwrap().sync_all().unwrap_err().kind(), io::ErrorKind::InvalidInput);
        sync_folder("/proc".as_ref()).unwrap();
        assert_eq!(sync_folder("/proc/missing".as_ref()).unwrap_err().kind(), io::ErrorKind::NotFound);
    }
}
