//! Just enough of the DevTools protocol to drive a headless Chromium.

use std::net::TcpStream;
use std::process::Stdio;

use serde_json::json;
use tungstenite::stream::MaybeTlsStream;
use tungstenite::{Message, WebSocket};

use super::*;

pub struct Browser {
    process: Child,
    socket: WebSocket<MaybeTlsStream<TcpStream>>,
    session: Value,
    /// What the page's scripts threw.
    pub exceptions: Vec<Value>,
}

impl Browser {
    pub fn open(workspace: &Workspace) -> Self {
        let profile = workspace.path("profile");
        let process = Command::new(std::env::var_os("CHROMIUM").unwrap_or("chromium".into()))
            .args([
                "--headless",
                "--no-sandbox",
                "--disable-gpu",
                "--disable-dev-shm-usage",
                "--no-proxy-server",
            ])
            .args(["--remote-debugging-port=0", "--disable-background-networking"])
            // One name leads to this machine, as an attacker's can, and no other leads anywhere.
            .arg("--host-resolver-rules=MAP evil.test 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
            .arg(format!("--user-data-dir={}", profile.display()))
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .expect("this test needs `chromium` on the PATH, or a browser's path in CHROMIUM");
        let address = || fs::read_to_string(profile.join("DevToolsActivePort")).unwrap_or_default();
        until("the browser listens", || address().contains("/devtools/"));
        let (socket, _) =
            tungstenite::connect(format!("ws://127.0.0.1:{}", address().replace('\n', ""))).unwrap();

        let mut browser = Self { process, socket, session: Value::Null, exceptions: Vec::new() };
        let tab = browser.call("Target.createTarget", json!({ "url": "about:blank" }));
        let attached =
            browser.call("Target.attachToTarget", json!({ "targetId": tab["targetId"], "flatten": true }));
        browser.session = attached["sessionId"].clone();
        browser.call("Runtime.enable", json!({}));
        browser
    }

    fn call(&mut self, method: &str, params: Value) -> Value {
        let mut request = json!({ "id": 1, "method": method, "params": params });
        if self.session.is_string() {
            request["sessionId"] = self.session.clone();
        }
        self.socket.send(Message::text(request.to_string())).unwrap();
        loop {
            let message: Value = serde_json::from_slice(&self.socket.read().unwrap().into_data()).unwrap();
            if message["id"] == 1 {
                return message["result"].clone();
            } else if message["method"] == "Runtime.exceptionThrown" {
                self.exceptions.push(message);
            }
        }
    }

    pub fn go(&mut self, url: &str) {
        self.call("Page.navigate", json!({ "url": url }));
        self.until(&format!("location.href.startsWith('{url}') && document.readyState == 'complete'"));
    }

    /// Opens the page of a node that is in the swarm.
    pub fn showing(node: &Node) -> Self {
        let mut browser = Self::open(node.workspace);
        browser.go(node.json("status")["page"].as_str().unwrap());
        browser.until("$('#mine').textContent != ''");
        browser
    }

    /// All that can be seen on the page.
    pub fn text(&mut self) -> String {
        self.eval("document.body.innerText").as_str().unwrap().into()
    }

    pub fn set_width(&mut self, width: u32) {
        let screen = json!({ "width": width, "height": 800, "deviceScaleFactor": 1, "mobile": true });
        self.call("Emulation.setDeviceMetricsOverride", screen);
    }

    /// Touches the screen at a point of the viewport.
    pub fn tap(&mut self, point: Value) {
        self.call("Input.dispatchTouchEvent", json!({ "type": "touchStart", "touchPoints": [point] }));
        self.call("Input.dispatchTouchEvent", json!({ "type": "touchEnd", "touchPoints": [] }));
    }

    /// Replaces a field's text, key by key.
    pub fn type_into(&mut self, field: &str, text: &str) {
        self.eval(&format!("$('{field}').value = ''; $('{field}').focus()"));
        for key in text.chars() {
            self.call("Input.dispatchKeyEvent", json!({ "type": "char", "text": key }));
        }
    }

    /// `$` is `document.querySelector`.
    pub fn eval(&mut self, script: &str) -> Value {
        let request = json!({
            "expression": script, "awaitPromise": true, "returnByValue": true, "includeCommandLineAPI": true
        });
        self.call("Runtime.evaluate", request)["result"]["value"].clone()
    }

    #[track_caller]
    pub fn until(&mut self, script: &str) {
        until(script, || self.eval(script) == true);
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        // Asked and not killed, because `chromium` may be a script that starts the real one.
        if self.socket.send(Message::text(r#"{"id": 2, "method": "Browser.close"}"#)).is_err() {
            let _ = self.process.kill();
        }
        let _ = self.process.wait();
    }
}
