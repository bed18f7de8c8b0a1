//! Whether this node has been online: awake, and answered by its peers.
//!
//! A sleep shows in one of three ways: the monotonic clock jumps between two ticks; the wall clock runs ahead
//! of it; or, if both stood still, the timestamps on peers' messages run ahead of it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant, SystemTime};

use serde::{Deserialize, Serialize};

use crate::limits::{CONNECTIONS_MAX, TICK};
use crate::transport::Origin;

/// A shorter gap can't be told from a retransmission at a round trip of 1 s.
const SLEEP_MIN: Duration = Duration::from_secs(3);
/// How often a single timestamp is believed to show that we slept, within [`ALARM_MEMORY`]. The count is for all peers
/// together, since keys cost nothing.
const ALARMS_MAX: u8 = 4;
const ALARM_MEMORY: Duration = Duration::from_secs(300);
/// Any further alarm is believed unless, within this time, as many origins show that we were awake as have lately
/// raised one. A council's leader polls more often than this.
const REFUTATION_TIME: Duration = Duration::from_secs(3);
/// How long an alarm counts in that. A waking node hears from its neighbours in less.
const ALARM_COUNTS_FOR: Duration = Duration::from_secs(15);
/// Hearing nobody for this long, with several peers silent, means that we are the one cut off.
const CUT_OFF_TIME: Duration = Duration::from_secs(8);

/// The sender's era, then 24 bits of its clock in steps of [`STEP_MS`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timestamp([u8; 4]);

const STEP_MS: u32 = 64;

pub struct OnlineTracker {
    state: OnlineState,
    /// It changes with each start and each sleep. Clocks are compared only within one pair of eras.
    era: u8,
    started: Instant,
    ticked: (Instant, SystemTime),
    last_packet: Instant,
    /// How many alarms have been believed at once, and since when.
    alarms: (u8, Instant),
    /// How many have been believed in that time although some peer contradicted them.
    contested_alarms: u8,
    /// When an alarm came that was not believed at once, unless it has been refuted, and who has contradicted it.
    doubted_alarm: Option<(Instant, BTreeSet<Option<Origin>>)>,
    /// Who has lately raised such an alarm, and when.
    alarmed_by: BTreeMap<Origin, Instant>,
    /// How many each has raised in that time, and the last that was counted. An honest peer raises one for each sleep,
    /// so one that goes on raising them loses its say against those who contradict it.
    alarms_raised: BTreeMap<Origin, (u8, Instant)>,
    /// The last alarm, whether or not it was believed.
    last_alarm: Option<Instant>,
    /// For how long our clock has stood still in all, by the most that any peer has shown. It is in an offset's units.
    stood_still: u32,
}

#[derive(Clone, Copy, PartialEq)]
enum OnlineState {
    OnlineSince(Instant),
    /// Until a packet sent at or after this instant is acknowledged.
    InDoubt(Instant),
}

/// What one peer's timestamps have shown.
#[derive(Clone, Copy)]
pub struct PeerClock {
    eras: (u8, u8),
    /// Their clock less ours, in 256ths of a step, so that it wraps as a `u32` does.
    offset: u32,
    read: Instant,
    alarmed: Option<Instant>,
    /// What `offset` would be if our clock had never stood still.
    awake_offset: u32,
    /// When `offset` was taken anew from one message, which may have been held up, unless later ones have borne it out.
    unsettled_since: Option<Instant>,
}

impl OnlineTracker {
    pub fn new(now: Instant, wall: SystemTime, era: u8) -> Self {
        Self {
            state: OnlineState::OnlineSince(now),
            era,
            started: now,
            ticked: (now, wall),
            last_packet: now,
            alarms: (0, now),
            contested_alarms: 0,
            doubted_alarm: None,
            alarmed_by: BTreeMap::new(),
            alarms_raised: BTreeMap::new(),
            last_alarm: None,
            stood_still: 0,
        }
    }

    pub fn since(&self, now: Instant, wall: SystemTime) -> Option<Instant> {
        match self.state {
            OnlineState::OnlineSince(since) if !self.overslept(now, wall) => Some(since),
            _ => None,
        }
    }

    pub fn last_alarm(&self) -> Option<Instant> {
        self.last_alarm
    }

    pub fn has_undecided_alarm(&self) -> bool {
        self.doubted_alarm.is_some()
    }

    pub fn is_in_doubt(&self) -> bool {
        matches!(self.state, OnlineState::InDoubt(_))
    }

    /// Returns whether the node has slept since the last tick.
    pub fn tick(&mut self, now: Instant, wall: SystemTime) -> bool {
        self.alarmed_by.retain(|_, raised| now - *raised < ALARM_COUNTS_FOR);
        let unrefuted = self.doubted_alarm.take_if(|(raised, _)| now - *raised >= REFUTATION_TIME);
        if unrefuted.as_ref().is_some_and(|(_, contradicted_by)| !contradicted_by.is_empty()) {
            self.contested_alarms = self.contested_alarms.saturating_add(1);
        }
        let overslept = self.overslept(now, wall) || unrefuted.is_some();
        self.ticked = (now, wall);
        if overslept {
            self.last_packet = now;
            self.woke(now);
        }
        overslept
    }

    /// One silent peer may simply have died. With nobody to hear from, there is nothing to wait for.
    pub fn count_peers(&mut self, now: Instant, answering: usize, silent: usize) {
        if silent >= 2 && !self.is_in_doubt() {
            self.state = OnlineState::InDoubt(now);
        } else if silent < 2 && answering == 0 && self.is_in_doubt() {
            self.state = OnlineState::OnlineSince(now);
        }
    }

    pub fn hears_nobody(&self, now: Instant) -> bool {
        now - self.last_packet > CUT_OFF_TIME
    }

    pub fn on_packet(&mut self, now: Instant) {
        self.last_packet = now;
    }

    pub fn on_ack(&mut self, now: Instant, sent: Instant) {
        if matches!(self.state, OnlineState::InDoubt(from) if sent >= from) {
            self.state = OnlineState::OnlineSince(now);
        }
    }

    pub fn timestamp(&self, now: Instant) -> Timestamp {
        Timestamp((self.reading(now) & !0xff | u32::from(self.era)).to_le_bytes())
    }

    /// Returns whether `timestamp` shows that our clock stood still. All the keys of one `origin` have one say. A
    /// peer that has none can raise an alarm and contradict one, but adds nothing to the count on either side.
    pub fn compare(
        &mut self,
        now: Instant,
        origin: Option<Origin>,
        clock: &mut Option<PeerClock>,
        timestamp: Timestamp,
    ) -> bool {
        let eras = (self.era, timestamp.0[0]);
        let offset = (u32::from_le_bytes(timestamp.0) & !0xff).wrapping_sub(self.reading(now));
        let awake_offset = offset.wrapping_sub(self.stood_still);
        let Some(clock) = clock else {
            // A first reading shows nothing either way.
            *clock = Some(PeerClock {
                eras,
                offset,
                read: now,
                alarmed: None,
                awake_offset,
                unsettled_since: None,
            });
            return false;
        };
        let elapsed = to_fixed_point(now - std::mem::replace(&mut clock.read, now)) as i32;
        let gain = offset.wrapping_sub(clock.offset) as i32;
        if clock.eras.1 != eras.1 {
            (clock.awake_offset, clock.unsettled_since) = (awake_offset, None);
        } else if clock.eras.0 != eras.0 {
            (clock.unsettled_since, clock.alarmed) = (Some(now), None);
        }
        // How much longer our clock stood still than we knew, by this peer's.
        let unexplained = awake_offset.wrapping_sub(clock.awake_offset) as i32;
        let is_unsettled = clock.unsettled_since.is_some();
        if is_unsettled {
            self.stood_still = self.stood_still.wrapping_add_signed(unexplained.max(0));
        }
        if clock.eras != eras {
            (clock.eras, clock.offset) = (eras, offset);
            return false;
        }
        // Crystals drift by well under a thousandth. The offset follows slowly, so that packets which
        // queued up during a sleep can't walk it forward a little at a time.
        if gain <= to_fixed_point(SLEEP_MIN) as i32 + elapsed / 1000 {
            clock.offset = clock.offset.wrapping_add_signed(gain.min(elapsed / 8).max(-elapsed / 500));
            clock.unsettled_since.take_if(|since| now - *since >= SLEEP_MIN);
            if clock.unsettled_since.is_none() {
                clock.awake_offset = clock.offset.wrapping_sub(self.stood_still);
            }
            // A peer that has just seen the jump itself says nothing against it by keeping time afterwards.
            if clock.alarmed.is_none_or(|alarmed| now - alarmed > ALARM_COUNTS_FOR) {
                self.doubted_alarm.take_if(|(_, contradicted_by)| {
                    contradicted_by.insert(origin);
                    contradicted_by.iter().flatten().count().max(1) >= self.alarmed_by.len()
                });
            }
            return false;
        }
        (clock.offset, clock.alarmed, self.last_alarm) = (offset, Some(now), Some(now));
        clock.unsettled_since = Some(now);
        if now - self.alarms.1 > ALARM_MEMORY {
            (self.alarms, self.contested_alarms) = ((0, now), 0);
            self.alarms_raised.clear();
        }
        if self.is_in_doubt() {
            self.era = self.era.wrapping_add(1);
            return false;
        }
        // Held-up messages catch up with a sleep that we know of. A liar may have made that one up, so their alarm still
        // stands unless somebody contradicts it.
        let is_news = !is_unsettled || unexplained > to_fixed_point(SLEEP_MIN) as i32;
        let believed = is_news && self.alarms.0 < ALARMS_MAX;
        if believed {
            self.alarms.0 += 1;
            self.woke(now);
        } else {
            self.doubted_alarm.get_or_insert((now, BTreeSet::new()));
            if let Some(origin) = origin.filter(|&origin| is_news && self.has_a_say(now, origin)) {
                self.alarmed_by.insert(origin, now);
            }
        }
        believed
    }

    /// Counts an alarm. Messages that waited through one sleep can raise several in a row, which count as one.
    fn has_a_say(&mut self, now: Instant, origin: Origin) -> bool {
        // One person may have many addresses, and must not be able to stop every host with them.
        let is_suspect = matches!(origin, Origin::Network(_)) && self.contested_alarms >= ALARMS_MAX;
        if is_suspect || self.alarms_raised.len() >= CONNECTIONS_MAX {
            return false;
        }
        let (count, counted) = self.alarms_raised.entry(origin).or_insert((1, now));
        if now - *counted >= REFUTATION_TIME {
            (*count, *counted) = (count.saturating_add(1), now);
        }
        *count <= ALARMS_MAX
    }

    fn woke(&mut self, now: Instant) {
        self.doubted_alarm = None;
        self.alarmed_by.clear();
        self.state = OnlineState::InDoubt(now);
        self.era = self.era.wrapping_add(1);
    }

    fn overslept(&self, now: Instant, wall: SystemTime) -> bool {
        let by_wall_clock = wall.duration_since(self.ticked.1).unwrap_or_default();
        (now - self.ticked.0).max(by_wall_clock) > TICK + SLEEP_MIN
    }

    fn reading(&self, now: Instant) -> u32 {
        to_fixed_point(now - self.started)
    }
}

/// Converts to 256ths of a step. The result wraps after 12 days.
fn to_fixed_point(duration: Duration) -> u32 {
    (duration.as_millis() * 256 / u128::from(STEP_MS)) as u32
}
