//! An owner as the root of the trees: it sends followers each new version, and names the relays among them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::select_all;
use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_protocol::feed::{
    AskRelays, Bundle, FollowOwner, Held, NEWS_AWAITED, News, RELAYS_NAMED_MAX, Relays, stripes,
};
use hivemesh_protocol::provenance::Served;
use hivemesh_world::history::Op;
use parking_lot::Mutex;

use crate::Host;
use crate::serve::CallCost;

/// A relay renews its offer with each request.
const OFFER_LIFE: Duration = NEWS_AWAITED.saturating_mul(2);
/// For each stripe.
const OFFERS_KEPT: usize = 64;

/// By stripe, the members who have offered to relay it, and when.
#[derive(Default)]
struct Offers(BTreeMap<u8, VecDeque<(PeerId, Instant)>>);

impl Offers {
    fn note(&mut self, stripe: u8, member: PeerId, now: Instant) {
        let offers = self.0.entry(stripe).or_default();
        offers.retain(|&(other, _)| other != member);
        offers.drain(..(offers.len() + 1).saturating_sub(OFFERS_KEPT));
        offers.push_back((member, now));
    }

    /// They are named in turn, so that followers spread over them.
    fn name_some(&mut self, stripe: u8, now: Instant) -> Vec<PeerId> {
        let Some(offers) = self.0.get_mut(&stripe) else { return Vec::new() };
        offers.retain(|&(_, made)| now < made + OFFER_LIFE);
        let named = Vec::from_iter(offers.iter().take(RELAYS_NAMED_MAX).map(|&(member, _)| member));
        offers.rotate_left(named.len());
        named
    }
}

impl Host {
    pub(super) fn listen_for_followers(self: &Arc<Self>) {
        let offers = Arc::<Mutex<Offers>>::default();
        let (host, noted) = (self.clone(), offers.clone());
        self.net.serve(move |caller, FollowOwner { held, offer }| {
            // A member can make any number of pure clients, which would crowd out the others' offers.
            let is_member = host.net.member_behind(caller) == caller;
            if let Some(stripe) = offer.filter(|&stripe| is_member && usize::from(stripe) < stripes()) {
                noted.lock().note(stripe, caller, host.world.now());
            }
            host.clone().await_news(caller, held)
        });
        let host = self.clone();
        self.net.serve(move |_, AskRelays(stripe)| {
            let named = offers.lock().name_some(stripe, host.world.now());
            let contact = |relay| match relay == host.net.id() {
                true => Some(host.net.contact()),
                false => host.net.contact_of(relay),
            };
            std::future::ready(Relays(named.into_iter().filter_map(contact).collect()))
        });
    }

    /// A reply is admitted as a pull's is, so that no follower can take the uplink from the others.
    async fn await_news(self: Arc<Self>, caller: PeerId, held: Held) -> Option<Bundle> {
        let until = self.world.now() + NEWS_AWAITED;
        let parts = BTreeMap::from_iter(held.0.iter().filter_map(|&(id, _)| Some((id, self.part(id)?))));
        loop {
            let published = Vec::from_iter(parts.values().map(|part| Box::pin(part.published.notified())));
            let bundle = Bundle::of(&held, |id, version| self.news_of(id, version).unwrap_or(News::Lacking));
            if !bundle.is_all_unchanged() {
                let cost = CallCost { reply_bytes: bundle.wire_bytes(), ..CallCost::default() };
                return self.admit(caller, Op::Forward, std::iter::empty(), &[cost]).map(|_| bundle);
            }
            if published.is_empty() || self.world.before(until, select_all(published)).await.is_none() {
                return Some(bundle);
            }
        }
    }

    fn news_of(&self, id: PartId, held: Version) -> Option<News> {
        let part =
            self.part(id).filter(|part| !self.spec.is_expert(id) && part.is_leased(self.world.now()))?;
        self.fault_hook.before_forward(id).ok()?;
        let news = part.news_since(held, |change| {
            Served::sign_one(self.net.identity(), id, change.version, change.weights)
        });
        self.note_answer(&part, CallCost { reply_bytes: news.wire_bytes(), ..CallCost::default() });
        Some(news)
    }
}
