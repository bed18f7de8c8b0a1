//! What any replica says about snapshots to those who won't take the leader's word alone: holders and readers. And its
//! signature on a manifest, or on a change of the catalog, without which the state machine makes none.
//!
//! A follower can't check such a change when it appends it, because what is true of a date or of a member's disk today
//! is false when the next follower catches up. A signature stays valid.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{join, join_all, join3};
use hivemesh_ids::PeerId;
use hivemesh_trust::Statement;

use super::Replica;
use super::snapshots::ELSEWHERE_ASKED_EVERY;
use crate::directory::calendar::{date_s_within, recent_date_s};
use crate::limits::{MEMBERS_MAX, SAVE_BATCH_PARTS_MAX};
use crate::receipt::Voucher;
use crate::snapshot_planner::Rules;
use crate::snapshots::{CHANGES_MAX, Change, DATE_SLACK_S, Elsewhere, Item, ManifestId, statement};
use crate::state_machine::CouncilState;
use crate::wire::{AskHeld, CheckListing, Contents, Opinion, Proposal, Second, Seconded, Standing};
use crate::{Archive, Retention, SnapshotOrders};

/// It leaves time to answer the leader's call.
const WITNESS_AWAITED: Duration = Duration::from_secs(3);
/// A date that differs from the leader's is read again, but no more often than this.
const DATE_DOUBTED_EVERY: Duration = Duration::from_secs(5);

impl Replica {
    /// Signs those of the leader's proposals that this replica finds right.
    pub async fn second(
        &self,
        leader: PeerId,
        Second { now_s, proposals, contacts, .. }: Second,
        (retention, orders): (&Retention, SnapshotOrders),
    ) -> Option<Seconded> {
        let is_leader = self.state.lock().leader.is_some_and(|(_, known)| known == leader);
        if !is_leader || proposals.len() > CHANGES_MAX {
            return None;
        }
        contacts.into_iter().take(MEMBERS_MAX).for_each(|contact| _ = self.directory.net.learn(contact));
        let is_alone = self.layout.councils() == 1;
        let needs_others = !is_alone && proposals.iter().any(|one| matches!(one.change, Change::Expire(_)));
        let elsewhere = async { if needs_others { self.recent_elsewhere().await } else { None } };
        let (is_the_date, holdings, elsewhere) =
            join3(self.is_the_date(now_s), self.ask_witnesses(&proposals), elsewhere).await;
        is_the_date.then_some(())?;
        let is_sealed = |Proposal { change, seal, .. }: &Proposal| match (change, seal) {
            (Change::Inherit(manifest), Some(seal)) => self.directory.is_sealed(self.council, manifest, seal),
            _ => false,
        };
        // Checking one takes a whole chain, and an honest leader proposes one at a time.
        let sealed =
            proposals.iter().position(|one| one.seal.is_some()).filter(|&at| is_sealed(&proposals[at]));
        let state = self.state.lock();
        let (_, council_state) = state.raft.state()?;
        let rules = Rules { council_state, retention, orders, now_s };
        let is_right = |place: &usize| {
            let Proposal { change, witness, .. } = &proposals[*place];
            match change {
                Change::Tick => true,
                _ if rules.needs_dating() => false,
                Change::Begin { header, ordered } => rules.may_begin(header, *ordered),
                // With one liar, either the leader or the witness is honest. An honest member holds only what was truly taken.
                Change::Enter(item) => witness.is_some_and(|peer| {
                    peer != leader
                        && holdings.get(&peer).is_some_and(|held| held.contains(item))
                        && rules.catalog().snapshots.get(&item.id).is_some_and(|entry| rules.is_taking(entry))
                }),
                Change::Close(key) => rules.finished().any(|finished| finished == *key),
                Change::Inherit(manifest) => sealed == Some(*place) && rules.may_inherit(manifest.key()),
                Change::Expire(id) => {
                    rules.is_over(*id, elsewhere.as_ref(), rules.is_last_one_short())
                        && !rules.is_newest_full(*id)
                        && (is_alone
                            || elsewhere.as_ref().is_some_and(|all| !rules.is_newest_full_with(*id, all)))
                }
                _ => false,
            }
        };
        let places: Vec<usize> = (0..proposals.len()).filter(is_right).collect();
        let changes: Vec<Change> = places.iter().map(|&place| proposals[place].change.clone()).collect();
        Some(Seconded {
            signature: self.endorse(Statement::Command(&statement(now_s, &changes))).signature,
            places: places.into_iter().map(|place| place as u16).collect(),
        })
    }

    /// `None` if the other councils take too long. They are still waited for, so that the leader's next call finds an answer.
    async fn recent_elsewhere(&self) -> Option<Elsewhere> {
        let world = self.world().clone();
        if let Ok(mut known) = self.elsewhere.clone().try_lock_owned()
            && known.as_ref().is_none_or(|&(_, said)| world.since(said) >= ELSEWHERE_ASKED_EVERY)
        {
            let archive = Archive::through(self.directory.clone(), self.layout.parts, self.layout.councils);
            let own = self.council;
            self.world().spawn(async move {
                *known = archive.snapshots_beyond(own).await.ok().map(|all| (all, world.now()));
            });
        }
        Some(self.world().within(WITNESS_AWAITED, self.elsewhere.lock()).await?.as_ref()?.0.clone())
    }

    /// Whether this replica's own reading of the swarm's date is about the same.
    async fn is_the_date(&self, leaders_s: u64) -> bool {
        let is_near = |own_s: u64| own_s.abs_diff(leaders_s) <= DATE_SLACK_S;
        recent_date_s(&self.directory).await.is_some_and(is_near)
            || date_s_within(&self.directory, DATE_DOUBTED_EVERY).await.is_some_and(is_near)
    }

    async fn ask_witnesses(&self, proposals: &[Proposal]) -> BTreeMap<PeerId, Vec<Item>> {
        let mut questions = BTreeMap::<PeerId, BTreeSet<Item>>::new();
        for proposal in proposals {
            if let (Change::Enter(item), Some(peer)) = (&proposal.change, proposal.witness) {
                questions.entry(peer).or_default().insert(*item);
            }
        }
        let ask = async |(peer, items)| {
            let held = self
                .directory
                .call(peer, &AskHeld { items, ..AskHeld::default() }, WITNESS_AWAITED)
                .await
                .ok()?;
            self.is_member(peer).then_some((peer, held.holdings.items))
        };
        join_all(questions.into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    /// This replica's half of a seal. The leader may have applied the closing a moment before it.
    pub async fn sign_manifest(&self, key: ManifestId) -> Option<Voucher> {
        let closed = |council_state: &CouncilState| {
            Some(council_state.catalog.find(key.id, Some(key.hash))?.receipt_entry())
        };
        let entry = self.wait_for(|_, council_state| closed(council_state)).await?;
        Some(Voucher::sign(&self.directory.net, vec![entry]))
    }

    /// How each item stands, for a holder that has been asked to keep it.
    pub async fn check_items(
        &self,
        items: Vec<Item>,
        (retention, orders): (&Retention, SnapshotOrders),
    ) -> Option<Vec<Standing>> {
        (items.len() <= SAVE_BATCH_PARTS_MAX).then_some(())?;
        let standings = parking_lot::Mutex::new(vec![None; items.len()]);
        // It looks before it waits for the date, since the saves move on meanwhile. `None` if this replica is behind.
        let standing = |council_state: &CouncilState, item: Item| {
            let manifest = council_state.catalog.snapshots.get(&item.id)?;
            let record = council_state.records.get(&item.part)?;
            let is_recent = [record.saved_digest(), record.previous].contains(&Some(item.label.digest));
            if council_state.catalog.lists(&item) {
                Some(Standing::Entered)
            } else if manifest.hash.is_some() || !manifest.lacks(item.part) {
                Some(Standing::Unknown)
            } else if is_recent {
                Some(Standing::Wanted)
            } else {
                (record.saved_version() > Some(item.label.version)).then_some(Standing::Unknown)
            }
        };
        let look = self.wait_for(|_, council_state| {
            let standings = &mut *standings.lock();
            for (known, &item) in standings.iter_mut().zip(&items) {
                *known = known.or_else(|| standing(council_state, item));
            }
            standings.iter().all(Option::is_some).then_some(())
        });
        let (_, now_s) = join(look, recent_date_s(&self.directory)).await;
        let state = self.state.lock();
        let (_, council_state) = state.raft.confirmed()?;
        let rules = now_s.map(|now_s| Rules { council_state, retention, orders, now_s });
        let in_time = |(standing, item): (Option<Standing>, &Item)| {
            let taken = rules.zip(council_state.catalog.snapshots.get(&item.id));
            let is_late = !council_state.catalog.lists(item)
                && !taken.is_some_and(|(rules, entry)| rules.is_taking(entry));
            standing.filter(|&one| !(one == Standing::Wanted && is_late)).unwrap_or(Standing::Unknown)
        };
        Some(standings.into_inner().into_iter().zip(&items).map(in_time).collect())
    }

    pub fn contents(&self) -> Option<Contents> {
        let state = self.state.lock();
        let CouncilState { catalog, records, .. } = state.raft.confirmed()?.1;
        let is_full = |id| catalog.entries_of(id).any(|entry| entry.parts() >= records.len());
        Some(Contents {
            is_full: catalog.snapshots.keys().map(|&id| (id, is_full(id))).collect(),
            ended: catalog.ended().collect(),
        })
    }

    /// Whether the leader has told a reader of the snapshots that there are, and of no more than is in them.
    pub async fn check_listing(&self, asked: CheckListing) -> Opinion {
        let CheckListing { since_s, summaries, locate, located, rolled_back, .. } = asked;
        self.opinion(|_, council_state| {
            let CouncilState { catalog, records, .. } = council_state;
            let manifest = locate.and_then(|key| catalog.find(key.id, Some(key.hash)));
            let is_in_it = |&(part, label): &_| {
                manifest.is_some_and(|one| !one.lacks(part) && one.labels.get(&part).copied() == label)
            };
            let has_gone_back = |&(number, _): &(u64, u32)| {
                let claimed = rolled_back.iter().filter(|one| one.0 >= number).map(|one| u64::from(one.1));
                let back = records.values().filter(|record| !record.salvaged && record.rollback >= number);
                number == 0 || claimed.sum::<u64>() <= back.count() as u64
            };
            Some(since_s) == catalog.since_s()
                && summaries.len() == catalog.entries().count()
                && summaries.iter().zip(catalog.entries()).all(|(summary, manifest)| {
                    (summary.id, summary.hash, summary.rate_scale.to_bits())
                        == (manifest.header.id, manifest.hash, manifest.header.rate_scale_bits)
                        && summary.stamps == manifest.header.stamps
                        && summary.parts as usize <= manifest.parts()
                })
                && located.iter().all(is_in_it)
                && rolled_back.len() <= records.len()
                && rolled_back.iter().all(has_gone_back)
        })
        .await
    }
}
