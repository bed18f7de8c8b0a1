//! Client-side throttling: refusing calls to an overloaded host here, before they cost it anything.
//!
//! A host refuses what it can't serve, but a call that its full downlink drops never reaches it, and the
//! packets that it loses spoil other calls too. So while a host shows signs of overload, a client sends it
//! little more than it has lately accepted.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;
use hivemesh_protocol::calls::{ForwardReply, Refusal};
use parking_lot::Mutex;

use crate::CallError;

/// The counts of accepted and refused messages decay with this time constant. By Little's law, keeping no more in
/// flight than were accepted in this time keeps calls about this short.
const TIME_CONSTANT: Duration = Duration::from_millis(1200);
/// A host counts as overloaded for this long after its last sign of it.
const OVERLOADED_FOR: Duration = Duration::from_secs(5);
/// The pressure in a notice that is such a sign.
const PRESSURE_HIGH: u8 = 128;
/// This many in flight are never throttled: a trainer has a message for each of three steps, and a pull.
const MESSAGES_UNTHROTTLED: f64 = 4.0;
/// Up to four times as many are not throttled either, if they come to less than this together.
const BYTES_UNTHROTTLED: usize = 8 << 10;

/// Counts forward messages. Gradients are never throttled, since their forward calls would be wasted.
#[derive(Default)]
pub struct Throttle(Mutex<BTreeMap<PeerId, Load>>);

struct Load {
    in_flight: u32,
    accepted: f64,
    refused: f64,
    counted_at: Instant,
    overloaded_until: Instant,
}

impl Load {
    fn decay(&mut self, now: Instant) {
        let kept = (-now.saturating_duration_since(self.counted_at).div_duration_f64(TIME_CONSTANT)).exp();
        (self.accepted, self.refused, self.counted_at) = (self.accepted * kept, self.refused * kept, now);
    }
}

impl Throttle {
    /// Counts a message to `host` as in flight, unless it is one too many.
    pub fn admit(&self, host: PeerId, bytes: usize, now: Instant) -> Option<InFlight<'_>> {
        let mut hosts = self.0.lock();
        if !hosts.contains_key(&host) && hosts.len().is_power_of_two() {
            // A host that was overloaded at its last call may never be called again.
            hosts.retain(|_, load| load.in_flight > 0 || now < load.overloaded_until + OVERLOADED_FOR);
        }
        let idle = Load { in_flight: 0, accepted: 0.0, refused: 0.0, counted_at: now, overloaded_until: now };
        let load = hosts.entry(host).or_insert(idle);
        load.decay(now);
        let unthrottled = ((BYTES_UNTHROTTLED / bytes.max(1)) as f64)
            .clamp(MESSAGES_UNTHROTTLED, 4.0 * MESSAGES_UNTHROTTLED);
        let outstanding = f64::from(load.in_flight) + load.refused;
        if now < load.overloaded_until && outstanding >= load.accepted.max(unthrottled) {
            return None;
        }
        load.in_flight += 1;
        Some(InFlight { throttle: self, host })
    }
}

pub struct InFlight<'a> {
    throttle: &'a Throttle,
    host: PeerId,
}

impl InFlight<'_> {
    /// A timeout is a sign of overload only if the host still sends something. Otherwise it is gone.
    pub fn ended(self, reply: &Result<ForwardReply, CallError>, now: Instant, is_silent: impl Fn() -> bool) {
        let mut hosts = self.throttle.0.lock();
        let Some(load) = hosts.get_mut(&self.host) else { return };
        load.decay(now);
        let is_overloaded = match reply {
            Ok(reply) if reply.results.iter().any(|result| matches!(result, Err(Refusal::Busy))) => {
                load.refused += 1.0;
                true
            }
            Ok(reply) => {
                load.accepted += 1.0;
                reply.notice.pressure >= PRESSURE_HIGH
            }
            Err(error) => *error == CallError::Timeout && !is_silent(),
        };
        if is_overloaded {
            load.overloaded_until = now + OVERLOADED_FOR;
        }
    }
}

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        let mut hosts = self.throttle.0.lock();
        let Some(load) = hosts.get_mut(&self.host) else { return };
        load.in_flight -= 1;
        if load.in_flight == 0 && load.overloaded_until <= load.counted_at {
            hosts.remove(&self.host);
        }
    }
}

#[test]
#[allow(clippy::disallowed_methods, reason = "any instant will do")]
fn hosts_that_were_last_seen_overloaded_are_forgotten() {
    let (throttle, began) = (Throttle::default(), Instant::now());
    for number in 0..=u8::MAX {
        let now = began + OVERLOADED_FOR * number.into();
        throttle.admit(PeerId([number; 32]), 1, now).unwrap().ended(&Err(CallError::Timeout), now, || false);
    }
    assert!(throttle.0.lock().len() <= 2);
}
