//! What this node has given and used over all its lives, and its loss curve.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_node::CURVE_POINTS_MAX;
use hivemesh_node::{LossPoint, Profile};
use hivemesh_world::Readings;
use hivemesh_world::format::Format;
use serde::{Deserialize, Serialize};
use time::OffsetDateTime;

use super::date::DateCheck;
use super::traffic::{Calendar, Traffic};
use crate::files;

/// A crash forgets at most this much of the node's credit.
const USAGE_SAVE_EVERY: Duration = Duration::from_secs(10);
/// A crash forgets at most this much of its traffic, however soon after the start it comes.
const UNSAVED_BYTES_MAX: u64 = 1_000_000;
/// A disk that has taken no count for this long is as good as one that refuses it.
const UNWRITTEN_FOR_MAX: Duration = Duration::from_secs(60);
/// Rates are means over this long, which covers a few steps on home links.
const RATE_WINDOW: Duration = Duration::from_secs(30);
/// The least time between two points of the loss curve.
const CURVE_STEP_S_MIN: f64 = 4.0;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct UsageTotals {
    /// Tokens trained on here.
    pub tokens: u64,
    /// Tokens that others sent through this node's experts, and that were learned from.
    pub answers: u64,
    pub online_s: f64,
    /// Sent and received since the last billing day.
    pub month_bytes: u64,
    pub tokens_per_s: f64,
    pub answers_per_s: f64,
    pub bytes_per_s: f64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
struct UsageFile {
    totals: UsageTotals,
    traffic: Traffic,
    /// What the node will have moved by the next save, at most. It is counted if the node crashes.
    bytes_expected: u64,
    /// This month's traffic is more than `totals` says, and the volunteer has not set a limit since.
    is_count_lost: bool,
    /// Only this machine's calendar says in which period the count was lost.
    is_loss_undated: bool,
    /// How far this machine's calendar was ahead of the swarm's, when they were last compared.
    clock_ahead_s: i64,
    /// The true date is no earlier than this: the swarm's last word, and the time for which the program has run since.
    sure_date_s: Option<i64>,
    /// What has been added to the present period while the date was in doubt. It may belong to the next.
    undated_bytes: u64,
    /// Unix time, and bits per token.
    curve: Vec<(f64, f32)>,
}

impl files::Json for UsageFile {
    /// Version 3 lacks only the sure date and the undated bytes, version 2 also the clock's error, and version 1
    /// also the periods that were left.
    const FORMAT: Format<Self> =
        Format::new("ledger", 4).reading_older(|_, file| serde_json::from_slice(file).ok());
}

/// The ledger as it is to be written.
pub struct Ledger {
    path: PathBuf,
    file: UsageFile,
}

impl Ledger {
    /// A full disk has room for the count where the last one lies, if the curve is left out. Should a power cut tear
    /// that write, the count is lost, and a node with a cap rests.
    pub fn write(&self) -> anyhow::Result<()> {
        files::write_json(&self.path, &self.file).or_else(|error| {
            let count = files::encode_json(&UsageFile { curve: Vec::new(), ..self.file })?;
            files::overwrite_json(&self.path, &count).or(Err(error))
        })
    }
}

/// For a folder that goes to another run. The month's traffic is the connection's, and stays.
pub fn forget_work(path: &Path) {
    if let Ok(Some(file)) = files::read_json::<UsageFile>(path) {
        let totals = UsageTotals { month_bytes: file.totals.month_bytes, ..UsageTotals::default() };
        let _or_its_totals_go_on = files::write_json(path, &UsageFile { totals, curve: Vec::new(), ..file });
    }
}

pub struct UsageTracker {
    path: PathBuf,
    file: UsageFile,
    recent: VecDeque<(Instant, UsageTotals)>,
    saved_at: Instant,
    /// The count that a crash would leave.
    saved_bytes: u64,
    /// Whether anything has been counted since the last save.
    has_news: bool,
    /// The last save until it is on the disk, and since when the disk has been behind.
    unwritten: Option<(Arc<Ledger>, Instant)>,
    trouble: Option<String>,
    date: DateCheck,
    /// Until when running time has been added to the sure date.
    sure_at: Option<Instant>,
    calendar: Calendar,
}

fn unix_s(wall: OffsetDateTime) -> f64 {
    (wall - OffsetDateTime::UNIX_EPOCH).as_seconds_f64()
}

impl UsageTracker {
    /// A file that can't be read is set aside, and what it said of this month's traffic is unknown.
    pub fn open(path: PathBuf, calendar: Calendar) -> Self {
        let mut file = files::read_json(&path).map(Option::unwrap_or_default).unwrap_or_else(|_| {
            // The file is copied and not moved, so that the damage is found again after a crash before the next save.
            let _ = std::fs::copy(&path, path.with_extension("json.unreadable"));
            let mut traffic = Traffic::default();
            traffic.count(OffsetDateTime::now_utc(), calendar, 0);
            UsageFile { traffic, is_count_lost: true, is_loss_undated: true, ..UsageFile::default() }
        });
        file.traffic.bytes += std::mem::take(&mut file.bytes_expected);
        Self {
            path,
            saved_bytes: file.traffic.bytes,
            file,
            recent: VecDeque::new(),
            saved_at: Instant::now(),
            has_news: false,
            unwritten: None,
            trouble: None,
            date: DateCheck::default(),
            sure_at: None,
            calendar,
        }
    }

    /// Call it before each [`record`](Self::record), so that a leap of the calendar is noticed before it is believed.
    pub fn watch_clock(&mut self, now: Instant, wall: OffsetDateTime, has_cap: bool) {
        self.date.watch(now, wall, has_cap);
        let then = self.sure_at.get_or_insert(now);
        let run_s = (now - *then).as_secs();
        *then += Duration::from_secs(run_s);
        // A ledger that has just been begun, or guards no cap, has only the calendar to go by.
        let known_s = self.file.sure_date_s.or(self.file.traffic.day_began_s()).filter(|_| has_cap);
        let sure_s = known_s.map(|known_s| known_s.saturating_add_unsigned(run_s));
        self.file.sure_date_s = sure_s.or(Some(self.corrected(wall).unix_timestamp()));
    }

    pub fn wants_date(&self) -> bool {
        self.date.is_wanted()
    }

    /// Whether the calendar has leapt out of the ledger's day, and the swarm has yet to be asked about that, or to confirm
    /// a new month.
    pub fn awaits_date(&self, wall: OffsetDateTime) -> bool {
        (self.date.is_unasked() && self.file.traffic.is_on_another_day(self.corrected(wall)))
            || self.doubts_new_month(wall)
    }

    /// Whether only this machine's calendar says that the count may begin again.
    pub fn doubts_new_month(&self, wall: OffsetDateTime) -> bool {
        let UsageFile { traffic, sure_date_s, .. } = self.file;
        self.date.is_wanted()
            && sure_date_s < Some(traffic.period_ends_s())
            && traffic.would_fall(self.corrected(wall), self.calendar)
    }

    /// Whether a node that rests for its cap is to visit the swarm.
    pub fn is_visit_due(&self, now: Instant, wall: OffsetDateTime) -> bool {
        self.awaits_date(wall) && self.date.may_ask_again(now)
    }

    /// `swarm_s` is the swarm's date in Unix seconds, or `None` if too few members answered.
    pub fn note_date(&mut self, now: Instant, wall: OffsetDateTime, swarm_s: Option<u64>) {
        let swarm =
            swarm_s.and_then(|date_s| OffsetDateTime::from_unix_timestamp(date_s.try_into().ok()?).ok());
        match swarm {
            Some(swarm) => {
                // The power cut that spoiled the ledger may have reset the calendar too.
                if std::mem::take(&mut self.file.is_loss_undated) && self.file.is_count_lost {
                    self.file.traffic.count(swarm, self.calendar, 0);
                }
                self.file.clock_ahead_s = (wall - swarm).whole_seconds();
                (self.file.sure_date_s, self.sure_at) = (Some(swarm.unix_timestamp()), Some(now));
            }
            None if self.seems_set_right(wall) => self.file.clock_ahead_s = 0,
            None => {}
        }
        if swarm.is_some() || self.date.is_unasked() {
            self.save_expecting(USAGE_SAVE_EVERY);
        }
        self.date.note_asked(now, wall, swarm.is_some());
    }

    /// The calendar may have been set since its error was measured. Of its date with and without that error, we take the
    /// earlier, unless that is before the ledger's day.
    fn seems_set_right(&self, wall: OffsetDateTime) -> bool {
        let (traffic, corrected) = (&self.file.traffic, self.corrected(wall));
        !traffic.is_before_today(wall) && (wall < corrected || traffic.is_before_today(corrected))
    }

    fn corrected(&self, wall: OffsetDateTime) -> OffsetDateTime {
        wall.saturating_sub(time::Duration::seconds(self.file.clock_ahead_s))
    }

    pub fn until_next_share_s(&self, wall: OffsetDateTime, cap_bytes: Option<u64>) -> u64 {
        self.file.traffic.until_next_share_s(self.corrected(wall), cap_bytes)
    }

    /// `change` is what the node's meter counted in the `online` time since the last entry.
    pub fn record(
        &mut self,
        (wall, calendar): (OffsetDateTime, Calendar),
        online: Duration,
        change: &Readings,
        bytes: u64,
    ) {
        let (date, is_in_doubt) = (self.corrected(wall), self.awaits_date(wall));
        if self.doubts_new_month(wall) && !self.date.is_unasked() {
            // The calendar may begin any day but a new month's, so what is left of the old cap is given out.
            let last_second =
                OffsetDateTime::UNIX_EPOCH + time::Duration::seconds(self.file.traffic.period_ends_s() - 1);
            self.file.traffic.count(last_second, calendar, 0);
        }
        let UsageFile { totals, traffic, is_count_lost, undated_bytes, .. } = &mut self.file;
        self.has_news |= bytes > 0 || !online.is_zero();
        if is_in_doubt {
            traffic.bytes += bytes;
            *undated_bytes += bytes;
        } else {
            traffic.bytes = traffic.bytes.saturating_sub(*undated_bytes);
            *is_count_lost &= !traffic.count(date, calendar, bytes + std::mem::take(undated_bytes));
        }
        totals.tokens += change.total("tokens");
        totals.answers += change.total("visits_hosted");
        totals.online_s += online.as_secs_f64();
        totals.month_bytes = traffic.bytes;

        let now = Instant::now();
        self.recent.retain(|&(at, _)| now - at <= RATE_WINDOW);
        self.recent.push_back((now, *totals));
        let (began, before) = self.recent[0];
        let seconds = (now - began).as_secs_f64().max(1.0);
        totals.tokens_per_s = (totals.tokens - before.tokens) as f64 / seconds;
        totals.answers_per_s = (totals.answers - before.answers) as f64 / seconds;
        totals.bytes_per_s = totals.month_bytes.saturating_sub(before.month_bytes) as f64 / seconds;

        if let Some(&bits) = change.gauges.get("train_bits_per_token").filter(|_| change.total("tokens") > 0)
        {
            self.plot(unix_s(wall), bits as f32);
        }
    }

    /// A full curve merges its two closest points, so it always spans the node's whole time in the run.
    fn plot(&mut self, at_s: f64, bits: f32) {
        let curve = &mut self.file.curve;
        curve.retain(|&(earlier_s, _)| earlier_s <= at_s);
        let step_s = curve.first().map_or(0.0, |&(first_s, _)| (at_s - first_s) / CURVE_POINTS_MAX as f64);
        if bits.is_finite()
            && curve.last().is_none_or(|&(last_s, _)| at_s - last_s >= step_s.max(CURVE_STEP_S_MIN))
        {
            curve.push((at_s, bits));
        }
        let gap = |index: usize| curve[index].0 - curve[index - 1].0;
        if curve.len() > CURVE_POINTS_MAX
            && let Some(closest) = (2..curve.len()).min_by(|&one, &other| gap(one).total_cmp(&gap(other)))
        {
            let (later, earlier) = (curve.remove(closest), &mut curve[closest - 1]);
            *earlier = (earlier.0.midpoint(later.0), earlier.1.midpoint(later.1));
        }
    }

    pub fn save_if_due(&mut self) {
        let unsaved_bytes = self.file.traffic.bytes.saturating_sub(self.saved_bytes);
        if (self.has_news && self.saved_at.elapsed() >= USAGE_SAVE_EVERY) || unsaved_bytes > UNSAVED_BYTES_MAX
        {
            self.save_expecting(USAGE_SAVE_EVERY);
        }
    }

    /// For when the node has stopped. Its rates begin afresh, so that no later save expects more of them.
    pub fn save(&mut self) {
        self.recent.clear();
        self.save_expecting(Duration::ZERO);
    }

    fn save_expecting(&mut self, more: Duration) {
        self.file.bytes_expected = (self.file.totals.bytes_per_s * more.as_secs_f64()) as u64;
        self.saved_at = Instant::now();
        self.saved_bytes = self.file.traffic.bytes.saturating_add(self.file.bytes_expected);
        let since = self.unwritten.as_ref().map_or(self.saved_at, |&(_, since)| since);
        let ledger = Ledger { path: self.path.clone(), file: self.file.clone() };
        (self.has_news, self.unwritten) = (false, Some((Arc::new(ledger), since)));
    }

    pub fn unwritten(&self) -> Option<Arc<Ledger>> {
        Some(self.unwritten.as_ref()?.0.clone())
    }

    pub fn note_written(&mut self, ledger: &Arc<Ledger>, outcome: Result<(), String>) {
        if outcome.is_ok() {
            let later = self.unwritten().filter(|last| !Arc::ptr_eq(last, ledger));
            self.unwritten = later.map(|later| (later, Instant::now()));
        }
        self.trouble = outcome.err();
    }

    /// Whether a restart would forget what the node moves now.
    pub fn is_unrecorded(&self) -> bool {
        let is_overdue = |(_, since): &(_, Instant)| since.elapsed() > UNWRITTEN_FOR_MAX;
        self.trouble.is_some() || self.unwritten.as_ref().is_some_and(is_overdue)
    }

    pub fn is_count_lost(&self) -> bool {
        self.file.is_count_lost
    }

    /// The volunteer has seen the count, and chosen a limit to go with it. That also confirms a new month.
    pub fn accept_count(&mut self, wall: OffsetDateTime) {
        if self.doubts_new_month(wall) && !self.date.is_unasked() {
            self.file.sure_date_s = Some(self.file.traffic.period_ends_s());
        }
        self.file.is_count_lost = false;
        self.save_expecting(USAGE_SAVE_EVERY);
    }

    pub fn troubles(&self) -> Vec<String> {
        let lost = self.is_count_lost().then(|| {
            format!(
                "{} could not be read, so this month's traffic is counted from zero again; \
                 `hivemesh limits --monthly-gb N` says how much more the node may use",
                self.path.display()
            )
        });
        let unconfirmed = (self.doubts_new_month(OffsetDateTime::now_utc()) && !self.date.is_unasked()).then(|| {
            "this computer's date says that a new month of traffic has begun, but too few members answer to confirm it; \
             if the date is right, give the limit again with `hivemesh limits --monthly-gb N`".into()
        });
        self.trouble.clone().into_iter().chain(lost).chain(unconfirmed).collect()
    }

    pub fn keep_room_to_hand_over(&mut self, cap_bytes: u64) {
        self.file.traffic.keep_room_to_hand_over(cap_bytes, self.file.totals.bytes_per_s);
    }

    pub fn traffic(&self) -> &Traffic {
        &self.file.traffic
    }

    pub fn totals(&self) -> UsageTotals {
        self.file.totals
    }

    pub fn profile(&self, name: &str, wall: OffsetDateTime) -> Profile {
        let UsageFile { totals, curve, .. } = &self.file;
        let point = |&(at_s, bits_per_token)| LossPoint {
            age_s: f64::max(unix_s(wall) - at_s, 0.0) as f32,
            bits_per_token,
        };
        Profile {
            name: name.into(),
            tokens: totals.tokens,
            answers: totals.answers,
            online_s: totals.online_s as u64,
            tokens_per_s: totals.tokens_per_s as f32,
            curve: curve.iter().map(point).collect(),
            ..Profile::default()
        }
    }
}

#[test]
fn golden() {
    files::check_golden::<UsageFile>();
}

#[cfg(test)]
mod tests {
    use hivemesh_world::Meter;

    use super::*;

    #[cfg(target_os = "linux")]
    #[test]
    fn the_count_is_kept_on_a_full_disk() {
        let folder = tempfile::tempdir().unwrap();
        let (path, calendar) = (folder.path().join("ledger"), Calendar { billing_day: 1, day_begins_s: 0 });
        files::make_irreplaceable(&path, &"a longer ledger".repeat(100));
        let mut usage = UsageTracker::open(path.clone(), calendar);
        usage.record((OffsetDateTime::now_utc(), calendar), Duration::ZERO, &Readings::default(), 31);
        usage.save();
        usage.unwritten().unwrap().write().unwrap();
        assert_eq!(UsageTracker::open(path, calendar).traffic().bytes, 31);
    }

    #[test]
    fn a_lost_count_stays_lost_for_the_month_that_the_swarm_first_names() {
        let folder = tempfile::tempdir().unwrap();
        let (path, calendar) = (folder.path().join("ledger"), Calendar { billing_day: 1, day_begins_s: 0 });
        std::fs::write(&path, "").unwrap();
        let mut usage = UsageTracker::open(path, calendar);
        let is_lost_after = [400, 400, 440].map(|days| {
            let wall = OffsetDateTime::now_utc() + time::Duration::days(days);
            usage.watch_clock(Instant::now(), wall, true);
            usage.note_date(Instant::now(), wall, Some(wall.unix_timestamp() as u64));
            usage.record((wall, calendar), Duration::ZERO, &Readings::default(), 0);
            usage.is_count_lost()
        });
        assert_eq!(is_lost_after, [true, true, false]);
    }

    #[test]
    fn credit_and_the_curve_outlive_a_restart_and_only_traffic_starts_afresh_each_month() {
        let folder = tempfile::tempdir().unwrap();
        let calendar = Calendar { billing_day: 1, day_begins_s: 0 };
        let mut usage = UsageTracker::open(folder.path().join("ledger"), calendar);
        let meter = Meter::default();
        meter.count("tokens", "", 2);
        meter.set("train_bits_per_token", 3.0);
        let hour = Duration::from_secs(3600);
        let mut january_and_a_day = (0..32 * 24).map(|hours| OffsetDateTime::UNIX_EPOCH + hour * hours);
        january_and_a_day
            .clone()
            .for_each(|wall| usage.record((wall, calendar), hour, &meter.readings(), 11));
        usage.save();
        usage.unwritten().unwrap().write().unwrap();

        let usage = UsageTracker::open(folder.path().join("ledger"), calendar);
        assert_eq!((usage.totals().tokens, usage.totals().month_bytes), (2 * 32 * 24, 11 * 24));
        let curve = usage.profile("", january_and_a_day.next_back().unwrap()).curve;
        assert_eq!((curve.len(), curve[0].age_s), (CURVE_POINTS_MAX, (32.0 * 24.0 - 1.0) * 3600.0));
        assert!(curve.windows(2).all(|pair| (1.0..8.0 * 3600.0).contains(&(pair[0].age_s - pair[1].age_s))));
    }
}
