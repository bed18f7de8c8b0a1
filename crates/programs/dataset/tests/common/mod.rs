use std::fs;
use std::path::Path;

use hivemesh_dataset::read_text;

pub fn folder_of(files: &[(&str, &[u8])]) -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    for (name, bytes) in files {
        let path = folder.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(&path, bytes)).unwrap();
    }
    folder
}

/// The documents, each ended with `¶`, or the error.
pub fn read(name: &str, bytes: &[u8]) -> Result<String, String> {
    read_path(&folder_of(&[(name, bytes)]).path().join(name))
}

pub fn read_path(path: &Path) -> Result<String, String> {
    let text = read_text(path, "text");
    text.map(|text| String::from_utf8_lossy(&text).replace('\x03', "¶")).map_err(|error| error.to_string())
}
