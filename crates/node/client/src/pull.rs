//! Pulls of shards. Whatever travels, the caller is given the owner's weights, checked against their hash.

mod feed;
mod push;

use std::sync::Arc;

use hivemesh_ids::{Fingerprint, PartId};
use hivemesh_model::{Bits, Kernel, Quantized, stand_in};
use hivemesh_protocol::calls::{ForwardInput, ForwardItem, OutputBody};
use hivemesh_protocol::feed::body_bytes;

use crate::forward::ForwardCall;
use crate::{Answer, CallError, Client, Replies};

/// A shard's weights that the caller has.
#[derive(Clone, Debug)]
pub struct CachedShard {
    pub weights: Arc<Quantized>,
    pub fingerprint: Fingerprint,
}

pub struct ShardPull {
    pub part: PartId,
    /// If the owner remembers these weights, it sends only the deltas since. If not, it may answer `Rationed`.
    pub held: Option<CachedShard>,
    /// The likely size of the answer, for which room is kept on the link.
    pub expected_bytes: usize,
}

impl CachedShard {
    pub fn new(weights: Arc<Quantized>) -> Self {
        Self { fingerprint: weights.fingerprint(), weights }
    }
}

impl Client {
    /// They end as in [`Self::forward_streamed`].
    pub fn pull_streamed(&self, pulls: Vec<ShardPull>) -> Replies<Answer<Quantized>> {
        let call = |ShardPull { part, held, expected_bytes }| ForwardCall {
            item: ForwardItem {
                part,
                input: ForwardInput::Pull { held: held.as_ref().map(|held: &CachedShard| held.fingerprint) },
            },
            base: held.map(|held| held.weights),
            bytes: expected_bytes,
        };
        self.forward_calls(pulls.into_iter().map(call))
    }

    /// Pulls shards whole.
    pub fn pull(&self, shards: impl IntoIterator<Item = PartId>) -> Replies<Answer<Quantized>> {
        let whole_bytes = |part| Quantized::bytes_for(1, self.spec().shard_len(part), Bits::Eight);
        let pull = |part| ShardPull { part, held: None, expected_bytes: whole_bytes(part) };
        self.ordered_by_return(self.pull_streamed(shards.into_iter().map(pull).collect()))
    }
}

/// Applies an answer to `base`, and checks that the result is `len` weights with the hash `named`.
pub(crate) fn weights_of(
    body: OutputBody,
    base: Option<&Quantized>,
    len: usize,
    named: Fingerprint,
) -> Result<Quantized, CallError> {
    // No honest owner sends more than the whole would take, and applying more could hold up this thread.
    let is_brief = |base: &&Quantized| body_bytes(&body) <= base.wire_bytes();
    let weights = applied(&body, base.filter(is_brief), len, named);
    weights.ok_or_else(|| CallError::Invalid("the owner sent other weights than it named; pull again".into()))
}

fn applied(body: &OutputBody, base: Option<&Quantized>, len: usize, named: Fingerprint) -> Option<Quantized> {
    let deltas = if let OutputBody::Deltas(deltas) = body { deltas.len() } else { 0 };
    stand_in::charge_shard(Kernel::ShardPull, deltas as f64, len);
    let weights = match body {
        OutputBody::Whole(weights) => weights.clone(),
        OutputBody::Sums(..) => return None,
        OutputBody::Deltas(deltas) => deltas
            .iter()
            .try_fold(base?.clone(), |mut weights, delta| delta.apply(&mut weights).ok().map(|()| weights))?,
    };
    Some(weights).filter(|weights| weights.check_weights(len).is_ok() && weights.fingerprint() == named)
}
