//! Bootstrapping: the addresses through which this node joins the swarm, and joins it again after being cut off.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hivemesh_ids::PeerId;
use hivemesh_net::DialError;

use crate::BootstrapError;
use crate::inner::DhtInner;
use crate::limits::{CALL_TIMEOUT, NEIGHBOURS_MAX, TICK};
use crate::wire::DhtRole;

/// The bootstrap addresses kept: an invite's, and those remembered from before a restart.
const BOOTSTRAP_ADDRESSES_MAX: usize = 64;
/// How often a node that has all its neighbours tries each address. That spans the restarts after a power cut.
const TRIES_PER_ADDRESS: u8 = 8;
/// After that it tries one of them this often, for good. They may be across a partition.
const SLOW_DIAL_EVERY: Duration = Duration::from_secs(60);
/// The time between the first dials of a join, so that a list of live addresses costs only a few handshakes.
const DIAL_GAP: Duration = Duration::from_millis(150);

/// After a power cut everywhere, the first to answer may belong to a small group that started early and knows no
/// others. So a node goes on trying its other addresses, slowly, which merges such groups.
#[derive(Default)]
pub(crate) struct BootstrapList(VecDeque<BootstrapAddress>);

struct BootstrapAddress {
    address: SocketAddr,
    tries_left: u8,
    has_answered: bool,
    /// A second dial would replace the connection that the first makes, and its calls would be sent again.
    busy_until: Instant,
    tried: Instant,
}

impl BootstrapList {
    fn add(&mut self, addresses: &[SocketAddr], now: Instant) {
        self.0.retain(|entry| !addresses.contains(&entry.address));
        for &address in addresses.iter().rev() {
            self.0.push_front(BootstrapAddress {
                address,
                tries_left: TRIES_PER_ADDRESS,
                has_answered: false,
                busy_until: now + CALL_TIMEOUT,
                tried: now,
            });
        }
        self.0.truncate(BOOTSTRAP_ADDRESSES_MAX);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The next address in turn, for a node that has lately heard this many `peers`. With none it never gives
    /// up on an address. With few it may be in an isolated group, and gives up only on those that have answered.
    pub fn next(&mut self, peers: usize, now: Instant) -> Option<SocketAddr> {
        let is_slow_dial_due = self.0.iter().all(|entry| entry.tried + SLOW_DIAL_EVERY <= now);
        let is_worth_trying = |entry: &BootstrapAddress| {
            peers == 0
                || (!entry.has_answered
                    && (peers < NEIGHBOURS_MAX || entry.tries_left > 0 || is_slow_dial_due))
        };
        let index = self.0.iter().position(|entry| entry.busy_until <= now && is_worth_trying(entry))?;
        let mut entry = self.0.remove(index)?;
        entry.tries_left = entry.tries_left.saturating_sub(1);
        entry.tried = now;
        let address = entry.address;
        self.0.push_back(entry);
        Some(address)
    }

    fn set_busy(&mut self, address: SocketAddr, until: Instant) {
        self.0.iter_mut().filter(|entry| entry.address == address).for_each(|entry| entry.busy_until = until);
    }

    fn answered(&mut self, address: SocketAddr) {
        self.0
            .iter_mut()
            .filter(|entry| entry.address == address)
            .for_each(|entry| entry.has_answered = true);
    }
}

impl DhtInner {
    pub async fn join(&self, addresses: &[SocketAddr], deadline: Instant) -> Result<PeerId, BootstrapError> {
        self.state().bootstrap.add(addresses, self.world.now());
        let dial = |(index, &address): (usize, &SocketAddr)| async move {
            self.world.sleep(DIAL_GAP * index as u32).await;
            loop {
                let pause = self.world.sleep(TICK);
                match self.dial_bootstrap(address).await {
                    Err(DialError::NoAnswer) => pause.await,
                    outcome => return outcome.map_err(|why| BootstrapError::Refused { address, why }),
                }
            }
        };
        let mut dials: FuturesUnordered<_> =
            addresses.iter().take(BOOTSTRAP_ADDRESSES_MAX).enumerate().map(dial).collect();
        let mut refusal = None;
        loop {
            match self.world.before(deadline, dials.next()).await {
                Some(Some(Ok(peer))) => return Ok(peer),
                Some(Some(Err(BootstrapError::Refused { why: DialError::Myself, .. }))) => {}
                Some(Some(Err(error))) => refusal = refusal.or(Some(error)),
                Some(None) => return Err(refusal.unwrap_or(BootstrapError::NoAddress)),
                None => return Err(refusal.unwrap_or(BootstrapError::NoAnswer)),
            }
        }
    }

    pub async fn dial_bootstrap(&self, address: SocketAddr) -> Result<PeerId, DialError> {
        let deadline = self.world.now() + CALL_TIMEOUT;
        self.state().bootstrap.set_busy(address, deadline + TICK);
        let outcome = self.net.dial(address, deadline).await;
        let mut state = self.state();
        if outcome == Err(DialError::Myself) {
            // A founder's invite names its own address, which must not keep it waiting for others.
            state.bootstrap.0.retain(|entry| entry.address != address);
        } else if outcome != Err(DialError::NoAnswer) {
            state.bootstrap.answered(address);
        }
        if let Ok(peer) = outcome {
            // Its first reply will show whether it really is a server.
            state.table.heard(peer, DhtRole::Server, self.world.now());
            state.met.push(peer);
            state.met.truncate(BOOTSTRAP_ADDRESSES_MAX);
            self.peer_met.notify_one();
        }
        outcome
    }
}
