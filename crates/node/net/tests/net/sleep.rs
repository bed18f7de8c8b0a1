use std::sync::Arc;

use futures::future::{join, join_all};
use hivemesh_testbed::{Links, Testbed, run};
use parking_lot::Mutex;

use crate::access::{ORGANISER, certificate, key, node, policy};
use crate::support::*;

/// Has each of `callers` call `node` twice a second, for good.
fn keep_calling(bed: &Testbed, callers: &[Node], node: &Node) {
    for caller in callers {
        let (bed, caller, node) = (bed.clone(), caller.clone(), node.clone());
        drop(bed.clone().spawn(async move {
            loop {
                let (caller, node) = (caller.clone(), node.clone());
                drop(bed.spawn(async move { caller.call(&node).await }));
                bed.sleep(s(0.5)).await;
            }
        }));
    }
}

#[test]
fn a_sleeper_knows_that_it_slept_before_it_serves_anything_new() {
    for (seed, (freeze_clock, sleep_s)) in
        [(true, 5.0), (true, 60.0), (false, 5.0), (false, 60.0)].into_iter().enumerate()
    {
        run(seed as u64, |bed| async move {
            let (sleeper, peers) = (Node::new(&bed), nodes(&bed, 4));
            sleeper.meet(&peers).await;
            keep_calling(&bed, &peers[1..], &sleeper);
            let (net, beliefs) = (sleeper.net.clone(), Arc::new(Mutex::new(Vec::new())));
            let noted = beliefs.clone();
            sleeper.net.serve(move |_, _: Echo<CONTROL>| {
                noted.lock().push(net.online_since());
                async { pattern(0) }
            });
            bed.sleep(s(5.0)).await;
            let before = sleeper.net.online_since().unwrap();

            sleeper.machine.pause(freeze_clock);
            bed.sleep(s(sleep_s)).await;
            sleeper.machine.resume();
            let woke = sleeper.net.world().now();
            peers[0].echo::<CONTROL>(&sleeper, 0, 0, s(10.0)).await.unwrap();
            assert_ne!(beliefs.lock()[0], Some(before));

            bed.sleep(s(6.0)).await;
            let since = sleeper.net.online_since();
            assert!(since.unwrap() >= woke);
            bed.sleep(s(30.0)).await;
            assert_eq!(sleeper.net.online_since(), since);
            assert!(
                peers.iter().all(|peer| peer.net.online_since().unwrap() <= before),
                "the others did not sleep"
            );
        });
    }
}

#[test]
fn a_sleeper_that_nobody_calls_learns_of_it_from_its_first_reply() {
    run(1, |bed| async move {
        let (sleeper, peer) = pair(&bed);
        sleeper.meet(std::slice::from_ref(&peer)).await;
        let before = sleeper.net.online_since();
        sleeper.machine.pause(true);
        bed.sleep(s(40.0)).await;
        sleeper.machine.resume();
        sleeper.echo::<CALL>(&peer, 1, 1, s(10.0)).await.unwrap();
        assert_ne!(sleeper.net.online_since(), before);
    });
}

#[test]
fn loss_drift_and_the_death_of_a_peer_raise_no_false_alarm() {
    run(2, |bed| async move {
        bed.set_links(Links { loss: 0.02, jitter_ms: 30.0, ..Links::HOME });
        let (node, peers) = (Node::new(&bed), nodes(&bed, 4));
        node.machine.set_clock(900.0, -200.0);
        peers[1].machine.set_clock(-900.0, 200.0);
        node.meet(&peers).await;
        let since = node.net.online_since();
        keep_calling(&bed, &peers[1..], &node);
        peers[0].machine.kill();
        for _ in 0..100 {
            let _ = join(node.call(&peers[0]), bed.sleep(s(5.0))).await;
            assert!(since.is_some() && node.net.online_since() == since);
        }
    });
}

/// After a sleep each peer's clock is read anew. If that is from a message that was held up, the next ones seem to jump.
#[test]
fn messages_held_up_by_a_partition_raise_no_false_alarm_after_a_sleep() {
    run(8, |bed| async move {
        bed.set_links(Links::steady(100.0));
        let (sleeper, peers) = (Node::new(&bed), nodes(&bed, 4));
        let (near, cut_off) = peers.split_at(1);
        sleeper.meet(&peers).await;
        keep_calling(&bed, near, &sleeper);
        bed.block(&Vec::from_iter(cut_off.iter().map(|peer| &peer.machine)), &[&sleeper.machine]);
        let call_at = async |second: u8| {
            bed.sleep(s(second.into())).await;
            join_all(cut_off.iter().map(|peer| peer.echo::<CONTROL>(&sleeper, 0, 0, s(30.0)))).await
        };
        let story = async {
            sleeper.machine.pause(true);
            bed.sleep(s(5.0)).await;
            sleeper.machine.resume();
            bed.sleep(s(5.0)).await;
            let since = sleeper.net.online_since().unwrap();
            bed.heal();
            bed.sleep(s(15.0)).await;
            assert_eq!(sleeper.net.online_since(), Some(since), "it believes that it has slept again");
        };
        join(join_all([0, 4, 8].map(call_at)), story).await;
    });
}

#[test]
fn a_node_that_is_cut_off_says_so_until_it_is_answered() {
    run(3, |bed| async move {
        let (node, peers) = (Node::new(&bed), nodes(&bed, 3));
        node.meet(&peers).await;
        bed.partition(&[&node.machine], &peers.iter().map(|peer| &peer.machine).collect::<Vec<_>>());
        for round in 0..15 {
            join_all(peers.iter().map(|peer| node.call(peer))).await;
            assert!(round < 3 || node.net.online_since().is_none());
        }
        bed.heal();
        let healed = node.net.world().now();
        node.meet(&peers).await;
        assert!(node.net.online_since().unwrap() >= healed);
    });
}

#[test]
fn a_sleep_is_still_noticed_after_a_liar_has_used_up_the_alarms() {
    run(4, |bed| async move {
        let (sleeper, peers) = (Node::new(&bed), nodes(&bed, 4));
        sleeper.meet(&peers).await;
        keep_calling(&bed, &peers[1..], &sleeper);
        peers[0].machine.set_clock(0.0, 9e6);
        let lie = async |times| {
            for _ in 0..times {
                let _ = join(peers[0].echo::<CONTROL>(&sleeper, 0, 0, s(60.0)), bed.sleep(s(1.0))).await;
            }
        };
        lie(40).await;
        let before = sleeper.net.online_since();
        lie(40).await;
        assert!(before.is_some() && sleeper.net.online_since() == before, "the liar is still believed");
        peers[0].machine.kill();

        sleeper.machine.pause(true);
        bed.sleep(s(15.0)).await;
        sleeper.machine.resume();
        bed.sleep(s(6.0)).await;
        assert_ne!(sleeper.net.online_since(), before);
    });
}

/// A liar uses up the alarms with one key. The clocks of its others stand still for just as long as the sleeper's.
fn no_sleep_is_hidden(invite_only: bool, witnesses: u8) {
    none_is_hidden_of(1, invite_only, witnesses);
}

fn none_is_hidden_of(sleeps: usize, invite_only: bool, witnesses: u8) {
    run(5, |bed| async move {
        let member = |seed| node(&bed, seed, invite_only.then(|| certificate(ORGANISER, seed)));
        let (sleeper, honest, liar) = (member(10), [11, 12, 13].map(member), member(14));
        let as_guest = |seed| certificate(ORGANISER, 14).for_guest(&key(14), key(seed).id());
        let witness = |seed| node(&bed, seed, invite_only.then(|| as_guest(seed)));
        let witnesses = Vec::from_iter((15..15 + witnesses).map(witness));
        if invite_only {
            sleeper.net.set_access_policy(policy());
        }
        let callers = [&honest[..], &witnesses].concat();
        join_all(callers.iter().chain([&liar]).map(|peer| peer.meet(std::slice::from_ref(&sleeper)))).await;
        keep_calling(&bed, &callers, &sleeper);
        liar.machine.set_clock(0.0, 9e6);
        for _ in 0..60 {
            let _ = join(liar.echo::<CONTROL>(&sleeper, 0, 0, s(60.0)), bed.sleep(s(1.0))).await;
        }
        liar.machine.kill();
        bed.sleep(s(40.0)).await;
        for _ in 0..sleeps {
            let before = sleeper.net.online_since();

            witnesses.iter().chain([&sleeper]).for_each(|node| node.machine.pause(true));
            bed.sleep(s(15.0)).await;
            witnesses.iter().chain([&sleeper]).for_each(|node| node.machine.resume());
            bed.sleep(s(8.0)).await;
            assert!(before.is_some());
            assert_ne!(sleeper.net.online_since(), before, "the sleep was hidden");
        }
    });
}

#[test]
fn one_member_hides_no_sleep() {
    no_sleep_is_hidden(true, 1);
    no_sleep_is_hidden(true, 3);
}

#[test]
fn one_member_hides_none_of_three_sleeps() {
    none_is_hidden_of(3, true, 1);
}

/// Its honest peers have then raised as many alarms as liars would.
#[test]
#[should_panic(expected = "the sleep was hidden")]
fn known_bug_one_member_hides_none_of_many_sleeps() {
    none_is_hidden_of(10, true, 1);
}

#[test]
fn one_persons_keys_hide_no_sleep_in_an_open_run() {
    no_sleep_is_hidden(false, 1);
}

/// It looks just like three addresses' false alarms, which three honest peers refute.
#[test]
#[should_panic(expected = "the sleep was hidden")]
fn known_bug_one_person_with_many_addresses_hides_no_sleep() {
    no_sleep_is_hidden(false, 3);
}

/// Each of the liar's keys has a new address, and raises one alarm.
#[test]
fn one_person_with_many_addresses_interrupts_a_node_only_a_few_times() {
    run(7, |bed| async move {
        bed.set_links(Links::steady(100.0));
        let (victim, honest) = pair(&bed);
        honest.meet(std::slice::from_ref(&victim)).await;
        keep_calling(&bed, std::slice::from_ref(&honest), &victim);
        let mut beliefs = Vec::new();
        for _ in 0..50 {
            let liars = nodes(&bed, 3);
            join_all(liars.iter().map(|liar| liar.meet(std::slice::from_ref(&victim)))).await;
            liars.iter().for_each(|liar| liar.machine.set_clock(0.0, 9e6));
            bed.sleep(s(1.0)).await;
            join_all(liars.iter().map(|liar| liar.echo::<CONTROL>(&victim, 0, 0, s(60.0)))).await;
            liars.iter().for_each(|liar| liar.machine.kill());
            bed.sleep(s(3.0)).await;
            beliefs.extend(victim.net.online_since());
        }
        assert!(beliefs.len() > 40, "it was seldom online");
        beliefs.dedup();
        assert!(beliefs.len() <= 9, "it was interrupted {} times", beliefs.len());
    });
}

#[test]
fn two_members_raise_no_false_alarm_at_a_node_that_hears_one_honest_member() {
    two_liars_are_soon_ignored(true);
}

#[test]
fn two_members_that_begin_their_false_alarms_together_are_soon_ignored() {
    two_liars_are_soon_ignored(false);
}

fn two_liars_are_soon_ignored(is_one_first: bool) {
    run(6, |bed| async move {
        bed.set_links(Links::steady(100.0));
        let member = |seed| node(&bed, seed, Some(certificate(ORGANISER, seed)));
        let (victim, [honest, first, second]) = (member(10), [11, 12, 13].map(member));
        victim.net.set_access_policy(policy());
        join_all([&honest, &first, &second].map(|peer| peer.meet(std::slice::from_ref(&victim)))).await;
        keep_calling(&bed, std::slice::from_ref(&honest), &victim);
        let is_believed = async |liars: &[&Node]| {
            liars.iter().for_each(|liar| liar.machine.set_clock(0.0, 9e6));
            let mut before = None;
            for turn in 0..80 {
                let lies = join_all(liars.iter().map(|liar| liar.echo::<CONTROL>(&victim, 0, 0, s(60.0))));
                join(lies, bed.sleep(s(1.0))).await;
                before = if turn < 40 { victim.net.online_since() } else { before };
            }
            before.is_none() || victim.net.online_since() != before
        };
        assert!(!is_one_first || !is_believed(&[&first]).await, "one liar is enough");
        assert!(!is_believed(&[&first, &second]).await, "the liars are still believed");
    });
}

#[test]
fn three_members_do_not_go_on_interrupting_a_node_that_hears_one_honest_member() {
    run(6, |bed| async move {
        bed.set_links(Links::steady(100.0));
        let member = |seed| node(&bed, seed, Some(certificate(ORGANISER, seed)));
        let (victim, honest, liars) = (member(10), member(11), [12, 13, 14].map(member));
        victim.net.set_access_policy(policy());
        join_all(liars.iter().chain([&honest]).map(|peer| peer.meet(std::slice::from_ref(&victim)))).await;
        keep_calling(&bed, std::slice::from_ref(&honest), &victim);
        liars.iter().for_each(|liar| liar.machine.set_clock(0.0, 9e6));
        let mut beliefs = Vec::new();
        for _ in 0..80 {
            let lies = join_all(liars.iter().map(|liar| liar.echo::<CONTROL>(&victim, 0, 0, s(60.0))));
            join(lies, bed.sleep(s(1.0))).await;
            beliefs.push(victim.net.online_since());
        }
        let mut later = beliefs.split_off(40);
        later.dedup();
        assert!(matches!(later[..], [Some(_)]), "it went on changing its mind, {} times", later.len() - 1);
    });
}
