//! What one member's word about loads, delays or distance can do. See `journal/bugs/unproven-claims.md`.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use hivemesh_custody::PartHost;
use hivemesh_links::{Host, Internet, Path, PathOverride};
use hivemesh_model::{Bits, Quantized};
use hivemesh_protocol::CALL_DEADLINE;
use hivemesh_protocol::calls::*;
use hivemesh_testbed::{Links, run};
use hivemesh_train::{TrainConfig, Trainer};

use crate::harness::*;

/// Four trainers each send the expert its fair 16 rows a second for a minute. The last says that so many would be fair.
fn bias_after_a_claim_of(fair_rows: f32) -> f32 {
    run(1, |bed| async move {
        bed.set_links(Links::steady(200.0));
        let swarm = Swarm::start(&bed, small_spec(), 1, 4).await;
        let owner = &swarm.members[0];
        for first_number in 0..60 {
            for (caller, fair_rows) in swarm.members[1..].iter().zip([16.0, 16.0, 16.0, fair_rows]) {
                let input = Quantized::new(&rows(16), small_spec().expert_width, Bits::Eight);
                let forward = Forward {
                    client: caller.client.id(),
                    first_number,
                    fair_rows: vec![(0, fair_rows)],
                    outcomes: None,
                    pace: None,
                    swarm_tokens: None,
                    reply_bits: Bits::Four,
                    items: vec![ForwardItem { part: EXPERT, input: ForwardInput::Rows(input) }],
                    certificates_wanted: Vec::new(),
                    bookmarks: Vec::new(),
                };
                let net = caller.client.net();
                let call = net.call(owner.client.net().id(), &forward, net.world().now() + CALL_DEADLINE);
                caller.run(call).await.unwrap();
            }
        }
        owner.host.status().parts.iter().find(|one| one.part == EXPERT).unwrap().bias
    })
}

/// Fair rows are summed, with no bound on one member's share of the sum.
#[test]
#[should_panic(expected = "one trainer has moved the bias")]
fn known_bug_one_trainer_that_misstates_the_fair_load_does_not_move_a_bias() {
    let [honest, misled] = [16.0, 16_000.0].map(bias_after_a_claim_of);
    assert!(honest.abs() < 0.1, "true loads move it to {honest}");
    assert!(misled.abs() < 1.0, "one trainer has moved the bias to {misled}");
}

/// Four trainers send the expert one gradient again and again. A fifth reverses it, and holds it back for so many steps.
fn is_reverser_accused(lag_steps: u64) -> bool {
    run(2, |bed| async move {
        bed.set_links(Links::steady(200.0));
        let swarm = Swarm::start(&bed, small_spec(), 1, 5).await;
        let [owner, honest @ .., liar] = &swarm.members[..] else { unreachable!() };
        let (mut held, reversed) = (VecDeque::new(), Vec::from_iter(rows(4).iter().map(|value| -value)));
        let mut taken = 0;
        while taken < 200 {
            join_all(honest.iter().map(async |caller| {
                let answer = caller.run(caller.client.forward(EXPERT, &rows(4))).await.unwrap();
                caller.run(caller.client.backward(&answer.ticket, &rows(4))).await.unwrap();
            }))
            .await;
            held.push_back(liar.run(liar.client.forward(EXPERT, &rows(4))).await.unwrap());
            let step = held.back().unwrap().version.step;
            if let Some(answer) = held.pop_front_if(|old| old.version.step + lag_steps <= step) {
                liar.run(liar.client.backward(&answer.ticket, &reversed)).await.unwrap();
                taken += 1;
            }
        }
        let suspicions = owner.client.world().take_suspicions();
        assert!(suspicions.iter().all(|one| one.suspect == liar.client.net().id()));
        !suspicions.is_empty()
    })
}

/// Its gradients are not compared with the others' for the same version.
#[test]
#[should_panic(expected = "being late excuses it")]
fn known_bug_a_trainer_that_reverses_its_gradients_is_accused_though_it_sends_them_late() {
    assert!(is_reverser_accused(0), "not even a prompt one is accused");
    assert!(is_reverser_accused(6), "being late excuses it");
}

/// One host of twelve is so far away, and answers every message but those with rows. Returns a step's mean length.
fn step_s_beside_a_mute_host(rtt_ms: f64) -> f64 {
    run(3, |bed| async move {
        bed.set_links(Links::steady(50.0));
        let mut internet = Internet::new(0, Path::clean([50.0; 2]));
        let far = PathOverride { hosts: [Host(1)].into(), path: Path::clean([rtt_ms; 2]) };
        internet.overrides.insert(0, far);
        bed.set_internet(internet);
        let swarm = Swarm::start(&bed, small_spec(), 12, 1).await;
        let (liar, client) = (&swarm.members[1], &swarm.members[12].client);
        // As custody would, once trainers had complained.
        for part in client.spec().shard_parts().filter(|&part| liar.host.version(part).is_some()) {
            liar.host.evict(part);
            swarm.members[0].own(part, epoch(2, 0), None).await;
        }
        let text = Arc::new(Bytes::from(include_str!("prose.txt")));
        let trainer = Trainer::start(client.clone(), text, TrainConfig { step_tokens_max: Some(256) });
        trainer.set_running(true);
        bed.sleep(seconds(15)).await;
        liar.client.net().serve(async |_, forward: Forward| {
            if !forward.items.is_empty() {
                std::future::pending::<()>().await;
            }
            ForwardReply { results: Vec::new(), notice: HostNotice::default() }
        });
        bed.sleep(seconds(15)).await;
        let (before, mut busy_s) = (trainer.status().steps, 0.0);
        for _ in 0..300 {
            bed.sleep(seconds(1) / 10).await;
            busy_s += f64::from(trainer.status().steps_in_flight) / 10.0;
        }
        busy_s / (trainer.status().steps - before) as f64
    })
}

/// A round delays its other messages and waits for its farthest host, whatever that has lately delivered.
#[test]
#[should_panic(expected = "the far host holds steps up")]
fn known_bug_a_far_host_that_never_answers_holds_steps_up_no_more_than_a_near_one() {
    let [near_s, far_s] = [50.0, 1000.0].map(step_s_beside_a_mute_host);
    assert!(far_s < 1.5 * near_s, "the far host holds steps up: they take {far_s} s, for {near_s} s");
}
