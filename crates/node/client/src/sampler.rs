//! Copies one of the client's ordinary calls, so that its answer can be checked. The host can't tell which.

use futures::channel::oneshot;
use hivemesh_ids::{CallId, PartId, PeerId, Version};
use hivemesh_model::{Bits, Choice, Quantized, Served, SumShare};
use hivemesh_protocol::calls::{ForwardInput, ForwardItem};
use parking_lot::Mutex;
use rand::seq::IndexedRandom as _;

use crate::{Answer, Client, Gradient, GradientAck, InputGradient};

pub struct CallSample {
    pub host: PeerId,
    pub version: Version,
    pub answer: Served,
    /// If the answer is a sum, its other experts, with their versions and shares.
    pub others: Vec<(PartId, Version, f32)>,
}

/// A sample, with its call and, if it is a sum, which of the call's rows it is.
type ForwardCopy = (CallId, usize, CallSample);

#[derive(Default)]
pub(crate) struct CallSampler {
    forward: Wanted<PartId, ForwardCopy>,
    /// The forward call whose backward call is wanted, for the gradient that it sends and the reply.
    backward: Wanted<CallId, (Gradient, GradientAck<InputGradient>)>,
}

type Wanted<Key, Copy> = Mutex<Option<(Key, oneshot::Sender<Copy>)>>;

/// A call that is being copied.
pub(crate) struct SampledCall {
    part: PartId,
    /// Among its message's items.
    pub place: usize,
    item: ForwardItem,
    sender: oneshot::Sender<ForwardCopy>,
}

impl Client {
    /// The next forward call that this client makes to `part`. `None` if that fails, or another sample is asked for.
    pub async fn sample(&self, part: PartId) -> Option<CallSample> {
        Some(copy_of(&self.shared.sampler.forward, part).await?.2)
    }

    /// The backward call that follows the next forward call to an expert. It never ends if there is none.
    pub async fn sample_backward(&self, part: PartId) -> Option<CallSample> {
        let (id, row, mut sample) = copy_of(&self.shared.sampler.forward, part).await?;
        let (sent, ack) = copy_of(&self.shared.sampler.backward, id).await?;
        if matches!(ack.input_gradient, InputGradient::Partial(..)) {
            return None;
        }
        let (dy, dx) = (sent.payload.rows()?, ack.input_gradient.rows()?);
        match &mut sample.answer {
            Served::Expert { gradient, output, .. } => (*gradient, *output) = (Some(dy.clone()), dx.clone()),
            Served::Sum { gradient, output, .. } => {
                (*gradient, *output) = (Some(self.one_row(dy, row)?), self.one_row(dx, row)?)
            }
            Served::Shard { .. } => return None,
        }
        for version in sample.others.iter_mut().map(|other| &mut other.1).chain([&mut sample.version]) {
            version.step = version.step.saturating_add(ack.staleness.into());
        }
        Some(sample)
    }

    fn one_row(&self, rows: &Quantized, row: usize) -> Option<Quantized> {
        let width = self.spec().expert_width;
        Some(Quantized::new(rows.dequantize(width).ok()?.chunks(width).nth(row)?, width, Bits::Eight))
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
        let (part, _) = wanted.as_ref()?;
        let place = items.iter().position(|item| item.parts().any(|own| own == *part))?;
        wanted.take().map(|(part, sender)| SampledCall { part, place, item: items[place].clone(), sender })
    }
}

impl SampledCall {
    pub fn finish(self, client: &Client, answer: &Answer<Quantized>) {
        if let Some((row, sample)) = self.sample(client, answer) {
            let _nobody_waits = self.sender.send((answer.ticket.id, row, sample));
        }
    }

    /// Checking a sum takes the save of each expert in it, so it is of one row. That is drawn by how much of it the part gave.
    fn sample(&self, client: &Client, answer: &Answer<Quantized>) -> Option<(usize, CallSample)> {
        let Answer { output, version, ticket, .. } = answer;
        let whole = |answer| CallSample { host: ticket.host, version: *version, answer, others: Vec::new() };
        let (input, mix) = match &self.item.input {
            ForwardInput::Mixed(input, mix) => (input, mix),
            ForwardInput::Rows(input) => {
                let answer = Served::Expert { input: input.clone(), gradient: None, output: output.clone() };
                return Some((0, whole(answer)));
            }
            ForwardInput::Pull { .. } => return Some((0, whole(Served::Shard { weights: output.clone() }))),
        };
        let (width, sums) = (client.spec().expert_width, client.output_rows(output, ticket).ok()?);
        let choices = mix.choices(sums.len() / width);
        let own =
            Vec::from_iter(choices.iter().filter(|choice| ticket.part.0 + choice.offset == self.part.0));
        let weight = |choice: &&Choice| {
            let squares = sums[choice.row * width..][..width].iter().map(|value| f64::from(*value).powi(2));
            f64::from(choice.share).powi(2) * squares.sum::<f64>().max(1e-30)
        };
        let &&Choice { row, share, offset } = own.choose_weighted(&mut client.world().rng(), weight).ok()?;
        let describe = |offset, share| {
            let visited = ticket.visited.iter().find(|one| one.part.0 == ticket.part.0 + offset)?;
            Some((visited.part, visited.version, share))
        };
        let others = choices.iter().filter(|other| other.row == row && other.offset != offset);
        let others = others.map(|other| describe(other.offset, other.share)).collect::<Option<_>>()?;
        let (input, output) = (client.one_row(input, row)?, client.one_row(output, row)?);
        let answer = Served::Sum {
            input,
            gradient: None,
            output,
            share: SumShare { own: share, of_others: Vec::new() },
        };
        Some((row, CallSample { host: ticket.host, version: describe(offset, share)?.1, answer, others }))
    }
}
