//! What the checker found.

use serde::Serialize;

use crate::record::line::Join;

/// Violations are all counted, and this many of each promise are described.
const EXAMPLES_MAX: usize = 10;

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Tally {
    pub checked: u64,
    pub violations: u64,
    /// The earliest violations.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub examples: Vec<Violation>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Violation {
    pub t: f64,
    pub what: String,
}

impl Tally {
    pub(super) fn judge(&mut self, t: f64, subject: &str, broken: Option<String>) {
        self.checked += 1;
        if let Some(what) = broken {
            self.violations += 1;
            self.describe([Violation { t, what: format!("{subject}: {what}") }]);
        }
    }

    fn describe(&mut self, violations: impl IntoIterator<Item = Violation>) {
        self.examples.extend(violations);
        self.examples.sort_by(|a, b| a.t.total_cmp(&b.t).then_with(|| a.what.cmp(&b.what)));
        self.examples.truncate(EXAMPLES_MAX);
    }

    pub(super) fn add(&mut self, other: Self) {
        self.checked += other.checked;
        self.violations += other.violations;
        self.describe(other.examples);
    }

    /// Merges a tally of events that overlap with this one's, by keeping the larger counts.
    pub(super) fn widen(&mut self, other: Self) {
        self.checked = self.checked.max(other.checked);
        if other.violations > self.violations {
            (self.violations, self.examples) = (other.violations, other.examples);
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Promises {
    pub saved: Tally,
    pub versions: Tally,
    pub deadline: Tally,
    pub gradients: Tally,
    pub join: Tally,
    pub dead_records: Tally,
}

impl Promises {
    pub fn each(&self) -> [(&'static str, &Tally); 6] {
        [
            ("saved", &self.saved),
            ("versions", &self.versions),
            ("deadline", &self.deadline),
            ("gradients", &self.gradients),
            ("join", &self.join),
            ("dead_records", &self.dead_records),
        ]
    }

    pub fn violations(&self) -> u64 {
        self.each().iter().map(|(_, tally)| tally.violations).sum()
    }
}

/// How often the run met the cases that could break a promise. Gradients are counted on the recorded parts.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Exercised {
    pub resent_gradients: u64,
    pub refused_as_duplicate: u64,
    pub refused_as_stale: u64,
    pub joins_excused: u64,
    pub lookups_with_a_host_long_dead: u64,
}

/// A saved version that was lost with all its copies, or that the organiser gave up or rolled back. It breaks no
/// promise, but is always reported.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Loss {
    pub part: String,
    pub t: f64,
    pub lost: String,
    pub resumed: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Verdict {
    pub promises: Promises,
    pub exercised: Exercised,
    pub losses: Vec<Loss>,
    /// Those violations of `versions` in which a hostile owner's own version names two sets of weights.
    #[serde(skip)]
    pub forks_by_liars: u64,
    /// Of the late joins, those whose owner had its link or its processor slowed.
    #[serde(skip)]
    pub late_joins_to_slowed_owners: u64,
    #[serde(skip)]
    pub(super) missed_joins: Vec<Join>,
}

impl Verdict {
    pub(super) fn add(&mut self, other: Self) {
        let (promises, exercised) = (&mut self.promises, &mut self.exercised);
        promises.saved.add(other.promises.saved);
        promises.versions.add(other.promises.versions);
        promises.deadline.add(other.promises.deadline);
        promises.gradients.add(other.promises.gradients);
        promises.join.add(other.promises.join);
        promises.dead_records.add(other.promises.dead_records);
        exercised.resent_gradients += other.exercised.resent_gradients;
        exercised.refused_as_duplicate += other.exercised.refused_as_duplicate;
        exercised.refused_as_stale += other.exercised.refused_as_stale;
        exercised.joins_excused += other.exercised.joins_excused;
        exercised.lookups_with_a_host_long_dead += other.exercised.lookups_with_a_host_long_dead;
        self.forks_by_liars += other.forks_by_liars;
        self.late_joins_to_slowed_owners += other.late_joins_to_slowed_owners;
        self.losses.extend(other.losses);
        self.missed_joins.extend(other.missed_joins);
    }
}
