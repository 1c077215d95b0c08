//! What generator hosts tell each other while a run goes on. A user pays only relays on its own host,
//! but the draw sends a prober to relays on any.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tollgate_checker::Entry;
use tollgate_protocol::{ChannelId, Epoch, Receipt, RelayId, Timestamp, codec};

use crate::generator::Cluster;
use crate::libc_shim::true_time;

const LETTERS_AT_ONCE: usize = 256;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// A prober has paid one of the recipient's relays for a probe.
    Probed { relay: RelayId, epoch: Epoch, receipt: Receipt },
    /// It has said goodbye.
    Released { relay: RelayId, channel: ChannelId },
    /// What users ask of each of the sender's links, in bits a second. Probes get the rest.
    Booked(Vec<(usize, f64)>),
    /// What was heard at some time about the recipient's relays.
    Heard(Timestamp, Vec<Entry>),
}

/// A message, and when it was sent.
pub type Letter = (Timestamp, Message);

/// Sends to every generator, this one included. Each gets one sender's messages in order.
#[derive(Clone)]
pub struct Mail {
    here: usize,
    outboxes: Arc<[UnboundedSender<Letter>]>,
    failure: Arc<OnceLock<String>>,
}

impl Mail {
    /// Starts listening, and returns what arrives too. Nothing may be sent until every host has done this.
    pub async fn open(cluster: &Cluster) -> anyhow::Result<(Self, UnboundedReceiver<Letter>)> {
        let here = cluster.here;
        let (inbox, arrivals) = mpsc::unbounded_channel();
        let failure = Arc::new(OnceLock::new());
        let addresses = cluster.follower_addresses();
        let mut outboxes = vec![inbox.clone(); cluster.followers];
        for (host, &address) in addresses.iter().enumerate().filter(|(host, _)| *host != here) {
            let (outbox, letters) = mpsc::unbounded_channel();
            outboxes[host] = outbox;
            let failure = failure.clone();
            tokio::spawn(async move {
                if let Err(error) = send(address, letters).await {
                    failure.get_or_init(|| format!("host {host} was lost: {error}"));
                }
            });
        }
        if let Some(own) = addresses.get(here) {
            let ip = if own.ip().is_loopback() { own.ip() } else { Ipv4Addr::UNSPECIFIED.into() };
            let listener = TcpListener::bind((ip, own.port())).await;
            let listener = listener.with_context(|| format!("cannot listen on {own}"))?;
            tokio::spawn(listen(listener, addresses.iter().map(SocketAddr::ip).collect(), inbox));
        }
        Ok((Self { here, outboxes: outboxes.into(), failure }, arrivals))
    }

    pub fn send(&self, host: usize, message: Message) {
        // A host that is gone is found out by `check`.
        self.outboxes[host].send((true_time(), message)).ok();
    }

    pub fn tell_others(&self, message: &Message) {
        for host in (0..self.outboxes.len()).filter(|&host| host != self.here) {
            self.send(host, message.clone());
        }
    }

    /// Fails if a message could not be sent.
    pub fn check(&self) -> anyhow::Result<()> {
        match self.failure.get() {
            Some(failure) => bail!("{failure}"),
            None => Ok(()),
        }
    }
}

async fn send(to: SocketAddr, mut letters: UnboundedReceiver<Letter>) -> std::io::Result<()> {
    let mut batch = Vec::new();
    letters.recv_many(&mut batch, LETTERS_AT_ONCE).await;
    let mut stream = TcpStream::connect(to).await?;
    while !batch.is_empty() {
        stream.write_all(&codec::encode(&codec::encode(&batch))).await?;
        batch.clear();
        letters.recv_many(&mut batch, LETTERS_AT_ONCE).await;
    }
    Ok(())
}

async fn listen(listener: TcpListener, hosts: Vec<IpAddr>, inbox: UnboundedSender<Letter>) {
    while let Ok((stream, peer)) = listener.accept().await {
        if hosts.contains(&peer.ip()) {
            tokio::spawn(receive(stream, inbox.clone()));
        }
    }
}

/// Any failure closes the connection, which its sender reports.
async fn receive(stream: TcpStream, inbox: UnboundedSender<Letter>) -> anyhow::Result<()> {
    let mut stream = BufReader::new(stream);
    loop {
        let length = stream.read_u32_le().await?;
        let mut batch = Vec::new();
        (&mut stream).take(length.into()).read_to_end(&mut batch).await?;
        for letter in borsh::from_slice::<Vec<Letter>>(&batch)? {
            inbox.send(letter)?;
        }
    }
}
