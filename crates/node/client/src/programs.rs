//! What only a researcher's own program asks for.

use hivemesh_protocol::CALL_DEADLINE;
use hivemesh_protocol::programs::{AgreeOnStart, AgreedStart, StartMark};

use crate::{CallError, Client, Ticket};

impl Client {
    /// The same client, for such a program. Hosts take none of its gradients while the run is paused, over or being rolled
    /// back, and give it input gradients of the weights that gave the outputs.
    pub fn for_program(&self) -> Self {
        Self { is_program: true, ..self.clone() }
    }

    /// Asks the owner from which the first shard was `pulled`.
    pub async fn agree_on_start(&self, pulled: &Ticket, mark: StartMark) -> Result<AgreedStart, CallError> {
        let question = AgreeOnStart { shard: pulled.part, mark };
        Ok(self.net().call(pulled.host, &question, self.world().now() + CALL_DEADLINE).await??)
    }
}
