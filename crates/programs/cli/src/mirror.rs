//! Fetches corpus files from the run file's URLs.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use hivemesh_corpus::Mirror;
use hivemesh_corpus::limits::PIECE_BYTES_MAX;
use hivemesh_net::is_public;
use rand::seq::SliceRandom;
use ureq::config::Config;
use ureq::http::Uri;
use ureq::unversioned::resolver::{DefaultResolver, ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, DefaultConnector, NextTimeout, Transport,
};
use ureq::{Agent, Error, Proxy};

/// The time allowed for one file from a mirror.
const MIRROR_TIMEOUT: Duration = Duration::from_secs(30);
const REDIRECTS_MAX: u32 = 5;
/// What a connection costs beyond what is read from it: a guess, for its TLS handshake and what is left unread.
const CONNECTION_BYTES: u64 = 16 << 10;

static FETCHED_BYTES: AtomicU64 = AtomicU64::new(0);
static FETCHES: AtomicU64 = AtomicU64::new(0);

pub fn is_fetching() -> bool {
    FETCHES.load(Ordering::Relaxed) > 0
}

/// The bytes fetched since the last call. The node's own meter doesn't see them, but they count against the monthly
/// limit.
pub fn take_fetched_bytes() -> u64 {
    FETCHED_BYTES.swap(0, Ordering::Relaxed)
}

struct Web {
    urls: Vec<String>,
    agent: Agent,
}

/// A mirror may redirect anywhere, as to a router's page. So only the hosts that the organiser named may be on this
/// machine or its LAN. The check is of the very addresses that are then connected to.
#[derive(Debug)]
struct PublicOrNamed(Vec<Uri>);

impl Resolver for PublicOrNamed {
    fn resolve(
        &self,
        uri: &Uri,
        config: &Config,
        timeout: NextTimeout,
    ) -> Result<ResolvedSocketAddrs, Error> {
        let found = DefaultResolver::default().resolve(uri, config, timeout)?;
        let is_same = |named: &Uri| (named.scheme(), named.authority()) == (uri.scheme(), uri.authority());
        let is_named = self.0.iter().chain(config.proxy().map(Proxy::uri)).any(is_same);
        let is_allowed = is_named || found.iter().all(|address| is_public(address.ip()));
        if is_allowed { Ok(found) } else { Err(Error::HostNotFound) }
    }
}

pub fn on_the_web(urls: &[String]) -> Arc<dyn Mirror> {
    let config =
        Agent::config_builder().timeout_global(Some(MIRROR_TIMEOUT)).max_redirects(REDIRECTS_MAX).build();
    let resolver = PublicOrNamed(urls.iter().filter_map(|url| url.parse().ok()).collect());
    let connector = DefaultConnector::default().chain(Metering);
    Arc::new(Web { agent: Agent::with_parts(config, connector, resolver), urls: urls.to_vec() })
}

/// Counts all that a server sends, since errors, redirects and files that are too long cost the volunteer as much.
#[derive(Debug)]
struct Metering;

#[derive(Debug)]
struct Metered(Box<dyn Transport>);

impl Connector<Box<dyn Transport>> for Metering {
    type Out = Metered;

    fn connect(
        &self,
        _: &ConnectionDetails,
        inner: Option<Box<dyn Transport>>,
    ) -> Result<Option<Metered>, Error> {
        FETCHED_BYTES.fetch_add(CONNECTION_BYTES, Ordering::Relaxed);
        Ok(inner.map(Metered))
    }
}

impl Transport for Metered {
    fn buffers(&mut self) -> &mut dyn Buffers {
        self.0.buffers()
    }

    fn transmit_output(&mut self, amount: usize, timeout: NextTimeout) -> Result<(), Error> {
        self.0.transmit_output(amount, timeout)
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, Error> {
        let before = self.0.buffers().input().len();
        let outcome = self.0.await_input(timeout);
        let arrived = self.0.buffers().input().len().saturating_sub(before);
        FETCHED_BYTES.fetch_add(arrived as u64, Ordering::Relaxed);
        outcome
    }

    fn is_open(&mut self) -> bool {
        self.0.is_open()
    }

    fn is_tls(&self) -> bool {
        self.0.is_tls()
    }
}

#[async_trait]
impl Mirror for Web {
    /// Tries the URLs in a random order.
    async fn fetch(&self, path: &str) -> Option<Bytes> {
        let mut urls: Vec<_> =
            self.urls.iter().map(|url| format!("{}/{path}", url.trim_end_matches('/'))).collect();
        urls.shuffle(&mut rand::rng());
        let agent = self.agent.clone();
        let get = move |url: String| {
            let limit = PIECE_BYTES_MAX as u64 + 1;
            FETCHES.fetch_add(1, Ordering::Relaxed);
            let body = agent
                .get(&url)
                .call()
                .and_then(|reply| reply.into_body().into_with_config().limit(limit).read_to_vec());
            FETCHES.fetch_sub(1, Ordering::Relaxed);
            body.inspect_err(|error| tracing::debug!("{url}: {error}")).ok()
        };
        let bytes = tokio::task::spawn_blocking(move || urls.into_iter().find_map(get)).await.ok()??;
        Some(bytes.into())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpListener;

    use super::*;

    /// A server on loopback that gives these answers in turn. Returns its URL.
    fn serve(answers: Vec<Vec<u8>>) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            for answer in answers {
                let (mut stream, _) = listener.accept().unwrap();
                let (mut request, mut byte) = (Vec::new(), [0]);
                while !request.ends_with(b"\r\n\r\n") && stream.read_exact(&mut byte).is_ok() {
                    request.extend(byte);
                }
                let _ = stream.write_all(&answer);
            }
        });
        url
    }

    fn answer(head: &str, bytes: usize) -> Vec<u8> {
        let head = format!("HTTP/1.1 {head}\r\nConnection: close\r\nContent-Length: {bytes}\r\n\r\n");
        [head.into_bytes(), vec![7; bytes]].concat()
    }

    #[tokio::test]
    async fn a_mirror_redirects_to_itself_but_to_no_other_service_on_this_machine() {
        let service = serve(vec![answer("200 OK", 5)]);
        let redirect = |to: &str| answer(&format!("302 Found\r\nLocation: {to}/admin"), 0);
        let by_name = service.replace("127.0.0.1", "localhost");
        let answers = vec![redirect(""), answer("200 OK", 3), redirect(&service), redirect(&by_name)];
        let mirror = on_the_web(&[serve(answers)]);
        assert_eq!(mirror.fetch("piece").await, Some(vec![7; 3].into()));
        assert_eq!([mirror.fetch("piece").await, mirror.fetch("piece").await], [None, None]);
    }

    #[tokio::test]
    async fn a_file_that_is_too_long_counts_against_the_monthly_limit() {
        let mirror = on_the_web(&[serve(vec![answer("200 OK", 2 * PIECE_BYTES_MAX)])]);
        assert_eq!(mirror.fetch("piece").await, None);
        assert!(take_fetched_bytes() > PIECE_BYTES_MAX as u64);
    }
}
