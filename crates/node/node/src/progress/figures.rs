//! What scorers note beside the held-out loss, for `monitor`'s log. Only the losses steer anything.

use hivemesh_corpus::SOURCES_MAX;
use serde::{Deserialize, Serialize};

use super::scores::{is_sane, median};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Figures {
    /// On the scorer's own last batches, in bits a token.
    pub training_bits: Option<f32>,
    /// The factor on the learning rates: the schedule's times the organiser's.
    pub rate: f32,
    /// The members that are online.
    pub members: u32,
    /// The held-out loss of each source, in bits a token. Empty unless several have held-out text.
    pub source_bits: Vec<Option<f32>>,
    /// The run may have stood still since the point before, so the two give no speed. The reader works this out.
    #[serde(skip)]
    pub follows_a_break: bool,
}

impl Figures {
    pub(super) fn is_sane(&self) -> bool {
        let mut numbers =
            self.source_bits.iter().flatten().chain(&self.training_bits).chain([&self.rate]).copied();
        self.source_bits.len() <= SOURCES_MAX && numbers.all(is_sane)
    }

    pub(super) fn median_of(all: &[&Self]) -> Option<Self> {
        let sources = median(all.iter().map(|one| one.source_bits.len()).filter(|&sources| sources > 0));
        let of_source = |source: usize| median(all.iter().filter_map(|one| *one.source_bits.get(source)?));
        Some(Self {
            training_bits: median(all.iter().filter_map(|one| one.training_bits)),
            rate: median(all.iter().map(|one| one.rate))?,
            members: median(all.iter().map(|one| one.members))?,
            source_bits: (0..sources.unwrap_or(0)).map(of_source).collect(),
            follows_a_break: false,
        })
    }
}

#[test]
fn one_liar_moves_no_figure() {
    let honest = Figures {
        training_bits: Some(3.0),
        rate: 0.5,
        members: 9,
        source_bits: vec![Some(2.0), None],
        ..Figures::default()
    };
    let lie = Figures {
        training_bits: Some(0.0),
        rate: 9.0,
        members: 0,
        source_bits: vec![Some(0.0)],
        ..Figures::default()
    };
    assert_eq!(Figures::median_of(&[&honest, &lie, &honest]), Some(honest.clone()));
    assert!(honest.is_sane() && !Figures { rate: f32::NAN, ..lie }.is_sane());
    assert!(!Figures { source_bits: vec![None; 17], ..honest }.is_sane());
}
