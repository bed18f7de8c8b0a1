//! Promises 2 and 3, as a caller sees them.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use hivemesh_client::CallError;
use hivemesh_custody::PartHost;
use hivemesh_ids::PartId;
use hivemesh_model::{Bits, Quantized};
use hivemesh_net::{Certificate, Identity, Net, NetConfig};
use hivemesh_protocol::CALL_DEADLINE;
use hivemesh_protocol::calls::*;
use hivemesh_testbed::{Links, Machine};
use rand::Rng;

use crate::harness::*;

#[test]
fn a_call_to_a_crashed_owner_fails_within_the_deadline_and_the_gate_soon_leaves_it_out() {
    hivemesh_testbed::run(1, |bed| async move {
        let swarm = Swarm::start(&bed, small_spec(), 5, 1).await;
        let caller = &swarm.members[5];
        let is_offered = || caller.client.available_experts().iter().any(|&(part, _)| part == EXPERT);
        assert!(is_offered());

        swarm.members[0].machine.kill();
        let began = bed.now();
        assert_eq!(caller.run(caller.client.forward(EXPERT, &rows(1))).await.err(), Some(CallError::Timeout));
        assert!(bed.now() - began < CALL_DEADLINE);
        assert!(!is_offered());
    });
}

#[test]
fn a_call_that_is_dialling_a_dead_owner_turns_to_its_successor() {
    hivemesh_testbed::run(9, |bed| async move {
        bed.set_links(Links::steady(200.0));
        let swarm = Swarm::start(&bed, small_spec(), 5, 1).await;
        let (successor, caller) = (&swarm.members[1], &swarm.members[2]);
        caller.run(caller.client.lookup(EXPERT)).await.unwrap();
        swarm.members[0].machine.kill();
        successor.own(EXPERT, epoch(2, 0), None).await;
        assert_eq!(caller.run(caller.client.forward(EXPERT, &rows(1))).await.unwrap().version, epoch(2, 0));
    });
}

#[test]
fn a_deposed_owner_that_still_answers_is_never_shown_to_a_client_that_has_seen_its_successor() {
    hivemesh_testbed::run(2, |bed| async move {
        bed.set_links(Links::steady(200.0));
        let swarm = Swarm::start(&bed, small_spec(), 5, 1).await;
        let (successor, caller) = (&swarm.members[1], &swarm.members[5]);
        successor.own(EXPERT, epoch(2, 0), None).await;
        bed.sleep(seconds(20)).await;
        assert_eq!(caller.run(caller.client.forward(EXPERT, &rows(1))).await.unwrap().version, epoch(2, 0));

        successor.machine.kill();
        for _ in 0..60 {
            let result = caller.run(caller.client.forward(EXPERT, &rows(1))).await;
            assert_eq!(result.ok().map(|answer| answer.version), None);
            bed.sleep(seconds(1)).await;
        }
    });
}

#[test]
fn an_answer_overtaken_by_a_newer_one_is_not_shown() {
    hivemesh_testbed::run(3, |bed| async move {
        bed.set_links(Links { loss: 0.1, ..Links::steady(600.0) });
        let swarm = Swarm::start(&bed, small_spec(), 3, 1).await;
        let caller = &swarm.members[3];
        let shown = std::sync::Arc::new(parking_lot::Mutex::new(Vec::new()));
        for _ in 0..2000 {
            let (client, shown) = (caller.client.clone(), shown.clone());
            caller.client.world().spawn(async move {
                let result = client.forward(EXPERT, &rows(1)).await;
                shown.lock().push(result.as_ref().map(|answer| answer.version).map_err(CallError::clone));
                if let Ok(answer) = result {
                    let _either_way = client.backward(&answer.ticket, &rows(1)).await;
                }
            });
            bed.sleep(seconds(1) / 20).await;
        }
        let shown = shown.lock();
        assert!(shown.contains(&Err(CallError::Outdated)), "no answer was overtaken, so this shows nothing");
        assert!(shown.iter().flatten().is_sorted());
    });
}

#[test]
fn an_answer_that_is_overtaken_before_it_is_collected_is_not_shown() {
    hivemesh_testbed::run(3, |bed| async move {
        let swarm = Swarm::start(&bed, small_spec(), 3, 1).await;
        let (caller, client) = (&swarm.members[3], &swarm.members[3].client);
        let first = caller.run(client.forward(EXPERT, &rows(1))).await.unwrap();
        let input =
            hivemesh_model::Quantized::new(&rows(1), client.spec().expert_width, hivemesh_model::Bits::Eight);
        let [early, mut streamed] = [(); 2].map(|()| client.forward_quantized(vec![(EXPERT, input.clone())]));
        bed.sleep(seconds(3)).await;
        caller.run(client.backward(&first.ticket, &rows(1))).await.unwrap();
        bed.sleep(seconds(20)).await;
        assert!(caller.run(client.forward(EXPERT, &rows(1))).await.unwrap().version > first.version);
        assert_eq!(early.all().await.remove(0).err(), Some(CallError::Outdated));
        assert_eq!(streamed.next().await.unwrap().remove(0).1.err(), Some(CallError::Outdated));
    });
}

#[test]
fn a_member_that_claims_a_part_without_its_certificate_is_never_believed() {
    hivemesh_testbed::run(6, |bed| async move {
        bed.set_links(Links::steady(200.0));
        let swarm = Swarm::start(&bed, small_spec(), 5, 1).await;
        let (liar, newcomer, watcher) = (&swarm.members[1], &swarm.members[2], &swarm.members[5]);
        liar.own_signed_by(liar.client.net().identity(), EXPERT, epoch(1000, 0), None).await;
        bed.sleep(seconds(20)).await;
        let listed = newcomer.run(newcomer.client.lookup(EXPERT)).await.unwrap();
        assert_eq!(listed.first(), Some(&liar.client.net().id()));

        let first_try = newcomer.run(newcomer.client.forward(EXPERT, &rows(1))).await;
        assert_eq!(first_try.err(), Some(CallError::Moved));
        for caller in [newcomer, watcher] {
            let answer = caller.run(caller.client.forward(EXPERT, &rows(1))).await.unwrap();
            assert_eq!(
                (answer.ticket.host, answer.version),
                (swarm.members[0].client.net().id(), epoch(1, 0))
            );
        }
    });
}

#[test]
fn a_member_that_claims_a_part_and_then_refuses_or_stalls_does_not_hide_its_owner() {
    for stalls in [false, true] {
        hivemesh_testbed::run(7, |bed| async move {
            bed.set_links(Links::steady(200.0));
            let swarm = Swarm::start(&bed, small_spec(), 5, 1).await;
            let (liar, newcomer) = (&swarm.members[1], &swarm.members[2]);
            liar.own_signed_by(liar.client.net().identity(), EXPERT, epoch(1000, 0), None).await;
            liar.client.net().serve::<Forward, _, _>(move |_, _| async move {
                if stalls {
                    std::future::pending::<()>().await;
                }
                ForwardReply { results: vec![Err(Refusal::Busy)], notice: HostNotice::default() }
            });
            bed.sleep(seconds(20)).await;

            assert!(newcomer.run(newcomer.client.forward(EXPERT, &rows(1))).await.is_err());
            for _ in 0..10 {
                let answer = newcomer.run(newcomer.client.forward(EXPERT, &rows(1))).await.unwrap();
                assert_eq!(answer.version, epoch(1, 0));
                bed.sleep(seconds(1)).await;
            }
        });
    }
}

#[test]
fn a_member_and_all_its_pure_clients_have_one_vote_on_the_count_of_tokens() {
    hivemesh_testbed::run(9, |bed| async move {
        let swarm = Swarm::start(&bed, small_spec(), 1, 3).await;
        let (owner, liar) = (&swarm.members[0], swarm.members[3].client.net().identity());
        let report = async |machine: &Machine, net: &Net, tokens| {
            let forward = Forward {
                client: swarm.members[3].client.id(),
                first_number: 0,
                fair_rows: Vec::new(),
                outcomes: Default::default(),
                pace: None,
                swarm_tokens: Some(TokenCount { rollback: 0, tokens }),
                reply_bits: Bits::Four,
                items: Vec::new(),
                certificates_wanted: Vec::new(),
                bookmarks: Vec::new(),
            };
            net.learn(owner.client.net().contact());
            let call = net.call(owner.client.net().id(), &forward, net.world().now() + CALL_DEADLINE);
            machine.run(call).await.unwrap().unwrap();
        };
        for member in &swarm.members[1..3] {
            report(&member.machine, member.client.net(), 100.0).await;
        }
        let certificate =
            Certificate::issue(&Identity::from_seed([1; 32]), &Identity::from_seed([2; 32]), liar.id());
        for _ in 0..8 {
            let (machine, guest) = (bed.machine(), Identity::generate(&mut bed.rng()));
            let certificate = Some(certificate.for_guest(liar, guest.id()));
            let config = NetConfig { certificate, listens: false, ..NetConfig::new(guest, [7; 32]) };
            let (world, socket) = machine.boot();
            report(&machine, &Net::start(world, socket, config).unwrap(), 1e12).await;
        }
        assert!(owner.host.swarm_tokens() <= Some(100), "{:?}", owner.host.swarm_tokens());
    });
}

#[test]
fn the_first_message_after_a_pause_does_not_move_a_bias_for_the_whole_pause() {
    hivemesh_testbed::run(10, |bed| async move {
        let swarm = Swarm::start(&bed, small_spec(), 1, 1).await;
        let (owner, caller) = (&swarm.members[0], &swarm.members[1]);
        bed.sleep(seconds(120)).await;
        let passing_over = Forward {
            client: caller.client.id(),
            first_number: 0,
            fair_rows: vec![(0, 1.0)],
            outcomes: Default::default(),
            pace: None,
            swarm_tokens: None,
            reply_bits: Bits::Four,
            items: Vec::new(),
            certificates_wanted: Vec::new(),
            bookmarks: Vec::new(),
        };
        let net = caller.client.net();
        net.learn(owner.client.net().contact());
        let call = net.call(owner.client.net().id(), &passing_over, net.world().now() + CALL_DEADLINE);
        caller.run(call).await.unwrap();
        bed.sleep(seconds(5)).await;
        let bias = owner.host.status().parts.iter().find(|one| one.part == EXPERT).unwrap().bias;
        assert!(bias > 0.0 && bias < 0.25, "{bias}");
    });
}

#[test]
fn a_host_outlives_items_that_no_honest_caller_sends() {
    hivemesh_testbed::run(8, |bed| async move {
        bed.set_links(Links::steady(200.0));
        let spec = small_spec();
        let swarm = Swarm::start(&bed, spec.clone(), 1, 1).await;
        let (owner, caller) = (swarm.members[0].client.net().id(), &swarm.members[1]);
        let (net, no_rows) = (caller.client.net(), Quantized::new(&[], spec.expert_width, Bits::Four));
        let deadline = || net.world().now() + CALL_DEADLINE;

        let items = [EXPERT, PartId(spec.experts()), PartId(u32::MAX)]
            .map(|part| ForwardItem { part, input: ForwardInput::Rows(no_rows.clone()) });
        let forward = Forward {
            client: caller.client.id(),
            first_number: u64::MAX,
            fair_rows: vec![(0, f32::NAN), (u8::MAX, 1.0)],
            outcomes: Default::default(),
            pace: None,
            swarm_tokens: Some(TokenCount { rollback: 0, tokens: f32::NAN }),
            reply_bits: Bits::One,
            items: items.into(),
            certificates_wanted: vec![PartId(u32::MAX)],
            bookmarks: Vec::new(),
        };
        let results = caller.run(net.call(owner, &forward, deadline())).await.unwrap().results;
        let [Ok(output), Err(Refusal::Invalid), Err(Refusal::Moved)] = &results[..] else {
            panic!("{results:?}");
        };

        let ForwardOutput { version, ticket, .. } = *output;
        let items = vec![BackwardItem {
            part: EXPERT,
            version,
            ticket,
            void: Default::default(),
            gradient: Payload::Rows(no_rows),
        }];
        caller.run(net.call(owner, &Backward { reply_bits: Bits::Full, items }, deadline())).await.unwrap();
        bed.sleep(seconds(5)).await;
        assert_eq!(
            caller.run(caller.client.forward(EXPERT, &rows(1))).await.unwrap().weights,
            output.weights
        );
    });
}

#[test]
fn a_part_is_not_served_once_its_lease_has_run_out() {
    hivemesh_testbed::run(4, |bed| async move {
        bed.set_links(Links::steady(200.0));
        let swarm = Swarm::start(&bed, small_spec(), 3, 1).await;
        let (owner, caller) = (&swarm.members[0], &swarm.members[3]);
        owner.host.lease(EXPERT, owner.client.world().now() + seconds(2));
        assert!(caller.run(caller.client.forward(EXPERT, &rows(1))).await.is_ok());
        bed.sleep(seconds(2)).await;
        assert_eq!(caller.run(caller.client.forward(EXPERT, &rows(1))).await.err(), Some(CallError::Moved));
    });
}

#[test]
fn an_owner_that_refused_for_want_of_a_lease_is_asked_again_at_once_and_its_predecessor_is_not() {
    hivemesh_testbed::run(10, |bed| async move {
        bed.set_links(Links::steady(400.0));
        let swarm = Swarm::start(&bed, small_spec(), 5, 1).await;
        let (owner, caller) = (&swarm.members[1], &swarm.members[2]);
        owner.own(EXPERT, epoch(2, 0), None).await;
        bed.sleep(seconds(10)).await;
        owner.host.lease(EXPERT, owner.client.world().now());
        assert_eq!(caller.run(caller.client.forward(EXPERT, &rows(1))).await.err(), Some(CallError::Moved));

        owner.host.lease(EXPERT, owner.client.world().now() + seconds(60));
        let began = bed.now();
        assert_eq!(caller.run(caller.client.forward(EXPERT, &rows(1))).await.unwrap().version, epoch(2, 0));
        assert!(bed.now() - began < seconds(1) / 2, "more than one round trip");
    });
}

#[test]
fn bad_inputs_are_named_before_anything_is_sent() {
    hivemesh_testbed::run(5, |bed| async move {
        let swarm = Swarm::start(&bed, small_spec(), 2, 1).await;
        let caller = &swarm.members[2];
        let cases = [
            (EXPERT, rows(1)[1..].to_vec(), "whole rows"),
            (EXPERT, Vec::new(), "whole rows"),
            (EXPERT, vec![f32::NAN; rows(1).len()], "NaN"),
            (PartId(9999), rows(1), "no expert"),
        ];
        let began = bed.now();
        for (part, input, complaint) in cases {
            let error = caller.run(caller.client.forward(part, &input)).await.unwrap_err();
            assert!(error.to_string().contains(complaint), "{error}");
        }
        assert_eq!(bed.now(), began);
    });
}

/// A newcomer's first call goes on finding and dialling the owner, which leaves it time for two more.
#[test]
fn after_one_timeout_two_more_calls_reach_an_owner_whose_router_drops_most_packets_in_bursts() {
    const TRIALS: usize = 200;
    hivemesh_testbed::run(7, |bed| async move {
        bed.set_links(Links::steady(900.0));
        let swarm = Swarm::start(&bed, small_spec(), 6, 0).await;
        let (owner, caller) = (&swarm.members[0].machine, &swarm.members[3]);
        let call = async || caller.run(caller.client.forward(EXPERT, &rows(1))).await.is_ok();
        let (mut rng, mut missed) = (bed.rng(), 0);
        for _ in 0..TRIALS {
            while !call().await {}
            bed.block(&[&caller.machine], &[owner]);
            assert!(!call().await);

            let overflow = async {
                loop {
                    bed.heal();
                    if rng.random_bool(0.6) {
                        bed.block(&[&caller.machine], &[owner]);
                    }
                    bed.sleep(seconds(1) / 5).await;
                }
            };
            tokio::select! {
                biased;
                () = overflow => {}
                reached = async { call().await || call().await } => missed += usize::from(!reached),
            }
            bed.heal();
        }
        assert!(missed * 100 <= TRIALS, "{missed} of {TRIALS} were missed");
    });
}

#[test]
fn a_host_that_is_busy_with_a_calls_first_copy_is_waited_for_though_it_refuses_the_second() {
    hivemesh_testbed::run(8, |bed| async move {
        bed.set_links(Links::steady(100.0));
        let swarm = Swarm::start(&bed, small_spec(), 6, 0).await;
        let (owner, caller) = (&swarm.members[0], &swarm.members[3]);
        let call = async || caller.run(caller.client.forward(EXPERT, &rows(1))).await.map(drop);
        call().await.unwrap();
        bed.block(&[&caller.machine], &[&owner.machine]);
        assert!(call().await.is_err());
        bed.heal();
        bed.sleep(seconds(2)).await;

        let (world, copies) = (owner.client.world().clone(), Arc::new(AtomicUsize::new(0)));
        let count = copies.clone();
        owner.client.net().serve::<Forward, _, _>(move |_, _| {
            let is_first = count.fetch_add(1, Ordering::Relaxed) == 0;
            let work = world.sleep(seconds(is_first.into()));
            async move {
                work.await;
                // Any answer but `Busy` will do to tell the first copy's apart.
                let refusal = if is_first { Refusal::Invalid } else { Refusal::Busy };
                ForwardReply { results: vec![Err(refusal)], notice: HostNotice::default() }
            }
        });
        assert!(matches!(call().await, Err(CallError::Invalid(_))));
        assert_eq!(copies.load(Ordering::Relaxed), 2);
    });
}

/// As when a trainer stalls in its last step before a pause. Its next keepalive used to carry that step's fair rows.
#[test]
fn rows_that_never_left_their_trainer_do_not_move_a_bias_later() {
    hivemesh_testbed::run(10, |bed| async move {
        let swarm = Swarm::start(&bed, small_spec(), 1, 1).await;
        let (owner, client) = (&swarm.members[0], &swarm.members[1].client);
        let stalled = client.asked_at(client.world().now());
        bed.sleep(seconds(3)).await;
        client.count_visits([(EXPERT, 900)].into_iter(), &client.routes());
        let calls = vec![(EXPERT, Quantized::new(&rows(900), small_spec().expert_width, Bits::Four))];
        let results = swarm.members[1].run(stalled.forward_quantized(calls).all()).await;
        assert_eq!(results[0].as_ref().err(), Some(&CallError::Starved));

        bed.sleep(seconds(60)).await;
        let biases = Vec::from_iter(owner.host.status().parts.iter().map(|part| part.bias));
        assert_eq!(biases, vec![0.0; biases.len()]);
    });
}

#[test]
fn a_host_answers_a_call_of_nearly_the_largest_size() {
    hivemesh_testbed::run(1, |bed| async move {
        bed.set_links(hivemesh_testbed::Links::steady(10.0));
        let swarm = Swarm::start(&bed, small_spec(), 1, 1).await;
        swarm.members.iter().for_each(|member| member.machine.set_mbps(1000.0, 1000.0));
        let caller = &swarm.members[1];
        let client = caller.client.with_bits(hivemesh_model::Bits::Full);
        let mut answer = Ok(0);
        // The smaller calls let both ends learn how fast the link is. The last has 3.8 MB.
        for count in (1..=30).map(|thousands| 1000 * thousands) {
            answer = caller.run(client.forward(EXPERT, &rows(count))).await.map(|answer| answer.output.len());
        }
        assert_eq!(answer, Ok(30_000 * 32));
    });
}
