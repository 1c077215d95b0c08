//! A prober: a staked node that measures relays by using them.
//!
//! In each epoch a prober replays the draw and makes a [`Plan`]: one *probe* to each IP prefix that it
//! is drawn for, at a time that only it knows. A probe is what a user does. It opens a channel from
//! blind notes, connects, idles, and downloads something: a [`ShortProbe`]. Now and then a *long pull*
//! follows on the same stream. A [`Trace`] of when the bytes came gives the figure for each.
//!
//! The fetching is done by *measurers*: this process, and any other hosts of the same staker. Several
//! pull at once when one cannot fill the relay's link, and other probers join them as *partners* when they
//! all cannot. Only afterwards does a report disclose the channels, so that what they carried goes back to
//! the prober.
//!
//! In an epoch with a census, the measurers are also *sinks*: they take bytes from many relays at once.
//!
//! `docs/spec/scores.md` has the whole scheme.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod census;
mod channels;
mod config;
mod dial_policy;
mod disclosure;
mod epoch;
mod error;
mod fault;
mod first_hops;
mod hooks;
mod host;
#[cfg(test)]
mod launch;
mod limit;
mod measurer;
mod origin;
mod page;
mod paid_flow;
mod plan;
mod pool;
mod probe;
mod prober;
mod round;
mod short_probe;
mod standstill;
mod state;
mod status;
mod target;
mod team;
mod timers;
mod trace;
mod wire;

pub use census::{SinkCredentials, SinkJob, SinkOutcome, SinkTarget};
pub use config::{Config, HostConfig, MeasurerConfig, RemoteMeasurer, check_origin};
pub use disclosure::{Disclosures, UndisclosedChannels};
pub use error::StartError;
pub use hooks::{Conduct, Hooks, ProbeNotice, TeamNotice};
pub use host::{Host, host_key};
pub use origin::{Download, Origin};
pub use plan::{Plan, PlannedProbe, PullKind, SpareRoom};
pub use probe::fills;
pub use prober::{Prober, start, start_with};
pub use short_probe::ShortProbe;
pub use team::{Reading, Tally, team_link};
pub use trace::{Trace, pull_window};
