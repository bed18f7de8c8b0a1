//! The whole swarm as the page shows it. All but the credit and the organiser's roll call is gathered only while
//! somebody is looking.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use futures::future::{join, join_all, join4};
use hivemesh_custody::{PartSurvey, Saved};
use hivemesh_ids::{PartId, PeerId};
use hivemesh_net::Goodbye;
use hivemesh_node::{Bottleneck, CreditCounter, Effort, LossPoint, Node, Profile};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::roll_call::RollCall;
use super::slowness::UsualService;
use super::writing::Writing;
use crate::limits::TICK;

/// Members are asked for their profiles only while somebody has looked at the page this recently.
const WATCHED_FOR: Duration = Duration::from_secs(20);
const PROFILES_EVERY: Duration = Duration::from_secs(2);
/// The pace on the organiser's node while nobody looks: about a call a second.
const ROLL_CALL_EVERY: Duration = Duration::from_secs(30);
const PROFILES_AT_ONCE: usize = 32;
/// Members' profiles that are kept: twice as many as Open Loom's swarm has.
const PROFILES_KEPT_MAX: usize = 8192;
/// A survey is about 200 bytes a part; this pace keeps it under 20 KB/s.
const SURVEY_PARTS_PER_S: u32 = 100;

/// A sample takes the place of a step. So the next waits this many times as long as it took, and a minute at least.
const WRITING_REST_FACTOR: u32 = 20;
const WRITING_REST_MIN: Duration = Duration::from_secs(60);

/// An older report may be of a node that has been upgraded since.
const TOO_OLD_SHOWN_FOR: Duration = Duration::from_secs(120);

#[derive(Default, Serialize, Deserialize)]
pub struct SwarmView {
    /// The greatest contributors first.
    pub members: Vec<MemberRow>,
    /// Members who have not been asked yet.
    pub unheard: usize,
    /// Members whose figures are from the last time that somebody looked.
    pub outdated: usize,
    /// Nodes that members have turned away for their version.
    pub too_old: BTreeSet<SocketAddr>,
    pub tokens_per_s: f32,
    /// This node's training loss, and that of the member who has been in the run longest.
    pub own_curve: Vec<LossPoint>,
    pub elder_curve: Vec<LossPoint>,
    pub grid: Vec<u16>,
    /// Experts in grid order, then the trunk's shards. Empty until the councils have answered.
    pub parts: Vec<PartRow>,
}

#[derive(Serialize, Deserialize)]
pub struct MemberRow {
    pub id: String,
    pub name: String,
    /// The newest version of the wire that it speaks.
    pub protocol: u8,
    /// The id that bans it together with all who were invited in the same batch or by the same delegate.
    pub issuer: Option<String>,
    /// Whether its key has lately run in two places.
    pub has_duplicate: bool,
    pub me: bool,
    pub online: bool,
    /// It said goodbye to this node, unlike one that has crashed.
    pub has_left: bool,
    /// It said that it would be back: it is paused, or keeps to one of its limits.
    #[serde(default)]
    pub is_resting: bool,
    /// It is thought to be running, and has yet to be asked.
    pub unasked: bool,
    /// It can't keep up with an even share of the experts' calls.
    pub too_slow: bool,
    /// This and `answers` are as other members counted them.
    pub tokens: u64,
    pub answers: u64,
    pub parts: usize,
    pub tokens_per_s: f32,
    /// These are `None` unless it is online.
    pub role: Option<Role>,
    pub bottleneck: Option<Bottleneck>,
    #[serde(skip)]
    pub effort: Option<Effort>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    Both,
    Trainer,
    Host,
    /// It may still keep saves and text.
    Idle,
}

impl Role {
    fn of(profile: &Profile) -> Option<Self> {
        Some(match (profile.effort?.is_training, profile.loads.is_empty()) {
            (true, false) => Self::Both,
            (true, true) => Self::Trainer,
            (false, false) => Self::Host,
            (false, true) => Self::Idle,
        })
    }
}

#[derive(Serialize, Deserialize)]
pub struct PartRow {
    pub name: String,
    /// An index into the members.
    pub owner: Option<usize>,
    /// It has an owner, who was not silent when last asked.
    pub running: bool,
    /// The share of its owner's uplink that its answers take, and their rate.
    pub load: f32,
    pub bytes_per_s: f32,
    /// The holders of its last save: those that answer, those that don't, and those that have yet to be asked.
    pub copies: usize,
    pub copies_away: usize,
    pub copies_unchecked: usize,
    pub saved_step: u64,
}

#[derive(Default)]
pub struct SwarmWatcher(Mutex<Seen>);

#[derive(Default)]
struct Seen {
    watched_since: Option<Instant>,
    watched_at: Option<Instant>,
    asked: BTreeMap<PeerId, Asked>,
    elder_curve: Option<(Instant, Vec<LossPoint>)>,
    survey: Vec<PartSurvey>,
    credit: Weak<CreditCounter>,
    roll_call: Option<RollCall>,
    writing: Option<Writing>,
    writing_wanted_at: Option<Instant>,
}

struct Asked {
    at: Instant,
    answered: bool,
    /// The last that it gave, so that a member who has left stays in view.
    profile: Option<Profile>,
}

impl Seen {
    fn is_watched(&self, now: Instant) -> bool {
        self.watched_at.is_some_and(|at| now - at <= WATCHED_FOR)
    }

    fn watch(&mut self, now: Instant) {
        if !self.is_watched(now) {
            self.watched_since = Some(now);
        }
        self.watched_at = Some(now);
    }

    fn outdated(&self) -> usize {
        self.asked.values().filter(|asked| asked.answered && Some(asked.at) < self.watched_since).count()
    }

    /// Whether it answered when last asked. `None` if it has not been asked since somebody began to look.
    fn answers(&self, peer: PeerId) -> Option<bool> {
        self.asked.get(&peer).filter(|asked| Some(asked.at) >= self.watched_since).map(|asked| asked.answered)
    }

    fn members(&self, node: &Node) -> BTreeSet<PeerId> {
        let owners = self.survey.iter().filter_map(|part| part.owner);
        let holders = self.survey.iter().flat_map(|part| &part.saved).flat_map(|saved| &saved.holders);
        let answering = self.asked.iter().filter(|(_, asked)| asked.answered).map(|(&peer, _)| peer);
        let members = owners.chain(holders.copied()).chain(answering).chain(node.dht().peers());
        members.filter(|&peer| peer != node.net().id()).collect()
    }

    fn too_old(&self, node: &Node) -> BTreeSet<SocketAddr> {
        let fresh =
            self.asked.values().filter(|asked| asked.answered && asked.at.elapsed() < TOO_OLD_SHOWN_FOR);
        let reported =
            fresh.flat_map(|asked| &asked.profile).flat_map(|profile| profile.too_old.iter().copied());
        reported.chain(node.net().compatibility().too_old()).collect()
    }

    fn longest_member(&self) -> Option<PeerId> {
        let profiles = self.asked.iter().filter(|(_, asked)| asked.answered);
        let trainers = profiles.filter_map(|(&peer, asked)| {
            Some((asked.profile.as_ref().filter(|profile| profile.tokens > 0)?, peer))
        });
        trainers.max_by_key(|(profile, _)| profile.online_s).map(|(_, peer)| peer)
    }

    fn note(&mut self, peer: PeerId, mut profile: Option<Profile>) {
        let at = Instant::now();
        if let Some(profile) = profile.as_mut().filter(|profile| !profile.curve.is_empty()) {
            self.elder_curve = Some((at, std::mem::take(&mut profile.curve)));
        }
        let before = self.asked.remove(&peer).and_then(|asked| asked.profile);
        self.asked.insert(peer, Asked { at, answered: profile.is_some(), profile: profile.or(before) });
        if self.asked.len() > PROFILES_KEPT_MAX {
            let stalest = self.asked.iter().min_by_key(|(_, asked)| asked.at).map(|(&peer, _)| peer);
            self.asked.retain(|&peer, _| Some(peer) != stalest);
        }
    }
}

impl SwarmWatcher {
    pub async fn watch(self: Arc<Self>, node: Node, founds: bool, is_organisers: bool) {
        let credit = CreditCounter::new(node.clone());
        self.0.lock().credit = Arc::downgrade(&credit);
        join4(
            credit.run(founds),
            self.collect_profiles(&node, is_organisers),
            self.survey(&node),
            self.write(&node),
        )
        .await;
    }

    async fn watched(&self) {
        while !self.0.lock().is_watched(Instant::now()) {
            tokio::time::sleep(TICK).await;
        }
    }

    async fn collect_profiles(&self, node: &Node, calls_roll: bool) {
        loop {
            if tokio::time::timeout(ROLL_CALL_EVERY, self.watched()).await.is_err() && !calls_roll {
                continue;
            }
            let (stalest, longest_member) = {
                let seen = self.0.lock();
                let mut members = Vec::from_iter(seen.members(node));
                members.sort_by_key(|peer| seen.asked.get(peer).map(|asked| asked.at));
                (members.into_iter().take(PROFILES_AT_ONCE), seen.longest_member())
            };
            let ask = |peer| async move {
                let profile = node.profile_of(peer, Some(peer) == longest_member).await;
                self.0.lock().note(peer, profile);
            };
            let peers: BTreeSet<_> = stalest.chain(longest_member).collect();
            join(join_all(peers.into_iter().map(ask)), tokio::time::sleep(PROFILES_EVERY)).await;
            let mut seen = self.0.lock();
            seen.roll_call = calls_roll.then(|| RollCall::of(&SwarmView::of(&seen, node).members));
        }
    }

    async fn survey(&self, node: &Node) {
        let archive = node.archive();
        let pause =
            PROFILES_EVERY + Duration::from_secs(node.run().model.parts().into()) / SURVEY_PARTS_PER_S;
        loop {
            self.watched().await;
            if let Ok(survey) = archive.survey().await {
                self.0.lock().survey = survey;
            }
            tokio::time::sleep(pause).await;
        }
    }

    /// The nodes of too old a version that this node has turned away, and those that others reported when somebody last looked.
    pub fn too_old(&self, node: &Node) -> BTreeSet<SocketAddr> {
        self.0.lock().too_old(node)
    }

    async fn write(&self, node: &Node) {
        loop {
            tokio::time::sleep(PROFILES_EVERY).await;
            if self.0.lock().writing_wanted_at.is_none_or(|at| at.elapsed() > WATCHED_FOR) {
                continue;
            }
            let began = Instant::now();
            let writing = Writing::draw(node).await;
            let mut rest = began.elapsed() * WRITING_REST_FACTOR;
            if writing.is_some() {
                (self.0.lock().writing, rest) = (writing, rest.max(WRITING_REST_MIN));
            }
            tokio::time::sleep(rest).await;
        }
    }

    pub fn writing(&self) -> Option<Writing> {
        let mut seen = self.0.lock();
        seen.writing_wanted_at = Some(Instant::now());
        seen.writing.clone()
    }

    pub fn roll_call(&self) -> Option<RollCall> {
        self.0.lock().roll_call.clone()
    }

    pub fn view(&self, node: Option<&Node>) -> SwarmView {
        let mut seen = self.0.lock();
        seen.watch(Instant::now());
        node.map(|node| SwarmView::of(&seen, node)).unwrap_or_default()
    }
}

impl SwarmView {
    fn of(seen: &Seen, node: &Node) -> Self {
        let (me, own, spec) = (node.net().id(), node.profile(), &node.run().model);

        let others = seen
            .asked
            .iter()
            .filter_map(|(&peer, asked)| Some((peer, asked.profile.as_ref()?, asked.answered)));
        let credit = seen.credit.upgrade().map(|counter| counter.credit()).unwrap_or_default().0;
        let is_unheard =
            |peer| peer != me && seen.asked.get(&peer).is_none_or(|asked| asked.profile.is_none());
        let absent = credit.iter().filter(|&(&peer, _)| is_unheard(peer));
        let absent = absent
            .map(|(&peer, account)| (peer, Profile { name: account.name.clone(), ..Profile::default() }));
        let absent = Vec::from_iter(absent);
        let others = others.chain(absent.iter().map(|(peer, profile)| (*peer, profile, false)));
        let mut profiles: Vec<_> =
            others.filter(|&(peer, ..)| !node.net().is_banned(peer)).chain([(me, &own, true)]).collect();
        profiles.sort_by_key(|(peer, ..)| {
            std::cmp::Reverse(credit.get(peer).map_or(0, |account| account.total()))
        });
        let index: BTreeMap<_, _> =
            profiles.iter().enumerate().map(|(index, &(peer, ..))| (peer, index)).collect();
        let loads: BTreeMap<(PeerId, PartId), (f32, f32)> = profiles
            .iter()
            .flat_map(|&(peer, profile, _)| {
                profile.loads.iter().map(move |&(part, load)| {
                    ((peer, part), (load, load * profile.uplink_bytes_per_s as f32))
                })
            })
            .collect();

        let unasked =
            BTreeSet::from_iter(seen.members(node).into_iter().filter(|peer| !seen.asked.contains_key(peer)));
        let online = profiles.iter().filter(|&&(.., online)| online).map(|&(_, profile, _)| profile);
        let usual = UsualService::of(online.filter_map(|profile| profile.at_best));
        let member = |&(peer, profile, online): &(PeerId, &Profile, bool)| MemberRow {
            id: peer.to_string(),
            name: profile.name.clone(),
            protocol: profile.protocol,
            issuer: node.net().issuer_of(peer).map(|issuer| issuer.to_string()),
            has_duplicate: profile.has_duplicate,
            me: peer == me,
            online,
            has_left: !online && node.net().goodbye_of(peer) == Some(Goodbye::Leaving),
            is_resting: !online && node.net().goodbye_of(peer) == Some(Goodbye::Resting),
            unasked: unasked.contains(&peer),
            too_slow: online && profile.at_best.is_some_and(|best| usual.finds_too_slow(best)),
            tokens: credit.get(&peer).map_or(0, |account| account.tokens_trained),
            answers: credit.get(&peer).map_or(0, |account| account.rows_answered),
            parts: if online { profile.loads.len() } else { 0 },
            tokens_per_s: if online { profile.tokens_per_s } else { 0.0 },
            role: Role::of(profile).filter(|_| online),
            bottleneck: profile.effort.filter(|_| online).map(|effort| effort.bottleneck),
            effort: profile.effort.filter(|_| online),
        };
        let copies = |saved: &Option<Saved>, answers: Option<bool>| {
            let holders = saved.iter().flat_map(|saved| &saved.holders);
            holders
                .filter(|&&peer| answers == if peer == me { Some(true) } else { seen.answers(peer) })
                .count()
        };
        let load = |owner: Option<PeerId>, part| {
            owner.and_then(|owner| loads.get(&(owner, part)).copied()).unwrap_or_default()
        };
        let part = |&PartSurvey { part, owner, ref saved }: &PartSurvey| PartRow {
            name: spec.part_name(part),
            owner: owner.and_then(|owner| index.get(&owner).copied()),
            running: owner.is_some_and(|owner| seen.asked.get(&owner).is_none_or(|asked| asked.answered)),
            load: load(owner, part).0,
            bytes_per_s: load(owner, part).1,
            copies: copies(saved, Some(true)),
            copies_away: copies(saved, Some(false)),
            copies_unchecked: copies(saved, None),
            saved_step: saved.as_ref().map_or(0, |saved| saved.version.step),
        };
        let aged = |(at, curve): &(Instant, Vec<LossPoint>)| {
            curve
                .iter()
                .map(|&point| LossPoint { age_s: point.age_s + at.elapsed().as_secs_f32(), ..point })
                .collect()
        };
        let members: Vec<_> = profiles.iter().map(member).collect();
        Self {
            unheard: unasked.len(),
            outdated: seen.outdated(),
            too_old: seen.too_old(node),
            tokens_per_s: members.iter().map(|member| member.tokens_per_s).sum(),
            members,
            own_curve: own.curve.clone(),
            elder_curve: seen.elder_curve.as_ref().map(aged).unwrap_or_default(),
            grid: spec.grid.clone(),
            parts: seen.survey.iter().map(part).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn profiles_are_outdated_by_a_break_in_watching_and_not_by_a_long_watch() {
        let (mut seen, began) = (Seen::default(), Instant::now());
        seen.watch(began);
        seen.note(PeerId([1; 32]), Some(Profile::default()));
        seen.note(PeerId([2; 32]), None);
        (1..100).for_each(|look| seen.watch(began + WATCHED_FOR * look));
        assert_eq!(seen.outdated(), 0);
        seen.watch(began + WATCHED_FOR * 101);
        assert_eq!(seen.outdated(), 1);
    }
}
