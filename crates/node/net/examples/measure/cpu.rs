//! Processor time and memory on real loopback sockets, with both ends in this one thread.
#![allow(clippy::disallowed_methods, reason = "this one measures the real machine")]

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use futures::future::join_all;
use hivemesh_net::{Identity, Net, NetConfig};
use hivemesh_world::real::{self, NoDisk, Udp};

use crate::support::{CALL, Echo, SECRET, s};

const HOSTS: usize = 40;

fn start() -> Net {
    let world = real::world(Arc::new(NoDisk));
    let socket = Udp::bind(([127, 0, 0, 1], 0).into()).expect("loopback has a free port");
    let config = NetConfig::new(Identity::generate(&mut world.rng()), SECRET);
    let net = Net::start(world, Arc::new(socket), config).expect("the configuration is fixed");
    net.serve(|_, request: Echo<CALL>| async move { request.body });
    net
}

/// Microseconds on a processor and kilobytes resident, where Linux's `/proc` says.
fn usage() -> [f64; 2] {
    let field = |file, index| {
        std::fs::read_to_string(file)
            .ok()
            .and_then(|text| text.split(' ').nth(index)?.parse().ok())
            .unwrap_or(f64::NAN)
    };
    [field("/proc/thread-self/schedstat", 0) / 1e3, field("/proc/self/statm", 1) * 4.0]
}

async fn round(nets: &[Net], bytes: usize) {
    let request = Echo::<CALL> { body: Bytes::from(vec![0; bytes]), reply_bytes: bytes };
    let pairs = nets.iter().enumerate().flat_map(|(index, a)| nets[index + 1..].iter().map(move |b| (a, b)));
    let outcomes = join_all(pairs.map(|(a, b)| a.call(b.id(), &request, Instant::now() + s(20.0)))).await;
    assert!(outcomes.iter().all(Result::is_ok));
    tokio::time::sleep(s(0.1)).await;
}

pub fn measure() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().expect("a runtime");
    runtime.block_on(async {
        let nets: Vec<_> = (0..HOSTS).map(|_| start()).collect();
        let pairs = (HOSTS * (HOSTS - 1) / 2) as f64;
        let before = usage();
        for (index, a) in nets.iter().enumerate() {
            for b in &nets[index + 1..] {
                a.learn(b.contact());
                a.warm(b.id());
            }
        }
        round(&nets, 10).await;
        tokio::time::sleep(s(2.0)).await;
        let [time, memory] = [0, 1].map(|index| (usage()[index] - before[index]) / pairs / 2.0);
        println!("  one end of a connection: {time:.0} µs, {memory:.0} KB");
        for bytes in [300, 1000, 10_000] {
            let before = usage()[0];
            for _ in 0..30 {
                round(&nets, bytes).await;
            }
            println!("  a call of {bytes} B, both ends: {:.0} µs", (usage()[0] - before) / pairs / 30.0);
        }
        fill(&nets[0], &nets[1..]).await;
    });
}

/// One node keeps many long calls under way. Each of its peers' ends costs about as much as its own.
async fn fill(node: &Net, peers: &[Net]) {
    const BYTES: usize = 100_000;
    let request = Echo::<CALL> { body: Bytes::from(vec![0; BYTES]), reply_bytes: BYTES };
    for _ in 0..3 {
        let (before, end) = (usage()[0], Instant::now() + s(4.0));
        let keep_calling = async |peer: &Net| {
            let mut answered = 0.0;
            while Instant::now() < end {
                answered += f64::from(node.call(peer.id(), &request, end + s(20.0)).await.is_ok());
            }
            answered
        };
        let megabits =
            join_all(peers.iter().map(keep_calling)).await.iter().sum::<f64>() * BYTES as f64 / 125e3;
        let (mbps, cores) =
            (megabits / (4.0 + end.elapsed().as_secs_f64()), (usage()[0] - before) / 2e6 / megabits * 500.0);
        println!("  {mbps:.0} Mbps each way; 500 would take one end {cores:.2} cores");
    }
}
