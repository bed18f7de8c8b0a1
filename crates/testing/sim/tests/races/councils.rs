//! Councils that seeds have stalled. `journal/bugs/bugs-from-the-simulator.md` tells how each was found.

use std::time::Duration;

use hivemesh_scenario::{Action, DiskLeft, Ending, Roles};
use hivemesh_sim::CouncilGrowth;

use crate::harness::{NINE_NODES, PART, race, race_in};

#[test]
fn a_council_with_blank_voters_gets_a_leader_that_can_commit() {
    race_in(&[NINE_NODES], async |swarm| {
        let voters = swarm.voters();
        assert_eq!(voters.len(), 9);
        swarm.kill(&voters[1..3], DiskLeft::Empty);
        swarm.blackout();

        // Six with their logs are too few, so the two without must be counted.
        swarm.restart(&voters[3..]);
        swarm.stays_leaderless(25).await;
        swarm.restart(&voters[1..3]);
        swarm.recovers().await;
    });
}

#[test]
fn voters_that_are_cut_off_or_have_full_disks_keep_replicas_that_nobody_can_take() {
    race_in(&[NINE_NODES], async |swarm| {
        let voters = swarm.voters();
        voters[5..7].iter().for_each(|&voter| swarm.machine(voter).disk().set_full(true));
        swarm.cut_off(&voters[7..]);
        swarm.wait(30).await;
        assert!(
            voters[5..7].iter().all(|&voter| swarm.replica(voter, 0).is_none_or(|replica| !replica.votes))
        );
        assert_eq!(swarm.voters().len(), 9);

        // A council of the other five would die of this.
        voters[5..7].iter().for_each(|&voter| swarm.machine(voter).disk().set_full(false));
        swarm.bed().heal();
        swarm.kill(&voters[..1], DiskLeft::Own);
        swarm.kill(&voters[1..3], DiskLeft::Empty);
        swarm.restart(&voters[1..3]);
        swarm.recovers().await;
    });
}

#[test]
fn a_council_is_never_smaller_while_it_replaces_voters() {
    race(async |swarm| {
        let dead = swarm.voters()[6..].to_vec();
        swarm.kill(&dead, DiskLeft::Own);
        let are_replaced = || {
            let voters = swarm.voters();
            assert_eq!(voters.len(), 9);
            voters.iter().all(|voter| !dead.contains(voter))
        };
        assert!(!are_replaced());
        swarm.until("three voters are replaced", 60, are_replaced).await;
        swarm.recovers().await;
    });
}

#[test]
fn a_council_stays_large_enough_to_start_without_one_voter() {
    race_in(&[NINE_NODES], async |swarm| {
        let voters = swarm.voters();
        voters[6..].iter().for_each(|&host| swarm.apply(Action::Pause { host, freeze_clock: false }));
        swarm.wait(35).await;
        assert_eq!(swarm.voters().len(), 9);

        swarm.blackout();
        swarm.restart(&voters[1..]);
        swarm.recovers().await;
    });
}

#[test]
fn the_organiser_revives_a_council_that_voters_left_during_a_blackout() {
    race_in(&[NINE_NODES], async |swarm| {
        let (voters, saved) = (swarm.voters(), swarm.saved());
        swarm.blackout();
        swarm.restart(&voters[3..]);
        swarm.stays_leaderless(60).await;

        assert_eq!(swarm.restart_hopeless_councils(&CouncilGrowth::default()).await.len(), 1);
        swarm.recovers().await;
        assert!(swarm.saved().generation > saved.generation);
    });
}

/// Two voters that have restarted may have forgotten a save, and with the dead one they could have been its majority.
#[test]
fn one_death_strands_a_council_that_has_shrunk_to_five_and_the_organiser_revives_it() {
    race_in(&[NINE_NODES], async |swarm| {
        let (voters, saved, mut growth) = (swarm.voters(), swarm.saved(), CouncilGrowth::default());
        swarm.kill(&voters[5..], DiskLeft::Own);
        swarm.until("it has shrunk", 90, || swarm.voters().len() == 5).await;
        swarm.wait(5).await;
        growth.review(swarm);
        swarm.blackout();
        swarm.restart(&voters[1..]);
        swarm.stays_leaderless(60).await;

        assert_eq!(swarm.restart_hopeless_councils(&growth).await.len(), 1);
        swarm.recovers().await;
        assert!(swarm.saved().generation > saved.generation);
    });
}

#[test]
fn one_of_three_witnesses_forgets_and_the_council_needs_no_order() {
    for forgetful in 0..3 {
        race_in(&["swarm.nodes=3", "swarm.train_share=1.0"], async |swarm| {
            swarm.until("all are saved", 90, || swarm.saved_versions().iter().all(Option::is_some)).await;
            let (mut nodes, mut growth) = (swarm.nodes(), CouncilGrowth::default());
            growth.review(swarm);
            nodes.swap(forgetful, 2);
            swarm.kill(&nodes[..2], DiskLeft::Own);
            swarm.kill(&nodes[2..], DiskLeft::Empty);
            let saved = swarm.saved_versions();
            swarm.restart(&nodes);
            swarm.recovers().await;
            assert_eq!(swarm.restart_hopeless_councils(&growth).await, [""; 0]);
            assert_eq!((swarm.broken_descent(&saved), swarm.events("lost").len()), (None, 0));
        });
    }
}

/// That is beyond the design's bound, so the council waits though nobody has gone. One disk has every save.
#[test]
fn two_of_three_witnesses_forget_and_the_organiser_ends_the_wait_with_no_loss() {
    race_in(&["swarm.nodes=3", "swarm.train_share=1.0"], async |swarm| {
        swarm.until("all are saved", 90, || swarm.saved_versions().iter().all(Option::is_some)).await;
        let (nodes, mut growth) = (swarm.nodes(), CouncilGrowth::default());
        growth.review(swarm);
        swarm.kill(&nodes[..1], DiskLeft::Own);
        swarm.kill(&nodes[1..], DiskLeft::Empty);
        let saved = swarm.saved_versions();
        swarm.restart(&nodes);
        swarm.stays_leaderless(90).await;

        assert_eq!(swarm.restart_hopeless_councils(&growth).await.len(), 1);
        swarm.recovers().await;
        assert_eq!((swarm.broken_descent(&saved), swarm.events("lost").len()), (None, 0));
    });
}

#[test]
fn two_of_three_witnesses_that_forgot_and_have_caught_up_earn_a_council_no_order() {
    race_in(&["swarm.nodes=3", "swarm.train_share=1.0"], async |swarm| {
        let (nodes, mut growth) = (swarm.nodes(), CouncilGrowth::default());
        for forgetful in nodes[1..].chunks(1) {
            swarm.kill(forgetful, DiskLeft::Empty);
            swarm.restart(forgetful);
            swarm.recovers().await;
        }
        growth.review(swarm);
        nodes.chunks(1).for_each(|side| swarm.cut_off(side));
        swarm.wait(90).await;
        let outages = swarm.node(nodes[0]).unwrap().custody().status().outages;
        assert!(outages.iter().any(|outage| outage.needed > 0));
        assert_eq!(swarm.restart_hopeless_councils(&growth).await, [""; 0]);
        swarm.bed().heal();
        swarm.recovers().await;
    });
}

#[test]
fn an_idle_council_remembers_its_last_change_of_configuration_through_a_blackout() {
    race_in(&["swarm.nodes=6", r#"faults=[{ at_s = 1, kind = "crowd", nodes = 3 }]"#], async |swarm| {
        let (first, later) = (swarm.nodes(), swarm.spares());
        swarm.set_working(false);
        swarm.wait(30).await;
        swarm.restart(&later);
        let knows_nine = |&host| swarm.replica(host, 0).is_some_and(|replica| replica.voters.len() == 9);
        swarm.until("the first six know of nine voters", 60, || first.iter().all(knows_nine)).await;
        swarm.bed().sleep(Duration::from_millis(100)).await;

        // In the middle of the change, the council would need all of the first six.
        swarm.blackout();
        swarm.restart(&[&first[1..], &later].concat());
        swarm.set_working(true);
        swarm.recovers().await;
    });
}

#[test]
fn voters_that_leave_just_after_a_blackout_wait_to_be_replaced() {
    race(async |swarm| {
        let leavers = swarm.voters()[6..].to_vec();
        swarm.blackout();
        swarm.restart(&swarm.nodes());
        swarm.until("they have started", 5, || leavers.iter().all(|&host| swarm.node(host).is_some())).await;
        assert!(swarm.leader(0).is_none());

        leavers.iter().for_each(|&host| swarm.apply(Action::Stop(host, Ending::Leave, DiskLeft::Own)));
        swarm.until("they have left", 65, || leavers.iter().all(|&host| !swarm.machine(host).is_up())).await;
        assert!(swarm.leader(0).is_some() && swarm.voters().iter().all(|voter| !leavers.contains(voter)));
        swarm.recovers().await;
    });
}

#[test]
fn a_council_does_not_invite_and_drop_one_member_for_ever() {
    race_in(&["swarm.nodes=18"], async |swarm| {
        // A member displaces another only if they began 4 s apart, and here many pairs are close to that.
        swarm.blackout();
        for host in swarm.nodes() {
            swarm.restart(&[host]);
            swarm.bed().sleep(Duration::from_millis(440)).await;
        }
        swarm.wait(30).await;
        swarm.recovers().await;
        swarm.wait(45).await;

        let have_replicas =
            || swarm.nodes().into_iter().map(|host| swarm.replica(host, 0).is_some()).collect::<Vec<_>>();
        let before = have_replicas();
        assert!(before.contains(&false), "nobody is left to invite");
        for _ in 0..30 {
            swarm.wait(1).await;
            assert_eq!(swarm.unsettled(), None);
            assert!(have_replicas().into_iter().zip(&before).all(|(now, &before)| before || !now));
        }
    });
}

#[test]
fn a_swarm_that_has_lost_every_trainer_still_keeps_its_trunk() {
    race(async |swarm| {
        let mut trainers = swarm.nodes();
        trainers.retain(|&host| swarm.plan().member(host).trains());
        swarm.kill(&trainers, DiskLeft::Empty);
        swarm.wait(60).await;

        let experts = swarm.record().setup().spec.experts() as usize;
        let trunk = swarm.saved_versions().split_off(experts);
        swarm.recovers().await;
        assert!(trunk.iter().all(Option::is_some));
        assert_eq!(swarm.saved_versions()[experts..], trunk);
    });
}

#[test]
fn a_restart_waits_for_a_save_whose_commit_only_the_dead_knew_of() {
    let outcome = race(async |swarm| {
        // The leader dies before it can tell the others that the entry is committed, with all who hold the save.
        let leader = swarm.voters()[0];
        let saved = swarm.next_save().await;
        let holders = swarm.holders_of(PART);
        let mut dead = holders.clone();
        dead.extend((!dead.contains(&leader)).then_some(leader));
        let mut voters = swarm.voters();
        voters.retain(|voter| !dead.contains(voter));
        dead.extend(voters.iter().skip(4));
        swarm.kill(&dead, DiskLeft::Own);
        swarm.stays_leaderless(20).await;

        // Without the holders, just enough witnesses are left.
        swarm.restart(&dead[holders.len()..]);
        swarm.wait(90).await;
        let asker = swarm.bystander(&[]);
        let waiting = swarm.machine(asker).run(swarm.node(asker).unwrap().archive().waiting()).await;
        assert!(waiting.unwrap().unwrap().iter().any(|line| (line.part, line.saved) == (PART, Some(saved))));
    });
    assert_eq!(outcome.report.verdict.losses, []);
}

#[test]
#[should_panic(expected = "not within 30 s: there is a leader")]
fn known_bug_a_leader_that_can_never_commit_steps_down_so_that_members_say_who_is_awaited() {
    race_in(&[NINE_NODES], async |swarm| {
        // Five of nine still answer the leader, but one of them has restarted, and may have forgotten.
        let voters = swarm.voters();
        swarm.kill(&voters[4..], DiskLeft::Own);
        swarm.restart(&voters[4..5]);
        swarm.wait(20).await;

        let outages = || swarm.node(voters[1]).unwrap().custody().status().outages;
        swarm.until("a member says so", 60, || outages().iter().any(|outage| outage.needed == 2)).await;
        swarm.restart(&voters[5..7]);
        swarm.until("there is a leader", 30, || swarm.leader(0).is_some()).await;
    });
}

#[test]
fn two_councils_do_not_pass_their_leads_to_and_fro_together() {
    // Leaders must be reachable, and only two nodes are.
    let sets = ["swarm.nodes=6", "swarm.councils=2", "links.nat={ open = 0.34, port_restricted = 0.66 }"];
    race_in(&sets, async |swarm| {
        let leaders = || [0, 1].map(|council| swarm.leader(council).map(|(host, _)| host));
        let [Some(first), Some(second)] = leaders() else { panic!("a council has no leader") };
        assert_ne!(first, second);

        swarm.kill(&[second], DiskLeft::Own);
        swarm.until("one node leads both", 60, || leaders() == [Some(first); 2]).await;
        swarm.restart(&[second]);
        swarm.recovers().await;
        swarm.wait(20).await;
        for _ in 0..30 {
            swarm.wait(1).await;
            assert_eq!(leaders(), [Some(first), Some(second)]);
        }
    });
}

/// Neither the leader nor a follower has forgotten anything by failing to write.
#[test]
fn five_of_nine_voters_go_on_saving_after_their_disks_have_been_full() {
    race_in(&[NINE_NODES], async |swarm| {
        let mut voters = swarm.voters();
        let away = swarm.dispensable(&voters[1..], 4);
        voters.retain(|voter| !away.contains(voter));
        swarm.kill(&away, DiskLeft::Own);
        for is_full in [true, false] {
            swarm.machines(&voters).iter().for_each(|machine| machine.disk().set_full(is_full));
            swarm.wait(30).await;
        }
        swarm.until("the five have a leader", 60, || swarm.leader(0).is_some()).await;
        swarm.recovers().await;
    });
}
