//! The copies of saved parts on a member's disk: what one is, how it is kept, and on what proof it may be dropped.
//!
//! Nothing here knows how a council comes to its record. `custody` asks for that, and hands it in as a
//! [`SaveStatus`](copy::SaveStatus).
//!
//! | module | has |
//! | --- | --- |
//! | [`checkpoint_store`] | the files, with their index, quotas and scrubbing |
//! | [`copy`], [`checkpoint`] | what is in them |
//! | [`receipt`] | a holder's signed word that it has synced them |
//! | [`lineage`] | which older versions a save descends from, and so replaces |
//! | [`allowance`] | how much training an owner may claim between two saves |

pub mod allowance;
pub mod checkpoint;
pub mod checkpoint_store;
pub mod codec;
pub mod copy;
pub mod date;
pub mod limits;
pub mod lineage;
pub mod receipt;
