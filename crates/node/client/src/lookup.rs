//! Reading who owns what: one part at a time when asked, or all of them ahead of time for a gate.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use hivemesh_dht::Key;
use hivemesh_ids::stand_in::scale;
use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_model::Routes;
use hivemesh_protocol::calls::Forward;
use hivemesh_world::history::Event;

use crate::directory::{self, OwnershipClaim, PrefixTree};
use crate::message::GIVE_UP_AFTER;
use crate::{CallError, Client};

/// How often a watching client reads the DHT's cache again.
const REFRESH_INTERVAL: Duration = Duration::from_millis(500);
/// Less often in a large grid, since each part takes about a microsecond to read.
const REFRESH_INTERVAL_PER_PART: Duration = Duration::from_micros(300);
/// The interval while no record has changed. It then only takes in their renewed lifetimes, of which 15 s or more are
/// left.
const REFRESH_INTERVAL_MAX: Duration = Duration::from_secs(3);
/// A node with less processor than this refreshes and sends keepalives more slowly, in proportion.
const UPKEEP_CORES: f32 = 0.25;
/// A large grid is read in turns of about a millisecond, between which calls' deadlines are seen.
/// A starved thread can take half a second over what is 20 ms of work (journal/a-starved-node.md).
const LISTINGS_PER_TURN: usize = 8;
/// How long a keepalive waits for a new connection: just over the longest round trip.
const WARMING_MAX: Duration = Duration::from_millis(1200);
/// A reply with dozens of certificates may take over two round trips, which through a relay is more than a call has.
const CERTIFICATES_ROUND_TRIPS: u32 = 3;

impl Client {
    /// The live hosts that claim the part, newest epoch first. It times out if it can't yet tell of one of them.
    ///
    /// Records alone can't show that a host is alive. Any member can vouch for a dead one's, and they look young to a
    /// client whose clocks stood still while it slept. Nor does one server's word show that no record is missing.
    pub async fn lookup(&self, part: PartId) -> Result<Vec<PeerId>, CallError> {
        let (world, dht, began) = (self.world(), &self.shared.dht, self.world().now());
        let deadline = began + GIVE_UP_AFTER;
        let (key, _) = self.leaf(part)?;
        // The usual read is the quickest way to the first claims and to the key's servers.
        let hurry = dht.get(key, deadline).then(|_| std::future::pending());
        let mut read = pin!(async {
            tokio::select! {
                biased;
                confirmed = dht.get_confirmed(key, deadline) => confirmed.or(Err(CallError::Timeout))?,
                never = hurry => never,
            };
            if self.cached_claims(part).is_empty() { self.inquire(part, key, deadline).await } else { Ok(()) }
        });
        // A claim often arrives well before the read is complete, and its host is asked at once.
        let (mut asked, mut checks, mut verdicts) =
            (BTreeSet::new(), FuturesUnordered::new(), BTreeMap::new());
        let mut is_read = false;
        let claims = loop {
            let (news, claims) = (dht.next_update(key), self.cached_claims(part));
            for host in claims.iter().map(|claim| claim.host).filter(|&host| asked.insert(host)) {
                checks.push(dht.is_alive(host, began, deadline).map(move |verdict| (host, verdict)));
            }
            if is_read {
                break claims;
            }
            tokio::select! {
                biased;
                outcome = &mut read => is_read = outcome.map(|()| true)?,
                Some((host, verdict)) = checks.next() => verdicts.extend([(host, verdict)]),
                () = news => {}
            }
        };
        let mut hosts = Vec::new();
        for OwnershipClaim { host, .. } in claims {
            while !verdicts.contains_key(&host)
                && let Some((other, verdict)) = checks.next().await
            {
                verdicts.insert(other, verdict);
            }
            hosts.extend(verdicts.get(&host).copied().flatten().ok_or(CallError::Timeout)?.then_some(host));
        }
        world.record(Event::Lookup { client: self.id(), took: world.since(began), hosts: &hosts });
        Ok(hosts)
    }

    /// The hosts whose records claim the part, newest epoch first, on the DHT's word alone. Calls go by these.
    pub async fn listed(&self, part: PartId) -> Result<Vec<PeerId>, CallError> {
        let began = self.world().now();
        let claims = self.claims(part, false, began + GIVE_UP_AFTER).await;
        let took = self.world().since(began);
        self.world().meter().observe("lookup_s", took.as_secs_f64());
        let hosts: Vec<PeerId> = claims?.iter().map(|claim| claim.host).collect();
        self.world().record(Event::Lookup { client: self.id(), took, hosts: &hosts });
        Ok(hosts)
    }

    pub(crate) async fn claims(
        &self,
        part: PartId,
        skip_cache: bool,
        deadline: Instant,
    ) -> Result<Vec<OwnershipClaim>, CallError> {
        let (key, index) = self.leaf(part)?;
        let dht = &self.shared.dht;
        let records =
            if skip_cache { dht.refetch(key, deadline).await } else { dht.get(key, deadline).await };
        let records = records.map_err(|_| CallError::Timeout)?;
        Ok(directory::claims(&records).remove(&index).unwrap_or_default())
    }

    fn leaf(&self, part: PartId) -> Result<(Key, u16), CallError> {
        directory::leaf(self.spec(), part)
            .ok_or_else(|| CallError::Invalid(format!("there is no part {}", part.0)))
    }

    /// From now on, follows every part's owner and stays connected to them all.
    pub fn watch_all(&self) {
        self.shared.watching.get_or_init(|| {
            let tree = PrefixTree::new(self.spec());
            tree.keys_beneath_tops().for_each(|(key, top)| self.shared.dht.watch_beneath(key, top));
            let (shared, bits) = (Arc::downgrade(&self.shared), self.bits);
            let world = self.world().clone();
            let interval = REFRESH_INTERVAL.max(REFRESH_INTERVAL_PER_PART * self.spec().parts() * scale());
            // Keepalives keep their own pace, or a large grid's many hosts would be met the most slowly.
            let turns = interval.div_duration_f32(REFRESH_INTERVAL) as u32;
            self.world().spawn_owned(async move {
                let (mut last, mut turn) = (None, 0);
                while let Some(client) = shared.upgrade().map(|shared| Self {
                    shared,
                    bits,
                    is_probe: false,
                    is_program: false,
                    is_in_rounds: false,
                    asked: None,
                    retries_until: None,
                }) {
                    let revision = client.shared.dht.revision();
                    let affordable = interval.mul_f32(UPKEEP_CORES / world.cpu_share());
                    let is_due = |(read, seen)| {
                        let age = world.since(read);
                        age >= REFRESH_INTERVAL_MAX || (seen != revision && age >= affordable)
                    };
                    if turn == 0 && last.is_none_or(is_due) {
                        last = Some((world.now(), revision));
                        client.refresh(&tree).await;
                    }
                    client.send_keepalives();
                    if turn == 0 {
                        client.shared.owners.lock().count_tokens(client.spec());
                    }
                    drop(client);
                    turn = (turn + 1) % turns;
                    world.sleep(interval / turns).await;
                }
            })
        });
    }

    async fn refresh(&self, tree: &PrefixTree) {
        let mut listings = Vec::with_capacity(tree.keys().len());
        for keys in tree.keys().chunks(LISTINGS_PER_TURN) {
            listings.extend(keys.iter().map(|&key| directory::claims(&self.shared.dht.cached(key))));
            self.world().give_way().await;
        }
        let claims = tree.walk(listings);
        self.shared.owners.lock().set_claims(claims);
    }

    fn send_keepalives(&self) {
        let (now, share) = (self.world().now(), (self.world().cpu_share() / UPKEEP_CORES).min(1.0));
        let keepalives = self.shared.owners.lock().take_keepalives(self.net().id(), now, share);
        for (host, certificates_wanted) in keepalives {
            let (client, fair_rows) = (self.clone(), self.take_fair_rows(host));
            let keepalive = Forward { certificates_wanted, fair_rows, ..self.keepalive() };
            self.world().spawn(async move {
                // A call would have the handshake's packets sent twice for speed, which a keepalive doesn't need.
                let world = client.world();
                if host != client.net().id() && !client.net().is_connected(host) {
                    client.net().warm(host);
                    while !client.net().is_connected(host) && world.since(now) < WARMING_MAX {
                        world.sleep(WARMING_MAX / 8).await;
                    }
                }
                let round_trip =
                    client.net().round_trip(host).filter(|_| !keepalive.certificates_wanted.is_empty());
                let patience = GIVE_UP_AFTER.max(round_trip.unwrap_or_default() * CERTIFICATES_ROUND_TRIPS);
                let _unanswered = client.exchange(host, keepalive, 0, world.now() + patience).await;
            });
        }
    }

    /// The experts that a gate may choose now, with their biases. Empty until [`Self::watch_all`].
    pub fn routes(&self) -> Routes {
        let mut routes = self.shared.no_routes.get_or_init(|| Routes::empty(self.spec())).clone();
        for (part, bias) in self.available_experts() {
            routes.set(part, Some(bias));
        }
        routes
    }

    /// A number for each expert's owner, which is the same for all of one host's.
    pub fn host_numbers(&self) -> Vec<Option<u32>> {
        let (now, owners, mut numbers) = (self.world().now(), self.shared.owners.lock(), BTreeMap::new());
        let number = |part| {
            let next = numbers.len() as u32;
            Some(*numbers.entry(owners.owner(PartId(part), now)?).or_insert(next))
        };
        (0..self.spec().experts()).map(number).collect()
    }

    /// The same experts and biases as [`Self::routes`], as a list.
    pub fn available_experts(&self) -> Vec<(PartId, f32)> {
        let now = self.world().now();
        let owners = self.shared.owners.lock();
        let available = |part| {
            let (host, bias) = owners.available(part, now, self.is_program)?;
            (!self.net().is_silent(host)).then_some((part, bias))
        };
        (0..self.spec().experts()).map(PartId).filter_map(available).collect()
    }

    /// The same experts, for someone who is told that they are alive. It waits for a round trip, since until it hears
    /// from others a client can't know that it has slept, and that they have died meanwhile.
    pub async fn live_experts(&self) -> Vec<PartId> {
        let experts: Vec<_> = {
            let (experts, now) = (self.available_experts(), self.world().now());
            let owners = self.shared.owners.lock();
            experts
                .into_iter()
                .filter_map(|(part, _)| Some((part, owners.owner_for(part, now, self.is_program)?)))
                .collect()
        };
        let deadline = self.world().now() + GIVE_UP_AFTER;
        let hosts = experts.iter().map(|&(_, host)| host).collect();
        let alive = self.shared.dht.alive_among(hosts, deadline).await;
        experts.into_iter().filter(|(_, host)| alive.contains(host)).map(|(part, _)| part).collect()
    }

    /// How many hosts are answering. Zero until [`Self::watch_all`].
    pub fn hosts(&self) -> usize {
        self.shared.owners.lock().hosts_answering()
    }

    /// Says what the swarm had counted earlier. [`Self::swarm_tokens`] falls below that only if it is sure.
    pub fn set_tokens_before(&self, tokens: u64) {
        self.shared.owners.lock().tokens_before = tokens;
    }

    /// What experts had learned before this rollback no longer counts. A client that isn't told follows most experts.
    pub fn set_rollback(&self, number: u64) {
        self.shared.owners.lock().set_rollback(number);
    }

    /// The last rollback, and whether every host that answers has been through it.
    pub fn rollback(&self) -> (u64, bool) {
        self.shared.owners.lock().rollback()
    }

    /// Says whether a part has ever learned, by its council's word. That holds until an owner tells of it.
    /// Returns whether only its save can tell how much.
    pub fn note_has_learned(&self, part: PartId, has_learned: bool) -> bool {
        self.shared.owners.lock().note_has_learned(part, has_learned)
    }

    /// Says how many rows an expert's save has learned from, after that rollback. That too holds until an owner tells of it.
    pub fn note_saved_rows(&self, part: PartId, rows: f32, rollback: u64) {
        self.shared.owners.lock().note_saved_rows(part, rows, rollback);
    }

    /// The tokens that the whole swarm has trained on. `None` until [`Self::watch_all`] has found most experts.
    pub fn swarm_tokens(&self) -> Option<u64> {
        self.shared.owners.lock().swarm_tokens
    }

    /// The part's newest known epoch, with a step of zero. Tickets of earlier ones are void.
    pub fn epoch(&self, part: PartId) -> Option<Version> {
        self.shared.owners.lock().epoch(part)
    }

    /// The round trip to the part's owner, if it has one that is not silent.
    pub fn round_trip(&self, part: PartId) -> Option<Duration> {
        let host = self.shared.owners.lock().owner(part, self.world().now())?;
        if host == self.net().id() {
            return Some(Duration::ZERO);
        }
        self.net().round_trip(host).filter(|_| !self.net().is_silent(host))
    }

    /// Says that a gate chose these visits (an expert and its rows) among the experts in `routes`. Hosts
    /// balance their experts' biases by it, so call it before sending them.
    pub fn count_visits(&self, visits: impl Iterator<Item = (PartId, usize)>, routes: &Routes) {
        if !self.is_probe {
            self.shared.owners.lock().count_visits(self.spec(), visits, routes);
        }
    }

    /// The host to which a call to the part would go now, if that is known.
    pub fn owner(&self, part: PartId) -> Option<PeerId> {
        self.shared.owners.lock().owner(part, self.world().now())
    }

    /// Says whether a step used the answer to so many rows. The host is told with the next message.
    pub fn count_outcome(&self, host: PeerId, rows: usize, was_used: bool) {
        if !self.is_probe {
            self.shared.owners.lock().count_outcome(host, rows as u64, was_used);
        }
    }

    /// The rows counted by [`Self::count_visits`], for each expert.
    pub fn visits_by_part(&self) -> Vec<u64> {
        self.shared.owners.lock().visits().take(self.spec().experts() as usize).collect()
    }
}
