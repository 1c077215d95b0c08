//! The engine's tests, in one program: it is slow to link.

mod ambushes;
mod chain;
mod greed;
mod scenarios;
mod sockets;
mod stage;
mod storms;
mod wall_clock;
