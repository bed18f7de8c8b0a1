//! Each mistake gets one line that says what to fix, and damages nothing.

use super::*;

#[test]
fn a_bad_corpus_address_model_or_folder_leaves_nothing_behind() {
    let workspace = Workspace::new();
    workspace.refuses("init run --data missing", "can't read missing");
    workspace.refuses("init run --data text --tokenizer text", "not a Hugging Face tokenizer.json");
    workspace.refuses("init run --address 0.0.0.0:7", "not an address");
    workspace.refuses("init run --set layers=0", "layers is 0");
    workspace.refuses("init run --set depth=3", "unknown field `depth`");
    workspace.refuses("init run --data text --set vocab=100", "vocab must be at least");
    workspace.refuses("init run --data text --preset loom", "give --tokenizer, or --bytes");
    workspace.refuses("init run --data text:1 --data text", "a weight for every source");
    workspace.refuses("init text/run", "can't write");
    assert!(!workspace.path("run").exists());

    workspace.init("");
    let key = fs::read(workspace.path("run/organiser.key")).unwrap();
    workspace.refuses("init run", "already exists");
    assert_eq!(fs::read(workspace.path("run/organiser.key")).unwrap(), key);
}

#[test]
fn a_bad_run_file_or_a_taken_port_does_not_use_up_the_founding() {
    let workspace = Workspace::new();
    let port = free_port();
    workspace.run(&format!("init run --address 127.0.0.1:{port} {SMALL_MODEL}"));
    let good = fs::read_to_string(workspace.path("run/run.toml")).unwrap();
    fs::write(workspace.path("run/run.toml"), good.replace("top_k = 2", "top_k = two")).unwrap();
    workspace.refuses("join --key run --found --dir a", "run.toml: line");
    fs::write(workspace.path("run/run.toml"), good.replace("\"run\"", "\"edited\"")).unwrap();

    let taken = UdpSocket::bind(("127.0.0.1", port)).unwrap();
    workspace
        .refuses("join --key run --found --dir b --bind 127.0.0.1", &format!("UDP port {port} is taken"));
    assert_eq!(workspace.output("join --key run --found --dir b --bind 127.0.0.1").stdout, b"");
    drop(taken);
    assert_eq!(workspace.join("c", "--key run --found").json("status")["run"], "edited");
}

#[test]
fn an_export_replaces_only_an_earlier_export() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(2);
    fs::create_dir(workspace.path("model")).unwrap();
    fs::write(workspace.path("model/config.json"), "another model's").unwrap();
    workspace.refuses("export model --dir founder", "new or empty folder");
    assert_eq!(fs::read(workspace.path("model/config.json")).unwrap(), b"another model's");

    fs::remove_file(workspace.path("model/config.json")).unwrap();
    for _ in 0..2 {
        until("it is exported", || saved_bits_per_byte(&workspace, &nodes[0]).is_finite());
    }
}

#[test]
fn a_wrong_invite_run_port_or_folder_disturbs_nobody() {
    let workspace = Workspace::new();
    let invite = workspace.init("");
    let founder = workspace.join("founder", "--key run --found");
    let (port, page) = (founder.json("status")["port"].clone(), founder.json("status")["page"].clone());
    let other = workspace.json(&format!("init other --address 127.0.0.1:{port}"))["invite"].clone();
    let (other, page_port) = (other.as_str().unwrap(), page.as_str().unwrap().rsplit(':').next().unwrap());

    workspace.refuses("join", "give the invite");
    workspace.refuses("join 127.0.0.1:7423", "not an invite");
    workspace.refuses(&format!("join {}", &invite[..invite.len() - 3]), "cut short");
    workspace.refuses(&format!("join {}", invite.replacen('1', "2", 1)), "another version");
    workspace.refuses(&format!("join {other} --port 0"), "different run");
    workspace.refuses(&format!("join {other} --dir founder"), "saves of another run");
    workspace.refuses(&format!("join {invite} --key other"), "for another run");
    workspace.refuses(&format!("join {invite} --dir founder"), "another node is running");
    workspace.refuses(&format!("join {invite} --dir text"), "text");
    workspace.refuses(&format!("join {invite} --page-port {page_port}"), "--page-port");
    workspace.refuses("order --key other --dir founder pause", "for another run");
    workspace.refuses("order pause", "--key");
    workspace.refuses("status", "no node is running");
    workspace.refuses("generate", "a folder that `hivemesh export` wrote");

    workspace
        .join("nobody", &format!("{invite} --port 0"))
        .until("it is in", |status| status["node"]["peers"] == 1);
}

#[test]
fn bytes_that_are_not_text_are_refused() {
    let workspace = Workspace::new();
    let noise: Vec<u8> = std::iter::repeat_with(rand::random).take(100_000).collect();
    for (name, magic) in [("noise", &b"\xff\x01"[..]), ("a.zst", b"\x28\xb5\x2f\xfd"), ("a.parquet", b"PAR1")]
    {
        fs::write(workspace.path(name), [magic, &noise].concat()).unwrap();
        workspace.refuses(&format!("init run --data {name}"), name);
    }
    assert!(!workspace.path("run").exists());
}

/// The library that reads parquet panics on this file, which holds sixty chats.
#[test]
fn a_file_that_upsets_its_reader_is_refused_as_damaged() {
    let workspace = Workspace::new();
    fs::write(workspace.path("chats.parquet"), include_bytes!("one-wrong-bit.parquet")).unwrap();
    fs::write(workspace.path("chat.jinja"), "{% for m in messages %}{{ m.content }};{% endfor %}").unwrap();
    workspace
        .refuses("init run --data chats.parquet#messages --chat-template chat.jinja", "the file is damaged");
}

#[test]
fn only_a_member_is_banned_unless_the_organiser_insists() {
    let workspace = Workspace::new();
    workspace.init("");
    let _founder = workspace.join("founder", "--key run --found");
    workspace.refuses(&format!("order --key run ban {}", "7".repeat(64)), "no member");
    workspace.run(&format!("order --key run ban --force {}", "7".repeat(64)));
}

#[test]
fn a_node_refuses_a_folder_in_which_it_would_overwrite_somebodys_files() {
    let workspace = Workspace::new();
    let invite = workspace.init("");
    for name in ["control.json", "ledger.json", "node.log", "lock"] {
        let folder = workspace.path(&format!("with-{name}"));
        fs::create_dir(&folder).unwrap();
        fs::write(folder.join(name), "mine").unwrap();
        workspace.refuses(&format!("join {invite} --port 0 --dir with-{name}"), "that no node wrote");
        assert_eq!(fs::read_to_string(folder.join(name)).unwrap(), "mine");
        assert_eq!(fs::read_dir(folder).unwrap().count(), 1);
    }
}

#[test]
fn an_edit_of_the_run_file_after_the_founding_is_pointed_out() {
    let workspace = Workspace::new();
    let founder = workspace.swarm(0).remove(0);
    assert!(!founder.log().contains("is ignored"));
    drop(founder);
    let run = fs::read_to_string(workspace.path("run/run.toml")).unwrap();
    fs::write(workspace.path("run/run.toml"), run.replace("rate = 1.0", "rate = 0.5")).unwrap();
    assert!(workspace.join("founder", "--key run").log().contains("and is ignored"));
}

/// The system lists arguments before the program can hide them. See `journal/bugs/other-users.md`.
#[cfg(target_os = "linux")]
#[test]
#[should_panic(expected = "the invite was in the list of processes")]
fn known_bug_an_invite_that_is_given_as_an_argument_is_never_public() {
    let workspace = Workspace::new();
    workspace.init("--invite-only");
    let invite = workspace.run("invite --key run");
    for _ in 0..200 {
        let mut command = workspace.command(&format!("join {invite} --version")).spawn().unwrap();
        let mut was_public = false;
        while command.try_wait().unwrap().is_none() {
            let arguments = fs::read_to_string(format!("/proc/{}/cmdline", command.id()));
            was_public |= arguments.is_ok_and(|arguments| arguments.contains(invite.trim()));
        }
        assert!(!was_public, "the invite was in the list of processes");
    }
}

#[test]
fn via_keeps_a_personal_invite_that_has_not_yet_let_the_node_in() {
    let workspace = Workspace::new();
    workspace.init("--invite-only");
    let founder = workspace.join("founder", "--key run --found");
    let [for_ada, for_bob] = [(); 2].map(|()| workspace.run("invite --key run"));
    let bob = workspace.join("bob", &format!("{for_bob} --port 0"));
    let mut via = String::new();
    until("its invite leads to both", || {
        via = bob.invite();
        via.parse::<hivemesh_run::Invite>().unwrap().addresses().len() > 1
    });
    drop(founder);
    let ada = workspace.start("ada", &format!("{for_ada} --port 0"));
    until("it has noted its invite", || workspace.path("ada/pending-invite.json").exists());
    drop(ada);
    let ada = workspace.start("ada", &format!("--via {via} --port 0"));
    until("it has joined", || {
        assert!(!ada.log().contains("admits only personal invites"), "{}", ada.log());
        let status = workspace.output("status --json --dir ada").stdout;
        serde_json::from_slice::<Value>(&status).is_ok_and(|status| status["node"].is_object())
    });
}

#[test]
fn a_public_run_is_refused_a_mirror_that_only_its_organiser_reaches() {
    let workspace = Workspace::new();
    let init = |url| format!("init run --address 203.0.113.7:7423 {SMALL_MODEL} --data text --url {url}");
    for url in [
        "http://localhost:8000",
        "http://0.0.0.0:8000",
        "http://127.0.0.1/a",
        "http://192.168.1.5",
        "https://[::1]:9",
    ] {
        workspace.refuses(&init(url), "can't reach a mirror");
    }
    workspace.run(&init("https://mirror.invalid/loom"));
}
