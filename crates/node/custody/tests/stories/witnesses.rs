//! Nothing counts until a majority of the witnesses has signed for it, and a council restarts only on their promises. The
//! checker fails a story if a part begins from anything but its last save.

mod bans;
mod disks;
mod dwindling;
mod forgotten;
pub mod orders;
mod recoveries;
mod splits;

use std::collections::{BTreeMap, BTreeSet};

use hivemesh_custody::{Lack, Outage, PartHost, RecoverError};
use hivemesh_ids::PartId;
use hivemesh_testbed::run;
use rand::seq::SliceRandom;

use crate::stale::{copy_disks, go_back, last_saves};
use crate::swarm::{Swarm, seconds};

fn witnesses(swarm: &Swarm) -> Vec<usize> {
    swarm.leaders().remove(0).1.witnesses.into_iter().map(|peer| swarm.index(peer)).collect()
}

pub fn replicas(swarm: &Swarm) -> Vec<usize> {
    swarm.up().into_iter().filter(|&node| !swarm.life(node).custody.status().replicas.is_empty()).collect()
}

/// What every running member says.
fn outage(swarm: &Swarm) -> Outage {
    let mut all: Vec<_> =
        swarm.up().into_iter().map(|node| swarm.life(node).custody.status().outages.pop().unwrap()).collect();
    all.dedup_by_key(|one| (one.lacks, one.witnesses, one.needed));
    assert_eq!(all.len(), 1, "{all:?}");
    all.remove(0)
}

/// Waits until every part that has a running holder has been saved again.
async fn save_those_with_holders(swarm: &Swarm, limit_s: u64) {
    let before: Vec<_> = swarm
        .parts()
        .filter(|&part| swarm.live_copies(part) > 0)
        .map(|part| (part, swarm.saved(part)))
        .collect();
    assert!(!before.is_empty());
    swarm
        .until("they are saved again", limit_s, |swarm| {
            before.iter().all(|&(part, old)| swarm.saved(part) > old)
        })
        .await;
}

#[test]
fn a_council_that_loses_its_majority_restarts_by_itself_and_running_owners_lose_nothing() {
    for (seed, dead) in [(600, 5), (601, 7), (602, 9)] {
        run(seed, async |bed| {
            let swarm = Swarm::training(bed, 24, 26).await;
            swarm.wait(30).await;
            let dead = swarm.voters()[..dead].to_vec();
            let mut running = swarm.served();
            running.retain(|_, (_, owner)| !dead.contains(owner));
            swarm.kill(&dead);
            // A part's first save may be one that was under way at the crash, and so older than what it served.
            let has_caught_up = |swarm: &Swarm| {
                running.iter().all(|(&part, &(version, _))| swarm.saved(part) >= Some(version))
            };
            let catch_up = swarm.until("what was served is saved", 75, has_caught_up);
            futures::future::join(save_those_with_holders(&swarm, 75), catch_up).await;
            assert_eq!(
                (swarm.leaders()[0].1.generation, swarm.leaders()[0].1.era, swarm.losses()),
                (0, 1, 0)
            );
            for (part, (version, _)) in running {
                assert!(swarm.history(part).descends(swarm.saved(part), version), "{part:?} has lost steps");
            }
        });
    }
}

#[test]
fn a_leader_without_a_majority_of_witnesses_confirms_nothing_and_says_for_whom_it_waits() {
    run(603, async |bed| {
        let mut swarm = Swarm::training(bed, 24, 26).await;
        swarm.wait(30).await;
        let voters = swarm.voters();
        let away: Vec<_> = swarm.up().into_iter().filter(|node| !voters.contains(node)).take(13).collect();
        swarm.kill(&away);
        swarm.wait(3).await;
        let saved = last_saves(&swarm);
        swarm.wait(300).await;
        assert_eq!((last_saves(&swarm), swarm.voters()[0]), (saved, voters[0]));
        let Outage { lacks, witnesses, needed, absent, absent_count, .. } = outage(&swarm);
        assert_eq!((lacks, witnesses, needed, absent_count), (Lack::Witnesses, 24, 2, 13));
        assert!(absent.len() == 12 && absent.iter().all(|&peer| away.contains(&swarm.index(peer))));
        assert!(swarm.up().into_iter().all(|node| swarm.life(node).net.world().take_suspicions().is_empty()));

        for &node in &away[..2] {
            swarm.restart(node).await;
        }
        save_those_with_holders(&swarm, 60).await;
        assert_eq!((swarm.leaders()[0].1.era, swarm.losses()), (0, 0));
    });
}

/// Returns the order in which they went, and the witnesses that were left.
async fn go_to_bed(swarm: &Swarm) -> (Vec<usize>, Vec<usize>) {
    let (mut order, mut listed) = (swarm.up(), Vec::new());
    order.shuffle(&mut swarm.bed.rng());
    for &node in &order {
        if swarm.up().len() >= 10 && !swarm.leaders().is_empty() {
            listed = witnesses(swarm);
        }
        swarm.kill(&[node]);
        swarm.wait(25).await;
    }
    (order, listed)
}

#[test]
fn a_swarm_that_goes_to_bed_one_by_one_keeps_eighteen_witnesses_and_wakes_without_the_last_two() {
    for seed in 604..607 {
        run(seed, async |bed| {
            let mut swarm = Swarm::training(bed, 24, 26).await;
            let (order, listed) = go_to_bed(&swarm).await;
            assert_eq!(BTreeSet::from_iter(&listed), BTreeSet::from_iter(&order[6..]));
            for &node in &order[..22] {
                swarm.restart(node).await;
            }
            swarm.save_all(90).await;
            assert_eq!(swarm.losses(), 0);
        });
    }
}

#[test]
fn after_a_blackout_a_fifth_of_the_members_may_stay_away_though_most_voters_are_among_them() {
    run(607, async |bed| {
        let mut swarm = Swarm::training(bed, 30, 32).await;
        swarm.wait(30).await;
        let (everyone, away) = (swarm.up(), swarm.voters()[..6].to_vec());
        swarm.kill(&everyone);
        for node in everyone.into_iter().filter(|node| !away.contains(node)) {
            swarm.restart(node).await;
        }
        save_those_with_holders(&swarm, 60).await;
        assert_eq!(swarm.losses(), 0);
    });
}

#[test]
fn the_organiser_stands_in_for_a_second_signer_and_loses_no_save() {
    run(608, async |bed| {
        let swarm = Swarm::training(bed, 32, 34).await;
        swarm.wait(60).await;
        let (last, all) = (swarm.voters()[3], replicas(&swarm));
        let organiser = swarm.up().into_iter().find(|node| !all.contains(node)).unwrap();
        swarm.kill(&Vec::from_iter(all.into_iter().filter(|&node| node != last)));
        swarm.wait(90).await;
        assert_eq!(outage(&swarm).lacks, Lack::Signer);
        assert!(swarm.leaders().is_empty() && swarm.has_trouble(organiser, "hivemesh order recover 0"));

        let saved: BTreeMap<PartId, _> = swarm.parts().map(|part| (part, swarm.saved(part))).collect();
        let running = swarm.served();
        swarm.recover(organiser, &swarm.organiser, 1).await.unwrap();
        save_those_with_holders(&swarm, 60).await;
        // A mark may have been under way when the leader died. The new leader then confirms its saves too.
        for part in swarm.served().into_keys() {
            let history = swarm.history(part);
            let last = history.saves.iter().copied().rfind(|save| save.generation == 0);
            // An owner that still runs goes on from its own steps since that save.
            let is_carried_over = running.contains_key(&part)
                && last.is_some_and(|last| history.descends(history.restored(), last));
            let is_kept = history.restored() == last || is_carried_over;
            assert!(is_kept && last >= saved[&part], "{part:?}");
        }
    });
}

#[test]
fn a_council_whose_every_log_has_gone_back_waits_for_a_later_one_and_no_order_to_recover_ends_that() {
    run(609, async |bed| {
        let mut swarm = Swarm::training(bed, 32, 34).await;
        swarm.wait(60).await;
        let all = replicas(&swarm);
        let (fresh, disks) = (swarm.voters()[1], copy_disks(&swarm, &all));
        swarm.save_all(40).await;
        assert_eq!(replicas(&swarm), all);
        swarm.kill(&all);
        go_back(&mut swarm, &disks.into_iter().filter(|&(node, _)| node != fresh).collect()).await;
        swarm.wait(3).await;
        let saved = last_saves(&swarm);
        swarm.wait(120).await;
        assert_eq!(outage(&swarm).lacks, Lack::Log);
        assert!(matches!(
            swarm.recover(swarm.up()[0], &swarm.organiser, 1).await,
            Err(RecoverError::Waiting(_))
        ));
        assert!(swarm.leaders().is_empty() && last_saves(&swarm) == saved);

        swarm.restart(fresh).await;
        swarm.serve_all(120).await;
        swarm.save_all(60).await;
        assert_eq!(swarm.leaders()[0].1.generation, 0);
    });
}

/// Seven of nine have gone back, which is a quorum, and far more than we assume.
#[test]
fn one_witness_that_knows_better_vetoes_a_restart_from_old_disks() {
    run(610, async |bed| {
        let mut swarm = Swarm::training(bed, 9, 18).await;
        let disks = copy_disks(&swarm, &Vec::from_iter(2..9));
        swarm.save_all(40).await;
        swarm.save_all(40).await;
        swarm.kill(&swarm.up());
        let disk = swarm.machine(1).disk();
        hivemesh_world::Disk::remove(disk, "council-0").await.unwrap();
        go_back(&mut swarm, &disks).await;
        swarm.restart(1).await;
        swarm.wait(120).await;
        assert!(swarm.served().is_empty());
        assert_eq!(outage(&swarm).lacks, Lack::Log);

        swarm.restart(0).await;
        swarm.until("there is a leader", 60, |swarm| !swarm.leaders().is_empty()).await;
        swarm.serve_all(120).await;
    });
}

#[test]
fn saving_goes_on_when_three_quarters_of_the_members_go_off_in_two_minutes() {
    run(611, async |bed| {
        let swarm = Swarm::training(bed, 40, 42).await;
        let mut order = swarm.up();
        order.shuffle(&mut swarm.bed.rng());
        for &node in &order[..30] {
            swarm.kill(&[node]);
            swarm.wait(4).await;
        }
        swarm.wait(10).await;
        save_those_with_holders(&swarm, 60).await;
        assert_eq!(swarm.losses(), 0);
    });
}

/// An heir's epoch is confirmed, and it takes two minutes to load. Meanwhile it is cut off with the leader and `followers`
/// other voters, and the rest give the part to a successor, which saves it.
fn an_heir_asks_a_leader_that_has_been_replaced(seed: u64, followers: usize) {
    run(seed, async |bed| {
        let swarm = Swarm::training(bed, 24, 26).await;
        swarm.wait(70).await;
        let take_to_load = |time| {
            swarm.up().into_iter().for_each(|node| *swarm.life(node).host.install_time.lock() = time);
        };
        let mut side = swarm.voters()[..=followers].to_vec();
        let is_far = |&part: &PartId| swarm.holders(part).iter().all(|holder| !side.contains(holder));
        let part = swarm.parts().find(is_far).unwrap();
        take_to_load(seconds(120));
        swarm.kill(&[swarm.owner(part)]);
        let loading = |swarm: &Swarm| {
            swarm.up().into_iter().find(|&node| swarm.life(node).host.installing.lock().contains(&part))
        };
        swarm.until("an heir loads it", 20, |swarm| loading(swarm).is_some()).await;
        let (heir, saved) = (loading(&swarm).unwrap(), swarm.saved(part));
        swarm.wait(10).await;
        take_to_load(seconds(0));
        side.push(heir);
        swarm.isolate(&side);
        swarm.until("a successor saves it", 100, |swarm| swarm.saved(part) > saved).await;
        swarm.wait(150).await;

        let still_leads = swarm.leaders().iter().any(|&(leader, _)| leader == side[0]);
        assert_eq!(still_leads, followers > 4);
        assert!(swarm.life(heir).host.version(part).is_some(), "the heir never loaded the part");
        assert_ne!(swarm.index(*swarm.history(part).owners.last().unwrap()), heir);
    });
}

#[test]
fn a_leader_whose_era_has_ended_confirms_no_heir_though_it_still_commits() {
    (612..615).for_each(|seed| an_heir_asks_a_leader_that_has_been_replaced(seed, 5));
}

#[test]
fn a_leader_whose_term_has_ended_confirms_no_heir() {
    (612..615).for_each(|seed| an_heir_asks_a_leader_that_has_been_replaced(seed, 1));
}

/// On a list of ten, six could confirm a mark, but a restart would need seven.
#[test]
fn six_members_that_are_left_of_eleven_restart_after_a_blackout() {
    run(615, async |bed| {
        let mut swarm = Swarm::training(bed, 11, 13).await;
        let leader = swarm.voters()[0];
        for node in swarm.up().into_iter().filter(|&node| node != leader).take(5) {
            swarm.kill(&[node]);
            swarm.wait(20).await;
        }
        swarm.wait(47).await;
        swarm.save_all(60).await;
        let left = swarm.up();
        swarm.kill(&left);
        for node in left {
            swarm.restart(node).await;
        }
        swarm.until("there is a leader", 180, |swarm| !swarm.leaders().is_empty()).await;
    });
}

/// The founder goes for good, and five voters of nine are off for half a minute. The other owners train on.
#[test]
#[should_panic(expected = "waited 55 s until they are saved again")]
fn known_bug_work_is_saved_within_85_s_though_a_restart_misses_a_witness_that_has_gone() {
    run(616, async |bed| {
        let mut swarm = Swarm::training(bed, 10, 12).await;
        swarm.wait(70).await;
        let off = Vec::from_iter(swarm.voters().into_iter().filter(|&node| node != 0).take(5));
        swarm.kill(&[&off[..], &[0]].concat());
        swarm.wait(30).await;
        let running = swarm.served();
        for node in off {
            swarm.restart(node).await;
        }
        let before = last_saves(&swarm);
        let are_saved =
            |swarm: &Swarm| running.keys().all(|&part| swarm.saved(part) > before[part.0 as usize]);
        swarm.until("they are saved again", 85 - 30, are_saved).await;
    });
}

/// Five voters restart and a sixth member has gone. Every majority has one of the six that have run all along.
#[test]
fn nobody_is_awaited_if_those_who_never_restarted_would_know_of_any_later_save() {
    run(617, async |bed| {
        let mut swarm = Swarm::training(bed, 12, 14).await;
        swarm.wait(70).await;
        let voters = swarm.voters();
        swarm.kill(&voters[..6]);
        for &node in &voters[..5] {
            swarm.restart(node).await;
        }
        swarm.until("there is a leader", 55, |swarm| !swarm.leaders().is_empty()).await;
        swarm.save_all(60).await;
    });
}
