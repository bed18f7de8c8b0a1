//! Two hundred members drive the real rules, over links that are only arithmetic. A step's rows leave in the ten seconds
//! after it begins, and every report and every allowance is seconds old when it is used.
#![allow(clippy::disallowed_methods, reason = "any instant will do")]

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;
use hivemesh_model::ModelSpec;
use hivemesh_protocol::calls::{Allowance, HostLimit, TrainerPace};
use hivemesh_rate::{Direction, HostRate, HostUse, Resources, Role, StepCost, TrainerRate};

const SECOND: Duration = Duration::from_secs(1);
const MBPS: f64 = 125_000.0;
const STEP_S: usize = 10;
const STEP_TOKENS: usize = 1024;
/// What a token takes of its trainer's uplink and downlink, with pushes. Its hosts have the same the other way round.
const TOKEN_BYTES: [f64; 2] = [9500.0, 5200.0];
/// Deltas, saves and upkeep.
const FIXED_BYTES_PER_S: f64 = 600_000.0;

#[derive(Clone, Copy)]
struct Kind {
    mbps: f64,
    /// Its share of the rows is in proportion to this.
    experts: f64,
    /// When it begins to train.
    from_s: usize,
    is_hard_to_reach: bool,
    /// What it says in place of the truth, as a trainer and as a host.
    false_pace: Option<TrainerPace>,
    false_allowance: Option<f32>,
}

fn member(mbps: f64, experts: f64, from_s: usize) -> Kind {
    Kind { mbps, experts, from_s, is_hard_to_reach: false, false_pace: None, false_allowance: None }
}

fn host(mbps: f64) -> Kind {
    member(mbps, 1.0, usize::MAX)
}

fn trainer(mbps: f64) -> Kind {
    member(mbps, 0.0, 0)
}

struct Member {
    kind: Kind,
    host: HostRate,
    trainer: TrainerRate,
    role: Role,
    /// When its steps in flight end.
    ends: VecDeque<usize>,
    /// For each second.
    tokens: Vec<f64>,
    fullest: Vec<f64>,
    allowed: Vec<Option<Allowance>>,
}

struct Run(Vec<Member>);

impl Run {
    fn new(kinds: impl IntoIterator<Item = Kind>, seconds: usize) -> Self {
        let (start, spec) = (Instant::now(), ModelSpec::loom_nemotron_h());
        let new = |kind| Member {
            kind,
            host: HostRate::default(),
            trainer: TrainerRate::new(&spec, Some(STEP_TOKENS), start),
            role: Role::default(),
            ends: VecDeque::new(),
            tokens: vec![0.0; seconds + STEP_S],
            fullest: Vec::new(),
            allowed: Vec::new(),
        };
        let mut run = Self(kinds.into_iter().map(new).collect());
        (0..seconds).for_each(|second| run.tick(second, start + SECOND * second as u32));
        run
    }

    fn tick(&mut self, second: usize, now: Instant) {
        let id = |member: usize| PeerId([member as u8; 32]);
        let experts = Vec::from_iter(self.0.iter().map(|member| member.kind.experts));
        let all_experts: f64 = experts.iter().sum();
        let hosts = Vec::from_iter((0..experts.len()).filter(|&host| experts[host] > 0.0));
        let heard = |member: &Member| *member.allowed.get(second.checked_sub(3)?)?;
        let heard = Vec::from_iter(self.0.iter().map(heard));
        let (swarm, mut paces) = (self.rate(0..experts.len(), second..second + 1), Vec::new());
        for (index, member) in self.0.iter_mut().enumerate() {
            let (kind, hosted) = (member.kind, swarm * member.kind.experts / all_experts);
            let link = [0, 1].map(|way| Direction {
                bytes_per_s: kind.mbps * MBPS,
                others: (FIXED_BYTES_PER_S + hosted * TOKEN_BYTES[1 - way]) / (kind.mbps * MBPS),
                own_bytes_per_s: member.tokens[second] * TOKEN_BYTES[way],
            });
            let [up, down] = link.map(|way| way.others + way.own_bytes_per_s / way.bytes_per_s);
            member.fullest.push(f64::max(up / 0.85, down / 0.7));
            member.host.review(HostUse { link: link.map(|way| way.others), processor: 0.0 }, SECOND, now);
            let lie = kind.false_allowance.map(|tokens_per_s| Allowance {
                tokens_per_s,
                limit: HostLimit::Link,
                usual_tokens_per_s: 1e30,
                filled_by_others: 1e30,
            });
            member.allowed.push(lie.or(member.host.allowance()));

            let (trainer, resources) =
                (&mut member.trainer, Resources { link, cores: 3.0, hosts: hosts.len() });
            if second == kind.from_s {
                trainer.resume((index as f64 * 0.618).fract(), now);
            } else if second > kind.from_s {
                trainer.note_place(kind.experts > 0.0, kind.is_hard_to_reach);
                trainer.review(resources, SECOND, |host| heard[usize::from(host.0[0])]);
                let plan = trainer.plan(resources);
                if member.role.review(trainer.worth(&plan), SECOND) {
                    trainer.note_only_hosting();
                    continue;
                }
                if member.tokens[second] > 0.0 {
                    // Eight rounds in the ten seconds.
                    trainer.note_round(
                        second.is_multiple_of(2),
                        SECOND.mul_f32(1.25),
                        (8.0 * member.tokens[second]) as usize,
                    );
                }
                if member.ends.pop_front_if(|ends| *ends <= second).is_some() {
                    trainer.note_finished(&StepCost {
                        tokens: STEP_TOKENS,
                        cpu_time: SECOND,
                        clock_time: SECOND,
                    });
                }
                let left = trainer.time_to_step(&plan, now);
                if left < SECOND {
                    trainer.note_begun(Duration::ZERO, now + left);
                    trainer.note_hosts(hosts.iter().map(|&host| id(host)));
                    member.ends.push_back(second + STEP_S);
                    let sending = &mut member.tokens[second + 1..][..STEP_S];
                    sending.iter_mut().for_each(|tokens| *tokens += STEP_TOKENS as f64 / STEP_S as f64);
                }
                // Rounds tell it, or else keepalives.
                if (second + index).is_multiple_of(if member.tokens[second] > 0.0 { 2 } else { 20 }) {
                    paces.push((
                        id(index),
                        member.tokens[second] > 0.0,
                        kind.false_pace.unwrap_or(trainer.pace(&plan, now)),
                    ));
                }
            }
        }
        for &host in &hosts {
            paces.iter().for_each(|&(member, has_rows, pace)| {
                self.0[host].host.note_pace(member, pace, has_rows, now)
            });
        }
    }

    /// The members' tokens a second in all.
    fn rate(&self, members: std::ops::Range<usize>, seconds: std::ops::Range<usize>) -> f64 {
        self.0[members].iter().flat_map(|member| &member.tokens[seconds.clone()]).sum::<f64>()
            / seconds.len() as f64
    }

    /// How full the members' fuller directions were on average in each 20 s, as a share of the aim.
    fn fullness(&self, members: std::ops::Range<usize>, from_s: usize) -> Vec<f64> {
        let (members, seconds) = (&self.0[members], self.0[0].fullest.len());
        let sum = |at: usize| members.iter().flat_map(|member| &member.fullest[at..at + 20]).sum::<f64>();
        (from_s..seconds - 19).step_by(20).map(|at| sum(at) / (20 * members.len()) as f64).collect()
    }

    fn assert_full(&self, members: std::ops::Range<usize>, from_s: usize) {
        let fullness = self.fullness(members, from_s);
        assert!(fullness.iter().all(|share| (0.88..1.1).contains(share)), "{fullness:.2?}");
    }
}

fn hosts_and_trainers(hosts: usize, trainers: usize) -> Vec<Kind> {
    [vec![host(30.0); hosts], vec![trainer(50.0); trainers]].concat()
}

#[test]
fn members_that_host_and_train_fill_their_links_within_a_minute() {
    let mbps = |index: usize| 10.0 + index as f64 / 5.0;
    let run = Run::new((0..200).map(|index| member(mbps(index), mbps(index) - 10.0, 0)), 400);
    (0..4).for_each(|quarter| run.assert_full(50 * quarter..50 * (quarter + 1), 40));
}

#[test]
fn trainers_that_could_send_five_times_as_much_settle_at_what_hosts_carry() {
    Run::new(hosts_and_trainers(60, 140), 400).assert_full(0..60, 80);
}

#[test]
fn those_who_join_later_get_as_much_as_the_first() {
    let late = Kind { from_s: 150, ..trainer(50.0) };
    let run = Run::new([hosts_and_trainers(100, 50), vec![late; 50]].concat(), 400);
    let [first, later] = [100..150, 150..200].map(|members| run.rate(members, 200..400));
    assert!((later / first - 1.0).abs() < 0.05, "{first} and {later}");
    run.assert_full(0..100, 220);
}

#[test]
fn a_fifth_of_the_hosts_cannot_set_the_rate_by_lying_or_by_being_slow() {
    let lying = |tokens_per_s| Kind { false_allowance: Some(tokens_per_s), ..host(30.0) };
    for odd in [lying(0.0), lying(1e30), lying(f32::NAN), host(1.0)] {
        Run::new([vec![odd; 20], hosts_and_trainers(80, 100)].concat(), 200).assert_full(20..100, 80);
    }
}

#[test]
fn a_trainer_that_lies_of_its_pace_hardly_changes_the_others() {
    for (made, wanted) in [(1e30, 1e30), (1e30, 1e-9), (1e-9, 1e30), (f32::NAN, -1.0)] {
        let liar =
            Kind { false_pace: Some(TrainerPace { made, wanted, relieves_hosts: true }), ..trainer(50.0) };
        Run::new([hosts_and_trainers(100, 99), vec![liar]].concat(), 200).assert_full(0..100, 80);
    }
}

#[test]
fn no_trainer_goes_faster_than_experts_will_learn_from_it() {
    let run =
        Run::new([vec![host(1000.0); 50], vec![trainer(10.0); 149], vec![trainer(500.0)]].concat(), 400);
    let medians = run.rate(199..200, 100..400) / (run.rate(50..199, 100..400) / 149.0);
    assert!((2.0..2.6).contains(&medians), "{medians}");
}

#[test]
fn a_member_with_little_to_spare_only_hosts_unless_few_others_train() {
    let narrow_rate = |others: usize| {
        let kinds = [vec![member(7.0, 0.01, 0)], vec![trainer(50.0); others], vec![host(100.0); 20]];
        Run::new(kinds.concat(), 700).rate(0..1, 350..700)
    };
    assert!(narrow_rate(20) == 0.0 && narrow_rate(3) > 0.0);
}

/// They would otherwise be the median trainers, and hold the rest to a few times their rate.
#[test]
fn where_most_members_have_nothing_to_spare_they_only_host_and_stay_so() {
    let run = Run::new([vec![member(12.0, 1.0, 0); 120], vec![member(30.0, 1.0, 0); 80]].concat(), 1000);
    assert_eq!(run.rate(0..120, 200..1000), 0.0);
    assert!(run.rate(120..200, 200..1000) > 80.0 * 90.0, "{}", run.rate(120..200, 200..1000));
}

#[test]
fn hosts_stop_training_once_the_others_can_fill_them_and_the_swarm_is_no_slower() {
    let run = Run::new([vec![member(30.0, 1.0, 0); 60], vec![trainer(50.0); 140]].concat(), 1000);
    assert_eq!(run.rate(0..60, 200..1000), 0.0);
    run.assert_full(0..60, 200);
}

#[test]
fn hosts_are_not_told_to_stop_for_trainers_that_need_relays_and_those_train_on() {
    let is_told_to_stop = |is_hard_to_reach| {
        let others = vec![Kind { is_hard_to_reach, ..trainer(50.0) }; 140];
        let run = Run::new([vec![member(30.0, 1.0, 0); 60], others].concat(), 400);
        assert!((60..200).all(|other| run.rate(other..other + 1, 300..400) > 0.0));
        run.0[0].allowed.iter().flatten().any(|it| it.filled_by_others > 1.0)
    };
    assert_eq!([false, true].map(is_told_to_stop), [true, false]);
}

#[test]
fn hosts_go_on_training_where_the_others_are_slow_or_only_a_boastful_fifth() {
    let boast = TrainerPace { made: 1.0, wanted: 1e30, relieves_hosts: true };
    for (other, count) in [(trainer(10.0), 100), (Kind { false_pace: Some(boast), ..trainer(50.0) }, 25)] {
        let run = Run::new([vec![member(50.0, 1.0, 0); 100], vec![other; count]].concat(), 400);
        assert!((0..100).all(|host| run.rate(host..host + 1, 300..400) > 0.0), "beside {count}");
    }
}

#[test]
fn a_swarm_whose_links_are_full_without_training_still_trains() {
    let run = Run::new(vec![member(5.0, 1.0, 0); 200], 600);
    assert!((0..200).all(|member| run.rate(member..member + 1, 300..600) > 0.0));
}
