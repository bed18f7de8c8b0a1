//! A seed's own scenario: a small swarm, a very small model, and a few faults of any kind, often overlapping.
//!
//! It is written as an ordinary scenario file, so a failing seed can be read, edited and run on real processes.

use std::ops::RangeInclusive;

use hivemesh_weather::{Overrides, Scenario};
use hivemesh_world::Rng;
use rand::seq::IndexedRandom;
use rand::{Rng as _, SeedableRng};

/// Faults begin within this time. More than a minute, so that a stale disk can hold something.
const LAST_FAULT_S: u32 = 90;
/// And last, or keep a node down, at most this long: more than a lease and a record's life.
const FAULT_LENGTH_MAX_S: u32 = 45;
const SPREAD_MAX_S: u32 = 10;

/// With fewer, a node that never returns could leave a council unable to start after a blackout.
const NODES_TO_LOSE_ONE: u32 = 9;

/// Enough parts for a second council make a seed several times as dear.
const TWO_COUNCILS_EVERY: u64 = 50;

pub fn scenario(seed: u64) -> Scenario {
    Scenario::parse(&text(seed), &Overrides::default()).expect("every drawn scenario is valid")
}

pub fn text(seed: u64) -> String {
    let mut dice = Dice(Rng::seed_from_u64(seed));
    let nodes = dice.number(6..=12);
    let mut text = dice.swarm(seed, nodes);
    let mut at_s = 0;
    for _ in 0..dice.number(2..=7) {
        // Most bugs need one fault to land while the swarm is still dealing with another.
        let soon_after = at_s + dice.number(0..=12);
        at_s = if soon_after <= LAST_FAULT_S && dice.chance(0.5) {
            soon_after
        } else {
            dice.number(3..=LAST_FAULT_S)
        };
        text += &format!("\n[[faults]]\nat_s = {at_s}.{:03}\n{}\n", dice.number(0..=999), dice.fault(nodes));
    }
    text
}

struct Dice(Rng);

impl Dice {
    fn number(&mut self, range: RangeInclusive<u32>) -> u32 {
        self.0.random_range(range)
    }

    fn chance(&mut self, probability: f64) -> bool {
        self.0.random_bool(probability)
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.0).expect("there is always a choice")
    }

    fn swarm(&mut self, seed: u64, nodes: u32) -> String {
        let train_s = LAST_FAULT_S + SPREAD_MAX_S + FAULT_LENGTH_MAX_S + 2;
        let train_share = f64::from(self.number(2..=3)) / f64::from(nodes);
        let grid = self.pick(&["[2, 3]", "[2, 2, 2]", "[3, 4]"]);
        let grid = if (seed + 1).is_multiple_of(TWO_COUNCILS_EVERY) { "[2, 16, 32]" } else { grid };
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

    fn fault(&mut self, nodes: u32) -> String {
        let (select, lasts) = (self.selection(), self.lasting());
        let lasting = |keys: String| format!("{keys}\nselect = {select}\nfor_s = {lasts}");
        match self.number(0..=21) {
            0..=5 => {
                let (kind, disk) =
                    (self.pick(&["kill", "power_loss"]), self.pick(&["own", "own", "stale", "empty"]));
                let spread_s = self.pick(&[0, 0, SPREAD_MAX_S]);
                format!(
                    "kind = {kind:?}\nselect = {select}\nspread_s = {spread_s}\nrestart_after_s = {lasts}\ndisk = {disk:?}"
                )
            }
            6 if nodes >= NODES_TO_LOSE_ONE => {
                let role = self.pick(&["founders", "holders", "voters"]);
                format!("kind = \"kill\"\nselect = {{ role = {role:?}, count = 1 }}\ndisk = \"never\"")
            }
            6..=8 => format!("kind = \"power_loss\"\nselect = {{ share = 1.0 }}\nrestart_after_s = {lasts}"),
            9..=11 => lasting(format!("kind = \"pause\"\nfreeze_clock = {}", self.chance(0.5))),
            12..=14 => lasting(format!(
                "kind = \"partition\"\nblocked = {:?}",
                self.pick(&["both", "inbound", "outbound"])
            )),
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

    #[test]
    fn a_few_hundred_seeds_draw_all_twelve_kinds_of_fault() {
        let faults = (0..300).flat_map(|seed| super::scenario(seed).faults);
        assert_eq!(faults.map(|fault| fault.kind.name()).collect::<BTreeSet<_>>().len(), 12);
    }
}
