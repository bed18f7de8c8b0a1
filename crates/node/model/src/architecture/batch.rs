//! The tokens of one training step.

/// Sequences of equal length. Each holds `length + 1` tokens: every token but the last is an input,
/// and the token after it is its target.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    tokens: Vec<u32>,
    length: usize,
}

impl Batch {
    /// A token with this bit is read but is no target, as a user's words in a chat are.
    pub const UNLEARNED: u32 = 1 << 31;

    /// `length` is usually the model's context, and may be less. Tokens after the last whole
    /// sequence are dropped.
    ///
    /// # Panics
    /// If there is not even one sequence.
    pub fn new(mut tokens: Vec<u32>, length: usize) -> Self {
        assert!(length > 0 && tokens.len() > length, "a batch needs at least one whole sequence");
        tokens.truncate(tokens.len() / (length + 1) * (length + 1));
        Self { tokens, length }
    }

    pub fn sequences(&self) -> usize {
        self.tokens.len() / (self.length + 1)
    }

    pub fn length(&self) -> usize {
        self.length
    }

    /// How many tokens it predicts.
    pub fn tokens(&self) -> usize {
        self.sequences() * self.length
    }

    /// How many of those count in its loss.
    pub fn learned(&self) -> usize {
        self.targets().filter(|&target| target != u32::MAX).count()
    }

    pub(crate) fn inputs(&self) -> impl Iterator<Item = u32> {
        let inputs = self.tokens.chunks(self.length + 1).flat_map(|sequence| &sequence[..self.length]);
        inputs.map(|token| token & !Self::UNLEARNED)
    }

    /// `u32::MAX` where there is none.
    pub(crate) fn targets(&self) -> impl Iterator<Item = u32> {
        let targets = self.tokens.chunks(self.length + 1).flat_map(|sequence| &sequence[1..]);
        targets.map(|&token| if token & Self::UNLEARNED == 0 { token } else { u32::MAX })
    }
}
