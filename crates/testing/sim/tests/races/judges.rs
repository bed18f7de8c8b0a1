//! The simulator's own judges, each shown a swarm that deserves to fail.

use std::time::Duration;

use hivemesh_ids::PartId;
use hivemesh_scenario::{DiskLeft, Roles};
use hivemesh_sim::{CouncilGrowth, Routine, Simulation, small_text};
use hivemesh_world::Attack;

use crate::harness::{NINE_NODES, PART, play, race, race_in, scenario};

#[test]
fn a_stall_that_no_fault_explains_fails_the_run_though_saving_resumes() {
    let outcome = play(&[], async |swarm| {
        let story = async {
            swarm.wait(5).await;
            // The record is not told, so all that it shows is nodes that are well and don't save.
            swarm.nodes().into_iter().for_each(|host| swarm.machine(host).disk().set_full(true));
            swarm.wait(100).await;
            swarm.nodes().into_iter().for_each(|host| swarm.machine(host).disk().set_full(false));
            swarm.recovers().await;
        };
        tokio::select! {
            biased;
            () = story => {}
            never = swarm.keep_noting_voters() => never,
        }
    });
    assert!(outcome.failures.iter().any(|failure| failure.contains("stayed unsaved")), "{outcome}");
}

#[test]
fn an_export_that_scores_otherwise_than_the_trainers_do_is_noticed() {
    play(&[], async |swarm| {
        let trainer = swarm.plan().members.iter().find(|member| member.trains()).unwrap().host;
        let text = small_text().held_out;
        swarm.wait(30).await;
        swarm.judge_export(&text, &[trainer]).await.unwrap();

        // Every expert answers with noise, and the saves stay true.
        swarm.nodes().into_iter().for_each(|host| swarm.turn(host, Attack::Garbage));
        let why = swarm.judge_export(&text, &[trainer]).await.unwrap_err();
        assert!(why.starts_with("the export scores"), "{why}");
    });
}

#[test]
fn a_last_export_that_scores_over_the_limit_for_a_wreck_is_noticed() {
    play(&[], async |swarm| {
        let simulation = Simulation { scenario: scenario(&[]), text: small_text(), drawn: None };
        let bits = swarm.judge_export(&simulation.text.held_out, &[]).await.unwrap();
        let judge = async |limit| simulation.judge_last_model(swarm, limit, false, &mut Vec::new()).await;
        assert_eq!(judge(bits + 0.25).await, Ok(()));
        assert!(judge(bits - 0.25).await.is_err_and(|why| why.starts_with("the export is wrecked")));
    });
}

#[test]
fn a_lost_save_excuses_no_export_that_stays_wrecked() {
    play(&[], async |swarm| {
        swarm.next_save().await;
        let holders = swarm.holders_of(PART);
        swarm.kill(&holders, DiskLeft::Own);
        for &holder in &holders {
            swarm.lose_checkpoints(holder).await;
        }
        swarm.restart(&holders);
        swarm.recovers().await;
        assert!(!swarm.events("lost").is_empty());

        let simulation = Simulation { scenario: scenario(&[]), text: small_text(), drawn: None };
        let judged = simulation.judge_last_model(swarm, 0.1, false, &mut Vec::new()).await;
        assert!(judged.is_err_and(|why| why.starts_with("the export is wrecked")));
    });
}

#[test]
fn a_part_that_has_begun_again_is_noticed_though_the_checker_excuses_it() {
    race(async |swarm| {
        let before = swarm.saved_versions();
        swarm.kill(&[swarm.owner(PART).unwrap()], DiskLeft::Own);
        swarm.recovers().await;
        assert_eq!(swarm.broken_descent(&before), None);

        let ((probe, guest), organiser) = (swarm.organiser_probe(), swarm.organiser());
        let snapshot = swarm.machine(probe).run(guest.take_snapshot(organiser)).await.unwrap().unwrap().id;
        swarm.recovers().await;
        let before = swarm.saved_versions();
        swarm.machine(probe).run(guest.roll_back(organiser, snapshot, false)).await.unwrap().unwrap();
        swarm.recovers().await;
        assert!(swarm.broken_descent(&before).is_some());
    });
}

#[test]
fn a_squeeze_makes_experts_wait_for_room_and_they_come_back() {
    play(&["swarm.nodes=8", "model.grid=[3,4]"], async |swarm| {
        let squeeze = Routine::Squeeze { during: Duration::ZERO..Duration::from_secs(45), share: 0.6 };
        let waits = |part: &PartId| swarm.nodes().iter().all(|&host| !swarm.parts_on(host).contains(part));
        let count = async {
            swarm.wait(44).await;
            swarm.experts().into_iter().filter(waits).count()
        };
        let (_, waiting) = futures::future::join(squeeze.play(swarm), count).await;
        assert!(waiting >= 2, "only {waiting} experts waited");
        swarm.recovers().await;
    });
}

/// Their last owners are well and were not deposed, so nothing else tells the judge of joins that nobody runs them.
#[test]
fn the_record_names_the_experts_that_wait_for_room() {
    race_in(&["swarm.nodes=8", "model.grid=[3,4]"], async |swarm| {
        assert_eq!(swarm.events("vacated").len(), 0);
        let squeeze = Routine::Squeeze { during: Duration::ZERO..Duration::from_secs(45), share: 0.6 };
        let waits = |part: &PartId| swarm.nodes().iter().all(|&host| !swarm.parts_on(host).contains(part));
        let look = async {
            swarm.wait(44).await;
            let (spec, lines) = (&swarm.record().setup().spec, swarm.events("vacated"));
            let named = Vec::from_iter(lines.iter().flat_map(|line| spec.parse_part(line["part"].as_str()?)));
            let waiting = Vec::from_iter(swarm.experts().into_iter().filter(waits));
            assert!(
                !waiting.is_empty() && waiting.iter().all(|part| named.contains(part)),
                "{named:?} of {waiting:?}"
            );
        };
        futures::future::join(squeeze.play(swarm), look).await.0.unwrap();
        swarm.recovers().await;
    });
}

/// An expert then has a row in one report of several, and none in the rest.
#[test]
fn biases_stay_far_from_their_limit_when_there_are_many_more_experts_than_rows() {
    race_in(&["swarm.nodes=6", "swarm.train_share=0.3", "model.grid=[12,16]"], async |swarm| {
        swarm.wait(240).await;
        let hosted =
            swarm.nodes().into_iter().flat_map(|host| swarm.node(host).unwrap().host().status().parts);
        let mut biases =
            Vec::from_iter(hosted.filter(|it| swarm.experts().contains(&it.part)).map(|it| it.bias));
        biases.sort_by(f32::total_cmp);
        let (median, highest) = (biases[biases.len() / 2], biases[biases.len() - 1]);
        assert!(median.abs() < 1.0 && highest < 6.0, "the median is {median}, and the highest {highest}");
        let trainers = swarm.plan().members.iter().filter(|member| member.trains()).map(|member| member.host);
        swarm.judge_export(&small_text().held_out, &Vec::from_iter(trainers)).await.unwrap();
    });
}

/// The old voters keep a sure majority. The new ones lose four of nine, and a fifth restarts.
#[test]
fn a_change_that_faults_have_stranded_gets_the_organisers_order() {
    play(&["swarm.nodes=10"], async |swarm| {
        let voters = swarm.voters();
        let (newcomer, full) =
            (swarm.nodes().into_iter().find(|host| !voters.contains(host)).unwrap(), &voters[4..]);
        let fill = |is_full| full.iter().for_each(|&host| swarm.machine(host).disk().set_full(is_full));
        fill(true);
        let next = || swarm.leader(0).map(|(_, leader)| leader.next_voters).unwrap_or_default();
        swarm.until("a change is proposed", 30, || next().contains(&swarm.id(newcomer))).await;
        let staying = full.iter().copied().filter(|&host| next().contains(&swarm.id(host)));
        let gone = Vec::from_iter(staying.take(3));
        swarm.wait(2).await;
        swarm.kill(&[&gone[..], &[newcomer, voters[1]]].concat(), DiskLeft::Own);
        fill(false);
        swarm.wait(60).await;
        swarm.restart(&voters[1..2]);
        swarm.wait(60).await;
        assert!(swarm.leader(0).is_none(), "{}", swarm.describe());

        let growth = CouncilGrowth::default();
        assert_eq!(swarm.restart_hopeless_councils(&growth).await.len(), 1);
        swarm.restart(&gone);
        swarm.recovers().await;
    });
}

/// Every member says that witnesses are missing, but they run.
#[test]
fn a_council_that_is_only_cut_in_three_gets_no_order() {
    play(&[NINE_NODES], async |swarm| {
        let voters = swarm.voters();
        voters.chunks(3).for_each(|side| swarm.cut_off(side));
        swarm.wait(90).await;
        let outages = swarm.node(voters[0]).unwrap().custody().status().outages;
        assert!(outages.iter().any(|outage| outage.needed > 0));
        assert_eq!(swarm.restart_hopeless_councils(&CouncilGrowth::default()).await, [""; 0]);
    });
}

#[test]
fn a_run_that_ends_with_a_stopped_council_and_parts_without_holders_says_so() {
    let outcome = play(&[NINE_NODES], async |swarm| {
        swarm.kill(&swarm.nodes()[1..], DiskLeft::Own);
        swarm.count_stopped_councils().await.unwrap();
    });
    let figures = outcome.report.figures.unwrap();
    assert!(figures.councils_stopped == Some(1) && figures.parts_without_holders > 0);
    assert!(outcome.allowances[0].starts_with("it ended with stopped councils: 1;"));
}

#[test]
fn a_named_liar_is_no_spare_that_a_small_council_should_have_taken() {
    race_in(&["swarm.nodes=6", "swarm.train_share=0.5"], async |swarm| {
        let (liar, mut growth) = (swarm.owner(PART).unwrap(), CouncilGrowth::default());
        swarm.turn(liar, Attack::Wreck);
        swarm.until("it is removed", 180, || !swarm.voters().contains(&liar)).await;
        for _ in 0..60 {
            swarm.wait(1).await;
            growth.review(swarm);
        }
        let voters = swarm.voters();
        assert_eq!(voters.len(), 5);
        swarm.kill(&voters[..3], DiskLeft::Own);
        swarm.restart(&voters[1..3]);
        swarm.stays_leaderless(60).await;

        assert_eq!(swarm.restart_hopeless_councils(&growth).await.len(), 1);
        swarm.recovers().await;
    });
}

#[test]
fn a_swarm_with_spoilt_experts_is_not_failed_for_an_election_at_the_last_look() {
    play(&["swarm.nodes=8", "swarm.train_share=1.0"], async |swarm| {
        let before = swarm.saved_versions();
        swarm.turn(swarm.owner(PART).unwrap(), Attack::PatientWreck);
        let is_spoilt = async || (!swarm.is_only_spoilt(&before).await).then(|| "no expert is spoilt".into());
        swarm.wait_until_clear(Duration::from_secs(400), is_spoilt).await.unwrap();

        let leader = swarm.machine(swarm.voters()[0]);
        leader.pause(false);
        let wakes = async {
            swarm.wait(15).await;
            leader.resume();
        };
        let (verdict, ()) = futures::future::join(swarm.is_only_spoilt(&before), wakes).await;
        swarm.wait_until_clear(Duration::from_secs(90), is_spoilt).await.unwrap();
        assert!(verdict, "an election fails the run");
    });
}

#[test]
fn no_stall_is_reported_while_routers_keep_the_last_members_apart() {
    let outcome = play(
        &[
            "swarm.nodes=6",
            "swarm.train_share=1.0",
            "links.nat={ open = 0.34, port_restricted = 0.33, symmetric = 0.33 }",
        ],
        async |swarm| {
            let story = async {
                swarm.wait(30).await;
                let mut relays = swarm.nodes();
                relays.retain(|&host| swarm.machine(host).access().nat == hivemesh_links::Nat::Open);
                assert_eq!(relays.len(), 2);
                swarm.kill(&relays, DiskLeft::Own);
                swarm.wait(150).await;
            };
            tokio::select! {
                biased;
                () = story => {}
                never = swarm.keep_noting_voters() => never,
            }
        },
    );
    let is_stall = |failure: &String| failure.contains("stayed unsaved");
    assert!(!outcome.failures.iter().any(is_stall), "a stall is reported: {outcome}");
}

#[test]
fn the_organiser_gives_no_council_to_a_liar() {
    play(&[NINE_NODES], async |swarm| {
        let liar = swarm.nodes()[0];
        swarm.kill(&swarm.nodes()[4..], DiskLeft::Own);
        swarm.turn(liar, Attack::Coup);
        swarm.wait(90).await;
        assert_eq!(swarm.restart_hopeless_councils(&CouncilGrowth::default()).await.len(), 1);
        assert_ne!(swarm.leader(0).unwrap().0, liar, "the liar founds the council");
    });
}

#[test]
fn a_power_cut_puts_no_false_point_on_the_curve_of_the_saved_loss() {
    let cut = "faults=[{ at_s = 130, kind = 'power_loss', select = { share = 1.0 }, restart_after_s = 20, disk = 'own' }]";
    let outcome =
        Simulation { scenario: scenario(&["train_s=200", cut]), text: small_text(), drawn: None }.run();
    assert!(outcome.report.verdict.losses.is_empty());
    let curve = outcome.report.figures.unwrap().saved_bpb;
    let never_jumps = curve.windows(2).all(|pair| pair[1].1 < pair[0].1 + 0.25);
    assert!(never_jumps, "the saved model seems to have lost its learning: {curve:?}");
}
