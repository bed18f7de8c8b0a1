//! Finds the host to call for a part whose owner isn't known, and notices when to try another.
//!
//! Calls and DHT lookups run side by side. A call goes to a cached claim at once if there is one, and the part's
//! record is looked up again while that host doesn't answer.

use std::time::{Duration, Instant};

use hivemesh_ids::PartId;
use hivemesh_net::Class;

use crate::backpressure::BACKLOG_MAX;
use crate::directory::{self, OwnershipClaim};
use crate::{CallError, Client};

/// Between readings of a part's record while its host doesn't answer: just over the longest round trip, so
/// that a handshake with a live one is over first.
pub(crate) const REREAD_EVERY: Duration = Duration::from_millis(1200);

impl Client {
    pub(crate) async fn find_owner(
        &self,
        part: PartId,
        deadline: Instant,
    ) -> Result<OwnershipClaim, CallError> {
        if self.has_only_failed_claims(part) {
            let deadline = deadline.min(self.world().now() + REREAD_EVERY);
            let _in_the_cache = self.claims(part, true, deadline).await;
        }
        let (likeliest, proven) = self.choose(part, &self.cached_claims(part));
        if let Some(claim) = likeliest.into_iter().chain(proven).find(|claim| self.is_alive(claim)) {
            return Ok(claim);
        }
        tokio::select! {
            biased;
            claim = self.claim_in_cache(part, |_| true) => Ok(claim),
            outcome = self.read_owner(part, deadline) => outcome,
        }
    }

    /// Whether a live owner's record has expired from the cache before that of a claimant that has already failed.
    fn has_only_failed_claims(&self, part: PartId) -> bool {
        let (Some(claim), None) = self.choose(part, &self.cached_claims(part)) else { return false };
        let owner = {
            let owners = self.shared.owners.lock();
            owners.proven_host(part).filter(|_| owners.is_unresponsive(part, claim.host, self.world().now()))
        };
        owner.is_some_and(|owner| {
            owner != claim.host && self.net().is_connected(owner) && !self.net().is_silent(owner)
        })
    }

    /// Returns a claim of a newer epoch, if one appears while the host of `called` is silent or has just refused.
    pub(crate) async fn successor(
        &self,
        part: PartId,
        called: OwnershipClaim,
        deadline: Instant,
    ) -> OwnershipClaim {
        let (net, world, host) = (self.net(), self.world(), called.host);
        let (has_refused, is_unresponsive) = {
            let (owners, now) = (self.shared.owners.lock(), world.now());
            (owners.is_blocked(part, host, now), owners.is_unresponsive(part, host, now))
        };
        let is_unpromising =
            || has_refused || host != net.id() && (!net.is_connected(host) || net.is_silent(host));
        let keep_reading = async {
            let mut due =
                world.now() + if has_refused || is_unresponsive { Duration::ZERO } else { REREAD_EVERY };
            while due < deadline {
                world.sleep_until(due).await;
                // If our own link is backed up, our call may not have left yet, and a lookup would only delay it
                // more.
                if is_unpromising() && net.backlog(Class::Call) < BACKLOG_MAX {
                    let _in_the_cache = self.claims(part, true, deadline).await;
                }
                due = world.now().max(due + REREAD_EVERY);
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            claim = self.claim_in_cache(part, |claim| claim.epoch > called.epoch && is_unpromising()) => claim,
            never = keep_reading => never,
        }
    }

    /// Waits until the likeliest cached claim is `wanted`. The first answer to any lookup of the part's key may bring
    /// it.
    async fn claim_in_cache(&self, part: PartId, wanted: impl Fn(&OwnershipClaim) -> bool) -> OwnershipClaim {
        let Some((key, _)) = directory::leaf(self.spec(), part) else { return std::future::pending().await };
        loop {
            let news = self.shared.dht.next_update(key);
            let (likeliest, _) = self.choose(part, &self.cached_claims(part));
            if let Some(claim) = likeliest.filter(|claim| self.is_alive(claim) && wanted(claim)) {
                return claim;
            }
            news.await;
        }
    }

    /// Looks the part up. If every host that claims it is silent, it returns the likeliest of those.
    async fn read_owner(&self, part: PartId, deadline: Instant) -> Result<OwnershipClaim, CallError> {
        let mut last_resort = None;
        for skip_cache in [false, true] {
            let (likeliest, proven) = self.choose(part, &self.claims(part, skip_cache, deadline).await?);
            last_resort = likeliest.or(proven);
            if likeliest.is_some_and(|claim| self.is_alive(&claim)) {
                break;
            }
        }
        // A certificate ends its host's block, so a later call may find one.
        last_resort.or_else(|| self.challenge_claimants(part)).ok_or_else(|| {
            self.inquire_for_later_calls(part);
            CallError::Unavailable
        })
    }

    /// The claim to try first, and the proven owner's.
    fn choose(
        &self,
        part: PartId,
        claims: &[OwnershipClaim],
    ) -> (Option<OwnershipClaim>, Option<OwnershipClaim>) {
        let (owners, now) = (self.shared.owners.lock(), self.world().now());
        // A second claim is usually a dead former owner's, so its host must complete a handshake before it is called.
        let is_silent = |rival| {
            self.net().warm(rival);
            self.net().is_silent(rival) || !self.net().is_connected(rival)
        };
        (owners.likeliest(part, claims, now, is_silent), owners.proven_among(part, claims, now))
    }

    pub(crate) fn cached_claims(&self, part: PartId) -> Vec<OwnershipClaim> {
        directory::leaf(self.spec(), part)
            .and_then(|(key, index)| directory::claims(&self.shared.dht.cached(key)).remove(&index))
            .unwrap_or_default()
    }

    fn is_alive(&self, claim: &OwnershipClaim) -> bool {
        !self.net().is_silent(claim.host)
    }
}
