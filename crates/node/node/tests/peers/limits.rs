//! A volunteer's limits, to the letter.

use hivemesh_node::Allowance;

use super::wire::LargePush;
use super::*;

#[test]
fn a_node_with_more_to_send_passes_its_upload_limit_in_no_fifteen_seconds() {
    const LIMIT: u64 = 125_000;
    run(seed(), |bed| async move {
        bed.set_links(Links::steady(200.0));
        let swarm = Swarm::of(&bed, 4, 16).await;
        let Member { machine, node, .. } = &swarm.members[2];
        node.set_allowance(Allowance { upload_bytes_per_s: Some(LIMIT), ..Allowance::default() });
        for _ in 0..8 {
            let (net, to) = (node.net().clone(), swarm.members[1].id());
            node.net().world().spawn(async move {
                loop {
                    call(&net, to, &LargePush(24 << 10)).await;
                    net.world().sleep(seconds(1) / 20).await;
                }
            });
        }
        let (began, mut sent) = (bed.now(), Vec::new());
        for tenths in 0..600 {
            bed.sleep_until(began + seconds(tenths) / 10).await;
            sent.push(machine.sent_bytes());
        }
        let most = sent.windows(151).map(|window| (window[150] - window[0]) / 15).max().unwrap();
        assert!((LIMIT * 96 / 100..=LIMIT).contains(&most), "it sent {most} bytes a second");
    });
}
