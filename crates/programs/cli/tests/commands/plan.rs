//! `hivemesh plan`, and `init` taking its advice.

use super::*;

#[test]
fn the_model_grows_with_the_volunteers_room_and_the_runs_length() {
    let workspace = Workspace::new();
    for (swarm, preset) in [
        ("4000 --tokens 250B", "loom"),
        ("4000 --days 30", "loom"),
        ("4000 --tokens 2B", "medium"),
        ("300 --tokens 20B --hours 4", "medium"),
        ("30 --tokens 20B", "medium"),
        ("30 --tokens 500M", "small"),
        ("5 --tokens 20M", "tiny"),
    ] {
        assert_eq!(workspace.json(&format!("plan --volunteers {swarm}"))["preset"], preset, "{swarm}");
    }
    workspace.run("init large --volunteers 4000");
    let large = fs::read_to_string(workspace.path("large/run.toml")).unwrap();
    assert!(large.contains("preset = \"loom\"") && large.contains("\ncouncils = 16"));
    workspace.run("init run --volunteers 30 --tokens 20B");
    assert!(fs::read_to_string(workspace.path("run/run.toml")).unwrap().contains("preset = \"medium\""));
}

#[test]
fn one_card_beats_a_club_and_not_thousands_for_a_week() {
    let workspace = Workspace::new();
    assert!(workspace.run("plan --volunteers 30 --days 7").contains("one card would do better"));
    assert_eq!(workspace.json("plan --volunteers 4000 --days 7")["one_card_is_sooner"], false);
}

#[test]
fn the_forecast_is_within_a_quarter_of_the_real_run_of_a_hundred_nodes() {
    let plan =
        Workspace::new().json("plan --volunteers 100 --tokens 20B --preset loom --cores 3 --memory-mb 6000");
    let number = |value: &Value| value.as_f64().unwrap();
    let report: Value =
        serde_json::from_str(include_str!("../../../../../docs/results/loom-half-1601.json")).unwrap();
    let sent: f64 = report["bytes"].as_object().unwrap().values().map(number).sum();
    let months = number(&report["nodes"]) * number(&report["train_s"]) / (30.0 * 86_400.0);
    let (rate, upload_gb) = (number(&report["useful_tokens_per_s"]), sent / months / 1e9);
    for (key, measured) in
        [("useful_tokens_per_s", rate), ("upload_gb_per_month", upload_gb), ("days", 20e9 / rate / 86_400.0)]
    {
        assert!(
            (0.75..1.25).contains(&(number(&plan[key]) / measured)),
            "{key} is {} and not {measured}",
            plan[key]
        );
    }
}

#[test]
fn an_impossible_plan_is_refused_with_its_cause() {
    let workspace = Workspace::new();
    workspace.refuses("plan --volunteers 30 --days 7 --preset loom", "volunteers online at once");
    workspace.refuses("plan --volunteers 30 --days 7 --memory-mb 10", "raise --memory-mb");
    for (flags, cause) in [
        ("--volunteers 0 --days 1", "--volunteers"),
        ("--volunteers 9", "--tokens"),
        ("--volunteers 9 --days NaN", "give a number"),
        ("--volunteers 9 --days 1 --tokens 1B", "cannot be used with"),
        ("--volunteers 9 --days 1 --up-mbps 50-10", "lower figure first"),
    ] {
        let output = workspace.output(&format!("plan {flags}"));
        assert!(
            !output.status.success() && String::from_utf8_lossy(&output.stderr).contains(cause),
            "{flags}"
        );
    }
}

#[test]
fn init_warns_only_of_a_corpus_that_would_be_read_many_times() {
    let workspace = Workspace::new();
    let tokens = workspace.json("init once --data text")["corpus"]["tokens"].as_u64().unwrap();
    let warning = |passes: u64| {
        let output = workspace.output(&format!("init run{passes} --data text --tokens {}", passes * tokens));
        assert!(output.status.success());
        String::from_utf8(output.stderr).unwrap()
    };
    assert_eq!(warning(3), "");
    assert!(warning(50).contains("would read text 50 times"));
}

/// See `journal/the-whole-loom-again.md`.
#[test]
fn the_forecast_is_within_a_quarter_of_the_whole_looms_real_rate() {
    let plan =
        Workspace::new().json("plan --volunteers 200 --tokens 20B --preset loom --cores 3 --memory-mb 6000");
    let rate = |line: &str| line.split_once(" tokens/s")?.0.rsplit(' ').next()?.parse::<u32>().ok();
    let progress = include_str!("../../../../../docs/results/whole-loom-rc3-1601.txt");
    let mut rates = Vec::from_iter(progress.lines().filter_map(rate));
    rates.sort();
    let median = f64::from(rates[rates.len() / 2]);
    let forecast = plan["useful_tokens_per_s"].as_f64().unwrap();
    assert!(forecast < 1.25 * median, "the forecast is too high: {forecast} tokens/s, and not {median}");
    assert!(forecast > 0.75 * median, "the forecast is too low: {forecast} tokens/s, and not {median}");
}

/// The forecast was not fitted to this run. See `journal/bug-forecast-too-high.md`.
#[test]
#[should_panic(expected = "the forecast is off")]
fn known_bug_the_forecast_is_within_a_quarter_of_the_real_run_of_a_thousand_nodes() {
    let plan = Workspace::new().json("plan --volunteers 1000 --tokens 20B --preset tiny");
    let report: Value =
        serde_json::from_str(include_str!("../../../../../docs/results/thousand-all-train-941.json"))
            .unwrap();
    let [forecast, measured] = [plan, report].map(|one| one["useful_tokens_per_s"].as_f64().unwrap());
    assert!(
        (0.75..1.25).contains(&(forecast / measured)),
        "the forecast is off: {forecast}, and not {measured}"
    );
}
