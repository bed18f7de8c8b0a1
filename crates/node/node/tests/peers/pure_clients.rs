//! One member's many pure clients against what a node shares out among its peers.

#[path = "late_calls.rs"]
mod late_calls;

use futures::future::{join, join_all};

use super::wire::*;
use super::*;

const PART: PartId = PartId(0);

/// So many pure clients of one member.
async fn crowd(swarm: &Swarm, count: usize) -> Vec<(Machine, Guest, Arc<Tap>)> {
    let invite = swarm.personal_invite();
    join_all((0..count).map(|_| swarm.visit(&invite))).await
}

#[test]
fn they_get_no_place_in_a_routing_table() {
    run(seed(), |bed| async move {
        let swarm = Swarm::of(&bed, 3, 16).await;
        let (_machine, net, _) = swarm.endpoint(&swarm.personal_invite(), true);
        for member in &swarm.members {
            call(&net, member.id(), &Find::ping()).await.unwrap();
            let dht = member.node.dht();
            assert!(!dht.members().contains(&net.id()) && !dht.peers().contains(&net.id()));
        }
    });
}

#[test]
fn they_push_out_nobody_elses_tickets() {
    run(seed(), |bed| async move {
        bed.set_links(Links::steady(20.0));
        let swarm = Swarm::of(&bed, 3, 16).await;
        let (liars, (_machine, honest)) = (crowd(&swarm, 20).await, swarm.guest().await);
        let answer = honest.client.forward(PART, &[0.5; WIDTH]).await.unwrap();
        // Each stays within one caller's share.
        for (_, liar, _) in &liars {
            for _ in 0..3 {
                liar.client.forward(PART, &vec![0.5; 5000 * WIDTH]).await.unwrap();
            }
        }
        assert_eq!(honest.client.backward(&answer.ticket, &[0.5; WIDTH]).await.err(), None);
    });
}

#[test]
fn they_keep_nobody_else_out_of_a_hosts_queue() {
    run(seed(), |bed| async move {
        bed.set_links(Links::steady(100.0));
        let swarm = Swarm::of(&bed, 3, 16).await;
        let owner = swarm.members.iter().find(|member| member.experts().contains(&PART)).unwrap();
        owner.machine.set_mbps(10.0, 200.0);
        let (liars, (_machine, honest)) = (crowd(&swarm, 24).await, swarm.guest().await);
        for (_, liar, _) in liars.iter().cycle().take(4 * liars.len()) {
            let client = liar.client.clone();
            liar.net.world().spawn(async move {
                loop {
                    let pause = client.world().sleep(Duration::from_millis(700));
                    drop(join(client.forward(PART, &vec![0.5; 512 * WIDTH]), pause).await);
                }
            });
        }
        bed.sleep(seconds(10)).await;
        let mut answered = 0;
        for _ in 0..20 {
            answered += usize::from(honest.client.forward(PART, &vec![0.5; 1024 * WIDTH]).await.is_ok());
            bed.sleep(Duration::from_millis(200)).await;
        }
        assert!(answered >= 18, "{answered} of 20 calls were answered");
    });
}

#[test]
fn replayed_handshakes_keep_no_member_from_connecting() {
    run(seed(), |bed| async move {
        bed.set_links(Links::steady(20.0));
        let swarm = Swarm::of(&bed, 1, 16).await;
        let (host, invite) = (&swarm.members[0], swarm.personal_invite());
        host.machine.set_mbps(1000.0, 1000.0);
        let recorded = Arc::new(Mutex::new(Vec::new()));
        for count in 0..600 {
            let ((machine, net, tap), recorded) = (swarm.endpoint(&invite, true), recorded.clone());
            *tap.on_send.lock() = Box::new(move |_, packet| {
                recorded.lock().resize(count + 1, packet.to_vec());
                packet.to_vec()
            });
            call(&net, host.id(), &AskDate).await.unwrap();
            machine.kill();
        }
        bed.sleep(seconds(600)).await;
        let connects = async || {
            let (_machine, net, _) = swarm.endpoint(&swarm.personal_invite(), false);
            call(&net, host.id(), &AskDate).await.is_some()
        };
        assert!(connects().await);

        // An outsider sends each packet once, and the links are idle again before the member dials.
        let (_world, outsider) = bed.machine().boot();
        let packets = std::mem::take(&mut *recorded.lock());
        for packet in packets {
            outsider.send(host.machine.address(), &packet);
            bed.sleep(Duration::from_millis(2)).await;
        }
        bed.sleep(seconds(1)).await;
        assert!(connects().await, "the member is kept waiting");
    });
}
