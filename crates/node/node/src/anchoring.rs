//! The organiser vouches for councils' chains, once their founder or the key that founded them is no longer trusted.

use futures::future::join_all;
use hivemesh_ids::PeerId;
use hivemesh_run::{Order, Organiser};

use crate::Guest;

impl Guest {
    /// With `founder`, only for the councils that it founded. Returns those that may still lack the organiser's word.
    pub async fn anchor_councils(&self, organiser: &Organiser, founder: Option<PeerId>) -> Vec<u16> {
        let councils = 0..self.run.councils();
        let chains = join_all(councils.clone().map(|council| self.archive.agreed_chain(council))).await;
        let mut left = Vec::new();
        for (council, chain) in councils.zip(chains) {
            let Some(chain) = chain else {
                left.push(council);
                continue;
            };
            let order = Order::Anchor { council, generation: chain.scope.generation, anchor: chain.anchor() };
            let is_wanted = founder.is_none() || founder == chain.founder();
            if is_wanted && self.give(organiser, order).await == 0 {
                left.push(council);
            }
        }
        left
    }
}
