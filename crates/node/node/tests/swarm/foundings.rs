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
#[should_panic(expected = "one invite leads to two swarms")]
fn known_bug_an_invite_from_before_the_founding_leads_to_one_swarm_only() {
    run(8, |bed| async move {
        let mut swarm = Swarm::of(&bed, 1).await;
        let (_, first) = swarm.guest().await;
        swarm.members[0].machine.power_loss();
        swarm.members[0].machine.disk().wipe();
        swarm.members[0].restart().await;
        let (_, second) = swarm.guest().await;
        if first.net.founding() != second.net.founding() {
            let dial =
                first.net.dial(swarm.members[0].machine.address(), first.net.world().now() + seconds(10));
            assert_eq!(dial.await, Err(DialError::OtherFounding));
        }
        assert!(first.net.founding() == second.net.founding(), "one invite leads to two swarms");
    });
}

/// The founder first restarts alone with its clock so far ahead. Later it returns with its first disk, and restarts so
/// often among `newcomers` and two clients, who can't reach its old `members`.
fn assert_clients_see_one_history(
    seed: u64,
    [members, newcomers]: [usize; 2],
    ahead_s: Option<f64>,
    restarts: usize,
) {
    run(seed, |bed| async move {
        let mut swarm = Swarm::of(&bed, 1).await;
        let first_disk = swarm.members[0].machine.disk().snapshot();
        if let Some(ahead_s) = ahead_s {
            swarm.members[0].machine.power_loss();
            swarm.members[0].machine.set_clock(ahead_s, 0.0);
            swarm.members[0].restart().await;
            swarm.members[0].node.custody().confirm_alone();
            bed.sleep(seconds(40)).await;
        }
        for _ in 0..members {
            swarm.add().await;
        }
        bed.sleep(seconds(60)).await;
        let (old_machine, old_guest) = swarm.guest().await;
        let mut founder = swarm.members.remove(0);
        founder.machine.power_loss();
        bed.sleep(seconds(60)).await;
        let epoch = async |machine: &Machine, guest: &Guest, part| {
            let deadline = bed.now() + seconds(10);
            while bed.now() < deadline {
                match machine.run(guest.client.forward(hivemesh_ids::PartId(part), &[0.5; 16])).await.unwrap()
                {
                    Ok(answer) => return Some(answer.version.epoch),
                    Err(_) => bed.sleep(seconds(1)).await,
                }
            }
            None
        };
        let first = epoch(&old_machine, &old_guest, 0).await.unwrap();

        let apart =
            Vec::from_iter((0..2 + newcomers).map(|_| bed.machine()).chain([founder.machine.clone()]));
        let rest = swarm.members.iter().map(|member| &member.machine).chain([&old_machine]);
        bed.partition(&apart, &Vec::from_iter(rest));
        founder.machine.disk().restore(&first_disk);
        founder.machine.set_clock(0.0, 0.0);
        for _ in 0..restarts {
            founder.machine.power_loss();
            founder.restart().await;
            bed.sleep(seconds(70)).await;
        }
        for machine in &apart[2..2 + newcomers] {
            swarm.members.push(Member::start(machine.clone(), swarm.config()).await);
        }
        bed.sleep(seconds(120)).await;
        // One calls a single expert, and the others all of them.
        let mut guests = Vec::new();
        for (machine, experts) in apart.iter().zip([1, 8]) {
            let ((world, socket), identity) = (machine.boot(), Identity::generate(&mut bed.rng()));
            let guest = machine.run(hivemesh_node::connect(world, socket, identity, &swarm.invite));
            let guest = guest.await.unwrap().unwrap();
            for part in 0..experts {
                assert_eq!(epoch(machine, &guest, part).await, None, "a second council has answered");
            }
            guests.push((machine, guest, experts));
        }
        guests.push((&old_machine, old_guest, 8));

        bed.heal();
        bed.sleep(seconds(60)).await;
        for _ in 0..3 {
            bed.sleep(seconds(60)).await;
            for (machine, guest, experts) in &guests {
                for part in 0..*experts {
                    // A second council would have begun with a leap.
                    let now = epoch(machine, guest, part).await.expect("the true owner is reached");
                    assert!(now.abs_diff(first) < 1 << 16, "a client follows a second council");
                }
            }
        }
    });
}

#[test]
fn clients_that_meet_a_founder_with_its_first_disk_get_no_answer_until_they_reach_the_true_owners() {
    assert_clients_see_one_history(9, [7, 3], None, 1);
}

#[test]
fn a_client_stays_with_the_first_council_although_its_founders_clock_was_a_day_ahead() {
    assert_clients_see_one_history(11, [5, 6], Some(86_400.0), 6);
}

#[test]
fn a_client_follows_the_true_council_although_the_founders_newcomers_outnumber_it() {
    assert_clients_see_one_history(10, [3, 10], None, 1);
}

#[test]
fn a_folder_with_one_runs_saves_does_not_join_another_organisers_run() {
    run(8, |bed| async move {
        let mut swarm = Swarm::of(&bed, 4).await;
        train(&bed, &swarm.members[1]).await;
        let Member { machine, config, .. } = swarm.members.remove(3);
        machine.power_loss();
        let disk = machine.disk();
        let run = hivemesh_node::stored_run_file(disk).await.unwrap().open_unverified().unwrap();
        let founding = hivemesh_ids::FoundingId(77.try_into().unwrap());
        let other = hivemesh_run::Organiser::from_seed([77; 32]).sign_run_file(&run, founding);
        let file = hivemesh_world::format::Format::new("charter", 1).encode(&other);
        hivemesh_world::Disk::replace(disk, "charter", file.into()).await.unwrap();
        let copies = disk.names("copies-");
        assert!(!copies.is_empty());

        let (world, socket) = machine.boot();
        let refusal = machine.run(Node::start(world, socket, config)).await.unwrap().err();
        assert!(refusal.is_some_and(|error| error.to_string().contains("saves of another run")));
        assert_eq!(
            (disk.names("copies-"), hivemesh_node::stored_run_file(disk).await),
            (copies, Some(other))
        );
    });
}
