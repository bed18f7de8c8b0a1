//! Witnesses: the many members who sign for how far a council's log has come. Nothing here does I/O.
//!
//! Raft orders a council's entries, but its voters are few and their disks may go back in time. So an entry counts only once a
//! majority of the council's [witnesses](list) has signed a [mark](mark) at or after it. A council that has lost its majority
//! [restarts](restart) in a new era, from a marked state, once enough witnesses have promised to sign nothing more for the
//! old one. The two quorums overlap, and each witness keeps a [record](record) of what it has signed, so a restart passes over
//! nothing that was confirmed. `docs/internals/custody.md` has the whole argument.

pub mod descent;
pub mod eras;
pub mod list;
pub mod mark;
#[cfg(test)]
#[path = "../../tests/unit/witness_model_check/mod.rs"]
mod model_check;
pub mod record;
pub mod restart;
#[cfg(test)]
#[path = "../../tests/unit/witness.rs"]
mod tests;

pub use descent::{Descent, Step};
pub use list::{Electorate, WitnessList};
pub use mark::{Ballot, Basis, Confirmation, EraPlace, Mark, OfferedState, Place, SignedMark};
pub use record::WitnessRecord;
pub use restart::{Canvass, Offer, Stance};
