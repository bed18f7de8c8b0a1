use super::*;

fn until_all_five_vote(nodes: &[Node]) {
    for node in nodes {
        node.until("it is one of five who vote", |status| {
            let replica = &status["node"]["custody"]["replicas"][0];
            replica["votes"] == true && replica["voters"][4].is_array()
        });
    }
}

#[test]
fn a_run_outlives_its_founder_and_a_newcomer_exports_it() {
    let workspace = Workspace::new();
    let mut nodes = workspace.swarm(4);
    nodes[0].until("its corpus is elsewhere too", |status| status["node"]["corpus"]["only_here"] == 0);
    until_all_five_vote(&nodes);
    nodes.remove(0);
    fs::remove_dir_all(workspace.path("run")).unwrap();

    let newcomer = workspace.join("newcomer", &format!("{} --port 0 --name Ada", nodes[2].invite()));
    newcomer.until("it trains", |status| status["state"] == "training");
    until("the saved model has learned", || saved_bits_per_byte(&workspace, &newcomer) < 1.5);
    let sample = workspace
        .command("generate model --temperature 0 --tokens 6")
        .args(["--prompt", "the cat sa"])
        .output();
    assert_eq!(String::from_utf8(sample.unwrap().stdout).unwrap(), "the cat saw the \n");
    assert!(workspace.run("members --dir v0").contains("Ada"));
}

#[test]
fn a_stopped_node_leads_commands_to_the_members_it_knew_when_its_invite_is_dead() {
    let workspace = Workspace::new();
    let mut nodes = workspace.swarm(4);
    until_all_five_vote(&nodes);
    until("the founder has noted a member", || workspace.path("founder/store/peers").exists());
    nodes.remove(0);

    workspace.run("order --key run --dir founder rate 0.5");
    nodes[0].until("it obeys", |status| status["node"]["rate_scale"] == 0.5);
    let doctor = String::from_utf8(workspace.output("doctor --dir founder").stdout).unwrap();
    assert!(doctor.contains("a member answers"), "{doctor}");
}

#[test]
fn neither_the_key_nor_an_old_copy_of_it_founds_a_second_run() {
    let workspace = Workspace::new();
    let invite = workspace.init("");
    fs::create_dir(workspace.path("backup")).unwrap();
    for name in ["organiser.key", "run.toml"] {
        fs::copy(workspace.path("run").join(name), workspace.path("backup").join(name)).unwrap();
    }
    let founder = workspace.join("founder", "--key run --found");
    assert!(founder.log().contains("Founded"));
    let with_copy = workspace.join("with-copy", &format!("{invite} --key backup --found --port 0"));
    with_copy.until("it is with the founder", |status| status["node"]["peers"] == 1);
    assert!(!with_copy.log().contains("Founded"));

    drop((founder, with_copy));
    fs::remove_dir_all(workspace.path("founder/store")).unwrap();
    let wiped = workspace.start("founder", "--key run --found");
    wiped.until("it says that it waits", |status| {
        status["summary"].as_str().unwrap().contains("Nobody has answered")
    });
}

#[test]
fn only_found_founds_and_a_second_founding_is_a_separate_swarm() {
    let workspace = Workspace::new();
    let invite = workspace.init("");
    fs::create_dir(workspace.path("backup")).unwrap();
    for name in ["organiser.key", "run.toml", "invite.txt"] {
        fs::copy(workspace.path("run").join(name), workspace.path("backup").join(name)).unwrap();
    }
    let founder = workspace.join("founder", "--key run --found");
    let first = workspace.join("first", &format!("{invite} --port 0"));
    let founding = |node: &Node| node.json("status")["node"]["founding"].clone();
    let original = founding(&first);
    assert_eq!(founding(&founder), original);
    drop((founder, first));

    let restored = workspace.start("restored", "--key backup");
    restored
        .until("it only looks for members", |status| status["summary"].to_string().contains("Nobody has"));
    assert!(restored.log().contains("add --found"));
    drop(restored);

    let twin = workspace.join("twin", "--key backup --found");
    let second = workspace.join("second", &format!("{invite} --port 0"));
    assert!(founding(&twin) != original && founding(&second) == founding(&twin));
    workspace.refuses(&format!("join {} --dir first", twin.invite()), "separate swarms");
    let first = workspace.join("first", &invite);
    first.until("it warns of the twin", |status| {
        status["troubles"].to_string().contains("two separate swarms")
    });
    assert!(first.json("status")["node"]["peers"] == 0 && founding(&first) == original);
    drop(first);

    // Even a node that has lost its store knows which swarm it is in.
    fs::remove_dir_all(workspace.path("first/store")).unwrap();
    workspace.refuses(&format!("join {invite} --dir first --page-port 0"), "separate swarm");
}

#[test]
fn the_key_pauses_the_run_scales_its_rate_and_bans() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(3);
    workspace.run("order --key run pause");
    workspace.run("order --key run/organiser.key --dir v1 rate 0.5");
    for node in &nodes {
        node.until("it obeys", |status| status["node"]["rate_scale"] == 0.5 && status["state"] == "hosting");
    }
    workspace.run(&format!("order resume --key run --invite {}", nodes[2].invite()));
    nodes[1].until("it trains again", |status| status["state"] == "training");

    workspace.run(&format!("order --key run ban {}", nodes[3].json("status")["id"].as_str().unwrap()));
    nodes[3].until("it knows why it is alone", |status| {
        status["node"]["peers"] == 0 && status["state"] == "refused"
    });
    nodes[0].until("it has let the outcast go", |status| status["node"]["peers"] == 2);
    assert_eq!(nodes[3].json("leave")["handed_over"], false);
    assert!(!nodes[3].log().contains("could not take over"), "it waited for an heir");
}

#[test]
fn a_council_whose_majority_is_gone_waits_until_the_key_gives_it_up() {
    let workspace = Workspace::new();
    let mut nodes = workspace.swarm(4);
    until("the saved model has learned", || saved_bits_per_byte(&workspace, &nodes[4]) < 3.0);
    workspace.run("order --key run pause");
    until_all_five_vote(&nodes);
    fs::create_dir(workspace.path("old")).unwrap();
    fs::copy(workspace.path("run/organiser.key"), workspace.path("old/organiser.key")).unwrap();
    workspace.run("order --key run replace-key");
    workspace.refuses("order --key run --dir v2 recover 0", "council 0 is working");
    assert_eq!(workspace.run("order --key run --dir v2 give-up"), "No part waits.\n");
    assert_eq!(workspace.run("order --key run --dir v2 give-up --all"), "No part waits.\n");
    workspace.refuses("order --key run --dir v2 give-up 0.1 trunk.0", "these don't: 0.1, trunk.0");
    workspace.refuses("order --key run --dir v2 give-up 9.9", "no part 9.9");
    assert!(workspace.run("order --key run --dir v2 discard --all").starts_with("Holders will drop"));
    let gone: Vec<_> =
        nodes[..3].iter().map(|node| node.json("status")["id"].to_string()[1..9].to_owned()).collect();
    nodes.drain(..3);
    nodes[0].until("it says who is awaited", |status| {
        let troubles = status["troubles"].to_string();
        troubles.contains("2 of its 5 witnesses are here, and 3 more must return")
            && gone.iter().all(|id| troubles.contains(id))
    });

    workspace.refuses("order --key run --dir v2 recover 99", "numbered from 0");
    workspace.refuses("order --key old --dir v2 recover 0", "use the organiser's");
    workspace.refuses("order --key run --dir v2 recover 0", "the order has lapsed");
    assert!(workspace.run("order --key run --dir v2 give-up --all").starts_with("Council 0 is given up"));
    // Each of the three attempts has used a generation.
    nodes.push(workspace.join("newcomer", &format!("{} --port 0", nodes[0].invite())));
    nodes[1].until("it sits in the new generation", |status| {
        status["node"]["custody"]["replicas"][0]["generation"] == 3
    });
    workspace.run("order --key run --dir v2 resume");
    until("new steps are saved", || {
        saved_bits_per_byte(&workspace, &nodes[1]) < 3.0
            && fs::read_to_string(workspace.path("model/versions.json")).unwrap().contains("\"trunk.0\":[3,")
    });
}

#[test]
fn a_run_for_pytorch_needs_no_corpus_and_its_nodes_only_host() {
    let workspace = Workspace::new();
    let invite = workspace.init("--set dense_params=5000 --set expert_hidden=24");
    let _founder = workspace.join("founder", "--key run --found");
    let host = workspace.join("host", &format!("{invite} --port 0"));
    host.until("it hosts", |status| status["state"] == "hosting" && parts(status) > 0);
}

#[test]
fn the_full_size_run_gathers_in_little_memory_and_its_members_say_how_many_are_missing() {
    let workspace = Workspace::new();
    let address = format!("127.0.0.1:{}", free_port());
    let made = workspace.json(&format!("init run --address {address} --preset loom --bytes --data text"));
    assert!((100..300).contains(&made["volunteers"].as_u64().unwrap()), "{made}");
    let founder = workspace.join("founder", "--key run --found --memory-mb 2000");
    let volunteer =
        workspace.join("v0", &format!("{} --port 0 --memory-mb 2000", made["invite"].as_str().unwrap()));
    for node in [&founder, &volunteer] {
        node.until("it counts both", |status| status["node"]["custody"]["gathering"]["members"] == 2);
        let status = node.json("status");
        assert!(status["summary"].as_str().unwrap().contains("more like them are needed"), "{status}");
        assert!(parts(&status) == 0 && status["memory_bytes"].as_u64().unwrap() < 500_000_000, "{status}");
    }
}

#[test]
fn a_founder_waits_for_its_key_and_later_goes_on_without_it() {
    let workspace = Workspace::new();
    workspace.init("");
    let lock = File::create(workspace.path("run/organiser.lock")).unwrap();
    lock.lock().unwrap();
    let founder = workspace.start("founder", "--key run --found");
    until("it has started", || workspace.path("founder/store").exists());
    // It first asks the invite's address whether the run exists, for 3 s.
    std::thread::sleep(Duration::from_secs(5));
    drop(lock);
    founder.until("it has founded", |status| status["node"].is_object());

    fs::rename(workspace.path("run/organiser.key"), workspace.path("stick.key")).unwrap();
    founder.json("pause");
    founder.json("resume");
    founder.until("it is back", |status| status["node"].is_object());
}

#[test]
fn a_key_whose_founding_failed_founds_from_another_folder() {
    let workspace = Workspace::new();
    workspace.init("");
    let run = fs::read_to_string(workspace.path("run/run.toml")).unwrap();
    // Weights that the folder lacks make the founding fail, after the key has been claimed.
    fs::write(workspace.path("run/run.toml"), format!("import = \"{}\"\n{run}", "0".repeat(64))).unwrap();
    workspace.refuses("join --key run --found --dir first --bind 127.0.0.1 --page-port 0", "don't match");
    fs::write(workspace.path("run/run.toml"), run).unwrap();
    workspace.join("second", "--key run --found");
}
