use super::*;

#[test]
fn a_run_rests_at_its_length_until_it_is_extended_and_a_monitor_writes_its_curve() {
    let workspace = Workspace::new();
    // Scores must then carry certificates.
    workspace.init("--data text --tokens 20k --invite-only");
    let founder = workspace.join("founder", "--key run --found");
    let invite = workspace.run("invite --key run --count 1");
    let nodes = [founder, workspace.join("v0", &format!("{invite} --port 0"))];
    nodes.iter().for_each(|node| node.until("the run has ended", |status| status["state"] == "finished"));
    nodes[1].until("it is scored", |status| status["node"]["progress"]["curve"][0]["bits_per_byte"].is_f64());
    let status = workspace.run("status --dir v0");
    assert!(status.contains(" of 20.0k tokens (") && status.contains(" bits a token ("), "{status}");

    assert!(workspace.run("order --key run extend --tokens 1B").contains("ends at 1.0B tokens"));
    nodes[1].until("it trains again", |status| status["state"] == "training");
    until("a point has settled", || {
        workspace.run("monitor logs --once --dir v0");
        fs::read_to_string(workspace.path("logs/progress.csv")).unwrap().lines().count() > 1
    });
    assert_eq!(fs::read_dir(workspace.path("logs")).unwrap().count(), 2);
}

#[test]
fn a_run_that_is_told_to_finish_decays_from_where_it_is_and_ends() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(2);
    let progress = || nodes[1].json("status")["node"]["progress"].clone();
    for node in &nodes {
        node.until("it has trained", |status| status["node"]["progress"]["tokens"].as_u64() > Some(5000));
    }
    workspace.run("order --key run finish --tokens 1B");
    until("it has an end", || progress()["planned_tokens"].as_u64() > Some(1_000_004_000));
    assert!(progress()["rate"].as_f64().unwrap() > 0.99);
    workspace.refuses("order --key run finish --tokens 2B", "tokens are left as it is");

    workspace.run("order --key run finish --tokens 5k");
    nodes.iter().for_each(|node| node.until("the run has ended", |status| status["state"] == "finished"));
    assert_eq!(progress()["rate"], 0.05);
    workspace.refuses("order --key run finish --tokens 1k", "already ended");
}
