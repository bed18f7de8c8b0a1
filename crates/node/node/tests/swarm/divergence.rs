use hivemesh_custody::{Retention, Tier};
use hivemesh_run::{Order, Schedule, Validation};
use hivemesh_testbed::run;

use super::*;

/// With an ordered rate of 0.1 it trains as usual, and with one of 10 a hundred times as fast.
fn easily_ruined(run: RunFile) -> RunFile {
    RunFile {
        schedule: Schedule { rate: 10.0, ..Schedule::default() },
        validation: Some(Validation { every_s: 10, tokens: 64 }),
        snapshots: Retention { tiers: vec![Tier { every_s: 30, keep_s: 60 }], ..Retention::default() },
        ..run
    }
}

#[test]
fn a_diverged_run_stops_through_a_blackout_and_keeps_its_best_snapshot_for_a_rollback() {
    run(1, |bed| async move {
        let mut swarm =
            Swarm::of_run(&bed, 5, easily_ruined, TrainConfig { step_tokens_max: Some(64) }).await;
        let trained = |swarm: &Swarm| swarm.members.iter().map(Member::tokens).sum::<u64>();
        swarm.order(&swarm.organiser, Order::ScaleRate(0.1)).await;
        swarm.members[..2].iter().for_each(|member| member.node.set_training(true));
        bed.sleep(seconds(40)).await;
        swarm.order(&swarm.organiser, Order::ScaleRate(10.0)).await;
        swarm.until("stopped", |node| node.progress().divergence.is_some()).await;
        let stopped = swarm.progress().divergence.unwrap();

        bed.sleep(seconds(30)).await;
        swarm.members.iter().for_each(|member| member.machine.power_loss());
        for member in &mut swarm.members {
            member.restart().await;
        }
        swarm.members[..2].iter().for_each(|member| member.node.set_training(true));
        bed.sleep(seconds(300)).await;
        assert_eq!(trained(&swarm), 0);
        let latest = swarm.progress().divergence.unwrap().latest;
        assert!(latest.unix_s > stopped.latest.unix_s + 250, "a stopped run is still scored");

        let (machine, guest) = swarm.guest().await;
        let list = machine.run(guest.archive.snapshots()).await.unwrap().unwrap();
        let [best, next, ..] = list.snapshots[..] else { panic!("{list:?}") };
        let best_until_s = machine.run(guest.best_until_s()).await.unwrap().unwrap();
        assert_eq!(best.id.0, best_until_s - best_until_s % 30);
        assert!(best.is_complete() && next.id.0 > list.now_s - 150, "{list:?}");

        swarm.order(&swarm.organiser, Order::ScaleRate(0.0)).await;
        swarm.order(&swarm.organiser, Order::Pause(false)).await;
        bed.sleep(seconds(80)).await;
        assert!(swarm.progress().divergence.is_none() && trained(&swarm) > 0);

        machine.run(guest.roll_back(&swarm.organiser, best.id, false)).await.unwrap().unwrap();
        bed.sleep(seconds(30)).await;
        let progress = swarm.progress();
        let ordered_s = guest.orders(|set| set.rolled_back_unix_s()).unwrap();
        let first = progress.curve.iter().find(|point| point.unix_s > ordered_s).unwrap();
        assert_eq!(first.bits_per_token, None, "parts may still have been going back");
        assert!(
            progress.divergence.is_none()
                && progress.latest().unwrap().bits_per_token < latest.bits_per_token
        );
    });
}

#[test]
fn a_snapshot_from_a_spike_is_not_the_best_once_the_loss_has_recovered() {
    run(3, |bed| async move {
        let untiered = |run| RunFile {
            snapshots: Retention { tiers: Vec::new(), ..Retention::default() },
            ..easily_ruined(run)
        };
        let mut swarm = Swarm::of_run(&bed, 5, untiered, TrainConfig { step_tokens_max: Some(64) }).await;
        // The model learns its one sentence by heart, so on other text its loss comes back only by luck.
        for trainer in &mut swarm.members[..2] {
            trainer.config.held_out =
                Some(Token::of_bytes("the cat sat on the mat. ".repeat(2).as_bytes()).into());
            trainer.machine.kill();
            trainer.restart().await;
        }
        bed.sleep(seconds(40)).await;
        swarm.order(&swarm.organiser, Order::ScaleRate(0.1)).await;
        swarm.members[..2].iter().for_each(|member| member.node.set_training(true));
        let (machine, guest) = swarm.guest().await;
        let mut snapshots = Vec::new();
        for next_rate in [10.0, 0.1] {
            bed.sleep(seconds(25)).await;
            snapshots.push(machine.run(guest.take_snapshot(&swarm.organiser)).await.unwrap().unwrap().id);
            bed.sleep(seconds(if next_rate > 1.0 { 20 } else { 0 })).await;
            swarm.order(&swarm.organiser, Order::ScaleRate(next_rate)).await;
        }
        while machine.run(guest.best_until_s()).await.unwrap() < Some(snapshots[1].0) {
            assert!(bed.now() < seconds(3000), "the loss never recovered");
            swarm.order(&swarm.organiser, Order::Pause(false)).await;
            bed.sleep(seconds(40)).await;
        }
        let losses =
            Vec::from_iter(swarm.progress().curve.into_iter().filter_map(|point| point.bits_per_token));
        let is_spike = |at: usize| losses[..at].windows(2).any(|two| losses[at] > 1.3 * two[0].max(two[1]));
        assert!((0..losses.len()).any(is_spike), "there was no spike: {losses:?}");
        let list = machine.run(guest.archive.snapshots()).await.unwrap().unwrap();
        assert_eq!(machine.run(guest.best_snapshots(&list)).await.unwrap(), [Some(snapshots[0]); 2]);
    });
}

#[test]
fn the_curve_and_the_best_snapshot_follow_a_rollback_and_its_undoing() {
    roll_back_and_forth(25, true);
}

/// See `journal/bugs/tests-that-passed-by-luck.md`.
#[test]
fn one_lucky_reading_does_not_pin_the_best_once_the_loss_has_levelled_out() {
    roll_back_and_forth(60, false);
}

/// Unless the model `is_still_learning` at the sound snapshot, it may level out above where it was then.
fn roll_back_and_forth(sound_after_s: u64, is_still_learning: bool) {
    run(2, |bed| async move {
        let untiered = |run| RunFile {
            snapshots: Retention { tiers: Vec::new(), keep_ordered_s: 400 },
            ..easily_ruined(run)
        };
        let swarm = Swarm::of_run(&bed, 5, untiered, TrainConfig { step_tokens_max: Some(64) }).await;
        swarm.order(&swarm.organiser, Order::ScaleRate(0.1)).await;
        swarm.members[..2].iter().for_each(|member| member.node.set_training(true));
        let (machine, guest) = swarm.guest().await;
        let snapshot_after = async |wait_s| {
            bed.sleep(seconds(wait_s)).await;
            machine.run(guest.take_snapshot(&swarm.organiser)).await.unwrap().unwrap().id
        };
        let sound = snapshot_after(sound_after_s).await;
        swarm.order(&swarm.organiser, Order::ScaleRate(10.0)).await;
        let ruined = snapshot_after(60).await;
        let between = || {
            Vec::from_iter(
                swarm
                    .progress()
                    .curve
                    .into_iter()
                    .filter(|point| (sound.0 + 1..ruined.0 - 10).contains(&point.unix_s)),
            )
        };
        let of_the_ruin = between();
        assert!(of_the_ruin.len() >= 4);

        for (snapshot, points) in [(sound, &[][..]), (ruined, &of_the_ruin), (sound, &[])] {
            machine.run(guest.roll_back(&swarm.organiser, snapshot, false)).await.unwrap().unwrap();
            assert_eq!(between(), points);
            bed.sleep(seconds(30)).await;
            assert_eq!(between(), points);
        }
        bed.sleep(seconds(60)).await;
        let list = machine.run(guest.archive.snapshots()).await.unwrap().unwrap();
        assert!(list.get(ruined).is_some());
        let losses = |is_later: bool| {
            let curve = swarm.progress().curve.into_iter();
            Vec::from_iter(
                curve
                    .filter(|point| (point.unix_s > sound.0) == is_later)
                    .filter_map(|point| point.bits_per_token),
            )
        };
        let mut earlier = losses(false);
        earlier.sort_by(f32::total_cmp);
        // The lowest may be luck. Two readings in a row that are as low as the next are not.
        let is_as_good_again = || losses(true).windows(2).any(|two| two[0].max(two[1]) <= earlier[1]);
        if is_still_learning || is_as_good_again() {
            assert!(machine.run(guest.best_until_s()).await.unwrap() > Some(ruined.0));
        }
        assert_eq!(machine.run(guest.best_snapshots(&list)).await.unwrap(), [Some(sound); 2]);
    });
}

#[test]
fn a_rollback_that_is_overtaken_says_so() {
    run(3, |bed| async move {
        let swarm = Swarm::of_run(&bed, 5, |run| run, TrainConfig { step_tokens_max: Some(64) }).await;
        swarm.members[0].node.set_training(true);
        let mut commands = Vec::new();
        for _ in 0..2 {
            bed.sleep(seconds(20)).await;
            let (machine, guest) = swarm.guest().await;
            let id = machine.run(guest.take_snapshot(&swarm.organiser)).await.unwrap().unwrap().id;
            commands.push((machine, guest, id));
        }
        let roll_back = async |command: usize| {
            let (machine, guest, id) = &commands[command];
            machine
                .run(guest.roll_back(&swarm.organiser, *id, false))
                .await
                .unwrap()
                .map(|snapshot| snapshot.id)
        };
        // The first command's computer sleeps through the second.
        let second = async {
            while swarm.members.iter().all(|member| member.node.orders(|set| set.signed_rollback().is_none()))
            {
                bed.sleep(seconds(1) / 100).await;
            }
            // By now it has handed its order out, and waits for the parts.
            bed.sleep(seconds(3)).await;
            commands[0].0.pause(false);
            bed.sleep(seconds(2)).await;
            let result = roll_back(1).await;
            commands[0].0.resume();
            result
        };
        let results = futures::future::join(roll_back(0), second).await;
        assert_eq!(results, (Err(hivemesh_node::SnapshotError::Overtaken), Ok(commands[1].2)));
    });
}

#[test]
fn a_member_with_a_slow_clock_knows_that_the_run_has_diverged() {
    run(1, |bed| async move {
        let mut swarm =
            Swarm::of_run(&bed, 5, easily_ruined, TrainConfig { step_tokens_max: Some(64) }).await;
        swarm.order(&swarm.organiser, Order::ScaleRate(0.1)).await;
        swarm.members[..3].iter().for_each(|member| member.node.set_training(true));
        bed.sleep(seconds(40)).await;
        swarm.order(&swarm.organiser, Order::ScaleRate(10.0)).await;
        swarm.until("stopped", |node| node.progress().divergence.is_some()).await;
        bed.sleep(seconds(30)).await;
        swarm.members[2].machine.power_loss();
        swarm.members[2].machine.set_clock(-3600.0, 0.0);
        swarm.members[2].restart().await;
        swarm.members[2].node.set_training(true);
        bed.sleep(seconds(60)).await;
        assert_eq!(
            (swarm.members[2].tokens(), swarm.members[2].node.progress().divergence.is_some()),
            (0, true)
        );
    });
}

#[test]
fn a_lone_trainers_best_snapshot_stays_when_a_second_trainer_comes() {
    run(1, |bed| async move {
        let swarm = Swarm::of_run(&bed, 5, easily_ruined, TrainConfig { step_tokens_max: Some(64) }).await;
        swarm.order(&swarm.organiser, Order::ScaleRate(0.1)).await;
        swarm.members[4].node.set_training(true);
        bed.sleep(seconds(70)).await;
        swarm.order(&swarm.organiser, Order::ScaleRate(10.0)).await;
        let (machine, guest) = swarm.guest().await;
        let oldest_after = async |wait_s| {
            bed.sleep(seconds(wait_s)).await;
            machine.run(guest.archive.snapshots()).await.unwrap().unwrap().snapshots[0].id
        };
        let best = oldest_after(200).await;
        swarm.members[3].node.set_training(true);
        assert_eq!(oldest_after(200).await, best);
    });
}

/// See `journal/bugs/best-snapshot-forgotten.md`.
#[test]
fn the_best_snapshot_outlasts_the_ban_of_its_only_scorer() {
    run(1, |bed| async move {
        let mut swarm =
            Swarm::of_run(&bed, 6, easily_ruined, TrainConfig { step_tokens_max: Some(64) }).await;
        swarm.order(&swarm.organiser, Order::ScaleRate(0.1)).await;
        swarm.members[5].node.set_training(true);
        bed.sleep(seconds(70)).await;
        swarm.order(&swarm.organiser, Order::ScaleRate(10.0)).await;
        let oldest_later = async |swarm: &Swarm| {
            bed.sleep(seconds(200)).await;
            let (machine, guest) = swarm.guest().await;
            machine.run(guest.archive.snapshots()).await.unwrap().unwrap().snapshots[0].id
        };
        let best = oldest_later(&swarm).await;
        let scorer = swarm.members.remove(5);
        scorer.machine.kill();
        swarm.order(&swarm.organiser, Order::Ban(scorer.node.net().id())).await;
        bed.sleep(seconds(90)).await;
        swarm.members.iter().for_each(|member| member.machine.power_loss());
        for member in &mut swarm.members {
            member.restart().await;
        }
        assert_eq!(oldest_later(&swarm).await, best, "the best snapshot has gone");
    });
}

#[test]
fn members_that_joined_after_its_only_scorer_was_banned_keep_the_best_snapshot() {
    run(1, |bed| async move {
        let mut swarm =
            Swarm::of_run(&bed, 5, easily_ruined, TrainConfig { step_tokens_max: Some(64) }).await;
        swarm.order(&swarm.organiser, Order::ScaleRate(0.1)).await;
        swarm.members[4].node.set_training(true);
        bed.sleep(seconds(70)).await;
        swarm.order(&swarm.organiser, Order::ScaleRate(10.0)).await;
        let oldest_later = async |swarm: &Swarm| {
            bed.sleep(seconds(200)).await;
            let (machine, guest) = swarm.guest().await;
            machine.run(guest.archive.snapshots()).await.unwrap().unwrap().snapshots[0].id
        };
        let best = oldest_later(&swarm).await;
        let scorer = swarm.members.remove(4);
        scorer.machine.kill();
        swarm.order(&swarm.organiser, Order::Ban(scorer.node.net().id())).await;
        bed.sleep(seconds(30)).await;
        for _ in 0..5 {
            swarm.add().await;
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
