use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::process::Command;

use super::*;

/// A server on loopback that talks to each caller in turn. Returns its address.
fn listen(mut talk: impl FnMut(TcpStream) + Send + 'static) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || listener.incoming().flatten().for_each(&mut talk));
    address
}

fn reply(mut stream: impl Read + Write, answer: &[u8]) {
    let (mut request, mut byte) = (Vec::new(), [0]);
    while !request.ends_with(b"\r\n\r\n") && stream.read_exact(&mut byte).is_ok() {
        request.extend(byte);
    }
    let _ = stream.write_all(answer).and_then(|()| stream.flush());
}

/// A server on loopback that gives these answers in turn. Returns its URL.
fn serve(answers: Vec<Vec<u8>>) -> String {
    let mut answers = answers.into_iter();
    format!("http://{}", listen(move |stream| reply(stream, &answers.next().unwrap_or_default())))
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

#[tokio::test]
async fn downloads_together_keep_to_the_pace_of_a_node_that_backs_off() {
    let [one, other] = [(); 2].map(|()| on_the_web(&[serve(vec![answer("200 OK", 300_000)])]));
    set_pace(Some(300_000));
    let began = Instant::now();
    let pieces = tokio::join!(one.fetch("piece"), other.fetch("piece"));
    assert_eq!([pieces.0, pieces.1].map(|piece| piece.unwrap().len()), [300_000; 2]);
    assert!(began.elapsed() >= Duration::from_secs(2));
    set_pace(None);
}

#[test]
fn a_mirror_is_left_alone_for_as_long_as_it_asks() {
    let date = httpdate::fmt_http_date(SystemTime::now() + Duration::from_secs(1000));
    for (head, wait_s) in [
        ("429 Slow down\r\nRetry-After: 300", 300),
        (&format!("503 Busy\r\nRetry-After: {date}"), 1000),
        ("429 Slow down", 60),
        ("429 Slow down\r\nRetry-After: soon", 60),
        ("429 Slow down\r\nRetry-After: 18446744073709551615", 3600),
    ] {
        let url = serve(vec![answer(head, 0), answer("200 OK", 3)]);
        let (site, start) = (Site::new(&url, std::slice::from_ref(&url)), Instant::now());
        let at = |seconds| site.get("piece", start + Duration::from_secs(seconds));
        assert_eq!([at(0), at(wait_s * 9 / 10), at(wait_s)], [None, None, Some(vec![7; 3])], "{head}");
    }
}

#[test]
fn a_mirror_that_keeps_failing_is_named_with_the_reason_until_it_works() {
    let url = serve([vec![answer("403 Forbidden", 0); 3], vec![answer("200 OK", 3)]].concat());
    let site = Site::new(&url, std::slice::from_ref(&url));
    let troubles = [(); 4].map(|()| {
        site.get("piece", Instant::now());
        site.trouble()
    });
    assert_eq!(troubles, [None, None, Some(format!("{url}: http status: 403")), None]);
}

/// A test that needs other environment variables starts itself again, and there only fetches from this URL.
const FETCH_ONLY: &str = "HIVEMESH_TEST_FETCH_ONLY";

async fn has_only_fetched() -> bool {
    let Ok(url) = std::env::var(FETCH_ONLY) else { return false };
    eprint!("{}", on_the_web(&[url]).fetch("piece").await.map_or(0, |piece| piece.len()));
    true
}

/// The bytes that a process with only these `variables` gets from `url`.
fn fetched_with(variables: &[(&str, &str)], url: &str) -> usize {
    said_with(&[variables, &[(FETCH_ONLY, url)]].concat()).parse().unwrap()
}

/// What this test prints as errors in a process with only these `variables`.
fn said_with(variables: &[(&str, &str)]) -> String {
    let mut again = Command::new(std::env::current_exe().unwrap());
    again.args(["--exact", std::thread::current().name().unwrap(), "--nocapture"]);
    let output = again.env_clear().envs(variables.iter().copied()).output().unwrap();
    String::from_utf8_lossy(&output.stderr).into()
}

/// It takes a SOCKS 5 greeting and a request for an IPv4 address, and then answers by itself.
fn socks_proxy(bytes: usize) -> String {
    let address = listen(move |mut stream| {
        let mut greeting = [0; 2];
        stream.read_exact(&mut greeting).unwrap();
        stream.read_exact(&mut vec![0; greeting[1].into()]).unwrap();
        stream.write_all(&[5, 0]).unwrap();
        stream.read_exact(&mut [0; 10]).unwrap();
        stream.write_all(&[5, 0, 0, 1, 0, 0, 0, 0, 0, 0]).unwrap();
        reply(stream, &answer("200 OK", bytes));
    });
    format!("socks5://{address}")
}

#[tokio::test]
async fn the_proxy_is_chosen_as_curl_chooses_it() {
    if has_only_fetched().await {
        return;
    }
    // The length of an answer tells who gave it.
    let (directly, by_http, by_socks) = (1, 2, 3);
    let (url, http) = (serve(vec![answer("200 OK", directly); 9]), serve(vec![answer("200 OK", by_http); 9]));
    let socks = socks_proxy(by_socks);
    assert_eq!(fetched_with(&[("http_proxy", "")], &url), directly);
    assert_eq!(fetched_with(&[("ALL_PROXY", &socks)], &url), by_socks);
    assert_eq!(fetched_with(&[("ALL_PROXY", &socks), ("http_proxy", &http)], &url), by_http);
    assert_eq!(fetched_with(&[("https_proxy", &socks), ("HTTP_PROXY", &http)], &url), by_http);
    assert_eq!(fetched_with(&[("http_proxy", &http), ("NO_PROXY", "localhost, 127.0.0.1")], &url), directly);
}

#[tokio::test]
async fn a_mirror_is_trusted_if_the_system_trusts_it() {
    if has_only_fetched().await {
        return;
    }
    let own = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let key = rustls::pki_types::PrivatePkcs8KeyDer::from(own.signing_key.serialize_der());
    let tls =
        rustls::ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let tls = tls.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let tls = Arc::new(tls.with_single_cert(vec![own.cert.der().clone()], key.into()).unwrap());
    let address = listen(move |stream| {
        let connection = rustls::ServerConnection::new(tls.clone()).unwrap();
        reply(rustls::StreamOwned::new(connection, stream), &answer("200 OK", 3));
    });
    let (url, trusted) = (format!("https://{address}"), tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&trusted, own.cert.pem()).unwrap();
    assert_eq!(fetched_with(&[], &url), 0);
    assert_eq!(fetched_with(&[("SSL_CERT_FILE", trusted.path().to_str().unwrap())], &url), 3);
}

/// The proxy answers by itself, so nothing goes to the places that are named.
#[tokio::test]
async fn a_proxy_is_asked_for_no_private_place_that_a_mirror_redirects_to() {
    if has_only_fetched().await {
        return;
    }
    for place in
        ["http://127.0.0.2:9", "https://127.0.0.2:9", "https://localhost:9", "//127.0.0.2:9", "itself"]
    {
        let asked = Arc::new(AtomicU64::new(0));
        let count = asked.clone();
        let proxy = listen(move |stream| {
            let to = place.replace("itself", &format!("http://{}", stream.local_addr().unwrap()));
            match count.fetch_add(1, Ordering::Relaxed) {
                0 => reply(stream, &answer(&format!("302 Found\r\nLocation: {to}/admin"), 0)),
                _ => reply(stream, &answer("403 Forbidden", 0)),
            }
        });
        fetched_with(&[("http_proxy", &format!("http://{proxy}"))], &serve(Vec::new()));
        assert_eq!(asked.load(Ordering::Relaxed), 1, "{place}");
    }
}

#[tokio::test]
async fn a_mirror_that_gives_a_web_page_is_named_and_hides_no_sound_one() {
    let path = hivemesh_corpus::Digest::of(&[7; 3]).nested_name();
    let urls = [5, 3].map(|bytes| serve(vec![answer("200 OK", bytes); 40]));
    let mirror = on_the_web(&urls);
    for _ in 0..20 {
        assert_eq!(mirror.fetch(&path).await, Some(vec![7; 3].into()));
    }
    let site = Site::new(&urls[0], &urls);
    assert_eq!([(); 3].map(|()| site.get(&path, Instant::now())), [None, None, None]);
    assert!(site.trouble().unwrap().contains("another file"));
}

/// It runs itself again with the variables set, and connects to nothing.
#[test]
fn a_name_in_no_proxy_covers_its_whole_domain() {
    const EXEMPT: &str = "localhost, lab.test";
    if std::env::var("no_proxy").as_deref() == Ok(EXEMPT) {
        for host in ["lab.test", "files.lab.test", "a.b.lab.test", "slab.test", "lab.test.example"] {
            let url = format!("http://{host}/text");
            if agent::for_mirror(&url, &[]).config().proxy().unwrap().is_no_proxy(&url.parse().unwrap()) {
                eprintln!("{host}");
            }
        }
        return;
    }
    let said = said_with(&[("http_proxy", &serve(Vec::new())), ("no_proxy", EXEMPT)]);
    assert_eq!(said, "lab.test\nfiles.lab.test\na.b.lab.test\n");
}
