//! The trunk's and the experts' arithmetic on a graphics card, through the Vulkan driver that games use.
//!
//! | for | read |
//! | --- | --- |
//! | when a node uses its card, and when it stops | `card.rs` |
//! | how steps share its memory | `room.rs` |
//! | the comparison with the processor | `checked.rs` |
//! | the check of every result | `checksum.rs` |
//! | which of the experts' jobs it takes | `experts.rs` |
//! | the shaders | `arithmetic/` |
//! | the child process that loads the driver | `driver/` |

#![allow(clippy::disallowed_methods, reason = "it faces the real machine, and the simulator never runs it")]

mod arithmetic;
mod card;
mod checked;
mod checksum;
mod driver;
mod experts;
mod room;
mod session;
mod trial;

pub use arithmetic::{Gpu, Tile};
pub use card::{Card, CardConfig, CardStatus};
pub use checked::{Checked, Comparison, ERROR_MAX};
pub use driver::child::serve;
pub use driver::process::{Failure, hide_window};
pub use experts::Experts;
pub use session::Traffic;
pub use trial::Trial;
