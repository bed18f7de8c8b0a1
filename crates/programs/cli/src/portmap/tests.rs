//! Each protocol against a make-believe router on loopback. Nothing here reaches a real one.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroU16;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, UdpSocket};
use tokio::sync::mpsc::unbounded_channel;

use super::{Held, Router, follow_router};

const HOME: Ipv4Addr = Ipv4Addr::LOCALHOST;
const PORT: NonZeroU16 = NonZeroU16::new(4000).unwrap();
const PUBLIC: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 7);
const PUBLIC_PORT: u16 = 40_001;
const LEASE_S: u32 = 2;

/// PCP's port is fixed, so each router takes a loopback address that is free.
async fn router(answer: fn(&[u8]) -> Vec<u8>) -> Router {
    for last in 1..=254 {
        let address = Ipv4Addr::new(127, 0, 0, last);
        let Ok(socket) = UdpSocket::bind((address, crab_nat::GATEWAY_PORT)).await else { continue };
        tokio::spawn(async move {
            let mut request = [0; 1100];
            while let Ok((length, from)) = socket.recv_from(&mut request).await {
                socket.send_to(&answer(&request[..length]), from).await.unwrap();
            }
        });
        return Router { address, own_address: HOME, search: (address, 9).into() };
    }
    panic!("no loopback address has PCP's port free");
}

/// RFC 6887, sections 7.2 and 11.1.
fn pcp(request: &[u8]) -> Vec<u8> {
    assert_eq!(
        (&request[..2], request[36], &request[40..42]),
        (&[2, 1][..], 17, &PORT.get().to_be_bytes()[..])
    );
    let (port, ip) = (PUBLIC_PORT.to_be_bytes(), PUBLIC.to_ipv6_mapped().octets());
    [&[2, 0x81, 0, 0][..], &LEASE_S.to_be_bytes(), &[0; 16], &request[24..42], &port, &ip].concat()
}

/// RFC 6886, sections 3.2, 3.3 and 3.5.
fn nat_pmp(request: &[u8]) -> Vec<u8> {
    let head = |result| [0, 0x80 | request[1], 0, result, 0, 0, 0, 1];
    match request {
        [0, 0] => [&head(0)[..], &PUBLIC.octets()].concat(),
        [0, 1, ..] => {
            [&head(0)[..], &request[4..6], &PUBLIC_PORT.to_be_bytes(), &LEASE_S.to_be_bytes()].concat()
        }
        _ => head(1).to_vec(),
    }
}

fn not_authorised(request: &[u8]) -> Vec<u8> {
    let mut answer = pcp(request);
    answer[3] = 2;
    answer
}

/// Gives the error code with which a router refuses a request for a mapping, if it does.
type Refusal = fn(&str) -> Option<u16>;

fn upnp_page(request: &str, refusal: Refusal) -> String {
    const SERVICE: &str = "urn:schemas-upnp-org:service:WANIPConnection:1";
    let soap = |body: String| {
        format!(r#"<s:Envelope xmlns:s="s" xmlns:u="{SERVICE}"><s:Body>{body}</s:Body></s:Envelope>"#)
    };
    if request.starts_with("GET /root") {
        format!(
            "<root><device><serviceList><service><serviceType>{SERVICE}</serviceType>\
             <SCPDURL>/actions</SCPDURL><controlURL>/control</controlURL></service></serviceList></device></root>"
        )
    } else if request.starts_with("GET /actions") {
        let arguments =
            ["NewExternalPort", "NewProtocol", "NewInternalPort", "NewInternalClient", "NewLeaseDuration"]
                .map(|name| format!("<argument><name>{name}</name><direction>in</direction></argument>"));
        format!(
            "<scpd><actionList><action><name>AddPortMapping</name>\
             <argumentList>{}</argumentList></action></actionList></scpd>",
            arguments.concat()
        )
    } else if request.contains("#AddPortMapping") {
        assert!(request.contains("<NewInternalPort>4000<") && request.contains("<NewProtocol>UDP<"));
        soap(refusal(request).map_or("<u:AddPortMappingResponse/>".into(), |code| {
            format!(
                "<s:Fault><detail><UPnPError><errorCode>{code}</errorCode>\
                 <errorDescription>no</errorDescription></UPnPError></detail></s:Fault>"
            )
        }))
    } else {
        let address = format!("<NewExternalIPAddress>{PUBLIC}</NewExternalIPAddress>");
        soap(format!("<u:GetExternalIPAddressResponse>{address}</u:GetExternalIPAddressResponse>"))
    }
}

/// Returns where it listens for searches.
async fn serve_upnp(address: Ipv4Addr, refusal: Refusal) -> SocketAddr {
    let (searches, web) =
        (UdpSocket::bind((address, 0)).await.unwrap(), TcpListener::bind((address, 0)).await.unwrap());
    let (search, location) = (searches.local_addr().unwrap(), web.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((_, from)) = searches.recv_from(&mut [0; 1500]).await {
            let answer = format!("HTTP/1.1 200 OK\r\nLOCATION: http://{location}/root\r\n\r\n");
            searches.send_to(answer.as_bytes(), from).await.unwrap();
        }
    });
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = web.accept().await {
            let mut request = String::new();
            while !(request.starts_with("GET") && request.ends_with("\r\n\r\n")
                || request.ends_with("</s:Envelope>"))
            {
                request.push(stream.read_u8().await.unwrap().into());
            }
            let page = upnp_page(&request, refusal);
            let head =
                format!("HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {}\r\n\r\n", page.len());
            stream.write_all((head + &page).as_bytes()).await.unwrap();
        }
    });
    search
}

#[tokio::test]
async fn pcp_and_nat_pmp_mappings_are_made_and_renewed() {
    for protocol in [pcp, nat_pmp] {
        let (router, (reports, mut reported)) = (router(protocol).await, unbounded_channel());
        let keeper = tokio::spawn(router.keep_mapped(PORT, move |public| reports.send(public).unwrap()));
        for _ in 0..2 {
            assert_eq!(reported.recv().await.unwrap(), Some((PUBLIC, PUBLIC_PORT).into()));
        }
        keeper.abort();
    }
}

#[tokio::test]
async fn a_router_that_turns_up_late_is_asked_and_one_that_goes_is_forgotten() {
    let (router, (reports, mut reported)) = (router(pcp).await, unbounded_channel());
    let found = std::cell::Cell::new(None);
    let story = async {
        for (now, public) in [(Some(router), Some((PUBLIC, PUBLIC_PORT).into())), (None, None)] {
            found.set(now);
            while reported.recv().await.unwrap() != public {}
        }
    };
    let follow = follow_router(async || found.get(), PORT, |public| reports.send(public).unwrap());
    tokio::select! {
        biased;
        never = follow => never,
        outcome = tokio::time::timeout(std::time::Duration::from_secs(120), story) => outcome.unwrap(),
    }
}

#[tokio::test]
async fn upnp_is_tried_when_pcp_is_refused() {
    let router = router(not_authorised).await;
    let router = Router { search: serve_upnp(router.address, |_| None).await, ..router };
    assert_eq!(router.map(PORT).await.unwrap().public, (PUBLIC, PORT.get()).into());
}

#[tokio::test]
async fn a_router_that_forwards_nothing_is_an_error_and_not_a_hang() {
    let refusal = router(not_authorised).await.map(PORT).await.unwrap_err();
    assert!(refusal.to_string().contains("the node works without"));
}

fn port_in_use(request: &str) -> Option<u16> {
    request.contains("<NewExternalPort>4000<").then_some(718)
}

fn only_permanent(request: &str) -> Option<u16> {
    (!request.contains("<NewLeaseDuration>0<")).then_some(725)
}

#[tokio::test]
async fn a_upnp_port_stays_the_same_on_renewal_even_if_leases_are_permanent_or_the_first_choice_is_taken() {
    let refusals: [Refusal; 3] =
        [only_permanent, port_in_use, |request| port_in_use(request).or(only_permanent(request))];
    for (refusal, is_first_choice) in refusals.into_iter().zip([true, false, false]) {
        let router = router(not_authorised).await;
        let router = Router { search: serve_upnp(router.address, refusal).await, ..router };
        let mut held = Held::default();
        let first = router.map_or_renew(PORT, &mut held).await.unwrap();
        assert_eq!(first.public.port() == PORT.get(), is_first_choice);
        assert_eq!(router.map_or_renew(PORT, &mut held).await.unwrap(), first);
    }
}
