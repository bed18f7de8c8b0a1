//! Numbers as people say them.

use hivemesh_corpus::SourceShare;
use hivemesh_run::COUNT_UNITS;
pub use hivemesh_run::parse_count;

/// `1234` is `1.2k`.
pub fn count(number: f64) -> String {
    match COUNT_UNITS.into_iter().find(|&(size, _)| number >= size) {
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

/// In the largest unit of which there are at least two.
pub fn duration(seconds: u64) -> String {
    let units = [(86_400, "days"), (3600, "h"), (60, "min")];
    let (size, unit) = units.into_iter().find(|&(size, _)| seconds >= 2 * size).unwrap_or((1, "s"));
    format!("{:.0} {unit}", seconds as f64 / size as f64)
}

pub fn mbps(bytes_per_s: u64) -> f64 {
    bytes_per_s as f64 * 8e-6
}

/// `1 peer`, `2 peers`.
pub fn plural(count: usize, noun: &str) -> String {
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

/// Each source has its number, since names may repeat.
pub fn mix(sources: &[SourceShare]) -> String {
    let describe = |(source, number): (&SourceShare, usize)| {
        format!("#{number} {} {:.1}%", hivemesh_run::plain_text(&source.name), 100.0 * source.share)
    };
    Vec::from_iter(sources.iter().zip(1..).map(describe)).join(", ")
}

pub fn cut_off_saves(custody: &hivemesh_custody::CustodyStatus) -> Option<String> {
    (custody.cut_off_saves > 0).then(|| {
        format!(
            "A restart cut off {} that this node had signed for. Such a save was most likely never confirmed, but it may have \
             been, so the folder is needed until the organiser gives `hivemesh order discard --all`.",
            plural(custody.cut_off_saves, "save")
        )
    })
}
