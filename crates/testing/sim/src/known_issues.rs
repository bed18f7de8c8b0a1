//! The README's known issues that a seed can meet. Such a seed names the issue, and never passes plainly.

/// Each is how its row or its section begins.
pub const PATIENT_OWNER: &str = "A patient owner spoils its parts";
pub const TWO_TRAINERS: &str = "One of only two trainers reverses its gradients";
pub const FALSE_WEIGHTS: &str = "A lying owner serves other weights than its version names";
pub const SLOW_OWNER: &str = "A starved processor or link looks like a dead one";

pub fn met(issue: &str) -> String {
    format!("it met the known issue \"{issue}\"")
}
