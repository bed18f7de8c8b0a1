//! The handle through which the rest of a node uses the network.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::{mpsc, oneshot};
use hivemesh_ids::{FoundingId, PeerId};
use hivemesh_world::{Socket, Task, World};
use parking_lot::Mutex;

use crate::calls::{Handler, OutgoingCall};
use crate::driver::{SharedEngine, drive};
use crate::engine::Engine;
use crate::handles::CallNumber;
use crate::rpc::Method;
use crate::transport::Transport;
use crate::wire::message::Goodbye;
use crate::{
    AccessPolicy, BackOff, CallError, Certificate, Class, Compatibility, Connectivity, Contact, DialError,
    Duplicate, Flows, Identity, LinkLoad, NetConfig, Reachability, Rpc, TlsSetupError,
};

/// Cheap to clone. The node goes off the network when the last clone is dropped.
#[derive(Clone)]
pub struct Net(Arc<Handle>);

struct Handle {
    shared: Arc<SharedEngine>,
    identity: Identity,
    _driver: Task,
}

impl Net {
    pub fn start(world: World, socket: Arc<dyn Socket>, config: NetConfig) -> Result<Self, TlsSetupError> {
        let identity = config.identity.clone();
        let engine = Mutex::new(Engine::new(world.clone(), socket.clone(), config)?);
        let shared = Arc::new(SharedEngine { world, engine });
        let _driver = shared.world.spawn_owned(drive(shared.clone(), socket));
        Ok(Self(Arc::new(Handle { shared, identity, _driver })))
    }

    /// Connects if need be, and never outlives `deadline`. Calling oneself skips the network.
    pub async fn call<R: Rpc>(
        &self,
        peer: PeerId,
        request: &R,
        deadline: Instant,
    ) -> Result<R::Reply, CallError> {
        self.call_expecting(peer, request, 0, deadline).await
    }

    /// Like [`Net::call`], but holds the request back until the downlink will have room for the reply.
    pub async fn call_expecting<R: Rpc>(
        &self,
        peer: PeerId,
        request: &R,
        reply_bytes: usize,
        deadline: Instant,
    ) -> Result<R::Reply, CallError> {
        let body = postcard::to_stdvec(request).or(Err(CallError::Malformed))?;
        let request_bytes = body.len();
        let reply = self.exchange(peer, Method::of::<R>(), body.into(), reply_bytes, deadline).await?;
        if R::IS_TRAINING && peer != self.id() {
            self.0.shared.engine().link_mut().count_own_call(request_bytes, reply.len());
        }
        postcard::from_bytes(&reply).or(Err(CallError::Malformed))
    }

    async fn exchange(
        &self,
        peer: PeerId,
        method: Method,
        body: Bytes,
        reply_bytes: usize,
        deadline: Instant,
    ) -> Result<Bytes, CallError> {
        if body.len() > method.bytes_max {
            return Err(CallError::TooLarge);
        }
        let (caller, reply) = oneshot::channel();
        let _cancel_on_drop = if peer == self.id() {
            let handler = self.0.shared.engine().handler(method.id)?;
            self.world().spawn(async move {
                let _ = caller.send(handler(peer, body).await.ok_or(CallError::Malformed));
            });
            None
        } else {
            let call = OutgoingCall::new(peer, method, body, reply_bytes, deadline, caller);
            Some(CancelOnDrop(&self.0.shared, self.0.shared.change(|engine| engine.call(call))?))
        };
        self.world().before(deadline, reply).await.ok_or(CallError::Timeout)?.or(Err(CallError::Closed))?
    }

    /// Each request gets a task, which runs to its end even if the caller gives up.
    pub fn serve<R, H, F>(&self, handler: H)
    where
        R: Rpc,
        H: Fn(PeerId, R) -> F + Send + Sync + 'static,
        F: Future<Output = R::Reply> + Send + 'static,
    {
        let handler: Handler = Arc::new(move |from, body| {
            let reply = postcard::from_bytes::<R>(&body).ok().map(|request| handler(from, request));
            async move { postcard::to_stdvec(&reply?.await).ok().map(Bytes::from) }.boxed()
        });
        let replaced = self.0.shared.engine().serve(Method::of::<R>(), handler);
        drop(replaced);
    }

    /// Connects to whichever member is at `address`.
    pub async fn dial(&self, address: SocketAddr, deadline: Instant) -> Result<PeerId, DialError> {
        loop {
            match self.dial_once(address, deadline).await {
                // It has shared the dial of a newcomer.
                Err(DialError::Crowded(_)) => {}
                outcome => return outcome,
            }
        }
    }

    /// The same for a newcomer, for which any member will do.
    pub async fn dial_or_be_referred(
        &self,
        address: SocketAddr,
        deadline: Instant,
    ) -> Result<PeerId, DialError> {
        self.0.shared.change(|engine| engine.set_referable(address, true));
        let outcome = self.dial_once(address, deadline).await;
        self.0.shared.change(|engine| engine.set_referable(address, false));
        outcome
    }

    async fn dial_once(&self, address: SocketAddr, deadline: Instant) -> Result<PeerId, DialError> {
        loop {
            let (caller, outcome) = oneshot::channel();
            self.0.shared.change(|engine| engine.dial_address(address, caller))?;
            match self.world().before(deadline, outcome).await.ok_or(DialError::NoAnswer)? {
                Ok(Err(DialError::NoAnswer)) => {}
                outcome => return outcome.or(Err(DialError::Closed))?,
            }
        }
    }

    pub(crate) fn read<T>(&self, read: impl FnOnce(&Transport) -> T) -> T {
        read(self.0.shared.engine().transport())
    }

    pub fn id(&self) -> PeerId {
        self.0.identity.id()
    }

    /// `None` for a newcomer until it has heard from a member. It never changes after that.
    pub fn founding(&self) -> Option<FoundingId> {
        self.read(|transport| transport.founding())
    }

    pub fn compatibility(&self) -> Compatibility {
        self.read(|transport| transport.compatibility())
    }

    pub fn identity(&self) -> &Identity {
        &self.0.identity
    }

    pub fn world(&self) -> &World {
        &self.0.shared.world
    }

    /// How others can reach this node. It changes with the node's address and relays.
    pub fn contact(&self) -> Contact {
        self.read(|transport| transport.peers.own().clone())
    }

    /// Keeps `contact` if it is newer than the one known, and is cheap if not. Returns false if it is newer but forged.
    pub fn learn(&self, contact: Contact) -> bool {
        let is_newer = self.read(|transport| transport.peers.is_newer(&contact));
        !is_newer || self.0.shared.change(|engine| engine.learn(contact))
    }

    /// Known for every peer whose request is being served.
    pub fn contact_of(&self, peer: PeerId) -> Option<Contact> {
        self.read(|transport| transport.peers.contact_of(peer).cloned())
    }

    /// The peers that are connected now.
    pub fn peers(&self) -> Vec<PeerId> {
        self.read(|transport| transport.peers.connected())
    }

    /// Whether packets go to or come from an address outside this computer's own networks. No peer's word decides that.
    pub fn reaches_the_internet(&self) -> bool {
        self.read(|transport| {
            transport.connections.values().any(|one| crate::is_public(one.route().next_hop().ip()))
        })
    }

    /// How many connections exist, finished handshakes or not.
    pub fn connections(&self) -> usize {
        self.read(|transport| transport.connections.count())
    }

    /// Connects ahead of need, when the link has room, and keeps the connection for some minutes.
    pub fn warm(&self, peer: PeerId) {
        self.0.shared.change(|engine| engine.warm(peer));
    }

    pub fn is_connected(&self, peer: PeerId) -> bool {
        self.read(|transport| transport.connection_to(peer).is_some())
    }

    /// Whether packets to a connected peer pass through a relay.
    pub fn is_relayed(&self, peer: PeerId) -> bool {
        self.read(|transport| transport.connection_to(peer).is_some_and(|connection| connection.is_relayed()))
    }

    pub fn round_trip(&self, peer: PeerId) -> Option<Duration> {
        self.read(|transport| transport.round_trip(peer))
    }

    /// Whether our packets have gone unanswered for several of its round trips. Any packet from it clears this.
    pub fn is_silent(&self, peer: PeerId) -> bool {
        self.read(|transport| transport.is_silent(peer))
    }

    /// Whether a handshake with the peer has begun since then, and has been completed.
    pub fn has_connected_since(&self, peer: PeerId, since: Instant) -> bool {
        self.read(|transport| transport.has_connected_since(peer, since))
    }

    /// Whether a packet has come from a connected peer since then, by a clock that may have stood still.
    pub fn has_heard_since(&self, peer: PeerId, since: Instant) -> bool {
        self.read(|transport| transport.has_heard_since(peer, since))
    }

    /// When a connected peer's last packet came, if that is so recent and nobody has suggested that this node slept.
    pub fn heard_within(&self, peer: PeerId, time: Duration) -> Option<Instant> {
        self.read(|transport| transport.heard_within(peer, time, self.world().wall()))
    }

    /// Whether the peer's last connection ended with a goodbye, and not in silence.
    pub fn has_left(&self, peer: PeerId) -> bool {
        self.goodbye_of(peer).is_some()
    }

    pub fn goodbye_of(&self, peer: PeerId) -> Option<Goodbye> {
        self.read(|transport| transport.peers.get(peer)?.goodbye())
    }

    /// Whether the peer has lately left, or let a dial or a connection time out.
    pub fn has_given_up_on(&self, peer: PeerId) -> bool {
        self.read(|transport| transport.peers.get(peer).is_some_and(|it| it.has_failed_lately(transport.now)))
    }

    /// How long a byte of this class would wait if it were queued now, up or down.
    pub fn backlog(&self, class: Class) -> Duration {
        self.0.shared.engine().backlog(class)
    }

    /// How long a reply of this class would wait. It needs only the uplink, and overtakes this node's own requests.
    pub fn uplink_backlog(&self, class: Class) -> Duration {
        self.0.shared.engine().uplink_backlog(class)
    }

    /// How long packets have been arriving faster than this node reads them. None has waited longer.
    pub fn read_backlog(&self) -> Duration {
        let since = self.0.shared.engine.lock().unread_since;
        since.map_or(Duration::ZERO, |since| self.world().since(since))
    }

    /// What the link is known to carry, within the upload limit. It rises only under demand.
    pub fn uplink_bytes_per_s(&self) -> u64 {
        self.read(|transport| transport.link.up.rate()) as u64
    }

    /// The same, unless bursts have shown the link to be slower.
    pub fn uplink_burst_bytes_per_s(&self) -> u64 {
        self.read(|transport| {
            transport.link.up.bursts.found().unwrap_or(f64::MAX).min(transport.link.up.rate())
        }) as u64
    }

    pub fn downlink_bytes_per_s(&self) -> u64 {
        self.read(|transport| transport.link.down.rate()) as u64
    }

    /// Whether a queue has stood in the downlink in the last few seconds, as far as this node can tell.
    pub fn was_downlink_full(&self) -> bool {
        self.read(|transport| transport.link.down.was_full(transport.now))
    }

    /// The share of the link that has lately been taken, in its fuller direction, by all but this node's own
    /// calls to experts and what transfers would give up.
    pub fn link_used(&self) -> f64 {
        self.read(|transport| transport.link.used_share())
    }

    /// The uplink's, and the downlink's.
    pub fn link_loads(&self) -> [LinkLoad; 2] {
        self.read(|transport| transport.link.loads())
    }

    /// Takes the downlink to carry at least this much. Senders keep to the rate that they are granted, so long
    /// transfers alone are slow to reveal a link that is far faster than a home's.
    pub fn assume_downlink(&self, bytes_per_s: f64) {
        self.0.shared.change(|engine| engine.link_mut().down.set_floor(bytes_per_s));
    }

    pub fn set_upload_limit(&self, bytes_per_s: Option<u64>) {
        self.0.shared.change(|engine| engine.link_mut().up.set_limit(bytes_per_s));
    }

    pub fn set_back_off(&self, back_off: BackOff) {
        self.0.shared.change(|engine| engine.link_mut().set_back_off(back_off));
    }

    /// Whether the link's rates are just now a share of what it carries, for the sake of others' traffic.
    pub fn is_backing_off(&self) -> bool {
        self.read(|transport| transport.link.is_backing_off())
    }

    /// The most addresses to send to directly. The rest are reached through relays, so strangers must use those too.
    pub fn set_flow_limit(&self, limit: Option<usize>) {
        self.0.shared.change(|engine| engine.set_flow_limit(limit));
    }

    pub fn flows(&self) -> Flows {
        self.read(|transport| transport.flows())
    }

    pub fn reachability(&self) -> Reachability {
        self.0.shared.engine().reachability()
    }

    pub fn connectivity(&self) -> Connectivity {
        self.0.shared.engine().connectivity()
    }

    /// Tells the node what public address its router has promised to forward. It tests the promise.
    pub fn set_forwarded(&self, public: Option<SocketAddr>) {
        self.0.shared.change(|engine| engine.set_forwarded(public));
    }

    /// Drops the connections of the peers that this policy refuses, and accepts no new ones.
    pub fn set_access_policy(&self, policy: AccessPolicy) {
        self.0.shared.change(|engine| engine.set_access_policy(policy));
    }

    /// Whether the peer is known to be banned, or to lack an invite that the run asks for.
    pub fn is_banned(&self, peer: PeerId) -> bool {
        self.read(|transport| transport.peers.why_refused(peer)).is_some()
    }

    pub fn certificate(&self) -> Option<Certificate> {
        self.read(|transport| transport.peers.own_certificate().cloned())
    }

    /// Whether the policy counts `id` as a member, and no guest, by a certificate that came with something it signed.
    pub fn is_member(&self, id: PeerId, certificate: Option<&Certificate>) -> bool {
        self.read(|transport| transport.peers.is_member(id, certificate))
    }

    /// As [`Self::is_banned`], but a certificate can also show that `id` was invited by an issuer who is now banned.
    pub fn is_outcast(&self, id: PeerId, certificate: Option<&Certificate>) -> bool {
        self.read(|transport| transport.peers.is_outcast(id, certificate))
    }

    pub(crate) fn replacements(&self) -> Vec<(u32, PeerId)> {
        self.read(|transport| transport.peers.policy().replacements.clone())
    }

    /// Whether the policy bans this node, or its issuer.
    pub fn is_banned_itself(&self) -> bool {
        self.read(|transport| transport.peers.is_banned_itself())
    }

    /// What peers send as proof when they refuse this node as banned. Nothing in it has been checked.
    pub fn ban_proofs(&self) -> mpsc::Receiver<Bytes> {
        let (listener, proofs) = mpsc::channel(1);
        self.0.shared.engine().set_ban_listener(listener);
        proofs
    }

    /// The member whose guest a connected peer is, or else the peer itself.
    pub fn member_behind(&self, peer: PeerId) -> PeerId {
        self.read(|transport| transport.peers.member_behind(peer))
    }

    /// Who issued the certificate that the peer showed, if it has shown one.
    pub fn issuer_of(&self, peer: PeerId) -> Option<PeerId> {
        self.read(|transport| transport.peers.issuer_of(peer))
    }

    /// The organiser's key that certified the peer's issuer, if this node has ever obeyed that key.
    pub fn signer_of(&self, peer: PeerId) -> Option<PeerId> {
        self.read(|transport| transport.peers.signer_of(peer))
    }

    /// Whether this node's key has lately run in another place at the same time.
    pub fn duplicate(&self) -> Option<Duplicate> {
        self.read(|transport| transport.peers.duplicate(transport.now))
    }

    /// Tells every peer that this node is leaving, and fails every call.
    pub fn close(&self) {
        self.say_goodbye(Goodbye::Leaving);
    }

    /// The same, for a node that may mean to come back.
    pub fn say_goodbye(&self, goodbye: Goodbye) {
        self.0.shared.change(|engine| engine.close(goodbye.into()));
    }

    /// Since when this node has been online. Trust no record or lease from before then.
    /// `None` after a sleep or a cut, until a peer has answered again.
    ///
    /// A sleep in which this machine's clocks stood still is noticed from the first message of any
    /// peer that we knew before, and before that message is handed over.
    pub fn online_since(&self) -> Option<Instant> {
        self.read(|transport| transport.online_since(self.world().wall()))
    }

    /// Whether a peer's timestamp suggests a sleep that has yet to be believed or refuted, which takes up to 4 s.
    pub fn may_have_slept(&self) -> bool {
        self.read(|transport| transport.has_undecided_alarm())
    }
}

/// Cancels a call whose caller has stopped waiting.
struct CancelOnDrop<'a>(&'a SharedEngine, CallNumber);

impl Drop for CancelOnDrop<'_> {
    fn drop(&mut self) {
        self.0.engine().cancel(self.1);
    }
}
