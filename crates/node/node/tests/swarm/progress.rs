use std::time::UNIX_EPOCH;

use hivemesh_client::{Answer, CallError};
use hivemesh_custody::SnapshotId;
use hivemesh_node::Progress;
use hivemesh_run::{Order, Schedule, Validation};
use hivemesh_testbed::run;

use super::*;

const LENGTH: u64 = 20_000;

fn with_length(run: RunFile) -> RunFile {
    let schedule = Schedule { tokens: Some(LENGTH), ..Schedule::default() };
    RunFile { schedule, validation: Some(Validation { every_s: 10, tokens: 64 }), ..run }
}

fn endless(run: RunFile) -> RunFile {
    RunFile { schedule: Schedule::default(), ..with_length(run) }
}

impl Swarm {
    pub async fn until(&self, what: &str, holds: impl Fn(&Node) -> bool) {
        for _ in 0..300 {
            if self.members.iter().all(|member| holds(&member.node)) {
                return;
            }
            self.bed.sleep(seconds(1)).await;
        }
        panic!("never {what}: {:#?}", self.progress());
    }

    pub fn progress(&self) -> Progress {
        self.members[0].node.progress()
    }

    async fn last_snapshot(&self) -> SnapshotId {
        self.until("ended", |node| node.progress().has_ended && node.status().last_snapshot.is_some()).await;
        self.bed.sleep(seconds(30)).await;
        let id = self.members[0].node.status().last_snapshot.unwrap();
        let (machine, guest) = self.guest().await;
        let kept = machine.run(guest.archive.snapshots()).await.unwrap().unwrap();
        assert!(kept.get(id).unwrap().is_complete());
        machine.kill();
        id
    }
}

#[test]
fn a_run_ends_at_its_length_without_its_founder_and_can_be_extended_and_rolled_back() {
    run(4, |bed| async move {
        let mut swarm = Swarm::of_run(&bed, 7, with_length, TrainConfig { step_tokens_max: Some(128) }).await;
        swarm.members[1..4].iter().for_each(|member| member.node.set_training(true));
        swarm.until("scored", |node| node.progress().latest().is_some()).await;
        // The founder's unsaved steps take this point with them, and the next have no loss until its experts are back.
        let first_loss = swarm.progress().latest().unwrap().bits_per_byte.unwrap();
        swarm.members.remove(0).machine.kill();
        swarm.invite = swarm.invite.with_addresses([swarm.members[0].machine.address()]);
        swarm.add().await;

        let first = swarm.last_snapshot().await;
        let (ended, trained) = (swarm.progress(), swarm.members.iter().map(Member::tokens).sum::<u64>());
        let counted = ended.tokens.unwrap();
        assert!(
            LENGTH <= counted && counted <= trained && trained < counted * 3 / 2,
            "{counted} of {trained}"
        );
        assert!(swarm.members.iter().all(|member| member.node.progress().curve == ended.curve));
        assert!(
            ended.latest().unwrap().bits_per_byte.unwrap() < 0.56 * first_loss && ended.rate == 0.05,
            "{ended:?}"
        );

        swarm.members.iter().for_each(|member| member.machine.power_loss());
        for member in &mut swarm.members {
            member.restart().await;
            member.node.set_training(true);
        }
        bed.sleep(seconds(60)).await;
        assert!(swarm.members.iter().all(|member| member.tokens() == 0));
        assert!(swarm.progress().tokens.unwrap().abs_diff(counted) < 5);
        assert_eq!(swarm.progress().curve, ended.curve);

        swarm.members[2..].iter().for_each(|member| member.node.set_training(false));
        swarm.order(&swarm.organiser, Order::Extend(2 * LENGTH)).await;
        swarm.until("extended", |node| node.progress().planned_tokens == Some(2 * LENGTH)).await;
        assert!(swarm.last_snapshot().await > first && swarm.progress().tokens >= Some(2 * LENGTH));

        swarm.order(&swarm.organiser, Order::Pause(true)).await;
        let (machine, guest) = swarm.guest().await;
        machine.run(guest.roll_back(&swarm.organiser, first, false)).await.unwrap().unwrap();
        let rate = (1.0 - counted as f64 / (2 * LENGTH) as f64) as f32;
        swarm.until("rolled back", |node| (node.progress().rate - rate).abs() < 0.001).await;
    });
}

#[test]
fn the_last_snapshot_of_a_run_that_ends_at_its_best_is_the_best() {
    run(4, |bed| async move {
        let swarm = Swarm::of_run(&bed, 7, with_length, TrainConfig { step_tokens_max: Some(128) }).await;
        swarm.members[1..4].iter().for_each(|member| member.node.set_training(true));
        let (last, (machine, guest)) = (swarm.last_snapshot().await, swarm.guest().await);
        let list = machine.run(guest.archive.snapshots()).await.unwrap().unwrap();
        let bests = machine.run(guest.best_snapshots(&list)).await.unwrap();
        assert!(bests.iter().all(|&best| best >= Some(last)), "{bests:?}");
    });
}

#[test]
fn the_best_snapshot_moves_past_the_last_score_of_a_second_trainer() {
    run(4, |bed| async move {
        let swarm = Swarm::of_run(&bed, 7, with_length, TrainConfig { step_tokens_max: Some(128) }).await;
        swarm.members[1..3].iter().for_each(|member| member.node.set_training(true));
        swarm.until("scored", |node| node.progress().latest().is_some_and(|point| point.scorers == 2)).await;
        swarm.members[2].node.set_training(false);
        let (_, (machine, guest)) = (swarm.last_snapshot().await, swarm.guest().await);
        let shared = swarm.progress().curve.into_iter().rfind(|point| point.scorers == 2).unwrap();
        let best_until_s = machine.run(guest.best_until_s()).await.unwrap();
        // The loss may rise again before the end, but it has fallen since the second trainer stopped.
        assert!(best_until_s > Some(shared.unix_s), "an earlier snapshot is called the best");
    });
}

#[test]
fn a_newcomer_trains_on_a_shard_that_no_call_can_carry_whole() {
    run(1, |bed| async move {
        let large = |run: RunFile| RunFile {
            model: hivemesh_model::ModelSpec {
                vocab: 4_200_000 / run.model.width,
                vocabulary_shard_params: Some(1 << 23),
                ..run.model
            },
            ..run
        };
        let mut swarm = Swarm::of_run(&bed, 4, large, TrainConfig { step_tokens_max: Some(16) }).await;
        swarm.members[0].node.set_training(true);
        let trains = async |member: &Member, tokens| {
            for _ in 0..240 {
                if member.tokens() >= tokens {
                    return;
                }
                bed.sleep(seconds(1)).await;
            }
            panic!("it doesn't train: {:?}", member.node.status().train);
        };
        trains(&swarm.members[0], 48).await;
        swarm.members[0].node.set_training(false);
        bed.sleep(seconds(120)).await;
        // Restarted owners have no deltas from the initial weights.
        swarm.members.iter().for_each(|member| member.machine.power_loss());
        for member in &mut swarm.members {
            member.restart().await;
        }
        bed.sleep(seconds(40)).await;
        swarm.add().await;
        swarm.members[4].node.set_training(true);
        trains(&swarm.members[4], 1).await;
    });
}

#[test]
fn a_rollback_with_no_trainer_left_takes_back_the_count_and_the_end() {
    run(4, |bed| async move {
        let mut swarm = Swarm::of_run(&bed, 5, with_length, TrainConfig { step_tokens_max: Some(128) }).await;
        let (machine, guest) = swarm.guest().await;
        swarm.members[1..4].iter().for_each(|member| member.node.set_training(true));
        swarm.until("scored", |node| node.progress().latest().is_some()).await;
        let early = machine.run(guest.take_snapshot(&swarm.organiser)).await.unwrap().unwrap();
        swarm.last_snapshot().await;
        swarm.members.iter_mut().for_each(|member| member.node.set_training(false));
        machine.run(guest.roll_back(&swarm.organiser, early.id, false)).await.unwrap().unwrap();
        // A guest has only the curve, like a member that nobody calls.
        let of_the_curve = machine.run(guest.progress()).await.unwrap().unwrap().tokens;
        let counts = swarm
            .members
            .iter()
            .flat_map(|Member { node, .. }| [node.progress().tokens, node.host().swarm_tokens()]);
        let counts = Vec::from_iter(counts.chain([of_the_curve]));
        assert!(counts.iter().all(|&count| count < Some(LENGTH)), "{counts:?}");
    });
}

#[test]
fn newcomers_do_not_train_a_run_that_has_ended() {
    run(4, |bed| async move {
        bed.set_links(hivemesh_testbed::Links::steady(2.0));
        let mut swarm = Swarm::of_run(&bed, 4, with_length, TrainConfig { step_tokens_max: Some(128) }).await;
        swarm.members[1..].iter().for_each(|member| member.node.set_training(true));
        swarm.last_snapshot().await;
        for _ in 0..4 {
            let config = NodeConfig { start_paused: false, ..swarm.config() };
            swarm.members.push(Member::start(bed.machine(), config).await);
        }
        bed.sleep(seconds(30)).await;
        assert_eq!(Vec::from_iter(swarm.members[4..].iter().map(Member::tokens)), [0; 4]);
    });
}

#[test]
fn a_suspension_of_most_members_leaves_no_loss_on_the_curve() {
    for (offset_s, asleep) in [(1, 5), (5, 5), (9, 5), (3, 3)] {
        run(offset_s, |bed| async move {
            let swarm = Swarm::of_run(&bed, 6, endless, TrainConfig { step_tokens_max: Some(128) }).await;
            swarm.members.iter().for_each(|member| member.node.set_training(true));
            bed.sleep(seconds(40 + offset_s)).await;
            let unix_s =
                || swarm.members[0].node.net().world().wall().duration_since(UNIX_EPOCH).unwrap().as_secs();
            let (began_s, sleepers) = (unix_s(), &swarm.members[6 - asleep..]);
            let experts =
                |member: &Member| member.node.host().status().parts.iter().any(|held| held.part.0 < 8);
            assert!(sleepers.iter().any(experts));
            sleepers.iter().for_each(|member| member.machine.pause(false));
            bed.sleep(seconds(60)).await;
            let has_stayed_out = swarm.members[0].node.client().available_experts().len() < 8;
            sleepers.iter().for_each(|member| member.machine.resume());
            bed.sleep(seconds(60)).await;
            let curve = swarm.progress().curve;
            let scored = |times: std::ops::Range<u64>| {
                curve
                    .iter()
                    .filter(|point| times.contains(&point.unix_s) && point.bits_per_token.is_some())
                    .count()
            };
            assert!(has_stayed_out || asleep < 5);
            assert!(!has_stayed_out || scored(began_s + 1..began_s + 60) == 0, "from {began_s}: {curve:#?}");
            assert!(
                scored(0..began_s) >= 3 && scored(began_s + 60..u64::MAX) >= 3,
                "from {began_s}: {curve:#?}"
            );
        });
    }
}

#[test]
fn a_run_has_no_speed_while_it_stands_still_nor_across_that_time() {
    for is_ordered in [true, false] {
        run(4, |bed| async move {
            let long = |run| RunFile {
                schedule: Schedule { tokens: Some(1 << 30), ..Schedule::default() },
                ..with_length(run)
            };
            let swarm = Swarm::of_run(&bed, 4, long, TrainConfig { step_tokens_max: Some(128) }).await;
            let set_training =
                |trains| swarm.members.iter().for_each(|member| member.node.set_training(trains));
            let hold = async |is_held: bool| match is_ordered {
                true => _ = swarm.order(&swarm.organiser, Order::Pause(is_held)).await,
                false => set_training(!is_held),
            };
            set_training(true);
            bed.sleep(seconds(64)).await;
            let speed = swarm.progress().tokens_per_s.unwrap();
            hold(true).await;
            bed.sleep(seconds(if is_ordered { 5 } else { 70 })).await;
            assert_eq!((swarm.progress().tokens_per_s, swarm.progress().remaining_s), (None, None));
            bed.sleep(seconds(300)).await;
            let held_s = swarm.progress().curve.last().unwrap().unix_s;
            hold(false).await;
            bed.sleep(seconds(60)).await;
            assert!(
                swarm.progress().tokens_per_s > Some(speed / 2.0) && swarm.progress().remaining_s.is_some()
            );
            let (machine, guest) = swarm.guest().await;
            machine.run(guest.progress()).await.unwrap();
            let later = guest.history().into_iter().filter(|(point, _)| point.unix_s > held_s);
            let breaks = Vec::from_iter(later.map(|(_, figures)| figures.unwrap().follows_a_break));
            assert!(breaks.len() > 3 && breaks[0] && !breaks[1..].contains(&true), "{breaks:?}");
        });
    }
}

#[test]
fn a_fast_clock_takes_no_point_off_the_others_curve() {
    assert_the_curve_stands_beside_a_fast_clock(4);
}

/// See `journal/bugs/scores-and-wrong-clocks.md`.
#[test]
fn a_fast_clock_takes_no_point_off_the_curve_in_a_swarm_of_two() {
    assert_the_curve_stands_beside_a_fast_clock(2);
}

fn assert_the_curve_stands_beside_a_fast_clock(members: usize) {
    run(4, |bed| async move {
        let swarm = Swarm::of_run(&bed, members, endless, TrainConfig { step_tokens_max: Some(128) }).await;
        swarm.members[members - 1].machine.set_clock(60.0, 0.0);
        swarm.members.iter().for_each(|member| member.node.set_training(true));
        bed.sleep(seconds(100)).await;
        for _ in 0..30 {
            bed.sleep(seconds(1)).await;
            assert!(swarm.progress().curve.len() >= 8, "points have gone: {:?}", swarm.progress());
        }
        let (machine, guest) = swarm.guest().await;
        let seen = machine.run(guest.progress()).await.unwrap().unwrap();
        assert!(seen.curve.len() + 1 >= swarm.progress().curve.len(), "a guest lacks points: {seen:?}");
    });
}

#[test]
fn hosts_count_the_rows_of_a_caller_that_follows_no_experts() {
    run(4, |bed| async move {
        let for_python = |run: RunFile| RunFile {
            model: ModelSpec { dense_params: Some(1000), ..run.model.clone() },
            ..with_length(run)
        };
        let swarm = Swarm::of_run(&bed, 4, for_python, TrainConfig::default()).await;
        let ((machine, guest), rows) = (swarm.guest().await, [0.5; 10 * 16]);
        for expert in (0..8).map(hivemesh_ids::PartId) {
            let answer = machine.run(guest.client.forward(expert, &rows)).await.unwrap().unwrap();
            machine.run(guest.client.backward(&answer.ticket, &rows)).await.unwrap().unwrap();
        }
        let tokens = 80 / guest.run.model.visits_per_token() as u64;
        swarm.until("counted", |node| node.progress().tokens == Some(tokens)).await;
    });
}

#[test]
fn a_run_for_python_takes_no_gradient_past_its_length() {
    run(4, |bed| async move {
        let for_python = |run: RunFile| RunFile {
            model: ModelSpec { dense_params: Some(1000), ..run.model },
            schedule: Schedule { tokens: Some(5), ..Schedule::default() },
            ..run
        };
        let swarm = Swarm::of_run(&bed, 4, for_python, TrainConfig::default()).await;
        let ((machine, guest), rows) = (swarm.guest().await, [0.5; 10 * 16]);
        let teach = async |expert| {
            let answer = machine
                .run(guest.client.forward(hivemesh_ids::PartId(expert), &rows))
                .await
                .unwrap()
                .unwrap();
            machine.run(guest.client.backward(&answer.ticket, &rows)).await.unwrap()
        };
        for expert in 0..8 {
            let is_past_length = u64::from(10 * expert) >= 5 * guest.run.model.visits_per_token() as u64;
            assert!(teach(expert).await.is_ok() || is_past_length, "it was refused before its length");
        }
        swarm.until("ended", |node| node.progress().has_ended).await;
        bed.sleep(seconds(60)).await;
        assert!(teach(0).await.is_err(), "it trains a run that has ended");
    });
}

#[test]
fn the_best_snapshot_follows_a_run_that_is_down_to_one_trainer() {
    run(4, |bed| async move {
        let swarm = Swarm::of_run(&bed, 7, with_length, TrainConfig { step_tokens_max: Some(128) }).await;
        swarm.members[1..3].iter().for_each(|member| member.node.set_training(true));
        swarm.until("scored", |node| node.progress().latest().is_some_and(|point| point.scorers == 2)).await;
        swarm.members[2].node.set_training(false);
        let (last, (machine, guest)) = (swarm.last_snapshot().await, swarm.guest().await);
        let list = machine.run(guest.archive.snapshots()).await.unwrap().unwrap();
        let [_, best] = machine.run(guest.best_snapshots(&list)).await.unwrap();
        assert_eq!(best, Some(last), "an earlier snapshot is called the best");
    });
}

#[test]
fn a_pause_stops_a_program_in_a_run_without_dense_params() {
    run(4, |bed| async move {
        let swarm = Swarm::of_run(&bed, 4, |run| run, TrainConfig::default()).await;
        let ((machine, guest), rows) = (swarm.guest().await, [0.5; 16]);
        let program = guest.client.for_program();
        let answer = machine.run(program.forward(hivemesh_ids::PartId(0), &rows)).await.unwrap().unwrap();
        for (order, refusal) in [(Order::Pause(true), Some(CallError::Busy)), (Order::Pause(false), None)] {
            swarm.order(&swarm.organiser, order).await;
            bed.sleep(seconds(10)).await;
            assert_eq!(machine.run(program.backward(&answer.ticket, &rows)).await.unwrap().err(), refusal);
        }
    });
}

#[test]
fn a_restored_part_learns_nothing_from_a_programs_step_that_met_a_ruined_one() {
    // Parts may all go back between two steps.
    assert!([0, 3, 6].map(steps_that_meet_both_sides).iter().sum::<u32>() > 0);
}

/// Each must teach nothing. The steps begin `late_s` after the rollback.
fn steps_that_meet_both_sides(late_s: u64) -> u32 {
    run(4, |bed| async move {
        let swarm = Swarm::of_run(&bed, 5, |run| run, TrainConfig::default()).await;
        let ((machine, guest), rows) = (swarm.guest().await, [0.5; 16]);
        let program = guest.client.for_program();
        let calls = Vec::from_iter((0..8).map(|expert| (hivemesh_ids::PartId(expert), &rows[..])));
        let forward = async || machine.run(program.forward_many(&calls)).await.unwrap().unwrap();
        let taken = async |answers: &[Result<Answer, CallError>]| {
            let calls = Vec::from_iter(answers.iter().flatten().map(|answer| (&answer.ticket, &rows[..])));
            machine.run(program.backward_many(&calls)).await.unwrap().unwrap().iter().flatten().count()
        };
        guest.follow_experts();
        bed.sleep(seconds(10)).await;
        assert_eq!(taken(&forward().await).await, 8);
        let snapshot = machine.run(guest.take_snapshot(&swarm.organiser)).await.unwrap().unwrap();
        let before = Vec::from_iter(forward().await.into_iter().map(|answer| answer.unwrap().version));
        let steps = async {
            let (mut mixed_steps, mut last_taken) = (0, 0);
            bed.sleep(seconds(late_s)).await;
            for _ in 0..16 {
                let mut answers = Vec::new();
                for &(expert, rows) in &calls {
                    answers.push(machine.run(program.forward(expert, rows)).await.unwrap());
                    bed.sleep(seconds(1)).await;
                }
                let is_old =
                    |answer: &Answer| answer.version.same_epoch(before[answer.ticket.part.0 as usize]);
                last_taken = taken(&answers).await;
                if answers.iter().flatten().any(is_old) && !answers.iter().flatten().all(is_old) {
                    assert_eq!(last_taken, 0, "a step that met both sides was learned from");
                    mixed_steps += 1;
                }
            }
            assert_eq!(last_taken, 8);
            mixed_steps
        };
        let rollback = machine.run(guest.roll_back(&swarm.organiser, snapshot.id, false));
        let (rolled_back, mixed_steps) = futures::future::join(rollback, steps).await;
        rolled_back.unwrap().unwrap();
        mixed_steps
    })
}

/// On about one seed in five the run ends a little above its lowest loss, from which it has no snapshot.
#[test]
fn the_last_snapshot_is_the_best_though_a_run_ends_a_little_above_its_lowest_loss() {
    let ends_above = |seed| {
        run(seed, |bed| async move {
            let swarm = Swarm::of_run(&bed, 5, with_length, TrainConfig { step_tokens_max: Some(128) }).await;
            swarm.members[1].node.set_training(true);
            bed.sleep(seconds(100)).await;
            let (last, (machine, guest)) = (swarm.last_snapshot().await, swarm.guest().await);
            let list = machine.run(guest.archive.snapshots()).await.unwrap().unwrap();
            let [_, best] = machine.run(guest.best_snapshots(&list)).await.unwrap();
            assert_eq!(best, Some(last), "seed {seed}");
            machine.run(guest.best_until_s()).await.unwrap() < Some(last.0)
        })
    };
    assert!(
        (0..8).filter(|&seed| ends_above(seed)).count() > 0 || (8..40).any(ends_above),
        "no run ends above it"
    );
}

#[test]
fn a_hosts_count_does_not_fall_while_it_is_away_and_catches_up_as_it_returns() {
    // One with no room for parts has no callers.
    for (is_asleep, has_parts) in [(false, true), (true, true), (false, false)] {
        run(4, |bed| async move {
            let rarely = |run| RunFile { validation: Some(Validation { every_s: 120, tokens: 64 }), ..run };
            let mut swarm = Swarm::of_run(
                &bed,
                4 + usize::from(has_parts),
                rarely,
                TrainConfig { step_tokens_max: Some(128) },
            )
            .await;
            let (machine, config) = match swarm.members.split_off(4).pop() {
                Some(Member { machine, config, .. }) => (machine, config),
                None => (
                    bed.machine(),
                    NodeConfig {
                        allowance: Allowance { memory_bytes: Some(1), ..swarm.allowance },
                        ..swarm.config()
                    },
                ),
            };
            machine.kill();
            let host = Member::start(machine, NodeConfig { train: false, ..config }).await;
            swarm.members[..3].iter().for_each(|member| member.node.set_training(true));
            bed.sleep(seconds(100)).await;
            match is_asleep {
                true => host.machine.pause(true),
                false => bed.partition(
                    &[&host.machine],
                    &Vec::from_iter(swarm.members.iter().map(|one| &one.machine)),
                ),
            }
            let before = host.node.progress().tokens.unwrap();
            bed.sleep(seconds(80)).await;
            assert!(host.node.progress().tokens >= Some(before), "it has fallen");
            // The trainer at rest hears from each host only every 20 s, and the host may go by its count.
            let reached = swarm.members.iter().filter_map(|member| member.node.progress().tokens).min();
            if is_asleep {
                host.machine.resume()
            } else {
                bed.heal()
            }
            bed.sleep(seconds(if is_asleep { 7 } else { 20 })).await;
            let shown = host.node.progress().tokens;
            assert!(shown >= reached, "it shows {shown:?}, where the swarm had {reached:?}");
        });
    }
}

/// The client can reach the council and the heir. See `journal/bugs/two-owners-took-gradients.md`.
#[test]
#[should_panic(expected = "the deposed owner answers")]
fn known_bug_a_client_that_enters_by_a_deposed_owner_is_not_answered_by_it() {
    for seed in 0..8 {
        run(seed, |bed| async move {
            let swarm = Swarm::of(&bed, 7).await;
            let ((machine, guest), rows, part) =
                (swarm.guest().await, [0.5; 16], hivemesh_ids::PartId(seed as u32));
            let owns = |one: &&Member| one.node.host().status().parts.iter().any(|held| held.part == part);
            let (old, rest): (Vec<_>, Vec<_>) = swarm.members.iter().partition(owns);
            let others = Vec::from_iter(rest.iter().map(|one| &one.machine).chain([&machine]));
            bed.partition(&[&old[0].machine], &others);
            let seen = loop {
                if let Ok(answer) = machine.run(guest.client.forward(part, &rows)).await.unwrap() {
                    break answer.version;
                }
                bed.sleep(seconds(1)).await;
            };
            let invite = swarm.invite.with_addresses([old[0].machine.address()]);
            for _ in 0..12 {
                let Ok((machine, guest)) = swarm.visit(Identity::generate(&mut bed.rng()), &invite).await
                else {
                    continue;
                };
                let answer = machine.run(guest.client.forward(part, &rows)).await.unwrap();
                assert!(answer.ok().is_none_or(|answer| answer.version >= seen), "the deposed owner answers");
                machine.kill();
            }
        });
    }
}
