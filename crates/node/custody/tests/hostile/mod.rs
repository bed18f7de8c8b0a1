//! Members that send what no honest one would. These stories need the wire's types, so the library includes them.

mod bytes;
mod census;
#[path = "../stories/checker.rs"]
mod checker;
mod claims;
mod coup;
#[path = "../stories/fake_host.rs"]
mod fake_host;
mod give_up;
mod guests;
mod handovers;
mod holders;
mod labels;
mod last_acts;
mod last_resort;
mod manifests;
mod neglect;
mod omissions;
mod relays;
mod restart;
mod signers;
mod snapshots;
#[path = "../stories/swarm.rs"]
mod swarm;
mod witnesses;
