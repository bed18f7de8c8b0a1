//! The stretches in which a model was far worse than it had been, though it may have recovered since.

use super::RISE_SHARE;
use super::divergence::Reading;

/// A spike begins this far above the best loss so far. Calls that fail under overload add up to 13%.
const SPIKE_SHARE: f32 = 0.15;

/// For each, the times of the sound readings before and after it. `readings` are of one line of descent, oldest first.
pub fn spikes<'a>(readings: impl Iterator<Item = &'a Reading>) -> Vec<(u64, u64)> {
    let (mut spikes, mut best, mut sound_s, mut has_spiked) = (Vec::new(), f32::INFINITY, 0, false);
    for reading in readings {
        has_spiked |= reading.is_whole && reading.at_least > best * (1.0 + SPIKE_SHARE);
        if reading.at_most <= best * (1.0 + RISE_SHARE) {
            spikes.extend(std::mem::take(&mut has_spiked).then_some((sound_s, reading.point.unix_s)));
            (best, sound_s) = (best.min(reading.at_most), reading.point.unix_s);
        }
    }
    spikes
}
