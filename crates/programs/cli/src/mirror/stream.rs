//! A node's stream of a dataset that stays on the web.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use hivemesh_corpus::{Sample, Stream, StreamFiles, Streamer};
use hivemesh_dataset::{HubDataset, Sampler, Shard};
use hivemesh_run::Invite;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::shards::{Client, own_endpoint};
use crate::words::plural;

static TROUBLE: Mutex<Option<String>> = Mutex::new(None);

pub(super) fn trouble() -> Option<String> {
    TROUBLE.lock().clone()
}

pub fn streamer(invite: &Invite) -> Arc<dyn Streamer> {
    Arc::new(FromTheWeb { is_at_home: is_at_home(invite) })
}

/// Whether the run is on this computer or its own network, so that its shards may be too. A host's name could lead anywhere.
pub fn is_at_home(invite: &Invite) -> bool {
    let is_near = |address: &SocketAddr| !hivemesh_net::is_public(address.ip());
    invite.host_names().iter().all(|host| host.name == "localhost") && invite.addresses().iter().all(is_near)
}

struct FromTheWeb {
    is_at_home: bool,
}

impl Streamer for FromTheWeb {
    fn open(&self, files: StreamFiles, reaches_the_internet: bool) -> Arc<dyn Stream> {
        // Anybody can rewrite an invite's addresses, and a node also finds its swarm by others.
        let (is_at_home, files) = (self.is_at_home && !reaches_the_internet, Mutex::new(Some(files)));
        Arc::new(WebStream(Arc::new(Reader { is_at_home, files, opened: OnceLock::new() })))
    }
}

struct WebStream(Arc<Reader>);

struct Reader {
    is_at_home: bool,
    /// Until it is opened. Loading a tokenizer takes a while, so that is done on the first sample's thread.
    files: Mutex<Option<StreamFiles>>,
    opened: OnceLock<Result<(Sampler, Client), String>>,
}

#[async_trait]
impl Stream for WebStream {
    async fn sample(&self, seed: u64, fetched: BTreeSet<u64>) -> Option<Sample> {
        let (reader, (sender, sample)) = (self.0.clone(), oneshot::channel());
        let thread = std::thread::Builder::new().name("stream".into());
        thread.spawn(move || drop(sender.send(reader.sample(seed, &fetched)))).ok()?;
        sample.await.ok()?
    }

    fn parts(&self) -> u64 {
        self.0.opened.get().and_then(|opened| opened.as_ref().ok()).map_or(0, |(sampler, _)| sampler.parts())
    }
}

impl Reader {
    fn sample(&self, seed: u64, fetched: &BTreeSet<u64>) -> Option<Sample> {
        let opened = self.opened.get_or_init(|| {
            let sampler = Sampler::new(self.files.lock().take().expect("it is opened only once"))?;
            let client = client(sampler.list().hub.as_ref(), &sampler.list().shards, self.is_at_home);
            Ok((sampler, client))
        });
        let sample = opened.as_ref().map_err(String::clone).and_then(|(sampler, client)| {
            sampler.sample(client, seed, fetched).map_err(|error| error.to_string())
        });
        let bad = opened.as_ref().map(|(sampler, _)| sampler.bad_shards()).unwrap_or_default();
        let failure = sample
            .as_ref()
            .err()
            .map(|why| format!("this node can fetch no more of the run's text just now ({why})"));
        let skipping = bad.first().map(|first| {
            format!(
                "this node skips {} of the run's text; tell the organiser ({first})",
                plural(bad.len(), "shard")
            )
        });
        let trouble = failure.into_iter().chain(skipping).reduce(|one, other| format!("{one}; {other}"));
        if std::mem::replace(&mut *TROUBLE.lock(), trouble.clone()) != trouble {
            trouble.iter().for_each(|trouble| tracing::info!("{trouble}"));
        }
        sample.ok()
    }
}

/// Unlike a mirror, a list names any paths, and what they give is trained on. So even the hosts that it names must be
/// outside this computer's networks, unless the run itself is in them, or the volunteer has named that Hub.
fn client(hub: Option<&HubDataset>, shards: &[Shard], is_at_home: bool) -> Client {
    let named: Vec<String> = match hub {
        Some(hub) => vec![hub.endpoint.clone()],
        None => {
            let origin = |url: &str| Some(url::Url::parse(url).ok()?.origin().ascii_serialization());
            BTreeSet::from_iter(shards.iter().filter_map(|shard| origin(&shard.name))).into_iter().collect()
        }
    };
    let own = own_endpoint().filter(|_| hub.is_some());
    let hub = hub.cloned().map(|hub| HubDataset { endpoint: own.clone().unwrap_or(hub.endpoint), ..hub });
    let trusted = Vec::from_iter(own.into_iter().chain(named.into_iter().filter(|_| is_at_home)));
    Client::new(hub, &trusted, false)
}

#[test]
fn a_run_from_elsewhere_cannot_have_this_computer_asked_for_anything() {
    use hivemesh_dataset::Web;

    let service = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    service.set_nonblocking(true).unwrap();
    let address = service.local_addr().unwrap();
    for origin in [
        format!("http://{address}"),
        format!("https://{address}"),
        format!("https://localhost:{}", address.port()),
    ] {
        let shard = Shard { name: format!("{origin}/secrets.txt"), bytes: 9, version: None };
        assert!(client(None, std::slice::from_ref(&shard), false).fetch(&shard, 0..9).is_err());
        assert!(service.accept().is_err(), "{origin} was called");
    }

    let invite =
        |address: &str| hivemesh_run::Organiser::from_seed([1; 32]).invite([address.parse().unwrap()]);
    assert_eq!(
        ["127.0.0.1:1", "192.168.1.7:1", "203.0.113.7:1"].map(|address| is_at_home(&invite(address))),
        [true, true, false]
    );
}
