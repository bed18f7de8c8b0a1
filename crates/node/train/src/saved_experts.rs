//! The saves of experts whose answers are too large to believe.
//!
//! Such an answer may be noise, or an honest expert's, which an export would use. A trainer needn't know which: it
//! computes the expert's rows itself, from the save that the export is made of (`journal/bugs/large-experts.md`).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_client::Client;
use hivemesh_ids::{PartId, Version};
use hivemesh_model::Quantized;
use hivemesh_world::Reservation;
use parking_lot::Mutex;
use tokio::sync::SetOnce;

use crate::SavedParts;

/// A save is fetched again after this, if its expert has moved on. Small experts are saved about as often.
const REFETCH_AFTER: Duration = Duration::from_secs(20);
/// A full-size fetch takes 5 to 25 s. A slower one goes on, for later scores and steps.
const FETCH_AWAITED: Duration = Duration::from_secs(30);
/// Steps that lack an expert's first save are dropped while it is being fetched, and for at least this long. If it can't
/// be had they then go without it, or one host's noise could stop all training while a council is away.
const SOUGHT_FOR: Duration = Duration::from_secs(120);
/// However many experts a liar has, first fetches take at most this share of the downlink, as do later ones...
const LINK_SHARE: f64 = 0.03;
/// ...and ask the councils at most this often...
const FETCH_EVERY_MIN: Duration = Duration::from_secs(3);
/// ...though first fetches may run this far ahead of that.
const FIRST_FETCHES_AHEAD: Duration = Duration::from_secs(120);
/// Ten of `loom`'s experts. The save that has gone longest unused makes way.
const KEPT_BYTES_MAX: usize = 32 << 20;
const KEPT_UNUSED_FOR: Duration = Duration::from_secs(300);

/// A score waits for all that it can get, and a step only for an expert's first save.
#[derive(Clone, Copy, PartialEq)]
pub enum Patience {
    Step,
    Score,
}

pub struct SavedExperts {
    client: Client,
    saves: Option<SavedParts>,
    cache: Arc<Mutex<Cache>>,
}

struct Cache {
    experts: BTreeMap<PartId, Entry>,
    /// When the first fetches so far will have been paid for.
    paid_until: Instant,
}

struct Entry {
    /// Of the answer that it was first wanted for. A later epoch may have begun from a snapshot.
    epoch: Version,
    save: Option<(Version, Arc<Quantized>)>,
    used: Instant,
    first_fetch: Fetch,
    last_fetch: Fetch,
    _memory: Reservation,
}

#[derive(Clone)]
struct Fetch {
    began: Instant,
    ended: Arc<SetOnce<()>>,
}

impl SavedExperts {
    pub fn new(client: Client, saves: Option<SavedParts>) -> Self {
        let cache = Cache { experts: BTreeMap::new(), paid_until: client.world().now() };
        Self { client, saves, cache: Arc::new(Mutex::new(cache)) }
    }

    /// The saved weights of these experts, which have answered at these versions, as far as they can be had in time.
    pub async fn get(
        &self,
        experts: &[(PartId, Version)],
        patience: Patience,
    ) -> BTreeMap<PartId, Arc<Quantized>> {
        let fetches = experts.iter().filter_map(|&(part, served)| self.want(part, served, patience));
        for Fetch { began, ended } in Vec::from_iter(fetches) {
            self.client.world().before(began + FETCH_AWAITED, ended.wait()).await;
        }

        let cache = self.cache.lock();
        let saved = |part| Some((part, cache.experts.get(&part)?.save.as_ref()?.1.clone()));
        experts.iter().filter_map(|&(part, _)| saved(part)).collect()
    }

    /// Whether the expert's first save may yet come.
    pub fn is_sought(&self, part: PartId) -> bool {
        let may_come = |Fetch { began, ended }: &Fetch| {
            !ended.initialized() || self.client.world().since(*began) < SOUGHT_FOR
        };
        let cache = self.cache.lock();
        cache.experts.get(&part).is_some_and(|entry| entry.save.is_none() && may_come(&entry.first_fetch))
    }

    /// Frees the memory of the saves whose experts have long been within the filter.
    pub fn forget_unused(&self) {
        let now = self.client.world().now();
        self.cache.lock().experts.retain(|_, entry| now < entry.used + KEPT_UNUSED_FOR);
    }

    /// Starts a fetch if one is due and affordable. Returns the fetch to wait for.
    fn want(&self, part: PartId, served: Version, patience: Patience) -> Option<Fetch> {
        let (world, bytes) = (self.client.world(), self.client.spec().checkpoint_bytes(part));
        let (saves, now, cache) = (self.saves.as_ref()?, world.now(), &mut *self.cache.lock());
        let bytes_per_s = LINK_SHARE * self.client.net().downlink_bytes_per_s().max(1) as f64;
        let cost = Duration::from_secs_f64(bytes as f64 / bytes_per_s).max(FETCH_EVERY_MIN);
        if cache.experts.get(&part).is_some_and(|entry| !entry.epoch.same_epoch(served)) {
            cache.experts.remove(&part);
        }
        if !cache.experts.contains_key(&part) {
            if cache.paid_until > now + FIRST_FETCHES_AHEAD {
                return None;
            }
            if (cache.experts.len() + 1) * bytes > KEPT_BYTES_MAX {
                let oldest = cache.experts.iter().min_by_key(|(_, entry)| entry.used).map(|(&part, _)| part);
                oldest.inspect(|oldest| _ = cache.experts.remove(oldest));
            }
            let _memory = world.memory().try_reserve(bytes as u64, 0)?;
            cache.paid_until = now.max(cache.paid_until) + cost;
            let first_fetch = self.fetch(saves, part);
            let last_fetch = first_fetch.clone();
            cache.experts.insert(
                part,
                Entry { epoch: served, save: None, used: now, first_fetch, last_fetch, _memory },
            );
        }

        // Each expert has its own share of the budget. A common one would always go to those that are asked for first.
        let refetch_after = (cost * cache.experts.len() as u32).max(REFETCH_AFTER);
        let entry = cache.experts.get_mut(&part)?;
        entry.used = now;
        let is_outdated = entry.save.as_ref().is_none_or(|&(saved, _)| saved != served);
        let Fetch { began, ended } = &entry.last_fetch;
        if is_outdated && ended.initialized() && now >= *began + refetch_after {
            entry.last_fetch = self.fetch(saves, part);
        }
        Some(if patience == Patience::Step { &entry.first_fetch } else { &entry.last_fetch }.clone())
    }

    fn fetch(&self, SavedParts(fetch): &SavedParts, part: PartId) -> Fetch {
        let (world, cache, ended) =
            (self.client.world().clone(), self.cache.clone(), Arc::new(SetOnce::new()));
        let (fetch, this) = (fetch(part), ended.clone());
        self.client.world().spawn(async move {
            if let Some((version, weights)) = fetch.await
                && let Some(entry) = cache.lock().experts.get_mut(&part)
                && entry.save.as_ref().is_none_or(|&(kept, _)| kept < version)
            {
                world.meter().count("expert_saves_fetched", "", 1);
                entry.save = Some((version, Arc::new(weights)));
            }
            let _only_here = this.set(());
        });
        Fetch { began: self.client.world().now(), ended }
    }
}
