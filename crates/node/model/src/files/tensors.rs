//! A model's tensors, and where in which file each lies.
//!
//! Every size follows from the spec. So all headers can be written first, and then each part in its place,
//! in whatever order the parts arrive.

use std::collections::BTreeMap;

use hivemesh_ids::PartId;

use super::FloatType;
use super::derived::Derived;
use crate::ModelSpec;
use crate::architecture::layout::{Block, Weight};

pub const EXPERT_WEIGHTS: [Weight; 2] = [Weight::ExpertInput, Weight::ExpertOutput];

/// Numbers that go into a file as the swarm saved them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Saved {
    Trunk(Weight),
    Expert(PartId, Weight),
    /// Every expert's routing bias.
    Biases,
}

pub enum Content {
    /// Equal shares of the tensor, in order. Zeros fill what one leaves of its share.
    Saved(Vec<Saved>),
    /// It is written once all parts are in.
    Derived(Derived),
}

pub struct Tensor {
    pub name: String,
    pub shape: Vec<usize>,
    pub content: Content,
    /// It has 32 bits in any export, since it is small, or since rounding would change which experts are chosen.
    pub is_exact: bool,
}

/// Where a span of numbers begins.
#[derive(Clone, Copy)]
pub struct Location {
    pub file: usize,
    pub offset: u64,
    pub float_type: FloatType,
}

/// A location, and how many numbers lie there.
pub type Span = (Location, usize);

#[derive(Default)]
pub struct Locations {
    pub saved: BTreeMap<Saved, Span>,
    pub derived: BTreeMap<Derived, Span>,
}

/// The files of an export that is to be written.
#[derive(Default)]
pub struct FileLayout {
    pub files: Vec<FileEntry>,
    pub locations: Locations,
}

pub struct FileEntry {
    pub name: String,
    pub header: Vec<u8>,
    pub data_bytes: u64,
    pub tensors: Vec<String>,
}

impl Tensor {
    pub fn len(&self) -> usize {
        self.shape.iter().product()
    }

    /// A stack of experts as one tensor for each, which is the other form that `transformers` reads and writes.
    pub fn unstacked(&self) -> Option<Vec<Self>> {
        let (Content::Saved(all), (block, weight)) = (&self.content, self.name.split_once(".experts.")?)
        else {
            return None;
        };
        let one = |(index, &saved)| Self {
            name: format!("{block}.experts.{index}.{weight}"),
            shape: self.shape[1..].into(),
            content: Content::Saved(vec![saved]),
            is_exact: self.is_exact,
        };
        Some(all.iter().enumerate().map(one).collect())
    }

    /// Under Hivemesh's own name.
    pub fn own(spec: &ModelSpec, saved: Saved) -> Self {
        let (name, shape) = match saved {
            Saved::Trunk(weight) => (weight.name(), weight.shape(spec)),
            Saved::Expert(part, weight) => {
                (format!("experts.{}.{}", spec.part_name(part), weight.name()), weight.shape(spec))
            }
            Saved::Biases => ("routing.bias".into(), [spec.experts() as usize, 1]),
        };
        Self {
            name,
            shape: shape.into(),
            content: Content::Saved(vec![saved]),
            is_exact: saved == Saved::Biases,
        }
    }
}

/// Those of the `hivemesh` architecture: the routing's, the trunk's, and then each expert's.
pub fn own_tensors(spec: &ModelSpec) -> Vec<Tensor> {
    let biases = || Tensor::own(spec, Saved::Biases);
    let skew = Tensor { name: "routing.skew".into(), content: Content::Derived(Derived::Skew), ..biases() };
    let experts =
        (0..spec.experts()).flat_map(|part| EXPERT_WEIGHTS.map(|weight| Saved::Expert(PartId(part), weight)));
    let weights = spec.trunk_weights().into_iter().map(Saved::Trunk).chain(experts);
    [biases(), skew].into_iter().chain(weights.map(|saved| Tensor::own(spec, saved))).collect()
}

impl Location {
    pub fn after(self, numbers: usize) -> Self {
        Self { offset: self.offset + self.float_type.bytes(numbers) as u64, ..self }
    }
}

impl Locations {
    pub fn add(&mut self, tensor: &Tensor, location: Location) {
        match &tensor.content {
            Content::Derived(derived) => _ = self.derived.insert(*derived, (location, tensor.len())),
            Content::Saved(all) => {
                let share = tensor.len() / all.len();
                let spans = (0..).map(|index| (location.after(index * share), share));
                self.saved.extend(all.iter().copied().zip(spans));
            }
        }
    }

    /// Where a part's weights lie, in order.
    pub fn spans(&self, spec: &ModelSpec, part: PartId) -> Vec<Span> {
        let span = |block: Block| {
            let saved = if spec.is_expert(part) {
                Saved::Expert(part, block.weight)
            } else {
                Saved::Trunk(block.weight)
            };
            (self.saved[&saved].0.after(block.rows.start * block.columns), block.len())
        };
        spec.blocks(part).into_iter().map(span).collect()
    }
}

impl FileLayout {
    /// Each tensor comes with its type, and its offset from the header's end.
    pub fn add_file(
        &mut self,
        name: String,
        header: Vec<u8>,
        tensors: &[(Tensor, FloatType, u64)],
        data_bytes: u64,
    ) {
        for &(ref tensor, float_type, offset) in tensors {
            let offset = header.len() as u64 + offset;
            self.locations.add(tensor, Location { file: self.files.len(), offset, float_type });
        }
        let tensors = tensors.iter().map(|(tensor, ..)| tensor.name.clone()).collect();
        self.files.push(FileEntry { name, header, data_bytes, tensors });
    }
}
