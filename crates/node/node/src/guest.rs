//! A pure client: it hosts nothing, keeps nothing and needs no disk.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use hivemesh_client::Client;
use hivemesh_corpus::Digest;
use hivemesh_custody::{Archive, ArchiveError, PartState, SeenSaves};
use hivemesh_dht::{Dht, DhtConfig};
use hivemesh_ids::PartId;
use hivemesh_net::{Identity, Net, NetConfig};
use hivemesh_run::{Invite, OrderSet, RunFile, Schedule};
use hivemesh_world::{Socket, Task, World};

use crate::order_gossip::OrderGossip;
use crate::progress::{Figures, Point, Progress, ScoreGossip, count, median, members_counts};
use crate::{JoinError, bootstrap};

/// A pure client gives up after two attempts at each address. A node never does.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(16);
const _: () = assert!(CONNECT_TIMEOUT.as_secs() >= 2 * bootstrap::DIAL_TIMEOUT.as_secs());

#[derive(Clone)]
pub struct Guest {
    pub run: RunFile,
    pub net: Net,
    pub dht: Dht,
    pub client: Client,
    pub archive: Archive,
    pub(crate) orders: Arc<OrderGossip>,
    pub(crate) curve: Option<Arc<ScoreGossip>>,
    _following_orders: Arc<Task>,
    finding_untrained: Arc<OnceLock<Task>>,
}

/// Takes a handshake and one more round trip. Gives up after 16 s.
///
/// With a personal invite, `identity` comes as that member's guest, so the member's node can go on running.
pub async fn connect(
    world: World,
    socket: Arc<dyn Socket>,
    identity: Identity,
    invite: &Invite,
) -> Result<Guest, JoinError> {
    let deadline = world.now() + CONNECT_TIMEOUT;
    let config = NetConfig {
        listens: false,
        certificate: invite.personal().map(|key| key.certificate().for_guest(&key.identity(), identity.id())),
        founding: invite.founding(),
        ..NetConfig::new(identity, invite.net_secret())
    };
    let net = Net::start(world, socket, config)?;
    let dht = Dht::start(net.clone(), DhtConfig { keeps_records: false });
    let entered = bootstrap::join(&net, &dht, invite, invite.addresses(), Some(deadline)).await;
    let (run, reply) = entered.inspect_err(|_| net.close())?;
    let orders = OrderGossip::new(net.clone(), dht.clone(), invite.organiser());
    orders.set_run(&run);
    let entrances = dht.peers();
    orders.merge(reply.orders);
    // The first to answer may be a banned member, such as the organiser's own node.
    if !entrances.is_empty() && entrances.iter().all(|&peer| net.is_banned(peer)) {
        _ = dht.join(invite.addresses(), deadline).await;
    }
    let client = Client::start(net.clone(), dht.clone(), Arc::new(run.model.clone()), invite.organiser());
    let archive =
        Archive::new(net.clone(), dht.clone(), run.model.parts(), run.division(), invite.organiser());
    let (councils, division) = (archive.clone(), run.division());
    client.set_councils(
        move |part| division.of(part),
        move |part| {
            let councils = councils.clone();
            async move { councils.owner(part).await }
        },
    );
    let archive = archive.sharing(seen_saves(&client));
    let curve = run.validation().map(|validation| ScoreGossip::new(net.clone(), dht.clone(), validation));
    let _following_orders = Arc::new(net.world().spawn_owned(orders.clone().keep_fetching()));
    Ok(Guest {
        _following_orders,
        finding_untrained: Arc::default(),
        run,
        net,
        dht,
        client,
        archive,
        orders,
        curve,
    })
}

/// A save that `client`'s user has been shown counts as seen, so no later call is answered below it.
pub(crate) fn seen_saves(client: &Client) -> SeenSaves {
    let client = client.clone();
    SeenSaves::new(move |part, version| client.note_seen(part, version))
}

impl Guest {
    /// From now on, follows all that a trainer must: every part's owner, and which experts have yet to get room.
    pub fn follow_experts(&self) {
        self.client.watch_all();
        let find = || count::find_untrained(self.client.clone(), self.archive.clone());
        self.finding_untrained.get_or_init(|| self.net.world().spawn_owned(find()));
    }

    /// The part's last save. `None` if it is still at its initial weights.
    pub async fn fetch(&self, part: PartId) -> Result<Option<PartState>, ArchiveError> {
        self.archive.fetch(part, self.run.model.checkpoint_bytes(part)).await
    }

    /// That of the corpus which the run trains on now.
    pub fn manifest(&self) -> Option<Digest> {
        self.orders.read(OrderSet::manifest).or(Some(self.run.data.as_ref()?.manifest))
    }

    /// With the length that the organiser last ordered.
    pub fn schedule(&self) -> Schedule {
        self.orders.read(|set| set.schedule(self.run.schedule))
    }

    /// Asks one member for its orders and one for its scores. `None` if no scores came, or the run has no validation.
    pub async fn progress(&self) -> Option<Progress> {
        let curve = self.curve.as_ref()?;
        self.orders.exchange(1).await;
        self.fetch_scores(curve).await.then(|| curve.progress(&self.run, &self.orders, None))
    }

    /// Returns whether the member that was asked has answered.
    pub(crate) async fn fetch_scores(&self, curve: &ScoreGossip) -> bool {
        let has_answered = curve.pull(true).await;
        curve.check_date(&self.archive).await;
        has_answered
    }

    /// Every point that [`Self::progress`] has fetched, undone or not.
    pub fn history(&self) -> Vec<(Point, Option<Figures>)> {
        self.curve.as_deref().map(ScoreGossip::history).unwrap_or_default()
    }

    /// The median of a few members' counts of the swarm's tokens. The curve's is minutes old, and stands in if they have none.
    pub async fn swarm_tokens(&self) -> Option<u64> {
        match median(members_counts(&self.net, &self.dht).await) {
            None => self.progress().await?.tokens,
            counted => counted,
        }
    }

    /// When the model was last at its best, by one member's scores.
    pub async fn best_until_s(&self) -> Option<u64> {
        let curve = self.curve.as_ref()?;
        self.fetch_scores(curve).await;
        curve.best_until_s(self.schedule())
    }

    pub fn orders<T>(&self, reader: impl FnOnce(&OrderSet) -> T) -> T {
        self.orders.read(reader)
    }
}
