//! Each test plants a violation in a history and sees it caught, beside the nearest history that is clean.

use proptest::prelude::*;
use serde_json::{Value, json};

use super::*;

#[derive(Clone, Default)]
struct History(Vec<Value>);

/// Epoch and step.
type At = (u32, u64);

fn version((epoch, step): At) -> Value {
    json!([0, epoch, step])
}

/// The same in every epoch, as a restored version's weights must be.
fn weights((_, step): At) -> String {
    format!("w{step}")
}

impl History {
    /// Node `a` owns the part from its initial weights, and has stepped it 40 times by time 40.
    fn trained() -> Self {
        (1..=40)
            .fold(Self::default().own(0.0, "a", None, (1, 0)), |history, step| history.step((1, step), &[]))
    }

    /// As above, with step 10 saved on three holders.
    fn saved_once() -> Self {
        Self::trained().stored(11.0, &["a", "b", "c"], (1, 10)).saved(12.0, &["a", "b", "c"], (1, 10))
    }

    fn with(mut self, mut line: Value) -> Self {
        line.as_object_mut().unwrap().entry("part").or_insert("3.0.15".into());
        self.0.push(line);
        self
    }

    /// Changes the last line.
    fn but(mut self, key: &str, value: impl Into<Value>) -> Self {
        self.0.last_mut().unwrap()[key] = value.into();
        self
    }

    fn own(self, t: f64, node: &str, parent: Option<At>, at: At) -> Self {
        let (parent, version, weights) = (parent.map(version), version(at), weights(at));
        self.with(json!({"ev": "own", "node": node, "t": t, "parent": parent, "version": version, "weights": weights}))
    }

    fn step(self, at: At, gradients: &[(&str, At)]) -> Self {
        let gradients: Vec<_> = gradients.iter().map(|&(id, at)| json!([id, version(at)])).collect();
        self.with(json!({
            "ev": "step", "node": "a", "t": at.1, "parent": version((at.0, at.1 - 1)),
            "version": version(at), "weights": weights(at), "gradients": gradients,
        }))
    }

    fn stored(self, t: f64, nodes: &[&str], at: At) -> Self {
        nodes.iter().fold(self, |history, node| {
            history.with(
                json!({"ev": "stored", "node": node, "t": t, "version": version(at), "weights": weights(at)}),
            )
        })
    }

    fn saved(self, t: f64, holders: &[&str], at: At) -> Self {
        self.with(json!({"ev": "saved", "t": t, "version": version(at), "weights": weights(at), "holders": holders}))
    }

    fn ask(self, t: f64, id: &str) -> Self {
        self.with(json!({"ev": "ask", "client": "p1", "node": "p", "op": "forward", "id": id, "t": t}))
    }

    fn call(self, t0: f64, t1: f64, id: &str, at: At) -> Self {
        self.ask(t0, id).with(json!({
            "ev": "call", "client": "p1", "node": "p", "op": "forward", "id": id, "t0": t0, "t1": t1,
            "outcome": "ok", "version": version(at), "weights": weights(at),
        }))
    }

    fn read(self, t: f64, at: At) -> Self {
        self.with(json!({"ev": "read", "client": "p1", "t": t, "version": version(at)}))
    }

    fn join(self, t0: f64, t1: f64, outcome: &str) -> Self {
        self.with(json!({"ev": "join", "t0": t0, "t1": t1, "bootstrap": "b", "outcome": outcome}))
    }

    fn lookup(mut self, t0: f64, hosts: &[&str]) -> Self {
        self.0.push(json!({"ev": "lookup", "client": "p1", "t0": t0, "t1": t0 + 1.0, "hosts": hosts}));
        self
    }

    fn fault(mut self, t: f64, nodes: &[&str], kind: &str) -> Self {
        self.0.extend(nodes.iter().map(|node| json!({"ev": "fault", "node": node, "t": t, "kind": kind})));
        self
    }

    fn text(&self) -> String {
        self.0.iter().map(|line| format!("{line}\n")).collect()
    }

    /// Judged whole, and in several groups, which must agree.
    fn verdict(&self) -> Verdict {
        let record_files = store_of(self.text().as_bytes()).record_files(FileKind::History).unwrap();
        let [whole, grouped] = [1, 7].map(|groups| judge_in_groups(&record_files, groups, 2).unwrap());
        assert_eq!(whole.promises, grouped.promises);
        whole
    }

    #[track_caller]
    fn breaks(&self, promise: &str) {
        let promises = self.verdict().promises;
        let broken: Vec<_> = promises.each().into_iter().filter(|(_, tally)| tally.violations > 0).collect();
        assert_eq!(broken.iter().map(|(name, _)| *name).collect::<Vec<_>>(), [promise], "{broken:#?}");
    }

    #[track_caller]
    fn holds(&self) {
        let promises = self.verdict().promises;
        assert_eq!(promises.violations(), 0, "{promises:#?}");
    }
}

fn store_of(text: &[u8]) -> RecordStore {
    let store = RecordStore::Memory(Default::default());
    store.create(FileKind::History, "planted").unwrap().append(text).unwrap();
    store
}

#[test]
fn a_save_needs_three_distinct_peers_that_synced_the_same_bytes_beforehand() {
    let two = History::trained().stored(11.0, &["a", "b"], (1, 10));
    let report = |history: History| history.saved(12.0, &["a", "b", "c"], (1, 10));
    report(two.clone().stored(11.0, &["c"], (1, 10))).holds();
    report(two.clone()).breaks("saved");
    report(two.clone().stored(11.5, &["b"], (1, 10))).breaks("saved");
    report(two.clone().stored(12.1, &["c"], (1, 10))).breaks("saved");
    report(two.stored(11.0, &["c"], (1, 9))).breaks("saved");
    History::saved_once().saved(20.0, &["a", "b", "d"], (1, 10)).breaks("saved");
}

#[test]
fn a_later_owner_starts_from_the_save_or_a_descendant() {
    History::saved_once().own(50.0, "b", Some((1, 10)), (2, 10)).holds();
    History::saved_once().own(50.0, "b", Some((1, 40)), (2, 40)).holds();
    History::saved_once().own(50.0, "b", Some((1, 9)), (2, 9)).breaks("saved");
    History::saved_once().own(50.0, "b", None, (2, 0)).breaks("saved");
    History::saved_once().own(50.0, "b", Some((1, 10)), (2, 10)).but("weights", "other").breaks("saved");
}

#[test]
fn a_deposed_owners_save_is_caught_though_it_comes_after_its_successor_began() {
    let deposed = History::saved_once().own(15.0, "b", Some((1, 10)), (2, 10));
    deposed.stored(30.0, &["a", "b", "c"], (1, 20)).saved(31.0, &["a", "b", "c"], (1, 20)).breaks("saved");
}

#[test]
fn a_loss_is_excused_when_every_holder_has_lost_its_disk_and_it_is_reported_but_by_no_absence() {
    let restart = |history: History, t| history.own(t, "d", None, (2, 0));
    let report_loss =
        |history: History| history.with(json!({"ev": "lost", "t": 60, "lost": version((1, 10))}));
    let crashed = History::saved_once().fault(50.0, &["a", "b"], "disk_lost").fault(50.0, &["c"], "down");
    restart(report_loss(crashed.clone()), 650.0).breaks("saved");
    restart(report_loss(crashed.clone()), 1e6).breaks("saved");

    let wiped = crashed.fault(55.0, &["c"], "disk_lost");
    restart(wiped.clone(), 70.0).breaks("saved");
    let verdict = restart(report_loss(wiped), 70.0).own(700.0, "e", Some((2, 0)), (3, 0)).verdict();
    assert_eq!((verdict.promises.violations(), verdict.losses.len()), (0, 1));
}

#[test]
fn an_order_excuses_one_loss_of_the_parts_that_it_names() {
    let held_by_the_absent = History::saved_once().fault(30.0, &["a", "b", "c"], "down");
    let order = |t: f64, kind| held_by_the_absent.clone().with(json!({"ev": "order", "t": t, "kind": kind}));
    let restart = |history: History| history.own(60.0, "d", None, (2, 0));
    for kind in ["give_up", "rollback"] {
        assert_eq!(restart(order(50.0, kind)).verdict().losses.len(), 1);
        restart(order(50.0, kind)).holds();
        restart(order(50.0, kind).but("part", Value::Null)).holds();
        restart(order(50.0, kind).but("part", "trunk.7")).breaks("saved");
        restart(order(61.0, kind)).breaks("saved");

        let saved_again = restart(order(50.0, kind)).stored(61.0, &["d", "e", "f"], (2, 0));
        saved_again.saved(62.0, &["d", "e", "f"], (2, 0)).own(70.0, "e", None, (3, 0)).breaks("saved");
    }
    restart(order(50.0, "pause")).breaks("saved");
    restart(order(11.0, "give_up")).breaks("saved");
    restart(order(11.0, "rollback")).holds();
}

#[test]
fn a_rollback_excuses_no_owner_of_a_lower_epoch() {
    let saved = History::saved_once().own(50.0, "b", Some((1, 10)), (5, 10));
    let saved = saved.stored(51.0, &["b", "c", "d"], (5, 10)).saved(52.0, &["b", "c", "d"], (5, 10));
    let ordered = saved.with(json!({"ev": "order", "t": 55, "kind": "rollback"}));
    let goes_back =
        |epoch| ordered.clone().own(60.0, "e", None, (epoch, 0)).call(61.0, 62.0, "x", (epoch, 0));
    goes_back(6).holds();
    goes_back(2).breaks("saved");
}

#[test]
fn a_stale_disk_excuses_only_what_it_could_have_lost() {
    let loss = |crash_t| {
        let holders = ["a", "b", "c"];
        (History::saved_once().fault(crash_t, &holders, "down").fault(crash_t, &holders, "disk_stale"))
            .with(json!({"ev": "lost", "t": 200, "lost": version((1, 10))}))
            .own(200.0, "d", None, (2, 0))
    };
    loss(70.0).holds();
    loss(72.0).breaks("saved");
}

#[test]
fn a_lost_machine_excuses_only_lines_that_it_could_have_taken_with_it() {
    let lose = |history: History, node, t| history.fault(t, &[node], "down").fault(t, &[node], "record_lost");
    let unproven =
        History::trained().stored(31.0, &["a", "b"], (1, 30)).saved(32.0, &["a", "b", "c"], (1, 30));
    lose(unproven.clone(), "c", 31.5).holds();
    unproven.clone().fault(31.5, &["c"], "down").breaks("saved");
    lose(unproven.clone(), "z", 31.5).breaks("saved");
    lose(unproven.clone(), "c", 43.0).breaks("saved");
    lose(unproven.clone(), "c", 19.0).breaks("saved");
    lose(unproven.stored(33.0, &["c"], (1, 30)), "c", 34.0).breaks("saved");

    lose(History::trained().ask(20.0, "x"), "p", 25.0).holds();
    lose(History::trained().ask(20.0, "x"), "p", 34.0).breaks("deadline");
}

#[test]
fn an_owner_may_descend_through_steps_that_a_lost_machine_never_streamed() {
    let holders = ["b", "c", "d"];
    // The record has the owner's steps up to 40, and nothing at all of epoch 2's owner.
    for (unseen, lost) in [((1, 43), "a"), ((2, 12), "z")] {
        let saved = History::saved_once().stored(44.0, &holders, unseen).saved(45.0, &holders, unseen);
        let heir = |history: History| history.own(60.0, "b", Some(unseen), (3, unseen.1));
        heir(saved.clone()).breaks("saved");
        heir(saved.clone().fault(20.0, &[lost], "record_lost")).breaks("saved");
        let saved = saved.fault(43.0, &[lost], "record_lost");
        heir(saved.clone()).holds();
        saved.own(60.0, "b", Some((1, 10)), (3, 10)).breaks("saved");
    }
}

#[test]
fn versions_never_fall_in_the_order_in_which_one_clients_calls_return() {
    let first = History::trained().call(20.0, 22.0, "x", (1, 21));
    first.clone().call(20.5, 21.0, "y", (1, 20)).holds();
    first.clone().call(20.5, 22.5, "y", (1, 20)).but("client", "p2").holds();
    first.call(20.5, 22.5, "y", (1, 20)).breaks("versions");
}

#[test]
fn what_a_client_has_downloaded_counts_as_seen() {
    let downloaded = History::trained().read(30.0, (1, 20));
    downloaded.clone().call(29.0, 31.0, "x", (1, 20)).read(32.0, (1, 20)).holds();
    downloaded.clone().call(28.0, 29.0, "x", (1, 19)).holds();
    downloaded.clone().call(29.0, 31.0, "x", (1, 19)).breaks("versions");
    downloaded.clone().read(31.0, (1, 10)).but("client", "p2").holds();
    downloaded.clone().read(31.0, (1, 10)).breaks("versions");
    // The last save is older than what is served.
    downloaded.call(31.0, 32.0, "x", (1, 30)).read(33.0, (1, 25)).holds();
}

#[test]
fn no_gradient_is_taken_by_an_owner_whose_heir_its_client_has_seen() {
    let ticket = History::saved_once().call(20.0, 21.0, "x", (1, 20)).own(22.0, "b", Some((1, 10)), (2, 10));
    let send = |history: History, t0: f64, outcome: &str| {
        history.with(json!({
            "ev": "call", "client": "p1", "node": "p", "op": "backward", "id": "x", "t0": t0, "t1": t0 + 2.0,
            "outcome": outcome,
        }))
    };
    let apply = |history: History| history.step((1, 41), &[("x", (1, 20))]);
    for seen in [ticket.clone().read(30.0, (2, 10)), ticket.clone().call(29.0, 30.0, "y", (2, 10))] {
        send(seen.clone(), 31.0, "ok").breaks("versions");
        apply(send(seen.clone(), 31.0, "timeout")).breaks("versions");
        send(seen.clone(), 31.0, "moved").holds();
        send(seen.clone(), 29.0, "ok").holds();
        apply(send(send(seen.clone(), 29.0, "timeout"), 32.0, "moved")).holds();
        send(seen.but("client", "p2"), 31.0, "ok").holds();
    }
    send(ticket.read(30.0, (1, 25)), 31.0, "ok").holds();
}

#[test]
fn a_download_has_the_hash_of_its_version() {
    History::trained().read(30.0, (1, 20)).but("weights", "w20").holds();
    History::trained().read(30.0, (1, 20)).but("weights", "other").breaks("versions");
}

#[test]
fn a_fork_is_put_down_to_a_liar_only_if_it_owned_that_version() {
    let forked = History::trained().call(20.0, 21.0, "x", (1, 20)).but("weights", "other");
    let forks = ["a", "b"].map(|liar| forked.clone().fault(10.0, &[liar], "hostile").verdict());
    assert_eq!(
        forks.map(|verdict| (verdict.promises.violations(), verdict.forks_by_liars)),
        [(1, 1), (1, 0)]
    );
}

#[test]
fn only_a_hostile_owner_may_save_a_version_that_no_step_made() {
    let (holders, made_up) = (["b", "c", "d"], (1, 1000));
    let saved = History::saved_once().stored(44.0, &holders, made_up).saved(45.0, &holders, made_up);
    let heir = |history: History, from: At| history.own(60.0, "b", Some(from), (2, from.1));
    heir(saved.clone().fault(42.0, &["e"], "hostile"), made_up).breaks("saved");
    heir(saved.clone().fault(42.0, &["a"], "hostile"), made_up).holds();
    heir(saved.fault(42.0, &["a"], "hostile"), (1, 10)).breaks("saved");
}

#[test]
fn a_made_up_version_is_inherited_only_through_a_step_of_its_epoch_with_its_weights() {
    // Owner `a` saves under step 1000, goes on from `resumed` in a new epoch, and is followed by `b`.
    let history = |saved_weights: At, resumed: At| {
        let (holders, made_up, next) = (["b", "c", "d"], (1, 1000), (2, resumed.1));
        let stored = holders.iter().fold(History::saved_once(), |history, holder| {
            history.stored(44.0, &[holder], made_up).but("weights", weights(saved_weights))
        });
        (stored.saved(45.0, &holders, made_up).but("weights", weights(saved_weights)))
            .own(50.0, "a", Some(resumed), next)
            .own(60.0, "b", Some(next), (3, next.1))
            .fault(42.0, &["a"], "hostile")
    };
    history((1, 30), (1, 40)).holds();
    history((1, 30), (1, 30)).holds();
    history((1, 30), (1, 29)).breaks("saved");
    history((1, 999), (1, 40)).breaks("saved");

    // A version that a step did make is not inherited through another with the same weights.
    let same_weights = History::trained().step((1, 41), &[]).but("weights", weights((1, 40)));
    let stored = ["b", "c", "d"].iter().fold(same_weights, |history, holder| {
        history.stored(44.0, &[holder], (1, 41)).but("weights", weights((1, 40)))
    });
    (stored.saved(45.0, &["b", "c", "d"], (1, 41)).but("weights", weights((1, 40))))
        .own(60.0, "b", Some((1, 40)), (2, 40))
        .fault(42.0, &["a"], "hostile")
        .breaks("saved");
}

#[test]
fn a_hostile_holder_has_lost_its_copy_only_if_it_keeps_none() {
    let loss = (History::saved_once().fault(50.0, &["a", "b"], "disk_lost").fault(20.0, &["c"], "hostile"))
        .with(json!({"ev": "lost", "t": 60, "lost": version((1, 10))}))
        .own(60.0, "d", None, (2, 0));
    loss.breaks("saved");
    loss.fault(20.0, &["c"], "no_store").holds();
}

#[test]
fn one_version_has_one_hash_and_is_made_once() {
    History::trained().call(20.0, 21.0, "x", (1, 20)).but("weights", "other").breaks("versions");
    History::trained().stored(11.0, &["b"], (1, 10)).but("weights", "other").breaks("versions");
    History::trained().step((1, 40), &[]).breaks("versions");
}

#[test]
fn a_call_returns_within_three_seconds_unless_its_own_caller_was_stopped() {
    History::trained().call(20.0, 23.0, "x", (1, 20)).holds();
    let (late, lost) =
        (History::trained().call(20.0, 23.01, "x", (1, 20)), History::trained().ask(20.0, "x"));
    for history in [late, lost] {
        history.breaks("deadline");
        history.clone().fault(21.0, &["a"], "down").breaks("deadline");
        history.clone().fault(23.005, &["p"], "down").breaks("deadline");
        history.clone().fault(5.0, &["p"], "paused").fault(19.0, &["p"], "resumed").breaks("deadline");
        history.clone().fault(22.0, &["p"], "paused").fault(23.0, &["p"], "resumed").holds();
        history.fault(22.0, &["p"], "down").holds();
    }
    History::trained().call(20.0, 21.0, "x", (1, 20)).ask(25.0, "x").breaks("deadline");
}

#[test]
fn no_gradient_is_in_two_steps() {
    let once = History::trained().step((1, 41), &[("x", (1, 40))]);
    once.holds();
    once.clone().step((1, 42), &[("x", (1, 40))]).breaks("gradients");
    once.clone().own(50.0, "b", Some((1, 40)), (2, 40)).step((2, 41), &[("x", (1, 40))]).breaks("gradients");
    once.step((1, 1), &[("x", (1, 0))]).but("part", "trunk.7").breaks("gradients");
    History::trained().step((1, 41), &[("x", (1, 40)), ("x", (1, 40))]).breaks("gradients");
}

#[test]
fn a_gradient_may_be_32_steps_behind_the_steps_parent_but_not_33() {
    History::trained().step((1, 41), &[("x", (1, 8))]).holds();
    History::trained().step((1, 41), &[("x", (1, 7))]).breaks("gradients");
    History::trained().call(7.0, 8.0, "x", (1, 7)).step((1, 41), &[("x", (1, 40))]).breaks("gradients");
}

#[test]
fn a_push_is_as_stale_as_its_residual() {
    let residual = |at| json!({"ev": "residual", "t": 40, "id": "x", "oldest": version(at)});
    History::trained().with(residual((1, 8))).step((1, 41), &[("x", (1, 40))]).holds();
    History::trained().with(residual((1, 7))).step((1, 41), &[("x", (1, 40))]).breaks("gradients");
    History::trained().with(residual((1, 7))).step((1, 41), &[("y", (1, 40))]).holds();
}

#[test]
fn a_gradient_from_a_version_that_was_rolled_back_has_no_ancestor() {
    let failover = History::saved_once().own(50.0, "b", Some((1, 10)), (2, 10));
    failover.clone().step((2, 11), &[("x", (1, 10))]).holds();
    failover.step((2, 11), &[("x", (1, 11))]).breaks("gradients");
}

#[test]
fn a_join_takes_ten_seconds_unless_a_fault_stood_in_its_way() {
    History::trained().join(50.0, 60.0, "ok").holds();
    History::trained().join(50.0, 60.1, "ok").breaks("join");
    History::trained().join(50.0, 60.0, "excused").breaks("join");
    History::default().join(50.0, 60.0, "failed").breaks("join");

    let missed = History::trained().join(50.0, 60.0, "failed");
    missed.breaks("join");
    missed.clone().fault(55.0, &["z"], "down").fault(61.0, &["a"], "down").breaks("join");
    missed.clone().fault(0.0, &["a"], "clock").but("until", 100).breaks("join");
    missed.clone().fault(55.0, &["a"], "clock").but("until", 100).holds();
    missed.clone().fault(30.0, &["b"], "partition").but("until", 49).breaks("join");
    missed.clone().fault(30.0, &["b"], "partition").but("until", 51).holds();
    missed.clone().fault(55.0, &["a"], "paused").holds();
    let deposed = |t: f64| missed.clone().with(json!({"ev": "deposed", "t": t, "version": version((1, 40))}));
    deposed(45.0).own(51.0, "c", Some((1, 40)), (2, 40)).holds();
    deposed(45.0).own(49.0, "c", Some((1, 40)), (2, 40)).breaks("join");
    deposed(55.0).own(52.0, "c", Some((1, 40)), (2, 40)).breaks("join");
    deposed(61.0).breaks("join");
    let vacated = |t: f64| missed.clone().with(json!({"ev": "vacated", "t": t, "version": version((2, 0))}));
    vacated(45.0).holds();
    vacated(45.0).own(51.0, "c", Some((1, 40)), (3, 40)).holds();
    vacated(45.0).own(49.0, "c", Some((1, 40)), (3, 40)).breaks("join");
    vacated(61.0).breaks("join");
    let restarted = missed.fault(41.0, &["a"], "down").fault(42.0, &["a"], "up");
    restarted.holds();
    restarted.own(45.0, "a", Some((1, 40)), (2, 40)).breaks("join");
}

#[test]
fn an_heir_is_no_running_owner_until_its_council_has_confirmed_it() {
    let paused = History::trained().join(50.0, 60.0, "failed").fault(41.0, &["a"], "paused");
    let heir = paused.own(45.0, "c", Some((1, 40)), (2, 40));
    heir.breaks("join");
    heir.clone().but("confirmed", 49).breaks("join");
    heir.but("confirmed", 61).holds();
    // While the old owner runs, the expert has one.
    let handover = History::trained().join(50.0, 60.0, "failed").own(45.0, "c", Some((1, 40)), (2, 40));
    handover.but("confirmed", 61).breaks("join");
}

#[test]
fn no_lookup_begun_30_seconds_after_a_crash_returns_the_host_unless_it_is_back() {
    let crashed = History::default().fault(10.0, &["a"], "down");
    crashed.clone().lookup(39.9, &["a"]).lookup(40.0, &["b"]).holds();
    crashed.clone().lookup(40.0, &["b", "a"]).breaks("dead_records");
    crashed.fault(40.5, &["a"], "up").lookup(40.0, &["a"]).holds();
}

#[test]
fn a_line_cut_short_by_a_kill_is_skipped_and_any_other_bad_line_is_refused() {
    let torn = History::saved_once().text() + r#"{"ev":"call","cli"#;
    assert_eq!(judge(&store_of(torn.as_bytes())).unwrap().promises.saved.checked, 2);
    assert!(matches!(judge(&store_of((torn + "\n").as_bytes())), Err(RecordError::BadLine { .. })));
}

proptest! {
    #[test]
    fn the_order_of_the_lines_makes_no_difference(
        lines in Just(History::saved_once().own(50.0, "b", None, (2, 0)).call(20.0, 24.0, "x", (1, 21)).0).prop_shuffle()
    ) {
        let promises = History(lines).verdict().promises;
        prop_assert_eq!((promises.saved.violations, promises.deadline.violations, promises.violations()), (1, 1, 2));
    }

    #[test]
    fn a_damaged_history_never_causes_a_panic(damage in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..6)) {
        let mut text = History::saved_once().call(20.0, 21.0, "x", (1, 20)).text().into_bytes();
        for (at, byte) in damage {
            *at.get_mut(&mut text) = b"0123456789-e.\"{\n"[usize::from(byte) % 16];
        }
        let _ = judge(&store_of(&text));
    }
}

#[test]
fn nothing_is_judged_on_a_hostile_nodes_word() {
    let violations = |hostile_from: f64, lies: History| {
        let store = RecordStore::Memory(Default::default());
        let lab = History::default().fault(hostile_from, &["p"], "hostile");
        for (writer, lines) in [("a-1", History::saved_once()), ("p-1", lies), ("lab-0", lab)] {
            store.create(FileKind::History, writer).unwrap().append(lines.text().as_bytes()).unwrap();
        }
        judge_files(&store, FileKind::History).unwrap().promises.violations()
    };
    let late_call = History::default().call(20.0, 29.0, "x", (1, 20));
    let false_save = History::default().saved(21.0, &["a", "b", "c"], (1, 20));
    for lies in [late_call, false_save] {
        assert_eq!([15.0, 25.0].map(|from| violations(from, lies.clone())), [0, 1]);
    }
}

#[test]
fn an_owners_slow_link_or_processor_excuses_no_late_join() {
    let missed = History::trained().join(50.0, 60.0, "failed");
    missed.breaks("join");
    let violations = ["link", "cpu"].map(|kind| {
        missed.clone().fault(30.0, &["a"], kind).but("until", 100).verdict().promises.join.violations
    });
    assert_eq!(violations, [1, 1], "the late join is excused");
}

/// `give-up --all` is recorded as an order for each part. It may cost only the saves that no running member has.
#[test]
fn a_give_up_excuses_no_loss_of_a_save_whose_holders_all_run() {
    let ordered = History::saved_once().with(json!({"ev": "order", "t": 50.0, "kind": "give_up"}));
    let verdict = ordered.own(60.0, "d", None, (2, 0)).verdict();
    assert_eq!(verdict.promises.saved.violations, 1, "the loss is excused");
}

/// Holder `c` syncs at 11 s, and the save is confirmed at 12 s. The other two go for good.
#[test]
fn a_give_up_excuses_a_copy_that_was_lost_between_its_sync_and_the_confirmation() {
    let wiped_at = |t| {
        (History::saved_once().fault(t, &["c"], "disk_lost").fault(45.0, &["a", "b"], "down"))
            .with(json!({"ev": "order", "t": 50.0, "kind": "give_up"}))
            .own(60.0, "d", None, (2, 0))
    };
    wiped_at(11.5).holds();
    wiped_at(10.5).breaks("saved");
}
