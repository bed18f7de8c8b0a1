//! A lookup's answer is whole, or it is an error.

use futures::future::{join, join_all};

use super::*;

/// One of the experts of a member that is not the founder, and that member.
fn a_host(swarm: &Swarm) -> (PartId, &Member) {
    let host = swarm.members[1..].iter().find(|member| !member.experts().is_empty()).unwrap();
    (host.experts()[0], host)
}

#[test]
fn a_lookup_leaves_out_no_host_that_is_paused_for_a_moment() {
    run(seed(), |bed| async move {
        bed.set_links(Links::steady(100.0));
        let swarm = Swarm::of(&bed, 8, 16).await;
        let (part, host) = a_host(&swarm);
        let ((_a, acquainted), (_b, newcomer)) = (swarm.guest().await, swarm.guest().await);
        bed.sleep(seconds(2)).await;
        assert_eq!(acquainted.client.lookup(part).await, Ok(vec![host.id()]));
        host.machine.pause(false);
        let began = bed.now();
        let (known, new) = join(acquainted.client.lookup(part), newcomer.client.lookup(part)).await;
        assert!(bed.now() - began < seconds(3));
        host.machine.resume();
        assert_eq!(known, Ok(vec![host.id()]));
        assert!(new.iter().all(|hosts| *hosts == [host.id()]), "a newcomer was told {new:?}");
        assert_eq!(newcomer.client.lookup(part).await, Ok(vec![host.id()]));
    });
}

/// It answers the client between the two, but nobody is looking it up then.
#[test]
fn a_lookup_leaves_out_no_host_that_is_paused_for_a_moment_again_and_again() {
    for between_s in (27..57).step_by(3) {
        run(seed() + between_s, |bed| async move {
            bed.set_links(Links::steady(100.0));
            let swarm = Swarm::of(&bed, 8, 16).await;
            let ((part, host), (_machine, guest)) = (a_host(&swarm), swarm.guest().await);
            for _ in 0..3 {
                host.machine.pause(false);
                let found = guest.client.lookup(part).await;
                host.machine.resume();
                assert!(found.iter().all(|hosts| *hosts == [host.id()]), "after {between_s} s: {found:?}");
                bed.sleep(seconds(between_s)).await;
            }
        });
    }
}

#[test]
fn every_lookup_is_answered_through_a_failover() {
    run(seed(), |bed| async move {
        bed.set_links(Links::steady(100.0));
        let swarm = Swarm::of(&bed, 8, 16).await;
        let ((part, dead), (_machine, guest)) = (a_host(&swarm), swarm.guest().await);
        bed.sleep(seconds(2)).await;
        assert_eq!(guest.client.lookup(part).await, Ok(vec![dead.id()]));
        dead.machine.kill();
        let crashed = bed.now();
        while bed.now() - crashed < seconds(40) {
            let after = bed.now() - crashed;
            let hosts = guest.client.lookup(part).await.unwrap_or_else(|error| panic!("{after:?}: {error}"));
            assert!(after < seconds(30) || !hosts.contains(&dead.id()) && hosts.len() == 1, "{after:?}");
            bed.sleep(seconds(1)).await;
        }
    });
}

#[test]
fn nearly_every_newcomers_first_lookup_is_answered_on_home_links() {
    run(seed(), |bed| async move {
        let (swarm, mut failures) = (Swarm::of(&bed, 16, 16).await, 0);
        for turn in 0..100 {
            let ((machine, guest), part) = (swarm.guest().await, PartId(turn % 16));
            let began = bed.now();
            match guest.client.lookup(part).await {
                Ok(hosts) => {
                    let mut owners = swarm.members.iter().filter(|member| member.experts().contains(&part));
                    assert!(owners.any(|owner| hosts.contains(&owner.id())), "the owner is left out");
                }
                Err(_) => failures += 1,
            }
            assert!(bed.now() - began < seconds(3));
            machine.kill();
        }
        assert!(failures <= 10, "{failures} of 100 first lookups failed");
    });
}

/// There are many sleepers, since only some would ask the one that has died.
#[test]
fn the_first_read_after_a_sleep_waits_for_no_server_that_died_meanwhile() {
    run(seed(), |bed| async move {
        bed.set_links(Links::steady(100.0));
        let swarm = Swarm::of(&bed, 6, 16).await;
        let mut sleepers = Vec::new();
        for part in (0..16).map(PartId) {
            let (machine, guest) = swarm.guest().await;
            guest.client.listed(part).await.unwrap();
            bed.sleep(seconds(5)).await;
            sleepers.push((part, machine, guest));
        }
        sleepers.iter().for_each(|(_, machine, _)| machine.pause(true));
        a_host(&swarm).1.machine.kill();
        bed.sleep(seconds(60)).await;
        let mut late = Vec::new();
        for (part, machine, guest) in sleepers {
            machine.resume();
            late.extend(guest.client.listed(part).await.is_err().then_some(part));
        }
        assert!(late.is_empty(), "{late:?} were not found in time");
    });
}

#[test]
fn a_client_whose_clocks_stood_still_calls_no_expert_live_whose_host_died_meanwhile() {
    run(seed(), |bed| async move {
        bed.set_links(Links::steady(100.0));
        let swarm = Swarm::of(&bed, 8, 16).await;
        let ((part, dead), (machine, guest)) = (a_host(&swarm), swarm.guest().await);
        guest.client.watch_all();
        bed.sleep(seconds(20)).await;
        let began = bed.now();
        assert_eq!(guest.client.live_experts().await.len(), 16);
        assert!(bed.now() - began < seconds(1) / 2);
        machine.pause(true);
        dead.machine.kill();
        bed.sleep(seconds(60)).await;
        machine.resume();
        assert!(guest.client.available_experts().iter().any(|one| one.0 == part), "it knew at once");
        assert!(!guest.client.live_experts().await.contains(&part));
        bed.sleep(seconds(20)).await;
        assert_eq!(guest.client.live_experts().await.len(), 16, "with the heirs");
    });
}

/// It goes on asking meanwhile, and so gives up on every server.
#[test]
fn a_client_that_was_cut_off_is_told_of_every_live_host_or_of_nothing() {
    let mut wrong = Vec::new();
    for cut_s in [5, 14, 25] {
        let wrong = &mut wrong;
        run(seed() + cut_s, |bed| async move {
            let swarm = Swarm::of(&bed, 16, 16).await;
            let (machine, guest) = swarm.guest().await;
            let look_up_for = async |time_s| {
                let (until, mut answers) = (bed.now() + seconds(time_s), Vec::new());
                while bed.now() < until {
                    let all = join_all((0..16).map(|part| guest.client.lookup(PartId(part))));
                    answers.push(join(all, bed.sleep(seconds(1) / 4)).await.0);
                }
                answers
            };
            look_up_for(10).await;
            bed.partition(&[&machine], &Vec::from_iter(swarm.members.iter().map(|member| &member.machine)));
            let mut answers = look_up_for(cut_s).await;
            bed.heal();
            answers.extend(look_up_for(45).await);
            assert!(answers.last().unwrap().iter().all(Result::is_ok), "lookups are not answered again");
            let empty = answers.iter().flatten().flatten().filter(|hosts| hosts.is_empty()).count();
            wrong.extend((empty > 0).then_some((cut_s, empty)));
        });
    }
    assert!(wrong.is_empty(), "live hosts were left out after so many seconds, so often: {wrong:?}");
}
