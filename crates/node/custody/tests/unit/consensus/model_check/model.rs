//! Raft with voters that forget, cut down until `stateright` can visit every state.
//!
//! The quorum rule and the end of a probation are decided by the real code. Raft itself, and the filters of
//! `raft/receive.rs`, are restated here. `journal/model-checking.md` lists what is left out, and why.

use hivemesh_ids::PeerId;
use stateright::{Model, Property};

use crate::consensus::probation::Probation;
use crate::consensus::quorum::{self, LogTrust};
use crate::consensus::{ConfChange, Configuration};

/// The first leader's, and those of the elections that follow.
const CAMPAIGNS_MAX: usize = 4;
const ENTRIES_MAX: usize = 11;

pub const ONE_LEADER: &str = "a term has one leader";
pub const COMPLETE: &str = "a leader has every entry that an earlier one commits";

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    pub voters: u8,
    pub elections: u8,
    /// What one leader may append.
    pub entries: u8,
    /// With any kind of disk.
    pub restarts: u8,
    /// Whether each append is of the whole log and is answered, and each restart loses every entry. That leaves out
    /// many runs, and makes room for more restarts.
    pub coarse: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// Without it, any majority of votes elects.
    QuorumRule,

    /// Without it, a leader trusts a restarted voter at once.
    Probation,
    /// Without it, a voter repeats its vote for the same candidate, as Raft allows.
    OneVoteATerm,
    /// Without it, a vote that answers a candidate's earlier life counts for its present one.
    VoteNamesLife,
}

pub struct Forgetting {
    bounds: Bounds,
    without: Option<Safeguard>,
    configuration: Configuration,
}

/// The terms of the entries, and then zeros. A term has one leader, so an index and a term name an entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Log([u8; ENTRIES_MAX]);

impl Log {
    fn len(&self) -> u8 {
        self.0.iter().take_while(|&&term| term > 0).count() as u8
    }

    fn last_term(&self) -> u8 {
        self.0.into_iter().max().unwrap_or(0)
    }

    fn prefix(mut self, len: u8) -> Self {
        self.0[len.into()..].fill(0);
        self
    }

    fn starts_with(&self, other: Self) -> bool {
        self.prefix(other.len()) == other
    }
}

/// One life's attempt on one term. It outlasts its candidate, since its messages may still be on their way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Campaign {
    term: u8,
    log: Log,
    won: bool,
    committed: u8,
}

/// What a leader has heard from a voter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct RaftCallReply {
    from_this_life: bool,
    barrier: Option<u8>,
    acknowledged: u8,
}

/// What others know of a voter is kept with it, and nothing names it, so sorting the voters removes their symmetry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Voter {
    /// The campaign in which it is the candidate or the leader.
    runs: Option<u8>,
    ran: [bool; CAMPAIGNS_MAX],
    term: u8,
    vote: Option<u8>,
    log: Log,
    log_trust: LogTrust,
    /// The standing with which each campaign has counted its vote.
    counted: [Option<LogTrust>; CAMPAIGNS_MAX],
    heard: [Option<RaftCallReply>; CAMPAIGNS_MAX],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    voters: Vec<Voter>,
    campaigns: Vec<Campaign>,
    restarts: u8,
}

/// Voters are named by their places in the sorted state before the step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Stand {
        voter: usize,
        term: u8,
    },
    Vote {
        voter: usize,
        campaign: usize,
    },
    Propose {
        campaign: usize,
    },
    /// The voter gets the first `len` entries. If it has them already, this is a heartbeat.
    Append {
        voter: usize,
        campaign: usize,
        len: u8,
        answered: bool,
    },
    Restart {
        voter: usize,
        disk: Disk,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    Own,
    /// It keeps so many entries, and has lost its vote and any term after theirs.
    Stale(u8),
}

fn configuration_of(voters: u8) -> Configuration {
    let change = |configuration: Configuration, conf_change| {
        configuration.enter_joint(&conf_change).unwrap().0.leave_joint().unwrap().0
    };
    let add_learners = (2..=voters).map(|replica| PeerId([replica; 32])).collect();
    let configuration = change(
        Configuration::of_founder(PeerId([1; 32])),
        ConfChange { add_learners, ..ConfChange::default() },
    );
    change(configuration, ConfChange { promote: (2..=voters.into()).collect(), ..ConfChange::default() })
}

impl State {
    fn runner(&self, campaign: usize) -> Option<usize> {
        self.voters.iter().position(|voter| voter.runs == Some(campaign as u8))
    }

    fn step_down(&mut self, voter: usize) {
        let Some(campaign) = self.voters[voter].runs.take().map(usize::from) else { return };
        for voter in &mut self.voters {
            (voter.counted[campaign], voter.heard[campaign]) = (None, None);
        }
    }

    fn raise_term(&mut self, voter: usize, term: u8) {
        if term > self.voters[voter].term {
            self.step_down(voter);
            (self.voters[voter].term, self.voters[voter].vote) = (term, None);
        }
    }

    fn leaders(&self) -> impl Iterator<Item = &Campaign> {
        self.campaigns.iter().filter(|campaign| campaign.won)
    }
}

impl Forgetting {
    pub fn new(bounds: Bounds, without: Option<Safeguard>) -> Self {
        Self { bounds, without, configuration: configuration_of(bounds.voters) }
    }

    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    /// A voter campaigns only once it has caught up, which by itself makes up for two of the safeguards. So that goes with either.
    fn unsure_campaign(&self) -> bool {
        matches!(self.without, Some(Safeguard::OneVoteATerm | Safeguard::VoteNamesLife))
    }

    fn stand(&self, state: &mut State, place: usize, term: u8) {
        state.raise_term(place, term);
        let (voter, campaign) = (&mut state.voters[place], state.campaigns.len());
        (voter.runs, voter.vote) = (Some(campaign as u8), Some(campaign as u8));
        (voter.ran[campaign], voter.counted[campaign]) = (true, Some(voter.log_trust));
        state.campaigns.push(Campaign { term, log: voter.log, ..Campaign::default() });
    }

    fn vote(&self, state: &mut State, place: usize, asked_by: usize) -> Option<()> {
        let Campaign { term, log, .. } = state.campaigns[asked_by];
        let candidate =
            state.voters.iter().position(|voter| voter.ran[asked_by]).filter(|&it| it != place)?;
        let Voter { runs, ran, .. } = state.voters[candidate];
        let campaign = usize::from(runs?);
        let counts = campaign == asked_by || !self.has(Safeguard::VoteNamesLife);
        (counts && state.campaigns[campaign].term == term && !state.campaigns[campaign].won).then_some(())?;
        state.raise_term(place, term);
        let voter = &mut state.voters[place];
        let may_repeat = |vote: u8| ran[usize::from(vote)] && !self.has(Safeguard::OneVoteATerm);
        let is_up_to_date = (log.last_term(), log.len()) >= (voter.log.last_term(), voter.log.len());
        (voter.term == term && voter.vote.is_none_or(may_repeat) && is_up_to_date).then_some(())?;
        voter.vote = Some(campaign as u8);
        state.voters[place].counted[campaign] = Some(state.voters[place].log_trust);
        let weigh = |log_trust| if self.has(Safeguard::QuorumRule) { log_trust } else { LogTrust::Sure };
        if quorum::is_met(&self.configuration, |replica| {
            state.voters[replica as usize - 1].counted[campaign].map(weigh)
        }) {
            state.campaigns[campaign].won = true;
            state.voters.iter_mut().for_each(|voter| voter.counted[campaign] = None);
            self.on_response(state, candidate, campaign, 0);
            self.propose(state, campaign);
        }
        Some(())
    }

    fn propose(&self, state: &mut State, campaign: usize) -> Option<()> {
        let leader = state.runner(campaign)?;
        let Campaign { term, log, .. } = &mut state.campaigns[campaign];
        (log.0.iter().filter(|&entry| entry == term).count() < self.bounds.entries.into()).then_some(())?;
        log.0[usize::from(log.len())] = *term;
        state.voters[leader].log = *log;
        self.on_response(state, leader, campaign, state.voters[leader].log.len());
        Some(())
    }

    fn append(&self, state: &mut State, place: usize, campaign: usize, len: u8) {
        let Campaign { term, log, .. } = state.campaigns[campaign];
        state.step_down(place);
        state.raise_term(place, term);
        let voter = &mut state.voters[place];
        if !voter.log.starts_with(log.prefix(len)) {
            voter.log = log.prefix(len);
        }
    }

    /// The leader gets an acknowledgement, ends the probations that it can, and commits what it can.
    fn on_response(&self, state: &mut State, place: usize, campaign: usize, index: u8) {
        let (voter, next_index) = (&mut state.voters[place], state.campaigns[campaign].log.len() + 1);
        let fresh = RaftCallReply { from_this_life: true, barrier: Some(next_index), acknowledged: 0 };
        let RaftCallReply { barrier, acknowledged, .. } =
            voter.heard[campaign].filter(|heard| heard.from_this_life).unwrap_or(fresh);
        let barrier = barrier.filter(|_| voter.log_trust != LogTrust::Sure && self.has(Safeguard::Probation));
        voter.heard[campaign] =
            Some(RaftCallReply { barrier, acknowledged: acknowledged.max(index), ..fresh });
        self.review(state, campaign);

        let Campaign { term, log, committed, .. } = &mut state.campaigns[campaign];
        let mut is_leader_sure = false;
        for voter in &mut state.voters {
            let is_vouched =
                voter.heard[campaign].is_some_and(|it| it.from_this_life && it.barrier.is_none());
            if is_vouched && voter.term <= *term {
                voter.log_trust = LogTrust::Sure;
                is_leader_sure |= voter.runs == Some(campaign as u8);
            }
        }
        let trusted =
            || state.voters.iter().filter_map(|it| it.heard[campaign]).filter(|it| it.barrier.is_none());
        let has_majority =
            |index| 2 * trusted().filter(|it| it.acknowledged >= index).count() > state.voters.len();
        let is_committed =
            |&index: &u8| is_leader_sure && log.0[usize::from(index) - 1] == *term && has_majority(index);
        *committed = (*committed + 1..=log.len()).rfind(is_committed).unwrap_or(*committed);
    }

    fn review(&self, state: &mut State, campaign: usize) {
        let has_barrier =
            |heard: RaftCallReply| heard.barrier.is_some_and(|barrier| barrier <= heard.acknowledged);
        if !state.voters.iter().any(|voter| voter.heard[campaign].is_some_and(has_barrier)) {
            return;
        }
        let mut probation = Probation::default();
        for (replica, heard) in
            (1..).zip(&state.voters).filter_map(|(replica, it)| Some((replica, it.heard[campaign]?)))
        {
            let log_trust = if heard.barrier.is_some() { LogTrust::Unsure } else { LogTrust::Sure };
            probation.on_response(replica, 0, log_trust, heard.barrier.unwrap_or(0).into());
            probation.acknowledge(replica, heard.acknowledged.into());
        }
        while probation.review(&self.configuration) {}
        for (replica, _) in probation.trusted() {
            state.voters[replica as usize - 1].heard[campaign].as_mut().unwrap().barrier = None;
        }
    }

    /// Erases what can no longer matter, so that states which differ only in that are visited once.
    fn normalise(&self, state: &mut State) {
        let lives_matter = !self.has(Safeguard::OneVoteATerm) || !self.has(Safeguard::VoteNamesLife);
        for campaign in 0..state.campaigns.len() {
            let Campaign { won, committed, .. } = state.campaigns[campaign];
            if !won && !lives_matter && state.runner(campaign).is_none() {
                state.campaigns[campaign].log = Log::default();
            }
            let barriers = state.voters.iter().filter_map(|voter| voter.heard[campaign]?.barrier);
            let lowest_needed = barriers.fold(committed + 1, u8::min);
            for voter in &mut state.voters {
                let Some(heard) = voter.heard[campaign].as_mut() else { continue };
                if heard.acknowledged < lowest_needed {
                    heard.acknowledged = 0;
                    if voter.log_trust == LogTrust::Sure || !heard.from_this_life {
                        voter.heard[campaign] = None;
                    }
                }
            }
        }
        for voter in &mut state.voters {
            if !lives_matter {
                voter.vote = voter.vote.and(Some(0));
                voter.ran = std::array::from_fn(|campaign| voter.runs == Some(campaign as u8));
            }
        }
        state.voters.sort();
    }

    fn restart(&self, state: &mut State, place: usize, disk: Disk) {
        state.restarts += 1;
        state.step_down(place);
        let voter = &mut state.voters[place];
        voter.heard.iter_mut().flatten().for_each(|heard| heard.from_this_life = false);
        voter.log_trust = LogTrust::Unsure;
        if let Disk::Stale(len) = disk {
            voter.log = voter.log.prefix(len);
            (voter.term, voter.vote) = (voter.log.last_term().max(1), None);
        }
    }
}

impl Model for Forgetting {
    type State = State;
    type Action = Step;

    /// The leader of term 1 has committed one entry, which only a bare majority has.
    fn init_states(&self) -> Vec<State> {
        let follower = Voter {
            runs: None,
            ran: Default::default(),
            term: 1,
            vote: None,
            log: Log::default(),
            log_trust: LogTrust::Sure,

            counted: Default::default(),
            heard: Default::default(),
        };
        let voters = vec![follower; self.bounds.voters.into()];
        let first = Campaign { term: 1, won: true, ..Campaign::default() };
        let mut state = State { voters, campaigns: vec![first], restarts: 0 };
        state.voters[0].runs = Some(0);
        self.propose(&mut state, 0);
        for place in 1..=state.voters.len() / 2 {
            self.append(&mut state, place, 0, 1);
            self.on_response(&mut state, place, 0, 1);
        }
        self.normalise(&mut state);
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let Bounds { elections, restarts, .. } = self.bounds;
        let campaigns = || state.campaigns.iter().enumerate();
        // Only a new leader, or a commit by an old one, can break a property.
        let newest = state.leaders().map(|leader| leader.term).max();
        let is_threat = |it: &Campaign| !it.won || Some(it.term) < newest;
        let has_threat = campaigns().any(|(campaign, it)| is_threat(it) && state.runner(campaign).is_some());
        if !has_threat && state.campaigns.len() > elections.into() {
            return;
        }
        steps.extend(campaigns().filter(|(_, it)| it.won).map(|(campaign, _)| Step::Propose { campaign }));
        for (voter, it) in state.voters.iter().enumerate() {
            if voter > 0 && state.voters[voter - 1] == *it {
                continue;
            }
            if state.campaigns.len() <= elections.into()
                && (it.log_trust == LogTrust::Sure || self.unsure_campaign())
            {
                steps.extend((it.term + 1..=elections + 1).map(|term| Step::Stand { voter, term }));
            }
            for (campaign, &Campaign { term, log, won, .. }) in campaigns() {
                if !won {
                    steps.push(Step::Vote { voter, campaign });
                } else if term >= it.term && it.runs != Some(campaign as u8) {
                    let is_led = state.runner(campaign).is_some();
                    // A lost answer helps an adversary only if it would have told of a new life.
                    let may_lose = !is_led || it.heard[campaign].is_some_and(|heard| !heard.from_this_life);
                    for answered in [is_led.then_some(true), may_lose.then_some(false)].into_iter().flatten()
                    {
                        steps.extend((0..=log.len()).map(|len| Step::Append {
                            voter,
                            campaign,
                            len,
                            answered,
                        }));
                    }
                }
            }
            if state.restarts < restarts {
                let disks = (0..=it.log.len()).map(Disk::Stale).chain([Disk::Own]);
                steps.extend(disks.map(|disk| Step::Restart { voter, disk }));
            }
        }
        if self.bounds.coarse {
            steps.retain(|&step| match step {
                Step::Append { campaign, len, answered, .. } => {
                    answered && len == state.campaigns[campaign].log.len()
                }
                Step::Restart { disk, .. } => disk == Disk::Stale(0),
                _ => true,
            });
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Stand { voter, term } => self.stand(&mut state, voter, term),
            Step::Vote { voter, campaign } => self.vote(&mut state, voter, campaign)?,
            Step::Propose { campaign } => self.propose(&mut state, campaign)?,
            Step::Append { voter, campaign, len, answered } => {
                self.append(&mut state, voter, campaign, len);
                if answered {
                    self.on_response(&mut state, voter, campaign, len);
                }
            }
            Step::Restart { voter, disk } => self.restart(&mut state, voter, disk),
        }
        self.normalise(&mut state);
        (state != *before).then_some(state)
    }

    /// Terms that nobody will use only repeat the runs in which they are closed up.
    fn within_boundary(&self, state: &State) -> bool {
        let terms = || state.campaigns.iter().map(|campaign| campaign.term);
        let unused = (1..terms().max().unwrap_or(0)).filter(|&term| terms().all(|used| used != term));
        unused.count() + state.campaigns.len() <= usize::from(self.bounds.elections) + 1
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_LEADER, |_, state: &State| {
                state.leaders().all(|one| state.leaders().filter(|other| other.term == one.term).count() == 1)
            }),
            Property::always(COMPLETE, |_, state: &State| {
                state.leaders().all(|earlier| {
                    let mut later = state.leaders().filter(|later| later.term > earlier.term);
                    later.all(|later| later.log.starts_with(earlier.log.prefix(earlier.committed)))
                })
            }),
            // A model in which nothing can happen would be safe too.
            Property::sometimes(
                "a leader is elected after the last restart",
                |model: &Self, state: &State| {
                    state.restarts == model.bounds.restarts && state.leaders().any(|leader| leader.term > 1)
                },
            ),
        ]
    }
}
