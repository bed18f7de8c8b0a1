//! Counts each member's credit from what others saw it do.
//!
//! Routing spreads every trainer's rows over all experts. So the rows that one host sees are a sample of who
//! trains, and those that one trainer has had answered are a sample of who hosts. Each node divides the growth of
//! the swarm's count of tokens in those proportions. Now and then it takes the median of its table and a few
//! others', in which nobody's figure for itself counts. A member's credit is thus kept by all the others.

mod statement;
mod table;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures::future::{join, join_all};
use hivemesh_ids::PeerId;
use hivemesh_net::{Class, Net, Purpose, Rpc};
use hivemesh_world::{Disk, Work, WorkSeen};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use statement::{Statement, Withheld};
use table::{ACCOUNTS_MAX, Vote, WORKS};
pub use table::{Account, Credit};

use crate::profile::NAME_CHARS_MAX;
use crate::state_file::StateFile;
use crate::{Guest, Node};

const FILE: StateFile<Vote> = StateFile::new("credit", 1);
const DUE_FILE: StateFile<Due> = StateFile::new("credit-due", 4);
const WITHHELD_FILE: StateFile<Withheld> = StateFile::new("withheld-credit", 1);

/// For each kind of work. With the node's own table that makes seven votes.
const PEERS_ASKED: usize = 6;
const DISKS_HEARD: usize = 4 * PEERS_ASKED;
/// A node that has seen fewer at work asks any peers, so that two members can't make themselves its only voters.
const WORKERS_SEEN_MIN: usize = 3;
/// A longer table is compared less often, so the traffic is the same in a swarm of any size.
const GAP_PER_ACCOUNT: Duration = Duration::from_millis(500);
const GAP_MIN: Duration = Duration::from_secs(10);
/// Time for a dozen tables of 4,000 members to cross a busy link.
const PULL_TIMEOUT: Duration = Duration::from_secs(30);
/// So long past its time, a comparison would have ended even if both of its pulls had timed out.
const AWAY_AFTER: Duration = Duration::from_secs(2 * PULL_TIMEOUT.as_secs() + 5);
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// When the whole swarm has restarted, nobody answers until someone goes on from its own disk.
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
struct PullCredit;

impl Rpc for PullCredit {
    type Reply = Statement;
    const METHOD: u8 = 120;
    const CLASS: Class = Class::Bulk;
    const PURPOSE: Purpose = Purpose::Dht;
    const BYTES_MAX: usize = 8;
    const REPLY_BYTES_MAX: usize = ACCOUNTS_MAX * (120 + 4 * NAME_CHARS_MAX);
}

/// A rollback can make the swarm's count leap either way, so two counts are compared only if none came between them.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Count {
    rollback: u64,
    tokens: u64,
}

/// What all members together have earned for each kind of work, by this node's count of the swarm's tokens.
///
/// Members' counts lag by different amounts, and so do their tables. A median of those would lose the difference at
/// each comparison, so a table is held to this total. It outlasts an absence, so an old table shows how much it lacks.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Due {
    count: Count,
    amounts: [u64; 2],
}

/// One node's copy of the swarm's credit.
pub struct CreditCounter {
    node: Node,
    /// The table at the last comparison, and what was due then.
    settled: Mutex<(Credit, Option<Due>)>,
    /// What was due before the node stopped, or was cut off. Others have shared out what the count has gained since.
    due_before_absence: Mutex<Option<Due>>,
    withheld: Mutex<Withheld>,
    /// It passes only if the node has been stopped or cut off for long, and must catch up.
    current_until: Mutex<Option<Instant>>,
    has_been_online: AtomicBool,
}

impl CreditCounter {
    pub fn new(node: Node) -> Arc<Self> {
        let (settled, due_before_absence, withheld, current_until, has_been_online) = Default::default();
        Arc::new(Self { node, settled, due_before_absence, withheld, current_until, has_been_online })
    }

    /// Without the banned.
    pub fn credit(&self) -> Credit {
        let Statement { mut credit, withheld, .. } = self.statement();
        credit.0.retain(|member, _| !withheld.contains_key(member));
        credit
    }

    fn statement(&self) -> Statement {
        let (net, withheld) = (self.node.net(), &mut *self.withheld.lock());
        let credit = self.with(&net.world().work_seen(), self.due());
        let is_banned = |&id: &PeerId| self.node.orders(|orders| orders.bans(id));
        withheld.retain(|member, ban| is_banned(ban) && credit.0.contains_key(member));
        for &member in credit.0.keys() {
            let ban = net.issuer_of(member).into_iter().chain([member]).find(is_banned);
            withheld.extend(ban.map(|ban| (member, ban)));
        }
        Statement { credit, withheld: withheld.clone(), is_current: self.is_current() }
    }

    fn is_current(&self) -> bool {
        self.current_until.lock().is_some_and(|until| self.node.net().world().now() < until)
    }

    fn count(&self) -> Option<Count> {
        Some(Count { rollback: self.node.client().rollback().0, tokens: self.node.counted_tokens()? })
    }

    /// It begins anew from the table after a rollback. Without a count, it stays as it was.
    fn due(&self) -> Option<Due> {
        let (count, (table, before)) = (self.count(), &*self.settled.lock());
        let Some(count) = count else { return *before };
        let grown = |before: Option<Due>| {
            let before = before.filter(|before| before.count.rollback == count.rollback)?;
            let tokens = count.tokens.saturating_sub(before.count.tokens);
            let growth = [tokens, tokens.saturating_mul(self.node.run().model.visits_per_token() as u64)];
            Some([0, 1].map(|work| before.amounts[work].saturating_add(growth[work])))
        };
        let amounts = grown(*before).unwrap_or_else(|| {
            let least = grown(*self.due_before_absence.lock()).unwrap_or_default();
            WORKS.map(|work| table.sum(work).max(least[work as usize]))
        });
        Some(Due { count, amounts })
    }

    /// The table, with what has become `due` since the last comparison, unless others' tables have brought that already.
    fn with(&self, seen: &WorkSeen, due: Option<Due>) -> Credit {
        let (mut table, before) = self.settled.lock().clone();
        if let Some((due, before)) =
            due.zip(before).filter(|(due, before)| due.count.rollback == before.count.rollback)
        {
            for work in WORKS {
                let given = table.sum(work).max(before.amounts[work as usize]);
                table.share_out(work, due.amounts[work as usize].saturating_sub(given), &seen[work as usize]);
            }
        }
        table.0.entry(self.node.net().id()).or_default().name = self.node.profile().name;
        table
    }

    /// A node that `founds` its run has nothing to catch up on. No member counts any other's vote until it has.
    pub async fn run(self: Arc<Self>, founds: bool) {
        let (net, world) = (self.node.net(), self.node.net().world());
        self.settled.lock().0 = FILE.read(world).await.map(|(_, table)| table).unwrap_or_default();
        *self.due_before_absence.lock() = DUE_FILE.read(world).await;
        let stored_withheld = WITHHELD_FILE.read(world).await.unwrap_or_default();
        *self.withheld.lock() = stored_withheld.clone();
        let counter = Arc::downgrade(&self);
        net.serve::<PullCredit, _, _>(move |_, PullCredit| {
            std::future::ready(counter.upgrade().map(|counter| counter.statement()).unwrap_or_default())
        });
        join(self.keep_counting(founds), self.keep_storing_bans(stored_withheld)).await;
    }

    /// Comparisons can be half an hour apart, and the node may stop before the next.
    async fn keep_storing_bans(&self, mut stored: Withheld) {
        let (world, mut stored_for) = (self.node.net().world(), None);
        loop {
            let orders = Some(self.node.orders(|orders| orders.digest()));
            let withheld =
                if orders == stored_for { self.withheld.lock().clone() } else { self.statement().withheld };
            stored_for = orders;
            if withheld != stored && WITHHELD_FILE.write(world, &withheld).await.is_ok() {
                stored = withheld;
            }
            world.sleep(RETRY_AFTER).await;
        }
    }

    async fn keep_counting(&self, founds: bool) {
        let (net, world) = (self.node.net(), self.node.net().world());
        if !founds {
            self.catch_up().await;
        }
        world.take_work_seen();

        let mut stored = Credit::default();
        loop {
            self.wait_to_compare().await;
            if !self.is_current() {
                let due = self.settled.lock().1.take();
                due.inspect(|&due| *self.due_before_absence.lock() = Some(due));
                self.catch_up().await;
                world.take_work_seen();
                continue;
            }
            let table = self.compare().await;
            if table != stored && FILE.write(world, &(net.id(), table.clone())).await.is_ok() {
                stored = table;
                let due = self.settled.lock().1;
                if let Some(due) = due {
                    DUE_FILE.write_or_warn(world, &due).await;
                }
            }
        }
    }

    async fn catch_up(&self) {
        let (net, began) = (self.node.net(), self.node.net().world().now());
        let mut from_disks = BTreeMap::new();
        while net.online_since().is_none_or(|since| net.world().since(began.max(since)) < CATCH_UP_PATIENCE) {
            let (current, old): (Vec<_>, Vec<_>) =
                pull(net, &self.node.dht().peers()).await.into_iter().partition(|(_, said)| said.is_current);
            if !current.is_empty() {
                let agreed = Credit::agreed_by(&self.votes(current));
                self.settled.lock().0.raise_to(agreed);
                break;
            }
            from_disks.extend(old.into_iter().take(DISKS_HEARD.saturating_sub(from_disks.len())));
            net.world().sleep(RETRY_AFTER).await;
        }
        // Most of those who have restarted together may have been away for long, and their old tables would win a vote.
        let table = &mut self.settled.lock().0;
        let others = from_disks.into_iter().map(|(voter, said)| (voter, said.credit));

        table.raise_to(Credit::latest_of(&Vec::from_iter(others.chain([(net.id(), table.clone())]))));
    }

    /// It also learns whose issuers are banned, since this node may never have met those members.
    fn votes(&self, mut statements: Vec<(PeerId, Statement)>) -> Vec<Vote> {
        statements.retain(|(_, said)| said.is_current);
        self.withheld.lock().extend(statement::withheld_by_most(&statements));
        statements.into_iter().map(|(voter, said)| (voter, said.credit)).collect()
    }

    /// A node that has just joined learns the swarm's count only after some seconds, and counts from then.
    async fn wait_to_compare(&self) {
        let world = self.node.net().world();
        let accounts = self.settled.lock().0.0.len() as u32;
        let due = world.now() + GAP_MIN.max(GAP_PER_ACCOUNT * accounts);
        let is_online = self.node.net().online_since().is_some();
        if !self.has_been_online.fetch_or(is_online, Ordering::Relaxed) || is_online {
            *self.current_until.lock() = Some(due + AWAY_AFTER);
        }
        while world.now() < due && self.settled.lock().1.is_none() {
            let due = self.due();
            self.settled.lock().1 = due;
            world.sleep(RETRY_AFTER).await;
        }
        world.sleep_until(due).await;
    }

    async fn compare(&self) -> Credit {
        let net = self.node.net();
        let (seen, due) = (net.world().take_work_seen(), self.due());
        let own = (net.id(), self.with(&seen, due));
        *self.settled.lock() = (own.1.clone(), due);
        let due = due.map_or([0; 2], |due| due.amounts);

        // Only hosts see who trains, and only trainers see who hosts.
        let [trainers, hosts] =
            seen.map(|seen| Vec::from_iter(seen.into_keys().filter(|&member| member != net.id())));
        let votes_of = async |members: &[PeerId]| self.votes(pull(net, members).await);
        let [any_trainers, any_hosts] = [&trainers, &hosts]
            .map(|seen| if seen.len() < WORKERS_SEEN_MIN { self.node.dht().peers() } else { seen.clone() });
        let votes: [Vec<Vote>; 2] = join(votes_of(&any_hosts), votes_of(&any_trainers)).await.into();
        let mut table = own.1.clone();
        for (work, votes) in WORKS.into_iter().zip(&votes) {
            table.settle(work, due[work as usize], &Vec::from_iter(votes.iter().chain([&own])));
            table.take_names(votes);
        }
        // Most of those peers then saw no hosting. The few who did can take no credit away, but may place what is left.
        if trainers.len() < WORKERS_SEEN_MIN {
            let mut witnesses = votes_of(&trainers).await;
            witnesses.extend((!hosts.is_empty()).then_some(own));
            table.place(Work::Hosting, due[Work::Hosting as usize], &Credit::agreed_by(&witnesses));
        }
        let table = table.trimmed();
        self.settled.lock().0 = table.clone();
        table
    }
}

/// The tables of those who answer, of a few chosen at random.
async fn pull(net: &Net, members: &[PeerId]) -> Vec<(PeerId, Statement)> {
    let deadline = net.world().now() + PULL_TIMEOUT;
    let ask = |&member| async move { Some((member, net.call(member, &PullCredit, deadline).await.ok()?)) };
    let asked = Vec::from_iter(members.choose_multiple(&mut net.world().rng(), PEERS_ASKED));
    join_all(asked.into_iter().map(ask)).await.into_iter().flatten().collect()
}

impl Guest {
    /// What a few members agree on. It is empty if none answers.
    pub async fn credit(&self) -> Credit {
        statement::summed_up(pull(&self.net, &self.dht.peers()).await)
    }
}

impl Credit {
    /// What the disks of stopped nodes say.
    pub async fn stored(disks: &[Arc<dyn Disk>]) -> Self {
        let mut statements = Vec::new();
        for disk in disks {
            // `load` would rename a file that it can't read, and these folders are not ours.
            let read = async |name| disk.read(name).await.ok().flatten().unwrap_or_default();
            let Ok((voter, credit)) = FILE.format.decode(&read(FILE.name).await) else { continue };
            let withheld = WITHHELD_FILE.format.decode(&read(WITHHELD_FILE.name).await).unwrap_or_default();
            statements.push((voter, Statement { credit, withheld, is_current: false }));
        }
        statement::summed_up(statements)
    }
}

#[test]
fn golden() {
    hivemesh_testbed::golden::file(&FILE.format);
    hivemesh_testbed::golden::file(&DUE_FILE.format);
    hivemesh_testbed::golden::file(&WITHHELD_FILE.format);
    hivemesh_testbed::golden::call::<PullCredit>();
}
