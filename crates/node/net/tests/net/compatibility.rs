//! Nodes of different releases, and of two foundings.

use hivemesh_ids::FoundingId;
use hivemesh_net::{CallError, Class, DialError, Mismatch, Purpose, Rpc};
use hivemesh_testbed::{Testbed, run};
use serde::{Deserialize, Serialize};

use crate::support::*;

/// A number to double.
#[derive(Serialize, Deserialize)]
struct Double(u8);

impl Rpc for Double {
    type Reply = u8;
    const METHOD: u8 = 9;
    const CLASS: Class = Class::Call;
    const PURPOSE: Purpose = Purpose::Calls;
    const BYTES_MAX: usize = 1;
    const REPLY_BYTES_MAX: usize = 1;
}

fn release(bed: &Testbed, replaces: Option<&Node>, version: u8) -> Node {
    let machine = replaces.map_or_else(|| bed.machine(), |old| old.machine.clone());
    let node = Node::boot(bed, machine, |config| config.version = version);
    node.net.serve::<Double, _, _>(|_, Double(number)| std::future::ready(2 * number));
    node
}

async fn double(from: &Node, to: &Node) -> Result<u8, CallError> {
    from.learn(to);
    from.net.call(to.net.id(), &Double(21), from.net.world().now() + s(10.0)).await
}

async fn dial(from: &Node, to: &Node) -> Result<(), DialError> {
    from.net.dial(to.machine.address(), from.net.world().now() + s(10.0)).await.map(drop)
}

#[test]
fn both_ends_learn_that_one_is_too_old_until_it_is_upgraded() {
    run(3, |bed| async move {
        let (old, new) = (release(&bed, None, 5), release(&bed, None, 6));
        assert_eq!(dial(&old, &new).await, Err(DialError::WrongVersion { ours: 5, theirs: 6 }));
        assert_eq!(old.net.compatibility().mismatches, [(new.machine.address(), Mismatch::Version(6))]);
        assert_eq!(new.net.compatibility().mismatches, [(old.machine.address(), Mismatch::Version(5))]);
        assert!(double(&new, &old).await.is_err());

        let upgraded = release(&bed, Some(&old), 6);
        assert_eq!(double(&upgraded, &new).await, Ok(42));
        assert_eq!(new.net.compatibility().mismatches, []);
    });
}

#[test]
fn a_newcomer_that_dials_two_foundings_at_once_connects_to_one() {
    run(4, |bed| async move {
        let of = |founding: u64| {
            Node::boot(&bed, bed.machine(), |config| {
                config.founding = founding.try_into().ok().map(FoundingId)
            })
        };
        let (one, other, newcomer) = (of(1), of(2), of(0));
        assert_eq!(dial(&one, &other).await, Err(DialError::OtherFounding));
        assert_eq!(dial(&newcomer, &of(0)).await, Err(DialError::NoAnswer));

        let dials = futures::future::join(dial(&newcomer, &one), dial(&newcomer, &other)).await;
        assert_ne!(dials.0.is_ok(), dials.1.is_ok());
        let (joined, shunned) = if dials.0.is_ok() { (one, other) } else { (other, one) };
        assert_eq!(newcomer.net.founding(), joined.net.founding());
        assert_eq!((newcomer.net.peers(), shunned.net.peers()), (vec![joined.net.id()], vec![]));
    });
}
