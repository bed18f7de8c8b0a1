//! Counts each member's credit from what others saw it do.
//!
//! Routing spreads every trainer's rows over all experts. So the rows that one host sees are a sample of who
//! trains, and those that one trainer has had answered are a sample of who hosts. Each node divides the growth of
//! the swarm's count of tokens in those proportions. Now and then it takes the median of its table and a few
//! others', in which nobody's figure for itself counts. A member's credit is thus kept by all the others.

mod table;

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use hivemesh_ids::PeerId;
use hivemesh_net::{Class, Net, Purpose, Rpc};
use hivemesh_world::{Disk, Work, WorkSeen};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use table::{ACCOUNTS_MAX, Vote, WORKS};
pub use table::{Account, Credit};

use crate::profile::NAME_CHARS_MAX;
use crate::state_file::StateFile;
use crate::{Guest, Node};

const FILE: StateFile<Vote> = StateFile::new("credit", 1);

/// For each kind of work. With the node's own table that makes seven votes.
const PEERS_ASKED: usize = 6;
/// A node that has seen fewer at work asks any peers, so that two members can't make themselves its only voters.
const WORKERS_SEEN_MIN: usize = 3;
/// A longer table is compared less often, so the traffic is the same in a swarm of any size.
const GAP_PER_ACCOUNT: Duration = Duration::from_millis(500);
const GAP_MIN: Duration = Duration::from_secs(10);
/// Time for a dozen tables of 4,000 members to cross a busy link.
const PULL_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// When the whole swarm has restarted, nobody answers until someone goes on from its own disk.
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
struct PullCredit;

impl Rpc for PullCredit {
    type Reply = Credit;
    const METHOD: u8 = 120;
    const CLASS: Class = Class::Bulk;
    const PURPOSE: Purpose = Purpose::Dht;
    const BYTES_MAX: usize = 8;
    const REPLY_BYTES_MAX: usize = ACCOUNTS_MAX * (56 + 4 * NAME_CHARS_MAX);
}

/// One node's copy of the swarm's credit.
pub struct CreditCounter {
    node: Node,
    /// The table at the last comparison, and the swarm's count of tokens then.
    settled: Mutex<(Credit, Option<u64>)>,
}

impl CreditCounter {
    pub fn new(node: Node) -> Arc<Self> {
        Arc::new(Self { node, settled: Mutex::default() })
    }

    pub fn credit(&self) -> Credit {
        self.with(&self.node.net().world().work_seen())
    }

    fn with(&self, seen: &WorkSeen) -> Credit {
        let (net, model) = (self.node.net(), &self.node.run().model);
        let (mut table, before) = self.settled.lock().clone();
        let tokens = self.node.counted_tokens().zip(before).map_or(0, |(now, then)| now.saturating_sub(then));
        let rows = tokens.saturating_mul(model.visits_per_token() as u64);
        table.share_out(Work::Training, tokens, &seen[Work::Training as usize]);
        table.share_out(Work::Hosting, rows, &seen[Work::Hosting as usize]);
        table.0.retain(|&member, _| !net.is_banned(member));
        table.0.entry(net.id()).or_default().name = self.node.profile().name;
        table
    }

    /// A node that `founds` its run has nothing to catch up on. Any other answers nobody until it has.
    pub async fn run(self: Arc<Self>, founds: bool) {
        let (net, world) = (self.node.net(), self.node.net().world());
        self.settled.lock().0 = FILE.read(world).await.map(|(_, table)| table).unwrap_or_default();
        if !founds {
            self.catch_up().await;
        }
        world.take_work_seen();
        let counter = Arc::downgrade(&self);
        net.serve::<PullCredit, _, _>(move |_, PullCredit| {
            std::future::ready(counter.upgrade().map(|counter| counter.credit()).unwrap_or_default())
        });

        let mut stored = Credit::default();
        loop {
            self.wait_to_compare().await;
            let table = self.compare().await;
            if table != stored {
                FILE.write_or_warn(world, &(net.id(), table.clone())).await;
                stored = table;
            }
        }
    }

    async fn catch_up(&self) {
        let (net, began) = (self.node.net(), self.node.net().world().now());
        while net.world().since(began) < CATCH_UP_PATIENCE {
            let votes = pull(net, &self.node.dht().peers()).await;
            if !votes.is_empty() {
                return self.settled.lock().0.raise_to(Credit::agreed_by(&votes));
            }
            net.world().sleep(RETRY_AFTER).await;
        }
    }

    /// A node that has just joined learns the swarm's count only after some seconds, and counts from then.
    async fn wait_to_compare(&self) {
        let world = self.node.net().world();
        let accounts = self.settled.lock().0.0.len() as u32;
        let due = world.now() + GAP_MIN.max(GAP_PER_ACCOUNT * accounts);
        while world.now() < due && self.settled.lock().1.is_none() {
            self.settled.lock().1 = self.node.counted_tokens();
            world.sleep(RETRY_AFTER).await;
        }
        world.sleep_until(due).await;
    }

    async fn compare(&self) -> Credit {
        let net = self.node.net();
        let seen = net.world().take_work_seen();
        let own = (net.id(), self.with(&seen));
        *self.settled.lock() = (own.1.clone(), self.node.counted_tokens());

        // Only hosts see who trains, and only trainers see who hosts.
        let [trainers, hosts] = seen.map(|seen| {
            let others = Vec::from_iter(seen.into_keys().filter(|&member| member != net.id()));
            if others.len() < WORKERS_SEEN_MIN { self.node.dht().peers() } else { others }
        });
        let votes: [Vec<Vote>; 2] = join(pull(net, &hosts), pull(net, &trainers)).await.into();
        let mut table = own.1.clone();
        for (work, votes) in WORKS.into_iter().zip(&votes) {
            table.take_medians(work, &Vec::from_iter(votes.iter().chain([&own])));
            table.take_names(votes);
        }
        let table = table.trimmed();
        self.settled.lock().0 = table.clone();
        table
    }
}

/// The tables of those who answer, of a few chosen at random.
async fn pull(net: &Net, members: &[PeerId]) -> Vec<Vote> {
    let deadline = net.world().now() + PULL_TIMEOUT;
    let ask = |&member| async move { Some((member, net.call(member, &PullCredit, deadline).await.ok()?)) };
    let asked = Vec::from_iter(members.choose_multiple(&mut net.world().rng(), PEERS_ASKED));
    join_all(asked.into_iter().map(ask)).await.into_iter().flatten().collect()
}

impl Guest {
    /// What a few members agree on. It is empty if none answers.
    pub async fn credit(&self) -> Credit {
        Credit::agreed_by(&pull(&self.net, &self.dht.peers()).await)
    }
}

impl Credit {
    /// What the disks of stopped nodes say.
    pub async fn stored(disks: &[Arc<dyn Disk>]) -> Self {
        let files = join_all(disks.iter().map(|disk| disk.load(FILE.name, &FILE.format))).await;
        Self::agreed_by(&Vec::from_iter(files.into_iter().flatten().flatten()))
    }
}

#[test]
fn golden() {
    hivemesh_testbed::golden::file(&FILE.format);
    hivemesh_testbed::golden::call::<PullCredit>();
}
