//! How an organiser hears of trouble.

use std::sync::Arc;

use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use parking_lot::Mutex;

use super::*;

/// A webhook on loopback. It fails the second post, which is the first after the greeting.
struct MockWebhook {
    url: String,
    posts: Arc<Mutex<Vec<Value>>>,
}

impl MockWebhook {
    fn start() -> Self {
        let (listener, posts) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<Mutex<Vec<Value>>>::default());
        let mock =
            Self { url: format!("http://{}/hook", listener.local_addr().unwrap()), posts: posts.clone() };
        let receive = move |Json(body)| {
            let mut posts = posts.lock();
            posts.push(body);
            std::future::ready(if posts.len() == 2 {
                StatusCode::BAD_GATEWAY
            } else {
                StatusCode::NO_CONTENT
            })
        };
        listener.set_nonblocking(true).unwrap();
        let serve = async move {
            axum::serve(
                tokio::net::TcpListener::from_std(listener)?,
                Router::new().route("/hook", post(receive)),
            )
            .await
        };
        std::thread::spawn(|| {
            tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(serve)
        });
        mock
    }

    fn count(&self, event: &str, is_over: bool) -> usize {
        self.posts.lock().iter().filter(|post| post["event"] == event && post["over"] == is_over).count()
    }
}

#[test]
fn the_organiser_hears_that_saving_has_stopped_who_is_offline_and_that_it_is_over() {
    let (workspace, webhook) = (Workspace::new(), MockWebhook::start());
    fs::write(
        workspace.path("noise"),
        String::from_iter((0..20_000).map(|_| rand::random::<u32>().to_string() + "\n")),
    )
    .unwrap();
    let invite = workspace.init("--data text:9 --data noise:1");
    let mut nodes = vec![workspace.join("founder", "--key run --found")];
    nodes
        .extend(["ann", "bob"].map(|name| workspace.join(name, &format!("{invite} --port 0 --name {name}"))));
    workspace.refuses("monitor logs --dir founder --webhook hooks.test/secret", "whole URL");
    workspace.refuses(&format!("monitor logs --dir founder --webhook {}s", webhook.url), "404 Not Found");

    workspace.run("order --key run rate 0.5");
    workspace.run("order --key run snapshot");
    let mut command = workspace.command(&format!("monitor logs --dir founder --webhook {}", webhook.url));
    let log = File::create(workspace.path("monitor.log")).unwrap();
    let process = command.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap();
    let _monitor = Node { workspace: &workspace, name: "monitor".into(), process };
    until("the log has the training loss, the rate, the members and each source's loss", || {
        let rows = fs::read_to_string(workspace.path("logs/progress.csv")).unwrap();
        let last: Vec<f32> = rows.lines().last().unwrap().split(',').skip(6).flat_map(str::parse).collect();
        matches!(last[..], [0.1..8.0, 0.5, 3.0, text, noise] if text + 1.0 < noise)
    });
    nodes[0].until("all are online", |status| status["members"]["online"] == 3);
    nodes[0].until("it knows where their steps go, and their limit", |status| {
        let of = |name: &str| status["members"]["pace"][name].as_f64().unwrap_or(0.0);
        of("computing_s") > 0.0
            && of("waiting_for_experts_s") > 0.0
            && of("upload_limit_tokens_per_s") > of("tokens_per_s")
    });
    until("each says what it does, and what slows it", || {
        let members = nodes[0].json("members");
        let members = members.as_array().unwrap();
        members.iter().all(|one| one["role"].is_string() && one["bottleneck"].is_string())
            && members.iter().any(|one| one["role"] == "both" || one["role"] == "trainer")
    });

    nodes.truncate(1);
    until("the webhook hears of it", || {
        webhook.count("not_saving", false) > 0 && webhook.posts.lock().len() > 2
    });
    let posts = webhook.posts.lock().clone();
    assert!(posts[0]["event"] == "watching" && posts[1] == posts[2], "a failed post is repeated: {posts:?}");
    assert!(
        posts[1]["text"].as_str().unwrap().starts_with("run: ") && posts[1]["content"] == posts[1]["text"]
    );
    nodes[0].until("two are offline", |status| status["members"]["offline"][1].is_string());
    assert!(workspace.run("status --dir founder").contains("members   1 online; offline: "));
    let members = workspace.run("members --dir founder");
    assert!(members.contains("offline   ann") && members.contains("offline   bob"), "{members}");

    nodes.extend(["ann", "bob"].map(|name| workspace.join(name, "")));
    until("it hears that it is over", || webhook.count("not_saving", true) == 1);
}

#[test]
fn a_run_in_which_nobody_trains_says_so() {
    let workspace = Workspace::new();
    workspace.init("--data text");
    let founder = workspace.join("founder", "--key run --found --host-only");
    founder.until("it warns", |status| status["troubles"].to_string().contains("the run is idle"));
}

#[cfg(unix)]
#[test]
fn the_monitor_outlasts_files_that_it_cant_write_and_others_may_read_them() {
    let workspace = Workspace::new();
    let _nodes = workspace.swarm(2);
    let log = File::create(workspace.path("monitor.log")).unwrap();
    let mut command = workspace.command("monitor logs --dir founder");
    let process = command.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap();
    let (monitor, csv) = (
        Node { workspace: &workspace, name: "monitor".into(), process },
        workspace.path("logs/progress.csv"),
    );
    let rows = || fs::read_to_string(&csv).unwrap_or_default().lines().count();
    until("it has a row", || rows() > 1);
    let permissions = |name| fs::metadata(workspace.path(name)).unwrap().permissions();
    let (before, modes) = (rows(), ["logs/progress.csv", "monitor.log"].map(permissions));

    until("the file is out of the way", || fs::remove_file(&csv).and_then(|()| fs::create_dir(&csv)).is_ok());
    until("it has tried", || monitor.log().contains("progress.csv"));
    fs::remove_dir(&csv).unwrap();
    until("it has caught up", || rows() > before);
    assert_eq!(modes[0], modes[1]);
}

#[test]
fn the_public_page_has_the_run_with_names_as_text_and_nothing_private() {
    let workspace = Workspace::new();
    let invite = workspace.init("--data text --name <i>Owls</i>");
    let _nodes = [
        workspace.join("founder", "--key run --found"),
        workspace.join("v0", &format!("{invite} --port 0 --name <script>ann</script>")),
        workspace.join("v1", &format!("{invite} --port 0")),
    ];
    workspace.refuses("monitor --html run --dir v0 --once", "must not be published");
    workspace.refuses("monitor --html . --dir v0 --once", "must not be published");
    fs::create_dir(workspace.path("blog")).unwrap();
    fs::write(workspace.path("blog/index.html"), "mine").unwrap();
    workspace.refuses("monitor --html blog --dir v0 --once", "not a monitor's page");
    assert_eq!(fs::read_to_string(workspace.path("blog/index.html")).unwrap(), "mine");

    let log = File::create(workspace.path("monitor.log")).unwrap();
    let mut command = workspace.command("monitor --html site --dir v0");
    let process = command.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap();
    let _monitor = Node { workspace: &workspace, name: "monitor".into(), process };
    let mut page = String::new();
    until("it has the curve, the rate, the experts and the contributors", || {
        page = fs::read_to_string(workspace.path("site/index.html")).unwrap_or_default();
        assert!(page.is_empty() || page.ends_with("</html>\n"), "{page}");
        ["<polyline", "<title>1.3: step ", "&lt;script&gt;ann&lt;/script&gt;"]
            .iter()
            .all(|part| page.contains(part))
            && page.split_once("Rate</h2><b>").is_some_and(|(_, rate)| rate.starts_with(char::is_numeric))
    });
    assert!(page.contains("<h1>&lt;i&gt;Owls&lt;/i&gt;</h1>"));
    for private in ["<script", "127.0.0.1", &invite[invite.len() / 2..][..20], "src=", "href="] {
        assert!(!page.contains(private), "{private}");
    }
}
