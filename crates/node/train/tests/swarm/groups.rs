//! Visits to several experts of a group, which one host answers with sums.

use std::sync::Arc;

use hivemesh_client::{Answer, CallError, InputGradient, Ticket};
use hivemesh_custody::PartHost;
use hivemesh_ids::{Fingerprint, PartId, Version};
use hivemesh_model::device::{Accelerator, Lease};
use hivemesh_model::offload::ExpertJob;
use hivemesh_model::{
    Batch, Bits, Gathering, Groups, Mix, ModelSpec, Pass, Quantized, Routes, Served, StepTiming,
    TrainablePart, Trunk, Visit,
};
use hivemesh_protocol::STALENESS_MAX;
use hivemesh_protocol::calls::{
    Forward, ForwardOutput, ForwardReply, HostNotice, OutputBody, Refusal, Skipped, Succeeded, WereTaken,
};
use hivemesh_testbed::{Links, Testbed};
use hivemesh_trust::FoundingKey;
use parking_lot::Mutex;

use crate::harness::*;

fn grouped_spec() -> ModelSpec {
    let sizes = ModelSpec { width: 32, expert_width: 32, context: 16, ..ModelSpec::tiny_nemotron_h() };
    ModelSpec { grid: vec![2, 2, 8], layers: 2, rounds: 2, top_k: 6, ..sizes }
        .with_groups(Some(Groups { size: 4, per_token: 2 }))
}

/// Each of two hosts has every other group, but the first group's last expert is the second host's. The third member calls.
async fn swarm(bed: &Testbed) -> Swarm {
    bed.set_links(Links::steady(200.0));
    let swarm = Swarm::without_owners(bed, grouped_spec(), 3).await;
    for part in 0..grouped_spec().parts() {
        let host = if part == 3 { 1 } else { part as usize / 4 % 2 };
        swarm.members[host].own(PartId(part), epoch(1, 0), None).await;
    }
    bed.sleep(seconds(20)).await;
    swarm.members[2].client.watch_all();
    bed.sleep(seconds(15)).await;
    swarm
}

/// Its first row goes to the `lowest` and the next, and its second to that next and the one after.
fn visit(lowest: u32) -> Visit<Quantized> {
    let mix = Mix::new([[(0, 0.6), (1, 0.8)], [(1, 0.5), (2, 0.5)]].into_iter().map(<[_; 2]>::into_iter));
    Visit { part: PartId(lowest), mix, rows: rows(2) }.quantize(32, Bits::Full)
}

async fn call(caller: &Member, visit: Visit<Quantized>) -> Result<Answer<Quantized>, CallError> {
    caller.run(async { caller.client.visit(vec![visit]).all().await }).await.remove(0)
}

fn distance(left: &[f32], right: &[f32]) -> f32 {
    let squares: f32 = left.iter().zip(right).map(|(left, right)| (left - right).powi(2)).sum();
    (squares / right.iter().map(|value| value * value).sum::<f32>().max(f32::MIN_POSITIVE)).sqrt()
}

#[test]
fn sums_give_the_loss_and_the_gradients_that_each_expert_alone_would() {
    hivemesh_testbed::run(1, |bed| async move {
        let (swarm, spec) = (swarm(&bed).await, Arc::new(grouped_spec()));
        let (caller, client) = (&swarm.members[2], swarm.members[2].client.with_bits(Bits::Full));
        let (trunk, routes, hosts) = (Trunk::initial(&spec), Routes::full(&spec), client.host_numbers());
        let begin = || {
            let batch = Batch::new((0..4 * 17).map(|index| index * 31 % 256).collect(), 16);
            Pass::begin(&trunk, batch).without_penalty()
        };
        let (mut remote, mut local, mut rounds) = (begin(), begin(), Vec::new());
        let mut experts =
            Vec::from_iter((0..spec.experts()).map(|part| TrainablePart::initial(&spec, PartId(part))));
        for round in 0..spec.rounds {
            let gathering = Gathering { host_of: &|part| hosts[part.0 as usize] };
            let visits = remote.dispatch_visits(&routes, gathering).into_iter();
            let visits = Vec::from_iter(visits.map(|visit| visit.quantize(32, Bits::Full)));
            let sent: usize = visits.iter().map(|visit| visit.rows.rows(32)).sum();
            assert!(
                if round == 0 { sent > 2 * 64 } else { sent == 2 * 64 },
                "only a split group costs more rows"
            );
            let answers = caller.run(async { client.visit(visits).all().await }).await;
            let answers = Vec::from_iter(answers.into_iter().map(Result::unwrap));
            remote
                .combine(answers.iter().map(|it| client.output_rows(&it.output, &it.ticket).ok()).collect());
            let alone = local.dispatch(&routes);
            local.combine(
                alone.iter().map(|it| Some(experts[it.part.0 as usize].forward(&it.rows))).collect(),
            );
            rounds.push((answers, alone));
        }
        assert!((remote.loss() - local.loss()).abs() < 1e-4);

        for (answers, alone) in rounds.iter().rev() {
            let gradients = answers.iter().zip(remote.output_gradients());
            let gradients =
                gradients.map(|(it, dy)| client.gradient(&it.ticket, &dy.unwrap()).unwrap()).collect();
            let acks = caller.run(async { client.backward_quantized(gradients).all().await }).await;
            let (mut dots, mut dx) = (Vec::new(), Vec::new());
            for (ack, Answer { ticket, .. }) in acks.into_iter().map(Result::unwrap).zip(answers) {
                dx.push(client.input_gradient_rows(&ack.input_gradient, ticket).ok());
                dots.push(match ack.input_gradient {
                    InputGradient::Mixed(_, dots) => dots.values(ticket.expert_rows(32)),
                    _ => None,
                });
            }
            remote.set_dots(dots);
            remote.backward(dx);
            let gradients = alone.iter().zip(local.output_gradients());
            local.backward(
                gradients
                    .map(|(it, dy)| Some(experts[it.part.0 as usize].backward(&it.rows, &dy?)))
                    .collect(),
            );
        }
        for ((part, remote), (_, local)) in remote.take_gradients().zip(local.take_gradients()) {
            assert!(distance(&remote, &local) < 0.02, "{part:?}: {}", distance(&remote, &local));
        }

        bed.sleep(seconds(30)).await;
        let calls = rounds.iter().flat_map(|(answers, _)| answers).flat_map(|it| it.ticket.calls(32));
        assert!(calls.into_iter().all(|(id, _)| swarm.times_applied(id) == 1));
    });
}

#[test]
fn a_ticket_is_spent_once_on_all_of_its_experts_that_still_learn_or_on_none() {
    hivemesh_testbed::run(2, |bed| async move {
        let swarm = swarm(&bed).await;
        let (host, caller, gradient) = (&swarm.members[0], &swarm.members[2], rows(2));
        let mut tickets = Vec::new();
        for lowest in [0, 0, 0, 8, 8] {
            tickets.push(call(caller, visit(lowest)).await.unwrap().ticket);
        }
        let send = async |ticket, gradient| caller.run(caller.client.backward(ticket, gradient)).await.err();
        assert_eq!(send(&tickets[0], &gradient).await, None);
        assert_eq!(send(&tickets[0], &gradient).await, Some(CallError::Duplicate));
        let enormous = [1e20; 64];
        assert!(matches!(send(&tickets[1], &enormous).await, Some(CallError::Invalid(_))));

        host.host.evict(PartId(8));
        host.run(host.host.freeze(PartId(10))).await.unwrap();
        let call = vec![caller.client.gradient(&tickets[3], &gradient).unwrap()];
        let ack = caller.run(async { caller.client.backward_quantized(call).all().await }).await.remove(0);
        assert_eq!(ack.unwrap().input_gradient.skipped(), Skipped(0b101));
        let Ticket { part, version, number, host: owner, .. } = tickets[3];
        let (question, deadline) =
            (WereTaken(vec![(part, version, number)]), caller.client.world().now() + seconds(2));
        let told = caller.run(caller.client.net().call(owner, &question, deadline)).await.unwrap();
        assert_eq!(told, [Refusal::PartlyTaken(Skipped(0b101))]);
        assert_eq!(send(&tickets[3], &gradient).await, Some(CallError::Duplicate));
        host.run(host.host.freeze(PartId(9))).await.unwrap();
        assert_eq!(send(&tickets[4], &gradient).await, Some(CallError::Moved));
        while host.host.version(PartId(2)).unwrap().step <= STALENESS_MAX {
            let answer = caller.run(caller.client.forward(PartId(2), &gradient)).await.unwrap();
            caller.run(caller.client.backward(&answer.ticket, &gradient)).await.unwrap();
        }
        assert_eq!(send(&tickets[2], &gradient).await, Some(CallError::Stale));

        bed.sleep(seconds(30)).await;
        let applied = tickets
            .iter()
            .map(|ticket| Vec::from_iter(ticket.calls(32).map(|(id, _)| swarm.times_applied(id))));
        assert_eq!(Vec::from_iter(applied), [[1; 3], [0; 3], [0; 3], [0, 1, 0], [0; 3]]);
    });
}

/// The old owner has not heard of the heir, and would take the gradient for all three.
#[test]
fn a_gradient_reaches_those_of_its_experts_that_are_not_known_to_have_an_heir() {
    hivemesh_testbed::run(2, |bed| async move {
        let swarm = swarm(&bed).await;
        let caller = &swarm.members[2];
        let ticket = call(caller, visit(8)).await.unwrap().ticket;
        swarm.members[1].own(PartId(9), epoch(2, 0), None).await;
        while caller.client.host_numbers()[9] != caller.client.host_numbers()[4] {
            bed.sleep(seconds(1)).await;
        }
        let call = vec![caller.client.gradient(&ticket, &rows(2)).unwrap()];
        let ack = caller.run(async { caller.client.backward_quantized(call).all().await }).await.remove(0);
        assert_eq!(ack.unwrap().input_gradient.skipped(), Skipped(0b010));
        bed.sleep(seconds(30)).await;
        assert_eq!(Vec::from_iter(ticket.calls(32).map(|(id, _)| swarm.times_applied(id))), [1, 0, 1]);
    });
}

#[test]
fn a_visit_that_a_host_cannot_answer_whole_is_refused_and_costs_only_the_expert_that_is_gone() {
    hivemesh_testbed::run(3, |bed| async move {
        let swarm = swarm(&bed).await;
        let caller = &swarm.members[2];
        let (across_groups, too_few_rows) =
            (visit(10), Visit { rows: Quantized::new(&rows(1), 32, Bits::Four), ..visit(8) });
        for misshapen in [across_groups, too_few_rows] {
            assert!(matches!(call(caller, misshapen).await, Err(CallError::Invalid(_))));
        }

        swarm.members[0].host.evict(PartId(9));
        assert_eq!(call(caller, visit(8)).await.err(), Some(CallError::Moved));
        assert_eq!([8, 9, 10].map(|part| caller.client.owner(PartId(part)).is_some()), [true, false, true]);
    });
}

#[test]
fn no_experts_version_falls_within_a_sum() {
    hivemesh_testbed::run(4, |bed| async move {
        let swarm = swarm(&bed).await;
        let caller = &swarm.members[2];
        caller.client.note_seen(PartId(10), epoch(1, 5));
        assert_eq!(call(caller, visit(8)).await.err(), Some(CallError::Outdated));
    });
}

/// The first host answers a visit so. Returns the sums that the caller takes from that. The second host's expert still answers.
fn sums_taken_from(lowest: u32, sums: Vec<f32>, others: Vec<Version>) -> Result<Vec<f32>, CallError> {
    hivemesh_testbed::run(6, |bed| async move {
        let swarm = swarm(&bed).await;
        let (caller, weights) = (&swarm.members[2], Fingerprint::default());
        let others = others.into_iter().map(|version| (version, weights)).collect();
        let body = OutputBody::Sums(Quantized::new(&sums, 32, Bits::Full), others);
        let lie = ForwardOutput { version: epoch(1, 0), weights, ticket: 1, body };
        swarm.members[0].client.net().serve(move |_, Forward { items, .. }| {
            let results = vec![Ok(lie.clone()); items.len()];
            std::future::ready(ForwardReply { results, notice: HostNotice::default() })
        });
        let answer = call(caller, visit(lowest)).await;
        let true_answer = caller.run(caller.client.forward(PartId(3), &rows(1))).await;
        assert_eq!(true_answer.unwrap().version, epoch(1, 0));
        answer.and_then(|answer| caller.client.output_rows(&answer.output, &answer.ticket))
    })
}

#[test]
fn a_sum_is_refused_unless_it_is_well_formed_and_all_its_experts_are_its_hosts() {
    let (now, last) = (epoch(1, 0), epoch(1, u64::MAX));
    assert_eq!(sums_taken_from(8, rows(2), vec![now; 2]), Ok(rows(2)));
    for (lowest, sums, others) in [
        (8, rows(2), vec![now]),
        (8, rows(2), vec![now; 3]),
        (8, rows(1), vec![now; 2]),
        (8, vec![f32::NAN; 64], vec![now; 2]),
        (8, vec![1e20; 64], vec![now; 2]),
        (8, rows(2), vec![now, epoch(2, 0)]),
        // The last of these three is the second host's.
        (1, rows(2), vec![now, last]),
    ] {
        let case = format!("{lowest}, {} numbers from {}, {others:?}", sums.len(), sums[0]);
        assert!(sums_taken_from(lowest, sums, others).is_err(), "{case}");
    }
}

#[test]
fn the_heir_of_one_expert_cannot_silence_the_rest_of_its_group() {
    hivemesh_testbed::run(7, |bed| async move {
        let swarm = swarm(&bed).await;
        let [owner, heir, caller] = &swarm.members[..] else { unreachable!() };
        let (net, part) = (heir.client.net(), PartId(9));
        let is_silenced_by = async |signer, to: &Member, granted, epoch| {
            let certificate =
                FoundingKey::founding(signer).ownership_certificate(to.client.net().id(), granted, epoch);
            let news = Succeeded { part, version: Version { epoch: 2, ..Version::default() }, certificate };
            heir.run(net.call(owner.client.net().id(), &news, net.world().now() + seconds(2))).await.unwrap();
            call(caller, visit(8)).await.is_err()
        };
        let organiser = organiser();
        assert!(!is_silenced_by(&organiser, heir, PartId(8), 2).await, "by another expert's certificate");
        assert!(!is_silenced_by(&organiser, caller, part, 2).await, "by another member's");
        assert!(!is_silenced_by(&organiser, heir, part, 1).await, "by one of an earlier epoch");
        assert!(!is_silenced_by(net.identity(), heir, part, 2).await, "by one of its own making");
        assert!(is_silenced_by(&organiser, heir, part, 2).await, "a true heir is not heeded");
    });
}

#[test]
fn a_sampled_sum_agrees_with_the_saves_of_its_experts_and_with_no_others() {
    hivemesh_testbed::run(5, |bed| async move {
        let (swarm, spec, part) = (swarm(&bed).await, grouped_spec(), PartId(10));
        let (host, caller) = (&swarm.members[0], &swarm.members[2]);
        let (sample, _) = tokio::join!(biased; caller.client.sample(part), call(caller, visit(8)));
        let sample = sample.unwrap();
        let [(other, _, share)] = sample.others[..] else { panic!("its only row has one other expert") };
        assert_eq!(other, PartId(9));

        let mut answer = sample.answer;
        answer.add_other(&spec, (other, share), &host.state(other).await.bytes, false).unwrap();
        let Served::Sum { output, share, .. } = &answer else { panic!("it is of a sum") };
        let own = TrainablePart::initial(&Arc::new(spec.clone()), part).forward(&rows(2)[32..]);
        let sum = Vec::from_iter(own.iter().zip(&share.of_others).map(|(own, rest)| share.own * own + rest));
        assert!(distance(&output.dequantize(32).unwrap(), &sum) < 0.02);
        for (saved, agrees) in [(part, true), (PartId(0), false)] {
            assert_eq!(spec.is_drift(saved, &host.state(saved).await.bytes, &answer, 0), Some(agrees));
        }
    });
}

#[test]
fn an_expert_that_steps_apart_answers_as_before_and_loses_no_gradient() {
    let (spec, x) = (Arc::new(grouped_spec()), rows(3));
    let timing = StepTiming { elapsed: seconds(1), planned: None, rate_scale: 1.0, staleness: 0.0 };
    let [mut apart, mut usual] = [(); 2].map(|()| TrainablePart::initial(&spec, EXPERT));
    let before = usual.forward(&x);
    for expert in [&mut apart, &mut usual] {
        expert.backward(&x, &x);
    }
    usual.step(timing);
    let mut away = apart.split_off_optimizer();
    away.step(timing);
    assert_eq!(apart.forward(&x), before);
    apart.backward(&x[32..], &x[..64]);
    apart.rejoin(away);
    assert!(apart.checkpoint() == usual.checkpoint() && apart.forward(&x) != before);

    apart.step(timing);
    assert_eq!(apart.rows_learned(), 5.0);
}

/// It doubles every output, and notes how many experts each job had.
#[derive(Debug, Default)]
struct DoublingCard(Mutex<Vec<usize>>);

impl Accelerator for DoublingCard {
    fn offer(&self, pass: Pass, _: &ModelSpec, _: usize) -> (Pass, Option<Arc<dyn Lease>>) {
        (pass, None)
    }

    fn run(&self, job: ExpertJob) -> Option<Vec<Vec<f32>>> {
        let ExpertJob::Forward { experts, .. } = job else { return None };
        self.0.lock().push(experts.len());
        Some(job.as_usual().iter().map(|y| y.iter().map(|value| 2.0 * value).collect()).collect())
    }

    fn takes_rows(&self, _: usize) -> bool {
        true
    }
}

#[test]
fn a_card_gets_a_whole_visit_as_one_job_unless_the_answer_is_to_be_exact() {
    hivemesh_testbed::run(1, |bed| async move {
        // A short job runs on the network's thread, which offers nothing.
        const ROWS: usize = 600;
        let (swarm, card) = (swarm(&bed).await, Arc::new(DoublingCard::default()));
        let shares = (0..ROWS as u32).map(|row| [(row % 2, 0.6), (2, 0.8)].into_iter());
        let visit = Visit { part: PartId(4), mix: Mix::new(shares), rows: rows(ROWS) };
        let sums = async |bits| {
            let answer = call(&swarm.members[2], visit.clone().quantize(32, bits)).await.unwrap();
            answer.output.dequantize(32).unwrap()
        };
        let usual = sums(Bits::Full).await;
        assert!(usual.iter().any(|&value| value != 0.0));
        swarm.members[1].host.set_accelerator(Some(card.clone()));
        assert!(distance(&sums(Bits::Full).await, &usual) < 1e-5);
        let doubled = Vec::from_iter(usual.iter().map(|value| 2.0 * value));
        assert!(distance(&sums(Bits::Eight).await, &doubled) < 0.05);
        assert_eq!(*card.0.lock(), [3]);
    });
}
