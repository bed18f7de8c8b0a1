//! Members keep the credit that they have earned.

use hivemesh_node::{Credit, CreditCounter};
use hivemesh_run::Order;
use hivemesh_testbed::run;

use crate::*;

impl Member {
    fn count_credit(&self, founds: bool) {
        self.node.net().world().spawn(CreditCounter::new(self.node.clone()).run(founds));
    }
}

impl Swarm {
    /// Of seven members, the first `trainers` have trained for two minutes.
    async fn after_training(bed: &Testbed, trainers: usize) -> Self {
        let swarm = Self::of(bed, 7).await;
        swarm.members.iter().for_each(|member| member.count_credit(true));
        for (trains, time_s) in [(true, 120), (false, 60)] {
            swarm.members[..trainers].iter().for_each(|member| member.node.set_training(trains));
            bed.sleep(seconds(time_s)).await;
        }
        swarm
    }

    async fn credit(&self) -> Credit {
        let (machine, guest) = self.guest().await;
        self.bed.sleep(seconds(3)).await;
        machine.run(guest.credit()).await.unwrap()
    }
}

fn percent(part: u64, whole: u64) -> u64 {
    (100.0 * part as f64 / whole as f64).round() as u64
}

fn total_of(credit: &Credit, member: &Member) -> u64 {
    credit.0.get(&member.node.net().id()).map_or(0, |account| account.total())
}

#[test]
fn a_ban_hides_a_members_credit_only_until_it_is_undone() {
    run(1, |bed| async move {
        let swarm = Swarm::after_training(&bed, 4).await;
        let outcast = &swarm.members[3];
        let earned = total_of(&swarm.credit().await, outcast);
        for (order, percents) in [(Order::Ban as fn(_) -> _, 0..=0), (Order::Admit, 98..=102)] {
            swarm.order(&swarm.organiser, order(outcast.node.net().id())).await;
            bed.sleep(seconds(60)).await;
            let shown = total_of(&swarm.credit().await, outcast);
            assert!(earned > 0 && percents.contains(&percent(shown, earned)), "{shown} of {earned}");
        }
    });
}

#[test]
fn hosts_get_the_credit_for_all_rows_however_few_train() {
    for trainers in 1..=3 {
        run(2, |bed| async move {
            let swarm = Swarm::after_training(&bed, trainers).await;
            let tokens: u64 = swarm.members.iter().map(Member::tokens).sum();
            let rows = swarm.credit().await.0.values().map(|account| account.rows_answered).sum();
            // Nobody else sees what a lone trainer's own experts answer.
            let own = swarm.members[0].node.status().host.parts.iter().filter(|held| held.part.0 < 8).count();
            let least = if trainers == 1 { 80 - 15 * own.min(4) as u64 } else { 80 };
            let credited = percent(rows, tokens * Swarm::small_model().visits_per_token() as u64);
            assert!((least..=105).contains(&credited), "{credited}% with {trainers} trainers");
        });
    }
}

#[test]
fn a_reader_is_given_the_credit_just_after_a_blackout() {
    run(3, |bed| async move {
        let mut swarm = Swarm::after_training(&bed, 4).await;
        let before = swarm.credit().await;
        swarm.members.iter().for_each(|member| member.machine.power_loss());
        for member in &mut swarm.members {
            member.restart().await;
            member.count_credit(false);
        }
        bed.sleep(seconds(5)).await;
        let after = swarm.credit().await;
        for member in &swarm.members[..4] {
            assert!((98..=102).contains(&percent(total_of(&after, member), total_of(&before, member))));
        }
    });
}

#[test]
fn undoing_a_rollback_credits_no_work_twice() {
    run(5, |bed| async move {
        let swarm = Swarm::of(&bed, 7).await;
        swarm.members.iter().for_each(|member| member.count_credit(true));
        swarm.members[..4].iter().for_each(|member| member.node.set_training(true));
        let (machine, guest) = swarm.guest().await;
        let mut snapshots = Vec::new();
        for (after_s, trains_on) in [(5, true), (100, false)] {
            bed.sleep(seconds(after_s)).await;
            swarm.members[..4].iter().for_each(|member| member.node.set_training(trains_on));
            bed.sleep(seconds(if trains_on { 0 } else { 60 })).await;
            snapshots.push(machine.run(guest.take_snapshot(&swarm.organiser)).await.unwrap().unwrap().id);
        }
        let credited =
            async || swarm.credit().await.0.values().map(|account| account.tokens_trained).sum::<u64>();
        let earned: u64 = credited().await;
        let worked_before: u64 = swarm.members.iter().map(Member::tokens).sum();
        for snapshot in snapshots {
            machine.run(guest.roll_back(&swarm.organiser, snapshot, false)).await.unwrap().unwrap();
            // The leap would go to whoever works meanwhile.
            swarm.members[..4].iter().for_each(|member| member.node.set_training(true));
            bed.sleep(seconds(25)).await;
        }
        let worked = swarm.members.iter().map(Member::tokens).sum::<u64>() - worked_before;
        let gained: u64 = credited().await - earned;
        assert!(gained <= worked + earned / 10, "{gained} were credited for {worked}, after {earned}");
    });
}

#[test]
fn folders_withhold_the_credit_of_a_member_that_was_banned_just_before_they_stopped() {
    run(6, |bed| async move {
        let swarm = Swarm::after_training(&bed, 4).await;
        let disks = Vec::from_iter(
            swarm.members.iter().map(|member| std::sync::Arc::new(member.machine.disk().clone()) as _),
        );
        for outcast in &swarm.members[1..4] {
            assert!(total_of(&Credit::stored(&disks).await, outcast) > 0);
            swarm.order(&swarm.organiser, Order::Ban(outcast.node.net().id())).await;
            bed.sleep(seconds(3)).await;
            assert_eq!(total_of(&Credit::stored(&disks).await, outcast), 0);
        }
    });
}

/// Six of eleven go `away` one by one, and three others train. `come_back` must cost those three nothing.
fn assert_credit_outlasts_old_tables(away: fn(&Swarm, &Member), come_back: impl AsyncFnOnce(&mut Swarm)) {
    run(6, |bed| async move {
        let mut swarm = Swarm::of(&bed, 11).await;
        swarm.members.iter().for_each(|member| member.count_credit(true));
        bed.sleep(seconds(30)).await;
        for member in &swarm.members[5..] {
            away(&swarm, member);
            bed.sleep(seconds(60)).await;
        }
        for (trains, time_s) in [(true, 120), (false, 60)] {
            swarm.members[..3].iter().for_each(|member| member.node.set_training(trains));
            bed.sleep(seconds(time_s)).await;
        }
        let before = swarm.credit().await;
        come_back(&mut swarm).await;
        bed.sleep(seconds(180)).await;
        let after = swarm.credit().await;
        for member in &swarm.members[..3] {
            let (earned, shown) = (total_of(&before, member), total_of(&after, member));
            assert!(earned > 0, "nothing was earned");
            assert!(percent(shown, earned) >= 95, "credit was lost: {shown} of {earned}");
        }
    });
}

/// Four of those who stayed come `later_s` after the rest.
async fn restart_all(swarm: &mut Swarm, later_s: u64) {
    swarm.members[..5].iter().for_each(|member| member.machine.power_loss());
    for places in [&[0, 5, 6, 7, 8, 9, 10][..], &[1, 2, 3, 4]] {
        for &place in places {
            swarm.members[place].restart().await;
            swarm.members[place].count_credit(false);
        }
        swarm.bed.sleep(seconds(later_s)).await;
    }
}

#[test]
fn old_tables_outvote_no_credit_when_all_restart_together() {
    assert_credit_outlasts_old_tables(
        |_, member| member.machine.power_loss(),
        async |swarm| restart_all(swarm, 0).await,
    );
}

#[test]
fn old_tables_outvote_no_credit_when_most_members_wake_together() {
    assert_credit_outlasts_old_tables(
        |_, member| member.machine.pause(false),
        async |swarm| swarm.members[5..].iter().for_each(|member| member.machine.resume()),
    );
}

#[test]
fn old_tables_outvote_no_credit_when_most_members_get_their_links_back() {
    assert_credit_outlasts_old_tables(
        |swarm, member| {
            let others = swarm.members.iter().filter(|other| !std::ptr::eq(*other, member));
            swarm.bed.partition(&[&member.machine], &Vec::from_iter(others.map(|other| &other.machine)));
        },
        async |swarm| swarm.bed.heal(),
    );
}

#[test]
fn old_tables_outvote_no_credit_though_they_are_back_first() {
    assert_credit_outlasts_old_tables(
        |_, member| member.machine.power_loss(),
        async |swarm| restart_all(swarm, 90).await,
    );
}

/// The swarm's count leaves out the rows that a pause has cut off, so credit is held to that too.
#[test]
fn short_pauses_of_all_members_cost_no_credit() {
    run(7, |bed| async move {
        let swarm = Swarm::of(&bed, 7).await;
        swarm.members.iter().for_each(|member| member.count_credit(true));
        swarm.members[..4].iter().for_each(|member| member.node.set_training(true));
        for _ in 0..3 {
            bed.sleep(seconds(45)).await;
            swarm.members.iter().for_each(|member| member.machine.pause(false));
            bed.sleep(seconds(4)).await;
            swarm.members.iter().for_each(|member| member.machine.resume());
        }
        bed.sleep(seconds(45)).await;
        swarm.members[..4].iter().for_each(|member| member.node.set_training(false));
        bed.sleep(seconds(60)).await;
        let (credit, counted) = (swarm.credit().await.0, swarm.progress().tokens.unwrap());
        let trained: u64 = swarm.members.iter().map(Member::tokens).sum();
        let tokens = credit.values().map(|account| account.tokens_trained).sum();
        let rows = credit.values().map(|account| account.rows_answered).sum();
        let of_the_count = [
            percent(tokens, counted),
            percent(rows, counted * Swarm::small_model().visits_per_token() as u64),
        ];
        let each = Vec::from_iter(swarm.members[..4].iter().map(|member| {
            percent(credit[&member.node.net().id()].tokens_trained * trained, member.tokens() * counted)
        }));
        println!(
            "{}% of what was trained, {of_the_count:?}% of the count, {each:?}% each",
            percent(tokens, trained)
        );
        assert!(percent(tokens, trained) >= 87, "only {tokens} of {trained} were credited");
        assert!(of_the_count.iter().all(|share| (98..=101).contains(share)), "{of_the_count:?}");
        assert!(each.iter().all(|share| (95..=105).contains(share)), "{each:?}");
    });
}
