//! Keeps the computer's other users out. Anyone can connect to localhost, and whoever has the page has its token.

use std::net::SocketAddr;

/// Whether the system says who has opened a connection. Where it doesn't, the page's address must hold a key.
pub const IS_KNOWN: bool = cfg!(target_os = "linux");

/// Whether this process's user, or root, has the connection from `caller` to `port`.
#[cfg(target_os = "linux")]
pub fn is_own_user(caller: SocketAddr, port: u16) -> bool {
    use std::os::unix::fs::MetadataExt;
    /// The table gives root as the user of a connection that is closing.
    const ESTABLISHED: &str = "01";

    let (SocketAddr::V4(caller), Ok(own)) = (caller, std::fs::metadata("/proc/self")) else { return false };
    let written =
        |ip: std::net::Ipv4Addr, port: u16| format!("{:08X}:{port:04X}", u32::from_ne_bytes(ip.octets()));
    let ends = [written(*caller.ip(), caller.port()), written(std::net::Ipv4Addr::LOCALHOST, port)];
    // A reading can miss a line while other connections come and go.
    let mut tables = (0..3).map(|_| std::fs::read_to_string("/proc/net/tcp").unwrap_or_default());
    let is_ours = |line: &str| {
        let fields: Vec<_> = line.split_whitespace().collect();
        let [_, from, to, ESTABLISHED, _, _, _, user, ..] = fields[..] else { return false };
        ends == [from, to] && user.parse().is_ok_and(|user: u32| user == 0 || user == own.uid())
    };
    tables.any(|table| table.lines().any(is_ours))
}

#[cfg(not(target_os = "linux"))]
pub fn is_own_user(_caller: SocketAddr, _port: u16) -> bool {
    false
}

/// That of this process's pages, which may follow one another.
pub fn key() -> &'static str {
    static KEY: std::sync::OnceLock<String> = std::sync::OnceLock::new();
    KEY.get_or_init(|| hex::encode(rand::random::<[u8; 16]>()))
}

pub fn with_key(url: &str) -> String {
    format!("{url}/?{}", key())
}

/// What the node's own user must open.
pub fn address(url: &str) -> String {
    if IS_KNOWN { url.into() } else { with_key(url) }
}
