//! Which protocol a swarm speaks, for a node that has been upgraded and has not yet touched its folder.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use hivemesh_net::{DialError, Mismatch, Net};
use hivemesh_world::{Socket, World};

use crate::node::net_config;
use crate::progress::median;
use crate::{JoinError, NodeConfig, address_book};

/// A few round trips. Members that are behind routers can't be dialled, and get this long to call.
const ROUND: Duration = Duration::from_secs(4);

/// It answers at the node's address with the node's key, and serves nothing. So nodes that wait find each other.
pub struct Census {
    net: Net,
    addresses: Vec<SocketAddr>,
    /// Whether the node has ever known a member that it could dial.
    pub remembers_members: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SwarmProtocol {
    Unheard,
    /// Most members that answer speak this node's, counting itself.
    Ours,
    Other(u8),
}

impl Census {
    pub async fn start(
        world: World,
        socket: Arc<dyn Socket>,
        config: &NodeConfig,
    ) -> Result<Self, JoinError> {
        let mut addresses = address_book::load(&world).await;
        let remembers_members = !addresses.is_empty();
        addresses.extend(config.invite.addresses());
        addresses.sort();
        addresses.dedup();
        let net = Net::start(world, socket, net_config(config, config.invite.founding()))?;
        Ok(Self { net, addresses, remembers_members })
    }

    pub fn net(&self) -> &Net {
        &self.net
    }

    pub async fn take(&self) -> SwarmProtocol {
        let (net, deadline) = (&self.net, self.net.world().now() + ROUND);
        let dials = join_all(self.addresses.iter().map(|&address| net.dial(address, deadline)));
        let (answers, ()) = join(dials, net.world().sleep_until(deadline)).await;
        let version = |(address, why)| match why {
            Mismatch::Version(theirs) => Some((address, theirs)),
            _ => None,
        };
        // Of those who have called, only what they last spoke is known.
        let mut others = BTreeMap::from_iter(net.compatibility().mismatches.into_iter().filter_map(version));
        let (mut dialled, mut refusing) = (Vec::new(), 0);
        for (&address, answer) in self.addresses.iter().zip(answers) {
            others.remove(&address);
            match answer {
                Ok(peer) => dialled.push(peer),
                Err(DialError::WrongVersion { theirs, .. }) => _ = others.insert(address, theirs),
                // Only a member that has understood the handshake says so.
                Err(DialError::Banned | DialError::Uninvited) => refusing += 1,
                Err(_) => {}
            }
        }
        // A guest, such as a command of the new release, gives no contact.
        let callers = net.peers().into_iter().filter(|&peer| net.contact_of(peer).is_some());
        let alike = BTreeSet::from_iter(callers.chain(dialled)).len() + refusing;
        match median(others.values().copied()) {
            Some(theirs) if alike < others.len() => SwarmProtocol::Other(theirs),
            _ if alike > 0 => SwarmProtocol::Ours,
            _ => SwarmProtocol::Unheard,
        }
    }
}
