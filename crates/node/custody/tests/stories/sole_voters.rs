//! A council's only voter goes back to an old disk, and no note in the organiser's folder says that the council has grown.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use hivemesh_custody::read_checkpoint;
use hivemesh_ids::{PartId, Version};
use hivemesh_testbed::{SimDisk, Testbed, run};
use hivemesh_world::{Disk, World};

use crate::stale::{OldDisks, copy_disks, go_back, last_saves, merge_into_the_first};
use crate::swarm::{Life, Swarm};

const LAST: usize = 4;
const WAITS: &str = "so it waits for members that it knew";

async fn the_moment_that(swarm: &Swarm, holds: impl Fn(&Swarm) -> bool) {
    let began = swarm.bed.now();
    while !holds(swarm) {
        assert!((swarm.bed.now() - began).as_secs() < 120);
        swarm.bed.sleep(Duration::from_millis(10)).await;
    }
}

async fn shrunk(bed: Testbed) -> Swarm {
    shrink(Swarm::training(bed, LAST + 1, 12).await).await
}

/// Everybody leaves but the last to join.
async fn shrink(swarm: Swarm) -> Swarm {
    for node in 0..LAST {
        swarm.machine(node).run(swarm.life(node).custody.leave()).await;
        swarm.kill(&[node]);
        swarm.wait(20).await;
    }
    assert_eq!(swarm.voters(), [LAST]);
    swarm
}

/// Those have come back, and the swarm has grown and saved. Also returns the last one's disk from before.
async fn grown_again(mut swarm: Swarm, returning: &[usize]) -> (Swarm, OldDisks) {
    let old_disk = copy_disks(&swarm, &[LAST]);
    for &node in returning {
        swarm.restart(node).await;
    }
    (swarm.trained_by(4).await, old_disk)
}

/// The voter returns with that disk, to three newcomers and `friends`. The rest can't reach them for 140 s.
async fn return_apart(swarm: &mut Swarm, old_disk: &OldDisks, friends: &[usize]) {
    swarm.kill(&[old_disk[0].0]);
    swarm.wait(60).await;
    let rest = swarm.up();
    rest.iter().for_each(|&node| swarm.machine(node).pause(false));
    swarm.isolate(&rest);
    go_back(swarm, old_disk).await;
    for &node in friends {
        swarm.restart(node).await;
    }
    swarm.grow(3).await;
    swarm.isolate(&rest);
    rest.iter().for_each(|&node| swarm.machine(node).resume());
    swarm.wait(140).await;
}

async fn assert_it_waited(swarm: &Swarm, voter: usize) {
    assert!(swarm.leaders().len() == 1 && swarm.has_trouble(voter, "waits for"));
    swarm.bed.heal();
    swarm.wait(30).await;
    swarm.settle(180).await;
    swarm.save_all(40).await;
    assert!(swarm.losses() == 0 && !swarm.has_trouble(voter, "waits for"));
}

#[test]
fn a_last_voter_that_is_not_the_founder_starts_no_second_council_from_an_old_disk() {
    run(272, async |bed| {
        let (mut swarm, old_disk) = grown_again(shrunk(bed).await, &[0, 1]).await;
        return_apart(&mut swarm, &old_disk, &[]).await;
        assert_it_waited(&swarm, LAST).await;
    });
}

#[test]
fn a_last_voter_that_restarts_says_why_it_waits_and_goes_on_with_any_old_member_or_the_order() {
    for returning in [Some(0), Some(3), None] {
        run(273, async |bed| {
            let mut swarm = shrunk(bed).await;
            let saves = last_saves(&swarm);
            swarm.kill(&[LAST]);
            swarm.restart(LAST).await;
            swarm.grow(3).await;
            swarm.wait(90).await;
            assert!(swarm.has_trouble(LAST, WAITS) && swarm.has_trouble(LAST, "hivemesh order recover 0"));
            match returning {
                Some(node) => swarm.restart(node).await,
                None => swarm.recover(LAST, &swarm.organiser, 1).await.unwrap(),
            }
            swarm.until("it leads", 60, |swarm| !swarm.leaders().is_empty()).await;
            // It may lack a part whose last save was made before it had to hold them all.
            let held = swarm.parts().zip(saves).filter(|&(part, _)| swarm.holders(part).contains(&LAST));
            let held: Vec<_> = held.collect();
            let are_saved = |swarm: &Swarm| held.iter().all(|&(part, save)| swarm.saved(part) > save);
            swarm.until("its parts are saved again", 180, are_saved).await;
            assert!(!held.is_empty() && swarm.losses() == 0);
        });
    }
}

/// It and that member have and hear just what they would if the swarm had never grown again.
#[test]
#[should_panic(expected = "it has started a second council")]
fn known_bug_a_last_voter_that_meets_only_an_outdated_member_starts_no_second_council() {
    run(274, async |bed| {
        let swarm = split_with_an_outdated_member(bed).await;
        assert!(swarm.leaders().len() == 1, "it has started a second council");
    });
}

async fn split_with_an_outdated_member(bed: Testbed) -> Swarm {
    let mut swarm = shrunk(bed).await;
    // The restart makes the council's chain an old one.
    swarm.kill(&[LAST]);
    swarm.restart(LAST).await;
    swarm.restart(3).await;
    swarm.wait(90).await;
    swarm.machine(3).run(swarm.life(3).custody.leave()).await;
    swarm.kill(&[3]);
    swarm.wait(20).await;
    let (mut swarm, old_disk) = grown_again(swarm, &[0, 1, 2]).await;
    swarm.histories.lock().values_mut().for_each(|history| history.is_split = true);
    return_apart(&mut swarm, &old_disk, &[3]).await;
    swarm
}

#[test]
fn a_second_council_that_a_last_voter_starts_gives_way_however_old_the_run_is() {
    run(274, async |bed| {
        let swarm = split_with_an_outdated_member(bed).await;
        assert_eq!(swarm.leaders().len(), 2);
        merge_into_the_first(swarm).await;
    });
}

/// Nobody has run a part since before the two councils parted, so the last voter's copies are the first one's saves too.
/// Also returns the parts that it holds. After a blackout, their epochs are as high as a second council's could be.
async fn split_at_rest(bed: Testbed, had_a_blackout: bool) -> (Swarm, Vec<PartId>) {
    let mut swarm = Swarm::training(bed, LAST + 1, 12).await;
    if had_a_blackout {
        swarm.kill(&swarm.up());
        for node in 0..=LAST {
            swarm.restart(node).await;
        }
        swarm.settle(120).await;
        swarm.save_all(40).await;
    }
    swarm.rest().await;
    let mut swarm = shrink(swarm).await;
    swarm.config.parts_max = Some(0);
    swarm.kill(&[LAST]);
    let old_disk = copy_disks(&swarm, &[LAST]);
    for node in [LAST, 0, 1, 2] {
        swarm.restart(node).await;
    }
    swarm.grow(4).await;
    swarm.wait(150).await;
    let held = Vec::from_iter(swarm.parts().filter(|&part| swarm.holders(part).contains(&LAST)));
    swarm.histories.lock().values_mut().for_each(|history| history.is_split = true);
    return_apart(&mut swarm, &old_disk, &[3]).await;
    assert!(swarm.leaders().len() == 2 && !held.is_empty());
    (swarm, held)
}

#[test]
fn a_member_that_leaves_a_second_council_still_shows_a_census_the_first_ones_saves() {
    run(278, async |bed| {
        let (mut swarm, held) = split_at_rest(bed, false).await;
        swarm.bed.heal();
        swarm.until("one leads", 120, |swarm| swarm.leaders().len() == 1).await;
        swarm.wait(120).await;

        swarm.kill(&swarm.up());
        swarm.config.parts_max = None;
        swarm.restart(LAST).await;
        swarm.grow(3).await;
        swarm.recover(LAST, &swarm.organiser, 1).await.unwrap();
        let are_served = |swarm: &Swarm| held.iter().all(|part| swarm.served().contains_key(part));
        swarm.until("they are served", 120, are_served).await;
    });
}

type Saves = Vec<(PartId, Option<Version>)>;

/// Each member of the second council stops `after` it has given way, and then the rest. Also returns those members.
async fn stopped_after_a_merge(
    bed: Testbed,
    had_a_blackout: bool,
    after: Duration,
) -> (Swarm, Saves, Vec<usize>) {
    let (swarm, _) = split_at_rest(bed, had_a_blackout).await;
    let (saves, healed, mut gave_way) = (last_saves(&swarm), swarm.bed.now(), BTreeMap::new());
    swarm.bed.heal();
    while swarm.bed.now() - healed < Duration::from_secs(120) {
        for node in swarm.up() {
            let has_left =
                swarm.machine(node).disk().names("mandate-").iter().any(|name| name.ends_with("disowned"));
            if has_left && swarm.bed.now() - *gave_way.entry(node).or_insert(swarm.bed.now()) >= after {
                swarm.kill(&[node]);
            }
        }
        swarm.bed.sleep(Duration::from_millis(5)).await;
    }
    assert!(gave_way.len() >= 2);
    swarm.kill(&swarm.up());
    let saves = swarm.parts().zip(saves).collect();
    (swarm, saves, gave_way.into_keys().collect())
}

async fn recover_after_a_merge(bed: Testbed, had_a_blackout: bool, after: Duration) {
    let (mut swarm, saves, _) = stopped_after_a_merge(bed, had_a_blackout, after).await;
    let others = (1..swarm.nodes.len()).collect();
    assert_a_census_finds(&mut swarm, others, saves).await;
}

async fn assert_a_census_finds(swarm: &mut Swarm, returning: Vec<usize>, saves: Saves) {
    swarm.config.parts_max = None;
    swarm.restart(0).await;
    swarm.recover(0, &swarm.organiser, 1).await.unwrap();
    for node in returning {
        swarm.restart(node).await;
    }
    swarm.wait(240).await;
    let served = swarm.served();
    for (part, save) in saves {
        let goes_on =
            swarm.history(part).descends(served.get(&part).map(|&(version, _)| version), save.unwrap());
        assert!(goes_on, "the census has passed over the save of {part:?}");
    }
}

#[test]
fn a_census_finds_the_saves_from_before_a_split_once_their_holders_have_had_an_audit() {
    run(287, async |bed| recover_after_a_merge(bed, true, Duration::from_secs(60)).await);
}

#[test]
fn a_census_finds_the_saves_from_before_a_split_and_any_leap_whose_holders_have_just_given_way() {
    run(287, async |bed| recover_after_a_merge(bed, false, Duration::ZERO).await);
}

/// Until its next audit, a member that has given way can't tell them from the second council's. The first one's voters can.
#[test]
fn a_census_finds_the_saves_from_before_a_split_whose_holders_have_just_given_way() {
    run(287, async |bed| recover_after_a_merge(bed, true, Duration::ZERO).await);
}

/// Of the first council, only the member that is given the order returns.
async fn recover_without_the_first_council(bed: Testbed, had_a_blackout: bool, after: Duration) {
    let (mut swarm, saves, second) = stopped_after_a_merge(bed, had_a_blackout, after).await;
    let is_held = |part| swarm.holders(part).iter().filter(|node| second.contains(node)).count() >= 2;
    let saves = Vec::from_iter(saves.into_iter().filter(|&(part, _)| is_held(part)));
    assert!(!saves.is_empty());
    assert_a_census_finds(&mut swarm, second, saves).await;
}

#[test]
fn a_census_needs_no_more_of_the_first_council_after_an_audit_or_before_any_leap() {
    for (had_a_blackout, after_s) in [(true, 60), (false, 0)] {
        run(287, async |bed| {
            recover_without_the_first_council(bed, had_a_blackout, Duration::from_secs(after_s)).await;
        });
    }
}

/// The second council's old members know what they held before it began.
#[test]
fn a_census_finds_the_saves_from_before_a_split_that_only_one_member_of_the_first_council_stands_up_for() {
    run(287, async |bed| recover_without_the_first_council(bed, true, Duration::ZERO).await);
}

/// They were given those copies just as they were the second council's own, and the one member says what a liar would.
#[test]
#[should_panic(expected = "the census has passed over the save")]
fn known_bug_a_census_finds_the_saves_from_before_a_split_that_only_newcomers_to_the_second_council_hold() {
    run(287, async |bed| {
        let (mut swarm, saves, mut second) = stopped_after_a_merge(bed, true, Duration::ZERO).await;
        second.retain(|&node| node > LAST);
        let mut held = Vec::new();
        for (part, save) in saves {
            for &node in &second {
                if read_checkpoint(swarm.machine(node).disk(), part, save.unwrap()).await.is_some() {
                    held.push((part, save));
                }
            }
        }
        assert!(!held.is_empty());
        assert_a_census_finds(&mut swarm, second, held).await;
    });
}

/// The order comes before the halves have met, and of the first council no holder of those saves returns.
#[test]
fn a_census_during_a_split_finds_the_saves_from_before_it_on_the_second_councils_old_members() {
    run(287, async |bed| {
        let (mut swarm, _) = split_at_rest(bed, true).await;
        let saves = Vec::from_iter(swarm.parts().zip(last_saves(&swarm)));
        let mut held = Vec::new();
        for (part, save) in saves {
            let found = read_checkpoint(swarm.machine(LAST).disk(), part, save.unwrap()).await;
            held.extend(found.map(|_| (part, save)));
        }
        assert!(!held.is_empty());
        swarm.kill(&swarm.up());
        swarm.bed.heal();
        // The first council's members are left with their chain, and without logs or copies.
        for node in (0..3).chain(LAST + 1..LAST + 5) {
            swarm
                .machine(node)
                .disk()
                .remove_where(|name| name.starts_with("copies-") || name.starts_with("council-"));
        }
        let others = (1..swarm.nodes.len()).collect();
        assert_a_census_finds(&mut swarm, others, held).await;
    });
}

/// Its log has the learners, and no note lasts.
#[test]
fn a_voter_that_goes_back_to_just_before_a_promotion_waits_for_its_learners() {
    run(275, async |bed| {
        let mut swarm = Swarm::new(bed, 16);
        swarm.grow(8).await;
        let has_replica = |swarm: &Swarm, node: usize| !swarm.life(node).custody.status().replicas.is_empty();
        the_moment_that(&swarm, |swarm| (1..8).filter(|&node| has_replica(swarm, node)).count() >= 2).await;
        let old_disk = copy_disks(&swarm, &[0]);
        assert_eq!(swarm.voters(), [0]);
        let mut swarm = swarm.trained_by(0).await;
        swarm.kill(&[0]);
        swarm.organiser_folder.iter().for_each(SimDisk::wipe);
        return_apart(&mut swarm, &old_disk, &[]).await;
        assert_it_waited(&swarm, 0).await;
    });
}

/// Had its council grown meanwhile, its disk and the organiser's folder would be those of a founder that nobody has joined.
#[test]
fn a_founder_that_could_write_no_note_starts_no_second_council() {
    for set_faulty in [SimDisk::set_full, SimDisk::set_failing_reads] {
        run(289, async |bed| {
            let mut swarm = Swarm::new(bed, 16);
            swarm.organiser_folder.iter().for_each(|folder| set_faulty(folder, true));
            swarm.grow(1).await;
            swarm.serve_all(10).await;
            let first_disk = copy_disks(&swarm, &[0]);
            swarm.grow(7).await;
            swarm.train(true);
            swarm.wait(120).await;
            if swarm.has_trouble(0, "a write to the organiser's folder") {
                assert!(swarm.voters() == [0] && last_saves(&swarm).iter().all(Option::is_none));
                swarm.organiser_folder.iter().for_each(|folder| set_faulty(folder, false));
                swarm.until("it grows", 60, |swarm| swarm.voters().len() > 1).await;
            }
            let mut swarm = swarm.trained_by(0).await;
            assert!(!swarm.has_trouble(0, "organiser's folder"));
            swarm.kill(&[0]);
            swarm.organiser_folder.iter().for_each(|folder| set_faulty(folder, false));
            swarm.histories.lock().values_mut().for_each(|history| history.is_split = true);
            return_apart(&mut swarm, &first_disk, &[]).await;
            assert!(!swarm.leaders().is_empty());
            assert!(swarm.leaders().len() == 1, "it has started a second council");
        });
    }
}

/// Everybody leaves but the founder.
async fn shrunk_to_the_founder(bed: Testbed) -> Swarm {
    let swarm = Swarm::training(bed, LAST + 1, 12).await;
    for node in 1..=LAST {
        swarm.machine(node).run(swarm.life(node).custody.leave()).await;
        swarm.kill(&[node]);
        swarm.wait(20).await;
    }
    assert_eq!(swarm.voters(), [0]);
    swarm
}

#[test]
fn a_founder_that_dies_just_as_its_council_grows_again_starts_no_second_one() {
    run(316, async |bed| {
        let mut swarm = shrunk_to_the_founder(bed).await;
        let folder = swarm.organiser_folder.take().unwrap();
        swarm.kill(&[0]);
        swarm.restart(0).await;
        let Life { custody, net, .. } = swarm.life(0);
        let drive = Arc::new(SlowDrive(folder.clone(), net.world().clone(), 15));
        swarm.machine(0).run(async { custody.keep_growth_note(drive) }).await;
        swarm.organiser_folder = Some(folder);
        swarm.until("it leads", 120, |swarm| !swarm.leaders().is_empty()).await;
        let old_disk = copy_disks(&swarm, &[0]);
        for node in 1..=LAST {
            swarm.restart(node).await;
        }
        swarm.grow(4).await;
        the_moment_that(&swarm, has_grown).await;
        swarm.kill(&[0]);
        swarm.wait(120).await;
        swarm.histories.lock().values_mut().for_each(|history| history.is_split = true);
        return_apart(&mut swarm, &old_disk, &[]).await;
        assert!(!swarm.leaders().is_empty());
        assert!(swarm.leaders().len() == 1, "it has started a second council");
    });
}

/// The drive with the organiser's key has been put away, as it may be once the run is under way.
#[test]
fn a_swarm_grows_again_and_saves_although_the_organisers_folder_cannot_be_written() {
    run(317, async |bed| {
        let mut swarm = shrunk_to_the_founder(bed).await;
        swarm.organiser_folder.iter().for_each(|folder| folder.set_full(true));
        for node in 1..=LAST {
            swarm.restart(node).await;
        }
        swarm.until("it grows", 90, |swarm| swarm.voters().len() > 1).await;
        swarm.settle(120).await;
        swarm.save_all(40).await;
        assert!(!swarm.has_trouble(0, "organiser's folder"));
    });
}

/// Both its disks are those of a founder to which nobody has come back.
#[test]
#[should_panic(expected = "it has started a second council")]
fn known_bug_a_founder_that_could_write_no_note_of_a_later_growth_starts_no_second_council() {
    run(313, async |bed| {
        let mut swarm = shrunk_to_the_founder(bed).await;
        let old_disk = copy_disks(&swarm, &[0]);
        swarm.organiser_folder.iter().for_each(|folder| folder.set_full(true));
        for node in 1..=LAST {
            swarm.restart(node).await;
        }
        swarm.grow(3).await;
        swarm.wait(120).await;
        if swarm.has_trouble(0, "a write to the organiser's folder") {
            assert_eq!(swarm.voters(), [0]);
            swarm.organiser_folder.iter().for_each(|folder| folder.set_full(false));
            swarm.until("it grows", 60, |swarm| swarm.voters().len() > 1).await;
        }
        let mut swarm = swarm.trained_by(0).await;
        assert!(!swarm.has_trouble(0, "organiser's folder"));
        swarm.histories.lock().values_mut().for_each(|history| history.is_split = true);
        return_apart(&mut swarm, &old_disk, &[]).await;
        assert!(swarm.leaders().len() == 1, "it has started a second council");
    });
}

#[test]
fn the_note_stops_no_founder_that_restarts_with_its_own_disk_while_its_council_grows_again() {
    for after_ms in [500, 1000, 1500, 2000, 3000, 5000] {
        run(314, async |bed| {
            let mut swarm = shrunk_to_the_founder(bed).await;
            for node in 1..=LAST {
                swarm.restart(node).await;
            }
            let has_learner = |swarm: &Swarm| {
                (1..=LAST).any(|node| {
                    swarm.life(node).custody.status().owned.len()
                        + swarm.life(node).custody.status().replicas.len()
                        > 0
                })
            };
            the_moment_that(&swarm, has_learner).await;
            swarm.bed.sleep(Duration::from_millis(after_ms)).await;
            swarm.kill(&[0]);
            swarm.restart(0).await;
            swarm.settle(180).await;
        });
    }
}

/// The organiser's folder is then faster than the log, so the note could get ahead of it.
#[test]
fn the_note_stops_no_founder_whose_own_slow_disk_loses_power_just_after_a_recovery() {
    for after_ms in [0, 700, 1500, 3000, 6000] {
        run(319, async |bed| {
            let mut swarm = Swarm::training(bed, LAST + 1, 12).await;
            swarm.recover(0, &swarm.organiser, 1).await.unwrap();
            swarm.machine(0).disk().set_fsync(Duration::from_secs(1));
            let has_learner = |swarm: &Swarm| {
                let replicas = |node| swarm.life(node).custody.status().replicas;
                (1..=LAST).flat_map(replicas).any(|one| one.generation == 1)
            };
            the_moment_that(&swarm, has_learner).await;
            swarm.bed.sleep(Duration::from_millis(after_ms)).await;
            swarm.kill(&[0]);
            swarm.machine(0).disk().set_fsync(None);
            swarm.restart(0).await;
            swarm.settle(180).await;
            swarm.save_all(40).await;
        });
    }
}

#[test]
fn a_council_is_recovered_on_the_founder_although_the_organisers_folder_is_full_or_unreadable() {
    for is_readable in [true, false] {
        run(320, async |bed| {
            let mut swarm = Swarm::training(bed, LAST + 1, 12).await;
            swarm.kill(&[0]);
            let folder = swarm.organiser_folder.clone().unwrap();
            folder.set_full(true);
            folder.set_failing_reads(!is_readable);
            swarm.restart(0).await;
            swarm.wait(20).await;
            swarm.recover(0, &swarm.organiser, 1).await.unwrap();
            swarm.wait(10).await;
            swarm.settle(120).await;
            swarm.save_all(40).await;
            assert!(swarm.voters().len() > 1 && !swarm.has_trouble(0, "organiser's folder"));
        });
    }
}

/// Each sync takes this many seconds.
struct SlowDrive(SimDisk, World, u64);

#[async_trait]
impl Disk for SlowDrive {
    async fn read(&self, name: &str) -> io::Result<Option<Bytes>> {
        Disk::read(&self.0, name).await
    }

    async fn write(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.0.write(name, bytes).await
    }

    async fn append(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.0.append(name, bytes).await
    }

    async fn sync(&self, name: &str) -> io::Result<()> {
        self.1.sleep(Duration::from_secs(self.2)).await;
        self.0.sync(name).await
    }

    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to).await
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name).await
    }

    async fn list(&self, prefix: &str) -> io::Result<Vec<String>> {
        self.0.list(prefix).await
    }
}

fn has_grown(swarm: &Swarm) -> bool {
    let knows = |node: usize| {
        swarm.life(node).custody.status().replicas.iter().any(|one| one.votes && one.voters.len() >= 4)
    };
    knows(0) && swarm.voters().into_iter().all(knows)
}

/// The organiser's folder is on a slow drive. Eight join the founder and its first member, and it dies as soon as `is_time`.
/// Also returns its first disk.
async fn with_a_slow_folder(bed: Testbed, is_time: impl Fn(&Swarm) -> bool) -> (Swarm, OldDisks) {
    let (mut swarm, folder) = (Swarm::new(bed, 16), SimDisk::apart());
    swarm.organiser_folder = None;
    swarm.grow(1).await;
    let Life { custody, net, .. } = swarm.life(0);
    let drive = Arc::new(SlowDrive(folder.clone(), net.world().clone(), 15));
    swarm.machine(0).run(async { custody.keep_growth_note(drive) }).await;
    swarm.organiser_folder = Some(folder);
    swarm.serve_all(10).await;
    let first_disk = copy_disks(&swarm, &[0]);
    swarm.grow(1).await;
    swarm.settle(60).await;
    swarm.train(true);
    swarm.wait(2).await;
    swarm.grow(8).await;
    the_moment_that(&swarm, is_time).await;
    swarm.kill(&[0]);
    (swarm, first_disk)
}

#[test]
fn a_founder_that_dies_just_as_its_council_grows_starts_no_second_one_from_its_first_disk() {
    run(276, async |bed| {
        let (mut swarm, first_disk) = with_a_slow_folder(bed, has_grown).await;
        swarm.settle(180).await;
        swarm.save_all(40).await;
        return_apart(&mut swarm, &first_disk, &[]).await;
        assert_it_waited(&swarm, 0).await;
    });
}

#[test]
fn a_founder_confirms_no_save_on_members_that_its_note_lacks() {
    for stays in [2, 5, 9] {
        run(277, async |bed| {
            let has_saved = |swarm: &Swarm| last_saves(swarm).iter().any(Option::is_some);
            let (mut swarm, _) = with_a_slow_folder(bed, has_saved).await;
            assert!(swarm.organiser_folder.iter().all(|folder| !folder.names("met-").is_empty()));
            let (away, saves) = (Vec::from_iter((1..10).filter(|&node| node != stays)), last_saves(&swarm));
            swarm.kill(&away);
            swarm.machine(0).disk().wipe();
            swarm.restart(0).await;
            swarm.wait(150).await;
            for (part, save) in swarm.parts().zip(saves).filter_map(|(part, save)| Some((part, save?))) {
                let served = swarm.served().get(&part).map(|&(version, _)| version);
                assert!(served.is_none() || swarm.history(part).descends(served, save), "{part:?}");
            }
        });
    }
}

/// The second visitor comes before the first is known to be gone, so both are noted as first members.
#[test]
fn a_founder_whose_visitors_never_made_its_council_grow_resumes_alone() {
    let were_noted = [279, 280, 281, 282].map(|seed| {
        run(seed, async |bed| {
            let mut swarm = Swarm::new(bed, 8);
            swarm.grow(2).await;
            swarm.settle(60).await;
            swarm.kill(&[1]);
            swarm.grow(1).await;
            swarm.wait(30).await;
            swarm.kill(&[2]);
            swarm.wait(60).await;
            assert_eq!(swarm.voters(), [0]);
            swarm.kill(&[0]);
            swarm.restart(0).await;
            swarm.serve_all(150).await;
            swarm.organiser_folder.iter().all(|folder| !folder.names("met-").is_empty())
        })
    });
    assert!(were_noted.contains(&true), "the second visitor always came too late");
}

#[test]
fn a_founder_says_so_while_it_waits_for_the_organisers_folder() {
    run(286, async |bed| {
        let mut swarm = Swarm::new(bed, 8);
        swarm.organiser_folder = None;
        swarm.grow(1).await;
        let Life { custody, net, .. } = swarm.life(0);
        let drive = Arc::new(SlowDrive(SimDisk::apart(), net.world().clone(), 100));
        swarm.machine(0).run(async { custody.keep_growth_note(drive) }).await;
        swarm.grow(4).await;
        swarm.wait(60).await;
        assert_eq!(swarm.voters(), [0]);
        assert!(swarm.has_trouble(0, "a write to the organiser's folder"));
        swarm.wait(600).await;
        assert!(swarm.voters().len() > 1 && !swarm.has_trouble(0, "organiser's folder"));
    });
}

/// Members keep coming while promotions wait for the note. See `journal/bug-learners-pile-up.md`.
#[test]
fn a_council_grows_after_a_crowd_has_come_while_the_organisers_folder_was_full() {
    run(902, async |bed| {
        let mut swarm = Swarm::new(bed, 12);
        let folder = swarm.organiser_folder.clone().unwrap();
        folder.set_full(true);
        for _ in 0..70 {
            swarm.grow(1).await;
            swarm.wait(1).await;
        }
        swarm.wait(30).await;
        assert_eq!(swarm.voters(), [0]);
        folder.set_full(false);
        swarm.until("the council grows", 60, |swarm| swarm.voters().len() > 1).await;
        swarm.train(true);
        swarm.save_all(60).await;
        swarm.until("it is whole", 120, Swarm::has_whole_council).await;
    });
}
