//! How much of the machine a volunteer lends, in the units on their bill.

use std::fmt;
use std::str::FromStr;

use anyhow::{Result, ensure};
use hivemesh_node::Allowance;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::Hours;

/// Half of the commonest card's memory, and enough for three of `loom`'s steps at once.
const GPU_MEMORY_MB: f64 = 4000.0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    pub upload_mbps: Option<f64>,
    pub cpu_cores: Option<f64>,
    pub memory_mb: Option<f64>,
    pub disk_mb: Option<f64>,
    pub flows: Option<f64>,
    pub monthly_gb: Option<f64>,
    /// The day of the month on which `monthly_gb` begins again.
    pub billing_day: Option<u8>,
    /// The node works only once the keyboard and the mouse have been left alone for this long.
    pub idle_minutes: Option<f64>,
    pub hours: Option<Hours>,
    /// Whether the graphics card may be used. Without this it may.
    pub gpu: Option<bool>,
    pub gpu_memory_mb: Option<f64>,
}

/// New values for some of the limits, by their fields' names. A null lifts one.
pub type LimitChanges = serde_json::Map<String, Value>;

impl Limits {
    /// Each with its flag, and the least with which a node is of any use.
    fn each(&self) -> [(&'static str, Option<f64>, f64); 8] {
        [
            ("upload-mbps", self.upload_mbps, 0.5),
            ("cpu-cores", self.cpu_cores, 0.05),
            ("memory-mb", self.memory_mb, 10.0),
            ("disk-mb", self.disk_mb, 10.0),
            ("flows", self.flows, 20.0),
            ("monthly-gb", self.monthly_gb, 0.001),
            ("idle-minutes", self.idle_minutes, 0.1),
            ("gpu-memory-mb", self.gpu_memory_mb, 100.0),
        ]
    }

    /// Only the limits that `changes` names are changed, so a caller can't undo what another has set since it looked.
    pub fn with(self, changes: &LimitChanges) -> Result<Self> {
        let mut limits: LimitChanges = serde_json::from_value(serde_json::to_value(self)?)?;
        limits.extend(changes.clone());
        let mut limits: Self = serde_json::from_value(limits.into())?;
        limits.hours.take_if(|hours| *hours == Hours::ALL_DAY);
        limits.check().map(|()| limits)
    }

    fn check(&self) -> Result<()> {
        for (flag, limit, least) in self.each() {
            let sound = limit.is_none_or(|limit| limit.is_finite() && limit >= least);
            ensure!(sound, "{flag} must be at least {least}, or none; to give nothing, pause the node");
        }
        ensure!(
            self.billing_day.is_none_or(|day| (1..=31).contains(&day)),
            "billing-day must be from 1 to 31"
        );
        ensure!(self.hours.is_none_or(Hours::is_sound), "hours must be two different ones from 0 to 24");
        Ok(())
    }

    /// The system would kill a process that passed its control group's limit, whatever the volunteer has allowed.
    pub fn memory_bytes(&self) -> u64 {
        let bytes = self.memory_mb.map_or_else(super::memory::default_limit_bytes, |mb| (mb * 1e6) as u64);
        bytes.min(super::control_group::memory_limit_bytes())
    }

    pub fn gpu_memory_bytes(&self) -> u64 {
        (self.gpu_memory_mb.unwrap_or(GPU_MEMORY_MB) * 1e6) as u64
    }

    pub fn monthly_bytes(&self) -> Option<u64> {
        self.monthly_gb.map(|gb| (gb * 1e9) as u64)
    }

    /// Without a limit a node takes half of the machine, though it takes a whole core of the smallest. It gets no
    /// more than its control group's `quota`, whatever the volunteer has allowed.
    fn cores_of(&self, machine_cores: usize, quota: f64) -> f64 {
        self.cpu_cores.unwrap_or((machine_cores as f64 / 2.0).max(1.0)).min(quota)
    }

    /// The limits that the node keeps by itself. Monthly traffic is the supervisor's.
    pub fn allowance(&self) -> Allowance {
        Allowance {
            upload_bytes_per_s: self.upload_mbps.map(|mbps| (mbps * 1e6 / 8.0) as u64),
            cpu_cores: Some(self.cores_of(machine_cores(), super::control_group::quota_cores()) as f32),
            disk_bytes: self.disk_mb.map(|mb| (mb * 1e6) as u64),
            memory_bytes: Some(self.memory_bytes()),
            flows: self.flows.map(|flows| flows as usize),
            monthly_bytes: self.monthly_gb.map(|gb| (gb * 1e9) as u64),
            ..Allowance::default()
        }
    }
}

/// Those that this process may run on. As in the system's own figures of load, each hardware thread counts.
pub fn machine_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

impl fmt::Display for Limits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.each().into_iter().try_for_each(|(flag, limit, _)| match limit {
            Some(limit) => writeln!(f, "{flag:<12} {limit}"),
            None => writeln!(f, "{flag:<12} none"),
        })?;
        writeln!(f, "{:<12} {}", "gpu", if self.gpu == Some(false) { "off" } else { "on" })?;
        writeln!(f, "{:<12} {}", "hours", self.hours.map_or("none".into(), |hours| hours.to_string()))?;
        writeln!(f, "{:<12} {}", "billing-day", self.billing_day.unwrap_or(1))
    }
}

#[derive(Default, clap::Args)]
#[command(next_help_heading = "Limits (remembered; `none` lifts one)")]
pub struct LimitFlags {
    /// Upload, in megabits a second
    #[arg(long, value_name = "N")]
    upload_mbps: Option<Flag>,
    /// Processor time, in cores; 0.5 is half of one [without it: half of the machine's]
    #[arg(long, value_name = "N")]
    cpu_cores: Option<Flag>,
    /// Memory, in megabytes [without it: 4000, or half of a smaller machine's]
    #[arg(long, value_name = "N")]
    memory_mb: Option<Flag>,
    /// Disk, in megabytes [without it: 9700]
    #[arg(long, value_name = "N")]
    disk_mb: Option<Flag>,
    /// Entries in your router's table; `doctor` says if you need this. Other peers are reached through relays
    #[arg(long, value_name = "N")]
    flows: Option<Flag>,
    /// Upload and download together in a month, in gigabytes; each day gets its share
    #[arg(long, value_name = "N")]
    monthly_gb: Option<Flag>,
    /// The day on which your provider's month begins [without it: 1]
    #[arg(long, value_name = "DAY")]
    billing_day: Option<Flag<u8>>,
    /// Work only once nobody has touched the keyboard or the mouse for this long
    #[arg(long, value_name = "N")]
    idle_minutes: Option<Flag>,
    /// Work only between these hours of local time, such as 22-7
    #[arg(long, value_name = "FROM-UNTIL")]
    hours: Option<Flag<Hours>>,
    /// Train on the graphics card while nothing else needs it [without it: on]
    #[arg(long, value_name = "SWITCH", value_parser = ["on", "off", "none"])]
    gpu: Option<String>,
    /// The graphics card's memory, in megabytes [without it: 4000]
    #[arg(long, value_name = "N")]
    gpu_memory_mb: Option<Flag>,
}

#[derive(Clone, Copy)]
struct Flag<T = f64>(Option<T>);

impl<T: FromStr> FromStr for Flag<T> {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text == "none" {
            Ok(Self(None))
        } else {
            Ok(Self(Some(text.parse().or(Err("give a number, or none; hours are given as 22-7"))?)))
        }
    }
}

impl LimitFlags {
    pub fn changes(&self) -> LimitChanges {
        // JSON would write an infinite number as a null, which lifts the limit. As -1 it is refused.
        let number = |flag: Option<Flag>| {
            flag.map(|Flag(limit)| json!(limit.map(|limit| if limit.is_finite() { limit } else { -1.0 })))
        };
        let flags = [
            ("upload_mbps", number(self.upload_mbps)),
            ("cpu_cores", number(self.cpu_cores)),
            ("memory_mb", number(self.memory_mb)),
            ("disk_mb", number(self.disk_mb)),
            ("flows", number(self.flows)),
            ("monthly_gb", number(self.monthly_gb)),
            ("billing_day", self.billing_day.map(|Flag(day)| json!(day))),
            ("idle_minutes", number(self.idle_minutes)),
            ("hours", self.hours.map(|Flag(hours)| json!(hours))),
            ("gpu", self.gpu.as_ref().map(|switch| json!((switch != "none").then_some(switch == "on")))),
            ("gpu_memory_mb", number(self.gpu_memory_mb)),
        ];
        flags.into_iter().filter_map(|(name, value)| Some((name.into(), value?))).collect()
    }
}

#[test]
fn a_node_takes_half_of_the_cores_unless_it_is_given_a_limit() {
    let cores = |cpu_cores| {
        [1, 2, 6, 16]
            .map(|machine| Limits { cpu_cores, ..Limits::default() }.cores_of(machine, f64::INFINITY))
    };
    assert_eq!(cores(None), [1.0, 1.0, 3.0, 8.0]);
    assert_eq!(cores(Some(0.5)), [0.5; 4]);
}

#[test]
fn a_quota_caps_both_the_default_and_the_volunteers_limit() {
    let cores = |cpu_cores| Limits { cpu_cores, ..Limits::default() }.cores_of(1, 0.25);
    assert_eq!([None, Some(4.0), Some(0.1)].map(cores), [0.25, 0.25, 0.1]);
}
