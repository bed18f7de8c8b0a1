//! Waiting beyond a round's end, for the calls that a step may not go without (`neglect.rs`).

use std::time::Duration;

use hivemesh_client::{CallError, Client, Replies};
use hivemesh_ids::PeerId;
use parking_lot::Mutex;

use crate::calls::Results;
use crate::neglect::Neglect;
use crate::pacing::Resource;

/// Time for the other trainers to be held up too, and for a flooded link to drain.
const WAIT_MAX: Duration = Duration::from_secs(20);
/// The queue that refused a call gets this long to drain, and twice as long each further time.
const RETRY_PAUSE: Duration = Duration::from_millis(500);

pub struct Stragglers {
    client: Client,
    pub neglect: Mutex<Neglect>,
}

/// Holds the trainer up while it lasts.
struct Wait<'a>(&'a Stragglers);

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        self.0.neglect.lock().note_waiting(false, self.0.client.world().now());
    }
}

impl Stragglers {
    pub fn new(client: Client) -> Self {
        Self { neglect: Neglect::new(client.world().now()).into(), client }
    }

    pub fn held_up(&self) -> Duration {
        self.neglect.lock().held_up(self.client.world().now())
    }

    /// `wanted` has the host of each call that is to be waited for. Those that fail are made again, unless their host has gone.
    pub async fn wait_for<T>(
        &self,
        wanted: &[Option<PeerId>],
        replies: &mut Replies<T>,
        results: &mut Results<T>,
        ask_again: impl Fn(&[usize]) -> Replies<T>,
    ) {
        let world = self.client.world();
        self.neglect.lock().note_waiting(true, world.now());
        let (_wait, until) = (Wait(self), world.now() + WAIT_MAX);
        let mut places = Vec::from_iter(0..results.len());
        let mut pause = RETRY_PAUSE;
        loop {
            let lacks =
                |&call: &usize| wanted[call].is_some_and(|host| self.may_yet_come(host, &results[call]));
            let left = Vec::from_iter((0..results.len()).filter(lacks));
            if left.is_empty() || world.now() >= until {
                let in_vain = left.into_iter().filter_map(|call| wanted[call]);
                return in_vain.for_each(|host| self.neglect.lock().give_up(host, until));
            }
            match world.before(until, replies.next()).await {
                Some(Some(arrival)) => {
                    arrival.into_iter().for_each(|(call, result)| results[places[call]] = Some(result));
                }
                Some(None) => {
                    world.sleep_until(until.min(world.now() + pause)).await;
                    pause *= 2;
                    (*replies, places) = (ask_again(&left), left);
                }
                None => {}
            }
        }
    }

    fn may_yet_come<T>(&self, host: PeerId, result: &Option<Result<T, CallError>>) -> bool {
        let has_gone = matches!(result, Some(Err(CallError::Timeout))) && self.client.net().is_silent(host);
        Resource::lacking(result).is_some() && !has_gone
    }
}
