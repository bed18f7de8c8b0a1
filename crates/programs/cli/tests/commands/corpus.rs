mod streaming;

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use serde_json::json;

use super::*;

/// Serves a folder's files for as long as the test runs, and returns its URL.
fn web_server(folder: PathBuf) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let head: Vec<_> = BufReader::new(&stream)
                .lines()
                .map_while(Result::ok)
                .take_while(|line| !line.is_empty())
                .collect();
            let name = head.first().and_then(|line| line.split(' ').nth(1)?.strip_prefix('/'));
            let body = name.and_then(|name| fs::read(folder.join(name)).ok()).unwrap_or_default();
            let head =
                format!("HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {}\r\n\r\n", body.len());
            let _ = stream.write_all(&[head.as_bytes(), &body].concat());
        }
    });
    url
}

#[test]
fn a_corpus_of_words_comes_from_a_url_and_its_tokenizer_goes_with_the_export() {
    let workspace = Workspace::new();
    let vocab = json!({ "?": 0, "the": 1, "saw": 2, "cat": 3, "dog": 4, "hen": 5, "fox": 6, "owl": 300 });
    let tokenizer = json!({
        "pre_tokenizer": { "type": "Whitespace" },
        "model": { "type": "WordLevel", "unk_token": "?", "vocab": vocab },
    });
    fs::write(workspace.path("words.json"), tokenizer.to_string()).unwrap();
    let invite = workspace
        .init(&format!("--data text --tokenizer words.json --url {}", web_server(workspace.path("web"))));
    fs::rename(workspace.path("run/corpus"), workspace.path("web")).unwrap();

    let founder = workspace.join("founder", "--key run --found");
    let _others = ["a", "b"].map(|name| workspace.join(name, &format!("{invite} --port 0 --host-only")));
    // Four bytes a word, so 0.5 is two bits a word; guessing among the seven would cost 2.8.
    until("the saved model has learned", || saved_bits_per_byte(&workspace, &founder) < 0.5);
    let sample = workspace.run("generate model --prompt saw --temperature 0 --tokens 12");
    assert!(sample.starts_with("saw the "), "{sample}");

    let read = |name| {
        serde_json::from_slice::<Value>(&fs::read(workspace.path("model").join(name)).unwrap()).unwrap()
    };
    let added = &read("tokenizer.json")["added_tokens"][0];
    assert!(added["id"].is_u64() && read("tokenizer_config.json")["eos_token"] == added["content"]);
    for name in ["config.json", "generation_config.json"] {
        assert_eq!(read(name)["eos_token_id"], added["id"]);
    }
}

#[test]
fn status_and_doctor_warn_of_text_that_nobody_has() {
    let workspace = Workspace::new();
    let invite = workspace.init("--data text");
    let files = fs::read_dir(workspace.path("run/corpus")).unwrap().map(|file| file.unwrap().path());
    fs::remove_file(files.max_by_key(|file| file.metadata().unwrap().len()).unwrap()).unwrap();
    let _founder = workspace.join("founder", "--key run --found");
    let volunteer = workspace.join("volunteer", &format!("{invite} --port 0"));

    let warning = "no member in touch has 1 of the";
    volunteer.until("it warns", |status| status["troubles"].to_string().contains(warning));
    let doctor = workspace.output("doctor --dir volunteer");
    assert!(!doctor.status.success() && String::from_utf8(doctor.stdout).unwrap().contains(warning));
}

fn is_safe_to_leave(status: &Value) -> bool {
    status["node"]["corpus"]["replication"]["safe_to_leave"] == true
}

fn pieces_in(folder: PathBuf) -> Vec<String> {
    let names = fs::read_dir(folder).unwrap().map(|file| file.unwrap().file_name().into_string().unwrap());
    names.filter(|name| name.starts_with("text-")).collect()
}

#[test]
fn it_is_safe_for_the_organiser_to_leave_only_once_four_other_disks_have_every_piece() {
    let workspace = Workspace::new();
    let invite = workspace.init("--data text");
    let founder = workspace.join("founder", "--key run --found");
    let join = |name| workspace.join(name, &format!("{invite} --port 0 --host-only"));
    let first = ["a", "b", "c"].map(join);
    let pieces = pieces_in(workspace.path("run/corpus"));
    let has_all = |name| pieces.iter().all(|piece| workspace.path(name).join("store").join(piece).exists());
    until("three have everything", || ["a", "b", "c"].into_iter().all(has_all));
    founder.until("it has counted their copies", |status| status["node"]["corpus"]["only_here"] == 0);
    assert!(!is_safe_to_leave(&founder.json("status")));
    assert_eq!(founder.json("leave")["handed_over"], false);
    assert!(founder.log().contains("Not all of the corpus"));

    let founder = workspace.join("founder", "--key run --found");
    let _fourth = join("d");
    founder.until("it may leave", is_safe_to_leave);
    drop((founder, first));
    assert!(has_all("d"));
}

#[test]
fn eval_calls_held_out_only_what_the_run_held_out() {
    let workspace = Workspace::new();
    fs::write(workspace.path("other"), "the owl saw the owl\n".repeat(600)).unwrap();
    let invite = workspace.init("--data text --held-out other");
    let founder = workspace.join("founder", "--key run --found");
    let _others = ["a", "b"].map(|name| workspace.join(name, &format!("{invite} --port 0 --host-only")));
    until("it is exported", || {
        workspace.output(&format!("export model --dir {}", founder.name)).status.success()
    });

    workspace.refuses("eval model --data text", "not the text that this run held out");
    assert!(workspace.run("eval model").contains("on 12001 bytes of held-out text"));
    assert!(!workspace.run("eval model --held-out text --bytes 100").contains("held-out"));
    workspace.refuses("eval model --held-out run/corpus", "holds a run's tokens");
}

#[test]
fn eval_reads_a_table_as_init_does() {
    let workspace = Workspace::new();
    write_jsonl(&workspace, "yak.jsonl", "yak");
    fs::write(workspace.path("rows.jsonl"), "{\"body\": \"a \\\"yak\\\"\"}\n{\"body\": \"an elk\"}\n")
        .unwrap();
    fs::write(workspace.path("rows.csv"), "n,body\r\n1,\"a \"\"yak\"\"\"\r\n2,an elk\r\n").unwrap();
    workspace.init("--data yak.jsonl --column body");
    let _founder = workspace.join("founder", "--key run --found --host-only");
    until("it is exported", || workspace.output("export model --dir founder").status.success());

    assert_eq!(workspace.json("eval model --data yak.jsonl --column body"), workspace.json("eval model"));
    assert_eq!(workspace.json("eval model --held-out model/held-out.txt"), workspace.json("eval model"));
    let score = workspace.json("eval model --held-out rows.jsonl --column body");
    assert_eq!(score["bytes"], "a \"yak\"\x03an elk\x03".len());
    assert_eq!(workspace.json("eval model --held-out rows.csv --column body"), score);
    workspace.refuses("eval model --held-out rows.jsonl", "there is no column \"text\"");
}

#[test]
fn each_source_names_its_column_and_init_shows_the_rows_that_it_skips() {
    let workspace = Workspace::new();
    write_jsonl(&workspace, "yak-1.jsonl", "yak");
    write_jsonl(&workspace, "yak-2.jsonl", "gnu");
    let rows = String::from_iter((0..2000).map(|n| format!("{n},elk number {}\n", n * n)));
    fs::write(workspace.path("elk.csv"), format!("n,content\n{rows}7,one,too many\n")).unwrap();
    let said = workspace
        .run("init run --address 127.0.0.1 --data yak-*.jsonl:3 --data elk.csv#content:1 --column body");
    for words in
        ["in 2 files", "  elk.csv: ", "25.0%", "skipped 1 bad row:", "elk.csv, row 2002: the header has 2"]
    {
        assert!(said.contains(words), "{words}: {said}");
    }
}

fn write_jsonl(workspace: &Workspace, name: &str, animal: &str) {
    let row =
        |n: usize| format!("{}\n", json!({ "id": n, "body": format!("the {animal} saw {n} {animal}s") }));
    fs::write(workspace.path(name), (0..30_000).map(row).collect::<String>()).unwrap();
}

#[test]
fn text_is_mixed_by_weight_and_added_to_a_running_swarm_through_a_mirror_and_a_host_name() {
    let workspace = Workspace::new();
    ["yak", "elk", "gnu"]
        .iter()
        .for_each(|animal| write_jsonl(&workspace, &format!("{animal}.jsonl"), animal));
    let url = web_server(workspace.path("run/corpus"));
    let data = "--data yak.jsonl:3 --data elk.jsonl:1 --column body --replicate-mb 0";
    let said = workspace.run(&format!(
        "init run --open --address localhost:{} {SMALL_MODEL} {data} --url {url}",
        free_port()
    ));
    assert!(
        said.contains("75.0% of training") && said.contains("the elk saw 0 elks<end of text>the"),
        "{said}"
    );
    let invite = fs::read_to_string(workspace.path("run/invite.txt")).unwrap();
    assert_eq!(invite.parse::<hivemesh_run::Invite>().unwrap().addresses(), []);

    let _founder = workspace.join("founder", "--key run --found --host-only");
    let volunteer = workspace.join("volunteer", &format!("{invite} --port 0"));
    volunteer.until("it trains", |status| status["state"] == "training");
    let tokens = |status: &Value| status["node"]["corpus"]["mirrored_tokens"].as_u64().unwrap_or(0);
    let before = tokens(&volunteer.json("status"));

    workspace.refuses("order --key run add-data gnu.jsonl", "gnu.jsonl, row 1: there is no column \"text\"");
    let said = workspace.run("order --key run add-data gnu.jsonl:1 --column body --replicate-mb 0");
    assert!(said.contains("37.5% of training") && !workspace.path("run/corpus.partial").exists(), "{said}");
    volunteer.until("it has the new text", |status| tokens(status) == before * 3 / 2);
    workspace.refuses("order --key run add-data gnu.jsonl --column body", "already trains on gnu.jsonl");
    let newcomer = workspace.join("newcomer", &format!("{invite} --port 0"));
    newcomer.until("it trains on it too", |status| tokens(status) > before && status["state"] == "training");
}

#[test]
fn an_init_that_is_killed_goes_on_from_its_last_volume_and_gives_the_same_corpus() {
    let workspace = Workspace::new();
    fs::create_dir(workspace.path("rows")).unwrap();
    let filler = "all work and no play ".repeat(500);
    for file in 0..3 {
        let rows = (0..10_000).map(|row| format!("{{\"text\": \"{file} {row} {filler}\"}}\n"));
        fs::write(workspace.path(&format!("rows/{file}.jsonl")), rows.collect::<String>()).unwrap();
    }
    let whole = workspace.json("init whole --data rows")["corpus"].clone();

    let mut cut_off = workspace.command("init run --data rows").spawn().unwrap();
    while !workspace.path("run/corpus.partial/.progress").exists() {
        assert!(cut_off.try_wait().unwrap().is_none(), "it ended without noting its progress");
    }
    cut_off.kill().and_then(|()| cut_off.wait()).unwrap();
    let resumed = workspace.json("init run --data rows")["corpus"].clone();
    assert!(resumed["resumed_tokens"].as_u64() > Some(0) && whole["resumed_tokens"] == 0);
    assert_eq!((&resumed["manifest"], &resumed["read"]), (&whole["manifest"], &whole["read"]));
    assert_eq!(
        pieces_in(workspace.path("run/corpus")).len(),
        pieces_in(workspace.path("whole/corpus")).len()
    );
}

#[test]
fn an_init_that_was_killed_at_its_very_end_can_be_repeated_but_a_run_without_its_key_is_left_alone() {
    let workspace = Workspace::new();
    let first = workspace.json("init run --data text")["corpus"].clone();
    let pieces = pieces_in(workspace.path("run/corpus")).len();
    fs::rename(workspace.path("run/organiser.key"), workspace.path("key")).unwrap();
    workspace.refuses("init run --data text", "already exists");
    fs::rename(workspace.path("key"), workspace.path("run/organiser.key.unfinished")).unwrap();
    assert_eq!(workspace.json("init run --data text")["corpus"]["manifest"], first["manifest"]);
    assert_eq!(pieces_in(workspace.path("run/corpus")).len(), pieces);
    workspace.refuses("init run --data text", "already exists");
}

#[test]
fn added_text_that_was_lost_with_the_organisers_disk_costs_neither_earlier_text_nor_later_nor_the_export() {
    let workspace = Workspace::new();
    for (name, lines) in [("more", 3000), ("last", 1000)] {
        fs::write(workspace.path(name), format!("the owl saw {name}\n").repeat(lines)).unwrap();
    }
    let invite = workspace.init("--data text");
    let mut founder = workspace.join("founder", "--key run --found --host-only");
    let join = |name| workspace.join(name, &format!("{invite} --port 0 --host-only"));
    let members = ["a", "b", "c", "d"].map(join);
    let tokens = |status: &Value| status["node"]["corpus"]["tokens"].as_u64().unwrap_or(0);
    founder.until("the text is safe", is_safe_to_leave);
    let founding = tokens(&founder.json("status"));
    workspace.run("order --key run add-data more --dir founder");
    founder.until("the added text is safe", |status| tokens(status) > founding && is_safe_to_leave(status));
    let (safe, kept) = (tokens(&founder.json("status")), pieces_in(workspace.path("run/corpus")));
    founder.json("leave");
    founder.process.wait().unwrap();

    workspace.run("order --key run add-data last --dir a");
    for lost in pieces_in(workspace.path("run/corpus")).iter().filter(|piece| !kept.contains(piece)) {
        fs::remove_file(workspace.path("run/corpus").join(lost)).unwrap();
    }
    let newcomer = workspace.join("newcomer", &format!("{} --port 0 --host-only", members[0].invite()));
    newcomer.until("it keeps the text that was safe", |status| tokens(status) == safe);

    let run = hivemesh_run::RunFile::from_toml(&fs::read_to_string(workspace.path("run/run.toml")).unwrap());
    let first_manifest = run.unwrap().data.unwrap().manifest.file_name();
    for name in ["a", "b", "c", "d", "newcomer"] {
        let _if_it_has_it = fs::remove_file(workspace.path(name).join("store").join(&first_manifest));
    }
    workspace.run("export model --dir a");
    assert!(workspace.path("model/held-out.txt").exists());

    workspace.run("order --key run add-data last --dir a");
    let _founder = workspace.join("founder", "--key run --host-only");
    newcomer.until("it has the last text too", |status| tokens(status) > safe);
}

#[test]
fn added_text_whose_pieces_were_lost_before_they_spread_can_be_added_again() {
    let workspace = Workspace::new();
    fs::write(workspace.path("more"), "the owl saw more\n".repeat(3000)).unwrap();
    let invite = workspace.init("--data text");
    let (mut founder, founding) =
        (workspace.join("founder", "--key run --found --host-only"), pieces_in(workspace.path("run/corpus")));
    let members = ["a", "b", "c"].map(|name| workspace.join(name, &format!("{invite} --port 0 --host-only")));
    founder.until("all have come", |status| status["node"]["peers"] == 3);
    founder.json("leave");
    founder.process.wait().unwrap();
    workspace.run("order --key run add-data more --dir a");
    let mut lost = pieces_in(workspace.path("run/corpus"));
    let is_manifest = |name| {
        hivemesh_corpus::Manifest::decode(&fs::read(workspace.path("run/corpus").join(name)).unwrap()).is_ok()
    };
    lost.retain(|name| !founding.contains(name) && !is_manifest(name.clone()));
    lost.iter().for_each(|name| fs::remove_file(workspace.path("run/corpus").join(name)).unwrap());
    let _founder = workspace.join("founder", "--key run --host-only");
    members[0].until("it has the new manifest", |status| {
        status["node"]["corpus"]["pieces"] == founding.len() - 1 + lost.len()
    });

    workspace.run("order --key run add-data more --dir a");
    until("the text spreads", || lost.iter().all(|name| workspace.path("a/store").join(name).exists()));
    workspace.refuses("order --key run add-data more --dir a", "already trains");
}

#[test]
fn other_text_of_the_same_name_and_length_is_no_repeat() {
    let workspace = Workspace::new();
    let _founder = workspace.swarm(0);
    for words in ["a few more words. ", "some other words. "] {
        fs::write(workspace.path("more"), words.repeat(2000)).unwrap();
        workspace.run("order --key run add-data more --dir founder");
    }
    workspace.refuses("order --key run add-data more --dir founder", "already trains");
}

#[test]
fn nodes_on_the_organisers_own_machine_do_not_make_it_safe_to_leave_a_run_that_others_can_join() {
    let workspace = Workspace::new();
    let port = free_port();
    // The second address stands for the one at which volunteers come. No packet can go there from loopback.
    workspace.run(&format!(
        "init run --open --address 127.0.0.1:{port} --address 192.0.2.1:{port} {SMALL_MODEL} --data text"
    ));
    let founder = workspace.join("founder", "--key run --found --host-only");
    let join = |name| workspace.join(name, &format!("{} --port 0 --host-only", founder.invite()));
    let _own = ["a", "b", "c", "d"].map(join);
    let pieces = pieces_in(workspace.path("run/corpus"));
    let has_all = |name| pieces.iter().all(|piece| workspace.path(name).join("store").join(piece).exists());
    until("four have everything", || ["a", "b", "c", "d"].into_iter().all(has_all));
    assert_eq!(founder.json("leave")["handed_over"], false);
    assert!(founder.log().contains("Not all of the corpus"));
}
