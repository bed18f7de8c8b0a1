//! The product's own rules for witnesses, on states small enough to search. Each answer is worked out once.

use std::collections::BTreeMap;

use hivemesh_ids::PeerId;

use super::model::ENTRIES_MAX;
use crate::witness::list::majority;
use crate::witness::{Ballot, Descent, Mark, Offer, Place, SignedMark, WitnessList, WitnessRecord};

/// A set of members, with a bit for each.
pub type Set = u8;
/// Stand for a real [`WitnessList`] and a real [`WitnessRecord`]. Zero is the default one.
pub type ListId = u16;
pub type RecordId = u16;

/// A rule or an assumption that a search leaves out, to show that it is needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Without {
    /// A state counts before a majority has signed for it.
    Confirmation,
    /// A restart's quorum meets every majority in only one witness.
    SpareWitnesses,
    /// A witness promises to follow a state that is older than its own mark.
    ComparingMarks,
    /// A witness that has promised goes on signing for earlier eras.
    KeepingPromises,
    /// A witness promises two offers for one era.
    OneOfferAnEra,
    /// The list is replaced in one step.
    JointConsensus,
    /// The list takes its next step before the last is confirmed.
    WaitingForEachStep,
    /// The list may have one witness, so one old disk is a quorum.
    TwoWitnesses,
    /// One more witness is unreliable than we assume.
    TheBound,
    /// Of a council that was given up and the one founded in its place, one may outrank the other with no further order.
    TheOrganisersChoice,
    /// Offers have only a place. That must be safe too.
    MarksInOffers,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Request {
    Sign(Place),
    /// `draw` tells offers for one era apart.
    Promise {
        era: u32,
        from: Place,
        draw: u64,
    },
}

/// A list, and for every set of members whether it confirms a mark, and whether it carries a restart.
struct Quorums {
    list: WitnessList,
    members: Set,
    confirm: Vec<bool>,
    restart: Vec<bool>,
}

pub struct Rules {
    without: Option<Without>,
    lists: Vec<Quorums>,
    changes: BTreeMap<(ListId, Set), ListId>,
    records: Vec<WitnessRecord>,
    answers: BTreeMap<(RecordId, Request), (RecordId, bool)>,
}

/// The hundreds of an era's number are its generation.
pub fn ballot(era: u32) -> Ballot {
    Ballot { generation: era / 100, era: era % 100 }
}

fn peers(set: Set) -> Vec<PeerId> {
    (0..Set::BITS as u8).filter(|member| set >> member & 1 == 1).map(|member| PeerId([member; 32])).collect()
}

fn set_of(peers: &[PeerId]) -> Set {
    peers.iter().fold(0, |set, peer| set | 1 << peer.0[0])
}

/// A mark, and all the entries of its era before it.
fn on_one_line(place: Place) -> (Mark, Descent) {
    let mark = Mark { place, digest: Default::default(), confirmed: Place::default(), epoch_floor: 0 };
    let steps = (1..place.index).map(|index| (Place { index, ..place }, mark.digest)).collect();
    (mark, Descent { mark, steps, endorsements: Vec::new() })
}

impl Rules {
    pub fn new(without: Option<Without>) -> Self {
        let (lists, changes, answers) = Default::default();
        let mut rules = Self { without, lists, changes, records: vec![WitnessRecord::default()], answers };
        rules.list_id(WitnessList::default());
        rules
    }

    pub fn lacks(&self, rule: Without) -> bool {
        self.without == Some(rule)
    }

    pub fn members(&self, list: ListId) -> Set {
        self.lists[usize::from(list)].members
    }

    /// Where a change that is under way leads.
    pub fn next(&self, list: ListId) -> Option<Set> {
        self.lists[usize::from(list)].list.next().map(set_of)
    }

    pub fn confirms(&self, list: ListId, signed: Set) -> bool {
        self.lacks(Without::Confirmation) || self.lists[usize::from(list)].confirm[usize::from(signed)]
    }

    pub fn restarts(&self, list: ListId, promised: Set) -> bool {
        self.lists[usize::from(list)].restart[usize::from(promised)]
    }

    /// The list after one step toward `to`. It is the same one if the step is refused.
    pub fn change(&mut self, from: ListId, to: Set) -> ListId {
        if let Some(&known) = self.changes.get(&(from, to)) {
            return known;
        }
        let mut list = self.lists[usize::from(from)].list.clone();
        for _ in 0..if self.lacks(Without::JointConsensus) && from != 0 { 2 } else { 1 } {
            list.change(list.revision(), peers(to));
        }
        let id = if self.lacks(Without::TwoWitnesses) && to.count_ones() == 1 {
            self.list_of_one(to)
        } else {
            self.list_id(list)
        };
        self.changes.insert((from, to), id);
        id
    }

    /// The product has no such list.
    fn list_of_one(&mut self, only: Set) -> ListId {
        let agrees = Vec::from_iter((0..=Set::MAX).map(|set| set & only != 0));
        let list = WitnessList::default();
        self.lists.push(Quorums { list, members: only, confirm: agrees.clone(), restart: agrees });
        (self.lists.len() - 1) as ListId
    }

    fn list_id(&mut self, list: WitnessList) -> ListId {
        let known = self.lists.iter().position(|known| known.list == list);
        known.unwrap_or_else(|| {
            let electorate = list.electorate();
            let has = |set: Set| move |peer| set & set_of(&[peer]) != 0;
            let confirm = (0..=Set::MAX).map(|set| electorate.lack_to_confirm(has(set)) == 0).collect();
            let meets_every_majority = |set: Set, of: &[PeerId]| {
                (set & set_of(of)).count_ones() as usize + majority(of.len()) > of.len()
            };
            let restarts = |set| match self.lacks(Without::SpareWitnesses) {
                true => {
                    list.next().into_iter().chain([list.present()]).all(|of| meets_every_majority(set, of))
                }
                false => electorate.lack_to_restart(has(set)) == 0,
            };
            let (members, restart) = (set_of(&electorate.members()), (0..=Set::MAX).map(restarts).collect());
            self.lists.push(Quorums { list, members, confirm, restart });
            self.lists.len() - 1
        }) as ListId
    }

    /// An honest witness's record afterwards, and whether it agrees.
    pub fn ask(&mut self, from: RecordId, request: Request) -> (RecordId, bool) {
        if let Some(&known) = self.answers.get(&(from, request)) {
            return known;
        }
        let mut record = self.records[usize::from(from)].clone();
        let agrees = match request {
            Request::Sign(place) => {
                let (mark, descent) = on_one_line(place);
                let signs = record.sign(&SignedMark { mark, endorsements: Vec::new() }, Some(descent));
                record.line.descent = None;
                signs
            }
            Request::Promise { era, from, draw } => self.promise(&mut record, era, from, draw),
        };
        let id = self.records.iter().position(|known| *known == record).unwrap_or_else(|| {
            self.records.push(record);
            self.records.len() - 1
        });
        self.answers.insert((from, request), (id as RecordId, agrees));
        (id as RecordId, agrees)
    }

    fn promise(&self, record: &mut WitnessRecord, era: u32, mut from: Place, draw: u64) -> bool {
        if self.lacks(Without::ComparingMarks) {
            from.index = ENTRIES_MAX as u64 + 1;
        }
        let (ballot, (mark, descent)) = (ballot(era), on_one_line(from));
        let digest = mark.digest;
        let (mark, descent) = (!self.lacks(Without::MarksInOffers)).then_some((mark, descent)).unzip();
        let offer =
            Offer { ballot, from, digest, mark, descent, voters: Vec::new(), is_certain: false, draw };
        match self.without {
            Some(Without::KeepingPromises) => record.clone().promise(&offer),
            Some(Without::OneOfferAnEra) => {
                record.promise(&offer) || (record.promised == ballot && record.place() <= from)
            }
            _ => record.promise(&offer),
        }
    }
}
