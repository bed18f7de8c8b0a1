//! Replacing all of an export's files at one instant, for readers that know nothing of us.
//!
//! Each name in the folder first becomes a symbolic link, through one shared link, to the file that it had. Turning that
//! link to the new files changes them all, and then each name becomes a plain file again. Exchanging two folders would
//! be shorter, but the folder may be a mount point or somebody's working directory, and may hold other files.
//!
//! Where there are no symbolic links, as on Windows, no rename changes more than one name. There a note sends our own
//! readers to the new files, and an index sends `transformers`, until each has been put under its own name.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use hivemesh_durable::write_synced;

use super::config::{CONFIG, VERSIONS};
use super::safetensors::{self, INDEX};
use super::{names, sync_folder};

pub const SWAP: &str = ".export-swap";
const CURRENT: &str = "current";
const OLD: &str = "old";
const NEW: &str = "new";
/// A name can be replaced only by a rename, so each is made here first.
const SPARE: &str = "spare";
/// While this note is there, the export is the new one. It lists the names of both exports' files, one a line.
const TURNED: &str = "turned";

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
    /// As a hard link, where there are any.
    Copy(PathBuf, PathBuf),
    Write(PathBuf, Vec<u8>),
    Rename(PathBuf, PathBuf),
    Remove(PathBuf),
    /// Keeps a power cut from undoing an earlier step but not a later one.
    SyncDir(PathBuf),
}

/// Puts the files `new`, which are in `drafts`, in the place of the files `old` in `dir`.
pub fn replace(dir: &Path, drafts: &Path, old: &[String], new: &[String]) -> io::Result<()> {
    take(gather(dir, drafts, new))?;
    match take(prepare(dir, old)) {
        Ok(()) => take(turn(dir, old, new))?,
        // File systems refuse links with all sorts of errors. Nothing that readers see has changed yet.
        Err(_) if old.is_empty() => take(move_in(dir, new))?,
        Err(_) => take(turn_by_note(dir, old, new))?,
    }
    settle(dir)
}

/// Ends a swap, wherever it was cut off, with the export that readers see.
pub fn settle(dir: &Path) -> io::Result<()> {
    if dir.join(SWAP).exists() {
        // A writer that was killed may have turned to the new files without syncing that.
        take([dir.join(SWAP), dir.into()].map(Step::SyncDir))?;
        take(follow_note(dir)?)?;
        take(unlink(dir))?;
        fs::remove_dir_all(dir.join(SWAP))?;
    }
    Ok(())
}

/// Where the export in `dir` has the file of this name, if it has one.
pub fn locate(dir: &Path, name: &str) -> PathBuf {
    let note = fs::read_to_string(dir.join(SWAP).join(TURNED)).unwrap_or_default();
    match note.lines().any(|line| line == name) {
        true => dir.join(SWAP).join(NEW).join(name),
        false => dir.join(name),
    }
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

/// For a folder's first export. `config.json` comes last, so that nothing looks like a model before it is one.
fn move_in(dir: &Path, new: &[String]) -> Vec<Step> {
    let step = |name: &str| Step::Rename(dir.join(SWAP).join(NEW).join(name), dir.join(name));
    let others = new.iter().filter(|&name| name != CONFIG).map(|name| step(name));
    let config = new.iter().filter(|&name| name == CONFIG).map(|name| step(name));
    others.chain([Step::SyncDir(dir.into())]).chain(config).collect()
}

fn turn_by_note(dir: &Path, old: &[String], new: &[String]) -> Vec<Step> {
    let (swap, spare) = (dir.join(SWAP), dir.join(SWAP).join(SPARE));
    vec![
        Step::Write(spare.clone(), [old, new].concat().join("\n").into()),
        Step::Rename(spare, swap.join(TURNED)),
        Step::SyncDir(swap),
        Step::SyncDir(dir.into()),
    ]
}

/// Puts the new files under their own names. They also stay where the note says, so this can always begin again.
fn follow_note(dir: &Path) -> io::Result<Vec<Step>> {
    let (swap, new, spare) = (dir.join(SWAP), dir.join(SWAP).join(NEW), dir.join(SWAP).join(SPARE));
    let note = match fs::read_to_string(swap.join(TURNED)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        note => note?,
    };
    let names = BTreeSet::from_iter(note.lines());
    let present = super::names(&new);
    let remove = |name: &str| Step::Remove(dir.join(name));
    let put = |name: &str, make: Step| {
        [Step::Remove(spare.clone()), make, Step::Rename(spare.clone(), dir.join(name))]
    };
    let copy = |name: &str| match present.iter().any(|found| found == name) {
        true => put(name, Step::Copy(new.join(name), spare.clone())).into(),
        false => vec![remove(name)],
    };
    let sync = || Step::SyncDir(dir.into());
    let end = [sync(), Step::Remove(swap.join(TURNED)), Step::SyncDir(swap.clone())];
    // A GGUF is one file, which depends on no other.
    if !names.contains(INDEX) {
        return Ok(names.into_iter().flat_map(copy).chain(end).collect());
    }

    // A reader that knows nothing of the note must find a file missing sooner than one that doesn't fit the weights.
    let mut steps = vec![remove(VERSIONS)];
    let differs = |name: &&str| fs::read(dir.join(name)).ok() != fs::read(new.join(name)).ok();
    if names.iter().copied().filter(|name| gives_meaning(name)).any(|name| differs(&name)) {
        steps.push(remove(CONFIG));
    }
    let index = safetensors::index_within(&fs::read(new.join(INDEX))?, &format!("{SWAP}/{NEW}"))?;
    steps.push(sync());
    steps.extend(put(INDEX, Step::Write(spare.clone(), index)));
    steps.push(sync());
    // All the old weights go first, to make room for copies.
    steps.extend(names.iter().copied().filter(|name| safetensors::is_weights_file(name)).map(remove));
    let last = [INDEX, VERSIONS, CONFIG];
    steps.extend(names.iter().copied().filter(|name| !last.contains(name)).flat_map(copy));
    steps.push(sync());
    steps.extend(last.into_iter().flat_map(copy));
    steps.extend(end);
    Ok(steps)
}

/// Whether `transformers` reads this file to know what the weights are. Two exports of one run agree in all of them.
fn gives_meaning(name: &str) -> bool {
    name.ends_with(CONFIG) || name.ends_with(".py") || name.starts_with("tokenizer")
}

fn shared(name: &str) -> PathBuf {
    [SWAP, CURRENT, name].iter().collect()
}

fn take(steps: impl IntoIterator<Item = Step>) -> io::Result<()> {
    steps.into_iter().try_for_each(|step| match step {
        Step::MakeDir(path) => fs::create_dir_all(path),
        Step::HardLink { file, name } => fs::hard_link(fs::canonicalize(file)?, name),
        Step::SymbolicLink { target, name } => symlink(target, name),
        Step::Copy(from, to) => fs::hard_link(&from, &to).or_else(|_| {
            fs::copy(&from, &to).and_then(|_| File::options().write(true).open(&to)?.sync_all())
        }),
        Step::Write(path, bytes) => write_synced(&path, &bytes),
        Step::Rename(from, to) => fs::rename(from, to),
        Step::Remove(path) => match fs::remove_file(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed,
        },
        Step::SyncDir(path) => sync_folder(&path),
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
    fn the_turn_of_a_writer_that_was_killed_is_synced_before_anything_is_removed() {
        let folder = tempfile::tempdir().unwrap();
        // The first removal fails on this, which stops the swap there.
        fs::create_dir_all(folder.path().join(SWAP).join(SPARE)).unwrap();
        super::super::SYNCED.take();
        settle(folder.path()).unwrap_err();
        assert_eq!(super::super::SYNCED.take(), [folder.path().join(SWAP), folder.path().into()]);
    }

    /// An export whose weights are in these files. Each file says which `model` or which `save` of it it is from.
    fn export(
        dir: &Path,
        model: &str,
        save: &str,
        weights: &[&str],
        others: &[&str],
    ) -> (Vec<String>, Contents) {
        let owned = |names: &[&str]| Vec::from_iter(names.iter().map(|&name| String::from(name)));
        fill(dir, &owned(&[CONFIG, "tokenizer.json"]), model);
        fill(dir, &owned(&[weights, others, &[VERSIONS]].concat()), save);
        let weight_map = BTreeMap::from_iter(weights.iter().enumerate());
        fs::write(dir.join(INDEX), serde_json::json!({ "weight_map": weight_map }).to_string()).unwrap();
        (contents(dir).into_keys().collect(), contents(dir))
    }

    /// What `transformers` would load. It finds no model without a config, and prefers a single file to the index.
    fn as_transformers_reads(dir: &Path) -> Option<Vec<String>> {
        let read = |name: &str| fs::read_to_string(dir.join(name));
        let mut files = vec![read(CONFIG).ok()?, read("tokenizer.json").unwrap()];
        let index: serde_json::Value = serde_json::from_str(&read(INDEX).unwrap()).unwrap();
        let shards = index["weight_map"].as_object().unwrap().values();
        match read(safetensors::ONLY_FILE) {
            Ok(weights) => files.push(weights),
            Err(_) => files.extend(shards.map(|name| read(name.as_str().unwrap()).unwrap())),
        }
        Some(files)
    }

    #[test]
    fn without_links_a_swap_that_is_cut_off_leaves_the_old_export_or_the_new() {
        let layouts: [&[&str]; 2] =
            [&[safetensors::ONLY_FILE], &["model-1-of-2.safetensors", "model-2-of-2.safetensors"]];
        for (old, new) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
            for model in ["same", "other"] {
                let outcomes = (0..).map_while(|steps| cut_off(layouts[old], layouts[new], model, steps));
                assert_eq!(BTreeSet::from_iter(outcomes).len(), 2);
            }
        }
    }

    #[test]
    fn without_links_a_gguf_comes_in_alone() {
        let folder = tempfile::tempdir().unwrap();
        let (dir, drafts, gguf) = (folder.path(), folder.path().join("drafts"), ["model.gguf".to_string()]);
        let (_, mut expected) = export(dir, "same", "old", &[safetensors::ONLY_FILE], &[]);
        for (text, steps) in [("first", move_in(dir, &gguf)), ("second", turn_by_note(dir, &gguf, &gguf))] {
            expected.extend(fill(&drafts, &gguf, text));
            take(gather(dir, &drafts, &gguf).into_iter().chain(steps)).and_then(|()| settle(dir)).unwrap();
            assert_eq!(contents(dir), expected);
        }
    }

    /// Which export a swap without links leaves after so many steps. `None` if it has fewer.
    fn cut_off(old: &[&str], new: &[&str], model: &str, steps: usize) -> Option<usize> {
        let folder = tempfile::tempdir().unwrap();
        let (dir, drafts) = (folder.path(), folder.path().join("drafts"));
        let (old, before) = export(dir, "same", "old", old, &["old"]);
        let (new, after) = export(&drafts, model, "new", new, &["new"]);
        let (wholes, loads) = ([before, after], [dir, &drafts].map(as_transformers_reads));
        let mut left = steps;
        let mut go_on = |plan: Vec<Step>| {
            let count = plan.len().min(left);
            left -= count;
            take(plan.into_iter().take(count)).unwrap();
        };
        go_on(gather(dir, &drafts, &new));
        go_on(turn_by_note(dir, &old, &new));
        go_on(follow_note(dir).unwrap());

        let read = |name: &String| Some((name.clone(), fs::read_to_string(locate(dir, name)).ok()?));
        let found = Contents::from_iter(old.iter().chain(&new).filter_map(read));
        let which = wholes.iter().position(|whole| *whole == found).expect("neither export is whole");
        let loaded = as_transformers_reads(dir);
        assert!(loads.contains(&loaded) || loaded.is_none() && model != "same", "it loads {loaded:?}");
        if let Ok(versions) = fs::read_to_string(dir.join(VERSIONS)) {
            assert!(
                loaded.is_none_or(|files| files[2][..3] == versions[..3]),
                "the versions are the other's"
            );
        }
        settle(dir).unwrap();
        assert!(contents(dir) == found && !dir.join(SWAP).exists());
        (left == 0).then_some(which)
    }

    /// No rename changes both the config and the weights. See `journal/bugs/swap-without-links.md`.
    #[test]
    fn without_links_transformers_finds_no_model_rather_than_a_mixed_one_in_a_swap_to_another_config() {
        let folder = tempfile::tempdir().unwrap();
        let (dir, drafts) = (folder.path(), folder.path().join("drafts"));
        let (old, _) = export(dir, "same", "old", &[safetensors::ONLY_FILE], &[]);
        let (new, _) = export(&drafts, "other", "new", &[safetensors::ONLY_FILE], &[]);
        let [old_load, new_load] = [dir, &drafts].map(|dir| as_transformers_reads(dir).unwrap());
        take(gather(dir, &drafts, &new).into_iter().chain(turn_by_note(dir, &old, &new))).unwrap();
        let mut found = vec![as_transformers_reads(dir)];
        for step in follow_note(dir).unwrap() {
            take([step]).unwrap();
            found.push(as_transformers_reads(dir));
        }
        found.dedup();
        assert_eq!(found, [Some(old_load), None, Some(new_load)]);
    }

    #[test]
    fn without_links_a_first_export_is_moved_in() {
        let folder = tempfile::tempdir().unwrap();
        let (dir, drafts) = (folder.path(), folder.path().join("drafts"));
        let new = [CONFIG, "new"].map(String::from);
        let whole = fill(&drafts, &new, "new");
        take(gather(dir, &drafts, &new).into_iter().chain(move_in(dir, &new))).unwrap();
        settle(dir).unwrap();
        assert_eq!(contents(dir), whole);
    }
}
