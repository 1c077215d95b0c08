//! A client inside another program, which shows it in its own way.

use std::path::PathBuf;
use std::sync::Arc;

use tollgate_client::{Client, Config};
use tollgate_protocol::Amount;
use tollgate_swap::Customer;
use tollgate_wallet::{Invitation, RequestId, key_of};

use crate::actions;
use crate::owner::{self, Owner};

/// A running client, and the actions of its page. [`Cause::of`](crate::Cause::of) sorts their errors.
pub struct Embedded {
    client: Arc<Client>,
    owner: Owner,
    key: PathBuf,
}

impl Embedded {
    /// Starts a client. With a seed phrase, its wallet is that phrase's.
    pub async fn start(config: Config, phrase: Option<&str>) -> anyhow::Result<Self> {
        let restored = phrase.map(key_of).transpose()?;
        let ownership = owner::take_over(&config.home()).await?;
        let owner = Owner::start(&ownership);
        let key = config.key.clone();
        let client = Arc::new(actions::start(&ownership, config, restored.as_ref()).await?);
        owner.service().serve_client(&client);
        Ok(Self { client, owner, key })
    }

    /// For connections, its status, and its stop.
    pub fn client(&self) -> &Arc<Client> {
        &self.client
    }

    /// Takes a link's gift, and learns of its relays. It is safe to repeat.
    pub async fn redeem(&self, link: String) -> anyhow::Result<()> {
        actions::redeem(&self.owner.service(), link).await
    }

    /// An invitation, with a gift if there is an id and an amount. The same id gives the same gift.
    pub async fn invite(&self, gift: Option<(&str, Amount)>) -> anyhow::Result<Invitation> {
        let gift = gift.map(|(id, amount)| (RequestId::named(id), amount));
        actions::invite(&self.owner.service(), &self.client, gift).await
    }

    /// Allows gifts with ids on a network from before protocol version 3, as `tollgate wallet confirm-history` does.
    pub async fn confirm_history(&self) -> anyhow::Result<()> {
        Ok(self.client.wallet().confirm_history().await?)
    }

    /// Buys credit. The client sees each swap through for as long as it runs.
    pub fn customer(&self) -> anyhow::Result<Arc<Customer>> {
        self.owner.service().customer()
    }

    /// The 24 words that are the whole wallet.
    pub fn seed_phrase(&self) -> anyhow::Result<String> {
        actions::seed_phrase(&self.key)
    }
}
