//! Giving a stopped client's channels back. Only a channel's relay can close it before it expires.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tollgate_protocol::{Contact, RelayId};
use tollgate_session::Liveness;
use tollgate_transport::{Funding, TunnelError, TunnelOptions};
use tollgate_wallet::Wallet;

use super::access::Access;
use crate::session::{Secret, Session};

type Deposits = BTreeMap<RelayId, (Contact, Vec<Funding>)>;

impl Access {
    /// Asks the relays to close a wallet's open channels, and waits for about an epoch for the change. No relay is
    /// shown the user's address that has not seen it: such a one is reached through another, or keeps its channel.
    pub async fn release_channels(&self, wallet: &Wallet) {
        let was_returning = wallet.balance().returning;
        let options =
            &TunnelOptions { source: self.links.source(), uses_udp: false, observer: None };
        let (dialled, hidden) = self.deposits(wallet);
        let dial = async |(contact, channels): (Contact, _)| {
            let connect = async {
                Session::on(wallet, self.links.take(&contact).await?, &contact, options).await
            };
            attach(connect, channels).await
        };
        let first_hops = join_all(dialled.into_values().map(dial)).await;
        let first_hops = Vec::from_iter(first_hops.into_iter().flatten());
        for (contact, channels) in hidden.into_values() {
            for first in first_hops.iter().filter(|first| first.relay() != contact.relay) {
                if let Some(exit) = attach(first.extend(&contact, options), channels.clone()).await
                {
                    release(&exit).await;
                    break;
                }
            }
        }
        join_all(first_hops.iter().map(release)).await;

        let change = async {
            while wallet.balance().returning > was_returning {
                sleep(Duration::from_millis(100)).await;
            }
        };
        let epoch = Duration::from_millis(wallet.network().params().epoch_ms);
        timeout(epoch + Liveness::MAX_TIMEOUT, change).await.ok();
    }

    /// The open channels that may be shown on a direct connection, and the others.
    fn deposits(&self, wallet: &Wallet) -> (Deposits, Deposits) {
        let log = self.roster.lock().dial_log.clone();
        let mut dialled = Deposits::new();
        let mut hidden = Deposits::new();
        for channel in wallet.channels() {
            let entry = self.roster.lock().known.relays.get(&channel.relay).cloned();
            let Some((entry, funding)) = entry.zip(wallet.funding(channel.id)) else { continue };
            let is_dialled = self.links.has_dialled(&entry.contact)
                && log.secret_of(wallet, channel.id) == Secret::Address;
            let deposits = if is_dialled { &mut dialled } else { &mut hidden };
            deposits.entry(channel.relay).or_insert((entry.contact, Vec::new())).1.push(funding);
        }
        (dialled, hidden)
    }
}

async fn attach(
    connect: impl Future<Output = Result<Session, TunnelError>>,
    channels: Vec<Funding>,
) -> Option<Session> {
    let session = timeout(Liveness::DIAL_TIMEOUT, connect).await.ok()?.ok()?;
    let attached = join_all(channels.into_iter().map(|channel| session.attach(channel)));
    timeout(Liveness::MAX_TIMEOUT, attached).await.ok()?;
    Some(session)
}

async fn release(session: &Session) {
    timeout(4 * Liveness::MAX_TIMEOUT, session.release()).await.ok();
}
