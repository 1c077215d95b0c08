//! What a node needs from its operating system: private files that survive a power cut, the wall
//! clock, logs and a clean stop.

pub mod clock;
pub mod files;
pub mod home;
mod links;
pub mod memory_file;
#[cfg_attr(unix, path = "unix.rs")]
#[cfg_attr(windows, path = "windows.rs")]
mod os;
pub mod process;
#[cfg(unix)]
pub mod reserved;
pub mod testing;
pub mod text;
