//! A file's bytes, on a disk or in memory.

use std::cell::RefCell;
use std::fs::File;
use std::io::{self, Cursor, Read, Seek, SeekFrom};

use bytes::Bytes;

pub(crate) enum Contents {
    File(File),
    Fetched(RefCell<Cursor<Bytes>>),
}

impl From<Bytes> for Contents {
    fn from(bytes: Bytes) -> Self {
        Self::Fetched(Cursor::new(bytes).into())
    }
}

/// As with a file, several readers share one position.
impl Read for &Contents {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match *self {
            Contents::File(file) => { file }.read(buffer),
            Contents::Fetched(bytes) => bytes.borrow_mut().read(buffer),
        }
    }
}

impl Seek for &Contents {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        match *self {
            Contents::File(file) => { file }.seek(to),
            Contents::Fetched(bytes) => bytes.borrow_mut().seek(to),
        }
    }
}
