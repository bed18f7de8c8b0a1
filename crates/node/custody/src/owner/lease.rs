//! Until when this node may serve a council's parts. No promise rests on the lease: it only keeps a deposed
//! owner from wasting its callers' work for long.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_trust::Chain;

use super::{CouncilParts, PartOwner};
use crate::limits::{LEADER_MISSED, LEASE, MEMBER_DEAD};

/// An owner that wakes refuses calls for this long while it asks for a new lease: two round trips, and one to spare.
const RENEWAL_AWAITED: Duration = Duration::from_secs(3);
/// A caretaker must itself be heard. It asks a peer who leads at least three times in this long.
const CARETAKER_HEARD_WITHIN: Duration = Duration::from_secs(20);
/// What a caretaker grants itself at a time: enough for a new leader to poll it twice.
const CARETAKER_LEASE: Duration = Duration::from_secs(10);
/// The least and the most time between searches for heirs. The most is well within the time for which one silences a part.
const HEIRS_SOUGHT_EVERY: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(20));

#[derive(Default)]
pub struct Lease {
    /// When this node made the last report that a leader has answered.
    granted: Option<Instant>,
    /// When it last found that its peers answered and no leader did.
    caretaking: Option<Instant>,
    /// When it began to wait for a renewal, after its last sleep.
    woke: Option<Instant>,
    /// When its parts first may have had heirs, and when it is next to look for those.
    doubt: Option<(Instant, Instant)>,
}

/// What this node has lately heard from others.
struct Connectivity {
    now: Instant,
    /// Before this, the node may have slept, so it can't tell how old anything earlier is.
    online_since: Option<Instant>,
    polled: Option<Instant>,
    /// When another node last answered a call of this one's.
    answered: Option<Instant>,
    /// It is the council's only voter, so nobody else can give its parts away.
    is_sole_voter: bool,
}

impl PartOwner {
    /// A leader has answered the report that this node made at that time.
    pub fn extend_lease(&self, council: u16, reported: Instant) {
        let state = &mut *self.council(council);
        if state.lease.granted.is_none_or(|before| self.world().since(before) >= MEMBER_DEAD) {
            state.wasted_work = Default::default();
        }
        state.lease.grant(reported);
    }

    /// Whether this node has parts, and has been back in touch since a leader last renewed their lease.
    pub fn awaits_lease(&self, council: u16) -> bool {
        let online_since = self.context.directory.net.online_since();
        let CouncilParts { parts, lease, .. } = &*self.council(council);
        !parts.is_empty() && lease.awaits_renewal(online_since)
    }

    /// Tells the host until when it may serve each part, and renews the certificates that are void or refused.
    pub(super) fn update_leases(self: &Arc<Self>, council: u16) {
        if self.council(council).parts.is_empty() {
            return;
        }
        let (directory, membership, now) =
            (&self.context.directory, self.membership(council), self.world().now());
        let connectivity = Connectivity {
            now,
            online_since: directory.net.online_since(),
            polled: membership.last_poll(),
            answered: directory.answered(),
            is_sole_voter: membership.is_sole_voter(),
        };
        let generation = directory.generation(council);
        let CouncilParts { parts, lease, .. } = &mut *self.council(council);
        let until = lease.until(&connectivity);
        if lease.is_search_due(&connectivity) {
            self.context.host.seek_heirs(parts.keys().copied().collect());
        }
        for (&part, owned) in parts.iter_mut().filter(|(_, owned)| owned.has_loaded()) {
            let until = until.filter(|_| owned.epoch_start.generation == generation);
            if until != std::mem::replace(&mut owned.leased_until, until) {
                self.context.host.lease(part, until.unwrap_or(now));
            }
            if owned.proof.renewal.is_some() {
                continue;
            }
            let is_refused =
                self.context.host.is_certificate_refused(part) && owned.proof.begin_replacing(now);
            let needs_renewal = |chain: &Chain| {
                chain.scope.generation == owned.epoch_start.generation
                    && owned.proof.needs_renewal(chain.signers())
            };
            if is_refused || directory.with_chain(council, needs_renewal) == Some(true) {
                let renewal = self.clone().renew_certificate(part, owned.epoch_start, is_refused);
                owned.proof.renewal = Some(self.world().spawn_owned(renewal));
            }
        }
    }
}

impl Lease {
    fn grant(&mut self, reported: Instant) {
        self.granted = self.granted.max(Some(reported));
        self.woke.take_if(|woke| is_since(reported, *woke));
    }

    fn awaits_renewal(&self, online_since: Option<Instant>) -> bool {
        online_since.is_some_and(|since| self.granted.is_some_and(|then| !is_since(then, since)))
    }

    /// Searches grow rarer while the doubt lasts, and begin afresh after a sleep.
    fn is_search_due(
        &mut self,
        &Connectivity { now, online_since, is_sole_voter, .. }: &Connectivity,
    ) -> bool {
        let is_old = self.granted.is_some_and(|then| now >= then + MEMBER_DEAD + LEADER_MISSED);
        let may_have_heirs =
            !is_sole_voter && online_since.is_some() && (is_old || self.awaits_renewal(online_since));
        let (least, most) = HEIRS_SOUGHT_EVERY;
        self.doubt.take_if(|(since, _)| !may_have_heirs || online_since > Some(*since));
        if !may_have_heirs {
            return false;
        }
        let (since, next) = self.doubt.get_or_insert((now, now + least));
        let is_due = now >= *next;
        if is_due {
            *next = now + (now - *since).min(most);
        }
        is_due
    }

    fn until(&mut self, connectivity: &Connectivity) -> Option<Instant> {
        let &Connectivity { now, online_since, polled, answered, is_sole_voter } = connectivity;
        let is_within = |then: Option<Instant>, limit| then.is_some_and(|then| now < then + limit);
        let is_leaderless = if self.awaits_renewal(online_since) {
            // Messages that were sent during a sleep arrive late, and make it seem that the node has slept again.
            // Such false alarms come within seconds, and must not begin the wait again.
            if online_since > self.woke.map(|woke| woke + 2 * RENEWAL_AWAITED) {
                self.woke = online_since;
            }
            // Polls that renew nothing don't count: a leader that can't hear sends them until it steps down.
            !is_within(self.woke, RENEWAL_AWAITED)
        } else {
            online_since.is_some() && !is_within(online_since.max(polled), LEADER_MISSED)
        };
        // With no leader to be heard of, there is most likely no successor either. Stopping would only
        // take a live part away from its callers, so its owner serves on as a caretaker.
        // Coming back in touch counts as an answer, because the first calls after a sleep may all go to dead peers.
        let answered = answered.max(online_since);
        if is_leaderless && is_within(answered, CARETAKER_HEARD_WITHIN) && self.granted.is_some() {
            self.caretaking = Some(now);
        }
        let is_fresh =
            |&then: &Instant| is_sole_voter || online_since.is_some_and(|since| is_since(then, since));
        let granted = self.granted.filter(is_fresh).map(|from| from + LEASE);
        let caretaking = self.caretaking.filter(is_fresh).map(|from| from + CARETAKER_LEASE);
        granted.max(caretaking)
    }
}

/// It allows a millisecond, because a report's clock is rounded down to that.
fn is_since(then: Instant, since: Instant) -> bool {
    since <= then + Duration::from_millis(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[allow(clippy::disallowed_methods, reason = "any instant will do")]
    fn a_second_alarm_about_one_sleep_does_not_begin_the_wait_again() {
        let (start, mut lease) = (Instant::now(), Lease::default());
        lease.grant(start);
        let mut serves = |online_since_s, now_s| {
            let [since, now] = [online_since_s, now_s].map(|s| start + Duration::from_secs(s));
            let connectivity = Connectivity {
                now,
                online_since: Some(since),
                polled: None,
                answered: None,
                is_sole_voter: false,
            };
            lease.until(&connectivity).is_some_and(|until| now < until)
        };
        assert_eq!(
            [serves(40, 40), serves(42, 42), serves(42, 43), serves(80, 82)],
            [false, false, true, false]
        );
    }
}
