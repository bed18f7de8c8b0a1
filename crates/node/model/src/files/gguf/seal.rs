//! The hash that a GGUF file has of itself, which tells an export from a user's own model.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::path::Path;

use super::value::{self, Value};
use super::{ARCHITECTURE, GGUF_FILE};
use crate::files::{FileError, unreadable};

/// The format's name and version, and two counts.
const METADATA_START: usize = 24;
const DIGITS: usize = 2 * blake3::OUT_LEN;
const KEY: &str = "hivemesh.blake3";

/// The metadata's first entries, which end with a blank for the hash of all that follows.
pub fn first_entries() -> [(&'static str, Value); 2] {
    [("general.architecture", ARCHITECTURE.into()), (KEY, "0".repeat(DIGITS).as_str().into())]
}

pub fn seal(path: &Path) -> io::Result<()> {
    let mut file = File::options().read(true).write(true).open(path)?;
    let place = (METADATA_START + before_hash().len()) as u64;
    file.seek(SeekFrom::Start(place + DIGITS as u64))?;
    let hash = hash_of_rest(&file)?;
    file.seek(SeekFrom::Start(place))?;
    file.write_all(hash.as_bytes())
}

/// Fails if the folder has a GGUF file that is not as an export wrote it.
pub fn check_unchanged(dir: &Path) -> Result<(), FileError> {
    let path = dir.join(GGUF_FILE);
    match is_an_export(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        Ok(true) => Ok(()),
        Ok(false) => Err(FileError::Changed { path }),
        Err(error) => Err(unreadable(&path)(error)),
    }
}

fn is_an_export(path: &Path) -> io::Result<bool> {
    let (file, sealed, mut start) = (File::open(path)?, before_hash(), Vec::new());
    (&file).take((METADATA_START + sealed.len() + DIGITS) as u64).read_to_end(&mut start)?;
    let metadata = start.get(METADATA_START..).unwrap_or_default();
    Ok(match metadata.strip_prefix(&sealed[..]) {
        Some(hash) => hash == hash_of_rest(&file)?.as_bytes(),
        // Disk format 3 has no hash. Its second entry is the name, where llama.cpp's converter puts a type.
        None => metadata.starts_with(&architecture_and("general.name")),
    })
}

fn before_hash() -> Vec<u8> {
    let mut bytes = Vec::new();
    first_entries().iter().for_each(|(key, value)| value.put(&mut bytes, key));
    bytes.truncate(bytes.len() - DIGITS);
    bytes
}

fn architecture_and(next_key: &str) -> Vec<u8> {
    let ([(key, value), _], mut bytes) = (first_entries(), Vec::new());
    value.put(&mut bytes, key);
    value::put_text(&mut bytes, next_key);
    bytes
}

fn hash_of_rest(file: &File) -> io::Result<String> {
    Ok(blake3::Hasher::new().update_reader(file)?.finalize().to_string())
}
