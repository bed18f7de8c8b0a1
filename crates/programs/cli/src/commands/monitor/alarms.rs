//! Which troubles a run has. Each is told once when it begins, and once when it is over.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use hivemesh_custody::PartSurvey;
use hivemesh_ids::Version;
use hivemesh_node::{Guest, Progress};
use hivemesh_run::{OrderSet, Validation};
use serde::Serialize;

use super::Survey;
use crate::progress::loss_warning;
use crate::stall::{Stall, idle_warning};
use crate::waiting::Waiting;
use crate::words;

/// Some part of a run that trains is saved far more often than this.
const UNSAVED_MAX: Duration = Duration::from_secs(1800);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Watching,
    Diverged,
    Idle,
    NotSaving,
    PartsWait,
    Unreachable,
    Ended,
}

pub struct Alert {
    pub event: Event,
    pub is_over: bool,
    pub words: String,
}

impl Alert {
    pub fn print(&self) {
        match self.event {
            _ if self.is_over => println!("Note: {}", self.words),
            // These are printed with the curve.
            Event::Diverged | Event::Ended => {}
            _ => eprintln!("Warning: {}", self.words),
        }
    }
}

/// What one round of asking found.
#[derive(Clone, Default)]
pub struct Look {
    progress: Progress,
    is_paused: bool,
    /// `None` if a council didn't answer.
    parts: Option<Parts>,
}

#[derive(Clone, Default)]
struct Parts {
    /// False while the run gathers.
    have_begun: bool,
    saved: Vec<Version>,
    waiting: Vec<String>,
}

impl Look {
    pub fn at(guest: &Guest, progress: Option<Progress>, survey: Option<&Survey>) -> Option<Self> {
        let progress = progress?;
        let parts = survey.map(|Survey { parts: survey, waiting }| Parts {
            have_begun: survey
                .iter()
                .any(|PartSurvey { owner, saved, .. }| owner.is_some() || saved.is_some()),
            saved: survey.iter().flat_map(|part| &part.saved).map(|saved| saved.version).collect(),
            waiting: Waiting::list(&guest.run.model, waiting).into_iter().map(|one| one.part).collect(),
        });
        Some(Self { progress, is_paused: guest.orders(OrderSet::paused), parts })
    }
}

pub struct Alarms {
    validation: Validation,
    training: Stall,
    /// The last saves, and since when the run has trained with no change in them.
    saved: Vec<Version>,
    unsaved_since: Option<Instant>,
    raised: BTreeSet<Event>,
    /// Those that had changed at the last look too. One failed call is no trouble, and one answer no relief.
    changing: BTreeSet<Event>,
}

impl Alarms {
    pub fn new(validation: Validation) -> Self {
        let (training, saved, unsaved_since, raised, changing) = Default::default();
        Self { validation, training, saved, unsaved_since, raised, changing }
    }

    /// `look` is `None` if no member answered.
    pub fn review(&mut self, now: Instant, look: Option<Look>) -> Vec<Alert> {
        let silence = look.is_none().then(|| "no member answers the monitor, which goes on trying".into());
        let mut findings = vec![(Event::Unreachable, silence, "members answer the monitor again")];
        if let Some(Look { progress, is_paused, parts }) = look {
            let is_at_rest =
                is_paused || progress.has_stopped() || parts.as_ref().is_some_and(|parts| !parts.have_begun);
            let stalled = self.training.note(now, progress.tokens.unwrap_or(0), is_at_rest);
            let idle = idle_warning(stalled, self.validation);
            let unsaved = self.unsaved_warning(now, parts.as_ref(), !is_at_rest && idle.is_none());
            findings.extend([
                (
                    Event::Diverged,
                    progress.divergence.and(loss_warning(&progress)),
                    "the run is no longer stopped by its loss",
                ),
                (
                    Event::Ended,
                    progress.has_ended.then(|| "the run has reached its end".into()),
                    "the run goes on",
                ),
                (Event::Idle, idle, "the run is no longer idle"),
                (Event::NotSaving, unsaved, "the run can save again"),
            ]);
            findings.extend(
                parts.map(|parts| {
                    (Event::PartsWait, waiting_warning(&parts.waiting), "no part waits any more")
                }),
            );
        }
        findings
            .into_iter()
            .filter_map(|(event, trouble, relief)| self.note(event, trouble, relief))
            .collect()
    }

    fn note(&mut self, event: Event, trouble: Option<String>, relief: &str) -> Option<Alert> {
        let was_changing = self.changing.remove(&event);
        if trouble.is_some() == self.raised.contains(&event) {
            return None;
        }
        // The swarm has already taken its time over these two.
        if !was_changing && !matches!(event, Event::Diverged | Event::Ended) {
            self.changing.insert(event);
            return None;
        }
        self.raised = &self.raised ^ &BTreeSet::from([event]);
        Some(Alert { event, is_over: trouble.is_none(), words: trouble.unwrap_or(relief.into()) })
    }

    fn unsaved_warning(&mut self, now: Instant, parts: Option<&Parts>, is_training: bool) -> Option<String> {
        let Some(parts) = parts else {
            return Some("a council does not answer, so its parts are not being saved; its members' `hivemesh status` says whom it needs".into());
        };
        let has_saved = std::mem::replace(&mut self.saved, parts.saved.clone()) != parts.saved;
        let overdue =
            self.unsaved_since.map(|since| now - since).filter(|&time| time >= UNSAVED_MAX && !has_saved);
        if overdue.is_none() {
            self.unsaved_since = (is_training && !has_saved).then(|| self.unsaved_since.unwrap_or(now));
        }
        Some(format!(
            "nothing that the run has learned has been saved for {}; saving takes three members with room on their disks",
            words::duration(overdue?.as_secs())
        ))
    }
}

fn waiting_warning(parts: &[String]) -> Option<String> {
    (!parts.is_empty()).then(|| {
        format!(
            "waiting for a holder to return: {}; `hivemesh order give-up` lists the holders",
            words::list(parts)
        )
    })
}

#[cfg(test)]
mod tests {
    use hivemesh_node::{Point, Rise};

    use super::*;

    /// The alerts of a healthy run that is looked at every two minutes, and is as `fault` makes it from minute 10 to 60.
    fn alerts(fault: impl Fn(Look, u64) -> Option<Look>) -> Vec<(u64, Event, bool)> {
        let (mut alarms, began) = (Alarms::new(Validation::default()), Instant::now());
        let review = |minute| {
            let look = if (10..60).contains(&minute) {
                fault(healthy(minute), minute)
            } else {
                Some(healthy(minute))
            };
            let news = alarms.review(began + Duration::from_secs(60 * minute), look);
            news.into_iter().map(move |alert| (minute, alert.event, alert.is_over))
        };
        (0..120).step_by(2).flat_map(review).collect()
    }

    fn healthy(minute: u64) -> Look {
        let saved = vec![Version { step: minute, ..Version::default() }];
        let parts = Some(Parts { have_begun: true, saved, waiting: Vec::new() });
        Look { progress: Progress { tokens: Some(minute), ..Progress::default() }, is_paused: false, parts }
    }

    #[test]
    fn each_trouble_is_told_once_and_so_is_its_end() {
        let told = |event, from, until| [(from, event, false), (until, event, true)];
        assert_eq!(alerts(|_, _| None), told(Event::Unreachable, 12, 62));
        assert_eq!(alerts(|_, _| Some(healthy(8))), told(Event::Idle, 20, 62));
        assert_eq!(alerts(|look, _| Some(Look { parts: None, ..look })), told(Event::NotSaving, 12, 62));
        assert_eq!(
            alerts(|look, _| Some(Look { parts: healthy(8).parts, ..look })),
            told(Event::NotSaving, 42, 62)
        );
        let wait = |mut look: Look, _| {
            look.parts.as_mut()?.waiting.push("0.1".into());
            Some(look)
        };
        assert_eq!(alerts(wait), told(Event::PartsWait, 12, 62));
        let point = Point {
            unix_s: 0,
            tokens: 0,
            bits_per_token: Some(9.0),
            bits_per_byte: Some(9.0),
            scorers: 3,
            rollback: None,
        };
        let mut diverged = healthy(8);
        diverged.progress.divergence = Some(Rise { best: point, latest: point });
        assert_eq!(alerts(|_, _| Some(diverged.clone())), told(Event::Diverged, 10, 60));
    }

    #[test]
    fn a_pause_a_gathering_and_a_lost_call_are_no_trouble() {
        assert_eq!(alerts(|_, _| Some(Look { is_paused: true, ..healthy(8) })), []);
        assert_eq!(alerts(|_, _| Some(Look { parts: Some(Parts::default()), ..Look::default() })), []);
        assert_eq!(alerts(|look, minute| (minute % 4 == 0).then_some(look)), []);
    }
}
