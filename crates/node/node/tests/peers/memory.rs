//! One person against a node's memory and link. With an open invite, each of that person's keys is a member.

use futures::future::{join, join_all};
use hivemesh_net::CallError;

use super::wire::*;
use super::*;

/// Gives checkpoints of 1.1 MB, a third of `loom`'s.
const HIDDEN: usize = 8192;
const PART: PartId = PartId(0);

/// Keeps beginning uploads, and sends them at the least rate that there is.
async fn stall(net: Net, victim: PeerId, bytes: usize) {
    let world = net.world().clone();
    net.set_upload_limit(Some(0));
    loop {
        let _ = net.call(victim, &Upload(bytes), world.now() + seconds(10_000_000)).await;
        world.sleep(seconds(1)).await;
    }
}

/// The attack runs from each of `keys` against each member.
fn stops_no_save_and_no_call<F: Future<Output = ()> + Send + 'static>(
    invite_only: bool,
    keys: usize,
    attack: impl Fn(Net, PeerId) -> F + Send + 'static,
) {
    run(seed(), |bed| async move {
        bed.set_links(Links::steady(100.0));
        let swarm = Swarm::admitting(&bed, 6, HIDDEN, invite_only).await;
        let (_, guest) = swarm.guest().await;
        let saved = async || guest.archive.saved(PART).await.unwrap().map(|saved| saved.version);
        // In four minutes: how many of ten calls of 68 KB succeed, whether the expert is saved, and whether it can be read.
        let trial = async || {
            let (before, mut answered) = (saved().await, 0);
            for _ in 0..10 {
                answered += usize::from(guest.client.forward(PART, &[0.5; 1024 * WIDTH]).await.is_ok());
                assert!(teach(&guest, PART, 64).await || teach(&guest, PART, 64).await);
                bed.sleep(seconds(24)).await;
            }
            (answered, saved().await > before, guest.archive.fetch(PART, 4 << 20).await.is_ok())
        };
        assert_eq!(trial().await, (10, true, true), "before the attack");
        bed.sleep(seconds(240)).await;

        let (liar, mut machines, mut nets) = (swarm.personal_invite(), Vec::new(), Vec::new());
        for _ in 0..keys {
            let (machine, net, _) = swarm.endpoint(if invite_only { &liar } else { &swarm.invite }, true);
            for member in &swarm.members {
                call(&net, member.id(), &AskDate).await.unwrap();
            }
            machines.push(machine);
            nets.push(net);
        }
        for net in nets {
            swarm.members.iter().for_each(|member| net.world().spawn(attack(net.clone(), member.id())));
        }
        bed.sleep(seconds(60)).await;
        let outcome = trial().await;
        let sent: u64 = machines.iter().map(Machine::sent_bytes).sum();
        assert_eq!(outcome, (10, true, true), "the liar sent {sent} bytes in all");
    });
}

#[test]
fn one_members_stalled_uploads_stop_no_save_and_no_call() {
    stops_no_save_and_no_call(true, 4, |net, victim| stall(net, victim, (48 << 20) - (24 << 10)));
}

#[test]
fn a_few_large_stalled_uploads_stop_nothing_in_an_open_run() {
    stops_no_save_and_no_call(false, 5, |net, victim| stall(net, victim, (48 << 20) - (24 << 10)));
}

#[test]
fn many_small_stalled_uploads_stop_nothing_in_an_open_run() {
    stops_no_save_and_no_call(false, 100, |net, victim| stall(net, victim, (2 << 20) - (24 << 10)));
}

/// Has the expert saved, and returns the save's digest and a holder that is not its owner.
async fn a_save(swarm: &Swarm) -> ([u8; 16], &Member) {
    let (_, guest) = swarm.guest().await;
    loop {
        teach(&guest, PART, 64).await;
        swarm.bed.sleep(seconds(10)).await;
        for member in &swarm.members {
            guest.net.learn(member.node.net().contact());
            let surveyed = call(&guest.net, member.id(), &Survey(0, Some(PART))).await.flatten();
            if let Some(((.., digest), holders)) = surveyed.and_then(|(mut records, _)| records.pop()?.1.1) {
                let holds =
                    |member: &&Member| holders.contains(&member.id()) && !member.experts().contains(&PART);
                return (digest, swarm.members.iter().find(holds).unwrap());
            }
        }
    }
}

#[test]
fn a_holder_reads_few_files_at_once_for_anyone_and_still_serves_others() {
    for invite_only in [true, false] {
        run(seed(), |bed| async move {
            bed.set_links(Links::steady(20.0));
            let swarm = Swarm::admitting(&bed, 4, HIDDEN, invite_only).await;
            let (digest, holder) = a_save(&swarm).await;
            let liar = if invite_only { swarm.personal_invite() } else { swarm.invite.clone() };
            let liars: Vec<_> = (0..4).map(|_| swarm.endpoint(&liar, true)).collect();
            let (_machine, honest, _) = swarm.endpoint(&swarm.personal_invite(), true);

            // Every read that has ended within twice this time had begun before the first ended.
            holder.machine.disk().set_read_time(seconds(4));
            let challenge = Challenge(PART, digest, [0; 32]);
            let ask = async |net: &Net, limit_ms| {
                let deadline = net.world().now() + Duration::from_millis(limit_ms);
                matches!(net.call(holder.id(), &challenge, deadline).await, Ok(Some(_)))
            };
            let flood = join_all(liars.iter().cycle().take(4000).map(|(_, net, _)| ask(net, 7900)));
            let late = async {
                bed.sleep(seconds(2)).await;
                ask(&honest, 20_000).await
            };
            let (answers, honest_is_answered) = join(flood, late).await;
            let at_once = answers.into_iter().filter(|&answered| answered).count();
            assert!((1..=32).contains(&at_once), "{at_once} files were in memory at once");
            assert!(honest_is_answered);
        });
    }
}

#[test]
fn replies_that_fill_a_holders_memory_keep_no_save_from_a_reader_in_an_open_run() {
    a_save_is_read_beside_many_others(false, 8, 50.0, seconds(3));
}

#[test]
fn keys_that_lose_their_replies_keep_no_save_from_a_reader_in_an_open_run() {
    a_save_is_read_beside_many_others(false, 8, 0.1, seconds(15));
}

#[test]
fn one_member_that_loses_its_replies_keeps_no_save_from_a_reader() {
    for (keys, down_mbps, head_start) in [(1, 0.02, 15), (2, 0.1, 60), (1, 0.5, 120)] {
        a_save_is_read_beside_many_others(true, keys, down_mbps, seconds(head_start));
    }
}

#[test]
fn a_few_keys_that_lose_a_little_keep_no_save_from_a_reader_in_an_open_run() {
    for (keys, down_mbps) in [(2, 0.4), (3, 0.7)] {
        a_save_is_read_beside_many_others(false, keys, down_mbps, seconds(120));
    }
}

/// So many keys, each behind such a downlink, ask a holder for 44 MB each.
fn a_save_is_read_beside_many_others(invite_only: bool, keys: usize, down_mbps: f64, head_start: Duration) {
    run(seed(), |bed| async move {
        bed.set_links(Links::steady(20.0));
        let swarm = Swarm::admitting(&bed, 4, HIDDEN, invite_only).await;
        let (digest, holder) = a_save(&swarm).await;
        let (id, fetch) = (holder.id(), FetchCheckpoint(PART, digest));
        let liar = if invite_only { swarm.personal_invite() } else { swarm.invite.clone() };
        let mut liars = Vec::new();
        for _ in 0..keys {
            let (machine, net, _) = swarm.endpoint(&liar, true);
            call(&net, id, &AskDate).await.unwrap();
            machine.set_mbps(10.0, down_mbps);
            for _ in 0..40 {
                let (asker, deadline) = (net.clone(), net.world().now() + seconds(600));
                net.world().spawn(async move { drop(asker.call(id, &fetch, deadline).await) });
            }
            liars.push((machine, net));
        }
        bed.sleep(head_start).await;
        let (_machine, honest, _) = swarm.endpoint(&swarm.personal_invite(), true);
        let fetched = honest.call(id, &fetch, honest.world().now() + seconds(40)).await;
        let rate = holder.node.net().uplink_bytes_per_s();
        assert!(matches!(fetched, Ok(Some(_))), "the holder takes its uplink for {rate} bytes a second");
    });
}

#[test]
fn a_long_list_of_empty_offers_is_not_decoded() {
    run(seed(), |bed| async move {
        let swarm = Swarm::of(&bed, 1, 16).await;
        let (_machine, net, _) = swarm.endpoint(&swarm.personal_invite(), true);
        let offer = async |count| {
            net.call(swarm.members[0].id(), &EmptyOffers(count), net.world().now() + seconds(60)).await
        };
        assert!(offer(16).await.is_ok());
        assert_eq!(offer(10_000).await, Err(CallError::Malformed));
    });
}
