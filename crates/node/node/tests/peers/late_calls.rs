//! Promise 3 on a caller that has just fallen to a fiftieth of its processor.

use hivemesh_client::Client;
use hivemesh_model::{Bits, Quantized};

use crate::*;

const FLOPS_PER_MS: f64 = 8e6;

/// How long a call to a dead host takes. `ask` must make it, and gives the caller's thread its other work.
fn time_of_a_call_s(ask: impl AsyncFnOnce(&Testbed, &Client, Vec<(PartId, Quantized)>)) -> f64 {
    run(seed(), |bed| async move {
        bed.set_links(Links::steady(100.0));
        let swarm = Swarm::of(&bed, 3, 16).await;
        let (part, (machine, guest)) = (swarm.members[1].experts()[0], swarm.guest().await);
        guest.client.forward(part, &[0.5; WIDTH]).await.unwrap();
        swarm.members[1].machine.kill();
        machine.set_cpu_cap(Some(0.08));
        guest.client.world().set_cpu_share(0.08);
        machine.set_cpu(0.02);
        ask(&bed, &guest.client, vec![(part, Quantized::new(&[0.5; WIDTH], WIDTH, Bits::Eight))]).await;
        bed.sleep(seconds(30)).await;
        let times = &guest.client.world().meter().readings().histograms["call_s"];
        assert_eq!(times.count, 2);
        times.max
    })
}

/// Spawns tasks that each take so many turns of `turn_ms`, at full speed.
fn keep_busy(world: &World, tasks: usize, turns: usize, turn_ms: f64) {
    for worker in vec![world.clone(); tasks] {
        world.spawn(async move {
            for _ in 0..turns {
                worker.count_flops(turn_ms * FLOPS_PER_MS);
                worker.give_way().await;
            }
        });
    }
}

#[test]
fn a_call_that_is_asked_for_behind_seconds_of_other_work_ends_in_time() {
    for is_in_rounds in [false, true] {
        let took_s = time_of_a_call_s(async |_, client, call| {
            keep_busy(client.world(), 78, 3, 1.0);
            drop(if is_in_rounds { client.in_rounds() } else { client.clone() }.forward_quantized(call));
        });
        assert!(took_s < 3.0, "the call took {took_s} s");
    }
}

/// It has yet to name its own deadline, and must not go behind all the other work.
#[test]
fn a_task_that_has_let_an_overdue_one_go_first_soon_has_its_turn() {
    run(seed(), |bed| async move {
        let machine = bed.machine();
        let (world, (ran, has_run)) = (machine.boot().0, futures::channel::oneshot::channel());
        let (first, second, due) = (world.clone(), world.clone(), world.now() + seconds(1));
        machine.set_cpu(0.02);
        world.spawn_urgent(async move { _ = first.unless_starved(due, std::future::pending::<()>()).await });
        bed.sleep(seconds(2)).await;
        world.spawn_urgent(async move {
            let began = second.now();
            keep_busy(&second, 78, 1, 1.0);
            second.after_overdue().await;
            ran.send(second.since(began)).unwrap();
        });
        let waited = has_run.await.unwrap();
        assert!(!waited.is_zero() && waited < seconds(1), "it waited {waited:?}");
    });
}

/// Deadlines are kept on the thread that does that work. See `journal/bugs/calls-that-had-not-begun.md`.
#[test]
fn one_turn_of_20_ms_makes_no_call_late_at_a_fiftieth_of_a_core() {
    let took_s = time_of_a_call_s(async |bed, client, call| {
        drop(client.forward_quantized(call));
        bed.sleep(Duration::from_millis(2400)).await;
        keep_busy(client.world(), 1, 1, 20.0);
    });
    assert!(took_s < 3.0, "the call took {took_s} s");
}

/// When the last of a round's messages to dead hosts has ended, and how many turns they all took. The thread falls to a
/// fiftieth of a core at `starved_at`, and each message costs what it did in `modest`.
fn end_of_a_large_round(starved_at: Duration, asked_ago: Duration) -> (Duration, usize) {
    run(seed(), |bed| async move {
        let machine = bed.machine();
        let (world, turns) = (machine.boot().0, Arc::new(Mutex::new(0)));
        bed.sleep(seconds(10)).await;
        let (asked, ticker) = (world.now() - asked_ago, world.clone());
        world.spawn(async move {
            loop {
                ticker.count_flops(0.1 * FLOPS_PER_MS);
                ticker.sleep(Duration::from_millis(10)).await;
            }
        });
        let send = |_| {
            let (caller, turns, (sender, ended)) =
                (world.clone(), turns.clone(), futures::channel::oneshot::channel());
            let mut message = Box::pin(async move {
                caller.after_overdue().await;
                caller.count_flops(0.03 * FLOPS_PER_MS);
                caller
                    .unless_starved(asked + Duration::from_millis(2600), std::future::pending::<()>())
                    .await;
                caller.count_flops(0.125 * FLOPS_PER_MS);
                sender.send(caller.since(asked)).unwrap();
            });
            world.spawn_urgent(std::future::poll_fn(move |context| {
                *turns.lock() += 1;
                message.as_mut().poll(context)
            }));
            ended
        };
        let ends = Vec::from_iter((0..280).map(send));
        bed.sleep(starved_at).await;
        machine.set_cpu(0.02);
        let last = futures::future::join_all(ends).await.into_iter().map(Result::unwrap).max().unwrap();
        (last, *turns.lock())
    })
}

#[test]
fn a_round_of_hundreds_of_messages_ends_in_time_on_a_thread_that_has_just_been_starved() {
    for starved_at_ms in [0, 150, 500] {
        let (took, _) = end_of_a_large_round(Duration::from_millis(starved_at_ms), Duration::ZERO);
        assert!(took < seconds(3), "starved at {starved_at_ms} ms, the last call took {took:?}");
    }
}

#[test]
fn messages_whose_time_is_up_before_they_begin_end_in_one_turn_each() {
    assert_eq!(end_of_a_large_round(seconds(1), Duration::from_millis(2700)).1, 280);
}

/// Its own thread shows no lag. See `journal/bugs/the-labs-cap.md`.
#[test]
fn a_host_whose_arithmetic_gets_no_processor_loses_its_experts() {
    stop_a_hosts_arithmetic(false);
}

#[test]
fn a_host_whose_arithmetic_gets_no_processor_loses_its_experts_though_it_has_unsaved_steps() {
    stop_a_hosts_arithmetic(true);
}

fn stop_a_hosts_arithmetic(has_unsaved: bool) {
    run(seed(), |bed| async move {
        bed.set_links(Links::steady(100.0));
        let swarm = Swarm::of(&bed, 5, 1024).await;
        let (host, (_machine, guest)) = (&swarm.members[4], swarm.guest().await);
        let (part, world) = (host.experts()[0], host.node.net().world().clone());
        let is_answered = async || guest.client.forward(part, &[0.5; 256 * WIDTH]).await.is_ok();
        assert!(is_answered().await);
        if has_unsaved {
            let version = async || guest.client.forward(part, &[0.5; WIDTH]).await.unwrap().version;
            let saved = version().await;
            while version().await == saved {
                assert!(teach(&guest, part, 256).await);
            }
        }
        // Later jobs wait for the ten minutes that this one takes to pay for.
        host.machine.set_cpu_cap(Some(0.1));
        host.machine.run(world.clone().compute(move || world.count_flops(60_000.0 * FLOPS_PER_MS))).await;
        let until = bed.now() + seconds(120);
        while !is_answered().await {
            assert!(
                bed.now() < until || !host.experts().contains(&part),
                "it keeps experts that it can't run"
            );
            bed.sleep(seconds(1)).await;
        }
    });
}
