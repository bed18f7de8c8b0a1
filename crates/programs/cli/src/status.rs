//! What the node is doing, or why it is idle, in plain words.

use std::fmt;
use std::net::SocketAddr;
use std::time::Instant;

use hivemesh_corpus::limits::COPIES_WANTED;
use hivemesh_corpus::{CorpusStatus, Replication};
use hivemesh_custody::Gathering;
use hivemesh_net::{DialError, Duplicate, Reachability};
use hivemesh_node::NodeStatus;
use hivemesh_train::Activity;
use serde::{Deserialize, Serialize};

use crate::compatibility::releases;
use crate::progress::{loss_in_words, loss_warning, tokens_in_words};
use crate::suspects;
use crate::volunteer::{Hours, Limits, RollCall, UsageTotals};
use crate::waiting::{Abandoned, Lost, Waiting};
use crate::words::{self, count, plural};

/// Joining is promised within this many seconds, so a longer wait needs explaining.
const JOIN_S: u64 = 10;
/// A node that has not trained for longer than this says so. It is the time to fetch `loom`'s trunk over the slowest
/// planned link.
const IDLE_S_MAX: u64 = 120;
/// A trainer that has fallen behind lets its next step wait, whether or not it backs off. Up to this long that is a part of
/// training, and shows in its speed, which is a mean over as long.
const STEP_GAP_S_MAX: u64 = 30;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    Joining { since: Instant },
    Running,
    HandingOver(Rest),
    Resting(Rest),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rest {
    Leaving,
    Paused,
    /// Today's share of the monthly cap is used up.
    Traffic,
    /// So is every later day's, until the billing day.
    MonthsTraffic,
    TrafficUnknown,
    /// The month's count can't be written to the disk.
    TrafficUnrecorded,
    /// The node can't have its address or its folder.
    CannotStart,
    Memory,
    OutsideHours(Hours),
    InUse,
    /// The node may work only while the computer is idle, and can't tell when that is.
    IdleUnknown,
    /// The node's key runs elsewhere too, at this address if it is known.
    Duplicate(Option<SocketAddr>),
}

/// What a volunteer is told whose node has stopped without handing over.
pub const KEEP_FOLDER: &str = "Others did not take over everything, so keep its folder: it may hold the only copy of \
                               some of the model or the text.";

/// One word for scripts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    #[default]
    Joining,
    Gathering,
    Preparing,
    Training,
    Hosting,
    HandingOver,
    Paused,
    /// For the chosen hours, or for the computer to be idle.
    Waiting,
    Resting,
    /// The run has reached its length.
    Finished,
    Refused,
}

/// From the organiser.
#[derive(Serialize, Deserialize)]
pub struct Message {
    pub text: String,
    pub unix_s: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Status {
    pub state: State,
    pub summary: String,
    pub troubles: Vec<String>,
    /// Worth knowing, though nothing is wrong now.
    pub notes: Vec<String>,
    pub waiting: Vec<Waiting>,
    pub lost: Lost,
    pub abandoned: Vec<Abandoned>,
    pub version: String,
    pub run: String,
    pub purpose: Option<String>,
    pub message: Option<Message>,
    pub name: String,
    pub id: String,
    pub page: String,
    pub port: Option<u16>,
    /// What the volunteer asked for; `state` follows once the node has handed over.
    pub paused: bool,
    /// The process exits once the node has handed over.
    pub is_leaving: bool,
    /// No member has answered for a while, so a fresh invite may help.
    pub is_stranded: bool,
    /// The node is so new to its run that an invite to another may be pasted into its page.
    #[serde(default)]
    pub may_change_invite: bool,
    /// While the node waits for the swarm to speak its own.
    #[serde(default)]
    pub swarm_protocol: Option<u8>,
    pub folder: String,
    /// Others had not taken over all that the folder holds, when the node last handed over. Leaving asks them again.
    pub folder_needed: bool,
    /// What the last handover left undone, in words, until the node is back in the swarm.
    pub shortfalls: Vec<String>,
    /// For the organiser: whether the corpus still needs this machine, in words.
    pub corpus_advice: Option<String>,
    /// On the organiser's node.
    pub members: Option<RollCall>,
    pub limits: Limits,
    pub totals: UsageTotals,
    pub memory_bytes: u64,
    /// The volunteer's, or the default.
    pub memory_limit_bytes: u64,
    /// What does the arithmetic, and why, once the run's model is known.
    pub arithmetic: Option<String>,
    /// What keeps the node from doing more, while it is in the swarm.
    pub limited_by: Option<String>,
    /// Until the next day that gets a share of a monthly limit on traffic.
    pub next_share_in_s: u64,
    /// `None` while the node is not in the swarm.
    pub node: Option<NodeStatus>,
}

impl Status {
    /// Fills in `state` and `summary` if the swarm turns this node away, and returns whether it does.
    pub fn explain_refusal(&mut self, phase: Phase, refusal: Option<DialError>) -> bool {
        let Some(node) = self.node.as_mut().filter(|_| phase == Phase::Running) else { return false };
        self.summary = match node.banned.then_some(DialError::Banned).or(refusal) {
            Some(DialError::Banned) => {
                "The organiser has banned this node, so nobody will talk to it.".into()
            }
            Some(refusal @ DialError::WrongVersion { theirs, .. }) => {
                format!("This node is turned away, since {}: {refusal}.", releases(theirs))
            }
            Some(refusal) => format!("The swarm turns this node away: {refusal}."),
            None => return false,
        };
        node.progress.forget_speed();
        self.state = State::Refused;
        true
    }

    /// Fills in `state` and `summary` from the rest.
    pub fn explain(&mut self, phase: Phase) {
        let parts = self.node.as_ref().map_or(0, |node| node.host.parts.len());
        self.is_stranded = match phase {
            Phase::Joining { since } => since.elapsed().as_secs() > JOIN_S && self.swarm_protocol.is_none(),
            Phase::Running => self.node.as_ref().is_some_and(|node| node.peers == 0),
            _ => false,
        };
        (self.state, self.summary) = match (phase, &self.node) {
            (Phase::Running, Some(node)) => self.at_work(node),
            (Phase::Joining { .. }, _) if let Some(theirs) = self.swarm_protocol => (
                State::Refused,
                format!(
                    "Waiting, since {}. The folder is left as it is, so the swarm's release can be started in it. \
                     Or leave this running: it joins once the swarm runs the same.",
                    releases(theirs)
                ),
            ),
            (Phase::Joining { since }, _) if since.elapsed().as_secs() > JOIN_S => (
                State::Joining,
                format!(
                    "Nobody has answered at the invite's addresses for {} s. Still trying; check your \
                     connection, or ask a member for a fresh invite.",
                    since.elapsed().as_secs()
                ),
            ),
            (Phase::Joining { .. } | Phase::Running, _) => (State::Joining, "Looking for the swarm.".into()),
            (Phase::HandingOver(_), _) | (Phase::Resting(Rest::Leaving), _) => {
                (State::HandingOver, format!("Saving and handing over: {} still here.", plural(parts, "part")))
            }
            (Phase::Resting(Rest::Paused), _) if self.folder_needed => {
                (State::Paused, format!("Paused. {KEEP_FOLDER} `hivemesh resume` starts it again."))
            }
            (Phase::Resting(Rest::Paused), _) => {
                (State::Paused, "Paused. `hivemesh resume` starts it again.".into())
            }
            (Phase::Resting(Rest::Traffic), _) => (
                State::Resting,
                format!(
                    "Resting: today's share of the month's traffic is used up. Raise its limit, or wait {}.",
                    words::duration(self.next_share_in_s)
                ),
            ),
            (Phase::Resting(Rest::MonthsTraffic), _) => (
                State::Resting,
                format!(
                    "Resting: the month's traffic is used up. Raise its limit, or wait {} for its billing day.",
                    words::duration(self.next_share_in_s)
                ),
            ),
            (Phase::Resting(Rest::TrafficUnknown), _) => (
                State::Resting,
                "Resting: the count of the month's traffic is lost. Set its limit again, or wait for its billing day.".into(),
            ),
            (Phase::Resting(Rest::TrafficUnrecorded), _) => (
                State::Resting,
                "Resting until the count of the month's traffic can be written to the disk.".into(),
            ),
            (Phase::Resting(Rest::CannotStart), _) => {
                (State::Resting, "Resting until it can have its address and its folder.".into())
            }
            (Phase::Resting(Rest::Duplicate(address)), _) => (
                State::Refused,
                format!(
                    "Stopped: this node's key is running {}. Use an invite of your own, or stop that \
                     node and `hivemesh resume`.",
                    elsewhere(address)
                ),
            ),
            (Phase::Resting(Rest::OutsideHours(Hours { from, until })), _) => {
                (State::Waiting, format!("Waiting for its hours, which are from {from}:00 until {until}:00."))
            }
            (Phase::Resting(Rest::InUse), _) => {
                (State::Waiting, "Waiting until nobody is using this computer.".into())
            }
            (Phase::Resting(Rest::IdleUnknown), _) => (
                State::Resting,
                "Resting: this desktop doesn't say when it is idle. Lift that limit, and choose hours instead.".into(),
            ),
            (Phase::Resting(Rest::Memory), _) => (
                State::Resting,
                "Resting: the run needs more memory than its limit allows. Raise the limit.".into(),
            ),
        };
        self.node
            .iter_mut()
            .filter(|node| sees_no_progress(node))
            .for_each(|node| node.progress.forget_speed());
        self.troubles.extend(self.node.iter().flat_map(|node| node.custody.troubles.clone()));
        self.troubles.extend(Waiting::in_words(&self.waiting));
        self.troubles.extend(self.lost.in_words());
        self.troubles.extend(self.idle_text());
        self.troubles.extend(self.node.as_ref().and_then(lost_text));
        self.troubles.extend(self.node.as_ref().and_then(imports_text));
        self.troubles.extend(self.node.as_ref().and_then(|node| loss_warning(&node.progress)));
        self.troubles.extend(self.node.iter().flat_map(|node| suspects::in_words(&node.suspects, true)));
        self.notes.extend(self.node.iter().flat_map(|node| suspects::in_words(&node.suspects, false)));
        self.troubles.extend(self.node.as_ref().and_then(|node| node.duplicate).map(
            |Duplicate { address, .. }| {
                format!(
                    "this node's key was started {} too; if that wasn't you, tell the organiser",
                    elsewhere(address)
                )
            },
        ));
        self.notes.extend(Abandoned::in_words(&self.abandoned));
        self.notes.extend(self.node.iter().filter_map(|node| crate::words::cut_off_saves(&node.custody)));
        self.corpus_advice = self.node.as_ref().and_then(|node| {
            let corpus = node.corpus.as_ref().filter(|corpus| corpus.replication.is_some())?;
            Some(corpus_in_words(corpus, node.custody.imports_held > 0))
        });
    }

    fn idle_text(&self) -> Option<String> {
        let train = self.node.as_ref()?.train.as_ref().filter(|_| self.state == State::Preparing)?;
        let remedy = match train.activity {
            _ if train.idle_s < IDLE_S_MAX => return None,
            Activity::WaitingForProcessor => "it gets too little of the processor",
            Activity::FetchingTrunk { .. } => "check the link, and the limit on upload",
            _ => "tell the organiser if this goes on",
        };
        Some(format!("this node has been unable to train for {}; {remedy}", words::duration(train.idle_s)))
    }

    fn at_work(&self, node: &NodeStatus) -> (State, String) {
        if let Some(gathering) = node.custody.gathering {
            return (State::Gathering, gathering_in_words(gathering));
        }
        let hosting = match node.peers {
            0 => {
                format!("Hosting {}; no other member is in touch yet.", plural(node.host.parts.len(), "part"))
            }
            peers => {
                format!("Hosting {} among {}.", plural(node.host.parts.len(), "part"), plural(peers, "peer"))
            }
        };
        if node.progress.has_ended {
            let snapshot = node.last_snapshot.map_or("is about to be taken".into(), |id| format!("is {id}"));
            let ended = format!("The run has reached its end, and its last snapshot {snapshot}.");
            return (State::Finished, format!("{ended} Please stay until the model is exported. {hosting}"));
        }
        let Some(train) = &node.train else { return (State::Hosting, hosting) };
        let (state, doing) = match train.activity {
            _ if node.run_paused && train.steps_in_flight > 0 => {
                (State::Training, "The organiser has paused training; finishing the last step.".into())
            }
            _ if node.run_paused => (State::Hosting, "The organiser has paused training.".into()),
            _ if node.progress.divergence.is_some() => {
                (State::Hosting, "Training has stopped itself, because the model was getting worse.".into())
            }
            _ if node.custody.is_at_standstill => {
                (State::Hosting, "Not training until the run can save its work again.".into())
            }
            _ if node.short_of_memory => {
                (State::Hosting, "Not training, to stay under the memory limit.".into())
            }
            _ if train.only_hosts => (
                State::Hosting,
                "Not training, since hosting leaves too little of this computer's link or processor.".into(),
            ),
            Activity::Paused => (State::Preparing, "About to train.".into()),
            Activity::FetchingTrunk { shards, of } => {
                (State::Preparing, format!("Fetching the trunk: {shards} of {of}."))
            }
            Activity::WaitingForExperts { found, of } => {
                (State::Preparing, format!("Finding experts: {found} of {of}."))
            }
            Activity::WaitingForText if is_seeding(node) => {
                (State::Hosting, "Sending the text to other members before training on it.".into())
            }
            Activity::WaitingForText => (State::Preparing, "Fetching text to train on.".into()),
            Activity::WaitingForProcessor if train.idle_s >= STEP_GAP_S_MAX => (
                State::Preparing,
                "Not training: this node gets too little of the processor to keep up.".into(),
            ),
            Activity::Training | Activity::WaitingForProcessor => match train.bits_per_token {
                Some(bits) => (
                    State::Training,
                    format!(
                        "Training: {} tokens/s, loss {bits:.2} bits a token.",
                        count(self.totals.tokens_per_s)
                    ),
                ),
                None => (State::Preparing, "Taking the first step.".into()),
            },
        };
        (state, format!("{doing} {hosting}"))
    }
}

fn sees_no_progress(node: &NodeStatus) -> bool {
    let is_whole_run = node.custody.replicas.iter().any(|replica| replica.voters.len() == 1);
    node.custody.is_at_standstill || (node.peers == 0 && !is_whole_run)
}

fn is_seeding(node: &NodeStatus) -> bool {
    node.corpus.as_ref().is_some_and(|corpus| corpus.is_seeding)
}

fn gathering_in_words(gathering: Gathering) -> String {
    let missing = match gathering.members_missing() {
        Some(missing) => format!("About {missing} more like them are needed to start"),
        None => "Their limits on memory or disk are too low to start".into(),
    };
    format!(
        "Gathering: {} with room for {} of the {} that the model needs. {missing}.",
        plural(gathering.members as usize, "volunteer"),
        words::bytes(gathering.room_bytes),
        words::bytes(gathering.wanted_bytes)
    )
}

fn elsewhere(address: Option<SocketAddr>) -> String {
    address.map_or("in another place".into(), |address| format!("at {address}"))
}

fn lost_text(node: &NodeStatus) -> Option<String> {
    let corpus = node.corpus.as_ref().filter(|_| node.peers > 0)?;
    let loss = match corpus.lost {
        0 if !corpus.manifest_lost => return None,
        lost if lost == corpus.pieces => "the run's text, so this node can't train".into(),
        lost => {
            format!("{lost} of the {} pieces of the run's text, so training leaves them out", corpus.pieces)
        }
    };
    Some(format!("no member in touch has {loss}; the organiser's `hivemesh join --key` brings it back"))
}

fn imports_text(node: &NodeStatus) -> Option<String> {
    let parts = plural(Some(node.custody.imports_held).filter(|&parts| parts > 0)?, "imported part");
    Some(format!("{parts} may be on this machine alone; keep it running until this warning has gone"))
}

fn corpus_in_words(corpus: &CorpusStatus, has_imports: bool) -> String {
    let held = format!("{} of {} pieces here", corpus.held, corpus.pieces);
    match corpus.replication {
        Some(Replication { copies_missing: 0, .. }) if has_imports => {
            format!("{held}; each is on {COPIES_WANTED} other disks, but the imported parts are not")
        }
        Some(Replication { safe_to_leave: true, is_on_this_machine: true, .. }) => format!(
            "{held}; {COPIES_WANTED} other nodes have each, so it is safe for you to leave while this machine, \
             which they run on, stays"
        ),
        Some(Replication { safe_to_leave: true, .. }) => {
            format!("{held}; each is on {COPIES_WANTED} other disks, so it is safe for you to leave")
        }
        Some(Replication { copies_missing: 0, is_checking_mirror: true, .. }) => {
            format!("{held}; don't leave yet, since this node is still checking the mirror's files")
        }
        Some(Replication { copies_missing: 0, .. }) => {
            format!("{held}; don't leave yet, since the mirror doesn't have the rest of the corpus")
        }
        Some(Replication { copies_missing, .. }) => format!(
            "{held}; don't leave yet, since each must be on {COPIES_WANTED} other disks ({copies_missing} copies to go)"
        ),
        None if corpus.mirrored_tokens == 0 => held,
        None => format!(
            "{held}, and {} of the mirror's text read ahead",
            plural(corpus.hours_ahead as usize, "hour")
        ),
    }
}

pub fn reach_in_words(node: &NodeStatus) -> String {
    let mut open = node.addresses.iter().filter(|public| public.open);
    match node.reachability {
        Reachability::Unknown => "not tested yet".into(),
        Reachability::Open if open.next().is_some_and(|first| first.address.is_ipv6()) => {
            "open to everyone who has IPv6".into()
        }
        Reachability::Open => "open to everyone".into(),
        Reachability::BehindNat { symmetric, relays } => {
            format!(
                "behind a {} router, with {}",
                if symmetric { "strict" } else { "home" },
                plural(relays, "relay")
            )
        }
    }
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let UsageTotals { tokens, answers, month_bytes, .. } = self.totals;
        writeln!(f, "{}", self.summary)?;
        self.shortfalls
            .iter()
            .chain(&self.troubles)
            .try_for_each(|trouble| writeln!(f, "Warning: {trouble}"))?;
        self.notes.iter().try_for_each(|note| writeln!(f, "Note: {note}"))?;
        writeln!(f, "\nrun       {}", self.run)?;
        self.purpose.iter().try_for_each(|purpose| writeln!(f, "purpose   {purpose}"))?;
        self.message.iter().try_for_each(|message| writeln!(f, "message   {}", message.text))?;
        if let Some(NodeStatus { progress, .. }) = &self.node {
            tokens_in_words(progress).iter().try_for_each(|tokens| writeln!(f, "progress  {tokens}"))?;
            progress
                .latest()
                .and_then(loss_in_words)
                .iter()
                .try_for_each(|loss| writeln!(f, "held out  {loss}"))?;
        }
        self.members.iter().try_for_each(|members| writeln!(f, "members   {members}"))?;
        self.members
            .iter()
            .flat_map(|members| members.pace)
            .try_for_each(|pace| writeln!(f, "pace      {pace}"))?;
        writeln!(f, "node      {}", format!("{} {}", self.name, self.id).trim())?;
        writeln!(
            f,
            "given     {} tokens trained, {} rows answered for others",
            count(tokens as f64),
            count(answers as f64)
        )?;
        writeln!(
            f,
            "using     {} of memory (at most {}), {} of traffic this month",
            words::bytes(self.memory_bytes),
            words::bytes(self.memory_limit_bytes),
            words::bytes(month_bytes)
        )?;
        self.arithmetic.iter().try_for_each(|what| writeln!(f, "runs on   {what}"))?;
        self.limited_by.iter().try_for_each(|what| writeln!(f, "slowed by {what}"))?;
        if let Some(node) = &self.node {
            writeln!(f, "founding  {}", node.founding)?;
            writeln!(f, "network   {}", reach_in_words(node))?;
            writeln!(
                f,
                "saves     {} kept here, in {}",
                node.custody.copies_held,
                words::bytes(node.custody.disk_bytes)
            )?;
            if let Some(corpus) = &node.corpus {
                writeln!(f, "corpus    {}", corpus_in_words(corpus, node.custody.imports_held > 0))?;
                if corpus.sources.len() > 1 {
                    writeln!(f, "mix       {}", words::mix(&corpus.sources))?;
                }
            }
            if node.rate_scale != 1.0 {
                writeln!(f, "orders    the learning rate is scaled by {}", node.rate_scale)?;
            }
        }
        writeln!(f, "page      {}", self.page)
    }
}

#[cfg(test)]
mod tests {
    use hivemesh_train::TrainStatus;

    use super::*;

    #[test]
    fn a_node_that_has_been_unable_to_train_for_minutes_is_in_trouble() {
        let troubles_after = |idle_s| {
            let mut node = hivemesh_testbed::golden::samples::<NodeStatus>().remove(0);
            node.train =
                Some(TrainStatus { activity: Activity::WaitingForText, idle_s, ..Default::default() });
            Status { state: State::Preparing, node: Some(node), ..Status::default() }.idle_text()
        };
        assert_eq!(troubles_after(30), None);
        assert!(troubles_after(300).unwrap().contains("unable to train for 5 min"));
    }

    #[test]
    fn a_trainer_whose_next_step_waits_for_the_processor_is_still_training_and_blames_nobody() {
        let said_after = |idle_s| {
            let mut node = hivemesh_testbed::golden::samples::<NodeStatus>().remove(0);
            (node.run_paused, node.short_of_memory, node.progress) = Default::default();
            (node.custody.gathering, node.custody.is_at_standstill) = (None, false);
            let (activity, bits_per_token) = (Activity::WaitingForProcessor, Some(2.0));
            node.train = Some(TrainStatus { activity, idle_s, bits_per_token, ..Default::default() });
            Status::default().at_work(&node)
        };
        let said = [2, 60].map(said_after);
        assert_eq!([said[0].0, said[1].0], [State::Training, State::Preparing]);
        assert!(said.iter().all(|(_, words)| !words.contains("other programs")), "{said:?}");
    }
}
