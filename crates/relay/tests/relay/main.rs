//! A real relay on loopback, with real tunnels and the real ledger, and no validators in between.

#![allow(clippy::unwrap_used, reason = "a failed step should fail its test")]

mod addresses;
mod backoff;
mod carrying;
mod datagrams;
mod dead_sites;
mod disks;
mod first_hops;
mod floods;
mod halts;
mod network_restarts;
mod new_limits;
mod offences;
mod priority;
mod punching;
mod restoring;
mod returning;
mod settling;
mod sharing;
mod sponsored;
mod udp_lanes;
mod unauthenticated;
mod world;
