//! Certificates, bans, and one key in two places.

use hivemesh_net::{AccessPolicy, CallError, Certificate, Identity};
use hivemesh_testbed::{Links, Testbed, run};

use crate::support::*;

pub fn key(seed: u8) -> Identity {
    Identity::from_seed([seed; 32])
}

pub const ORGANISER: u8 = 1;
const ISSUER: u8 = 2;

pub fn policy() -> AccessPolicy {
    AccessPolicy { invite_only: true, organiser_keys: vec![key(ORGANISER).id()], ..AccessPolicy::default() }
}

pub fn node(bed: &Testbed, seed: u8, certificate: Option<Certificate>) -> Node {
    Node::boot(bed, bed.machine(), |config| (config.identity, config.certificate) = (key(seed), certificate))
}

pub fn certificate(organiser: u8, member: u8) -> Certificate {
    Certificate::issue(&key(organiser), &key(ISSUER), key(member).id())
}

async fn calls(from: &Node, to: &Node) -> Result<(), CallError> {
    from.learn(to);
    from.call(to).await.map(drop)
}

#[test]
fn only_its_own_certificate_from_the_organiser_lets_a_peer_call_or_be_called() {
    run(1, |bed| async move {
        bed.set_links(Links::steady(100.0));
        let member = node(&bed, 10, Some(certificate(ORGANISER, 10)));
        member.net.set_access_policy(policy());
        let invited = node(&bed, 11, Some(certificate(ORGANISER, 11)));
        assert_eq!((calls(&invited, &member).await, calls(&member, &invited).await), (Ok(()), Ok(())));

        let guest = certificate(ORGANISER, 11).for_guest(&key(11), key(12).id());
        let shown = [(11, Some(certificate(ORGANISER, 11))), (11, None), (12, Some(guest))];
        assert_eq!(
            shown.map(|(id, shown)| member.net.is_member(key(id).id(), shown.as_ref())),
            [true, false, false]
        );

        let stolen_guest = certificate(ORGANISER, 11).for_guest(&key(99), key(23).id());
        let frauds = [None, Some(certificate(ORGANISER, 11)), Some(certificate(99, 22)), Some(stolen_guest)];
        for (seed, fraud) in (20..).zip(frauds) {
            let stranger = node(&bed, seed, fraud);
            // Whichever of the two dials.
            let (first, second) = if seed % 2 == 0 { (&stranger, &member) } else { (&member, &stranger) };
            assert_eq!(calls(first, second).await, Err(CallError::Uninvited));
            assert_eq!(calls(second, first).await, Err(CallError::Uninvited));
        }
    });
}

#[test]
fn a_certificate_adds_no_round_trip() {
    run(2, |bed| async move {
        bed.set_links(Links::steady(1000.0));
        let member = node(&bed, 10, Some(certificate(ORGANISER, 10)));
        member.net.set_access_policy(policy());
        let guest = node(&bed, 12, Some(certificate(ORGANISER, 11).for_guest(&key(11), key(12).id())));
        guest.learn(&member);
        assert!(guest.call(&member).await.unwrap() < s(2.2));
    });
}

#[test]
fn a_guest_is_never_called_and_a_ban_of_its_member_or_their_issuer_covers_it_until_undone() {
    run(3, |bed| async move {
        bed.set_links(Links::steady(100.0));
        let member = node(&bed, 10, None);
        member.net.set_access_policy(policy());
        let guest = node(&bed, 12, Some(certificate(ORGANISER, 11).for_guest(&key(11), key(12).id())));
        assert_eq!(calls(&member, &guest).await, Err(CallError::Uninvited));
        assert_eq!(member.net.member_behind(guest.net.id()), key(11).id());
        for banned in [11, ISSUER] {
            assert_eq!(calls(&guest, &member).await, Ok(()));
            member.net.set_access_policy(AccessPolicy {
                banned: [(key(banned).id(), Default::default())].into(),
                ..policy()
            });
            assert_eq!(calls(&guest, &member).await, Err(CallError::Banned));
            member.net.set_access_policy(policy());
        }
    });
}

#[test]
fn of_two_nodes_with_one_key_one_stops_and_the_other_goes_on_being_called() {
    assert_the_second_stops(20.0);
}

#[test]
fn a_key_in_two_places_is_reported_though_both_have_just_started() {
    assert_the_second_stops(4.0);
}

#[allow(clippy::unwrap_used)]
fn assert_the_second_stops(apart_s: f64) {
    run(4, |bed| async move {
        bed.set_links(Links::steady(300.0));
        let (peer, first) = (node(&bed, 10, None), node(&bed, 11, None));
        bed.sleep(s(apart_s)).await;
        calls(&first, &peer).await.unwrap();
        let second = node(&bed, 11, None);
        let _ = calls(&second, &peer).await;
        bed.sleep(s(2.0)).await;

        let yielded = |node: &Node| node.net.duplicate().map(|duplicate| duplicate.has_yielded);
        assert_eq!((yielded(&first), yielded(&second)), (Some(false), Some(true)));
        assert_eq!(first.net.duplicate().unwrap().address, Some(second.machine.address()));
        for _ in 0..10 {
            peer.call(&first).await.unwrap();
            bed.sleep(s(1.0)).await;
        }
    });
}

#[test]
fn a_node_that_restarts_elsewhere_is_not_taken_for_a_duplicate() {
    run(5, |bed| async move {
        let peer = node(&bed, 10, None);
        for _ in 0..3 {
            let restarted = node(&bed, 11, None);
            calls(&restarted, &peer).await.unwrap();
            bed.sleep(s(15.0)).await;
            assert_eq!(restarted.net.duplicate(), None);
            restarted.machine.kill();
        }
    });
}

#[test]
fn one_members_guests_push_out_nobody_elses_connection() {
    run(1, |bed| async move {
        bed.set_links(Links::steady(20.0));
        let hub = Node::boot(&bed, bed.machine(), |config| {
            (config.identity, config.certificate) = (key(10), Some(certificate(ORGANISER, 10)));
            config.connections_max = 24;
        });
        hub.net.set_access_policy(policy());
        let guest_of = |member, seed| {
            node(&bed, seed, Some(certificate(ORGANISER, member).for_guest(&key(member), key(seed).id())))
        };
        let honest = [node(&bed, 11, Some(certificate(ORGANISER, 11))), guest_of(11, 12)];
        let crowd = Vec::from_iter((100..160).map(|seed| guest_of(13, seed)));
        for caller in honest.iter().chain(&crowd) {
            assert_eq!(calls(caller, &hub).await, Ok(()));
        }
        assert_eq!(honest.each_ref().map(|one| hub.net.is_connected(one.net.id())), [true; 2]);
    });
}
