//! One trainer among very many hosts, and one owner among very many trainers.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt as _};
use hivemesh_ids::{CallId, ClientId, PartId};
use hivemesh_model::{ModelSpec, ShardGradient};
use hivemesh_net::{Identity, Net, NetConfig};
use hivemesh_protocol::push::{Pushes, PushesReply, ShardPush};
use hivemesh_testbed::{Nat, Testbed};
use parking_lot::Mutex;
use rand::Rng as _;

use crate::harness::*;
use crate::training::start_trainer;

/// Half of what 1,200 flows leave beside 1,024 hosts. The rest is for the trees, the council and the text.
const OTHER_FLOWS_MAX: usize = 88;
/// Some routers keep an idle flow for this long.
const FLOW_LIFETIME_S: u64 = 180;

fn size(name: &str, usual: usize) -> usize {
    std::env::var(name).map_or(usual, |size| size.parse().unwrap())
}

/// The grid is `loom`'s, and so are the DHT's keys. Half of the members host nothing, and serve the DHT all the same.
#[test]
fn a_trainer_soon_meets_all_hosts_and_then_needs_few_flows_beside_theirs() {
    hivemesh_testbed::run(41, |bed| async move {
        let (spec, hosts) = (ModelSpec { grid: vec![16; 3], ..small_spec() }, size("HIVEMESH_HOSTS", 256));
        let swarm = Swarm::joining(&bed, spec.clone(), 2 * hosts, 16).await;
        let Member { client, machine, .. } = &swarm.members[2 * hosts - 1];
        machine.set_nat(Nat::PortRestricted);
        client.watch_all();
        bed.sleep(seconds(30)).await;

        let host_of = |part: u32| part as usize * if part < 4096 { hosts } else { 4096 } / 4096 % hosts;
        let own = |part| swarm.members[host_of(part)].own(PartId(part), epoch(1, 0), None);
        join_all((0..spec.parts()).map(own)).await;
        let (mut met, mut counts) = (BTreeSet::new(), Vec::new());
        for second in 0..40 + FLOW_LIFETIME_S {
            bed.sleep(seconds(1)).await;
            counts.push(client.hosts());
            let is_heard = |&peer: &_| second >= 40 && client.net().heard_within(peer, seconds(1)).is_some();
            met.extend(client.net().peers().into_iter().filter(is_heard));
        }
        println!("hosts by the second: {:?}; and then {} flows", &counts[..60], met.len());
        // At 20 a second it couldn't, even if it knew of them all at once.
        assert_eq!(counts[6 + hosts / 50], hosts);
        assert_eq!((counts[40], client.available_experts().len()), (hosts, 4096));
        assert!((hosts..=hosts + OTHER_FLOWS_MAX).contains(&met.len()));

        let newcomers = &swarm.members[2 * hosts - 5..2 * hosts - 1];
        newcomers.iter().for_each(|newcomer| newcomer.client.watch_all());
        bed.sleep(seconds(10 + hosts as u64 / 50)).await;
        assert_eq!(Vec::from_iter(newcomers.iter().map(|newcomer| newcomer.client.hosts())), [hosts; 4]);
    });
}

/// One of its shards is 128 by 1,024, as most of `loom`'s are.
fn spec_with_a_full_shard() -> (ModelSpec, PartId) {
    let spec =
        ModelSpec { width: 1024, heads: 4, head_width: 32, shard_params: Some(1 << 17), ..small_spec() };
    let is_full = |&(part, columns): &(PartId, usize)| spec.shard_len(part) == 1 << 17 && columns == 1024;
    let (part, _) = spec.shard_parts().zip(spec.shard_columns()).find(is_full).unwrap();
    (spec, part)
}

const TURNAROUND: Duration = Duration::from_secs(11);
const TURNAROUNDS: u64 = 6;

/// Each push's size and id, if it was taken.
type Taken = Vec<Option<(usize, CallId)>>;

/// A new member pushes once in each turnaround, as much as the owner says it can take, up to `whole_bytes`.
async fn keep_pushing(
    bed: &Testbed,
    owner: &Member,
    (part, share): (PartId, f64),
    whole_bytes: usize,
) -> Taken {
    let machine = bed.machine();
    let (world, socket) = machine.boot();
    let (mut rng, began, address) = (world.rng(), world.now(), owner.machine.address());
    let net =
        Net::start(world.clone(), socket, NetConfig::new(Identity::generate(&mut rng), [7; 32])).unwrap();
    let (client, phase) = (ClientId(rng.random()), rng.random::<f64>());
    let push = async {
        world.sleep(TURNAROUND.mul_f64(phase)).await;
        let host = net.dial(address, world.now() + TURNAROUND).await.unwrap();
        // That is a trainer's first guess among 1,024 hosts.
        let (mut welcome, mut taken) = (3900, Vec::new());
        for number in 1..=TURNAROUNDS {
            world.sleep_until(began + TURNAROUND.mul_f64(number as f64 + phase)).await;
            let rank = ShardGradient::rank_for(whole_bytes.min(welcome), 128, 1024).unwrap();
            let factors = [128, 1024].map(|len| ShardGradient::random_start(len, rank * len as usize));
            let gradient = ShardGradient::low_rank([&factors[0], &factors[1]], rank, 1024);
            let (bytes, age_ms) = (gradient.wire_bytes(), TURNAROUND.as_millis() as u32);
            let items = vec![ShardPush { part, number, version: epoch(1, 0), age_ms, gradient }];
            let reply = net.call(host, &Pushes { client, items }, world.now() + seconds(3)).await.ok();
            if let Some(reply) = &reply {
                welcome = (f64::from(reply.trunk_bytes_per_s) * share * TURNAROUND.as_secs_f64()) as usize;
            }
            taken.push(
                reply.and_then(|reply| reply.results[0].ok()).map(|_| (bytes, CallId { client, number })),
            );
        }
        taken
    };
    machine.run(push).await.unwrap()
}

/// For each turnaround, the mean size of the pushes and the share that was taken. None is applied twice, and none is lost once taken.
fn pushes_of_a_crowd(trainers: usize, owners_mbps: f64, whole_bytes: usize) -> Vec<(usize, f64)> {
    hivemesh_testbed::run(42, |bed| async move {
        let (spec, part) = spec_with_a_full_shard();
        let share = spec.shard_shares()[(part.0 - spec.experts()) as usize];
        let swarm = Swarm::without_owners(&bed, spec, 3).await;
        let owner = &swarm.members[0];
        owner.machine.set_mbps(owners_mbps, owners_mbps);
        owner.client.net().assume_downlink(owners_mbps * 125_000.0);
        owner.own(part, epoch(1, 0), None).await;
        let crowd = (0..trainers).map(|_| keep_pushing(&bed, owner, (part, share), whole_bytes));
        let pushes = FuturesUnordered::from_iter(crowd).collect::<Vec<_>>().await;
        bed.sleep(2 * TURNAROUND).await;

        let applied = swarm.applied.0.lock();
        let distinct = BTreeSet::from_iter(applied.iter());
        assert_eq!(distinct.len(), applied.len());
        assert!(pushes.iter().flatten().flatten().all(|(_, id)| distinct.contains(id)));
        let of_turnaround = |number: usize| {
            let sizes = Vec::from_iter(pushes.iter().flat_map(|all| all[number]).map(|(bytes, _)| bytes));
            (sizes.iter().sum::<usize>() / sizes.len().max(1), sizes.len() as f64 / trainers as f64)
        };
        let turnarounds = Vec::from_iter((0..TURNAROUNDS as usize).map(of_turnaround));
        println!("{trainers} trainers on {owners_mbps} Mbps: {turnarounds:.3?}");
        turnarounds
    })
}

/// Those are of the mean shard of `loom`, for a sequence.
#[test]
fn an_owner_on_forty_megabits_takes_whole_pushes_from_four_thousand_trainers() {
    let turnarounds = pushes_of_a_crowd(4000, 40.0, 7400);
    assert!(turnarounds[3..].iter().all(|&(bytes, taken)| bytes > 6500 && taken > 0.99));
}

/// Whole ones would be over twice its downlink, which is 13.7 KB for each trainer.
#[test]
fn a_narrow_owner_of_a_heavy_shard_has_the_pushes_of_a_thousand_shrink_until_all_arrive() {
    let turnarounds = pushes_of_a_crowd(1000, 10.0, 32_000);
    assert!(turnarounds[3..].iter().all(|&(bytes, taken)| (5000..9000).contains(&bytes) && taken > 0.99));
}

#[test]
fn a_trainer_sizes_its_pushes_by_what_their_owner_can_take() {
    let last_push_at = |trunk_bytes_per_s: f32| {
        hivemesh_testbed::run(43, |bed| async move {
            let ((spec, part), last) = (spec_with_a_full_shard(), Arc::new(Mutex::new(0)));
            let (swarm, noted) = (Swarm::start(&bed, spec, 4, 1).await, last.clone());
            swarm.members[part.0 as usize % 4].client.net().serve(move |_, Pushes { items, .. }| {
                let ours = items.iter().filter(|push| push.part == part);
                ours.for_each(|push| *noted.lock() = push.gradient.wire_bytes());
                std::future::ready(PushesReply { results: vec![Ok(0); items.len()], trunk_bytes_per_s })
            });
            let _trainer = start_trainer(&swarm.members[4]);
            bed.sleep(seconds(25)).await;
            *last.lock()
        })
    };
    let [crowded, absurd, idle] = [1.0, f32::NAN, f32::INFINITY].map(last_push_at);
    assert!(crowded > 0 && absurd == crowded && idle > crowded, "{crowded}, {absurd} and {idle} bytes");
}
