//! A node measures its link when it starts, by filling it for some seconds (`journal/roles-by-capacity.md`).
//!
//! An idle link's estimate is only a guess. Small experts can wait until training has measured it, and move then. Large ones
//! should go to the right hosts the first time. The bytes are ordinary transfers, so they give way to calls and keep to the
//! volunteer's limits.
//!
//! A node that leads several councils takes no part. The first bytes of a transfer need no grant, so many tests at once flood a
//! downlink, and a founder is a partner of the first members of all its councils (`journal/the-silent-start.md`).

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use hivemesh_ids::PeerId;
use hivemesh_ids::stand_in::scaled;

use super::Member;
use crate::context::Context;
use crate::limits::{CALL_TIME, COPIES_MIN, FILLER_BYTES};
use crate::retrieve::transfer_time;
use crate::wire::{Filler, LinkTest, MayTestLink, Ping};

/// Time to connect, and for an estimate to rise from 10 Mbps to beyond what three cores can serve. A council waits as long
/// after an arrival in any case, before it places large experts.
const TEST_TIME: Duration = Duration::from_secs(8);
const SAMPLED_EVERY: Duration = Duration::from_secs(1);
/// For each partner and direction. With seven partners that is 42 MB, about what 50 Mbps carry in that time.
const FILLERS_MAX: u32 = 3;
/// A node with a cap starts every day, and under this one its tests would take over a twentieth of its traffic.
const MONTHLY_BYTES_MIN: u64 = 50_000_000_000;

impl Member {
    /// Begins the test, the first time that there are enough partners for one slow one not to decide it.
    pub(super) fn test_link(&self, partners: &[PeerId], monthly_bytes: Option<u64>) {
        let is_capped = monthly_bytes.is_some_and(|bytes| bytes < MONTHLY_BYTES_MIN);
        let mut state = self.link_test.lock();
        if *state != LinkTest::NotBegun
            || is_capped
            || !self.context.layout.has_large_experts()
            || partners.len() < COPIES_MIN
            || !self.takes_part_in_tests()
        {
            return;
        }
        *state = LinkTest::UnderWay;
        let (context, state, partners) = (self.context.clone(), self.link_test.clone(), partners.to_vec());
        self.world().spawn(async move {
            let (directory, world) = (&context.directory, context.world());
            let mut filling = pin!(join_all(partners.iter().map(|&partner| fill(&context, partner))));
            let estimates = || [directory.net.uplink_bytes_per_s(), directory.net.downlink_bytes_per_s()];
            let (ends, first, mut best, mut is_over) = (world.now() + TEST_TIME, estimates(), [0; 2], false);
            while !is_over {
                is_over = world.within(SAMPLED_EVERY, &mut filling).await.is_some() || world.now() >= ends;
                best = [0, 1].map(|way| best[way].max(estimates()[way]));
            }
            // An estimate rises only on proof, so its best is true, though it may dip again. One that never rose may have
            // fallen from its first guess.
            let [up, down] =
                [0, 1].map(|way| if best[way] > first[way] { best[way] } else { estimates()[way] });
            tracing::debug!(up, down, "tested the link");
            *state.lock() = LinkTest::Done(up, down);
        });
    }

    pub(super) fn takes_part_in_tests(&self) -> bool {
        self.councils_led() <= 1
    }

    pub(super) fn answer_filler(&self, asked: &Filler) -> Bytes {
        if asked.is_wanted_back && self.context.layout.has_large_experts() { filler() } else { Bytes::new() }
    }
}

/// Sends filler to the partner and has it send as much, both at once.
async fn fill(context: &Context, partner: PeerId) {
    let directory = &context.directory;
    let keep_sending = async |request: Filler| {
        for _ in 0..FILLERS_MAX {
            // Through a relay it would measure the relay.
            if directory.net.is_relayed(partner)
                || directory.call(partner, &request, transfer_time(scaled(FILLER_BYTES))).await.is_err()
            {
                break;
            }
        }
    };
    let is_ready = match context.layout.councils() {
        1 => directory.call(partner, &Ping, CALL_TIME).await.is_ok(),
        _ => directory.call(partner, &MayTestLink, CALL_TIME).await == Ok(true),
    };
    if is_ready {
        let up = Filler { bytes: filler(), is_wanted_back: false };
        join(keep_sending(up), keep_sending(Filler { bytes: Bytes::new(), is_wanted_back: true })).await;
    }
}

fn filler() -> Bytes {
    vec![0; scaled(FILLER_BYTES)].into()
}
