//! A census may hear from both halves of a council that had split, and whose members have not all seen the merge.
//!
//! Its leader then makes that merge for them, by the same rule and on the same witnesses (`fork.rs` in the `trust` crate).
//! So no liar can have a save disowned here that it could not have had disowned before the order.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use futures::future::join_all;
use hivemesh_ids::{PeerId, Version};
use hivemesh_trust::{Chain, Rivalry, SIGNERS, TrustStore};

use super::Replica;
use crate::limits::{REPLICAS_MAX, SLOW_CALL_TIME};
use crate::membership::{follows_a_leap, is_from_before_a_split};
use crate::wire::{AskFormerChain, DiskInventory, FormerChain};

/// Of the histories that most members name. Besides two halves, there may be a liar's and an outdated member's.
const HISTORIES_COMPARED: usize = 4;
const FOLLOWERS_ASKED: usize = 4;

type Followers = Vec<(PeerId, FormerChain)>;

impl Replica {
    /// Changes the answers of a second council's members to what they would be if those had given way.
    pub(super) async fn merge_former_councils(&self, answers: &mut [(PeerId, DiskInventory)]) {
        let mut halves = BTreeMap::<_, Followers>::new();
        for (member, inventory) in answers.iter() {
            if let (Some(history), Some(former)) = (inventory.followed[1], inventory.former) {
                halves.entry(history).or_default().push((*member, former));
            }
        }
        if halves.len() < 2 {
            return;
        }
        let mut halves = Vec::from_iter(halves);
        halves.sort_by_key(|(_, followers)| Reverse(followers.len()));
        halves.truncate(HISTORIES_COMPARED);
        let chains = join_all(halves.iter().map(|(history, all)| self.former_chain(*history, all))).await;
        let halves = halves.iter().zip(&chains).filter_map(|((_, all), chain)| Some((chain.as_ref()?, all)));
        for second in halves.clone() {
            let Some((first, _)) = halves.clone().find(|&first| self.would_give_way(second, first)) else {
                continue;
            };
            tracing::warn!(council = self.council, "this census passes over a second council's copies");
            for (_, inventory) in answers.iter_mut().filter(|(_, one)| one.followed[1] == second.0.history())
            {
                let (skips, shared) =
                    (std::mem::take(&mut inventory.skips), second.0.last_shared_with(first));
                inventory.disown(|version: Version| {
                    version.generation == first.scope.generation
                        && follows_a_leap(&version)
                        && !is_from_before_a_split(&skips, shared, version)
                });
                inventory.joined = [None, first.history()];
            }
        }
    }

    /// The newest that its followers show, since an old one makes a council seem young.
    async fn former_chain(&self, history: (u32, u64), followers: &Followers) -> Option<Chain> {
        let (question, mut followers) = (AskFormerChain { council: self.council }, followers.clone());
        followers.sort_by_key(|(_, former)| Reverse(former.number));
        let ask = |&(member, _): &(PeerId, _)| self.directory.call(member, &question, SLOW_CALL_TIME);
        let shown = join_all(followers.iter().take(FOLLOWERS_ASKED).map(ask)).await;
        let genuine = (shown.into_iter().flatten().flatten())
            .filter_map(|chain| TrustStore::new(self.directory.organiser.clone()).learn(&chain))
            .filter(|chain| chain.scope.council == self.council && chain.history() == Some(history));
        // Whoever once signed alone can make up a chain with the same history, so two must show the same beginning.
        let genuine = Vec::from_iter(genuine);
        let is_borne_out = |chain: &&Chain| {
            genuine.iter().filter(|other| other.began_as(chain)).count() >= SIGNERS.min(followers.len())
        };
        // If those who know a newer one don't show it, the old one is not judged in its place.
        let claimed = followers.get(SIGNERS - 1).map_or(0, |(_, former)| former.number);
        let newest = genuine.iter().filter(is_borne_out).max_by_key(|chain| chain.signers().number);
        newest.filter(|chain| chain.signers().number >= claimed).cloned()
    }

    fn would_give_way(
        &self,
        (own, followers): (&Chain, &Followers),
        (rival, witnesses): (&Chain, &Followers),
    ) -> bool {
        let mut trust = TrustStore::new(self.directory.organiser.clone());
        if !own.gives_way_to(rival) || 2 * witnesses.len() <= followers.len() || trust.learn(own).is_none() {
            return false;
        }
        let dates = |members: &Followers| {
            let mut dates =
                Vec::from_iter(members.iter().filter_map(|&(peer, one)| Some((one.since_s?, peer))));
            dates.sort_unstable();
            dates
        };
        // The date that a chain bears may be far too late, so its followers' own dates count too.
        let followed_s = dates(followers).get(SIGNERS - 1).map_or(u64::MAX, |&(since_s, _)| since_s);
        let earlier = dates(witnesses).into_iter().filter(|&(since_s, _)| since_s <= followed_s);
        earlier.take(REPLICAS_MAX).any(|(since_s, witness)| {
            trust.hear_rival(rival, witness, Some(since_s)) == Some(Rivalry::GaveWay)
        })
    }
}
