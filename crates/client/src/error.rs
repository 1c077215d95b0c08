//! What can keep a client from starting or connecting. No error names a destination.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use tollgate_platform::files::FileError;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{Amount, NetworkId, Rivals, Timestamp};
use tollgate_transport::TunnelError;
use tollgate_uplink::CallError;
use tollgate_wallet::WalletError;
use tollgate_web::ListenError;

/// So many uploads were cut after their applications had closed.
#[derive(Debug, thiserror::Error)]
#[error(
    "uploads that may not have reached their sites, though their applications had finished: {0}"
)]
pub struct CutUploads(pub usize);

/// Why a client did not start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum StartError {
    #[error("no network: give an invitation with --invite, or a network file with --network")]
    NoNetwork,
    #[error(
        "foreign invitation: it is for network {invited:.12}, and this client is on {own:.12}; \
         give it a new wallet in another folder, or if the network was restarted, give its new file with --network"
    )]
    ForeignInvitation { invited: NetworkId, own: NetworkId },
    #[error(
        "unproven restart: the invitation or its relays say that the network was restarted, and a false restart could take \
         any credit that this wallet has or is given; get the network's file from those who run it, and give it with --network. \
         Keep the invitation, whose credit is still good"
    )]
    UnprovenRestart,
    #[error("{0} {advice}", advice = Rivals::ADVICE)]
    Rivals(Rivals),
    #[error("foreign invitation: its relays are not on the network that it names; ask for another")]
    ForeignRelays,
    #[error("none of the invitation's relays answered ({0}); try again, or ask for a newer one")]
    Unanswered(String),
    #[error("bad configuration: relays_at_once must be from 1 to 8")]
    RelaysAtOnce,
    #[error(
        "bad configuration: whoever can reach a proxy on {0} could spend your credit; set proxy_password, or \
         listen on 127.0.0.1"
    )]
    OpenProxy(SocketAddr),
    #[error(
        "every record of the relays that have seen this device's address is damaged, so two hops cannot hide it \
         from an exit. Restore the key's `.dialled` file from a recent backup, or accept that risk with \
         --accept-lost-dials; either way, first delete {0:?}"
    )]
    LostDials(Vec<PathBuf>),
    #[error(
        "this wallet was restored from its phrase or copied, and may not know which relays saw your address before. With \
         two hops, one of them could become your exit. Copy the old device's newest `wallet.dialled` to {0:?}. If the \
         key's file was copied too, or to accept that risk, start once with --accept-lost-dials"
    )]
    RestoredWithoutDials(PathBuf),
    #[error(transparent)]
    Listen(#[from] ListenError),
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Wallet(#[from] WalletError),
}

/// Why a connection was not made.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum ConnectError {
    #[error("no relay: none that is known can be used now, and others are being looked for")]
    NoRelay,
    #[error("no relay could be reached; check this device's connection, or use a newer invitation")]
    RelaysUnreachable,
    #[error(
        "frozen: a firewall stops each connection to the relays in use after a few kB, so pages crawl; others are \
         being looked for, and a newer invitation may help"
    )]
    Frozen,
    #[error(
        "frozen exit: a firewall stops each connection to it after a few kB, so what began there crawls; start that \
         again, or use `--hops auto`, which can go round"
    )]
    FrozenExit,
    #[error("no exit: none that is known allows this destination")]
    NoExit,
    #[error(
        "no private exit: with two hops an exit must not see this device's address, and every known one has \
         or would; others are being looked for, and a newer invitation may help"
    )]
    NoPrivateExit,
    #[error(
        "the relays say that the network was restarted; get its new file from those who run it, and give it with \
         --network. Your credit is kept"
    )]
    Restarted,
    #[error(
        "empty wallet: an allowance brings more by itself at {}; to go on before then, buy credit or redeem a gift",
        .0.utc()
    )]
    AwaitsAllowance(Timestamp),
    #[error(transparent)]
    Wallet(#[from] WalletError),
    #[error(transparent)]
    Relay(#[from] TunnelError),
    #[error("the application hung up: {0}")]
    Application(Arc<std::io::Error>),
    #[error("the client has stopped")]
    Stopped,
}

impl ConnectError {
    pub(crate) fn is_empty_wallet(&self) -> bool {
        matches!(self, Self::Wallet(WalletError::Empty { .. }) | Self::AwaitsAllowance(_))
    }

    /// Whether it is a lack of credit, and the wallet now has enough.
    pub(crate) fn is_cured_by(&self, free: Amount) -> bool {
        matches!(self, Self::Wallet(WalletError::Empty { needed, .. }) if free >= *needed)
    }

    pub(crate) fn is_ledger_unreachable(&self) -> bool {
        use CallError::Unanswered;
        matches!(self, Self::Wallet(WalletError::Ledger(Unanswered(RpcError::Unreachable))))
    }
}

impl From<CallError> for ConnectError {
    fn from(error: CallError) -> Self {
        Self::Wallet(error.into())
    }
}
