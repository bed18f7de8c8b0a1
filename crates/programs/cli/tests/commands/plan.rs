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
fn the_days_follow_from_the_rate_which_is_under_the_limit_and_at_last_the_hosts_are_full() {
    let workspace = Workspace::new();
    let [few, many] = [300, 20_000]
        .map(|size| workspace.json(&format!("plan --volunteers {size} --tokens 20B --preset loom")));
    for plan in [&few, &many] {
        let [rate, limit, days] =
            ["useful_tokens_per_s", "limit_tokens_per_s", "days"].map(|key| plan[key].as_f64().unwrap());
        assert!(rate < limit && (rate * days * 86_400.0 / 20e9 - 1.0).abs() < 1e-9, "{plan}");
    }
    assert!(few["hosts"] == 256 && few["hosts_are_full"] == false, "{few}");
    assert!(many["hosts"] == 1024 && many["hosts_are_full"] == true, "{many}");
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
        ("--volunteers 9 --days 1 --open 0", "at least 1"),
        ("--volunteers 9 --days 1 --open 60 --symmetric 50", "over 100"),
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

/// The efficiencies are not from this run. See `journal/planning-a-run.md`.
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
    let loom = [300, 1000, 4000].map(|volunteers| (volunteers, "--preset loom", ""));
    let others = [(300, "--preset medium", "--set grid=[24,8,8]"), (300, "", "")];
    for (run, (volunteers, preset, sizes)) in loom.into_iter().chain(others).enumerate() {
        let flags = format!("--volunteers {volunteers} --tokens 20B --tokenizer tokenizer.json {sizes}");
        let plan = workspace.json(&format!("plan {flags} {preset}"));
        let made = workspace.json(&format!("init {run} --data text {flags} {preset}"));
        assert_eq!(plan["volunteers_needed"], made["volunteers"], "{preset}");
        let run = fs::read_to_string(workspace.path(&format!("{run}/run.toml"))).unwrap();
        assert!(["preset", "vocab"].iter().all(|key| run.contains(&format!("{key} = {}", plan[key]))));
        let groups = hivemesh_run::RunFile::from_toml(&run).unwrap().model.groups();
        assert_eq!(plan["group_size"], groups.map_or(1, |groups| groups.size), "{volunteers} {preset}");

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
    assert!(rate("--cores 0.2 --up-mbps 100 --cards 60") > 2.0 * rate(slow));
    // While most have none, a member with a card makes 2.4 times as much as they do.
    assert!((rate("--cores 0.2 --up-mbps 100 --cards 25") / rate(slow) - 1.35).abs() < 1e-6);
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
