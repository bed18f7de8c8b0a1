//! One caller that needs thousands of handshakes at once.

use futures::future::join_all;
use hivemesh_testbed::run;

use crate::support::{Node, nodes, s};

/// How many of `count` strangers answer a caller that calls a thousand a second, each for up to 10 s.
fn reached(count: usize, mbps: f64) -> usize {
    run(1, async |bed| {
        let (caller, hosts) = (Node::new(&bed), nodes(&bed, count));
        caller.machine.set_mbps(mbps, mbps);
        hosts.iter().for_each(|host| caller.learn(host));
        let answers = async |(index, host): (u32, &Node)| {
            bed.sleep(s(0.001) * index).await;
            let give_up = bed.now() + s(10.0);
            while bed.now() < give_up {
                if caller.call(host).await.is_ok() {
                    return true;
                }
                bed.sleep(s(0.1)).await;
            }
            false
        };
        join_all((0..).zip(&hosts).map(answers)).await.into_iter().filter(|&answered| answered).count()
    })
}

/// At the first guess of the uplink, the 13 MB of handshakes would take 14 s.
#[test]
fn a_newcomer_on_a_fast_link_reaches_four_thousand_hosts_that_it_calls_at_once() {
    assert_eq!(reached(4000, 50.0), 4000, "hosts were not reached");
}

/// How many of `count` trainers a host is connected to, once each has called it twice, 20 s apart.
fn trainers_kept(count: usize) -> usize {
    run(1, async |bed| {
        let (host, trainers) = (Node::new(&bed), nodes(&bed, count));
        host.machine.set_mbps(50.0, 50.0);
        let train = async |(index, trainer): (u32, &Node)| {
            bed.sleep(s(20.0) * index / count as u32).await;
            trainer.learn(&host);
            trainer.net.warm(host.net.id());
            for pause in [s(20.0), s(0.0)] {
                while trainer.call(&host).await.is_err() {
                    assert!(bed.now() < s(120.0), "a trainer never gets through");
                    bed.sleep(s(0.1)).await;
                }
                bed.sleep(pause).await;
            }
        };
        join_all((0..).zip(&trainers).map(train)).await;
        trainers.iter().filter(|trainer| host.net.is_connected(trainer.net.id())).count()
    })
}

/// See `journal/four-thousand-members.md`.
#[test]
fn a_host_stays_connected_to_five_thousand_trainers() {
    assert_eq!(trainers_kept(4000), 4000);
    assert_eq!(trainers_kept(5000), 5000, "trainers push each other out");
}

#[test]
fn trainers_that_outnumber_a_hosts_connections_do_not_all_push_each_other_out() {
    run(1, async |bed| {
        let host = Node::boot(&bed, bed.machine(), |config| config.connections_max = 200);
        let trainers = nodes(&bed, 220);
        let train = async |(index, trainer): (u32, &Node)| {
            bed.sleep(s(20.0) * index / 220).await;
            trainer.learn(&host);
            let was_connected = host.net.is_connected(trainer.net.id());
            trainer.call(&host).await.unwrap();
            was_connected
        };
        for round in 0..10 {
            let kept =
                join_all((0..).zip(&trainers).map(train)).await.into_iter().filter(|&kept| kept).count();
            assert!(round == 0 || kept >= 165, "only {kept} trainers needed no handshake in round {round}");
        }
    });
}
