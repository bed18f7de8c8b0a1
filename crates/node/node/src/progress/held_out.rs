//! Reads the held-out tokens a piece at a time. Their file may have tens of megabytes, for which no memory is reserved.

use std::ops::Range;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;
use hivemesh_corpus::Token;

/// A file's pieces in order, with `None` for one that can't be had.
pub type Pieces = BoxStream<'static, Option<Bytes>>;

/// Each method gives `None` if the file is damaged, or a piece is missing.
pub struct HeldOutTokens {
    pieces: Pieces,
    /// The last piece, and any token that the one before it had begun.
    unread: Vec<u8>,
    read: usize,
    count: usize,
}

impl HeldOutTokens {
    pub async fn open(mut pieces: Pieces) -> Option<Self> {
        let first = pieces.next().await??;
        let (count, unread) = postcard::take_from_bytes(Token::FORMAT.split(&first).ok()?.1).ok()?;
        Some(Self { pieces, unread: unread.into(), read: 0, count })
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// The tokens in each of these ranges, which are in order and may overlap.
    pub async fn pick(mut self, ranges: &[Range<usize>]) -> Option<Vec<Vec<Token>>> {
        let (mut picked, mut first) = (vec![Vec::new(); ranges.len()], 0);
        let end = ranges.last().map_or(0, |last| last.end);
        let keep = |place: usize, token| {
            while ranges[first].end <= place {
                first += 1;
            }
            let begun = ranges[first..].iter().take_while(|range| range.start <= place);
            begun.zip(&mut picked[first..]).for_each(|(_, tokens)| tokens.push(token));
        };
        self.read_until(end, keep).await?;
        Some(picked)
    }

    /// How many tokens each source has, whose text ends at one of `ends`, in bytes.
    pub async fn lengths(mut self, ends: &[u32]) -> Option<Vec<usize>> {
        if ends.len() < 2 {
            return Some(vec![self.count]);
        }
        let (mut lengths, mut offset) = (vec![0; ends.len()], 0);
        let count = |_, token: Token| {
            lengths[ends.partition_point(|&end| end <= offset).min(ends.len() - 1)] += 1;
            offset = offset.saturating_add(token.bytes);
        };
        self.read_until(self.count, count).await?;
        Some(lengths)
    }

    async fn read_until(&mut self, end: usize, mut visit: impl FnMut(usize, Token)) -> Option<()> {
        loop {
            let mut rest = &self.unread[..];
            while self.read < end {
                let (token, after) = match postcard::take_from_bytes(rest) {
                    Err(postcard::Error::DeserializeUnexpectedEnd) => break,
                    other => other.ok()?,
                };
                visit(self.read, token);
                (self.read, rest) = (self.read + 1, after);
            }
            if self.read == end {
                return Some(());
            }
            self.unread = rest.into();
            self.unread.extend_from_slice(&self.pieces.next().await??);
        }
    }
}

/// For tokens that are in memory.
pub fn in_one_piece(tokens: &[Token]) -> Pieces {
    futures::stream::iter([Some(Token::FORMAT.encode(&tokens.into()).into())]).boxed()
}

#[test]
fn tokens_are_picked_across_pieces_and_no_further_than_they_are_wanted() {
    let file = Token::FORMAT.encode(&(0..1001).map(|id| Token { id, bytes: 1 }).collect());
    let pick = |ranges: &[Range<usize>]| {
        let pieces = file.chunks(41).map(|piece| Some(Bytes::copy_from_slice(piece))).take(50);
        let pieces = futures::stream::iter(Vec::from_iter(pieces.chain([None]))).boxed();
        let picked = async { HeldOutTokens::open(pieces).await?.pick(ranges).await };
        let ids = |tokens: Vec<Token>| Vec::from_iter(tokens.iter().map(|token| token.id));
        Some(Vec::from_iter(futures::FutureExt::now_or_never(picked)??.into_iter().map(ids)))
    };
    assert_eq!(pick(&[0..3, 2..5, 100..600]), Some(vec![vec![0, 1, 2], vec![2, 3, 4], (100..600).collect()]));
    assert_eq!(pick(&[0..3, 990..1000]), None);
}
