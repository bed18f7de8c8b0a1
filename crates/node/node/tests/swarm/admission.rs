//! Who gets into a run of personal invites.

use hivemesh_custody::{Retention, Tier};
use hivemesh_net::DialError;
use hivemesh_run::{Carry, MemberKey, Order, Schedule, Validation};
use hivemesh_testbed::run;

use crate::*;

fn key(seed: u8) -> Organiser {
    Organiser::from_seed([seed; 32])
}

const FIRST: u8 = 1;
const RECOVERY: u8 = 2;
const SECOND: u8 = 3;
const ISSUER: u8 = 4;

fn invite(bed: &Testbed, signer: u8, issuer: &Identity) -> MemberKey {
    key(signer).certify(issuer, &Identity::generate(&mut bed.rng()))
}

impl Swarm {
    /// Four members of one issuer.
    async fn invited(bed: &Testbed) -> Self {
        Self::invited_to(bed, RunFile::new("test", Self::small_model())).await
    }

    async fn invited_to(bed: &Testbed, run: RunFile) -> Self {
        let (organiser, machine) = (key(FIRST), bed.machine());
        let run = RunFile { invite_only: true, recovery_key: Some(key(RECOVERY).id().to_string()), ..run };
        let (steps, members, allowance) = Default::default();
        let bare = organiser.invite([machine.address()]);
        let mut swarm = Self { bed: bed.clone(), organiser, invite: bare, steps, members, allowance };
        let founding = Some(Founding { organiser: key(FIRST), run });
        let config = NodeConfig { founding, ..swarm.config_of(&invite(bed, FIRST, key(ISSUER).identity())) };
        swarm.members.push(Member::start(machine, config).await);
        for _ in 0..3 {
            swarm.admit(&invite(bed, FIRST, key(ISSUER).identity())).await;
        }
        bed.sleep(seconds(40)).await;
        swarm
    }

    fn config_of(&self, member: &MemberKey) -> NodeConfig {
        NodeConfig {
            identity: member.identity(),
            invite: self.invite.with_personal(Some(member)),
            ..self.config()
        }
    }

    async fn admit(&mut self, member: &MemberKey) {
        self.members.push(Member::start(self.bed.machine(), self.config_of(member)).await);
    }

    async fn visit_by(&self, signer: u8, issuer: &Identity) -> Result<(Machine, Guest), JoinError> {
        let invite = self.invite.with_personal(Some(&invite(&self.bed, signer, issuer)));
        self.visit(Identity::generate(&mut self.bed.rng()), &invite).await
    }

    async fn order_by(&self, signer: u8, order: Order) {
        let (machine, guest) = self.visit_by(signer, key(99).identity()).await.unwrap();
        machine.run(guest.try_give(&key(signer), order)).await.unwrap().unwrap();
        self.bed.sleep(seconds(30)).await;
    }

    async fn replace_key(&self) {
        let (machine, guest) = self.visit_by(RECOVERY, key(99).identity()).await.unwrap();
        let carry = Carry { issuers: Some(vec![key(ISSUER).id()]), ..Carry::default() };
        let standing = guest.orders(|set| set.carried_over(&carry)).unwrap();
        let signed = guest.sign_replacement(&key(RECOVERY), &key(SECOND), (1, 0), &standing);
        machine.run(guest.replace_key(&signed, &[])).await.unwrap().unwrap();
        self.bed.sleep(seconds(30)).await;
    }
}

/// These are also the very orders that earlier releases have stored.
#[test]
fn a_member_that_was_banned_and_unbanned_invites_nobody_even_with_a_replaced_key() {
    for (organiser, forger) in [(FIRST, 66), (SECOND, FIRST)] {
        run(1, |bed| async move {
            let swarm = Swarm::invited(&bed).await;
            if organiser == SECOND {
                swarm.replace_key().await;
            }
            let member = &swarm.members[3].config.identity;
            for order in [Order::Ban, Order::Admit] {
                swarm.order_by(organiser, order(member.id())).await;
            }
            let refusal = swarm.visit_by(forger, member).await.err();
            assert!(matches!(refusal, Some(JoinError::Refused(_, DialError::Uninvited))), "{refusal:?}");
        });
    }
}

#[test]
fn an_unban_gives_an_issuer_back_what_it_had_and_a_replaced_key_nothing() {
    run(2, |bed| async move {
        let mut swarm = Swarm::invited(&bed).await;
        swarm.replace_key().await;
        for _ in 0..6 {
            swarm.admit(&invite(&bed, SECOND, key(5).identity())).await;
        }
        swarm.invite = swarm.invite.with_addresses([swarm.members[4].machine.address()]);
        bed.sleep(seconds(40)).await;
        for order in [Order::Ban, Order::Admit] {
            let (machine, guest) = swarm.visit_by(SECOND, key(99).identity()).await.unwrap();
            for banned in [FIRST, ISSUER] {
                assert!(machine.run(guest.give(&key(SECOND), order(key(banned).id()))).await.unwrap() > 0);
            }
            bed.sleep(seconds(30)).await;
        }
        assert!(swarm.visit_by(FIRST, key(ISSUER).identity()).await.is_ok());
        assert!(swarm.visit_by(FIRST, key(66).identity()).await.is_err());
    });
}

#[test]
fn a_member_that_missed_a_replacement_returns_through_members_whom_the_new_key_invited() {
    run(3, |bed| async move {
        let mut swarm = Swarm::invited(&bed).await;
        swarm.members[3].machine.kill();
        swarm.replace_key().await;
        for _ in 0..2 {
            swarm.admit(&invite(&bed, SECOND, key(5).identity())).await;
        }
        bed.sleep(seconds(30)).await;
        swarm.members[..3].iter().for_each(|member| member.machine.kill());
        let (via, late) = (swarm.members[4].machine.address(), &mut swarm.members[3]);
        late.config.invite = late.config.invite.with_addresses([via]);
        late.restart().await;
        bed.sleep(seconds(30)).await;
        assert_eq!(late.machine.run(late.node.refusal()).await.unwrap(), Some(DialError::Uninvited));

        let (world, socket) = bed.machine().boot();
        late.machine.run(late.node.fetch_orders_as_guest(world, socket, &late.config.invite)).await;
        bed.sleep(seconds(60)).await;
        assert_eq!((late.node.orders(|set| set.key().1), late.node.status().peers), (key(SECOND).id(), 2));
    });
}

#[test]
fn members_that_joined_after_the_ban_of_its_only_scorers_issuer_keep_the_best_snapshot() {
    run(1, |bed| async move {
        let run = RunFile {
            schedule: Schedule { rate: 10.0, ..Schedule::default() },
            validation: Some(Validation { every_s: 10, tokens: 64 }),
            snapshots: Retention { tiers: vec![Tier { every_s: 30, keep_s: 60 }], ..Retention::default() },
            ..RunFile::new("test", Swarm::small_model())
        };
        let mut swarm = Swarm::invited_to(&bed, run).await;
        swarm.steps = TrainConfig { step_tokens_max: Some(64) };
        swarm.admit(&invite(&bed, FIRST, key(5).identity())).await;
        swarm.order_by(FIRST, Order::ScaleRate(0.1)).await;
        swarm.members[4].node.set_training(true);
        bed.sleep(seconds(70)).await;
        swarm.order_by(FIRST, Order::ScaleRate(10.0)).await;
        let oldest_later = async |swarm: &Swarm| {
            bed.sleep(seconds(200)).await;
            let (machine, guest) = swarm.visit_by(FIRST, key(99).identity()).await.unwrap();
            machine.run(guest.archive.snapshots()).await.unwrap().unwrap().snapshots[0].id
        };
        let best = oldest_later(&swarm).await;
        swarm.members.remove(4).machine.kill();
        swarm.order_by(FIRST, Order::Ban(key(5).id())).await;
        for _ in 0..5 {
            swarm.admit(&invite(&bed, FIRST, key(ISSUER).identity())).await;
        }
        bed.sleep(seconds(60)).await;
        for member in Vec::from_iter(swarm.members.drain(..4)) {
            member.machine.run(member.node.leave()).await;
            member.machine.kill();
            bed.sleep(seconds(20)).await;
        }
        swarm.invite = swarm.invite.with_addresses([swarm.members[0].machine.address()]);
        assert_eq!(oldest_later(&swarm).await, best, "the best snapshot has gone");
    });
}
