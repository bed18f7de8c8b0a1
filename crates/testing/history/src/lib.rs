//! Records what a swarm does, judges the five promises, scores the saved model and writes the report.
//!
//! A run's folder holds, in files that only ever grow:
//!
//! - `history/`: every line about the recorded parts, in the format that outside checkers rely on.
//! - `ledger/`: steps, owners and saves of all parts, meter samples, and what the lab measured.
//!
//! Nodes write through a [`NodeRecorder`], and the lab through a [`LabLog`]. A [`View`] follows a run in progress,
//! and [`conclude`] judges one that is over. Nothing in this crate ever tells a node anything.

mod check;
pub mod contract;
mod error;
mod faults;
mod record;
mod report;
mod scorer;
mod setup;
mod view;

pub use check::{Exercised, Loss, Promises, Tally, Verdict, Violation};
pub use error::RecordError;
pub use record::log::{FaultEvent, LabLog};
pub use record::note::{Exported, LivePoint, RecordedMember, RecordedRole, Usage};
pub use record::recorder::NodeRecorder;
pub use record::run_record::{Clock, RunRecord};
pub use report::{Figures, Report, Spread, conclude};
pub use scorer::{Gathered, Scorer};
pub use setup::{Setup, StandsFor};
pub use view::{Save, View};
