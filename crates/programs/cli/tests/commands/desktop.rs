//! A volunteer who never opens a terminal. The autostart entry and `BROWSER` are Linux's.
#![cfg(target_os = "linux")]

use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;

use hivemesh_net::{Identity, Net, NetConfig, WIRE_VERSION};
use hivemesh_run::Invite;
use hivemesh_world::real::{self, NoDisk, Udp};

use super::browser::Browser;
use super::*;

/// A user's home, whose `BROWSER` only writes down what it is asked to open. The node's folder is `pc`.
struct Desktop<'a>(&'a Workspace);

impl<'a> Desktop<'a> {
    fn new(workspace: &'a Workspace) -> Self {
        fs::write(workspace.path("browser"), "#!/bin/sh\necho \"$1\" > \"$HOME/opened\"\n").unwrap();
        fs::set_permissions(workspace.path("browser"), fs::Permissions::from_mode(0o755)).unwrap();
        Self(workspace)
    }

    fn run(&self, mut command: Command) {
        command.env("HOME", self.0.path("")).env("BROWSER", self.0.path("browser"));
        let output = command.env("HIVEMESH_DIR", self.0.path("pc")).env_remove("DISPLAY").output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }

    /// Starts the program with no arguments, and returns the address that it opened.
    fn double_click(&self) -> String {
        let _ = fs::remove_file(self.0.path("opened"));
        self.run(self.0.command(""));
        let opened = || fs::read_to_string(self.0.path("opened")).unwrap_or_default();
        until("a page is opened", || opened().ends_with('\n'));
        opened().trim().into()
    }

    fn commands_at_login(&self) -> Vec<String> {
        let entries = fs::read_dir(self.0.path(".config/autostart")).into_iter().flatten();
        let text: String =
            entries.map(|entry| fs::read_to_string(entry.unwrap().path()).unwrap() + "\n").collect();
        text.lines().filter_map(|line| Some(line.strip_prefix("Exec=")?.into())).collect()
    }

    /// The ids of those that run this hidden command for the node's folder.
    fn processes(&self, command: &str) -> Vec<std::ffi::OsString> {
        let wanted = format!("\0{command}\0--dir\0{}\0", self.0.path("pc").display());
        let is_it = |entry: &fs::DirEntry| {
            fs::read(entry.path().join("cmdline")).is_ok_and(|line| line.ends_with(wanted.as_bytes()))
        };
        Vec::from_iter(fs::read_dir("/proc").unwrap().flatten().filter(is_it).map(|entry| entry.file_name()))
    }

    fn signal(&self, name: &str) {
        let (line, node) = (format!("kill -{name} $0"), &self.processes("background")[0]);
        assert!(Command::new("sh").args(["-c", &line]).arg(node).status().unwrap().success());
    }

    fn until_it_has_exited(&self) {
        until("the node exits", || {
            File::open(self.0.path("pc/lock")).is_ok_and(|lock| lock.try_lock_shared().is_ok())
        });
    }
}

impl Drop for Desktop<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("--- pc ---\n{}", fs::read_to_string(self.0.path("pc/node.log")).unwrap_or_default());
        }
        self.0.output("leave --dir pc");
    }
}

fn start_with(browser: &mut Browser, invite: &str) {
    browser.until("$('#welcome')?.hidden === false");
    browser.eval(&format!("$('[name=invite]').value = '{invite}'; $('#start').click()"));
}

#[test]
fn a_volunteer_joins_comes_back_at_login_and_leaves_without_a_terminal() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(3);
    let (desktop, mut browser) = (Desktop::new(&workspace), Browser::open(&workspace));
    let page = desktop.double_click();
    assert_eq!(desktop.double_click(), page);
    workspace.refuses("status --dir pc", "waiting for an invite");

    browser.go(&page);
    let invite = nodes[0].invite();
    start_with(&mut browser, &invite[..40]);
    browser.until("$('#refusal').textContent.includes('invite')");
    assert!(!workspace.path("pc/store").exists());
    browser.eval(
        "$('[name=monthly_gb]').value = 200; $('[name=billing_day]').value = 15; $('#welcome').oninput()",
    );
    browser.until("$('#share').textContent.includes('24 min a day')");
    browser.eval("$('[name=cpu_cores]').value = 0.1; $('[name=at_login]').click()");
    start_with(&mut browser, &format!("hivemesh join {invite}"));
    browser.until("$('#summary')?.textContent.startsWith('Training') && $('#at-login').checked");
    let before = workspace.json("status --dir pc");
    assert!(before["limits"]["monthly_gb"] == 200.0 && before["limits"]["billing_day"] == 15);
    assert_eq!(desktop.double_click(), page);

    browser.set_width(360);
    browser.until("$('#board').rows.length == 5");
    assert_eq!(
        browser.eval("$('table').getBoundingClientRect().right <= 360 && document.body.scrollWidth <= 360"),
        true
    );

    let removal = "import('/ask.js').then(api => api.ask('remove', {even_if_needed: true})).catch(String)";
    assert!(browser.eval(removal).as_str().unwrap().contains("pause the node first"));
    browser.eval("$('#leave').click(); $('#stop').click()");
    desktop.until_it_has_exited();
    let mut login = Command::new("sh");
    login.env("HIVEMESH_BACK_OFF", "never").args(["-c", &desktop.commands_at_login().concat()]);
    desktop.run(login);
    let after = workspace.json("status --dir pc");
    assert_eq!(after["id"], before["id"]);

    fs::write(workspace.path("pc/holiday.jpg"), "not the node's").unwrap();
    browser.go(after["page"].as_str().unwrap());
    browser.until("$('#summary')?.textContent.startsWith('Training')");
    browser.eval("$('#leave').click(); $('#remove').click()");
    browser.until("$('#farewell')?.textContent.includes('are gone')");
    let left =
        Vec::from_iter(fs::read_dir(workspace.path("pc")).unwrap().map(|entry| entry.unwrap().file_name()));
    assert_eq!(left, ["holiday.jpg"]);
    assert_eq!(desktop.commands_at_login(), [""; 0]);
    assert_eq!(browser.exceptions, [] as [Value; 0]);
}

#[test]
fn the_page_says_when_the_run_needs_a_newer_version() {
    let workspace = Workspace::new();
    let invite: Invite = workspace.init("").parse().unwrap();
    let (address, newer) = (invite.addresses()[0], WIRE_VERSION + 1);
    let config = NetConfig {
        founding: invite.founding(),
        version: newer,
        ..NetConfig::new(Identity::from_seed([1; 32]), invite.net_secret())
    };
    let (_running, ended) = tokio::sync::oneshot::channel::<()>();
    std::thread::spawn(move || {
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let socket = Arc::new(Udp::bind(address).unwrap());
            let _member = Net::start(real::world(Arc::new(NoDisk)), socket, config).unwrap();
            let _ = ended.await;
        })
    });
    let (desktop, mut browser) = (Desktop::new(&workspace), Browser::open(&workspace));

    browser.go(&desktop.double_click());
    start_with(&mut browser, &invite.to_string());
    browser.until("$('#troubles')?.textContent.includes('install the newest')");
    workspace.refuses("status --dir pc", "install the newest");
    browser.eval("$('#stop').click()");
    desktop.until_it_has_exited();
}

#[test]
fn the_page_warns_before_it_removes_a_folder_that_the_run_needs() {
    let workspace = Workspace::new();
    workspace.init("--data text");
    drop(workspace.join("pc", "--key run --found"));
    fs::write(workspace.path("pc/node.key"), "damaged").unwrap();
    let (desktop, mut browser) = (Desktop::new(&workspace), Browser::open(&workspace));

    browser.go(&desktop.double_click());
    browser.until("$('#troubles')?.textContent.includes('node.key')");
    browser.eval("$('#remove').click()");
    browser.until("$('#leaving-note').textContent.includes('only copy')");
    let unconfirmed =
        "import('/ask.js').then(api => api.ask('remove', {even_if_needed: false})).catch(String)";
    assert!(browser.eval(unconfirmed).as_str().unwrap().contains("may still need"));
    assert!(workspace.path("pc/store").exists());

    browser.eval("$('#anyway').click()");
    until("the folder is gone", || !workspace.path("pc").exists());
    assert!(workspace.path("run/organiser.key").exists());
}

#[test]
fn a_node_in_the_background_comes_back_from_a_crash_but_not_from_leaving() {
    let workspace = Workspace::new();
    workspace.init("--data text");
    drop(workspace.join("pc", "--key run --found --host-only"));
    let desktop = Desktop::new(&workspace);
    let processes = |command| desktop.processes(command);
    let runs = || workspace.output("status --dir pc").status.success();
    desktop.double_click();
    let first = processes("background");
    desktop.signal("KILL");
    until("it runs again", || processes("background") != first && runs());

    workspace.output("leave --dir pc");
    until("both have ended", || processes("watch").is_empty() && processes("background").is_empty());
}

#[test]
fn a_background_nodes_log_is_bounded_and_may_be_deleted() {
    let workspace = Workspace::new();
    workspace.init("--data text");
    drop(workspace.join("pc", "--key run --found --host-only"));
    let (desktop, log) = (Desktop::new(&workspace), workspace.path("pc/node.log"));
    desktop.double_click();
    File::options().write(true).open(&log).unwrap().set_len(10_000_001).unwrap();
    until("the log is short again", || log.metadata().unwrap().len() < 100_000);

    fs::remove_file(&log).unwrap();
    let first = desktop.processes("background");
    desktop.signal("KILL");
    until("it runs again", || {
        desktop.processes("background") != first && workspace.output("status --dir pc").status.success()
    });
}

#[test]
fn starting_the_program_during_a_handover_starts_the_node_again_after_it() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(2);
    let (desktop, mut browser) = (Desktop::new(&workspace), Browser::open(&workspace));
    browser.go(&desktop.double_click());
    browser.until("$('#welcome')?.hidden === false");
    browser.eval("$('[name=cpu_cores]').value = 0.1; $('[name=upload_mbps]').value = 20");
    start_with(&mut browser, &nodes[0].invite());
    browser.until("$('#summary')?.textContent.startsWith('Training')");

    // It is answered before the handover has begun.
    browser.eval("import('/ask.js').then(api => api.ask('leave', {}))");
    desktop.double_click();
    let status = workspace.json("status --dir pc");
    assert!(status["is_leaving"] == false && status["limits"]["upload_mbps"] == 20.0, "{status}");
}

#[test]
fn the_first_page_warns_before_it_removes_saves_whose_settings_are_gone() {
    let workspace = Workspace::new();
    workspace.init("--data text");
    drop(workspace.join("pc", "--key run --found"));
    fs::remove_file(workspace.path("pc/settings.json")).unwrap();
    let _ = fs::remove_file(workspace.path("pc/pending-invite.json"));
    let (desktop, mut browser) = (Desktop::new(&workspace), Browser::open(&workspace));
    browser.go(&desktop.double_click());
    browser.until("$('#welcome')?.hidden === false");
    browser.eval("$('#remove').click()");
    browser.until("$('#farewell') != null || $('#anyway') != null");
    assert!(workspace.path("pc/store").exists());
    assert_eq!(workspace.json("leave --dir pc")["handed_over"], false);
}

#[test]
fn the_first_page_takes_a_decimal_comma_and_refuses_a_unit() {
    let workspace = Workspace::new();
    let invite = workspace.init("");
    let (desktop, mut browser) = (Desktop::new(&workspace), Browser::open(&workspace));
    browser.go(&desktop.double_click());
    browser.until("$('#welcome')?.hidden === false");
    browser.type_into("[name=cpu_cores]", "0,5");
    browser.type_into("[name=disk_mb]", "20 GB");
    start_with(&mut browser, &invite);
    browser.until("$('#refusal')?.hidden !== true");
    assert!(browser.text().contains("“Disk” must be a number"));
    browser.type_into("[name=disk_mb]", "20000");
    start_with(&mut browser, &invite);
    browser.until("$('#summary') != null");
    let limits = workspace.json("limits --dir pc");
    assert!(limits["cpu_cores"] == 0.5 && limits["disk_mb"] == 20_000.0, "{limits}");
}

#[test]
fn a_node_in_the_background_that_was_refused_ends_on_sigterm() {
    let workspace = Workspace::new();
    workspace.init("--invite-only");
    let founder = workspace.join("founder", "--key run --found");
    let (desktop, mut browser) = (Desktop::new(founder.workspace), Browser::open(&workspace));
    browser.go(&desktop.double_click());
    start_with(&mut browser, fs::read_to_string(workspace.path("run/invite.txt")).unwrap().trim());
    browser.until("$('#troubles')?.textContent.includes('personal invites')");
    desktop.signal("TERM");
    desktop.until_it_has_exited();
}

/// Starts `leave` on a node in the background whose peers have all been killed, so that its handover takes a while.
fn begin_a_long_handover(workspace: &Workspace) -> (Desktop<'_>, Child) {
    let nodes = workspace.swarm(3);
    let holds_saves = |status: &Value| status["node"]["custody"]["copies_held"].as_u64() > Some(0);
    workspace.join("pc", &format!("{} --port 0", nodes[0].invite())).until("it holds saves", holds_saves);
    drop(nodes);
    let desktop = Desktop::new(workspace);
    desktop.double_click();
    until("it has started", || workspace.json("status --dir pc")["node"].is_object());
    let leave = workspace.command("leave --dir pc").spawn().unwrap();
    until("it is leaving", || workspace.json("status --dir pc")["is_leaving"] == true);
    (desktop, leave)
}

#[test]
fn leave_ends_though_the_program_is_started_again_meanwhile() {
    let workspace = Workspace::new();
    let (desktop, mut leave) = begin_a_long_handover(&workspace);
    desktop.double_click();
    until("`leave` has ended", || leave.try_wait().unwrap().is_some());
    assert!(leave.wait().unwrap().success());
}

#[test]
fn a_node_that_is_killed_while_it_leaves_stays_away_and_leave_fails() {
    let workspace = Workspace::new();
    let (desktop, mut leave) = begin_a_long_handover(&workspace);
    desktop.signal("KILL");
    assert_eq!(leave.wait().unwrap().code(), Some(1));
    until("nothing would start it again", || desktop.processes("watch").is_empty());
    assert!(desktop.processes("background").is_empty());
}

#[test]
fn a_removal_takes_the_entry_for_starting_at_login_however_the_folder_is_spelt() {
    let workspace = Workspace::new();
    let invite = workspace.init("");
    let (desktop, mut browser) = (Desktop::new(&workspace), Browser::open(&workspace));
    browser.go(&desktop.double_click());
    browser.until("$('#welcome')?.hidden === false");
    browser.eval("$('[name=at_login]').click()");
    start_with(&mut browser, &invite);
    browser.until("$('#at-login')?.checked");
    workspace.run("leave --dir pc");

    desktop.run(workspace.command("open --no-browser --dir pc/"));
    browser.go(workspace.json("status --dir pc")["page"].as_str().unwrap());
    browser.until("$('#mine').textContent != ''");
    browser.eval("$('#leave').click(); $('#remove').click()");
    browser.until("$('#farewell') != null");
    assert_eq!(desktop.commands_at_login(), [""; 0]);
}
