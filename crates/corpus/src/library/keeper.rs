//! Which pieces a node copies for the swarm's sake, and which it gives up.

use futures::future::join_all;

use super::Shelves;
use crate::Manifest;
use crate::census::Census;
use crate::limits::{
    CENSUS_EVERY_URGENT, COPIES_AT_ONCE, COPIES_WANTED, NEAREST_KEEPERS, SMALL_SWARM_PEERS_MAX,
};

impl Shelves {
    pub(super) async fn keep(&self, manifest: &Manifest) {
        join_all((0..crate::v("L") as usize).map(|lane| async move {
            loop {
                if lane == 0 {
                    self.shrink(manifest).await;
                }
                if self.copy_one(manifest).await.is_none() {
                    self.net.world().sleep(CENSUS_EVERY_URGENT).await;
                }
            }
        }))
        .await;
    }

    async fn shrink(&self, manifest: &Manifest) {
        while self.disk_bytes(manifest) > *self.disk_bytes_max.lock()
            && let Some((_, piece)) = self.most_spare(manifest)
        {
            self.cache.remove(manifest.pieces[piece]).await;
        }
    }

    /// `None` if nothing needed copying, or it couldn't be done now.
    async fn copy_one(&self, manifest: &Manifest) -> Option<()> {
        let has_room = self.has_room(manifest);
        // Trades are made one at a time, so that two can't count on the same spare piece.
        if !has_room && !self.coming.lock().is_empty() {
            return None;
        }
        let (copies, piece) = self.most_wanted(manifest, has_room)?;
        // A full cache trades for it only a piece that stays the commoner of the two.
        let spare = match has_room {
            true => None,
            false => Some(self.most_spare(manifest).filter(|&(nearer, _)| nearer >= copies + 2)?),
        };
        self.coming.lock().insert(piece);
        let copy = async {
            let bytes = self.obtain(manifest, piece).await?;
            if let Some((_, spare)) = spare {
                self.cache.remove(manifest.pieces[spare]).await;
            }
            self.cache.write(manifest.pieces[piece], bytes).await.then_some(())
        };
        let copied = copy.await;
        self.coming.lock().remove(&piece);
        copied
    }

    /// A piece that this node should copy, and how many copies it is seen to have.
    fn most_wanted(&self, manifest: &Manifest, has_room: bool) -> Option<(u16, usize)> {
        let is_small = self.dht.members_known() <= SMALL_SWARM_PEERS_MAX;
        let (census, coming) = (self.census.lock(), self.coming.lock());
        let is_ours = |piece| has_room && is_small && self.nearer(&census, manifest, piece) < crate::v("K") as u16;
        (0..manifest.pieces.len())
            .filter(|piece| !self.cache.holds(manifest.pieces[*piece]) && !coming.contains(piece))
            .map(|piece| (census.copies(piece), piece))
            .filter(|&(copies, piece)| copies > 0 && (copies < COPIES_WANTED || is_ours(piece)))
            // Everybody sees the same rarest pieces. Taking the nearest first shares them out.
            .min_by_key(|&(copies, piece)| (if has_room { copies.min(crate::v("R") as u16) } else { copies }, manifest.pieces[piece].distance_to(self.net.id())))
    }

    /// The cached piece that can best be spared, and how many of its holders are nearer to it than this node.
    ///
    /// Counting all holders would not do: each would see the others, and all would drop it together.
    /// Whatever anyone believes, the holders nearest to a piece never see enough who are nearer.
    fn most_spare(&self, manifest: &Manifest) -> Option<(u16, usize)> {
        let census = self.census.lock();
        let cached =
            (0..manifest.pieces.len()).filter(|&piece| self.cache.has_cached(manifest.pieces[piece]));
        cached.map(|piece| (self.nearer(&census, manifest, piece), piece)).max()
    }

    fn nearer(&self, census: &Census, manifest: &Manifest, piece: usize) -> u16 {
        let distance = |peer| manifest.pieces[piece].distance_to(peer);
        census.holders(piece).filter(|&holder| distance(holder) < distance(self.net.id())).count() as u16
    }
}
