//! A seed's own scenario: a small swarm, a very small model, and a few faults of any kind, often overlapping.
//!
//! It is written as an ordinary scenario file, so a failing seed can be read, edited and run on real processes.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use hivemesh_world::Rng;
use rand::seq::IndexedRandom;
use rand::{Rng as _, SeedableRng};

use crate::{Routine, Sequel};

/// Faults begin within this time. More than a minute, so that a stale disk can hold something.
const LAST_FAULT_S: u32 = 90;
/// Faults other than a long absence last at most this long: more than a lease and a record's life.
const FAULT_LENGTH_MAX_S: u32 = 45;
const SPREAD_MAX_S: u32 = 10;
/// From the last fault's start until every fault is over.
const AFTERMATH_S: u32 = SPREAD_MAX_S + FAULT_LENGTH_MAX_S + 2;

/// Seeds with a long absence cost about three times what the others do.
const LONG_ABSENCE_SHARE: f64 = 0.2;
/// Drawn evenly on a logarithmic scale, since a timer of any length may be wrong.
const IDLE_S: RangeInclusive<f64> = 120.0..=3.0 * 3600.0;
/// The absent return within this time of the idle stretch's end, and more faults begin.
const RETURN_S: u32 = 30;

const ROLLBACK_SHARE: f64 = 0.3;

/// The share of seeds in which one member turns hostile, and what it may do.
const HOSTILE_SHARE: f64 = 0.3;
const ATTACKS: &[&str] = &["wreck", "no_store", "flip", "garbage", "coup"];

/// The share of the other seeds that go on to a sequel, which about doubles their cost.
const SEQUEL_SHARE: f64 = 0.5;
const DOWNLOADS_SHARE: f64 = 0.5;

/// The share of the seeds with neither a liar nor a sequel that draw one of the subtler attacks.
const SUBTLE_SHARE: f64 = 0.35;
const SUBTLE_ATTACKS: &[&str] = &["patient_wreck", "frame", "overcount", "overcount_to_limit", "last_step"];
/// Of those that remain. It is drawn apart, so that every earlier seed keeps its attack.
const NO_PULLS_SHARE: f64 = 0.1;
/// Of the seeds that are then left with neither a liar nor a sequel.
const SCHISM_SHARE: f64 = 0.6;
const ROUTINE_SHARE: f64 = 0.3;

/// With fewer, a node that never returns could leave a council unable to start after a blackout.
const NODES_TO_LOSE_ONE: u32 = 9;
/// This many nodes always stay, since fewer than three could save nothing.
const SURVIVORS_MIN: u32 = 4;
/// An expert's owner, and the holders of a save that its predecessor made.
const HOLDERS_MAX: u32 = 5;

/// A thousand experts make a seed several times as slow.
const MANY_EXPERTS_EVERY: u64 = 50;

pub struct Draw {
    /// The text of a scenario file.
    pub scenario: String,
    pub extras: Extras,
}

/// What a seed has drawn that a scenario file can't say.
#[derive(Clone, Debug, Default)]
pub struct Extras {
    /// The middle of a long absence, in which nobody trains or calls. That makes it ten times as fast to simulate.
    pub idle: Range<Duration>,
    /// How long the organiser waits before it orders a snapshot, and then, once that is safe, a rollback.
    pub rollback: Option<[Duration; 2]>,
    /// Whether a probe downloads saves beside its calls.
    pub downloads: bool,
    pub routine: Option<Routine>,
    pub sequel: Option<Sequel>,
}

pub fn draw(seed: u64) -> Draw {
    let mut generator = Generator { rng: Rng::seed_from_u64(seed), expendable: 0 };
    let has_long_absence = generator.chance(LONG_ABSENCE_SHARE);
    // In a smaller swarm, a part's holders are most of its council, and that would be all that was tested.
    let fewest = if has_long_absence && generator.chance(0.7) { 10 } else { 6 };
    let nodes = generator.number(fewest..=12);
    generator.expendable = if nodes >= NODES_TO_LOSE_ONE { nodes - SURVIVORS_MIN } else { 0 };
    let mut faults = generator.faults(2..=7, 3..=LAST_FAULT_S);
    let (mut last_fault_s, mut extras) = (LAST_FAULT_S, Extras::default());
    if has_long_absence {
        let from_s = LAST_FAULT_S + AFTERMATH_S;
        let until_s =
            from_s + generator.rng.random_range(IDLE_S.start().ln()..IDLE_S.end().ln()).exp() as u32;
        extras.idle = Duration::from_secs(from_s.into())..Duration::from_secs(until_s.into());
        last_fault_s = until_s + RETURN_S;
        faults += &generator.absence(until_s..=last_fault_s);
        faults += &generator.faults(0..=3, until_s..=last_fault_s);
    }
    let mut scenario = generator.swarm(seed, nodes, last_fault_s + AFTERMATH_S) + &faults;
    let pauses = [(); 2].map(|()| Duration::from_millis(generator.number(0..=50_000).into()));
    extras.rollback = generator.chance(ROLLBACK_SHARE).then_some(pauses);
    let has_liar = generator.chance(HOSTILE_SHARE);
    if has_liar {
        scenario += &generator.attack(ATTACKS);
    } else if generator.chance(SEQUEL_SHARE) {
        extras.sequel = Some(generator.sequel(nodes));
    }
    extras.downloads = generator.chance(DOWNLOADS_SHARE);
    // These have numbers of their own, so that they and any draw above can change apart.
    let mut generator = Generator { rng: Rng::seed_from_u64(!seed), expendable: 0 };
    extras.routine = Some(generator.routine()).filter(|_| generator.chance(ROUTINE_SHARE));
    if !has_liar && extras.sequel.is_none() && generator.chance(SUBTLE_SHARE) {
        scenario += &generator.attack(SUBTLE_ATTACKS);
    } else if !has_liar && extras.sequel.is_none() && generator.chance(NO_PULLS_SHARE) {
        scenario += &generator.attack(&["no_pulls"]);
    } else if !has_liar && extras.sequel.is_none() && generator.chance(SCHISM_SHARE) {
        // The stale must be alone with the other side for longer than a restart waits for those who know better.
        let (apart, away) = (generator.seconds(20..=FAULT_LENGTH_MAX_S), generator.seconds(100..=150));
        extras.sequel = Some(Sequel::Schism { has_most_witnesses: generator.chance(0.5), apart, away });
    }
    Draw { scenario, extras }
}

struct Generator {
    rng: Rng,
    /// How many more nodes may go for good.
    expendable: u32,
}

impl Generator {
    fn number(&mut self, range: RangeInclusive<u32>) -> u32 {
        self.rng.random_range(range)
    }

    fn chance(&mut self, probability: f64) -> bool {
        self.rng.random_bool(probability)
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.rng).expect("there is always a choice")
    }

    fn swarm(&mut self, seed: u64, nodes: u32, train_s: u32) -> String {
        let train_share = f64::from(self.number(2..=3)) / f64::from(nodes);
        let grid = self.pick(&["[2, 3]", "[2, 2, 2]", "[3, 4]"]);
        let grid = if (seed + 1).is_multiple_of(MANY_EXPERTS_EVERY) { "[2, 16, 32]" } else { grid };
        let councils = self.pick(&[1, 1, 1, 2, 2, 3]);
        let rtt_ms = self.pick(&["[100, 1000]", "[100, 1000]", "[20, 200]"]);
        let (loss, disorder) = (self.pick(&[0.0, 0.005, 0.01]), self.pick(&[0.0, 0.02]));
        let behind_nat = "{ open = 0.6, port_restricted = 0.3, symmetric = 0.1 }";
        let nat = if self.chance(0.2) { behind_nat } else { "{ open = 1.0 }" };
        format!(
            r#"name = "drawn"
seed = {seed}
train_s = {train_s}
target_bpb = 2.0

[swarm]
nodes = {nodes}
train_share = {train_share:.3}
councils = {councils}

[model]
width = 8
layers = 1
heads = 1
head_width = 8
context = 8
grid = {grid}
expert_width = 8
expert_hidden = 8

[links]
rtt_ms = {rtt_ms}
jitter_ms = 20
loss = {loss:?}
duplicate = {disorder:?}
reorder = {disorder:?}
nat = {nat}

[traffic]
probes = {{ clients = 2, calls_per_s = 3, backward_share = 0.6, resend_share = 0.3, late_share = 0.2 }}
join_probe_every_s = 25
"#
        )
    }

    fn faults(&mut self, count: RangeInclusive<u32>, begin_s: RangeInclusive<u32>) -> String {
        let (mut text, mut at_s) = (String::new(), *begin_s.start());
        for _ in 0..self.number(count) {
            // Most bugs need one fault to land while the swarm is still dealing with another.
            let soon_after = at_s + self.number(0..=12);
            let is_soon = begin_s.contains(&soon_after) && self.chance(0.5);
            at_s = if is_soon { soon_after } else { self.number(begin_s.clone()) };
            let keys = self.fault();
            text += &self.table(at_s, &keys);
        }
        text
    }

    fn table(&mut self, at_s: u32, keys: &str) -> String {
        format!("\n[[faults]]\nat_s = {at_s}.{:03}\n{keys}\n", self.number(0..=999))
    }

    /// Some nodes are off, asleep or out of reach from among the first faults until `back_s`.
    fn absence(&mut self, back_s: RangeInclusive<u32>) -> String {
        let at_s = self.number(20..=LAST_FAULT_S);
        let lasts = format!("[{}, {}]", back_s.start() - at_s, back_s.end() - at_s);
        let select = match self.number(0..=5) {
            0..=2 => "{ role = \"holders\" }".into(),
            3 => format!("{{ role = \"voters\", count = {} }}", self.number(2..=6)),
            _ => format!("{{ share = {:?} }}", self.pick(&[0.3, 0.5, 0.7, 0.9, 1.0])),
        };
        let keys = match self.number(0..=5) {
            0..=3 => self.crash(&lasts),
            4 => format!("{}\nfor_s = {lasts}", self.pause()),
            _ => format!("{}\nfor_s = {lasts}", self.partition()),
        };
        self.table(at_s, &format!("{keys}\nselect = {select}"))
    }

    fn attack(&mut self, attacks: &[&str]) -> String {
        let (attack, role) =
            (self.pick(attacks), self.pick(&["busiest_hosts", "holders", "voters", "founders"]));
        let at_s = self.number(3..=LAST_FAULT_S);
        let keys =
            format!("kind = \"hostile\"\nattack = {attack:?}\nselect = {{ role = {role:?}, count = 1 }}");
        self.table(at_s, &keys)
    }

    fn seconds(&mut self, range: RangeInclusive<u32>) -> Duration {
        Duration::from_millis(self.number(range.start() * 1000..=range.end() * 1000).into())
    }

    /// It is over when the first faults are.
    fn routine(&mut self) -> Routine {
        let from = self.seconds(1..=LAST_FAULT_S - FAULT_LENGTH_MAX_S);
        let during = from..from + self.seconds(20..=2 * FAULT_LENGTH_MAX_S);
        match self.number(0..=3) {
            0..=1 => Routine::Squeeze { during, share: self.pick(&[0.4, 0.6, 0.8]) },
            2 => Routine::Pause { during },
            _ => Routine::Rate { during, scale: self.pick(&[0.1, 2.0, 4.0]) },
        }
    }

    fn sequel(&mut self, nodes: u32) -> Sequel {
        let away = self.seconds(1..=FAULT_LENGTH_MAX_S);
        match self.number(0..=7) {
            0..=2 => {
                let gap_max_s = self.pick(&[0, 5, 40]);
                Sequel::Exodus { stay: self.pick(&[0, 1, 1, 2, 3]), gap: self.seconds(0..=gap_max_s), away }
            }
            3..=5 => {
                Sequel::OldDisks { count: self.number(3..=nodes) as usize, age: self.seconds(10..=120), away }
            }
            6 => Sequel::FirstDisk { age: self.seconds(1..=8), apart: away + self.seconds(0..=45) },
            _ => Sequel::Attrition { rate: self.pick(&[1.0, 4.0, 10.0]), trained: self.seconds(5..=40) },
        }
    }

    fn crash(&mut self, lasts: &str) -> String {
        let (kind, disk) = (self.pick(&["kill", "power_loss"]), self.pick(&["own", "own", "stale", "empty"]));
        let spread_s = self.pick(&[0, 0, SPREAD_MAX_S]);
        format!("kind = {kind:?}\nspread_s = {spread_s}\nrestart_after_s = {lasts}\ndisk = {disk:?}")
    }

    fn pause(&mut self) -> String {
        format!("kind = \"pause\"\nfreeze_clock = {}", self.chance(0.5))
    }

    fn partition(&mut self) -> String {
        format!("kind = \"partition\"\nblocked = {:?}", self.pick(&["both", "inbound", "outbound"]))
    }

    fn fault(&mut self) -> String {
        let (select, lasts) = (self.selection(), self.lasting());
        let lasting = |keys: String| format!("{keys}\nselect = {select}\nfor_s = {lasts}");
        match self.number(0..=21) {
            0..=5 => format!("{}\nselect = {select}", self.crash(&lasts)),
            6 if self.expendable >= HOLDERS_MAX && self.chance(0.4) => {
                self.expendable -= HOLDERS_MAX;
                "kind = \"kill\"\nselect = { role = \"holders\" }\ndisk = \"never\"".into()
            }
            6 if self.expendable > 0 => {
                self.expendable -= 1;
                let role = self.pick(&["founders", "holders", "voters"]);
                format!("kind = \"kill\"\nselect = {{ role = {role:?}, count = 1 }}\ndisk = \"never\"")
            }
            6..=8 => format!("kind = \"power_loss\"\nselect = {{ share = 1.0 }}\nrestart_after_s = {lasts}"),
            9..=11 => lasting(self.pause()),
            12..=14 => lasting(self.partition()),
            15 => {
                let worse = [
                    "loss = [0.05, 0.4]",
                    "rtt_ms = [800, 2500]",
                    "up_mbps = [0.2, 1]",
                    "down_mbps = [0.2, 1]",
                ];
                lasting(format!("kind = \"link\"\n{}", self.pick(&worse)))
            }
            16 => format!("kind = \"address_change\"\nselect = {select}"),
            17 => lasting("kind = \"clock\"\noffset_s = [-900, 900]\ndrift_ppm = [-500, 500]".into()),
            18..=19 => {
                let trouble = self.pick(&["fsync_ms = [100, 3000]", "full = true", "corrupt = true"]);
                lasting(format!("kind = \"disk\"\n{trouble}"))
            }
            20 => format!(
                "kind = \"crowd\"\nnodes = {}\nspread_s = 5{}",
                self.number(1..=4),
                self.pick(&["", "\nfor_s = [15, 40]"])
            ),
            _ => match self.number(0..=2) {
                0 => lasting("kind = \"cpu\"\nfactor = [0.002, 0.1]".into()),
                1 => lasting("kind = \"bad_gradients\"".into()),
                _ => {
                    "kind = \"storm\"\nclients = 1\nexperts = 1\nrows = 256\ndownlink_share = 0.05\nfor_s = 4"
                        .into()
                }
            },
        }
    }

    fn selection(&mut self) -> String {
        match self.number(0..=5) {
            0 => format!("{{ share = 0.{} }}", self.number(2..=6)),
            1 => format!("{{ count = {} }}", self.number(1..=2)),
            _ => {
                let role = self.pick(&["holders", "holders", "voters", "busiest_hosts", "founders"]);
                format!("{{ role = {role:?}, count = {} }}", self.number(1..=3))
            }
        }
    }

    fn lasting(&mut self) -> String {
        let [least, most] = self.pick(&[[1, 5], [5, 20], [15, FAULT_LENGTH_MAX_S]]);
        format!("[{least}, {most}]")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use hivemesh_world::Attack;

    use crate::{Extras, Routine, Sequel, Simulation};

    #[test]
    fn a_few_hundred_seeds_draw_all_thirteen_kinds_of_fault() {
        let faults = (0..300).flat_map(|seed| Simulation::drawn(seed).scenario.faults);
        assert_eq!(faults.map(|fault| fault.kind.name()).collect::<BTreeSet<_>>().len(), 13);
    }

    #[test]
    fn they_draw_every_attack() {
        let scenarios: String = (0..300).map(|seed| super::draw(seed).scenario).collect();
        let attacks = scenarios.lines().filter(|line| line.starts_with("attack = "));
        assert_eq!(attacks.collect::<BTreeSet<_>>().len(), Attack::NoPulls as usize + 1);
    }

    #[test]
    fn they_draw_what_ordinary_use_brings() {
        let extras = Vec::from_iter((0..1000).map(|seed| super::draw(seed).extras));
        let has = |is_it: fn(&Extras) -> bool| extras.iter().filter(|extras| is_it(extras)).count() >= 5;
        assert!(has(|it| matches!(it.routine, Some(Routine::Squeeze { .. }))));
        assert!(has(|it| matches!(it.routine, Some(Routine::Pause { .. })) && it.rollback.is_some()));
        assert!(has(|it| matches!(it.routine, Some(Routine::Rate { .. })) && it.downloads));
        assert!(has(|it| matches!(it.sequel, Some(Sequel::Exodus { stay: 1, .. }))));
        assert!(has(|it| matches!(it.sequel, Some(Sequel::OldDisks { count: 5.., .. }))));
        assert!(has(|it| matches!(it.sequel, Some(Sequel::FirstDisk { .. }))));
        assert!(has(|it| matches!(it.sequel, Some(Sequel::Attrition { .. }))));
        assert!(has(|it| matches!(it.sequel, Some(Sequel::Schism { has_most_witnesses: true, .. }))));
        assert!(has(|it| matches!(it.sequel, Some(Sequel::Schism { has_most_witnesses: false, .. }))));
    }

    #[test]
    fn some_of_them_keep_all_of_a_parts_holders_away_for_over_an_hour() {
        let is_long = |draw: &super::Draw| (draw.extras.idle.end - draw.extras.idle.start).as_secs() > 3600;
        let mut long = (0..300).map(super::draw).filter(is_long);
        assert!(long.any(|draw| draw.scenario.contains("select = { role = \"holders\" }")));
    }
}
