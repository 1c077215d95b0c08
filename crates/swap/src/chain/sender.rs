//! Sending calls, and the gas that they take.

use serde_json::{Value, json};
use tokio::time::Instant;
use tollgate_protocol::keccak;

use super::contract::Word;
use super::key::Transaction;
use super::node::hexadecimal;
use super::nonces::{MAX_PRICE_MULTIPLE, Prices};
use super::rpc::Data;
use super::{Call, ChainError, Node};
use crate::{Decimal, SwapError};

/// About twice what a claim takes.
const CLAIM_GAS: u128 = 500_000;
const COIN_DECIMALS: u8 = 18;

/// What the node has just said of the party's account. With it, the very next request carries the call.
pub struct Account {
    next_nonce: u64,
    gas_price: u128,
    /// `None` if the node did not say.
    balance: Option<u128>,
}

impl Node {
    /// Sends a call, unless it is on its way or would fail. It does not wait for a block.
    pub async fn send(&self, call: Call) -> Result<(), ChainError> {
        self.send_from(self.account().await?, call, 1).await
    }

    /// Fails unless the party could pay for a claim at the highest price that it would offer.
    pub async fn ensure_gas(&self) -> Result<(), SwapError> {
        self.ensure_gas_for(1).await
    }

    /// The same, for so many claims.
    pub(crate) async fn ensure_gas_for(&self, claims: u128) -> Result<(), SwapError> {
        let needed = self.claim_reserve().await?.saturating_mul(claims);
        match needed.saturating_sub(self.balance().await?) {
            0 => Ok(()),
            missing => {
                // The price will have moved by the time that it is sent.
                let wanted = missing.saturating_add(needed);
                let digit = 10u128.pow(wanted.ilog10());
                let rounded = wanted.div_ceil(digit).saturating_mul(digit);
                Err(SwapError::NoGas {
                    address: self.address(),
                    missing: Decimal::from_units(rounded, COIN_DECIMALS),
                })
            }
        }
    }

    /// How many claims it could pay for at that price.
    pub(crate) async fn claims_covered(&self) -> Result<u128, ChainError> {
        let reserve = self.claim_reserve().await?;
        Ok(self.balance().await?.checked_div(reserve).unwrap_or(u128::MAX))
    }

    /// Only the nonce must be read now, so that no other failure holds a claim up.
    pub(crate) async fn account(&self) -> Result<Account, ChainError> {
        let gas_price = match self.gas_price().await {
            Ok(price) => price,
            Err(error) => self.last_gas_price.lock().ok_or(error)?,
        };
        let balance = self.balance().await.ok();
        let count = self.number("eth_getTransactionCount", json!([self.address(), "latest"]));
        Ok(Account { next_nonce: count.await? as u64, gas_price, balance })
    }

    /// Like [`Self::send`], for a balance that so many calls must share.
    pub(crate) async fn send_from(
        &self,
        account: Account,
        call: Call,
        shares: u128,
    ) -> Result<(), ChainError> {
        let mut nonces = self.nonces.lock().await;
        if nonces.is_pending(&call, account.next_nonce, Instant::now()) {
            return Ok(());
        }
        let (to, data) = call.encode();
        let trial =
            json!([{ "from": self.address(), "to": to, "data": hexadecimal(&data) }, "latest"]);
        let gas = match self.number("eth_estimateGas", trial).await {
            Ok(gas) => gas.saturating_add(gas / 4).max(1),
            Err(error @ ChainError::Reverted(_)) => return Err(error),
            Err(_) if matches!(call, Call::Claim(..)) && !nonces.was_just_mined(&call) => CLAIM_GAS,
            Err(error) => return Err(error),
        };
        let affordable = account.balance.unwrap_or(u128::MAX) / gas;
        let prices =
            Prices { suggested: account.gas_price, affordable, share: affordable / shares.max(1) };
        let (nonce, gas_price) = nonces.offer(account.next_nonce, prices, Instant::now());
        let transaction =
            Transaction { chain: self.chain(), nonce, gas_price, gas, to, data: &data };
        let sent = self.submit(&self.key.sign_transaction(&transaction)).await;
        match sent {
            Ok(()) => nonces.handle_answer(call, (nonce, gas_price), Some(Instant::now())),
            Err(ChainError::Refused(_)) => nonces.handle_answer(call, (nonce, gas_price), None),
            Err(_) => {}
        }
        sent
    }

    /// Succeeds if the node has this transaction, even if an earlier run or another process of this key sent it.
    async fn submit(&self, signed: &[u8]) -> Result<(), ChainError> {
        let sent = self.rpc.call("eth_sendRawTransaction", json!([hexadecimal(signed)])).await;
        let error = match sent {
            Ok(Data(hash)) if hash.len() == size_of::<Word>() => return Ok(()),
            Ok(_) => ChainError::Unreadable("eth_sendRawTransaction: expected a hash".into()),
            // The next try sends the same transaction.
            Err(error @ (ChainError::Unanswered(_) | ChainError::RateLimited(_))) => {
                return Err(error);
            }
            // Behind a load balancer or a private mempool, the lookup below may not find it.
            Err(error) if error.is_known_transaction() => return Ok(()),
            Err(error) => error,
        };
        let hash = hexadecimal(&keccak(signed));
        match self.rpc.call::<Value>("eth_getTransactionByHash", json!([hash])).await {
            Ok(found)
                if found["hash"].as_str().is_some_and(|it| it.eq_ignore_ascii_case(&hash)) =>
            {
                Ok(())
            }
            _ => Err(error),
        }
    }

    async fn claim_reserve(&self) -> Result<u128, ChainError> {
        Ok(self.gas_price().await?.saturating_mul(CLAIM_GAS * MAX_PRICE_MULTIPLE))
    }

    async fn gas_price(&self) -> Result<u128, ChainError> {
        let price = self.number("eth_gasPrice", json!([])).await?;
        *self.last_gas_price.lock() = Some(price);
        Ok(price)
    }

    async fn balance(&self) -> Result<u128, ChainError> {
        self.number("eth_getBalance", json!([self.address(), "latest"])).await
    }
}
