//! From a run's record to `report.json`, `report.html` and a summary for the terminal.

mod data;
mod figures;
mod incidents;
mod learning;
mod messages;
mod page;
mod plot;
mod recovery;
mod spread;
mod stalls;
mod summary;
mod suspects;
mod time;

use std::fs;
use std::path::{Path, PathBuf};

use serde::Serialize;

pub use figures::Figures;
pub use spread::Spread;

use crate::check::{self, Verdict};
use crate::record::store::{FileKind, RecordStore};
use crate::{RecordError, RunRecord, Setup};
use data::RunData;

/// The width of a point on the report's time line.
const BIN_S: usize = 10;

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// `None` for a folder that holds nothing but a history.
    #[serde(flatten)]
    pub figures: Option<Figures>,
    #[serde(flatten)]
    pub verdict: Verdict,
    #[serde(skip)]
    page: String,
}

/// Merges the slices in `dirs`, judges them, and writes the report into the first.
pub fn conclude(dirs: &[PathBuf]) -> Result<Report, RecordError> {
    for dir in dirs {
        if RecordStore::Folders(vec![dir.clone()]).record_files(FileKind::History)?.is_empty() {
            return Err(RecordError::NoHistory(dir.clone()));
        }
    }
    let first = dirs.first().ok_or_else(|| RecordError::NoHistory(PathBuf::new()))?;
    let report = Report::new(&RecordStore::Folders(dirs.to_vec()), Setup::read(first)?.as_ref())?;
    report.write(first)?;
    Ok(report)
}

impl Report {
    /// Judges the record as it stands.
    pub fn of(record: &RunRecord) -> Result<Self, RecordError> {
        Self::new(record.store(), Some(record.setup()))
    }

    fn new(store: &RecordStore, setup: Option<&Setup>) -> Result<Self, RecordError> {
        let verdict = check::judge(store)?;
        let data = setup.map(|setup| RunData::read(store, setup)).transpose()?;
        let figures = setup.zip(data.as_ref()).map(|(setup, data)| Figures::new(setup, data));
        let page = page::render(figures.as_ref().zip(data.as_ref()), &verdict);
        Ok(Self { figures, verdict, page })
    }

    pub fn write(&self, dir: &Path) -> Result<(), RecordError> {
        let (json, html) = (dir.join("report.json"), dir.join("report.html"));
        let write_json = || fs::write(&json, serde_json::to_string_pretty(self)? + "\n");
        write_json().map_err(RecordError::at(&json))?;
        if let Some(Figures { time, .. }) = &self.figures {
            for (path, table) in
                [(dir.join("time.txt"), time.to_string()), (dir.join("time.csv"), time.csv())]
            {
                fs::write(&path, table).map_err(RecordError::at(&path))?;
            }
        }
        fs::write(&html, &self.page).map_err(RecordError::at(&html))
    }

    /// 0 if every promise held, 1 if one broke or saving stalled, and 3 if the run is void.
    ///
    /// A lab that fell behind can make calls late, but it is no excuse for a wrong answer.
    pub fn exit_code(&self) -> u8 {
        let promises = &self.verdict.promises;
        let wrong_answers =
            promises.saved.violations + promises.versions.violations + promises.gradients.violations;
        let void = self.figures.as_ref().is_some_and(|figures| figures.void.is_some());
        let has_stalled = self.figures.as_ref().is_some_and(|figures| !figures.stalls.is_empty());
        if void && wrong_answers == 0 { 3 } else { (promises.violations() > 0 || has_stalled).into() }
    }
}
