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
    let half_loom = "--preset loom --set grid=[16,16,8] --set architecture.groups=false";
    let plan = Workspace::new()
        .json(&format!("plan --volunteers 100 --tokens 20B {half_loom} --cores 3 --memory-mb 6000"));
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
    let as_it_ran = "--preset loom --set architecture.groups=false";
    let plan = Workspace::new()
        .json(&format!("plan --volunteers 200 --tokens 20B {as_it_ran} --cores 3 --memory-mb 6000"));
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

#[test]
fn plan_and_init_agree_on_members_and_memory() {
    let workspace = Workspace::new();
    let vocab = serde_json::Map::from_iter((0..49_152).map(|id| (format!("w{id}"), id.into())));
    let model = serde_json::json!({ "type": "WordLevel", "unk_token": "w0", "vocab": vocab });
    let tokenizer = serde_json::json!({ "model": model, "pre_tokenizer": { "type": "Whitespace" } });
    fs::write(workspace.path("tokenizer.json"), tokenizer.to_string()).unwrap();
    for (run, (preset, sizes)) in
        [("--preset loom", ""), ("--preset medium", "--set grid=[24,8,8]"), ("", "")].iter().enumerate()
    {
        let flags = format!("--volunteers 300 --tokens 20B --tokenizer tokenizer.json {sizes}");
        let plan = workspace.json(&format!("plan {flags} {preset}"));
        let made = workspace.json(&format!("init {run} --data text {flags} {preset}"));
        assert_eq!(plan["volunteers_needed"], made["volunteers"], "{preset}");
        let run = fs::read_to_string(workspace.path(&format!("{run}/run.toml"))).unwrap();
        assert!(["preset", "vocab"].iter().all(|key| run.contains(&format!("{key} = {}", plan[key]))));

        let (least, preset) = (plan["memory_mb"].as_u64().unwrap(), plan["preset"].as_str().unwrap());
        let accepts = |mb| {
            workspace.output(&format!("plan {flags} --preset {preset} --memory-mb {mb}")).status.success()
        };
        assert_eq!([least - 1, least].map(accepts), [false, true], "{preset}");
    }
    let flags = "--volunteers 4000 --preset loom --tokenizer tokenizer.json --set vocab=131072";
    assert!(
        workspace
            .run(&format!("init wide --data text {flags}"))
            .contains("by default, which is too little to train")
    );
    workspace.refuses(&format!("plan --days 30 {flags}"), "4.0 GB is too little to train");
}

#[test]
fn caps_shared_evenings_and_cards_change_the_forecast() {
    let workspace = Workspace::new();
    let plan = |flags| workspace.json(&format!("plan --volunteers 90 --days 30 --preset small {flags}"));
    let figure = |flags, key| plan(flags)[key].as_f64().unwrap();
    let rate = |flags| figure(flags, "useful_tokens_per_s");
    assert!((400.0..=500.0).contains(&figure("--monthly-gb 1000", "upload_gb_per_month")));
    assert!(rate("--monthly-gb 1000") < 0.2 * rate("") && rate("--monthly-gb 100000") == rate(""));
    assert_eq!(
        ["--hours 4", "--hours 4 --same-hours"].map(|flags| figure(flags, "volunteers_online")),
        [15.0, 90.0]
    );
    assert!((6.0 * rate("--hours 4 --same-hours") / rate("") - 1.0).abs() < 1e-9);
    let slow = "--cores 0.2 --up-mbps 100";
    assert!(rate("--cores 0.2 --up-mbps 100 --cards 50") > 2.0 * rate(slow));
    workspace.refuses("plan --volunteers 300 --days 30 --preset loom --monthly-gb 500", "within their caps");
}

#[test]
fn init_says_when_graphics_cards_could_not_help() {
    let workspace = Workspace::new();
    let said = |line| String::from_utf8(workspace.output(line).stderr).unwrap();
    assert!(
        said("init stateful --data text --set architecture.mamba.state=8")
            .contains("graphics cards can't train")
    );
    assert_eq!(said("init plain --data text"), "");
}
