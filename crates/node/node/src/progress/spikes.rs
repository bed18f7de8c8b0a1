//! The stretches in which a model was far worse than it had been, though it may have recovered since, and the
//! snapshots that are better than the best reading's.

use hivemesh_custody::Ancestry;

use super::RISE_SHARE;
use super::divergence::{Reading, best, far_above};

/// A spike begins this far above the best loss so far. Calls that fail under overload add up to 13%.
const SPIKE_SHARE: f32 = 0.15;

/// Leaves out the models that two members agree were far worse than an earlier one. `readings` must be those that gave the best, or
/// it could lie beyond a spike that has yet to end.
pub fn without_spikes(ancestry: Ancestry, readings: &[Reading]) -> Ancestry {
    let on_the_way = readings.iter().filter(|one| ancestry.includes(one.point.rollback, one.point.unix_s));
    spikes(on_the_way).into_iter().fold(ancestry, Ancestry::without)
}

/// For each, the times of the sound readings before and after it. `readings` are of one line of descent, oldest first.
fn spikes<'a>(readings: impl Iterator<Item = &'a Reading>) -> Vec<(u64, u64)> {
    let (mut spikes, mut best, mut sound_s, mut has_spiked) = (Vec::new(), f32::INFINITY, 0, false);
    for reading in readings {
        has_spiked |=
            reading.is_whole && reading.point.scorers > 1 && reading.at_least > best * (1.0 + SPIKE_SHARE);
        if reading.at_most <= best * (1.0 + RISE_SHARE) {
            spikes.extend(std::mem::take(&mut has_spiked).then_some((sound_s, reading.point.unix_s)));
            (best, sound_s) = (best.min(reading.at_most), reading.point.unix_s);
        }
    }
    spikes
}

/// The snapshot before the best reading may be far older than that, and worse than some that came when the loss had risen a
/// little. Of those `later` ones, by their dates and sides, this is the best that is surely better, and not ruined.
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
    let to_beat = to_beat.fold(far_above(best(readings.iter())?.at_most), f32::min);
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

#[cfg(test)]
mod tests {
    use super::super::Point;
    use super::*;

    /// One every 10 s, from 10 s on.
    fn readings(losses: &[f32]) -> Vec<Reading> {
        let reading = |(&bits, number): (&f32, u64)| {
            let (unix_s, loss) = (10 * number, Some(bits));
            let point = Point {
                unix_s,
                tokens: number,
                bits_per_token: loss,
                bits_per_byte: loss,
                scorers: 1,
                rollback: None,
            };
            Reading { point, at_least: bits, at_most: bits, is_whole: true, training_bits: None }
        };
        losses.iter().zip(1..).map(reading).collect()
    }

    #[test]
    fn a_snapshot_from_after_the_lowest_loss_is_the_best_only_if_it_is_surely_better_and_sound() {
        let curve = readings(&[3.5, 1.9, 1.2, 0.86, 0.89, 0.92, 0.94]);
        let best = |has_ended, before_s, later: &[u64]| {
            better_snapshot(&curve, has_ended, before_s, later.iter().map(|&at_s| (at_s, None)))
                .map(|one| one.0)
        };
        assert_eq!([true, false].map(|has_ended| best(has_ended, Some(15), &[80])), [Some(80), None]);
        assert_eq!(best(true, None, &[55, 65, 80]), Some(55));
        assert_eq!(best(true, Some(35), &[80]), None);
        assert_eq!(
            better_snapshot(&readings(&[3.5, 0.9, 2.0, 2.0]), true, Some(5), [(50, None)].into_iter()),
            None
        );
    }

    #[test]
    fn a_spike_takes_two_scorers_to_begin_and_one_to_end() {
        let is_left_out = |scorers_of_the_spike| {
            let mut curve = readings(&[1.0, 0.6, 3.0, 2.0, 0.6]);
            curve[2].point.scorers = scorers_of_the_spike;
            [15, 35, 55].map(|at_s| !without_spikes(Ancestry::default(), &curve).includes(None, at_s))
        };
        assert_eq!([1, 2].map(is_left_out), [[false; 3], [false, true, false]]);
    }

    #[test]
    fn a_low_is_lucky_only_if_the_loss_was_not_heading_there() {
        let steadied =
            |losses| Vec::from_iter(without_lucky_lows(readings(losses)).iter().map(|one| one.at_most));
        assert_eq!(steadied(&[1.0, 1.0, 0.5, 1.0]), [1.0; 4]);
        assert_eq!(steadied(&[6.0, 4.0, 2.0, 5.0]), [6.0, 4.0, 2.0, 5.0]);
    }
}
