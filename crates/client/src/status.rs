//! A client at one moment. Its page, its metrics and `/v1/status` are all made from this.

use serde::Serialize;
use tollgate_protocol::{
    AccountId, Amount, ByteCount, Epoch, EraNumber, NetworkId, Rate, RelayId, Rivals, Timestamp,
    UpgradeNotice, Version,
};
use tollgate_session::paths::Health;
use tollgate_wallet::{Balance, HeldAllowance};

/// How a client stands. It names no address and no destination.
#[derive(Clone, Debug, Serialize)]
pub struct Status {
    /// The network that it is on.
    pub network: NetworkId,
    /// Where to send it credit.
    pub account: AccountId,
    /// The epoch that it should be by now.
    pub epoch: Option<Epoch>,
    /// Whether a connection could be made at once, by a path that no firewall freezes.
    pub ready: bool,
    /// What last went wrong, unless something has gone right since.
    pub trouble: Option<String>,
    /// Whether that was a lack of credit for a new channel.
    pub is_out_of_credit: bool,
    /// Credit that it has and cannot use, if that is why it is not ready.
    pub locked: Option<Locked>,
    /// Whether its relays say that the network was restarted.
    pub is_restarted: bool,
    /// Whether it is the relays that have failed it, if it is not ready. Otherwise it is still connecting, or
    /// `trouble` names what else is in the way.
    #[serde(skip)]
    pub have_relays_failed: bool,
    /// Whether its relays answer, and the ledger behind them does not.
    #[serde(skip)]
    pub may_have_halted: bool,
    /// Whether this program is out of date.
    pub upgrade: Option<UpgradeNotice>,
    /// What the ledger has lost, if the client has lately seen it go back.
    pub went_back: Option<tollgate_uplink::WentBack>,
    /// The newest era that it knows.
    pub era: EraNumber,
    /// Two eras that both follow that one.
    pub rivals: Option<Rivals>,
    /// The most that it has, once its wallet has caught up with the ledger. Another device may have spent some.
    pub balance: Option<Balance>,
    /// The credit that renews, and when it next does.
    pub allowances: Vec<HeldAllowance>,
    /// Its paths, the one that a new site would get first.
    pub paths: Vec<PathStatus>,
    /// Whether its paths have two hops because the network has users enter through relays that are no exits.
    pub enters_by_volunteers: bool,
    /// How many relays it knows.
    pub known_relays: usize,
    /// The relays that it is keeping away from, and why.
    pub avoided: Vec<(RelayId, String)>,
    /// Connections that applications have asked for since it started.
    pub connections: u64,
    /// Those of them that it gave up on.
    pub failed_connections: u64,
    /// Uploads that may not have reached their sites, in this run or the last.
    pub cut_uploads: u64,
    /// When the latest of those was cut, or was last known to be on its way.
    pub last_cut_ms: Option<Timestamp>,
    /// Times that a relay failed or was left.
    pub departures: u64,
}

/// Credit in channels whose relays cannot be used.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Locked {
    /// How much.
    pub amount: Amount,
    /// When the last of it comes back, if its relays do not close those channels sooner.
    pub until_ms: Timestamp,
}

/// One path.
#[derive(Clone, Debug, Serialize)]
pub struct PathStatus {
    /// Nearest first.
    pub hops: Vec<HopStatus>,
    /// How it is doing.
    pub health: Health,
    /// Connections on it now.
    pub streams: usize,
    /// Downloaded through it.
    pub received_bytes: ByteCount,
    /// To its exit and back, smoothed.
    pub round_trip_ms: Option<u128>,
    /// What it has delivered lately, once a download has been timed.
    pub speed_bps: Option<Rate>,
}

/// One relay of a path.
#[derive(Clone, Debug, Serialize)]
pub struct HopStatus {
    /// Which.
    pub relay: RelayId,
    /// Its verified score, if it has one.
    pub score_bps: Option<Rate>,
    /// The protocol version that is spoken with it.
    pub version: Version,
    /// What its channels can still pay for.
    pub prepaid_bytes: ByteCount,
}
