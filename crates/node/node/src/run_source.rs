//! Where a node's run file comes from: its own disk, the organiser's key, or a member.

use std::net::SocketAddr;
use std::sync::Arc;

use hivemesh_dht::Dht;
use hivemesh_ids::FoundingId;
use hivemesh_net::Net;
use hivemesh_run::{OrderSet, RunFile, SignedRunFile};
use hivemesh_trust::FoundingKey;
use hivemesh_world::Disk;
use hivemesh_world::World;
use rand::Rng as _;

use crate::bootstrap::{self, DIAL_TIMEOUT, JoinReply, JoinRequest};
use crate::order_gossip::OrderGossip;
use crate::state_file::StateFile;
use crate::{JoinError, NodeConfig};

/// The file keeps the name that it has on members' disks.
const FILE: StateFile<SignedRunFile> = StateFile::new("charter", 1);

/// The signed run file in a node's folder, if it has one that this release reads. The folder is left as it is.
pub async fn stored_run_file(disk: &dyn Disk) -> Option<SignedRunFile> {
    FILE.format.decode(&disk.read(FILE.name).await.ok()??).ok()
}

/// Whether this file of a node's disk is one that it is handed as it joins, before it has any save, text or duty.
pub fn is_bookkeeping(name: &str) -> bool {
    [FILE.name, "orders", "peers", "issuers", "swarm-size", "scores", "credit", "credit-due"].contains(&name)
}

/// Sets aside a stored run file that is damaged. One of another run stays, since that run's copies would be taken for old saves of
/// this one, and dropped.
async fn make_way_for(signed: &SignedRunFile, disk: &dyn Disk) -> Result<(), JoinError> {
    let Some(file) = disk.read(FILE.name).await? else { return Ok(()) };
    if is_of_another_run(&file, signed) {
        return Err(JoinError::OtherRun);
    }
    Ok(disk.set_aside(FILE.name, &file).await?)
}

/// A wrong bit in a length shifts every later field, so that none agrees with the run's. But bytes are then left over.
fn is_of_another_run(file: &[u8], signed: &SignedRunFile) -> bool {
    let Ok((_, body)) = FILE.format.split(file) else { return false };
    postcard::take_from_bytes::<SignedRunFile>(body)
        .is_ok_and(|(stored, rest)| rest.is_empty() && stored.is_unrelated_to(signed))
}

pub(crate) struct LoadedRun {
    pub run: RunFile,
    /// Only while founding.
    pub founding_key: Option<FoundingKey>,
    pub signed: SignedRunFile,
    on_disk: bool,
}

impl LoadedRun {
    /// The run file that needs no peer: the one on disk, or else that of the run which this node founds.
    pub async fn local(world: &World, config: &NodeConfig) -> Result<Option<Self>, JoinError> {
        let (organiser, invited_to) = (config.invite.organiser(), config.invite.founding());
        let open = |file: &[u8]| {
            let signed = FILE.format.decode(file).ok()?;
            Some(Self { run: signed.open(organiser).ok()?, founding_key: None, signed, on_disk: true })
        };
        if let Some(loaded) = world.disk().read(FILE.name).await?.and_then(|file| open(&file)) {
            let is_another = invited_to.is_some_and(|founding| founding != loaded.founding());
            return if is_another { Err(JoinError::OtherFounding) } else { Ok(Some(loaded)) };
        }
        // An invite that names a founding shows that there has been one.
        let Some(founding) = config.founding.as_ref().filter(|_| invited_to.is_none()) else {
            return Ok(None);
        };
        // The founder reads the run file as everyone else will, from what was signed.
        let run = RunFile { founder: Some(config.identity.id().to_string()), ..founding.run.clone() };
        let signed = founding.organiser.sign_run_file(&run, FoundingId(world.rng().random()));
        make_way_for(&signed, world.disk()).await?;
        let founding_key = Some(FoundingKey::founding(founding.organiser.identity()));
        Ok(Some(Self { run: signed.open(organiser)?, founding_key, signed, on_disk: false }))
    }

    /// Starts looking for peers. A node without a `local` run file waits until a member has sent it one.
    pub async fn local_or_fetched(
        local: Option<Self>,
        net: &Net,
        dht: &Dht,
        orders: &OrderGossip,
        config: &NodeConfig,
        remembered: &[SocketAddr],
    ) -> Result<Self, JoinError> {
        let world = net.world();
        let mut addresses = config.invite.addresses().to_vec();
        addresses.extend(remembered.iter().filter(|known| !config.invite.addresses().contains(known)));

        let Some(loaded) = local else {
            // A host name that leads nowhere yet is worth waiting for: whoever started this node goes on looking it up.
            if addresses.is_empty() && config.invite.host_names().is_empty() {
                return Err(JoinError::NoAnswer);
            }
            let (run, reply) = bootstrap::join(net, dht, &config.invite, &addresses, None).await?;
            make_way_for(&reply.run_file, world.disk()).await?;
            orders.set_run(&run);
            orders.merge(reply.orders);
            return Ok(Self { run, founding_key: None, signed: reply.run_file, on_disk: false });
        };
        if loaded.on_disk {
            let (dht, deadline) = (dht.clone(), world.now() + DIAL_TIMEOUT);
            world.spawn(async move {
                if let Err(error) = dht.join(&addresses, deadline).await {
                    tracing::debug!("no peer yet ({error}); the DHT goes on trying");
                }
            });
        }
        Ok(loaded)
    }

    pub fn founding(&self) -> FoundingId {
        self.signed.founding()
    }

    /// Stores the run file and serves it to newcomers. A founder calls this once custody has started. If it dies
    /// before then, it has let nobody in and founds again. If it dies later, it finds the file on its disk and
    /// doesn't.
    pub async fn store_and_serve(&self, net: &Net, orders: Arc<OrderGossip>) -> Result<(), JoinError> {
        if self.founding_key.is_some() {
            FILE.write(net.world(), &self.signed).await?;
        } else if !self.on_disk {
            FILE.write_or_warn(net.world(), &self.signed).await;
        }
        let signed = self.signed.clone();
        net.serve::<JoinRequest, _, _>(move |_, _| {
            let (run_file, orders) = (signed.clone(), orders.clone());
            async move {
                orders.catch_up_on_bans().await;
                JoinReply { run_file, orders: orders.read(OrderSet::signed) }
            }
        });
        Ok(())
    }
}

#[test]
fn no_wrong_bit_makes_a_stored_run_file_another_runs() {
    let run = RunFile::new("loom", hivemesh_model::ModelSpec::tiny());
    let [own, other] = [1, 2].map(|seed| {
        let founding = FoundingId((u64::MAX - u64::from(seed)).try_into().unwrap());
        hivemesh_run::Organiser::from_seed([seed; 32]).sign_run_file(&run, founding)
    });
    let (sound, mut shifted) = (FILE.format.encode(&own), 0);
    for bit in 0..8 * sound.len() {
        let mut file = sound.clone();
        file[bit / 8] ^= 1 << (bit % 8);
        assert!(!is_of_another_run(&file, &own), "bit {bit}");
        shifted += u32::from(FILE.format.decode(&file).is_ok_and(|stored| stored.is_unrelated_to(&own)));
    }
    assert!(shifted > 0 && is_of_another_run(&sound, &other));
}

#[test]
fn golden() {
    hivemesh_testbed::golden::file(&FILE.format);
}
