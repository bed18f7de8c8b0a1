//! The folder that `init` makes: `run.toml`, `organiser.key`, `invite.txt`, `corpus/` and, with `--from`, `weights/`.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use hivemesh_format::Format;
use hivemesh_ids::{FoundingId, PeerId};
use hivemesh_node::Founding;
use hivemesh_run::{Invite, Organiser, RunFile};
use serde::{Deserialize, Serialize};

use crate::limits::FOUNDING_KNOCK;
use crate::{files, guest};

pub const KEY: &str = "organiser.key";
pub const RUN_FILE: &str = "run.toml";
pub const INVITE: &str = "invite.txt";
pub const CORPUS: &str = "corpus";
/// Where text is cut, until all of it has been.
pub const STAGING: &str = "corpus.partial";
pub const WEIGHTS: &str = "weights";

/// What the key has been used for is kept in the key's own file, so that copies of it know too.
#[derive(Serialize, Deserialize)]
pub struct KeyFile {
    #[serde(with = "hex::serde")]
    seed: [u8; 32],
    founding: Progress,
    /// The highest generation in which a council has been re-founded.
    generation: u32,
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Progress {
    NotYet,
    /// Only this node may go on with it, should it be interrupted.
    BegunBy(String),
    Done,
}

impl files::Json for KeyFile {
    const FORMAT: Format<Self> = Format::new("organiser key", 1);
}

impl KeyFile {
    pub fn new(organiser: &Organiser) -> Self {
        Self { seed: organiser.seed(), founding: Progress::NotYet, generation: 0 }
    }
}

pub struct OrganiserFolder {
    pub dir: PathBuf,
    pub organiser: Organiser,
}

impl OrganiserFolder {
    /// `path` is the folder, or the key in it.
    pub fn open(path: &Path) -> Result<Self> {
        let path = std::path::absolute(path)?;
        let dir = if path.ends_with(KEY) { path.with_file_name("") } else { path };
        Ok(Self { organiser: Organiser::from_seed(read_key(&dir)?.seed), dir })
    }

    pub fn invite(&self) -> Option<Invite> {
        fs::read_to_string(self.dir.join(INVITE)).ok()?.parse().ok()
    }

    pub fn check(&self, invite: &Invite) -> Result<()> {
        ensure!(
            invite.organiser() == self.organiser.id(),
            "the key in {} is for another run than the invite; give the folder that `init` made for this run",
            self.dir.display()
        );
        Ok(())
    }

    pub fn run_file(&self) -> Result<RunFile> {
        let path = self.dir.join(RUN_FILE);
        let text = fs::read_to_string(&path).with_context(|| format!("can't read {}", path.display()))?;
        let run = RunFile::from_toml(&text).map_err(|error| anyhow!("{}: {error}", path.display()))?;
        if let Some(data) = run.data.as_ref().filter(|data| data.urls.is_empty()) {
            ensure!(
                self.dir.join(CORPUS).join(data.manifest.file_name()).exists(),
                "{} names a manifest that is not in {CORPUS}/; put back what `init` wrote, or run it again",
                path.display()
            );
        }
        Ok(run)
    }

    pub fn may_found(&self, invite: &Invite, node: PeerId) -> Result<bool> {
        let founding = read_key(&self.dir)?.founding;
        let is_unused = founding == Progress::NotYet || founding == Progress::BegunBy(node.to_string());
        Ok(is_unused && invite.founding().is_none())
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
        if let Ok(Ok(guest)) = tokio::time::timeout(FOUNDING_KNOCK, guest::connect(invite)).await {
            guest.net.close();
            return Ok(None);
        }
        Ok(self.claim_founding(node)?.then(|| Founding { organiser: self.organiser.clone(), run }))
    }

    fn claim_founding(&self, node: PeerId) -> Result<bool> {
        self.amend(|key| {
            if key.founding == Progress::NotYet {
                key.founding = Progress::BegunBy(node.to_string());
            }
            key.founding == Progress::BegunBy(node.to_string())
        })
    }

    /// From now on the key founds nothing, and the folder's invite leads to this founding alone.
    pub fn note_founded(&self, founding: Option<FoundingId>) -> Result<()> {
        if read_key(&self.dir)?.founding != Progress::Done {
            self.amend(|key| key.founding = Progress::Done)?;
        }
        let Some(invite) = self.invite().filter(|invite| invite.founding().is_none()) else { return Ok(()) };
        files::replace(&self.dir.join(INVITE), format!("{}\n", invite.or_founding(founding)).as_bytes())
    }

    /// A generation above `known`, which this key has never given out and never will again.
    pub fn next_generation(&self, known: u32) -> Result<u32> {
        self.amend(|key| {
            key.generation = key.generation.max(known).saturating_add(1);
            key.generation
        })
    }

    fn amend<T>(&self, change: impl FnOnce(&mut KeyFile) -> T) -> Result<T> {
        let _lock = files::try_lock(&self.dir.join("organiser.lock"))?
            .context("another command is using the organiser's key; try again")?;
        let mut key = read_key(&self.dir)?;
        let result = change(&mut key);
        files::write_json(&self.dir.join(KEY), &key)?;
        Ok(result)
    }
}

fn read_key(dir: &Path) -> Result<KeyFile> {
    files::read_json(&dir.join(KEY))?
        .with_context(|| format!("there is no {KEY} in {}; give the folder that `init` made", dir.display()))
}

#[test]
fn golden() {
    files::check_golden::<KeyFile>();
}
