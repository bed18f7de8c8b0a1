//! A toy swarm that shows the rates of a full-size one (`docs/internals/stand-in.md`).

use std::time::Duration;

use hivemesh_corpus::Batches;
use hivemesh_ids::stand_in::scale;
use hivemesh_model::{Costs, stand_in};
use hivemesh_scenario::{Nemesis, Plan, PlannedMember, Scenario};
use hivemesh_world::Rng;
use rand::Rng as _;

use crate::simulation::SAMPLE_EVERY;
use crate::{Outcome, Swarm, logging};

/// Most swarms have formed by then, and no leader has yet believed complaints of a flooded owner.
const FORMING_USUAL_MAX: Duration = Duration::from_secs(100);
/// A step of `loom` takes 15 to 30 s.
const STEPS_END_WITHIN: Duration = Duration::from_secs(45);

pub struct StandIn {
    toy: Scenario,
    scale: u32,
    costs: Costs,
}

impl StandIn {
    /// The scenario must have `model.ballast`, and `costs` be those of its model.
    pub fn new(scenario: &Scenario, costs: &Costs) -> Result<Self, String> {
        let (toy, scale) = scenario.stand_in()?.zip(scenario.ballast()).ok_or("give model.ballast")?;
        let model = scenario.model_spec();
        if !costs.are_of(&model) {
            return Err("the measurements are of another model than the scenario's; leave out --bench".into());
        }
        if scenario.swarm.card_speed.is_some() && costs.card_speedup.is_none() {
            return Err("swarm.card_speed needs --bench, from a machine whose graphics card was timed".into());
        }
        Ok(Self { toy, scale, costs: Costs { model, ..costs.clone() } })
    }

    pub fn run(&self) -> Outcome {
        self.run_with(None)
    }

    /// Each host's rows, sent and learned from, and all that gates chose. They are counted once the steps that were under
    /// way at the scenario's end have finished, since those have sent rows that they have yet to teach.
    pub fn rows_at_rest(&self) -> (Vec<(u64, u64)>, u64) {
        let simulate = async |bed| {
            let swarm = Swarm::new(&bed, &Plan::new(&self.toy), Default::default());
            train(&swarm, None, &mut Vec::new()).await.expect("the swarm forms");
            swarm.set_working(false);
            bed.sleep(STEPS_END_WITHIN).await;
            let rows = swarm.rows_sent_and_learned();
            let chosen = rows.keys().filter_map(|&host| swarm.node(host));
            let chosen = chosen.flat_map(|node| node.client().visits_by_part()).sum();
            (rows.into_values().collect(), chosen)
        };
        let run = || hivemesh_testbed::run(self.toy.seed, simulate);
        stand_in::with_costs(&self.toy.model_spec(), &self.costs, self.scale, run)
    }

    /// `patience` is for the swarm to form: see [`Swarm::form_or_go_on`].
    pub(crate) fn run_with(&self, patience: Option<Duration>) -> Outcome {
        let simulate = async |bed| {
            let (_logging, plan) = (logging::start(&bed), Plan::new(&self.toy));
            let swarm = Swarm::new(&bed, &plan, Default::default());
            let mut allowances = Vec::new();
            let formed = tokio::select! {
                biased;
                formed = play(&swarm, patience, &mut allowances) => formed,
                never = swarm.keep_noting_voters() => never,
            };
            let mut outcome = Outcome::of(&swarm);
            outcome.failures.extend(formed.err());
            outcome.allowances.extend(allowances);
            outcome
        };
        let run = || hivemesh_testbed::run(self.toy.seed, simulate);
        stand_in::with_costs(&self.toy.model_spec(), &self.costs, self.scale, run)
    }
}

/// Upkeep weighs K times too much on a stand-in's links, and its burst as the swarm forms can keep a slow downlink flooded
/// for good. So a swarm that is slow to form gets its full-size links until it has (journal/the-stand-in.md).
async fn with_links_lent<T>(swarm: &Swarm, forming: impl Future<Output = T>) -> T {
    let speed_up = |factor: f64| {
        for PlannedMember { host, access, .. } in &swarm.plan().members {
            swarm.machine(*host).set_mbps(access.up_mbps * factor, access.down_mbps * factor);
        }
    };
    let lend_links = async {
        swarm.bed().sleep(FORMING_USUAL_MAX).await;
        speed_up(scale().into());
        std::future::pending().await
    };
    let formed = tokio::select! {
        biased;
        formed = forming => formed,
        never = lend_links => never,
    };
    speed_up(1.0);
    formed
}

/// Nothing is scored, since a toy's loss says nothing of the model's.
async fn play(swarm: &Swarm, patience: Option<Duration>, allowances: &mut Vec<String>) -> Result<(), String> {
    train(swarm, patience, allowances).await?;
    swarm.log().callable(swarm.reachability_sweep().await);
    Ok(())
}

async fn train(
    swarm: &Swarm,
    patience: Option<Duration>,
    allowances: &mut Vec<String>,
) -> Result<(), String> {
    let (bed, mut nemesis) = (swarm.bed(), Nemesis::new(swarm.plan()));
    let formed = with_links_lent(swarm, swarm.form_or_go_on(patience, &mut nemesis, allowances)).await;
    swarm.begin();
    formed?;
    let (zero, length) = (bed.now(), swarm.plan().scenario.length());
    for sample in 0..=length.div_duration_f64(SAMPLE_EVERY).ceil() as u32 {
        let elapsed: Duration = length.min(SAMPLE_EVERY * sample);
        while let Some(due) = nemesis.next_due().filter(|&due| due < elapsed) {
            bed.sleep_until(zero + due).await;
            nemesis.actions(due, swarm).into_iter().for_each(|action| swarm.apply(action));
        }
        bed.sleep_until(zero + elapsed).await;
        swarm.lives().for_each(|life| life.sample());
    }
    Ok(())
}

/// Text for a stand-in. With bytes for tokens, most of the embedding would get no gradient, and send no deltas.
pub(crate) struct MadeUpWords {
    pub vocab: usize,
}

impl Batches for MadeUpWords {
    /// Words follow Zipf's law, and half of them follow from the word before, so that there is something to learn.
    fn draw(&self, rng: &mut Rng, sequences: usize, length: usize) -> Option<Vec<u32>> {
        const GOLDEN_RATIO: f64 = 1.618_033_988_749_895;
        let mut word = 0;
        let next = |_| {
            let quantile =
                if rng.random() { rng.random() } else { (f64::from(word + 1) * GOLDEN_RATIO).fract() };
            word = (self.vocab as f64).powf(quantile) as u32 - 1;
            word
        };
        Some((0..sequences * length).map(next).collect())
    }
}
