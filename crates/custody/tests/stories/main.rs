//! Known races and faults, each told as a story. The referee checks safety throughout every one.

#![allow(clippy::unwrap_used, dead_code)]

mod failover;
mod founding;
mod referee;
mod swarm;
mod tenant;
