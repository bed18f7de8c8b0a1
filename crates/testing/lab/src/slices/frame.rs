//! What passes between an uploader and the collector: frames, each after its length.

use std::io::{self, Read, Write};

use bytes::Bytes;
use hivemesh_links::Host;
use serde::{Deserialize, Serialize};

use crate::conductor::CopyId;

/// The largest frame holds a checkpoint, which for `loom` is 3 MB.
const FRAME_BYTES_MAX: usize = 64 << 20;

/// The folders of the record, whose files only ever grow.
pub const RECORD_FOLDERS: [&str; 2] = ["history", "ledger"];

/// Checkpoints have a connection of their own, so that they never hold up the record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Channel {
    Record,
    Checkpoints,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Frame {
    Hello {
        token: u32,
        machine: usize,
        channel: Channel,
    },
    /// Answered with the lab's clock, as eight bytes.
    Time,
    /// The hosts that would be lost with this machine.
    Alive(Vec<Host>),
    Append {
        folder_index: usize,
        name: FileName,
        bytes: Bytes,
    },
    /// The only frame that the first machine sends during a run. It is answered with a [`Frame::Checkpoint`].
    Want(CopyId),
    Checkpoint(Option<Bytes>),
    End,
    /// Before a run that has machines to spare. It is answered with [`Frame::LeftOut`].
    Speed {
        token: u32,
        machine: usize,
        mb_per_s: f64,
    },
    LeftOut(Vec<usize>),
}

/// A name that can't lead out of its folder.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct FileName(String);

impl TryFrom<String> for FileName {
    type Error = &'static str;

    fn try_from(name: String) -> Result<Self, Self::Error> {
        let plain = |letter: char| letter.is_ascii_alphanumeric() || "-_.".contains(letter);
        let fits = name.starts_with(char::is_alphanumeric) && name.chars().all(plain);
        if fits { Ok(Self(name)) } else { Err("not a plain file name") }
    }
}

impl FileName {
    pub fn of(path: &std::path::Path) -> Option<Self> {
        path.file_name()?.to_str()?.to_owned().try_into().ok()
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl Frame {
    pub fn write(&self, socket: &mut impl Write) -> io::Result<()> {
        let body = postcard::to_stdvec(self).map_err(io::Error::other)?;
        socket.write_all(&[&(body.len() as u32).to_le_bytes(), &body[..]].concat())
    }

    pub fn read(socket: &mut impl Read) -> io::Result<Self> {
        let (mut length, mut body) = ([0; 4], Vec::new());
        socket.read_exact(&mut length)?;
        let length = u32::from_le_bytes(length) as usize;
        if length > FRAME_BYTES_MAX || socket.take(length as u64).read_to_end(&mut body)? < length {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        postcard::from_bytes(&body).map_err(io::Error::other)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_bytes_give_a_frame_or_an_error(length in 0..40u32, body: Vec<u8>) {
            let _ = Frame::read(&mut &[&length.to_le_bytes(), &body[..]].concat()[..]);
        }

        #[test]
        fn a_name_that_arrives_stays_in_its_folder(name in "[a./\\\\]{0,5}") {
            let frame = Frame::Append { folder_index: 0, name: FileName(name.clone()), bytes: Bytes::new() };
            let mut sent = Vec::new();
            frame.write(&mut sent)?;
            let safe = name.starts_with('a') && !name.contains(['/', '\\']);
            prop_assert_eq!(Frame::read(&mut &sent[..]).ok(), safe.then_some(frame));
        }
    }
}
