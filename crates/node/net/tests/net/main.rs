//! The network layer from outside, on virtual time but for `flood`.

mod access;
mod back_off;
mod calls;
mod compatibility;
mod connections;
mod crowds;
mod flood;
mod flows;
mod greed;
mod household;
mod ipv6;
mod narrow;
mod nat;
mod pacing;
mod priorities;
mod restarts;
mod routes;
mod sleep;
mod strangers;
mod support;
