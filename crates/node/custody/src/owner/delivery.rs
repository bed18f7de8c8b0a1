//! Who is sent what and when, while a batch is [replicated](super::replicate). Nothing here does I/O.
//!
//! Each transfer goes from `Waiting` to `Sent`, and ends as `Signed` or `Failed`. A large delta travels along a **chain**:
//! the owner sends it to one holder, and once that has signed, has the others fetch it from there. So only a holder that has
//! just checked the delta is asked to pass it on, and the owner hears from each holder itself. Any other bundle goes to all
//! its holders at once.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;

use super::draft::Draft;

/// One bundle for one peer: some of the drafts, by their places in the batch.
pub type Bundle = (PeerId, Vec<usize>);

pub struct Delivery {
    owner: PeerId,
    /// How long a chain waits for one of its holders.
    patience: Duration,
    transfers: Vec<Transfer>,
}

struct Transfer {
    peer: PeerId,
    places: Vec<usize>,
    /// It is part of a chain.
    is_link: bool,
    state: State,
    hop: Hop,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Waiting,
    Sent(Instant),
    Signed,
    Failed,
}

/// A transfer's neighbours in its chain.
#[derive(Clone, Copy, Default)]
pub struct Hop {
    /// The holder from which the delta is to be fetched. Without one, the owner sends it.
    pub source: Option<PeerId>,
    pub is_passed_on: bool,
}

/// A transfer that is to begin. [`Delivery::end`] takes its number.
pub struct Begun {
    pub number: usize,
    pub peer: PeerId,
    pub places: Vec<usize>,
    pub hop: Hop,
}

impl Delivery {
    pub fn new(owner: PeerId, patience: Duration) -> Self {
        Self { owner, patience, transfers: Vec::new() }
    }

    /// Chains begin with the `first`, if it is in them.
    pub fn add(&mut self, mut bundles: Vec<Bundle>, drafts: &[Draft], first: Option<PeerId>) {
        bundles.sort_by_key(|&(peer, _)| Some(peer) != first);
        for (peer, places) in bundles {
            let is_link = links(self.owner, &drafts[places[0]]).contains(&peer);
            self.transfers.push(Transfer {
                peer,
                places,
                is_link,
                state: State::Waiting,
                hop: Hop::default(),
            });
        }
    }

    /// The transfers whose turn has come. A chain of which a holder has `dropped_out` waits for nobody.
    pub fn begin(&mut self, drafts: &[Draft], dropped_out: &[PeerId], now: Instant) -> Vec<Begun> {
        let mut begun = Vec::new();
        for number in 0..self.transfers.len() {
            if let Some(hop) = self.hop_if_ready(number, drafts, dropped_out, now) {
                let transfer = &mut self.transfers[number];
                (transfer.state, transfer.hop) = (State::Sent(now), hop);
                begun.push(Begun { number, peer: transfer.peer, places: transfer.places.clone(), hop });
            }
        }
        begun
    }

    fn hop_if_ready(
        &self,
        number: usize,
        drafts: &[Draft],
        dropped_out: &[PeerId],
        now: Instant,
    ) -> Option<Hop> {
        let Transfer { peer, places, is_link, .. } =
            self.transfers.get(number).filter(|transfer| transfer.state == State::Waiting)?;
        if *peer == self.owner {
            // The owner's own copy waits for a holder's receipt, which is kept with it.
            return places.iter().all(|&place| !drafts[place].vouchers.is_empty()).then(Hop::default);
        }
        if !is_link {
            return Some(Hop::default());
        }
        let is_in_chain = |other: &&Transfer| {
            other.is_link && other.places == *places && !dropped_out.contains(&other.peer)
        };
        // Holders often fail together, and finding that out one by one would take long.
        let is_broken =
            self.transfers.iter().any(|one| one.places == *places && dropped_out.contains(&one.peer));
        for earlier in self.transfers[..number].iter().filter(is_in_chain) {
            match earlier.state {
                State::Waiting => return None,
                State::Sent(sent) if earlier.hop.is_passed_on && now < sent + self.patience && !is_broken => {
                    return None;
                }
                State::Signed if earlier.hop.is_passed_on => {
                    return Some(Hop { source: Some(earlier.peer), is_passed_on: false });
                }
                _ => {}
            }
        }
        let is_passed_on = self.transfers[number + 1..].iter().any(|later| is_in_chain(&later));
        Some(Hop { source: None, is_passed_on })
    }

    pub fn end(&mut self, number: usize, has_signed: bool) {
        self.transfers[number].state = if has_signed { State::Signed } else { State::Failed };
    }

    /// The peers that have been sent something, and whether each has signed for all of that.
    pub fn outcomes(&self) -> BTreeMap<PeerId, bool> {
        let mut outcomes = BTreeMap::new();
        for Transfer { peer, state, .. } in self.transfers.iter().filter(|one| one.state != State::Waiting) {
            *outcomes.entry(*peer).or_insert(true) &= *state == State::Signed;
        }
        outcomes
    }

    /// Whether any holder that has not dropped out may yet sign.
    pub fn awaits_any(&self, dropped_out: &[PeerId]) -> bool {
        self.transfers.iter().filter(|one| !dropped_out.contains(&one.peer)).any(|one| match one.state {
            State::Waiting => one.peer != self.owner,
            State::Sent(_) => true,
            State::Signed | State::Failed => false,
        })
    }
}

/// The holders in the draft's chain. One that lacks the base is not, since it takes longest and should begin first.
pub fn links(owner: PeerId, draft: &Draft) -> Vec<PeerId> {
    let is_link =
        |&holder: &PeerId| draft.relayed.is_some() && holder != owner && draft.extra_bytes_for(holder) == 0;
    draft.asked.iter().copied().filter(is_link).collect()
}
