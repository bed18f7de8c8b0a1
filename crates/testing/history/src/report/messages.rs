//! What each kind of message cost.

use std::collections::BTreeMap;

use hivemesh_world::Readings;
use serde::Serialize;

/// The bytes are those of bodies, each counted once however often it was retransmitted.
#[derive(Clone, Debug, Serialize)]
pub struct MessageFigures {
    pub requests: u64,
    pub request_bytes: u64,
    pub reply_bytes: u64,
}

/// By the name of the request.
pub fn by_kind(meter: &Readings) -> BTreeMap<String, MessageFigures> {
    let figures = |kind: &str| MessageFigures {
        requests: meter.counter("requests", kind),
        request_bytes: meter.counter("request_bytes", kind),
        reply_bytes: meter.counter("reply_bytes", kind),
    };
    let kinds = ["request_bytes", "reply_bytes"].into_iter().filter_map(|name| meter.counters.get(name));
    kinds.flat_map(BTreeMap::keys).map(|kind| (kind.to_string(), figures(kind))).collect()
}

/// Every byte that was sent: the bodies of each kind of message with its replies, and the kinds of overhead.
pub fn bytes_by_kind(meter: &Readings) -> BTreeMap<String, u64> {
    let bodies = by_kind(meter).into_iter().map(|(kind, sent)| (kind, sent.request_bytes + sent.reply_bytes));
    let overhead = meter.counters.get("overhead_bytes").into_iter().flatten();
    let mut bytes: BTreeMap<_, _> =
        bodies.chain(overhead.map(|(kind, &sent)| (kind.to_string(), sent))).collect();
    let rest = meter.total("bytes_sent").saturating_sub(bytes.values().sum());
    bytes.insert("headers_and_resends".into(), rest);
    bytes
}

#[test]
fn bodies_and_overhead_add_up_to_what_was_sent() {
    let meter = hivemesh_world::Meter::default();
    meter.count("bytes_sent", "calls", 1000);
    meter.count("request_bytes", "Forward", 400);
    meter.count("reply_bytes", "Forward", 300);
    meter.count("reply_bytes", "Pull", 100);
    meter.count("overhead_bytes", "parity", 50);
    let expected = [("Forward", 700), ("Pull", 100), ("parity", 50), ("headers_and_resends", 150)];
    assert_eq!(bytes_by_kind(&meter.readings()), expected.map(|(kind, bytes)| (kind.into(), bytes)).into());
}
