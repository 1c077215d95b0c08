//! State sync: keeps the files of [`storage`](crate::storage) whole, by fetching from peers
//! whatever is missing or damaged and checking it against a digest or a certificate.

pub mod batches;
pub mod epochs;
pub mod eras;
pub mod idle;
pub mod nullifiers;
pub mod peers;
pub mod snapshots;
pub mod torn;
