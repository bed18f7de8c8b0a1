//! Replacing all of an export's files at one instant, for readers that know nothing of us.
//!
//! Each name in the folder first becomes a symbolic link, through one shared link, to the file that it had. Turning that
//! link to the new files changes them all, and then each name becomes a plain file again. Exchanging two folders would
//! be shorter, but the folder may be a mount point or somebody's working directory, and may hold other files.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use super::config::CONFIG;
use super::names;

pub const SWAP: &str = ".export-swap";
const CURRENT: &str = "current";
const OLD: &str = "old";
const NEW: &str = "new";
/// A name can be replaced only by a rename, so each is made here first.
const SPARE: &str = "spare";

/// The folder holds one whole export after any number of these.
enum Step {
    MakeDir(PathBuf),
    HardLink {
        file: PathBuf,
        name: PathBuf,
    },
    SymbolicLink {
        target: PathBuf,
        name: PathBuf,
    },
    Rename(PathBuf, PathBuf),
    Remove(PathBuf),
    /// Keeps a power cut from undoing an earlier step but not a later one.
    SyncDir(PathBuf),
}

/// Puts the files `new`, which are in `drafts`, in the place of the files `old` in `dir`.
pub fn replace(dir: &Path, drafts: &Path, old: &[String], new: &[String]) -> io::Result<()> {
    take(gather(dir, drafts, new))?;
    let lacks_links = [ErrorKind::Unsupported, ErrorKind::PermissionDenied, ErrorKind::CrossesDevices];
    match take(prepare(dir, old)) {
        Ok(()) => take(turn(dir, old, new))?,
        Err(error) if lacks_links.contains(&error.kind()) => take(one_by_one(dir, old, new))?,
        Err(error) => return Err(error),
    }
    settle(dir)
}

/// Ends a swap, wherever it was cut off, with the export that readers see.
pub fn settle(dir: &Path) -> io::Result<()> {
    if dir.join(SWAP).exists() {
        take(unlink(dir))?;
        fs::remove_dir_all(dir.join(SWAP))?;
    }
    Ok(())
}

fn gather(dir: &Path, drafts: &Path, new: &[String]) -> Vec<Step> {
    let to = dir.join(SWAP).join(NEW);
    let moves = new.iter().map(|name| Step::Rename(drafts.join(name), to.join(name)));
    [Step::MakeDir(to.clone())].into_iter().chain(moves).chain([Step::SyncDir(to.clone())]).collect()
}

fn prepare(dir: &Path, old: &[String]) -> Vec<Step> {
    let (swap, kept) = (dir.join(SWAP), dir.join(SWAP).join(OLD));
    let mut steps = vec![Step::MakeDir(kept.clone())];
    let present = old.iter().filter(|name| dir.join(name).exists());
    steps.extend(present.map(|name| Step::HardLink { file: dir.join(name), name: kept.join(name) }));
    steps.push(Step::SymbolicLink { target: OLD.into(), name: swap.join(CURRENT) });
    steps.extend([kept, swap, dir.into()].map(Step::SyncDir));
    steps
}

fn turn(dir: &Path, old: &[String], new: &[String]) -> Vec<Step> {
    let (swap, spare) = (dir.join(SWAP), dir.join(SWAP).join(SPARE));
    let point = |name, target| {
        [Step::SymbolicLink { target, name: spare.clone() }, Step::Rename(spare.clone(), name)]
    };
    let names: BTreeSet<_> = old.iter().chain(new).collect();
    let mut steps: Vec<_> = names.into_iter().flat_map(|name| point(dir.join(name), shared(name))).collect();
    steps.push(Step::SyncDir(dir.into()));
    steps.extend(point(swap.join(CURRENT), NEW.into()));
    steps.push(Step::SyncDir(swap));
    steps
}

fn unlink(dir: &Path) -> Vec<Step> {
    let spare = dir.join(SWAP).join(SPARE);
    let mut steps = vec![Step::Remove(spare.clone())];
    for name in names(dir) {
        let path = dir.join(&name);
        if fs::read_link(&path).is_ok_and(|target| target == shared(&name)) {
            match path.try_exists() {
                Ok(false) => steps.push(Step::Remove(path)),
                _ => steps.extend([
                    Step::HardLink { file: path.clone(), name: spare.clone() },
                    Step::Rename(spare.clone(), path),
                ]),
            }
        }
    }
    steps.push(Step::SyncDir(dir.into()));
    steps
}

/// Where there are no links, as on Windows. `config.json` goes first and comes back last, so that a crash in between
/// leaves nothing that looks like a model.
fn one_by_one(dir: &Path, old: &[String], new: &[String]) -> Vec<Step> {
    let (mut old, mut new) = (old.to_vec(), new.to_vec());
    old.sort_by_key(|name| name != CONFIG);
    new.sort_by_key(|name| name == CONFIG);
    let moves = new.iter().map(|name| Step::Rename(dir.join(SWAP).join(NEW).join(name), dir.join(name)));
    old.iter().map(|name| Step::Remove(dir.join(name))).chain(moves).collect()
}

fn shared(name: &str) -> PathBuf {
    [SWAP, CURRENT, name].iter().collect()
}

fn take(steps: impl IntoIterator<Item = Step>) -> io::Result<()> {
    steps.into_iter().try_for_each(|step| match step {
        Step::MakeDir(path) => fs::create_dir_all(path),
        Step::HardLink { file, name } => fs::hard_link(fs::canonicalize(file)?, name),
        Step::SymbolicLink { target, name } => symlink(target, name),
        Step::Rename(from, to) => fs::rename(from, to),
        Step::Remove(path) => match fs::remove_file(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed,
        },
        // Windows can't open a directory, and journals names by itself.
        Step::SyncDir(path) if cfg!(unix) => File::open(path)?.sync_all(),
        Step::SyncDir(_) => Ok(()),
    })
}

#[cfg(unix)]
use std::os::unix::fs::symlink;

#[cfg(not(unix))]
fn symlink(_target: PathBuf, _name: PathBuf) -> io::Result<()> {
    Err(ErrorKind::Unsupported.into())
}

#[cfg(test)]
#[cfg(unix)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    type Contents = BTreeMap<String, String>;

    fn contents(dir: &Path) -> Contents {
        let read = |name: String| Some((name.clone(), fs::read_to_string(dir.join(name)).ok()?));
        names(dir).into_iter().filter_map(read).collect()
    }

    fn fill(dir: &Path, names: &[String], text: &str) -> Contents {
        fs::create_dir_all(dir).unwrap();
        names.iter().for_each(|name| fs::write(dir.join(name), format!("{text} {name}")).unwrap());
        contents(dir)
    }

    #[test]
    fn a_swap_that_is_cut_off_after_any_step_leaves_the_old_export_or_the_new() {
        let [old, new] =
            [[CONFIG, "both", "old"], [CONFIG, "both", "new"]].map(|names| names.map(String::from));
        let mut seen = BTreeSet::new();
        for steps in 0.. {
            let folder = tempfile::tempdir().unwrap();
            let (dir, drafts) = (folder.path(), folder.path().join("drafts"));
            let wholes = [fill(dir, &old, "old"), fill(&drafts, &new, "new")];
            let mut left = steps;
            let mut go_on = |plan: Vec<Step>| {
                let count = plan.len().min(left);
                left -= count;
                take(plan.into_iter().take(count)).unwrap();
            };
            go_on(gather(dir, &drafts, &new));
            go_on(prepare(dir, &old));
            go_on(turn(dir, &old, &new));
            go_on(unlink(dir));
            let found = contents(dir);
            seen.insert(wholes.iter().position(|whole| *whole == found).expect("a mixture"));

            settle(dir).unwrap();
            assert_eq!(contents(dir), found);
            assert!(names(dir).iter().all(|name| name != SWAP && !dir.join(name).is_symlink()));
            if left > 0 {
                break;
            }
        }
        assert_eq!(seen.len(), 2);
    }

    #[test]
    #[should_panic(expected = "neither export is whole")]
    fn known_bug_without_links_a_swap_that_is_cut_off_leaves_the_old_export_or_the_new() {
        let folder = tempfile::tempdir().unwrap();
        let (dir, drafts) = (folder.path(), folder.path().join("drafts"));
        let names = [CONFIG, "weights"].map(String::from);
        let wholes = [fill(dir, &names, "old"), fill(&drafts, &names, "new")];
        take(gather(dir, &drafts, &names)).unwrap();
        for step in one_by_one(dir, &names, &names) {
            take([step]).unwrap();
            assert!(wholes.contains(&contents(dir)), "neither export is whole");
        }
    }

    #[test]
    fn without_links_the_files_are_replaced_too() {
        let folder = tempfile::tempdir().unwrap();
        let (dir, drafts) = (folder.path(), folder.path().join("drafts"));
        let [old, new] = [[CONFIG, "old"], [CONFIG, "new"]].map(|names| names.map(String::from));
        let (_, whole) = (fill(dir, &old, "old"), fill(&drafts, &new, "new"));
        take(gather(dir, &drafts, &new).into_iter().chain(one_by_one(dir, &old, &new))).unwrap();
        settle(dir).unwrap();
        assert_eq!(contents(dir), whole);
    }
}
