//! The folder that a run writes. The lab deletes only what it made, and only in a folder that it marked.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use hivemesh_links::Host;
use serde::{Deserialize, Serialize};

use crate::error::LabError;

const MARK: &str = ".hivemesh-lab";
const CORPUS: &str = "corpus";
const HELD_OUT: &str = "held-out";
const NODES: &str = "nodes";
const LOGS: &str = "logs";
pub const MODEL: &str = "model";
const RECORD: [&str; 8] = [
    "history",
    "ledger",
    "setup.json",
    "scenario.toml",
    "report.json",
    "report.html",
    "time.txt",
    "time.csv",
];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunFolder(PathBuf);

/// Keeps other labs out of the folder for as long as it lives.
pub struct FolderLock(#[expect(dead_code, reason = "held for its lock")] File);

impl RunFolder {
    /// Takes a folder that is new, empty or an earlier run's, and clears that run away.
    pub fn claim(path: &Path) -> Result<(Self, FolderLock), LabError> {
        let failed = |error| LabError::Folder(path.into(), error);
        fs::create_dir_all(path).map_err(failed)?;
        if !path.join(MARK).exists() && fs::read_dir(path).map_err(failed)?.next().is_some() {
            return Err(LabError::ForeignFolder(path.into()));
        }
        let mark = File::create(path.join(MARK)).map_err(failed)?;
        mark.try_lock().map_err(|_| LabError::FolderInUse(path.into()))?;
        for name in RECORD.iter().chain(&[CORPUS, NODES, LOGS, MODEL]) {
            remove(&path.join(name)).map_err(failed)?;
        }
        Ok((Self(std::path::absolute(path).map_err(failed)?), FolderLock(mark)))
    }

    pub fn root(&self) -> &Path {
        &self.0
    }

    /// The training tokens, written once for all processes to read from.
    pub fn corpus(&self) -> PathBuf {
        self.0.join(CORPUS)
    }

    pub fn held_out(&self) -> PathBuf {
        self.0.join(HELD_OUT)
    }

    pub fn model(&self) -> PathBuf {
        self.0.join(MODEL)
    }

    pub fn disk(&self, host: Host) -> PathBuf {
        self.0.join(NODES).join(host.0.to_string())
    }

    pub fn disk_copy(&self, host: Host, copy: u32) -> PathBuf {
        self.disk(host).with_extension(format!("copy-{copy}"))
    }

    /// What a power cut would undo on the host's disk.
    pub fn unsynced(&self, host: Host) -> PathBuf {
        self.disk(host).with_extension("unsynced")
    }

    /// What all the host's lives wrote to standard error.
    pub fn log(&self, host: Host) -> PathBuf {
        self.0.join(LOGS).join(format!("{}.log", host.0))
    }

    pub fn write(&self, path: &Path, contents: &[u8]) -> Result<(), LabError> {
        fs::write(self.0.join(path), contents).map_err(LabError::folder(self.0.join(path)))
    }

    /// Removes what is bulky or empty, once no process runs.
    pub fn tidy(&self, keep_disks: bool) -> io::Result<()> {
        for log in fs::read_dir(self.0.join(LOGS)).into_iter().flatten().flatten() {
            if log.metadata()?.len() == 0 {
                fs::remove_file(log.path())?;
            }
        }
        let _unless_it_has_logs = fs::remove_dir(self.0.join(LOGS));
        remove(&self.corpus())?;
        remove(&self.held_out())?;
        if keep_disks { Ok(()) } else { remove(&self.0.join(NODES)) }
    }
}

/// Removes a file or a folder, if it is there.
pub fn remove(path: &Path) -> io::Result<()> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// The files in a folder, in order; none if there is no such folder.
pub fn files_in(folder: &Path) -> Vec<PathBuf> {
    let mut files: Vec<_> =
        fs::read_dir(folder).into_iter().flatten().flatten().map(|file| file.path()).collect();
    files.sort();
    files
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_earlier_runs_own_files_are_ever_deleted() {
        let dir = tempfile::tempdir().unwrap();
        let (report, notes) = (dir.path().join("report.json"), dir.path().join("notes.txt"));
        fs::write(&report, "somebody else's").unwrap();
        assert!(matches!(RunFolder::claim(dir.path()), Err(LabError::ForeignFolder(_))));
        assert_eq!(files_in(dir.path()), [report.as_path()]);

        fs::remove_file(&report).unwrap();
        let running = RunFolder::claim(dir.path()).unwrap();
        fs::write(&report, "ours").and_then(|()| fs::write(&notes, "the user's")).unwrap();
        assert!(matches!(RunFolder::claim(dir.path()), Err(LabError::FolderInUse(_))));
        assert!(report.exists());

        drop(running);
        RunFolder::claim(dir.path()).unwrap();
        assert!(!report.exists() && notes.exists());
    }
}
