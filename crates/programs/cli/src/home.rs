//! A node's folder.
//!
//! | file | holds |
//! | --- | --- |
//! | `folder.json` | the newest format that any file here may have |
//! | `last-protocol` | the protocol of the release that last took part from here; any other leaves the folder as it is until the swarm speaks its own |
//! | `node.key` | the node's identity, unless it came with a personal invite |
//! | `settings.json` | the run, and the volunteer's choices |
//! | `pending-invite.json` | an invite that was given, until it has let the node in |
//! | `handed-over` | nothing; it is there from when others have confirmed all that the node held, until it joins again |
//! | `told-to-leave` | nothing; it is there from when the node is told to leave, until it is next started |
//! | `ledger.json` | what the node has contributed and used |
//! | `control.json` | where the running node's page listens, and its token |
//! | `node.log` | what a node in the background has printed since it started, or since this last reached 10 MB |
//! | `store/` | the node's own disk: saves, council logs and corpus |
//! | `earlier-1/`, and so on | the whole folder as it was before it was given to another run or member |

use std::fs::File;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use hivemesh_net::{Identity, WIRE_VERSION};
use hivemesh_node::is_bookkeeping;
use hivemesh_run::Invite;
use hivemesh_world::format::{DISK_VERSION, Format, Unreadable};
use hivemesh_world::real::Folder;
use same_file::Handle;
use serde::{Deserialize, Serialize};

use crate::files;
use crate::volunteer::{BackOffPolicy, Limits};

const MARK: &str = "folder.json";
const PENDING: &str = "pending-invite.json";
/// Without it the folder is needed, whatever the settings say: 1.0.0-rc.1 said otherwise too easily, and on a full disk
/// the settings can't be rewritten, while this can be removed. It only shapes what a resting node says of its last handover.
const HANDED_OVER: &str = "handed-over";
const LEAVING: &str = "told-to-leave";
const LAST_PROTOCOL: &str = "last-protocol";
/// All that a node writes beside its store. The mark comes last, so a removal that is cut short can be repeated.
const FILES: [&str; 12] = [
    "settings.json",
    LAST_PROTOCOL,
    HANDED_OVER,
    LEAVING,
    PENDING,
    "node.key",
    "ledger.json",
    "ledger.json.unreadable",
    "control.json",
    "node.log",
    "lock",
    MARK,
];

#[derive(Clone, clap::Args)]
pub struct Home {
    /// The node's folder
    #[arg(long, env = "HIVEMESH_DIR", default_value_os_t = default_dir(), global = true)]
    pub dir: PathBuf,
}

/// Keeps every other node out of a folder, until its last clone is dropped.
#[derive(Clone)]
pub struct FolderLock {
    path: PathBuf,
    file: Arc<Handle>,
}

impl FolderLock {
    /// False once the folder has been moved or removed, even if another has taken its place.
    pub fn is_in_place(&self) -> bool {
        match Handle::from_path(&self.path) {
            Ok(found) => found == *self.file,
            Err(error) => error.kind() != ErrorKind::NotFound,
        }
    }
}

pub fn default_dir() -> PathBuf {
    dirs::data_local_dir().unwrap_or_else(|| ".".into()).join("hivemesh")
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Settings {
    pub invite: String,
    pub name: String,
    /// Kept, so that peers and invites that know the node's address still find it after a restart.
    pub port: Option<u16>,
    pub organiser_folder: Option<PathBuf>,
    pub host_only: bool,
    pub no_port_mapping: bool,
    pub back_off: BackOffPolicy,
    pub paused: bool,
    /// From when the node joins until others have taken over all that it held.
    pub folder_needed: bool,
    pub limits: Limits,
}

#[derive(Serialize, Deserialize)]
struct NodeKeyFile {
    #[serde(with = "hex::serde")]
    seed: [u8; 32],
}

impl files::Json for NodeKeyFile {
    const FORMAT: Format<Self> = Format::new("node key", 1);
}

/// Unlike the invite in the settings it doesn't tie the folder to a run, since it may lead nowhere.
#[derive(Serialize, Deserialize)]
struct PendingInvite {
    invite: String,
}

impl files::Json for PendingInvite {
    const FORMAT: Format<Self> = Format::new("pending invite", 1);
}

impl files::Json for Settings {
    /// Version 1 only lacks the graphics card's limits.
    const FORMAT: Format<Self> = Format::new("settings", 3).reading_older(|_, file| files::fields_of(file));
}

/// All of `folder.json` is its `format` field. Each file in the folder sees to its own upgrade.
#[derive(Serialize, Deserialize)]
struct FolderMarker {}

impl files::Json for FolderMarker {
    const FORMAT: Format<Self> = Format::new("folder", DISK_VERSION).reading_older(|_, _| Some(Self {}));
}

impl Home {
    /// Refuses, without a change to it, a folder that this build can't use.
    fn check_format(&self) -> Result<()> {
        // Every node keeps a `store`, and has marked its folder before it puts anything there.
        let verdict = match std::fs::read(self.dir.join(MARK)) {
            Ok(mark) => files::decode_json::<FolderMarker>(&mark).map(drop),
            Err(_) if self.store().exists() && !self.is_store_empty() => Err(Unreadable::Older),
            Err(_) => Ok(()),
        };
        verdict.map_err(|why| files::unreadable(&self.dir, why))
    }

    /// A node marks its folder before it writes anything else there, so these would be somebody's own files.
    fn check_for_others_files(&self) -> Result<()> {
        let is_taken = |name: &str| {
            let path = self.dir.join(name);
            path.symlink_metadata().is_ok_and(|file| match name {
                // The lock comes just before the mark, and stays empty. The next two may be from a backup.
                "lock" => file.len() > 0,
                "node.key" => files::read_json::<NodeKeyFile>(&path).is_err(),
                "settings.json" => files::read_json::<Settings>(&path).is_err(),
                _ => true,
            })
        };
        // The mark is looked for last, since another node may be starting here.
        match FILES.into_iter().find(|name| is_taken(name)).filter(|_| !is_taken(MARK)) {
            Some(name) => anyhow::bail!(
                "{} has a {name} that no node wrote, and that this one would overwrite or remove; \
                 move it away, or give the node a folder of its own with --dir",
                self.dir.display()
            ),
            None => Ok(()),
        }
    }

    /// Makes the folder if need be, and keeps every other node out of it until the lock is dropped.
    pub fn lock(&self) -> Result<FolderLock> {
        self.check_format()?;
        self.check_for_others_files()?;
        std::fs::create_dir_all(&self.dir).map_err(|error| files::unwritable(&self.dir, error))?;
        let path = self.dir.join("lock");
        let try_lock = || files::try_lock(&path);
        let mut lock = try_lock()?;
        // Whoever may read a file may lock it.
        files::make_private(&path);
        if lock.is_none() {
            // It may only be `is_locked` in another process, which holds the lock for an instant.
            std::thread::sleep(crate::limits::TICK);
            lock = try_lock()?;
        }
        let lock = lock.with_context(|| {
            format!(
                "another node is running in {}; stop it with `hivemesh leave`, or give this one its own --dir",
                self.dir.display()
            )
        })?;
        if !self.is_another_releases() {
            self.mark()?;
        }
        let _if_it_had_left = std::fs::remove_file(self.dir.join(LEAVING));
        Ok(FolderLock { path, file: Arc::new(Handle::from_file(lock)?) })
    }

    /// Whether a release with another protocol last took part from here. Its swarm may still speak that.
    pub fn is_another_releases(&self) -> bool {
        let last = std::fs::read_to_string(self.dir.join(LAST_PROTOCOL)).unwrap_or_default();
        last.trim() != WIRE_VERSION.to_string() && !self.is_store_empty()
    }

    /// Takes the folder for this release. One with older formats refuses it from then on.
    pub fn mark(&self) -> Result<()> {
        // A node must start even if its disk is full. A new mark differs from the old within one sector, so it can't be torn.
        let (mark, wanted) = (self.dir.join(MARK), files::encode_json(&FolderMarker {})?);
        if !std::fs::read(&mark).is_ok_and(|found| found == wanted) {
            files::replace(&mark, &wanted)
                .or_else(|error| files::overwrite_json(&mark, &wanted).or(Err(error)))?;
        }
        let (path, protocol) = (self.dir.join(LAST_PROTOCOL), format!("{WIRE_VERSION}\n"));
        if !std::fs::read_to_string(&path).is_ok_and(|found| found == protocol) {
            let _or_it_asks_the_swarm_again = files::replace(&path, protocol.as_bytes());
        }
        Ok(())
    }

    /// So that a node in the background which crashes during its handover is not started again.
    pub fn note_leaving(&self, is_leaving: bool) {
        let path = self.dir.join(LEAVING);
        let _ = if is_leaving { File::create(path).map(drop) } else { std::fs::remove_file(path) };
    }

    pub fn was_leaving(&self) -> bool {
        self.dir.join(LEAVING).exists()
    }

    /// Whether a run may rely on this folder, for what it holds or for its key. The settings may have been lost, or the store.
    pub fn has_taken_part(&self, settings: &Settings) -> bool {
        !self.store_has_only(is_bookkeeping) || (!settings.invite.is_empty() && self.is_store_empty())
    }

    fn is_store_empty(&self) -> bool {
        self.store_has_only(|_| false)
    }

    /// One that is there and can't be listed may hold anything.
    fn store_has_only(&self, is_meant: fn(&str) -> bool) -> bool {
        match std::fs::read_dir(self.store()) {
            Ok(mut entries) => {
                entries.all(|entry| entry.is_ok_and(|entry| entry.file_name().to_str().is_some_and(is_meant)))
            }
            Err(error) => matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory),
        }
    }

    /// Whether a node runs here.
    pub fn is_locked(&self) -> bool {
        File::open(self.dir.join("lock")).is_ok_and(|lock| lock.try_lock_shared().is_err())
    }

    /// Made on first use.
    pub fn identity(&self) -> Result<Identity> {
        let path = self.dir.join("node.key");
        if let Some(NodeKeyFile { seed }) = files::read_json(&path)? {
            return Ok(Identity::from_seed(seed));
        }
        let seed = rand::random();
        files::write_json(&path, &NodeKeyFile { seed })?;
        Ok(Identity::from_seed(seed))
    }

    pub fn settings(&self) -> Result<Settings> {
        self.check_format()?;
        let mut settings: Settings = files::read_json(&self.dir.join("settings.json"))?.unwrap_or_default();
        settings.folder_needed |= self.has_taken_part(&settings) && !self.dir.join(HANDED_OVER).exists();
        Ok(settings)
    }

    pub fn save(&self, settings: &Settings) -> Result<()> {
        let (mark, has_handed_over) =
            (self.dir.join(HANDED_OVER), !settings.folder_needed && !settings.invite.is_empty());
        if has_handed_over != mark.exists() {
            if has_handed_over { files::create(&mark, &[]) } else { files::remove(&mark) }?;
        }
        // An organiser's folder would tie this one to a run that has yet to let it in.
        let organiser_folder = settings.organiser_folder.clone().filter(|_| settings.invite().is_some());
        files::write_json(&self.dir.join("settings.json"), &Settings { organiser_folder, ..settings.clone() })
    }

    pub fn pending_invite(&self) -> Option<Invite> {
        files::read_json::<PendingInvite>(&self.dir.join(PENDING)).ok()??.invite.parse().ok()
    }

    pub fn set_pending_invite(&self, invite: &Invite) -> Result<()> {
        files::write_json(&self.dir.join(PENDING), &PendingInvite { invite: invite.to_string() })
    }

    pub fn forget_pending_invite(&self) {
        let _if_there_is_one = std::fs::remove_file(self.dir.join(PENDING));
    }

    pub fn usage_file(&self) -> PathBuf {
        self.dir.join("ledger.json")
    }

    pub fn control(&self) -> PathBuf {
        self.dir.join("control.json")
    }

    pub fn log(&self) -> PathBuf {
        self.dir.join("node.log")
    }

    pub fn is_removed(&self) -> bool {
        !self.dir.join(MARK).exists()
    }

    pub fn store(&self) -> PathBuf {
        self.dir.join("store")
    }

    /// Makes it if need be.
    pub fn open_store(&self) -> Result<Folder> {
        let store = Folder::open(self.store()).map_err(|error| files::unwritable(&self.store(), error))?;
        files::make_private(&self.store());
        Ok(store)
    }

    /// Frees the folder for another run or member. What a run may need moves into a folder inside this one, from which
    /// a node can be started as it is. That is returned. The volunteer's choices and the month's traffic stay.
    pub fn begin_anew(&self) -> Result<Option<PathBuf>> {
        let (settings, mut earlier) = (self.settings()?, None);
        // The settings may have the only copy of a personal invite.
        if self.has_taken_part(&settings)
            || settings.invite().is_some_and(|invite| invite.personal().is_some())
        {
            let mut names = (1..).map(|number| self.dir.join(format!("earlier-{number}")));
            let dir =
                earlier.insert(names.find(|dir| dir.symlink_metadata().is_err()).context("no name is free")?);
            std::fs::create_dir(&dir).map_err(|error| files::unwritable(dir, error))?;
            for name in [MARK, LAST_PROTOCOL, "settings.json", "node.key", "ledger.json"] {
                match std::fs::read(self.dir.join(name)) {
                    Err(error) if error.kind() == ErrorKind::NotFound => {}
                    bytes => files::replace(&dir.join(name), &bytes?)?,
                }
            }
            if self.store().exists() {
                files::rename(&self.store(), &dir.join("store"))?;
            }
        } else if self.store().exists() {
            std::fs::remove_dir_all(self.store()).map_err(|error| files::unwritable(&self.store(), error))?;
        }
        self.forget_pending_invite();
        crate::volunteer::forget_work(&self.usage_file());
        self.mark()?;
        self.save(&Settings { invite: String::new(), folder_needed: false, ..settings })?;
        Ok(earlier)
    }

    /// Removes what nodes write, and the folder if that was all. It may also hold an organiser's key.
    pub fn remove(&self) -> Result<()> {
        let store = std::iter::once_with(|| std::fs::remove_dir_all(self.store()));
        let mut removals = store.chain(FILES.iter().map(|name| std::fs::remove_file(self.dir.join(name))));
        if let Some(error) = removals.find_map(|done| done.err().filter(|e| e.kind() != ErrorKind::NotFound))
        {
            anyhow::bail!("can't remove all of {}: {error}", self.dir.display());
        }
        let _unless_it_holds_more = std::fs::remove_dir(&self.dir);
        Ok(())
    }
}

impl Settings {
    /// `None` until the node has been let in to a run.
    pub fn invite(&self) -> Option<Invite> {
        self.invite.parse().ok()
    }
}

#[test]
fn golden() {
    files::check_golden::<NodeKeyFile>();
    files::check_golden::<Settings>();
    files::check_golden::<PendingInvite>();
    files::check_golden::<FolderMarker>();
}

#[cfg(target_os = "linux")]
#[test]
fn an_earlier_releases_folder_is_opened_on_a_full_disk() {
    let folder = tempfile::tempdir().unwrap();
    let (mark, wanted) = (folder.path().join(MARK), files::encode_json(&FolderMarker {}).unwrap());
    files::make_irreplaceable(
        &mark,
        &str::from_utf8(&wanted).unwrap().replace(&DISK_VERSION.to_string(), "2"),
    );
    Home { dir: folder.path().into() }.lock().unwrap();
    assert_eq!(std::fs::read(mark).unwrap(), wanted);
}
