//! A swarm that stops together has nobody to hand over to. Once every member has saved and is stopping, none waits any
//! longer, and each keeps its folder. The run goes on later as it does after a blackout (`journal/bugs/stopping-together.md`).

use futures::StreamExt;
use futures::stream;
use hivemesh_node::Node;
use tokio::time::sleep;

use super::Volunteer;
use super::life::within;
use crate::limits::TICK;

/// A round of questions ends at the first member that stays, so in a swarm that goes on it takes no more than these.
const ASKED_AT_ONCE: usize = 8;
/// While some member stays, a round comes every so many ticks.
const TICKS_A_ROUND: u32 = 4;

pub const ALL_HAVE_STOPPED: &str = "Every other member has stopped too, so nobody could take over. All that was saved is still in this node's folder.";

/// To be run beside a handover. It never ends if this node has had steps to save, whose fate only the handover can tell.
pub async fn until_all_stop(volunteer: &Volunteer, node: &Node) {
    let has_saved_all = || {
        let status = node.status();
        (status.run_paused || status.progress.has_stopped()) && status.custody.unsaved_age_s == 0.0
    };
    while has_saved_all() {
        volunteer.state.lock().is_stopping = true;
        let are_stopping = within(node.net().world(), are_others_stopping(node.clone())).await == Some(true);
        // The others get this long to hear the same of this node, and then hear its goodbye.
        sleep(TICK * if are_stopping { 1 } else { TICKS_A_ROUND }).await;
        if are_stopping && has_saved_all() {
            return;
        }
    }
    volunteer.state.lock().is_stopping = false;
    std::future::pending().await
}

/// A member that has fallen silent may come back, and need this one to save its steps. So it takes a word from each.
async fn are_others_stopping(node: Node) -> bool {
    let (node, mut members) = (&node, node.dht().met());
    members.extend(node.dht().peers());
    members.sort();
    members.dedup();
    let is_stopping = async |member| {
        node.net().has_left(member)
            || node
                .profile_of(member, false)
                .await
                .map_or_else(|| node.net().has_left(member), |said| said.is_stopping)
    };
    let knows_any = !members.is_empty();
    knows_any
        && stream::iter(members)
            .map(is_stopping)
            .buffer_unordered(ASKED_AT_ONCE)
            .all(std::future::ready)
            .await
}
