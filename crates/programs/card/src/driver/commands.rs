//! What the node and the driver's process say to each other. Both are the same program.

use std::io::{self, BufRead, Read, Write};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Stands before and after each reply, because drivers and games' overlays may print to the same stream. No text has its
/// first byte.
const MARK: [u8; 8] = *b"\xffcard\0\x01\x02";

/// The buffer that the first command allocates, and every shader is given. Its first word is the ledger (`checksum.rs`).
pub const SEALS: u32 = 0;

/// Commands take effect in order. Sizes and offsets are in words of 32 bits.
#[derive(Serialize, Deserialize)]
pub enum Command {
    /// Shaders are numbered in the order of these.
    Compile {
        source: String,
        entry: String,
        inputs: u32,
        outputs: u32,
    },
    /// It holds zeros.
    Allocate {
        buffer: u32,
        words: usize,
    },
    Free {
        buffer: u32,
    },
    /// The words follow.
    Write {
        buffer: u32,
        offset: usize,
        words: usize,
    },
    Run(Run),
    /// The only command that has a reply, which is those words and then the first of [`SEALS`].
    Read {
        buffer: u32,
        offset: usize,
        words: usize,
    },
}

#[derive(Serialize, Deserialize)]
pub struct Run {
    pub shader: usize,
    /// The inputs, and then the outputs.
    pub buffers: Vec<u32>,
    pub arguments: Vec<u32>,
    pub workgroups: [u32; 3],
}

/// The card that the child has opened. Its first reply is an `Option` of this.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Adapter {
    pub name: String,
    pub buffer_bytes_max: u64,
}

pub fn write_message(to: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    let bytes = postcard::to_stdvec(message).map_err(io::Error::other)?;
    to.write_all(&(bytes.len() as u32).to_le_bytes())?;
    to.write_all(&bytes)
}

pub fn read_message<T: DeserializeOwned>(from: &mut impl Read) -> io::Result<T> {
    let (mut len, mut bytes) = ([0; 4], Vec::new());
    from.read_exact(&mut len)?;
    from.take(u32::from_le_bytes(len).into()).read_to_end(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}

pub fn write_reply<W: Write>(to: &mut W, body: impl FnOnce(&mut W) -> io::Result<()>) -> io::Result<()> {
    to.write_all(&MARK)?;
    body(to)?;
    to.write_all(&MARK)?;
    to.flush()
}

/// Text before a reply is skipped, and text inside one is an error.
pub fn read_reply<R: BufRead, T>(from: &mut R, body: impl FnOnce(&mut R) -> io::Result<T>) -> io::Result<T> {
    let expect = |from: &mut R, expected: &[u8]| {
        let mut found = expected.to_vec();
        from.read_exact(&mut found)?;
        if found == expected { Ok(()) } else { Err(io::Error::other("a reply is garbled")) }
    };
    from.skip_until(MARK[0])?;
    expect(from, &MARK[1..])?;
    let body = body(from)?;
    expect(from, &MARK).map(|()| body)
}

#[test]
fn what_a_driver_prints_is_never_taken_for_numbers() {
    let mut reply = Vec::new();
    write_reply(&mut reply, |to| to.write_all(&[1, 2, 3, 4])).unwrap();
    let read_with_text_at = |at: usize| {
        let (stream, mut numbers) = ([&reply[..at], b"overlay: hello\n", &reply[at..]].concat(), [0; 4]);
        read_reply(&mut &stream[..], |from| from.read_exact(&mut numbers)).ok().map(|()| numbers)
    };
    assert_eq!(read_with_text_at(0), Some([1, 2, 3, 4]));
    (1..reply.len()).for_each(|at| assert_eq!(read_with_text_at(at), None));
}
