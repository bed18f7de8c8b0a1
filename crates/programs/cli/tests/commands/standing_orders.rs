//! No command undoes what an earlier one has done, or another is doing.

use super::*;

fn sources(status: &Value) -> usize {
    status["node"]["corpus"]["sources"].as_array().map_or(0, Vec::len)
}

fn add(workspace: &Workspace, names: &str) -> String {
    for name in names.split(' ') {
        fs::write(workspace.path(name), format!("the owl saw {name}\n").repeat(3000)).unwrap();
    }
    workspace.run(&format!("order --key run add-data {names}"))
}

/// They are then as members who were off while the orders were given.
fn restart_without_orders<'a>(workspace: &'a Workspace, nodes: Vec<Node<'a>>) -> Vec<Node<'a>> {
    drop(nodes);
    let nodes = ["founder", "v0", "v1"].map(|name| {
        let _ = fs::remove_file(workspace.path(name).join("store/orders"));
        workspace.join(name, "")
    });
    nodes.iter().for_each(|node| has_peers(node, 2));
    until("they take orders", || workspace.output("order --key run resume").status.success());
    nodes.into()
}

#[test]
fn commands_build_on_orders_that_every_member_in_touch_has_missed() {
    let workspace = Workspace::new();
    let invite = workspace.init("--data text --tokens 100M");
    let mut nodes = vec![workspace.join("founder", "--key run --found --host-only")];
    nodes.extend(["v0", "v1"].map(|name| workspace.join(name, &format!("{invite} --port 0 --host-only"))));
    workspace.run("order --key run extend --tokens 800M");
    workspace.run("order --key run rate 0.5");
    add(&workspace, "second");

    nodes = restart_without_orders(&workspace, nodes);
    let said = workspace.run("order --key run extend --tokens 10M");
    assert!(said.contains("ends at 910.0M"), "{said}");
    nodes = restart_without_orders(&workspace, nodes);
    add(&workspace, "third");
    nodes[1].until("it has all the text", |status| sources(status) == 3);
    nodes = restart_without_orders(&workspace, nodes);
    workspace.run("order --key run replace-key");
    all_obey(&nodes, 0.5);
}

#[test]
fn an_order_after_a_restore_revives_nothing_that_a_rollback_undid() {
    let workspace = Workspace::new();
    let invite = workspace.init("--data text --tokens 1B");
    let mut nodes = vec![workspace.join("founder", "--key run --found --host-only")];
    nodes.extend(["v0", "v1"].map(|name| workspace.join(name, &format!("{invite} --port 0 --host-only"))));
    let (names, order) =
        (["founder", "v0", "v1"], |words: &str| workspace.run(&format!("order --key run {words}")));
    let folders = names.map(|name| [workspace.path(name), workspace.path(&format!("{name}.backup"))]);
    let restart = || {
        let nodes = names.map(|name| workspace.join(name, ""));
        until("the council answers", || workspace.output("snapshots --dir founder").status.success());
        until("they take orders", || workspace.output("order --key run resume").status.success());
        nodes
    };
    let snapshot = order("snapshot").split(' ').nth(1).unwrap().to_owned();
    drop(nodes);
    for pair in &folders {
        assert!(Command::new("cp").arg("-Rp").args(pair).status().unwrap().success());
    }
    let nodes = restart();
    order("rate 10");
    add(&workspace, "bad");
    order(&format!("rollback {snapshot}"));
    drop(nodes);
    for [folder, backup] in &folders {
        fs::remove_dir_all(folder).unwrap();
        fs::rename(backup, folder).unwrap();
    }

    let nodes = restart();
    order("extend --tokens 1M");
    nodes[0].until("it has the text", |status| sources(status) == 2);
    let status = &nodes[0].json("status")["node"];
    assert_eq!(status["rate_scale"], 1.0);
    assert_eq!(status["corpus"]["sources"][1]["share"], 0.0);
}

#[test]
fn a_few_members_that_are_cut_off_are_given_no_new_key() {
    let workspace = Workspace::new();
    let mut nodes = workspace.swarm(5);
    nodes.iter().for_each(|node| has_peers(node, 5));
    let is_full = |status: &Value| status["node"]["custody"]["replicas"][0]["witnesses"][4].is_array();
    nodes[0].until("the council has grown", is_full);
    nodes.drain(..4);
    let key = fs::read(workspace.path("run/organiser.key")).unwrap();
    workspace.refuses("order --key run --dir v4 replace-key", "nothing was changed");
    assert_eq!(fs::read(workspace.path("run/organiser.key")).unwrap(), key);
}

#[test]
fn lost_pieces_are_put_back_in_a_run_that_has_no_room_for_another_source() {
    let workspace = Workspace::new();
    let _founder = workspace.swarm(0);
    let pieces =
        || Vec::from_iter(fs::read_dir(workspace.path("run/corpus")).unwrap().map(|one| one.unwrap().path()));
    add(&workspace, &Vec::from_iter((2..16).map(|number| format!("text{number}"))).join(" "));
    let before = pieces();
    add(&workspace, "last");
    let added = pieces().into_iter().filter(|piece| !before.contains(piece));
    let lost = added.max_by_key(|piece| piece.metadata().unwrap().len()).unwrap();
    fs::remove_file(&lost).unwrap();
    assert!(add(&workspace, "last").contains("now back") && lost.exists());
    fs::write(workspace.path("more"), "a few more words. ".repeat(2000)).unwrap();
    workspace.refuses("order --key run add-data more", "16 sources");
}

/// The first waits for its tokenizer, which is a named pipe.
#[cfg(unix)]
#[test]
fn a_second_init_is_refused_while_the_first_waits() {
    let workspace = Workspace::new();
    assert!(Command::new("mkfifo").arg(workspace.path("words.json")).status().unwrap().success());
    let line = format!("init run --address 127.0.0.1 {SMALL_MODEL} --data text");
    let mut first = workspace.command(&format!("{line} --tokenizer words.json")).spawn().unwrap();
    let _pipe = File::create(workspace.path("words.json")).unwrap();
    let second = workspace.output(&line);
    first.kill().unwrap();
    first.wait().unwrap();
    assert!(String::from_utf8_lossy(&second.stderr).contains("another `init`"));
    // As an import that was killed leaves it.
    fs::create_dir(workspace.path("run/weights")).unwrap();
    workspace.run(&line);
}

#[test]
fn a_second_addition_is_refused_until_the_first_has_been_ordered() {
    let workspace = Workspace::new();
    let _founder = workspace.swarm(0);
    let first = File::create(workspace.path("run/adding.lock")).unwrap();
    first.lock().unwrap();
    fs::write(workspace.path("more"), "a few more words. ".repeat(2000)).unwrap();
    workspace.refuses("order --key run add-data more", "another `add-data`");
}

/// See `journal/bugs/orders-through-stale-members.md`.
#[test]
fn an_order_from_a_backup_through_members_that_were_off_undoes_no_other() {
    let workspace = Workspace::new();
    let invite = workspace.init("--data text --tokens 100M");
    let join = |name| workspace.join(name, &format!("{invite} --port 0 --host-only"));
    let nodes = vec![workspace.join("founder", "--key run --found --host-only"), join("v0"), join("v1")];
    copy_keys(&workspace, "backup");
    workspace.run("order --key run extend --tokens 800M");
    workspace.run("order --key run rate 0.5");
    // This one keeps the orders, but is off while the backup is used.
    all_obey(&[join("v2")], 0.5);

    let _nodes = restart_without_orders(&workspace, nodes);
    until("the backup's order is taken", || {
        workspace.output("order --key backup extend --tokens 10M").status.success()
    });
    let back = workspace.join("v2", "");
    has_peers(&back, 3);
    let said = workspace.run("order --key run extend --tokens 1M");
    assert!(said.contains("ends at 911.0M"), "the confirmed extension was undone: {said}");
}

/// Gives `missed` from the organiser's folder, and then `stale` from a backup through members that have lost their orders.
/// Once a member that had kept them is back, it gives `b` half of the mix, and returns the whole.
fn mix_after(missed: &str, stale: &str) -> String {
    let workspace = Workspace::new();
    for name in ["b", "c", "d", "e"] {
        fs::write(workspace.path(name), format!("the owl saw {name}\n").repeat(3000)).unwrap();
    }
    let invite = workspace.init("--data text:1 --data b:1 --data c:1");
    let join = |name| workspace.join(name, &format!("{invite} --port 0 --host-only"));
    let nodes = vec![workspace.join("founder", "--key run --found --host-only"), join("v0"), join("v1")];
    copy_keys(&workspace, "backup");
    missed.split("; ").for_each(|order| _ = workspace.run(&format!("order --key run {order}")));
    workspace.run("order --key run rate 0.5");
    all_obey(&[join("v2")], 0.5);

    let mut nodes = restart_without_orders(&workspace, nodes);
    let order = format!("order --key backup {stale}");
    until("the backup's order is taken", || workspace.output(&order).status.success());
    nodes.push(workspace.join("v2", ""));
    all_obey(&nodes, 0.5);
    let said = workspace.run("order --key backup mix b:1");
    let mix = said.lines().find_map(|line| line.strip_prefix("The mix is now: ")).unwrap();
    mix.trim_end_matches('.').into()
}

#[test]
fn a_mix_from_a_backup_revives_no_source_that_a_missed_one_left_out() {
    assert_eq!(mix_after("mix text:0", "mix b:3"), "#1 text 0.0%, #2 b 50.0%, #3 c 50.0%");
}

#[test]
fn a_mix_from_a_backup_keeps_text_that_a_missed_order_added() {
    assert_eq!(mix_after("add-data d:1", "mix text:0"), "#1 text 0.0%, #2 b 50.0%, #3 c 12.5%, #4 d 37.5%");
}

#[test]
fn an_addition_from_a_backup_keeps_a_missed_mix() {
    assert_eq!(mix_after("mix text:0", "add-data d:1"), "#1 text 0.0%, #2 b 50.0%, #3 c 16.7%, #4 d 33.3%");
}

#[test]
fn an_addition_through_members_with_old_disks_drops_no_text() {
    let mix = mix_after("add-data d:1", "add-data e:1");
    assert!(mix.contains(" d ") && mix.contains(" e "), "the confirmed text was dropped: {mix}");
}

#[test]
fn text_that_an_addition_has_missed_keeps_its_weight() {
    let mix = mix_after("add-data d:1", "add-data e:1");
    assert_eq!(mix, "#1 text 4.5%, #2 b 50.0%, #3 c 4.5%, #4 e 13.6%, #5 d 27.3%");
}

#[test]
fn text_that_was_missed_and_taken_out_again_stays_out() {
    let mix = mix_after("add-data d:1; mix d:0", "add-data e:1");
    assert_eq!(mix, "#1 text 10.0%, #2 b 50.0%, #3 c 10.0%, #4 e 30.0%, #5 d 0.0%");
}

#[test]
fn most_members_take_no_text_and_no_key_while_those_who_went_on_without_them_are_off() {
    let workspace = Workspace::new();
    let invite = workspace.init("--data text");
    let mut nodes = vec![workspace.join("founder", "--key run --found --host-only")];
    let names = ["v0", "v1", "v2", "v3", "v4", "v5"];
    nodes.extend(names.map(|name| workspace.join(name, &format!("{invite} --port 0 --host-only"))));
    nodes.iter().for_each(|node| has_peers(node, 6));
    copy_keys(&workspace, "backup");
    names[2..].iter().for_each(|name| _ = workspace.output(&format!("leave --dir {name}")));
    add(&workspace, "second");
    drop(nodes);

    let nodes = Vec::from_iter(names[2..].iter().map(|name| workspace.join(name, "")));
    nodes.iter().for_each(|node| has_peers(node, 3));
    until("they take orders", || workspace.output("order --key backup --dir v5 resume").status.success());
    fs::write(workspace.path("third"), "a few more words. ".repeat(2000)).unwrap();
    workspace.refuses("order --key backup --dir v5 add-data third", "too few members answer");
    workspace.refuses("order --key backup --dir v5 replace-key", "nothing was changed");
}

#[test]
fn a_rollback_to_an_id_that_a_restored_swarm_has_taken_again_is_refused() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(2);
    let (names, order) =
        (["founder", "v0", "v1"], |words: &str| workspace.run(&format!("order --key run {words}")));
    let folders = names.map(|name| [workspace.path(name), workspace.path(&format!("{name}.backup"))]);
    let restart = || {
        let nodes = names.map(|name| workspace.join(name, ""));
        until("the council answers", || workspace.output("snapshots --dir founder").status.success());
        until("they take orders", || workspace.output("order --key run resume").status.success());
        nodes
    };
    order("snapshot");
    drop(nodes);
    for pair in &folders {
        assert!(Command::new("cp").arg("-Rp").args(pair).status().unwrap().success());
    }
    let nodes = restart();
    until("the saved model has learned", || saved_bits_per_byte(&workspace, &nodes[1]) < 5.0);
    let said = order("snapshot");
    let name = said.split_whitespace().last().unwrap();
    let (id, _) = name.split_once('-').unwrap();
    let export = format!("export kept --dir founder --snapshot {id}");
    workspace.run(&export);
    drop(nodes);
    for [folder, backup] in &folders {
        fs::remove_dir_all(folder).unwrap();
        fs::rename(backup, folder).unwrap();
    }

    let nodes = restart();
    // This repeats the orders that the swarm has forgotten.
    order("mix text:1");
    until("the id is taken again", || {
        let is_other = |one: &Value| {
            one["id"] == id.parse::<u64>().unwrap() && one["complete"] == true && one["name"] != name
        };
        nodes[0].json("snapshots").as_array().unwrap().iter().any(is_other)
    });
    workspace.refuses(&format!("order --key run rollback {id}"), name);
    workspace.refuses(&export, name);
}

#[test]
fn a_key_that_restored_members_have_forgotten_is_not_called_replaced() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(2);
    nodes.iter().for_each(|node| has_peers(node, 2));
    workspace.run("order --key run snapshot");
    copy_keys(&workspace, "old");
    workspace.run("order --key run replace-key");
    drop(nodes);
    let nodes = ["founder", "v0", "v1"].map(|name| {
        fs::remove_file(workspace.path(name).join("store/orders")).unwrap();
        workspace.join(name, "")
    });
    nodes.iter().for_each(|node| has_peers(node, 2));
    workspace.refuses("order --key run pause", "gone back to an earlier key");
    workspace.run("order --key run replace-key --force");
    workspace.run("order --key run pause");
    workspace.refuses("order --key old resume", "has been replaced");
}

#[test]
fn a_command_names_the_orders_that_it_gives_again() {
    let workspace = Workspace::new();
    let invite = workspace.init("--data text --tokens 100M");
    let mut nodes = vec![workspace.join("founder", "--key run --found --host-only")];
    nodes.extend(["v0", "v1"].map(|name| workspace.join(name, &format!("{invite} --port 0 --host-only"))));
    workspace.run("order --key run rate 10");
    add(&workspace, "bad");
    let _nodes = restart_without_orders(&workspace, nodes);
    let extend = || String::from_utf8(workspace.output("order --key run extend --tokens 1M").stderr).unwrap();
    let said = extend();
    assert!(said.contains("go out again with this one: add-data, mix, rate."), "{said}");
    assert!(!extend().contains("go out again"));
}

#[test]
fn folders_that_have_a_rollback_which_no_council_has_begun_are_not_exported() {
    let workspace = Workspace::new();
    let (nodes, names) = (workspace.swarm(2), ["founder", "v0", "v1"]);
    let said = workspace.run("order --key run snapshot");
    drop(nodes);
    for name in names {
        let pair = [workspace.path(name), workspace.path(&format!("{name}.old"))];
        assert!(Command::new("cp").arg("-Rp").args(pair).status().unwrap().success());
    }
    let export = "export model --from-folders founder.old v0.old v1.old";
    workspace.run(export);

    let nodes = names.map(|name| workspace.join(name, ""));
    let rollback = format!("order --key run rollback {}", said.split_whitespace().last().unwrap());
    until("it is rolled back", || workspace.output(&rollback).status.success());
    drop(nodes);
    workspace.run("export other --from-folders founder v0 v1");
    fs::copy(workspace.path("v0/store/orders"), workspace.path("v0.old/store/orders")).unwrap();
    workspace.refuses(export, "a rollback had not reached");
}
