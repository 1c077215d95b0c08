//! A Narwhal-style mempool (Danezis et al., EuroSys 2022): each validator disseminates its own
//! batches, and consensus orders only their digests.

pub mod dissemination;
pub mod pool;
mod recent;
mod unordered;
pub mod validity;
mod vouching;
