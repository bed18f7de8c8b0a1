//! One key, founded twice: the organiser has restored its folder from before the first founding.

use std::collections::BTreeSet;

use hivemesh_net::{DialError, Mismatch};
use hivemesh_testbed::run;

use super::*;

fn ids(members: &[Member]) -> BTreeSet<hivemesh_ids::PeerId> {
    members.iter().map(|member| member.node.net().id()).collect()
}

async fn saves(member: &Member) -> Vec<hivemesh_custody::Saved> {
    let survey = member.machine.run(member.node.archive().survey()).await.unwrap().unwrap();
    survey.into_iter().filter_map(|part| part.saved).collect()
}

async fn train(bed: &Testbed, member: &Member) {
    member.node.set_training(true);
    bed.sleep(seconds(20)).await;
    member.node.set_training(false);
    bed.sleep(seconds(40)).await;
}

#[test]
fn two_foundings_with_one_key_one_invite_and_one_address_never_mix() {
    run(7, |bed| async move {
        let mut swarm = Swarm::of(&bed, 6).await;
        train(&bed, &swarm.members[1]).await;
        let (before, fresh_invite) = (saves(&swarm.members[1]).await, swarm.members[1].node.fresh_invite());
        assert!(!before.is_empty());

        // The founder's machine founds again with an empty disk, and the old invite now leads there.
        let mut twin = vec![swarm.members.remove(0)];
        twin[0].machine.power_loss();
        twin[0].machine.disk().wipe();
        twin[0].restart().await;
        for _ in 0..3 {
            twin.push(Member::start(bed.machine(), swarm.config()).await);
        }
        // Restarting makes a member of the first swarm dial that address.
        swarm.members[0].machine.power_loss();
        swarm.members[0].restart().await;
        bed.sleep(seconds(30)).await;
        let met = (twin[0].machine.address(), Mismatch::Founding);
        assert!(swarm.members[0].node.status().compatibility.mismatches.contains(&met));
        train(&bed, &twin[1]).await;

        for side in [&swarm.members, &twin] {
            for member in side {
                assert_eq!(member.node.net().founding(), side[0].node.net().founding());
                assert!(member.node.net().peers().iter().all(|peer| ids(side).contains(peer)));
            }
            let saves = saves(&side[1]).await;
            assert_eq!(saves.len(), before.len());
            // The founder has been in both, and the first swarm may remember what it once held.
            let mut holders = saves.iter().flat_map(|save| &save.holders);
            assert!(holders.all(|holder| ids(side).contains(holder) || *holder == twin[0].node.net().id()));
        }
        let weights =
            |saves: &[hivemesh_custody::Saved]| Vec::from_iter(saves.iter().map(|save| save.weights));
        assert_eq!(weights(&saves(&swarm.members[1]).await), weights(&before));
        assert_ne!(weights(&saves(&twin[1]).await), weights(&before));

        let astray = fresh_invite.with_addresses([twin[0].machine.address()]);
        let refusal = swarm.visit(Identity::generate(&mut bed.rng()), &astray).await.err();
        assert!(matches!(refusal, Some(JoinError::Refused(_, DialError::OtherFounding))), "{refusal:?}");

        let Member { machine, config, .. } = twin.remove(1);
        machine.power_loss();
        let (world, socket) = machine.boot();
        let start = Node::start(world, socket, NodeConfig { invite: fresh_invite, ..config });
        assert!(matches!(machine.run(start).await, Some(Err(JoinError::OtherFounding))));
    });
}

/// The invite is made before either founding, and a newcomer that reaches only one swarm can't know of the other.
#[test]
fn an_invite_from_before_two_foundings_leads_to_either_and_the_two_refuse_each_other() {
    run(8, |bed| async move {
        let mut swarm = Swarm::of(&bed, 1).await;
        let (_, first) = swarm.guest().await;
        swarm.members[0].machine.power_loss();
        swarm.members[0].machine.disk().wipe();
        swarm.members[0].restart().await;
        let (_, second) = swarm.guest().await;
        assert_ne!(first.net.founding(), second.net.founding());
        let dial = first.net.dial(swarm.members[0].machine.address(), first.net.world().now() + seconds(10));
        assert_eq!(dial.await, Err(DialError::OtherFounding));
    });
}

/// The founder returns with its first disk and an equally old organiser's folder, and starts a second council.
#[test]
fn clients_that_have_used_a_second_council_reach_the_true_owners_after_the_merge() {
    run(9, |bed| async move {
        let mut swarm = Swarm::of(&bed, 1).await;
        let first_disk = swarm.members[0].machine.disk().snapshot();
        for _ in 0..7 {
            swarm.add().await;
        }
        bed.sleep(seconds(60)).await;
        let mut founder = swarm.members.remove(0);
        founder.machine.power_loss();
        bed.sleep(seconds(40)).await;

        let apart = Vec::from_iter((0..5).map(|_| bed.machine()).chain([founder.machine.clone()]));
        bed.partition(&apart, &Vec::from_iter(swarm.members.iter().map(|member| &member.machine)));
        founder.machine.disk().restore(&first_disk);
        founder.config.second_disk = Some(Arc::new(SimDisk::apart()));
        founder.restart().await;
        for machine in &apart[2..5] {
            swarm.members.push(Member::start(machine.clone(), swarm.config()).await);
        }
        bed.sleep(seconds(90)).await;
        // One calls a single expert, and the other all of them.
        let mut guests = Vec::new();
        for (machine, experts) in apart.iter().zip([1, 8]) {
            let ((world, socket), identity) = (machine.boot(), Identity::generate(&mut bed.rng()));
            let guest = machine.run(hivemesh_node::connect(world, socket, identity, &swarm.invite));
            guests.push((machine, guest.await.unwrap().unwrap(), experts));
        }
        let reach_all = async || {
            let reach = async |machine: &Machine, guest: &Guest, part| {
                let deadline = bed.now() + seconds(10);
                while let Err(error) = machine.run(guest.client.forward(part, &[0.5; 16])).await.unwrap() {
                    assert!(bed.now() < deadline, "{part:?} is not reached: {error}");
                    bed.sleep(seconds(1)).await;
                }
            };
            let calls = guests.iter().flat_map(|(machine, guest, experts)| {
                (0..*experts).map(|part| reach(machine, guest, hivemesh_ids::PartId(part)))
            });
            futures::future::join_all(calls).await;
        };
        reach_all().await;
        bed.heal();
        bed.sleep(seconds(120)).await;
        reach_all().await;
    });
}

/// The first council's chain bears the later date, so the two stay split, and only its members' own dates say which is which.
#[test]
fn a_client_stays_with_the_first_council_although_its_founders_clock_was_a_day_ahead() {
    run(11, |bed| async move {
        let mut swarm = Swarm::of(&bed, 1).await;
        let first_disk = swarm.members[0].machine.disk().snapshot();
        swarm.members[0].machine.power_loss();
        swarm.members[0].machine.set_clock(86_400.0, 0.0);
        swarm.members[0].restart().await;
        bed.sleep(seconds(40)).await;
        for _ in 0..5 {
            swarm.add().await;
        }
        bed.sleep(seconds(60)).await;
        let (machine, guest) = swarm.guest().await;
        let mut founder = swarm.members.remove(0);
        founder.machine.power_loss();
        bed.sleep(seconds(60)).await;
        let epoch = async |part| {
            for _ in 0..20 {
                match machine.run(guest.client.forward(hivemesh_ids::PartId(part), &[0.5; 16])).await.unwrap()
                {
                    Ok(answer) => return answer.version.epoch,
                    Err(_) => bed.sleep(seconds(1)).await,
                }
            }
            panic!("expert {part} is not reached");
        };
        let first = epoch(0).await;

        let apart = Vec::from_iter((0..6).map(|_| bed.machine()).chain([founder.machine.clone()]));
        bed.partition(
            &apart,
            &Vec::from_iter(swarm.members.iter().map(|member| &member.machine).chain([&machine])),
        );
        founder.machine.disk().restore(&first_disk);
        founder.machine.set_clock(0.0, 0.0);
        founder.config.second_disk = Some(Arc::new(SimDisk::apart()));
        // Each restart is a leap, so the second council's owners seem to be the later ones.
        for _ in 0..6 {
            founder.machine.power_loss();
            founder.restart().await;
            bed.sleep(seconds(70)).await;
        }
        for machine in &apart[..6] {
            swarm.members.push(Member::start(machine.clone(), swarm.config()).await);
        }
        bed.sleep(seconds(120)).await;
        bed.heal();
        for _ in 0..3 {
            bed.sleep(seconds(60)).await;
            for part in 0..8 {
                assert!(epoch(part).await.abs_diff(first) < 1 << 16, "a client follows the second council");
            }
        }
    });
}

/// The second council has grown to over twice the first, so its members stay with it, and a client asks the same witnesses.
#[test]
#[should_panic(expected = "a client follows the second council")]
fn known_bug_a_client_follows_the_first_council_while_two_stay_split() {
    run(10, |bed| async move {
        let mut swarm = Swarm::of(&bed, 1).await;
        let first_disk = swarm.members[0].machine.disk().snapshot();
        for _ in 0..3 {
            swarm.add().await;
        }
        bed.sleep(seconds(60)).await;
        let mut founder = swarm.members.remove(0);
        founder.machine.power_loss();
        bed.sleep(seconds(40)).await;

        let apart = Vec::from_iter((0..11).map(|_| bed.machine()).chain([founder.machine.clone()]));
        bed.partition(&apart, &Vec::from_iter(swarm.members.iter().map(|member| &member.machine)));
        founder.machine.disk().restore(&first_disk);
        founder.config.second_disk = Some(Arc::new(SimDisk::apart()));
        founder.restart().await;
        for machine in &apart[1..11] {
            swarm.members.push(Member::start(machine.clone(), swarm.config()).await);
        }
        bed.sleep(seconds(120)).await;
        let (machine, identity) = (&apart[0], Identity::generate(&mut bed.rng()));
        let (world, socket) = machine.boot();
        let guest = machine.run(hivemesh_node::connect(world, socket, identity, &swarm.invite));
        let guest = guest.await.unwrap().unwrap();
        let epoch = async || {
            for _ in 0..60 {
                let answer = machine.run(guest.client.forward(hivemesh_ids::PartId(0), &[0.5; 16])).await;
                match answer.unwrap() {
                    Ok(answer) => return answer.version.epoch,
                    Err(_) => bed.sleep(seconds(1)).await,
                }
            }
            panic!("the expert is not reached");
        };
        // Only the second council has leapt.
        let has_leapt = |epoch| epoch >= 1 << 16;
        assert!(has_leapt(epoch().await));
        bed.heal();
        bed.sleep(seconds(180)).await;
        let leads = |member: &Member| member.node.status().custody.replicas.iter().any(|one| one.leads);
        assert!(
            swarm.members[..3].iter().any(leads) && (leads(&founder) || swarm.members[3..].iter().any(leads))
        );
        assert!(!has_leapt(epoch().await), "a client follows the second council");
    });
}
