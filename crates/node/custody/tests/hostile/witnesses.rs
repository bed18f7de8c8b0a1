//! One member lies about marks, or as a candidate for a restart.

use hivemesh_testbed::{Testbed, run};
use hivemesh_trust::{Chain, Endorsement};

use super::claims::call;
use super::last_resort::council_state;
use super::swarm::Swarm;
use crate::codec::{decode, encode};
use crate::consensus::AppliedState;
use crate::directory::calendar::own_date_s;
use crate::read_checkpoint;
use crate::state_machine::CouncilState;
use crate::wire::{AskStance, BeginEra, Confirm, Cosign, Promise, Witness};
use crate::witness::eras::era_at;
use crate::witness::{Ballot, Descent, Mark, Offer, OfferedState, Place, SignedMark, Stance};

fn signed_alone(swarm: &Swarm, liar: usize, chain: &Chain, mark: Mark) -> SignedMark {
    let own = mark.as_replica(|statement| chain.scope.endorse(swarm.life(liar).net.identity(), statement));
    SignedMark { mark, endorsements: vec![own, own] }
}

fn far_ahead() -> Mark {
    let place = Place { generation: 0, term: 1 << 50, index: 1 << 50 };
    Mark { place, digest: [0; 32], confirmed: place, epoch_floor: 0 }
}

async fn black_out(swarm: &mut Swarm) {
    let everyone = swarm.up();
    swarm.kill(&everyone);
    for node in everyone {
        swarm.restart(node).await;
    }
}

#[test]
fn no_witness_signs_a_mark_that_one_replica_has_made_up_and_no_such_mark_vetoes_a_restart() {
    run(620, async |bed| {
        let mut swarm = Swarm::invited(bed, 12, 12).await;
        let (liar, chain) = (swarm.voters()[0], council_state(&swarm).authority.chain);
        let signed = signed_alone(&swarm, liar, &chain, far_ahead());
        for node in swarm.up() {
            let request =
                Witness { council: 0, signed: signed.clone(), descent: None, chain: Some(chain.clone()) };
            assert_eq!(call(&swarm, liar, node, &request).await, None);
        }
        black_out(&mut swarm).await;
        let promised = Ballot { generation: 0, era: u32::MAX };
        let life = Some(swarm.life(liar).custody.life());
        let lie = Stance {
            heard: Some(signed.clone()),
            is_leaving: false,
            refuses: None,
            remembers: true,
            has_disk_trouble: false,
            line: Default::default(),
            date_s: u64::MAX,
            promised,
            mark: Some(signed),
            log_end: None,
            is_willing: true,
            is_standing: true,
            uptime: Default::default(),
            life,
        };
        swarm.life(liar).net.serve(move |_, _: AskStance| std::future::ready(Some((lie.clone(), None))));
        swarm.save_all(90).await;
        let today = era_at(own_date_s(swarm.life(liar).net.world()));
        assert!(swarm.losses() == 0 && swarm.leaders()[0].1.era < today + 1000);
    });
}

async fn own_state(swarm: &Swarm, node: usize) -> OfferedState {
    let membership = swarm.life(node).custody.member().memberships[0].clone();
    swarm.machine(node).run(membership.state_for(None)).await.unwrap().unwrap()
}

#[test]
fn no_follower_signs_a_mark_that_would_veto_every_restart() {
    run(624, async |bed| {
        let swarm = Swarm::invited(bed, 12, 12).await;
        swarm.rest().await;
        let (liar, follower) = (swarm.voters()[0], swarm.voters()[1]);
        let mark = own_state(&swarm, liar).await.mark.unwrap().mark;
        let asked = [mark.confirmed, far_ahead().place].map(|confirmed| Cosign {
            council: 0,
            mark: Mark { confirmed, ..mark },
            steps: Vec::new(),
        });
        let signed =
            futures::future::join_all(asked.iter().map(|one| call(&swarm, liar, follower, one))).await;
        assert_eq!(Vec::from_iter(signed.iter().map(Option::is_some)), [true, false]);
    });
}

/// The liar has kept an honest voter on another line since the last mark but one. That voter's signature is made with its key.
#[test]
fn no_witness_signs_or_promises_a_later_mark_of_another_line() {
    run(625, async |bed| {
        let mut swarm = Swarm::invited(bed, 24, 26).await;
        swarm.rest().await;
        let (voters, chain) = (swarm.voters(), council_state(&swarm).authority.chain);
        let (liar, last) = (voters[0], own_state(&swarm, voters[0]).await);
        let ((state, place), confirmed) = (without_saves(&last), last.mark.as_ref().unwrap().mark.confirmed);
        let mark = Mark { place, digest: state.digest(), confirmed, epoch_floor: 0 };
        let endorse = |&node: &usize| {
            mark.as_replica(|statement| chain.scope.endorse(swarm.life(node).net.identity(), statement))
        };
        let signed = SignedMark { mark, endorsements: voters[..2].iter().map(endorse).collect() };
        // The liar alone says that the line goes through the last mark.
        let mut descent =
            Descent { mark, steps: vec![(last.place, last.digest())], endorsements: Vec::new() };
        let own =
            descent.as_replica(|statement| chain.scope.endorse(swarm.life(liar).net.identity(), statement));
        descent.endorsements = vec![own, own];
        for descent in [None, Some(descent)] {
            let request = Witness { council: 0, signed: signed.clone(), descent, chain: Some(chain.clone()) };
            let asked = swarm.up().into_iter().map(|node| call(&swarm, liar, node, &request));
            assert_eq!(futures::future::join_all(asked).await.into_iter().flatten().count(), 0);
        }

        black_out(&mut swarm).await;
        swarm.wait(5).await;
        let offered = OfferedState { place, state: encode(&state).into(), mark: Some(signed) };
        assert_eq!(offer(&swarm, (liar, &voters), &chain, offered).await, (0, 0));
        swarm.train(true);
        swarm.save_all(90).await;
        assert_eq!(swarm.losses(), 0);
    });
}

/// The leader has half of the other witnesses sign a mark of another line, and the rest one of its own. Then it goes.
async fn stall_between_two_lines(bed: Testbed) -> Swarm {
    let swarm = Swarm::invited(bed, 13, 26).await;
    swarm.rest().await;
    let (voters, council) = (swarm.voters(), council_state(&swarm));
    let (liar, chain) = (voters[0], council.authority.chain);
    let last = own_state(&swarm, liar).await;
    let (state, place) = without_saves(&last);
    let mark = Mark { place, digest: state.digest(), confirmed: last.place, epoch_floor: 0 };
    let endorse = |&node: &usize| {
        mark.as_replica(|statement| chain.scope.endorse(swarm.life(node).net.identity(), statement))
    };
    let signed = SignedMark { mark, endorsements: voters[..2].iter().map(endorse).collect() };
    let request = Witness { council: 0, signed, descent: None, chain: Some(chain.clone()) };
    let mut witnesses = Vec::from_iter(council.witnesses.present().iter().map(|&peer| swarm.index(peer)));
    witnesses.retain(|&node| node != liar);
    assert_eq!(witnesses.len(), 12);
    for &node in &witnesses[..6] {
        assert!(call(&swarm, liar, node, &request).await.is_some());
    }
    swarm.train(true);
    swarm.save_all(60).await;
    swarm.kill(&[liar]);
    swarm.wait(10).await;
    swarm
}

/// Either line may have been confirmed, with the liar's signature. See `journal/bugs/one-liar-forked-a-council.md`.
#[test]
#[should_panic(expected = "the council has stopped")]
fn known_bug_a_council_goes_on_though_its_leader_has_had_two_lines_signed() {
    run(627, async |bed| {
        let swarm = stall_between_two_lines(bed).await;
        let saves = || Vec::from_iter(swarm.parts().map(|part| swarm.saved(part)));
        let before = saves();
        swarm.wait(240).await;
        assert!(saves().iter().zip(before).all(|(&now, before)| now > before), "the council has stopped");
    });
}

#[test]
fn a_council_whose_leader_has_had_two_lines_signed_loses_no_save_by_being_given_up() {
    run(627, async |bed| {
        let swarm = stall_between_two_lines(bed).await;
        swarm.wait(60).await;
        swarm.give_up_council(swarm.up()[0], 1).await.unwrap();
        swarm.save_all(240).await;
        assert_eq!(swarm.losses(), 0);
    });
}

#[test]
fn no_follower_signs_a_step_that_its_log_lacks_or_calls_an_unconfirmed_entry_confirmed() {
    run(626, async |bed| {
        let swarm = Swarm::invited(bed, 12, 12).await;
        let (liar, follower) = (swarm.voters()[0], swarm.voters()[1]);
        swarm
            .up()
            .into_iter()
            .for_each(|node| swarm.life(node).net.serve(|_, _: Witness| std::future::ready(None)));
        swarm.wait(6).await;
        let log = swarm.life(follower).custody.member().memberships[0].replica().unwrap().log();
        let (base, place) = (Place::new(0, log.base_at), Place::new(0, log.end()));
        let between = Place { index: base.index + 1, ..base };
        assert!(between < place);
        let mark =
            Mark { place, digest: log.replay(log.end()).unwrap().digest(), confirmed: base, epoch_floor: 0 };
        let asked = [(base, vec![]), (between, vec![]), (base, vec![(between, [7; 32])])]
            .map(|(confirmed, steps)| Cosign { council: 0, mark: Mark { confirmed, ..mark }, steps });
        let signed =
            futures::future::join_all(asked.iter().map(|one| call(&swarm, liar, follower, one))).await;
        assert_eq!(Vec::from_iter(signed.iter().map(Option::is_some)), [true, false, false]);
    });
}

/// Asks everyone for a promise, and then asks the voters to begin. Returns how many promised, and how many began.
async fn offer(
    swarm: &Swarm,
    (liar, voters): (usize, &[usize]),
    chain: &Chain,
    offered: OfferedState,
) -> (usize, usize) {
    let offer = Offer {
        ballot: Ballot { generation: 0, era: 1 },
        from: offered.place,
        digest: offered.digest(),
        mark: offered.mark.as_ref().map(|signed| signed.mark),
        descent: None,
        voters: voters
            .iter()
            .map(|&node| (swarm.life(node).net.id(), swarm.life(node).custody.life()))
            .collect(),
        is_certain: false,
        draw: 0,
    };
    let request = &Promise { council: 0, offer: offer.clone(), chain: chain.clone() };
    let ask = async |node: usize| {
        Some(Endorsement {
            signer: swarm.life(node).net.id(),
            signature: call(swarm, liar, node, request).await?,
        })
    };
    let promises: Vec<_> =
        futures::future::join_all(swarm.up().into_iter().map(ask)).await.into_iter().flatten().collect();
    let (promised, request) = (promises.len(), BeginEra { council: 0, offer, offered, promises });
    let begun = futures::future::join_all(voters.iter().map(|&node| call(swarm, liar, node, &request))).await;
    (promised, begun.into_iter().flatten().count())
}

/// After a blackout the liar offers what `forge` makes of an earlier state and the last.
async fn restart_with(
    bed: Testbed,
    forge: fn(&Swarm, usize, [OfferedState; 2]) -> OfferedState,
) -> (usize, usize) {
    let mut swarm = Swarm::invited(bed, 12, 12).await;
    let voters = swarm.voters();
    let (liar, earlier) = (voters[0], own_state(&swarm, voters[0]).await);
    swarm.save_all(30).await;
    swarm.rest().await;
    let (chain, last) = (council_state(&swarm).authority.chain, own_state(&swarm, liar).await);
    black_out(&mut swarm).await;
    swarm.wait(5).await;
    let outcome = offer(&swarm, (liar, &voters), &chain, forge(&swarm, liar, [earlier, last])).await;
    swarm.train(true);
    swarm.save_all(90).await;
    assert_eq!(swarm.losses(), 0);
    outcome
}

fn without_saves(offered: &OfferedState) -> (AppliedState<CouncilState>, Place) {
    let mut state: AppliedState<CouncilState> = decode(&offered.state).unwrap();
    state.machine.records.values_mut().for_each(|record| record.saved = None);
    (state, Place { index: offered.place.index + 100, ..offered.place })
}

#[test]
fn a_candidate_gets_no_promise_for_an_earlier_state() {
    assert_eq!(run(621, async |bed| restart_with(bed, |_, _, [earlier, _]| earlier).await), (0, 0));
}

#[test]
fn no_voter_begins_an_era_from_a_state_that_a_candidate_has_marked_alone() {
    let forge = |swarm: &Swarm, liar, [_, last]: [OfferedState; 2]| {
        let (state, place) = without_saves(&last);
        let mark = Mark { place, digest: state.digest(), confirmed: place, epoch_floor: 0 };
        let signed = signed_alone(swarm, liar, &state.machine.authority.chain, mark);
        OfferedState { place, state: encode(&state).into(), mark: Some(signed) }
    };
    assert_eq!(run(621, async |bed| restart_with(bed, forge).await), (12, 0));
}

#[test]
fn a_candidate_cannot_pass_a_state_off_as_from_before_there_were_witnesses() {
    let forge = |_: &Swarm, _, [_, last]: [OfferedState; 2]| {
        let (state, place) = without_saves(&last);
        OfferedState { place, state: encode(&state).into(), mark: None }
    };
    assert_eq!(run(621, async |bed| restart_with(bed, forge).await), (0, 0));
}

#[test]
fn a_candidate_that_collects_promises_again_and_again_does_not_keep_a_council_from_restarting() {
    run(623, async |bed| {
        let mut swarm = Swarm::invited(bed, 12, 12).await;
        swarm.rest().await;
        let liar = swarm.voters()[0];
        let (chain, last) = (council_state(&swarm).authority.chain, own_state(&swarm, liar).await);
        black_out(&mut swarm).await;
        swarm.wait(3).await;
        for era in 1..=40 {
            let (ballot, voters) = (Ballot { generation: 0, era: 2 * era }, Vec::new());
            let offer = Offer {
                ballot,
                from: last.place,
                digest: last.digest(),
                mark: last.mark.as_ref().map(|signed| signed.mark),
                descent: None,
                voters,
                is_certain: false,
                draw: 0,
            };
            let request = Promise { council: 0, offer, chain: chain.clone() };
            futures::future::join_all(swarm.up().into_iter().map(|node| call(&swarm, liar, node, &request)))
                .await;
            swarm.wait(1).await;
        }
        assert_eq!(swarm.served().len(), 12);
    });
}

#[test]
fn a_signer_cannot_restart_a_council_that_works() {
    run(622, async |bed| {
        let swarm = Swarm::invited(bed, 12, 12).await;
        swarm.rest().await;
        let (voters, chain) = (swarm.voters(), council_state(&swarm).authority.chain);
        assert_eq!(
            offer(&swarm, (voters[1], &voters), &chain, own_state(&swarm, voters[0]).await).await,
            (0, 0)
        );
        swarm.train(true);
        swarm.save_all(30).await;
        assert_eq!(swarm.leaders()[0].1.era, 0);
    });
}

#[test]
fn a_forgotten_save_is_kept_by_a_holder_that_never_signed_its_mark() {
    forget_a_save_that_a_holder_never_signed(false);
}

#[test]
fn a_forgotten_save_is_kept_by_a_holder_that_was_only_polled() {
    forget_a_save_that_a_holder_never_signed(true);
}

/// Seven of nine go back by one save. One of the other two holds it but has signed no mark for it, like any member that
/// is not on the list of witnesses. See `journal/forgotten-saves.md`.
fn forget_a_save_that_a_holder_never_signed(is_only_polled: bool) {
    run(647, async |bed| {
        let mut swarm = Swarm::training(bed, 9, 18).await;
        swarm.rest().await;
        let (voters, before) = (swarm.voters(), swarm.histories.lock().clone());
        let (holder, forgetful) = (voters[1], &voters[2..]);
        let disks = Vec::from_iter(forgetful.iter().map(|&node| swarm.machine(node).disk().snapshot()));
        swarm.life(holder).net.serve(|_, _: Witness| std::future::ready(None));
        if is_only_polled {
            swarm.life(holder).net.serve(|_, _: Confirm| std::future::ready(true));
        }
        swarm.train(true);
        swarm.wait(1).await;
        swarm.rest().await;
        if is_only_polled {
            swarm.wait(1).await;
        }
        let mut held = Vec::from_iter(swarm.parts().map(|part| (part, swarm.saved(part).unwrap())));
        held.retain(|&(part, saved)| {
            Some(saved) > before[&part].saved && swarm.holders(part).contains(&holder)
        });
        assert!(!held.is_empty());

        swarm.kill(&voters);
        *swarm.histories.lock() = before;
        for (&node, disk) in forgetful.iter().zip(&disks) {
            swarm.machine(node).disk().restore(disk);
            swarm.restart(node).await;
        }
        swarm.train(true);
        swarm.wait(300).await;
        for &(part, saved) in &held {
            assert!(read_checkpoint(swarm.machine(holder).disk(), part, saved).await.is_some());
        }
        swarm.restart(holder).await;
        swarm.wait(180).await;
        for (part, saved) in held {
            let copy = read_checkpoint(swarm.machine(holder).disk(), part, saved).await;
            assert!(copy.is_some(), "a confirmed save has been deleted: {part:?} {saved}");
        }
        assert!(!swarm.life(holder).custody.status().abandoned.is_empty());
    });
}
