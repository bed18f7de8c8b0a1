//! Rounds of units, which travel as datagrams when they fit.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use hivemesh_links::Nat;
use hivemesh_net::{CallError, Class, Purpose, Resend, Round, Rpc, UNIT_BYTES_MAX, Unit};
use hivemesh_testbed::{Links, run};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::support::*;

/// Its answer is how many were served before it.
#[derive(Serialize, Deserialize)]
struct Count(Bytes);

impl Rpc for Count {
    type Reply = u32;
    const METHOD: u8 = 9;
    const CLASS: Class = Class::Call;
    const PURPOSE: Purpose = Purpose::Calls;
    const BYTES_MAX: usize = 5000;
    const REPLY_BYTES_MAX: usize = 5;
}

fn serve_count(node: &Node, delay: Duration) -> Arc<AtomicU32> {
    let (served, world) = (Arc::new(AtomicU32::new(0)), node.net.world().clone());
    let counter = served.clone();
    node.net.serve_units(move |_, _: Count, responder| {
        let (count, pause) = (counter.fetch_add(1, Ordering::Relaxed), world.sleep(delay));
        world.spawn(async move {
            pause.await;
            responder.answer(&count);
        });
    });
    served
}

fn count_round(from: &Node, to: &Node, units: usize, bytes: usize, resend: Resend) -> Round<Count> {
    let units = (0..units).map(|_| Unit::new(to.net.id(), &Count(pattern(bytes)), 5)).collect();
    from.net.round(units, resend, from.net.world().now() + DEADLINE)
}

#[test]
fn units_of_every_size_are_answered_by_new_peers_by_relayed_ones_and_by_the_node_itself() {
    run(1, |bed| async move {
        bed.set_links(Links::steady(100.0));
        let open = nodes(&bed, 3);
        open[0].meet(&open[1..]).await;
        let caller = join_through(&bed, Nat::Symmetric, &open[..2]).await;
        let hidden = join_through(&bed, Nat::Symmetric, &open).await;
        bed.sleep(s(15.0)).await;
        [&hidden, &open[2]].into_iter().for_each(|other| caller.learn(other));
        for bytes in [1000, 0, UNIT_BYTES_MAX - 4, UNIT_BYTES_MAX, 30_000] {
            let outcomes =
                caller.round(&[&hidden, &hidden, &open[2], &open[2], &caller], bytes, Resend::Never).await;
            assert!(outcomes.iter().all(Result::is_ok), "{bytes}: {outcomes:?}");
        }
        assert!(caller.net.is_relayed(hidden.net.id()));
    });
}

#[test]
fn full_units_take_a_packet_each_and_have_no_parity() {
    run(2, |bed| async move {
        bed.set_links(Links::steady(100.0));
        let (a, b) = pair(&bed);
        a.meet(std::slice::from_ref(&b)).await;
        bed.sleep(s(5.0)).await;
        let before = a.machine.sent_bytes() + b.machine.sent_bytes();
        for _ in 0..20 {
            assert!(a.round(&[&b; 6], UNIT_BYTES_MAX - 4, Resend::Never).await.iter().all(Result::is_ok));
        }
        let sent = a.machine.sent_bytes() + b.machine.sent_bytes() - before;
        let overhead = sent as f64 / (2 * 20 * 6 * UNIT_BYTES_MAX) as f64 - 1.0;
        assert!(overhead < 0.07, "{overhead}");
    });
}

#[test]
fn a_lost_unit_is_not_sent_again_and_does_not_hold_its_round_up() {
    run(3, |bed| async move {
        bed.set_links(Links { loss: 0.05, ..Links::steady(200.0) });
        let (a, b) = pair(&bed);
        a.meet(std::slice::from_ref(&b)).await;
        let (served, mut lost, mut took) = (serve_count(&b, s(0.3)), 0, Vec::new());
        for _ in 0..50 {
            let began = bed.now();
            let outcomes = count_round(&a, &b, 20, 1000, Resend::Never).next(20).await;
            took.push(bed.now() - began);
            assert!(outcomes.iter().all(|(_, outcome)| matches!(outcome, Ok(_) | Err(CallError::Lost))));
            lost += outcomes.iter().filter(|(_, outcome)| outcome.is_err()).count();
        }
        took.sort();
        assert!(took[44] < s(0.8) && took[49] < s(2.0), "{took:?}");
        assert!((20..150).contains(&lost) && served.load(Ordering::Relaxed) < 990, "{lost}");
    });
}

#[test]
fn a_unit_is_not_taken_for_lost_while_the_peer_works_on_it() {
    run(4, |bed| async move {
        bed.set_links(Links::steady(100.0));
        let (a, b) = pair(&bed);
        let held = Arc::new(Mutex::new(Vec::new()));
        let holder = held.clone();
        b.net.serve_units(move |_, _: Count, responder| holder.lock().push(responder));
        let mut round = count_round(&a, &b, 3, 1000, Resend::Never);
        for count in 0..3 {
            bed.sleep(s(0.8)).await;
            held.lock().pop().unwrap().answer(&count);
            assert_eq!(round.next(1).await, [(2 - count as usize, Ok(count))]);
        }
        assert_eq!(round.next(1).await, []);
    });
}

#[test]
fn a_unit_that_is_sent_until_answered_is_served_once_whatever_is_lost() {
    run(5, |bed| async move {
        bed.set_links(Links { loss: 0.05, duplicate: 0.05, jitter_ms: 10.0, ..Links::steady(100.0) });
        let (a, b) = pair(&bed);
        a.meet(std::slice::from_ref(&b)).await;
        let (served, mut answers) = (serve_count(&b, s(0.05)), Vec::new());
        for units in [1, 9].repeat(100) {
            let outcomes = count_round(&a, &b, units, 1000, Resend::UntilAnswered).next(units).await;
            answers.extend(outcomes.into_iter().map(|(_, answer)| answer.unwrap()));
        }
        answers.sort_unstable();
        assert_eq!((answers, served.load(Ordering::Relaxed)), (Vec::from_iter(0..1000), 1000));
    });
}

#[test]
fn a_slow_peer_is_only_reminded_of_what_it_has() {
    run(6, |bed| async move {
        bed.set_links(Links::steady(100.0));
        let (a, b) = pair(&bed);
        a.meet(std::slice::from_ref(&b)).await;
        bed.sleep(s(5.0)).await;
        let (served, before) = (serve_count(&b, s(2.0)), a.machine.sent_bytes());
        let outcomes = count_round(&a, &b, 20, 1000, Resend::UntilAnswered).next(20).await;
        assert!(outcomes.iter().all(|(_, answer)| answer.is_ok()) && served.load(Ordering::Relaxed) == 20);
        assert!(a.machine.sent_bytes() - before < 24_000);
    });
}

#[test]
fn units_reach_a_peer_that_has_restarted() {
    run(7, |bed| async move {
        bed.set_links(Links::steady(100.0));
        let (a, b) = pair(&bed);
        a.meet(std::slice::from_ref(&b)).await;
        b.machine.kill();
        let b = b.restart();
        assert!(a.round(&[&b; 4], 1000, Resend::Never).await.iter().all(Result::is_ok));
    });
}

#[test]
fn each_failure_of_a_unit_has_its_own_error_at_once_but_silence_takes_until_the_deadline() {
    run(8, |bed| async move {
        bed.set_links(Links::steady(100.0));
        let (a, b) = pair(&bed);
        a.meet(std::slice::from_ref(&b)).await;
        let outcome =
            async |bytes| count_round(&a, &b, 1, bytes, Resend::UntilAnswered).next(1).await.remove(0).1;
        let began = bed.now();
        assert_eq!(outcome(10).await, Err(CallError::Unserved));
        b.net.serve_units(|_, _: Count, responder| drop(responder));
        assert_eq!(outcome(10).await, Err(CallError::Timeout));
        assert_eq!(outcome(6000).await, Err(CallError::TooLarge));
        let too_long = Unit::new(b.net.id(), &Echo::<CALL> { body: Bytes::new(), reply_bytes: 2000 }, 10);
        let mut round = a.net.round(vec![too_long], Resend::Never, a.net.world().now() + DEADLINE);
        assert_eq!(round.next(1).await, [(0, Err(CallError::Malformed))]);
        assert!(bed.now() - began < s(0.4));

        b.machine.kill();
        let began = bed.now();
        assert_eq!(outcome(10).await, Err(CallError::Timeout));
        assert!((DEADLINE..DEADLINE + s(0.01)).contains(&(bed.now() - began)));
    });
}

#[test]
fn a_member_whose_units_are_never_answered_is_refused_before_others_are() {
    run(9, |bed| async move {
        bed.set_links(Links::steady(20.0));
        let (greedy, host) = pair(&bed);
        let modest = Node::new(&bed);
        host.meet(&[greedy.clone(), modest.clone()]).await;
        let held = Arc::new(Mutex::new(Vec::new()));
        host.net.serve_units(move |_, _: Count, responder| held.lock().push(responder));
        let mut refused = 0;
        for _ in 0..10 {
            let outcomes = count_round(&greedy, &host, 3000, 0, Resend::Never).next(3000).await;
            refused += outcomes.iter().filter(|(_, outcome)| *outcome == Err(CallError::Busy)).count();
        }
        assert!(refused > 5000, "{refused}");
        assert!(modest.round(&[&host; 50], 1000, Resend::Never).await.iter().all(Result::is_ok));
    });
}

#[test]
fn rounds_alone_show_how_fast_the_link_is() {
    run(10, |bed| async move {
        let (caller, hosts) = (Node::new(&bed), nodes(&bed, 30));
        caller.machine.set_mbps(30.0, 30.0);
        caller.meet(&hosts).await;
        let to: Vec<_> = hosts.iter().flat_map(|host| [host; 30]).collect();
        let mut answered = 0;
        for _ in 0..15 {
            answered += caller.round(&to, 1100, Resend::Never).await.iter().flatten().count();
        }
        let mbps = caller.net.uplink_bytes_per_s() as f64 / 125e3;
        assert!((24.0..33.0).contains(&mbps) && answered * 100 > 15 * to.len() * 97, "{mbps} {answered}");
    });
}
