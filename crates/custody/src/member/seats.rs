//! Taking, keeping and giving up a seat on a council.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Instant;

use hivemesh_format::Format;
use hivemesh_ids::{PartId, PeerId};

use super::{Member, Post};
use crate::Warrant;
use crate::chair::Brief;
use crate::consensus::{Image, SeatId};
use crate::ledger::{Copies, Ledger};
use crate::limits::{SEAT_LINGER, SEAT_RETRY};
use crate::seat::{self, Occupied, Seat};
use crate::warrant::Mandate;
use crate::wire::Consent;

/// A generation and a seat in it. A node's seats on a council come in this order.
type Place = (u32, SeatId);

#[derive(Default)]
pub(super) struct Sitting {
    /// The last seat that this node has had or been offered. Its file stays even when the seat is
    /// gone, since a node that has no trace of a seat counts as one that lost its disk.
    place: Option<Place>,
    occupied: Option<Occupied>,
    /// When the council was first seen to have done without that seat.
    removed: Option<Instant>,
    /// Not before this may the seat be taken again.
    next_attempt: Option<Instant>,
    /// The newest generation that is written down.
    fence: u32,
    /// What the generations that have been replaced had saved.
    remembered: BTreeMap<PartId, Copies>,
}

impl Post {
    pub fn seat(&self) -> Option<Arc<Seat>> {
        self.sitting.lock().occupied.as_ref().map(|occupied| occupied.seat.clone())
    }

    pub fn is_seated(&self) -> bool {
        let sitting = self.sitting.lock();
        sitting.place.is_some() && sitting.removed.is_none()
    }

    pub(super) fn roster_known(&self) -> (u32, u64) {
        let seated = self.seat().map(|seat| (seat.generation, seat.roster_edition()));
        let state = self.state.lock();
        seated.unwrap_or_default().max((state.briefed.0.0, state.brief.roster_edition))
    }

    pub(super) fn remembered(&self) -> Vec<(PartId, Copies)> {
        self.sitting.lock().remembered.clone().into_iter().collect()
    }

    pub(super) fn offer_seat(&self, offered: Place) {
        let sitting = &mut *self.sitting.lock();
        if Some(offered) > sitting.place && offered.1 != 0 {
            sitting.vacate(offered.0);
            (sitting.place, sitting.removed, sitting.next_attempt) = (Some(offered), None, None);
        }
    }

    pub(super) fn follow_roster(&self, generation: u32, brief: &Brief, now: Instant) {
        match brief.seat {
            Some(seat) => self.offer_seat((generation, seat)),
            None => {
                let sitting = &mut *self.sitting.lock();
                if sitting.place <= Some((generation, brief.last_seat)) {
                    sitting.removed.get_or_insert(now);
                }
            }
        }
    }

    /// Returns true if this node has no trace of the seat's log.
    pub(super) fn receive(&self, from: PeerId, consent: Consent) -> bool {
        let addressed = Some((consent.generation, consent.envelope.to));
        match self.seat() {
            Some(seat) if Some((seat.generation, seat.id)) == addressed => seat.receive(from, consent),
            _ => addressed > self.sitting.lock().place,
        }
    }
}

impl Sitting {
    fn vacate(&mut self, generation: u32) {
        let Some(Occupied { seat, .. }) = &self.occupied.take() else { return };
        if let Some(ledger) = seat.ledger().filter(|_| seat.generation < generation) {
            self.remembered
                .extend(ledger.lines.into_iter().filter_map(|(part, line)| Some((part, line.saved?))));
        }
    }
}

const FENCE: Format<Mandate> = Format::new("mandate", 1);

fn fence_name(council: u16) -> String {
    format!("mandate-{council}")
}

impl Member {
    /// Takes the seats that the disk remembers. Returns whether there were any.
    pub async fn resume_seats(self: &Arc<Self>) -> io::Result<bool> {
        let disk = self.world().disk();
        for post in &self.posts {
            if let Some(mandate) = disk.load(&fence_name(post.council), &FENCE).await? {
                self.directory.learn(mandate);
                post.sitting.lock().fence = self.directory.generation(post.council);
            }
            if let Some(image) = seat::read(disk, post.council).await? {
                self.sit(post, image).await;
            }
        }
        Ok(self.posts.iter().any(Post::is_seated))
    }

    /// Begins a generation of a council, with this node as its only voter.
    pub async fn found(self: &Arc<Self>, post: &Post, warrant: &Warrant) {
        let mut ledger = Ledger::new(warrant.clone(), self.layout.parts_of(post.council));
        // A council that is recovered finds them in its census, unless they have been saved since.
        if warrant.generation() == 0 {
            ledger.name_imports(&self.imports(), self.id());
        }
        self.sit(post, Image::founding(warrant.generation(), self.id(), ledger)).await;
        post.seat().into_iter().for_each(|seat| seat.hear_second_opinion(0));
    }

    async fn sit(&self, post: &Post, image: Image<Ledger>) {
        {
            let sitting = &mut *post.sitting.lock();
            sitting.vacate(image.generation);
            (sitting.place, sitting.removed) = (Some((image.generation, image.seat)), None);
            sitting.next_attempt = Some(self.world().now() + SEAT_RETRY);
        }
        let pen = post.pen.clone().lock_owned().await;
        post.sitting.lock().occupied =
            Some(Seat::take(self.directory.clone(), self.layout, post.council, image, pen));
    }

    pub(super) fn tend_seat(self: &Arc<Self>, post: &Post) {
        let (now, generation) = (self.world().now(), self.directory.generation(post.council));
        let sitting = &mut *post.sitting.lock();
        if generation > sitting.fence {
            sitting.fence = generation;
            self.write_fence(post.council);
        }
        let Some(place) = sitting.place else { return };
        if place.0 < generation {
            sitting.removed.get_or_insert(now);
        }
        if place.0 < generation || sitting.removed.is_some_and(|removed| now >= removed + SEAT_LINGER) {
            return sitting.vacate(generation);
        }
        if sitting.occupied.take_if(|occupied| occupied.seat.has_stopped()).is_some() {
            self.vault.note_failure();
            sitting.next_attempt = Some(now + SEAT_RETRY);
        }
        if sitting.occupied.is_none()
            && sitting.next_attempt.is_none_or(|due| now >= due)
            && let Ok(pen) = post.pen.clone().try_lock_owned()
        {
            sitting.next_attempt = Some(now + SEAT_RETRY);
            let (member, council) = (self.clone(), post.council);
            self.world().spawn(async move {
                let Ok(on_disk) = seat::read(member.world().disk(), council).await else { return };
                let image = on_disk.filter(|image| (image.generation, image.seat) == place);
                let image = image.unwrap_or_else(|| Image::blank(place.0, place.1));
                let sitting = &mut *member.posts[usize::from(council)].sitting.lock();
                if sitting.place == Some(place) {
                    sitting.occupied =
                        Some(Seat::take(member.directory.clone(), member.layout, council, image, pen));
                }
            });
        }
    }

    /// So that this node refuses the old generation even after a restart.
    fn write_fence(&self, council: u16) {
        let Some(mandate) = self.directory.mandate(council) else { return };
        let world = self.world().clone();
        self.world().spawn(async move {
            if let Err(error) =
                world.disk().replace(&fence_name(council), FENCE.encode(&mandate).into()).await
            {
                tracing::info!(council, %error, "can't write down a council's new generation");
            }
        });
    }
}

#[test]
fn golden() {
    hivemesh_golden::file(&FENCE);
}
