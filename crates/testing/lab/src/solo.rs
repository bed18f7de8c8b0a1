//! The control: the scenario's model, trained synchronously on one core for the scenario's time.

use std::path::Path;
use std::sync::mpsc;
use std::thread;

use hivemesh_corpus::Batches;
use hivemesh_dataset::Tokenized;
use hivemesh_history::RunRecord;
use hivemesh_model::files::PartVersions;
use hivemesh_model::solo::Solo;
use hivemesh_model::{Batch, Model};
use hivemesh_scenario::Scenario;

use crate::clock::LabClock;
use crate::conductor::scorer;
use crate::ending::EndedRun;
use crate::error::LabError;
use crate::folder::RunFolder;
use crate::limits::SCORES_WAITING_MAX;
use crate::progress::ProgressDisplay;

pub const STEP_TOKENS: usize = 4096;

/// Tokens that go through the model together, which bounds its memory.
const PASS_TOKENS: usize = 2048;

pub fn train(
    scenario: &Scenario,
    text: &Tokenized,
    out: &Path,
    step_tokens: usize,
) -> Result<EndedRun, LabError> {
    let (folder, _lock) = RunFolder::claim(out)?;
    folder.write("scenario.toml".as_ref(), scenario.to_toml().as_bytes())?;
    let mut setup = scenario.setup(1);
    setup.name += " (solo)";
    setup.write(out)?;
    let spec = &setup.spec;
    let (mut solo, scorer, progress) =
        (Solo::new(spec), scorer(spec, &text.held_out), ProgressDisplay::new(scenario));
    let clock = LabClock::showing(0.0);
    let record = RunRecord::on_disk(out, &setup, clock.for_record());
    record.begin(0.0);
    let log = record.log(0)?;

    // The model is scored on another thread, as a swarm's is, so that scoring takes no time from training.
    let (samples, to_score) = mpsc::sync_channel::<(f64, Model)>(SCORES_WAITING_MAX);
    let score = |(t, model): &(f64, Model)| {
        let bits_per_byte = scorer.bits_per_byte(model);
        log.score(*t, bits_per_byte);
        progress.say(*t, &format!("{bits_per_byte:.3} bits per byte"));
    };
    let last = thread::scope(|scope| {
        let scoring = scope.spawn(|| to_score.into_iter().inspect(score).last());
        let rng = &mut scenario.rng("solo", 0);
        let (mut stepped, mut sample_s) = (clock.now(), 0.0);
        while sample_s <= scenario.train_s {
            let mut tokens = 0;
            while tokens < step_tokens.max(1) {
                let sequences = (step_tokens - tokens).clamp(1, PASS_TOKENS).div_ceil(spec.context);
                let drawn =
                    text.train.draw(rng, sequences, spec.context + 1).expect("the text was long enough");
                let nats = solo.learn(Batch::new(drawn, spec.context));
                tokens += sequences * spec.context;
                progress.set(
                    clock.now_s(),
                    format!("training at {:.2} bits a token", nats / std::f32::consts::LN_2),
                );
            }
            // The weights have not changed since the last step, so they are right for every sample that is overdue.
            while sample_s <= clock.now_s().min(scenario.train_s) {
                let _scorer_is_alive = samples.send((sample_s, solo.model()));
                let is_last = sample_s == scenario.train_s;
                sample_s = if is_last {
                    f64::INFINITY
                } else {
                    (sample_s + scenario.record.score_every_s).min(scenario.train_s)
                };
            }
            let elapsed = clock.now() - stepped;
            stepped += elapsed;
            solo.step(elapsed, Some(scenario.length()));
            log.solo_tokens(tokens as u64);
        }
        drop(samples);
        scoring.join().expect("scoring panicked")
    });
    log.end();
    if let Some((_, model)) = &last {
        log.experts_reset(scorer.experts_reset_bits_per_byte(model));
    }
    let model = last.map(|(_, model)| (model, PartVersions::new()));
    Ok(EndedRun { folder, _lock, keep_disks: false, was_interrupted: false, model })
}
