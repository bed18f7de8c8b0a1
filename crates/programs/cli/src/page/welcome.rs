//! The page of a background process that has no node: it asks for the invite, or says why the node stopped.

use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use axum::extract::State;
use axum::routing::{any, get, post};
use axum::{Json, Router};
use hivemesh_run::Invite;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::mpsc;

use super::ApiError;
use crate::autostart;
use crate::control::Control;
use crate::home::{FolderLock, Home};
use crate::volunteer::{self, Departure, LimitChanges, Removal};

/// A node that is in a run tries again unasked, since at login the network may not be up yet.
const RETRY_AFTER: Duration = Duration::from_secs(60);

pub enum Choice {
    /// With the invite that was typed, if any.
    Start(Option<String>),
    Quit,
}

struct Welcome {
    home: Home,
    lock: FolderLock,
    failure: Option<String>,
    choices: mpsc::Sender<Choice>,
}

type Shared = State<Arc<Welcome>>;

#[derive(Deserialize)]
struct Form {
    invite: String,
    name: String,
    limits: LimitChanges,
    at_login: bool,
}

/// Serves the page until the volunteer has chosen. `failure` is why the last node stopped.
pub async fn ask(
    listener: &TcpListener,
    home: &Home,
    lock: &FolderLock,
    failure: Option<String>,
) -> Result<Choice> {
    let (choices, mut chosen) = mpsc::channel(1);
    let no_node = match &failure {
        Some(failure) => format!("the node has stopped: {failure}"),
        None => "the node is waiting for an invite; run `hivemesh` to open its page".into(),
    };
    let router = Router::new()
        .route("/api/welcome", get(describe))
        .route("/api/start", post(start))
        .route("/api/leave", post(async |State(welcome): Shared| welcome.choose(Choice::Quit)))
        .route("/api/stop", post(stop))
        .route("/api/remove", post(remove))
        .route("/api/{*rest}", any(async move || ApiError(anyhow!(no_node))))
        .with_state(Arc::new(Welcome { home: home.clone(), lock: lock.clone(), failure, choices }));
    let (control, is_in_run) = (Control::publish(listener, home)?, home.settings()?.invite().is_some());
    tokio::select! {
        biased;
        outcome = super::serve_with(listener, control, include_str!("assets/welcome.html"), router) => {
            outcome.map(|()| Choice::Quit)
        }
        signal = volunteer::stop_signal() => signal.map(|_| Choice::Quit),
        Some(choice) = chosen.recv() => Ok(choice),
        () = tokio::time::sleep(RETRY_AFTER), if is_in_run => Ok(Choice::Start(None)),
    }
}

impl Welcome {
    fn choose(&self, choice: Choice) -> Json<()> {
        let _unless_one_is_made = self.choices.try_send(choice);
        Json(())
    }
}

async fn describe(State(welcome): Shared) -> Result<Json<Value>, ApiError> {
    let settings = welcome.home.settings()?;
    Ok(Json(json!({
        "version": env!("CARGO_PKG_VERSION"),
        "failure": welcome.failure,
        "is_in_run": settings.invite().is_some(),
        "name": settings.name,
        "limits": settings.limits,
        "memory_limit_bytes": settings.limits.memory_bytes(),
        "at_login": autostart::is_on(&welcome.home),
        "folder": welcome.home.dir.to_string_lossy(),
        "folder_needed": welcome.home.has_taken_part(&settings),
    })))
}

async fn start(State(welcome): Shared, Json(form): Json<Form>) -> Result<Json<()>, ApiError> {
    let mut settings = welcome.home.settings()?;
    let invite = Some(form.invite).filter(|typed| !typed.trim().is_empty() || settings.invite().is_none());
    invite.as_deref().map(str::parse::<Invite>).transpose().map_err(anyhow::Error::from)?;
    (settings.name, settings.limits) = (form.name, settings.limits.with(&form.limits)?);
    welcome.home.save(&settings)?;
    autostart::set(&welcome.home, form.at_login)?;
    Ok(welcome.choose(Choice::Start(invite)))
}

async fn stop(State(welcome): Shared) -> Result<Json<Departure>, ApiError> {
    let departure = Departure::unconfirmed(&welcome.home, &welcome.home.settings()?);
    let Json(()) = welcome.choose(Choice::Quit);
    Ok(Json(departure))
}

async fn remove(State(welcome): Shared, Json(removal): Json<Removal>) -> Result<Json<Value>, ApiError> {
    removal.check(&welcome.home, &welcome.home.settings()?)?;
    volunteer::remove_files(&welcome.home, &welcome.lock)?;
    let Json(()) = welcome.choose(Choice::Quit);
    Ok(Json(json!({ "is_removed": true })))
}
