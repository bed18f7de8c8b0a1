//! The folder that `init` makes: `run.toml`, `organiser.key`, `recovery.key`, `invite.txt`, `corpus/` and, with `--from`, `weights/`.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use hivemesh_corpus::Digest;
use hivemesh_ids::PeerId;
use hivemesh_net::Identity;
use hivemesh_node::Founding;
use hivemesh_run::{Invite, MemberKey, Organiser, RunFile};
use hivemesh_world::format::{Format, Unreadable};
use serde::{Deserialize, Serialize};

use crate::passphrase::Secret;
use crate::{files, guest};

/// Before founding, the invite's addresses get this long to show that the run exists: two slow round trips.
const FOUNDING_DIAL_TIMEOUT: Duration = Duration::from_secs(3);

pub const KEY: &str = "organiser.key";
/// This key can replace the organiser's key, and can do nothing else. It belongs offline, away from this folder.
pub const RECOVERY_KEY: &str = "recovery.key";
/// The new key, from before any member hears of it until they have confirmed it. Only then does it replace the old.
const NEXT_KEY: &str = "next-organiser.key";
/// Held for the whole of a replacement, and shared by all else that uses the key. The new key would undo what that did meanwhile.
const REPLACING_LOCK: &str = "replacing.lock";
pub const RUN_FILE: &str = "run.toml";
pub const INVITE: &str = "invite.txt";
pub const CORPUS: &str = "corpus";
/// The corpus is built here, and moved into place once it is complete.
pub const STAGING: &str = "corpus.partial";
pub const WEIGHTS: &str = "weights";

/// What the key has been used for is kept in the key's own file, so that copies of it know too.
#[derive(Serialize, Deserialize)]
pub struct OrganiserKeyFile {
    /// The run's identity, which is its first key.
    run: String,
    secret: Secret,
    founding: FoundingState,
    /// The highest generation in which a council has been re-founded.
    generation: u32,
    /// The issuer of each batch of personal invites, and who got the batch.
    issuers: Vec<(String, String)>,
}

#[derive(Serialize, Deserialize)]
pub struct RecoveryFile {
    pub secret: Secret,
}

impl files::Json for RecoveryFile {
    const FORMAT: Format<Self> = Format::new("recovery key", 1);
}

#[derive(Serialize, Deserialize)]
pub struct NextKeyFile {
    /// That of the replacement. A later attempt takes a higher one, so this one can never override it.
    pub number: u8,
    pub secret: Secret,
    /// The signed orders that make it the key, the members whom they shut out, and the lowest stamp that a later order can
    /// have. With those, another command can finish it.
    #[serde(default, with = "hex::serde")]
    pub replacement: Vec<u8>,
}

impl files::Json for NextKeyFile {
    /// Version 1 lacks only the replacement.
    const FORMAT: Format<Self> =
        Format::new("next organiser key", 2).reading_older(|_, file| serde_json::from_slice(file).ok());
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum FoundingState {
    NotYet,
    /// Only this node may go on with it, should it be interrupted.
    BegunBy(String),
    Done,
}

impl files::Json for OrganiserKeyFile {
    const FORMAT: Format<Self> = Format::new("organiser key", 1);
}

impl OrganiserKeyFile {
    pub fn new(organiser: &Organiser, passphrase: &str) -> Result<Self> {
        let (run, secret) = (organiser.id().to_string(), Secret::new(organiser.seed(), passphrase)?);
        Ok(Self { run, secret, founding: FoundingState::NotYet, generation: 0, issuers: Vec::new() })
    }

    fn issuers(&self) -> Vec<PeerId> {
        self.issuers.iter().filter_map(|(id, _)| id.parse().ok()).collect()
    }
}

pub struct OrganiserFolder {
    pub dir: PathBuf,
    run: String,
    organiser: OnceLock<Organiser>,
}

impl OrganiserFolder {
    /// `path` is the folder, or the key in it.
    pub fn open(path: &Path) -> Result<Self> {
        let dir = folder_of(path)?;
        Ok(Self { run: read_key(&dir)?.run, organiser: OnceLock::new(), dir })
    }

    /// The same, but the key may be lost or damaged. The run is then that of `invite`, or of the folder's own.
    pub fn open_for_recovery(path: &Path, invite: Option<Invite>) -> Result<Self> {
        let dir = folder_of(path)?;
        if !is_key_lost(&dir) {
            return Self::open(path);
        }
        let folder = Self { dir, run: String::new(), organiser: OnceLock::new() };
        let invite = folder.invite().or(invite).context("give the run's invite with --invite")?;
        Ok(Self { run: invite.organiser().to_string(), ..folder })
    }

    pub fn is_key_lost(&self) -> bool {
        is_key_lost(&self.dir)
    }

    /// Starts a lost key's file afresh. A damaged one is kept beside it, since its list of issuers may be legible.
    pub fn restore(&self, organiser: &Organiser, passphrase: &str, invite: &Invite) -> Result<()> {
        if let Ok(damaged) = fs::read(self.dir.join(KEY)) {
            files::replace(&self.dir.join(format!("{KEY}.damaged")), &damaged)?;
        }
        if self.invite().is_none() {
            files::replace(&self.dir.join(INVITE), format!("{}\n", invite.with_personal(None)).as_bytes())?;
        }
        let (run, founding) = (self.run.clone(), FoundingState::Done);
        let key = OrganiserKeyFile { run, founding, ..OrganiserKeyFile::new(organiser, passphrase)? };
        files::write_json(&self.dir.join(KEY), &key)
    }

    /// For a new folder, or one that has only keys. It tells `join --key` whether the node needs a personal invite.
    pub fn restore_run_file(&self, in_toml: &str) -> Result<()> {
        if !self.dir.join(RUN_FILE).exists() {
            files::replace(&self.dir.join(RUN_FILE), in_toml.as_bytes())?;
        }
        Ok(())
    }

    pub fn has_piece(&self, digest: Digest) -> bool {
        self.dir.join(CORPUS).join(digest.file_name()).exists()
    }

    /// Nothing else uses the key until this is dropped.
    pub fn lock_for_replacement(&self) -> Result<File> {
        files::try_lock(&self.dir.join(REPLACING_LOCK))?
            .context("another command is using this key; wait for it, or stop it")
    }

    /// The key isn't replaced until this is dropped. Take it before the key is read.
    pub fn hold_key(&self) -> Result<Option<File>> {
        // No key is replaced in a folder that can't be written.
        let lock = files::try_lock_shared(&self.dir.join(REPLACING_LOCK)).ok();
        lock.map(|lock| lock.context("another command is replacing this key; wait for it")).transpose()
    }

    /// The same, for what is of no use if the key is about to give way to another.
    pub fn hold_settled_key(&self) -> Result<Option<File>> {
        let lock = self.hold_key()?;
        ensure!(
            !self.dir.join(NEXT_KEY).exists(),
            "a replacement of the key is unfinished, and would undo this; run `order replace-key` again"
        );
        Ok(lock)
    }

    /// What a replacement that was cut off has left.
    pub fn next_key(&self) -> Result<Option<NextKeyFile>> {
        files::read_json(&self.dir.join(NEXT_KEY))
    }

    /// Puts `kept` on record, and the new key on disk beside the old. `prepare` is given every issuer on record, to which
    /// none is added until the replacement is over.
    pub fn begin_replacement(
        &self,
        kept: &[PeerId],
        prepare: impl FnOnce(Vec<PeerId>) -> Result<NextKeyFile>,
    ) -> Result<NextKeyFile> {
        let known = self.issuers()?;
        self.amend(|key| {
            let kept = kept.iter().filter(|issuer| !known.contains(issuer));
            key.issuers.extend(kept.map(|issuer| (issuer.to_string(), "another copy of the key".into())));
            let next = prepare(key.issuers())?;
            files::write_json(&self.dir.join(NEXT_KEY), &next)?;
            Ok(next)
        })?
    }

    /// For when members have taken the new key. Two orders may find that at once.
    pub fn finish_replacement(&self, next: NextKeyFile) -> Result<()> {
        self.amend(|key| key.secret = next.secret)?;
        let path = self.dir.join(NEXT_KEY);
        files::remove(&path).or_else(|error| if path.exists() { Err(error) } else { Ok(()) })
    }

    /// The first call asks for the passphrase, if the key has one.
    pub fn organiser(&self) -> Result<&Organiser> {
        if let Some(organiser) = self.organiser.get() {
            return Ok(organiser);
        }
        let seed = read_key(&self.dir)?.secret.open()?;
        Ok(self.organiser.get_or_init(|| Organiser::from_seed(seed)))
    }

    pub fn has_passphrase(&self) -> Result<bool> {
        Ok(read_key(&self.dir)?.secret.is_encrypted())
    }

    /// Puts this key in the place of the folder's.
    pub fn store(&self, organiser: &Organiser, passphrase: &str) -> Result<()> {
        let secret = Secret::new(organiser.seed(), passphrase)?;
        self.amend(|key| key.secret = secret)
    }

    /// Certifies a batch of members under a new issuer, which is on record before anyone can see the batch.
    pub fn certify(&self, members: impl IntoIterator<Item = Identity>, to: &str) -> Result<Vec<MemberKey>> {
        let _lock = self.hold_settled_key()?;
        let (organiser, issuer) = (self.organiser()?, Identity::from_seed(rand::random()));
        self.amend(|key| key.issuers.push((issuer.id().to_string(), to.into())))?;
        Ok(members.into_iter().map(|member| organiser.certify(&issuer, &member)).collect())
    }

    pub fn issuers(&self) -> Result<Vec<PeerId>> {
        Ok(read_key(&self.dir)?.issuers())
    }

    pub fn invite(&self) -> Option<Invite> {
        // An invite is ASCII, so this reads UTF-16 too.
        let file = fs::read(self.dir.join(INVITE)).ok()?.into_iter().filter(|byte| (1..128).contains(byte));
        String::from_iter(file.map(char::from)).parse().ok()
    }

    pub fn check(&self, invite: &Invite) -> Result<()> {
        ensure!(
            invite.organiser().to_string() == self.run,
            "the key in {} is for another run than the invite; give the folder that `init` made for this run",
            self.dir.display()
        );
        Ok(())
    }

    pub fn run_file(&self) -> Result<RunFile> {
        let path = self.dir.join(RUN_FILE);
        let text = fs::read_to_string(&path).with_context(|| format!("can't read {}", path.display()))?;
        let run = RunFile::from_toml(&text).map_err(|error| anyhow!("{}: {error}", path.display()))?;
        if let Some(data) = run.corpus().filter(|data| data.urls.is_empty()) {
            ensure!(
                self.dir.join(CORPUS).join(data.manifest.file_name()).exists(),
                "{} names a manifest that is not in {CORPUS}/; put back what `init` wrote, or run it again",
                path.display()
            );
        }
        Ok(run)
    }

    /// A warning, if its `run.toml` no longer says what was signed.
    pub fn ignored_edits(&self, signed: &RunFile) -> Option<String> {
        let path = self.dir.join(RUN_FILE);
        let is_same =
            RunFile::from_toml(&fs::read_to_string(&path).ok()?).is_ok_and(|run| run.is_draft_of(signed));
        (!is_same).then(|| {
            format!("{} differs from the file that was signed when the run was founded, and is ignored; only `hivemesh order` changes a run now", path.display())
        })
    }

    pub fn is_invite_only(&self) -> bool {
        let text = fs::read_to_string(self.dir.join(RUN_FILE)).unwrap_or_default();
        let has_invited = |_| self.issuers().is_ok_and(|issuers| !issuers.is_empty());
        RunFile::from_toml(&text).map_or_else(has_invited, |run| run.invite_only)
    }

    pub fn may_found(&self, invite: &Invite, node: PeerId) -> Result<bool> {
        // The key may have been taken off this machine since.
        if invite.founding().is_some() {
            return Ok(false);
        }
        let founding = read_key(&self.dir)?.founding;
        Ok(founding == FoundingState::NotYet || founding == FoundingState::BegunBy(node.to_string()))
    }

    /// What `node` needs to found the run, if it now has the sole right to.
    ///
    /// The key's file says whether it has been used. But this may be a copy from before that, so the
    /// invite's addresses are asked too. If they are all down it does found again, as a separate swarm.
    pub async fn founding(&self, invite: &Invite, node: PeerId) -> Result<Option<Founding>> {
        if !self.may_found(invite, node)? {
            return Ok(None);
        }
        let run = self.run_file()?;
        if let Ok(Ok(guest)) = tokio::time::timeout(FOUNDING_DIAL_TIMEOUT, guest::connect(invite)).await {
            guest.net.close();
            return Ok(None);
        }
        let organiser = self.organiser()?.clone();
        Ok(self.claim_founding(node)?.then_some(Founding { organiser, run }))
    }

    fn claim_founding(&self, node: PeerId) -> Result<bool> {
        self.amend(|key| {
            if key.founding == FoundingState::NotYet {
                key.founding = FoundingState::BegunBy(node.to_string());
            }
            key.founding == FoundingState::BegunBy(node.to_string())
        })
    }

    /// For a founding that failed before anyone could have been let in. Another folder may then try.
    pub fn release_founding(&self, node: PeerId) -> Result<()> {
        self.amend(|key| {
            if key.founding == FoundingState::BegunBy(node.to_string()) {
                key.founding = FoundingState::NotYet;
            }
        })
    }

    /// From now on the key founds nothing, and the folder's invite leads to this founding alone.
    pub fn note_founded(&self, founded: &Invite) -> Result<()> {
        if self.dir.join(KEY).exists() && read_key(&self.dir)?.founding != FoundingState::Done {
            self.amend(|key| key.founding = FoundingState::Done)?;
        }
        let Some(invite) = self.invite().filter(|invite| *invite != invite.or_founding_of(founded)) else {
            return Ok(());
        };
        files::replace(&self.dir.join(INVITE), format!("{}\n", invite.or_founding_of(founded)).as_bytes())
    }

    /// The highest generation that has been used, counting `known`. Every later recovery takes a higher one.
    pub fn last_generation(&self, known: u32) -> Result<u32> {
        self.amend(|key| {
            key.generation = key.generation.max(known);
            key.generation
        })
    }

    /// A generation above `known`, which this key has never given out and never will again.
    pub fn next_generation(&self, known: u32) -> Result<u32> {
        self.amend(|key| {
            key.generation = key.generation.max(known).saturating_add(1);
            key.generation
        })
    }

    fn amend<T>(&self, change: impl FnOnce(&mut OrganiserKeyFile) -> T) -> Result<T> {
        // Its holders only rewrite one small file, so the wait is short.
        let _lock = files::lock(&self.dir.join("organiser.lock"))?;
        let mut key = read_key(&self.dir)?;
        let result = change(&mut key);
        files::write_json(&self.dir.join(KEY), &key)?;
        Ok(result)
    }
}

fn folder_of(path: &Path) -> Result<PathBuf> {
    let path = std::path::absolute(path)?;
    Ok(if path.ends_with(KEY) { path.with_file_name("") } else { path })
}

/// A key that a newer release wrote, or that can't be read just now, is not lost.
fn is_key_lost(dir: &Path) -> bool {
    match fs::read(dir.join(KEY)) {
        Ok(file) => files::decode_json::<OrganiserKeyFile>(&file).is_err_and(|why| why != Unreadable::Newer),
        Err(error) => error.kind() == std::io::ErrorKind::NotFound,
    }
}

fn read_key(dir: &Path) -> Result<OrganiserKeyFile> {
    files::read_json(&dir.join(KEY))?
        .with_context(|| format!("there is no {KEY} in {}; give the folder that `init` made, or make a new key with `order replace-key`", dir.display()))
}

#[test]
fn golden() {
    files::check_golden::<OrganiserKeyFile>();
    files::check_golden::<RecoveryFile>();
    files::check_golden::<NextKeyFile>();
}
