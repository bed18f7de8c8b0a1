//! A leader that stops hearing some members, whom everybody else hears. See `journal/bugs/a-half-deaf-leader.md`.

use futures::future::{join, join_all};

use super::*;

/// How many experts of so many unheard owners go back to an earlier step.
fn experts_set_back(seed: u64, unheard: usize, is_leader_new: bool) -> usize {
    run(seed, |bed| async move {
        bed.set_links(Links::steady(100.0));
        let swarm = Swarm::of(&bed, 10, 16).await;
        let leads = |member: &&Member| member.node.status().custody.replicas.iter().any(|one| one.leads);
        let ((_machine, guest), mut members) = (swarm.guest().await, Vec::from_iter(&swarm.members));
        if is_leader_new {
            members.remove(members.iter().position(leads).unwrap()).machine.kill();
            bed.sleep(seconds(10)).await;
        }
        let leader = members.iter().copied().find(leads).unwrap();
        let others = members.iter().filter(|one| one.id() != leader.id() && !one.experts().is_empty());
        let (owners, end) = (Vec::from_iter(others.take(unheard)), bed.now() + seconds(45));
        let is_set_back = async |part| {
            let mut steps = Vec::new();
            while bed.now() < end {
                teach(&guest, part, 8).await;
                steps.extend(
                    guest.client.forward(part, &[0.5; WIDTH]).await.map(|answer| answer.version.step),
                );
                bed.sleep(seconds(1) / 4).await;
            }
            assert!(steps.iter().max() > steps.first(), "it has learned nothing");
            !steps.is_sorted()
        };
        let fault = async {
            bed.sleep(seconds(10)).await;
            bed.block(&Vec::from_iter(owners.iter().map(|owner| &owner.machine)), &[&leader.machine]);
        };
        let experts = owners.iter().flat_map(|owner| owner.experts());
        let (set_back, ()) = join(join_all(experts.map(is_set_back)), fault).await;
        set_back.into_iter().filter(|&is_set_back| is_set_back).count()
    })
}

#[test]
fn a_leader_that_stops_hearing_three_owners_costs_them_no_step() {
    let lost = Vec::from_iter((seed()..seed() + 4).map(|seed| experts_set_back(seed, 3, false)));
    assert!(lost.iter().all(|&count| count == 0), "experts have lost steps: {lost:?}");
}

#[test]
fn a_leader_that_stops_hearing_one_owner_costs_it_no_step() {
    let lost = Vec::from_iter((seed()..seed() + 4).map(|seed| experts_set_back(seed, 1, false)));
    assert!(lost.iter().all(|&count| count == 0), "experts have lost steps: {lost:?}");
}

/// A leader of under 30 s deposes it. See `journal/outside-check-of-quick-saves.md`.
#[test]
#[should_panic(expected = "experts have lost steps")]
fn known_bug_a_new_leader_that_stops_hearing_one_owner_costs_it_no_step() {
    let lost = Vec::from_iter((seed()..seed() + 4).map(|seed| experts_set_back(seed, 1, true)));
    assert!(lost.iter().all(|&count| count == 0), "experts have lost steps: {lost:?}");
}
