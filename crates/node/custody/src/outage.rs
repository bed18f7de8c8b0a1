//! Why a council saves nothing: whom it waits for, and how many of them it needs.
//!
//! Its signers keep canvassing the witnesses, so each knows who is there. They put what they know in the DHT for the other
//! members. It is only shown to people, and nothing is decided by it.

use std::cmp::Reverse;
use std::fmt;

use hivemesh_ids::PeerId;
use serde::{Deserialize, Serialize};

use crate::witness::Place;

/// As many as fit in a record of the DHT.
const NAMED_MAX: usize = 12;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outage {
    pub council: u16,
    /// Of the state that names these witnesses, since a signer's may be out of date.
    place: Place,
    pub witnesses: usize,
    pub lacks: Lack,
    /// How many of the absent must return, at least. Zero if the council is restarting.
    pub needed: usize,
    /// The first few of those who could help by returning, and how many they are.
    pub absent: Vec<PeerId>,
    pub absent_count: usize,
    /// So many of those run, but can't write to their disks. They come first.
    pub unwritable_count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Lack {
    /// Too few witnesses are running.
    Witnesses,
    /// No running replica has a state as late as the one that they have signed for.
    Log,
    /// It has all but a second signer, for whom the organiser can stand in.
    Signer,
    /// Its only voter has restarted, and waits for the organiser to confirm its disk.
    Confirmation,
}

impl Outage {
    pub(crate) fn new(council: u16, place: Place, witnesses: usize) -> Self {
        Self {
            council,
            place,
            witnesses,
            lacks: Lack::Witnesses,
            needed: 0,
            absent: Vec::new(),
            absent_count: 0,
            unwritable_count: 0,
        }
    }

    pub(crate) fn lacking(
        self,
        lacks: Lack,
        needed: usize,
        (mut unwritable, mut away): (Vec<PeerId>, Vec<PeerId>),
    ) -> Self {
        unwritable.sort();
        away.sort();
        let mut absent = [&unwritable[..], &away].concat();
        let (absent_count, unwritable_count) = (absent.len(), unwritable.len());
        absent.truncate(NAMED_MAX);
        Self { lacks, needed, absent, absent_count, unwritable_count, ..self }
    }

    /// The account of the signer with the latest state, and of those the one that hears the most.
    pub(crate) fn best(accounts: impl Iterator<Item = Self>, generation: u32) -> Option<Self> {
        let current = accounts.filter(|account| account.place.generation >= generation);
        current
            .max_by_key(|account| (account.place, account.lacks != Lack::Witnesses, Reverse(account.needed)))
    }
}

impl fmt::Display for Outage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { council, witnesses, needed, absent, absent_count, unwritable_count, .. } = self;
        write!(f, "council {council} does not answer, so its parts are not being saved: ")?;
        let name = |(place, peer)| match place < *unwritable_count {
            true => format!("{peer:.8} (which runs, but can't write to its disk)"),
            false => format!("{peer:.8}"),
        };
        let mut names: Vec<_> = absent.iter().enumerate().map(name).collect();
        names.extend(
            (*absent_count > absent.len()).then(|| format!("and {} others", absent_count - absent.len())),
        );
        let out_of = if names.is_empty() { String::new() } else { format!(", out of {}", names.join(", ")) };
        let must = if *unwritable_count == 0 {
            "return"
        } else if unwritable_count < absent_count {
            "return or get room to write"
        } else {
            "get room to write"
        };
        let give_up = "if that can't be, only the organiser's `hivemesh order give-up --all` goes on, and it may pass over saves";
        match self.lacks {
            _ if *needed == 0 => {
                write!(f, "enough of its {witnesses} witnesses are here, and it is restarting")
            }
            Lack::Witnesses => {
                let here = witnesses.saturating_sub(absent_count.saturating_sub(*unwritable_count));
                let more = if *unwritable_count == 0 { " more" } else { "" };
                let then = if needed <= unwritable_count { "freeing space there is enough" } else { give_up };
                write!(
                    f,
                    "{here} of its {witnesses} witnesses are here, and {needed}{more} must {must}{out_of}; {then}"
                )
            }
            Lack::Log => write!(
                f,
                "no running member has its latest log, and one that has must return{out_of}; {give_up}"
            ),
            Lack::Confirmation => write!(
                f,
                "its only voter has restarted, and goes on after `hivemesh order recover` on that node"
            ),
            Lack::Signer if absent.is_empty() => write!(
                f,
                "no signer can restart it, as after an `order recover` that was cut off; it goes on once the node that took \
                 that order is back, or with `hivemesh order recover {council}`, which loses no save"
            ),
            Lack::Signer => write!(
                f,
                "it lacks a second signer, who must {must}{out_of}; or the organiser can stand in with \
                 `hivemesh order recover {council}`, which loses no save"
            ),
        }
    }
}
