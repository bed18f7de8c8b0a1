//! Keeps a council's configuration full of voters that are alive, reachable and not leaving.
//!
//! A few spare learners are kept caught up, so that a silent voter is replaced in one change of configuration.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hivemesh_ids::PeerId;
use hivemesh_ids::stand_in::scaled;

use super::MemberReport;
use super::members::MemberTable;
use super::placement::lottery_number;
use super::voter_rank::VoterRank;
use crate::config::VOTERS_OF_SEVERAL;
use crate::consensus::{ConfChange, Configuration, ReplicaId, Role};
use crate::limits::{MEMBER_DOUBTED, MEMBER_LATE, REPLICAS_MAX, VOTERS_MIN, VOTERS_OUTVOTING};

/// The fewest voters that keep a majority while any one restarts, and leave each entry on three disks.
const VOTERS_SAFE_MIN: usize = 4;
/// Learners that are kept ready to vote. Each takes about 5 s to replace, and costs the leader what a voter does.
const SPARE_LEARNERS: usize = 3;
/// How long a council keeps an absent voter that nobody can replace. It is a guess at a reboot.
const VOTER_AWAITED: Duration = Duration::from_secs(45);
/// After this long it goes even if it still answers, and fewer than `VOTERS_SAFE_MIN` are left. A guess.
const VOTER_GIVEN_UP: Duration = Duration::from_secs(120);
/// From this many voters up, absent ones that nobody can replace are removed only in pairs. Eight need the same
/// majority as nine, so removing one would only give up its vote.
const PAIRS_FROM: usize = 7;
/// A learner that has not caught up in this time is replaced by another. A guess.
const LEARNER_PATIENCE: Duration = Duration::from_secs(40);
/// It may be added again after this long.
const LEARNER_RESTED: Duration = Duration::from_secs(20);
/// A leader that isn't leaving leads for at least this long, so that councils can't pass their leadership around for
/// ever.
const LEADER_TENURE_MIN: Duration = Duration::from_secs(6);
/// A leader whose backlog has stood for this long passes the lead on. By then it reports itself as starved.
const BACKLOG_BORNE: Duration = Duration::from_secs(8);
/// The uplink that a leader should have for each member. One of 500 sends 2.4 to 4.6 Mbps at rest (journal/ordinary-absences.md).
const LEAD_BYTES_PER_S_AND_MEMBER: usize = 1500;
/// A busy link under this, 16 Mbps in either direction, loses its experts' rows by leading (journal/bugs/slow-relays.md).
const NARROW_BYTES_PER_S: usize = 2_000_000;
/// It leads for this long first, in case it is leading that makes any link seem narrow. A guess.
const NARROW_TENURE_MIN: Duration = Duration::from_secs(60);

const _: () =
    assert!(2 * (VOTERS_OF_SEVERAL + SPARE_LEARNERS) < REPLICAS_MAX, "a joint configuration must fit");

pub struct VoterPlanner {
    /// Mixed into the lottery for voters. Only the council knows it, so nobody can pick a key that wins.
    salt: u32,
    voters_wanted: usize,
    me: PeerId,
    /// How long this leader has led. Unlike the members' clock, this one doesn't slow down when the leader is
    /// overloaded.
    pub tenure: Duration,
    /// How long its backlog has stood.
    pub behind_for: Duration,
    /// When each replica was last caught up with the log, or was first seen.
    kept_up: BTreeMap<ReplicaId, Duration>,
    /// Peers that were added as learners and never caught up, and when they were removed.
    failed: BTreeMap<PeerId, Duration>,
    pub liars: BTreeSet<PeerId>,
    pub unseated: BTreeSet<PeerId>,
    /// The absent voter that the last plan kept, for want of a second to remove with it.
    pub unpaired: Option<ReplicaId>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum VoterPlan {
    ConfChange(ConfChange),
    TransferLeadership(ReplicaId),
}

/// The configuration's replicas by their condition, each group in order of rank. The first two groups are voters, and
/// the others learners.
#[derive(Default)]
struct ReplicaGroups {
    present: Vec<(VoterRank, ReplicaId)>,
    absent: Vec<(VoterRank, ReplicaId)>,
    spare_learners: Vec<(VoterRank, ReplicaId)>,
    learning: Vec<(VoterRank, ReplicaId)>,
    failed: Vec<(VoterRank, ReplicaId)>,
    /// The absent voters that still vote, and are absent only in that they are leaving.
    leaving: BTreeSet<ReplicaId>,
}

impl VoterPlanner {
    pub fn new(salt: u32, voters_wanted: usize, me: PeerId) -> Self {
        Self {
            salt,
            voters_wanted,
            me,
            tenure: Duration::ZERO,
            behind_for: Duration::ZERO,
            kept_up: BTreeMap::new(),
            failed: BTreeMap::new(),
            liars: BTreeSet::new(),
            unseated: BTreeSet::new(),
            unpaired: None,
        }
    }

    pub fn plan(
        &mut self,
        configuration: &Configuration,
        members: &MemberTable,
        is_caught_up: impl Fn(ReplicaId) -> bool,
        is_missing: impl Fn(ReplicaId) -> bool,
    ) -> Option<VoterPlan> {
        let now = members.now;
        let since =
            |replica| self.kept_up.get(&replica).copied().filter(|_| !is_caught_up(replica)).unwrap_or(now);
        self.kept_up = configuration.replicas().map(|(replica, ..)| (replica, since(replica))).collect();
        self.failed.retain(|_, since| now - *since < LEARNER_RESTED);

        if let Some(relief) = self.relief(configuration, members, &is_caught_up) {
            return Some(VoterPlan::TransferLeadership(relief));
        }
        let mut groups = self.classify(configuration, members, &is_caught_up, is_missing);
        let mut conf_change = ConfChange::default();
        for (rank, replica) in groups.failed.drain(..) {
            self.failed.insert(rank.peer, now);
            conf_change.remove.push(replica);
        }
        let candidates = self.candidates(configuration, members);
        self.fill_vacancies(&mut groups, &mut conf_change, members);
        self.drop_absent(&groups, &mut conf_change, members, !candidates.is_empty());
        self.rotate(&mut groups, &mut conf_change, members);
        conf_change.add_learners = self.learners_to_add(&groups, candidates);
        // A leader of several councils may be too busy ever to finish reconfiguring, so its transfer of leadership
        // comes first.
        let is_overworked = members.live(self.me).is_some_and(|mine| mine.councils_led > 1);
        // For the same reason, once one of its replicas could take over, it leaves most of the learners to that one.
        let peers = || configuration.replicas().map(|(_, peer, _)| peer);
        if is_overworked && peers().any(|peer| self.is_better_leader(peer, members)) {
            conf_change.add_learners.truncate(VOTERS_SAFE_MIN.saturating_sub(peers().count()));
        }
        let successor =
            self.successor(configuration, members, &is_caught_up).map(VoterPlan::TransferLeadership);
        if conf_change == ConfChange::default() || (is_overworked && successor.is_some()) {
            return successor;
        }
        Some(VoterPlan::ConfChange(conf_change))
    }

    fn lag(&self, replica: ReplicaId, members: &MemberTable) -> Duration {
        self.kept_up.get(&replica).map_or(Duration::ZERO, |&since| members.now - since)
    }

    fn classify(
        &self,
        configuration: &Configuration,
        members: &MemberTable,
        is_caught_up: impl Fn(ReplicaId) -> bool,
        is_missing: impl Fn(ReplicaId) -> bool,
    ) -> ReplicaGroups {
        let mut replicas: Vec<_> = configuration
            .replicas()
            .map(|(replica, peer, role)| (VoterRank::of(peer, members, self.salt), replica, role))
            .collect();
        replicas.sort_by_key(|&(rank, ..)| rank);
        let mut groups = ReplicaGroups::default();
        for (rank @ VoterRank { peer, .. }, replica, role) in replicas {
            let (report, silence) = (members.live(peer), members.silence(peer));
            let works = !self.liars.contains(&peer)
                && report.is_none_or(|report| report.writable)
                && self.lag(replica, members) < LEARNER_PATIENCE;
            let is_fit = works && members.stays(peer);
            let votes = works && silence < MEMBER_DOUBTED && !is_missing(replica);
            if votes && !is_fit {
                groups.leaving.insert(replica);
            }
            let list = match role {
                Role::Learner if !is_fit => &mut groups.failed,
                Role::Learner if is_caught_up(replica) && silence < MEMBER_LATE => &mut groups.spare_learners,
                Role::Learner => &mut groups.learning,
                _ if peer == self.me || (is_fit && votes) => &mut groups.present,
                _ => &mut groups.absent,
            };
            list.push((rank, replica));
        }
        groups
    }

    /// The members that could be added as learners, best first.
    fn candidates(&self, configuration: &Configuration, members: &MemberTable) -> Vec<VoterRank> {
        let is_new = |peer| {
            configuration.replica_of(peer).is_none()
                && !self.failed.contains_key(&peer)
                && !self.liars.contains(&peer)
        };
        let able = members.available().filter(|&(peer, report)| report.writable && is_new(peer));
        let mut candidates: Vec<_> = able.map(|(peer, _)| VoterRank::of(peer, members, self.salt)).collect();
        candidates.sort();
        candidates
    }

    fn fill_vacancies(
        &self,
        groups: &mut ReplicaGroups,
        conf_change: &mut ConfChange,
        members: &MemberTable,
    ) {
        let count = self.voters_wanted.saturating_sub(groups.present.len()).min(groups.spare_learners.len());
        // Two voters are worse than one: the council would die with either.
        if groups.present.len() + groups.absent.len() + count == 2 && members.stays(self.me) {
            return;
        }
        conf_change.promote.extend(groups.spare_learners[..count].iter().map(|&(_, replica)| replica));
        groups.present.extend(groups.spare_learners.drain(..count));
    }

    /// Removes absent voters. One is normally kept until it has been replaced, since it may return just when others
    /// fail. But in the end it goes anyway, because a council that never shrank would lose its majority to deaths
    /// that came one at a time.
    ///
    /// A voter that leaves takes its vote along. If the rest would then be no majority, enough silent voters go first,
    /// however briefly they have been away. So the change may be cut short at any point.
    fn drop_absent(
        &mut self,
        groups: &ReplicaGroups,
        conf_change: &mut ConfChange,
        members: &MemberTable,
        has_candidates: bool,
    ) {
        let replaceable = has_candidates || !groups.learning.is_empty();
        let mut size = groups.present.len() + groups.absent.len();
        let mut absent = groups.absent.clone();
        absent.sort_by_key(|(rank, _)| (members.stays(rank.peer), Reverse(members.silence(rank.peer))));
        let (leaving, silent): (Vec<_>, Vec<_>) =
            absent.into_iter().partition(|(_, replica)| groups.leaving.contains(replica));
        let mut silent = silent.into_iter();
        let mut voting = groups.present.len() + leaving.len();
        for (_, replica) in leaving {
            // Two can't outvote a liar, so the leaver stays while it can be replaced.
            if replaceable && size <= VOTERS_OUTVOTING {
                break;
            }
            // The last two stay on the list, so that the council goes on whenever both run.
            if voting <= VOTERS_MIN {
                for (_, silent) in silent.by_ref().filter(|_| !replaceable) {
                    size -= 1;
                    conf_change.remove.push(silent);
                }
                break;
            }
            voting -= 1;
            while 2 * voting < size
                && let Some((_, silent)) = silent.next()
            {
                size -= 1;
                conf_change.remove.push(silent);
            }
            size -= 1;
            conf_change.remove.push(replica);
        }
        let mut may_return = None;
        for (VoterRank { peer, .. }, replica) in silent {
            let away = members.silence(peer).max(self.lag(replica, members));
            let floor = match members.live(peer) {
                Some(report) if report.leaving => VOTERS_MIN,
                _ if away >= VOTER_GIVEN_UP => VOTERS_SAFE_MIN - 1,
                // Three of four can't spare another, and the two that would be left are too few to restart.
                _ if members.is_dead(peer) && !replaceable && groups.present.len() == VOTERS_SAFE_MIN - 1 => {
                    VOTERS_SAFE_MIN - 1
                }
                _ if replaceable || !members.is_dead(peer) || away < VOTER_AWAITED => self.voters_wanted,
                _ => VOTERS_SAFE_MIN,
            };
            if size > floor {
                size -= 1;
                conf_change.remove.push(replica);
                may_return =
                    (floor > VOTERS_MIN && !self.liars.contains(&peer)).then_some(replica).or(may_return);
            }
        }
        self.unpaired = may_return.filter(|_| size.is_multiple_of(2) && size + 1 >= PAIRS_FROM);
        conf_change.remove.retain(|&replica| Some(replica) != self.unpaired);
    }

    /// While no voter is absent, spare learners replace voters of worse rank.
    fn rotate(&self, groups: &mut ReplicaGroups, conf_change: &mut ConfChange, members: &MemberTable) {
        let all_heard = groups.present.iter().all(|(rank, _)| members.live(rank.peer).is_some());
        if !(groups.absent.is_empty() && conf_change.promote.is_empty() && all_heard) {
            return;
        }
        groups.spare_learners.retain(|&(rank, replica)| {
            let displaced =
                groups.present.iter_mut().rfind(|(voter, _)| voter.peer != self.me && rank.displaces(voter));
            let Some(displaced) = displaced else { return true };
            conf_change.promote.push(replica);
            conf_change.remove.push(std::mem::replace(displaced, (rank, replica)).1);
            false
        });
        let spare = groups.spare_learners.drain(groups.spare_learners.len().min(SPARE_LEARNERS)..);
        conf_change.remove.extend(spare.map(|(_, replica)| replica));
    }

    /// Any candidate may fill a vacancy. If there is none, a few at a time are added to replace the replicas of worst
    /// rank.
    fn learners_to_add(&self, groups: &ReplicaGroups, candidates: Vec<VoterRank>) -> Vec<PeerId> {
        let current = [&groups.present, &groups.spare_learners, &groups.learning].into_iter().flatten();
        let mut current: Vec<VoterRank> = current.map(|&(rank, _)| rank).collect();
        let vacancies = (self.voters_wanted + SPARE_LEARNERS).saturating_sub(current.len());
        if vacancies > 0 || !groups.learning.is_empty() || !groups.absent.is_empty() {
            return candidates.iter().take(vacancies).map(|rank| rank.peer).collect();
        }
        current.retain(|rank| rank.peer != self.me);
        current.sort();
        let better = candidates.iter().filter(|rank| {
            current
                .iter()
                .rposition(|other| rank.displaces(other))
                .map(|place| current.remove(place))
                .is_some()
        });
        better.take(SPARE_LEARNERS).map(|rank| rank.peer).collect()
    }

    /// The voter to take over from a leader with a backlog, which takes up to a minute to find a member dead, or from one whose
    /// uplink is too thin for its members, or whose link is narrow and busy. It must have no reason to give the lead back.
    fn relief(
        &self,
        configuration: &Configuration,
        members: &MemberTable,
        is_caught_up: impl Fn(ReplicaId) -> bool,
    ) -> Option<ReplicaId> {
        let others = configuration.voters().filter(|&(_, peer)| peer != self.me);
        let others = others.filter_map(|(replica, peer)| Some((replica, peer, members.live(peer)?)));
        let fit = others.filter(|(.., report)| !report.is_starved);
        let has_backlog = self.behind_for >= BACKLOG_BORNE;
        let needed = scaled(LEAD_BYTES_PER_S_AND_MEMBER * members.all.len()) as u64;
        let uplink = members.live(self.me).map(|mine| mine.capacity.up_bytes_per_s);
        let thin_uplink = uplink.filter(|&uplink| uplink < needed && self.tenure >= LEADER_TENURE_MIN);
        let busy = members
            .live(self.me)
            .map(|mine| mine.capacity)
            .filter(|mine| mine.is_link_known() && !mine.is_backing_off && self.tenure >= NARROW_TENURE_MIN);
        let narrow_link =
            busy.map(|mine| mine.link_bytes_per_s()).filter(|&link| link < scaled(NARROW_BYTES_PER_S) as u64);
        let able = fit.filter(|&(replica, peer, report)| {
            let is_wider = narrow_link.is_some_and(|link| {
                report.capacity.link_bytes_per_s() > (2 * link).max(scaled(NARROW_BYTES_PER_S) as u64)
                    && report.capacity.up_bytes_per_s >= needed
            });
            (has_backlog
                || is_wider
                || thin_uplink.is_some_and(|uplink| report.capacity.up_bytes_per_s > uplink * 3 / 2))
                && is_caught_up(replica)
                && members.silence(peer) < MEMBER_LATE
                && !self.unseated.contains(&peer)
                && (report.open || !members.is_open(self.me))
                && report.writable
                && !report.leaving
                && report.councils_led == 0
        });
        // A transfer to one that has just died takes seconds to fail, so the next goes to whoever has answered since.
        able.min_by_key(|&(_, peer, _)| members.silence(peer)).map(|(replica, ..)| replica)
    }

    /// The voter to transfer leadership to, if this leader is leaving, is behind a router, or leads several councils.
    fn successor(
        &self,
        configuration: &Configuration,
        members: &MemberTable,
        is_caught_up: impl Fn(ReplicaId) -> bool,
    ) -> Option<ReplicaId> {
        let mine = members.live(self.me)?;
        let others =
            configuration.voters().filter(|&(replica, peer)| peer != self.me && is_caught_up(replica));
        let prompt =
            others.filter(|&(_, peer)| members.silence(peer) < MEMBER_LATE && !self.unseated.contains(&peer));
        let available = prompt.filter_map(|(replica, peer)| Some((replica, peer, members.live(peer)?)));
        let (replica, peer, _) = (available.filter(|(.., report)| !report.leaving && report.writable))
            .min_by_key(|&(_, peer, report)| {
                (!report.open, report.councils_led, lottery_number(peer, self.salt))
            })?;
        let is_better = self.is_better_leader(peer, members) && self.tenure >= LEADER_TENURE_MIN;
        (mine.leaving || is_better).then_some(replica)
    }

    /// Whether it is easier to reach than this leader, or would lead fewer councils.
    fn is_better_leader(&self, peer: PeerId, members: &MemberTable) -> bool {
        let is_fit =
            |report: &&MemberReport| !report.leaving && report.writable && !self.unseated.contains(&peer);
        members.live(peer).filter(is_fit).zip(members.live(self.me)).is_some_and(|(theirs, mine)| {
            (!theirs.open, theirs.councils_led.saturating_add(1)) < (!mine.open, mine.councils_led)
        })
    }
}

#[test]
fn a_leader_whose_uplink_is_too_thin_for_its_members_passes_the_lead_to_a_much_faster_voter() {
    let peer = |number: usize| PeerId(blake3::hash(&number.to_le_bytes()).into());
    let successor = |count: usize, mbps: [u64; 3]| {
        let mut members = MemberTable::default();
        for number in 0..count {
            let capacity =
                crate::wire::Capacity { up_bytes_per_s: mbps[number.min(2)] * 125_000, ..Default::default() };
            members.enrol(peer(number));
            members.on_report(peer(number), MemberReport { capacity, writable: true, ..Default::default() });
        }
        let configuration = Configuration::of_era(1, &[0, 1, 2].map(peer))?;
        let planner = VoterPlanner { tenure: LEADER_TENURE_MIN, ..VoterPlanner::new(0, 3, peer(0)) };
        configuration.peer(planner.relief(&configuration, &members, |_| true)?)
    };
    assert_eq!(successor(500, [3, 4, 10]), Some(peer(2)));
    assert_eq!(
        [successor(500, [3, 4, 4]), successor(500, [10, 50, 50]), successor(64, [3, 50, 50])],
        [None; 3]
    );
}

#[test]
fn a_leader_whose_link_is_narrow_and_busy_passes_the_lead_to_a_voter_with_twice_the_link() {
    let peer = |number: usize| PeerId(blake3::hash(&number.to_le_bytes()).into());
    let successor = |is_busy, mbps: [u64; 3]| {
        let mut members = MemberTable::default();
        for (number, mbps) in mbps.into_iter().enumerate() {
            let mut report = MemberReport {
                capacity: crate::wire::Capacity { up_bytes_per_s: 5_000_000, ..Default::default() },
                writable: true,
                ..Default::default()
            };
            (report.capacity.down_bytes_per_s, report.capacity.is_busy) = (mbps * 125_000, is_busy);
            members.enrol(peer(number));
            members.on_report(peer(number), report);
        }
        let configuration = Configuration::of_era(1, &[0, 1, 2].map(peer))?;
        let planner = VoterPlanner { tenure: NARROW_TENURE_MIN, ..VoterPlanner::new(0, 3, peer(0)) };
        configuration.peer(planner.relief(&configuration, &members, |_| true)?)
    };
    assert_eq!(successor(true, [10, 18, 30]), Some(peer(2)));
    assert_eq!(successor(false, [10, 50, 50]), None, "an idle link's estimate is only a lower bound");
    assert_eq!([successor(true, [20, 50, 50]), successor(true, [4, 10, 10])], [None; 2]);
}
