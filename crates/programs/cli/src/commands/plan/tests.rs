//! The forecast, as the command line asks for it, against measured runs and against itself.

use clap::Parser;
use hivemesh_world::Rng;
use rand::seq::IndexedRandom;
use rand::{Rng as _, SeedableRng};
use serde_json::Value;

use super::*;

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    args: Args,
}

fn forecast(flags: &str, bench: &Bench) -> Forecast {
    let args = Command::parse_from(format!("plan --days 30 {flags}").split_whitespace()).args;
    args.plan(args.preset.as_deref().unwrap(), bench).unwrap().forecast
}

/// Of a run of `loom` on 10 to 50 Mbps and three cores, with 30% behind NAT. Its report's limit says how fast the arithmetic was at the time.
fn assert_within_a_quarter(report: &str) {
    let (report, number): (Value, _) =
        (serde_json::from_str(report).unwrap(), |value: &Value| value.as_f64().unwrap());
    let (members, mut bench) = (number(&report["nodes"]), Bench::recorded());
    let token_ms = 1e3 * 3.0 * members / number(&report["limit_tokens_per_s"]);
    let (slower, each) = (token_ms / bench.cpu_ms_per_token, &mut bench.ms_per_token);
    [&mut each.trunk, &mut each.experts, &mut each.optimizers].into_iter().for_each(|ms| *ms *= slower);
    let forecast = forecast(
        &format!("--preset loom --volunteers {members} --memory-mb 6000 --open 70 --symmetric 5"),
        &bench,
    );
    let sent: f64 = report["bytes"].as_object().unwrap().values().map(number).sum();
    for (what, forecast, measured) in [
        ("tokens", forecast.useful_tokens_per_s, number(&report["useful_tokens_per_s"])),
        ("bytes", forecast.upload_bytes_per_s, sent / number(&report["train_s"])),
    ] {
        assert!(
            (0.75..1.25).contains(&(forecast / measured)),
            "{forecast} {what} a second, and not {measured}"
        );
    }
}

/// [`Efficiency::MEASURED`] is from this run.
#[test]
fn the_forecast_is_within_a_quarter_of_the_whole_looms_real_rate_and_traffic() {
    assert_within_a_quarter(include_str!("../../../../../../docs/results/whole-loom-groups-1601.json"));
}

#[test]
fn the_forecast_is_within_a_quarter_of_a_later_run_that_it_was_not_fitted_to() {
    assert_within_a_quarter(include_str!("../../../../../../docs/results/whole-loom-rc5-1601.json"));
}

/// The useful tokens a second of one member, in each of the windows of a run's table.
fn rates_in(table: &str) -> Vec<f64> {
    let row = table.lines().find_map(|line| line.trim().strip_prefix("tokens/s a member: useful")).unwrap();
    row.split_whitespace().map(|rate| rate.parse().unwrap()).collect()
}

/// The limit of open hosts was made with this run in view. Its first three minutes were its start.
#[test]
fn the_forecast_is_within_a_quarter_of_a_thousand_members_that_are_mostly_behind_nat() {
    let rates = rates_in(include_str!("../../../../../../docs/results/hollow-crowd-1603.txt"));
    let forecast = forecast("--preset loom --volunteers 1000 --memory-mb 6000", &Bench::recorded());
    let measured = 1000.0 * rates[3..].iter().sum::<f64>() / rates[3..].len() as f64;
    assert!(
        (0.75..1.25).contains(&(forecast.useful_tokens_per_s / measured)),
        "{forecast:?}, and not {measured}"
    );
    assert!(forecast.are_hosts_full && forecast.processor_bound_share == 0.0, "{forecast:?}");
}

#[test]
fn fewer_open_members_and_more_symmetric_routers_each_cost_tokens() {
    let rate = |routers| {
        let flags = format!("--preset loom --volunteers 1000 {routers}");
        forecast(&flags, &Bench::recorded()).useful_tokens_per_s
    };
    let rates =
        ["--open 100", "--open 25 --symmetric 15", "--open 25 --symmetric 30", "--open 10 --symmetric 30"]
            .map(rate);
    assert!(rates.is_sorted_by(|one, next| one > next) && rates[3] > 0.0, "{rates:?}");
}

#[test]
fn more_volunteers_are_never_forecast_to_be_slower() {
    let (mut rng, bench) = (Rng::seed_from_u64(1), Bench::recorded());
    for _ in 0..100 {
        let choices: [&[&str]; 7] = [
            &[
                "--preset tiny",
                "--preset small",
                "--preset medium",
                "--preset loom",
                "--preset loom --set grid=[32,16,16]",
            ],
            &["", "--up-mbps 2", "--up-mbps 5-20 --down-mbps 100", "--up-mbps 10-1000"],
            &["", "--open 100", "--open 5 --symmetric 95", "--open 5 --symmetric 50"],
            &["", "--cores 0.5", "--cores 16"],
            &["", "--cards 10", "--cards 100"],
            &["", "--hours 5", "--hours 5 --same-hours"],
            &["", "--monthly-gb 100", "--monthly-gb 2000"],
        ];
        let flags = choices.map(|choices| *choices.choose(&mut rng).unwrap()).join(" ");
        // The groups change just after 513, 1,025, 2,049 and so on.
        let drawn = (0..8).map(|_| 10_f64.powf(rng.random_range(0.5..5.9)) as u32);
        let mut sizes = Vec::from_iter(drawn.chain([513, 1025, 2049]).flat_map(|size| [size, size + 1]));
        sizes.sort_unstable();
        let rate = |size| forecast(&format!("{flags} --volunteers {size}"), &bench).useful_tokens_per_s;
        let rates = Vec::from_iter(sizes.iter().map(rate));
        assert!(rates.is_sorted_by(|one, next| *one <= next * (1.0 + 1e-12)), "{flags}: {sizes:?} {rates:?}");
        assert!(rates[0] < rates[rates.len() - 1], "{flags}: {rates:?}");
    }
}
