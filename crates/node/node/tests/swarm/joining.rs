use hivemesh_net::DialError;
use hivemesh_testbed::{Links, run};

use super::*;

#[test]
fn a_guest_has_the_run_file_after_two_round_trips() {
    run(1, |bed| async move {
        bed.set_links(Links::steady(1000.0));
        let swarm = Swarm::of(&bed, 1).await;
        let began = bed.now();
        let (_, guest) = swarm.guest().await;
        assert_eq!(&guest.run, swarm.members[0].node.run());
        assert!(bed.now() - began < Duration::from_millis(2200), "{:?}", bed.now() - began);
    });
}

#[test]
fn a_peer_without_the_invite_gets_nothing() {
    run(2, |bed| async move {
        let swarm = Swarm::of(&bed, 3).await;
        let guessed = Organiser::generate(&mut bed.rng()).invite(swarm.invite.addresses().to_vec());
        let stranger = Identity::generate(&mut bed.rng());
        let refusal = swarm.visit(stranger.clone(), &guessed).await.err();
        assert!(matches!(refusal, Some(JoinError::Refused(_, DialError::WrongRun))), "{refusal:?}");
        assert!(swarm.members.iter().all(|member| member.node.net().contact_of(stranger.id()).is_none()));
    });
}

#[test]
fn a_newcomer_waits_while_its_invites_name_leads_nowhere_but_not_if_it_has_no_name() {
    run(3, |bed| async move {
        let swarm = Swarm::of(&bed, 1).await;
        let name = hivemesh_run::HostName { name: "founder.invalid".into(), port: 7420 };
        for names in [vec![name], vec![]] {
            let (machine, mut config) = (bed.machine(), swarm.config());
            config.invite = config.invite.with_addresses([]).with_host_names(names.clone());
            let (world, socket) = machine.boot();
            let outcome = bed.within(seconds(600), machine.run(Node::start(world, socket, config))).await;
            match names.is_empty() {
                true => assert!(matches!(outcome, Some(Some(Err(JoinError::NoAnswer))))),
                false => assert!(outcome.is_none()),
            }
        }
    });
}

#[test]
fn a_guest_gives_up_on_a_dead_swarm_and_a_newcomer_waits_for_it() {
    run(3, |bed| async move {
        let mut swarm = Swarm::of(&bed, 1).await;
        swarm.members[0].machine.power_loss();
        let newcomer = bed.spawn(Member::start(bed.machine(), swarm.config()));
        let visit = swarm.visit(Identity::generate(&mut bed.rng()), &swarm.invite);
        assert!(matches!(bed.within(seconds(17), visit).await, Some(Err(JoinError::NoAnswer))));

        bed.sleep(seconds(600)).await;
        swarm.members[0].restart().await;
        assert!(bed.within(seconds(15), newcomer).await.is_some());
    });
}

#[test]
fn after_a_power_cut_the_members_find_each_other_without_the_invites_address() {
    run(4, |bed| async move {
        let mut swarm = Swarm::of(&bed, 6).await;
        swarm.members.iter().for_each(|member| member.machine.power_loss());
        swarm.members.remove(0);
        for member in &mut swarm.members {
            member.restart().await;
            bed.sleep(seconds(45)).await;
        }
        assert!(swarm.members.iter().all(|member| member.node.status().peers == 4));

        let fresh = swarm.members[3].node.fresh_invite();
        assert_eq!(fresh.addresses().len(), 5);
        swarm.visit(Identity::generate(&mut bed.rng()), &fresh).await.unwrap();
    });
}

#[test]
fn a_founder_told_again_to_found_rejoins_its_run() {
    run(5, |bed| async move {
        let mut swarm = Swarm::of(&bed, 1).await;
        swarm.members[0].config.founding.as_mut().unwrap().run.name = "another".into();
        swarm.members[0].machine.power_loss();
        swarm.members[0].restart().await;
        assert_eq!(swarm.guest().await.1.run.name, "test");
    });
}

#[test]
fn a_founder_that_is_still_alone_hosts_again_after_a_restart() {
    run(7, |bed| async move {
        let mut swarm = Swarm::of(&bed, 1).await;
        bed.sleep(seconds(10)).await;
        swarm.members[0].machine.power_loss();
        swarm.members[0].restart().await;
        swarm.members[0].node.custody().confirm_alone();
        bed.sleep(seconds(25)).await;
        assert!(!swarm.members[0].node.status().custody.owned.is_empty());
    });
}

#[test]
fn a_newcomer_that_loses_power_in_its_first_seconds_comes_back_without_the_invites_address() {
    run(6, |bed| async move {
        let mut swarm = Swarm::of(&bed, 4).await;
        swarm.add().await;
        bed.sleep(seconds(4)).await;
        [0, 4].iter().for_each(|&index| swarm.members[index].machine.power_loss());
        // Elsewhere, so that no member can come looking for it.
        swarm.members[4].machine.change_address();
        swarm.members[4].restart().await;
        bed.sleep(seconds(10)).await;
        assert!(swarm.members[4].node.status().peers >= 3);
    });
}
