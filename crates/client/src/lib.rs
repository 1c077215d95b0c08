//! The paying side of Tollgate, in two layers on top of `tollgate-wallet`.
//!
//! - A [`Session`] spends channels at one relay.
//! - A [`Client`] finds relays, keeps paths through them funded and healthy, and offers them to
//!   applications as SOCKS5 and HTTP proxies, or as [`Client::connect`].
//!
//! It believes nothing that is not certified, pays only for bytes that its application has taken or
//! its relay has passed on, and logs no destination. `docs/design/traffic.md` has the design.
//!
//! ```no_run
//! use tokio::io::AsyncWriteExt;
//! use tollgate_client::{Client, Config};
//!
//! # async fn fetch(link: &str) -> Result<(), Box<dyn std::error::Error>> {
//! let config = Config { invite: Some(link.parse()?), ..Config::default() };
//! let client = Client::start(config.within("my-app".as_ref())).await?;
//! let mut connection = client.connect("example.org", 80).await?;
//! connection.write_all(b"GET / HTTP/1.0\r\n\r\n").await?;
//! # Ok(()) }
//! ```

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod bypass;
mod client;
mod config;
mod connection;
mod detour;
mod dial;
pub mod direct;
mod early_data;
mod error;
mod path;
mod proxy;
mod relays;
mod rest;
mod session;
mod stand_ins;
mod status;
mod stop;
mod tasks;
mod timers;
mod treasury;

pub use bypass::Bypass;
pub use client::{Addresses, Client};
pub use config::{Config, ConnectionHook, FailureHook, Hooks, HopsSource, RouteHook};
pub use connection::Connection;
pub use detour::{BadDetour, Detour, UpstreamProxy};
pub use dial::known_suffix;
pub use error::{ConnectError, CutUploads, StartError};
pub use path::Route;
pub use path::budget::{Means, TopUp, TopUpPolicy};
pub use proxy::Accepted;
pub use proxy::flows::{Flow, Flows};
pub use proxy::password::ProxyPassword;
pub use proxy::ports::KeptPorts;
pub use proxy::recipient::Recipient;
pub use proxy::uploads::Uploads;
pub use relays::FailureReason;
pub use relays::access::Access;
pub use relays::dial_log::start_dial_log;
pub use relays::membership::hears_of_restart;
pub use relays::roster::choice_weight;
pub use rest::Rest;
pub use session::Session;
pub use stand_ins::{Asker, StandIns};
pub use status::{HopStatus, Locked, PathStatus, Status};
pub use stop::{StopReason, StopReport};
pub use tollgate_session::paths::{Health, Hops, Stall};
pub use treasury::Treasury;

/// What the proxies read, for whoever tests it.
pub mod wire {
    pub use crate::proxy::framing::Framing;
    pub use crate::proxy::socks::socks_target;
    pub use crate::proxy::udp::Datagram;
}
