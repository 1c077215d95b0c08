//! What requests cost a validator, and the one proof of work: hashcash, over keyed BLAKE3.
//!
//! Work is the last way to pay, after fees and free allowances. It is for those who have no credit
//! to show, such as a newcomer, or anyone who reads. A validator that wants it sends a [`Challenge`],
//! and takes each solution once. That happens in two places:
//!
//! - **For a request**, in [`RpcError::WorkRequired`](crate::rpc::RpcError::WorkRequired). The sender
//!   repeats the request with the proof appended. Relays forward both unread, so the user pays.
//! - **For a connection** from an address that has used up its CPU time, since a validator closes
//!   those unread. The caller's first byte is [`Challenge::ASK`], the validator sends a challenge, and
//!   the caller sends the nonce. The connection then has [`Challenge::CONNECTION_TIME`] to itself.

use std::time::Duration;

use crate::census::CensusReport;
use crate::rpc::Request;
use crate::swap::{SwapAction, SwapTx};
use crate::{Action, AllowanceAction, Body, Digest, Note, Query, Reports, Transaction};

message! {
    /// A validator's demand for work.
    #[derive(Copy, PartialOrd, Ord)]
    pub struct Challenge {
        /// Random, and changed every minute. So a proof is good at one validator, and not for long. Its first
        /// bytes [name](Challenge::setter) that validator.
        pub seed: u128,
        /// How many hashes a solution takes, on average.
        pub hashes: u64,
    }

    /// A solved challenge.
    #[derive(Copy, PartialOrd, Ord)]
    pub struct ProofOfWork {
        /// What was asked.
        pub challenge: Challenge,
        /// What the search found.
        pub nonce: u64,
    }
}

impl Challenge {
    /// The length of its encoding.
    pub const BYTES: usize = 24;
    /// Opens a connection that offers to pay. Neither HTTP nor TLS begins with it.
    pub const ASK: u8 = 0xF2;
    /// The price of a connection: about 60 ms.
    pub const CONNECTION_HASHES: u64 = 1 << 21;
    /// What that buys: several hundred requests, or several megabytes of claims.
    pub const CONNECTION_TIME: Duration = Duration::from_millis(25);
    /// The price of a microsecond of [`Request::cost_us`]. A hash takes about 30 ns, so the sender
    /// works about as long as the largest committee does in all.
    pub const HASHES_PER_US: u64 = 1024;
    /// The price's multiple at an address that has lately sent forgeries. Its signatures are
    /// checked in small batches, and a note checked alone takes six times as long.
    pub const FORGERY_SURCHARGE: u64 = 8;

    /// How the id begins of the validator that will take its solution.
    pub fn setter(self) -> [u8; 4] {
        (self.seed as u32).to_le_bytes()
    }

    /// Tries these nonces. It blocks.
    pub fn search(self, mut nonces: impl Iterator<Item = u64>) -> Option<ProofOfWork> {
        let key = Digest::of("tollgate/work/1", &self);
        let target = u64::MAX / self.hashes.max(1);
        let nonce = nonces.find(|nonce| {
            let hash = blake3::keyed_hash(&key.0, &nonce.to_le_bytes());
            u64::from_be_bytes(Digest(hash.into()).prefix()) <= target
        })?;
        Some(ProofOfWork { challenge: self, nonce })
    }
}

impl ProofOfWork {
    /// Whether its nonce solves its challenge.
    pub fn is_valid(&self) -> bool {
        self.challenge.search(std::iter::once(self.nonce)).is_some()
    }
}

// Microseconds of one core.
const REQUEST: usize = 60;
const LOOKUP: usize = 4;
const LOOKUP_ON_DISK: usize = 30;
const SIGNATURE: usize = 7;
const PURCHASE_KEY: usize = 22;
const NOTE: usize = 220;
const PAIRING: usize = 1200;
/// Reading the accounts of a whole batch of gifts, which adds little to the answer.
const GIFT_BATCH: usize = 250;
/// As much as a transfer's fee pays for, so one that succeeds costs nothing more, and one that is
/// refused costs as much as it can.
const TRANSFER: usize = 960;
/// Charged for memory, to what leaves records in the ledger and pays no fee. It holds such records to
/// 100 a second for each validator's whole allowance, where their CPU time would allow 15,000.
const RECORD: usize = 10_000;
/// About 60 ms of work for 256 bytes, once the free allowance is used up. That is too dear to carry traffic.
const LETTER: usize = 2_000;

impl Note {
    /// The price of looking for one in the files of notes issued.
    pub const LOOKUP_US: u64 = LOOKUP_ON_DISK as u64;
    /// The price of signing one.
    pub const SIGNING_US: u64 = NOTE as u64;
}

impl Request {
    /// Its highest price, in microseconds of a validator's time. Requests with none are only rate-limited.
    pub fn cost_us(&self) -> u64 {
        match self {
            Self::Submit(transaction) | Self::Withdraw(transaction) => transaction.cost_us(),
            Self::Discover(_) | Self::Inquire(_) => PAIRING as u64,
            Self::Mint(_, notes) => Note::LOOKUP_US * notes.len() as u64,
            _ => 0,
        }
    }

    /// The most work that an honest validator asks for it.
    pub fn max_hashes(&self) -> u64 {
        let cost_us = self.transaction().map_or(self.cost_us(), Transaction::max_cost_us);
        cost_us * Challenge::HASHES_PER_US
    }
}

impl Transaction {
    /// Roughly the microseconds that it costs the validator that takes it in, from its request to its
    /// proof, and then its notes' signatures if it buys any.
    ///
    /// This is a price. It is not the weight by which validators bound a batch, which leaves out the
    /// request, the mint and memory. They are kept apart so that a new price never changes which
    /// batches are valid.
    pub fn cost_us(&self) -> u64 {
        let own = match self {
            Self::Claims(claims) => {
                claims_us(claims.unverified().receipts.len(), claims.unverified().close.len())
            }
            Self::Pay(pay) => SIGNATURE + PURCHASE_KEY + NOTE * pay.unverified().notes.len(),
            // It has no fee. Each note leaves a nullifier on disk, and can then be withdrawn afresh.
            Self::Reclaim(reclaim) => RECORD + (NOTE + RECORD / 8) * reclaim.notes.len(),
            Self::Account(tx) => match &tx.unverified().action {
                Action::Withdraw(withdrawal) => SIGNATURE + NOTE * withdrawal.notes.len(),
                Action::Deposit(deposit) => RECORD + (NOTE + RECORD / 8) * deposit.notes.len(),
                Action::Transfer { .. }
                | Action::NamedTransfer { .. }
                | Action::AliasedTransfer { .. } => TRANSFER,
                Action::Swap(
                    SwapAction::Lock(_) | SwapAction::NamedLock(..) | SwapAction::Refund(_),
                ) => TRANSFER,
                Action::Allowance(AllowanceAction::Collect(_)) => TRANSFER,
                Action::Allowance(action) => RECORD + action.gifts(),
                _ => RECORD,
            },
            Self::Reports(reports) => reports_us(reports.unverified()),
            Self::Census(report) => census_us(report.unverified()),
            Self::Swap(SwapTx::Unlock(..)) => LOOKUP,
            Self::Swap(SwapTx::Post(..)) => LETTER,
            Self::Query { query: Query::Swap(query), .. } => LOOKUP * query.items(),
            Self::Query { query: Query::Allowances(query), .. } => LOOKUP * query.items(),
            Self::Beacon(_) => PAIRING,
            Self::Gifts(tx) => {
                TRANSFER + SIGNATURE * tx.unverified().keys().len().saturating_sub(1)
            }
            Self::Query { query: Query::Gifts(ids), .. } => GIFT_BATCH * ids.len(),
            Self::Query {
                query: Query::Sink(..) | Query::Counted(..) | Query::Generations | Query::Entry,
                ..
            } => LOOKUP,
            Self::Query {
                query: Query::Accounts(ids) | Query::Purses(ids) | Query::Sponsored(ids),
                ..
            } => LOOKUP * ids.len(),
            Self::Query { query: Query::Executed(ids), .. } => LOOKUP * ids.len(),
            Self::Query { query: Query::Channels(ids), .. } => LOOKUP * ids.len(),
            Self::Query { query: Query::Committee(..) | Query::Relay(_), .. } => LOOKUP,
            Self::Query { query: Query::Roots(_), .. } => LOOKUP * Self::MAX_ITEMS,
            Self::Query { query: Query::Notes(ids), .. } => LOOKUP_ON_DISK * ids.len(),
            Self::Query { query: Query::Issued(notes), .. } => LOOKUP_ON_DISK * notes.len(),
        };
        (REQUEST + own) as u64
    }

    /// The most that it may be charged. A question about a past era's note reads a page for each era since, and one
    /// about idle channels or the archive a page for each that it finds.
    pub fn max_cost_us(&self) -> u64 {
        const DISK_SURCHARGE: u64 = 8;
        let surcharge = match self {
            Self::Reclaim(_)
            | Self::Query {
                query:
                    Query::Notes(_)
                    | Query::Issued(_)
                    | Query::Channels(_)
                    | Query::Accounts(_)
                    | Query::Purses(_)
                    | Query::Executed(_),
                ..
            } => DISK_SURCHARGE,
            _ => self.forgery_surcharge(),
        };
        self.cost_us() * surcharge
    }

    /// The multiple of its price that is asked of an address that has lately sent forgeries.
    pub fn forgery_surcharge(&self) -> u64 {
        match self {
            Self::Pay(_) => Challenge::FORGERY_SURCHARGE,
            _ => 1,
        }
    }
}

impl Body {
    /// [`Transaction::cost_us`], for the kinds that are sent under a bond.
    pub fn bonded_cost_us(&self) -> Option<u64> {
        let own = match self {
            Self::Claims { receipts, close, .. } => claims_us(receipts.len(), close.len()),
            Self::Reports { reports, .. } => reports_us(reports),
            Self::Census { report, .. } => census_us(report),
            _ => return None,
        };
        Some((REQUEST + own) as u64)
    }
}

fn claims_us(receipts: usize, closes: usize) -> usize {
    SIGNATURE * receipts + LOOKUP * closes
}

fn census_us(report: &CensusReport) -> usize {
    const TOTALS_PER_US: usize = 16;
    report.items() / TOTALS_PER_US + SIGNATURE * report.signature_count()
}

fn reports_us(reports: &Reports) -> usize {
    LOOKUP * reports.reports.len() + 2 * SIGNATURE * reports.channels.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_question_about_idle_channels_may_be_charged_for_their_pages() {
        let ids = vec![crate::ChannelId([1; 32]); Transaction::MAX_ITEMS];
        let pages_us = (LOOKUP_ON_DISK * ids.len()) as u64;
        let question = Transaction::Query { nonce: 0, query: Query::Channels(ids) };
        assert!(question.max_cost_us() >= pages_us, "it is priced as if they were in memory");
    }

    #[test]
    fn a_proof_solves_only_its_own_challenge() {
        let challenge = Challenge { seed: 1, hashes: 1 << 16 };
        let proof = challenge.search(0..).unwrap();
        assert!(proof.is_valid());
        for challenge in
            [Challenge { seed: 2, ..challenge }, Challenge { hashes: 1 << 17, ..challenge }]
        {
            assert!(!ProofOfWork { challenge, ..proof }.is_valid());
        }
        assert_eq!(crate::codec::encode(&challenge).len(), Challenge::BYTES);
    }
}
