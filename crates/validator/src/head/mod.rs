//! The head of the log, and those who remember it outside the validators' disks. See `docs/design/validators.md`.

pub mod appointment;
mod backed_up;
pub mod chain;
pub mod copies;
pub mod cosignatures;
pub mod notices;
pub mod service;
