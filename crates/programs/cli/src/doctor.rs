//! `hivemesh doctor`: a few checks, each with its remedy.

use std::net::SocketAddr;
use std::process::ExitCode;

use hivemesh_net::{DialError, Flows, Reachability, is_public};
use hivemesh_node::{JoinError, NodeStatus};
use hivemesh_world::real::capped_receive_buffer_bytes;
use serde::Serialize;

use crate::commands::local::Args;
use crate::compatibility::releases;
use crate::control::Control;
use crate::home::Home;
use crate::status::{State, Status, reach_in_words};
use crate::{address, guest, words};

/// Below these, `doctor` complains.
const DISK_FREE_BYTES_MIN: u64 = 200_000_000;
const UPLINK_MBPS_MIN: f64 = 2.0;
const AWAITING_UPGRADE: &str = "To help now, stop this node and start the swarm's release in the same folder. Or leave it \
                                running: it joins by itself once the swarm runs the same.";

#[derive(Serialize)]
struct Check {
    name: &'static str,
    ok: bool,
    finding: String,
    remedy: Option<String>,
}

impl Check {
    fn of(name: &'static str, finding: impl Into<String>) -> Self {
        Self { name, ok: true, finding: finding.into(), remedy: None }
    }

    fn failing_if(self, failed: bool, remedy: impl Into<String>) -> Self {
        if failed { Self { ok: false, remedy: Some(remedy.into()), ..self } } else { self }
    }
}

/// Exits with 1 if any check fails.
pub fn main(args: Args) -> ExitCode {
    let status = Control::find(&args.home).and_then(|control| control.get::<Status>("status")).ok();
    let mut checks = vec![node(status.as_ref()), disk(&args.home)];
    checks.extend(status.iter().flat_map(|status| &status.arithmetic).map(|what| Check::of("runs on", what)));
    checks
        .extend(status.iter().flat_map(|status| &status.limited_by).map(|what| Check::of("slowed by", what)));
    match status.as_ref().and_then(|status| Some((status, status.node.as_ref()?))) {
        Some((status, node)) if node.peers > 0 => {
            checks.push(Check::of("swarm", format!("in touch with {}", words::plural(node.peers, "peer"))));
            checks.extend([
                version(None),
                reach(status, node),
                link(status.limits.upload_mbps, node.uplink_bytes_per_s, node.downlink_bytes_per_s),
                router(node.flows, status.limits.flows),
            ]);
            checks.extend(capped_receive_buffer_bytes().map(buffer));
        }
        // Nobody may be running to ask, and the node has heard already.
        None if let Some(theirs) = status.as_ref().and_then(|status| status.swarm_protocol) => {
            checks.push(Check::of("version", releases(theirs)).failing_if(true, AWAITING_UPGRADE));
        }
        None if status.is_none() && !args.home.store().exists() => {}
        _ => checks.extend(from_outside(&args.home)),
    }

    let mut report = String::new();
    for Check { name, ok, finding, remedy } in &checks {
        report += &format!("{} {name:<8} {finding}\n", if *ok { "ok  " } else { "FAIL" });
        report.extend(remedy.iter().map(|remedy| format!("{:14}{remedy}\n", "")));
    }
    let ok = checks.iter().all(|check| check.ok);
    match args.print(&serde_json::json!({ "ok": ok, "checks": checks }), report) {
        Ok(()) if ok => ExitCode::SUCCESS,
        _ => ExitCode::FAILURE,
    }
}

fn node(status: Option<&Status>) -> Check {
    let Some(status) = status else {
        return Check::of("node", "not running")
            .failing_if(true, "Start it with `hivemesh join`, or give its --dir.");
    };
    Check::of("node", &status.summary)
        .failing_if(!status.troubles.is_empty(), status.troubles.join(". Also, "))
        .failing_if(status.state == State::Resting, "Raise the limit with `hivemesh limits`.")
        .failing_if(status.state == State::Refused && status.swarm_protocol.is_none(), "Ask the organiser.")
}

fn disk(home: &Home) -> Check {
    let dir = std::path::absolute(&home.dir).unwrap_or_default();
    let dir = dir.ancestors().find(|dir| dir.exists()).unwrap_or(&dir);
    match tempfile::tempfile_in(dir).and_then(|_| fs4::available_space(dir)) {
        Ok(free) => Check::of("disk", format!("{} free in {}", words::bytes(free), dir.display()))
            .failing_if(
                free < DISK_FREE_BYTES_MIN,
                "Free some space, or move the folder and give it with --dir.",
            ),
        Err(error) => Check::of("disk", format!("can't write in {}: {error}", dir.display()))
            .failing_if(true, "Free some space, or choose a folder that you may write to with --dir."),
    }
}

fn version(refusal: Option<DialError>) -> Check {
    let own = env!("CARGO_PKG_VERSION");
    match refusal {
        None => Check::of("version", format!("{own}, which the swarm understands")),
        Some(refusal) => Check::of("version", format!("{own}: {refusal}"))
            .failing_if(true, "Install the version of Hivemesh that the organiser names."),
    }
}

fn reach(status: &Status, node: &NodeStatus) -> Check {
    let port = status.port.unwrap_or_default();
    let addresses =
        Vec::from_iter(node.addresses.iter().map(|public| public.address.to_string())).join(" and ");
    let seen = if addresses.is_empty() { addresses } else { format!("; peers see it at {addresses}") };
    let forward =
        match [false, true].map(|is_ipv6| node.addresses.iter().any(|at| at.address.is_ipv6() == is_ipv6)) {
            [_, false] => {
                format!("turn on UPnP or IPv6 in your router, or forward UDP port {port} to this computer")
            }
            [true, true] => {
                format!("turn on UPnP in your router, or forward or open UDP port {port} to this computer")
            }
            [false, true] => format!("open UDP port {port} to this computer in your router's IPv6 firewall"),
        };
    let check = Check::of("reach", reach_in_words(node) + &seen);
    match node.reachability {
        Reachability::Open | Reachability::BehindNat { symmetric: false, relays: 1.. } => check,
        Reachability::Unknown => check.failing_if(true, "Run `doctor` again in a few seconds."),
        Reachability::BehindNat { relays: 0, .. } => check
            .failing_if(true, format!("Peers can't start a call to this node. Wait a minute, {forward}.")),
        Reachability::BehindNat { .. } => check.failing_if(
            true,
            format!("It works, but slowly, through other volunteers. To mend that, {forward}."),
        ),
    }
}

fn link(limit_mbps: Option<f64>, up_bytes_per_s: u64, down_bytes_per_s: u64) -> Check {
    let (up, down) = (words::mbps(up_bytes_per_s), words::mbps(down_bytes_per_s));
    let remedy = match limit_mbps {
        // The node stays somewhat under its limit.
        Some(limit) if limit < UPLINK_MBPS_MIN.max(1.5 * up) => {
            "Your own limit holds it down. Raise it with `hivemesh limits --upload-mbps`."
        }
        _ => "Use a cable instead of Wi-Fi, and stop other uploads.",
    };
    Check::of("link", format!("the node counts on {up:.0} Mbit/s up and {down:.0} down"))
        .failing_if(up < UPLINK_MBPS_MIN, remedy)
}

/// It is no failure, since many systems come that way, and the node works.
fn buffer(bytes: usize) -> Check {
    let held = words::bytes(bytes as u64);
    let remedy = match cfg!(target_os = "linux") {
        true => "To lose fewer, run `sudo sysctl net.core.rmem_max=4194304`, and restart the node.",
        false => "To lose fewer, let the system give a UDP socket 4 MB, and restart the node.",
    };
    let finding = format!("the system holds only {held} of unread packets, so a busy processor loses some");
    Check { remedy: Some(remedy.into()), ..Check::of("buffer", finding) }
}

/// Judges by the swarm's own traffic. Filling the table on purpose would cut the household off.
fn router(Flows { working, unanswered }: Flows, limit: Option<f64>) -> Check {
    /// No router has fewer entries, and a few silent peers have merely left.
    const FLOWS_MIN: usize = 30;
    let limit = limit.map_or(String::new(), |limit| format!(", within its limit of {limit}"));
    let finding =
        format!("{} through it{limit}; {unanswered} more unanswered", words::plural(working, "working flow"));
    let is_full = working >= FLOWS_MIN && unanswered >= FLOWS_MIN.max(working / 4);
    let remedy = format!(
        "Unless many members have just left, your router's table is full. Leave the household some of it with \
         `hivemesh limits --flows {}`.",
        working * 3 / 4
    );
    Check::of("router", finding).failing_if(is_full, remedy)
}

/// A node without peers can't tell why it has none, so this connects through its invite and reports what happens.
fn from_outside(home: &Home) -> Vec<Check> {
    let Some(invite) = home.settings().ok().and_then(|settings| settings.invite()) else {
        return vec![never_let_in(home.pending_invite())];
    };
    let invite = guest::freshened(&invite, home).unwrap_or(invite);
    let visit = guest::block_on(async { guest::connect(&invite).await.map(|guest| guest.net.close()) });
    match visit.map_err(|error| error.downcast::<JoinError>()) {
        Ok(()) => vec![Check::of("swarm", "a member answers"), version(None)],
        Err(Ok(JoinError::Refused(_, refusal @ DialError::WrongVersion { .. }))) => {
            vec![version(Some(refusal))]
        }
        Err(error) => {
            let finding = error.map_or_else(|other| other.to_string(), |error| error.to_string());
            let remedy = "Check that your firewall lets UDP out, then `hivemesh join` with a fresh invite. If this is \
                          the only running member that others can reach and its address has changed, have them `join` \
                          with what `hivemesh invite --address NEW_ADDRESS` prints here.";
            let check = Check::of("swarm", finding.split(';').next().unwrap_or_default());
            vec![
                other_family(invite.resolved().addresses(), &address::own())
                    .unwrap_or(check.failing_if(true, remedy)),
            ]
        }
    }
}

/// Fails if all the `invited` addresses are on the internet, and in the family that this machine's `own` lack.
fn other_family(invited: &[SocketAddr], own: &[SocketAddr]) -> Option<Check> {
    let is_out_of_reach = |to: &SocketAddr| {
        is_public(to.ip()) && own.iter().all(|own| own.is_ipv6() != to.is_ipv6() && !own.ip().is_loopback())
    };
    let (theirs, ours) = if invited.first()?.is_ipv6() { ("IPv6", "IPv4") } else { ("IPv4", "IPv6") };
    let check = Check::of(
        "swarm",
        format!("the invite has only {theirs} addresses, and this computer has only {ours}"),
    );
    let remedy = format!("Ask for an invite from a member that {ours} can reach, or turn on {theirs}.");
    invited.iter().all(is_out_of_reach).then(|| check.failing_if(true, remedy))
}

fn never_let_in(invite: Option<hivemesh_run::Invite>) -> Check {
    let invite = invite.map(|invite| invite.resolved());
    if let Some(check) = invite.as_ref().and_then(|invite| other_family(invite.addresses(), &address::own()))
    {
        return check;
    }
    let leading_nowhere = invite.filter(|invite| invite.addresses().is_empty());
    match leading_nowhere.as_ref().and_then(|invite| invite.host_names().first()) {
        Some(host) => Check::of("swarm", format!("the invite's host name {:?} has no address", host.name))
            .failing_if(true, "Check that you are online, and ask the organiser whether that name is right."),
        None => Check::of("swarm", "no member has ever let this node in").failing_if(
            true,
            "Ask a member for a fresh invite. If that fails too, check that your firewall lets UDP out.",
        ),
    }
}

#[test]
fn an_invite_in_the_other_family_is_named_as_the_cause() {
    let finding = |invited: &str, own: &str| {
        let parse =
            |list: &str| Vec::from_iter(list.split(' ').map(|ip| SocketAddr::new(ip.parse().unwrap(), 9)));
        other_family(&parse(invited), &parse(own)).map(|check| check.finding)
    };
    let said = finding("2001:db8::1", "192.168.1.2");
    assert_eq!(said.unwrap(), "the invite has only IPv6 addresses, and this computer has only IPv4");
    assert_eq!(finding("2001:db8::1 192.0.2.1", "192.168.1.2"), None);
    assert_eq!(finding("2001:db8::1", "192.168.1.2 2001:db8::2"), None);
    assert_eq!(finding("2001:db8::1", "127.0.0.1"), None);
}

#[test]
fn a_full_router_is_told_from_a_few_peers_that_have_left() {
    let remedy = |working, unanswered| router(Flows { working, unanswered }, None).remedy;
    assert!(remedy(100, 200).is_some_and(|remedy| remedy.contains("--flows 75")));
    assert_eq!([remedy(3000, 60), remedy(100, 5), remedy(3, 40)], [None, None, None]);
}

#[test]
fn a_small_socket_buffer_has_a_remedy_but_is_no_failure() {
    let check = buffer(425_984);
    assert!(check.ok && check.finding.contains(&words::bytes(425_984)) && check.remedy.is_some());
}

#[test]
fn a_link_that_the_volunteers_limit_holds_down_is_not_blamed_on_wi_fi() {
    assert!(link(Some(2.0), 225_000, 0).remedy.unwrap().contains("--upload-mbps"));
    assert!(link(Some(20.0), 225_000, 0).remedy.unwrap().contains("Wi-Fi"));
}
