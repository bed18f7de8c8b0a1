//! Keeps other websites out. Any page that the volunteer visits can send requests to localhost.

use std::net::SocketAddr;

use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

use crate::control::Control;

/// A browser sends a header like this to another origin only if that origin agrees, and we never do.
pub const TOKEN_HEADER: &str = "x-hivemesh-token";

/// No script but ours, whatever a stranger's name holds, and no frame in which to trick a click.
const POLICY: &str = "default-src 'self'; frame-ancestors 'none'; base-uri 'none'; form-action 'none'";

fn admits(request: &Request, control: &Control) -> bool {
    let text = |name: &str| request.headers().get(name).map(|value| value.to_str().unwrap_or_default());
    let host = text("host").unwrap_or_default();
    // A site that points its own name at 127.0.0.1 still sends that name. The port may be a tunnel's.
    let ours = matches!(host.split(':').next(), Some("127.0.0.1" | "localhost"));
    let same_origin = text("origin").is_none_or(|origin| origin.strip_prefix("http://") == Some(host));
    ours && same_origin
        && (has_token(request.headers(), control) || !request.uri().path().starts_with("/api"))
}

pub fn has_token(headers: &HeaderMap, control: &Control) -> bool {
    is_secret(headers.get(TOKEN_HEADER).and_then(|token| token.to_str().ok()), &control.token)
}

/// Prometheus usually runs as another user, and can't follow the page's key, which changes at each start. So it has its own.
pub fn may_read_metrics(from: SocketAddr, port: u16, headers: &HeaderMap, key: &str) -> bool {
    let shown =
        headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok()?.strip_prefix("Bearer "));
    is_secret(shown, key) || super::caller::is_own_user(from, port)
}

/// Hashes compare in constant time.
pub fn is_secret(shown: Option<&str>, secret: &str) -> bool {
    shown.is_some_and(|shown| {
        !shown.is_empty() && blake3::hash(shown.as_bytes()) == blake3::hash(secret.as_bytes())
    })
}

pub async fn guard(State(control): State<Control>, request: Request, next: Next) -> Response {
    if !admits(&request, &control) {
        return (StatusCode::FORBIDDEN, "only this node's own page and commands may ask that")
            .into_response();
    }

    let mut response = next.run(request).await;
    response.headers_mut().extend([
        (header::CONTENT_SECURITY_POLICY, HeaderValue::from_static(POLICY)),
        (header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff")),
        (header::CACHE_CONTROL, HeaderValue::from_static("no-store")),
    ]);
    response
}

#[test]
fn a_caller_who_is_not_known_to_be_the_nodes_user_reads_the_metrics_only_with_their_key() {
    let admits = |shown, key| {
        let headers = HeaderMap::from_iter([(header::AUTHORIZATION, HeaderValue::from_static(shown))]);
        may_read_metrics(([127, 0, 0, 1], 0).into(), 0, &headers, key)
    };
    assert_eq!(
        [admits("Bearer a", "a"), admits("Bearer b", "a"), admits("Bearer ", "")],
        [true, false, false]
    );
}
