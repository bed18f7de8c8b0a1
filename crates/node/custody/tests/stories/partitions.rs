//! A partition that heals costs an owner its unsaved steps only if an heir could have run the part meanwhile.

use hivemesh_ids::PartId;
use hivemesh_testbed::run;

use crate::swarm::{Swarm, seconds};

/// The sides that are cut off, and the parts that no heir can then take over.
type Partition = fn(&Swarm) -> (Vec<Vec<usize>>, Vec<PartId>);

/// How many of those parts lose steps.
fn set_back(seed: u64, for_s: u64, partition: Partition) -> usize {
    run(seed, async |bed| {
        let swarm = Swarm::training(bed, 12, 26).await;
        swarm.wait(70).await;
        let (before, (sides, parts)) = (swarm.served(), partition(&swarm));
        sides.iter().for_each(|side| swarm.isolate(side));
        swarm.wait(for_s).await;
        let running = swarm.served();
        assert!(parts.iter().all(|part| running[part] > before[part] && running[part].1 == before[part].1));
        swarm.bed.heal();
        swarm.wait(40).await;
        swarm.save_all(60).await;
        parts
            .iter()
            .filter(|&&part| !swarm.history(part).descends(swarm.saved(part), running[&part].0))
            .count()
    })
}

fn assert_no_steps_are_lost(partition: Partition) {
    let runs = [(660, 9), (661, 15), (662, 30), (663, 102)];
    assert_eq!(runs.map(|(seed, for_s)| set_back(seed, for_s, partition)), [0; 4]);
}

/// Five of twelve are too few to confirm a mark, and the other seven too few to restart.
#[test]
fn a_leader_that_is_cut_off_with_most_voters_and_too_few_witnesses_deposes_nobody() {
    assert_no_steps_are_lost(|swarm| (vec![swarm.voters()[..5].to_vec()], swarm.parts().collect()));
}

#[test]
fn a_leader_that_is_elected_among_too_few_witnesses_deposes_nobody() {
    assert_no_steps_are_lost(|swarm| (vec![swarm.voters()[1..7].to_vec()], swarm.parts().collect()));
}

#[test]
fn nobody_is_deposed_when_three_sides_that_had_no_leader_meet_again() {
    assert_no_steps_are_lost(|swarm| {
        (swarm.voters()[..8].chunks(4).map(<[_]>::to_vec).collect(), swarm.parts().collect())
    });
}

#[test]
fn an_owner_that_is_cut_off_with_all_its_holders_keeps_its_part() {
    assert_no_steps_are_lost(|swarm| {
        let (part, _) = swarm.ordinary_part();
        (vec![swarm.holders(part)], vec![part])
    });
}

/// An owner is cut off from the leader, and `gap_s` later so are the `others`, for half a minute. Says whether its part loses steps.
fn is_set_back_by_stages(seed: u64, gap_s: u64, others: fn(&Swarm, PartId) -> Vec<usize>) -> bool {
    run(seed, async |bed| {
        let swarm = Swarm::training(bed, 12, 26).await;
        swarm.wait(70).await;
        let is_far = |&part: &PartId| {
            let side = others(&swarm, part);
            side.contains(&swarm.owner(part)) && !side.contains(&swarm.voters()[0])
        };
        let part = swarm.parts().find(is_far).unwrap();
        let (owner, side) = (swarm.owner(part), others(&swarm, part));
        swarm.isolate(&[owner]);
        swarm.wait(gap_s).await;
        swarm.isolate(&side);
        let (running, _) = swarm.served()[&part];
        assert!(Some(running) > swarm.saved(part));
        swarm.wait(30).await;
        swarm.bed.heal();
        swarm.wait(40).await;
        swarm.save_all(60).await;
        !swarm.history(part).descends(swarm.saved(part), running)
    })
}

fn most_witnesses(swarm: &Swarm, _: PartId) -> Vec<usize> {
    swarm.up().into_iter().filter(|node| !swarm.voters()[..5].contains(node)).collect()
}

#[test]
fn an_owner_that_is_cut_off_four_seconds_before_most_witnesses_keeps_its_part() {
    assert_eq!([664, 665, 666, 667].map(|seed| is_set_back_by_stages(seed, 4, most_witnesses)), [false; 4]);
}

#[test]
fn an_owner_that_is_cut_off_four_seconds_before_its_holders_keeps_its_part() {
    assert_eq!([664, 665, 666, 667].map(|seed| is_set_back_by_stages(seed, 4, Swarm::holders)), [false; 4]);
}

/// An heir is named, but the witnesses are gone before they have signed for it.
#[test]
fn an_owner_keeps_its_part_if_most_witnesses_are_cut_off_just_as_it_is_deposed() {
    let seeds = Vec::from_iter((664..684).filter(|&seed| is_set_back_by_stages(seed, 7, most_witnesses)));
    assert!(seeds.is_empty(), "steps are lost: {seeds:?}");
}

/// Its heir is still loading when all the others are switched off. The next leader knows nothing of the old owner.
#[test]
fn an_owner_that_is_deposed_in_its_sleep_keeps_its_steps_if_the_council_stops_before_an_heir_begins() {
    for seed in 690..694 {
        run(seed, async |bed| {
            let mut swarm = Swarm::training(bed, 12, 26).await;
            swarm.wait(70).await;
            let (part, owner) = swarm.ordinary_part();
            let others = Vec::from_iter(swarm.up().into_iter().filter(|&node| node != owner));
            others.iter().for_each(|&node| *swarm.life(node).host.install_time.lock() = seconds(60));
            swarm.machine(owner).pause(true);
            swarm.wait(20).await;
            assert!(others.iter().any(|&node| swarm.life(node).host.installing.lock().contains(&part)));
            swarm.kill(&others);
            swarm.restart(others[0]).await;
            swarm.machine(owner).resume();
            swarm.wait(60).await;
            let (running, _) = swarm.served()[&part];
            assert!(running.step > swarm.saved(part).unwrap().step + 20);
            for &node in &others[1..] {
                swarm.restart(node).await;
            }
            swarm.wait(100).await;
            swarm.save_all(60).await;
            assert!(swarm.history(part).descends(swarm.saved(part), running), "steps are lost");
        });
    }
}
