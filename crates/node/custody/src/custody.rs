//! The handle by which a node takes part in custody.

use std::sync::Arc;

use hivemesh_dht::Dht;
use hivemesh_ids::PeerId;
use hivemesh_net::Net;
use hivemesh_trust::FoundingKey;
use hivemesh_world::history::Event;

use crate::checkpoint_store::CheckpointStore;
use crate::context::Context;
use crate::directory::Directory;
use crate::limits::{CHECKPOINT_BYTES_MAX, COPIES_MIN, LEASE, MEMBER_TICK, MEMBERS_MAX};
use crate::member::{LeftBehind, Member};
use crate::membership::CouncilMembership;
use crate::other_councils::OtherCouncils;
use crate::snapshot_store::SnapshotStore;
use crate::wire::Notices;
use crate::{
    AbandonedCopy, CustodyConfig, CustodyStatus, Gathering, Outage, PartHost, RecoverError, SnapshotId,
    SnapshotOrders, Stamps, StartError,
};

/// Cheap to clone. It runs until the node ends.
#[derive(Clone)]
pub struct Custody(Arc<Member>);

impl Custody {
    /// Reads the disk and returns; finding the councils goes on in the background.
    pub async fn start(
        net: Net,
        dht: Dht,
        config: CustodyConfig,
        host: Arc<dyn PartHost>,
    ) -> Result<Self, StartError> {
        let checkpoint_bytes = config.checkpoint_bytes.0.max(config.checkpoint_bytes.1);
        if checkpoint_bytes > CHECKPOINT_BYTES_MAX {
            return Err(StartError::TooLarge(checkpoint_bytes));
        }
        if config.found.as_ref().is_some_and(|founding_key| {
            !founding_key.is_from(config.organiser) || founding_key.council().is_some()
        }) {
            return Err(StartError::NotOrganiser);
        }
        let store = Arc::new(
            CheckpointStore::open(net.world().clone(), checkpoint_bytes, config.disk_bytes_max).await?,
        );
        let snapshots = SnapshotStore::open(net.world().clone(), store.clone()).await?;
        let directory = Directory::new(net, dht.clone(), config.organiser);
        let member =
            Member::new(Context::new(config, directory, OtherCouncils::new(dht), store, host), snapshots);
        let Member { context, memberships, .. } = &*member;
        for membership in memberships.iter() {
            match membership.read_files().await {
                // A founder can't tell without them whether the run has been founded already.
                Err(error) if context.config.found.is_some() => return Err(error.into()),
                Err(error) => {
                    tracing::warn!(council = membership.council, %error, "can't read a council's files")
                }
                Ok(()) => {}
            }
        }
        // A founding that was cut short has left the logs of some councils, to which nobody has been added.
        let has_grown = |one: &Arc<CouncilMembership>| {
            one.replica().is_some_and(|replica| replica.has_grown() || replica.generation > 0)
        };
        let has_history = memberships.iter().any(has_grown)
            || memberships.iter().all(|one| one.has_replica())
            || context.store.usage().0 > context.imports().len();
        context.store.count_unreadable().await;
        if let Some(founding_key) = context.config.found.as_ref().filter(|_| !has_history) {
            match &context.config.import {
                Some(import) => context.import(&**import).await?,
                None if context.imports().is_empty() => {}
                None => return Err(StartError::OtherImport),
            }
            for membership in memberships.iter().filter(|one| !one.has_replica()) {
                membership.found(founding_key, &context.imports()).await;
            }
        }
        context.keep_founding_chain(memberships.iter().find_map(|one| one.first_chain())).await;
        member.run();
        member.world().spawn(member.clone().share_news_of_councils());
        Ok(Self(member))
    }

    /// Saves this node's parts and hands them over, with its copies and its replicas. It takes about a minute at most,
    /// unless it [is holding back](Self::is_holding_back). Going with something left behind is no worse than a crash, so long as the folder is kept.
    pub async fn hand_over(&self) -> LeftBehind {
        self.0.leave().await
    }

    /// The same. Returns whether nothing was left behind.
    pub async fn leave(&self) -> bool {
        self.hand_over().await == LeftBehind::default()
    }

    /// Whether steps wait to be saved until other nodes believe them, which may take many minutes.
    pub fn is_holding_back(&self) -> bool {
        self.0.owner.is_holding_back()
    }

    pub fn set_disk_limit(&self, bytes: Option<u64>) {
        self.0.context.store.set_limit(bytes);
    }

    /// Call it whenever they change, and only once the host has taken up their rate.
    pub fn set_orders(&self, orders: SnapshotOrders) {
        let Context { orders: standing, past_rates, .. } = &*self.0.context;
        let replaced = standing.lock().rate_scale;
        if replaced > orders.rate_scale {
            past_rates.lock().note_replaced(replaced, self.0.world().now());
        }
        *standing.lock() = orders;
    }

    /// The last rollback's order as it was signed, for the councils to keep. Call it before [`Self::set_orders`].
    pub fn set_signed_rollback(&self, signed: bytes::Bytes) {
        *self.0.context.signed_rollback.lock() = signed;
    }

    /// The orders of later rollbacks than this node has heard of, as its replicas keep them. They are not verified.
    pub fn unheard_rollbacks(&self) -> Vec<bytes::Bytes> {
        let heard = self.0.context.orders.lock().rollback_number();
        let kept = self.0.memberships.iter().filter_map(|membership| membership.replica()?.kept_order());
        kept.filter(|order| order.number > heard).map(|order| order.signed).collect()
    }

    /// The named suspects, surest first. As a leader, this node takes away their parts, copies and replicas, but from a
    /// quarter of the members at most.
    pub fn set_suspects(&self, suspects: Vec<PeerId>) {
        *self.0.suspects.lock() = suspects;
    }

    /// Any parts beyond that number are handed over, as soon as another node has room.
    pub fn set_parts_max(&self, parts: Option<u32>) {
        self.0.preferences.lock().parts_max = parts;
    }

    /// A node with a small cap on its traffic doesn't test its link.
    pub fn set_monthly_bytes(&self, bytes: Option<u64>) {
        self.0.preferences.lock().monthly_bytes = bytes;
    }

    /// The memory that parts may take. Any beyond it are handed over, or wait on disk if no other node has room.
    pub fn set_room(&self, bytes: Option<u64>) {
        self.0.preferences.lock().room_bytes = bytes;
    }

    /// The organiser's order: any council that this node leads stops gathering.
    pub fn order_start(&self) {
        self.0.preferences.lock().is_start_ordered = true;
    }

    pub fn gathering(&self) -> Option<Gathering> {
        self.0.gathering()
    }

    /// The newest generation of `council` that this node has heard of.
    pub fn generation(&self, council: u16) -> u32 {
        self.0.membership(council).map_or(0, |membership| membership.generation())
    }

    /// Whether the swarm has too few members with room on their disks to save anything, by the word of every leader
    /// that polls this node.
    pub fn lacks_holders(&self) -> bool {
        let own = usize::from(self.0.context.store.is_writable());
        let mut led = self.0.memberships.iter().filter(|membership| membership.is_led()).peekable();
        led.peek().is_some() && led.all(|membership| membership.partners().len() + own < COPIES_MIN)
    }

    /// Whether some members follow another leader of the council, and the two will never hear each other.
    pub fn is_split(&self, council: u16) -> bool {
        let directory = &self.0.context.directory;
        directory.rival(council).is_some()
            || directory.refused(council).is_some()
            || directory.is_contested(council)
    }

    /// The same, but the council's signers are asked first, since this node may never have met the other half.
    pub async fn finds_split(&self, council: u16) -> bool {
        if self.0.membership(council).is_some_and(|membership| membership.is_working()) {
            self.0.context.directory.join_refusal(council).await;
        }
        self.is_split(council)
    }

    /// Whether this node has restarted as a council's only voter, and waits for [`Self::confirm_alone`].
    pub fn awaits_confirmation(&self) -> bool {
        self.0.memberships.iter().any(|one| one.awaits_confirmation())
    }

    /// The organiser's word that this node's folder is no old copy. It then leads again.
    pub fn confirm_alone(&self) {
        self.0.memberships.iter().for_each(|one| one.confirm_alone());
    }

    /// Whether this node is a council's only voter, and needs no confirmation.
    pub fn may_lead_alone(&self) -> bool {
        self.0.memberships.iter().any(|one| one.may_lead_alone())
    }

    /// Restarts a council on this node, in a new generation, from its last confirmed state. The organiser stands in for its
    /// signers, but not for its witnesses, so no save is passed over.
    pub async fn recover(&self, founding_key: FoundingKey) -> Result<(), RecoverError> {
        let membership = self.membership_for(&founding_key).await?;
        membership.restart_by_order(&founding_key).await?;
        self.await_lead(membership).await
    }

    /// Founds a council anew on this node, without its log or its witnesses. Each part goes on from the newest copy on the members'
    /// disks, which may be older than its last save. The others learn of it by themselves, and abandon the old council.
    pub async fn give_up_council(&self, founding_key: FoundingKey) -> Result<(), RecoverError> {
        let membership = self.membership_for(&founding_key).await?;
        for part in self.0.context.layout.parts_of(membership.council) {
            self.0.world().record(Event::Order { kind: "give_up", part: Some(part) });
        }
        membership.found(&founding_key, &self.0.context.imports()).await;
        self.await_lead(membership).await
    }

    /// The council that the key is for, if it is the organiser's and names a new generation.
    async fn membership_for(
        &self,
        founding_key: &FoundingKey,
    ) -> Result<&Arc<CouncilMembership>, RecoverError> {
        let Context { directory, layout, .. } = &*self.0.context;
        if !founding_key.is_from(directory.organiser.for_generation(founding_key.generation())) {
            return Err(RecoverError::NotOrganiser);
        }
        let membership = founding_key.council().and_then(|council| self.0.membership(council));
        let membership = membership.ok_or(RecoverError::NoSuchCouncil { last: layout.councils() - 1 })?;
        directory.look_up(membership.council).await;
        membership.check_order(founding_key)?;
        Ok(membership)
    }

    async fn await_lead(&self, membership: &CouncilMembership) -> Result<(), RecoverError> {
        while !membership
            .replica()
            .filter(|replica| !replica.has_stopped())
            .ok_or(RecoverError::Disk)?
            .leads()
        {
            self.0.world().sleep(MEMBER_TICK).await;
        }
        Ok(())
    }

    #[cfg(test)]
    pub(crate) fn member(&self) -> Arc<Member> {
        self.0.clone()
    }

    #[cfg(test)]
    pub(crate) fn life(&self) -> u64 {
        self.0.context.life
    }

    /// Whether nothing has been saved for so long, for want of a council, that more training would probably be lost.
    pub fn is_at_standstill(&self) -> bool {
        self.0.owner.is_at_standstill()
    }

    /// Those that have every part of a council on which this node sits.
    pub fn full_snapshots(&self) -> Vec<(SnapshotId, Option<Stamps>)> {
        let replicas = self.0.memberships.iter().filter_map(|membership| membership.replica());
        replicas.flat_map(|replica| replica.full_snapshots()).collect()
    }

    pub fn status(&self) -> CustodyStatus {
        let Member { context, memberships, owner, holder, .. } = &*self.0;
        let (store, world) = (&context.store, context.world());
        let (copies_held, disk_bytes) = store.usage();
        let unsaved_since = owner.unsaved_since();
        let mut status = CustodyStatus {
            gathering: self.gathering(),
            owned: owner.all_running().collect(),
            copies_held,
            disk_bytes,
            unreadable: store.unreadable(),
            unconfirmed: store.unconfirmed(),
            imports_held: context.imports().len(),
            unsaved_age_s: unsaved_since.map_or(0.0, |since| world.since(since).as_secs_f64()),
            awaits_confirmation: self.awaits_confirmation(),
            is_at_standstill: self.is_at_standstill(),
            ..CustodyStatus::default()
        };
        status.owned.sort();
        let troubles = &mut status.troubles;
        if !store.is_writable() {
            troubles
                .push("this node can't write to its disk, so it holds no new copies; free some space".into());
        }
        if status.awaits_confirmation {
            troubles.push(
                "this node has restarted as the run's only voter, and can't tell whether the run has grown since its folder \
                 was written; if that is the folder that it last ran with, and not an older copy, go on with \
                 `hivemesh order recover`, and otherwise start the other members"
                    .into(),
            );
        }
        troubles.extend(memberships.iter().find_map(|one| owner.save_trouble(one.council)));
        troubles.extend(owner.part_troubles());
        for membership in memberships.iter() {
            let council = membership.council;
            if !membership.has_read_files() {
                troubles.push(format!(
                    "the system fails to read this node's files of council {council}, so it neither votes nor signs there; \
                     they are being tried again, so keep them, and check the disk"
                ));
            }
            let is_unpolled = self.0.leaderless_for(membership).is_some() && membership.idle_for() >= LEASE;
            let holds_out = context.directory.refused(council).is_some();
            if holds_out || context.directory.is_contested(council) {
                let half = if holds_out { "older" } else { "newer" };
                troubles.push(format!(
                    "council {council} has split in two, because it was given up while it worked elsewhere, and this node \
                     is in the {half} half. The newer half saves nothing while the older runs. To keep the older half's \
                     saves, the organiser gives `hivemesh order recover {council}` on one of its nodes, or on a new one once \
                     the newer half's are stopped; to keep the newer half's, the organiser gives `hivemesh order recover {council} --keep-newer` \
                     on one of that half's nodes. If the older half is gone for good, a node that is left of it joins the newer \
                     once it is started without its file `refusal-{council}`"
                ));
            } else if is_unpolled && membership.is_turned_away() {
                troubles.push(format!(
                    "council {council} has all the {MEMBERS_MAX} members that it can take, so this node hosts none of its \
                     parts until a place is free; it can still train"
                ));
            } else if is_unpolled && membership.is_known_to_have_grown() {
                troubles.push(format!(
                    "this node's folder has gone back to before council {council} had other voters, so it waits for \
                     them; they will call, or give it any member's `hivemesh invite`. If they are gone for good, the \
                     organiser must go on with `hivemesh order give-up --all`"
));
            } else if is_unpolled && !status.awaits_confirmation {
                let unexplained = || {
                    format!(
                        "council {council} does not answer, so its parts are not being saved: none of its signers can be heard \
                         from; if they are gone for good, only the organiser's `hivemesh order give-up --all` goes on, and it may pass over saves"
                    )
                };
                troubles.push(membership.outage().as_ref().map_or_else(unexplained, Outage::to_string));
                let absent = membership.outage().into_iter().flat_map(|outage| outage.absent);
                if let Some(banned) =
                    absent.into_iter().find(|&peer| self.0.context.directory.net.is_banned(peer))
                {
                    troubles.push(format!(
                        "council {council} waits for {banned:.8}, which is banned or whose delegate is; `hivemesh order unban` \
                         lets it back with no loss, and fewer can then be banned at a time"
                    ));
                }
                status.outages.extend(membership.outage());
            }
            if membership.replica().is_some_and(|replica| replica.lacks_company()) {
                troubles.push(format!(
                    "council {council} has been given up and founded anew, but has under three members, so it may be this node that is cut \
                     off; its parts wait until more have joined, and giving the order again won't help. If the others are gone for \
                     good, start more nodes, or stop these and use `hivemesh export --from-folders`"
                ));
            }
            if let Some(rival) = context.directory.rival(council) {
                troubles.push(format!(
                    "council {council} has split in two, by the word of {rival:.8}: its founder was confirmed as the only \
                     voter with an old copy of its folder. Each half keeps its own saves, and they never merge; stop \
                     the members of the half that is to be given up"
                ));
            }
            status.replicas.extend(
                membership.replica().filter(|_| membership.has_replica()).map(|replica| replica.status()),
            );
            let Notices { waiting_count, waiting, lost_count, lost, abandoned, unplaced, short, .. } =
                membership.notices();
            status.unplaced += unplaced;
            status.cut_off_saves += holder.cut_off_saves(council);
            status.waiting.extend(waiting);
            let mut known_lost = holder.passed_over(council);
            known_lost.extend(lost);
            status.lost_count = status.lost_count.saturating_add(lost_count.max(known_lost.len() as u32));
            status.lost.extend(known_lost);
            // The leader lists only a few of this node's abandoned copies, and the holder knows them all.
            let me = context.id();
            let others = abandoned
                .iter()
                .filter(|copy| copy.holder != me)
                .map(|copy| (copy.part, copy.version, copy.holder));
            let own = holder.abandoned(council).into_iter().map(|(part, version)| (part, version, me));
            status.abandoned.extend(others.chain(own).map(|(part, version, keeper)| {
                let may_be_ancestor = holder.may_be_ancestor(council, part, version);
                AbandonedCopy { part, version, holder: keeper, may_be_ancestor }
            }));
            if short > 0 {
                troubles.push(format!(
                    "for over a minute, the last saves of {short} of council {council}'s parts have been on fewer than three \
                     running members; keep this node running, and raise its disk limit if you can"
                ));
            }
            let slowdown = context.directory.slowdown();
            if slowdown > 1 && membership.replica().is_some_and(|replica| replica.leads()) {
                troubles.push(format!(
                    "this node leads council {council} and is behind with its messages, so it takes {slowdown} times as long \
                     to notice that a member has gone; give it more of the processor"
                ));
            }
            if waiting_count > 0 {
                troubles.push(format!(
                    "{waiting_count} of council {council}'s parts must wait for a peer with a saved copy, however long \
                     it takes; only the organiser's `hivemesh order give-up` goes on without it"
                ));
            }
        }
        for (council, news) in context.other_councils.news() {
            // A lone founder that awaits confirmation is told so, and is the one for whom its councils have stopped.
            if memberships[usize::from(council)].is_active() || status.awaits_confirmation {
                continue;
            }
            status.lost_count = status.lost_count.saturating_add(news.lost_count);
            status.lost.extend(news.lost);
            if news.has_stopped {
                troubles.push(format!(
                    "council {council}, which this node doesn't serve, has stopped, so its parts are not being saved; the \
                     `hivemesh status` of its members says what it waits for"
                ));
            }
        }
        if status.unplaced > 0 {
            troubles.push(format!(
                "no member has room for {} of the parts in this node's councils, so they wait on disk and training goes \
                 on without them; more volunteers, or higher limits on memory and disk, bring them back",
                status.unplaced
            ));
        }
        if let names @ [example, ..] = &store.read_failures.names("")[..] {
            troubles.push(format!(
                "the system fails to read {} files in this node's store, such as {example}; they are being tried \
                 again, so keep them, and check the disk and the limit on open files",
                names.len()
            ));
        }
        if let Some((example, _)) = status.unreadable.first() {
            troubles.push(format!(
                "{} files in this node's store can't be read, such as {example}; they count against its \
                 disk limit until you delete them (`status --json` lists them)",
                status.unreadable.len()
            ));
        }
        status
    }
}
