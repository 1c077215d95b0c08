//! What a command and an owner say to each other, as JSON behind a length.
//!
//! Each first proves that it has the wallet's key, since another user may have reached the socket, or taken its
//! name. A connection then carries one request, any reports on the way, and one reply.

use std::ffi::OsString;
use std::io;
use std::time::Duration;

use anyhow::anyhow;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Notify, mpsc};
use tokio::time::{sleep, timeout};
use tollgate_platform::home::Stream;
use tollgate_protocol::{AccountId, AccountState, Amount, NetworkId, SecretKey};
use tollgate_wallet::{
    Balance, Collected, GiftRequest, Gifts, Invitation, Movement, Order, Origin, RequestId,
    Statement, Summary, Transfer,
};

use super::service::Service;
use crate::Cause;

/// `data` is always the folder that has the key's record, as an absolute path.
#[derive(Clone, Serialize, Deserialize)]
pub enum Request {
    Genesis,
    /// An encoded request for a validator.
    Ledger(Vec<u8>),
    Balance {
        data: OsString,
    },
    History {
        data: Option<OsString>,
    },
    Send {
        request: RequestId,
        to: AccountId,
        amount: Amount,
        origin: Origin,
    },
    /// `run` is that of an earlier [`Report::Begun`].
    SendList {
        lines: Vec<Transfer>,
        again: bool,
        run: Option<u32>,
    },
    Give(GiftRequest),
    GiveMany(Order),
    GiftSummaries,
    Gifts {
        name: String,
        action: GiftsAction,
    },
    /// Gives the single invitations that are waiting these relays.
    RefreshSingles(Invitation),
    /// An encoded action that is no payment.
    Act {
        request: RequestId,
        action: Vec<u8>,
    },
    /// Has a running client move all its notes and purses to its account.
    Collect,
    Invite,
    Redeem {
        link: String,
    },
    Restore {
        data: OsString,
    },
    StepDown,
    /// Only brings the wallet up to date with the ledger.
    FollowLedger,
    /// Has notes put back into the account, if it can then send this much.
    Release(Amount),
    /// Fails if the history must be confirmed before an id is paid.
    CheckHistory,
    ConfirmHistory,
    /// For a machine that knows no relays.
    BuyInvitation(RequestId),
    CollectAllowances,
    /// Counts the allowances that the account gives and no campaign here has.
    CountUnlisted,
    RevokeUnlisted,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum GiftsAction {
    Read,
    Reclaim,
    Refresh,
    /// Sets the most that each link pays in all, or lifts that limit.
    Cap(Option<Amount>),
    /// Ends the allowances of the links with these numbers, or of all.
    Revoke(Option<Vec<u32>>),
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    Done,
    /// It will be done when the client has joined.
    Later,
    /// The owner is a command that cannot help, and will soon be gone.
    Busy,
    Encoded(Vec<u8>),
    Statement(Statement),
    /// `remarks` say what else there is to know.
    History {
        movements: Vec<Movement>,
        remarks: Vec<String>,
    },
    /// For the page, which acknowledges the request itself.
    Gift {
        request: RequestId,
        link: String,
    },
    Gifts(Gifts),
    Summaries(Vec<Summary>),
    Account(AccountState),
    /// There is none from an owner that has only the account.
    Collected(Option<Balance>),
    Invitation(Invitation),
    Allowances(Collected),
    Count(usize),
}

impl Reply {
    pub const WRONG: &str = "the wallet is in use by another version of Tollgate";
}

/// Something that the user must have been shown before the owner goes on.
#[derive(Serialize, Deserialize)]
pub enum Report {
    Begun {
        run: u32,
    },
    /// A single payment is line 1. `balance` is the account's.
    Sent {
        transfer: Transfer,
        balance: Amount,
        is_repeat: bool,
    },
    Redeemed(Amount),
    /// `copies` names the file that has the link too.
    Gave {
        request: RequestId,
        link: String,
        copies: String,
        is_repeat: bool,
    },
    /// Gifts are about to be paid for under this name.
    Ordered {
        name: String,
    },
    Made {
        gifts: Gifts,
        is_repeat: bool,
    },
}

#[derive(Serialize, Deserialize)]
enum Answer {
    /// The owner is still at work.
    Alive,
    Report(Report),
    Reply(Result<Reply, OwnersError>),
}

/// Why the owner failed.
#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct OwnersError {
    pub cause: Cause,
    message: String,
}

/// A connection to someone who has the key.
pub struct Peer(Box<dyn Stream>);

/// The owner's end, while it works on a request.
pub struct Reporter<'a> {
    to: mpsc::UnboundedSender<Answer>,
    shown: &'a Notify,
}

impl Peer {
    /// How long an owner may be silent. A client that is stopping is, for about 40 s at most.
    pub const TIMEOUT: Duration = Self::HEARTBEAT.saturating_mul(Self::MISSED_HEARTBEATS);
    const HEARTBEAT: Duration = Duration::from_secs(5);
    const MISSED_HEARTBEATS: u32 = 12;

    pub async fn call(stream: Box<dyn Stream>, key: &SecretKey) -> io::Result<Self> {
        Self::meet(stream, key, "caller", "owner").await
    }

    pub async fn answer(stream: Box<dyn Stream>, key: &SecretKey) -> io::Result<Self> {
        Self::meet(stream, key, "owner", "caller").await
    }

    /// Makes a request, which is refused unless the owner is on this `genesis`. The outer error is the connection's.
    pub async fn exchange(
        &mut self,
        genesis: Option<NetworkId>,
        request: Request,
        show: &mut (dyn FnMut(Report) -> anyhow::Result<()> + Send),
    ) -> io::Result<anyhow::Result<Reply>> {
        write(&mut self.0, &(genesis, request)).await?;
        loop {
            match self.next_answer().await? {
                Answer::Alive => {}
                Answer::Reply(reply) => return Ok(reply.map_err(|error| anyhow!(error))),
                Answer::Report(report) => match show(report) {
                    Ok(()) => self.0.write_u8(0).await?,
                    Err(error) => return Ok(Err(error)),
                },
            }
        }
    }

    /// Answers a request. The work ends at once if the caller hangs up.
    pub async fn serve(self, service: &Service) -> io::Result<()> {
        let (mut from, mut to) = tokio::io::split(self.0);
        let request = read(&mut from).await;
        let (answers, mut unsent) = mpsc::unbounded_channel();
        let shown = Notify::new();
        let reporter = Reporter { to: answers, shown: &shown };
        let hung_up = async {
            while from.read_u8().await.is_ok() {
                shown.notify_one();
            }
        };
        let work = async {
            let reply = match request {
                Ok((genesis, request)) => {
                    service.handle_for(genesis, request, Some(&reporter)).await
                }
                Err(error) => Err(anyhow!("{} ({error})", Reply::WRONG)),
            };
            let explain =
                |error| OwnersError { cause: Cause::of(&error), message: format!("{error:#}") };
            reporter.to.send(Answer::Reply(reply.map_err(explain))).ok();
        };
        let answering = async {
            while let Some(answer) =
                timeout(Self::HEARTBEAT, unsent.recv()).await.unwrap_or(Some(Answer::Alive))
            {
                write(&mut to, &answer).await?;
            }
            Ok(())
        };
        tokio::select! {
            biased;
            () = hung_up => Ok(()),
            ((), written) = async { tokio::join!(work, answering) } => written,
        }
    }

    /// It counts heartbeats and not time, since this process too may be suspended.
    async fn next_answer(&mut self) -> io::Result<Answer> {
        let silence = async {
            for _ in 0..Self::MISSED_HEARTBEATS {
                sleep(Self::HEARTBEAT).await;
            }
        };
        tokio::select! {
            answer = read(&mut self.0) => answer,
            () = silence => Err(io::ErrorKind::TimedOut.into()),
        }
    }

    async fn meet(
        mut stream: Box<dyn Stream>,
        key: &SecretKey,
        own_role: &str,
        their_role: &str,
    ) -> io::Result<Self> {
        let proof = |role, challenge: [u8; 32]| key.derive("tollgate/owner/1", &(role, challenge));
        let challenge = tollgate_runtime::random::<[u8; 32]>();
        let mut theirs = [0; 32];
        stream.write_all(&challenge).await?;
        stream.read_exact(&mut theirs).await?;
        stream.write_all(&proof(own_role, theirs)).await?;
        stream.read_exact(&mut theirs).await?;
        if !bool::from(theirs.ct_eq(&proof(their_role, challenge))) {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        Ok(Self(stream))
    }
}

impl Reporter<'_> {
    /// Returns once the caller has shown it.
    pub async fn report(&self, report: Report) {
        self.to.send(Answer::Report(report)).ok();
        self.shown.notified().await;
    }
}

async fn write(to: &mut (impl AsyncWrite + Unpin), value: &impl Serialize) -> io::Result<()> {
    let bytes = serde_json::to_vec(value)?;
    to.write_all(&[&(bytes.len() as u64).to_be_bytes(), &bytes[..]].concat()).await
}

async fn read<T: DeserializeOwned>(from: &mut (impl AsyncRead + Unpin)) -> io::Result<T> {
    let length = from.read_u64().await?;
    let mut bytes = Vec::new();
    from.take(length).read_to_end(&mut bytes).await?;
    Ok(serde_json::from_slice(&bytes)?)
}
