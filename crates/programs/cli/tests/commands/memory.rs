//! The peak of a trainer's memory, as the system counts it.

use super::*;

pub fn megabytes(pid: &str, figure: &str) -> u64 {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find(|line| line.starts_with(figure)).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() * 1024 / 1_000_000
}

#[test]
fn a_trainer_scores_a_large_held_out_text_without_coming_near_its_limit() {
    let workspace = Workspace::new();
    let words = (0..2_000_000u64).map(|n| format!("{:06} ", n * n % 999_983));
    fs::write(workspace.path("held-out"), words.collect::<String>()).unwrap();
    let invite = workspace.init("--data text --held-out held-out");
    let _hosts = [
        workspace.join("founder", "--key run --found --host-only"),
        workspace.join("host", &format!("{invite} --port 0 --host-only")),
    ];
    let ada = workspace.join("ada", &format!("{invite} --port 0 --gpu off --memory-mb 280"));
    ada.json("limits --cpu-cores 4");
    ada.until("it has scored", |status| {
        let curve = status["node"]["progress"]["curve"].as_array().unwrap();
        curve.iter().any(|point| point["bits_per_token"].is_number())
    });
    let peak = megabytes(&ada.process.id().to_string(), "VmHWM");
    assert!(peak < 280 * 95 / 100, "its peak was {peak} MB");
}
