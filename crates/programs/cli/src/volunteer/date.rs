//! Checks this machine's calendar against the swarm's, before a monthly cap relies on it.
//!
//! A calendar that has been set a month ahead looks just like that of a computer which was off for a month. So after each
//! start, and each leap, the ledger stays in its day until other members have been asked for the date. If too few
//! answer, the calendar may begin a new day. A new month takes their word, the volunteer's, or enough running time.

use std::time::{Duration, Instant};

use anyhow::Context;
use hivemesh_custody::Archive;
use time::OffsetDateTime;
use tokio::time::sleep;

use super::{Volunteer, within};
use crate::guest;
use crate::limits::TICK;
use crate::status::Rest;

/// A calendar that has gained or lost this much on the monotonic clock has been set, or its machine has slept.
const LEAP: Duration = Duration::from_secs(60);
/// Peers are asked this many times, a second apart, since a connection that is new may not yet have enough of them.
const ATTEMPTS: u32 = 5;
/// After a visit in vain the next waits this long, and each later one twice as long. They are paid from a cap that is spent.
const VISIT_AGAIN_AFTER: Duration = Duration::from_secs(60);
const DOUBLINGS_MAX: u32 = 8;

#[derive(Default)]
pub struct DateCheck {
    has_cap: bool,
    /// Both clocks when the swarm was last asked, unless the calendar has leapt since.
    asked: Option<(Instant, OffsetDateTime)>,
    is_answered: bool,
    asked_in_vain: u32,
}

impl DateCheck {
    pub fn watch(&mut self, now: Instant, wall: OffsetDateTime, has_cap: bool) {
        self.has_cap = has_cap;
        self.asked.take_if(|&mut (then, wall_then)| (wall - wall_then - (now - then)).abs() > LEAP);
    }

    pub fn note_asked(&mut self, now: Instant, wall: OffsetDateTime, is_answered: bool) {
        (self.asked, self.is_answered) = (Some((now, wall)), is_answered);
        self.asked_in_vain = if is_answered { 0 } else { (self.asked_in_vain + 1).min(DOUBLINGS_MAX + 1) };
    }

    pub fn may_ask_again(&self, now: Instant) -> bool {
        self.asked.is_none_or(|(then, _)| now - then >= VISIT_AGAIN_AFTER * (1 << self.asked_in_vain) / 2)
    }

    pub fn is_unasked(&self) -> bool {
        self.has_cap && self.asked.is_none()
    }

    pub fn is_wanted(&self) -> bool {
        self.is_unasked() || (self.has_cap && !self.is_answered)
    }
}

/// A node asks its peers. One that rests for its cap visits as a guest, so that it is given no work.
pub async fn check_date(volunteer: &Volunteer) -> ! {
    loop {
        sleep(TICK).await;
        let (node, must_visit) = {
            let state = volunteer.state.lock();
            let is_held_up = matches!(
                state.reason_to_rest(),
                Some(Rest::Traffic | Rest::MonthsTraffic | Rest::TrafficUnknown)
            ) && state.reason_to_wait().is_none()
                && state.usage.is_visit_due(Instant::now(), OffsetDateTime::now_utc());
            (state.node.clone().filter(|_| state.usage.wants_date()), is_held_up)
        };
        let date_s = match node {
            Some(node) => {
                let Some(date_s) = within(node.net().world(), ask(node.archive())).await else { continue };
                date_s
            }
            None if must_visit => visit(volunteer).await.ok().flatten(),
            None => continue,
        };
        volunteer.state.lock().usage.note_date(Instant::now(), OffsetDateTime::now_utc(), date_s);
    }
}

async fn visit(volunteer: &Volunteer) -> anyhow::Result<Option<u64>> {
    let invite = volunteer.state.lock().settings.invite().context("the node is in no run")?;
    let guest = guest::connect(&guest::with_remembered_members(&invite, &volunteer.home).await?).await?;
    let date_s = ask(guest.archive.clone()).await;
    guest.net.close();
    let readings = guest.net.world().meter().readings();
    volunteer.account(
        Duration::ZERO,
        &readings,
        readings.total("bytes_sent") + readings.total("bytes_received"),
    );
    Ok(date_s)
}

async fn ask(archive: Archive) -> Option<u64> {
    for _ in 0..ATTEMPTS {
        if let Some(date_s) = archive.date_s().await {
            return Some(date_s);
        }
        sleep(Duration::from_secs(1)).await;
    }
    None
}

#[cfg(test)]
mod tests {
    use hivemesh_world::Readings;
    use time::{Date, Month};

    use super::super::traffic::Calendar;
    use super::super::usage::UsageTracker;
    use super::*;

    const GB: u64 = 1_000_000_000;
    const CAP: u64 = 200 * GB;
    const CALENDAR: Calendar = Calendar { billing_day: 1, day_begins_s: 0 };

    struct Machine {
        folder: tempfile::TempDir,
        usage: UsageTracker,
        now: Instant,
    }

    fn noon(month: Month, day: u8) -> OffsetDateTime {
        Date::from_calendar_date(2027, month, day).unwrap().with_hms(12, 0, 0).unwrap().assume_utc()
    }

    impl Machine {
        fn having_moved(bytes: u64, wall: OffsetDateTime) -> Self {
            let folder = tempfile::tempdir().unwrap();
            let usage = UsageTracker::open(folder.path().join("ledger"), CALENDAR);
            let mut machine = Self { folder, usage, now: Instant::now() };
            machine.hear(wall, Some(wall));
            machine.may_work_after(bytes, wall);
            machine
        }

        fn restart(&mut self) {
            self.usage.save();
            self.crash();
        }

        fn crash(&mut self) {
            self.usage.unwritten().inspect(|ledger| ledger.write().unwrap());
            self.usage = UsageTracker::open(self.folder.path().join("ledger"), CALENDAR);
        }

        fn may_work_after(&mut self, bytes: u64, wall: OffsetDateTime) -> bool {
            self.usage.watch_clock(self.now, wall, true);
            self.usage.record((wall, CALENDAR), Duration::ZERO, &Readings::default(), bytes);
            !self.usage.traffic().is_used_up_for_today(CAP)
        }

        fn hear(&mut self, wall: OffsetDateTime, swarm: Option<OffsetDateTime>) {
            self.usage.note_date(self.now, wall, swarm.map(|date| date.unix_timestamp() as u64));
        }
    }

    #[test]
    fn a_clock_that_is_a_month_ahead_gives_no_fresh_cap() {
        for restarts in [false, true] {
            let (date, wall) = (noon(Month::May, 20), noon(Month::June, 20));
            let mut machine = Machine::having_moved(CAP, date);
            if restarts {
                machine.restart();
            }
            assert!(!machine.may_work_after(0, wall), "the month's cap is spent again");
            machine.hear(wall, Some(date));
            assert!(!machine.may_work_after(0, wall), "the month's cap is spent again");

            // The clock's error is remembered for a start at which nobody answers.
            machine.restart();
            machine.hear(wall, None);
            assert!(!machine.may_work_after(0, wall));

            let twelve_days = Duration::from_secs(12 * 86_400);
            machine.now += twelve_days;
            assert!(machine.may_work_after(0, wall + twelve_days), "the real June has come");
        }
    }

    #[test]
    fn a_computer_that_was_off_over_its_billing_day_gets_a_fresh_cap_less_what_it_moved_while_it_asked() {
        let june = noon(Month::June, 2);
        for answer in [Some(june), None] {
            let mut machine = Machine::having_moved(CAP, noon(Month::May, 27));
            machine.restart();
            assert!(!machine.may_work_after(7, june));
            machine.hear(june, answer);
            if answer.is_none() {
                assert!(!machine.may_work_after(0, june));
                machine.usage.accept_count(june);
            }
            assert!(machine.may_work_after(0, june));
            assert_eq!(machine.usage.totals().month_bytes, 7);
            assert_eq!(machine.usage.wants_date(), answer.is_none());
        }
    }

    #[test]
    fn what_is_left_of_the_old_cap_is_used_while_nobody_confirms_a_new_month() {
        let (mut machine, june) =
            (Machine::having_moved(CAP / 10, noon(Month::May, 2)), noon(Month::June, 2));
        machine.restart();
        assert!(!machine.may_work_after(0, june));
        machine.hear(june, None);
        assert!(machine.may_work_after(CAP / 2, june));
        assert!(!machine.may_work_after(CAP * 4 / 10, june));
    }

    #[test]
    fn a_wrong_date_that_the_volunteer_has_confirmed_is_undone_by_the_first_answer() {
        let (date, wall) = (noon(Month::May, 20), noon(Month::June, 20));
        let mut machine = Machine::having_moved(CAP, date);
        machine.hear(wall, None);
        machine.usage.accept_count(wall);
        assert!(machine.may_work_after(5, wall));
        machine.hear(wall, Some(date));
        assert!(!machine.may_work_after(0, wall));
        assert_eq!(machine.usage.totals().month_bytes, CAP + 5);
    }

    #[test]
    fn a_month_that_nobody_confirms_begins_only_once_the_program_has_run_until_then() {
        for ahead_days in [0, 5, 31] {
            let mut machine = Machine::having_moved(CAP, noon(Month::May, 20));
            for day in 20..=31 {
                let wall = noon(Month::May, day) + time::Duration::days(ahead_days);
                machine.restart();
                machine.hear(wall, None);
                assert!(!machine.may_work_after(0, wall), "on {day} May, {ahead_days} days ahead");
                machine.now += time::Duration::DAY;
                assert_eq!(machine.may_work_after(0, wall + time::Duration::DAY), day == 31);
            }
        }
    }

    #[test]
    fn a_clock_that_has_been_set_right_is_not_corrected_by_its_old_error_when_nobody_answers() {
        for ahead_days in [20, -20, -9000] {
            let date = noon(Month::May, 20);
            let mut machine = Machine::having_moved(CAP, date);
            machine.hear(date + time::Duration::days(ahead_days), Some(date));
            for (wall, has_fresh_cap) in [(noon(Month::May, 21), false), (noon(Month::June, 1), true)] {
                machine.restart();
                machine.hear(wall, None);
                assert!(!machine.may_work_after(0, wall));
                machine.usage.accept_count(wall);
                assert_eq!(machine.may_work_after(0, wall), has_fresh_cap, "{wall}, once {ahead_days} ahead");
            }
        }
    }

    #[test]
    fn the_clocks_error_goes_to_the_disk_as_soon_as_it_is_known() {
        let (date, wall) = (noon(Month::May, 20), noon(Month::June, 20));
        let mut machine = Machine::having_moved(CAP, date);
        machine.restart();
        machine.hear(wall, Some(date));
        machine.crash();
        machine.hear(wall, None);
        assert!(!machine.may_work_after(0, wall));
    }

    #[test]
    fn a_node_that_is_killed_just_after_each_start_still_counts_what_it_moves() {
        let date = noon(Month::May, 31);
        let (mut machine, mut moved) = (Machine::having_moved(0, date), 0);
        machine.restart();
        while machine.may_work_after(GB, date) {
            moved += GB;
            assert!(moved < CAP, "the cap is passed");
            machine.usage.save_if_due();
            machine.crash();
        }
    }

    #[test]
    fn a_node_that_starts_each_day_with_a_wrong_clock_moves_its_cap_and_no_more() {
        for ahead_days in [31, -31, 3, 400] {
            let (mut machine, mut moved) = (Machine::having_moved(0, noon(Month::May, 1)), 0);
            for day in 1..=31 {
                let date = noon(Month::May, day);
                let wall = date + time::Duration::days(if day > 10 { ahead_days } else { 0 });
                machine.restart();
                machine.may_work_after(0, wall);
                machine.hear(wall, Some(date));
                let mut bytes = 0;
                while machine.may_work_after(bytes, wall) {
                    bytes = GB / 10;
                    moved += bytes;
                }
            }
            assert!((190 * GB..191 * GB).contains(&moved), "{moved} bytes, {ahead_days} days ahead");
            assert_eq!(machine.usage.totals().month_bytes, moved);
        }
    }
}
