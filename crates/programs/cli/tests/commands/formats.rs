//! The folders, exports and nodes of other versions of Hivemesh.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use hivemesh_net::{Identity, Net, NetConfig, WIRE_VERSION};
use hivemesh_run::Invite;
use hivemesh_world::Socket;
use hivemesh_world::real::{self, NoDisk, Udp};

use super::*;

/// Every file under `dir`, with its contents.
fn files(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let read = |path: PathBuf| match path.is_dir() {
        true => files(&path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    paths.flat_map(read).collect()
}

#[test]
fn an_older_or_a_newer_folder_is_refused_and_left_untouched() {
    let workspace = Workspace::new();
    let invite = workspace.init("");
    drop(workspace.join("node", "--key run --found"));
    let mark = workspace.path("node/folder.json");

    fs::write(&mark, r#"{"format": "hivemesh folder 999"}"#).unwrap();
    let before = files(&workspace.path("node"));
    workspace.refuses(&format!("join {invite} --dir node"), "a newer version of Hivemesh wrote it");
    assert_eq!(files(&workspace.path("node")), before);

    // Folders had no mark before their files had versions.
    fs::remove_file(&mark).unwrap();
    let before = files(&workspace.path("node"));
    workspace.refuses(&format!("join {invite} --dir node"), "an older version of Hivemesh wrote it");
    assert_eq!(files(&workspace.path("node")), before);
}

/// A member of the run that speaks only `version` dials `node`, and is refused. Returns the member's address.
fn dial_in_vain(node: &Node, version: u8) -> SocketAddr {
    let invite: Invite = node.invite().parse().unwrap();
    let target = SocketAddr::from(([127, 0, 0, 1], node.json("status")["port"].as_u64().unwrap() as u16));
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let (world, socket) = (real::world(Arc::new(NoDisk)), Udp::bind((target.ip(), 0).into()).unwrap());
        let (address, deadline) = (socket.local_addr(), world.now() + PATIENCE);
        let config = NetConfig {
            founding: invite.founding(),
            version,
            ..NetConfig::new(Identity::from_seed([version; 32]), invite.net_secret())
        };
        let refusal = Net::start(world, Arc::new(socket), config).unwrap().dial(target, deadline).await;
        assert!(refusal.unwrap_err().to_string().contains("too old"));
        address
    })
}

#[test]
fn a_node_that_is_too_old_says_so_and_the_organiser_hears_of_one() {
    let workspace = Workspace::new();
    let invite = workspace.init("");
    let organiser = workspace.join("organiser", "--key run --found");
    let volunteer = workspace.join("volunteer", &format!("{invite} --port 0"));
    dial_in_vain(&volunteer, WIRE_VERSION + 1);
    assert!(workspace.run("status --dir volunteer").contains("this version of Hivemesh is too old"));

    let warning = format!("keeps 1 node out of the run, at {}", dial_in_vain(&volunteer, WIRE_VERSION - 1));
    until("the organiser hears of it", || workspace.run("members --dir organiser").contains(&warning));
    organiser.until("it warns", |status| status["troubles"].to_string().contains(&warning));
}

/// The build that made this export scored it 0.3588 on this text.
#[test]
fn an_export_from_before_formats_had_versions_still_loads_and_scores_the_same() {
    let workspace = Workspace::new();
    fs::create_dir(workspace.path("old")).unwrap();
    for (path, file) in files(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../golden/first-export")) {
        fs::write(workspace.path("old").join(path.file_name().unwrap()), file).unwrap();
    }
    let bits = workspace.json("eval old --data text")["bits_per_byte"].as_f64().unwrap();
    assert!((bits - 0.3588).abs() < 0.002, "{bits}");
    workspace.run("init again --from old --address 127.0.0.1");
}

/// It stands in for a member that runs the last release, until it is dropped.
fn old_member(invite: &Invite, address: SocketAddr) -> tokio::sync::oneshot::Sender<()> {
    let config = NetConfig {
        founding: invite.founding(),
        version: WIRE_VERSION - 1,
        ..NetConfig::new(Identity::from_seed(rand::random()), invite.net_secret())
    };
    let ((running, ended), (ready, is_ready)) = (tokio::sync::oneshot::channel(), std::sync::mpsc::channel());
    std::thread::spawn(move || {
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let _member =
                Net::start(real::world(Arc::new(NoDisk)), Arc::new(Udp::bind(address).unwrap()), config);
            ready.send(()).unwrap();
            let _ = ended.await;
        })
    });
    is_ready.recv().unwrap();
    running
}

#[test]
fn an_early_upgrade_leaves_the_folder_as_it_is_until_the_swarm_has_followed() {
    let workspace = Workspace::new();
    let invite: Invite = workspace.init("--data text").parse().unwrap();
    let founder = workspace.join("founder", "--key run --found");
    let eager = workspace.join("eager", &format!("{invite} --port {}", free_port()));
    let third = workspace.join("third", &format!("{invite} --port {}", free_port()));
    eager.until("it holds saves", |status| status["node"]["custody"]["copies_held"].as_u64() > Some(0));
    until("it remembers the founder", || workspace.path("eager/store/peers").exists());
    let invite: Invite = founder.invite().parse().unwrap();
    drop((founder, eager, third));
    let mark = format!("{{\"format\": \"hivemesh folder {}\"}}", hivemesh_world::format::DISK_VERSION - 1);
    for name in ["founder", "eager", "third"] {
        fs::remove_file(workspace.path(name).join("last-protocol")).unwrap();
        fs::write(workspace.path(name).join("folder.json"), &mark).unwrap();
    }
    let lasting = || {
        let mut files = files(&workspace.path("eager"));
        files.retain(|path, _| !path.ends_with("control.json"));
        files
    };
    let before = lasting();

    let old_founder = old_member(&invite, invite.addresses()[0]);
    let eager = workspace.start("eager", "--name Eager");
    let words = format!("(protocol {}), and this is {}", WIRE_VERSION - 1, env!("CARGO_PKG_VERSION"));
    eager.until("it says what the swarm runs", |status| status["summary"].to_string().contains(&words));
    drop(old_founder);
    // Several rounds in which nobody answers.
    std::thread::sleep(Duration::from_secs(25));
    let advice = String::from_utf8(workspace.output("doctor --dir eager").stdout).unwrap();
    assert!(advice.matches("FAIL").count() == 1 && advice.contains("joins by itself"), "{advice}");
    assert!(eager.json("status")["node"].is_null() && lasting() == before);

    let (founder, third) = (workspace.start("founder", ""), workspace.start("third", ""));
    for node in [&eager, &founder, &third] {
        node.until("it trains", |status| status["state"] == "training" && status["node"]["peers"] == 2);
    }
    assert_ne!(fs::read_to_string(workspace.path("eager/folder.json")).unwrap(), mark);
    assert!(fs::read_to_string(workspace.path("eager/settings.json")).unwrap().contains("Eager"));
}
