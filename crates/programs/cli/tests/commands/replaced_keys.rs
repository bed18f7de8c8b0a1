//! What a run still has, and can still do, once its key has been replaced.

use super::*;

fn sources(status: &Value) -> Vec<(&str, f64)> {
    let sources = status["node"]["corpus"]["sources"].as_array().into_iter().flatten();
    sources.map(|one| (one["name"].as_str().unwrap(), one["share"].as_f64().unwrap())).collect()
}

/// The folders are put back to how they would be had `replace-key` been killed before it told any member.
fn cut_a_replacement_off(workspace: &Workspace) -> Option<Vec<Node<'_>>> {
    let nodes = backed_up_run(workspace);
    let old = fs::read(workspace.path("run/organiser.key")).unwrap();
    let next = replace_and_catch_next_key(workspace)?;
    drop(nodes);
    let _ = fs::remove_file(workspace.path("run/standing-orders"));
    fs::write(workspace.path("run/organiser.key"), old).unwrap();
    fs::write(workspace.path("run/next-organiser.key"), next).unwrap();
    let nodes = ["founder", "v0", "v1", "v2"].map(|name| {
        let _ = fs::remove_file(workspace.path(name).join("store/orders"));
        workspace.join(name, "")
    });
    nodes.iter().for_each(|node| has_peers(node, 3));
    Some(nodes.into())
}

#[test]
fn orders_from_another_copy_of_the_key_outlast_the_end_of_a_replacement_that_was_cut_off() {
    for has_banned in [false, true] {
        let has_tried = || {
            let workspace = Workspace::new();
            let Some(nodes) = cut_a_replacement_off(&workspace) else { return false };
            workspace.run("order --key backup rate 0.5");
            if has_banned {
                workspace.run(&format!(
                    "order --key backup ban {}",
                    nodes[3].json("status")["id"].as_str().unwrap()
                ));
                workspace.refuses("order --key run pause", "has ordered bans or text since");
                assert!(workspace.run("order --key run replace-key").contains("with 1 ban"));
            }
            workspace.run("order --key run pause");
            nodes[0].until("it obeys the new key", |status| status["node"]["run_paused"] == true);
            assert_eq!(nodes[0].json("status")["node"]["rate_scale"], 0.5);
            workspace.refuses("order --key backup rate 0", "has been replaced");
            true
        };
        while !has_tried() {}
    }
}

#[test]
fn a_folder_that_a_replacement_made_gets_its_node_in_and_its_text_out() {
    let workspace = Workspace::new();
    workspace.init("--invite-only --data text");
    let founder = workspace.join("founder", "--key run --found --host-only");
    workspace.run("order --key new --dir founder replace-key --recovery run/recovery.key --keep-all-invites");
    let own = workspace.join("own", "--key new --port 0 --host-only");
    fs::write(workspace.path("more"), "a few more words. ".repeat(2000)).unwrap();
    workspace.run("order --key new add-data more --dir own");
    founder.until("it has the added text", |status| sources(status).len() == 2);
    assert!(!own.log().contains("differs from the file"), "{}", own.log());
}

#[test]
fn the_text_that_is_left_is_trained_on_though_the_mix_had_only_what_was_dropped() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(0);
    copy_keys(&workspace, "stolen");
    fs::write(workspace.path("poison"), "buy my pills. ".repeat(2000)).unwrap();
    workspace.run("order --key stolen add-data poison");
    workspace.run("order --key stolen mix text:0");
    workspace.run("order --key run replace-key --lift-bans");
    workspace.run("order --key run rate 2");
    all_obey(&nodes, 2.0);
    assert_eq!(sources(&nodes[0].json("status")), [("text", 1.0)]);
}

#[test]
fn text_that_went_out_is_kept_through_two_additions_that_did_not_and_a_new_key() {
    let workspace = Workspace::new();
    let mut nodes = workspace.swarm(3);
    let add = |name: &str| {
        fs::write(workspace.path(name), format!("the owl saw {name}\n").repeat(3000)).unwrap();
        workspace.run(&format!("order --key run add-data {name} --dir v0"));
    };
    add("spread");
    nodes.iter().for_each(|node| node.until("it has the addition", |status| sources(status).len() == 2));
    drop(nodes.remove(0));
    ["lost", "lost-too"].into_iter().for_each(add);
    workspace.run("order --key new --dir v0 replace-key --recovery run/recovery.key --keep-text");
    until("it has written the new key's orders", || {
        let orders = ["v0", "v1", "v2"].map(|name| fs::read(workspace.path(name).join("store/orders")).ok());
        orders.iter().all(|one| *one == orders[0])
    });
    drop(nodes.remove(0));
    let restarted = workspace.join("v0", "");
    restarted.until("it has text", |status| !sources(status).is_empty());
    assert_eq!(sources(&restarted.json("status")).len(), 2);
}

#[test]
fn orders_are_given_beside_a_node_that_is_banned() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(4);
    has_peers(&nodes[0], 4);
    until("it remembers members", || workspace.path("founder/store/peers").exists());
    let id = nodes[0].json("status")["id"].as_str().unwrap().to_owned();
    workspace.output(&format!("order --key run --dir v0 ban {id}"));
    nodes[0].until("it is banned", |status| status["node"]["banned"] == true);
    workspace.run(&format!("order --key run --dir founder unban {id}"));
    nodes[0].until("it is back", |status| status["node"]["banned"] == false);
}
