//! What is trained on is the run's text, and all of it alike.

use hivemesh_corpus::Piece;
use hivemesh_corpus::limits::{PASSAGE_TOKENS, VOLUME_BYTES};

use super::*;

/// All tokens are `token`, but for a serial number that starts each passage.
fn volume(token: u8, bytes: usize) -> Vec<u8> {
    let mut tokens = vec![token; bytes];
    for (serial, passage) in (0u32..).zip(tokens.chunks_mut(PASSAGE_TOKENS)) {
        passage[..4].copy_from_slice(&serial.to_le_bytes());
    }
    tokens
}

pub(super) fn serving(pieces: &[Piece]) -> Arc<Server> {
    let site = Website(pieces.iter().map(|piece| (piece.path.clone(), piece.bytes.clone())).collect());
    Arc::new(Server { site, is_up: true.into() })
}

/// Adds the pieces of a corpus with a small source of each token, and returns its name.
fn add_corpus(pieces: &mut Vec<Piece>, sources: &[u8]) -> Digest {
    let mut manifest = Manifest::new(1);
    for (place, &token) in sources.iter().enumerate() {
        manifest.sources.push(Source::new("text".into(), 1.0));
        pieces.extend(manifest.add_volume(place, &volume(token, 1 << 20), VolumeStorage::Replicated));
    }
    pieces.push(manifest.encode().unwrap());
    pieces[pieces.len() - 1].digest
}

fn percent_of(token: u32, tokens: &[u32]) -> usize {
    (100 * tokens.iter().filter(|&&one| one == token).count()).div_ceil(tokens.len())
}

#[test]
fn the_last_fifth_of_a_large_source_is_a_fifth_of_what_is_drawn_wherever_it_is_kept() {
    use VolumeStorage::{Mirrored, Replicated};
    for (first, last) in [(Replicated, Replicated), (Replicated, Mirrored), (Mirrored, Mirrored)] {
        let mut manifest = Manifest::new(1);
        manifest.sources.push(Source::new("text".into(), 1.0));
        let mut pieces = manifest.add_volume(0, &volume(201, VOLUME_BYTES), first);
        pieces.extend(manifest.add_volume(0, &volume(202, VOLUME_BYTES / 4), last));
        pieces.push(manifest.encode().unwrap());
        let (manifest, server) = (pieces[pieces.len() - 1].digest, serving(&pieces));
        let percent = hivemesh_testbed::run(1, |bed| async move {
            let alone = member(&bed, bed.machine(), None, through(&server, manifest, 0)).await;
            let mut tokens = Vec::new();
            for _ in 0..1500 {
                bed.sleep(Duration::from_secs(2)).await;
                tokens.extend(alone.store.draw(&mut bed.rng(), 128, 1024).unwrap().iter().step_by(1024));
            }
            percent_of(202, &tokens)
        });
        assert!((18..=23).contains(&percent), "{percent}% if {first:?} and {last:?}");
    }
}

#[test]
fn a_source_that_takes_a_dropped_ones_place_has_none_of_its_text() {
    for sees_the_drop in [true, false] {
        hivemesh_testbed::run(2, |bed| async move {
            let mut pieces = Vec::new();
            let [first, bad, good] =
                [&[201][..], &[201, 202], &[201, 203]].map(|sources| add_corpus(&mut pieces, sources));
            let alone = member(&bed, bed.machine(), None, through(&serving(&pieces), first, PLENTY)).await;
            for manifest in [bad, if sees_the_drop { first } else { bad }, good] {
                alone.store.set_manifest(manifest);
                bed.sleep(Duration::from_secs(15)).await;
            }
            let tokens = alone.store.draw(&mut bed.rng(), 10_000, 1).unwrap();
            assert_eq!(percent_of(202, &tokens), 0);
            assert!((48..=53).contains(&percent_of(203, &tokens)));
        });
    }
}

#[test]
fn dropped_text_is_not_drawn_while_the_manifest_without_it_has_yet_to_come() {
    hivemesh_testbed::run(3, |bed| async move {
        let mut pieces = Vec::new();
        let [first, bad] = [&[201][..], &[201, 202]].map(|sources| add_corpus(&mut pieces, sources));
        let alone = member(&bed, bed.machine(), None, through(&serving(&pieces), first, PLENTY)).await;
        alone.store.set_manifest(bad);
        bed.sleep(Duration::from_secs(15)).await;
        alone.store.set_manifest(add_corpus(&mut Vec::new(), &[201, 203]));
        assert!(alone.store.draw(&mut bed.rng(), 100, 1).is_none());
        bed.sleep(Duration::from_secs(15)).await;
        assert_eq!(percent_of(201, &alone.store.draw(&mut bed.rng(), 10_000, 1).unwrap()), 100);
    });
}

/// The serial numbers of the passages in memory.
fn passages_drawn(bed: &Testbed, member: &Member) -> BTreeSet<Vec<u32>> {
    let tokens = member.store.draw(&mut bed.rng(), 600, PASSAGE_TOKENS).unwrap();
    tokens.chunks(PASSAGE_TOKENS).map(|passage| passage[..4].to_vec()).collect()
}

#[test]
fn while_the_mirror_is_away_each_start_goes_on_to_other_text_and_the_last_still_has_some() {
    hivemesh_testbed::run(4, |bed| async move {
        let (manifest, server) = mirrored(&[(1.0, 16)]);
        let mut node = member(&bed, bed.machine(), None, through(&server, manifest, 50 << 20)).await;
        bed.sleep(Duration::from_secs(300)).await;
        server.is_up.store(false, Ordering::Relaxed);
        let mut seen = BTreeSet::new();
        // It has room for 24 chunks, and a start takes four.
        for start in 0..10 {
            node.machine.power_loss();
            node = member(&bed, node.machine, None, through(&server, manifest, 50 << 20)).await;
            bed.sleep(Duration::from_secs(5)).await;
            let drawn = passages_drawn(&bed, &node);
            assert!(drawn.len() > 100, "start {start} has {} passages", drawn.len());
            assert!(start >= 5 || drawn.is_disjoint(&seen), "start {start} repeats text");
            seen.extend(drawn);
        }
    });
}

#[test]
fn both_halves_of_a_passage_are_trained_on_alike_and_no_sequence_joins_two() {
    hivemesh_testbed::run(5, |bed| async move {
        const END: u32 = 3;
        // A token tells its half of the passage, and its passage from the next ones in its chunk.
        let token = |at: usize| (10 + at / (PASSAGE_TOKENS / 2) % 202) as u8;
        let mut manifest = Manifest::new(1);
        manifest.sources.push(Source::new("text".into(), 1.0));
        manifest.end_of_text = Some(END);
        let mut pieces =
            manifest.add_volume(0, &Vec::from_iter((0..1 << 20).map(token)), VolumeStorage::Replicated);
        pieces.push(manifest.encode().unwrap());
        let (manifest, server) = (pieces[pieces.len() - 1].digest, serving(&pieces));
        let alone = member(&bed, bed.machine(), None, through(&server, manifest, PLENTY)).await;
        bed.sleep(Duration::from_secs(5)).await;
        for context in [64, 1024, 3000, 4096, 8192] {
            let tokens = alone.store.draw(&mut bed.rng(), 2000, context + 1).unwrap();
            let second_halves = tokens.iter().filter(|&&token| token % 2 == 1).count();
            assert!((46..=53).contains(&(100 * second_halves / tokens.len())), "at a context of {context}");
            for sequence in tokens.chunks(context + 1) {
                let mut passages = sequence.iter().filter(|&&token| token != END).map(|token| token / 2);
                let first = passages.next();
                assert!(passages.all(|passage| Some(passage) == first), "at a context of {context}");
            }
        }
    });
}
