//! Which pieces a node copies for the swarm's sake, and which it gives up.

use futures::future::{join, join_all};

use super::Shelves;
use crate::Manifest;
use crate::limits::{CENSUS_EVERY_URGENT, COPIES_AT_ONCE, COPIES_WANTED, NEAREST_KEEPERS, WRITE_RETRY};

impl Shelves {
    pub(super) async fn keep(&self, manifest: &Manifest) {
        let world = self.net.world();
        let copy = async || {
            loop {
                if self.copy_one(manifest).await.is_none() {
                    world.sleep(CENSUS_EVERY_URGENT).await;
                }
            }
        };
        let shrink = async {
            loop {
                while self.disk_bytes(manifest) > *self.disk_bytes_max.lock()
                    && let Some((_, piece)) = self.most_spare(manifest)
                {
                    self.cache.remove(manifest.pieces[piece]).await;
                }
                world.sleep(CENSUS_EVERY_URGENT).await;
            }
        };
        join(join_all((0..COPIES_AT_ONCE).map(|_| copy())), shrink).await;
    }

    /// `None` if nothing needed copying, or it couldn't be fetched now.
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
            Some(self.cache.write(manifest.pieces[piece], bytes).await)
        };
        let written = copy.await;
        self.coming.lock().remove(&piece);
        if !written? {
            self.net.world().sleep(WRITE_RETRY).await;
        }
        Some(())
    }

    /// A piece that this node should copy, and how many copies it is seen to have.
    fn most_wanted(&self, manifest: &Manifest, has_room: bool) -> Option<(u16, usize)> {
        let members = self.dht.members();
        let (census, coming) = (self.census.lock(), self.coming.lock());
        let distance = |piece: usize, peer| manifest.pieces[piece].distance_to(peer);
        let is_ours = |piece| {
            let own = distance(piece, self.net.id());
            members.iter().filter(|&&member| distance(piece, member) < own).nth(NEAREST_KEEPERS - 1).is_none()
        };
        // Everybody sees the same rare pieces, and taking the nearest first shares them out. Only a last copy
        // goes ahead of that, or the very rarest if another must be given up for it.
        let urgency = |copies: u16| if has_room { copies.min(2) } else { copies };
        (0..manifest.pieces.len())
            .filter(|piece| !self.cache.holds(manifest.pieces[*piece]) && !coming.contains(piece))
            .map(|piece| (census.copies(piece), piece))
            .filter(|&(copies, piece)| copies > 0 && (copies < COPIES_WANTED || has_room && is_ours(piece)))
            .min_by_key(|&(copies, piece)| (urgency(copies), distance(piece, self.net.id())))
    }

    /// The cached piece that can best be spared, and how many of its holders are nearer to it than this node.
    ///
    /// Counting all holders would not do: each would see the others, and all would drop it together.
    /// Whatever anyone believes, the holders nearest to a piece never see enough who are nearer.
    fn most_spare(&self, manifest: &Manifest) -> Option<(u16, usize)> {
        let census = self.census.lock();
        let nearer = |piece: usize| {
            let distance = |peer| manifest.pieces[piece].distance_to(peer);
            census.holders(piece).filter(|&holder| distance(holder) < distance(self.net.id())).count() as u16
        };
        let cached =
            (0..manifest.pieces.len()).filter(|&piece| self.cache.has_cached(manifest.pieces[piece]));
        cached.map(|piece| (nearer(piece), piece)).max()
    }
}
