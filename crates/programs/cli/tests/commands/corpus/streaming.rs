//! `init --stream`, against a server on loopback that answers as the Hub's documents say.

use std::collections::BTreeMap;
use std::net::TcpStream;
use std::sync::Arc;

use parking_lot::Mutex;

use super::*;

const COMMIT: &str = "0123456789abcdef0123456789abcdef01234567";
const TOKEN: &str = "hf_of_the_test";
const PAGE_FILES: usize = 1000;

/// It has the gated dataset `owls/sightings`, and serves the same files to anybody under `/storage`.
struct Hub {
    url: String,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    files: BTreeMap<String, Arc<Vec<u8>>>,
    /// The next request is told to wait.
    is_crowded: bool,
    requests: usize,
    requests_with_token: usize,
}

fn hash(bytes: &[u8]) -> String {
    blake3::hash(bytes).to_string()
}

fn rows(shard: usize, count: usize) -> Vec<u8> {
    let animals = ["cat", "dog", "hen", "fox", "owl"];
    let row = |n: usize| json!({ "text": format!("the {} saw the {} on day {shard}-{n}", animals[n % 5], animals[n / 5 % 5]) });
    String::from_iter((0..count).map(|n| format!("{}\n", row(n)))).into()
}

impl Hub {
    fn with(files: impl IntoIterator<Item = (String, Vec<u8>)>) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let files = files.into_iter().map(|(name, bytes)| (name, bytes.into())).collect();
        let state = Arc::new(Mutex::new(State { files, ..State::default() }));
        let hub = Self { url: format!("http://{}", listener.local_addr().unwrap()), state: state.clone() };
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let state = state.clone();
                std::thread::spawn(move || while talk(&stream, &state).is_some() {});
            }
        });
        hub
    }

    fn of_shards(count: usize) -> Self {
        let shard = |shard| (format!("data/train-{shard:05}-of-{count:05}.jsonl"), rows(shard, 2000));
        let others = [("README.md", &b"# Owls"[..]), ("data/test-00000-of-00001.jsonl", b"{}")];
        Self::with((0..count).map(shard).chain(others.map(|(name, bytes)| (name.into(), bytes.into()))))
    }

    fn variables(&self) -> [(&str, &str); 2] {
        [("HF_ENDPOINT", &self.url), ("HF_TOKEN", TOKEN)]
    }

    /// What it prints, and what it says beside that.
    fn init(&self, workspace: &Workspace, flags: &str, token: &str) -> (String, String) {
        let mut command = workspace.command(&format!("init run {SMALL_MODEL} {flags}"));
        let output = command.envs(self.variables()).env("HF_TOKEN", token).output().unwrap();
        [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap()).into()
    }
}

fn talk(mut stream: &TcpStream, state: &Mutex<State>) -> Option<()> {
    let head = Vec::from_iter(
        BufReader::new(stream).lines().map_while(Result::ok).take_while(|line| !line.is_empty()),
    );
    let header = |name: &str| head.iter().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "));
    let path = head.first()?.split(' ').nth(1)?;
    let (status, body) = state.lock().answer(path, header("authorization"), header("range"));
    let head = format!("HTTP/1.1 {status}\r\ncontent-length: {}\r\n\r\n", body.len());
    stream.write_all(&[head.as_bytes(), &body].concat()).ok()
}

impl State {
    /// The status with any headers, and the body.
    fn answer(&mut self, path: &str, token: Option<&str>, range: Option<&str>) -> (String, Vec<u8>) {
        self.requests += 1;
        self.requests_with_token += usize::from(token.is_some());
        let (path, query) = path.split_once('?').unwrap_or((path, ""));
        let file = |prefix: &str| self.files.get_key_value(path.strip_prefix(prefix)?);
        let status = |words: &str| (words.into(), Vec::new());
        if std::mem::take(&mut self.is_crowded) {
            status("429 Too Many Requests\r\nratelimit: \"api\";r=0;t=2")
        } else if let Some(((_, bytes), range)) = file("/storage/").zip(range) {
            let (first, last) = range.strip_prefix("bytes=").and_then(|range| range.split_once('-')).unwrap();
            let [first, last] = [first, last].map(|at| at.parse::<usize>().unwrap().min(bytes.len() - 1));
            let tag = &hash(bytes)[..32];
            let head = format!(
                "206 Partial Content\r\netag: \"{tag}\"\r\ncontent-range: bytes {first}-{last}/{}",
                bytes.len()
            );
            (head, bytes[first..=last].into())
        } else if !path.starts_with("/storage/") && token != Some(&format!("Bearer {TOKEN}")) {
            status("401 Unauthorized")
        } else if let Some((name, bytes)) = file(&format!("/datasets/owls/sightings/resolve/{COMMIT}/")) {
            status(&format!("302 Found\r\nx-linked-etag: \"{}\"\r\nlocation: /storage/{name}", hash(bytes)))
        } else if path == "/api/datasets/owls/sightings/revision/main" {
            ("200 OK".into(), json!({ "sha": COMMIT }).to_string().into())
        } else if path.starts_with(&format!("/api/datasets/owls/sightings/tree/{COMMIT}")) {
            let first = query.strip_prefix("cursor=").map_or(0, |first| first.parse().unwrap());
            let entry = |(name, bytes): (&String, &Arc<Vec<u8>>)| json!({ "type": "file", "path": name, "size": bytes.len(), "oid": COMMIT, "lfs": { "oid": hash(bytes) } });
            let page = Value::from_iter(self.files.iter().skip(first).take(PAGE_FILES).map(entry));
            let link = format!("\r\nlink: <{path}?cursor={}>; rel=\"next\"", first + PAGE_FILES);
            (
                format!("200 OK{}", if first + PAGE_FILES < self.files.len() { &link } else { "" }),
                page.to_string().into(),
            )
        } else {
            status("404 Not Found")
        }
    }
}

fn at_home(source: &str) -> String {
    format!("--address 127.0.0.1:{} --stream {source}", free_port())
}

fn invite_of(workspace: &Workspace) -> String {
    fs::read_to_string(workspace.path("run/invite.txt")).unwrap().trim().into()
}

#[test]
fn a_swarm_learns_from_a_gated_dataset_and_skips_the_shards_that_have_changed() {
    let (workspace, hub) = (Workspace::new(), Hub::of_shards(8));
    hub.state.lock().is_crowded = true;
    let (said, beside) = hub.init(&workspace, &at_home("hf://datasets/owls/sightings"), TOKEN);
    assert!(said.contains("fetch from 8 files") && said.contains("left out: README.md"), "{said}{beside}");
    assert!(beside.contains("asks for a wait of 2 s"), "{beside}");
    // Their size is the same.
    for (_, bytes) in hub.state.lock().files.iter_mut().filter(|(name, _)| !name.contains("train-00003")) {
        *bytes = String::from_utf8_lossy(bytes).replace("saw", "ate").into_bytes().into();
    }

    let invite = invite_of(&workspace);
    let founder = workspace.start_with("founder", "--key run --found --host-only", &hub.variables());
    founder.until("it has joined", |status| status["node"].is_object());
    let stranger = workspace.start_with(
        "a",
        &format!("{invite} --port 0"),
        &[("HF_ENDPOINT", &hub.url), ("HF_TOKEN", "")],
    );
    let member = workspace.start_with("b", &format!("{invite} --port 0"), &hub.variables());
    stranger.until("it says what it lacks", |status| status["troubles"].to_string().contains("set HF_TOKEN"));
    member.until("it tells of the shards", |status| {
        status["troubles"].to_string().contains("has changed since")
    });
    until("the saved model has learned", || {
        workspace.output("export model --dir founder").status.success()
            && workspace.json("eval model")["bits_per_byte"].as_f64().unwrap() < 2.5
    });
    let [pinned, changed] = ["saw", "ate"].map(|verb| {
        fs::write(workspace.path(verb), format!("the owl {verb} the hen ").repeat(100)).unwrap();
        workspace.json(&format!("eval model --held-out {verb}"))["bits_per_byte"].as_f64().unwrap()
    });
    assert!(pinned + 0.5 < changed, "{pinned} and {changed}");

    fs::write(workspace.path("more"), "a few more words. ".repeat(2000)).unwrap();
    workspace.run("order --key run --dir founder add-data more:1");
    member.until("it has both sources", |status| status["node"]["corpus"]["sources"][1]["name"] == "more");
    assert!(workspace.run("order --key run --dir founder mix more:0").contains("#1 sightings 100.0%"));
    let steps = member.json("status")["node"]["train"]["steps"].as_u64().unwrap();
    member.until("it streams on", |status| status["node"]["train"]["steps"].as_u64() > Some(steps + 20));
}

#[test]
fn a_list_of_urls_is_trained_on_and_its_server_is_sent_no_token() {
    let (workspace, server, other_hub) = (Workspace::new(), Hub::of_shards(3), Hub::with([]));
    let url = |shard| format!("{}/storage/data/train-0000{shard}-of-00003.jsonl?download=1\r\n", server.url);
    fs::write(
        workspace.path("urls.txt"),
        format!("\u{feff}# Owls\r\n\r\n{}", String::from_iter((0..3).map(url))),
    )
    .unwrap();
    let (said, beside) = other_hub.init(&workspace, &at_home("urls.txt"), TOKEN);
    assert!(said.contains("fetch from 3 files"), "{said}{beside}");
    let founder = workspace.start_with("founder", "--key run --found", &other_hub.variables());
    founder.until("it trains", |status| status["node"]["train"]["steps"].as_u64() > Some(20));
    assert_eq!(server.state.lock().requests_with_token, 0);
}

#[test]
fn a_swarm_learns_the_answers_of_streamed_chats_and_not_the_questions() {
    let chat = |question: &str, answer: &str| {
        let turns = [("user", question), ("assistant", answer)];
        format!(
            "{}\n",
            json!({ "messages": turns.map(|(role, content)| json!({ "role": role, "content": content })) })
        )
    };
    let chats = String::from_iter((0..20_000).map(|number| chat(&format!("{number} quiz"), "the owl")));
    let (workspace, hub) = (Workspace::new(), Hub::with([("chats.jsonl".into(), chats.into_bytes())]));
    let template = "{% for m in messages %}{{ m.role[0] }}:{{ m.content }};{% endfor %}{{ 'a:' if add_generation_prompt }}";
    fs::write(workspace.path("chat.jinja"), template).unwrap();
    let source = at_home("hf://datasets/owls/sightings#messages --chat-template chat.jinja");
    let (said, beside) = hub.init(&workspace, &source, TOKEN);
    assert!(said.contains("only the assistant's turns are learned"), "{said}{beside}");
    let founder = workspace.start_with("founder", "--key run --found", &hub.variables());
    founder.until("it has joined", |status| status["node"].is_object());
    let _hosts = ["a", "b"]
        .map(|name| workspace.start(name, &format!("{} --port 0 --host-only", invite_of(&workspace))));
    until("the saved model has learned", || {
        workspace.output("export model --dir founder").status.success()
            && workspace.json("eval model")["bits_per_byte"].as_f64().unwrap() < 0.5
    });
    // Another template has the questions scored.
    fs::write(
        workspace.path("turned.jinja"),
        "{% for m in messages %}u:7 {{ m.content }};{% endfor %}{{ 'u:7 ' if add_generation_prompt }}",
    )
    .unwrap();
    fs::write(workspace.path("turned.jsonl"), chat("quiz", "quiz")).unwrap();
    let score = workspace.json("eval model --held-out turned.jsonl#messages --chat-template turned.jinja");
    assert!(score["bytes"] == 5 && score["bits_per_byte"].as_f64().unwrap() > 4.0, "{score}");
}

#[test]
fn forty_thousand_shards_are_pinned_with_a_request_for_each_page_and_a_few_more() {
    let workspace = Workspace::new();
    let hub =
        Hub::with((0..40_000).map(|shard| (format!("data/{}/{shard:05}.jsonl", shard % 2), rows(shard, 5))));
    for (glob, files) in [("", "40000 files"), ("/data/1", "20000 files"), ("/**/000??.jsonl", "100 files")] {
        hub.state.lock().requests = 0;
        let (said, beside) = hub.init(
            &workspace,
            &at_home(&format!("hf://datasets/owls/sightings@main{glob} --held-out text")),
            TOKEN,
        );
        assert!(said.contains(&format!(" {files}")), "{said}{beside}");
        assert!(hub.state.lock().requests <= 40 + 40);
        let _ = fs::remove_dir_all(workspace.path("run"));
    }
}

#[test]
fn a_source_that_cannot_be_streamed_is_refused_and_leaves_nothing() {
    let (workspace, hub) = (Workspace::new(), Hub::of_shards(2));
    fs::write(workspace.path("gone.txt"), format!("{}/storage/gone.jsonl", hub.url)).unwrap();
    fs::write(workspace.path("whole.txt"), format!("{}/text", web_server(workspace.path("")))).unwrap();
    let dataset = "hf://datasets/owls/sightings";
    for (flags, token, words) in [
        (at_home(dataset), "", "set HF_TOKEN"),
        (at_home("hf://datasets/owls"), TOKEN, "is not hf://datasets/OWNER/NAME"),
        (at_home(&format!("{dataset}@old")), TOKEN, "can't list"),
        (at_home(&format!("{dataset}/*.parquet")), TOKEN, "no file matches"),
        (at_home(&format!("{dataset} --column body")), TOKEN, "there is no column \"body\""),
        (at_home(&format!("{}/datasets/owls/sightings", hub.url)), TOKEN, "not a web page's address"),
        (at_home("text"), TOKEN, "text, line 1: that is no URL"),
        (at_home("none.txt"), TOKEN, "can't read none.txt"),
        (at_home("gone.txt"), TOKEN, "gone.jsonl"),
        (at_home("whole.txt"), TOKEN, "doesn't serve ranges"),
        (format!("--address 203.0.113.7 --stream {dataset}"), TOKEN, "only from public hosts"),
    ] {
        let (_, beside) = hub.init(&workspace, &flags, token);
        assert!(beside.contains(words) && !workspace.path("run").exists(), "{flags}: {beside}");
    }
}
