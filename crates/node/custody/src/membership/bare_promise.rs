//! A promise that is kept in the name of an empty file, which a full disk still takes.
//!
//! A short list of witnesses needs every promise to restart, but only a majority to go on afterwards.

use std::io;

use hivemesh_world::Disk;

use crate::witness::{Ballot, WitnessRecord};

fn prefix(council: u16) -> String {
    format!("promise-{council}-")
}

/// The promises that this disk has beside its record.
pub async fn list(disk: &dyn Disk, council: u16) -> io::Result<Vec<String>> {
    disk.list(&prefix(council)).await
}

/// Returns the file's name once the record's promise is durable.
pub async fn write(disk: &dyn Disk, council: u16, record: &WitnessRecord) -> io::Result<String> {
    let Ballot { generation, era } = record.promised;
    let offer = blake3::Hash::from(record.offer.unwrap_or_default());
    let name = format!("{}{generation}-{era}-{offer}", prefix(council));
    disk.write(&name, Default::default()).await?;
    disk.sync(&name).await.map(|()| name)
}

fn read(name: &str) -> Option<(Ballot, [u8; 32])> {
    let [_, _, generation, era, offer] = Vec::from_iter(name.split('-'))[..] else { return None };
    let ballot = Ballot { generation: generation.parse().ok()?, era: era.parse().ok()? };
    Some((ballot, blake3::Hash::from_hex(offer).ok()?.into()))
}

/// Binds the record by those of the promises that are later than its own.
pub fn restore(record: &mut WitnessRecord, names: &[String]) {
    for (promised, offer) in names.iter().filter_map(|name| read(name)) {
        if promised > record.promised {
            (record.promised, record.offer) = (promised, Some(offer));
        }
    }
}

#[test]
fn a_promise_that_a_full_disk_has_taken_binds_after_a_power_cut() {
    hivemesh_testbed::run(1, async |bed| {
        let (machine, mut promised) = (bed.machine(), WitnessRecord::default());
        (promised.promised, promised.offer) = (Ballot { generation: 1, era: 70_000_000 }, Some([7; 32]));
        machine.disk().set_full(true);
        let world = machine.boot().0;
        machine.run(write(world.disk(), 3, &promised)).await.unwrap().unwrap();
        machine.power_loss();

        let names = list(machine.disk(), 3).await.unwrap();
        let (mut earlier, mut later) = (WitnessRecord::default(), WitnessRecord::default());
        later.promised.generation = 2;
        let before = later.clone();
        [&mut earlier, &mut later].into_iter().for_each(|record| restore(record, &names));
        assert_eq!((earlier, later), (promised, before));
    });
}
