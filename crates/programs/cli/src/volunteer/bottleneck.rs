//! Says what keeps a node from doing more.

use std::time::Duration;

use hivemesh_node::{Bottleneck, Effort, Node};
use hivemesh_train::Activity;
use hivemesh_world::Readings;

/// Rates are averaged over about this long, which covers a step.
const WINDOW: Duration = Duration::from_secs(30);
/// A node leaves room for bursts, so it is held back well before anything is full. Those under a low limit on upload
/// were seen to use just over half of it.
const PROCESSOR_FULL_SHARE: f64 = 0.7;
const LINK_FULL_SHARE: f64 = 0.4;

/// Sums over the recent past, in which older moments weigh less.
#[derive(Default)]
pub struct RecentUse {
    seconds: f64,
    processor_s: f64,
    bytes_sent: f64,
    bytes_received: f64,
    steps: f64,
    /// As [`Effort::step_phases`] has them.
    phases_s: [f64; 3],
    /// The last reading.
    process_time: Option<Duration>,
}

/// What the node has to use.
#[derive(Clone, Copy, Default)]
pub struct Room {
    cores: f64,
    upload_bytes_per_s: f64,
    download_bytes_per_s: f64,
    is_short_of_memory: bool,
    /// Its work waits long for a core, though it may be far from its limit.
    is_crowded_out: bool,
    /// What held its trainer's last step back, if that was not its own link or processor.
    step_limit: Option<Bottleneck>,
    is_training: bool,
}

fn step_limit_of(label: &str) -> Option<Bottleneck> {
    match label {
        "host_links" | "host_processors" => Some(Bottleneck::OtherMembers),
        "influence" => Some(Bottleneck::Influence),
        "memory" => Some(Bottleneck::Memory),
        _ => None,
    }
}

fn in_words(bottleneck: Bottleneck) -> &'static str {
    match bottleneck {
        Bottleneck::Nothing => "nothing on this computer",
        Bottleneck::MemoryLimit => "its memory limit, which has no room for training",
        Bottleneck::OtherPrograms => "other programs, which have the processor",
        Bottleneck::Processor => "its share of the processor",
        Bottleneck::Memory => "its memory",
        Bottleneck::OtherMembers => "the other members, whose links or processors are full",
        Bottleneck::Influence => "the swarm, which lets no one member teach far more than the rest",
        Bottleneck::Upload => "its upload",
        Bottleneck::Download => "its download",
    }
}

impl Room {
    pub fn of(node: &Node) -> Self {
        let status = node.status();
        let training = status.train.as_ref().filter(|train| train.activity == Activity::Training);
        Self {
            cores: node.net().world().cores().into(),
            upload_bytes_per_s: status.uplink_bytes_per_s as f64,
            download_bytes_per_s: status.downlink_bytes_per_s as f64,
            is_short_of_memory: status.short_of_memory,
            step_limit: training.and_then(|train| step_limit_of(train.limited_by.as_deref()?)),
            is_training: status.train.as_ref().is_some_and(|train| train.activity != Activity::Paused),
            is_crowded_out: status.train.is_some_and(|train| train.activity == Activity::WaitingForProcessor),
        }
    }
}

impl RecentUse {
    /// `change` is what the node's meter has counted in the `elapsed` time.
    pub fn note(&mut self, elapsed: Duration, process_time: Duration, change: &Readings) {
        let spent =
            process_time.saturating_sub(self.process_time.replace(process_time).unwrap_or(process_time));
        let kept = (-elapsed.div_duration_f64(WINDOW)).exp();
        self.seconds = kept * self.seconds + elapsed.as_secs_f64();
        self.processor_s = kept * self.processor_s + spent.as_secs_f64();
        self.bytes_sent = kept * self.bytes_sent + change.total("bytes_sent") as f64;
        self.bytes_received = kept * self.bytes_received + change.total("bytes_received") as f64;
        self.steps =
            kept * self.steps + change.histograms.get("step_s").map_or(0.0, |steps| steps.count as f64);
        let of = |phases: &[&str]| phases.iter().map(|phase| change.counter("step_ms", phase)).sum::<u64>();
        let (computing, trunk) = (of(&["arithmetic"]), of(&["first_pulls", "pulls"]));
        let phases = [computing, change.total("step_ms") - computing - trunk, trunk];
        self.phases_s = std::array::from_fn(|at| kept * self.phases_s[at] + phases[at] as f64 / 1e3);
    }

    pub fn effort(&self, room: Room) -> Effort {
        let per_s = |sum: f64| (sum / self.seconds.max(1e-9)) as f32;
        Effort {
            is_training: room.is_training,
            bottleneck: self.bottleneck(room).0,
            cores: [per_s(self.processor_s), room.cores as f32],
            upload_bytes_per_s: [per_s(self.bytes_sent), room.upload_bytes_per_s as f32],
            steps_per_s: per_s(self.steps),
            step_phases: self.phases_s.map(per_s),
        }
    }

    /// With the shares that it uses of the processor, the upload and the download.
    fn bottleneck(&self, room: Room) -> (Bottleneck, [f64; 3]) {
        let share = |used: f64, per_s: f64| (used / (per_s * self.seconds).max(1e-9)).min(1.0);
        let processor = share(self.processor_s, room.cores);
        let upload = share(self.bytes_sent, room.upload_bytes_per_s);
        let download = share(self.bytes_received, room.download_bytes_per_s);
        let fullest = upload.max(download).max(LINK_FULL_SHARE);
        let causes = [
            (room.is_short_of_memory, Bottleneck::MemoryLimit),
            (room.is_crowded_out, Bottleneck::OtherPrograms),
            (processor >= PROCESSOR_FULL_SHARE, Bottleneck::Processor),
            (room.step_limit.is_some(), room.step_limit.unwrap_or_default()),
            (upload == fullest, Bottleneck::Upload),
            (download == fullest, Bottleneck::Download),
        ];
        let cause = causes.into_iter().find_map(|(holds, cause)| holds.then_some(cause));
        (cause.unwrap_or_default(), [processor, upload, download])
    }

    pub fn bottleneck_in_words(&self, room: Room) -> String {
        let (cause, shares) = self.bottleneck(room);
        let [processor, upload, download] = shares.map(|share| 100.0 * share);
        let (cause, cores) = (in_words(cause), room.cores as f32);
        format!(
            "{cause} (it uses {processor:.0}% of {cores} cores, {upload:.0}% of its upload and {download:.0}% of its download)"
        )
    }
}

#[test]
fn the_bottleneck_is_whatever_has_lately_been_fullest_if_anything_is_full() {
    let room = Room { cores: 3.0, upload_bytes_per_s: 100.0, download_bytes_per_s: 200.0, ..Room::default() };
    let (mut recent, mut process_time) = (RecentUse::default(), Duration::ZERO);
    let mut after = |cores: f64, sent, received, room| {
        let meter = hivemesh_world::Meter::default();
        meter.count("bytes_sent", "calls", sent);
        meter.count("bytes_received", "calls", received);
        for _ in 0..300 {
            process_time += Duration::from_secs_f64(cores);
            recent.note(Duration::from_secs(1), process_time, &meter.readings());
        }
        recent.bottleneck_in_words(room)
    };
    assert_eq!(
        after(2.7, 70, 20, room),
        "its share of the processor (it uses 90% of 3 cores, 70% of its upload and 10% of its download)"
    );
    assert!(after(1.7, 50, 70, room).starts_with("its upload"));
    assert!(after(1.0, 70, 160, room).starts_with("its download"));
    assert!(after(1.0, 30, 70, room).starts_with("nothing"));
    let step_limit = step_limit_of("host_links");
    assert!(after(1.0, 50, 70, Room { step_limit, ..room }).starts_with("the other members"));
    assert!(after(0.1, 3, 3, Room { is_crowded_out: true, ..room }).starts_with("other programs"));
    assert!(after(0.1, 3, 3, Room { is_short_of_memory: true, ..room }).starts_with("its memory limit"));
}
