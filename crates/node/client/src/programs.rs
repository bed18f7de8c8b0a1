//! What only a researcher's own program asks for.

use std::collections::BTreeMap;

use futures::future::join_all;
use hivemesh_ids::{PartId, PeerId};
use hivemesh_model::Routes;
use hivemesh_protocol::CALL_DEADLINE;
use hivemesh_protocol::programs::{ASKED_MAX, AgreeOnStart, AgreedStart, AskRollbacks, StartMark};

use crate::{CallError, Client, Ticket};

impl Client {
    /// The same client, for such a program. Hosts take none of its gradients while the run is paused, over or being rolled
    /// back, and give it input gradients of the weights that gave the outputs.
    pub fn for_program(&self) -> Self {
        Self { is_program: true, ..self.clone() }
    }

    /// [`Self::routes`] by the biases that hosts publish and save, whatever this client's own training has discounted.
    pub fn published_routes(&self) -> Routes {
        let mut routes = self.shared.no_routes.get_or_init(|| Routes::empty(self.spec())).clone();
        for (part, _) in self.available_experts() {
            routes.set(part, Some(self.shared.owners.lock().published_bias(part)));
        }
        routes
    }

    /// The last rollback that the weights of each of these answers had been through.
    pub async fn rollbacks_of(&self, answered: &[Ticket]) -> BTreeMap<PartId, Result<u64, CallError>> {
        let mut by_host = BTreeMap::<PeerId, Vec<_>>::new();
        for ticket in answered {
            by_host.entry(ticket.host).or_default().push((ticket.part, ticket.version));
        }
        let questions = by_host.iter().flat_map(|(&host, all)| {
            all.chunks(ASKED_MAX).map(move |some| (host, AskRollbacks(some.to_vec())))
        });
        let deadline = self.world().now() + CALL_DEADLINE;
        let ask = |(host, question): (PeerId, AskRollbacks)| async move {
            let reply = self.net().call(host, &question, deadline).await.map_err(CallError::from);
            let of = |place: usize| {
                Ok((*reply.as_ref().map_err(Clone::clone)?.get(place).ok_or(CallError::Moved)?)?)
            };
            Vec::from_iter(question.0.iter().enumerate().map(|(place, &(part, _))| (part, of(place))))
        };
        let asked = Vec::from_iter(questions.map(ask));
        join_all(asked).await.into_iter().flatten().collect()
    }

    /// Asks the owner from which the first shard was `pulled`.
    pub async fn agree_on_start(&self, pulled: &Ticket, mark: StartMark) -> Result<AgreedStart, CallError> {
        let question = AgreeOnStart { shard: pulled.part, mark };
        Ok(self.net().call(pulled.host, &question, self.world().now() + CALL_DEADLINE).await??)
    }
}
