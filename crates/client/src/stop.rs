//! Why a client stops, and what came of it.

use tollgate_wallet::WalletError;

use crate::error::CutUploads;

/// Why a client [stops](crate::Client::stop_for).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StopReason {
    /// Its channels stay open, so the next start needs no ledger.
    Quit,
    /// The channels in use are closed. The next start collects the change.
    Leave,
    /// Another client is about to follow the network to a new log. New connections
    /// [wait for that one](crate::Config::kept_ports).
    Restart,
}

/// What a stop could not do. The client has stopped all the same.
#[derive(Debug)]
#[must_use]
pub struct StopReport {
    /// Whether every upload whose application had closed was delivered.
    pub uploads: Result<(), CutUploads>,
    /// Whether the wallet was saved.
    pub wallet: Result<(), WalletError>,
}
