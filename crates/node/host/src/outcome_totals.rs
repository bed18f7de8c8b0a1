//! Turns callers' running totals of row outcomes into what is new, so that no row counts twice however messages are
//! lost, repeated or reordered. No clock and no I/O.

use std::collections::BTreeMap;
use std::time::Instant;

use hivemesh_ids::{ClientId, PeerId};
use hivemesh_protocol::calls::{OutcomeTotals, RowOutcomes};

use crate::admission::CALLERS_MAX;

#[derive(Default)]
pub struct LastTotals(BTreeMap<PeerId, Report>);

struct Report {
    client: ClientId,
    totals: OutcomeTotals,
    heard: Instant,
}

impl LastTotals {
    /// The first totals of a series bring nothing new, since this host may have counted them before it restarted. A
    /// trainer's first message to a host is a keepalive, so they are usually zero.
    pub fn advance(
        &mut self,
        caller: PeerId,
        client: ClientId,
        totals: OutcomeTotals,
        now: Instant,
    ) -> RowOutcomes {
        if self.0.len() >= CALLERS_MAX && !self.0.contains_key(&caller) {
            let oldest = self.0.iter().min_by_key(|(_, report)| report.heard).map(|(&oldest, _)| oldest);
            oldest.and_then(|oldest| self.0.remove(&oldest));
        }
        let last = self.0.entry(caller).or_insert(Report { client, totals, heard: now });
        if last.client != client || last.totals.series < totals.series {
            (last.client, last.totals) = (client, totals);
        }
        if last.totals.series > totals.series {
            return RowOutcomes::default();
        }
        last.heard = now;
        let raise = |last: &mut u64, total: u64| {
            let more = total.saturating_sub(*last);
            *last += more;
            u32::try_from(more).unwrap_or(u32::MAX)
        };
        RowOutcomes {
            used: raise(&mut last.totals.used, totals.used),
            dropped: raise(&mut last.totals.dropped, totals.dropped),
        }
    }
}

#[test]
#[allow(clippy::disallowed_methods, reason = "any instant will do")]
fn a_row_counts_once_through_repeats_reordering_and_restarts() {
    let (mut last, now) = (LastTotals::default(), Instant::now());
    let mut report = |client, series, used, dropped| {
        let totals = OutcomeTotals { series, used, dropped };
        let new = last.advance(PeerId([1; 32]), ClientId(client), totals, now);
        (new.used, new.dropped)
    };
    assert_eq!(report(1, 5, 900, 90), (0, 0), "they are from before the host started");
    assert_eq!(report(1, 5, 950, 92), (50, 2));
    assert_eq!(report(1, 5, 950, 92), (0, 0));
    assert_eq!(report(1, 5, 920, 91), (0, 0));
    assert_eq!(report(1, 5, 960, 92), (10, 0));

    assert_eq!(report(1, 6, 0, 0), (0, 0));
    assert_eq!(report(1, 5, 960, 92), (0, 0));
    assert_eq!(report(1, 6, 7, 1), (7, 1));

    assert_eq!(report(2, 1, 0, 0), (0, 0), "the caller has restarted");
    assert_eq!(report(2, 1, 3, 0), (3, 0));
}
