//! Ranges of a streamed dataset's shards, from Hugging Face's Hub or any web server.

use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use hivemesh_dataset::{FetchError, HubDataset, Shard, Web};
use parking_lot::Mutex;
use ureq::http::{HeaderName, Response, StatusCode, header};
use ureq::{Agent, Body};
use url::Url;

use super::agent::{self, REDIRECTS_MAX};
use super::{FETCHES, wait_asked};

/// Unless `HF_ENDPOINT` names another.
const HUB: &str = "https://huggingface.co";
/// It comes within a request's time even while the node backs off.
const REQUEST_BYTES_MAX: u64 = 2 << 20;
/// On a redirect to its storage, the Hub names the file's SHA-256 in this.
const LINKED_ETAG: HeaderName = HeaderName::from_static("x-linked-etag");
/// `init` has somebody waiting for it, and tries again only so often.
const TRIES_MAX: usize = 5;
const WAIT_AFTER_FAILURE: Duration = Duration::from_secs(1);

pub fn own_endpoint() -> Option<String> {
    let endpoint = std::env::var("HF_ENDPOINT").ok().filter(|endpoint| !endpoint.is_empty())?;
    Some(endpoint.trim_end_matches('/').into())
}

pub fn endpoint() -> String {
    own_endpoint().unwrap_or_else(|| HUB.into())
}

/// What is pinned of an `ETag`, or of the hash that the Hub lists.
pub fn version_named(tag: &str) -> [u8; 8] {
    let hash = blake3::hash(tag.trim_start_matches("W/").trim_matches('"').as_bytes());
    std::array::from_fn(|at| hash.as_bytes()[at])
}

pub struct Client {
    agent: Agent,
    hub: Option<HubDataset>,
    /// `HF_TOKEN`. It goes only to the Hub that this computer's owner has chosen, never to one that a run names.
    token: Option<(url::Origin, String)>,
    /// The server has asked to be left alone until then.
    wait_until: Mutex<Option<Instant>>,
    /// It waits and tries again itself, as `init` must. A node comes back later.
    is_patient: bool,
}

/// The last answer, after any redirects.
pub struct Answer {
    pub reply: Response<Body>,
    /// What the first server that said so calls this version of the file.
    tag: Option<String>,
}

impl Client {
    /// Any host but those of the `trusted` URLs must be outside this computer's networks, and use HTTPS.
    pub fn new(hub: Option<HubDataset>, trusted: &[String], is_patient: bool) -> Self {
        let endpoint = endpoint();
        let token = std::env::var("HF_TOKEN").ok().filter(|token| hub.is_some() && !token.trim().is_empty());
        Self {
            agent: agent::for_mirror(trusted.first().unwrap_or(&endpoint), trusted),
            hub,
            token: Url::parse(&endpoint).ok().map(|url| url.origin()).zip(token),
            wait_until: Mutex::default(),
            is_patient,
        }
    }

    pub fn get(&self, url: &Url, range: Option<&Range<u64>>) -> Result<Answer, FetchError> {
        let mut tries = 0;
        loop {
            let wait = self.wait_until.lock().and_then(|until| until.checked_duration_since(Instant::now()));
            match wait {
                Some(wait) if self.is_patient => std::thread::sleep(wait),
                Some(wait) => {
                    return Err(unavailable(url, format!("it asks for a wait of {} s", wait.as_secs() + 1)));
                }
                None => {}
            }
            FETCHES.fetch_add(1, Ordering::Relaxed);
            let answer = self.follow(url, range);
            FETCHES.fetch_sub(1, Ordering::Relaxed);
            tries += 1;
            let wait = match &answer {
                Ok(Answer { reply, .. }) if reply.status().is_success() => None,
                Ok(Answer { reply, .. }) => self
                    .note_wait(url, reply)
                    .or(reply.status().is_server_error().then_some(WAIT_AFTER_FAILURE)),
                Err(ureq::Error::Io(_)) => Some(WAIT_AFTER_FAILURE),
                Err(_) => None,
            };
            match wait.filter(|_| self.is_patient && tries < TRIES_MAX) {
                Some(wait) => std::thread::sleep(wait),
                None => return self.judge(url, answer.map_err(|error| unavailable(url, error))?),
            }
        }
    }

    fn note_wait(&self, url: &Url, reply: &Response<Body>) -> Option<Duration> {
        let (wait, now) = (wait_asked(reply)?, Instant::now());
        let was_waiting = self.wait_until.lock().replace(now + wait).is_some_and(|until| until > now);
        if self.is_patient && !was_waiting {
            eprintln!("{} asks for a wait of {} s.", url.authority(), wait.as_secs());
        }
        Some(wait)
    }

    /// Redirects are followed here, since the Hub names a file's version only in its own answer.
    fn follow(&self, first: &Url, range: Option<&Range<u64>>) -> Result<Answer, ureq::Error> {
        let (mut url, mut linked) = (first.clone(), None);
        for _ in 0..=REDIRECTS_MAX {
            let mut request = self.agent.get(url.as_str()).config().max_redirects(0).build();
            if let Some(range) = range {
                request = request.header(header::RANGE, format!("bytes={}-{}", range.start, range.end - 1));
            }
            if let Some((_, token)) = self.token.as_ref().filter(|(hub, _)| *hub == url.origin()) {
                request = request.header(header::AUTHORIZATION, format!("Bearer {}", token.trim()));
            }
            let reply = request.call()?;
            linked = linked.or(text_of(&reply, LINKED_ETAG));
            let next = text_of(&reply, header::LOCATION).filter(|_| reply.status().is_redirection());
            let Some(next) = next else {
                // The Hub's storage has tags of its own, which its list doesn't.
                let is_comparable =
                    self.hub.is_none() || url.origin() == first.origin() && url.path().contains("/resolve");
                let own = text_of(&reply, header::ETAG).filter(|_| is_comparable);
                return Ok(Answer { reply, tag: linked.or(own) });
            };
            url = url.join(&next).map_err(|_| ureq::Error::RedirectFailed)?;
        }
        Err(ureq::Error::TooManyRedirects)
    }

    fn judge(&self, url: &Url, answer: Answer) -> Result<Answer, FetchError> {
        match answer.reply.status() {
            status if status.is_success() => Ok(answer),
            StatusCode::NOT_FOUND | StatusCode::GONE => {
                Err(FetchError::Changed("the server has no such thing".into()))
            }
            StatusCode::RANGE_NOT_SATISFIABLE => Err(FetchError::Changed(CHANGED.into())),
            status @ (StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN) if self.hub.is_some() => {
                Err(unavailable(
                    url,
                    format!(
                        "{status}: the dataset is gated, private or not there. Accept its terms on its page, and set HF_TOKEN to your token"
                    ),
                ))
            }
            status => Err(unavailable(url, status)),
        }
    }

    /// A file that is at a URL, as it is now.
    pub fn pin(&self, url: &Url) -> Result<Shard, FetchError> {
        let Answer { mut reply, tag } = self.get(url, Some(&(0..1)))?;
        let (_, bytes) = content_range(&reply).ok_or_else(|| unavailable(url, NO_RANGES))?;
        // The connection is used again only once its answer has been read.
        let _ = reply.body_mut().with_config().limit(2).read_to_vec();
        Ok(Shard { name: url.to_string(), bytes, version: tag.as_deref().map(version_named) })
    }

    fn url_of(&self, shard: &Shard) -> Option<Url> {
        let Some(HubDataset { endpoint, repository, commit }) = &self.hub else {
            return shard.name.parse().ok();
        };
        let path = ["datasets"].into_iter().chain(repository.split('/')).chain(["resolve", commit]);
        below(endpoint, path.chain(shard.name.split('/')))
    }

    fn fetch_range(&self, url: &Url, shard: &Shard, range: Range<u64>) -> Result<Vec<u8>, FetchError> {
        let Answer { reply, tag } = self.get(url, Some(&range))?;
        let (start, bytes) = content_range(&reply).ok_or_else(|| unavailable(url, NO_RANGES))?;
        // A server that stands in for the Hub may have tags of another kind.
        let is_hash = |tag: &&str| [40, 64].contains(&tag.trim_start_matches("W/").trim_matches('"').len());
        let version = tag.as_deref().filter(|tag| self.hub.is_none() || is_hash(tag)).map(version_named);
        if bytes != shard.bytes || version.zip(shard.version).is_some_and(|(now, pinned)| now != pinned) {
            return Err(FetchError::Changed(CHANGED.into()));
        }
        let wanted = range.end - range.start;
        match reply.into_body().into_with_config().limit(wanted + 1).read_to_vec() {
            Ok(body) if start == range.start && body.len() as u64 == wanted => Ok(body),
            Ok(_) => Err(unavailable(url, "it gives another range than was asked for")),
            Err(error) => Err(unavailable(url, error)),
        }
    }
}

const CHANGED: &str = "it has changed since the run was prepared";
const NO_RANGES: &str = "it doesn't serve ranges of files";

impl Web for Client {
    fn fetch(&self, shard: &Shard, range: Range<u64>) -> Result<Vec<u8>, FetchError> {
        let url = self.url_of(shard).ok_or_else(|| FetchError::Changed("that is no URL".into()))?;
        let mut bytes = Vec::new();
        for start in range.clone().step_by(REQUEST_BYTES_MAX as usize) {
            bytes.extend(self.fetch_range(&url, shard, start..range.end.min(start + REQUEST_BYTES_MAX))?);
        }
        Ok(bytes)
    }
}

/// Each of the names is escaped.
pub fn below<'a>(endpoint: &str, names: impl IntoIterator<Item = &'a str>) -> Option<Url> {
    let mut url = Url::parse(endpoint).ok()?;
    url.path_segments_mut().ok()?.pop_if_empty().extend(names);
    Some(url)
}

pub fn text_of(reply: &Response<Body>, name: HeaderName) -> Option<String> {
    Some(reply.headers().get(name)?.to_str().ok()?.into())
}

/// Where the range begins, and the size of the whole file.
fn content_range(reply: &Response<Body>) -> Option<(u64, u64)> {
    let range =
        text_of(reply, header::CONTENT_RANGE).filter(|_| reply.status() == StatusCode::PARTIAL_CONTENT)?;
    let (range, bytes) = range.strip_prefix("bytes ")?.split_once('/')?;
    range.split_once('-')?.0.parse().ok().zip(bytes.parse().ok())
}

fn unavailable(url: &Url, why: impl std::fmt::Display) -> FetchError {
    FetchError::Unavailable(format!("{}: {why}", url.origin().ascii_serialization()))
}
