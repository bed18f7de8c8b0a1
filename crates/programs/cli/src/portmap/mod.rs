//! Asks a home router to forward the node's port, by PCP, NAT-PMP or UPnP.
//!
//! Only `hivemesh join` uses this. The router's word is a hint: the network layer has a peer dial
//! the forwarded port before it calls itself reachable.

#[cfg(test)]
mod tests;

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZeroU16;
use std::time::Duration;

use crab_nat::{InternetProtocol, PortMapping, PortMappingOptions, PortMappingType, TimeoutConfig};
use igd_next::{AddAnyPortError, AddPortError, PortMappingProtocol, SearchOptions};
use thiserror::Error;

/// The lease is short, because nothing takes the mapping away when the node stops.
const LEASE_S: u32 = 1200;
/// The only lease that some UPnP routers give. It lasts until they restart.
const PERMANENT: u32 = 0;
/// A router on the same network answers in milliseconds, or never.
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);
/// The time between tries at a router that has refused.
const RETRY_PERIOD: Duration = Duration::from_secs(300);
/// Asking the system for its gateway sends nothing.
const ROUTER_SOUGHT_EVERY: Duration = Duration::from_secs(5);
const RENEWAL_PERIOD_MIN: Duration = Duration::from_secs(1);
const UPNP_SEARCH: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(239, 255, 255, 250)), 1900);
const DESCRIPTION: &str = "Hivemesh";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Router {
    pub address: Ipv4Addr,
    /// This machine's address on the router's network.
    pub own_address: Ipv4Addr,
    /// Where UPnP's search is sent.
    pub search: SocketAddr,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mapping {
    pub public: SocketAddr,
    pub lasts: Duration,
}

#[derive(Debug, Error)]
#[error("the router forwards no port (PCP and NAT-PMP: {pcp}; UPnP: {upnp}); the node works without")]
pub struct Refused {
    pcp: String,
    upnp: String,
}

/// What a renewal needs to know of the last mapping.
#[derive(Default)]
struct Held {
    pcp: Option<PortMapping>,
    upnp_port: Option<u16>,
}

type Attempt = Result<Mapping, Box<dyn std::error::Error + Send + Sync>>;

/// Keeps a mapping at whichever router `find` gives. The network may come up late, or give this machine another address.
pub async fn follow_router(
    find: impl AsyncFn() -> Option<Router>,
    port: NonZeroU16,
    report: impl Fn(Option<SocketAddr>),
) -> ! {
    let mut router = find().await;
    loop {
        let known = router;
        let keep_mapped = async {
            let Some(router) = known else { std::future::pending().await };
            router.keep_mapped(port, &report).await
        };
        let change = async {
            while router == known {
                tokio::time::sleep(ROUTER_SOUGHT_EVERY).await;
                router = find().await;
            }
        };
        tokio::select! {
            biased;
            () = change => report(None),
            () = keep_mapped => {}
        }
    }
}

impl Router {
    /// The default gateway, if this machine is on a private network.
    pub fn find() -> Option<Self> {
        let interface = netdev::get_default_interface().ok()?;
        let own_address = interface.ipv4.iter().map(|network| network.addr()).find(Ipv4Addr::is_private)?;
        Some(Self { address: *interface.gateway?.ipv4.first()?, own_address, search: UPNP_SEARCH })
    }

    /// Renews the mapping for good, and tells `report` the outcome each time.
    pub async fn keep_mapped(self, port: NonZeroU16, report: impl Fn(Option<SocketAddr>)) -> ! {
        let mut held = Held::default();
        loop {
            let mapping =
                self.map_or_renew(port, &mut held).await.inspect_err(|why| tracing::debug!("{why}")).ok();
            report(mapping.map(|mapping| mapping.public));
            let wait = mapping.map_or(RETRY_PERIOD, |mapping| (mapping.lasts / 2).max(RENEWAL_PERIOD_MIN));
            tokio::time::sleep(wait.min(Duration::from_secs(LEASE_S.into()))).await;
        }
    }

    #[cfg(test)]
    async fn map(self, port: NonZeroU16) -> Result<Mapping, Refused> {
        self.map_or_renew(port, &mut Held::default()).await
    }

    async fn map_or_renew(self, port: NonZeroU16, held: &mut Held) -> Result<Mapping, Refused> {
        let pcp = match self.by_pcp(port, &mut held.pcp).await {
            Ok(mapping) => return Ok(mapping),
            Err(why) => why.to_string(),
        };
        self.by_upnp(port, &mut held.upnp_port).await.map_err(|why| Refused { pcp, upnp: why.to_string() })
    }

    /// The library falls back on NAT-PMP. PCP renews only for the nonce that made the mapping.
    async fn by_pcp(self, port: NonZeroU16, held: &mut Option<PortMapping>) -> Attempt {
        let timeouts = Some(TimeoutConfig {
            initial_timeout: REPLY_TIMEOUT / 3,
            max_retries: 1,
            max_retry_timeout: None,
        });
        let options = PortMappingOptions {
            external_port: Some(port),
            lifetime_seconds: Some(LEASE_S),
            timeout_config: timeouts,
        };
        let mapping = match held.take() {
            Some(mut mapping) => mapping.renew().await.map(|()| mapping)?,
            None => {
                PortMapping::new(
                    self.address.into(),
                    self.own_address.into(),
                    InternetProtocol::Udp,
                    port,
                    options,
                )
                .await?
            }
        };
        let mapping = held.insert(mapping);
        let ip = match mapping.mapping_type() {
            PortMappingType::Pcp { external_ip, .. } => external_ip.to_canonical(),
            PortMappingType::NatPmp => {
                crab_nat::natpmp::external_address(self.address.into(), timeouts).await?.into()
            }
        };
        let lasts = Duration::from_secs(mapping.lifetime().into());
        Ok(Mapping { public: SocketAddr::new(ip, mapping.external_port().get()), lasts })
    }

    /// Asks for the public port that it was last given, so that peers can go on using that.
    async fn by_upnp(self, port: NonZeroU16, held: &mut Option<u16>) -> Attempt {
        let mut search = SearchOptions::default();
        (search.bind_addr, search.broadcast_address) = ((self.own_address, 0).into(), self.search);
        (search.timeout, search.allowed_gateway_ips) = (Some(REPLY_TIMEOUT), vec![self.address.into()]);
        let gateway = igd_next::aio::tokio::search_gateway(search).await?;
        let (udp, own) = (PortMappingProtocol::UDP, SocketAddr::from((self.own_address, port.get())));
        let wanted = held.unwrap_or(port.get());
        let mut lease_s = LEASE_S;
        let public_port = loop {
            match gateway.add_port(udp, wanted, own, lease_s, DESCRIPTION).await {
                Err(AddPortError::OnlyPermanentLeasesSupported) if lease_s != PERMANENT => {}
                // Another volunteer in the same house.
                Err(AddPortError::PortInUse) => {
                    match gateway.add_any_port(udp, own, lease_s, DESCRIPTION).await {
                        Err(AddAnyPortError::OnlyPermanentLeasesSupported) if lease_s != PERMANENT => {}
                        other => break other?,
                    }
                }
                same => break same.map(|()| wanted)?,
            }
            lease_s = PERMANENT;
        };
        *held = Some(public_port);
        let public = SocketAddr::new(gateway.get_external_ip().await?, public_port);
        Ok(Mapping { public, lasts: Duration::from_secs(LEASE_S.into()) })
    }
}
