//! Whole sessions on simulated links.

mod faults;
mod speed;
mod wire;
mod world;
