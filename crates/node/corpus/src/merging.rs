//! Two manifests of one run that have each added other text.

use crate::Manifest;
use crate::manifest::Chunks;

impl Manifest {
    /// Adds the sources whose tokens only the `other` has. Its own keep their places. Returns the places that they have there.
    pub fn merge(&mut self, other: &Self) -> Vec<usize> {
        let mut added = Vec::new();
        for (place, source) in other.sources.iter().enumerate() {
            let (mut source, listed) = (source.clone(), self.pieces.len());
            for volume in &mut source.volumes {
                if let Chunks::Replicated(range) = &mut volume.chunks {
                    let first = self.pieces.len();
                    self.pieces.extend(&other.pieces[range.clone()]);
                    *range = first..self.pieces.len();
                }
            }
            if self.sources.iter().any(|own| self.has_same_tokens(own, &source)) {
                self.pieces.truncate(listed);
            } else {
                self.sources.push(source);
                self.piece_bytes = self.piece_bytes.max(other.piece_bytes);
                added.push(place);
            }
        }
        added
    }
}

#[test]
fn a_merge_is_the_manifest_that_adding_the_other_text_would_have_made() {
    let of = |texts: &[u8]| {
        let mut manifest = Manifest::new(1);
        for (place, &text) in texts.iter().enumerate() {
            manifest.sources.push(crate::Source::new(text.to_string(), 1.0));
            manifest.add_volume(
                place,
                &vec![text; 100 * usize::from(text)],
                crate::VolumeStorage::Replicated,
            );
        }
        manifest
    };
    let mut merged = of(&[1, 2]);
    let added = [of(&[1]), of(&[1, 3, 2]), of(&[1, 3])].map(|other| merged.merge(&other));
    assert_eq!(added, [vec![], vec![1], vec![]]);
    assert_eq!(merged, of(&[1, 2, 3]));
}
