//! Small files that a node keeps for its next life. Peers can replace any of them.

use std::io;

use hivemesh_world::World;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// `None` if the file is missing or unreadable.
pub(crate) async fn read<T: DeserializeOwned>(world: &World, name: &str) -> Option<T> {
    postcard::from_bytes(&world.disk().read(name).await.ok()??).ok()
}

pub(crate) async fn write<T: Serialize + Sync>(world: &World, name: &str, note: &T) -> io::Result<()> {
    world.disk().replace(name, postcard::to_stdvec(note).map_err(io::Error::other)?.into()).await
}

/// For notes whose loss costs only time.
pub(crate) async fn write_or_warn<T: Serialize + Sync>(world: &World, name: &str, note: &T) {
    if let Err(error) = write(world, name, note).await {
        tracing::info!("could not write the {name} file: {error}");
    }
}
