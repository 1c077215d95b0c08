//! A node of the chain that a party trusts, and the key with which that party pays for gas.

use parking_lot::Mutex;
use serde::{Deserialize, Deserializer, de};
use serde_json::{Value, json};
use tollgate_protocol::{ChainAddress, Timestamp};

use super::contract::{Word, encode, number_in, word};
use super::nonces::Nonces;
use super::rpc::{Data, Quantity};
use super::{CONTRACT, ChainError, ChainKey, Rpc};
use crate::Order;

/// See the module.
pub struct Node {
    pub(super) rpc: Rpc,
    chain: u64,
    pub(super) key: ChainKey,
    address: ChainAddress,
    pub(super) nonces: tokio::sync::Mutex<Nonces>,
    pub(super) last_gas_price: Mutex<Option<u128>>,
}

#[derive(Clone, Copy, Deserialize)]
pub struct Block {
    number: Quantity,
    timestamp: Quantity,
    #[serde(deserialize_with = "one_word")]
    pub(super) hash: Word,
}

impl Node {
    /// Asks the node at this address which chain it is on.
    pub async fn connect(url: &str, key: ChainKey) -> Result<Self, ChainError> {
        let rpc: Rpc = url.parse()?;
        let Quantity(chain) = rpc.call("eth_chainId", json!([])).await?;
        Ok(Self {
            rpc,
            chain: chain as u64,
            address: key.address(),
            key,
            nonces: Default::default(),
            last_gas_price: Mutex::default(),
        })
    }

    /// The chain's EIP-155 id.
    pub fn chain(&self) -> u64 {
        self.chain
    }

    /// The party's own address.
    pub fn address(&self) -> ChainAddress {
        self.address
    }

    /// Fails if the node is no longer on the chain that it was on.
    pub(crate) async fn ensure_chain(&self) -> Result<(), ChainError> {
        let chain = self.number("eth_chainId", json!([])).await? as u64;
        (chain == self.chain).then_some(()).ok_or(ChainError::WrongChain(chain))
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

    async fn ask_token(
        &self,
        token: ChainAddress,
        function: &str,
        arguments: &[Word],
    ) -> Result<u128, ChainError> {
        let words = match self.read(token, &encode(function, arguments), "latest").await {
            Err(ChainError::Refused(why) | ChainError::Reverted(why)) => {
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

    pub(super) async fn read(
        &self,
        to: ChainAddress,
        data: &[u8],
        block: &str,
    ) -> Result<Vec<Word>, ChainError> {
        let call = json!([{ "to": to, "data": hexadecimal(data) }, block]);
        let Data(answer) = self.rpc.call("eth_call", call).await?;
        Ok(answer.as_chunks().0.to_vec())
    }

    pub(crate) async fn block(&self, tag: &str) -> Result<Block, ChainError> {
        self.rpc.call("eth_getBlockByNumber", json!([tag, false])).await
    }

    pub(super) async fn number(&self, method: &str, params: Value) -> Result<u128, ChainError> {
        Ok(self.rpc.call::<Quantity>(method, params).await?.0)
    }
}

impl Block {
    pub fn height(self) -> u64 {
        self.number.0 as u64
    }

    pub fn tag(self) -> String {
        format!("{:#x}", self.number.0)
    }

    pub fn time(self) -> Timestamp {
        Timestamp((self.timestamp.0 as u64).saturating_mul(1000))
    }
}

pub(super) fn hexadecimal(bytes: &[u8]) -> String {
    format!("0x{}", hex::encode(bytes))
}

fn one_word<'de, D: Deserializer<'de>>(from: D) -> Result<Word, D::Error> {
    Data::deserialize(from)?.0.try_into().map_err(|_| de::Error::custom("expected 32 bytes"))
}
