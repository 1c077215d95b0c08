//! What can keep a prober or a host from starting.

use tollgate_wallet::WalletError;
use tollgate_web::ListenError;

/// Why a prober or a host could not start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum StartError {
    #[error("the prober has no link: set measurer.link_mbps, or add a host")]
    NoLink,
    #[error(
        "there is nothing to fetch through relays: set listen to an address that they can reach, \
         or name one in origins"
    )]
    NoOrigin,
    #[error("relays cannot reach the origin {0}: give this machine's public address, and a port")]
    BadOrigin(std::net::SocketAddr),
    #[error("{0} is not an https address")]
    BadUrl(String),
    #[error(transparent)]
    Listen(#[from] ListenError),
    #[error("a socket has no address: {0}")]
    Socket(std::io::Error),
    #[error(transparent)]
    Wallet(#[from] WalletError),
}
