//! Since when this node has followed its council's chain. If the council turns out to have split, that shows which half
//! was there first (`fork.rs` in the `trust` crate).

use std::io;

use hivemesh_trust::Chain;
use hivemesh_world::format::Format;

use super::CouncilMembership;
use crate::snapshots::calendar::own_date_s;

/// The chain's [history](Chain::history), and the date in Unix seconds.
pub type Followed = ((u32, u64), u64);

const FOLLOWED: Format<Followed> = Format::new("followed since", 1);

impl CouncilMembership {
    pub fn followed_since_s(&self, history: (u32, u64)) -> Option<u64> {
        self.followed.lock().filter(|&(followed, _)| followed == history).map(|(_, since_s)| since_s)
    }

    pub(super) async fn load_followed(&self) -> io::Result<()> {
        let followed = self.world().disk().load(&self.followed_name(), &FOLLOWED).await?;
        *self.followed.lock() = followed;
        Ok(())
    }

    pub(super) fn note_followed(&self) {
        let Some(history) = self.context.directory.with_chain(self.council, Chain::history).flatten() else {
            return;
        };
        let followed = &mut *self.followed.lock();
        if followed.is_some_and(|(known, _)| known == history) {
            return;
        }
        let file = FOLLOWED.encode(followed.insert((history, own_date_s(self.world()))));
        let (world, name) = (self.world().clone(), self.followed_name());
        self.world().spawn(async move {
            if let Err(error) = world.disk().replace(&name, file.into()).await {
                tracing::info!(name, %error, "can't write down since when this node follows a council");
            }
        });
    }

    fn followed_name(&self) -> String {
        format!("mandate-{}-since", self.council)
    }
}

#[test]
fn golden() {
    hivemesh_testbed::golden::file(&FOLLOWED);
    hivemesh_testbed::golden::call::<hivemesh_trust::AskFollowedSince>();
}
