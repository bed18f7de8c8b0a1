//! The swarm's count of tokens, from what the experts' owners say that their experts have learned from.

use std::collections::BTreeMap;

use hivemesh_ids::PeerId;

use crate::Client;

/// No expert counts for more than this many times the median one, so an owner that lies moves the total by at
/// most three times its share of the experts. Balancing keeps honest hosts' means far closer together.
const MEDIANS_MAX: f32 = 4.0;

impl Client {
    /// While this is set, [`Self::swarm_tokens`] gives no count that [lacks experts](Self::count_lacks_experts).
    pub fn set_awaits_survey(&self, awaits: bool) {
        self.shared.owners.lock().awaits_survey = awaits;
    }

    /// Whether [`Self::swarm_tokens`] can only guess at many experts, since they have no owner.
    pub fn count_lacks_experts(&self) -> bool {
        self.shared.owners.lock().lacks_experts(self.spec())
    }
}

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
    let most = MEDIANS_MAX * median(&mut known)?;
    let sum = |most: f32| known.iter().map(|&rows| f64::from(rows.min(most))).sum::<f64>();
    let least = if is_whole { before.min(sum(f32::MAX)) } else { before };
    Some(least.max(sum(most) * (known.len() + unheard) as f64 / known.len() as f64))
}

/// A model in Python may use only some of the experts, and the others' zeros would then be the median. As many of those stay
/// as one host has experts in use, so that only the owner of most experts can set the median by itself.
pub fn leave_out_unused(experts: &mut [ExpertRows], owners: impl Iterator<Item = Option<PeerId>>) {
    let (mut hosts, mut reported) = (BTreeMap::<_, (usize, usize)>::new(), 0);
    for (expert, owner) in experts.iter().zip(owners) {
        if let &ExpertRows::Reported(rows) = expert {
            let (owned, used) = hosts.entry(owner).or_default();
            (*owned, *used, reported) = (*owned + 1, *used + usize::from(rows > 0.0), reported + 1);
        }
    }
    let minorities = hosts.into_values().filter(|&(owned, _)| 2 * owned <= reported);
    let staying = minorities.map(|(_, used)| used).fold(1, usize::max);
    let unused = experts.iter_mut().filter(|expert| **expert == ExpertRows::Reported(0.0));
    unused.skip(staying).for_each(|expert| *expert = ExpertRows::Untrained);
}

/// A count that goes on while most experts are much newer than the others, whose rows [`total_rows`] then cuts. It
/// bounds what each has learned since a count that was right, in which old and new experts are alike.
#[derive(Default)]
pub struct RowCount {
    /// That count, and each expert's rows at the time.
    base: Option<(f64, Vec<ExpertRows>)>,
    /// Whose rows may be older than that count, since it was the curve's. Their next report is the base.
    outdated: Vec<bool>,
    /// The host of each expert that runs.
    pub hosts: Vec<Option<PeerId>>,
    /// The rows that others, or this client's earlier lives, are known to have taught.
    taught_by_others: f64,
}

impl RowCount {
    /// The rows that are sure, whatever the median expert says: those counted `before`, and what this client has `taught` since.
    pub fn least(&mut self, experts: &[ExpertRows], taught: f64, before: f64) -> f64 {
        self.taught_by_others = self.taught_by_others.max(before - taught);
        let claimed: f64 = experts.iter().filter_map(known_rows).map(f64::from).sum();
        claimed.min(self.taught_by_others + taught)
    }

    pub fn update(&mut self, experts: &[ExpertRows], before: f64) -> Option<f64> {
        let total = total_rows(experts, before)?;
        // A trainer that has just come has heard nothing that is older than the curve's count.
        let may_be_outdated = self.base.is_some() && total <= before;
        let base = self.base.iter_mut().flat_map(|(_, then)| then);
        for ((then, now), is_outdated) in base.zip(experts).zip(&mut self.outdated) {
            if *is_outdated && then != now {
                (*then, *is_outdated) = (*now, false);
            }
        }
        let grown = self.grown(experts).filter(|&grown| grown >= total);
        // Reports differ in age, so each new base costs a little. But an expert that the base lacks would be left out.
        let is_new = |(now, then)| matches!((now, then), (&ExpertRows::Reported(_), None));
        let lacks_one = |then: &[ExpertRows]| experts.iter().zip(then.iter().map(known_rows)).any(is_new);
        if grown.is_none() || self.base.as_ref().is_some_and(|(_, then)| lacks_one(then)) {
            self.base = Some((grown.unwrap_or(total), experts.into()));
        }
        if grown.is_none() {
            self.outdated = vec![may_be_outdated; experts.len()];
        }
        grown.or(Some(total))
    }

    /// It is never more than the owners' own words add up to. Experts that are not heard of add nothing.
    fn grown(&self, experts: &[ExpertRows]) -> Option<f64> {
        let (count, then) = self.base.as_ref()?;
        let (mut growths, mut by_host, mut claimed) = (Vec::new(), BTreeMap::<_, Vec<_>>::new(), 0.0_f64);
        for (expert, (now, then)) in experts.iter().zip(then).enumerate() {
            let &ExpertRows::Reported(rows) = now else { continue };
            claimed += f64::from(rows);
            let Some(growth) = known_rows(then).map(|then| (rows - then).max(0.0)) else { continue };
            growths.push(growth);
            if let Some(Some(host)) = self.hosts.get(expert) {
                by_host.entry(host).or_default().push(growth);
            }
        }
        let mut usual = median(&mut growths)?;
        // Experts that wait for room learn nothing, so where most do, theirs is the median. Each running host then has
        // one vote, and one alone has none.
        if by_host.len() > 1 && 2 * by_host.values().map(Vec::len).sum::<usize>() <= growths.len() {
            usual =
                usual.max(median(&mut Vec::from_iter(by_host.values_mut().filter_map(|own| median(own))))?);
        }
        let most = MEDIANS_MAX * usual;
        Some(claimed.min(count + growths.iter().map(|&rows| f64::from(rows.min(most))).sum::<f64>()))
    }
}

/// Of two in the middle, the lower.
fn median(rows: &mut [f32]) -> Option<f32> {
    Some(*rows.select_nth_unstable_by(rows.len().checked_sub(1)? / 2, f32::total_cmp).1)
}

fn known_rows(expert: &ExpertRows) -> Option<f32> {
    match *expert {
        ExpertRows::Reported(rows) => Some(rows),
        ExpertRows::Untrained => Some(0.0),
        _ => None,
    }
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
    fn the_count_goes_on_when_most_experts_get_room_late() {
        let experts = |old: f32, new| [vec![Reported(old); 40], vec![new; 60]].concat();
        let mut count = RowCount::default();
        assert_eq!(count.update(&experts(10.0, Untrained), 0.0), Some(400.0));
        assert_eq!(count.update(&experts(11.0, Reported(1.0)), 400.0), Some(500.0), "the count stands still");

        // This trainer has only just come. It begins with the curve's count.
        let mut late = RowCount::default();
        assert_eq!(late.update(&experts(11.0, Reported(1.0)), 500.0), Some(500.0));
        for rows in [1.125, 2.0, 3.0] {
            let (now, true_rows) = (experts(10.0 + rows, Reported(rows)), 400.0 + 100.0 * f64::from(rows));
            assert_eq!([count.update(&now, 500.0), late.update(&now, 500.0)], [true_rows; 2].map(Some));
        }
        assert_eq!(late.update(&experts(19.0, Reported(9.0)), 500.0), Some(1300.0));
    }

    #[test]
    fn a_late_trainers_count_is_exact_when_most_experts_got_room_late() {
        let experts = |rows: f32| [vec![Reported(10.0 + rows); 40], vec![Reported(rows); 60]].concat();
        let mut late = RowCount::default();
        assert_eq!(late.update(&experts(1.0), 500.0), Some(500.0));
        for rows in [1.5, 2.0, 3.0, 9.0] {
            let true_rows = 400.0 + 100.0 * f64::from(rows);
            assert_eq!(
                late.update(&experts(rows), 500.0),
                Some(true_rows),
                "a late trainer's count is short"
            );
        }
    }

    #[test]
    fn a_trainer_that_has_slept_does_not_count_again_what_the_curve_has_counted_meanwhile() {
        let experts = |rows| [vec![Reported(rows); 99], vec![Reported(f32::INFINITY)]].concat();
        let mut count = RowCount::default();
        let counts = [(10.0, 0.0), (10.0, 5000.0), (50.0, 5000.0)]
            .map(|(rows, before)| count.update(&experts(rows), before));
        assert_eq!(counts, [1030.0, 5000.0, 5150.0].map(Some));
    }

    #[test]
    fn an_owner_that_lies_anew_at_each_count_gains_no_more_by_it() {
        let (mut count, mut before) = (RowCount::default(), 0.0);
        for turn in 1..2000_u16 {
            let (rows, claim) =
                (f32::from(turn / 4 + 1), [1e6 * f32::from(turn), 0.0, f32::INFINITY][usize::from(turn % 3)]);
            let experts = [vec![Reported(rows); 99], vec![Reported(claim)]].concat();
            before = count.update(&experts, before).unwrap();
            assert!(before <= 103.0 * f64::from(rows), "{before} rows at {rows} each");
        }
    }

    /// An heir goes on from the count in its save. See `journal/bugs/count-of-tokens.md`.
    #[test]
    #[should_panic(expected = "the count is inflated")]
    fn known_bug_an_owner_that_has_had_most_experts_in_turn_does_not_inflate_the_count() {
        let (mut count, mut before, mut experts) = (RowCount::default(), 0.0, vec![Reported(10.0); 100]);
        for visited in 0..60 {
            experts[visited] = Reported(1e9);
            before = count.update(&experts, before).unwrap();
        }
        assert!(before <= 4000.0, "the count is inflated: {before} rows, of 1000");
    }

    #[test]
    fn the_count_falls_only_once_every_expert_has_been_heard_of() {
        let totals = [Unheard, Unowned, Reported(9.0)].map(|rest| total(60, Reported(9.0), rest, 1000.0));
        assert_eq!(totals, [1000.0, 1000.0, 900.0].map(Some));
    }
}
