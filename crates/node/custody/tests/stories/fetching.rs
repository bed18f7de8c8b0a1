//! Full-size checkpoints on their way down a slow link.

use std::time::Duration;

use futures::future::{join, join_all};
use hivemesh_custody::{Archive, ArchiveError};
use hivemesh_dht::{Dht, DhtConfig};
use hivemesh_ids::PartId;
use hivemesh_net::{Identity, Net, NetConfig};
use hivemesh_testbed::{Machine, Testbed, run};

use crate::swarm::{Swarm, seconds};

const EXPERT_BYTES: usize = 3_000_000;

/// Of a client that is no member, in a swarm with eight parts.
async fn archive_on(reader: &Machine, swarm: &Swarm) -> Archive {
    let (world, socket) = reader.boot();
    let config =
        NetConfig { listens: false, ..NetConfig::new(Identity::generate(&mut world.rng()), [7; 32]) };
    let net = Net::start(world.clone(), socket, config).unwrap();
    let dht = Dht::start(net.clone(), DhtConfig { keeps_records: false });
    let door = [swarm.machine(swarm.voters()[0]).address()];
    reader.run(dht.join(&door, world.now() + seconds(10))).await.unwrap().unwrap();
    Archive::new(net, dht, 8, 1, swarm.config.organiser)
}

/// Eight nodes with a saved expert each, and a client that reads them all at once.
async fn read_all(
    bed: Testbed,
    down_mbps: f64,
    dead: usize,
    die_after_s: u64,
) -> (Vec<Result<(), ArchiveError>>, Duration) {
    let mut swarm = Swarm::new(bed, 8);
    (swarm.config.shards_from, swarm.config.checkpoint_bytes) = (8, (EXPERT_BYTES, 0));
    swarm.grow(8).await;
    swarm.settle(60).await;
    swarm.train(true);
    swarm.wait(5).await;
    swarm.train(false);
    swarm.wait(150).await;
    let victims = swarm.voters()[1..][..dead].to_vec();

    let reader = swarm.bed.machine();
    reader.set_mbps(10.0, down_mbps);
    let (archive, began) = (archive_on(&reader, &swarm).await, swarm.bed.now());
    let read = async |part: PartId| {
        let saved = swarm.saved(part).unwrap();
        assert!(archive.fetch(part, EXPERT_BYTES).await?.unwrap().version >= saved);
        Ok(())
    };
    let deaths = async {
        swarm.wait(die_after_s).await;
        swarm.kill(&victims);
    };
    let (outcomes, ()) = join(reader.run(join_all(swarm.parts().map(read))), deaths).await;
    (outcomes.unwrap(), swarm.bed.now() - began)
}

#[test]
fn a_reader_gets_full_size_experts_at_a_good_share_of_its_link_though_holders_have_just_died() {
    for (seed, down_mbps, dead) in [(1, 10.0, 0), (2, 10.0, 2), (3, 2.0, 0)] {
        let (outcomes, took) = run(seed, |bed| read_all(bed, down_mbps, dead, 0));
        assert_eq!(outcomes, [Ok(()); 8]);
        let least_s = (8 * EXPERT_BYTES * 8) as f64 / (down_mbps * 1e6);
        assert!(took.as_secs_f64() < 2.5 * least_s, "{took:?} at {down_mbps} Mbps");
    }
}

#[test]
fn holders_that_die_halfway_through_their_replies_are_not_waited_out() {
    for seed in 1..=4 {
        let (outcomes, took) = run(seed, |bed| read_all(bed, 10.0, 3, 6));
        assert_eq!(outcomes, [Ok(()); 8]);
        assert!(took < seconds(60), "{took:?}");
    }
}

#[test]
fn a_reader_whose_link_is_too_slow_is_told_so_and_not_that_the_holders_are_away() {
    let (outcomes, _) = run(4, |bed| read_all(bed, 0.5, 0, 0));
    assert!(outcomes.iter().any(Result::is_err));
    for (part, outcome) in (0..).map(PartId).zip(outcomes) {
        assert!([Ok(()), Err(ArchiveError::TooSlow(part))].contains(&outcome), "{outcome:?}");
    }
}

#[test]
fn a_download_fails_after_40_s_though_the_leader_had_changed_before_the_council_stopped() {
    run(5, async |bed| {
        let swarm = Swarm::training(bed, 7, 8).await;
        let (reader, part) = (swarm.bed.machine(), PartId(0));
        let archive = archive_on(&reader, &swarm).await;
        reader.run(archive.fetch(part, 2000)).await.unwrap().unwrap();
        swarm.kill(&swarm.voters()[..1]);
        swarm.settle(90).await;
        swarm.kill(&swarm.voters()[..4]);
        let began = swarm.bed.now();
        assert_eq!(
            reader.run(archive.fetch(part, 2000)).await.unwrap().err(),
            Some(ArchiveError::NoCouncil(0))
        );
        let took = swarm.bed.now() - began;
        assert!(took < seconds(41), "the download waited {took:?}");
    });
}

/// A reader reads once, and again after each of the leader's six companions and then the leader have been replaced.
/// It reads in between only if it `is_busy`.
async fn outlive_first_members(bed: Testbed, is_busy: bool) {
    let mut swarm = Swarm::training(bed, 7, 8).await;
    swarm.rest().await;
    let (reader, part, leader) = (swarm.bed.machine(), PartId(0), swarm.voters()[0]);
    let archive = archive_on(&reader, &swarm).await;
    let read = async |swarm: &Swarm| {
        let began = swarm.bed.now();
        let saved = reader.run(archive.saved(part)).await.unwrap();
        assert_eq!(saved.map(|saved| saved.unwrap().version), Ok(swarm.saved(part).unwrap()));
        swarm.bed.now() - began
    };
    let replace = async |swarm: &mut Swarm, node| {
        swarm.kill(&[node]);
        swarm.grow(1).await;
        swarm.settle(120).await;
    };
    read(&swarm).await;
    for node in (0..7).filter(|&node| node != leader) {
        if is_busy {
            read(&swarm).await;
        }
        replace(&mut swarm, node).await;
    }
    assert_eq!(swarm.voters()[0], leader);
    let took = read(&swarm).await;
    assert!(took < seconds(10), "{took:?}");
    replace(&mut swarm, leader).await;
    read(&swarm).await;
}

#[test]
fn a_reader_goes_on_when_its_leader_has_outlasted_every_other_signer_that_it_knew() {
    for (seed, is_busy) in [(1, true), (2, true), (3, false), (4, false)] {
        run(seed, |bed| outlive_first_members(bed, is_busy));
    }
}
