//! Passes, each of which has the directory show a few relays for a while.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::rpc::Request;
use tollgate_protocol::{Discover, Params, PublicKey, Signed, Timestamp};

use crate::format1::PassRenewal;

/// A pass that has been paid for. It holds no money.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Pass {
    request: Signed<Discover>,
    bought: Timestamp,
    /// Later than `bought` only in a pass from format 1, which could be renewed.
    proved: Timestamp,
    _renewal: PassRenewal,
}

impl Pass {
    pub(crate) fn new(request: Signed<Discover>, bought: Timestamp) -> Self {
        Self { request, bought, proved: bought, _renewal: PassRenewal }
    }

    /// What tells it from other passes.
    pub fn key(&self) -> PublicKey {
        self.request.signer()
    }

    /// The request that shows its relays.
    pub fn request(&self) -> Request {
        Request::Discover(self.request.clone())
    }

    /// What it is shown with.
    pub fn signed(&self) -> Signed<Discover> {
        self.request.clone()
    }

    /// The ledger's time when it was bought.
    pub fn bought(&self) -> Timestamp {
        self.bought
    }

    /// Whether the directory still takes it.
    pub fn is_in_force(&self, params: &Params, now: Timestamp) -> bool {
        now.ms_since(self.proved) <= params.pass_life_ms()
    }
}
