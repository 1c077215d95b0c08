//! What the committee signs with its threshold keys, and when this validator adds its share.

pub mod checkpoints;
pub mod directory;
pub mod gateway;
pub mod mint;
mod mint_queue;
mod mint_window;
pub mod validator_list;
