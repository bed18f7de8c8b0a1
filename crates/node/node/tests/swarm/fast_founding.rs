//! A run that is founded while its first members' clocks are fast.

use hivemesh_node::Point;
use hivemesh_run::Validation;
use hivemesh_testbed::run;

use super::*;

async fn with_fast_clocks(bed: &Testbed) -> Swarm {
    let validation = Some(Validation { every_s: 10, ..Validation::default() });
    let run = RunFile { validation, ..RunFile::new("test", Swarm::small_model()) };
    let steps = TrainConfig { step_tokens_max: Some(128) };
    let mut swarm = Swarm::found(bed, run, Allowance::default(), steps).await;
    swarm.add().await;
    swarm.add().await;
    for member in &swarm.members {
        member.machine.set_clock(400.0, 0.0);
        member.node.set_training(true);
    }
    swarm
}

/// Whether it has most of the last 200 s.
fn is_whole(curve: &[Point], now: &Node) -> bool {
    let last_s = now.progress().curve.last().unwrap().unix_s;
    curve.iter().filter(|point| (last_s - 200..=last_s).contains(&point.unix_s)).count() >= 15
}

#[test]
fn the_curve_follows_the_run_once_the_clocks_are_right_and_when_their_date_comes() {
    run(4, |bed| async move {
        let mut swarm = with_fast_clocks(&bed).await;
        bed.sleep(seconds(100)).await;
        swarm.members.iter().for_each(|member| member.machine.set_clock(0.0, 0.0));
        swarm.add().await;
        bed.sleep(seconds(120)).await;
        for _ in 0..20 {
            let before = swarm.members[0].node.progress().tokens;
            bed.sleep(seconds(25)).await;
            for member in &swarm.members {
                let curve = member.node.progress().curve;
                assert!(
                    curve.len() > 5 && curve.last().map(|last| last.tokens) > before,
                    "it is frozen: {curve:?}"
                );
            }
        }
    });
}

#[test]
fn a_guest_whose_clock_is_still_fast_follows_the_run() {
    run(4, |bed| async move {
        let swarm = with_fast_clocks(&bed).await;
        let (machine, guest) = swarm.guest().await;
        machine.set_clock(400.0, 0.0);
        bed.sleep(seconds(100)).await;
        machine.run(guest.progress()).await.unwrap().unwrap();
        swarm.members.iter().for_each(|member| member.machine.set_clock(0.0, 0.0));
        bed.sleep(seconds(280)).await;
        let curve = machine.run(guest.progress()).await.unwrap().unwrap().curve;
        assert!(is_whole(&curve, &swarm.members[0].node), "{curve:?}");
    });
}

#[test]
fn a_member_that_is_off_as_the_date_of_its_scores_comes_hides_no_point() {
    // It leaves before the clocks are right, or after. It returns among those dates, or after them.
    for (leaves_s, returns_s) in [(0, 600), (200, 600), (0, 440), (200, 440)] {
        run(4, |bed| async move {
            let mut swarm = with_fast_clocks(&bed).await;
            swarm.add().await;
            swarm.members[3].machine.set_clock(400.0, 0.0);
            bed.sleep(seconds(100)).await;
            swarm.members.iter().for_each(|member| member.machine.set_clock(0.0, 0.0));
            bed.sleep(seconds(leaves_s)).await;
            swarm.members[3].machine.kill();
            bed.sleep(seconds(returns_s - leaves_s)).await;
            swarm.members[3].restart().await;
            bed.sleep(seconds(30)).await;
            let points =
                Vec::from_iter(swarm.members.iter().map(|member| member.node.progress().curve.len()));
            let least = (returns_s as usize - 100) / 10;
            assert!(
                points.iter().all(|&points| points >= least),
                "{points:?}, after {leaves_s} to {returns_s} s"
            );
        });
    }
}

#[test]
fn an_export_from_folders_has_the_curve_that_their_members_had() {
    run(4, |bed| async move {
        let swarm = with_fast_clocks(&bed).await;
        bed.sleep(seconds(100)).await;
        swarm.members.iter().for_each(|member| member.machine.set_clock(0.0, 0.0));
        bed.sleep(seconds(280)).await;
        let (node, disks) = (&swarm.members[0].node, swarm.members.iter());
        let disks = Vec::from_iter(disks.map(|member| Arc::new(member.machine.disk().clone()) as Arc<_>));
        let curve =
            swarm.members[0].machine.run(hivemesh_node::stored_curve(&disks, node.run())).await.unwrap();
        assert!(is_whole(&curve, node), "{curve:?}");
    });
}
