//! Watches every node's events, and fails the test the moment that one breaks a promise.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hivemesh_ids::{Fingerprint, PartId, PeerId, Version};
use hivemesh_world::history::{Event, Recorder};
use parking_lot::Mutex;

pub type Histories = Arc<Mutex<BTreeMap<PartId, PartHistory>>>;

#[derive(Clone, Debug, Default)]
pub struct PartHistory {
    weights: BTreeMap<Version, Fingerprint>,
    stored: BTreeSet<(Version, PeerId)>,
    /// For each epoch: its first version, and the one that it was restored from.
    pub epochs: BTreeMap<Version, Option<Version>>,
    /// In order.
    pub owners: Vec<PeerId>,
    pub saves: BTreeSet<Version>,
    pub saved: Option<Version>,
    /// What was saved when each heir last said that it had loaded the part.
    saved_when_loaded: BTreeMap<PeerId, Option<Version>>,
    pub holders: Vec<PeerId>,
    /// Each loss that was reported, and what the part went on from.
    pub lost: BTreeMap<Version, Option<Version>>,
    /// The version that the organiser has ordered it back to, until that has been saved anew.
    pub ordered_back_to: Option<Version>,
    pub is_going_back: bool,
    /// How many rollbacks have led to a save.
    pub rollbacks: usize,
    /// Two councils of one generation are at work, so only the uniqueness of versions and the copies are checked.
    pub is_split: bool,
}

pub struct EventChecker(pub Histories, pub PeerId);

impl PartHistory {
    pub fn descends(&self, mut version: Option<Version>, ancestor: Version) -> bool {
        while let Some(later) = version.filter(|later| !later.same_epoch(ancestor)) {
            version =
                self.epochs.iter().find(|(first, _)| first.same_epoch(later)).and_then(|(_, &parent)| parent);
        }
        version >= Some(ancestor)
    }

    /// Whether every save is part of the newest, or is covered by a loss that was reported. Only the stories of
    /// recovery need this, since only a generation that was cut off can save without the next one knowing.
    pub fn accounts_for_every_save(&self) -> bool {
        let is_reported_lost = |save| self.lost.keys().any(|&lost| self.descends(Some(lost), save));
        self.saves.iter().all(|&save| self.descends(self.saved, save) || is_reported_lost(save))
    }

    pub fn has_unsaved_copy(&self, holder: PeerId) -> bool {
        self.stored.iter().any(|&(version, peer)| peer == holder && Some(version) > self.saved)
    }

    /// What the latest epoch began from.
    pub fn restored(&self) -> Option<Version> {
        *self.epochs.last_key_value()?.1
    }

    /// How many steps were made and then lost.
    pub fn steps_dropped(&self) -> usize {
        let newest = self.weights.keys().last().copied();
        let made = self.weights.keys().filter(|version| !self.epochs.contains_key(version));
        made.filter(|&&version| !self.descends(newest, version)).count()
    }

    fn name(&mut self, version: Version, weights: Fingerprint) {
        assert_eq!(
            *self.weights.entry(version).or_insert(weights),
            weights,
            "{version} names two sets of weights"
        );
    }
}

impl Recorder for EventChecker {
    fn record(&self, event: Event<'_>) {
        let parts = &mut *self.0.lock();
        match event {
            Event::Step { part, version, weights, .. } => {
                parts.entry(part).or_default().name(version, weights)
            }
            Event::Loaded { part } => {
                let history = parts.entry(part).or_default();
                history.saved_when_loaded.insert(self.1, history.saved);
            }
            Event::Own { part, parent, version, weights } => {
                let history = parts.entry(part).or_default();
                assert!(
                    !history.epochs.keys().any(|first| first.same_epoch(version)),
                    "{part:?} began {version} twice"
                );
                assert!(parent < Some(version), "{part:?} went back from {parent:?} to {version}");
                let rival =
                    history.saved_when_loaded[&self.1].filter(|saved| saved.generation == version.generation);
                assert!(
                    history.is_split || rival < Some(version),
                    "{part:?} began {version} after {rival:?} was saved"
                );
                if parent.is_some() && parent == history.ordered_back_to {
                    (history.saved, history.is_going_back) = (None, true);
                }
                if let Some(saved) = history.saved.filter(|&saved| saved < version) {
                    let excused = history.is_split || saved.generation < version.generation;
                    assert!(
                        excused || history.descends(parent, saved),
                        "{part:?} began from {parent:?}, but {saved} was saved"
                    );
                }
                parent.into_iter().chain([version]).for_each(|version| history.name(version, weights));
                history.epochs.insert(version, parent);
                history.owners.push(self.1);
            }
            Event::Stored { part, version, weights } => {
                let history = parts.entry(part).or_default();
                history.name(version, weights);
                history.stored.insert((version, self.1));
            }
            Event::Saved { part, version, weights, holders } => {
                let history = parts.entry(part).or_default();
                history.name(version, weights);
                let synced: BTreeSet<_> =
                    holders.iter().filter(|&&peer| history.stored.contains(&(version, peer))).collect();
                assert!(
                    synced.len() >= 3 && synced.len() == holders.len(),
                    "{part:?} {version} lacks copies"
                );
                history.saves.insert(version);
                if history.is_going_back && history.restored() == history.ordered_back_to {
                    (history.ordered_back_to, history.is_going_back) = (None, false);
                    history.rollbacks += 1;
                }
                let rival = history.saved.filter(|saved| saved.generation == version.generation);
                let (older, newer) = (rival.min(Some(version)), history.saved.max(Some(version)));
                let lost = history.lost.contains_key(&version);
                let is_excused = lost || history.is_split;
                assert!(
                    is_excused || older.is_none_or(|older| history.descends(newer, older)),
                    "{part:?}: {newer:?} forks {older:?}"
                );
                let mut later = history
                    .epochs
                    .keys()
                    .filter(|&&first| first > version && first.generation == version.generation);
                assert!(
                    is_excused || later.all(|&first| history.descends(Some(first), version)),
                    "{part:?}: a deposed owner saved"
                );
                if Some(version) == newer && !lost {
                    (history.saved, history.holders) = (newer, holders.to_vec());
                }
            }
            Event::Lost { part, lost, resumed } => {
                let history = parts.entry(part).or_default();
                history.lost.insert(lost, resumed);
                history.saved.take_if(|saved| *saved == lost);
            }
            _ => {}
        }
    }
}
