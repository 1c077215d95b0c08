//! TLS 1.3 with a pinned key, dressed as a browser's visit to a web site.
//!
//! The idea is REALITY's (<https://github.com/XTLS/REALITY>): the client proves in its hello's session
//! id that it knows the server's secret, and the server hands anyone else to a real site. Here an
//! unmodified rustls makes the handshake at both ends, and its first flights are translated on their
//! way to the wire and back. That adds no round trip, and later records are TLS's own.
//!
//! ```text
//!  client's rustls            on the wire                             server's rustls
//!  inner hello ────▶ a browser's hello, with the same random ───────▶ inner hello, rebuilt
//!                    and key shares; session id = proof
//!  inner hello, ◀─── the site's kind of hello, with the same ◀─────── inner hello
//!    rebuilt         random and key share
//!  certificate ... ◀ the same, in records of the site's sizes ◀────── certificate ... Finished
//!  Finished ────────────────────────────────────────────────────────▶
//! ```
//!
//! TLS's transcript covers the inner hellos. The proof and the flight's tag cover those on the wire,
//! but not the records around them, which TLS leaves open to change.

mod binding;
mod browser;
mod client;
mod flight;
mod hello;
mod identity;
mod inner;
mod keys;
pub(crate) mod quic;
mod records;
mod sample;
mod server;
mod shape;
mod traffic;

pub(crate) use client::seed_keys;
pub use client::{ClientStream, connect};
pub use identity::{ServerInfo, TlsIdentity};
pub use sample::SiteKey;
pub use server::{ProvedHello, Recognition, ServerStream};
pub use shape::{Shape, UnfitSite};

#[cfg(test)]
mod tests;
