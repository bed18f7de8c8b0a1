//! Finds a part's owner among a crowd of claimants.
//!
//! A call tries one claim, so each impostor could spoil one call a minute, and in an open run they cost nothing. When
//! there are more than honest failovers usually leave, all are asked for their certificates at once, and calls go only
//! to a host that has shown one.

use std::time::{Duration, Instant};

use hivemesh_ids::PartId;
use hivemesh_protocol::calls::Forward;

use crate::directory::OwnershipClaim;
use crate::find_owner::REREAD_EVERY;
use crate::message::GIVE_UP_AFTER;
use crate::{CallError, Client};

/// An owner and its heir.
const UNPROVEN_CLAIMS_MAX: usize = 2;
/// How often a waiting call looks whether a certificate has come.
const LOOK_EVERY: Duration = Duration::from_millis(100);

impl Client {
    /// Returns `likeliest` unless the part has a crowd of claimants.
    pub(crate) async fn past_impostors(
        &self,
        part: PartId,
        likeliest: OwnershipClaim,
        deadline: Instant,
    ) -> Result<OwnershipClaim, CallError> {
        let (world, claims) = (self.world(), self.cached_claims(part));
        if self.shared.owners.lock().unproven(part, &claims, world.now()).count() <= UNPROVEN_CLAIMS_MAX {
            return Ok(likeliest);
        }
        let proof = async {
            loop {
                match self.challenge_claimants(part) {
                    Some(owner) => return owner,
                    None => world.sleep(LOOK_EVERY).await,
                }
            }
        };
        // The owner's record may not have been among the first to arrive.
        let keep_reading = async {
            while world.now() + REREAD_EVERY < deadline {
                world.sleep(REREAD_EVERY).await;
                let _in_the_cache = self.claims(part, true, deadline).await;
            }
            world.sleep_until(deadline).await;
        };
        tokio::select! {
            biased;
            owner = proof => Ok(owner),
            () = keep_reading => Err(CallError::Unavailable),
        }
    }

    /// Asks those that haven't been asked lately for their certificates. Returns the proven owner, if it can be called.
    pub(crate) fn challenge_claimants(&self, part: PartId) -> Option<OwnershipClaim> {
        let (claims, now) = (self.cached_claims(part), self.world().now());
        let (owner, due) = {
            let mut owners = self.shared.owners.lock();
            let owner = owners.proven_among(part, &claims, now);
            let owner = owner.filter(|owner| !owners.is_blocked(part, owner.host, now));
            (owner, owners.take_challenges(part, &claims, now))
        };
        for host in due {
            let (client, challenge) =
                (self.clone(), Forward { certificates_wanted: vec![part], ..self.keepalive() });
            self.world()
                .spawn(async move { drop(client.exchange(host, challenge, 0, now + GIVE_UP_AFTER).await) });
        }
        owner.filter(|owner| !self.net().is_silent(owner.host))
    }
}
