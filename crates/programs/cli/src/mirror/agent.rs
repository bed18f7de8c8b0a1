//! The way to a mirror: through this computer's proxy, and trusting its certificate authorities.

use std::sync::LazyLock;
use std::time::Duration;

use hivemesh_net::is_public;
use ureq::config::Config;
use ureq::http::Uri;
use ureq::tls::{Certificate, RootCerts, TlsConfig};
use ureq::unversioned::resolver::{DefaultResolver, ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::{Connector, DefaultConnector, NextTimeout};
use ureq::{Agent, Error, Proxy};

use super::metering::Metering;

/// The time allowed for one file from a mirror.
const MIRROR_TIMEOUT: Duration = Duration::from_secs(30);
const REDIRECTS_MAX: u32 = 5;

/// The system's, for a firewall that inspects TLS or a mirror on an intranet, and Mozilla's, since a container may have none.
static AUTHORITIES: LazyLock<RootCerts> = LazyLock::new(|| {
    let system = rustls_native_certs::load_native_certs().certs;
    let all = system.iter().chain(webpki_root_certs::TLS_SERVER_ROOT_CERTS);
    all.map(|der| Certificate::from_der(der).to_owned()).into()
});

pub fn for_mirror(url: &str, all_urls: &[String]) -> Agent {
    let config = Agent::config_builder()
        .timeout_global(Some(MIRROR_TIMEOUT))
        .max_redirects(REDIRECTS_MAX)
        .http_status_as_error(false)
        .proxy(proxy_of_scheme(url).or_else(Proxy::try_from_env))
        .tls_config(TlsConfig::builder().root_certs(AUTHORITIES.clone()).build())
        .build();
    let resolver = PublicOrNamed(all_urls.iter().filter_map(|url| url.parse().ok()).collect());
    Agent::with_parts(config, DefaultConnector::default().chain(Metering), resolver)
}

/// `https_proxy` or `http_proxy` comes before `all_proxy`, as in curl. `ureq` has them the other way round.
fn proxy_of_scheme(url: &str) -> Option<Proxy> {
    let given = Proxy::new(&variable(&format!("{}_proxy", url.split_once("://")?.0))?).ok()?;
    let mut proxy = Proxy::builder(given.protocol()).host(given.host()).port(given.port());
    if let Some(username) = given.username() {
        proxy = proxy.username(username).password(given.password().unwrap_or_default());
    }
    let exempt = variable("no_proxy").unwrap_or_default();
    exempt.split(',').map(str::trim).fold(proxy, |proxy, host| proxy.no_proxy(host)).build().ok()
}

fn variable(name: &str) -> Option<String> {
    let spellings = [name.to_lowercase(), name.to_uppercase()];
    spellings.iter().find_map(|name| std::env::var(name).ok().filter(|value| !value.is_empty()))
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
