//! The run file as it travels: signed, so that a newcomer can take it from any peer.

use hivemesh_ids::{FoundingId, PeerId};
use hivemesh_net::{Identity, Signature, verify};
use serde::{Deserialize, Serialize};

use crate::RunFile;

/// It is about 600 bytes; the rest is room for URLs.
pub const SIGNED_RUN_FILE_BYTES_MAX: usize = 16 << 10;

/// It is part of what is signed, so it never changes.
const DOMAIN: &str = "hivemesh charter";

pub(crate) type RunFileHash = [u8; 16];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SignedRunFile {
    /// JSON, which names its fields: a build that doesn't know one says so, and doesn't misread the rest.
    run: String,
    founding: FoundingId,
    signature: Signature,
}

#[derive(Debug, thiserror::Error)]
pub enum SignedRunFileError {
    #[error("the run file was not signed by this run's organiser")]
    Forged,
    #[error("this version of Hivemesh can't use the run's file ({0}); install the organiser's version")]
    Unusable(String),
}

impl SignedRunFile {
    pub(crate) fn sign(organiser: &Identity, run: &RunFile, founding: FoundingId) -> Self {
        let run = serde_json::to_string(&run.pinned()).expect("a run file's keys are all strings");
        Self { signature: organiser.sign(DOMAIN, &signed_bytes(&run, founding)), run, founding }
    }

    /// Trust it only once [`SignedRunFile::open`] has succeeded.
    pub fn founding(&self) -> FoundingId {
        self.founding
    }

    pub(crate) fn hash(&self) -> RunFileHash {
        let hash = blake3::hash(&signed_bytes(&self.run, self.founding));
        std::array::from_fn(|at| hash.as_bytes()[at])
    }

    /// Whether it is another run's, and not a damaged copy of `other`, which would agree with that in one of these.
    pub fn is_unrelated_to(&self, other: &Self) -> bool {
        self.founding != other.founding && self.signature != other.signature
    }

    pub fn open(&self, organiser: PeerId) -> Result<RunFile, SignedRunFileError> {
        if !verify(organiser, DOMAIN, &signed_bytes(&self.run, self.founding), &self.signature) {
            return Err(SignedRunFileError::Forged);
        }
        self.open_unverified()
    }

    /// For one that has been on a member's own disk since that member verified it.
    pub fn open_unverified(&self) -> Result<RunFile, SignedRunFileError> {
        let run: RunFile = serde_json::from_str(&self.run)
            .map_err(|error| SignedRunFileError::Unusable(error.to_string()))?;
        run.validate().map_err(|error| SignedRunFileError::Unusable(error.to_string()))?;
        Ok(run)
    }
}

fn signed_bytes(run: &str, founding: FoundingId) -> Vec<u8> {
    [&founding.0.get().to_le_bytes(), run.as_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use hivemesh_model::ModelSpec;

    use super::*;
    use crate::Organiser;

    #[test]
    fn only_the_organisers_own_run_file_opens() {
        let (organiser, member) = (Organiser::from_seed([1; 32]), Organiser::from_seed([2; 32]));
        let run = RunFile::new("loom", ModelSpec::tiny());
        let [founding, other] = [1, 2].map(|id| FoundingId(id.try_into().unwrap()));
        let mut signed = organiser.sign_run_file(&run, founding);
        assert_eq!(signed.open(organiser.id()).unwrap(), run.pinned());
        let relabelled = SignedRunFile { founding: other, ..signed.clone() };
        assert!(matches!(relabelled.open(organiser.id()), Err(SignedRunFileError::Forged)));
        assert!(matches!(
            member.sign_run_file(&run, founding).open(organiser.id()),
            Err(SignedRunFileError::Forged)
        ));
        signed.run = signed.run.replace("loom", "doom");
        assert!(matches!(signed.open(organiser.id()), Err(SignedRunFileError::Forged)));
    }
}
