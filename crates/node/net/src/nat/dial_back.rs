//! The test of whether strangers can reach this node. A peer sends a nonce from a port that we have never written to.

use std::time::{Duration, Instant};

use rand::Rng as _;

use crate::handles::ConnectionNumber;
use crate::transport::{Connection, Transport};
use crate::wire::message::ControlMessage;

/// A node that seems unreachable tests again with exponential back-off, between these two waits. An open one waits
/// for the longer.
const RETEST_WAIT_MIN: Duration = Duration::from_secs(3);
const RETEST_WAIT_MAX: Duration = Duration::from_secs(120);
/// A test waits this long at most for a helper's acknowledgements. On a busy connection one is always due, and a helper
/// that has answered for so long has had the request.
const ACKS_AWAITED: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exposure {
    Unknown,
    Open,
    /// A NAT or firewall drops strangers' packets.
    Filtered,
}

pub struct DialBackTest {
    exposure: Exposure,
    /// A packet may be lost, or slip through a NAT by chance, so it takes two tests in a row to change the exposure.
    /// One is enough when there is another reason to doubt it.
    is_in_doubt: bool,
    /// The peer that has been asked to dial back, and when.
    pending: Option<(ConnectionNumber, Instant)>,
    /// That of the last test, which still counts if it arrives late.
    nonce: Option<[u8; 8]>,
    due: Option<Instant>,
    retest_wait: Duration,
}

impl DialBackTest {
    pub fn new(now: Instant) -> Self {
        Self {
            exposure: Exposure::Unknown,
            is_in_doubt: true,
            pending: None,
            nonce: None,
            due: Some(now),
            retest_wait: RETEST_WAIT_MIN,
        }
    }

    pub fn exposure(&self) -> Exposure {
        self.exposure
    }

    pub fn forget_success(&mut self) {
        if self.exposure == Exposure::Open {
            self.exposure = Exposure::Unknown;
        }
    }

    pub fn restart(&mut self, now: Instant) {
        (self.pending, self.due, self.retest_wait) = (None, Some(now), RETEST_WAIT_MIN);
        self.is_in_doubt = true;
    }

    pub fn is_pending(&self) -> bool {
        self.pending.is_some()
    }

    pub fn is_due(&self, now: Instant) -> bool {
        self.pending.is_none() && self.due.is_some_and(|due| due <= now)
    }

    pub fn start(&mut self, transport: &mut Transport, helper: ConnectionNumber, port: Option<u16>) {
        let nonce = *self.nonce.insert(transport.rng.random());
        self.pending = Some((helper, transport.now));
        transport.connections.send_control(helper, &ControlMessage::DialBack { nonce, port });
    }

    /// Returns whether the pending test has just failed.
    pub fn check_timeout(&mut self, transport: &Transport, is_ipv6: bool) -> bool {
        let (now, Some((helper, began))) = (transport.now, self.pending) else { return false };
        let can_help =
            |helper: &&Connection| !helper.is_silent(now) && helper.route().remote().is_ipv6() == is_ipv6;
        let Some(helper) = transport.connections.get(helper).filter(can_help) else {
            // A helper that has died, or has gone over to the other family, proves nothing.
            self.pending = None;
            return false;
        };
        let may_be_unheard = helper.is_awaiting_ack() && now - began < ACKS_AWAITED;
        if may_be_unheard || now - began < helper.ack_timeout() * 2 {
            return false;
        }
        self.conclude(Exposure::Filtered, now);
        true
    }

    /// Returns whether the test has just succeeded.
    pub fn on_dial_back(&mut self, nonce: [u8; 8], now: Instant) -> bool {
        let is_ours = self.nonce.take_if(|ours| *ours == nonce).is_some();
        if is_ours {
            self.conclude(Exposure::Open, now);
        }
        is_ours
    }

    fn conclude(&mut self, found: Exposure, now: Instant) {
        self.is_in_doubt = found != self.exposure && !self.is_in_doubt;
        let wait = if self.is_in_doubt {
            RETEST_WAIT_MIN
        } else if found == Exposure::Open {
            (self.exposure, self.retest_wait) = (found, RETEST_WAIT_MIN);
            RETEST_WAIT_MAX
        } else {
            self.exposure = found;
            let longer = (self.retest_wait * 4).min(RETEST_WAIT_MAX);
            std::mem::replace(&mut self.retest_wait, longer)
        };
        (self.pending, self.due) = (None, Some(now + wait));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use Exposure::{Filtered, Open};

    /// What a node believes after each of these results. It must always have another test due.
    fn beliefs<const N: usize>(results: [Exposure; N]) -> [Exposure; N] {
        let mut now = hivemesh_testbed::run(0, |bed| async move { bed.machine().boot().0.now() });
        let mut test = DialBackTest::new(now);
        results.map(|found| {
            test.conclude(found, now);
            now = test.due.filter(|&due| due <= now + RETEST_WAIT_MAX).expect("it would never test again");
            test.exposure()
        })
    }

    #[test]
    fn one_stray_result_changes_nothing() {
        assert_eq!(beliefs([Filtered, Open, Filtered, Open, Filtered]), [Filtered; 5]);
        assert_eq!(beliefs([Open, Filtered, Open, Filtered, Open]), [Open; 5]);
    }

    #[test]
    fn two_results_in_a_row_put_a_wrong_belief_right() {
        assert_eq!(beliefs([Open, Filtered, Filtered, Open, Open]), [Open, Open, Filtered, Filtered, Open]);
    }
}
