//! Files that this node can't read. It keeps them, counts them against its disk limit, and says so.
//!
//! A bundle stays under its own name, where another build or `export --from-folders` may make more of
//! it. Any other file must make way for a new one of the same name, so it has been renamed ("set aside").

use hivemesh_world::SET_ASIDE_PREFIX;

use super::{CheckpointStore, UnconfirmedFiles};

impl CheckpointStore {
    /// Counts the files that have been set aside or kept as unconfirmed, and stops counting those that a person has deleted.
    pub async fn count_unreadable(&self) {
        let disk = self.world.disk();
        let Ok(names) = disk.list("").await else { return };
        self.state.lock().index.retain_unreadable(&names);
        self.state.lock().unconfirmed = UnconfirmedFiles::among(&names);
        for name in names.iter().filter(|name| name.starts_with(SET_ASIDE_PREFIX)) {
            if !self.state.lock().index.unreadable().contains_key(name.as_str()) {
                let bytes = disk.read(name).await.ok().flatten().map_or(0, |file| file.len());
                self.state.lock().index.note_unreadable(name, bytes as u64);
            }
        }
    }

    /// Their names and sizes.
    pub fn unreadable(&self) -> Vec<(String, u64)> {
        self.state.lock().index.unreadable().iter().map(|(name, &bytes)| (name.to_string(), bytes)).collect()
    }
}
