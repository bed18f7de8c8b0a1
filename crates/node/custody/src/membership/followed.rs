//! Since when this node has followed its council's chain. If the council turns out to have split, that shows which half
//! was there first (`fork.rs` in the `trust` crate).

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hivemesh_trust::{AskFollowedSince, Chain};
use hivemesh_world::format::Format;

use super::CouncilMembership;
use crate::limits::CALL_TIME;
use crate::snapshots::calendar::own_date_s;

/// The chain's [history](Chain::history), and the date in Unix seconds.
pub type Followed = ((u32, u64), u64);

const FOLLOWED: Format<Followed> = Format::new("followed since", 1);
/// A newcomer has more urgent calls to make first.
const SIGNERS_ASKED_AFTER: Duration = Duration::from_secs(15);
const SIGNERS_ASKED: usize = 8;
/// The earliest dates may be a liar's and a wrong clock's.
const DATES_DOUBTED: usize = 2;

impl CouncilMembership {
    pub fn followed_since_s(&self, history: (u32, u64)) -> Option<u64> {
        self.followed.lock().filter(|&(followed, _)| followed == history).map(|(_, since_s)| since_s)
    }

    pub(super) async fn load_followed(&self) -> io::Result<()> {
        let followed = self.world().disk().load(&self.followed_name(), &FOLLOWED).await?;
        *self.followed.lock() = followed;
        Ok(())
    }

    pub(super) fn note_followed(self: &Arc<Self>) {
        let Some(history) = self.context.directory.with_chain(self.council, Chain::history).flatten() else {
            return;
        };
        let followed = &mut *self.followed.lock();
        if followed.is_none_or(|(known, _)| known != history) {
            *followed = Some((history, own_date_s(self.world())));
            self.world().spawn(self.clone().inherit_date(history));
        }
    }

    /// A newcomer takes over an earlier date from the signers. Otherwise there would be no witnesses once the first members
    /// have gone, and a node that had slept through a merge could never leave the half that was given up.
    async fn inherit_date(self: Arc<Self>, history: (u32, u64)) {
        let (directory, council) = (&self.context.directory, self.council);
        self.write_followed().await;
        self.world().sleep(SIGNERS_ASKED_AFTER).await;
        let ask = async |peer| {
            let since_s =
                directory.call(peer, &AskFollowedSince { council, history }, CALL_TIME).await.ok()?;
            since_s.filter(|_| directory.net.member_behind(peer) == peer)
        };
        let signers = directory.signers(council, &[self.context.id()]).into_iter().take(SIGNERS_ASKED);
        let mut dates: Vec<u64> = join_all(signers.map(ask)).await.into_iter().flatten().collect();
        dates.sort_unstable();
        let Some(&told_s) = dates.get(DATES_DOUBTED) else { return };
        if self.followed_since_s(history).is_some_and(|own_s| told_s < own_s) {
            *self.followed.lock() = Some((history, told_s));
            self.write_followed().await;
        }
    }

    async fn write_followed(&self) {
        let Some(followed) = *self.followed.lock() else { return };
        let name = self.followed_name();
        if let Err(error) = self.world().disk().replace(&name, FOLLOWED.encode(&followed).into()).await {
            tracing::info!(name, %error, "can't write down since when this node follows a council");
        }
    }

    fn followed_name(&self) -> String {
        format!("mandate-{}-since", self.council)
    }
}

#[test]
fn golden() {
    hivemesh_testbed::golden::file(&FOLLOWED);
    hivemesh_testbed::golden::call::<AskFollowedSince>();
}
