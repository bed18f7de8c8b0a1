//! Finding a council's leader, and reaching peers by their ids.

mod anchors;
pub mod calendar;
pub mod contents;
pub mod holdout;
pub mod opinions;
mod seals;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{join, join_all};
use hivemesh_dht::{Dht, Key};
use hivemesh_ids::PeerId;
use hivemesh_net::{CallError, Contact, Net, OrganiserKeys, Rpc};
use hivemesh_trust::{Chain, LeaderCertificate, Precedence, TrustStore};
use hivemesh_world::{Rng, World};
use parking_lot::Mutex;
use rand::seq::{IteratorRandom, SliceRandom};

use crate::codec::{decode, encode};
use crate::consensus::era_of;
use crate::limits::CALL_TIME;
use crate::wire::FindLeader;
use crate::witness::{Ballot, SignedMark};
use crate::{Gathering, Outage};
use calendar::Calendar;

/// How often a node may look one peer up in the DHT.
const LOOKUP_EVERY: Duration = Duration::from_secs(4);
/// The most peers whose last lookup is remembered. No others are looked up meanwhile.
const LOOKUPS_MAX: usize = 64;
/// Enough for a few DHT hops on new connections.
const SEARCH_TIME: Duration = Duration::from_secs(5);
/// How many of a council's records one lookup follows. There is one, or two after an election, unless some are
/// forged.
const RECORDS_CHECKED_MAX: usize = 16;
/// Each 750 ms of unread packets adds one to the slowdown. So it begins at 1.5 s, which is more than one freeze of a
/// node with a low processor cap.
const BACKLOG_PER_SLOWDOWN: Duration = Duration::from_millis(750);
/// A leader reads the DHT four times in this while.
const RIVAL_GONE_AFTER: Duration = Duration::from_secs(60);
/// The limit that Lifeguard uses.
const SLOWDOWN_MAX: u32 = 8;

/// What this node knows of each council's leader and signers. Cheap to clone.
#[derive(Clone)]
pub struct Directory {
    pub net: Net,
    dht: Dht,
    pub organiser: OrganiserKeys,
    pub calendar: Arc<Calendar>,
    known: Arc<Mutex<Known>>,
}

struct Known {
    /// The latest for each council. Only genuine ones are kept, so there are no more than there are councils.
    leader_certificates: BTreeMap<u16, LeaderCertificate>,
    trust: TrustStore,
    /// For each council, who last showed a chain of another history, and when.
    rivals: BTreeMap<u16, (PeerId, Instant)>,
    holdouts: BTreeMap<u16, holdout::Holdout>,
    refusals: BTreeMap<u16, holdout::Refusal>,
    /// For each council, the generation that an earlier one was last heard to refuse, and when.
    contested: BTreeMap<u16, (u32, Instant)>,
    looked_up: BTreeMap<PeerId, Instant>,
    answered: Option<Instant>,
    /// Of the councils that this node leads, those that have not started.
    gathering: BTreeMap<u16, Gathering>,
    rng: Rng,
}

impl Directory {
    pub fn new(net: Net, dht: Dht, organiser: PeerId) -> Self {
        let organiser = OrganiserKeys::new(organiser, &net);
        let known = Known {
            leader_certificates: BTreeMap::new(),
            trust: TrustStore::new(organiser.clone()),
            rivals: BTreeMap::new(),
            holdouts: BTreeMap::new(),
            refusals: BTreeMap::new(),
            contested: BTreeMap::new(),
            looked_up: BTreeMap::new(),
            answered: None,
            gathering: BTreeMap::new(),
            rng: net.world().rng(),
        };
        Self { net, dht, organiser, calendar: Arc::default(), known: Arc::new(Mutex::new(known)) }
    }

    pub fn world(&self) -> &World {
        self.net.world()
    }

    pub fn leader_certificate(&self, council: u16) -> Option<LeaderCertificate> {
        self.known.lock().leader_certificates.get(&council).cloned()
    }

    /// The generation and term of the council's leader. It changes when another leader takes over.
    pub fn rank(&self, council: u16) -> Option<(u32, u64)> {
        self.with_leader_certificate(council, LeaderCertificate::rank)
    }

    pub fn with_leader_certificate<T>(
        &self,
        council: u16,
        look: impl FnOnce(&LeaderCertificate) -> T,
    ) -> Option<T> {
        self.known.lock().leader_certificates.get(&council).map(look)
    }

    /// Looks at the council's newest chain.
    pub fn with_chain<T>(&self, council: u16, look: impl FnOnce(&Chain) -> T) -> Option<T> {
        self.known.lock().trust.newest(council).map(look)
    }

    /// Returns whether the chain is genuine, and is neither [refused](Self::refused) nor void.
    pub fn learn_chain(&self, chain: &Chain) -> bool {
        let known = &mut *self.known.lock();
        !known.refuses(chain, self)
            && known.trust.learn(chain).is_some_and(|whole| !known.trust.is_void(&whole))
    }

    /// Whom the organiser chose to found its generation, if the chain is genuine and not void. Nothing is learned from it.
    pub fn founder_of(&self, chain: &Chain) -> Option<PeerId> {
        let mut trust = TrustStore::new(self.organiser.clone());
        trust.learn(chain).filter(|whole| !trust.is_void(whole))?.founder()
    }

    pub fn is_signer(&self, council: u16, peer: PeerId) -> bool {
        self.with_chain(council, |chain| chain.signers().has(peer)) == Some(true)
    }

    /// Whether the council's replicas have signed the mark: the last signers of `chain`, or else any known ones.
    pub fn is_marked(&self, council: u16, signed: &SignedMark, chain: Option<&Chain>) -> bool {
        let known = &mut *self.known.lock();
        if chain.is_some_and(|chain| known.refuses(chain, self)) {
            return false;
        }
        let trust = &mut known.trust;
        let Some(scope) = chain.or(trust.newest(council)).map(|chain| chain.scope) else { return false };
        (scope.council, scope.generation) == (council, signed.mark.place.generation)
            && signed
                .mark
                .as_replica(|statement| trust.is_signed(scope, chain, statement, &signed.endorsements))
    }

    /// The generation and the era of the council's leader.
    pub fn ballot(&self, council: u16) -> Ballot {
        self.rank(council)
            .map(|(generation, term)| Ballot { generation, era: era_of(term) })
            .unwrap_or_default()
    }

    pub fn is_genuine(&self, leader_certificate: LeaderCertificate) -> bool {
        let known = &mut *self.known.lock();
        !known.refuses(&leader_certificate.chain, self)
            && leader_certificate.check(&mut known.trust).is_some()
    }

    pub fn precedence(&self, council: u16) -> Option<Precedence> {
        self.with_leader_certificate(council, LeaderCertificate::precedence)
    }

    pub fn leader(&self, council: u16) -> Option<PeerId> {
        self.known
            .lock()
            .leader_certificates
            .get(&council)
            .map(|leader_certificate| leader_certificate.leader)
    }

    pub fn generation(&self, council: u16) -> u32 {
        self.known.lock().leader_certificates.get(&council).map_or(0, LeaderCertificate::generation)
    }

    /// When another node last answered a call.
    pub fn answered(&self) -> Option<Instant> {
        self.known.lock().answered
    }

    /// Keeps a leader certificate if it is genuine and newer than the known one. Returns whether it was.
    pub fn learn(&self, leader_certificate: LeaderCertificate) -> bool {
        let known = &mut *self.known.lock();
        if known.refuses(&leader_certificate.chain, self) {
            return false;
        }
        let Known { leader_certificates, trust, .. } = known;
        let is_news = leader_certificates.get(&leader_certificate.council()).is_none_or(|known| {
            known.precedence() < leader_certificate.precedence() || trust.is_void(&known.chain)
        });
        let Some(whole) = is_news.then(|| leader_certificate.check(trust)).flatten() else { return false };
        leader_certificates.insert(whole.council(), whole);
        true
    }

    /// Publishes in the DHT that this node leads. A leader certificate is too long for a record, so the record only
    /// says whom to ask for it.
    pub fn announce(&self, council: u16, leader_certificate: Option<&LeaderCertificate>) {
        self.dht.announce_one(
            key(council),
            leader_certificate.map(|leader_certificate| encode(&leader_certificate.precedence()).into()),
        );
    }

    /// Looks for a newer leader in the DHT, where each keeps a record while it leads. Returns false if the DHT could
    /// not be read.
    pub async fn look_up(&self, council: u16) -> bool {
        let Ok(records) = self.dht.refetch(key(council), self.world().now() + SEARCH_TIME).await else {
            return false;
        };
        // One that seems older may lead another history, which is reported.
        let is_other = |value: &[u8]| decode(value) != self.precedence(council);
        let mut claimants: Vec<PeerId> =
            records.iter().filter(|record| is_other(&record.value)).map(|record| record.writer).collect();
        // Shuffled, so that false records can't hide the real one for long.
        claimants.shuffle(&mut self.known.lock().rng);
        claimants.truncate(RECORDS_CHECKED_MAX);
        join_all(claimants.into_iter().map(|claimant| self.ask_for_leader(claimant, council, false))).await;
        let is_earlier =
            |value: &[u8]| decode::<Precedence>(value).is_some_and(|its| its.0 < self.generation(council));
        for record in records.iter().filter(|record| is_earlier(&record.value)).take(RECORDS_CHECKED_MAX) {
            let check = self.clone().check_for_holdout(record.writer, council);
            self.world().spawn(async move { _ = check.await });
        }
        true
    }

    pub fn announce_outage(&self, council: u16, outage: Option<&Outage>) {
        self.dht.announce_one(outage_key(council), outage.map(|outage| encode(outage).into()));
    }

    /// What the council's signers say of why it has stopped.
    pub async fn outages(&self, council: u16) -> Vec<Outage> {
        let records = self.dht.get(outage_key(council), self.world().now() + SEARCH_TIME).await;
        let accounts = records.into_iter().flatten().filter_map(|record| decode::<Outage>(&record.value));
        accounts.filter(|outage| outage.council == council).collect()
    }

    pub fn announce_gathering(&self, council: u16, gathering: Option<Gathering>) {
        let own = &mut self.known.lock().gathering;
        own.remove(&council);
        own.extend(gathering.map(|gathering| (council, gathering)));
        self.dht.announce_one(gathering_key(), (!own.is_empty()).then(|| encode(&*own).into()));
    }

    /// What the leader of the one of these `councils` that is furthest from starting says. `None` if all have started.
    ///
    /// Only that leader is asked for its certificate. A founder leads all at first, and every newcomer would ask it for each.
    pub async fn gathering(&self, councils: &[u16]) -> Option<Gathering> {
        let records = self.dht.refetch(gathering_key(), self.world().now() + SEARCH_TIME).await.ok()?;
        let mut claims = Vec::new();
        for record in records.iter().filter(|record| !self.net.is_silent(record.writer)) {
            let all = decode::<BTreeMap<u16, Gathering>>(&record.value).into_iter().flatten();
            claims.extend(all.filter(|one| councils.contains(&one.0)).map(|one| (record.writer, one)));
        }
        claims.sort_by(|(_, (_, one)), (_, (_, other))| one.share().total_cmp(&other.share()));
        let (mut asked, leads) = (BTreeSet::new(), |writer, council| self.leader(council) == Some(writer));
        for (writer, (council, gathering)) in claims {
            if !leads(writer, council) && asked.len() < RECORDS_CHECKED_MAX && asked.insert(writer) {
                self.ask_for_leader(writer, council, false).await;
            }
            if leads(writer, council) {
                return Some(gathering);
            }
        }
        None
    }

    /// Asks `peer` who leads, and returns whether it named a newer leader.
    pub async fn ask_for_leader(&self, peer: PeerId, council: u16, enrol: bool) -> bool {
        let known = self.known.lock().trust.bookmark(council);
        let reply = self.call(peer, &FindLeader { council, enrol, known }, CALL_TIME).await;
        let Ok(Some((leader_certificate, contact))) = reply else { return false };
        self.net.learn(contact);
        let is_news = self.learn(leader_certificate.clone());
        let is_known = self.precedence(council) == Some(leader_certificate.precedence());
        if !is_news && !is_known && !self.is_genuine(leader_certificate) {
            self.check_for_rival(peer, council).await;
        }
        is_news
    }

    /// A chain that was refused may be of another history. Only the whole of it can show that.
    async fn check_for_rival(&self, peer: PeerId, council: u16) -> Option<()> {
        let rival = self.whole_chain_from(peer, council).await?;
        if self.with_chain(council, |own| own.is_rival_of(&rival))? {
            self.known.lock().rivals.insert(council, (peer, self.world().now()));
        }
        Some(())
    }

    /// The chain of the leader whom `peer` follows, if it is genuine. Nothing is learned from it.
    async fn whole_chain_from(&self, peer: PeerId, council: u16) -> Option<Chain> {
        let question = FindLeader { council, enrol: false, known: None };
        let (shown, _) = self.call(peer, &question, CALL_TIME).await.ok()??;
        let chain = shown.check(&mut TrustStore::new(self.organiser.clone()))?.chain;
        (chain.scope.council == council).then_some(chain)
    }

    /// A peer that has lately shown [another history](Chain::is_rival_of) of the council.
    pub fn rival(&self, council: u16) -> Option<PeerId> {
        let (peer, shown) = *self.known.lock().rivals.get(&council)?;
        (self.world().since(shown) < RIVAL_GONE_AFTER).then_some(peer)
    }

    /// Asks who leads: the DHT, one of the `likely` peers and one other peer. Returns as soon as a new leader is
    /// known.
    pub async fn search(&self, council: u16, likely: &[PeerId], in_dht: bool) {
        let before = self.rank(council);
        let may_answer = |&peer: &PeerId| peer != self.net.id() && !self.net.is_silent(peer);
        let pick =
            |peers: Vec<PeerId>| peers.into_iter().filter(may_answer).choose(&mut self.known.lock().rng);
        let asked = [pick(likely.to_vec()), pick(self.net.peers())].into_iter().flatten();
        let ask = join_all(asked.map(|peer| self.ask_for_leader(peer, council, false)));
        let look_up = async {
            if in_dht {
                self.look_up(council).await;
            }
        };
        let news = async {
            while self.rank(council) == before {
                self.world().sleep(SEARCH_TIME / 40).await;
            }
        };
        tokio::select! {
            biased;
            _ = join(ask, look_up) => {}
            () = news => {}
        }
    }

    /// The council's signers, without `except`. Those likeliest to answer soon come first. Among equals the order is
    /// random, so that a leader can't choose who checks it.
    pub fn signers(&self, council: u16, except: &[PeerId]) -> Vec<PeerId> {
        let mut peers = self.with_chain(council, |chain| chain.signers().peers.clone()).unwrap_or_default();
        peers.retain(|peer| !except.contains(peer));
        peers.shuffle(&mut self.known.lock().rng);
        let net = &self.net;
        peers.sort_by_cached_key(|&peer| {
            (peer != net.id(), net.is_silent(peer), !net.is_connected(peer), net.contact_of(peer).is_none())
        });
        peers
    }

    pub fn contacts(&self, peers: impl IntoIterator<Item = PeerId>) -> Vec<Contact> {
        let contact =
            |peer| if peer == self.net.id() { Some(self.net.contact()) } else { self.net.contact_of(peer) };
        peers.into_iter().filter_map(contact).collect()
    }

    /// Lifeguard's local health multiplier (Dadgar et al., 2018). A node that is behind with its own work asks
    /// that many times less often and waits that many times longer. Otherwise it would blame its peers for
    /// answers that it has yet to read, and make more work for itself by replacing them.
    ///
    /// Only a backlog that stands counts. A node that is merely held up now and then has read all its answers.
    pub fn slowdown(&self) -> u32 {
        (self.net.read_backlog().div_duration_f32(BACKLOG_PER_SLOWDOWN) as u32).clamp(1, SLOWDOWN_MAX)
    }

    pub async fn call<R: Rpc>(
        &self,
        peer: PeerId,
        request: &R,
        limit: Duration,
    ) -> Result<R::Reply, CallError> {
        self.call_expecting(peer, request, 0, limit).await
    }

    /// A failure starts a search for the peer's present address, for the sake of the next call.
    pub async fn call_expecting<R: Rpc>(
        &self,
        peer: PeerId,
        request: &R,
        reply_bytes: usize,
        limit: Duration,
    ) -> Result<R::Reply, CallError> {
        let reply = self
            .net
            .call_expecting(peer, request, reply_bytes, self.world().now() + limit * self.slowdown())
            .await;
        match reply {
            // A pure client serves no calls, but its refusal also shows that this node can be heard.
            Ok(_) | Err(CallError::Unserved) if peer != self.net.id() => {
                self.known.lock().answered = Some(self.world().now())
            }
            Err(CallError::Unreachable | CallError::Timeout) if self.slowdown() == 1 => self.find(peer),
            _ => {}
        }
        reply
    }

    /// Looks for the peer's address if none is known, since a call would then fail at once.
    pub async fn locate(&self, peer: PeerId, limit: Duration) {
        if self.net.contact_of(peer).is_none() {
            self.dht.find_peer(peer, self.world().now() + limit).await;
        }
    }

    fn find(&self, peer: PeerId) {
        let now = self.world().now();
        let looked_up = &mut self.known.lock().looked_up;
        looked_up.retain(|_, until| now < *until);
        if looked_up.len() < LOOKUPS_MAX && !looked_up.contains_key(&peer) {
            // A peer whose address is known is more likely dead than moved, and one that has moved will call us. So
            // it is looked up less often.
            let pause = if self.net.contact_of(peer).is_some() { LOOKUP_EVERY * 4 } else { LOOKUP_EVERY };
            looked_up.insert(peer, now + pause);
            let dht = self.dht.clone();
            self.world().spawn(async move { _ = dht.find_peer(peer, now + SEARCH_TIME * 2).await });
        }
    }
}

fn key(council: u16) -> Key {
    Key::of(format!("council {council}").as_bytes())
}

fn outage_key(council: u16) -> Key {
    Key::of(format!("outage of council {council}").as_bytes())
}

/// All councils share it, so a newcomer's questions about them share one read. The key is usually empty, and such a read
/// is the dearest kind, since no server can end it early (journal/four-thousand-members.md).
fn gathering_key() -> Key {
    Key::of(b"gathering councils")
}

#[test]
fn one_read_tells_of_all_gathering_councils() {
    hivemesh_testbed::run(1, async |bed| {
        let [(first, founder), (second, newcomer)] = [1, 2].map(|seed| {
            let machine = bed.machine();
            let (world, socket) = machine.boot();
            let config = hivemesh_net::NetConfig::new(hivemesh_net::Identity::from_seed([seed; 32]), [7; 32]);
            let net = Net::start(world, socket, config).unwrap();
            let dht = Dht::start(net.clone(), hivemesh_dht::DhtConfig { keeps_records: seed == 1 });
            (machine, Directory::new(net, dht, PeerId([0; 32])))
        });
        let (world, addresses) = (newcomer.world(), [first.address()]);
        let met = second.run(newcomer.dht.join(&addresses, world.now() + SEARCH_TIME)).await;
        assert_eq!(met, Some(Ok(founder.net.id())));
        bed.sleep(SEARCH_TIME).await;

        let queries = || world.meter().readings().counter("requests", "Find");
        let before = queries();
        second.run(newcomer.gathering(&Vec::from_iter(0..32))).await;
        assert!((1..8).contains(&(queries() - before)), "{} queries", queries() - before);
    });
}
