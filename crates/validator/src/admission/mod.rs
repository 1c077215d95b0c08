//! Admission control: who pays for a transaction, where it queues, and how it gets into a batch.

pub mod backlog;
pub mod backups;
pub mod batcher;
pub mod bonded;
pub mod charges;
pub mod fair_queue;
pub mod grace;
mod headroom;
mod lag;
pub mod precheck;
pub mod proof_of_work;
mod proposals;
pub mod queue;
pub mod quota;
pub mod rate_limits;
pub mod read_barrier;
pub mod service;
