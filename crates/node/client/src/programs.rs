//! What only a researcher's own program asks for.

use hivemesh_model::Routes;
use hivemesh_protocol::CALL_DEADLINE;
use hivemesh_protocol::programs::{AgreeOnStart, AgreedStart, StartMark};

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

    /// Asks the owner from which the first shard was `pulled`.
    pub async fn agree_on_start(&self, pulled: &Ticket, mark: StartMark) -> Result<AgreedStart, CallError> {
        let question = AgreeOnStart { shard: pulled.part, mark };
        Ok(self.net().call(pulled.host, &question, self.world().now() + CALL_DEADLINE).await??)
    }
}
