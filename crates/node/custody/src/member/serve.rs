//! The calls that this node answers, and which of its roles answers each.

use std::sync::Arc;

use hivemesh_ids::{PartId, PeerId};
use hivemesh_net::{Contact, Rpc};
use hivemesh_trust::{Chain, LeaderCertificate};

use super::Member;
use crate::directory::calendar::own_date_s;
use crate::membership::{CouncilMembership, ReplicaNews};
use crate::replica::Replica;
use crate::wire::{
    AskContents, AskDate, AskGiven, AskHeld, AskRecorded, AskSaveStatus, AskStance, Audit, BeginEra, Certify,
    CheckItems, CheckListing, CheckReplica, CheckSaves, Commit, Complain, Confirm, ConfirmOwner, Cosign,
    Countersign, CreateReplica, Discard, DiskInventory, Enrol, FetchState, Filler, FindLeader, GiveUp, Held,
    List, ListWaiting, MayTestLink, Opinion, Ping, Promise, RaftCall, RaftCallReply, ReclaimUpTo, Search,
    Second, SignManifest, Survey, Unseat, Witness,
};

impl Member {
    pub(super) fn serve(self: &Arc<Self>) {
        self.serve_as_member();
        self.serve_as_witness();
        self.serve_as_holder();
        self.serve_as_replica();
        self.serve_as_leader();
    }

    fn serve_as_member(self: &Arc<Self>) {
        self.on(|member, from, poll| async move { member.answer_poll(from, poll) });
        self.on(|member, _, AskGiven { part }| async move {
            let council = member.context.layout.council_of(part);
            member
                .membership(council)
                .is_some_and(|one| one.is_led() && member.owner.parts(council).contains(&part))
        });
        self.on(|member, from, request| async move { member.name_leader(from, request) });
        self.on(
            |member, from, request| async move { member.create_replica(from, request).unwrap_or_default() },
        );
        self.on(|_, _, Ping| async {});
        self.on(|member, _, MayTestLink| std::future::ready(member.takes_part_in_tests()));
        self.on(|member, _, filler: Filler| std::future::ready(member.answer_filler(&filler)));
        self.on(|member, _, AskDate| async move { Some(own_date_s(member.world())) });
    }

    fn serve_as_witness(self: &Arc<Self>) {
        self.on(|member, _, asked: Witness| async move {
            member.membership(asked.council)?.sign_mark(asked).await
        });
        self.on(|member, from, asked: AskStance| async move {
            let stance = member.membership_for_member(asked.council, from)?.stance(from, &asked).await;
            let if_newer = |chain: &Chain| {
                ((chain.scope.generation, chain.signers().number) > (asked.generation, asked.signers))
                    .then(|| chain.clone())
            };
            Some((stance, member.context.directory.with_chain(asked.council, if_newer).flatten()))
        });
        self.on(|member, from, FetchState { council, signed }| async move {
            member.membership_for_member(council, from)?.state_for(Some(&signed)).await
        });
        self.on(|member, from, asked: Promise| async move {
            member.membership(asked.council)?.promise(from, asked).await
        });
        self.on(|member, from, asked: BeginEra| async move {
            member.membership_for_member(asked.council, from)?.begin_era(asked).await
        });
    }

    fn serve_as_holder(self: &Arc<Self>) {
        self.on(|member, from, request| async move { member.holder.store(from, request).await });
        self.on(
            |member, from, request| async move { member.holder.keep_spare(from, request).await.is_some() },
        );
        self.on(|member, from, request| async move { member.holder.answer_fetch(from, request).await });
        self.on(
            |member, from, challenge| async move { member.holder.answer_challenge(from, challenge).await },
        );
        self.on(|member, _, AskHeld { saves_of, items }| async move {
            let is_leaving = items.iter().any(|item| {
                member.wants_to_serve(member.context.layout.council_of(item.part)) == Some(false)
            });
            Held {
                saves: member.holder.versions(&saves_of),
                holdings: member.holder.snapshot_holdings(&items),
                is_leaving,
            }
        });
        self.on(|member, _, asked| async move { member.holder.sign_voucher(asked) });
        self.on(|member, from, asked| async move { member.vouch(from, asked).await });
        self.on(|member, from, search| async move { member.answer_search(from, search) });
        self.on(
            |member, from, request| async move { member.holder.keep_snapshot_items(from, request).await },
        );
    }

    /// Any replica answers these, from its own state.
    fn serve_as_replica(self: &Arc<Self>) {
        self.on(|member, from, request: RaftCall| async move {
            let Some(membership) = member.membership(request.council) else {
                return RaftCallReply::default();
            };
            membership.receive(from, request).await
        });
        self.on(|member, from, Countersign(asked)| async move {
            member.replica_for(asked.part)?.countersign(from, asked).await
        });
        self.on(|member, from, asked: Certify| async move {
            member.replica_in(asked.council, asked.generation)?.certify(from, asked).await
        });
        self.on(|member, from, Cosign { council, mark, steps }| async move {
            member.replica(council)?.cosign(from, mark, steps).await
        });
        self.on(|member, from, Confirm { council, confirmation }| async move {
            let Some(replica) = member.replica(council) else { return false };
            let mark = confirmation.signed.mark.era_place();
            let is_witnessed =
                !confirmation.signatures.is_empty() && member.context.directory.leader(council) == Some(from);
            member.membership(council).filter(|_| is_witnessed).inspect(|one| one.hear_of_confirmed(mark));
            replica.confirm(from, confirmation).await
        });
        self.on(|member, from, asked: AskSaveStatus| async move {
            member.replica_in(asked.council, asked.generation)?.save_statuses(from, asked)
        });
        self.on(|member, _, asked: AskRecorded| async move {
            member.replica_in(asked.council, asked.generation)?.recorded(&asked.parts)
        });
        self.on(|member, from, asked: CheckReplica| async move {
            let Some(replica) = member.replica_in(asked.council, asked.generation) else {
                return Opinion::Abstains;
            };
            replica.check_replica(from, asked).await
        });
        self.on(|member, _, asked: CheckSaves| async move {
            let Some(replica) = member.replica_in(asked.council, asked.generation) else {
                return Opinion::Abstains;
            };
            replica.check_saves(asked).await
        });
        self.on(|member, from, asked: Second| async move {
            let rules = (&member.context.config.retention, *member.context.orders.lock());
            member.replica_in(asked.council, asked.generation)?.second(from, asked, rules).await
        });
        self.on(|member, _, asked: SignManifest| async move {
            member.replica_in(asked.council, asked.generation)?.sign_manifest(asked.manifest).await
        });
        self.on(|member, _, asked: CheckItems| async move {
            let rules = (&member.context.config.retention, *member.context.orders.lock());
            member.replica_in(asked.council, asked.generation)?.check_items(asked.items, rules).await
        });
        self.on(|member, _, asked: CheckListing| async move {
            let Some(replica) = member.replica_in(asked.council, asked.generation) else {
                return Opinion::Abstains;
            };
            replica.check_listing(asked).await
        });
        self.on(|member, from, Unseat { council, generation, leader }| async move {
            member
                .replica_in(council, generation)
                .and_then(|replica| replica.hear_unseat(from, leader))
                .is_some()
        });
        self.on(|member, _, AskContents { council }| async move { member.replica(council)?.contents() });
    }

    /// A replica that doesn't lead answers `None` to these.
    fn serve_as_leader(self: &Arc<Self>) {
        self.on(|member, from, commit: Commit| async move {
            member.replica(commit.council)?.commit(from, commit).await
        });
        self.on(|member, from, Enrol { council, has_copies }| async move {
            member.replica_for_member(council, from)?.answer_enrol(from, has_copies)
        });
        self.on(|member, from, Complain { council, shards }| async move {
            member.replica(council).and_then(|replica| replica.hear_complaint(from, shards)).is_some()
        });
        self.on(|member, from, audit: Audit| async move {
            member.replica_for_member(audit.council, from)?.audit(from, audit).await
        });
        self.on(
            |member, _, survey: Survey| async move { member.replica(survey.council)?.survey(survey).await },
        );
        self.on(|member, from, asked: ConfirmOwner| async move {
            member.replica_for(asked.part)?.confirm_owner(from, asked).await
        });
        self.on(|member, _, ListWaiting { council }| async move { member.replica(council)?.waiting().await });
        self.on(
            |member, _, order: GiveUp| async move { member.replica(order.council)?.give_up(order).await },
        );
        self.on(
            |member, _, order: Discard| async move { member.replica(order.council)?.discard(order).await },
        );
        self.on(|member, _, ReclaimUpTo { order, up_to }| async move {
            member.replica(order.council)?.reclaim(order, up_to).await
        });
        self.on(|member, _, list: List| async move {
            let orders = *member.context.orders.lock();
            member.replica(list.council)?.list_snapshots(&member.context.config, orders, list).await
        });
    }

    /// Handlers hold this node weakly, since it holds the net that holds them.
    fn on<R, F>(self: &Arc<Self>, handler: impl Fn(Arc<Self>, PeerId, R) -> F + Send + Sync + 'static)
    where
        R: Rpc<Reply: Default>,
        F: Future<Output = R::Reply> + Send + 'static,
    {
        let weak = Arc::downgrade(self);
        self.context.directory.net.serve(move |from, request: R| {
            let reply = weak.upgrade().map(|member| handler(member, from, request));
            async move { futures::future::OptionFuture::from(reply).await.unwrap_or_default() }
        });
    }

    /// This node's replica, unless its generation has been replaced.
    fn replica(&self, council: u16) -> Option<Arc<Replica>> {
        let replica = self.membership(council)?.replica()?;
        (replica.generation >= self.context.directory.generation(council)).then_some(replica)
    }

    /// `None` for a pure client, which serves no council and holds nothing, and of which a member can make any number.
    fn replica_for_member(&self, council: u16, caller: PeerId) -> Option<Arc<Replica>> {
        self.replica(council).filter(|_| self.context.directory.net.member_behind(caller) == caller)
    }

    /// The same.
    fn membership_for_member(&self, council: u16, caller: PeerId) -> Option<&Arc<CouncilMembership>> {
        self.membership(council).filter(|_| self.context.directory.net.member_behind(caller) == caller)
    }

    fn replica_in(&self, council: u16, generation: u32) -> Option<Arc<Replica>> {
        self.replica(council).filter(|replica| replica.generation == generation)
    }

    fn replica_for(&self, part: PartId) -> Option<Arc<Replica>> {
        self.replica(self.context.layout.council_of(part))
    }

    fn name_leader(
        &self,
        from: PeerId,
        FindLeader { council, enrol, known }: FindLeader,
    ) -> Option<(LeaderCertificate, Contact)> {
        if let Some(replica) = self.replica_for_member(council, from).filter(|_| enrol) {
            replica.enrol(from);
        }
        let certificate = self.context.directory.leader_certificate(council)?;
        let contact = self.context.directory.contacts([certificate.leader]).pop()?;
        Some((certificate.abridged(known), contact))
    }

    /// `None` unless the certificate is its council's newest, and is the caller's own.
    fn membership_led_by(
        &self,
        from: PeerId,
        certificate: LeaderCertificate,
    ) -> Option<&Arc<CouncilMembership>> {
        let (directory, council, rank) = (&self.context.directory, certificate.council(), certificate.rank());
        directory.learn(certificate);
        self.membership(council)
            .filter(|_| (directory.leader(council), directory.rank(council)) == (Some(from), Some(rank)))
    }

    fn create_replica(
        &self,
        from: PeerId,
        CreateReplica { leader_certificate, replica }: CreateReplica,
    ) -> Option<()> {
        let generation = leader_certificate.generation();
        let membership = self.membership_led_by(from, leader_certificate)?;
        membership.hear_of_replica(ReplicaNews {
            generation,
            replica: Some(replica),
            last_replica_id: replica,
        });
        membership.update_replica();
        Some(())
    }

    /// Once this node has answered a new generation, it stores nothing more for the old one.
    fn answer_search(&self, from: PeerId, Search { leader_certificate }: Search) -> Option<DiskInventory> {
        let membership = self.membership_led_by(from, leader_certificate)?;

        Some(self.holder.inventory(membership))
    }
}
