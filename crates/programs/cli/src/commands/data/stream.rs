//! `init --stream`: lists a dataset's files on the web, as they are now.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result, anyhow, bail, ensure};
use hivemesh_dataset::{Built, HubDataset, Listing, Shard, StreamJob};
use hivemesh_run::Invite;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use ureq::http::header;
use url::Url;

use crate::mirror::shards::{self, Client, below, text_of, version_named};

const FORM: &str = "hf://datasets/OWNER/NAME[@REVISION][/GLOB]";
const SOURCES: &str =
    "--stream takes hf://datasets/OWNER/NAME, or a text file with one shard's URL on each line";
/// With round trips of 200 ms, so many get through 40,000 URLs in 50 s. With the idle connections, they are within the 256
/// open files that macOS allows.
const REQUESTS_AT_ONCE: usize = 160;
/// A dataset's description lists all its files.
const REPLY_BYTES_MAX: u64 = 256 << 20;

pub fn pin(source: &str, invite: &Invite, job: &StreamJob) -> Result<Built> {
    let is_at_home = crate::mirror::is_at_home(invite);
    let named = source.rsplit_once('#').filter(|_| !Path::new(source).exists());
    let (source, column) = named.unwrap_or((source, job.column));
    let (listing, client) = match source.strip_prefix("hf://") {
        Some(path) => of_hub(path, is_at_home)?,
        None if source.contains("://") => bail!("{SOURCES}, and not a web page's address"),
        None => of_urls(source.as_ref(), is_at_home)?,
    };
    Ok(hivemesh_dataset::pin(&StreamJob { column, ..*job }, listing, &client)?)
}

/// Volunteers' nodes would refuse it, so it is refused now.
fn check_reachable(url: &Url, is_at_home: bool) -> Result<()> {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    let is_local = host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| !hivemesh_net::is_public(ip));
    ensure!(
        ["http", "https"].contains(&url.scheme()),
        "{url} is no web address; give one that begins https://"
    );
    ensure!(
        is_at_home || url.scheme() == "https" && !is_local,
        "volunteers elsewhere fetch shards only from public hosts and by HTTPS, and {} is not such; move them, or give --address a private IP address",
        url.origin().ascii_serialization()
    );
    Ok(())
}

fn of_urls(path: &Path, is_at_home: bool) -> Result<(Listing, Client)> {
    let text = hivemesh_dataset::read_list(path).context(SOURCES)?;
    let lines =
        (1..).zip(text.lines().map(str::trim)).filter(|(_, line)| !line.is_empty() && !line.starts_with('#'));
    let parse = |(number, line): (usize, &str)| {
        let url =
            Url::parse(line).map_err(|_| anyhow!("{}, line {number}: that is no URL", path.display()))?;
        check_reachable(&url, is_at_home).map(|()| url)
    };
    let urls = Vec::from_iter(lines.map(parse).collect::<Result<BTreeSet<_>>>()?);
    ensure!(!urls.is_empty(), "{} has no URLs; give one shard's on each line", path.display());
    let origins = BTreeSet::from_iter(urls.iter().map(|url| url.origin().ascii_serialization()));
    let (client, next) = (Client::new(None, &Vec::from_iter(origins), true), AtomicUsize::new(0));
    let pin_some = || {
        let mine = std::iter::from_fn(|| urls.get(next.fetch_add(1, Ordering::Relaxed)));
        let pinned = mine.map(|url| client.pin(url).with_context(|| format!("can't fetch {url}")));
        pinned.collect::<Result<Vec<_>>>().inspect_err(|_| next.store(urls.len(), Ordering::Relaxed))
    };
    let files = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..REQUESTS_AT_ONCE.min(urls.len())).map(|_| scope.spawn(pin_some)));
        threads
            .into_iter()
            .map(|thread| thread.join().expect("a request doesn't panic"))
            .collect::<Result<Vec<_>>>()
    })?;
    let name = path.file_name().unwrap_or_default().to_string_lossy().into();
    Ok((Listing { name, hub: None, files: files.concat() }, client))
}

#[derive(Debug, PartialEq)]
struct HubPath<'a> {
    repository: String,
    revision: String,
    /// Empty for all files.
    glob: &'a str,
}

impl<'a> HubPath<'a> {
    /// As in the Hub's own library, a revision has a slash only if it is written `%2F`, or is one of the Hub's `refs`.
    fn parse(path: &'a str) -> Option<Self> {
        let (owner, rest) = path.strip_prefix("datasets/")?.split_once('/')?;
        let (name, rest) = rest.split_at(rest.find(['/', '@']).unwrap_or(rest.len()));
        let (revision, glob) = match rest.strip_prefix('@') {
            None => ("main", rest),
            Some(rest) => {
                let slashes = if rest.starts_with("refs/") { 2 } else { 0 };
                rest.split_at(rest.match_indices('/').nth(slashes).map_or(rest.len(), |(at, _)| at))
            }
        };
        let revision =
            if revision == "~parquet" { "refs/convert/parquet".into() } else { revision.replace("%2F", "/") };
        let is_whole = ![owner, name, &revision].contains(&"");
        is_whole.then(|| Self {
            repository: format!("{owner}/{name}"),
            revision,
            glob: glob.trim_matches('/'),
        })
    }

    /// The folder that has all that the glob can match.
    fn folder(&self) -> impl Iterator<Item = &str> {
        let mut names = Vec::from_iter(self.glob.split('/'));
        // The last may be a file's.
        names.pop();
        names.into_iter().take_while(|name| !name.contains(['*', '?', '[']))
    }
}

#[derive(Deserialize)]
struct Revision {
    sha: String,
}

#[derive(Deserialize)]
struct Entry {
    #[serde(rename = "type")]
    kind: String,
    path: String,
    #[serde(default)]
    size: u64,
    oid: Option<String>,
    lfs: Option<LargeFile>,
}

#[derive(Deserialize)]
struct LargeFile {
    oid: String,
}

fn of_hub(path: &str, is_at_home: bool) -> Result<(Listing, Client)> {
    let wanted = HubPath::parse(path).with_context(|| format!("hf://{path} is not {FORM}"))?;
    let (HubPath { repository, revision, glob }, endpoint) = (&wanted, shards::endpoint());
    let options = glob::MatchOptions { require_literal_separator: true, ..glob::MatchOptions::new() };
    let pattern =
        glob::Pattern::new(glob).map_err(|error| anyhow!("{glob} fails as a glob: {}", error.msg))?;
    let api = |names: &[&str]| {
        let names = ["api", "datasets"].into_iter().chain(repository.split('/')).chain(names.iter().copied());
        below(&endpoint, names).with_context(|| format!("HF_ENDPOINT is {endpoint}, which is no URL"))
    };
    check_reachable(&api(&[])?, is_at_home)?;
    let mut hub =
        HubDataset { endpoint: endpoint.clone(), repository: repository.clone(), commit: String::new() };
    let client = Client::new(Some(hub.clone()), std::slice::from_ref(&endpoint), true);
    let unlisted = || format!("can't list hf://{path}");
    hub.commit = page::<Revision>(&client, &api(&["revision", revision])?).with_context(unlisted)?.0.sha;

    let mut first = api(&Vec::from_iter(["tree", &hub.commit].into_iter().chain(wanted.folder())))?;
    first.set_query(Some("recursive=true&expand=false"));
    let (mut next, mut seen, mut files) = (Some(first), BTreeSet::new(), Vec::new());
    while let Some(url) = next {
        ensure!(seen.insert(url.clone()), "the pages of hf://{path} go round in a circle");
        let entries;
        (entries, next) = page::<Vec<Entry>>(&client, &url).with_context(unlisted)?;
        // A glob may match a file, or a folder above it.
        let is_matched = |entry: &Entry| {
            glob.is_empty()
                || Path::new(&entry.path).ancestors().any(|path| pattern.matches_path_with(path, options))
        };
        files.extend(entries.into_iter().filter(|entry| entry.kind == "file" && is_matched(entry)).map(
            |entry| {
                let version = entry.lfs.map(|file| file.oid).or(entry.oid).as_deref().map(version_named);
                Shard { name: entry.path, bytes: entry.size, version }
            },
        ));
    }
    if files.is_empty() {
        bail!("no file matches hf://{path}");
    }
    let name = repository.rsplit('/').next().unwrap_or_default().into();
    let client = Client::new(Some(hub.clone()), &[endpoint], true);
    Ok((Listing { name, hub: Some(hub), files }, client))
}

/// And the next one, which a `Link` header names.
fn page<T: DeserializeOwned>(client: &Client, url: &Url) -> Result<(T, Option<Url>)> {
    let reply = client.get(url, None)?.reply;
    let links = text_of(&reply, header::LINK).unwrap_or_default();
    let mut links = links.split('<').filter_map(|link| link.split_once('>'));
    let next =
        links.find(|(_, relation)| relation.contains("next")).map(|(next, _)| url.join(next)).transpose()?;
    let body = reply.into_body().into_with_config().limit(REPLY_BYTES_MAX).read_to_vec()?;
    Ok((serde_json::from_slice(&body).context("its answer is not the Hub's")?, next))
}

#[test]
fn a_path_on_the_hub_has_a_revision_and_a_glob_or_neither() {
    for (path, revision, glob) in [
        ("datasets/a/b", "main", ""),
        ("datasets/a/b/", "main", ""),
        ("datasets/a/b/data/x@y/*.parquet", "main", "data/x@y/*.parquet"),
        ("datasets/a/b@v1.0/data", "v1.0", "data"),
        ("datasets/a/b@new%2Fcut", "new/cut", ""),
        ("datasets/a/b@refs/convert/parquet/en/**", "refs/convert/parquet", "en/**"),
        ("datasets/a/b@~parquet/en", "refs/convert/parquet", "en"),
    ] {
        assert_eq!(
            HubPath::parse(path),
            Some(HubPath { repository: "a/b".into(), revision: revision.into(), glob })
        );
    }
    assert!(
        ["a/b", "datasets/a", "datasets/a/", "datasets/a/b@"].map(HubPath::parse).iter().all(Option::is_none)
    );
}
