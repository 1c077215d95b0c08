//! What the committee signs with its threshold keys, and when this validator adds its share.

pub mod blocking;
pub mod checkpoints;
pub mod deals;
mod descriptors;
pub mod directory;
pub mod gateway;
pub mod heartbeats;
mod joins;
pub mod mint;
mod mint_queue;
mod mint_window;
pub mod prefixes;
pub mod validator_list;
