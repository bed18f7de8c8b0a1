//! Every member's credit, and how several nodes' counts of it become one.

use std::collections::BTreeMap;

use hivemesh_ids::PeerId;
use hivemesh_world::Work;
use serde::{Deserialize, Serialize};

use crate::profile::sanitize_name;

/// Four times Open Loom's swarm. Beyond it, the smallest contributors are dropped.
pub(super) const ACCOUNTS_MAX: usize = 16_384;
pub(super) const WORKS: [Work; 2] = [Work::Training, Work::Hosting];

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Account {
    pub name: String,
    pub tokens_trained: u64,
    pub rows_answered: u64,
}

impl Account {
    pub fn total(&self) -> u64 {
        self.tokens_trained.saturating_add(self.rows_answered)
    }

    fn amount(&self, work: Work) -> u64 {
        if work == Work::Training { self.tokens_trained } else { self.rows_answered }
    }

    fn amount_mut(&mut self, work: Work) -> &mut u64 {
        if work == Work::Training { &mut self.tokens_trained } else { &mut self.rows_answered }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Credit(pub BTreeMap<PeerId, Account>);

/// A table, and the member whose it is.
pub(super) type Vote = (PeerId, Credit);

impl Credit {
    /// The greatest contributors first.
    pub fn ranked(self) -> Vec<(PeerId, Account)> {
        let mut accounts = Vec::from_iter(self.0.into_iter().filter(|(_, account)| account.total() > 0));
        accounts.sort_by_key(|(_, account)| std::cmp::Reverse(account.total()));
        accounts
    }

    /// Divides `amount` among members in proportion to the rows that each was seen to do.
    pub(super) fn share_out(&mut self, work: Work, amount: u64, seen: &BTreeMap<PeerId, u64>) {
        let per_row = amount as f64 / seen.values().map(|&rows| rows as f64).sum::<f64>();
        for (&member, &rows) in seen {
            let credit = self.0.entry(member).or_default().amount_mut(work);
            *credit = credit.saturating_add((per_row * rows as f64).round() as u64);
        }
    }

    /// Takes the medians of the `votes`, and makes up what they lack of the total that is `due`. That goes back to where
    /// this table had it. Only what is then left, as on a node that saw no work, goes by others' word.
    pub(super) fn settle(&mut self, work: Work, due: u64, votes: &[&Vote]) {
        let before = self.clone();
        self.take_medians(work, votes);
        self.place(work, due, &before);
        self.place(work, due, &Self::highest(work, votes));
    }

    /// Sets each member's credit for `work` to the lower median of what the other members' votes say.
    fn take_medians(&mut self, work: Work, votes: &[&Vote]) {
        self.take_ranked(work, votes, |count| count.saturating_sub(1) / 2);
    }

    /// `rank` says which of so many figures to take, from the lowest.
    fn take_ranked(&mut self, work: Work, votes: &[&Vote], rank: fn(usize) -> usize) {
        for &member in votes.iter().flat_map(|(_, table)| table.0.keys()) {
            self.0.entry(member).or_default();
        }
        for (member, account) in &mut self.0 {
            let others = votes.iter().filter(|(voter, _)| voter != member);
            let said = |(_, table): &&Vote| table.0.get(member).map_or(0, |account| account.amount(work));
            let mut amounts = Vec::from_iter(others.map(said));
            amounts.sort_unstable();
            if let Some(&amount) = amounts.get(rank(amounts.len())) {
                *account.amount_mut(work) = amount;
            }
        }
    }

    /// A name is taken from its owner, or if none is known yet, from two others who give the same.
    pub(super) fn take_names(&mut self, votes: &[Vote]) {
        for (member, account) in &mut self.0 {
            let said = votes.iter().filter_map(|(voter, table)| Some((voter, &table.0.get(member)?.name)));
            let own = said.clone().find(|(voter, _)| *voter == member);
            let is_seconded = |name: &String| said.clone().filter(|(_, other)| *other == name).count() > 1;
            let is_news = |name: &String| account.name.is_empty() && !name.is_empty() && is_seconded(name);
            if let Some((_, name)) = own.or_else(|| said.clone().find(|(_, name)| is_news(name))) {
                account.name = sanitize_name(name);
            }
        }
    }

    pub(super) fn agreed_by(votes: &[Vote]) -> Self {
        let mut table = Self::default();
        WORKS.into_iter().for_each(|work| table.take_medians(work, &Vec::from_iter(votes)));
        table.take_names(votes);
        table.trimmed()
    }

    /// Of tables of any age, it takes each member's highest figure that a second table bears out.
    pub(super) fn latest_of(votes: &[Vote]) -> Self {
        let mut table = Self::default();
        WORKS.into_iter().for_each(|work| table.raise_to(Self::highest(work, &Vec::from_iter(votes))));
        table.take_names(votes);
        table.trimmed()
    }

    /// The same for one kind of work, and without names.
    fn highest(work: Work, votes: &[&Vote]) -> Self {
        let mut table = Self::default();
        table.take_ranked(work, votes, |count| count.saturating_sub(2));
        table
    }

    pub(super) fn sum(&self, work: Work) -> u64 {
        self.0.values().map(|account| account.amount(work)).fold(0, u64::saturating_add)
    }

    /// Raises members' credit toward what `witnessed` has, as far as the table has less than is `due` in all.
    pub(super) fn place(&mut self, work: Work, due: u64, witnessed: &Self) {
        let own = |member| self.0.get(member).map_or(0, |account| account.amount(work));
        let left = due.saturating_sub(self.sum(work));
        let lacking =
            witnessed.0.iter().map(|(member, seen)| (*member, seen.amount(work).saturating_sub(own(member))));
        let lacking = BTreeMap::from_iter(lacking.filter(|&(_, amount)| amount > 0));
        self.share_out(work, left.min(lacking.values().copied().fold(0, u64::saturating_add)), &lacking);
    }

    /// Credit only grows, so of two tables from different times the larger figures are the later.
    pub(super) fn raise_to(&mut self, other: Self) {
        for (member, account) in other.0 {
            let own = self.0.entry(member).or_insert_with(|| account.clone());
            own.tokens_trained = own.tokens_trained.max(account.tokens_trained);
            own.rows_answered = own.rows_answered.max(account.rows_answered);
        }
    }

    pub(super) fn trimmed(self) -> Self {
        Self(self.ranked().into_iter().take(ACCOUNTS_MAX).collect())
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn id(number: u8) -> PeerId {
        PeerId([number; 32])
    }

    fn vote(voter: u8, accounts: &[(u8, &str, u64)]) -> Vote {
        let account = |&(member, name, tokens_trained): &(u8, &str, u64)| {
            (id(member), Account { name: name.into(), tokens_trained, rows_answered: 0 })
        };
        (id(voter), Credit(accounts.iter().map(account).collect()))
    }

    #[test]
    fn a_liar_can_neither_credit_itself_nor_a_friend_nor_rob_or_rename_another() {
        let honest = [(1, "", 10), (2, "Ada", 20), (7, "", 70)];
        let lies = [(1, "Eve\x1b", u64::MAX), (2, "Fool", 0), (7, "Fool", 0), (9, "Friend", 99)];
        let agreed = Credit::agreed_by(&[vote(1, &lies), vote(3, &honest), vote(4, &honest)]);
        assert_eq!(agreed, vote(0, &[(1, "Eve", 10), (2, "Ada", 20), (7, "", 70)]).1);
        assert_eq!(Credit::agreed_by(&[vote(1, &[(1, "Eve", 99)])]), Credit::default());
    }

    #[test]
    fn old_tables_take_nothing_from_later_members_and_one_liars_adds_nothing() {
        let mut votes = Vec::from_iter((1..=5).map(|voter| vote(voter, &[(1, "", 10)])));
        votes.extend((6..=8).map(|voter| vote(voter, &[(1, "", 15), (6, "", 60)])));
        votes.push(vote(9, &[(6, "", 999), (9, "", 999), (10, "", 999)]));
        assert_eq!(Credit::latest_of(&votes), vote(0, &[(1, "", 15), (6, "", 60)]).1);
    }

    #[test]
    fn a_few_witnesses_place_only_the_rows_that_nobody_has_been_given() {
        let hosts = |rows: [u64; 2]| {
            let accounts = rows.map(|rows_answered| Account { rows_answered, ..Account::default() });
            Credit([id(1), id(2)].into_iter().zip(accounts).collect())
        };
        for (witnessed, expected) in [([110, 30], [110, 30]), ([0, u64::MAX], [100, 50])] {
            let mut table = hosts([100, 0]);
            table.place(Work::Hosting, 150, &hosts(witnessed));
            assert_eq!(table, hosts(expected));
        }
    }

    /// Sixty nodes each see a sample of the work. Six of them always vote for member 0 and against all others.
    #[test]
    fn sampled_counts_stay_near_the_truth_among_a_tenth_of_liars() {
        const ROUNDS: u64 = 100;
        let mut rng = hivemesh_world::Rng::seed_from_u64(1);
        let rate = |member: u8| 100 + 5 * u64::from(member);
        let liars = Vec::from_iter((0..6).map(|liar| vote(liar, &[(0, "", u64::MAX)])));
        let mut nodes = Vec::from_iter((6..60).map(|node| vote(node, &[])));
        for round in 1..=ROUNDS {
            for (_, table) in &mut nodes {
                let seen = (0..60).map(|member| (id(member), rate(member) * rng.random_range(70..=130)));
                table.share_out(Work::Training, (0..60).map(rate).sum(), &seen.collect());
            }
            let all = [&liars[..], &nodes].concat();
            for node in &mut nodes {
                let own = node.clone();
                let votes =
                    Vec::from_iter(all.choose_multiple(&mut rng, super::super::PEERS_ASKED).chain([&own]));
                node.1.settle(Work::Training, round * (0..60).map(rate).sum::<u64>(), &votes);
            }
        }
        let agreed = Credit::agreed_by(&nodes);
        let shares =
            (0..60).map(|member| agreed.0[&id(member)].tokens_trained * 100 / (ROUNDS * rate(member)));
        let percents = Vec::from_iter(shares);
        println!("{percents:?}");
        assert!(percents.iter().all(|percent| (90..=105).contains(percent)), "{percents:?}");
    }
}
