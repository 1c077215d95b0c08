//! A session with a relay in which nothing is said unless the cheater says it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::bail;
use bytes::Bytes;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tollgate_protocol::{Contact, NetworkId, Receipt};
use tollgate_transport::wire::{self, Attach, Deframer, FromClient, FromRelay, Payment};
use tollgate_transport::{RawStream, Rejection, RelayConnection};

use super::attacker::Channel;
use crate::live::origin::Transfer;

/// Longer than a slow path and a busy relay's queue.
const TIMEOUT: Duration = Duration::from_secs(8);

pub(super) struct RawSession {
    link: RelayConnection,
    control: RawStream,
    messages: Deframer<FromRelay>,
    downloads: JoinSet<()>,
    taken: Arc<AtomicU64>,
}

impl RawSession {
    pub async fn connect(
        contact: &Contact,
        source: Option<std::net::IpAddr>,
    ) -> anyhow::Result<Self> {
        let link = RelayConnection::connect(contact, source).await?;
        let control = link.session();
        timeout(TIMEOUT, control.granted()).await??;
        let messages = Default::default();
        let downloads = Default::default();
        let taken = Default::default();
        Ok(Self { link, control, messages, downloads, taken })
    }

    /// Offers a channel, admitting to no earlier receipt.
    pub async fn attach(
        &mut self,
        network: NetworkId,
        channel: &Channel,
    ) -> anyhow::Result<Result<(), Rejection>> {
        self.attach_with(network, channel, None).await
    }

    /// Offers a channel, with its highest receipt if there is one.
    pub async fn attach_with(
        &mut self,
        network: NetworkId,
        channel: &Channel,
        receipt: Option<Receipt>,
    ) -> anyhow::Result<Result<(), Rejection>> {
        let signature = channel.key.sign(network, &self.link.binding());
        let proof = channel.proof.clone();
        let channel = channel.terms.id;
        self.say(&FromClient::Attach(Box::new(Attach { channel, proof, signature, receipt })));
        loop {
            match self.hear().await? {
                FromRelay::Attached(verdict) => return Ok(verdict.map(drop)),
                FromRelay::Ended(ending) => bail!(ending),
                _ => {}
            }
        }
    }

    /// Asks the origin for more than any window allows, and counts what comes.
    pub async fn download(&mut self, origin: SocketAddr) -> anyhow::Result<()> {
        let stream = self.link.stream(&origin.into()).await?;
        let transfer = Transfer { seed: rand::random(), up: 0, down: u32::MAX, route: None };
        stream.write(transfer.header().into());
        let taken = self.taken.clone();
        self.downloads.spawn(async move {
            while let Ok(Some(chunk)) = stream.data().await {
                taken.fetch_add(chunk.len() as u64, Relaxed);
            }
        });
        Ok(())
    }

    /// All that its downloads have brought.
    pub fn taken(&self) -> u64 {
        self.taken.load(Relaxed)
    }

    pub fn pay(&mut self, receipt: Receipt) {
        self.say(&FromClient::Payment(Payment { receipts: vec![receipt], taken: Vec::new() }));
    }

    pub fn say(&mut self, message: &FromClient) {
        self.send(wire::frame(message));
    }

    pub fn send(&mut self, bytes: Bytes) {
        // A broken connection shows when it next listens.
        self.control.write(bytes);
    }

    /// Whether the relay is still there after all that was said.
    pub async fn is_tolerated(&mut self) -> bool {
        self.say(&FromClient::Ping);
        loop {
            match self.hear().await {
                Ok(FromRelay::Pong) => return true,
                Ok(FromRelay::Ended(_)) | Err(_) => return false,
                Ok(_) => {}
            }
        }
    }

    async fn hear(&mut self) -> anyhow::Result<FromRelay> {
        loop {
            if let Some(message) = self.messages.pop()? {
                return Ok(message);
            }
            let Some(chunk) = timeout(TIMEOUT, self.control.data()).await?? else {
                bail!("the relay hung up");
            };
            self.messages.push(&chunk);
        }
    }
}
