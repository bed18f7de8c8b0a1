//! Overloaded experts refuse rather than queue, and go on serving those who ask for little.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hivemesh_client::{Backpressure, CallError, Client};
use hivemesh_ids::PartId;
use hivemesh_model::ModelSpec;
use hivemesh_model::{Bits, Quantized};
use hivemesh_protocol::CALL_DEADLINE;
use hivemesh_protocol::calls::{Forward, ForwardInput, ForwardItem, HostLimit, TrainerPace};
use hivemesh_testbed::Links;
use hivemesh_train::Instalments;
use parking_lot::Mutex;

use crate::harness::*;

#[derive(Clone, Default)]
struct Outcomes(Arc<Mutex<BTreeMap<&'static str, usize>>>);

impl Outcomes {
    fn call(&self, caller: &Member, row_count: usize) {
        let (client, outcomes) = (caller.client.clone(), self.clone());
        caller.client.world().spawn(async move {
            let began = client.world().now();
            let result = client.forward(EXPERT, &rows(row_count)).await;
            assert!(client.world().since(began) < CALL_DEADLINE);
            *outcomes.0.lock().entry(result.as_ref().map_or_else(CallError::name, |_| "ok")).or_default() +=
                1;
        });
    }

    fn share(&self, outcome: &str) -> f64 {
        let counts = self.0.lock();
        counts.get(outcome).copied().unwrap_or(0) as f64 / counts.values().sum::<usize>() as f64
    }
}

#[test]
fn a_storm_is_refused_while_modest_callers_are_served() {
    hivemesh_testbed::run(1, |bed| async move {
        let swarm = Swarm::start(&bed, small_spec(), 3, 8).await;
        swarm.members[0].machine.set_mbps(10.0, 50.0);
        let (stormers, modest) = swarm.members[3..].split_at(3);
        stormers.iter().for_each(|member| member.machine.set_mbps(50.0, 50.0));

        // Together the storm asks for 26 Mbps of answers.
        let (stormed, served) = (Outcomes::default(), Outcomes::default());
        for tick in 0..2500 {
            stormers.iter().for_each(|caller| stormed.call(caller, 512));
            if tick % 20 == 0 {
                modest.iter().for_each(|caller| served.call(caller, 16));
            }
            bed.sleep(seconds(16) / 1000).await;
        }
        bed.sleep(CALL_DEADLINE).await;

        let report = format!("storm {:?}, modest {:?}", stormed.0.lock(), served.0.lock());
        assert!(served.share("ok") > 0.9, "{report}");
        assert!(stormed.share("ok") > 0.15, "{report}");
        assert!(stormed.share("busy") > 0.8 * (1.0 - stormed.share("ok")), "{report}");
    });
}

/// Each call would read the expert's weights if it came alone.
#[test]
fn a_host_allows_the_rate_that_would_fill_its_processor_when_calls_share_batches() {
    hivemesh_testbed::run(1, |bed| async move {
        bed.set_links(Links::steady(100.0));
        let spec = ModelSpec { expert_hidden: 32_768, grid: vec![2, 2, 2], ..small_spec() };
        let swarm = Swarm::start(&bed, spec, 1, 1).await;
        swarm.members.iter().for_each(|member| member.machine.set_mbps(1000.0, 1000.0));
        let (host, caller) = (&swarm.members[0].client, &swarm.members[1]);
        let call = async |first_number| {
            let input = ForwardInput::Rows(Quantized::new(&rows(1), small_spec().expert_width, Bits::Four));
            let forward = Forward {
                client: caller.client.id(),
                first_number,
                fair_rows: Vec::new(),
                outcomes: None,
                pace: Some(TrainerPace { made: 100.0, wanted: 1e9, relieves_hosts: true }),
                swarm_tokens: None,
                reply_bits: Bits::Four,
                items: vec![ForwardItem { part: EXPERT, input }],
                certificates_wanted: Vec::new(),
                bookmarks: Vec::new(),
            };
            let deadline = caller.client.world().now() + CALL_DEADLINE;
            caller.client.net().call(host.net().id(), &forward, deadline).await.unwrap().notice
        };
        let (began, mut allowance) = (bed.now(), None);
        for burst in 0..60 {
            let notices = caller.run(join_all((32 * burst..32 * (burst + 1)).map(call))).await;
            allowance = notices[0].allowance;
            bed.sleep(seconds(9) / 10).await;
        }
        let (readings, allowance) = (host.world().meter().readings(), allowance.unwrap());
        assert!(readings.counter("calls_batched", "") > 60 * 16);
        let busy = readings.counter("job_cpu_us", "experts") as f32 / (bed.now() - began).as_micros() as f32;
        let filled = busy / host.world().cores() * allowance.tokens_per_s / 100.0;
        assert!(
            allowance.limit == HostLimit::Processor && (0.7..0.95).contains(&filled),
            "{allowance:?}: {filled}"
        );
    });
}

/// What the downlink drops can't be refused by the host, so the callers' own clients have to refuse it.
#[test]
fn a_storm_that_overflows_the_downlink_is_refused_too() {
    for (seed, up_mbps, down_mbps) in [(1, 12.0, 46.0), (2, 40.0, 12.0), (3, 10.0, 10.0)] {
        hivemesh_testbed::run(seed, |bed| async move {
            let swarm = Swarm::start(&bed, small_spec(), 3, 12).await;
            swarm.members[0].machine.set_mbps(up_mbps, down_mbps);
            let (stormers, modest) = swarm.members[3..].split_at(8);

            // Eight callers at 8 Mbps each, for 30 s.
            let (stormed, served) = (Outcomes::default(), Outcomes::default());
            for tick in 0..900 {
                stormers.iter().for_each(|caller| stormed.call(caller, 1024));
                if tick % 10 == 0 {
                    modest.iter().for_each(|caller| served.call(caller, 16));
                }
                bed.sleep(seconds(1) / 30).await;
            }
            bed.sleep(CALL_DEADLINE).await;

            let report = format!("seed {seed}: storm {:?}, modest {:?}", stormed.0.lock(), served.0.lock());
            assert!(served.share("ok") > 0.9, "{report}");
            assert!(stormed.share("ok") > 0.5 * up_mbps.min(down_mbps) / 64.0, "{report}");
            assert!(stormed.share("busy") > 0.8 * (1.0 - stormed.share("ok")), "{report}");
        });
    }
}

#[test]
fn batches_that_wait_for_their_own_link_go_one_at_a_time_and_none_is_lost() {
    hivemesh_testbed::run(1, |bed| async move {
        let swarm = Swarm::start(&bed, small_spec(), 8, 1).await;
        let caller = &swarm.members[8];
        caller.machine.set_mbps(10.0, 10.0);

        // Each is a third of a second of the link, so all together would miss the deadline.
        let (backpressure, input) = (Backpressure::new(caller.client.clone()), rows(1500));
        let calls: Vec<_> = (0..8).map(|expert| (PartId(expert), &input[..])).collect();
        let batch = async |_| {
            backpressure.wait_for_room().await;
            caller.client.forward_many(&calls).await.unwrap()
        };
        let results = caller.run(join_all((0..12).map(batch))).await;
        let failures: Vec<_> = results.into_iter().flatten().filter_map(Result::err).collect();
        assert_eq!(failures, []);
    });
}

#[test]
fn a_host_whose_downlink_is_full_says_so_though_nothing_waits_in_its_queues() {
    hivemesh_testbed::run(2, |bed| async move {
        let swarm = Swarm::start(&bed, small_spec(), 3, 4).await;
        swarm.members.iter().for_each(|member| member.machine.set_mbps(50.0, 50.0));
        swarm.members[0].machine.set_mbps(50.0, 10.0);
        let pressure_at = async |row_count| {
            for _ in 0..400 {
                swarm.members[3..].iter().for_each(|caller| Outcomes::default().call(caller, row_count));
                bed.sleep(seconds(1) / 20).await;
            }
            swarm.members[0].host.status().pressure
        };
        // About 3 Mbps of requests, and then 9.
        let (easy, full) = (pressure_at(128).await, pressure_at(384).await);
        assert!(easy < 0.1 && full > 0.9, "{easy}, then {full}");
    });
}

/// How many of 18 calls are answered, which together take three seconds of the caller's link.
fn answered_of_a_large_round(seed: u64, links: Links, instalments: Option<Arc<Instalments>>) -> usize {
    hivemesh_testbed::run(seed, |bed| async move {
        bed.set_links(links);
        let swarm = Swarm::start(&bed, small_spec(), 18, 1).await;
        let caller = &swarm.members[18];
        caller.machine.set_mbps(10.0, 10.0);

        // Each call's size tells it from the others.
        let input =
            |expert| Quantized::new(&rows(6000 + expert as usize), small_spec().expert_width, Bits::Eight);
        let calls = (0..18).map(|expert| (PartId(expert), input(expert))).collect();
        let describe = |(part, input): &(PartId, Quantized)| (*part, input.wire_bytes());
        let replies = match instalments {
            Some(instalments) => instalments.send(&caller.client, calls, describe, Client::forward_streamed),
            None => caller.client.forward_streamed(calls),
        };
        let results = caller.run(replies.all()).await;
        assert!(swarm.slowest_recorded_call() <= CALL_DEADLINE);
        let answers = (0..).zip(results).filter_map(|(expert, result)| Some((expert, result.ok()?)));
        answers.inspect(|(expert, answer)| assert_eq!(answer.ticket.part.0, *expert)).count()
    })
}

#[test]
fn a_round_too_large_for_one_deadline_gets_through_when_the_trainer_asks_in_instalments() {
    let lossless = Links { loss: 0.0, ..Links::HOME };
    let at_once = answered_of_a_large_round(1, lossless.clone(), None);
    for seed in 1..=10 {
        let spread = answered_of_a_large_round(seed, lossless.clone(), Some(Arc::default()));
        assert!(at_once < 14 && spread == 18, "seed {seed}: {at_once} at once, and {spread} in instalments");
    }
}

/// A trainer waits for nine tenths of a round.
#[test]
fn large_rounds_in_instalments_lose_under_a_tenth_of_their_calls_on_lossy_paths() {
    let at_once = answered_of_a_large_round(1, Links::HOME, None);
    let spread = |seed| answered_of_a_large_round(seed, Links::HOME, Some(Arc::default()));
    let spread: usize = (1..=16).map(spread).sum();
    assert!(at_once < 14 && 10 * spread > 9 * 18 * 16, "{at_once} at once, and {spread} in 16 rounds");
}

/// A request that needs a resend is answered late, when another reply has the downlink. There is no time for a second.
#[test]
#[should_panic(expected = "a long call to a far host timed out")]
fn known_bug_a_large_round_loses_no_call_on_lossy_paths() {
    for seed in 1..=60 {
        let spread = answered_of_a_large_round(seed, Links::HOME, Some(Arc::default()));
        assert_eq!(spread, 18, "a long call to a far host timed out");
    }
}

/// Promise 3 counts from when a call is asked for. Returns how long `calls` took, through a link of 10 Mbps.
fn time_of(calls: impl AsyncFnOnce(&Member)) -> Duration {
    hivemesh_testbed::run(1, |bed| async move {
        let swarm = Swarm::start(&bed, small_spec(), 18, 1).await;
        let (caller, asked) = (&swarm.members[18], bed.now());
        caller.machine.set_mbps(10.0, 10.0);
        caller.run(calls(caller)).await;
        let (took, recorded) = (bed.now() - asked, swarm.slowest_recorded_call());
        assert!(
            took.abs_diff(recorded) < seconds(1) / 100,
            "it took {took:?}, and the record says {recorded:?}"
        );
        took
    })
}

#[test]
fn a_trainers_wait_in_the_pacer_is_within_the_deadline() {
    let took = time_of(async |caller| {
        let input = Quantized::new(&rows(9000), small_spec().expert_width, Bits::Eight);
        let calls = (0..18).map(|expert| (PartId(expert), input.clone())).collect();
        let results = caller.client.in_rounds().forward_streamed(calls).all().await;
        let refused = results.iter().filter(|result| matches!(result, Err(CallError::Congested))).count();
        assert!(results.iter().any(Result::is_ok) && refused > 0);
    });
    assert!(took <= CALL_DEADLINE, "the last call ended after {took:?}");
}

/// As `RemoteMoE` calls, whose rows take time to prepare.
#[test]
fn a_batchs_wait_for_its_link_is_within_the_deadline() {
    let took = time_of(async |caller| {
        let client = caller.client.asked_at(caller.client.world().now());
        let input = Quantized::new(&rows(1500), small_spec().expert_width, Bits::Eight);
        client.world().sleep(seconds(1)).await;
        let batch = async |_| {
            let calls = (0..8).map(|expert| (PartId(expert), input.clone())).collect();
            client.forward_streamed(calls).all().await
        };
        assert!(join_all((0..18).map(batch)).await.iter().flatten().any(Result::is_ok));
    });
    assert!(took <= CALL_DEADLINE, "the last call ended after {took:?}");
}

/// Otherwise a client that falls behind has more to do for each call, and never catches up.
#[test]
fn calls_that_are_waiting_are_not_woken_by_lookups_of_other_parts() {
    const CALLS: u64 = 1000;
    hivemesh_testbed::run(1, |bed| async move {
        let swarm = Swarm::start(&bed, ModelSpec { grid: vec![8, 8, 8], ..small_spec() }, 20, 0).await;
        let caller = &swarm.members[10];
        swarm.members[0].machine.kill();
        caller.run(caller.client.listed(EXPERT)).await.unwrap();

        let (before, outcomes) = (caller.machine.turns(), Outcomes::default());
        (0..CALLS).for_each(|_| outcomes.call(caller, 1));
        let look_up = async |listing: u32| {
            bed.sleep(seconds(1) / 64 * listing).await;
            caller.client.listed(PartId(8 * listing)).await.unwrap()
        };
        caller.run(join_all((1..64).map(look_up))).await;
        bed.sleep(CALL_DEADLINE).await;

        assert_eq!(outcomes.share("timeout"), 1.0);
        let turns = (caller.machine.turns() - before) / CALLS;
        assert!(turns < 20, "each call took {turns} turns while 63 other listings were read");
    });
}

/// The share of the experts that a client reaches when it calls them all, a thousand a second, each for up to 10 s.
fn reached_by_a_sweep(seed: u64, down_mbps: f64) -> f64 {
    hivemesh_testbed::run(seed, |bed| async move {
        let (hosts, spec) = (100, ModelSpec { grid: vec![8, 16, 16], ..small_spec() });
        let swarm = Swarm::without_owners(&bed, spec.clone(), hosts + 1).await;
        let sweeper = &swarm.members[hosts];
        sweeper.machine.set_mbps(10.0, down_mbps);
        swarm.deal_parts(hosts).await;
        bed.sleep(seconds(20)).await;
        sweeper.client.watch_all();
        let answers = async |expert| {
            bed.sleep(Duration::from_millis(1) * expert).await;
            let give_up = bed.now() + seconds(10);
            while bed.now() < give_up {
                match sweeper.client.forward(PartId(expert), &rows(1)).await {
                    Err(error) if !error.came_from_owner() => bed.sleep(seconds(1) / 10).await,
                    _ => return true,
                }
            }
            false
        };
        let reached = sweeper.run(join_all((0..spec.experts()).map(answers))).await;
        let longest_s = sweeper.client.world().meter().readings().histograms["call_s"].max;
        assert!(longest_s < CALL_DEADLINE.as_secs_f64(), "a call took {longest_s} s");
        reached.iter().filter(|&&is_reached| is_reached).count() as f64 / reached.len() as f64
    })
}

/// The DHT's replies reserve no room on the downlink, and would fill it.
#[test]
fn a_client_on_two_mbps_that_calls_all_experts_at_once_reaches_three_quarters_and_no_call_is_late() {
    let share = reached_by_a_sweep(1, 2.0);
    assert!(share > 0.75, "on 2 Mbps it reached {share}");
}

/// Some seeds pass. See `journal/bugs/a-sweep-on-a-narrow-downlink.md`.
#[test]
#[should_panic(expected = "on 2 Mbps it reached")]
fn known_bug_a_client_on_two_mbps_reaches_most_experts_when_it_calls_them_all_at_once() {
    for seed in 1..=8 {
        let share = reached_by_a_sweep(seed, 2.0);
        assert!(share > 0.9, "on 2 Mbps it reached {share}");
    }
}
