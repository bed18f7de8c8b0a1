//! Faults that strike between a part's old owner and its new one.

use std::time::Duration;

use hivemesh_ids::PartId;
use hivemesh_links::Host;
use hivemesh_scenario::{Action, DiskLeft, Roles};

use crate::harness::{Harness, ROW, race};

/// An expert and a node to inherit it. Neither the heir nor the leader holds it, and the heir doesn't lead.
/// Nobody but the heir has room for another part.
async fn choose_an_heir(swarm: &Harness) -> (PartId, Host) {
    choose_an_heir_that(swarm, |_| true).await
}

async fn choose_an_heir_that(swarm: &Harness, suits: impl Fn(Host) -> bool) -> (PartId, Host) {
    let leader = swarm.voters()[0];
    let part = swarm.experts().into_iter().find(|&part| !swarm.holders_of(part).contains(&leader)).unwrap();
    let is_free = |host: &Host| *host != leader && !swarm.holders_of(part).contains(host) && suits(*host);
    let heir =
        swarm.nodes().into_iter().filter(is_free).min_by_key(|&host| swarm.parts_on(host).len()).unwrap();
    for host in swarm.nodes().into_iter().filter(|&host| host != heir) {
        let custody = swarm.node(host).unwrap().custody().clone();
        custody.set_parts_max(Some(custody.status().owned.len() as u32));
    }
    swarm.wait(5).await;
    (part, heir)
}

/// The council has given the part to the heir, which can reach none of its holders.
async fn an_heir_that_is_still_fetching(swarm: &Harness) -> (PartId, Host) {
    let (part, heir) = choose_an_heir(swarm).await;
    let (holders, asker) = (swarm.holders_of(part), swarm.voters()[0]);
    swarm.bed().partition(&[swarm.machine(heir)], &swarm.machines(&holders));
    swarm.kill(&holders[..1], DiskLeft::Own);
    swarm.wait(15).await;

    let archive = swarm.node(asker).unwrap().archive();
    let survey = swarm.machine(asker).run(archive.survey()).await.unwrap().unwrap();
    assert_eq!(survey.iter().find(|line| line.part == part).unwrap().owner, Some(swarm.id(heir)));
    assert_eq!(swarm.owner(part), Some(holders[0]));
    swarm
        .nodes()
        .into_iter()
        .filter_map(|host| swarm.node(host))
        .for_each(|node| node.custody().set_parts_max(None));
    (part, heir)
}

async fn never_begins(swarm: &Harness, part: PartId, heir: Host) {
    for _ in 0..40 {
        swarm.wait(1).await;
        assert!(!swarm.serves(heir, part));
    }
    let name = swarm.record().setup().spec.part_name(part);
    let began = swarm.events("own").into_iter().rfind(|own| own["part"] == name.as_str()).unwrap();
    assert_ne!(began["node"], swarm.id(heir).to_string().as_str());
}

/// The heir finds the old save, on a holder that was cut off too, only after another has saved a newer one.
fn an_heir_is_overtaken(sleeps: bool) {
    race(async |swarm| {
        let (part, heir) = an_heir_that_is_still_fetching(swarm).await;
        let (holder, old) = (swarm.holders_of(part)[1], swarm.view().saved(part).unwrap().version);
        swarm.cut_off(&[holder]);
        swarm.cut_off(&[heir]);
        if sleeps {
            swarm.apply(Action::Pause { host: heir, freeze_clock: false });
        }
        swarm
            .until("a successor saves", 90, || swarm.view().saved(part).unwrap().version.epoch > old.epoch)
            .await;
        assert!(swarm.read(swarm.id(holder), part, old).await.is_some());

        swarm.bed().heal();
        swarm.cut_off(&[heir, holder]);
        if sleeps {
            swarm.apply(Action::Resume(heir));
        }
        never_begins(swarm, part, heir).await;
        swarm.bed().heal();
        swarm.recovers().await;
    });
}

#[test]
fn an_owner_that_slept_through_its_own_start_never_serves() {
    an_heir_is_overtaken(true);
}

#[test]
fn an_heir_that_was_cut_off_does_not_begin_after_its_successor_has_saved() {
    an_heir_is_overtaken(false);
}

#[test]
fn an_heir_that_slept_and_finds_no_leader_is_not_yet_an_owner() {
    race(async |swarm| {
        let (part, heir) = an_heir_that_is_still_fetching(swarm).await;
        swarm.apply(Action::Pause { host: heir, freeze_clock: false });
        let dead = swarm.kill_a_majority(&[heir, swarm.holders_of(part)[1]]);
        swarm.bed().heal();
        swarm.wait(6).await;

        swarm.apply(Action::Resume(heir));
        never_begins(swarm, part, heir).await;
        assert!(swarm.leader(0).is_none());
        swarm.restart(&dead);
        swarm.recovers().await;
    });
}

#[test]
fn an_owner_that_sleeps_just_after_its_start_serves_on_as_a_caretaker() {
    race(async |swarm| {
        let (part, heir) = choose_an_heir(swarm).await;
        swarm.kill(&[swarm.owner(part).unwrap()], DiskLeft::Own);
        swarm.until("the heir serves", 60, || swarm.serves(heir, part)).await;
        swarm.apply(Action::Pause { host: heir, freeze_clock: false });
        swarm.kill_a_majority(&[heir]);
        swarm.wait(10).await;

        swarm.apply(Action::Resume(heir));
        swarm.a_newcomer_reaches(&[part], swarm.bystander(&[heir])).await;
        assert!(swarm.leader(0).is_none());
    });
}

/// Returns the part and its owner at the moment of the commit that gives the part away.
async fn an_heir_dies_as_it_inherits(swarm: &Harness) -> (PartId, Host) {
    let (part, heir) = choose_an_heir(swarm).await;
    let owner = swarm.owner(part).unwrap();
    swarm.node(owner).unwrap().custody().set_parts_max(Some(0));
    // One commit saves the part with its heir among the holders, and gives it to that heir.
    swarm.until("the part is handed over", 60, || swarm.holders_of(part).contains(&heir)).await;
    swarm.kill(&[heir], DiskLeft::Own);
    (part, owner)
}

#[test]
fn a_part_whose_heir_dies_with_the_council_is_still_answered_for() {
    for sleep_s in [0, 40] {
        race(async |swarm| {
            let (part, owner) = an_heir_dies_as_it_inherits(swarm).await;
            swarm.until("its owner lets go", 5, || !swarm.parts_on(owner).contains(&part)).await;
            swarm.kill_a_majority(&[owner]);
            swarm.apply(Action::Pause { host: owner, freeze_clock: false });
            swarm.wait(sleep_s).await;
            swarm.apply(Action::Resume(owner));

            swarm.stays_leaderless(10).await;
            assert_eq!(swarm.owner(part), Some(owner), "the heir must not have begun");
            swarm.a_newcomer_reaches(&[part], swarm.bystander(&[owner])).await;
        });
    }
}

/// A volunteer who lowers the limit on memory has more than fits until the handovers have ended.
#[test]
fn a_host_that_is_over_its_memory_limit_answers_for_a_part_until_the_dead_heirs_successor_does() {
    race(async |swarm| {
        let (part, owner) = an_heir_dies_as_it_inherits(swarm).await;
        let memory = swarm.node(owner).unwrap().net().world().memory().clone();
        memory.set_limit(Some(1));
        swarm.until("its owner lets go", 5, || !swarm.parts_on(owner).contains(&part)).await;
        swarm.wait(4).await;
        assert!(memory.is_short() && swarm.owner(part) == Some(owner), "no heir must have begun");
        swarm.a_newcomer_reaches(&[part], swarm.bystander(&[owner])).await;

        // Nobody has room for the part, but the limit must come to be kept all the same.
        swarm.wait(60).await;
        assert_eq!(swarm.owner(part), Some(owner), "no heir must have begun");
        assert!(swarm.client().forward(part, &ROW).await.is_err());
    });
}

#[test]
fn a_part_that_comes_back_to_its_old_owner_is_answered_for_while_the_council_is_gone() {
    race(async |swarm| {
        let (part, owner) = an_heir_dies_as_it_inherits(swarm).await;
        let node = swarm.node(owner).unwrap();
        let has_loaded = || node.host().status().parts.iter().any(|held| held.part == part);
        swarm.until("its owner lets go", 5, || !has_loaded()).await;
        node.custody().set_parts_max(None);
        swarm.until("it is given the part again", 30, has_loaded).await;
        swarm.kill_a_majority(&[owner]);

        swarm.stays_leaderless(10).await;
        assert!(!swarm.parts_on(owner).contains(&part), "the council must not have confirmed it");
        let is_shown = node.status().host.parts.iter().any(|held| held.part == part);
        assert!(has_loaded() && !is_shown, "`status` shows an epoch that the council may never confirm");
        swarm.a_newcomer_reaches(&[part], swarm.bystander(&[owner])).await;
    });
}

#[test]
fn a_deposed_owner_is_not_expected_to_answer() {
    let outcome = race(async |swarm| {
        // An owner is deposed only while a holder is up. The heir can reach none, and then they all go down.
        let (part, heir) = choose_an_heir(swarm).await;
        let (holders, name) = (swarm.holders_of(part), swarm.record().setup().spec.part_name(part));
        swarm.bed().partition(&[swarm.machine(heir)], &swarm.machines(&holders));
        swarm.apply(Action::Pause { host: holders[0], freeze_clock: false });
        swarm.lose_checkpoints(holders[0]).await;
        swarm.wait(15).await;
        swarm.kill(&holders[1..], DiskLeft::Own);
        swarm.bed().heal();
        swarm.wait(15).await;
        swarm.apply(Action::Resume(holders[0]));
        let is_deposed = || swarm.events("deposed").iter().any(|line| line["part"] == name.as_str());
        swarm.wait(15).await;
        assert!(is_deposed());

        let reached = swarm.parts_that_a_newcomer_reaches(swarm.bystander(&holders), async {}).await;
        assert!(!reached.contains(&part) && swarm.owner(part) == Some(holders[0]));
        // The newcomer records its miss only when its last call has ended, which may have begun just before 10 s.
        swarm.wait(3).await;
    });
    assert_ne!(outcome.report.verdict.exercised.joins_excused, 0);
}

#[test]
fn an_expert_that_comes_to_an_empty_host_still_steps() {
    race(async |swarm| {
        swarm.set_working(false);
        let is_empty = |host| swarm.parts_on(host).iter().all(|held| !swarm.experts().contains(held));
        let (part, heir) = choose_an_heir_that(swarm, is_empty).await;
        assert!(is_empty(heir));
        swarm.node(swarm.owner(part).unwrap()).unwrap().custody().set_parts_max(Some(0));
        swarm.until("the heir serves", 60, || swarm.serves(heir, part)).await;
        swarm.bed().sleep(Duration::from_secs(10)).await;

        // One row is far less than a step wants, so only a timer can make it step.
        let ticket = swarm.client().forward(part, &ROW).await.unwrap().ticket;
        assert_eq!(ticket.host, swarm.id(heir));
        swarm.client().backward(&ticket, &ROW).await.unwrap();
        swarm.until("it steps", 120, || swarm.view().saved(part).unwrap().version > ticket.version).await;
    });
}
