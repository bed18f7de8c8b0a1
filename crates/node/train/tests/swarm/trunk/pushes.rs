//! Promises 2 and 4, for a push that has no ticket.

use std::sync::Arc;

use hivemesh_client::CallError;
use hivemesh_custody::PartHost;
use hivemesh_ids::{CallId, PartId, Version};
use hivemesh_model::{Bits, Quantized, ShardGradient};
use hivemesh_protocol::STALENESS_MAX;
use hivemesh_protocol::push::{Pushes, PushesReply, ShardPush};
use parking_lot::Mutex;

use super::{HOSTS, largest_shard, wide_spec};
use crate::harness::*;
use crate::training::start_trainer;

/// Pushes `value` for every weight, with a residual of that age.
async fn push(
    caller: &Member,
    (part, number, version): (PartId, u64, Version),
    value: f32,
    residual_age: u8,
) -> Result<u8, CallError> {
    let len = small_spec().shard_len(part);
    let gradient = ShardGradient::whole(Quantized::new(&vec![value; len], len, Bits::Eight), 100);
    let push =
        ShardPush { part, number, version, age_ms: 0, gradient: gradient.with_residual_age(residual_age) };
    caller
        .run(async { caller.client.push(vec![(push, caller.client.world().now())]).all().await })
        .await
        .remove(0)
}

#[test]
fn a_push_counts_once_and_only_within_32_versions_of_all_that_it_carries() {
    hivemesh_testbed::run(31, |bed| async move {
        let (swarm, part) = (Swarm::start(&bed, small_spec(), HOSTS, 2).await, largest_shard(&small_spec()));
        let (owner, caller, other) =
            (&swarm.members[part.0 as usize % HOSTS], &swarm.members[HOSTS], &swarm.members[HOSTS + 1]);
        let (first, id) = (epoch(1, 0), |number| CallId { client: caller.client.id(), number });
        assert!(matches!(push(caller, (part, 0, first), f32::NAN, 0).await, Err(CallError::Invalid(_))));
        assert!(matches!(push(caller, (part, 0, epoch(1, 5)), 0.1, 0).await, Err(CallError::Invalid(_))));
        assert_eq!(push(caller, (part, 0, first), 0.1, 0).await, Ok(0));

        for number in 0..STALENESS_MAX {
            bed.sleep(seconds(3)).await;
            assert_eq!(push(caller, (part, 0, first), 0.1, 0).await, Err(CallError::Duplicate));
            let version = owner.state(part).await.version;
            if version.step < STALENESS_MAX {
                assert_eq!(push(other, (part, number, version), 0.1, 0).await, Ok(0));
            }
        }
        assert_eq!(push(caller, (part, 1, first), 0.1, 1).await, Err(CallError::Stale));
        assert_eq!(push(caller, (part, 2, first), 0.1, 0).await, Ok(STALENESS_MAX as u8));
        bed.sleep(seconds(5)).await;
        for number in [0, 2, 3] {
            assert!(push(caller, (part, number, first), 0.1, 0).await.is_err());
        }
        bed.sleep(seconds(5)).await;
        assert_eq!([0, 1, 2, 3].map(|number| swarm.times_applied(id(number))), [1, 0, 1, 0]);
    });
}

#[test]
fn no_push_goes_to_an_owner_that_its_client_knows_to_be_deposed() {
    hivemesh_testbed::run(32, |bed| async move {
        let (swarm, part) = (Swarm::start(&bed, small_spec(), HOSTS, 1).await, largest_shard(&small_spec()));
        let caller = &swarm.members[HOSTS];
        caller.client.note_seen(part, epoch(2, 0));
        assert_eq!(push(caller, (part, 0, epoch(1, 0)), 0.1, 0).await, Err(CallError::Moved));
        bed.sleep(seconds(5)).await;
        assert_eq!(swarm.times_applied(CallId { client: caller.client.id(), number: 0 }), 0);
    });
}

/// One owner states this room, and another a true one. Returns the last push's size at each, and the steps that a third has taken.
fn beside_an_owner_that_states(room: f32) -> ([usize; 2], u64) {
    const TRUE_ROOM: f32 = 10e6;
    hivemesh_testbed::run(33, |bed| async move {
        let (swarm, sizes) = (Swarm::start(&bed, wide_spec(), HOSTS, 1).await, Arc::new(Mutex::new([0; 2])));
        let large = |host: usize| {
            let mut parts = wide_spec().shard_parts().filter(|&part| wide_spec().is_low_rank(part));
            parts.find(|part| part.0 as usize % HOSTS == host).map(|part| (&swarm.members[host], part))
        };
        let owners = Vec::from_iter((0..HOSTS).filter_map(large));
        for (place, trunk_bytes_per_s) in [room, TRUE_ROOM].into_iter().enumerate() {
            let ((owner, part), sizes) = (owners[place], sizes.clone());
            owner.client.net().serve(move |_, Pushes { items, .. }| {
                let ours = items.iter().filter(|push| push.part == part);
                ours.for_each(|push| sizes.lock()[place] = push.gradient.wire_bytes());
                std::future::ready(PushesReply { results: vec![Ok(0); items.len()], trunk_bytes_per_s })
            });
        }
        let _trainer = start_trainer(&swarm.members[HOSTS]);
        bed.sleep(seconds(25)).await;
        (*sizes.lock(), owners[2].0.host.version(owners[2].1).unwrap().step)
    })
}

#[test]
fn an_owners_false_room_gets_it_no_more_than_an_idle_owner_and_costs_other_shards_nothing() {
    let ([idle, other], steps) = beside_an_owner_that_states(10e6);
    for room in [f32::INFINITY, f32::MAX, 0.0, -1.0, f32::NAN] {
        let (sizes, steps_now) = beside_an_owner_that_states(room);
        let report = format!("{room}: {sizes:?} and {steps_now} steps, for {:?} and {steps}", [idle, other]);
        assert!((1..=idle + idle / 10).contains(&sizes[0]), "{report}");
        assert!(sizes[1] >= other - other / 10 && 10 * steps_now >= 8 * steps && steps > 0, "{report}");
    }
}
