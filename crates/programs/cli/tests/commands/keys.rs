#[path = "replaced_keys.rs"]
mod replaced_keys;
#[path = "standing_orders.rs"]
mod standing_orders;

use super::*;

fn has_peers(node: &Node, count: u64) {
    node.until(&format!("it has {count} peers"), |status| status["node"]["peers"] == count);
}

fn is_refused(node: &Node) {
    node.until("it is refused", |status| status["state"] == "refused");
}

#[test]
fn personal_invites_and_delegates_admit_one_member_each_until_banned() {
    let workspace = Workspace::new();
    let bare = workspace.init("--invite-only");
    let own = workspace.run("invite --key run --count 2");
    let own: Vec<_> = own.lines().collect();
    let delegate = workspace.json("delegate club --key run --quota 2")["id"].as_str().unwrap().to_owned();
    let founder = workspace.join("founder", "--key run --found");
    workspace.refuses(&format!("join {bare} --dir stranger --port 0 --page-port 0"), "only personal invites");
    workspace.refuses(&format!("snapshots --invite {bare}"), "only personal invites");

    let ada = workspace.join("ada", &format!("{} --port 0", own[0]));
    workspace.refuses(&format!("join {} --dir ada", own[1]), "another member's folder");
    workspace
        .refuses(&format!("join {} --dir stranger --port 0 --page-port 0", ada.invite()), "only personal");
    workspace.refuses("invite --key club --count 3", "only 2 of your 2");
    let club = workspace.run("invite --key club --count 2 --dir ada");
    workspace.refuses("invite --key club", "only 0 of your 2");
    let club: Vec<_> = (0..)
        .zip(club.lines())
        .map(|(n, invite)| workspace.join(&format!("club{n}"), &format!("{invite} --port 0")))
        .collect();
    has_peers(&founder, 3);
    until("the delegate is named", || {
        workspace.run("members --dir ada").contains(&format!("Issuer {delegate}"))
    });

    let again = workspace.start("again", &format!("{} --port 0", own[0]));
    again.until("it stops", |status| status["summary"].to_string().contains("this node's key is running"));
    assert_eq!(again.json("status")["id"], ada.json("status")["id"]);
    has_peers(&ada, 3);

    workspace.run(&format!("order --key run ban {delegate}"));
    club.iter().for_each(is_refused);
    has_peers(&ada, 1);
    workspace.run(&format!("order --key run unban {delegate}"));
    club.iter().for_each(|node| has_peers(node, 3));
}

#[test]
fn a_key_has_a_passphrase_and_once_replaced_it_does_nothing() {
    let workspace = Workspace::new();
    workspace.init("--invite-only");
    let invites = workspace.run("invite --key run --count 2");
    let invites: Vec<_> = invites.lines().collect();
    let founder = workspace.join("founder", "--key run --found");
    let ada = workspace.join("ada", &format!("{} --port 0", invites[0]));
    workspace.run("order --key run rate 0.5");
    fs::rename(workspace.path("run/recovery.key"), workspace.path("recovery.key")).unwrap();
    fs::create_dir(workspace.path("thief")).unwrap();
    for name in ["organiser.key", "invite.txt"] {
        fs::copy(workspace.path("run").join(name), workspace.path("thief").join(name)).unwrap();
    }
    let intruder = workspace.join("intruder", &format!("{} --port 0", workspace.run("invite --key thief")));

    let with = |passphrase: &str, line: &str| {
        let variables = [("HIVEMESH_PASSPHRASE", passphrase), ("HIVEMESH_NEW_PASSPHRASE", "open sesame")];
        let output = workspace.command(line).envs(variables).output().unwrap();
        if output.status.success() { Ok(()) } else { Err(String::from_utf8(output.stderr).unwrap()) }
    };
    with("", "passphrase --key run").unwrap();
    assert!(with("guess", "order --key run pause").unwrap_err().contains("not the key's passphrase"));
    let replace = "order --key run replace-key --recovery recovery.key";
    assert!(with("", replace).unwrap_err().contains("no record of these issuers"));
    with("", &format!("{replace} --void-unknown")).unwrap();

    is_refused(&intruder);
    workspace.refuses("order --key thief pause", "has been replaced");
    assert_eq!(ada.json("status")["node"]["rate_scale"], 0.5);
    with("open sesame", "order --key run rate 2").unwrap();
    let late = workspace.join("late", &format!("{} --port 0", invites[1]));
    for node in [&founder, &ada, &late] {
        node.until("it obeys the new key", |status| status["node"]["rate_scale"] == 2.0);
    }
}

fn copy_keys(workspace: &Workspace, to: &str) {
    fs::create_dir(workspace.path(to)).unwrap();
    for name in ["organiser.key", "recovery.key", "invite.txt"] {
        fs::copy(workspace.path("run").join(name), workspace.path(to).join(name)).unwrap();
    }
}

fn all_obey(nodes: &[Node], rate: f64) {
    nodes.iter().for_each(|node| node.until("it obeys", |status| status["node"]["rate_scale"] == rate));
}

/// A founder, and three who were invited after the folder `backup` was made.
fn backed_up_run(workspace: &Workspace) -> Vec<Node<'_>> {
    workspace.init("--invite-only");
    let mut nodes = vec![workspace.join("founder", "--key run --found")];
    copy_keys(workspace, "backup");
    for (n, invite) in workspace.run("invite --key run --count 3").lines().enumerate() {
        nodes.push(workspace.join(&format!("v{n}"), &format!("{invite} --port 0")));
    }
    nodes.iter().for_each(|node| has_peers(node, 3));
    nodes
}

#[test]
fn a_backup_replaces_a_stolen_key_and_keeps_those_who_were_invited_since() {
    let workspace = Workspace::new();
    let mut nodes = backed_up_run(&workspace);
    drop(nodes.remove(0));
    let via = format!("--invite {}", nodes[0].invite());
    let before = fs::read(workspace.path("backup/organiser.key")).unwrap();
    let key: Value = serde_json::from_slice(&fs::read(workspace.path("run/organiser.key")).unwrap()).unwrap();
    let issuer = key["issuers"][1][0].as_str().unwrap();
    workspace.refuses(&format!("order --key backup {via} replace-key"), issuer);
    workspace.refuses(&format!("order --key backup {via} replace-key --void-unknown"), issuer);
    assert_eq!(fs::read(workspace.path("backup/organiser.key")).unwrap(), before);

    workspace.run(&format!("order --key backup {via} replace-key --keep-issuer {issuer}"));
    workspace.refuses(&format!("order --key run {via} rate 0"), "has been replaced");
    workspace.run(&format!("order --key backup {via} rate 2"));
    all_obey(&nodes, 2.0);
}

#[test]
fn a_backup_that_lacks_both_issuers_and_text_asks_about_both_at_once() {
    let workspace = Workspace::new();
    workspace.init("--invite-only --data text");
    let founder = workspace.join("founder", "--key run --found");
    copy_keys(&workspace, "backup");
    let _ada = workspace.join("ada", &format!("{} --port 0", workspace.run("invite --key run")));
    has_peers(&founder, 1);
    fs::write(workspace.path("more"), "a few more words. ".repeat(2000)).unwrap();
    workspace.run("order --key run add-data more --dir founder");
    for flag in ["--keep-issuer", "--keep-text"] {
        workspace.refuses("order --key backup replace-key", flag);
    }
}

#[test]
fn members_whom_a_new_key_shuts_out_obey_the_old_one_no_more() {
    let workspace = Workspace::new();
    let nodes = backed_up_run(&workspace);
    let invites: Vec<_> = nodes.iter().map(Node::invite).collect();
    workspace.run("order --key backup replace-key --void-unknown");
    for invite in invites {
        workspace.refuses(&format!("order --key run --invite {invite} rate 0"), "has been replaced");
    }
}

#[test]
fn a_key_that_is_lost_damaged_or_sealed_for_good_is_replaced() {
    let workspace = Workspace::new();
    let with = |passphrase: &str, line: &str| {
        let variables = [("HIVEMESH_PASSPHRASE", passphrase), ("HIVEMESH_NEW_PASSPHRASE", passphrase)];
        let output = workspace.command(line).envs(variables).output().unwrap();
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
    };
    let address = format!("--address 127.0.0.1:{}", free_port());
    with("forgotten", &format!("init run {address} {SMALL_MODEL} --invite-only --passphrase"));
    let unsealed = [("HIVEMESH_PASSPHRASE", "forgotten"), ("HIVEMESH_NEW_PASSPHRASE", "")];
    assert!(workspace.command("passphrase --key run").envs(unsealed).output().unwrap().status.success());
    let mut nodes = vec![workspace.join("founder", "--key run --found")];
    let invites = workspace.run("invite --key run --count 2");
    let invites: Vec<_> = invites.lines().collect();
    nodes.push(workspace.join("ada", &format!("{} --port 0", invites[0])));
    with("forgotten", "passphrase --key run");

    with("new", "order --key run replace-key");
    with("new", "order --key run rate 2");
    all_obey(&nodes, 2.0);

    fs::write(workspace.path("run/organiser.key"), "{\"form").unwrap();
    workspace.refuses("order --key run replace-key", "--keep-all-invites");
    workspace.run("order --key run replace-key --keep-all-invites");
    workspace.run("order --key run rate 3");
    all_obey(&nodes, 3.0);

    let via = format!("--invite {}", nodes[1].invite());
    workspace
        .run(&format!("order --key fresh {via} replace-key --recovery run/recovery.key --keep-all-invites"));
    workspace.refuses("order --key run rate 0", "has been replaced");
    nodes.push(workspace.join("late", &format!("{} --port 0", invites[1])));
    nodes.push(workspace.join("new", &format!("{} --port 0", workspace.run("invite --key fresh"))));
    workspace.run("order --key fresh rate 4");
    all_obey(&nodes, 4.0);
}

#[test]
fn a_replacement_that_is_killed_leaves_a_key_that_works_and_can_be_repeated() {
    let workspace = Workspace::new();
    let nodes = backed_up_run(&workspace);
    let next = workspace.path("run/next-organiser.key");
    for (rate, wait_ms) in (1..).zip([0, 1, 3, 10, 30]) {
        let mut replace = workspace.command("order --key run replace-key").spawn().unwrap();
        let earlier = fs::read(&next).ok();
        while fs::read(&next).ok() == earlier && replace.try_wait().unwrap().is_none() {}
        std::thread::sleep(Duration::from_millis(wait_ms));
        replace.kill().unwrap();
        replace.wait().unwrap();
        workspace.run(&format!("order --key run rate {rate}"));
        all_obey(&nodes, rate.into());
    }

    // As if it had been killed just before it put the new key in the old one's place.
    let old = fs::read(workspace.path("run/organiser.key")).unwrap();
    workspace.run("order --key run replace-key");
    let new: Value = serde_json::from_slice(&fs::read(workspace.path("run/organiser.key")).unwrap()).unwrap();
    let format = new["format"].as_str().unwrap().replace("organiser key", "next organiser key");
    fs::write(
        &next,
        serde_json::json!({ "format": format, "number": 9, "secret": new["secret"] }).to_string(),
    )
    .unwrap();
    fs::write(workspace.path("run/organiser.key"), old).unwrap();
    workspace.refuses("invite --key run", "unfinished");
    assert!(workspace.run("order --key run rate 0.5").contains("has taken effect") && !next.exists());
    all_obey(&nodes, 0.5);
    workspace.refuses("order --key backup rate 0", "has been replaced");
}

#[test]
fn a_new_key_undoes_a_thiefs_text_and_bans() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(2);
    let tokens = |status: &Value| status["node"]["corpus"]["tokens"].as_u64().unwrap_or(0);
    nodes[0].until("it has the text", |status| tokens(status) > 0);
    let first = tokens(&nodes[0].json("status"));
    fs::write(workspace.path("more"), "a few more words. ".repeat(2000)).unwrap();
    workspace.run("order --key run add-data more --dir founder");
    nodes[0].until("it has the added text", |status| tokens(status) > first);
    let honest = tokens(&nodes[0].json("status"));

    copy_keys(&workspace, "stolen");
    fs::create_dir(workspace.path("stolen/corpus")).unwrap();
    fs::write(workspace.path("poison"), "buy my pills. ".repeat(2000)).unwrap();
    let thief = workspace.join("thief", "--key stolen --port 0");
    workspace.run("order --key stolen add-data poison:1e9 --dir thief");
    nodes.iter().for_each(|node| node.until("it has the poison", |status| tokens(status) > honest));
    workspace.refuses("order --key run replace-key", "--keep-text");
    for node in &nodes {
        let id = node.json("status")["id"].as_str().unwrap().to_owned();
        workspace.output(&format!("order --key stolen ban {id} --force --invite {}", thief.invite()));
    }
    drop(thief);

    workspace.run("order --key run replace-key --lift-bans");
    for node in &nodes {
        node.until("it is back", |status| tokens(status) == honest && status["node"]["banned"] == false);
    }
}

#[test]
fn a_run_needs_personal_invites_unless_it_is_opened_or_at_a_private_address() {
    let workspace = Workspace::new();
    let cases = [
        ("--address 203.0.113.7", true),
        ("--address 10.0.0.1 --address 203.0.113.7:9", true),
        ("--address localhost", true),
        ("", true),
        ("--address 127.0.0.1 --invite-only", true),
        ("--address 203.0.113.7 --open", false),
        ("--address 192.168.1.2:9 --address 127.0.0.1", false),
    ];
    for (n, (flags, is_personal)) in cases.into_iter().enumerate() {
        let said = workspace.run(&format!("init run{n} {SMALL_MODEL} {flags}"));
        let run = fs::read_to_string(workspace.path(&format!("run{n}/run.toml"))).unwrap();
        assert_eq!(hivemesh_run::RunFile::from_toml(&run).unwrap().invite_only, is_personal, "{flags}");
        assert_eq!(said.contains("hivemesh invite --key"), is_personal, "{said}");
    }
}

#[test]
fn a_backup_asks_before_it_voids_the_invites_of_members_that_are_off() {
    let workspace = Workspace::new();
    workspace.init("--invite-only");
    let founder = workspace.join("founder", "--key run --found");
    let join = |name| workspace.join(name, &format!("{} --port 0", workspace.run("invite --key run")));
    let _early = ["a", "b"].map(join);
    copy_keys(&workspace, "backup");
    let late = join("late");
    has_peers(&founder, 3);
    drop(late);
    let output = workspace.output("order --key backup replace-key");
    assert!(!output.status.success(), "it voided an invite without asking");
    assert!(String::from_utf8_lossy(&output.stderr).contains("its members are off"));
    workspace.run("order --key backup replace-key --void-unknown");
    workspace.run("order --key backup replace-key");
}

#[test]
fn an_invite_that_is_printed_after_the_founder_has_left_leads_to_the_members_that_it_knew() {
    let workspace = Workspace::new();
    workspace.init("--invite-only");
    let mut founder = workspace.join("founder", "--key run --found");
    let invite = || workspace.run("invite --key run --dir founder");
    let _member = workspace.join("member", &format!("{} --port 0", invite()));
    until("it remembers the member", || workspace.path("founder/store/peers").exists());
    founder.json("leave");
    founder.process.wait().unwrap();
    has_peers(&workspace.join("late", &format!("{} --port 0", invite())), 1);
}

/// The new key's file, as it is while `replace-key` runs. `None` if this thread slept through it.
fn replace_and_catch_next_key(workspace: &Workspace) -> Option<Vec<u8>> {
    let (mut replace, mut next) = (workspace.command("order --key run replace-key").spawn().unwrap(), None);
    while next.is_none() && replace.try_wait().unwrap().is_none() {
        next = fs::read(workspace.path("run/next-organiser.key")).ok();
    }
    assert!(replace.wait().unwrap().success());
    next
}

/// The folders are put back to how they would be had the command been killed when it had told one member, who then went off.
#[test]
fn an_order_stands_though_a_member_returns_with_a_replacement_that_was_cut_off() {
    let has_tried = || {
        let workspace = Workspace::new();
        let mut nodes = backed_up_run(&workspace);
        let old = fs::read(workspace.path("run/organiser.key")).unwrap();
        let Some(next) = replace_and_catch_next_key(&workspace) else { return false };
        let orders_of = |name: &str| workspace.path(name).join("store/orders");
        until("the member has written the orders", || orders_of("v2").exists());
        nodes.clear();
        fs::write(workspace.path("run/organiser.key"), old).unwrap();
        fs::write(workspace.path("run/next-organiser.key"), next).unwrap();
        for (name, flags) in [("founder", "--key run"), ("v0", ""), ("v1", "")] {
            let _ = fs::remove_file(orders_of(name));
            nodes.push(workspace.join(name, flags));
        }
        nodes.iter().for_each(|node| has_peers(node, 2));
        workspace.run("order --key run rate 2");
        nodes.push(workspace.join("v2", ""));
        until("they agree", || {
            let orders = Vec::from_iter(nodes.iter().map(|node| fs::read(orders_of(&node.name)).ok()));
            orders.iter().all(|one| *one == orders[0])
        });
        workspace.refuses("order --key backup rate 0", "has been replaced");
        assert_eq!(nodes[0].json("status")["node"]["rate_scale"], 2.0, "the order was lost");
        true
    };
    while !has_tried() {}
}

#[test]
fn an_order_that_is_given_during_a_replacement_stands_or_is_refused() {
    let workspace = Workspace::new();
    let nodes = backed_up_run(&workspace);
    // This holds the replacement up after it has read the standing orders.
    let hold = File::create(workspace.path("run/organiser.lock")).unwrap();
    hold.lock().unwrap();
    let mut replace = workspace.command("order --key run replace-key").spawn().unwrap();
    until("it has begun", || workspace.path("run/replacing.lock").exists());
    std::thread::sleep(Duration::from_secs(3));
    let is_given = workspace.output("order --key run rate 2").status.success();
    drop(hold);
    if !replace.wait().unwrap().success() {
        workspace.run("order --key run replace-key");
    }
    workspace.run("order --key run pause");
    nodes[0].until("it obeys the new key", |status| status["node"]["run_paused"] == true);
    assert_eq!(nodes[0].json("status")["node"]["rate_scale"] == 2.0, is_given, "the order was lost");
}

/// Either would else read the old key, and write it over the new one or sign with it.
#[test]
fn no_passphrase_is_set_and_no_invite_printed_while_the_key_is_being_replaced() {
    let workspace = Workspace::new();
    workspace.init("--invite-only");
    let are_refused = |words: &str| {
        for line in ["passphrase --key run", "invite --key run"] {
            let output = workspace.command(line).env("HIVEMESH_NEW_PASSPHRASE", "new").output().unwrap();
            assert!(String::from_utf8_lossy(&output.stderr).contains(words), "{line} went ahead");
        }
    };
    let replacing = File::create(workspace.path("run/replacing.lock")).unwrap();
    replacing.lock().unwrap();
    are_refused("is replacing this key");
    replacing.unlock().unwrap();
    fs::write(workspace.path("run/next-organiser.key"), "").unwrap();
    are_refused("unfinished");
}

#[test]
fn a_backup_that_lifts_a_thiefs_bans_asks_about_the_issuers_that_were_banned() {
    let workspace = Workspace::new();
    workspace.init("--invite-only");
    let founder = workspace.join("founder", "--key run --found");
    let join = |name| workspace.join(name, &format!("{} --port 0", workspace.run("invite --key run")));
    let _early = ["a", "b"].map(join);
    copy_keys(&workspace, "backup");
    let late = join("late");
    has_peers(&founder, 3);
    drop(late);
    let key: Value = serde_json::from_slice(&fs::read(workspace.path("run/organiser.key")).unwrap()).unwrap();
    let issuer = key["issuers"].as_array().unwrap().last().unwrap()[0].as_str().unwrap();
    workspace.run(&format!("order --key run ban {issuer}"));
    workspace.refuses("order --key backup replace-key --lift-bans", issuer);
    workspace.run("order --key backup replace-key");
}

/// The system lists arguments before the program can hide them, so only this way and the page are safe from the start.
#[cfg(target_os = "linux")]
#[test]
fn an_invite_that_is_given_in_the_environment_is_never_public() {
    let workspace = Workspace::new();
    workspace.init("--invite-only");
    let founder = workspace.join("founder", "--key run --found");
    let invite = workspace.run("invite --key run");
    let mut command = workspace.command("join --dir ada --port 0");
    let process = command.env("HIVEMESH_INVITE", invite.trim()).spawn().unwrap();
    let volunteer = Node { workspace: &workspace, name: "ada".into(), process };
    let was_public = std::cell::Cell::new(false);
    until("it has joined", || {
        let arguments = fs::read_to_string(format!("/proc/{}/cmdline", volunteer.process.id())).unwrap();
        was_public.update(|was| was || arguments.contains(invite.trim()));
        workspace.output("members --dir ada").status.success()
    });
    has_peers(&founder, 1);
    assert!(!was_public.get(), "the invite was in the list of processes");
}

#[test]
fn an_invite_file_that_was_saved_as_utf16_is_read() {
    let workspace = Workspace::new();
    let invite = workspace.init("");
    let wide = Vec::from_iter(format!("\u{feff}{invite}\r\n").encode_utf16());
    for order in [u16::to_le_bytes, u16::to_be_bytes] {
        let file = Vec::from_iter(wide.iter().copied().flat_map(order));
        fs::write(workspace.path("run/invite.txt"), file).unwrap();
        let personal: hivemesh_run::Invite = workspace.run("invite --key run").parse().unwrap();
        assert_eq!(personal.with_personal(None).to_string(), invite);
    }
}

#[test]
fn a_node_with_only_the_keys_leaves_once_three_others_have_the_text() {
    let workspace = Workspace::new();
    let invite = workspace.init("--data text");
    let founder = workspace.join("founder", "--key run --found --host-only");
    copy_keys(&workspace, "backup");
    let nodes = [("second", "--key backup"), ("v0", ""), ("v1", ""), ("v2", "")]
        .map(|(name, key)| workspace.join(name, &format!("{invite} {key} --port 0 --host-only")));
    for node in &nodes {
        node.until("it has all the text", |status| {
            let corpus = &status["node"]["corpus"];
            corpus["pieces"].as_u64() > Some(0) && corpus["held"] == corpus["pieces"]
        });
    }
    workspace.output("leave --dir founder");
    drop(founder);
    let left: Value = serde_json::from_slice(&workspace.output("leave --dir second --json").stdout).unwrap();
    assert_eq!(left["handed_over"], true, "it was taken for the holder of the originals");
}
