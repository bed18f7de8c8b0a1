//! Which council decides for which part.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::PartId;

/// How a run's parts are divided: they are dealt out to its councils in turn, a group at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub struct Councils {
    pub count: u16,
    /// The experts in a group, which is 1 in a run without groups.
    pub group_size: u32,
}

impl Councils {
    /// Of the 16 in which both numbers are stored.
    pub const COUNT_BITS: u32 = 6;
    pub const GROUP_SIZE_MAX: u32 = 1 << (u16::BITS - Self::COUNT_BITS);

    pub fn all(self) -> Range<u16> {
        0..self.count
    }

    /// The council that decides for `part`.
    pub fn of(self, part: PartId) -> u16 {
        (part.0 / self.group_size % u32::from(self.count.max(1))) as u16
    }
}

/// For a run without groups.
impl From<u16> for Councils {
    fn from(count: u16) -> Self {
        Self { count, group_size: 1 }
    }
}

/// It is in all that councils sign and store. Without groups it is just their number.
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct Encoded(u16);

impl From<Councils> for Encoded {
    fn from(Councils { count, group_size }: Councils) -> Self {
        Self(((group_size - 1) as u16) << Councils::COUNT_BITS | count)
    }
}

impl From<Encoded> for Councils {
    fn from(Encoded(bits): Encoded) -> Self {
        Self { count: bits % (1 << Self::COUNT_BITS), group_size: u32::from(bits >> Self::COUNT_BITS) + 1 }
    }
}

#[test]
fn a_group_lies_in_one_council_and_the_encoding_keeps_its_size() {
    let (plain, grouped) = (Councils::from(3), Councils { count: 3, group_size: 2 });
    let dealt = |councils: Councils| Vec::from_iter((0..8).map(|part| councils.of(PartId(part))));
    assert_eq!(dealt(plain), [0, 1, 2, 0, 1, 2, 0, 1]);
    assert_eq!(dealt(grouped), [0, 0, 1, 1, 2, 2, 0, 0]);
    assert_eq!(Encoded::from(plain).0, 3);
    assert_eq!(Councils::from(Encoded::from(grouped)), grouped);
    let largest = Councils { count: 32, group_size: Councils::GROUP_SIZE_MAX };
    assert_eq!(Councils::from(Encoded::from(largest)), largest);
}
