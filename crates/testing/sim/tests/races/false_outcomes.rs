//! One member tells an honest host that its answers are all dropped, at a time when no honest trainer says otherwise.

use std::time::Duration;

use hivemesh_links::Host;
use hivemesh_model::Bits;
use hivemesh_protocol::calls::{Forward, OutcomeTotals};
use hivemesh_run::Order;

use crate::harness::{Harness, PART, race_in};

/// Two experts for each node.
const SETS: [&str; 1] = ["model.grid=[4,6]"];
/// A host has then forgotten what its trainers last reported.
const FORGOTTEN_AFTER_S: u64 = 70;

impl Harness {
    fn experts_on(&self, host: Host) -> usize {
        self.experts().into_iter().filter(|&part| self.owner(part) == Some(host)).count()
    }

    async fn blame_for_two_minutes(&self, victim: Host) {
        self.blame_as(self.bystander(&[victim]), victim).await;
    }

    async fn blame_as(&self, liar: Host, victim: Host) {
        let net = self.net(liar).unwrap();
        let mut blame = Forward {
            client: self.node(liar).unwrap().client().id(),
            first_number: 0,
            fair_rows: Vec::new(),
            outcomes: Some(OutcomeTotals { series: u64::MAX, used: 0, dropped: 0 }),
            pace: None,
            swarm_tokens: None,
            reply_bits: Bits::Four,
            items: Vec::new(),
            certificates_wanted: Vec::new(),
            bookmarks: Vec::new(),
        };
        let until = self.bed().now() + Duration::from_secs(120);
        while self.bed().now() < until {
            blame.outcomes.as_mut().unwrap().dropped += 1000;
            let deadline = net.world().now() + Duration::from_secs(10);
            self.machine(liar).run(net.call(self.id(victim), &blame, deadline)).await.unwrap().unwrap();
        }
    }
}

#[test]
fn one_member_cannot_take_a_hosts_experts_while_the_run_is_paused() {
    race_in(&SETS, async |swarm| {
        swarm.give(Order::Pause(true)).await;
        swarm.wait(FORGOTTEN_AFTER_S).await;
        let victim = swarm.owner(PART).unwrap();
        assert_eq!(swarm.experts_on(victim), 2);
        swarm.blame_for_two_minutes(victim).await;
        assert_eq!(swarm.experts_on(victim), 2);
    });
}

#[test]
fn one_member_cannot_keep_experts_from_a_host_that_has_none() {
    race_in(&SETS, async |swarm| {
        let victim = swarm.owner(PART).unwrap();
        let node = swarm.node(victim).unwrap();
        node.custody().set_parts_max(Some(0));
        swarm.until("it has no experts", 60, || swarm.experts_on(victim) == 0).await;
        swarm.wait(FORGOTTEN_AFTER_S).await;
        swarm.blame_for_two_minutes(victim).await;
        node.custody().set_parts_max(None);
        swarm.until("it has its share again", 60, || swarm.experts_on(victim) == 2).await;
    });
}

/// Nobody tries a call of its own before experts are moved on a report.
#[test]
#[should_panic(expected = "a sound host has lost experts")]
fn known_bug_the_only_trainer_cannot_take_a_hosts_experts() {
    race_in(&[SETS[0], "swarm.train_share=0.08"], async |swarm| {
        let trains =
            |&host: &Host| swarm.node(host).unwrap().status().train.is_some_and(|train| train.steps > 0);
        let [liar] = swarm.nodes().into_iter().filter(trains).collect::<Vec<_>>()[..] else {
            panic!("not one trainer")
        };
        let victim =
            swarm.nodes().into_iter().find(|&host| host != liar && swarm.experts_on(host) == 2).unwrap();
        swarm.wait(120).await;
        assert_eq!(swarm.experts_on(victim), 2);
        swarm.blame_as(liar, victim).await;
        assert_eq!(swarm.experts_on(victim), 2, "a sound host has lost experts");
    });
}
