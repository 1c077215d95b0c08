//! A Narwhal-style mempool (Danezis et al., EuroSys 2022): each validator disseminates its own
//! batches, and consensus orders only their digests.

pub mod checking;
pub mod dissemination;
pub mod pace;
pub mod pool;
mod recent;
pub mod recent_delay;
mod unchecked;
mod unordered;
pub mod validity;
mod vouching;
