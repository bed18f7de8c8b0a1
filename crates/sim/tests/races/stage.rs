//! A formed, training swarm that a test mistreats by hand.

use std::ops::Deref;
use std::time::Duration;

use hivemesh_client::{Answer, Client};
use hivemesh_ids::{PartId, Version};
use hivemesh_links::{Host, Nat};
use hivemesh_sim::{Outcome, Swarm, small_text};
use hivemesh_weather::{
    Condition, Director, DiskLeft, Ending, Order, Overrides, Plan, Role, Scenario, Start,
};
use hivemesh_witness::Fault;
use hivemesh_world::Disk;

pub const PART: PartId = PartId(0);
pub const ROW: [f32; 8] = [0.5; 8];

const SCENARIO: &str = r#"
name = "race"
train_s = 3600
swarm = { nodes = 12, train_share = 0.17 }
model = { width = 8, layers = 1, heads = 1, head_width = 8, context = 8, grid = [2, 3], expert_width = 8, expert_hidden = 8 }
links = { rtt_ms = [100, 1000], jitter_ms = 10, loss = 0.005 }
traffic.probes = { clients = 2, calls_per_s = 2, backward_share = 0.5, resend_share = 0.3 }
"#;

pub struct Stage(Swarm);

impl Deref for Stage {
    type Target = Swarm;

    fn deref(&self) -> &Swarm {
        &self.0
    }
}

/// Plays `story` on a swarm that has trained and saved for a while. Afterwards every promise must have held.
pub fn race(story: impl AsyncFn(&Stage)) -> Outcome {
    race_with(Overrides::default(), story)
}

/// With a machine to spare for [`Stage::join`].
pub fn race_with_a_newcomer(story: impl AsyncFn(&Stage)) -> Outcome {
    race_with(
        Overrides { sets: vec!["traffic.join_probe_every_s=1800".into()], ..Overrides::default() },
        story,
    )
}

fn race_with(overrides: Overrides, story: impl AsyncFn(&Stage)) -> Outcome {
    let scenario = Scenario::parse(SCENARIO, &overrides).unwrap();
    let outcome = hivemesh_testbed::run(1, async |bed| {
        let plan = Plan::new(&scenario);
        let stage = Stage(Swarm::new(&bed, &plan, small_text().train));
        stage.form(&mut Director::new(&plan)).await.unwrap();
        stage.begin();
        stage.recovers().await;
        story(&stage).await;
        Outcome::of(&stage)
    });
    assert!(outcome.passed(), "{outcome}");
    outcome
}

impl Stage {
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

    pub fn nodes(&self) -> Vec<Host> {
        self.plan().members.iter().filter(|member| member.is_node()).map(|member| member.host).collect()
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
        hosts.iter().for_each(|&host| self.obey(Order::Stop(host, Ending::Kill, disk)));
    }

    pub fn restart(&self, hosts: &[Host]) {
        for &host in hosts {
            let mut others = self.nodes();
            others.retain(|&other| other != host && self.machine(other).access().nat == Nat::Open);
            others.sort_by_key(|&other| self.node(other).is_none());
            let invited_by =
                others.iter().take(4).map(|&other| (other, self.machine(other).address())).collect();
            let condition = Condition::healthy(self.plan().member(host).access);
            self.obey(Order::Start(host, Start { life: 1, condition, invited_by }));
        }
    }

    /// Starts a newcomer with one address. The witness times its calls to every expert.
    pub fn join(&self, bootstrap: Host) {
        let probe = self.plan().members.iter().find(|member| member.role == Role::JoinProbe).unwrap();
        let invited_by = vec![(bootstrap, self.machine(bootstrap).address())];
        let start = Start { life: 0, condition: Condition::healthy(probe.access), invited_by };
        self.obey(Order::Start(probe.host, start));
    }

    /// As if someone had deleted them, and left the councils' logs alone.
    pub async fn lose_checkpoints(&self, host: Host) {
        self.log().fault(self.id(host), Fault::DiskLost);
        let disk = self.machine(host).disk();
        for name in disk.list("copies").await.unwrap() {
            disk.remove(&name).await.unwrap();
        }
    }

    /// `count` of the candidates, without whom every part still has a holder.
    pub fn dispensable(&self, candidates: &[Host], count: usize) -> Vec<Host> {
        let parts = (0..self.witness().setup().spec.parts()).map(PartId);
        let keepers: Vec<_> = parts.map(|part| self.keepers(part)).collect();
        let mut chosen = Vec::new();
        for &candidate in candidates {
            chosen.push(candidate);
            if keepers.iter().any(|keepers| keepers.iter().all(|keeper| chosen.contains(keeper))) {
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
