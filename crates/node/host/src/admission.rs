//! Admission control: whether to take a message or refuse it at once. No clock and no I/O.
//!
//! A message is refused if it would queue too long or finish too late. As the queue grows, the forward calls of
//! callers who take more than their share are shed first, then other forward calls, and gradients last. A caller is a
//! member together with its pure clients.

use std::collections::BTreeMap;
use std::time::Duration;

use hivemesh_ids::PeerId;
use hivemesh_protocol::CALL_DEADLINE;
use hivemesh_world::history::Op;

/// The longest round trip that the design allows for.
const ROUND_TRIP_MAX: Duration = Duration::from_secs(1);
/// The longest that a message may queue. It is short for greedy callers, so that a storm fills only this much of the
/// queue and everyone else finds room behind it.
const WAIT_MAX_GREEDY: Duration = Duration::from_millis(200);
pub(crate) const WAIT_MAX_FORWARD: Duration = Duration::from_millis(700);
/// Longest, because refusing a gradient wastes the forward call too.
const WAIT_MAX_BACKWARD: Duration = Duration::from_millis(1000);
/// The longest that a message may take to queue and be served.
const FINISH_MAX: Duration = Duration::from_millis(1500);
const _: () = assert!(FINISH_MAX.as_millis() + ROUND_TRIP_MAX.as_millis() < CALL_DEADLINE.as_millis());
const _: () = assert!(CODEL_TARGET.as_millis() < WAIT_MAX_GREEDY.as_millis());
const _: () = assert!(WAIT_MAX_GREEDY.as_millis() < WAIT_MAX_FORWARD.as_millis());
const _: () = assert!(WAIT_MAX_FORWARD.as_millis() < WAIT_MAX_BACKWARD.as_millis());
const _: () = assert!(WAIT_MAX_BACKWARD.as_millis() < FINISH_MAX.as_millis());

/// As in CoDel, a queue is a standing one if its delay has stayed above the target for the whole interval. Only then
/// are greedy callers shed, since any other queue is a burst that will drain.
const CODEL_TARGET: Duration = Duration::from_millis(50);
const CODEL_INTERVAL: Duration = Duration::from_secs(3);
/// A caller is greedy if it lately took more than this many times the median caller's bytes.
const GREED_FACTOR: f64 = 3.0;
/// A caller that has lately had no more than this, with its new reply, is not refused for the uplink's queue. It is a
/// newcomer's first rows, and a refusal would wait in the same queue.
const SLIGHT_BYTES_MAX: f64 = 4096.0;
/// For each message.
const PRESSURE_EMA_RATE: f64 = 0.05;
/// Half the pressure at which greedy callers are refused.
const CROWDED_PRESSURE: f64 = 0.14;
pub(crate) const USAGE_HALF_LIFE: Duration = Duration::from_secs(4);
/// Twice Open Loom's volunteers.
pub(crate) const CALLERS_MAX: usize = 8192;

/// What a message would wait for, and then take, on the processor and the uplink together.
#[derive(Clone, Copy, Debug)]
pub struct Estimate {
    pub wait: Duration,
    /// The same, if the link had no queue.
    pub processor_wait: Duration,
    pub work: Duration,
    pub reply_bytes: usize,
}

#[derive(Default)]
pub struct Admission {
    /// Reply bytes lately granted to each caller.
    usage: BTreeMap<PeerId, f64>,
    /// The median caller's usage; `None` until there has been some.
    median: Option<f64>,
    /// An EMA of messages' queueing delay, as a share of the longest that a forward call may have.
    pressure: f64,
    /// How long the delay has been above [`CODEL_TARGET`].
    queued_for: Duration,
}

impl Admission {
    pub fn admit(&mut self, caller: PeerId, op: Op, estimate: Estimate) -> bool {
        let waited = estimate.wait.div_duration_f64(WAIT_MAX_FORWARD).min(1.0);
        self.pressure += PRESSURE_EMA_RATE * (waited - self.pressure);

        if estimate.wait <= CODEL_TARGET {
            self.queued_for = Duration::ZERO;
        }

        let used = self.usage.get(&caller).copied().unwrap_or(0.0);
        let wait_max = match op {
            Op::Forward if self.queued_for >= CODEL_INTERVAL && self.is_greedy(caller) => WAIT_MAX_GREEDY,
            // If most callers are in a storm, none of them is above the median, so those far below it get priority
            // instead.
            Op::Forward if self.median.is_some_and(|median| used * GREED_FACTOR < median) => {
                WAIT_MAX_BACKWARD
            }
            Op::Forward => WAIT_MAX_FORWARD,
            Op::Backward => WAIT_MAX_BACKWARD,
        };
        let is_slight = op == Op::Forward && used + estimate.reply_bytes as f64 <= SLIGHT_BYTES_MAX;
        let wait = if is_slight { estimate.processor_wait } else { estimate.wait };
        let admitted = wait <= wait_max && wait + estimate.work <= FINISH_MAX;
        if admitted && (used > 0.0 || self.usage.len() < CALLERS_MAX) {
            self.usage.insert(caller, used + estimate.reply_bytes as f64);
        }
        admitted
    }

    /// Decays the callers' usage, and finds its median.
    pub fn decay(&mut self, elapsed: Duration) {
        let kept = 0.5f64.powf(elapsed.div_duration_f64(USAGE_HALF_LIFE));
        self.pressure *= kept;
        self.queued_for += elapsed;
        self.usage.retain(|_, used| {
            *used *= kept;
            *used >= 16.0
        });
        let mut usage: Vec<f64> = self.usage.values().copied().collect();
        usage.sort_by(f64::total_cmp);
        self.median = usage.get(usage.len() / 2).copied();
    }

    /// Whether the caller takes more than its share while others are waiting.
    pub fn is_crowding(&self, caller: PeerId) -> bool {
        self.pressure > CROWDED_PRESSURE && self.is_greedy(caller)
    }

    fn is_greedy(&self, caller: PeerId) -> bool {
        self.usage.get(&caller).zip(self.median).is_some_and(|(&used, median)| used > median * GREED_FACTOR)
    }

    /// From 0 to 1.
    pub fn pressure(&self) -> f64 {
        self.pressure
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn estimate(wait_ms: u64, work_ms: u64, reply_bytes: usize) -> Estimate {
        let wait = Duration::from_millis(wait_ms);
        Estimate { wait, processor_wait: wait, work: Duration::from_millis(work_ms), reply_bytes }
    }

    #[test]
    fn a_full_uplink_admits_only_a_callers_first_few_rows() {
        let mut admission = Admission::default();
        let estimate = Estimate { processor_wait: Duration::ZERO, ..estimate(1200, 1, 2000) };
        let admitted = [(); 3].map(|()| admission.admit(PeerId([0; 32]), Op::Forward, estimate));
        assert_eq!(admitted, [true, true, false]);
    }

    #[test]
    fn work_that_could_not_finish_in_time_is_refused_even_when_idle() {
        let mut admission = Admission::default();
        assert!(admission.admit(PeerId([0; 32]), Op::Forward, estimate(0, 1400, 1)));
        assert!(!admission.admit(PeerId([0; 32]), Op::Forward, estimate(0, 2500, 1)));
    }

    #[test]
    fn a_fast_trainer_waits_like_any_other_behind_bursts_that_drain() {
        let mut admission = Admission::default();
        for _ in 0..30 {
            for (caller, wait_ms, bytes) in [(0, 0, 1_000), (1, 200, 1_200), (2, 400, 900), (3, 600, 10_000)]
            {
                assert!(admission.admit(PeerId([caller; 32]), Op::Forward, estimate(wait_ms, 1, bytes)));
            }
            admission.decay(crate::UPKEEP_INTERVAL);
        }
    }

    #[test]
    fn as_the_queue_grows_the_greedy_go_first_then_forward_calls_then_gradients() {
        let mut admission = Admission::default();
        for (caller, bytes) in [(0, 1_000), (1, 1_200), (2, 900), (3, 50_000)] {
            assert!(admission.admit(PeerId([caller; 32]), Op::Forward, estimate(0, 1, bytes)));
        }
        admission.decay(CODEL_INTERVAL);

        let mut admitted_at = |wait_ms| {
            [(3, Op::Forward), (0, Op::Forward), (0, Op::Backward)]
                .map(|(caller, op)| admission.admit(PeerId([caller; 32]), op, estimate(wait_ms, 1, 1)))
        };
        assert_eq!(admitted_at(100), [true, true, true]);
        assert_eq!(admitted_at(400), [false, true, true]);
        assert_eq!(admitted_at(900), [false, false, true]);
        assert_eq!(admitted_at(1500), [false, false, false]);
    }
}
