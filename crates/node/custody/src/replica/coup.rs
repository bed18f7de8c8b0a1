//! A leader with only one other voter can't be outvoted. So a council may shrink that far only because its other voters have gone,
//! are leaving or can't write. Otherwise no follower signs for it, the leader stalls, and the council restarts with the voters that it had.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::Replica;
use crate::consensus::Configuration;
use crate::limits::VOTERS_MIN;
use crate::wire::AskStance;

/// Two of the longest round trips. It leaves time to answer the leader's call.
const ANSWER_AWAITED: Duration = Duration::from_secs(2);

impl Replica {
    /// Whether `next` leaves only two voters, though another of the last confirmed state could go on voting.
    pub(super) async fn is_coup(&self, next: &Configuration) -> bool {
        let (left, directory) = (next.next_voters(), &self.directory);
        if left.len() > VOTERS_MIN {
            return false;
        }
        let before = self.state.lock().raft.base().map(|(_, base)| base.state.configuration.next_voters());
        let removed = before
            .into_iter()
            .flatten()
            .filter(|&peer| !left.contains(&peer) && !directory.net.is_silent(peer));
        let question = &AskStance { council: self.council, generation: self.generation, signers: u64::MAX };
        let could_vote = async |peer| {
            let answer = directory.call(peer, question, ANSWER_AWAITED).await;
            matches!(answer, Ok(Some((stance, _))) if stance.life.is_some() && !stance.is_leaving)
        };
        removed.map(could_vote).collect::<FuturesUnordered<_>>().any(std::future::ready).await
    }
}
