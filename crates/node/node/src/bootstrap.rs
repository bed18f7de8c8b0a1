//! Bootstrapping: a handshake, then one round trip for the signed run file and the DHT's first contacts together.

use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hivemesh_dht::Dht;
use hivemesh_ids::PeerId;
use hivemesh_net::{CallError, Class, DialError, Duplicate, Net, Purpose, Rpc, TlsSetupError};
use hivemesh_run::SIGNED_RUN_FILE_BYTES_MAX;
use hivemesh_run::{Invite, RunFile, SignedOrder, SignedRunFile, SignedRunFileError};
use serde::{Deserialize, Serialize};

use crate::order_gossip::ORDER_SET_BYTES_MAX;

/// A handshake and one call. Two round trips of 1 s, with room for each to lose a packet or two.
pub(crate) const DIAL_TIMEOUT: Duration = Duration::from_secs(8);
/// The pause before dialling again an address that failed at once, such as a node that is still starting.
const REDIAL_AFTER: Duration = Duration::from_millis(500);
/// A member to which a newcomer is referred may just have died. This leaves time to ask for another.
const REFERRAL_AWAITED: Duration = Duration::from_millis(2500);
/// How many of the peers that have dialled a joining node it dials back. One that answers is enough.
const CALLERS_DIALLED_MAX: usize = 4;

#[derive(Debug, thiserror::Error)]
pub enum JoinError {
    #[error(transparent)]
    Net(#[from] TlsSetupError),
    #[error("{0}: {1}")]
    Refused(SocketAddr, DialError),
    #[error(
        "nobody answered at the invite's addresses; check your connection, or ask a member for a fresh invite"
    )]
    NoAnswer,
    #[error("this node's key is running in another place")]
    Duplicate(Duplicate),
    #[error(
        "this folder and the invite belong to separate swarms, which one key has founded; leave the invite \
         out, or give the other swarm a folder of its own with --dir"
    )]
    OtherFounding,
    #[error("this folder holds the saves of another run; give this run a folder of its own with --dir")]
    OtherRun,
    #[error(transparent)]
    RunFile(#[from] SignedRunFileError),
    #[error(transparent)]
    Custody(#[from] hivemesh_custody::StartError),
    #[error(
        "the run file and the weights that it starts from don't match; put back `import`, [model] and weights/ \
         as `init --from` wrote them, or run it again"
    )]
    Import,
    #[error("can't use the node's folder: {0}; check that the disk has room and may be written to")]
    Disk(#[from] io::Error),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct JoinRequest;

#[derive(Serialize, Deserialize)]
pub(crate) struct JoinReply {
    pub run_file: SignedRunFile,
    pub orders: Vec<SignedOrder>,
}

impl Rpc for JoinRequest {
    type Reply = JoinReply;
    const METHOD: u8 = 88;
    const CLASS: Class = Class::Control;
    const PURPOSE: Purpose = Purpose::Dht;
    const BYTES_MAX: usize = 8;
    const REPLY_BYTES_MAX: usize = SIGNED_RUN_FILE_BYTES_MAX + ORDER_SET_BYTES_MAX;
}

/// Dials every bootstrap address at once, and takes the first reply.
///
/// An address that refuses may have passed to a stranger, so a refusal counts only once the others have failed too.
/// If nobody answers, it tries again until `deadline`. Without one it waits even if it has no address to try.
pub(crate) async fn join(
    net: &Net,
    dht: &Dht,
    invite: &Invite,
    addresses: &[SocketAddr],
    deadline: Option<Instant>,
) -> Result<(RunFile, JoinReply), JoinError> {
    let world = net.world();
    loop {
        let round_ends = world.now() + DIAL_TIMEOUT;
        let round_ends = deadline.map_or(round_ends, |deadline| deadline.min(round_ends));
        let try_address = |address| try_address(net, dht, invite, address, round_ends);
        // Members who remember this node call on it, even if it has forgotten them and its invite is out of date.
        let callers = net
            .peers()
            .into_iter()
            .filter_map(|peer| net.contact_of(peer))
            .flat_map(|caller| caller.addresses());
        let callers = callers.filter(|address| !addresses.contains(address)).take(CALLERS_DIALLED_MAX);
        let mut attempts: FuturesUnordered<_> =
            addresses.iter().copied().chain(callers).map(try_address).collect();
        let mut refusal = None;
        while let Some(answer) = attempts.next().await {
            match answer {
                Ok(reply) => return Ok(reply),
                Err(JoinError::NoAnswer) => {}
                Err(error) => refusal = Some(error),
            }
        }
        if let Some(duplicate) = net.duplicate().filter(|duplicate| duplicate.has_yielded) {
            return Err(JoinError::Duplicate(duplicate));
        }
        if let Some(refusal) = refusal {
            return Err(refusal);
        }
        if deadline.is_some_and(|deadline| addresses.is_empty() || world.now() >= deadline) {
            return Err(JoinError::NoAnswer);
        }
        world.sleep(REDIAL_AFTER).await;
    }
}

async fn try_address(
    net: &Net,
    dht: &Dht,
    invite: &Invite,
    address: SocketAddr,
    deadline: Instant,
) -> Result<(RunFile, JoinReply), JoinError> {
    match net.dial_or_be_referred(address, deadline).await {
        Ok(peer) => ask_to_join(net, dht, invite, peer, &[address], deadline).await,
        // The DHT goes on trying the invite's address, so that this node doesn't depend on a stranger's word. Nor does a
        // stranger's refusal end the join.
        Err(DialError::Crowded(other)) => {
            let patience = deadline.min(net.world().now() + REFERRAL_AWAITED);
            let Ok(peer) = net.dial(other, patience).await else {
                return Box::pin(try_address(net, dht, invite, address, deadline)).await;
            };
            ask_to_join(net, dht, invite, peer, &[other, address], deadline)
                .await
                .or(Err(JoinError::NoAnswer))
        }
        Err(DialError::NoAnswer | DialError::Myself | DialError::Closed) => Err(JoinError::NoAnswer),
        Err(refusal) => Err(JoinError::Refused(address, refusal)),
    }
}

/// `peer` is at the first of the `addresses`.
async fn ask_to_join(
    net: &Net,
    dht: &Dht,
    invite: &Invite,
    peer: PeerId,
    addresses: &[SocketAddr],
    deadline: Instant,
) -> Result<(RunFile, JoinReply), JoinError> {
    let address = addresses[0];
    let ask = async {
        loop {
            match net.call(peer, &JoinRequest, deadline).await {
                Err(CallError::Unserved | CallError::Busy) if net.world().now() < deadline => {
                    net.world().sleep(REDIAL_AFTER).await;
                }
                answer => return answer,
            }
        }
    };
    match futures::future::join(ask, dht.join(addresses, deadline)).await {
        (Ok(reply), Ok(_)) if Some(reply.run_file.founding()) != net.founding() => {
            Err(JoinError::Refused(address, DialError::OtherFounding))
        }
        (Ok(reply), Ok(_)) => Ok((invite.open(&reply.run_file)?, reply)),
        (Err(error), _) if let Some(why) = error.as_refusal() => Err(JoinError::Refused(address, why)),
        _ => Err(JoinError::NoAnswer),
    }
}

#[test]
fn golden() {
    hivemesh_testbed::golden::call::<JoinRequest>();
}
