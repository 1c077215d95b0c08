//! Defences against denial of service by unauthenticated peers, who are told apart by IP prefix.
//!
//! [`rate`] limits what they ask for, [`cpu`] the processor time that they take, and [`connections`]
//! how many are connected at once.

pub mod connections;
pub mod cpu;
pub mod rate;
