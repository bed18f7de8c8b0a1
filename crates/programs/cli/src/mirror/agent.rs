//! The way to a mirror: through this computer's proxy, and trusting its certificate authorities.

use std::net::IpAddr;
use std::sync::LazyLock;
use std::time::Duration;

use hivemesh_net::{is_public, network_of};
use netdev::ipnet::IpNet;
use ureq::http::Uri;
use ureq::http::uri::Scheme;
use ureq::tls::{Certificate, RootCerts, TlsConfig};
use ureq::unversioned::resolver::DefaultResolver;
use ureq::unversioned::transport::{ConnectionDetails, Connector, DefaultConnector};
use ureq::{Agent, Error, Proxy};

use super::metering::Metering;

/// The time allowed for one file from a mirror.
const MIRROR_TIMEOUT: Duration = Duration::from_secs(30);
pub(super) const REDIRECTS_MAX: u32 = 5;
/// Connections that are kept for later requests. `ureq` keeps three, so most of `init`'s many at once would make new ones.
const IDLE_MAX: usize = 64;

/// The system's, for a firewall that inspects TLS or a mirror on an intranet, and Mozilla's, since a container may have none.
static AUTHORITIES: LazyLock<RootCerts> = LazyLock::new(|| {
    let system = rustls_native_certs::load_native_certs().certs;
    let all = system.iter().chain(webpki_root_certs::TLS_SERVER_ROOT_CERTS);
    all.map(|der| Certificate::from_der(der).to_owned()).into()
});

pub fn for_mirror(url: &str, all_urls: &[String]) -> Agent {
    let proxy = proxy_of_scheme(url).or_else(Proxy::try_from_env);
    let named = Vec::from_iter(all_urls.iter().filter_map(|url| url.parse::<Uri>().ok()));
    let mut config =
        Agent::config_builder().max_idle_connections(IDLE_MAX).max_idle_connections_per_host(IDLE_MAX);
    // A connection to a proxy would be used again for any plain URL, and so pass the guard by.
    if proxy.is_some() && named.iter().any(|uri| uri.scheme() != Some(&Scheme::HTTPS)) {
        config = config.max_idle_connections(0);
    }
    let guard = Guard { named, has_proxy: proxy.is_some() };
    let config = config
        .timeout_global(Some(MIRROR_TIMEOUT))
        .max_redirects(REDIRECTS_MAX)
        .http_status_as_error(false)
        .proxy(proxy)
        .tls_config(TlsConfig::builder().root_certs(AUTHORITIES.clone()).build())
        .build();
    let connector = guard.chain(DefaultConnector::default()).chain(Metering);
    Agent::with_parts(config, connector, DefaultResolver::default())
}

/// `https_proxy` or `http_proxy` comes before `all_proxy`, as in curl. `ureq` has them the other way round.
fn proxy_of_scheme(url: &str) -> Option<Proxy> {
    let given = variable(&format!("{}_proxy", url.split_once("://")?.0)).or_else(|| variable("all_proxy"))?;
    let given = Proxy::new(&given).ok()?;
    let mut proxy = Proxy::builder(given.protocol()).host(given.host()).port(given.port());
    if let Some(username) = given.username() {
        proxy = proxy.username(username).password(given.password().unwrap_or_default());
    }
    let exempt = variable("no_proxy").unwrap_or_default();
    // A name stands for its whole domain, as in curl too.
    let hosts = exempt.split(',').map(str::trim).filter(|host| !host.is_empty());
    hosts.fold(proxy, |proxy, host| proxy.no_proxy(host).no_proxy(&format!(".{host}"))).build().ok()
}

fn variable(name: &str) -> Option<String> {
    let spellings = [name.to_lowercase(), name.to_uppercase()];
    spellings.iter().find_map(|name| std::env::var(name).ok().filter(|value| !value.is_empty()))
}

/// A mirror may redirect anywhere, as to a router's page. So a host that the organiser didn't name must be outside this
/// computer's networks. A proxy looks the name up again, and a router also has a public address, so that host must
/// also prove its name by TLS before it is sent a request.
#[derive(Debug)]
struct Guard {
    named: Vec<Uri>,
    has_proxy: bool,
}

impl Connector<()> for Guard {
    type Out = ();

    fn connect(&self, details: &ConnectionDetails, _: Option<()>) -> Result<Option<()>, Error> {
        let ConnectionDetails { uri, config, addrs, .. } = details;
        let is_to_the_proxy = self.has_proxy && config.proxy().is_none();
        let is_same = |named: &Uri| (named.scheme(), named.authority()) == (uri.scheme(), uri.authority());
        if is_to_the_proxy || self.named.iter().any(is_same) {
            return Ok(None);
        }
        if uri.scheme() != Some(&Scheme::HTTPS) {
            return Err(Error::Other("it redirects to another host without HTTPS".into()));
        }
        let found = match addrs.is_empty() {
            true => details.resolver.resolve(uri, config, details.timeout)?,
            false => addrs.clone(),
        };
        let own = Vec::from_iter(netdev::get_interfaces().iter().flat_map(|one| one.ip_addrs_with_prefix()));
        match found.iter().all(|address| is_outside(&own, address.ip())) {
            true => Ok(None),
            false => Err(Error::Other("it redirects into this computer's own network".into())),
        }
    }
}

/// In IPv6, and at some universities, a whole LAN has public addresses.
fn is_outside(own: &[IpNet], ip: IpAddr) -> bool {
    let is_beside =
        |own: &IpNet| own.contains(&ip.to_canonical()) || network_of(own.addr()) == network_of(ip);
    is_public(ip) && !own.iter().any(is_beside)
}

#[test]
fn a_public_address_in_this_computers_own_network_is_not_outside() {
    let own = ["2001:db8:2::77/64", "192.0.2.77/24"].map(|network| network.parse().unwrap());
    let places =
        ["2001:db8:2::1", "2001:db8:2:5::1", "192.0.2.1", "::ffff:192.0.2.1", "2001:db8:1::1", "203.0.113.1"];
    assert_eq!(
        places.map(|ip| is_outside(&own, ip.parse().unwrap())),
        [false, false, false, false, true, true]
    );
}
