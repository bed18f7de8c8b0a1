//! The run's progress in plain words, for `status` and `monitor`.

use hivemesh_node::{Point, Progress, Rise};

use crate::words::{count, duration};

/// `1.2B of 50.0B tokens (2.4%), at 101.3k tokens/s; about 6 days to go`.
pub fn tokens_in_words(progress: &Progress) -> Option<String> {
    let done = progress.tokens? as f64;
    let mut text = match progress.planned_tokens.map(|planned| planned as f64) {
        Some(planned) => {
            format!("{} of {} tokens ({:.1}%)", count(done), count(planned), 100.0 * done / planned)
        }
        None => format!("{} tokens, with no planned end", count(done)),
    };
    if let Some(speed) = progress.tokens_per_s.filter(|_| !progress.has_ended) {
        text += &format!(", at {} tokens/s", count(speed));
        text.extend(progress.remaining_s.map(|left| format!("; about {} to go", duration(left))));
    }
    Some(text)
}

/// `3.210 bits a token (0.802 a byte) after 1.2B tokens`.
pub fn loss_in_words(point: Point) -> Option<String> {
    let (per_token, per_byte) = (point.bits_per_token?, point.bits_per_byte?);
    Some(format!(
        "{per_token:.3} bits a token ({per_byte:.3} a byte) after {} tokens",
        count(point.tokens as f64)
    ))
}

/// The warning about a loss that has risen, if it has.
pub fn loss_warning(progress: &Progress) -> Option<String> {
    progress.divergence.and_then(divergence_in_words).or_else(|| rise_in_words(progress.rise?))
}

fn divergence_in_words(Rise { best, latest }: Rise) -> Option<String> {
    Some(format!(
        "the run has diverged, and stopped itself: the held-out loss went from {} to {}; the organiser can `order rollback` \
         to a snapshot and lower the rate, or `order resume` to train on as it is",
        loss_in_words(best)?,
        loss_in_words(latest)?
    ))
}

fn rise_in_words(Rise { best, latest }: Rise) -> Option<String> {
    Some(format!(
        "the held-out loss has turned up, from {} to {}; the organiser can lower the rate, or roll back",
        loss_in_words(best)?,
        loss_in_words(latest)?
    ))
}
