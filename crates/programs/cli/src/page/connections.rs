//! The page's connections. Any user of the computer can open them, and each takes one of the node's file descriptors.

use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use axum::Router;
use axum::extract::ConnectInfo;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::task::JoinHandle;

use super::guard;
use crate::control::Control;
use crate::limits::TICK;

/// A browser opens six. It is a quarter of the 256 files that macOS lets a process open.
const CONNECTIONS_MAX: usize = 64;

struct Connection {
    task: JoinHandle<hyper::Result<()>>,
    has_shown_token: Arc<AtomicBool>,
}

/// A new connection always gets in. It takes the place of the oldest that has never shown the token.
pub async fn serve(listener: &TcpListener, control: Control, router: Router) -> Result<()> {
    let listener = tokio::net::TcpListener::from_std(listener.try_clone()?)?;
    let mut open = Vec::<Connection>::new();
    loop {
        let Ok((stream, from)) = listener.accept().await else {
            tokio::time::sleep(TICK).await;
            continue;
        };
        open.retain(|connection| !connection.task.is_finished());
        if open.len() >= CONNECTIONS_MAX {
            let stranger = open.iter().position(|other| !other.has_shown_token.load(Ordering::Relaxed));
            open.remove(stranger.unwrap_or(0)).task.abort();
        }
        let (router, control) = (TowerToHyperService::new(router.clone()), control.clone());
        let has_shown_token = Arc::<AtomicBool>::default();
        let shown = has_shown_token.clone();
        let service = service_fn(move |mut request: hyper::Request<_>| {
            shown.fetch_or(guard::has_token(request.headers(), &control), Ordering::Relaxed);
            request.extensions_mut().insert(ConnectInfo(from));
            router.call(request)
        });
        let task = tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
        open.push(Connection { task, has_shown_token });
        // Its request is read before a flood of others can push it out.
        tokio::task::yield_now().await;
    }
}
