//! `report.html`: one file with no scripts and nothing to fetch.

use std::collections::{BTreeMap, BTreeSet};

use hivemesh_world::Readings;

use super::BIN_S;
use super::data::RunData;
use super::plot::Stroke::{Dashed, Marked, Solid};
use super::plot::{AMBER, BLUE, Burst, GREEN, GREY, RED, Series, TimeLine, VIOLET};
use super::spread::ratio;
use super::summary::{number, percent, seconds};
use super::{Figures, incidents};
use crate::check::Verdict;

pub fn render(run: Option<(&Figures, &RunData)>, verdict: &Verdict) -> String {
    let name = run.map_or("a history".into(), |(figures, _)| escape(&figures.name));
    let about = run.map_or(String::new(), |(figures, _)| {
        format!("{} nodes · {} s · seed {}", figures.nodes, figures.train_s, figures.seed)
    });
    let (class, outcome) = match verdict.promises.violations() {
        _ if run.is_some_and(|(figures, _)| figures.void.is_some()) => ("bad", "void".into()),
        0 => ("good", "every promise held".into()),
        count => ("bad", format!("{count} violations")),
    };
    let (cards, charts, tables) = run.map_or_else(Default::default, |(figures, data)| {
        (cards(figures), charts(figures, data) + &time_tables(figures), tables(figures))
    });
    format!(
        r#"<!doctype html><html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">
<title>Hivemesh: {name}</title><style>{style}</style>
<header><h1>Hivemesh <b>{name}</b></h1><span>{about}</span><span class="badge {class}">{outcome}</span></header>
<div class="cards">{cards}</div>{remarks}{charts}<div class="tables">{promises}{tables}</div></html>
"#,
        style = include_str!("page.css"),
        remarks = remarks(run.map(|(figures, _)| figures), verdict),
        promises = promises(verdict),
    )
}

fn cards(figures: &Figures) -> String {
    let link_share = percent(ratio(figures.useful_tokens_per_s, figures.limit_tokens_per_s));
    let cards = [
        (
            format!("time to {} bits per byte", figures.target_bpb),
            seconds(figures.time_to_target_s),
            format!("3.53: {}", seconds(figures.time_to_3_53_s)),
        ),
        (
            "saved bits per byte".into(),
            number(figures.final_bpb()),
            format!("{} with the experts reset", number(figures.experts_reset_bpb)),
        ),
        (
            "useful tokens/s".into(),
            number(figures.useful_tokens_per_s),
            format!("{link_share} of what links and processors allow"),
        ),
        (
            "calls that succeeded".into(),
            percent(figures.calls_ok_share()),
            format!("of {}", figures.calls.values().sum::<u64>()),
        ),
    ];
    cards
        .map(|(name, value, note)| format!("<section><h2>{name}</h2><b>{value}</b><p>{note}</p></section>"))
        .concat()
}

fn remarks(figures: Option<&Figures>, verdict: &Verdict) -> String {
    let broken = verdict.promises.each().into_iter().flat_map(|(name, tally)| {
        tally
            .examples
            .iter()
            .map(move |example| format!("BROKEN ({name}) at {:.1} s: {}", example.t, example.what))
    });
    let lost =
        verdict.losses.iter().map(|loss| format!("LOST: every copy of {} at {}", loss.part, loss.lost));
    let remarks = broken.chain(lost).chain(figures.into_iter().flat_map(Figures::incidents));
    let items: String = remarks.map(|remark| format!("<li>{}</li>", escape(&remark))).collect();
    if items.is_empty() { items } else { format!("<ul>{items}</ul>") }
}

fn time_line(data: &RunData) -> TimeLine {
    let kinds: BTreeSet<_> = data.faults.all().map(|(_, fault)| fault.kind.as_str()).collect();
    let describe = |burst: Vec<(&str, &crate::faults::FaultInterval)>| Burst {
        kind: burst[0].1.kind.replace('_', " "),
        nodes: burst.len(),
        from: burst[0].1.from,
        until: burst.iter().map(|(_, fault)| fault.until).fold(0.0, f64::max),
    };
    let faults = kinds.into_iter().flat_map(|kind| incidents::bursts(data, kind)).map(describe).collect();
    TimeLine { train_s: data.train_s, faults }
}

fn charts(figures: &Figures, data: &RunData) -> String {
    let line = time_line(data);
    let binned = |name, stroke, value: &dyn Fn(&Readings) -> Option<f64>| {
        let middles = (0..).map(|bin| (f64::from(bin) + 0.5) * BIN_S as f64);
        let points = middles.zip(&data.binned).filter_map(|(t, meter)| Some((t, value(meter)?))).collect();
        Series { name, stroke, points }
    };
    let quantile = |name, stroke, of, share| {
        binned(name, stroke, &|meter| Some(meter.histograms.get::<str>(of)?.quantile(share)))
    };
    let failed = |name, stroke, outcomes: &[&str]| {
        let count =
            |meter: &Readings| outcomes.iter().map(|outcome| meter.counter("calls", outcome)).sum::<u64>();
        binned(name, stroke, &|meter| ratio(100.0 * count(meter) as f64, meter.total("calls") as f64))
    };
    let others =
        figures.calls.keys().map(String::as_str).filter(|name| !["ok", "busy", "timeout"].contains(name));
    let target = [0.0, figures.train_s].map(|t| (t, figures.target_bpb)).into();
    let live: Vec<_> = figures.live_bpb.iter().map(|&(t, _, bpb)| (t, bpb)).collect();
    let mut loss = vec![
        Series { name: "saved model", stroke: Marked(AMBER), points: figures.saved_bpb.clone() },
        Series { name: "target", stroke: Dashed(GREY), points: target },
    ];
    loss.extend((!live.is_empty()).then_some(Series {
        name: "scored by the swarm",
        stroke: Solid(BLUE),
        points: live,
    }));
    let points = figures.useful_tokens.iter().map(|&(t, rate)| (t - BIN_S as f64 / 2.0, rate)).collect();
    let latency = [
        quantile("step p50", Solid(BLUE), "step_s", 0.5),
        quantile("step p99", Dashed(BLUE), "step_s", 0.99),
        quantile("call p50", Solid(VIOLET), "call_s", 0.5),
        quantile("call p99", Dashed(VIOLET), "call_s", 0.99),
    ];
    let failures = [
        failed("busy", Solid(AMBER), &["busy"]),
        failed("timeout", Solid(RED), &["timeout"]),
        failed("other", Solid(GREY), &others.collect::<Vec<_>>()),
    ];
    let charts = [
        line.chart("Held-out loss, bits per byte", 230, false, &loss),
        line.chart(
            "Useful tokens a second",
            140,
            true,
            &[Series { name: "all trainers", stroke: Solid(GREEN), points }],
        ),
        line.chart("Latency, seconds", 140, true, &latency),
        line.chart("Calls that failed, % (without storms)", 110, true, &failures),
        line.lanes(),
    ];
    format!("<section>{}</section>", charts.concat())
}

fn table(heads: &[&str], rows: impl IntoIterator<Item = Vec<String>>) -> String {
    let heads: String = heads.iter().map(|head| format!("<th>{head}</th>")).collect();
    let cells =
        |row: Vec<String>| row.iter().map(|cell| format!("<td>{}</td>", escape(cell))).collect::<String>();
    let rows: String = rows.into_iter().map(|row| format!("<tr>{}</tr>", cells(row))).collect();
    format!("<section><table><tr>{heads}</tr>{rows}</table></section>")
}

fn time_tables(figures: &Figures) -> String {
    figures.time.each().map(|time| table(&time.heads(), time.rows(number))).collect()
}

fn promises(verdict: &Verdict) -> String {
    let tallies = verdict.promises.each().map(|(name, tally)| {
        vec![name.replace('_', " "), tally.checked.to_string(), tally.violations.to_string()]
    });
    let exercised = &verdict.exercised;
    let rows = [
        ("gradients sent again", exercised.resent_gradients),
        ("refused as duplicates", exercised.refused_as_duplicate),
        ("refused as stale", exercised.refused_as_stale),
        ("joins excused", exercised.joins_excused),
        ("lookups with a host long dead", exercised.lookups_with_a_host_long_dead),
    ];
    table(&["Promise", "checked", "broken"], tallies)
        + &table(
            &["Put to the test", "times"],
            rows.map(|(name, times)| vec![name.into(), times.to_string()]),
        )
}

fn tables(figures: &Figures) -> String {
    let spreads = figures.spreads().map(|(name, spread)| {
        vec![name.into(), spread.n.to_string(), number(spread.p50), number(spread.p99), number(spread.max)]
    });
    let counts = |counts: &BTreeMap<String, u64>, unit: f64| -> Vec<_> {
        let total = counts.values().sum::<u64>() as f64;
        let row = |(name, &count): (&String, &u64)| {
            vec![
                name.clone(),
                number(count as f64 / unit),
                percent((total > 0.0).then(|| count as f64 / total)),
            ]
        };
        counts.iter().map(row).collect()
    };
    [
        table(&["Spread", "n", "p50", "p99", "max"], spreads),
        table(&["Balance", ""], figures.shares().map(|(name, value)| vec![name.into(), value])),
        table(&["Bytes sent", "MB", "share"], counts(&figures.bytes, 1e6)),
        table(&["Calls", "count", "share"], counts(&figures.calls, 1.0)),
    ]
    .concat()
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}
