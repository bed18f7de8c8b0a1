//! Where a trainer's sequences come from.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::Path;

use bytes::Bytes;
use hivemesh_world::Rng;
use parking_lot::Mutex;
use rand::Rng as _;

pub trait Batches: Send + Sync + 'static {
    /// `sequences` runs of `length` tokens each, end to end. `None` while there is no text to draw from.
    fn draw(&self, rng: &mut Rng, sequences: usize, length: usize) -> Option<Vec<u32>>;
}

/// Text in memory, one token a byte.
impl Batches for Bytes {
    fn draw(&self, rng: &mut Rng, sequences: usize, length: usize) -> Option<Vec<u32>> {
        let last_start = self.len().checked_sub(length)?;
        let starts = (0..sequences).map(|_| rng.random_range(0..=last_start));
        Some(starts.flat_map(|start| &self[start..start + length]).map(|&byte| byte.into()).collect())
    }
}

/// A plain file, one token a byte, read as it is drawn: a thousand processes share one cached copy.
pub struct FileBatches {
    file: Mutex<File>,
    bytes: u64,
}

impl FileBatches {
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        Ok(Self { bytes: file.metadata()?.len(), file: Mutex::new(file) })
    }
}

impl Batches for FileBatches {
    fn draw(&self, rng: &mut Rng, sequences: usize, length: usize) -> Option<Vec<u32>> {
        let last_start = self.bytes.checked_sub(length as u64)?;
        let mut file = self.file.lock();
        let mut sequence = vec![0; length];
        let mut tokens = Vec::with_capacity(sequences * length);
        for _ in 0..sequences {
            file.seek(SeekFrom::Start(rng.random_range(0..=last_start))).ok()?;
            file.read_exact(&mut sequence).ok()?;
            tokens.extend(sequence.iter().map(|&byte| u32::from(byte)));
        }
        Some(tokens)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn sequences_are_unbroken_runs_from_all_over_the_text() {
        let text: Bytes = (0..=255).collect();
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, &text).unwrap();
        for source in [&text as &dyn Batches, &FileBatches::open(file.path()).unwrap()] {
            let mut rng = Rng::seed_from_u64(1);
            let tokens = source.draw(&mut rng, 4_000, 5).unwrap();
            assert_eq!(tokens.len(), 20_000);
            assert!(tokens.chunks(5).all(|run| run.windows(2).all(|pair| pair[1] == pair[0] + 1)));
            assert!(tokens.contains(&0) && tokens.contains(&255));
            assert_eq!(source.draw(&mut rng, 1, 257), None);
        }
    }
}
