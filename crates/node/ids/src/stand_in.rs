//! The scale of the simulator's stand-in, in which a toy swarm behaves like one that is K times as large
//! (`docs/internals/stand-in.md`).
//!
//! A stand-in's links and processors are K times slower than those that it stands for. Its checkpoints and steps are K
//! times smaller, and its calls keep their size. So a constant that is a rate, or the size of a transfer or a step,
//! must be used through [`scaled`]. Without the cargo feature `stand-in`, which only the simulator turns on, K is
//! always 1 and all this compiles to nothing.

#[cfg(feature = "stand-in")]
pub use simulated::{is_on, scale, serial_share, spend, take_spent, with_scale};

#[cfg(not(feature = "stand-in"))]
pub const fn is_on() -> bool {
    false
}

#[cfg(not(feature = "stand-in"))]
pub const fn scale() -> u32 {
    1
}

#[cfg(not(feature = "stand-in"))]
pub const fn serial_share() -> f64 {
    1.0
}

/// A full-size amount, divided by K.
pub fn scaled<Amount: Scalable>(amount: Amount) -> Amount {
    amount.over(scale())
}

pub trait Scalable {
    fn over(self, scale: u32) -> Self;
}

impl Scalable for f64 {
    fn over(self, scale: u32) -> Self {
        self / Self::from(scale)
    }
}

impl Scalable for usize {
    fn over(self, scale: u32) -> Self {
        self / scale as Self
    }
}

/// A simulated swarm runs on one thread, and other swarms may run beside it.
#[cfg(feature = "stand-in")]
mod simulated {
    use std::cell::Cell;
    use std::time::Duration;

    thread_local! {
        static SCALE: Cell<Option<u32>> = const { Cell::new(None) };
        static SERIAL_SHARE: Cell<f64> = const { Cell::new(1.0) };
        static SPENT: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    }

    pub fn is_on() -> bool {
        SCALE.get().is_some()
    }

    pub fn scale() -> u32 {
        SCALE.get().unwrap_or(1)
    }

    /// The share of a trainer's stage that more cores don't shorten, as the bench measured it.
    pub fn serial_share() -> f64 {
        SERIAL_SHARE.get()
    }

    /// Runs a stand-in on this thread.
    pub fn with_scale<T>(scale: u32, serial_share: f64, run: impl FnOnce() -> T) -> T {
        struct Ending;
        impl Drop for Ending {
            fn drop(&mut self) {
                SCALE.set(None);
                take_spent();
            }
        }
        SCALE.set(Some(scale));
        SERIAL_SHARE.set(serial_share);
        let _ending = Ending;
        run()
    }

    /// Notes the virtual time of arithmetic that has just been done, for the simulated processor to collect.
    pub fn spend(time: Duration) {
        SPENT.set(SPENT.get() + time);
    }

    pub fn take_spent() -> Duration {
        SPENT.take()
    }
}
