//! A node of the chain that a party trusts, and the key with which that party pays for gas.

use futures::{StreamExt, stream};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::Mutex;
use tokio::time::Instant;
use tollgate_protocol::{ChainAddress, LockId, Preimage, Timestamp, keccak};

use super::contract::{Word, encode, number_in, word};
use super::key::Transaction;
use super::nonces::{MAX_PRICE_MULTIPLE, Nonces};
use super::rpc::{Data, Quantity};
use super::{CONTRACT, Call, ChainError, ChainKey, Rpc, Terms};
use crate::machine::{ChainView, Vault};
use crate::{Decimal, Order, SwapError};

/// About twice what a claim takes.
const CLAIM_GAS: u128 = 500_000;
const COIN_DECIMALS: u8 = 18;
const READS_AT_ONCE: usize = 8;

/// See the module.
pub struct Node {
    rpc: Rpc,
    chain: u64,
    key: ChainKey,
    address: ChainAddress,
    nonces: Mutex<Nonces>,
}

#[derive(Clone, Copy, Deserialize)]
struct Block {
    number: Quantity,
    timestamp: Quantity,
}

#[derive(Deserialize)]
struct Log {
    topics: Vec<Data>,
    data: Data,
}

impl Node {
    /// Asks the node at this address which chain it is on.
    pub async fn connect(url: &str, key: ChainKey) -> Result<Self, ChainError> {
        let rpc: Rpc = url.parse()?;
        let Quantity(chain) = rpc.call("eth_chainId", json!([])).await?;
        Ok(Self { rpc, chain: chain as u64, address: key.address(), key, nonces: Mutex::default() })
    }

    /// The chain's EIP-155 id.
    pub fn chain(&self) -> u64 {
        self.chain
    }

    /// The party's own address.
    pub fn address(&self) -> ChainAddress {
        self.address
    }

    /// Reads these vaults. One that cannot be read does not hold up the others.
    pub async fn look(
        &self,
        all: Vec<Terms>,
    ) -> Result<Vec<Result<ChainView, ChainError>>, ChainError> {
        let finalized = self.block("finalized").await?;
        let (latest, missing) = tokio::try_join!(self.block("latest"), self.missing_gas())?;
        let look = |terms: Terms| async move {
            let (latest, finalized) =
                tokio::try_join!(self.vault(&terms, latest), self.vault(&terms, finalized))?;
            Ok(ChainView { latest, finalized, has_gas: missing == 0 })
        };
        Ok(stream::iter(all).map(look).buffered(READS_AT_ONCE).collect().await)
    }

    /// Sends a call, unless it is on its way or would fail. It does not wait for a block.
    pub async fn send(&self, call: Call) -> Result<(), ChainError> {
        let mut nonces = self.nonces.lock().await;
        let next =
            self.number("eth_getTransactionCount", json!([self.address, "latest"])).await? as u64;
        if nonces.is_pending(&call, next, Instant::now()) {
            return Ok(());
        }
        let (to, data) = call.encode();
        let trial =
            json!([{ "from": self.address, "to": to, "data": hexadecimal(&data) }, "latest"]);
        let gas = self.number("eth_estimateGas", trial).await?;
        let suggested = self.number("eth_gasPrice", json!([])).await?;
        let (nonce, gas_price) = nonces.assign(call, next, suggested, Instant::now());
        let gas = gas.saturating_add(gas / 4);
        let transaction = Transaction { chain: self.chain, nonce, gas_price, gas, to, data: &data };
        let signed = hexadecimal(&self.key.sign_transaction(&transaction));
        let sent = self.rpc.call::<Value>("eth_sendRawTransaction", json!([signed])).await;
        sent.map(drop).inspect_err(|_| nonces.handle_refusal(nonce))
    }

    /// Fails unless the party could pay for a claim at the highest price that it would offer.
    pub async fn ensure_gas(&self) -> Result<(), SwapError> {
        match self.missing_gas().await? {
            0 => Ok(()),
            missing => {
                // The price will have moved by the time that it is sent.
                let rounded = 10u128.saturating_pow(missing.saturating_mul(2).ilog10() + 1);
                Err(SwapError::NoGas {
                    address: self.address,
                    missing: Decimal::from_units(rounded, COIN_DECIMALS),
                })
            }
        }
    }

    /// Fails unless its newest block is of about this time.
    pub async fn ensure_current(&self, now: Timestamp) -> Result<(), ChainError> {
        let newest = self.block("latest").await?.time();
        let is_current = newest.0.abs_diff(now.0) <= Order::MAX_BLOCK_AGE_MS;
        is_current.then_some(()).ok_or(ChainError::Stale(newest))
    }

    /// Whether the contract is in the block that has this tag.
    pub(crate) async fn has_contract(&self, tag: &str) -> Result<bool, ChainError> {
        let Data(code) = self.rpc.call("eth_getCode", json!([*CONTRACT, tag])).await?;
        Ok(!code.is_empty())
    }

    /// The party's own balance of a token.
    pub(crate) async fn tokens(&self, token: ChainAddress) -> Result<u128, ChainError> {
        self.ask_token(token, "balanceOf(address)", &[word(&self.address.0)]).await
    }

    /// How much of it the contract may take.
    pub(crate) async fn allowance(&self, token: ChainAddress) -> Result<u128, ChainError> {
        let arguments = [word(&self.address.0), word(&CONTRACT.0)];
        self.ask_token(token, "allowance(address,address)", &arguments).await
    }

    pub(crate) async fn decimals(&self, token: ChainAddress) -> Result<u8, ChainError> {
        self.ask_token(token, "decimals()", &[])
            .await?
            .try_into()
            .or(Err(ChainError::NoContract(token)))
    }

    pub(crate) async fn symbol(&self, token: ChainAddress) -> Result<String, ChainError> {
        // A short string is its last word, whether it is declared as `string` or as `bytes32`.
        let words = self.read(token, &encode("symbol()", &[]), "latest").await?;
        let text = words.last().ok_or(ChainError::NoContract(token))?;
        Ok(text
            .iter()
            .filter(|byte| byte.is_ascii_alphanumeric())
            .map(|&byte| char::from(byte))
            .collect())
    }

    /// Some of the final claims from block `first` on, and the block to go on from.
    pub(crate) async fn claims(
        &self,
        first: u64,
    ) -> Result<(Vec<(LockId, Preimage)>, u64), ChainError> {
        /// Public nodes refuse a longer range.
        const MAX_BLOCKS: u64 = 500;
        let last = (self.block("finalized").await?.number.0 as u64).min(first + MAX_BLOCKS - 1);
        if last < first {
            return Ok((Vec::new(), first));
        }
        let filter = json!([{
            "address": *CONTRACT,
            "topics": [hexadecimal(&keccak(b"Claimed(bytes32,bytes32)"))],
            "fromBlock": format!("{first:#x}"),
            "toBlock": format!("{last:#x}"),
        }]);
        let logs: Vec<Log> = self.rpc.call("eth_getLogs", filter).await?;
        let claim = |mut log: Log| {
            Some((
                LockId(log.topics.pop()?.0.try_into().ok()?),
                Preimage(log.data.0.try_into().ok()?),
            ))
        };
        Ok((logs.into_iter().filter_map(claim).collect(), last + 1))
    }

    /// A block that is at least this much older than the newest, and at most about twice.
    pub(crate) async fn block_before(&self, age_ms: u64) -> Result<u64, ChainError> {
        let latest = self.block("latest").await?;
        let mut depth = 1024;
        loop {
            let number = latest.number.0.saturating_sub(depth);
            if number == 0
                || latest.time().ms_since(self.block(&format!("{number:#x}")).await?.time())
                    >= age_ms
            {
                return Ok(number as u64);
            }
            depth = depth.saturating_mul(2);
        }
    }

    async fn missing_gas(&self) -> Result<u128, ChainError> {
        let price = self.number("eth_gasPrice", json!([])).await?;
        let balance = self.number("eth_getBalance", json!([self.address, "latest"])).await?;
        Ok(price.saturating_mul(CLAIM_GAS * MAX_PRICE_MULTIPLE).saturating_sub(balance))
    }

    async fn vault(&self, terms: &Terms, block: Block) -> Result<Vault, ChainError> {
        let call = terms.call("inspect", "", &[]);
        let words = self.read(*CONTRACT, &call, &format!("{:#x}", block.number.0)).await?;
        let [balance, preimage] = words[..] else { return Err(ChainError::NoContract(*CONTRACT)) };
        let preimage = (preimage != Word::default()).then_some(Preimage(preimage));
        Ok(Vault { time: block.time(), balance: number_in(balance), preimage })
    }

    async fn ask_token(
        &self,
        token: ChainAddress,
        function: &str,
        arguments: &[Word],
    ) -> Result<u128, ChainError> {
        let words = match self.read(token, &encode(function, arguments), "latest").await {
            Err(ChainError::Refused(why)) => {
                let call = format!("the ERC-20 function {function} of {token}");
                return Err(ChainError::Refused(format!("{why}, to a call of {call}")));
            }
            words => words?,
        };
        match words[..] {
            [answer] => Ok(number_in(answer)),
            _ => Err(ChainError::NoContract(token)),
        }
    }

    async fn read(
        &self,
        to: ChainAddress,
        data: &[u8],
        block: &str,
    ) -> Result<Vec<Word>, ChainError> {
        let call = json!([{ "to": to, "data": hexadecimal(data) }, block]);
        let Data(answer) = self.rpc.call("eth_call", call).await?;
        Ok(answer.as_chunks().0.to_vec())
    }

    async fn block(&self, tag: &str) -> Result<Block, ChainError> {
        self.rpc.call("eth_getBlockByNumber", json!([tag, false])).await
    }

    async fn number(&self, method: &str, params: Value) -> Result<u128, ChainError> {
        Ok(self.rpc.call::<Quantity>(method, params).await?.0)
    }
}

impl Block {
    fn time(self) -> Timestamp {
        Timestamp((self.timestamp.0 as u64).saturating_mul(1000))
    }
}

fn hexadecimal(bytes: &[u8]) -> String {
    format!("0x{}", hex::encode(bytes))
}
