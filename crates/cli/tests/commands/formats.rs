//! Folders and exports that another version of Hivemesh wrote.

use std::collections::BTreeMap;
use std::path::Path;

use super::*;

/// Every file under `dir`, with its contents.
fn files(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let read = |path: PathBuf| match path.is_dir() {
        true => files(&path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    paths.flat_map(read).collect()
}

#[test]
fn an_older_or_a_newer_folder_is_refused_and_left_untouched() {
    let desk = Desk::new();
    let invite = desk.init("");
    drop(desk.join("node", "--key run"));
    let mark = desk.path("node/folder.json");

    fs::write(&mark, r#"{"format": "hivemesh folder 999"}"#).unwrap();
    let before = files(&desk.path("node"));
    desk.refuses(&format!("join {invite} --dir node"), "a newer version of Hivemesh wrote it");
    assert_eq!(files(&desk.path("node")), before);

    // Folders had no mark before their files had versions.
    fs::remove_file(&mark).unwrap();
    let before = files(&desk.path("node"));
    desk.refuses(&format!("join {invite} --dir node"), "an older version of Hivemesh wrote it");
    assert_eq!(files(&desk.path("node")), before);
}
