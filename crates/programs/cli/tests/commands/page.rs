use super::browser::Browser;
use super::*;

const HOSTILE_NAME: &str = "<svg/onload=window.owned=1>";

#[test]
fn the_page_shows_the_run_and_drives_the_node_and_other_sites_cannot() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(2);
    let _hostile =
        workspace.join("hostile", &format!("{} --port 0 --name {HOSTILE_NAME}", nodes[0].invite()));
    let page = nodes[1].json("status")["page"].as_str().unwrap().to_owned();
    let mut browser = Browser::open(&workspace);

    browser.go(&page);
    browser.until("$('#summary').textContent.startsWith('Training') && $('#online').textContent == '4'");
    browser.until("$('#running-note').textContent == 'of 8; 8 safely saved' && $('#loss').textContent < 8");
    browser.until(
        "$('#curve path.own').getTotalLength() > 0 && $('#left-note').textContent == 'no end is planned'",
    );
    browser.eval("$('#charts [value=training]').click()");
    browser.until("$('#curve path.own').getTotalLength() > 0 && $('#curve path.elder').getTotalLength() > 0");
    browser.until(&format!(
        "$('#board').textContent.includes('{HOSTILE_NAME}') && !$('#board svg') && !window.owned"
    ));
    let pictures = ["load", "health"]
        .map(|view| browser.eval(&format!("$('[data-view={view}]').click(); $('#grid').toDataURL()")));
    assert_ne!(pictures[0], pictures[1]);
    assert_eq!(
        browser.eval("performance.getEntriesByType('resource').every(r => r.name.startsWith(origin))"),
        true
    );

    browser.eval("$('#invite').click()");
    browser.until("$('#line').value.startsWith('hivemesh join hivemesh1')");
    browser.eval("$('#invitation').close(); $('[name=disk_mb]').value = 500; $('#limits button').click()");
    nodes[1].until("the limit is set", |status| status["limits"]["disk_mb"] == 500.0);
    browser.eval("$('#pause').click()");
    nodes[1].until("it is paused", |status| status["state"] == "paused");
    browser.until("$('#pause').textContent == 'Resume'");
    assert_eq!(browser.exceptions, [] as [Value; 0]);

    // Another origin that has even stolen the token, and then a name that leads to this machine.
    let token = browser.eval("$('meta[name=token]').content");
    let elsewhere = page.replace("127.0.0.1", "evil.test");
    browser.go(&elsewhere);
    assert_eq!(browser.eval("document.body.innerText.startsWith('only this node')"), true);
    for (site, options) in
        [(&page, "mode: 'no-cors'".into()), (&page, format!("headers: {{'x-hivemesh-token': {token}}}"))]
    {
        browser.eval(&format!("fetch('{site}/api/resume', {{method: 'POST', {options}}}).catch(() => 0)"));
    }
    let rebound =
        format!("fetch('/api/resume', {{method: 'POST', headers: {{'x-hivemesh-token': {token}}}}})");
    assert_eq!(browser.eval(&format!("{rebound}.then(reply => reply.status)")), 403);
    assert_eq!(nodes[1].json("status")["paused"], true);
}

#[test]
fn the_api_needs_the_token_and_the_right_origin_and_metrics_need_neither() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(1);
    nodes[1].until("it trains", |status| status["state"] == "training");
    let page = nodes[1].json("status")["page"].as_str().unwrap().to_owned();
    let control: Value =
        serde_json::from_slice(&fs::read(workspace.path("v0/control.json")).unwrap()).unwrap();
    let agent: ureq::Agent =
        ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().into();
    let ask = |token: &str, origin: &str| {
        let request = agent.get(format!("{page}/api/invite")).header("x-hivemesh-token", token);
        request.header("origin", origin).call().unwrap().status().as_u16()
    };
    let token = control["token"].as_str().unwrap();
    assert_eq!([ask(token, &page), ask("guess", &page), ask(token, "http://127.0.0.1:1")], [200, 403, 403]);

    for name in
        ["hivemesh_tokens_total ", "hivemesh_bytes_sent_total{kind=\"calls\"} ", "hivemesh_step_seconds_sum "]
    {
        until(&format!("{name} is counted"), || {
            let metrics =
                agent.get(format!("{page}/metrics")).call().unwrap().body_mut().read_to_string().unwrap();
            let mut samples =
                metrics.lines().filter(|line| !line.starts_with("# TYPE ") && !line.starts_with("# HELP "));
            assert!(
                samples.clone().all(|line| line.split_once(' ').unwrap().1.parse::<f64>().is_ok()),
                "{metrics}"
            );
            samples.any(|line| line.starts_with(name))
        });
    }
}

#[cfg(target_os = "linux")]
#[test]
fn other_users_get_neither_a_members_key_nor_the_pages_token() {
    use std::os::unix::process::CommandExt;
    let workspace = Workspace::new();
    workspace.init("--invite-only");
    let _founder = workspace.join("founder", "--key run --found");
    let invite = workspace.run("invite --key run");
    let ada = workspace.join("ada", &format!("{invite} --port 0"));
    let arguments = fs::read_to_string(format!("/proc/{}/cmdline", ada.process.id())).unwrap();
    assert!(arguments.contains("join") && !arguments.contains(invite.trim()), "{arguments}");

    let fetch = |url: &str, user: Option<u32>| {
        let (address, path) = url.trim_start_matches("http://").split_once('/').unwrap();
        let request = format!("GET /{path} HTTP/1.0\\r\\nHost: {address}\\r\\n\\r\\n");
        let script =
            format!("exec 3<>/dev/tcp/{}; printf '{request}' >&3; cat <&3", address.replace(':', "/"));
        let mut shell = Command::new("bash");
        user.into_iter().for_each(|user| _ = shell.uid(user));
        let output = shell.args(["-c", &script]).current_dir("/").output().ok()?;
        Some(String::from_utf8(output.stdout).unwrap())
    };
    let page = format!("{}/", ada.json("status")["page"].as_str().unwrap());
    let link = workspace.run("open --no-browser --dir ada").split_whitespace().last().unwrap().to_owned();
    assert!(fetch(&page, None).unwrap().contains("name=\"token\""));
    // Only root can be another user.
    if let Some(refusal) = fetch(&page, Some(65534)) {
        assert!(refusal.contains(" 403 ") && !refusal.contains("name=\"token\""), "{refusal}");
        assert!(fetch(&format!("{page}?guess"), Some(65534)).unwrap().contains(" 403 "));
        assert!(fetch(&link, Some(65534)).unwrap().contains("name=\"token\""));
    }
}
