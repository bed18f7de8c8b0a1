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

/// Of a run of `loom` on 10 to 50 Mbps and three cores. Its report's limit says how fast the arithmetic was at the time.
fn assert_within_a_quarter(report: &str) {
    let (report, number): (Value, _) =
        (serde_json::from_str(report).unwrap(), |value: &Value| value.as_f64().unwrap());
    let (members, mut bench) = (number(&report["nodes"]), Bench::recorded());
    let token_ms = 1e3 * 3.0 * members / number(&report["limit_tokens_per_s"]);
    let (slower, each) = (token_ms / bench.cpu_ms_per_token, &mut bench.ms_per_token);
    [&mut each.trunk, &mut each.experts, &mut each.optimizers].into_iter().for_each(|ms| *ms *= slower);
    let forecast = forecast(&format!("--preset loom --volunteers {members} --memory-mb 6000"), &bench);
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

#[test]
fn more_volunteers_are_never_forecast_to_be_slower() {
    let (mut rng, bench) = (Rng::seed_from_u64(1), Bench::recorded());
    for _ in 0..100 {
        let choices: [&[&str]; 6] = [
            &[
                "--preset tiny",
                "--preset small",
                "--preset medium",
                "--preset loom",
                "--preset loom --set grid=[32,16,16]",
            ],
            &["", "--up-mbps 2", "--up-mbps 5-20 --down-mbps 100", "--up-mbps 10-1000"],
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
