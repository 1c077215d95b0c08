//! Passes, each of which has the directory show a few relays for a while.
//!
//! The directory takes a pass's proof for a day. The ledger proves a repeated purchase afresh, for
//! nothing, until the end of the day after it was made. So a pass that is renewed lasts 2 to 3 days.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::rpc::Request;
use tollgate_protocol::{
    Discover, Params, Proof, PublicKey, Purpose, Signed, Spend, Timestamp, Transaction, TxResult,
};
use tollgate_uplink::CallError;

use crate::error::WalletError;
use crate::record::KeySlot;
use crate::size::ChannelSize;
use crate::state::Core;

/// A pass that has been paid for. It holds no money.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Pass {
    request: Signed<Discover>,
    bought: Timestamp,
    proved: Timestamp,
    /// The purchase and the slot of its key, for as long as repeating it may renew the proof.
    purchase: Option<(KeySlot, Spend)>,
}

impl Pass {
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

    /// The ledger's time when it was first proved.
    pub fn bought(&self) -> Timestamp {
        self.bought
    }

    /// The ledger's time when it was last proved.
    pub fn proved(&self) -> Timestamp {
        self.proved
    }

    /// Whether the directory still takes it.
    pub fn is_in_force(&self, params: &Params, now: Timestamp) -> bool {
        now.ms_since(self.proved) <= params.pass_life_ms()
    }

    /// Whether the ledger may still renew it.
    pub fn is_renewable(&self) -> bool {
        self.purchase.is_some()
    }
}

impl Core {
    /// A purchase that was finished in the background comes without its notes, and cannot be renewed.
    pub(crate) async fn buy_pass(&self, size: ChannelSize) -> Result<Pass, WalletError> {
        let mut purchase = None;
        loop {
            let bought = self.state.lock().record.passes.pop_first();
            if let Some((slot, proof)) = bought {
                self.save_later();
                let proved = proof.verify_credential(self.uplink.network()).map(|(_, at)| at.time);
                let proved = proved.unwrap_or_default();
                let purchase = purchase.filter(|(spent, _)| *spent == slot);
                let request = self.discover(slot, proof);
                return Ok(Pass { request, bought: proved, proved, purchase });
            }
            let intent = self.spend(size, Purpose::Pass, None).await?;
            purchase = Some((intent.first(), self.sign_spend(&intent)));
        }
    }

    pub(crate) async fn renew_pass(&self, pass: &mut Pass) -> Result<(), WalletError> {
        let Some((slot, spend)) = pass.purchase.clone() else { return Ok(()) };
        match self.uplink.submit(Transaction::Spend(spend)).await {
            Ok(answer) if matches!(answer.result, TxResult::Pass(_)) => {
                pass.proved = answer.checkpoint.time;
                pass.request = self.discover(slot, answer.proof);
            }
            Ok(_) | Err(CallError::Refused(_)) => pass.purchase = None,
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    fn discover(&self, slot: KeySlot, proof: Proof) -> Signed<Discover> {
        Signed::new(self.uplink.network().id(), &self.key_of(slot), Discover { pass: proof })
    }
}
