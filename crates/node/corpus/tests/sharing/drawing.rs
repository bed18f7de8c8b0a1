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

fn serving(pieces: Vec<Piece>) -> Arc<Server> {
    let site = Website(pieces.into_iter().map(|piece| (piece.path, piece.bytes)).collect());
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
        let (manifest, server) = (pieces[pieces.len() - 1].digest, serving(pieces));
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
            let alone = member(&bed, bed.machine(), None, through(&serving(pieces), first, PLENTY)).await;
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
        let alone = member(&bed, bed.machine(), None, through(&serving(pieces), first, PLENTY)).await;
        alone.store.set_manifest(bad);
        bed.sleep(Duration::from_secs(15)).await;
        alone.store.set_manifest(add_corpus(&mut Vec::new(), &[201, 203]));
        assert!(alone.store.draw(&mut bed.rng(), 100, 1).is_none());
        bed.sleep(Duration::from_secs(15)).await;
        assert_eq!(percent_of(201, &alone.store.draw(&mut bed.rng(), 10_000, 1).unwrap()), 100);
    });
}
