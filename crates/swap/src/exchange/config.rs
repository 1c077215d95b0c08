//! What an exchange's operator decides.

use std::net::SocketAddr;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tollgate_protocol::{Amount, ChainAddress, Denomination, Offer};

use crate::chain::{Node, Rpc};
use crate::{Decimal, SwapError};

/// An exchange's configuration, `exchange.toml`. With neither price, it only helps other exchanges' customers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The network file.
    pub network: PathBuf,
    /// The key of its account, from which its key on the chain follows.
    pub key: PathBuf,
    /// The folder for its swaps.
    pub data: PathBuf,
    /// Where to serve its page, status and metrics.
    pub api: Option<SocketAddr>,
    /// What customers see it as.
    pub name: String,
    /// The JSON-RPC address of a node of the chain, which it believes.
    pub rpc: String,
    /// The ERC-20 token that it trades.
    pub token: Option<ChainAddress>,
    /// What it asks for 1 GB.
    pub sells_at: Option<Decimal>,
    /// What it pays for 1 GB.
    pub buys_at: Option<Decimal>,
    /// Its smallest trade, whose margin should cover a swap's gas.
    pub least: Amount,
    /// Its largest.
    pub most: Amount,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            network: "network.toml".into(),
            key: "exchange.key".into(),
            data: "data".into(),
            api: None,
            name: "Exchange".into(),
            rpc: String::new(),
            token: None,
            sells_at: None,
            buys_at: None,
            least: Amount(1_000_000_000),
            most: Amount(1_000_000_000_000),
        }
    }
}

impl Config {
    /// Checks all that needs no node.
    pub fn check(&self) -> Result<(), SwapError> {
        /// More than any token in use has.
        const PLACES: u8 = 24;
        self.rpc.parse::<Rpc>()?;
        self.offer_of("X".into(), PLACES).map(drop)
    }

    /// Its terms, with the token's own symbol and decimal places, and no budget.
    pub async fn offer(&self, node: &Node) -> Result<Offer, SwapError> {
        let token = self.token.unwrap_or_default();
        let decimals = node.decimals(token).await?;
        let offer = self.offer_of(node.symbol(token).await?, decimals)?;
        Ok(Offer { chain: node.chain(), address: node.address(), ..offer })
    }

    fn offer_of(&self, symbol: String, decimals: u8) -> Result<Offer, SwapError> {
        let units =
            |price: Option<Decimal>| price.map(|price| price.to_units(decimals)).transpose();
        let offer = Offer {
            name: self.name.clone(),
            chain: 0,
            token: self.token.ok_or(SwapError::Invalid("`token` is missing"))?,
            symbol,
            decimals,
            address: ChainAddress::default(),
            sells_at: units(self.sells_at)?,
            buys_at: units(self.buys_at)?,
            budget: 0,
            least: self.least,
            most: self.most,
        };
        let rules = [
            (
                offer.sells_at.is_none_or(|asked| offer.buys_at <= Some(asked)),
                "`buys_at` is above `sells_at`, so anyone could empty the exchange",
            ),
            (
                (Denomination::SMALLEST.value()..=self.most).contains(&self.least),
                "`least` must be from 64 KiB to `most`",
            ),
            (
                offer.check().is_ok(),
                "`name`, and the token's symbol, must be 1 to 32 bytes of letters, digits and spaces",
            ),
        ];
        rules
            .into_iter()
            .find(|(holds, _)| !holds)
            .map_or(Ok(offer), |(_, rule)| Err(SwapError::Invalid(rule)))
    }
}
