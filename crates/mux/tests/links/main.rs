//! Whole sessions on simulated links.

mod crawling;
mod faults;
mod guards;
mod speed;
mod wire;
mod world;
