//! Copies one of the client's ordinary calls, so that its answer can be checked. The host can't tell which.

use futures::channel::oneshot;
use hivemesh_ids::{CallId, PartId, PeerId, Version};
use hivemesh_model::{Quantized, Served};
use hivemesh_protocol::calls::{ForwardInput, ForwardItem};
use parking_lot::Mutex;

use crate::{Answer, Client, Gradient, GradientAck, InputGradient};

pub struct CallSample {
    pub host: PeerId,
    pub version: Version,
    pub answer: Served,
}

#[derive(Default)]
pub(crate) struct CallSampler {
    forward: Wanted<PartId, (CallId, CallSample)>,
    /// The forward call whose backward call is wanted, for the gradient that it sends and the reply.
    backward: Wanted<CallId, (Gradient, GradientAck<InputGradient>)>,
}

type Wanted<Key, Copy> = Mutex<Option<(Key, oneshot::Sender<Copy>)>>;

/// A call that is being copied.
pub(crate) struct SampledCall {
    pub part: PartId,
    input: ForwardInput,
    sender: oneshot::Sender<(CallId, CallSample)>,
}

impl Client {
    /// The next forward call that this client makes to `part`. `None` if that fails, or another sample is asked for.
    pub async fn sample(&self, part: PartId) -> Option<CallSample> {
        Some(copy_of(&self.shared.sampler.forward, part).await?.1)
    }

    /// The backward call that follows the next forward call to an expert. It never ends if there is none.
    pub async fn sample_backward(&self, part: PartId) -> Option<CallSample> {
        let (id, CallSample { host, mut version, answer }) =
            copy_of(&self.shared.sampler.forward, part).await?;
        let Served::Expert { input, .. } = answer else { return None };
        let (sent, ack) = copy_of(&self.shared.sampler.backward, id).await?;
        let InputGradient::Rows(output) = ack.input_gradient else { return None };
        version.step = version.step.saturating_add(ack.staleness.into());
        let gradient = Some(sent.payload.rows()?.clone());
        Some(CallSample { host, version, answer: Served::Expert { input, gradient, output } })
    }

    /// A trainer shows each of its backward calls to this.
    pub fn offer_for_sampling(&self, sent: &Gradient, ack: &GradientAck<InputGradient>) {
        if let Some((_, sender)) =
            self.shared.sampler.backward.lock().take_if(|(id, _)| *id == sent.ticket.id)
        {
            let _nobody_waits = sender.send((sent.clone(), ack.clone()));
        }
    }
}

async fn copy_of<Key, Copy>(wanted: &Wanted<Key, Copy>, key: Key) -> Option<Copy> {
    let (sender, receiver) = oneshot::channel();
    *wanted.lock() = Some((key, sender));
    receiver.await.ok()
}

impl CallSampler {
    pub fn take(&self, items: &[ForwardItem]) -> Option<SampledCall> {
        let wanted = &mut *self.forward.lock();
        let item = wanted.as_ref().and_then(|(part, _)| items.iter().find(|item| item.part == *part))?;
        wanted.take().map(|(part, sender)| SampledCall { part, input: item.input.clone(), sender })
    }
}

impl SampledCall {
    pub fn finish(self, Answer { output, version, ticket, .. }: &Answer<Quantized>) {
        let answer = match self.input {
            ForwardInput::Rows(input) => Served::Expert { input, gradient: None, output: output.clone() },
            ForwardInput::Pull { .. } => Served::Shard { weights: output.clone() },
        };
        let sample = CallSample { host: ticket.host, version: *version, answer };
        let _nobody_waits = self.sender.send((ticket.id, sample));
    }
}
