//! Few reads at a time, where more would only fill the downlink. Their replies reserve no room there, and a read that is
//! slow asks more servers (`journal/bugs/a-sweep-on-a-narrow-downlink.md`).

use hivemesh_ids::PeerId;

use crate::inner::DhtInner;

/// With five, a client on 2 Mbps reached no more experts.
pub const RATIONED_READS_MAX: usize = 8;

impl DhtInner {
    /// A node that begins to watch is about to read the whole directory, and knows nothing of its link yet.
    fn rations_reads(&self) -> bool {
        self.net.was_downlink_full() || self.state().watchlist.awaits_leading_keys()
    }

    /// Runs a `read` from `peer` once it has a place, if it needs one. It gives that up as soon as it is overdue, since the
    /// peer may be dead.
    pub async fn rationed<T>(&self, peer: PeerId, read: impl Future<Output = T>) -> T {
        let mut read = std::pin::pin!(read);
        if self.rations_reads() {
            let _place = self.read_places.acquire().await;
            if let Some(reply) = self.world.within(self.query_timeout(peer), &mut read).await {
                return reply;
            }
        }
        read.await
    }
}
