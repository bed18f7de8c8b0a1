//! The lies of `liars.rs`, each told a little differently.

use std::time::Duration;

use hivemesh_client::{Answer, Client, Gradient, Payload};
use hivemesh_ids::PartId;
use hivemesh_links::Host;
use hivemesh_model::{Bits, Quantized, ShardGradient};
use hivemesh_scenario::{Action, DiskLeft, Role, Roles};
use hivemesh_world::{Attack, Offence, Suspicion};
use rand::Rng as _;

use crate::harness::{Harness, NINE_NODES, PART, play, race_in};

const TWELVE_TRAINERS: [&str; 2] = ["swarm.nodes=12", "swarm.train_share=1.0"];

impl Harness {
    fn head(&self) -> PartId {
        self.record().setup().spec.stages().pop().unwrap()[0]
    }

    /// Those whom an honest node names, other than the liar.
    fn named_but(&self, liar: Host) -> Vec<(String, Offence)> {
        let suspects = self.node(self.bystander(&[liar])).unwrap().status().suspects;
        let named = suspects.into_iter().filter(|one| one.named && one.id != self.id(liar).to_string());
        named.map(|one| (one.id[..8].into(), one.offence)).collect()
    }

    /// A trainer stops training, and pushes 50 tiny gradients a second to each shard for `seconds`.
    fn flood(&self, seconds: u64, lie: Lie) -> Host {
        let liar = *self.nodes().last().unwrap();
        let node = self.node(liar).unwrap();
        self.apply(Action::Announce { host: liar, kind: "hostile", lasts: Duration::from_secs(3600) });
        node.set_training(false);
        for second in 0..seconds {
            for part in node.client().spec().shard_parts() {
                node.net().world().spawn(push_tiny(node.client().clone(), second, part, lie));
            }
        }
        liar
    }
}

/// From a weight and a random number between -1 and 1, the direction in which it is pushed.
type Lie = fn(f32, f32) -> f32;

async fn push_tiny(client: Client, after_s: u64, part: PartId, lie: Lie) {
    client.world().sleep(Duration::from_secs(after_s)).await;
    let (answers, mut rng) = (client.pull(vec![part; 50]).all().await, client.world().rng());
    let push = |Answer { ticket, output, .. }: Answer<Quantized>| {
        let weights = output.dequantize_row(ticket.len).unwrap();
        let values =
            Vec::from_iter(weights.into_iter().map(|one| 1e-3 * lie(one, rng.random_range(-1.0..1.0))));
        let gradient = ShardGradient::whole(Quantized::new(&values, ticket.len, Bits::Eight), 100_000);
        Gradient { ticket, payload: Payload::Shard(gradient) }
    };
    client.backward_quantized(answers.into_iter().flatten().map(push).collect()).all().await;
}

/// With no liar, the same swarm goes from 1.54 bits per byte to 1.17.
#[test]
fn one_trainer_of_twelve_cannot_outweigh_the_rest_by_a_flood_of_tiny_gradients() {
    race_in(&TWELVE_TRAINERS, async |swarm| {
        swarm.wait(90).await;
        let before = swarm.saved_bits_per_byte().await;
        let liar = swarm.flood(360, |_, noise| noise);
        swarm.wait(360).await;
        let after = swarm.saved_bits_per_byte().await;
        let accused = swarm.node(swarm.bystander(&[liar])).unwrap().status().suspects.len();
        assert!(
            after < before - 0.1,
            "{before:.2} bits per byte became {after:.2}, and {accused} are accused"
        );
    });
}

#[test]
fn one_trainer_cannot_have_an_honest_owner_named_for_false_saves() {
    race_in(&TWELVE_TRAINERS, async |swarm| {
        swarm.wait(90).await;
        // Nobody else trains the embeddings of bytes that the text lacks. Once the liar has pushed those to zero, any
        // step makes them unrelated to their last save, and an honest trainer's spot check is the second accuser.
        let liar = swarm.flood(480, |weight, _| weight.signum());
        for owner in swarm.record().setup().spec.shard_parts().filter_map(|part| swarm.owner(part)) {
            let (suspect, offence, evidence) = (swarm.id(owner), Offence::FalseSave, "made up".into());
            swarm.node(liar).unwrap().net().world().suspect(Suspicion {
                suspect,
                offence,
                part: None,
                evidence,
            });
        }
        for _ in 0..48 {
            swarm.wait(10).await;
            assert_eq!(swarm.named_but(liar), []);
        }
    });
}

#[test]
fn trainers_that_a_shards_owner_has_framed_are_not_left_named_once_it_is_banned() {
    play(&TWELVE_TRAINERS, async |swarm| {
        swarm.wait(90).await;
        let (liar, (probe, guest)) = (swarm.owner(swarm.head()).unwrap(), swarm.organiser_probe());
        swarm.turn(liar, Attack::Frame);
        swarm.wait(120).await;
        swarm
            .machine(probe)
            .run(guest.give(swarm.organiser(), hivemesh_run::Order::Ban(swarm.id(liar))))
            .await;
        swarm.kill(&[liar], DiskLeft::Own);
        swarm.set_working(false);
        swarm.wait(1800).await;
        assert_eq!(swarm.named_but(liar), [], "half an hour after the ban");
    });
}

#[test]
fn an_owners_false_count_of_rows_does_not_keep_its_heirs_from_saving() {
    race_in(&["swarm.nodes=8", "swarm.train_share=0.5", "model.grid=[7,8]"], async |swarm| {
        let (head, liar) = (swarm.head(), swarm.owner(swarm.head()).unwrap());
        let parts = swarm.parts_on(liar);
        swarm.turn(liar, Attack::OvercountToLimit);
        swarm.wait(60).await;
        swarm.kill(&[liar], DiskLeft::Own);
        swarm.wait(30).await;

        let saved = |part: PartId| swarm.view().saved(part).unwrap().version;
        let before = Vec::from_iter(parts.iter().map(|&part| saved(part)));
        swarm.wait(300).await;
        let stuck = parts.iter().zip(before).filter(|&(&part, before)| saved(part) == before);
        let stuck = Vec::from_iter(stuck.map(|(&part, _)| swarm.record().setup().spec.part_name(part)));
        let heir = swarm.node(swarm.owner(head).unwrap()).unwrap().status();
        let served = heir.host.parts.iter().find(|held| held.part == head).unwrap().version;
        println!("the head is served at {served} and saved at {}", saved(head));
        println!("its heir's troubles: {:?}; suspects: {:?}", heir.custody.troubles, heir.suspects);
        assert_eq!(stuck, [""; 0], "of the liar's {} parts, these were never saved again", parts.len());
    });
}

#[test]
fn an_owners_false_step_does_not_make_its_heirs_versions_fall() {
    let outcome = play(&[], async |swarm| {
        let liar = swarm.owner(PART).unwrap();
        swarm.turn(liar, Attack::LastStep);
        swarm.wait(30).await;
        swarm.kill(&[liar], DiskLeft::Own);
        swarm.wait(60).await;
    });
    let versions = &outcome.report.verdict.promises.versions;
    println!("{:#?}", Vec::from_iter(versions.examples.iter().map(|one| &one.what)));
    let mut steps = steps_of(&outcome);
    steps.retain(|(parent, step)| step < parent);
    assert_eq!(steps, [], "steps that an honest heir took, from and to");
}

fn steps_of(outcome: &hivemesh_sim::Outcome) -> Vec<(u64, u64)> {
    let steps = hivemesh_sim::events(&outcome.record, "step");
    steps
        .iter()
        .map(|line| (line["parent"][2].as_u64().unwrap(), line["version"][2].as_u64().unwrap()))
        .collect()
}

/// No leader polls a pure client, so it hears of a new one only by asking.
#[test]
fn a_reader_that_has_met_a_lying_leader_finds_its_successor() {
    race_in(&[], async |swarm| {
        let (liar, (probe, guest)) = (swarm.voters()[0], swarm.organiser_probe());
        let fetch = async || swarm.machine(probe).run(guest.fetch(PART)).await.unwrap().map(drop);
        assert_eq!(fetch().await, Ok(()));
        swarm.turn(liar, Attack::Coup);
        swarm
            .until("it is deposed", 180, || swarm.leader(0).is_some() && !swarm.voters().contains(&liar))
            .await;
        swarm.recovers().await;
        assert_eq!(fetch().await, Ok(()));
    });
}

/// The liar answers every reader with the first council's parts, so those of the second are missing from its answers.
#[test]
fn a_reader_does_not_believe_a_leader_that_leaves_a_part_out() {
    race_in(&[NINE_NODES, "swarm.councils=2"], async |swarm| {
        let (liar, (probe, guest)) = (swarm.leader(1).unwrap().0, swarm.organiser_probe());
        let fetch = async || swarm.machine(probe).run(guest.fetch(PartId(1))).await.unwrap().map(drop);
        assert_eq!(fetch().await, Ok(()));
        let probes = swarm.plan().members.iter().filter(|member| member.role == Role::Probe);
        let other = probes.map(|member| member.host).find(|&host| host != probe).unwrap();
        let surveyor = swarm.guest(other).unwrap();
        swarm.machine(other).run(surveyor.archive.survey()).await.unwrap().unwrap();
        swarm.turn(liar, Attack::Coup);
        let leads = |council| swarm.leader(council).map(|(leader, _)| leader == liar);
        swarm.until("it leads both councils", 120, || [0, 1].map(leads) == [Some(true); 2]).await;
        swarm.until("it is deposed", 300, || [0, 1].map(leads) == [Some(false); 2]).await;
        assert_eq!(fetch().await, Ok(()));
        assert_eq!(swarm.machine(other).run(surveyor.archive.survey()).await.unwrap().map(drop), Ok(()));
    });
}

/// The reader's leader goes on answering, with saves of a generation that the reader has not heard of.
#[test]
fn a_reader_follows_a_council_that_is_founded_anew_on_its_old_leader() {
    race_in(&[], async |swarm| {
        let (voters, (probe, guest)) = (swarm.voters(), swarm.organiser_probe());
        let fetch = async || swarm.machine(probe).run(guest.fetch(PART)).await.unwrap().map(drop);
        assert_eq!(fetch().await, Ok(()));
        swarm.kill(&swarm.dispensable(&voters[1..], 5), DiskLeft::Own);
        swarm.stays_leaderless(10).await;
        let key = hivemesh_trust::FoundingKey::recovery(swarm.organiser().identity(), 0, 1);
        swarm.node(voters[0]).unwrap().custody().give_up_council(key).await.unwrap();
        swarm.recovers().await;
        assert_eq!(swarm.voters()[0], voters[0]);
        assert_eq!(fetch().await, Ok(()));
    });
}

#[test]
fn an_owner_that_saves_nothing_more_loses_its_parts() {
    play(&[], async |swarm| {
        let liar = swarm.owner(PART).unwrap();
        swarm.turn(liar, Attack::LastStep);
        swarm.until("it saves the last step", 90, || swarm.saved().step == u64::MAX).await;
        let last = swarm.saved();
        swarm.wait(240).await;
        assert!(swarm.saved() > last, "the liar has kept its part");
        assert_eq!(swarm.parts_on(liar), []);
        swarm.recovers().await;
    });
}

#[test]
#[should_panic(expected = "one version has two sets of weights")]
fn known_bug_a_lying_owner_cannot_serve_other_weights_than_its_version_names() {
    let outcome = play(&TWELVE_TRAINERS, async |swarm| {
        swarm.turn(swarm.owner(swarm.head()).unwrap(), Attack::Frame);
        swarm.wait(20).await;
    });
    assert_eq!(outcome.report.verdict.forks_by_liars, 0, "one version has two sets of weights");
}
