//! A corpus that is whole in memory, as the lab and the simulator have it.

use bytes::Bytes;

const HELD_OUT_PERCENT: usize = 2;

#[derive(Clone)]
pub struct Text {
    pub train: Bytes,
    pub held_out: Bytes,
}

impl Text {
    /// Holds out the last 2%.
    pub fn split(mut all: Bytes) -> Self {
        let held_out = all.split_off(all.len() - all.len() * HELD_OUT_PERCENT / 100);
        Self { train: all, held_out }
    }
}
