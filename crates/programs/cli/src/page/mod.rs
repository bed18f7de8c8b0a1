//! The web page on localhost, the API that it and the commands share, and `/metrics`.

pub mod caller;
mod connections;
mod guard;
mod metrics;
pub mod welcome;

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use axum::extract::{ConnectInfo, Path, State};
use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::response::{Html, IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router, middleware};
use hivemesh_custody::{Outage, RecoverError};
use hivemesh_ids::PartId;
use hivemesh_trust::FoundingKey;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

pub use guard::TOKEN_HEADER;

use crate::autostart;
use crate::control::Control;
use crate::limits::DEFAULT_PORT;
use crate::status::Status;
use crate::volunteer::{self, Departure, LimitChanges, Removal, Unsaved, Volunteer};

/// A council that has a majority answers well within this.
const COUNCIL_CHECK_TIMEOUT: Duration = Duration::from_secs(10);

const NOT_OWN_USER: &str = "This page is for the user who runs the node. Start Hivemesh again, or run `hivemesh open`, to be let in.";
const NO_METRICS_KEY: &str = "Start the node with HIVEMESH_METRICS_KEY set, and send that as a bearer token.";

const SCRIPT: &str = "text/javascript";
/// Name, type and contents.
const ASSETS: [(&str, &str, &str); 11] = [
    ("/page.css", "text/css", include_str!("assets/page.css")),
    ("/page.js", SCRIPT, include_str!("assets/page.js")),
    ("/welcome.js", SCRIPT, include_str!("assets/welcome.js")),
    ("/ask.js", SCRIPT, include_str!("assets/ask.js")),
    ("/leave.js", SCRIPT, include_str!("assets/leave.js")),
    ("/limits.js", SCRIPT, include_str!("assets/limits.js")),
    ("/joining.js", SCRIPT, include_str!("assets/joining.js")),
    ("/curve.js", SCRIPT, include_str!("assets/curve.js")),
    ("/grid.js", SCRIPT, include_str!("assets/grid.js")),
    ("/words.js", SCRIPT, include_str!("assets/words.js")),
    ("/icon.svg", "image/svg+xml", include_str!("assets/icon.svg")),
];

type Shared = State<Arc<Volunteer>>;

#[derive(Serialize, Deserialize)]
pub struct Invites {
    pub invite: String,
    /// If it is set, neither of these admits anyone without a personal invite.
    pub invite_only: bool,
    /// Through this node's loopback address, since many routers don't support hairpinning.
    pub local: String,
}

/// What was typed into one of the page's fields.
#[derive(Deserialize)]
struct Typed {
    text: String,
}

/// A failure, in words for the person who asked.
struct ApiError(anyhow::Error);

impl From<anyhow::Error> for ApiError {
    fn from(error: anyhow::Error) -> Self {
        Self(error)
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let code =
            if self.0.is::<Unsaved>() { StatusCode::INSUFFICIENT_STORAGE } else { StatusCode::CONFLICT };
        (code, self.0.to_string()).into_response()
    }
}

pub fn listen(port: Option<u16>) -> Result<TcpListener> {
    let bind = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port));
    let listener = match (bind(port.unwrap_or(DEFAULT_PORT)), port) {
        (Ok(listener), _) => listener,
        (Err(_), None) => bind(0).context("can't listen on 127.0.0.1 for the page")?,
        (Err(error), Some(port)) => {
            return Err(anyhow!(
                "TCP port {port} is taken or forbidden ({error}); choose another with --page-port"
            ));
        }
    };
    listener.set_nonblocking(true)?;
    Ok(listener)
}

pub async fn serve(listener: &TcpListener, control: Control, volunteer: Arc<Volunteer>) -> Result<()> {
    let port = control.port;
    let metrics = async move |State(volunteer): Shared, ConnectInfo(from), headers: HeaderMap| {
        metrics(&volunteer, from, port, &headers)
    };
    let router = Router::new()
        .route("/metrics", get(metrics))
        .route("/api/status", get(async |State(volunteer): Shared| Json(volunteer.status())))
        .route("/api/swarm", get(async |State(volunteer): Shared| Json(volunteer.swarm())))
        .route("/api/writing", get(async |State(volunteer): Shared| Json(volunteer.writing())))
        .route("/api/invite", get(invite))
        .route("/api/generation/{council}", get(generation))
        .route("/api/pause", post(async |state| set_paused(state, true).await))
        .route("/api/resume", post(async |state| set_paused(state, false).await))
        .route("/api/leave", post(leave))
        .route("/api/stop", post(stop))
        .route("/api/begin-removal", post(begin_removal))
        .route("/api/await-removal", post(await_removal))
        .route("/api/cancel-removal", post(cancel_removal))
        .route("/api/name", post(rename))
        .route("/api/fresh-invite", post(try_invite))
        .route("/api/limits", post(change_limits))
        .route("/api/at-login", get(is_at_login))
        .route("/api/at-login/{on}", post(set_at_login))
        .route("/api/remove", post(remove))
        .route("/api/confirm-alone", post(confirm_alone))
        .route("/api/give-up-council", post(give_up_council))
        .route("/api/recover", post(recover));
    serve_with(listener, control, include_str!("assets/index.html"), router.with_state(volunteer)).await
}

/// The listener outlives this, so that a background process keeps its address from one page to the next.
async fn serve_with(listener: &TcpListener, control: Control, index: &str, api: Router) -> Result<()> {
    let index = index.replace("{token}", &control.token);
    let (port, link) = (control.port, caller::with_key(&control.url()));
    let index = async move |ConnectInfo(from): ConnectInfo<SocketAddr>, uri: Uri| match guard::is_secret(
        uri.query(),
        caller::key(),
    )
        || caller::is_own_user(from, port)
    {
        true => Ok(Html(index)),
        false => Err((StatusCode::FORBIDDEN, NOT_OWN_USER)),
    };
    let mut router = api.route("/", get(index)).route("/api/link", get(async move || Json(link)));
    for (path, kind, contents) in ASSETS {
        router = router.route(path, get(async move || ([(header::CONTENT_TYPE, kind)], contents)));
    }
    let router = router.layer(middleware::from_fn_with_state(control.clone(), guard::guard));
    connections::serve(listener, control, router).await
}

async fn set_paused(State(volunteer): Shared, paused: bool) -> Result<Json<Status>, ApiError> {
    volunteer.set_paused(paused).await?;
    Ok(Json(volunteer.status()))
}

async fn leave(State(volunteer): Shared) -> Json<Status> {
    volunteer.leave_with_verdict().await;
    Json(volunteer.status())
}

async fn stop(State(volunteer): Shared) -> Json<Option<Departure>> {
    volunteer.leave_with_verdict().await;
    Json(volunteer.departure().await)
}

async fn begin_removal(state: Shared) -> Result<Json<Option<Departure>>, ApiError> {
    state.begin_removal();
    await_removal(state).await
}

async fn await_removal(State(volunteer): Shared) -> Result<Json<Option<Departure>>, ApiError> {
    Ok(Json(volunteer.end_of_removal().await?))
}

async fn cancel_removal(State(volunteer): Shared) -> Json<Status> {
    volunteer.cancel_removal();
    Json(volunteer.status())
}

async fn remove(state: Shared, Json(removal): Json<Removal>) -> Result<Json<Option<Departure>>, ApiError> {
    state.remove_unconfirmed(removal)?;
    await_removal(state).await
}

fn metrics(volunteer: &Volunteer, from: SocketAddr, port: u16, headers: &HeaderMap) -> Response {
    let key = std::env::var("HIVEMESH_METRICS_KEY").unwrap_or_default();
    if !guard::may_read_metrics(from, port, headers, &key) {
        return (StatusCode::FORBIDDEN, NO_METRICS_KEY).into_response();
    }
    metrics::render(volunteer).context("can't encode the metrics").map_err(ApiError).into_response()
}

async fn change_limits(
    State(volunteer): Shared,
    Json(changes): Json<LimitChanges>,
) -> Result<Json<Status>, ApiError> {
    volunteer.change_limits(&changes).await?;
    Ok(Json(volunteer.status()))
}

async fn rename(
    State(volunteer): Shared,
    Json(Typed { text }): Json<Typed>,
) -> Result<Json<Status>, ApiError> {
    volunteer.set_name(&text).await?;
    Ok(Json(volunteer.status()))
}

async fn try_invite(
    State(volunteer): Shared,
    Json(Typed { text }): Json<Typed>,
) -> Result<Json<()>, ApiError> {
    Ok(Json(volunteer.try_invite(&text).await?))
}

async fn is_at_login(State(volunteer): Shared) -> Json<bool> {
    Json(spawn_blocking(move || autostart::is_on(&volunteer.home)).await.unwrap_or(false))
}

async fn set_at_login(State(volunteer): Shared, Path(on): Path<bool>) -> Result<Json<()>, ApiError> {
    Ok(Json(spawn_blocking(move || autostart::set(&volunteer.home, on)).await.map_err(anyhow::Error::from)??))
}

async fn invite(State(volunteer): Shared) -> Result<Json<Invites>, ApiError> {
    let invite = volunteer.node()?.fresh_invite();
    let loopback = volunteer.status().port.map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
    let local = invite.with_addresses(loopback.into_iter().chain(invite.addresses().iter().copied()));
    let invite_only = volunteer.node()?.run().invite_only;
    Ok(Json(Invites { invite: invite.to_string(), invite_only, local: local.to_string() }))
}

/// The generation of a council that is to be recovered. It refuses if the council still answers.
async fn generation(State(volunteer): Shared, Path(council): Path<u16>) -> Result<Json<u32>, ApiError> {
    let node = volunteer.node()?;
    let councils = node.run().councils();
    if council >= councils {
        return Err(anyhow!("this run's councils are numbered from 0 to {}", councils - 1).into());
    }
    // Parts are dealt to councils in turn, so this is its first.
    let (archive, part) = (node.archive(), PartId(council.into()));
    let check = async move { timeout(COUNCIL_CHECK_TIMEOUT, archive.saved(part)).await };
    let custody = node.custody().clone();
    let is_split = volunteer::within(node.net().world(), async move { custody.finds_split(council).await })
        .await
        == Some(true);
    if !is_split && let Some(Ok(Ok(_))) = volunteer::within(node.net().world(), check).await {
        return Err(anyhow!("council {council} is working, and needs no order").into());
    }
    Ok(Json(node.custody().generation(council)))
}

/// Says whether the node was waiting for it.
async fn confirm_alone(State(volunteer): Shared) -> Result<Json<bool>, ApiError> {
    let node = volunteer.node()?;
    let was_waiting = node.custody().awaits_confirmation();
    node.custody().confirm_alone();
    Ok(Json(was_waiting))
}

/// Says what the council lacks, if the order has lapsed.
async fn recover(
    State(volunteer): Shared,
    Json(founding_key): Json<FoundingKey>,
) -> Result<Json<Option<Outage>>, ApiError> {
    let node = volunteer.node()?;
    let custody = node.custody().clone();
    let recovered = volunteer::within(node.net().world(), async move { custody.recover(founding_key).await });
    match recovered.await.context("the node stopped meanwhile")? {
        Err(RecoverError::Waiting(outage)) => Ok(Json(Some(outage))),
        other => Ok(Json(other.map(|()| None).map_err(anyhow::Error::from)?)),
    }
}

async fn give_up_council(
    State(volunteer): Shared,
    Json(founding_key): Json<FoundingKey>,
) -> Result<Json<()>, ApiError> {
    let node = volunteer.node()?;
    let custody = node.custody().clone();
    let founded =
        volunteer::within(node.net().world(), async move { custody.give_up_council(founding_key).await });
    Ok(Json(founded.await.context("the node stopped meanwhile")?.map_err(anyhow::Error::from)?))
}
