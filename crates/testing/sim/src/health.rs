//! Looking at a swarm from outside: who plays which role, and whether all is well.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use hivemesh_client::Client;
use hivemesh_custody::{PartHost, ReplicaStatus, read_checkpoint};
use hivemesh_history::contract::COPIES_MIN;
use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_links::{Host, Nat};
use hivemesh_node::NodeStatus;
use hivemesh_scenario::{Action, Nemesis, Role, Roles, probe};

use crate::Swarm;
use crate::limits::POLL_EVERY;

/// A swarm of a dozen forms in about half a minute, and one of a thousand in a few.
const FORMING_MAX: Duration = Duration::from_secs(300);
/// After these, which are about 75, a stand-in's nodes come K times as far apart, since its founder has a K-th of a link to
/// let them in with. The first come together, or the founder would start alone and keep most parts.
const FIRST_LAUNCHES: Duration = Duration::from_millis(2500);

impl Swarm {
    pub fn councils(&self) -> u16 {
        let default = || hivemesh_run::default_councils(self.record().setup().spec.parts());
        self.plan().scenario.swarm.councils.unwrap_or_else(default)
    }

    pub fn council_of(&self, part: PartId) -> u16 {
        hivemesh_run::divide(&self.record().setup().spec, self.councils()).of(part)
    }

    /// Starts whatever is there before time 0, and waits until every part runs and every caller knows where.
    pub async fn form(&self, nemesis: &mut Nemesis) -> Result<(), String> {
        self.form_within(FORMING_MAX, nemesis).await.map_err(|why| format!("the swarm never formed: {why}"))
    }

    /// With a `patience`, a swarm that has not formed that long after its last launch is started anyway, as in the lab.
    /// Among thousands, some part is nearly always on the move.
    pub(crate) async fn form_or_go_on(
        &self,
        patience: Option<Duration>,
        nemesis: &mut Nemesis,
        allowances: &mut Vec<String>,
    ) -> Result<(), String> {
        let Some(patience) = patience else { return self.form(nemesis).await };
        let unformed = self.form_within(patience, nemesis).await.err();
        allowances.extend(unformed.map(|why| format!("it was still forming at time 0: {why}")));
        Ok(())
    }

    async fn form_within(&self, limit: Duration, nemesis: &mut Nemesis) -> Result<(), String> {
        let launched = self.bed().now();
        for (after, host, start) in nemesis.launch() {
            let slowed = after.saturating_sub(FIRST_LAUNCHES) * (hivemesh_ids::stand_in::scale() - 1);
            self.bed().sleep_until(launched + after + slowed).await;
            self.apply(Action::Start(host, start));
        }
        let unformed = async || {
            let experts = self.record().setup().spec.experts() as usize;
            let mut callers = self.lives().filter(|life| life.member.role != Role::Node { trains: false });
            let lost = callers
                .find(|life| life.client().is_none_or(|client| client.available_experts().len() < experts));
            self.unsettled().or(lost.map(|life| format!("{:?} doesn't know every expert", life.member.host)))
        };
        self.wait_until_clear(limit, unformed).await
    }

    /// Waits until `trouble` finds nothing, or gives the last that it found.
    pub async fn wait_until_clear(
        &self,
        limit: Duration,
        trouble: impl AsyncFn() -> Option<String>,
    ) -> Result<(), String> {
        let deadline = self.bed().now() + limit;
        while let Some(why) = trouble().await {
            if self.bed().now() >= deadline {
                return Err(why);
            }
            self.bed().sleep(POLL_EVERY).await;
        }
        Ok(())
    }

    /// Why the councils are not yet at rest, by their leaders' own account.
    pub fn unsettled(&self) -> Option<String> {
        let mut volunteers = self.lives().filter(|life| life.member.is_node());
        if let Some(life) = volunteers.find(|life| life.mailbox.node.get().is_none()) {
            return Some(format!("{:?} has not joined", life.member.host));
        }
        let leaders = self.leaders();
        (0..self.councils()).find_map(|council| match leaders.get(&council) {
            None => Some(format!("council {council} has no leader")),
            Some((leader, replica)) => {
                (!replica.settled).then(|| format!("council {council} isn't settled, says {leader:?}"))
            }
        })
    }

    /// Tells the record of each change to a council's voters and witnesses. It never returns.
    pub async fn keep_noting_voters(&self) -> ! {
        loop {
            for (council, (_, leader)) in self.leaders() {
                self.log().changing_voters(council, &leader.voters, &self.note_change(council, &leader));
                self.log().witnesses(council, &leader.witness_lists);
            }
            self.note_lack_of_relays();
            self.bed().sleep(POLL_EVERY).await;
        }
    }

    /// Once no open member runs, one behind a symmetric NAT has no route to any other.
    fn note_lack_of_relays(&self) {
        let running =
            self.plan().members.iter().filter(|member| member.is_node() && self.machine(member.host).is_up());
        let behind =
            |nat| running.clone().filter(move |member| self.machine(member.host).access().nat == nat);
        if behind(Nat::Open).next().is_none() {
            for member in behind(Nat::Symmetric) {
                self.log().fault_for(self.id(member.host), "no_route", POLL_EVERY.as_secs_f64());
            }
        }
    }

    pub fn replica(&self, host: Host, council: u16) -> Option<ReplicaStatus> {
        self.node(host)?.custody().status().replicas.into_iter().find(|replica| replica.council == council)
    }

    pub fn leader(&self, council: u16) -> Option<(Host, ReplicaStatus)> {
        self.leaders().remove(&council)
    }

    /// For each council that has one, the leader of the newest generation that is awake.
    pub fn leaders(&self) -> BTreeMap<u16, (Host, ReplicaStatus)> {
        let hosts = self.plan().members.iter().map(|member| member.host);
        let mut leading = Vec::new();
        for host in hosts.filter(|&host| !self.machine(host).is_paused()) {
            let replicas = self.node(host).into_iter().flat_map(|node| node.custody().status().replicas);
            leading.extend(replicas.filter(|replica| replica.leads).map(|replica| (host, replica)));
        }
        leading.sort_by_key(|(_, replica)| replica.generation);
        leading.into_iter().map(|(host, replica)| (replica.council, (host, replica))).collect()
    }

    /// What keeps the swarm from being whole and at work: every part must have saved a later version than
    /// it had in `since`, three running nodes must really have those bytes, and every expert must answer.
    /// Only if every trainer has gone for good may a shard stay at the version that it had, or at its initial weights.
    pub async fn stalled(&self, since: &[Option<Version>]) -> Option<String> {
        if let Some(why) = self.not_saving(since).await {
            return Some(why);
        }
        let callable = self.reachability_sweep().await;
        self.unsettled()
            .or((callable < 1.0).then(|| format!("only {:.0}% of the experts answer", callable * 100.0)))
    }

    /// Whether there soon comes a time at which nothing is stalled, but for experts whose outputs are too large to use.
    pub async fn is_only_spoilt(&self, since: &[Option<Version>]) -> bool {
        let Some(client) = self.outsider() else { return false };
        let other_trouble = async || {
            let answers = probe::sweep(&client).await;
            match answers.contains(&Some(probe::Reply::Spoilt)) && !answers.contains(&None) {
                true => self.not_saving(since).await.or(self.unsettled()),
                false => Some("an expert is silent, or none is spoilt".into()),
            }
        };
        self.wait_until_clear(crate::limits::HEALING_MAX, other_trouble).await.is_ok()
    }

    async fn not_saving(&self, since: &[Option<Version>]) -> Option<String> {
        let spec = &self.record().setup().spec;
        let has_trainer =
            self.plan().members.iter().any(|member| member.trains() && self.machine(member.host).is_up());
        for (part, before) in (0..).map(PartId).zip(since) {
            let (name, save) = (spec.part_name(part), self.view().saved(part).cloned());
            let may_rest = !spec.is_expert(part) && !has_trainer;
            let served = || self.node(self.owner(part)?)?.host().version(part);
            if may_rest && save.is_none() && served().is_some_and(|version| version.step == 0) {
                continue;
            }
            let has_moved_on = |version| version > *before || (may_rest && version == *before);
            let Some(save) = save.filter(|save| has_moved_on(Some(save.version))) else {
                return Some(format!("{name} has saved nothing since {before:?}"));
            };
            let mut copies = 0;
            for &holder in &save.holders {
                copies += usize::from(self.read(holder, part, save.version).await.is_some());
            }
            if copies < COPIES_MIN {
                return Some(format!("{name} has {copies} good copies of {}", save.version));
            }
        }
        None
    }

    /// A line for each running node, to begin a diagnosis with.
    pub fn describe(&self) -> String {
        let describe = |host: Host| {
            let NodeStatus { peers, reachability, custody, .. } = self.node(host)?.status();
            let replica = |replica: &ReplicaStatus| {
                let voters: Vec<_> = replica.voters.iter().map(|&voter| self.host(voter).0).collect();
                let standing =
                    [(replica.leads, "leads"), (replica.votes, "votes with"), (true, "is catching up with")];
                format!(
                    ", {} {voters:?}",
                    standing.iter().find(|(holds, _)| *holds).map_or("", |(_, verb)| verb)
                )
            };
            let (replicas, parts): (String, _) =
                (custody.replicas.iter().map(replica).collect(), custody.owned.len());
            let outages = String::from_iter(custody.outages.iter().map(|outage| format!("; {outage}")));
            Some(format!(
                "    machine {}: {reachability:?}, {peers} peers, {parts} parts{replicas}{outages}",
                host.0
            ))
        };
        self.plan().members.iter().filter_map(|member| describe(member.host)).collect::<Vec<_>>().join("\n")
    }

    pub fn saved_versions(&self) -> Vec<Option<Version>> {
        let (view, parts) = (self.view(), self.record().setup().spec.parts());
        (0..parts).map(|part| view.saved(PartId(part)).map(|save| save.version)).collect()
    }

    /// The share of the experts that answer a client from outside.
    pub async fn reachability_sweep(&self) -> f64 {
        match self.outsider() {
            Some(client) => probe::reachability_sweep(&client).await,
            None => 0.0,
        }
    }

    /// Tells the record how many councils confirm nothing when a probe asks them.
    pub async fn count_stopped_councils(&self) -> Option<()> {
        let probes = self.lives().filter(|life| matches!(life.member.role, Role::Probe | Role::Sweeper));
        let (host, guest) =
            probes.filter_map(|life| Some((life.member.host, self.guest(life.member.host)?))).last()?;
        let stopped = self.machine(host).run(guest.archive.stopped_councils(probe::COUNCILS_AWAITED)).await?;
        self.log().councils_stopped(stopped.len());
        Some(())
    }

    /// The client of the sweeper, or else of any other probe. No fault ever strikes it.
    pub fn outsider(&self) -> Option<Client> {
        let probes = self.lives().filter(|life| matches!(life.member.role, Role::Probe | Role::Sweeper));
        probes.filter_map(|life| life.client().cloned()).last()
    }

    /// A checkpoint from a running node's disk, verified.
    pub async fn read(&self, holder: PeerId, part: PartId, version: Version) -> Option<Bytes> {
        let machine = Some(self.machine(self.host(holder))).filter(|machine| machine.is_up())?;
        Some(read_checkpoint(machine.disk(), part, version).await?.bytes)
    }

    pub fn owner(&self, part: PartId) -> Option<Host> {
        self.view().owner(part).map(|owner| self.host(owner))
    }

    /// The part's owner, and then the other holders of its newest save.
    pub fn holders_of(&self, part: PartId) -> Vec<Host> {
        let (owner, holders) = (self.owner(part), self.view().saved(part).map(|save| save.holders.clone()));
        let holders = holders.into_iter().flatten().map(|holder| self.host(holder));
        owner.into_iter().chain(holders.filter(|&holder| Some(holder) != owner)).collect()
    }

    pub fn busiest_expert(&self) -> PartId {
        self.view().busiest_experts()[0]
    }
}

impl Roles for Swarm {
    fn busiest_hosts(&self) -> Vec<Host> {
        self.view().busiest_hosts().into_iter().map(|id| self.host(id)).collect()
    }

    fn busiest_experts(&self) -> Vec<(PartId, Host)> {
        let experts = self.view().busiest_experts();
        experts.into_iter().filter_map(|part| Some((part, self.owner(part)?))).collect()
    }

    fn holders(&self) -> Vec<Host> {
        self.holders_of(self.busiest_expert())
    }

    /// The leader first, since its death is the harder case.
    fn voters(&self) -> Vec<Host> {
        let council = self.council_of(self.busiest_expert());
        let leader = self.leader(council);
        let any_replica = || self.plan().members.iter().find_map(|member| self.replica(member.host, council));
        let replica = leader.as_ref().map(|(_, replica)| replica.clone()).or_else(any_replica);
        let mut voters: Vec<_> =
            replica.into_iter().flat_map(|replica| replica.voters).map(|id| self.host(id)).collect();
        voters.sort_by_key(|voter| leader.as_ref().is_none_or(|(leader, _)| leader != voter));
        voters
    }
}
