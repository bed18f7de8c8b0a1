//! The swarm's count of tokens, from what the experts' owners say that their experts have learned from.

/// No expert counts for more than this many times the median one, so an owner that lies moves the total by at
/// most three times its share of the experts. Balancing keeps honest hosts' means far closer together.
const MEDIANS_MAX: f32 = 4.0;

/// What is known of the rows that one expert has learned from.
#[derive(Clone, Copy, PartialEq)]
pub enum ExpertRows {
    Reported(f32),
    /// Its council says that it has had none.
    Untrained,
    /// It has an owner or a save, and counts as the others do on average.
    Unheard,
    /// Nobody claims it, and its council has not been asked. It may be either of those.
    Unowned,
}

/// The winsorised sum of all the experts' rows. `None` until most of those that may have any have been heard of.
///
/// That is a guess while some are unheard, and too low while most experts are much newer than the others. So it falls
/// below the rows that were counted `before` only if all the owners' own words add up to less.
pub fn total_rows(experts: &[ExpertRows], before: f64) -> Option<f64> {
    let (mut known, mut unheard, mut is_whole) = (Vec::new(), 0, true);
    for &expert in experts {
        match expert {
            ExpertRows::Reported(rows) => known.push(rows),
            ExpertRows::Untrained => {}
            // A guess that is too high could end the run, and `before` makes up for one that is too low.
            ExpertRows::Unowned if before > 0.0 => is_whole = false,
            ExpertRows::Unowned | ExpertRows::Unheard => (unheard, is_whole) = (unheard + 1, false),
        }
    }
    if known.len() <= unheard {
        return None;
    }
    let middle = (known.len() - 1) / 2;
    let most = MEDIANS_MAX * *known.select_nth_unstable_by(middle, f32::total_cmp).1;
    let sum = |most: f32| known.iter().map(|&rows| f64::from(rows.min(most))).sum::<f64>();
    let least = if is_whole { before.min(sum(f32::MAX)) } else { before };
    Some(least.max(sum(most) * (known.len() + unheard) as f64 / known.len() as f64))
}

#[cfg(test)]
mod tests {
    use super::ExpertRows::*;
    use super::*;

    /// Of 100 experts, the first so many are of one kind and the rest of another.
    fn total(count: usize, first: ExpertRows, rest: ExpertRows, before: f64) -> Option<f64> {
        total_rows(&[vec![first; count], vec![rest; 100 - count]].concat(), before)
    }

    #[test]
    fn an_owner_of_a_hundredth_of_the_experts_moves_the_total_by_three_hundredths_at_most() {
        for before in [0.0, 900.0] {
            let with_claim = |claim| total(99, Reported(10.0), Reported(claim), before);
            assert_eq!([0.0, 10.0, f32::INFINITY].map(with_claim), [990.0, 1000.0, 1030.0].map(Some));
        }
        assert_eq!([50, 51].map(|known| total(known, Reported(10.0), Unheard, 0.0)), [None, Some(1000.0)]);
    }

    #[test]
    fn experts_that_wait_for_room_count_for_nothing_and_take_nothing_off_when_they_get_it() {
        for rest in [Untrained, Unowned] {
            assert_eq!(
                [40, 70].map(|known| total(known, Reported(10.0), rest, 300.0)),
                [400.0, 700.0].map(Some)
            );
        }
        let later = |rows: f32| total(40, Reported(10.0 + rows), Reported(rows), 400.0);
        assert_eq!([0.0, 5.0].map(later), [400.0, 900.0].map(Some));
    }

    #[test]
    #[should_panic(expected = "the count stands still")]
    fn known_bug_the_count_goes_on_when_most_experts_get_room_late() {
        assert_eq!(total(40, Reported(11.0), Reported(1.0), 400.0), Some(500.0), "the count stands still");
    }

    #[test]
    fn the_count_falls_only_once_every_expert_has_been_heard_of() {
        let totals = [Unheard, Unowned, Reported(9.0)].map(|rest| total(60, Reported(9.0), rest, 1000.0));
        assert_eq!(totals, [1000.0, 1000.0, 900.0].map(Some));
    }
}
