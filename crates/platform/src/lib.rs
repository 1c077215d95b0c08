//! What a node needs from its operating system: private files that survive a power cut, the wall
//! clock, logs and a clean stop.

pub mod clock;
pub mod files;
pub mod process;
pub mod testing;
