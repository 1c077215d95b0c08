//! The engine's tests, in one program: it is slow to link.

mod chain;
mod dropped_branches;
mod eras;
mod greed;
mod harness;
mod hidden_rollbacks;
mod overload;
mod random_faults;
mod scenarios;
mod sockets;
mod torn_writes;
mod wall_clock;
