//! What each command reads, does and prints.

mod add_data;
pub mod bench;
mod confirm;
mod data;
pub mod export;
mod give_up;
mod import;
pub mod init;
pub mod invite;
pub mod join;
pub mod key;
mod length;
pub mod local;
mod manifests;
mod missed_text;
mod mix;
pub mod monitor;
pub mod open;
pub mod order;
pub mod plan;
mod recover;
mod run_template;
pub mod sample;
mod sizes;
pub mod snapshots;
mod standing;
