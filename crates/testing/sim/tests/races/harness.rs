//! A formed, training swarm that a test mistreats by hand.

use std::cell::Cell;
use std::net::SocketAddr;
use std::ops::Deref;
use std::time::Duration;

use hivemesh_client::{Answer, Client};
use hivemesh_history::FaultEvent;
use hivemesh_ids::{PartId, Version};
use hivemesh_links::{Host, Nat};
use hivemesh_scenario::{
    Action, Condition, DiskLeft, Ending, Nemesis, Overrides, Plan, Role, Roles, Scenario, Start,
};
use hivemesh_sim::{Outcome, Swarm, events, small_text};
use hivemesh_testbed::Machine;
use hivemesh_world::Disk;
use serde_json::Value;

pub const PART: PartId = PartId(0);
pub const ROW: [f32; 8] = [0.5; 8];

/// A council with nobody to spare.
pub const NINE_NODES: &str = "swarm.nodes=9";

const SCENARIO: &str = r#"
name = "race"
train_s = 3600
swarm = { nodes = 12, train_share = 0.17 }
model = { width = 8, layers = 1, heads = 1, head_width = 8, context = 8, grid = [2, 3], expert_width = 8, expert_hidden = 8 }
links = { rtt_ms = [100, 1000], jitter_ms = 10, loss = 0.005 }
traffic.probes = { clients = 2, calls_per_s = 2, backward_share = 0.5, resend_share = 0.3 }
traffic.join_probe_every_s = 1000
"#;

pub struct Harness {
    swarm: Swarm,
    newcomers: Cell<usize>,
}

impl Deref for Harness {
    type Target = Swarm;

    fn deref(&self) -> &Swarm {
        &self.swarm
    }
}

/// Plays `story` on a swarm that has trained and saved for a while. Afterwards every promise must have held.
pub fn race(story: impl AsyncFn(&Harness)) -> Outcome {
    race_in(&[], story)
}

/// The usual swarm, but for some keys.
pub fn scenario(sets: &[&str]) -> Scenario {
    let has_seed = sets.iter().any(|set| set.starts_with("seed="));
    let sets = sets.iter().map(|&set| set.into()).collect();
    // A story forces its case, so it should hold on other links and with other luck too.
    let seed = std::env::var("HIVEMESH_STORY_SEED").map_or(1, |seed| seed.parse().unwrap());
    Scenario::parse(SCENARIO, &Overrides { sets, seed: (!has_seed).then_some(seed), ..Overrides::default() })
        .unwrap()
}

/// As [`race`], in a [`scenario`] with these keys. Its faults aren't played, but a crowd gives [`Harness::spares`].
pub fn race_in(sets: &[&str], story: impl AsyncFn(&Harness)) -> Outcome {
    let outcome = play(sets, story);
    assert!(outcome.passed(), "{outcome}");
    outcome
}

/// The same, for a story in which a promise is expected to break.
pub fn play(sets: &[&str], story: impl AsyncFn(&Harness)) -> Outcome {
    let scenario = scenario(sets);
    hivemesh_testbed::run(scenario.seed, async |bed| {
        let _logging = hivemesh_sim::start_logging(&bed);
        let plan = Plan::new(&scenario);
        let harness = Harness { swarm: Swarm::new(&bed, &plan, small_text().train), newcomers: Cell::new(0) };
        harness.form(&mut Nemesis::new(&plan)).await.unwrap();
        harness.begin();
        harness.recovers().await;
        story(&harness).await;
        Outcome::of(&harness)
    })
}

impl Harness {
    pub async fn wait(&self, seconds: u64) {
        self.bed().sleep(Duration::from_secs(seconds)).await;
    }

    /// Looks often, so that the next fault lands within moments of `what`.
    pub async fn until(&self, what: &str, limit_s: u64, happened: impl Fn() -> bool) {
        let deadline = self.bed().now() + Duration::from_secs(limit_s);
        while !happened() {
            assert!(self.bed().now() < deadline, "not within {limit_s} s: {what}");
            self.bed().sleep(Duration::from_millis(20)).await;
        }
    }

    /// Every part saves something new, on three good disks, and every expert answers.
    pub async fn recovers(&self) {
        let before = self.saved_versions();
        self.wait_until_clear(Duration::from_secs(180), async || self.stalled(&before).await).await.unwrap();
    }

    pub fn saved(&self) -> Version {
        self.view().saved(PART).unwrap().version
    }

    pub async fn next_save(&self) -> Version {
        let before = self.saved();
        self.until("a save", 90, || self.saved() > before).await;
        self.saved()
    }

    pub fn events(&self, kind: &str) -> Vec<Value> {
        events(self.record(), kind)
    }

    pub fn nodes(&self) -> Vec<Host> {
        let nodes = self.plan().members.iter().filter(|member| member.is_node());
        nodes.filter(|member| member.brought_by.is_none()).map(|member| member.host).collect()
    }

    /// Nodes that are not started until a story does so.
    pub fn spares(&self) -> Vec<Host> {
        self.plan()
            .members
            .iter()
            .filter(|member| member.brought_by.is_some())
            .map(|member| member.host)
            .collect()
    }

    /// A running node that a stranger can reach.
    pub fn bystander(&self, not: &[Host]) -> Host {
        let is_open =
            |&host: &Host| self.node(host).is_some() && self.machine(host).access().nat == Nat::Open;
        self.nodes().into_iter().filter(is_open).find(|host| !not.contains(host)).unwrap()
    }

    pub fn machines(&self, hosts: &[Host]) -> Vec<&Machine> {
        hosts.iter().map(|&host| self.machine(host)).collect()
    }

    pub fn experts(&self) -> Vec<PartId> {
        (0..self.record().setup().spec.experts()).map(PartId).collect()
    }

    pub fn parts_on(&self, host: Host) -> Vec<PartId> {
        self.node(host).unwrap().custody().status().owned
    }

    pub fn serves(&self, host: Host, part: PartId) -> bool {
        self.node(host).unwrap().host().status().parts.iter().any(|held| held.part == part && held.serving)
    }

    pub async fn stays_leaderless(&self, seconds: u64) {
        self.until("the leader steps down", 10, || self.leader(0).is_none()).await;
        for _ in 0..seconds {
            self.wait(1).await;
            assert!(self.leader(0).is_none());
        }
    }

    pub fn client(&self) -> Client {
        self.outsider().unwrap()
    }

    pub async fn answer(&self) -> Answer {
        for _ in 0..60 {
            match self.client().forward(PART, &ROW).await {
                Ok(answer) => return answer,
                Err(_) => self.wait(1).await,
            }
        }
        panic!("the part doesn't answer");
    }

    pub fn kill(&self, hosts: &[Host], disk: DiskLeft) {
        hosts.iter().for_each(|&host| self.apply(Action::Stop(host, Ending::Kill, disk)));
    }

    /// Kills voters, the leader first, until no majority is left.
    pub fn kill_a_majority(&self, spared: &[Host]) -> Vec<Host> {
        let mut voters = self.voters();
        let minority = (voters.len() - 1) / 2;
        voters.retain(|&voter| self.machine(voter).is_up());
        let too_many = voters.len() - minority;
        voters.retain(|voter| !spared.contains(voter));
        self.kill(&voters[..too_many], DiskLeft::Own);
        voters[..too_many].to_vec()
    }

    pub fn blackout(&self) {
        let running =
            self.nodes().into_iter().chain(self.spares()).filter(|&host| self.machine(host).is_up());
        running.for_each(|host| self.apply(Action::Stop(host, Ending::PowerLoss, DiskLeft::Own)));
    }

    pub fn start(&self, host: Host, invited_by: Vec<(Host, SocketAddr)>) {
        let condition = Condition::healthy(self.plan().member(host).access);
        self.apply(Action::Start(host, Start { life: 1, condition, invited_by }));
    }

    pub fn restart(&self, hosts: &[Host]) {
        for &host in hosts {
            let mut others = self.nodes();
            others.retain(|&other| other != host && self.machine(other).access().nat == Nat::Open);
            others.sort_by_key(|&other| self.node(other).is_none());
            self.start(
                host,
                others.iter().take(4).map(|&other| (other, self.machine(other).address())).collect(),
            );
        }
    }

    /// The machine that the next [`Harness::join`] will use.
    pub fn next_newcomer(&self) -> Host {
        let mut probes = self.plan().members.iter().filter(|member| member.role == Role::JoinProbe);
        probes.nth(self.newcomers.get()).unwrap().host
    }

    /// Starts a newcomer with one address. The history records its calls to every expert.
    pub fn join(&self, bootstrap: Host) {
        let (host, invited_by) = (self.next_newcomer(), vec![(bootstrap, self.machine(bootstrap).address())]);
        self.newcomers.update(|count| count + 1);
        let condition = Condition::healthy(self.plan().member(host).access);
        self.apply(Action::Start(host, Start { life: 0, condition, invited_by }));
    }

    /// The experts that answer within the promised 10 s, while the story does `meanwhile`.
    pub async fn parts_that_a_newcomer_reaches(
        &self,
        bootstrap: Host,
        meanwhile: impl Future,
    ) -> Vec<PartId> {
        let newcomer = self.id(self.next_newcomer()).to_string();
        self.join(bootstrap);
        futures::future::join(self.wait(11), meanwhile).await;
        let mut joins = self.events("join");
        joins.retain(|line| line["node"] == newcomer.as_str() && line["outcome"] == "ok");
        let spec = &self.record().setup().spec;
        joins.iter().map(|line| spec.parse_part(line["part"].as_str().unwrap()).unwrap()).collect()
    }

    pub async fn a_newcomer_reaches(&self, parts: &[PartId], bootstrap: Host) {
        let reached = self.parts_that_a_newcomer_reaches(bootstrap, async {}).await;
        assert!(
            !parts.is_empty() && parts.iter().all(|part| reached.contains(part)),
            "{reached:?} of {parts:?}"
        );
    }

    /// As if someone had deleted them, and left the councils' logs alone.
    pub async fn lose_checkpoints(&self, host: Host) {
        self.log().fault(self.id(host), FaultEvent::DiskLost);
        let disk = self.machine(host).disk();
        for name in disk.list("copies").await.unwrap() {
            disk.remove(&name).await.unwrap();
        }
    }

    /// `count` of the candidates, without whom every part still has a holder.
    pub fn dispensable(&self, candidates: &[Host], count: usize) -> Vec<Host> {
        let parts = (0..self.record().setup().spec.parts()).map(PartId);
        let holders: Vec<_> = parts.map(|part| self.holders_of(part)).collect();
        let mut chosen = Vec::new();
        for &candidate in candidates {
            chosen.push(candidate);
            if holders.iter().any(|holders| holders.iter().all(|holder| chosen.contains(holder))) {
                chosen.pop();
            }
        }
        chosen[..count].to_vec()
    }

    /// Cuts `hosts` off from everyone else, probes included.
    pub fn cut_off(&self, hosts: &[Host]) {
        let everyone = self.plan().members.iter().map(|member| self.machine(member.host));
        let (inside, outside): (Vec<_>, Vec<_>) =
            everyone.partition(|machine| hosts.contains(&machine.host()));
        self.bed().partition(&inside, &outside);
    }
}
