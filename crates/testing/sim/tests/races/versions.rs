//! One client that both calls and downloads (promise 2).

use std::cell::Cell;

use futures::future::{join, join_all};
use hivemesh_client::{CallError, Ticket};
use hivemesh_ids::{PartId, Version};
use hivemesh_links::Host;
use hivemesh_node::Guest;
use hivemesh_testbed::Machine;

use crate::harness::{Harness, PART, ROW, race};

async fn connect(swarm: &Harness, not_through: Host) -> (Machine, Guest) {
    let machine = swarm.bed().machine();
    let invite = swarm.organiser().invite([swarm.machine(swarm.bystander(&[not_through])).address()]);
    let (world, socket) = machine.boot();
    let identity = hivemesh_net::Identity::generate(&mut world.rng());
    let guest = machine.run(hivemesh_node::connect(world, socket, identity, &invite)).await.unwrap().unwrap();
    (machine, guest)
}

/// The owner loses the other members, but not the clients.
fn depose(swarm: &Harness, owner: Host) {
    let mut others = swarm.nodes();
    others.retain(|&other| other != owner);
    swarm.bed().partition(&[swarm.machine(owner)], &swarm.machines(&others));
}

/// A client reads a part's save and calls the part, by turns, while its owner is deposed.
fn calls_keep_above(choose: fn(&Harness) -> PartId, read: impl AsyncFn(&Guest, PartId) -> Option<Version>) {
    race(async |swarm| {
        let part = choose(swarm);
        let owner = swarm.owner(part).unwrap();
        let (machine, guest) = connect(swarm, owner).await;
        let call = async || match part == PART {
            true => guest.client.forward(part, &ROW).await,
            false => guest.client.pull_whole(part).await,
        };
        let before = loop {
            if let Some(Ok(answer)) = machine.run(call()).await {
                break answer.version;
            }
        };
        depose(swarm, owner);
        let (mut seen, mut served) = (Version::default(), before);
        let until = swarm.bed().now() + std::time::Duration::from_secs(150);
        while swarm.bed().now() < until && seen.epoch.min(served.epoch) <= before.epoch {
            if let Some(Some(saved)) = machine.run(read(&guest, part)).await {
                assert!(saved >= seen, "saw {seen} saved, and then {saved}");
                seen = saved;
            }
            if let Some(Ok(answer)) = machine.run(call()).await {
                served = answer.version;
                assert!(served >= seen, "saw {seen} saved, then was served {served}");
            }
        }
        assert!(seen.epoch.min(served.epoch) > before.epoch, "the heir was not found: {seen}, {served}");
        swarm.bed().heal();
    });
}

async fn download(guest: &Guest, part: PartId) -> Option<Version> {
    Some(guest.fetch(part).await.ok()??.version)
}

#[test]
fn a_client_that_has_downloaded_the_heirs_save_is_not_answered_by_the_deposed_owner() {
    calls_keep_above(|_| PART, download);
}

#[test]
fn a_client_that_has_downloaded_the_heirs_shard_pulls_none_from_the_deposed_owner() {
    calls_keep_above(|swarm| swarm.record().setup().spec.shard_parts().next().unwrap(), download);
}

#[test]
fn a_client_that_has_been_told_of_the_heirs_save_is_not_answered_by_the_deposed_owner() {
    calls_keep_above(|_| PART, async |guest, part| Some(guest.archive.saved(part).await.ok()??.version));
}

#[test]
fn a_client_that_has_seen_the_heir_gives_the_deposed_owner_no_gradient() {
    race(async |swarm| {
        let owner = swarm.owner(PART).unwrap();
        let (machine, guest) = connect(swarm, owner).await;
        guest.client.watch_all();
        swarm.wait(5).await;
        depose(swarm, owner);
        let (mut ticket, mut has_seen_heir) = (None::<Ticket>, false);
        for _ in 0..100 {
            let Some(Ok(answer)) = machine.run(guest.client.forward(PART, &ROW)).await else { continue };
            has_seen_heir = ticket.as_ref().is_some_and(|old| old.version.epoch < answer.version.epoch);
            if has_seen_heir {
                break;
            }
            ticket = Some(answer.ticket);
            swarm.wait(1).await;
        }
        assert!(has_seen_heir && swarm.serves(owner, PART), "the two owners did not overlap");
        let outcome = machine.run(guest.client.backward(&ticket.unwrap(), &ROW)).await.unwrap();
        assert_eq!(outcome.err(), Some(CallError::Moved));
        swarm.bed().heal();
    });
}

#[test]
fn a_download_that_a_newer_save_overtakes_is_not_shown() {
    race(async |swarm| {
        let (machine, guest) = connect(swarm, swarm.owner(PART).unwrap()).await;
        // A holder has found its copy before its disk makes it wait, so the copy comes after the next is saved.
        let disks = || swarm.nodes().into_iter().map(|host| swarm.machine(host).disk());
        disks().for_each(|disk| disk.set_read_time(std::time::Duration::from_secs(2)));
        let (highest, rises) = (Cell::new(Version::default()), Cell::new(0));
        let show = |version: Option<Version>| {
            let Some(version) = version else { return };
            assert!(version >= highest.get(), "{version} after {}", highest.get());
            rises.update(|count| count + u32::from(highest.replace(version) < version));
        };
        let reads = (0..60).map(async |second| {
            swarm.wait(second).await;
            let saved =
                async { show(guest.archive.saved(PART).await.ok().flatten().map(|saved| saved.version)) };
            join(saved, async { show(download(&guest, PART).await) }).await;
        });
        machine.run(join_all(reads)).await.unwrap();
        assert!(rises.get() >= 3, "too few saves to show anything");
        disks().for_each(|disk| disk.set_read_time(std::time::Duration::ZERO));
    });
}
