//! Numbers as people say them.

/// `1234` is `1.2k`.
pub fn count(number: f64) -> String {
    let units = [(1e12, "T"), (1e9, "B"), (1e6, "M"), (1e3, "k")];
    match units.into_iter().find(|&(size, _)| number >= size) {
        Some((size, unit)) => format!("{:.1}{unit}", number / size),
        None => format!("{number:.0}"),
    }
}

pub fn bytes(bytes: u64) -> String {
    if bytes >= 1_000_000_000 {
        format!("{:.1} GB", bytes as f64 / 1e9)
    } else {
        format!("{:.0} MB", bytes as f64 / 1e6)
    }
}

pub fn mbps(bytes_per_s: u64) -> f64 {
    bytes_per_s as f64 * 8e-6
}

/// `1 peer`, `2 peers`.
pub fn some(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

/// `a, b, c`, cut short if there are more than a line can take.
pub fn list(names: &[String]) -> String {
    const SHOWN_MAX: usize = 12;
    match names.split_at_checked(SHOWN_MAX).filter(|(_, rest)| !rest.is_empty()) {
        Some((shown, rest)) => format!("{} and {} more", shown.join(", "), rest.len()),
        None => names.join(", "),
    }
}
