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
