//! One run from start to verdict: the swarm forms, faults are injected and healed, and the history is checked.

use std::cell::Cell;
use std::fmt;
use std::time::Duration;

use futures::future::{OptionFuture, join, try_join};
use hivemesh_corpus::{Text, Token};
use hivemesh_history::{Gathered, Report, RunRecord, Scorer, View};
use hivemesh_scenario::file::FaultKind;
use hivemesh_scenario::{Action, Nemesis, Overrides, Plan, Role, Scenario};
use hivemesh_world::Attack;

use crate::draw::{Draw, Extras, draw};
use crate::export::SCORES_DIFFER;
use crate::fault_budget::FaultBudget;
use crate::history::events;
use crate::known_issues::{self, FALSE_WEIGHTS, PATIENT_OWNER, SLOW_OWNER, TWO_TRAINERS};
use crate::limits::{HEALING_MAX, POLL_EVERY};
use crate::lone_liar::LoneLiar;
use crate::rollback::RollbackDrill;
use crate::{CouncilGrowth, Sequel, Swarm, downloads, logging};

/// The meters are sampled, and the model is scored, as often as in the lab.
pub(crate) const SAMPLE_EVERY: Duration = Duration::from_secs(5);
const SCORE_EVERY: Duration = Duration::from_secs(20);

/// A model is wrecked if it scores this much worse than guessing does, which is 8, and than its initial weights did.
/// The margin is a guess, for a young model in which some parts have gone back and others haven't.
const WRECKED_BY_BITS: f64 = 0.25;

pub struct Simulation {
    pub scenario: Scenario,
    pub text: Text,
    /// A drawn scenario is kept within the design's bound, and ends healed, so it must then make progress.
    pub drawn: Option<Extras>,
}

pub struct Outcome {
    pub report: Report,
    /// What went wrong, other than a broken promise.
    pub failures: Vec<String>,
    /// What a run that passed was let off with: the organiser's help, or a known issue.
    pub allowances: Vec<String>,
    /// How many of the broken promises a known issue accounts for.
    known_violations: u64,
    pub record: RunRecord,
    /// Each machine's id, by its number in the log.
    pub hosts: Vec<String>,
}

impl Simulation {
    pub fn drawn(seed: u64) -> Self {
        let Draw { scenario, extras } = draw(seed);
        let scenario =
            Scenario::parse(&scenario, &Overrides::default()).expect("every drawn scenario is valid");
        Self { scenario, text: crate::small_text(), drawn: Some(extras) }
    }

    pub fn run(&self) -> Outcome {
        self.run_with(None)
    }

    /// `patience` is for the swarm to form: see [`Swarm::form_or_go_on`].
    pub(crate) fn run_with(&self, patience: Option<Duration>) -> Outcome {
        hivemesh_testbed::run(self.scenario.seed, async |bed| {
            let _logging = logging::start(&bed);
            let plan = Plan::new(&self.scenario);
            let swarm = Swarm::new(&bed, &plan, self.text.train.clone());
            let mut allowances = Vec::new();
            let mut nemesis = Nemesis::new(&plan);
            let was_unopposed = Cell::new(false);
            let watch = async {
                LoneLiar::until_unopposed(&swarm, SAMPLE_EVERY).await;
                was_unopposed.set(true);
                std::future::pending().await
            };
            let result = tokio::select! {
                biased;
                result = self.play(&swarm, patience, &mut nemesis, &was_unopposed, &mut allowances) => result,
                never = watch => never,
                never = swarm.keep_noting_voters() => never,
            };
            swarm.count_stopped_councils().await;
            let mut outcome = Outcome::of(&swarm);
            outcome.allowances.splice(..0, allowances);
            outcome.failures.extend(result.err());
            if [Attack::PatientWreck, Attack::Frame, Attack::LastStep]
                .into_iter()
                .any(|it| self.has_drawn(it))
            {
                outcome.allow_false_weights();
            }
            outcome
        })
    }

    fn has_drawn(&self, wanted: Attack) -> bool {
        self.drawn_at(wanted).is_some()
    }

    fn drawn_at(&self, wanted: Attack) -> Option<Duration> {
        let is_it = |kind: &FaultKind| matches!(*kind, FaultKind::Hostile { attack } if attack == wanted);
        let fault = self.scenario.faults.iter().find(|fault| self.drawn.is_some() && is_it(&fault.kind))?;
        Some(Duration::from_secs_f64(fault.at_s.0[0]))
    }

    async fn play(
        &self,
        swarm: &Swarm,
        patience: Option<Duration>,
        nemesis: &mut Nemesis,
        was_unopposed: &Cell<bool>,
        allowances: &mut Vec<String>,
    ) -> Result<(), String> {
        let Extras { idle, rollback, downloads, routine, sequel } = self.drawn.clone().unwrap_or_default();
        let preparing = OptionFuture::from(sequel.as_ref().map(|sequel| sequel.prepare(swarm)));
        let (formed, _) = join(swarm.form_or_go_on(patience, nemesis, allowances), preparing).await;
        swarm.begin();
        formed?;
        let scorer = Scorer::new(&swarm.record().setup().spec, &Token::of_bytes(&self.text.held_out), 1);
        let (bed, zero, length) = (swarm.bed(), swarm.bed().now(), self.scenario.length());
        let (mut budget, mut view) = (FaultBudget::default(), View::new(swarm.record().setup()));
        let _downloading = downloads.then(|| downloads::start(swarm));
        let drill = rollback.map(RollbackDrill::new);
        let drilling = drill.as_ref().and_then(|drill| drill.start(swarm));
        let (mut elapsed, mut growth) = (Duration::ZERO, CouncilGrowth::default());
        let (mut lone_liar, mut wrecked_at) = (LoneLiar::default(), None);
        let faults = async {
            while elapsed <= length {
                while let Some(due) = nemesis.next_due().filter(|&due| due < elapsed) {
                    bed.sleep_until(zero + due).await;
                    let mut actions = nemesis.actions(due, swarm);
                    actions.retain(|action| !(idle.contains(&due) && starts_a_join_probe(swarm, action)));
                    let limited = (actions.into_iter()).filter_map(|action| {
                        if self.drawn.is_some() { budget.limit(swarm, action) } else { Some(action) }
                    });
                    for action in limited {
                        drill.iter().for_each(|drill| drill.observe(&action));
                        swarm.apply(action);
                    }
                }
                bed.sleep_until(zero + elapsed).await;
                budget.review(swarm);
                growth.review(swarm);
                swarm.set_working(!idle.contains(&elapsed));
                tracing::trace!("\n{}", swarm.describe());
                let every = |period: Duration| {
                    let is_due =
                        elapsed.as_secs().is_multiple_of(period.as_secs()) && !idle.contains(&elapsed);
                    is_due || elapsed + POLL_EVERY > length
                };
                if every(SAMPLE_EVERY) {
                    swarm.lives().for_each(|life| life.sample());
                    lone_liar.review(swarm);
                }
                if every(SCORE_EVERY) {
                    let bits = score(swarm, &scorer, &mut view, elapsed + POLL_EVERY > length).await?;
                    let wrecked_at = *wrecked_at.get_or_insert(bits.clamp(8.0, 9.0) + WRECKED_BY_BITS);
                    let is_patient = self.drawn_at(Attack::PatientWreck).is_some_and(|at| at <= elapsed);
                    if !(..wrecked_at).contains(&lone_liar.discount(bits)) && !is_patient {
                        return Err(format!(
                            "the saved model was wrecked at {elapsed:?}: {bits} bits per byte"
                        ));
                    }
                    if bits >= wrecked_at && allowances.is_empty() {
                        allowances.push(known_issues::met(if is_patient {
                            PATIENT_OWNER
                        } else {
                            TWO_TRAINERS
                        }));
                    }
                }
                elapsed += POLL_EVERY;
            }
            Ok(())
        };
        let routine =
            async { OptionFuture::from(routine.as_ref().map(|it| it.play(swarm))).await.transpose() };
        try_join(faults, routine).await?;
        swarm.log().callable(swarm.reachability_sweep().await);
        drop(drilling);
        if self.drawn.is_some() {
            demand_progress(swarm, &growth, self.has_drawn(Attack::PatientWreck), allowances).await?;
        }
        if let Some(drill) = drill {
            drill.judge(swarm).await?;
        }
        if let Some(sequel) = sequel {
            play_sequel(swarm, &sequel).await.map_err(|why| format!("after {sequel:?}: {why}"))?;
        }
        if self.drawn.is_none() {
            return Ok(());
        }
        self.judge_last_model(swarm, wrecked_at.unwrap_or(f64::INFINITY), was_unopposed.get(), allowances)
            .await
    }

    /// The swarm has trained on since the last score, while it healed.
    pub async fn judge_last_model(
        &self,
        swarm: &Swarm,
        wrecked_at: f64,
        liar_was_unopposed: bool,
        allowances: &mut Vec<String>,
    ) -> Result<(), String> {
        // Trainers don't see the true model while an owner lies about it.
        let lies = [Attack::Garbage, Attack::Wreck, Attack::PatientWreck, Attack::Frame]
            .map(|it| self.has_drawn(it));
        let trainers = swarm.plan().members.iter().filter(|member| member.trains() && !lies.contains(&true));
        let (text, trainers) = (&self.text.held_out, Vec::from_iter(trainers.map(|member| member.host)));
        // Hosts refuse a named liar's gradients, and a liar's own counts prove nothing.
        if !self.scenario.faults.iter().any(|fault| matches!(fault.kind, FaultKind::Hostile { .. })) {
            swarm.judge_steps().await?;
        }
        let mut exported = swarm.judge_export(text, &trainers).await;
        // A part that has lost its saves may not fit the rest at first, but training must mend that.
        if let Some(bits) = exported.as_ref().ok().filter(|&&bits| bits >= wrecked_at && swarm.losses() > 0) {
            allowances.push(format!("its export scored {bits:.1} bits after a loss, so it trained on"));
            swarm.set_working(true);
            swarm.bed().sleep(HEALING_MAX).await;
            exported = swarm.judge_export(text, &trainers).await;
        }
        let harm = match exported {
            Ok(bits) if bits < wrecked_at => return Ok(()),
            Ok(bits) => format!("the export is wrecked: {bits} bits per byte"),
            // Trainers leave out the experts that such a liar has blown up, but the export must still be had.
            Err(why) if liar_was_unopposed && why.starts_with(SCORES_DIFFER) => {
                swarm.judge_export(text, &[]).await.map(|_| why)?
            }
            Err(why) => return Err(why),
        };
        let is_patient = self.has_drawn(Attack::PatientWreck);
        let issue = known_issues::met(if is_patient { PATIENT_OWNER } else { TWO_TRAINERS });
        if !(is_patient || liar_was_unopposed) {
            return Err(harm);
        }
        allowances.extend((!allowances.contains(&issue)).then_some(issue));
        Ok(())
    }
}

fn starts_a_join_probe(swarm: &Swarm, action: &Action) -> bool {
    matches!(action, Action::Start(host, _) if swarm.plan().member(*host).role == Role::JoinProbe)
}

async fn score(swarm: &Swarm, scorer: &Scorer, view: &mut View, last: bool) -> Result<f64, String> {
    let read = |holder, part, version| swarm.read(holder, part, version);
    let gathered =
        Gathered::from_holders(swarm.record(), view, read).await.map_err(|error| error.to_string())?;
    let model = scorer.assemble(gathered.checkpoints);
    let bits_per_byte = scorer.bits_per_byte(&model);
    if gathered.is_whole || last {
        swarm.log().score(gathered.t, bits_per_byte);
    }
    if last {
        swarm.log().experts_reset(scorer.experts_reset_bits_per_byte(&model));
    }
    Ok(bits_per_byte)
}

/// Nobody has gone for good in a sequel, so the organiser isn't needed.
async fn play_sequel(swarm: &Swarm, sequel: &Sequel) -> Result<(), String> {
    let (losses, saved) = (events(swarm.record(), "lost"), swarm.saved_versions());
    sequel.play(swarm).await?;
    let before = swarm.saved_versions();
    let result = swarm.wait_until_clear(HEALING_MAX, async || swarm.stalled(&before).await).await;
    result.map_err(|why| format!("no progress: {why}\n{}", swarm.describe()))?;
    match swarm.losses_since(&losses, &saved) {
        0 => swarm.broken_descent(&saved).map_or(Ok(()), Err),
        lost => Err(format!("{lost} saves were lost")),
    }
}

async fn demand_progress(
    swarm: &Swarm,
    growth: &CouncilGrowth,
    has_patient_liar: bool,
    allowances: &mut Vec<String>,
) -> Result<(), String> {
    let before = swarm.saved_versions();
    let stalled = async || swarm.stalled(&before).await;
    let mut result = swarm.wait_until_clear(HEALING_MAX, stalled).await;
    if result.is_err()
        && let orders @ [_, ..] = &swarm.restart_hopeless_councils(growth).await[..]
    {
        allowances.extend(orders.iter().map(|order| format!("it needed {order}")));
        result = swarm.wait_until_clear(HEALING_MAX, stalled).await;
    }
    if result.is_err() && swarm.give_up_waiting_parts().await {
        allowances.push("it needed `order give-up`, since all of a part's holders had gone for good".into());
        result = swarm.wait_until_clear(HEALING_MAX, stalled).await;
    }
    if result.is_err() && has_patient_liar && swarm.is_only_spoilt(&before).await {
        let issue = known_issues::met(PATIENT_OWNER);
        allowances.extend((!allowances.contains(&issue)).then_some(issue));
        return Ok(());
    }
    result.map_err(|why| format!("no progress after healing: {why}\n{}", swarm.describe()))
}

impl Outcome {
    /// Ends the run and judges it.
    pub fn of(swarm: &Swarm) -> Self {
        swarm.end();
        let report = Report::of(swarm.record()).expect("the simulator's own record can be read");
        let exits = report.figures.iter().flat_map(|figures| &figures.unplanned_exit_reasons);
        let suspects = report.figures.iter().flat_map(|figures| &figures.suspects);
        let framed = suspects.filter(|one| {
            one.named_s.is_some_and(|named_s| one.hostile_s.is_none_or(|hostile_s| named_s < hostile_s))
        });
        let stall = report.figures.iter().filter_map(|figures| figures.stalls.first());
        let failures = exits
            .map(|why| format!("unplanned exit of {why}"))
            .chain(framed.map(ToString::to_string))
            .chain(stall.map(ToString::to_string))
            .collect();
        let standstill = report.figures.iter().filter_map(|figures| figures.standstill());
        let known_violations = report.verdict.late_joins_to_slowed_owners;
        let slow_owner = (known_violations > 0).then(|| known_issues::met(SLOW_OWNER));
        let allowances =
            standstill.map(|counts| format!("it ended with {counts}")).chain(slow_owner).collect();
        let hosts = swarm.plan().members.iter().map(|member| swarm.id(member.host).to_string()).collect();
        Self { report, failures, allowances, known_violations, hosts, record: swarm.record().clone() }
    }

    /// Sets aside the versions that a lying owner has itself forked.
    fn allow_false_weights(&mut self) {
        self.known_violations += self.report.verdict.forks_by_liars;
        if self.report.verdict.forks_by_liars > 0 {
            self.allowances.push(known_issues::met(FALSE_WEIGHTS));
        }
    }

    pub fn passed(&self) -> bool {
        self.failures.is_empty() && self.report.verdict.promises.violations() == self.known_violations
    }

    /// A hash of everything that was recorded. Equal digests mean that two runs did exactly the same.
    pub fn digest(&self) -> String {
        let mut hasher = blake3::Hasher::new();
        for (name, bytes) in self.record.files() {
            hasher.update(name.as_bytes()).update(&bytes);
        }
        hasher.finalize().to_hex()[..16].into()
    }
}

/// What went wrong, a line for each; nothing if the run passed.
impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, tally) in self.report.verdict.promises.each() {
            if let Some(first) = tally.examples.first() {
                writeln!(
                    f,
                    "  `{name}` broken {} times, first at {:.3} s: {}",
                    tally.violations, first.t, first.what
                )?;
            }
        }
        self.failures.iter().try_for_each(|failure| writeln!(f, "  {failure}"))
    }
}
