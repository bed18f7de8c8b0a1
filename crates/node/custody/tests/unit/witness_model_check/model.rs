//! A council's eras and witnesses, and every step that they can take.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};

use super::rules::{ListId, RecordId, Request, Rules, Set, Without, ballot};
use crate::witness::Place;
use crate::witness::list::UNRELIABLE_MAX;

const MEMBERS_MAX: usize = 7;
const ERAS_MAX: usize = 4;
pub const ENTRIES_MAX: usize = 6;

/// The bounds of one search.
#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    pub members: usize,
    /// The first list.
    pub first: Set,
    /// They agree to everything, which covers an old disk, an empty one and a liar.
    pub unreliable: Set,
    /// The number of the first era, and those for which a restart is tried. Two candidates may try the same.
    pub eras: &'static [u32],
    /// How many entries are added in all, each of them a save or a step of the list.
    pub entries: u8,
    /// The era that `give-up --all` begins: from any state, with any list, and with no promises.
    pub given_up: Option<u8>,
}

/// An era's position in [`Bounds::eras`], and an entry's in that era.
type Position = (u8, u8);

#[derive(Clone, Copy, Debug, Default, Hash)]
struct Entry {
    list: ListId,
    signed: Set,
    is_confirmed: bool,
}

/// It has begun once it has an entry.
#[derive(Clone, Copy, Debug, Default, Hash)]
struct Era {
    offered: Option<Position>,
    promised: Set,
    length: u8,
    log: [Entry; ENTRIES_MAX],
}

#[derive(Clone, Copy, Debug, Default, Hash)]
struct State {
    eras: [Era; ERAS_MAX],
    records: [RecordId; MEMBERS_MAX],
    entries: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Violation {
    LosesAConfirmedState,
    BeginsAnEraTwice,
}

/// What a search that found no violation has covered.
#[derive(Debug, Default)]
pub struct Coverage {
    pub states: usize,
    /// The states in which the last era has confirmed an entry...
    pub restarted: usize,
    /// ...under another list than the first.
    pub with_a_new_list: usize,
}

struct Model {
    bounds: Bounds,
    rules: Rules,
}

impl Era {
    fn entries(&self) -> &[Entry] {
        &self.log[..usize::from(self.length)]
    }

    fn push(&mut self, list: ListId) {
        self.log[usize::from(self.length)] = Entry { list, ..Entry::default() };
        self.length += 1;
    }
}

impl State {
    fn entry(&self, (era, entry): Position) -> Entry {
        self.eras[usize::from(era)].log[usize::from(entry)]
    }

    fn positions(&self) -> impl Iterator<Item = Position> {
        (0..).zip(&self.eras).flat_map(|(number, era)| (0..era.length).map(move |entry| (number, entry)))
    }

    fn descends(&self, mut later: Position, earlier: Position) -> bool {
        while let Some(from) = self.eras[usize::from(later.0)].offered.filter(|_| later.0 > earlier.0) {
            later = from;
        }
        later.0 == earlier.0 && later.1 >= earlier.1
    }

    fn fingerprint(&self) -> u64 {
        let mut hasher = DefaultHasher::new();
        self.hash(&mut hasher);
        hasher.finish()
    }
}

impl Model {
    fn era_number(&self, era: u8) -> u32 {
        self.bounds.eras[usize::from(era)]
    }

    fn place(&self, (era, entry): Position) -> Place {
        let ballot = ballot(self.era_number(era));
        Place {
            generation: ballot.generation,
            term: u64::from(ballot.era) << 32 | 1,
            index: u64::from(entry) + 1,
        }
    }

    /// Every era that has begun must have all that any earlier one confirms, before that or afterwards.
    fn violation(&self, state: &State) -> Option<Violation> {
        let begun = || state.positions().filter(|&(_, entry)| entry == 0);
        if begun().zip(begun().skip(1)).any(|(one, next)| self.era_number(one.0) == self.era_number(next.0)) {
            return Some(Violation::BeginsAnEraTwice);
        }
        let mut confirmed = state.positions().filter(|&position| state.entry(position).is_confirmed);
        let founded_anew = self.bounds.given_up.filter(|_| !self.rules.lacks(Without::TheOrganisersChoice));
        let half = |position| founded_anew.map(|era| state.descends(position, (era, 0)));
        let is_lost = |entry: Position| {
            begun()
                .any(|first| first.0 > entry.0 && half(first) == half(entry) && !state.descends(first, entry))
        };
        confirmed.any(is_lost).then_some(Violation::LosesAConfirmedState)
    }

    /// The assumption: a list has at most two unreliable witnesses, and one of two or three has at most one.
    fn is_within_the_bound(&self, list: Set) -> bool {
        let bound = if list.count_ones() < 4 { 1 } else { UNRELIABLE_MAX };
        (list & self.bounds.unreliable).count_ones() as usize
            <= bound + usize::from(self.rules.lacks(Without::TheBound))
    }

    fn honest(&self, set: Set) -> impl Iterator<Item = usize> + use<> {
        let honest = set & !self.bounds.unreliable;
        (0..self.bounds.members).filter(move |member| honest >> member & 1 == 1)
    }

    /// Begins the eras and confirms the entries that have their quorums. Who made those up no longer matters.
    fn count_answers(&self, mut state: State) -> State {
        let unreliable = self.bounds.unreliable;
        for number in 0..self.bounds.eras.len() {
            let list = state.eras[number].offered.map(|from| state.entry(from).list);
            let era = &mut state.eras[number];
            if let Some(list) =
                list.filter(|&list| era.length == 0 && self.rules.restarts(list, era.promised | unreliable))
            {
                era.push(list);
                era.promised = 0;
            }
            for entry in &mut era.log[..usize::from(era.length)] {
                if self.rules.confirms(entry.list, entry.signed | unreliable) {
                    (entry.is_confirmed, entry.signed) = (true, 0);
                }
            }
        }
        state
    }

    fn successors(&mut self, state: &State, found: &mut Vec<State>) {
        for (number, era) in (0..self.bounds.eras.len() as u8).zip(&state.eras) {
            match (era.length, era.offered) {
                (0, None) => self.offer(state, number, found),
                (0, Some(from)) => self.promise(state, number, from, found),
                _ => {
                    self.sign(state, number, found);
                    self.append(state, number, found);
                }
            }
        }
    }

    /// Any state that ever existed may be offered, so any number of replicas may have old disks.
    fn offer(&mut self, state: &State, era: u8, found: &mut Vec<State>) {
        let is_ordered = self.bounds.given_up == Some(era);
        let sets = (1..1 << self.bounds.members).filter(|&set| is_ordered && self.is_within_the_bound(set));
        let lists = Vec::from_iter(Vec::from_iter(sets).into_iter().map(|set| self.rules.change(0, set)));
        for from in state.positions().filter(|from| self.era_number(from.0) < self.era_number(era)) {
            let mut next = *state;
            next.eras[usize::from(era)].offered = Some(from);
            found.extend((!is_ordered).then_some(next));
            for &list in lists.iter().filter(|&&list| list != 0) {
                let mut founded = next;
                founded.eras[usize::from(era)].push(list);
                found.push(founded);
            }
        }
    }

    fn promise(&mut self, state: &State, era: u8, from: Position, found: &mut Vec<State>) {
        let request =
            Request::Promise { era: self.era_number(era), from: self.place(from), draw: era.into() };
        for witness in self.honest(self.rules.members(state.entry(from).list)) {
            let (mut next, agrees);
            next = *state;
            (next.records[witness], agrees) = self.rules.ask(state.records[witness], request);
            next.eras[usize::from(era)].promised |= Set::from(agrees) << witness;
            found.push(next);
        }
    }

    /// Marks may arrive in any order, however late.
    fn sign(&mut self, state: &State, era: u8, found: &mut Vec<State>) {
        for (index, entry) in (0..).zip(state.eras[usize::from(era)].entries()) {
            let request = Request::Sign(self.place((era, index)));
            for witness in self.honest(self.rules.members(entry.list) & !entry.signed) {
                if let (record, true) = self.rules.ask(state.records[witness], request) {
                    let mut next = *state;
                    next.records[witness] = record;
                    next.eras[usize::from(era)].log[usize::from(index)].signed |=
                        Set::from(!entry.is_confirmed) << witness;
                    found.push(next);
                }
            }
        }
    }

    /// An era never hears that it is over, which covers every partition.
    fn append(&mut self, state: &State, era: u8, found: &mut Vec<State>) {
        let log = state.eras[usize::from(era)].entries();
        let Some(last) = log.last().filter(|_| state.entries < self.bounds.entries) else { return };
        let mut lists = vec![last.list];
        let is_confirmed = log.iter().any(|entry| entry.list == last.list && entry.is_confirmed);
        if is_confirmed || self.rules.lacks(Without::WaitingForEachStep) {
            let others = (1..1 << self.bounds.members).filter(|&to| to != self.rules.members(last.list));
            let targets: Vec<Set> = match self.rules.next(last.list) {
                Some(to) => vec![to],
                None => others.filter(|&to| self.is_within_the_bound(to)).collect(),
            };
            let changed = targets.into_iter().map(|to| self.rules.change(last.list, to));
            lists.extend(changed.filter(|&list| list != last.list));
        }
        for list in lists {
            let mut next = State { entries: state.entries + 1, ..*state };
            next.eras[usize::from(era)].push(list);
            found.push(next);
        }
    }
}

/// Visits every state within the bounds.
pub fn search(bounds: Bounds, without: Option<Without>) -> Result<Coverage, Violation> {
    let mut model = Model { bounds, rules: Rules::new(without) };
    assert!(model.is_within_the_bound(bounds.first));
    let (first, mut start) = (model.rules.change(0, bounds.first), State::default());
    assert_eq!(model.rules.members(first), bounds.first);
    start.eras[0].push(first);
    let (mut seen, mut coverage) = (BTreeSet::new(), Coverage::default());
    let (mut unvisited, mut found) = (vec![model.count_answers(start)], Vec::new());
    while let Some(state) = unvisited.pop() {
        model.violation(&state).map_or(Ok(()), Err)?;
        let confirmed =
            || state.eras[bounds.eras.len() - 1].entries().iter().filter(|entry| entry.is_confirmed);
        coverage.states += 1;
        coverage.restarted += usize::from(confirmed().next().is_some());
        coverage.with_a_new_list += usize::from(confirmed().any(|entry| entry.list != first));
        model.successors(&state, &mut found);
        let counted = found.drain(..).map(|next| model.count_answers(next));
        unvisited.extend(counted.filter(|next| seen.insert(next.fingerprint())));
    }
    Ok(coverage)
}
