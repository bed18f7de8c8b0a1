//! This node as a holder of snapshots. It keeps what its leaders ask it to, and drops what has expired or is spare, but
//! does neither on one member's word.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use futures::{FutureExt, StreamExt};
use hivemesh_ids::{PartId, PeerId};

use super::CopyHolder;
use crate::checkpoint::{Checkpoint, Copies, hashing};
use crate::directory::calendar::{own_date_s, recent_date_s};
use crate::directory::contents::REPLICAS_ASKED_MAX;
use crate::limits::{
    AUDIT_EVERY, BUNDLE_PARTS_MAX, CHECKPOINT_SLACK_BYTES, HOLDERS_MAX, MEMBERS_MAX, SAVE_BATCH_BYTES_MAX,
    SAVE_BATCH_PARTS_MAX, SCRUB_AFTER, SCRUB_BYTES_PER_S, TICK,
};
use crate::snapshots::{Item, MANIFESTS_PER_CALL, Sealed};
use crate::wire::{CheckItems, Holdings, Keep, Kept, Standing};

/// A new leader may ask for a later save than the last one did, before either is entered.
const UNENTERED_MAX: usize = 2;
/// The council takes a few seconds to let a snapshot go, so a holder that has just found it expired soon asks again.
const EXPIRY_RETRY: Duration = Duration::from_secs(4);

impl CopyHolder {
    /// Answers once every item that could be had is synced. `None` while an earlier call is still being worked on.
    pub async fn keep_snapshot_items(&self, from: PeerId, request: Keep) -> Option<Kept> {
        let Keep { council, mut items, manifests, wanted, mut surplus, contacts, known } = request;
        let context = &self.context;
        let lock = self.snapshot_copying.get(usize::from(council));
        let _copying = lock.filter(|_| context.directory.leader(council) == Some(from))?.try_lock().ok()?;
        contacts.into_iter().take(MEMBERS_MAX).for_each(|contact| _ = context.directory.net.learn(contact));
        let is_the_councils =
            |part: PartId| part.0 < context.layout.parts && context.layout.council_of(part) == council;
        for list in [&mut items, &mut surplus] {
            // One call is for one checkpoint of a part, in each snapshot.
            let mut seen = BTreeSet::new();
            list.retain(|(item, _)| is_the_councils(item.part) && seen.insert((item.id, item.part)));
            list.truncate(SAVE_BATCH_PARTS_MAX);
        }
        self.keep_manifests(council, manifests).await;
        if !surplus.is_empty() {
            self.drop_surplus(council, surplus).await;
        }
        let asked = items.iter().map(|&(item, _)| item).collect();
        let standings = self.standings(council, from, asked).map(Arc::new).shared();
        let keep = |(item, sources)| self.keep_item(item, sources, standings.clone());
        let jobs: Vec<_> = items.into_iter().map(keep).collect();
        let at_once = (SAVE_BATCH_BYTES_MAX / self.largest_bytes().max(1)).clamp(1, BUNDLE_PARTS_MAX);
        futures::stream::iter(jobs).buffer_unordered(at_once).count().await;
        let shown = wanted.into_iter().take(MANIFESTS_PER_CALL).map(|key| self.snapshots.fetch_manifest(key));
        let manifests = join_all(shown).await.into_iter().flatten().collect();
        let holdings = self.snapshots.holdings(|item| is_the_councils(item.part));
        let excess = self.snapshots.excess().into_iter().filter(|item| is_the_councils(item.part));
        Some(Kept {
            has_room: self.has_room_for_snapshot(council),
            excess: excess.take(SAVE_BATCH_PARTS_MAX).collect(),
            holdings: Some(holdings).filter(|holdings| Some(holdings.hash()) != known),
            manifests,
        })
    }

    /// A copy for one of these snapshots that no manifest lists is left from its taking, and goes.
    async fn keep_manifests(&self, council: u16, mut sent: Vec<Sealed>) {
        let context = &self.context;
        sent.truncate(MANIFESTS_PER_CALL);
        let is_sealed = |one: &Sealed| context.directory.is_sealed(council, &one.manifest, &one.seal);
        if sent.is_empty() || !sent.iter().all(is_sealed) {
            return;
        }
        let mut left_over = self.snapshots.unlisted();
        left_over.retain(|item| {
            context.layout.council_of(item.part) == council
                && sent.iter().any(|one| one.manifest.header.id == item.id)
                && !sent.iter().any(|one| one.manifest.lists(item))
        });
        self.snapshots.remove(|item| left_over.contains(item)).await;
        for sealed in sent {
            self.snapshots.put_manifest(sealed).await;
        }
    }

    fn largest_bytes(&self) -> usize {
        let (expert_bytes, shard_bytes) = self.context.config.checkpoint_bytes;
        expert_bytes.max(shard_bytes)
    }

    /// The room that is kept for the manifests that have yet to come for the copies here, and for that of `item`.
    fn awaited_bytes(&self, council: u16, item: Option<Item>) -> u64 {
        let layout = self.context.layout;
        let share = |item: Item| (item.id, layout.council_of(item.part));
        let mut awaited: BTreeSet<_> = self.snapshots.unlisted().into_iter().map(share).collect();
        let has_manifest =
            |item: &Item| !self.snapshots.holdings(|&held| share(held) == share(*item)).manifests.is_empty();
        awaited.extend(item.filter(|item| !has_manifest(item)).map(share));
        let each = self.context.directory.sealed_bytes(council, layout.parts_of(council).count());
        ((awaited.len() + usize::from(item.is_none())) * each) as u64
    }

    /// Whether any one more copy would fit, with its manifest.
    pub fn has_room_for_snapshot(&self, council: u16) -> bool {
        let bytes = (self.largest_bytes() + CHECKPOINT_SLACK_BYTES) as u64;
        self.context.store.has_room_for_snapshot(bytes + self.awaited_bytes(council, None))
    }

    pub fn snapshot_holdings(&self, items: &BTreeSet<Item>) -> Holdings {
        self.snapshots.holdings(|item| items.contains(item))
    }

    /// What a replica other than the leader's says of the items.
    async fn standings(&self, council: u16, leader: PeerId, items: Vec<Item>) -> BTreeMap<Item, Standing> {
        let directory = &self.context.directory;
        let mut replicas = match leader == self.context.id() || directory.signs_alone(council, leader) {
            true => vec![leader],
            false => directory.signers(council, &[leader]),
        };
        replicas.truncate(if items.is_empty() { 0 } else { REPLICAS_ASKED_MAX });
        let question = CheckItems { council, generation: directory.generation(council), items };
        let knows_any = |standings: &Vec<Standing>| standings.iter().any(|&one| one != Standing::Unknown);
        let standings = directory.ask_any(replicas, 1, &question, |_, reply| reply.filter(knows_any)).await;
        question.items.into_iter().zip(standings.unwrap_or_default()).collect()
    }

    /// Takes the checkpoint from this node's own disk if it is there, and otherwise from one of the `holders`.
    async fn keep_item(
        &self,
        item: Item,
        mut holders: Vec<PeerId>,
        standings: impl Future<Output = Arc<BTreeMap<Item, Standing>>>,
    ) {
        let Item { id, part, label } = item;
        // The copy is read at once, since it may be dropped for a later save while the replica is asked.
        let (own, standings) = join(self.read_copy(part, label.digest), standings).await;
        let rivals = || self.snapshots.holdings(|held| (held.id, held.part) == (id, part)).items.len();
        match standings.get(&item) {
            Some(Standing::Entered) => {}
            Some(Standing::Wanted) if rivals() < UNENTERED_MAX => {}
            _ => return,
        }
        holders.truncate(2 * HOLDERS_MAX);
        let checkpoint = match own {
            Some(bytes) => {
                let checkpoint = Checkpoint { part, label, bytes };
                hashing(self.world(), checkpoint.bytes.len(), || checkpoint.is_intact().then_some(checkpoint))
                    .await
            }
            None => {
                let bytes_max = self.context.config.checkpoint_bytes_of(part);
                self.context.retriever.retrieve(part, &Copies { label, holders }, bytes_max).await.ok()
            }
        };
        if let Some(checkpoint) = checkpoint {
            let spare_bytes = self.awaited_bytes(self.context.layout.council_of(part), Some(item));
            self.snapshots.put(id, checkpoint, spare_bytes).await;
        }
    }

    /// Copies a checkpoint that this node's own replica has as entered.
    pub async fn keep_entered(&self, item: Item, holders: Vec<PeerId>) {
        let standings = std::future::ready(Arc::new([(item, Standing::Entered)].into()));
        self.keep_item(item, holders, standings).await;
    }

    /// A snapshot goes once this node's calendar and the swarm's say that its time is up, and its council has let it go.
    /// So neither a wrong clock here nor any number of lying peers can bring that forward.
    pub async fn keep_expiring_snapshots(self: Arc<Self>) {
        let (context, mut pause) = (&self.context, AUDIT_EVERY);
        let has_expired =
            |id, now_s| context.config.retention.expiry_s(id) <= now_s && !context.orders.lock().needs(id);
        loop {
            self.world().sleep(pause).await;
            self.snapshots.remove_idle_manifests().await;
            let own_s = own_date_s(self.world());
            let expired = || self.snapshots.items().into_iter().filter(|item| has_expired(item.id, own_s));
            let councils: BTreeSet<u16> =
                expired().map(|item| context.layout.council_of(item.part)).collect();
            for council in councils {
                let Some(contents) = context.directory.ask_contents(council).await else { continue };
                let may_go = |item: &Item| {
                    context.layout.council_of(item.part) == council
                        && contents.iter().all(|one| one.is_done_with(item.id))
                };
                if expired().any(|item| may_go(&item))
                    && let Some(swarm_s) = recent_date_s(&context.directory).await
                {
                    self.snapshots
                        .remove(|item| may_go(item) && has_expired(item.id, own_s.min(swarm_s)))
                        .await;
                }
            }
            let is_recent = |item: Item| !has_expired(item.id, own_s.saturating_sub(AUDIT_EVERY.as_secs()));
            pause = if expired().any(is_recent) { EXPIRY_RETRY } else { AUDIT_EVERY };
        }
    }

    /// Reads the files one after another, slowly, and rests after each pass over all of them.
    pub async fn keep_scrubbing_snapshots(self: Arc<Self>) {
        let (mut last, mut pause) = (String::new(), SCRUB_AFTER);
        loop {
            self.world().sleep(pause).await;
            let Some((name, bytes)) = self.snapshots.scrub_after(&last).await else { continue };
            let rest = if name <= last { SCRUB_AFTER } else { TICK };
            (last, pause) = (name, Duration::from_secs_f64(bytes as f64 / SCRUB_BYTES_PER_S).max(rest));
        }
    }
}
