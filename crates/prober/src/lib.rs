//! A seat: a staked prober that measures relays by using them.
//!
//! In each epoch a seat replays the draw and makes a [`Plan`]: one *visit* to each address that it
//! is drawn for, at a moment that only it knows. A visit is what a user does. It opens a channel
//! from blind notes, connects, idles, and fetches something. That first fetch is its *turn*, and
//! the speed of its later part ([`Trace`]) is the seat's vote. An auditor stays for a few more
//! fetches, and also reports the speed of those at the end.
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
mod plan;
mod round;
mod seat;
mod status;
mod tally;
mod trace;
mod visit;
mod wire;

pub use config::{Config, HostConfig, MeasurerConfig, RemoteMeasurer};
pub use error::StartError;
pub use host::{Host, host_key};
pub use naming::{Names, Unnamed};
pub use origin::Origin;
pub use plan::{Fetch, Plan, Visit};
pub use seat::{Conduct, Hooks, Notice, Prober, start};
pub use trace::Trace;
