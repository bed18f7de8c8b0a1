//! The stretches in which a model was far worse than it had been, though it may have recovered since, and the
//! snapshots that are better than the best reading's.

use super::RISE_SHARE;
use super::divergence::{Reading, best};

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

/// The snapshot before the best reading may be far older than that, and worse than some that came when the loss had risen a
/// little. Of those `later` ones, by their dates and sides, this is the best that is surely better, and in no spike.
pub fn better_snapshot(
    readings: &[Reading],
    has_ended: bool,
    before_s: Option<u64>,
    later: impl Iterator<Item = (u64, Option<u64>)>,
) -> Option<(u64, Option<u64>)> {
    let around = |unix_s| {
        let (before, after) = readings.split_at(readings.partition_point(|one| one.point.unix_s < unix_s));
        [before.last(), after.first().or(before.last().filter(|_| has_ended))]
    };
    let to_beat = before_s.into_iter().flat_map(around).flatten().map(|reading| reading.at_least);
    let to_beat = to_beat.fold(best(readings.iter())?.at_most * (1.0 + SPIKE_SHARE), f32::min);
    let scored = later.filter_map(|(unix_s, side)| {
        let [before, after] = around(unix_s).map(|reading| reading.filter(|one| one.point.rollback == side));
        Some((before?.at_most.max(after?.at_most), (unix_s, side)))
    });
    let better = scored.filter(|&(bits, _)| bits < to_beat);
    better
        .min_by(|one, other| one.0.total_cmp(&other.0).then(other.1.cmp(&one.1)))
        .map(|(_, snapshot)| snapshot)
}

/// One reading may be a lucky low that no later one comes near. So it counts as no lower than both the next reading, and
/// where the two before it were heading. `readings` are oldest first.
pub fn without_lucky_lows(mut readings: Vec<Reading>) -> Vec<Reading> {
    let floor = |four: &[Reading]| {
        let [earlier, before, _, next] = std::array::from_fn(|place| four[place].at_most);
        next.min(before - (earlier - before).max(0.0))
    };
    let floors = Vec::from_iter(readings.windows(4).map(floor));
    for (reading, floor) in readings.iter_mut().skip(2).zip(floors) {
        (reading.at_least, reading.at_most) = (reading.at_least.max(floor), reading.at_most.max(floor));
    }
    readings
}
