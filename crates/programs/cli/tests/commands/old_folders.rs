//! Folders that earlier releases really wrote. `golden/folders/make.py` tells their stories.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;

use hivemesh_run::Invite;

use super::*;

const MEMBERS: usize = 5;

fn unpack(name: &str) -> Workspace {
    let workspace = Workspace::new();
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../../golden/folders/{name}.tar.zst"));
    let archive = zstd::Decoder::new(File::open(path).unwrap()).unwrap();
    tar::Archive::new(archive).unpack(workspace.path("")).unwrap();
    workspace
}

/// An export's weights, by name. A `nemotron_h`'s get those of disk format 3, which had a tensor for each expert.
fn weights(workspace: &Workspace, export: &str) -> BTreeMap<String, Vec<u8>> {
    let file = fs::read(workspace.path(export).join("model.safetensors")).unwrap();
    let tensors = safetensors::SafeTensors::deserialize(&file).unwrap();
    let mut named = BTreeMap::new();
    for (name, tensor) in tensors.iter() {
        let (name, data) = (name.replace("model.", "backbone."), tensor.data());
        match (name.split_once(".experts."), tensor.shape()) {
            (Some((block, weight)), [count, _, _]) => named.extend(
                (data.chunks(data.len() / count).enumerate())
                    .map(|(index, one)| (format!("{block}.experts.{index}.{weight}.weight"), one.into())),
            ),
            _ => _ = named.insert(name, data.into()),
        }
    }
    named
}

fn versions(workspace: &Workspace, export: &str) -> BTreeMap<String, [u64; 3]> {
    serde_json::from_slice(&fs::read(workspace.path(export).join("versions.json")).unwrap()).unwrap()
}

/// An export with these flags must have the weights that the old release exported as `old`.
#[track_caller]
fn assert_exports(workspace: &Workspace, flags: &str, old: &str) {
    until(&format!("`export {flags}` succeeds"), || {
        workspace.output(&format!("export new {flags}")).status.success()
    });
    assert!(weights(workspace, "new") == weights(workspace, old), "`export {flags}` differs from {old}");
}

fn assert_has_every_snapshot(workspace: &Workspace) {
    let names = fs::read_dir(workspace.path("")).unwrap().map(|entry| entry.unwrap().file_name());
    let ids =
        Vec::from_iter(names.filter_map(|name| Some(name.to_str()?.strip_prefix("snapshot-")?.to_owned())));
    assert_eq!(ids.len(), 2);
    for id in ids {
        assert_exports(workspace, &format!("--dir node1 --snapshot {id}"), &format!("snapshot-{id}"));
    }
}

/// The ports that the folders remember may be taken, so the others are given the founder's new address.
fn restart(workspace: &Workspace, others: usize) -> Vec<Node<'_>> {
    let address = SocketAddr::from(([127, 0, 0, 1], free_port()));
    let mut nodes = vec![workspace.join("node0", &format!("--key run --found --port {}", address.port()))];
    let flags =
        format!("{} --port 0", nodes[0].invite().parse::<Invite>().unwrap().with_addresses([address]));
    nodes.extend((1..=others).map(|number| workspace.join(&format!("node{number}"), &flags)));
    nodes
}

fn confirm(workspace: &Workspace, node: &Node) {
    node.until("it asks", |status| status["troubles"].to_string().contains("`hivemesh order recover`"));
    workspace.run(&format!("order recover --dir {}", node.name));
}

fn assert_goes_on(name: &str, only_voter: Option<usize>) {
    let workspace = unpack(name);
    let folders = Vec::from_iter((0..MEMBERS).map(|number| format!("node{number}"))).join(" ");
    workspace.run(&format!("export offline --from-folders {folders}"));
    assert!(weights(&workspace, "offline") == weights(&workspace, "saved"));

    let nodes = restart(&workspace, MEMBERS - 1);
    only_voter.into_iter().for_each(|number| confirm(&workspace, &nodes[number]));
    assert_exports(&workspace, "--dir node1", "saved");
    assert_has_every_snapshot(&workspace);

    workspace.run("order --key run resume --dir node0");
    let before = versions(&workspace, "saved");
    until("every part has been trained on and saved, in the same generation", || {
        workspace.output("export later --dir node1").status.success() && {
            let later = versions(&workspace, "later");
            before.iter().all(|(part, old)| later[part][0] == old[0] && later[part][2] > old[2])
        }
    });
    assert_has_every_snapshot(&workspace);
    for node in &nodes {
        let custody = &node.json("status")["node"]["custody"];
        assert!(custody["lost_count"] == 0 && custody["unreadable"] == serde_json::json!([]), "{custody}");
    }
}

fn assert_founder_goes_on(name: &str) {
    let workspace = unpack(name);
    let nodes = restart(&workspace, 2);
    confirm(&workspace, &nodes[0]);
    until("the saved model has learned", || saved_bits_per_byte(&workspace, &nodes[1]) < 7.0);
    assert!(versions(&workspace, "model").values().all(|version| version[0] == 0));
}

#[test]
fn a_swarm_of_format_1_goes_on_after_a_blackout() {
    assert_goes_on("format-1-blackout", None);
}

#[test]
fn a_swarm_of_format_2_goes_on_after_a_blackout() {
    assert_goes_on("format-2-blackout", None);
}

#[test]
fn a_swarm_of_format_1_whose_members_all_left_goes_on_once_the_last_is_confirmed() {
    assert_goes_on("format-1-left", Some(MEMBERS - 1));
}

#[test]
fn a_swarm_of_format_2_whose_members_all_left_goes_on_once_the_last_is_confirmed() {
    assert_goes_on("format-2-left", Some(MEMBERS - 1));
}

#[test]
fn a_lone_founder_of_format_1_goes_on_once_it_is_confirmed() {
    assert_founder_goes_on("format-1-alone");
}

#[test]
fn a_lone_founder_of_format_2_goes_on_once_it_is_confirmed() {
    assert_founder_goes_on("format-2-alone");
}

#[test]
fn a_swarm_of_format_3_goes_on_after_a_blackout() {
    assert_goes_on("format-3-blackout", None);
}

#[test]
fn a_swarm_of_format_3_whose_members_all_left_goes_on() {
    assert_goes_on("format-3-left", None);
}

#[test]
fn a_lone_founder_of_format_3_goes_on_once_it_is_confirmed() {
    assert_founder_goes_on("format-3-alone");
}

#[test]
fn a_swarm_of_format_4_goes_on_after_a_blackout() {
    assert_goes_on("format-4-blackout", None);
}

#[test]
fn a_swarm_of_format_4_whose_members_all_left_goes_on() {
    assert_goes_on("format-4-left", None);
}

#[test]
fn a_lone_founder_of_format_4_goes_on_once_it_is_confirmed() {
    assert_founder_goes_on("format-4-alone");
}
