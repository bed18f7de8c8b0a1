//! Sends a refused message again, in time that its round would spend waiting for further hosts anyway.

use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;
use hivemesh_protocol::calls::Refusal;

use crate::{CallError, Client};

/// The queue that refused the message gets this long to drain.
const RETRY_PAUSE: Duration = Duration::from_millis(200);

impl Client {
    /// Whether to send a message once more, now that it has had this reply. If so, it first waits.
    pub(crate) async fn pauses_to_retry<T>(
        &self,
        host: PeerId,
        reply: &Result<Vec<Result<T, Refusal>>, CallError>,
        deadline: Instant,
    ) -> bool {
        let is_refused = reply
            .as_ref()
            .is_ok_and(|results| results.iter().all(|result| matches!(result, Err(Refusal::Busy))));
        let Some(until) = self.retries_until.filter(|_| is_refused) else { return false };
        let reply_due = self.world().now() + RETRY_PAUSE + self.net().round_trip(host).unwrap_or_default();
        if reply_due > until.min(deadline) {
            return false;
        }
        self.world().meter().count("messages_retried", "", 1);
        self.world().sleep(RETRY_PAUSE).await;
        true
    }
}
