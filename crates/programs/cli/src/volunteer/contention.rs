//! Notices when other programs on this computer want its processor or its link (journal/backing-off.md).
//!
//! Both are the system's totals less the node's own part, so the node's load never counts.

use std::time::{Duration, Instant};

use hivemesh_net::BackOff;
use hivemesh_node::Allowance;
use serde::{Deserialize, Serialize};
use sysinfo::{Networks, Pid, ProcessRefreshKind, ProcessesToUpdate, System};

const SAMPLE_EVERY: Duration = Duration::from_secs(1);
/// Backing off takes this many samples in a row, so that starting a program or opening a web page is not enough.
const SAMPLES_TO_BEGIN: u32 = 3;
/// Backing off lasts at least this long, because a game is quiet for a moment between its levels.
const HOLD: Duration = Duration::from_secs(10);
/// Back off when other programs use more than this share of all cores. It is BOINC's default.
const OTHERS_SHARE_MAX: f64 = 0.25;
/// The cap while backing off. It is enough to go on hosting, so that nothing need be handed over.
const BACKED_OFF_CORES: f32 = 0.25;
/// Back off when other programs send more than this. Games send 20 to 128 packets a second, a voice 50, and a
/// download's acknowledgements hundreds.
const OTHERS_PACKETS_PER_S_MAX: f64 = 15.0;
/// Listing all processes takes milliseconds, so it is done only this often.
const LIST_EVERY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum BackOffPolicy {
    /// When other programs want the processor or the link, or a download fills it
    #[default]
    Auto,
    /// The same, but always keep to a quarter of the link, for games and calls on other devices
    Always,
    /// For a machine that does nothing else. Arithmetic runs at the usual priority
    Never,
}

/// One resource that others may want.
#[derive(Default)]
struct Demand {
    samples: u32,
    until: Option<Instant>,
}

impl Demand {
    fn sample(&mut self, now: Instant, is_wanted: bool) {
        self.until.take_if(|until| *until <= now);
        self.samples = if is_wanted { self.samples + 1 } else { 0 };
        // While it holds, two samples renew it. One alone may be noise.
        if self.samples >= SAMPLES_TO_BEGIN - u32::from(self.holds()) {
            self.until = Some(now + HOLD);
        }
    }

    fn holds(&self) -> bool {
        self.until.is_some()
    }
}

/// What others want just now.
#[derive(Default)]
pub struct Contention {
    processor: Demand,
    link: Demand,
}

impl Contention {
    pub fn note(&mut self, now: Instant, others: OthersLoad) {
        self.processor.sample(now, others.processor_share > OTHERS_SHARE_MAX);
        self.link.sample(now, others.packets_per_s > OTHERS_PACKETS_PER_S_MAX);
    }

    pub fn wants_processor(&self) -> bool {
        self.processor.holds()
    }

    pub fn applied_to(&self, allowance: Allowance, policy: BackOffPolicy) -> Allowance {
        let back_off = match policy {
            BackOffPolicy::Never => return allowance,
            BackOffPolicy::Auto if !self.link.holds() => BackOff::OnDelay,
            BackOffPolicy::Auto | BackOffPolicy::Always => BackOff::Always,
        };
        let backed_off = allowance.cpu_cores.map_or(BACKED_OFF_CORES, |cores| cores.min(BACKED_OFF_CORES));
        let cpu_cores = self.processor.holds().then_some(backed_off).or(allowance.cpu_cores);
        Allowance { back_off, cpu_cores, ..allowance }
    }

    pub fn in_words(&self, policy: BackOffPolicy, is_link_backed_off: bool) -> impl Iterator<Item = String> {
        let why = match policy {
            BackOffPolicy::Always => "because of --back-off always",
            _ if self.link.holds() => "while other programs use it",
            _ => "while other traffic fills it",
        };
        let link = is_link_backed_off.then(|| format!("keeping to a quarter of the link {why}"));
        let processor = "keeping to a quarter of a core while other programs use the processor";
        link.into_iter().chain(self.processor.holds().then(|| processor.into()))
    }
}

#[derive(Clone, Copy, Default)]
pub struct OthersLoad {
    /// As a share of all cores.
    processor_share: f64,
    /// Only packets that are sent are counted.
    packets_per_s: f64,
}

/// Reads the system's counters.
pub struct LoadSampler {
    system: System,
    networks: Networks,
    /// This process, and other nodes on the same computer, which would otherwise back off for each other.
    nodes: Vec<Pid>,
    listed: Option<Instant>,
    sampled: Instant,
    own_packets: u64,
    was_fetching: bool,
}

impl LoadSampler {
    pub fn new(now: Instant) -> Self {
        let (system, networks) = (System::new(), Networks::new());
        Self {
            system,
            networks,
            nodes: Vec::new(),
            listed: None,
            sampled: now,
            own_packets: 0,
            was_fetching: false,
        }
    }

    /// `None` until a sample is due. `own_packets` is all that the node's socket has sent to other computers. What it
    /// sends while it `is_fetching` from the web can't be counted.
    pub fn sample(&mut self, now: Instant, own_packets: u64, is_fetching: bool) -> Option<OthersLoad> {
        self.was_fetching |= is_fetching;
        let elapsed = Some(now - self.sampled).filter(|elapsed| *elapsed >= SAMPLE_EVERY)?;
        self.sampled = now;
        let packets_per_s = self.others_packets(own_packets) as f64 / elapsed.as_secs_f64();
        let was_fetching = std::mem::replace(&mut self.was_fetching, is_fetching);
        Some(OthersLoad {
            processor_share: self.others_processor_share(now),
            packets_per_s: if was_fetching { 0.0 } else { packets_per_s },
        })
    }

    /// Only the busiest interface counts, since a tunnel or a bridge shows the same packets twice.
    fn others_packets(&mut self, own_packets: u64) -> u64 {
        self.networks.refresh(true);
        let own = own_packets - std::mem::replace(&mut self.own_packets, own_packets);
        let interfaces = self
            .networks
            .values()
            .filter(|interface| !interface.ip_networks().iter().any(|ip| ip.addr.is_loopback()));
        let all = interfaces.map(|interface| interface.packets_transmitted()).max();
        // A node that talks only over loopback is in nobody's way.
        all.filter(|_| own > 0).map_or(0, |all| all.saturating_sub(own))
    }

    fn others_processor_share(&mut self, now: Instant) -> f64 {
        self.system.refresh_cpu_usage();
        let all = f64::from(self.system.global_cpu_usage()) / 100.0;
        if all > OTHERS_SHARE_MAX && self.listed.is_none_or(|listed| now >= listed + LIST_EVERY) {
            self.listed = Some(now);
            self.nodes = nodes();
        }
        let usage = ProcessRefreshKind::nothing().without_tasks().with_cpu();
        self.system.refresh_processes_specifics(ProcessesToUpdate::Some(&self.nodes), true, usage);
        let percent: f32 =
            self.nodes.iter().filter_map(|pid| self.system.process(*pid)).map(|node| node.cpu_usage()).sum();
        all - f64::from(percent) / 100.0 / self.system.cpus().len().max(1) as f64
    }
}

/// The processes that have this one's name.
fn nodes() -> Vec<Pid> {
    let mut system = System::new();
    system.refresh_processes_specifics(
        ProcessesToUpdate::All,
        true,
        ProcessRefreshKind::nothing().without_tasks(),
    );
    let own = sysinfo::get_current_pid().ok().and_then(|pid| system.process(pid));
    own.into_iter()
        .flat_map(|own| system.processes_by_exact_name(own.name()))
        .map(|node| node.pid())
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const GAME: OthersLoad = OthersLoad { processor_share: 0.4, packets_per_s: 30.0 };
    const DESKTOP: OthersLoad = OthersLoad { processor_share: 0.1, packets_per_s: 5.0 };

    #[test]
    fn a_game_is_given_way_to_after_three_seconds_and_a_moments_load_is_not() {
        let (mut now, mut contention) = (Instant::now(), Contention::default());
        let mut after = |seconds, others| {
            for _ in 0..seconds {
                now += SAMPLE_EVERY;
                contention.note(now, others);
            }
            let allowance = contention.applied_to(Allowance::default(), BackOffPolicy::Auto);
            assert_eq!(
                contention.applied_to(Allowance::default(), BackOffPolicy::Never),
                Allowance::default()
            );
            (allowance.cpu_cores, allowance.back_off)
        };
        let (at_work, backed_off) = ((None, BackOff::OnDelay), (Some(BACKED_OFF_CORES), BackOff::Always));
        assert_eq!([after(2, GAME), after(1, DESKTOP), after(2, GAME)], [at_work; 3]);
        assert_eq!([after(1, GAME), after(60, GAME), after(9, DESKTOP)], [backed_off; 3]);
        assert_eq!(after(1, DESKTOP), at_work);
    }

    #[test]
    fn the_node_finds_its_own_process() {
        assert!(nodes().contains(&sysinfo::get_current_pid().unwrap()));
    }
}
