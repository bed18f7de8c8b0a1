//! How commands reach the node that runs in a folder: through its web page's API.

use std::net::TcpListener;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use hivemesh_run::Invite;
use hivemesh_world::format::Format;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use ureq::http::Response;

use crate::files;
use crate::home::Home;
use crate::page::{Invites, TOKEN_HEADER};

/// Recovering a council is the slowest request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(180);

/// The contents of `control.json`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Control {
    pub port: u16,
    pub token: String,
}

impl files::Json for Control {
    const FORMAT: Format<Self> = Format::new("control", 1);
}

impl Control {
    /// Makes a new token, and tells commands of it.
    pub fn publish(listener: &TcpListener, home: &Home) -> Result<Self> {
        let token = hex::encode(rand::random::<[u8; 16]>());
        let control = Self { port: listener.local_addr()?.port(), token };
        let file = files::encode_json(&control)?;
        if let Err(error) = files::replace(&home.control(), &file) {
            // A full disk has room for it where the last one lies. Failing that, the node is still of use to its swarm.
            if files::overwrite_json(&home.control(), &file).is_err() {
                tracing::warn!("{error:#}, and start the node again, or no command can reach it");
            }
        }
        Ok(control)
    }

    /// Whether the process that wrote this is there. Any other refuses its token.
    pub fn answers(&self) -> bool {
        let reply =
            agent().get(format!("{}/api/status", self.url())).header(TOKEN_HEADER, &self.token).call();
        reply.is_ok_and(|reply| matches!(reply.status().as_u16(), 200 | 409))
    }

    pub fn find(home: &Home) -> Result<Self> {
        let control = if home.is_locked() { files::read_json(&home.control())? } else { None };
        control.with_context(|| {
            format!(
                "no node is running in {}; start one with `hivemesh join`, or give its folder with --dir",
                home.dir.display()
            )
        })
    }

    /// False once its process has ended, even if another has begun in the folder.
    pub fn runs_in(&self, home: &Home) -> bool {
        Self::find(home).is_ok_and(|found| found.token == self.token)
    }

    pub fn url(&self) -> String {
        format!("http://127.0.0.1:{}", self.port)
    }

    pub fn get<T: DeserializeOwned>(&self, what: &str) -> Result<T> {
        read(agent().get(format!("{}/api/{what}", self.url())).header(TOKEN_HEADER, &self.token).call())
    }

    pub fn post<T: DeserializeOwned>(&self, what: &str, body: &impl Serialize) -> Result<T> {
        read(
            agent()
                .post(format!("{}/api/{what}", self.url()))
                .header(TOKEN_HEADER, &self.token)
                .send_json(body),
        )
    }

    /// For use on this machine.
    pub fn local_invite(&self) -> Result<Invite> {
        Ok(self.get::<Invites>("invite")?.local.parse()?)
    }
}

fn agent() -> ureq::Agent {
    let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
    config.timeout_global(Some(REQUEST_TIMEOUT)).build().into()
}

fn read<T: DeserializeOwned>(reply: Result<Response<ureq::Body>, ureq::Error>) -> Result<T> {
    let mut reply = reply.map_err(|error| anyhow!("the local node does not answer ({error}); try again"))?;
    let body = reply.body_mut().read_to_string()?;
    ensure!(reply.status().is_success(), "{body}");
    serde_json::from_str(&body).context("the local node runs another version of Hivemesh; restart it")
}

#[test]
fn golden() {
    files::check_golden::<Control>();
}
