//! A follower's remedy for a leader that lets a snapshot's copies dwindle: it makes one itself.
//!
//! An honest leader may need hours for a repair, and each election begins its count again. So none is deposed for this. If
//! the follower was wrong, that has cost a copy.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use hivemesh_ids::PeerId;
use rand::seq::IteratorRandom as _;

use super::Replica;
use crate::Retention;
use crate::limits::{CALL_TIME, COPIES_MIN, MEMBERS_MAX};
use crate::snapshots::{Item, SNAPSHOT_COPIES};
use crate::wire::{AskHeld, AskRecorded};

/// The pause between two calls of [`Replica::find_unrepaired`].
pub const COPIES_COUNTED_EVERY: Duration = Duration::from_secs(60);
/// Two minutes' worth, where an honest leader needs a few seconds and a fetch.
const COUNTS_MIN: u32 = 3;
/// How many checkpoints are counted at once while some are short. Otherwise it is one.
const SAMPLE_MAX: usize = 8;
/// How many other members are asked, if the leader names too few that have a checkpoint.
const MEMBERS_SEARCHED: usize = 16;

/// A checkpoint that had too few copies at so many counts in a row, and who had those.
#[derive(Default)]
pub struct Shortage {
    counts: u32,
    holders: BTreeSet<PeerId>,
}

impl Replica {
    /// Counts the copies of some checkpoints that this node doesn't hold, first those that were `short` the last time.
    /// Returns those that it should copy, each with its holders.
    pub async fn find_unrepaired(
        &self,
        short: &mut BTreeMap<Item, Shortage>,
        own: &BTreeSet<Item>,
        retention: &Retention,
    ) -> Option<Vec<(Item, Vec<PeerId>)>> {
        let mut before = std::mem::take(short);
        let (leader, sample, members) = self.sample_copies(&before, own, retention)?;
        let named = self.ask_for_holders(leader, sample.iter()).await;
        let mut asked = named.clone();
        for (item, peers) in &mut asked {
            peers.extend(before.get(item).into_iter().flat_map(|shortage| &shortage.holders));
        }
        let mut answers = self.ask_who_holds(asked).await;
        let found = |item| answers.iter().filter(|&(&(held, _), &has)| held == item && has).count();
        // A lone holder may be the leader, which needn't send what it has.
        let hidden =
            sample.iter().filter(|&&item| found(item) < 2).map(|&item| (item, members.clone())).collect();
        answers.extend(self.ask_who_holds(hidden).await);

        let mut overdue = Vec::new();
        for item in sample {
            let holding = answers.iter().filter(|&(&(held, _), &has)| held == item && has);
            let holders = BTreeSet::from_iter(holding.map(|(&(_, peer), _)| peer));
            // It may be only this node that can't reach them.
            let silent = named[&item].iter().filter(|&&peer| !answers.contains_key(&(item, peer))).count();
            if holders.is_empty()
                || (holders.len() >= COPIES_MIN && holders.len() + silent >= SNAPSHOT_COPIES)
            {
                continue;
            }
            let counts = before.remove(&item).unwrap_or_default().counts.saturating_add(1);
            overdue.extend((counts >= COUNTS_MIN).then(|| (item, holders.iter().copied().collect())));
            short.insert(item, Shortage { counts, holders });
        }
        Some(overdue)
    }

    /// The leader, the checkpoints to count, and some members to ask if it hides their holders.
    fn sample_copies(
        &self,
        short: &BTreeMap<Item, Shortage>,
        own: &BTreeSet<Item>,
        retention: &Retention,
    ) -> Option<(PeerId, BTreeSet<Item>, BTreeSet<PeerId>)> {
        let state = self.state.lock();
        let (leader, (configuration, council_state)) = (self.followed(&state)?, state.raft.state()?);
        let (records, catalog) = (&council_state.records, &council_state.catalog);
        // One with holes may have to leave its room to the organiser's.
        let kept = catalog
            .entries()
            .filter(|one| retention.is_ordered(one.header.id) || one.parts() >= records.len());
        let lacked = kept.flat_map(|manifest| manifest.items()).filter(|item| !own.contains(item));
        let (mut items, others): (Vec<_>, Vec<_>) = lacked.partition(|item| short.contains_key(item));
        if items.is_empty() && others.is_empty() {
            return None;
        }
        let (wanted, mut rng) =
            (if short.is_empty() { 1 } else { SAMPLE_MAX - items.len() }, self.world().rng());
        items.extend(others.into_iter().choose_multiple(&mut rng, wanted));
        let sample = items.into_iter().collect();
        let holders = records.values().flat_map(|record| &record.saved).flat_map(|saved| &saved.holders);
        let members =
            BTreeSet::from_iter(holders.copied().chain(configuration.voters().map(|(_, peer)| peer)));
        Some((
            leader,
            sample,
            members.into_iter().choose_multiple(&mut rng, MEMBERS_SEARCHED).into_iter().collect(),
        ))
    }

    /// Whom the leader names for each, which is nobody if it doesn't answer.
    async fn ask_for_holders(
        &self,
        leader: PeerId,
        items: impl Iterator<Item = &Item> + Clone,
    ) -> BTreeMap<Item, BTreeSet<PeerId>> {
        let parts = items.clone().map(|item| item.part).collect();
        let question = AskRecorded { council: self.council, generation: self.generation, parts };
        let recorded =
            self.directory.call(leader, &question, CALL_TIME).await.ok().flatten().unwrap_or_default();
        recorded
            .contacts
            .into_iter()
            .take(MEMBERS_MAX)
            .for_each(|contact| _ = self.directory.net.learn(contact));
        let named = |item: &Item| {
            let holders = recorded.items.get(item).into_iter().flatten();
            (*item, holders.take(SNAPSHOT_COPIES).copied().collect())
        };
        items.map(named).collect()
    }

    /// For each member that answers, whether it has the checkpoint.
    async fn ask_who_holds(&self, asked: BTreeMap<Item, BTreeSet<PeerId>>) -> BTreeMap<(Item, PeerId), bool> {
        let mut questions = BTreeMap::<PeerId, AskHeld>::new();
        for (item, peers) in asked {
            peers.into_iter().for_each(|peer| _ = questions.entry(peer).or_default().items.insert(item));
        }
        let ask = async |(peer, question): (PeerId, AskHeld)| {
            let held = self.directory.call(peer, &question, CALL_TIME).await.ok()?.holdings.items;
            let answer = move |item| ((item, peer), held.contains(&item));
            self.is_member(peer).then(|| Vec::from_iter(question.items.into_iter().map(answer)))
        };
        join_all(questions.into_iter().map(ask)).await.into_iter().flatten().flatten().collect()
    }
}
