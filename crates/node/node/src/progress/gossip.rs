//! Spreads scores by anti-entropy, and keeps them across restarts.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering};
use std::time::{Duration, Instant, UNIX_EPOCH};

use hivemesh_custody::Ancestry;
use hivemesh_dht::Dht;
use hivemesh_net::{Class, Net, Purpose, Rpc};
use hivemesh_run::{OrderSet, RunFile, Schedule, SignedOrder, Validation};
use hivemesh_world::Disk;
use hivemesh_world::format::Format;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use super::scores::{INTERVALS_MAX, SCORERS, Scores, SignedScore, latest_shown, upgrade};
use super::sides::{ancestry, ancestry_of};
use super::{Figures, Point, Progress, STILL_INTERVALS, divergence};
use crate::order_gossip::{OrderGossip, stored_orders};
use crate::state_file::StateFile;

const FILE: StateFile<Vec<SignedScore>> =
    StateFile { name: "scores", format: Format::new("scores", 4).reading_older(upgrade) };

/// Those among them that are set aside, for an export, which has no date to tell them by.
const AHEAD_FILE: StateFile<Vec<SignedScore>> = StateFile { name: "scores-ahead", ..FILE };

/// A score reaches 4,000 members in about 16 rounds.
const PULLS_PER_INTERVAL: u32 = 16;
const PULL_GAP_MIN: Duration = Duration::from_secs(2);
const PULL_GAP_MAX: Duration = Duration::from_secs(30);
/// A pull asks for this many intervals, which is about 4 KB, or 10 with certificates.
const RECENT_INTERVALS: u64 = 5;
/// The first pull, and one in this many, ask for all 220 KB (or 500) and so fill any gap.
const WHOLE_PULL_EVERY: u64 = 256;
/// So does every pull until this many have brought some, since the member that is asked may be a newcomer too.
const HISTORIES_WANTED: u64 = 2;
/// Time for all of it to cross a busy link.
const PULL_TIMEOUT: Duration = Duration::from_secs(20);
/// Checking their signatures takes a few milliseconds, and a whole history would hold up the node's calls.
const SCORES_PER_TURN: usize = 16;

/// A reading of the swarm's date may be off by this much.
const DATE_ERROR_S: u64 = 4;
/// No score is from after the year 2500, whoever says so.
const UNIX_S_MAX: u64 = 1 << 34;

/// The reply is the peer's scores since that interval, unless their digest is the caller's.
#[derive(Serialize, Deserialize)]
struct PullScores {
    since: u64,
    digest: [u8; 16],
}

impl Rpc for PullScores {
    type Reply = Vec<SignedScore>;
    const METHOD: u8 = 100;
    const CLASS: Class = Class::Bulk;
    const PURPOSE: Purpose = Purpose::Dht;
    const BYTES_MAX: usize = 32;
    const REPLY_BYTES_MAX: usize = (INTERVALS_MAX + 1) * SCORERS * 512;
}

/// The curve that stopped nodes had kept. The scores' dates and their scorers' membership are not checked again.
pub async fn stored_curve(disks: &[Arc<dyn Disk>], run: &RunFile) -> Vec<Point> {
    let (Some(validation), mut scores) = (run.validation(), Scores::default()) else { return Vec::new() };
    let (mut orders, mut ahead) = (Vec::new(), Vec::new());
    for disk in disks {
        orders.extend(stored_orders(&**disk).await);
        // `Disk::load` would rename a damaged file, and these folders may be backups.
        let read = async |name| FILE.format.decode(&disk.read(name).await.ok()??).ok();
        scores.merge(read(FILE.name).await.unwrap_or_default(), u64::MAX - 1, |_, _| true);
        ahead.extend(read(AHEAD_FILE.name).await.unwrap_or_default());
    }
    scores.forget(&ahead);
    let is_rollback = |signed: &&SignedOrder| signed.order().is_rollback();
    let rollback = orders.iter().filter(is_rollback).map(SignedOrder::stamp).max().unwrap_or(0);
    let ancestry = ancestry_of(rollback, orders.iter().map(SignedOrder::order));
    Progress::new(run.schedule, None, standing(scores.points(validation.every_s, disks.len()), ancestry))
        .curve
}

fn standing(mut points: Vec<Point>, ancestry: Ancestry) -> Vec<Point> {
    points.retain(|point| ancestry.includes(point.rollback, point.unix_s));
    points
}

/// One node's copy of the swarm's scores.
pub(crate) struct ScoreGossip {
    net: Net,
    dht: Dht,
    pub validation: Validation,
    scores: Mutex<Scores>,
    /// Those whose scorers have been shut out. They may be true, so they still keep a snapshot.
    outcasts: Mutex<Scores>,
    pub started: Instant,
    has_caught_up: AtomicBool,
    /// How many pulls of all scores have brought any.
    histories: AtomicU64,
    /// How far this machine's calendar was last found to be behind the swarm's.
    behind_s: AtomicI64,
}

impl ScoreGossip {
    pub fn new(net: Net, dht: Dht, validation: Validation) -> Arc<Self> {
        Arc::new(Self {
            started: net.world().now(),
            scores: Scores::held_by(net.id()).into(),
            net,
            dht,
            validation,
            outcasts: Mutex::default(),
            has_caught_up: false.into(),
            histories: 0.into(),
            behind_s: 0.into(),
        })
    }

    /// Whether it has had the swarm's scores since it started.
    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up.load(Ordering::Relaxed)
    }

    fn own_time(&self) -> Duration {
        self.net.world().wall().duration_since(UNIX_EPOCH).unwrap_or_default()
    }

    /// By this machine's calendar, as it was last corrected.
    pub fn unix_time(&self) -> Duration {
        let own = self.own_time();
        Duration::new(
            own.as_secs().saturating_add_signed(self.behind_s.load(Ordering::Relaxed)),
            own.subsec_nanos(),
        )
    }

    /// Takes a reading of the swarm's date. Returns whether [`Self::unix_time`] was wrong.
    pub fn correct_date(&self, swarm_s: u64) -> bool {
        let was_wrong = swarm_s.abs_diff(self.unix_time().as_secs()) > DATE_ERROR_S;
        if was_wrong {
            self.behind_s
                .store(swarm_s.min(UNIX_S_MAX) as i64 - self.own_time().as_secs() as i64, Ordering::Relaxed);
        }
        was_wrong
    }

    pub fn interval(&self) -> u64 {
        self.unix_time().as_secs() / self.validation.every_s
    }

    pub fn points(&self) -> Vec<Point> {
        let members = self.dht.peers().len();
        self.scores.lock().points(self.validation.every_s, members)
    }

    /// Every point, undone or not.
    pub fn history(&self) -> Vec<(Point, Option<Figures>)> {
        let (points, scores) = (self.points(), self.scores.lock());
        points
            .into_iter()
            .map(|point| (point, scores.figures(point.unix_s / self.validation.every_s)))
            .collect()
    }

    /// `counted` is this node's own count of the swarm's tokens.
    pub fn progress(&self, run: &RunFile, orders: &OrderGossip, counted: Option<u64>) -> Progress {
        let (schedule, baseline) =
            (orders.read(|set| set.schedule(run.schedule)), orders.read(OrderSet::baseline));
        let left_out = Vec::from_iter(orders.read(OrderSet::mix).left_out());
        let readings =
            self.scores.lock().readings(self.validation.every_s, self.net.id(), Some(baseline), &left_out);
        let divergence = divergence::divergence(&readings, (run.model.vocab as f32).log2());
        let curve = standing(self.points(), orders.read(ancestry));
        let last_interval = curve.last().map_or(0, |point| point.unix_s / self.validation.every_s);
        let mut progress = Progress { divergence, ..Progress::new(schedule, counted, curve) };
        if orders.read(OrderSet::paused)
            || divergence.is_some()
            || self.interval() > last_interval + STILL_INTERVALS
        {
            progress.forget_speed();
        }
        progress
    }

    /// The later of the times of [`Self::bests`].
    pub fn best_until_s(&self, schedule: Schedule) -> Option<u64> {
        self.bests(schedule).into_iter().flatten().map(|(until_s, _)| until_s).max()
    }

    /// When the model was last at its best, and the last rollback before that: by scores that two members agree on, and by any.
    pub fn bests(&self, schedule: Schedule) -> [Option<(u64, Option<u64>)>; 2] {
        self.readings_for_best().map(|readings| {
            let (until_s, last) = (divergence::best_until_s(&readings)?, readings.last()?.point);
            let rollback = readings.iter().find(|reading| reading.point.unix_s == until_s)?.point.rollback;
            // A run that has ended at its best stays there, though it is no longer scored.
            let is_final = until_s == last.unix_s && schedule.has_ended(last.tokens);
            Some((if is_final { u64::MAX } else { until_s }, rollback))
        })
    }

    /// By scores that two members agree on, and by any.
    pub(super) fn readings_for_best(&self) -> [Vec<divergence::Reading>; 2] {
        self.scores.lock().steadied_for_best(self.validation.every_s)
    }

    pub fn outcasts_best_until_s(&self) -> Option<u64> {
        let [_, by_any] = self.outcasts.lock().readings_for_best(self.validation.every_s);
        divergence::best_until_s(&by_any)
    }

    /// Enough of those scores to date that best.
    fn outcasts_best(&self) -> Vec<SignedScore> {
        let Some(interval) = self.outcasts_best_until_s().map(|until_s| until_s / self.validation.every_s)
        else {
            return Vec::new();
        };
        let outcasts = self.outcasts.lock();
        let count = outcasts.since(interval).count() - outcasts.since(interval + 1).count();
        outcasts.since(interval).take(count).cloned().collect()
    }

    pub fn last_sure_point(&self) -> Option<Point> {
        let members = self.dht.peers().len();
        self.scores.lock().last_sure_point(self.validation.every_s, members, self.net.id())
    }

    pub async fn merge(&self, scores: Vec<SignedScore>) {
        let has_banned = AtomicBool::new(false);
        let is_member = |id, shown: Option<&_>| {
            let is_banned = self.net.is_outcast(id, shown);
            has_banned.fetch_or(is_banned, Ordering::Relaxed);
            !is_banned && self.net.is_member(id, shown)
        };
        // This machine's calendar may be slow.
        let shown = latest_shown(&scores, self.net.id(), self.interval() + 1, is_member);
        let interval = shown.map_or(self.interval(), |shown| shown.min(UNIX_S_MAX / self.validation.every_s));
        for some in scores.chunks(SCORES_PER_TURN) {
            self.scores.lock().merge(some.iter().cloned(), interval, is_member);
            // Any other stranger's key may be made up.
            if has_banned.swap(false, Ordering::Relaxed) {
                self.outcasts
                    .lock()
                    .merge(some.iter().cloned(), interval, |id, shown| self.net.is_outcast(id, shown));
            }
            self.net.world().give_way().await;
        }
        self.scores.lock().set_date(self.interval());
    }

    pub async fn gossip(self: Arc<Self>) {
        let world = self.net.world();
        let stored = FILE.read(world).await.unwrap_or_default();
        let is_outcast = |id, shown: Option<&_>| !self.net.is_member(id, shown) || self.net.is_banned(id);
        for some in stored.chunks(SCORES_PER_TURN) {
            self.outcasts.lock().merge(
                some.iter().cloned(),
                UNIX_S_MAX / self.validation.every_s,
                is_outcast,
            );
            world.give_way().await;
        }
        self.merge(stored).await;
        let curve = self.clone();
        self.net.serve::<PullScores, _, _>(move |_, PullScores { since, digest }| {
            let outcasts = if since == 0 { curve.outcasts_best() } else { Vec::new() };
            let scores = curve.scores.lock();
            let differs = scores.digest(since) != digest;
            std::future::ready(scores.since(since).filter(|_| differs).cloned().chain(outcasts).collect())
        });

        let gap = Duration::from_secs(self.validation.every_s) / PULLS_PER_INTERVAL;
        let digests = || [&self.scores, &self.outcasts].map(|scores| scores.lock().digest(0));
        let (mut pulls, mut stored) = (0u64, (self.interval(), digests()));
        let mut stored_ahead = AHEAD_FILE.read(world).await.map_or(0, |ahead| ahead.len());
        // A node that has restarted may have nobody to ask, and then has only its own file.
        while !self.has_caught_up() {
            if self.pull(true).await {
                pulls += 1;
            } else {
                world.sleep(PULL_GAP_MIN).await;
            }
            let is_alone = self.dht.peers().into_iter().all(|peer| self.net.is_silent(peer));
            self.has_caught_up.store(pulls > 0 || is_alone, Ordering::Relaxed);
        }
        loop {
            world.sleep(gap.clamp(PULL_GAP_MIN, PULL_GAP_MAX)).await;
            let is_new = self.histories.load(Ordering::Relaxed) < HISTORIES_WANTED;
            pulls += u64::from(self.pull(is_new || pulls.is_multiple_of(WHOLE_PULL_EVERY)).await);
            if stored.0 != self.interval() {
                let digest = digests();
                if std::mem::replace(&mut stored, (self.interval(), digest)).1 != digest {
                    let mut scores = self.scores.lock().to_store();
                    scores.extend(self.outcasts.lock().since(0).cloned());
                    let ahead = self.scores.lock().set_aside();
                    if std::mem::replace(&mut stored_ahead, ahead.len()) != ahead.len() {
                        AHEAD_FILE.write_or_warn(world, &ahead).await;
                    }
                    FILE.write_or_warn(world, &scores).await;
                }
            }
        }
    }

    /// Takes one random member's scores. Returns whether it answered.
    pub async fn pull(&self, whole: bool) -> bool {
        let world = self.net.world();
        let mut peers = self.dht.peers();
        peers.shuffle(&mut world.rng());
        let likeliest = |&peer: &_| (self.net.is_silent(peer), !self.net.is_connected(peer));
        let Some(peer) = peers.into_iter().min_by_key(likeliest) else { return false };
        // This machine's calendar may be fast.
        let latest = self.scores.lock().last_interval().min(self.interval());
        let since = if whole { 0 } else { latest.saturating_sub(RECENT_INTERVALS) };
        let ask = PullScores { since, digest: self.scores.lock().digest(since) };
        let Ok(scores) = self.net.call(peer, &ask, world.now() + PULL_TIMEOUT).await else { return false };
        self.histories.fetch_add((whole && !scores.is_empty()).into(), Ordering::Relaxed);
        self.merge(scores).await;
        true
    }
}

#[test]
fn golden() {
    hivemesh_testbed::golden::file(&FILE.format);
    hivemesh_testbed::golden::call::<PullScores>();
}
