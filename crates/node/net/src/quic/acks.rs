//! Takes the place of quinn's congestion controller, since congestion is controlled for the whole node. It reports
//! acknowledgements and losses, and closes the congestion window only when the pacer says so.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use parking_lot::Mutex;
use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory};

/// Above `u32::MAX`, which also turns off quinn's pacing of each connection.
const UNLIMITED_WINDOW: u64 = 1 << 40;

/// Shared by all connections, and emptied after each packet that one of them handles.
#[derive(Clone, Default)]
struct AckObserver {
    report: Arc<Mutex<AckReport>>,
    is_window_closed: Arc<AtomicBool>,
}

#[derive(Default)]
pub struct AckReport {
    /// When each newly acknowledged packet was sent, and its size.
    pub acked: Vec<(Instant, usize)>,
    pub all_acked: bool,
    pub lost_bytes: usize,
}

impl AckReport {
    /// When the newest of the acknowledged packets was sent.
    pub fn newest(&self) -> Option<Instant> {
        self.acked.iter().map(|(sent, _)| *sent).max()
    }
}

/// The transport's end of the controller.
#[derive(Default)]
pub struct AckFeed {
    observer: AckObserver,
    taken: AckReport,
}

impl AckFeed {
    pub fn controller_factory(&self) -> Arc<dyn ControllerFactory + Send + Sync> {
        Arc::new(self.observer.clone())
    }

    /// While the window is closed, connections send only probes, and acknowledgements if nothing else is waiting.
    pub fn set_window_closed(&self, is_closed: bool) {
        self.observer.is_window_closed.store(is_closed, Ordering::Relaxed);
    }

    /// What has been reported since the last call. Two buffers are swapped, so that neither is allocated again.
    pub fn take(&mut self) -> &AckReport {
        self.taken.acked.clear();
        (self.taken.all_acked, self.taken.lost_bytes) = (false, 0);
        std::mem::swap(&mut self.taken, &mut self.observer.report.lock());
        &self.taken
    }
}

impl ControllerFactory for AckObserver {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}

impl Controller for AckObserver {
    fn on_ack(&mut self, _: Instant, sent: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        self.report.lock().acked.push((sent, bytes as usize));
    }

    fn on_end_acks(&mut self, _: Instant, in_flight: u64, _: bool, _: Option<u64>) {
        self.report.lock().all_acked = in_flight == 0;
    }

    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, lost_bytes: u64) {
        self.report.lock().lost_bytes += lost_bytes as usize;
    }

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        if self.is_window_closed.load(Ordering::Relaxed) { 0 } else { UNLIMITED_WINDOW }
    }

    fn initial_window(&self) -> u64 {
        UNLIMITED_WINDOW
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
