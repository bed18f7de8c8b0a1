//! Nodes with little processor keep their deadlines and their caps, and get their pace back.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use hivemesh_client::CallError;
use hivemesh_ids::PartId;
use hivemesh_model::{Bits, ModelSpec, Quantized};
use hivemesh_protocol::CALL_DEADLINE;
use hivemesh_testbed::Testbed;
use hivemesh_train::{TrainConfig, Trainer};
use tokio::sync::Notify;

use crate::harness::*;
use crate::training::TEXT;

/// Every member hosts and trains, within a cap that it is told and that its machine also enforces.
async fn capped_swarm(
    bed: &Testbed,
    members: usize,
    cores: f32,
    step_tokens: usize,
) -> (Swarm, Vec<Trainer>) {
    let swarm = Swarm::start(bed, ModelSpec { grid: vec![2, 8, 8], ..small_spec() }, members, 0).await;
    let start = |member: &Member| {
        let config = TrainConfig { step_tokens_max: Some(step_tokens) };
        let trainer = Trainer::start(member.client.clone(), Arc::new(Bytes::from(TEXT)), config);
        member.machine.set_cpu_cap(Some(cores.into()));
        member.client.world().set_cpu_share(cores);
        member.host.set_cpu_share(cores / 2.0);
        trainer.set_cpu_share(cores);
        trainer.set_running(true);
        trainer
    };
    let trainers = swarm.members.iter().map(start).collect();
    (swarm, trainers)
}

/// Tokens a second and a node, counting only the visits whose gradients were applied.
async fn useful_rate(bed: &Testbed, swarm: &Swarm, time: Duration) -> f64 {
    let applied = |member: &Member| member.client.world().meter().readings().counter("visits", "applied");
    let total = || swarm.members.iter().map(applied).sum::<u64>();
    let before = total();
    bed.sleep(time).await;
    let visits_per_token = small_spec().layers * small_spec().top_k;
    (total() - before) as f64 / (visits_per_token * swarm.members.len()) as f64 / time.as_secs_f64()
}

#[test]
fn no_call_is_late_when_a_game_takes_nearly_all_of_the_processor() {
    hivemesh_testbed::run(1, |bed| async move {
        let (swarm, _trainers) = capped_swarm(&bed, 40, 1.0, 64).await;
        bed.sleep(seconds(20)).await;
        // Calls to the dead are the ones that last until their deadline.
        swarm.members[36..].iter().for_each(|member| member.machine.kill());
        for member in &swarm.members[..12] {
            member.machine.set_cpu(0.004);
            bed.sleep(seconds(1) / 3).await;
        }
        bed.sleep(seconds(30)).await;

        for member in &swarm.members[..12] {
            let slowest_s = member.client.world().meter().readings().histograms["call_s"].max;
            assert!(slowest_s < CALL_DEADLINE.as_secs_f64(), "a call took {slowest_s} s");
        }
    });
}

/// Each short turn of the network's thread shows little lag, and failing so many calls takes over a second.
#[test]
fn a_starved_node_that_falls_behind_its_socket_begins_early_to_give_up_its_many_calls() {
    hivemesh_testbed::run(1, |bed| async move {
        let swarm = Swarm::start(&bed, small_spec(), 3, 4).await;
        let [starved, dead] = [0, 1].map(|index| &swarm.members[index]);
        starved.client.watch_all();
        bed.sleep(seconds(10)).await;
        dead.machine.kill();
        let call = |caller: &Member, part, count| {
            drop(caller.client.forward_quantized(vec![(
                part,
                Quantized::new(&rows(count), small_spec().expert_width, Bits::Eight),
            )]))
        };
        for tick in 0..100 {
            swarm.members[3..].iter().for_each(|caller| call(caller, EXPERT, 400));
            match tick {
                20 => (0..800).for_each(|_| call(starved, PartId(1), 1)),
                21 => starved.machine.set_cpu(0.005),
                _ => {}
            }
            bed.sleep(seconds(1) / 10).await;
        }

        let calls = &starved.client.world().meter().readings().histograms["call_s"];
        assert_eq!(calls.count, 800);
        assert!(calls.max < CALL_DEADLINE.as_secs_f64(), "a call took {} s", calls.max);
    });
}

fn assert_none_late(member: &Member, calls: u64) {
    assert_all_ended_within(member, calls, CALL_DEADLINE);
}

fn assert_all_ended_within(member: &Member, calls: u64, limit: Duration) {
    let times = &member.client.world().meter().readings().histograms["call_s"];
    assert_eq!(times.count, calls);
    assert!(times.max < limit.as_secs_f64(), "a call took {} s", times.max);
}

/// Each expert's share is short enough to run on the thread that keeps the deadlines.
#[test]
fn a_message_for_many_small_experts_makes_no_call_of_their_starved_host_late() {
    hivemesh_testbed::run(1, |bed| async move {
        let swarm =
            Swarm::start(&bed, ModelSpec { grid: vec![2, 8, 8], expert_hidden: 512, ..small_spec() }, 2, 1)
                .await;
        let [host, dead, caller] = [0, 1, 2].map(|index| &swarm.members[index]);
        host.client.watch_all();
        bed.sleep(seconds(10)).await;
        dead.machine.kill();
        let input = Quantized::new(&rows(16), small_spec().expert_width, Bits::Eight);
        // The first runs are what tells the host that these are short.
        let message =
            || caller.client.forward_quantized((0..64).map(|at| (PartId(2 * at), input.clone())).collect());
        caller.run(message().all()).await;
        for _ in 0..50 {
            drop(host.client.forward_quantized(vec![(PartId(1), input.clone())]));
            bed.sleep(seconds(1) / 20).await;
        }
        host.machine.set_cpu(0.02);
        drop(message());
        bed.sleep(seconds(10)).await;
        assert_none_late(host, 50);
    });
}

/// A task that is spawned behind them shows its lag only when its turn comes, and that is too late.
#[test]
fn a_node_that_is_suddenly_starved_behind_many_running_tasks_begins_early_to_give_up_its_calls() {
    hivemesh_testbed::run(1, |bed| async move {
        let swarm = Swarm::start(&bed, small_spec(), 3, 0).await;
        let [starved, dead] = [0, 1].map(|index| &swarm.members[index]);
        starved.client.watch_all();
        bed.sleep(seconds(10)).await;
        dead.machine.kill();
        let (world, input) =
            (starved.client.world(), Quantized::new(&rows(1), small_spec().expert_width, Bits::Eight));
        let wake = Arc::new(Notify::new());
        for _ in 0..100 {
            let (worker, wake) = (world.clone(), wake.clone());
            world.spawn(async move {
                wake.notified().await;
                worker.count_flops(8e6);
            });
        }
        (0..800).for_each(|_| drop(starved.client.forward_quantized(vec![(PartId(1), input.clone())])));
        bed.sleep(seconds(1) / 2).await;
        starved.machine.set_cpu(0.01);
        wake.notify_waiters();
        world.spawn(async {});
        bed.sleep(seconds(20)).await;
        assert_none_late(starved, 800);
    });
}

/// One call to a dead host, whose thread is stopped without warning so long after it began. Each must end `within` so long.
fn stop_a_callers_thread(times: impl Iterator<Item = Duration>, stop: Duration, within: Duration) {
    hivemesh_testbed::run(1, |bed| async move {
        let swarm = Swarm::start(&bed, small_spec(), 3, 20).await;
        let input = Quantized::new(&rows(1), small_spec().expert_width, Bits::Eight);
        swarm.members[1].machine.kill();
        let stopped = async |(after, caller): (Duration, &Member)| {
            drop(caller.client.forward_quantized(vec![(PartId(1), input.clone())]));
            bed.sleep(after).await;
            caller.machine.pause(false);
            bed.sleep(stop).await;
            caller.machine.resume();
            bed.sleep(CALL_DEADLINE).await;
            assert_all_ended_within(caller, 1, within);
        };
        join_all(times.zip(&swarm.members[3..]).map(stopped)).await;
    });
}

#[test]
fn a_call_is_in_time_whenever_its_thread_is_stopped_for_a_third_of_a_second() {
    stop_a_callers_thread((2220..2620).step_by(20).map(Duration::from_millis), seconds(1) / 3, CALL_DEADLINE);
}

#[test]
fn a_call_whose_thread_is_stopped_past_its_deadline_ends_as_soon_as_it_runs_again() {
    let [after, stop, within] = [2550, 500, 3060].map(Duration::from_millis);
    stop_a_callers_thread([after].into_iter(), stop, within);
}

#[test]
fn a_host_whose_job_is_kept_waiting_for_the_processor_refuses_the_calls_behind_it() {
    hivemesh_testbed::run(1, |bed| async move {
        let swarm = Swarm::start(&bed, ModelSpec { expert_hidden: 1024, ..small_spec() }, 1, 1).await;
        let (host, caller, input) = (&swarm.members[0], &swarm.members[1], rows(256));
        host.machine.set_cpu_cap(Some(0.1));
        // A second of arithmetic, which takes ten to pay for.
        let world = host.client.world().clone();
        host.run(host.client.world().compute(move || world.count_flops(8e9))).await;

        let call = async || caller.run(caller.client.forward(EXPERT, &input)).await.err();
        assert_eq!([call().await, call().await], [Some(CallError::Timeout), Some(CallError::Busy)]);
        bed.sleep(seconds(10)).await;
        assert_eq!(call().await, None);
    });
}

/// The burst comes just before the first call's time is up, and earns the thread a freeze of a second.
#[test]
fn a_capped_node_gives_a_call_up_before_a_burst_of_work_has_it_frozen() {
    hivemesh_testbed::run(1, |bed| async move {
        let swarm = Swarm::start(&bed, small_spec(), 3, 0).await;
        let [capped, dead] = [0, 1].map(|index| &swarm.members[index]);
        let world = capped.client.world();
        capped.client.watch_all();
        bed.sleep(seconds(10)).await;
        capped.machine.set_cpu_cap(Some(0.08));
        world.set_cpu_share(0.08);
        dead.machine.kill();
        let input = Quantized::new(&rows(1), small_spec().expert_width, Bits::Eight);
        drop(capped.client.forward_quantized(vec![(PartId(1), input)]));
        bed.sleep(Duration::from_millis(2300)).await;
        for _ in 0..200 {
            let worker = world.clone();
            world.spawn(async move { worker.count_flops(8e6) });
        }
        bed.sleep(seconds(5)).await;

        let calls = &world.meter().readings().histograms["call_s"];
        assert_eq!(calls.count, 1);
        assert!((2.3..CALL_DEADLINE.as_secs_f64()).contains(&calls.max), "the call took {} s", calls.max);
    });
}

#[test]
fn a_capped_host_steps_its_experts_less_often_and_applies_every_gradient() {
    let steps_with = |cores| {
        hivemesh_testbed::run(1, |bed| async move {
            let swarm = Swarm::start(&bed, ModelSpec { expert_hidden: 256, ..small_spec() }, 1, 1).await;
            let (host, caller, input) = (&swarm.members[0], &swarm.members[1], rows(1));
            host.client.world().set_cpu_share(cores);
            let mut ids = Vec::new();
            for _ in 0..12 {
                let answer = caller.run(caller.client.forward(EXPERT, &input)).await.unwrap();
                caller.run(caller.client.backward(&answer.ticket, &input)).await.unwrap();
                ids.push(answer.ticket.id);
            }
            bed.sleep(seconds(10)).await;
            assert!(ids.into_iter().all(|id| swarm.times_applied(id) == 1));
            host.host.status().parts[0].version.step
        })
    };
    let (free, capped) = (steps_with(1.0), steps_with(0.01));
    assert!(free == 12 && (2..=6).contains(&capped), "{free} steps, and {capped} under a cap");
}

#[test]
fn a_host_of_many_large_experts_leaves_most_of_its_core_to_calls() {
    hivemesh_testbed::run(1, |bed| async move {
        let spec = ModelSpec { expert_hidden: 16_384, ..small_spec() };
        let swarm = Swarm::start(&bed, spec.clone(), 1, 1).await;
        let (host, caller, input) = (&swarm.members[0], &swarm.members[1], rows(1));
        let (began, spent) = (caller.client.world().now(), host.machine.cpu_time());
        let visit = async |expert| {
            let answer = caller.client.forward(PartId(expert), &input).await?;
            caller.client.backward(&answer.ticket, &input).await
        };
        for _ in 0..8 {
            let visits = caller.run(join_all((0..spec.experts()).map(visit))).await;
            assert!(visits.iter().all(Result::is_ok));
        }
        let used = (host.machine.cpu_time() - spent).div_duration_f32(caller.client.world().since(began));
        assert!(used < 0.4, "{used} of a core");
    });
}

#[test]
fn a_capped_swarm_uses_its_cap_and_has_its_pace_back_within_a_minute_of_any_disturbance() {
    const CORES: f32 = 0.01;
    hivemesh_testbed::run(1, |bed| async move {
        let (swarm, _trainers) = capped_swarm(&bed, 10, CORES, 256).await;
        let machines: Vec<_> = swarm.members.iter().map(|member| member.machine.clone()).collect();
        let spent = || machines.iter().map(|machine| machine.cpu_time()).sum::<Duration>();
        bed.sleep(seconds(30)).await;
        let before = spent();
        let usual = useful_rate(&bed, &swarm, seconds(30)).await;
        let cap_used = (spent() - before).as_secs_f32() / (30.0 * CORES * machines.len() as f32);
        assert!((0.7..1.0).contains(&cap_used), "{cap_used} of the cap was used, for {usual} tokens/s");

        let (left, right) = machines.split_at(5);
        let disturbances: [(&str, &dyn Fn()); 3] = [
            ("games", &|| machines.iter().for_each(|machine| machine.set_cpu(0.002))),
            ("a pause", &|| left.iter().for_each(|machine| machine.pause(false))),
            ("a partition", &|| bed.partition(left, right)),
        ];
        for (name, disturb) in disturbances {
            disturb();
            bed.sleep(seconds(30)).await;
            bed.heal();
            machines.iter().for_each(|machine| machine.set_cpu(1.0));
            machines.iter().for_each(|machine| machine.resume());
            bed.sleep(seconds(30)).await;
            let rate = useful_rate(&bed, &swarm, seconds(30)).await;
            assert!(rate > 0.8 * usual, "{rate} tokens/s after {name}, and {usual} before");
        }
    });
}
