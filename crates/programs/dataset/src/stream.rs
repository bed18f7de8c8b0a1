//! A source's files as one stream of chunks, which is the same on any machine and can be taken up again.

use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::Scope;

use serde::{Deserialize, Serialize};

use crate::excerpt::Excerpt;
use crate::files::DataFile;
use crate::read::{Chunk, Skipped, read};
use crate::{DatasetError, END_OF_TEXT, chat};

/// Tables are read this many at once, a chunk from each in turn, since one thread can't unpack them as fast
/// as many can encode. It doesn't depend on the machine, so neither does the corpus.
const LANES: usize = 8;
const HELD_OUT_PERCENT: u64 = 2;

/// A place in the stream, between two chunks.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Cursor {
    /// For each lane, which of its files it is in and how many chunks of that have gone by.
    lanes: [(usize, usize); LANES],
    next_lane: usize,
    pub text_bytes: u64,
    pub documents: u64,
    pub file_bytes: u64,
    pub skipped: Skipped,
}

/// A chunk, with which of its lane's files it is from and which of that file's chunks it is.
type LaneChunk = Result<((usize, usize), Chunk, Excerpt), DatasetError>;

pub(crate) struct TextStream {
    lanes: Vec<Receiver<LaneChunk>>,
    pub cursor: Cursor,
    /// The last chunks, each with the cursor before it. They wait until it is known whether they are the end.
    delayed: VecDeque<(Cursor, Excerpt)>,
    delayed_bytes: usize,
    held_out_bytes_max: usize,
    /// The end of the stream, once the rest has been taken.
    pub held_out: Vec<u8>,
}

impl TextStream {
    pub fn start<'scope>(
        scope: &'scope Scope<'scope, '_>,
        files: &'scope [DataFile],
        cursor: Cursor,
        held_out_bytes_max: usize,
    ) -> Self {
        // Text files keep their order, so that what is held out is the end of the last one.
        let count = if files.iter().all(|file| file.table().is_some()) { LANES } else { 1 };
        let start_lane = |lane: usize| {
            let ((sender, receiver), start) = (sync_channel(2), cursor.lanes[lane]);
            scope.spawn(move || read_lane(files.iter().skip(lane).step_by(count), start, &sender));
            receiver
        };
        let lanes = (0..count).map(start_lane).collect();
        Self {
            lanes,
            cursor,
            delayed: VecDeque::new(),
            delayed_bytes: 0,
            held_out_bytes_max,
            held_out: Vec::new(),
        }
    }

    /// The next text to train on, and the cursor before it.
    pub fn next(&mut self) -> Result<Option<(Cursor, Vec<Excerpt>)>, DatasetError> {
        while self
            .delayed
            .front()
            .is_none_or(|(_, first)| self.delayed_bytes - first.own.len() < self.held_out_bytes_max)
        {
            let before = self.cursor.clone();
            let Some(text) = self.receive()? else { return Ok(self.split_end()) };
            self.delayed_bytes += text.own.len();
            self.delayed.push_back((before, text));
        }
        let first = self.delayed.pop_front().inspect(|(_, text)| self.delayed_bytes -= text.own.len());
        Ok(first.map(|(before, text)| (before, vec![text])))
    }

    fn receive(&mut self) -> Result<Option<Excerpt>, DatasetError> {
        let cursor = &mut self.cursor;
        for _ in 0..self.lanes.len() {
            let lane = cursor.next_lane;
            cursor.next_lane = (lane + 1) % self.lanes.len();
            let Ok(delivery) = self.lanes[lane].recv() else { continue };
            let (place, chunk, excerpt) = delivery?;
            cursor.lanes[lane] = place;
            cursor.text_bytes += excerpt.own.len() as u64 - chunk.documents;
            cursor.documents += chunk.documents;
            cursor.file_bytes += chunk.file_bytes;
            cursor.skipped.add(chunk.skipped);
            return Ok(Some(excerpt));
        }
        Ok(None)
    }

    /// Holds out the last 2%, or the most allowed. It begins at a document's start if that leaves at least half of
    /// it, and always at a chat's.
    fn split_end(&mut self) -> Option<(Cursor, Vec<Excerpt>)> {
        let before = self.delayed.front()?.0.clone();
        let mut excerpts = Vec::from_iter(self.delayed.drain(..).map(|(_, excerpt)| excerpt));
        let mut text = Vec::from_iter(excerpts.iter().flat_map(Excerpt::text).copied());
        let wanted = self.held_out_bytes_max.min((self.cursor.text_bytes * HELD_OUT_PERCENT / 100) as usize);
        let start = text.len().saturating_sub(wanted);
        let leeway = &text[start..start + wanted / 2];
        let document = leeway.iter().position(|&byte| byte == END_OF_TEXT).map(|end| end + 1);
        let letter = leeway.iter().position(|&byte| byte & 0xc0 != 0x80);
        let cut = start + document.or(letter).unwrap_or(0);
        let whole = memchr::memrchr(END_OF_TEXT, &text[..cut]).map_or(0, |end| end + 1);
        self.held_out = text.split_off(if chat::is_chat(&text[whole..]) && wanted > 0 { whole } else { cut });
        let mut left = text.len();
        for excerpt in &mut excerpts {
            excerpt.end_after(left);
            left -= excerpt.own.len();
        }
        Some((before, excerpts))
    }
}

/// Sends the chunks of a lane's files that come after `start`. Each waits for the next, whose first bytes it needs.
fn read_lane<'a>(
    files: impl Iterator<Item = &'a DataFile>,
    start: (usize, usize),
    sender: &SyncSender<LaneChunk>,
) {
    let (mut before, mut waiting) = (Vec::new(), ((0, 0), Chunk::default()));
    let mut pass_on = |next: ((usize, usize), Chunk)| {
        let (place, mut chunk) = std::mem::replace(&mut waiting, next);
        let excerpt = Excerpt::new(&before, &chunk.text, &waiting.1.text);
        before = std::mem::take(&mut chunk.text);
        place <= start || sender.send(Ok((place, chunk, excerpt))).is_ok()
    };
    for (index, file) in files.enumerate().skip(start.0) {
        let (mut chunks, mut is_wanted) = (0, true);
        let outcome = read(file, &mut |chunk| {
            chunks += 1;
            is_wanted = pass_on(((index, chunks), chunk));
            is_wanted
        });
        if outcome.map_err(|error| drop(sender.send(Err(error)))).is_err() || !is_wanted {
            return;
        }
    }
    pass_on(Default::default());
}
