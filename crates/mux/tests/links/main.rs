//! Whole sessions on simulated links.

mod crawling;
mod faults;
mod speed;
mod wire;
mod world;
