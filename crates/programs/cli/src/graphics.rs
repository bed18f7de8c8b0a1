//! Whether training uses a graphics card, and why not.

/// What does a node's arithmetic, and why.
pub fn in_words() -> String {
    "the processor; this build leaves the graphics card alone".into()
}
