//! Shards' weights that come without a pull. They are checked and recorded as a pull's are.

use std::time::Duration;

use hivemesh_ids::{CallId, PartId, PeerId, Version};
use hivemesh_model::Quantized;
use hivemesh_net::Signature;
use hivemesh_protocol::calls::{ForwardInput, ForwardItem};
use hivemesh_protocol::feed::{Change, DELTAS_KEPT};
use hivemesh_protocol::provenance::Served;
use hivemesh_world::history::{Event, Op};

use super::{CachedShard, applied};
use crate::message::ended;
use crate::{Answer, Client, Ticket};

impl Client {
    /// Who has proven that it owns the part in this version's epoch, unless there is a later one.
    pub fn owner_of_version(&self, part: PartId, version: Version) -> Option<PeerId> {
        let owners = self.shared.owners.lock();
        owners
            .proven_host(part)
            .filter(|&host| owners.is_proven(part, host, version) && !owners.is_deposed(part, version))
    }

    /// The weights that a change leads to from `base`, if they are those which the shard's owner has signed. It takes too
    /// long for the network's thread.
    pub fn apply_change(
        &self,
        part: PartId,
        (change, signature): &(Change, Signature),
        base: &Quantized,
    ) -> Option<(Quantized, Served)> {
        let owner = self.owner_of_version(part, change.version)?;
        let served = Served::of_one(owner, part, change.version, change.weights, *signature);
        let served = Some(served).filter(|served| change.deltas() <= DELTAS_KEPT && served.is_genuine())?;
        Some((applied(&change.body, Some(base), base.width(), change.weights)?, served))
    }

    /// Says that a step is about to use these copies, which their owners have vouched for. Each counts as a forward call,
    /// whose id the step's push takes. There is none for a copy that is older than what this client has been shown.
    pub fn read_copies(&self, copies: &[(PartId, Version, CachedShard)]) -> Vec<Option<CallId>> {
        // One lock covers checking and recording, so the history's order is the order of the checks.
        let (mut owners, mut events) = (self.shared.owners.lock(), Vec::new());
        let mut read = |(part, version, copy): &(PartId, Version, CachedShard)| {
            let (part, version, host) = (*part, *version, owners.proven_host(*part)?);
            owners.check_version(part, host, version).ok()?;
            let id = self.call_id(self.take_numbers(1));
            events.push(Event::Ask { part, op: Op::Forward, id, ago: Duration::ZERO });
            events.push(ended(part, Op::Forward, id, None, Some((version, copy.fingerprint))));
            Some((id, host))
        };
        let reads = Vec::from_iter(copies.iter().map(&mut read));
        self.world().record_all(&events);
        drop(owners);

        let offer_for_sampling = |(read, &(part, version, ref copy)): (Option<_>, &(_, _, CachedShard))| {
            let (id, host) = read?;
            let item = ForwardItem { part, input: ForwardInput::Pull { held: None } };
            if let Some(sampled) = self.shared.sampler.take(&[item]) {
                let (output, weights) = (Quantized::clone(&copy.weights), copy.fingerprint);
                let len = output.width();
                let ticket = Ticket { part, id, version, host, number: 0, len, visited: Vec::new() };
                sampled.finish(self, &Answer { output, version, weights, ticket });
            }
            Some(id)
        };
        reads.into_iter().zip(copies).map(offer_for_sampling).collect()
    }
}
