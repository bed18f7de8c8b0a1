//! What one client has learnt of each part's owner and of each host. No clock and no I/O.
//!
//! Any member can claim any part in the DHT, so a claim is believed only once its host has shown the ownership
//! certificate.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_model::{ModelSpec, Routes, bounded_bias};
use hivemesh_protocol::calls::{Allowance, CERTIFICATES_MAX, HostNotice, OutcomeTotals, TokenCount};

use crate::CallError;
use crate::bias_discount::BiasDiscount;
use crate::directory::OwnershipClaim;
use crate::token_count::{ExpertRows, RowCount, leave_out_unused};

/// A host that has had no call for this long gets a keepalive. That keeps the connection open, and lets an expert
/// that nobody chooses find out and raise its bias.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(20);
/// Sooner for a host that didn't answer, since its experts are left out until it does.
const KEEPALIVE_RETRY_INTERVAL: Duration = Duration::from_secs(3);
/// The most keepalives in half a second. Fewer go to hosts that we may have to connect to: when 1,000 trainers each
/// met 76 hosts a second, the handshakes took more processor than training does.
const KEEPALIVES_MAX: usize = 96;
const COLD_KEEPALIVES_MAX: usize = 32;
/// How long a part is left out after its owner has said that it moved.
pub(crate) const BLOCK_FOR: Duration = Duration::from_secs(2);
/// The same for a host that answers for a part and has no ownership certificate to it. An ownership certificate ends it at once.
pub(crate) const BLOCK_IMPOSTOR_FOR: Duration = Duration::from_secs(60);
/// The most hosts that are blocked, or unresponsive, for one part. At most two honest hosts claim a part.
const HOSTS_MARKED_MAX: usize = 8;
/// A layer whose median bias is this has its fair rows divided by e, which brings all its biases down together. Only
/// their differences steer the gate, so nothing else would keep them from drifting to their limit.
const CENTRING_BIAS: f32 = 2.0;
/// The most that this changes fair rows, as a logarithm. Hosts hear of it at different times, so it must act slowly.
const CENTRING_MAX: f32 = 1.5;

/// In a large swarm some experts are always between owners, and guessing so few does no harm. A survey is a line
/// for every part, and a node needs only one.
const UNCOUNTED_SHARE_MAX: f32 = 0.005;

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

    /// Of two hosts that are marked for the same time, the one that was marked first has the lower.
    fn until(&self, host: PeerId, now: Instant) -> Option<Instant> {
        self.0.iter().find(|&&(other, until)| other == host && now < until).map(|&(_, until)| until)
    }

    fn has(&self, host: PeerId, now: Instant) -> bool {
        self.until(host, now).is_some()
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
    /// Those of a crowd of claimants that have lately been asked for their certificates, and when.
    challenged: BTreeMap<PeerId, Instant>,
    bias: f32,
    /// What its owner last reported. It is kept while the part has no owner.
    rows_learned: Option<f32>,
    /// The last rollback that it had then been through.
    rollback: u64,
    /// What its council has said, if it has been asked. A part that has always waited for room has not.
    has_learned: Option<bool>,
    discount: BiasDiscount,
    /// The rows that it would have had from this client so far, on an idle host, had the gate spread them evenly.
    fair_rows: f64,
    visits: u64,
    /// The rows that it has learned from this client, since the last rollback.
    rows_taught: f64,
}

impl PartEntry {
    /// Whether calling the claim's host could give an answer that we would accept.
    fn is_usable(&self, claim: &OwnershipClaim, now: Instant) -> bool {
        self.is_current(claim, now) && !self.blocked.has(claim.host, now)
    }

    fn is_current(&self, claim: &OwnershipClaim, now: Instant) -> bool {
        now < claim.expires && claim.epoch >= self.newest_epoch()
    }

    /// Whoever owned the part before this has been deposed.
    fn newest_epoch(&self) -> Version {
        epoch_of(self.highest_seen).max(self.proven.map(|(_, epoch)| epoch).unwrap_or_default())
    }

    fn rows(&self, rollback: u64) -> ExpertRows {
        match (self.rows_learned, self.has_learned) {
            (Some(rows), _) if self.rollback == rollback => ExpertRows::Reported(rows),
            (Some(0.0), _) | (None, Some(false)) => ExpertRows::Untrained,
            (None, None) if self.claims.is_empty() => ExpertRows::Unowned,
            _ => ExpertRows::Unheard,
        }
    }

    fn is_unproven(&self, claim: &OwnershipClaim) -> bool {
        self.proven.is_none_or(|(_, epoch)| claim.epoch > epoch)
    }
}

#[derive(Clone, Default)]
struct HostEntry {
    /// Whether its last exchange with us went through.
    answers: bool,
    /// From its last notice.
    appetite: Option<f32>,
    allowance: Option<Allowance>,
    /// From its last answer to a push.
    push_rate: Option<f32>,
    rollback_of_all: Option<u64>,
    called_at: Option<Instant>,
    /// The parts that it claims and has not proven, and when we last asked it to.
    unproven: Vec<PartId>,
    challenged_at: Option<Instant>,
    /// By layer, the fair rows that it has yet to be told of. They add up only while the gate may choose its experts.
    fair_rows_untold: BTreeMap<u8, f32>,
    outcomes: OutcomeTotals,
}

pub struct OwnerCache {
    parts: Vec<PartEntry>,
    /// Only hosts with a claim, so never more than the DHT keeps.
    hosts: BTreeMap<PeerId, HostEntry>,
    /// The tokens that the swarm has trained on, as of the last [`Self::count_tokens`].
    pub swarm_tokens: Option<u64>,
    /// Whether the councils are yet to be asked about the experts that have no owner.
    pub awaits_survey: bool,
    /// What the swarm is known to have counted before.
    pub tokens_before: u64,
    row_count: RowCount,
    /// The last rollback by the orders, and the one that the count follows.
    rollback_ordered: u64,
    rollback_counted: u64,
    /// Walks of the tree so far. The one that finds a host numbers its series of outcomes.
    walks: u64,
}

fn epoch_of(version: Version) -> Version {
    Version { step: 0, ..version }
}

impl OwnerCache {
    pub fn new(parts: u32) -> Self {
        Self {
            parts: vec![PartEntry::default(); parts as usize],
            hosts: BTreeMap::new(),
            swarm_tokens: None,
            awaits_survey: false,
            tokens_before: 0,
            row_count: RowCount::default(),
            rollback_ordered: 0,
            rollback_counted: 0,
            walks: 0,
        }
    }

    /// Replaces all claims with those of a walk of the whole tree.
    pub fn set_claims(&mut self, claims: Vec<Vec<OwnershipClaim>>) {
        let mut hosts = BTreeMap::<PeerId, HostEntry>::new();
        self.walks += 1;
        let outcomes = OutcomeTotals { series: self.walks, used: 0, dropped: 0 };
        for (part, (entry, claims)) in (0..).zip(self.parts.iter_mut().zip(claims)) {
            for claim in &claims {
                let host = hosts.entry(claim.host).or_insert_with(|| HostEntry {
                    unproven: Vec::new(),
                    ..self.hosts.remove(&claim.host).unwrap_or(HostEntry { outcomes, ..HostEntry::default() })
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

    /// For a program, also the proven owner whose listing and certificate are of different epochs, as they are for some seconds after a
    /// rollback.
    pub fn owner_for(&self, part: PartId, now: Instant, is_program: bool) -> Option<PeerId> {
        let in_another_epoch = || {
            let entry = self.parts.get(part.0 as usize).filter(|_| is_program)?;
            let ((host, epoch), newest) =
                (entry.proven?, entry.claims.iter().max_by_key(|claim| claim.epoch)?);
            let is_deposed = epoch.max(newest.epoch) < entry.newest_epoch();
            (newest.host == host && now < newest.expires && !is_deposed && !entry.blocked.has(host, now))
                .then_some(host)
        };
        self.owner(part, now).or_else(in_another_epoch)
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
        // If the rivals have failed too they take turns, or one lost call would leave only an impostor to be called.
        let failed = |claim: &OwnershipClaim| entry.unresponsive.until(claim.host, now);
        let rivals = usable.filter(|rival| failed(rival) < failed(&newest) && !is_silent(rival.host));
        rivals.min_by_key(failed).or(Some(newest))
    }

    /// The claims that are newer than any that has been proven.
    pub fn unproven<'a>(
        &'a self,
        part: PartId,
        claims: &'a [OwnershipClaim],
        now: Instant,
    ) -> impl Iterator<Item = &'a OwnershipClaim> {
        let entry = &self.parts[part.0 as usize];
        claims.iter().filter(move |claim| entry.is_usable(claim, now) && entry.is_unproven(claim))
    }

    /// The hosts of those claims that are due to be asked for their certificates. They count as asked.
    pub fn take_challenges(&mut self, part: PartId, claims: &[OwnershipClaim], now: Instant) -> Vec<PeerId> {
        // Blocked hosts are asked too, since an owner whose certificate was refused may have another by now.
        let entry = &self.parts[part.0 as usize];
        let is_wanted = |claim: &&OwnershipClaim| entry.is_current(claim, now) && entry.is_unproven(claim);
        let mut due: Vec<_> = claims.iter().filter(is_wanted).map(|claim| claim.host).collect();
        let challenged = &mut self.parts[part.0 as usize].challenged;
        challenged.retain(|_, asked| now < *asked + KEEPALIVE_RETRY_INTERVAL);
        due.retain(|host| !challenged.contains_key(host));
        challenged.extend(due.iter().map(|&host| (host, now)));
        due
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

    /// The part's owner and selection bias, if the gate may choose it. A host under pressure sheds load by its
    /// experts' own biases alone: they are saved, and would learn to cancel anything that only trainers added.
    pub fn available(&self, part: PartId, now: Instant, is_program: bool) -> Option<(PeerId, f32)> {
        let host = self.owner_for(part, now, is_program)?;
        self.hosts.get(&host).filter(|entry| entry.answers)?;
        let PartEntry { bias, discount, fair_rows, .. } = self.parts[part.0 as usize];
        Some((host, discount.discounted(bias, fair_rows)))
    }

    /// With no discount.
    pub fn published_bias(&self, part: PartId) -> f32 {
        self.parts[part.0 as usize].bias
    }

    pub fn hosts_answering(&self) -> usize {
        self.hosts.values().filter(|entry| entry.answers).count()
    }

    pub fn is_proven(&self, part: PartId, host: PeerId, version: Version) -> bool {
        self.parts.get(part.0 as usize).is_some_and(|entry| entry.proven == Some((host, epoch_of(version))))
    }

    pub fn proven_host(&self, part: PartId) -> Option<PeerId> {
        Some(self.parts.get(part.0 as usize)?.proven?.0)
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

    /// Counts a trainer's rows, which its gate spread over the experts in `routes`.
    pub fn count_visits(
        &mut self,
        spec: &ModelSpec,
        visits: impl Iterator<Item = (PartId, usize)>,
        routes: &Routes,
    ) {
        let mut by_layer = BTreeMap::<usize, Vec<_>>::new();
        for (part, rows) in visits.filter(|&(part, _)| spec.is_expert(part)) {
            by_layer.entry(spec.layer_of(part)).or_default().push((part, rows));
        }
        for (layer, visits) in by_layer {
            let layer_rows = visits.iter().map(|&(_, rows)| rows).sum();
            for (part, rows) in visits {
                let entry = &mut self.parts[part.0 as usize];
                entry.visits += rows as u64;
                entry.discount.count(rows, layer_rows, entry.bias, entry.fair_rows);
            }
            let experts = spec.experts_in(layer).map(PartId).filter(|&expert| routes.has(layer, expert));
            self.share_out(layer as u8, layer_rows as f32, experts.collect());
        }
    }

    /// Divides a layer's rows among the `experts` that could have had them, by their hosts' appetites. The shares
    /// add up to the rows, so that some routing can give every expert its own.
    fn share_out(&mut self, layer: u8, rows: f32, experts: Vec<PartId>) {
        let (mut appetites, mut biases, mut hosts) = (0.0, Vec::new(), BTreeSet::new());
        for entry in experts.iter().map(|expert| &self.parts[expert.0 as usize]) {
            let host = entry.proven.map(|(host, _)| host);
            appetites += host.and_then(|host| self.hosts.get(&host)?.appetite).unwrap_or(1.0);
            biases.push(entry.bias);
            hosts.extend(host);
        }
        biases.sort_by(f32::total_cmp);
        let Some(median_bias) = biases.get(biases.len() / 2) else { return };
        let (share, centring) =
            (rows / appetites, (-median_bias / CENTRING_BIAS).clamp(-CENTRING_MAX, CENTRING_MAX).exp());
        experts.iter().for_each(|expert| self.parts[expert.0 as usize].fair_rows += f64::from(share));
        for host in hosts {
            if let Some(entry) = self.hosts.get_mut(&host) {
                *entry.fair_rows_untold.entry(layer).or_default() += share * centring;
            }
        }
    }

    pub fn visits(&self) -> impl Iterator<Item = u64> {
        self.parts.iter().map(|entry| entry.visits)
    }

    /// Notes a forward message to `host`.
    pub fn note_call(&mut self, host: PeerId, now: Instant) {
        self.hosts.entry(host).and_modify(|entry| entry.called_at = Some(now));
    }

    /// Each layer's fair rows since this was last asked.
    pub fn take_fair_rows(&mut self, host: PeerId) -> Vec<(u8, f32)> {
        let untold = self.hosts.get_mut(&host).into_iter().flat_map(|entry| &mut entry.fair_rows_untold);
        untold.map(|(&layer, rows)| (layer, std::mem::take(rows))).collect()
    }

    pub fn count_outcome(&mut self, host: PeerId, rows: u64, was_used: bool) {
        if let Some(HostEntry { outcomes, .. }) = self.hosts.get_mut(&host) {
            let total = if was_used { &mut outcomes.used } else { &mut outcomes.dropped };
            *total += rows;
        }
    }

    pub fn outcomes(&self, host: PeerId) -> Option<OutcomeTotals> {
        Some(self.hosts.get(&host)?.outcomes)
    }

    pub fn allowance(&self, host: PeerId) -> Option<Allowance> {
        self.hosts.get(&host)?.allowance
    }

    pub fn note_push_rate(&mut self, host: PeerId, trunk_bytes_per_s: f32) {
        self.hosts.entry(host).and_modify(|entry| entry.push_rate = Some(trunk_bytes_per_s));
    }

    pub fn push_rate(&self, part: PartId) -> Option<f32> {
        self.hosts.get(&self.proven_host(part)?)?.push_rate
    }

    /// A host's notice counts only for the parts that it owns.
    pub fn note_notice(&mut self, host: PeerId, notice: &HostNotice) {
        if let Some(entry) = self.hosts.get_mut(&host) {
            entry.answers = true;
            entry.rollback_of_all = notice.rollback_of_all;
            entry.appetite = Some(notice.appetite());
            entry.allowance = notice.allowance;
        }
        for (place, &(part, bias)) in notice.biases.iter().enumerate() {
            if let Some(entry) = self.parts.get_mut(part.0 as usize)
                && entry.proven.is_some_and(|(owner, _)| owner == host)
            {
                entry.bias = bounded_bias(bias);
                if let Some(rows) = notice.rows_learned.get(place) {
                    (entry.rows_learned, entry.rollback) = (Some(rows.max(0.0)), notice.rollback);
                }
            }
        }
    }

    /// A token counts by the share of its visits to experts that they learned from.
    pub fn count_tokens(&mut self, spec: &ModelSpec) {
        let reported = self.parts.iter().filter(|entry| entry.rows_learned.is_some());
        let mut rollbacks = Vec::from_iter(reported.map(|entry| entry.rollback));
        rollbacks.sort_unstable();
        let usual = rollbacks.get(rollbacks.len().saturating_sub(1) / 2).copied().unwrap_or(0);
        let rollback = usual.max(self.rollback_ordered);
        self.count_after(rollback);
        let experts = &self.parts[..spec.experts() as usize];
        // A token visits no expert twice.
        let rows_per_token = (0..spec.expert_layers())
            .map(|layer| spec.experts_in(layer).len().min(spec.top_k))
            .sum::<usize>() as f64;
        let tokens_before = if rollback == self.rollback_ordered { self.tokens_before } else { 0 };
        let mut rows = Vec::from_iter(experts.iter().map(|entry| entry.rows(rollback)));
        if spec.dense_params.is_some() {
            leave_out_unused(&mut rows, experts.iter().map(|entry| Some(entry.proven?.0)));
        }
        let host =
            |entry: &PartEntry| entry.proven.filter(|_| !entry.claims.is_empty()).map(|(host, _)| host);
        self.row_count.hosts = experts.iter().map(host).collect();
        // No host can have made up the rows that this client has taught.
        let first_hand = |(entry, rows): (&PartEntry, &ExpertRows)| match *rows {
            ExpertRows::Reported(rows) => entry.rows_taught.min(rows.into()),
            _ => 0.0,
        };
        let (taught, before) =
            (experts.iter().zip(&rows).map(first_hand).sum(), tokens_before as f64 * rows_per_token);
        let least = self.row_count.least(&rows, taught, before);
        let rows = self.row_count.update(&rows, before);
        // Just after a blackout, the few experts that run have only a part of the rows.
        let rows = rows.filter(|_| !(self.awaits_survey && self.lacks_experts(spec)));
        self.swarm_tokens = rows.map(|rows| (rows.max(least) / rows_per_token) as u64);
    }

    pub fn note_taught(&mut self, part: PartId, rows: f64) {
        self.parts.get_mut(part.0 as usize).into_iter().for_each(|entry| entry.rows_taught += rows);
    }

    /// How many experts only their councils can tell of. Zero until some other has been heard of.
    fn uncounted(&self, spec: &ModelSpec) -> usize {
        let experts = &self.parts[..spec.experts() as usize];
        let has_begun = experts.iter().any(|entry| entry.rows_learned.is_some());
        experts
            .iter()
            .filter(|entry| has_begun && entry.rows(self.rollback_counted) == ExpertRows::Unowned)
            .count()
    }

    pub fn lacks_experts(&self, spec: &ModelSpec) -> bool {
        self.uncounted(spec) as f32 > UNCOUNTED_SHARE_MAX * spec.experts() as f32
    }

    pub fn set_rollback(&mut self, number: u64) {
        self.rollback_ordered = number;
        self.count_after(number.max(self.rollback_counted));
    }

    fn count_after(&mut self, rollback: u64) {
        if std::mem::replace(&mut self.rollback_counted, rollback) != rollback {
            (self.row_count, self.swarm_tokens, self.tokens_before) = Default::default();
            self.parts.iter_mut().for_each(|entry| entry.rows_taught = 0.0);
        }
    }

    /// The last rollback, and whether no host that answers still has a part from before it.
    pub fn rollback(&self) -> (u64, bool) {
        let mut hosts =
            self.hosts.values().filter(|entry| entry.answers).flat_map(|entry| entry.rollback_of_all);
        (self.rollback_counted, hosts.all(|number| number >= self.rollback_counted))
    }

    pub fn token_count(&self) -> Option<TokenCount> {
        Some(TokenCount { rollback: self.rollback_counted, tokens: self.swarm_tokens? as f32 })
    }

    pub fn note_has_learned(&mut self, part: PartId, has_learned: bool) -> bool {
        let Some(entry) = self.parts.get_mut(part.0 as usize) else { return false };
        entry.has_learned = Some(has_learned);
        has_learned && entry.rows_learned.is_none() && entry.claims.is_empty()
    }

    pub fn note_saved_rows(&mut self, part: PartId, rows: f32, rollback: u64) {
        if let Some(entry) = self.parts.get_mut(part.0 as usize).filter(|entry| entry.rows_learned.is_none())
        {
            (entry.rows_learned, entry.rollback) = (Some(rows.max(0.0)), rollback);
        }
    }

    pub fn note_no_reply(&mut self, host: PeerId) {
        if let Some(entry) = self.hosts.get_mut(&host) {
            entry.answers = false;
        }
    }

    /// The hosts that are due a keepalive, longest waiting first, with the parts whose ownership each must prove. A
    /// node that is short of processor takes only a `share` of the usual number.
    pub fn take_keepalives(&mut self, me: PeerId, now: Instant, share: f32) -> Vec<(PeerId, Vec<PartId>)> {
        let has_passed = |since: Option<Instant>, time| since.is_none_or(|since| since + time <= now);
        let is_due = |entry: &HostEntry| {
            has_passed(
                entry.called_at,
                if entry.answers { KEEPALIVE_INTERVAL } else { KEEPALIVE_RETRY_INTERVAL },
            ) || (!entry.unproven.is_empty() && has_passed(entry.challenged_at, KEEPALIVE_RETRY_INTERVAL))
        };
        let mut due: Vec<_> = self.hosts.iter_mut().filter(|(_, entry)| is_due(entry)).collect();
        // Trainers begin together. If all met the hosts in one order, each host would get all their handshakes at once.
        due.sort_by_key(|&(&host, ref entry)| (entry.unproven.is_empty(), entry.called_at, host < me));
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

    /// Layer 0 has experts 0 to 3, and layer 1 has 4 and 5. Host 0 has the even ones, and host 1 the odd.
    struct Bench {
        spec: ModelSpec,
        owners: OwnerCache,
        now: Instant,
    }

    impl Bench {
        fn new(pressures: [u8; 2], bias: f32) -> Self {
            let spec = ModelSpec { grid: vec![3, 2], ..ModelSpec::tiny().with_layers(2) };
            let (mut owners, now, epoch) = (OwnerCache::new(6), Instant::now(), Version::default());
            let (host, expires) = (|part: u32| PeerId([part as u8 % 2; 32]), now + KEEPALIVE_INTERVAL);
            owners.set_claims(
                (0..6).map(|part| vec![OwnershipClaim { host: host(part), epoch, expires }]).collect(),
            );
            for part in 0..6 {
                owners.prove(PartId(part), host(part), epoch);
                let (pressure, biases) = (pressures[part as usize % 2], vec![(PartId(part), bias)]);
                owners.note_notice(
                    host(part),
                    &HostNotice { pressure, biases, rows_learned: vec![0.0], ..HostNotice::default() },
                );
            }
            Self { spec, owners, now }
        }

        fn biases(&self) -> Vec<Option<f32>> {
            (0..6).map(|part| Some(self.owners.available(PartId(part), self.now, false)?.1)).collect()
        }

        /// What each host takes for an expert's share in each layer, of so many rows to each expert.
        fn shares(&mut self, rows: [usize; 6]) -> [Vec<f32>; 2] {
            let mut routes = Routes::empty(&self.spec);
            (0..).zip(self.biases()).for_each(|(part, bias)| routes.set(PartId(part), bias));
            self.owners.count_visits(&self.spec, (0..).map(PartId).zip(rows), &routes);
            [0, 1].map(|host| PeerId([host; 32])).map(|host| {
                let appetite = self.owners.hosts[&host].appetite.unwrap();
                self.owners.take_fair_rows(host).iter().map(|(_, rows)| (rows * appetite).round()).collect()
            })
        }
    }

    const EVEN: [usize; 6] = [250, 250, 250, 250, 500, 500];

    #[test]
    fn hosts_fair_shares_add_up_to_each_layers_rows_however_pressed_they_all_are() {
        assert_eq!(Bench::new([0, 0], 0.0).shares(EVEN), [[250.0, 500.0]; 2]);
        assert_eq!(Bench::new([200, 200], 0.0).shares(EVEN), [[250.0, 500.0]; 2]);
        assert_eq!(Bench::new([0, 255], 0.0).shares(EVEN), [[455.0, 909.0], [45.0, 91.0]]);
    }

    #[test]
    fn experts_that_are_away_in_a_rollback_count_as_the_others_do() {
        let Bench { spec, mut owners, .. } = Bench::new([0, 0], 0.0);
        for (part, entry) in owners.parts.iter_mut().enumerate() {
            entry.rows_learned = Some(if part < 4 { 1000.0 } else { 3000.0 });
            entry.rollback = u64::from(part < 4);
            entry.claims.retain(|_| part < 4);
        }
        owners.set_rollback(1);
        owners.count_tokens(&spec);
        assert_eq!(owners.swarm_tokens, Some(6000 / spec.visits_per_token() as u64));
    }

    #[test]
    fn a_token_that_visits_every_expert_counts_once() {
        let Bench { spec, mut owners, .. } = Bench::new([0, 0], 0.0);
        owners.parts.iter_mut().for_each(|entry| entry.rows_learned = Some(1000.0));
        owners.count_tokens(&ModelSpec { top_k: 8, ..spec });
        assert_eq!(owners.swarm_tokens, Some(1000));
    }

    #[test]
    fn a_python_model_may_leave_most_experts_unused_but_one_host_cannot_pose_as_the_rest() {
        let count = |rows: [f32; 6]| {
            let Bench { spec, mut owners, .. } = Bench::new([0, 0], 0.0);
            owners.parts.iter_mut().zip(rows).for_each(|(entry, rows)| entry.rows_learned = Some(rows));
            owners.count_tokens(&ModelSpec { dense_params: Some(1), top_k: 2, ..spec });
            owners.swarm_tokens
        };
        assert_eq!(count([400.0, 400.0, 0.0, 0.0, 0.0, 0.0]), Some(200));
        assert_eq!(count([1e9, 0.0, 1e9, 0.0, 1e9, 0.0]), Some(0));
        assert_eq!(count([1e9, 4.0, 1e9, 0.0, 1e9, 0.0]), Some(13));
    }

    /// To anyone else it looks the same as a lie. See `journal/bugs/counts-too-low.md`.
    #[test]
    fn a_python_model_that_uses_only_one_hosts_experts_is_counted_by_its_trainer() {
        let count = |claimed, taught| {
            let Bench { spec, mut owners, .. } = Bench::new([0, 0], 0.0);
            owners.parts[0].rows_learned = Some(claimed);
            owners.note_taught(PartId(0), taught);
            owners.count_tokens(&ModelSpec { dense_params: Some(1), top_k: 2, ..spec });
            owners.swarm_tokens
        };
        assert_eq!([400.0, 1e9].map(|claimed| count(claimed, 400.0)), [Some(100); 2]);
    }

    #[test]
    fn a_restarted_trainer_of_one_hosts_experts_counts_on_from_the_curve() {
        let count = |claimed| {
            let Bench { spec, mut owners, .. } = Bench::new([0, 0], 0.0);
            let spec = ModelSpec { dense_params: Some(1), top_k: 2, ..spec };
            (owners.parts[0].rows_learned, owners.tokens_before) = (Some(4000.0), 1000);
            owners.count_tokens(&spec);
            owners.parts[0].rows_learned = Some(claimed);
            owners.note_taught(PartId(0), 400.0);
            owners.count_tokens(&spec);
            owners.swarm_tokens
        };
        assert_eq!([4400.0, 1e9, 4200.0].map(count), [1100, 1100, 1050].map(Some));
    }

    /// See `journal/bugs/counts-too-low.md`.
    #[test]
    #[should_panic(expected = "its rows are not counted")]
    fn known_bug_a_python_model_that_uses_only_one_hosts_experts_is_counted() {
        let Bench { spec, mut owners, .. } = Bench::new([0, 0], 0.0);
        owners.parts[0].rows_learned = Some(400.0);
        owners.count_tokens(&ModelSpec { dense_params: Some(1), top_k: 2, ..spec });
        assert_eq!(owners.swarm_tokens, Some(100), "its rows are not counted");
    }

    #[test]
    fn the_count_goes_on_while_most_experts_lack_room_and_one_host_cannot_inflate_it() {
        let count = |exaggeration: f32| {
            let Bench { spec, mut owners, .. } = Bench::new([0, 0], 0.0);
            owners.parts.iter_mut().for_each(|entry| entry.rows_learned = Some(100.0));
            owners.count_tokens(&spec);
            owners.parts[2..].iter_mut().for_each(|entry| entry.claims.clear());
            for hundreds in 2..=21_u8 {
                owners.parts[0].rows_learned = Some(100.0 * f32::from(hundreds));
                owners.parts[1].rows_learned = Some(100.0 * f32::from(hundreds) * exaggeration);
                owners.count_tokens(&spec);
            }
            owners.swarm_tokens.unwrap() * spec.visits_per_token() as u64
        };
        assert_eq!(count(1.0), 4600);
        assert!(count(1e6) < 3 * 4600);
    }

    #[test]
    fn after_a_blackout_a_trainer_gives_no_count_until_it_knows_of_the_experts_that_are_away() {
        let Bench { spec, mut owners, .. } = Bench::new([0, 0], 0.0);
        (owners.awaits_survey, owners.tokens_before) = (true, 300);
        owners.parts[0].rows_learned = Some(1000.0);
        owners.parts[1..].fill_with(PartEntry::default);
        owners.count_tokens(&spec);
        assert_eq!(owners.swarm_tokens, None);
        (1..6).for_each(|part| _ = owners.note_has_learned(PartId(part), true));
        (1..4).for_each(|part| owners.note_saved_rows(PartId(part), 1000.0, 0));
        owners.count_tokens(&spec);
        assert_eq!(owners.swarm_tokens, Some(1500));
    }

    #[test]
    fn a_host_has_no_share_of_the_rows_that_were_sent_while_it_was_left_out() {
        let mut bench = Bench::new([0, 0], 0.0);
        bench.owners.note_no_reply(PeerId([1; 32]));
        assert_eq!(bench.shares([500, 0, 500, 0, 1000, 0]), [vec![500.0, 1000.0], vec![]]);
        bench.owners.note_notice(PeerId([1; 32]), &HostNotice::default());
        assert_eq!(bench.shares(EVEN), [[250.0, 500.0]; 2]);
    }

    #[test]
    fn the_gate_goes_by_the_saved_biases_whatever_the_pressure_and_the_size_of_a_batch() {
        let mut bench = Bench::new([0, 255], 0.5);
        bench.shares(EVEN.map(|rows| 10 * rows));
        assert_eq!(bench.biases(), [Some(0.5); 6]);
    }

    /// Seed 9000499's export was 0.03 bits from its trainers for a rounding to 1/4096.
    #[test]
    fn the_gate_goes_by_every_bit_of_a_saved_bias_and_by_no_number_that_is_not_one() {
        for (published, used) in [(0.123_456_79, 0.123_456_79), (f32::NAN, 0.0), (f32::INFINITY, 8.0)] {
            assert_eq!(Bench::new([0, 0], published).biases(), [Some(used); 6]);
        }
    }

    #[test]
    fn biases_that_have_drifted_together_are_brought_back() {
        let [high, low] = [1.0, -1.0].map(|bias| Bench::new([0, 0], bias).shares(EVEN)[0][0]);
        assert!(high < 200.0 && low > 300.0, "{high} and {low}, where each got 250");
    }
}
