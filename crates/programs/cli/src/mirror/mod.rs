//! Fetches corpus files from the run file's URLs, and a streamed dataset's shards from where they were published.

mod agent;
mod metering;
mod pace;
pub mod shards;
mod stream;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use async_trait::async_trait;
use bytes::Bytes;
use hivemesh_corpus::limits::PIECE_BYTES_MAX;
use hivemesh_corpus::{Mirror, is_other_than_named};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::sync::{Semaphore, oneshot};
use ureq::http::{Response, StatusCode, header};
use ureq::{Agent, Body, Error};

pub use metering::take_fetched_bytes;
pub use pace::set_pace;
pub use stream::{is_at_home, streamer};

/// The wait after "too many requests" from a mirror that doesn't say for how long.
const WAIT_UNNAMED: Duration = Duration::from_secs(60);
/// A wrong clock, here or there, must neither make a mirror's wait vanish nor lose us the mirror for good.
const WAIT_MIN: Duration = Duration::from_secs(1);
const WAIT_MAX: Duration = Duration::from_secs(3600);
/// The wait after a request that got no answer at all. Each of those holds its caller up for half a minute.
const WAIT_AFTER_SILENCE: Duration = Duration::from_secs(120);
/// The volunteer is told once this many requests in a row have failed at every mirror.
const FAILURES_TOLD: u32 = 3;
/// A node that has asked for nothing in this time has the text that it needs.
const TROUBLE_LASTS: Duration = Duration::from_secs(300);

/// A request can't be called off, so it has a thread of its own. The runtime's are few, are needed for the disk, and are
/// waited for when the node rests.
static THREADS: Semaphore = Semaphore::const_new(16);
static FETCHES: AtomicU64 = AtomicU64::new(0);
static TROUBLE: Mutex<Option<(Instant, String)>> = Mutex::new(None);

pub fn is_fetching() -> bool {
    FETCHES.load(Ordering::Relaxed) > 0
}

/// Why no mirror gives this node text, or what is wrong with a streamed dataset, if anything is.
pub fn trouble() -> Option<String> {
    let lasting = TROUBLE.lock().clone().filter(|(seen, _)| seen.elapsed() < TROUBLE_LASTS);
    lasting.map(|(_, words)| words).or_else(stream::trouble)
}

pub fn on_the_web(urls: &[String]) -> Arc<dyn Mirror> {
    Arc::new(Web(urls.iter().map(|url| Arc::new(Site::new(url, urls))).collect()))
}

struct Web(Vec<Arc<Site>>);

#[async_trait]
impl Mirror for Web {
    /// Tries the sites in a random order.
    async fn fetch(&self, path: &str) -> Option<Bytes> {
        let (mut sites, path) = (self.0.clone(), path.to_owned());
        sites.shuffle(&mut rand::rng());
        let get = move || sites.iter().find_map(|site| site.get(&path, Instant::now()));
        let (turn, (sender, bytes)) = (THREADS.acquire().await.ok()?, oneshot::channel());
        let thread = std::thread::Builder::new().name("mirror".into());
        thread.spawn(move || drop((sender.send(get()), turn))).ok()?;
        let bytes = bytes.await.ok()?;

        let troubles: Option<Vec<_>> = self.0.iter().map(|site| site.trouble()).collect();
        *TROUBLE.lock() = troubles.filter(|troubles| !troubles.is_empty()).map(|troubles| {
            let advice = "if that lasts, check this computer's proxy and certificates, or tell the organiser";
            (Instant::now(), format!("no mirror gives the run's text ({}); {advice}", troubles.join("; ")))
        });
        bytes.map(Bytes::from)
    }
}

/// One mirror.
struct Site {
    url: String,
    agent: Agent,
    /// `None` if the last request succeeded.
    failing: Mutex<Option<Failing>>,
    /// It has asked to be left alone until then.
    wait_until: Mutex<Option<Instant>>,
}

struct Failing {
    in_a_row: u32,
    why: String,
}

impl Site {
    fn new(url: &str, all_urls: &[String]) -> Self {
        let (url, agent) = (url.trim_end_matches('/').to_owned(), agent::for_mirror(url, all_urls));
        Self { url, agent, failing: Mutex::default(), wait_until: Mutex::default() }
    }

    fn get(&self, path: &str, now: Instant) -> Option<Vec<u8>> {
        if Some(now) < *self.wait_until.lock() {
            self.failing.lock().iter_mut().for_each(|failing| failing.in_a_row = FAILURES_TOLD);
            return None;
        }
        FETCHES.fetch_add(1, Ordering::Relaxed);
        let body = self.request(path, now);
        FETCHES.fetch_sub(1, Ordering::Relaxed);
        let mut failing = self.failing.lock();
        let in_a_row = failing.take().map_or(1, |failing| failing.in_a_row.saturating_add(1));
        *failing = body.as_ref().err().map(|error| Failing { in_a_row, why: error.to_string() });
        body.inspect_err(|error| tracing::debug!("{}/{path}: {error}", self.url)).ok()
    }

    fn request(&self, path: &str, now: Instant) -> Result<Vec<u8>, Error> {
        let leave_alone = |wait: Option<Duration>| {
            let mut wait_until = self.wait_until.lock();
            *wait_until = wait_until.max(wait.map(|wait| now + wait));
        };
        let reply = self.agent.get(format!("{}/{path}", self.url)).call().inspect_err(|error| {
            leave_alone(matches!(error, Error::Timeout(_)).then_some(WAIT_AFTER_SILENCE));
        })?;
        if !reply.status().is_success() {
            leave_alone(wait_asked(&reply));
            return Err(Error::StatusCode(reply.status().as_u16()));
        }
        let file = reply.into_body().into_with_config().limit(PIECE_BYTES_MAX as u64 + 1).read_to_vec()?;
        if is_other_than_named(path, &file) {
            return Err(Error::Other("it gives another file than was asked for, such as a web page".into()));
        }
        Ok(file)
    }

    fn trouble(&self) -> Option<String> {
        let failing = self.failing.lock();
        let Failing { why, .. } = failing.as_ref().filter(|failing| failing.in_a_row >= FAILURES_TOLD)?;
        Some(format!("{}: {why}", self.url))
    }
}

/// `Retry-After` gives either seconds or a date (RFC 9110). The Hub gives the seconds as `t` in `RateLimit`.
fn wait_asked(reply: &Response<Body>) -> Option<Duration> {
    let named = reply.headers().get(header::RETRY_AFTER).and_then(|value| {
        let text = value.to_str().ok()?;
        let until = |date: SystemTime| date.duration_since(SystemTime::now()).unwrap_or_default();
        text.parse().map(Duration::from_secs).ok().or(httpdate::parse_http_date(text).ok().map(until))
    });
    let until_reset = reply.headers().get("ratelimit").and_then(|value| {
        value.to_str().ok()?.split([';', ',']).find_map(|field| field.trim().strip_prefix("t=")?.parse().ok())
    });
    let unnamed = (reply.status() == StatusCode::TOO_MANY_REQUESTS)
        .then(|| until_reset.map_or(WAIT_UNNAMED, Duration::from_secs));
    Some(named.or(unnamed)?.clamp(WAIT_MIN, WAIT_MAX))
}
