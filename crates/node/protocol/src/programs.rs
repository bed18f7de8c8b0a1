//! The calls of a researcher's own program, as from Python. Unlike a node's trainer, it follows no orders and has no
//! model in common with others, so its hosts must see to both.

use hivemesh_ids::{PartId, Version};
use hivemesh_net::{Class, Purpose, Rpc, at_most};
use serde::{Deserialize, Serialize};

use crate::calls::{Forward, ForwardReply, Refusal};

/// A [`Forward`] from such a program.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProgramForward(pub Forward);

impl Rpc for ProgramForward {
    type Reply = ForwardReply;
    const METHOD: u8 = 76;
    const CLASS: Class = Forward::CLASS;
    const PURPOSE: Purpose = Forward::PURPOSE;
    const BYTES_MAX: usize = Forward::BYTES_MAX;
    const REPLY_BYTES_MAX: usize = Forward::REPLY_BYTES_MAX;
}

/// Stands for the initial values from which a program's shared parameters are offsets. It is three points on a circle, each
/// from 1 up to 2, and no hash, since two machines may round the same seed's values differently.
#[derive(Clone, Copy, Debug)]
pub struct Start(pub [f32; 3]);

/// A [`Start`] in the four bytes that a shard's checkpoint has for it: the bits `10`, and ten for each point's cell. As a
/// number that is from -2 to 0. Earlier releases saved the first point alone, as it is.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StartMark(pub f32);

const CELL_BITS: u32 = 10;
const CELLS: u32 = 1 << CELL_BITS;
/// Unrelated values have all three points this near once in eight million times.
const CELLS_APART_MAX: u32 = 2;
/// They have a lone point this near once in 500 times.
const LONE_POINT_TOLERANCE: f32 = 1e-3;

impl Start {
    pub fn mark(self) -> StartMark {
        let cell = |point: f32| ((point - 1.0) * CELLS as f32) as u32 % CELLS;
        let cells = self.0.into_iter().fold(0, |cells, point| cells << CELL_BITS | cell(point));
        StartMark(f32::from_bits(0b10 << (3 * CELL_BITS) | cells))
    }

    pub fn has(self, mark: StartMark) -> bool {
        let distance = (self.0[0] - mark.0).abs();
        let is_lone_point =
            mark.is_lone_point() && distance.min((1.0 - distance).abs()) <= LONE_POINT_TOLERANCE;
        is_lone_point || self.mark().matches(mark)
    }
}

impl StartMark {
    fn cells(self) -> Option<[u32; 3]> {
        let bits = self.0.to_bits();
        (bits >> (3 * CELL_BITS) == 0b10)
            .then(|| [2, 1, 0].map(|place| (bits >> (place * CELL_BITS)) % CELLS))
    }

    fn is_lone_point(self) -> bool {
        (1.0..=2.0).contains(&self.0)
    }

    pub fn is_valid(self) -> bool {
        self.cells().is_some() || self.is_lone_point()
    }

    pub fn matches(self, other: Self) -> bool {
        let is_near =
            |(one, other): (u32, u32)| (one + CELLS + CELLS_APART_MAX - other) % CELLS <= 2 * CELLS_APART_MAX;
        self.cells().zip(other.cells()).is_some_and(|(own, others)| own.into_iter().zip(others).all(is_near))
    }
}

/// Asks the first shard's owner which start the swarm learns from, and proposes one in case it has none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AgreeOnStart {
    pub shard: PartId,
    pub mark: StartMark,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AgreedStart {
    pub mark: StartMark,
    /// The shard has learned from it, and has it in its checkpoint.
    pub is_settled: bool,
}

impl Rpc for AgreeOnStart {
    type Reply = Result<AgreedStart, Refusal>;
    const METHOD: u8 = 77;
    const CLASS: Class = Class::Call;
    const PURPOSE: Purpose = Purpose::Trunk;
    const BYTES_MAX: usize = 16;
    const REPLY_BYTES_MAX: usize = 16;
}

/// Asks a host which rollbacks these weights, which it has just served, have been through.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskRollbacks(#[serde(deserialize_with = "at_most::<ASKED_MAX, _, _>")] pub Vec<(PartId, Version)>);

pub const ASKED_MAX: usize = 256;

impl Rpc for AskRollbacks {
    /// The number of each one's last. `Moved` if the host no longer has that epoch.
    type Reply = Vec<Result<u64, Refusal>>;
    const METHOD: u8 = 75;
    const CLASS: Class = Class::Call;
    const PURPOSE: Purpose = Purpose::Trunk;
    const BYTES_MAX: usize = 32 * ASKED_MAX;
    const REPLY_BYTES_MAX: usize = 16 * ASKED_MAX;
}

#[test]
fn a_start_has_a_mark_only_if_every_point_is_near_it() {
    let mark = Start([1.0, 1.5, 1.75]).mark();
    assert!(mark.is_valid() && (-2.0..=0.0).contains(&mark.0) && !StartMark(0.0).is_valid());
    assert!(Start([1.999, 1.501, 1.749]).has(mark));
    for other in [[1.004, 1.5, 1.75], [1.0, 1.496, 1.75], [1.0, 1.5, 1.25]] {
        assert!(!Start(other).has(mark), "{other:?}");
    }
}

#[test]
fn an_earlier_releases_mark_is_of_the_first_point() {
    let has_it = |first| Start([first, 1.1, 1.2]).has(StartMark(1.9995));
    assert_eq!([1.9995, 1.0003, 1.998, 1.5].map(has_it), [true, true, false, false]);
}

#[test]
fn golden() {
    hivemesh_testbed::golden::call::<ProgramForward>();
    hivemesh_testbed::golden::call::<AgreeOnStart>();
    hivemesh_testbed::golden::call::<AskRollbacks>();
}
