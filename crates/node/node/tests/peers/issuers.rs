//! What members remember of who invited the others.

use std::collections::BTreeSet;

use super::*;

/// On a short link a member is found silent within a second, which is less than the time between two notes.
#[test]
fn the_issuer_of_a_member_that_stayed_for_a_moment_is_remembered() {
    run(seed(), async |bed| {
        bed.set_links(Links::steady(1.0));
        let (swarm, mut issuers) = (Swarm::of(&bed, 3, 16).await, Vec::new());
        for _ in 0..10 {
            let config = swarm.config();
            issuers.push(config.invite.personal().unwrap().certificate().issuer());
            let visitor = Member::start(bed.machine(), config, |_| ()).await;
            while !swarm.members[0].node.dht().peers().contains(&visitor.id()) {
                bed.sleep(Duration::from_millis(1)).await;
            }
            visitor.machine.kill();
            bed.sleep(Duration::from_millis(4200)).await;
        }
        let (_machine, guest) = swarm.guest().await;
        let found = guest.members_by_issuer(BTreeSet::new()).await;
        assert_eq!(issuers.iter().filter(|issuer| !found.contains_key(issuer)).count(), 0, "forgotten");
    });
}

/// Each member has met only two others. Half of them are known to hold saves.
#[test]
fn the_issuer_of_every_member_is_found_however_many_there_are() {
    #[derive(serde::Serialize, serde::Deserialize)]
    struct ListIssuers;

    impl Rpc for ListIssuers {
        type Reply = (Vec<PeerId>, Vec<PeerId>);
        const METHOD: u8 = 212;
        const CLASS: hivemesh_net::Class = hivemesh_net::Class::Control;
        const PURPOSE: hivemesh_net::Purpose = hivemesh_net::Purpose::Dht;
        const BYTES_MAX: usize = 8;
        const REPLY_BYTES_MAX: usize = 1024;
    }

    run(seed(), async |bed| {
        let swarm = Swarm::of(&bed, 3, 16).await;
        let (machine, guest) = swarm.guest().await;
        let member = |_| {
            let invite = swarm.personal_invite();
            let (_, net, _) = swarm.endpoint(&invite, false);
            assert!(guest.net.learn(net.contact()));
            (net, invite.personal().unwrap().certificate().issuer())
        };
        let members = Vec::from_iter((0..600).map(member));
        let ids = Vec::from_iter(members.iter().map(|(net, _)| net.id()));
        for (index, (net, _)) in members.iter().enumerate() {
            let named = vec![ids[(2 * index) % 600], ids[(2 * index + 1) % 600]];
            net.serve::<ListIssuers, _, _>(move |_, _| std::future::ready((Vec::new(), named.clone())));
        }
        let ids = ids[..300].iter().copied().collect();
        let found = machine.run(guest.members_by_issuer(ids)).await.unwrap();
        assert_eq!(members.iter().filter(|(_, issuer)| !found.contains_key(issuer)).count(), 0, "missed");
    });
}
