//! A seat: a staked prober that measures relays by using them.
//!
//! In each epoch a prober replays the draw and makes a [`Plan`]: one *visit* to each IP prefix that it
//! is drawn for, at a time that only it knows. A visit is what a user does. It opens a channel from
//! blind notes, connects, idles, and downloads something: a [`ShortProbe`]. Now and then a *long pull*
//! follows on the same stream. A [`Trace`] of when the bytes came gives the figure for each.
//!
//! The fetching is done by *measurers*: this process, and any other hosts of the same staker. Several
//! pull at once when one cannot fill the relay's link. Only afterwards does a report name the
//! channels, so that what they carried goes back to the seat.
//!
//! `docs/measurement.md` has the whole scheme.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod config;
mod error;
mod fleet;
mod host;
mod measurer;
mod naming;
mod origin;
mod page;
mod party;
mod plan;
mod probe;
mod round;
mod seat;
mod status;
mod trace;
mod visit;
mod wire;

pub use config::{Config, HostConfig, MeasurerConfig, RemoteMeasurer};
pub use error::StartError;
pub use host::{Host, host_key};
pub use naming::{Names, Unnamed};
pub use origin::{Download, Origin};
pub use plan::{Plan, PullKind, Visit};
pub use probe::ShortProbe;
pub use seat::{Conduct, Hooks, Notice, Prober, start};
pub use trace::{Trace, pull_window};
