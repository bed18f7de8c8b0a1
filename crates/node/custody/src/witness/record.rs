//! What one witness has signed, and the two rules that it keeps. Its answer may leave only once this is on disk.

use serde::{Deserialize, Serialize};

use super::descent::Descent;
use super::eras::{DATED_ERAS_END, ERA_STEP_MAX};
use super::mark::{Ballot, EraPlace, Mark, Place, SignedMark};
use super::restart::Offer;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessRecord {
    /// It signs nothing for an earlier era.
    pub promised: Ballot,
    /// The hash of the one offer that it may accept for that era.
    pub offer: Option<[u8; 32]>,
    /// The latest that it has signed.
    pub mark: Option<SignedMark>,
    /// The last mark of each era that it knows to be confirmed, until an audit has shown that no restart passed over it. They
    /// bind it to nothing.
    pub unaudited: Vec<EraPlace>,
    /// Older files lack it, so it is stored behind the rest.
    #[serde(skip)]
    pub traces: Traces,
    /// The same.
    #[serde(skip)]
    pub line: Line,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Line {
    /// False if an earlier release signed its mark. The leader after that may have shown no descent.
    pub is_checked: bool,
    /// That of its mark, or of the offer that it has promised since. A restart may need it to convince other witnesses.
    pub descent: Option<Descent>,
}

impl Line {
    /// Its signatures must have been checked. A mark's first stays, since a liar may have had another signed with fewer steps.
    pub fn keep(&mut self, descent: Descent) {
        if self.descent.as_ref().is_none_or(|kept| kept.mark != descent.mark) {
            self.descent = Some(descent);
        }
    }

    /// Whether a witness that has signed `own` may let its council restart from `from`.
    pub fn allows(&self, own: &Mark, from: &Mark, descent: Option<&Descent>) -> bool {
        from.follows(own, descent) || (!self.is_checked && own.place <= from.place)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traces {
    /// The latest mark that its leader has called confirmed. With it a member that is no witness can veto a restart too.
    pub heard: Option<SignedMark>,
    /// Like `unaudited`, the last marks that it signed in earlier eras. They may never have had a majority.
    pub signed: Vec<EraPlace>,
}

/// Notes that an era has come this far. Returns whether that is news.
fn advance(marks: &mut Vec<EraPlace>, mark: EraPlace) -> bool {
    let is_news = !marks.iter().any(|known| known.is_in_era_of(mark) && known.place >= mark.place);
    if is_news {
        marks.retain(|known| !known.is_in_era_of(mark));
        marks.push(mark);
    }
    is_news
}

impl WitnessRecord {
    pub fn place(&self) -> Place {
        self.mark.as_ref().map(|signed| signed.mark.place).unwrap_or_default()
    }

    /// Whether it may sign the mark: only if that goes on from its last, and it has promised no later era.
    pub fn sign(&mut self, signed: &SignedMark, descent: Option<Descent>) -> bool {
        let place = signed.mark.place;
        let follows = |own: &SignedMark| signed.mark.follows(&own.mark, descent.as_ref());
        let may_sign = place.ballot() >= self.promised && self.mark.iter().all(follows);
        if may_sign {
            self.line.is_checked = true;
            self.line.descent.take_if(|kept| kept.mark != signed.mark);
            descent.into_iter().for_each(|descent| self.line.keep(descent));
            let last = self.mark.replace(signed.clone()).map(|last| last.mark.era_place());
            let own = signed.mark.era_place();
            if let Some(last) = last.filter(|last| !last.is_in_era_of(own)) {
                advance(&mut self.traces.signed, last);
            }
            if signed.mark.confirmed.index > 0 && signed.mark.confirmed.ballot() == place.ballot() {
                self.remember(EraPlace { place: signed.mark.confirmed, ..own });
            }
            (self.promised, self.offer) = (place.ballot(), None);
        }
        may_sign
    }

    /// Notes that a mark was confirmed. Returns whether that is news.
    pub fn remember(&mut self, mark: EraPlace) -> bool {
        advance(&mut self.unaudited, mark)
    }

    pub fn last_marks(&self) -> impl Iterator<Item = EraPlace> {
        let earlier = self.unaudited.iter().chain(&self.traces.signed).copied();
        earlier.chain(self.mark.iter().map(|signed| signed.mark.era_place()))
    }

    /// Whether it may promise to follow the offer: only if that has the highest era, and passes over no mark that it has signed.
    ///
    /// It stops signing for earlier eras even if it refuses. The marks then stand still, and the next offer can catch up.
    pub fn promise(&mut self, offer: &Offer) -> bool {
        let Ballot { generation, era } = offer.ballot;
        let own_era = if generation == self.promised.generation { self.promised.era } else { 0 };
        let reachable =
            Ballot { generation, era: era.min(own_era.max(DATED_ERAS_END).saturating_add(ERA_STEP_MAX)) };
        if reachable > self.promised {
            (self.promised, self.offer) = (reachable, Some(offer.hash()));
        }
        let is_covered = |own: &SignedMark| match &offer.mark {
            Some(from) => {
                from.place == offer.from && self.line.allows(&own.mark, from, offer.descent.as_ref())
            }
            None => own.mark.place <= offer.from,
        };
        (self.promised, self.offer) == (offer.ballot, Some(offer.hash())) && self.mark.iter().all(is_covered)
    }
}
