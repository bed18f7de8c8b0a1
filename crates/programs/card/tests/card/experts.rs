//! A hosted expert on a card that works, and on the faulty ones of `faults.rs`. The experts' process starts last, so
//! signals go to it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use hivemesh_card::{Card, CardConfig, CardStatus, Experts, Failure};
use hivemesh_ids::PartId;
use hivemesh_model::device::{Accelerator, Lease};
use hivemesh_model::offload::{ExpertCalls, ExpertJob, offering};
use hivemesh_model::{Bits, ModelSpec, Pass, StepTiming, TrainablePart};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::faults::{HONEST, MISCALCULATE, Node, has_disagreed, in_use, turncoat};

/// Counts the jobs whose results are the card's.
#[derive(Debug)]
struct Counted(Card, AtomicUsize);

impl Accelerator for Counted {
    fn offer(&self, pass: Pass, _: &ModelSpec, _: usize) -> (Pass, Option<Arc<dyn Lease>>) {
        (pass, None)
    }

    fn run(&self, job: ExpertJob) -> Option<Vec<Vec<f32>>> {
        self.0.run(job).inspect(|_| _ = self.1.fetch_add(1, Ordering::Relaxed))
    }
}

struct Host {
    node: Node,
    counted: Arc<Counted>,
    spec: Arc<ModelSpec>,
    checkpoint: Vec<u8>,
    rng: ChaCha8Rng,
}

fn distance(found: &[f32], expected: &[f32]) -> f32 {
    found.iter().zip(expected).map(|(found, expected)| (found - expected).powi(2)).sum::<f32>().sqrt()
}

impl Host {
    fn new(script: &str) -> Self {
        let node = Node::new(script, |config| config.job_wait_max = Duration::from_secs(2));
        let (counted, spec) = (Counted(node.card.clone(), 0.into()).into(), Arc::new(ModelSpec::tiny()));
        let checkpoint = TrainablePart::initial(&spec, PartId(0)).checkpoint();
        Self { node, counted, spec, checkpoint, rng: ChaCha8Rng::seed_from_u64(0) }
    }

    fn on_card(script: &str) -> Self {
        let mut host = Self::new(script);
        host.come_to_use_the_card();
        host
    }

    fn come_to_use_the_card(&mut self) {
        self.node.train_until(in_use);
        self.learn_until(|_, on_card| on_card == 3);
    }

    /// A call each way and an optimizer step, which must all give what they do without a card. Returns how many of the
    /// three jobs that it is offered the card did.
    fn learn(&mut self) -> usize {
        let len = 5 * self.spec.expert_width;
        let [x, dy] = [(); 2].map(|()| Vec::from_iter((0..len).map(|_| self.rng.random_range(-1.0..1.0))));
        let restore = || TrainablePart::restore(&self.spec, PartId(0), &self.checkpoint).unwrap();
        let timing =
            StepTiming { elapsed: Duration::from_secs(5), planned: None, rate_scale: 1.0, staleness: 0.0 };
        let [(found, stepped), (expected, usual)] = [Some(self.counted.clone()), None].map(|card| {
            let mut expert = restore();
            let experts =
                &[ExpertCalls { part: PartId(0), expert: &expert, inputs: vec![(Bits::Eight, x.clone())] }];
            let job = ExpertJob::Forward { spec: &self.spec, experts };
            let y = card.as_ref().and_then(|card| card.run(job)).unwrap_or_else(|| job.as_usual()).concat();
            let rows = [y, expert.backward(&x, &dy)];
            offering(card.map(|card| card as _), || expert.step(timing));
            (rows, expert)
        });
        for (found, expected) in found.iter().zip(&expected) {
            assert!(
                distance(found, expected) <= 0.01 * distance(&vec![0.0; len], expected),
                "a wrong answer"
            );
        }
        let [off, moved] = [&stepped, &restore()].map(|other| distance(&other.weights(), &usual.weights()));
        assert!(off <= 0.2 * moved, "a step of {moved} is off by {off}");
        self.checkpoint = stepped.checkpoint();
        self.counted.1.swap(0, Ordering::Relaxed)
    }

    fn learn_until(&mut self, is_reached: impl Fn(&CardStatus, usize) -> bool) {
        let began = Instant::now();
        while !(is_reached)(&self.node.card.status(), self.learn()) {
            assert!(began.elapsed() < Duration::from_secs(200), "it is still {:?}", self.node.card.status());
            std::thread::sleep(Duration::from_millis(20));
        }
    }
}

#[test]
fn experts_wait_for_the_trunks_check_and_then_follow_their_changing_weights() {
    let mut host = Host::new(HONEST);
    assert_eq!([(); 3].map(|()| host.learn()), [0; 3]);
    host.come_to_use_the_card();
    let before = host.checkpoint.clone();
    (0..5).for_each(|_| host.learn_until(|_, on_card| on_card == 3));
    let [before, after] = [&before, &host.checkpoint]
        .map(|bytes| TrainablePart::restore(&host.spec, PartId(0), bytes).unwrap());
    assert_ne!(before.fingerprint(), after.fingerprint());
}

#[test]
fn asking_whether_it_takes_calls_starts_no_process_for_the_experts() {
    let node = Node::new(HONEST, |_| ());
    node.train_until(in_use);
    assert!(!node.card.takes_rows(64));
    std::thread::sleep(Duration::from_secs(1));
    // The signal goes to the process that started last, and steps notice only the trunk's.
    node.signal("KILL");
    node.train_until(|status| *status == CardStatus::Failed(Failure::Crashed));
}

#[test]
fn a_crash_costs_an_expert_nothing_and_the_card_comes_back() {
    let mut host = Host::on_card(HONEST);
    host.node.signal("KILL");
    assert_eq!(host.learn(), 0);
    host.learn_until(|status, _| *status == CardStatus::Failed(Failure::Crashed));
    host.come_to_use_the_card();
}

#[test]
fn an_expert_answers_long_before_a_hung_driver_is_given_up() {
    let mut host = Host::on_card(HONEST);
    host.node.signal("STOP");
    // If each of these jobs waited for the card, they would take longer than its timeout.
    assert_eq!([(); 20].map(|()| host.learn()), [0; 20]);
    assert!(in_use(&host.node.card.status()));
    host.learn_until(|status, _| *status == CardStatus::Failed(Failure::Hung));
    host.node.wait_for_the_process_to_end();
}

#[test]
fn experts_stand_aside_for_a_game_and_then_leave_the_card() {
    let mut host = Host::on_card(HONEST);
    let began = Instant::now();
    host.node.card.set_paused(true);
    assert!(host.learn() == 0 && !host.node.card.has_worked_since(began));
    host.node.card.set_paused(false);
    assert!(host.learn() > 0 && host.node.card.has_worked_since(began));
    host.node.card.allow(None);
    host.node.wait_for_the_process_to_end();
    assert_eq!(host.learn(), 0);
}

#[test]
fn a_card_that_miscalculates_only_for_experts_is_never_relied_on() {
    let mut host = Host::new(&format!("if [ -e pid ]; then $DRIVER | {MISCALCULATE}; else {HONEST}; fi"));
    host.node.train_until(in_use);
    host.learn_until(|status, on_card| {
        assert_eq!(on_card, 0);
        has_disagreed(status)
    });
}

#[test]
fn an_expert_answers_rightly_on_a_card_that_begins_to_miscalculate_between_checks() {
    let mut host = Host::on_card(&turncoat());
    host.node.signal("KILL");
    host.node.wait_for_the_process_to_end();
    host.learn_until(|status, _| has_disagreed(status));
}

/// No driver answers in the microseconds that the processor needs for this.
#[test]
fn jobs_at_which_the_card_is_slower_stay_on_the_processor() {
    for (ignores_speed, expected) in [(false, 0), (true, 9)] {
        let config = CardConfig {
            ignores_speed,
            job_wait_max: Duration::from_secs(30),
            ..CardConfig::new(crate::driver)
        };
        let (experts, job) =
            (Experts::open(config).unwrap(), ExpertJob::NewtonSchulz { matrix: &[0.5; 4], columns: 2 });
        job.as_usual();
        assert_eq!((0..10).filter_map(|_| experts.run(job)).count(), expected);
    }
}

#[test]
fn a_groups_calls_of_any_sizes_take_one_round_trip_and_give_the_processors_outputs() {
    let mut config = CardConfig { ignores_speed: true, ..CardConfig::new(crate::driver) };
    [config.timeout, config.job_wait_max] = [Duration::from_secs(300); 2];
    let (card, mut rng) = (Experts::open(config).unwrap(), ChaCha8Rng::seed_from_u64(0));
    let spec = &Arc::new(ModelSpec { expert_width: 192, expert_hidden: 320, ..ModelSpec::tiny() });
    let mut noise = |rows: usize| Vec::from_iter((0..rows * 192).map(|_| rng.random_range(-1.0..1.0)));
    // An expert's output is zero until it has stepped.
    let group = [0, 1, 2].map(|part| {
        let mut expert = TrainablePart::initial(spec, PartId(part));
        expert.backward(&noise(64), &noise(64));
        expert.step(StepTiming {
            elapsed: Duration::from_secs(5),
            planned: None,
            rate_scale: 1.0,
            staleness: 0.0,
        });
        expert
    });
    let experts = &[(2, &[1, 19][..]), (0, &[8]), (1, &[9, 3])].map(|(part, calls)| ExpertCalls {
        part: PartId(part),
        expert: &group[part as usize],
        inputs: calls.iter().map(|&rows| (Bits::Three, noise(rows))).collect(),
    });
    let job = ExpertJob::Forward { spec, experts };
    assert!(!card.takes_rows(40) && card.run(job).is_none(), "the first job is checked");
    assert!(card.takes_rows(40) && !card.takes_rows(8));
    card.take_traffic();
    let (found, expected) = (card.run(job).unwrap(), job.at_full_precision());
    assert_eq!((card.take_traffic().round_trips, found.len()), (1, 5));
    for (found, expected) in found.iter().zip(&expected) {
        assert_eq!(found.len(), expected.len());
        assert!(distance(found, expected) < 1e-5 * distance(&vec![0.0; found.len()], expected));
    }
}

/// The iterations enlarge the rounding errors of a matrix of low rank, as an expert's gradient often is.
#[test]
fn a_full_size_gradient_of_low_rank_does_not_look_like_a_fault() {
    let mut config = CardConfig::new(crate::driver);
    [config.timeout, config.job_wait_max] = [Duration::from_secs(300); 2];
    let (experts, spec) = (Experts::open(config).unwrap(), ModelSpec::loom());
    let (columns, mut rng) = (spec.expert_width, ChaCha8Rng::seed_from_u64(0));
    let mut matrix = vec![0.0; spec.expert_hidden * columns];
    for size in [1.0, 0.03, 0.003] {
        let [left, right] = [spec.expert_hidden, columns]
            .map(|len| Vec::from_iter((0..len).map(|_| rng.random_range(-1.7..1.7) / (len as f32).sqrt())));
        (0..)
            .zip(&mut matrix)
            .for_each(|(at, value)| *value += size * left[at / columns] * right[at % columns]);
    }
    let (_, error) = experts.measure(ExpertJob::NewtonSchulz { matrix: &matrix, columns }).unwrap();
    assert!(error < hivemesh_card::ERROR_MAX / 3.0, "{error}");
}
