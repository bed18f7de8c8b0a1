//! What one client has learnt of each part's owner and of each host. No clock and no I/O.
//!
//! Any member can claim any part in the DHT, so a claim is believed only once its host has shown the ownership
//! certificate.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_model::ModelSpec;
use hivemesh_protocol::calls::{CERTIFICATES_MAX, HostNotice};

use crate::CallError;
use crate::bias_discount::BiasDiscount;
use crate::directory::OwnershipClaim;
use crate::token_count::total_rows;

/// A host that has had no call for this long gets a keepalive. That keeps the connection open, and lets an expert
/// that nobody chooses find out and raise its bias.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(20);
/// Sooner for a host that didn't answer, since its experts are left out until it does.
const KEEPALIVE_RETRY_INTERVAL: Duration = Duration::from_secs(3);
/// The most keepalives in each refresh. Fewer go to hosts that we may have to connect to: when 1,000 trainers each
/// met 76 hosts a second, the handshakes took more processor than training does.
const KEEPALIVES_MAX: usize = 96;
const COLD_KEEPALIVES_MAX: usize = 32;
/// How long a part is left out after its owner has said that it moved.
pub(crate) const BLOCK_FOR: Duration = Duration::from_secs(2);
/// The same for a host that answers for a part and has no ownership certificate to it. An ownership certificate ends it at once.
pub(crate) const BLOCK_IMPOSTOR_FOR: Duration = Duration::from_secs(60);
/// The most hosts that are blocked, or unresponsive, for one part. At most two honest hosts claim a part.
const HOSTS_MARKED_MAX: usize = 8;
/// Taken off the gate's scores for a host that is refusing work. A guess: about twice their spread.
const PRESSURE_PENALTY: f32 = 3.0;

/// A small set of hosts, in which each expires at its own time.
#[derive(Clone, Default)]
struct ExpiringHosts(Vec<(PeerId, Instant)>);

impl ExpiringHosts {
    fn mark(&mut self, host: PeerId, now: Instant, time: Duration) {
        self.0.retain(|&(other, until)| other != host && now < until);
        self.0.truncate(HOSTS_MARKED_MAX - 1);
        self.0.insert(0, (host, now + time));
    }

    fn clear(&mut self, host: PeerId) {
        self.0.retain(|&(other, _)| other != host);
    }

    fn has(&self, host: PeerId, now: Instant) -> bool {
        self.0.iter().any(|&(other, until)| other == host && now < until)
    }
}

#[derive(Clone, Default)]
struct PartEntry {
    /// From the last walk of the tree, newest epoch first.
    claims: Vec<OwnershipClaim>,
    /// The newest ownership certificate that we have seen: its holder and its epoch.
    proven: Option<(PeerId, Version)>,
    /// The highest version that this client has returned to its user, from a call or as a save.
    highest_seen: Version,
    /// Hosts that didn't serve the part when asked, and are not called for a while.
    blocked: ExpiringHosts,
    /// Hosts that last gave no reply, or no ownership certificate. They may only be slow, so they are still called
    /// when nobody else claims the part.
    unresponsive: ExpiringHosts,
    bias: f32,
    /// What its owner last reported. It is kept while the part has no owner.
    rows_learned: Option<f32>,
    discount: BiasDiscount,
    visits: u64,
}

impl PartEntry {
    /// Whether calling the claim's host could give an answer that we would accept.
    fn is_usable(&self, claim: &OwnershipClaim, now: Instant) -> bool {
        now < claim.expires && claim.epoch >= self.newest_epoch() && !self.blocked.has(claim.host, now)
    }

    /// Whoever owned the part before this has been deposed.
    fn newest_epoch(&self) -> Version {
        epoch_of(self.highest_seen).max(self.proven.map(|(_, epoch)| epoch).unwrap_or_default())
    }

    fn is_unproven(&self, claim: &OwnershipClaim) -> bool {
        self.proven.is_none_or(|(_, epoch)| claim.epoch > epoch)
    }
}

#[derive(Clone, Default)]
struct HostEntry {
    /// Whether its last exchange with us went through.
    answers: bool,
    pressure: f32,
    called_at: Option<Instant>,
    /// The parts that it claims and has not proven, and when we last asked it to.
    unproven: Vec<PartId>,
    challenged_at: Option<Instant>,
    /// `OwnerCache::fair_rows` when we last told it.
    fair_rows_told: Option<f64>,
}

pub struct OwnerCache {
    parts: Vec<PartEntry>,
    /// Only hosts with a claim, so never more than the DHT keeps.
    hosts: BTreeMap<PeerId, HostEntry>,
    /// The rows that an expert on an idle host would have had from this client so far, had the gate spread them
    /// evenly.
    fair_rows: f64,
    /// The tokens that the swarm has trained on, as of the last [`Self::count_tokens`].
    pub swarm_tokens: Option<u64>,
}

fn epoch_of(version: Version) -> Version {
    Version { step: 0, ..version }
}

impl OwnerCache {
    pub fn new(parts: u32) -> Self {
        Self {
            parts: vec![PartEntry::default(); parts as usize],
            hosts: BTreeMap::new(),
            fair_rows: 0.0,
            swarm_tokens: None,
        }
    }

    /// Replaces all claims with those of a walk of the whole tree.
    pub fn set_claims(&mut self, claims: Vec<Vec<OwnershipClaim>>) {
        let mut hosts = BTreeMap::<PeerId, HostEntry>::new();
        for (part, (entry, claims)) in (0..).zip(self.parts.iter_mut().zip(claims)) {
            for claim in &claims {
                let host = hosts.entry(claim.host).or_insert_with(|| HostEntry {
                    unproven: Vec::new(),
                    ..self.hosts.remove(&claim.host).unwrap_or_default()
                });
                if entry.is_unproven(claim) && host.unproven.len() < CERTIFICATES_MAX {
                    host.unproven.push(PartId(part));
                }
            }
            entry.claims = claims;
        }
        self.hosts = hosts;
    }

    /// The proven owner, if it is still listed.
    pub fn owner(&self, part: PartId, now: Instant) -> Option<PeerId> {
        let entry = self.parts.get(part.0 as usize)?;
        let claim = entry.claims.iter().find(|claim| Some((claim.host, claim.epoch)) == entry.proven)?;
        entry.is_usable(claim, now).then_some(claim.host)
    }

    /// The newest epoch that any host has proven.
    pub fn epoch(&self, part: PartId) -> Option<Version> {
        Some(self.parts.get(part.0 as usize)?.proven?.1)
    }

    /// The claim to try first: the newest, unless its host is unresponsive and another claim's host may be alive.
    pub fn likeliest(
        &self,
        part: PartId,
        claims: &[OwnershipClaim],
        now: Instant,
        is_silent: impl Fn(PeerId) -> bool,
    ) -> Option<OwnershipClaim> {
        let entry = self.parts.get(part.0 as usize)?;
        let mut usable = claims.iter().copied().filter(|claim| entry.is_usable(claim, now));
        let newest = usable.next()?;
        if !entry.unresponsive.has(newest.host, now) {
            return Some(newest);
        }
        usable
            .find(|rival| !entry.unresponsive.has(rival.host, now) && !is_silent(rival.host))
            .or(Some(newest))
    }

    /// The proven owner's claim, even if it has just refused the part: it may only have lacked a lease.
    pub fn proven_among(
        &self,
        part: PartId,
        claims: &[OwnershipClaim],
        now: Instant,
    ) -> Option<OwnershipClaim> {
        let proven =
            self.parts.get(part.0 as usize)?.proven.filter(|&(_, epoch)| !self.is_deposed(part, epoch))?;
        claims.iter().find(|claim| (claim.host, claim.epoch) == proven && now < claim.expires).copied()
    }

    /// The part's owner and selection bias, if the gate may choose it.
    pub fn available(&self, part: PartId, now: Instant) -> Option<(PeerId, f32)> {
        let host = self.owner(part, now)?;
        let entry = self.hosts.get(&host).filter(|entry| entry.answers)?;
        let PartEntry { bias, discount, .. } = self.parts[part.0 as usize];
        Some((host, discount.discounted(bias, self.fair_rows) - PRESSURE_PENALTY * entry.pressure.powi(2)))
    }

    pub fn hosts_answering(&self) -> usize {
        self.hosts.values().filter(|entry| entry.answers).count()
    }

    pub fn is_proven(&self, part: PartId, host: PeerId, version: Version) -> bool {
        self.parts.get(part.0 as usize).is_some_and(|entry| entry.proven == Some((host, epoch_of(version))))
    }

    pub fn is_blocked(&self, part: PartId, host: PeerId, now: Instant) -> bool {
        self.parts.get(part.0 as usize).is_some_and(|entry| entry.blocked.has(host, now))
    }

    pub fn is_unresponsive(&self, part: PartId, host: PeerId, now: Instant) -> bool {
        self.parts.get(part.0 as usize).is_some_and(|entry| entry.unresponsive.has(host, now))
    }

    /// Notes an ownership certificate that has been checked.
    pub fn prove(&mut self, part: PartId, host: PeerId, version: Version) {
        if let Some(entry) = self.parts.get_mut(part.0 as usize)
            && entry.proven.is_none_or(|(_, epoch)| epoch_of(version) > epoch)
        {
            entry.proven = Some((host, epoch_of(version)));
            entry.blocked.clear(host);
            self.hosts.entry(host).and_modify(|entry| entry.unproven.retain(|&other| other != part));
        }
    }

    /// Monotonic reads (promise 2): a version may be returned only if no higher one has been. It must also be the
    /// proven owner's, or a liar could raise `highest_seen` beyond every real version.
    pub fn check_version(&mut self, part: PartId, host: PeerId, version: Version) -> Result<(), CallError> {
        let proven = self.is_proven(part, host, version);
        let highest_seen = &mut self.parts[part.0 as usize].highest_seen;
        if version < *highest_seen {
            return Err(CallError::Outdated);
        }
        if !proven {
            return Err(CallError::Moved);
        }
        *highest_seen = version;
        Ok(())
    }

    pub fn note_seen(&mut self, part: PartId, version: Version) {
        if let Some(entry) = self.parts.get_mut(part.0 as usize) {
            entry.highest_seen = entry.highest_seen.max(version);
        }
    }

    pub fn highest_seen(&self, part: PartId) -> Version {
        self.parts.get(part.0 as usize).map(|entry| entry.highest_seen).unwrap_or_default()
    }

    /// Whether the part is known to have had an owner since the one that made `version`.
    pub fn is_deposed(&self, part: PartId, version: Version) -> bool {
        self.parts.get(part.0 as usize).is_some_and(|entry| version < entry.newest_epoch())
    }

    pub fn block(&mut self, part: PartId, host: PeerId, now: Instant, time: Duration) {
        self.parts[part.0 as usize].blocked.mark(host, now, time);
    }

    /// Notes what came of calling a claim that a lookup gave.
    pub fn note_attempt(&mut self, part: PartId, claim: OwnershipClaim, replied: bool, now: Instant) {
        let is_good = replied && self.is_proven(part, claim.host, claim.epoch);
        let unresponsive = &mut self.parts[part.0 as usize].unresponsive;
        if is_good {
            unresponsive.clear(claim.host)
        } else {
            unresponsive.mark(claim.host, now, BLOCK_IMPOSTOR_FOR)
        }
    }

    /// Counts a trainer's rows, spread over `experts` that the gate could choose.
    pub fn count_visits(&mut self, visits: impl Iterator<Item = (PartId, usize)>, experts: usize) {
        // Shares are relative to the mean appetite. Otherwise, when every host is under pressure, every bias would
        // sink to its limit.
        let answering = self.hosts.values().filter(|entry| entry.answers);
        let (sum, count) = answering
            .fold((0.0, 0), |(sum, count), entry| (sum + HostNotice::appetite(entry.pressure), count + 1));
        let mean_appetite = if count == 0 { 1.0 } else { f64::from(sum) / f64::from(count) };
        for (part, rows) in visits {
            if let Some(entry) = self.parts.get_mut(part.0 as usize) {
                entry.visits += rows as u64;
                entry.discount.count(rows, entry.bias, self.fair_rows);
                self.fair_rows += rows as f64 / experts.max(1) as f64 / mean_appetite;
            }
        }
    }

    pub fn visits(&self) -> impl Iterator<Item = u64> {
        self.parts.iter().map(|entry| entry.visits)
    }

    /// Notes a forward message to `host`, and returns the fair rows since the last one.
    pub fn note_call(&mut self, host: PeerId, now: Instant) -> f32 {
        let Some(entry) = self.hosts.get_mut(&host) else { return 0.0 };
        entry.called_at = Some(now);
        entry.fair_rows_told.replace(self.fair_rows).map_or(0.0, |told| (self.fair_rows - told) as f32)
    }

    /// A host's notice counts only for the parts that it owns.
    pub fn note_notice(&mut self, host: PeerId, notice: &HostNotice) {
        if let Some(entry) = self.hosts.get_mut(&host) {
            entry.answers = true;
            entry.pressure = f32::from(notice.pressure) / 255.0;
        }
        for &(part, bias) in &notice.biases {
            if let Some(entry) = self.parts.get_mut(part.0 as usize)
                && entry.proven.is_some_and(|(owner, _)| owner == host)
            {
                entry.bias = f32::from(bias) * HostNotice::BIAS_UNIT;
                entry.rows_learned = Some(notice.rows_learned.max(0.0));
            }
        }
    }

    /// A token counts by the share of its visits to experts that they learned from.
    pub fn count_tokens(&mut self, spec: &ModelSpec) {
        let experts = &self.parts[..spec.experts() as usize];
        let rows = total_rows(experts.iter().filter_map(|entry| entry.rows_learned).collect(), experts.len());
        self.swarm_tokens = rows.map(|rows| (rows / (spec.layers * spec.top_k) as f64) as u64);
    }

    pub fn note_no_reply(&mut self, host: PeerId) {
        if let Some(entry) = self.hosts.get_mut(&host) {
            entry.answers = false;
        }
    }

    /// The hosts that are due a keepalive, longest waiting first, with the parts whose ownership each must prove. A
    /// node that is short of processor takes only a `share` of the usual number.
    pub fn take_keepalives(&mut self, now: Instant, share: f32) -> Vec<(PeerId, Vec<PartId>)> {
        let has_passed = |since: Option<Instant>, time| since.is_none_or(|since| since + time <= now);
        let is_due = |entry: &HostEntry| {
            has_passed(
                entry.called_at,
                if entry.answers { KEEPALIVE_INTERVAL } else { KEEPALIVE_RETRY_INTERVAL },
            ) || (!entry.unproven.is_empty() && has_passed(entry.challenged_at, KEEPALIVE_RETRY_INTERVAL))
        };
        let mut due: Vec<_> = self.hosts.iter_mut().filter(|(_, entry)| is_due(entry)).collect();
        due.sort_by_key(|(_, entry)| (entry.unproven.is_empty(), entry.called_at));
        let [most, most_cold] =
            [KEEPALIVES_MAX, COLD_KEEPALIVES_MAX].map(|most| (most as f32 * share).ceil() as usize);
        let mut cold = 0;
        due.retain(|(_, entry)| {
            cold += usize::from(!entry.answers);
            entry.answers || cold <= most_cold
        });
        let keepalive = |(&host, entry): (&PeerId, &mut HostEntry)| {
            entry.called_at = Some(now);
            if !entry.unproven.is_empty() {
                entry.challenged_at = Some(now);
            }
            (host, entry.unproven.clone())
        };
        due.into_iter().take(most).map(keepalive).collect()
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "any instant will do")]
mod tests {
    use super::*;

    /// What each of two hosts, with an expert each, takes for its fair share of 1,000 rows.
    fn shares(pressures: [u8; 2]) -> [f32; 2] {
        let (mut owners, now) = (OwnerCache::new(2), Instant::now());
        let hosts = [0, 1].map(|number| PeerId([number; 32]));
        let claim = |host| vec![OwnershipClaim { host, epoch: Version::default(), expires: now }];
        owners.set_claims(hosts.map(claim).into());
        for (host, pressure) in hosts.into_iter().zip(pressures) {
            owners.note_notice(host, &HostNotice { pressure, ..HostNotice::default() });
            owners.note_call(host, now);
        }
        owners.count_visits([(PartId(0), 1000)].into_iter(), 2);
        let appetite = |place: usize| HostNotice::appetite(f32::from(pressures[place]) / 255.0);
        [0, 1].map(|place| (owners.note_call(hosts[place], now) * appetite(place)).round())
    }

    #[test]
    fn hosts_fair_shares_add_up_to_the_rows_sent_however_pressed_they_all_are() {
        assert_eq!(shares([0, 0]), [500.0; 2]);
        assert_eq!(shares([200, 200]), [500.0; 2]);
        assert_eq!(shares([0, 255]), [909.0, 91.0]);
    }
}
