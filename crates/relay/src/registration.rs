//! Joining the network: learning the relay's address, bonding its stake, and telling the directory.

use std::net::SocketAddr;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{
    AccountState, Action, AddressTag, Amount, Contact, Descriptor, IpPrefix, Rate, Role, Signed,
    TxResult,
};
use tollgate_uplink::{Backoff, CallError};

use crate::Reachability;
use crate::reachability::{Host, Ingress, observed_prefix};
use crate::registration_error::RegistrationError;
use crate::settle::ledger_time;
use crate::status::Status;

/// How far a relay has got with joining.
#[derive(Clone, Debug, Default)]
pub(crate) struct Registration {
    pub contact: Option<Contact>,
    pub reachability: Option<Reachability>,
    pub account: Option<AccountState>,
    pub error: Option<RegistrationError>,
    /// Validators have its address.
    pub is_listed: bool,
}

/// Joins the network, and stays listed.
pub(crate) async fn run(
    host: Host,
    listening: SocketAddr,
    mut claim: watch::Receiver<Rate>,
    mut status: watch::Receiver<Status>,
    registration: watch::Sender<Registration>,
) {
    // A validator that has lost the directory gets it back within this time.
    let epoch = Duration::from_millis(host.uplink.network().params().epoch_ms);
    let pause = (epoch / 4).min(Duration::from_secs(120));
    let mut registrar = Registrar {
        host,
        registration,
        listening,
        registered: None,
        recorded: None,
        ingress: None,
    };
    let mut backoff = Backoff::default();
    // Each try holds a request open at every validator, so a crowd that kept trying would never get in.
    let patience = Backoff::between(pause / 64, pause / 2);
    let mut unanswered = patience.clone();
    loop {
        let _ = status.wait_for(|status| status.drain_reason.is_none()).await;
        let claimed = *claim.borrow();
        let error = registrar.renew(claimed).await.err();
        let is_done = error.is_none();
        let is_unanswered = matches!(error, Some(RegistrationError::NoLedger(_)));
        registrar.registration.send_modify(|registration| {
            if let Some(new) = error.as_ref().filter(|_| registration.error != error) {
                tracing::warn!("{new} {}", new.remedy());
            }
            registration.error = error;
            registration.is_listed |= is_done;
        });
        match &mut registrar.ingress {
            Some(ingress) if is_done => {
                backoff = Backoff::default();
                unanswered = patience.clone();
                tokio::select! {
                    () = sleep(pause.mul_f32(tollgate_runtime::random_range(0.7..1.0))) => {}
                    _ = claim.changed() => {}
                    () = ingress.closed() => {}
                }
            }
            _ if is_unanswered => unanswered.pause().await,
            _ => backoff.pause().await,
        }
    }
}

struct Registrar {
    host: Host,
    registration: watch::Sender<Registration>,
    listening: SocketAddr,
    registered: Option<(Rate, AddressTag)>,
    /// The public address that is on disk.
    recorded: Option<IpPrefix>,
    ingress: Option<Ingress>,
}

impl Registrar {
    async fn renew(&mut self, claim: Rate) -> Result<(), RegistrationError> {
        let Host { uplink, config, key, .. } = &self.host;
        let (ip_prefix, certificate) = observed_prefix(uplink, config).await?;
        self.host.server.certificate.set(&certificate);
        if self.recorded != Some(ip_prefix) {
            self.host.server.identity.move_to(ip_prefix);
            match crate::carry::record_public_address(&config.data, ip_prefix) {
                Ok(()) => self.recorded = Some(ip_prefix),
                Err(error) => tracing::warn!(%error, "the relay's public address was not saved"),
            }
        }
        let entry = (claim, certificate.tag());
        if self.registered != Some(entry) {
            self.register(entry.0, entry.1).await?;
            self.registered = Some(entry);
        }
        let ingress = match &mut self.ingress {
            Some(ingress) if ingress.still_serves(ip_prefix) => ingress,
            old => old.insert(Ingress::open(&self.host, self.listening, ip_prefix).await?),
        };
        let contact = ingress.contact.clone();
        let reachability = ingress.reachability;
        self.registration.send_modify(|registration| {
            if registration.reachability.replace(reachability) != Some(reachability) {
                tracing::info!("users reach the relay {reachability}");
            }
            registration.contact = Some(contact.clone());
        });
        let exit = config.exit.published();
        let serial = ledger_time(uplink).now.0;
        let descriptor = Descriptor { contact, exit, prefix: certificate, serial };
        match uplink.announce(Signed::new(uplink.network().id(), key, descriptor)).await {
            Ok(_) => Ok(()),
            Err(error @ CallError::Unanswered(RpcError::Forbidden)) => {
                Err(self.departure().await?.unwrap_or(error.into()))
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Whether its owner has taken the stake back while it ran.
    async fn departure(&self) -> Result<Option<RegistrationError>, CallError> {
        let Host { uplink, key, .. } = &self.host;
        let account = uplink.account(key.id()).await?;
        let bond = account.bonds.iter().find(|bond| bond.role == Role::Relay).copied();
        self.registration.send_modify(|registration| registration.account = Some(account));
        let Some(bond) = bond else { return Ok(Some(RegistrationError::Left)) };
        Ok(bond.returns.and_then(|epoch| uplink.start_of(epoch)).map(RegistrationError::Leaving))
    }

    /// Repeating this does no harm: the transaction names the whole bond, not an addition to it.
    async fn register(&self, claim: Rate, tag: AddressTag) -> Result<(), RegistrationError> {
        let Host { uplink, key, .. } = &self.host;
        let account = uplink.account(key.id()).await?;
        let bonded = account.bonds.iter().find(|bond| bond.role == Role::Relay);
        let bonded = bonded.map_or(Amount::ZERO, |bond| bond.stake);
        let stake = bonded.max(uplink.network().params().relay_stake);
        let available = bonded + account.balance;
        self.registration.send_modify(|registration| registration.account = Some(account));
        if available < stake {
            return Err(RegistrationError::NoStake { account: key.id(), needed: stake, available });
        }
        let transaction = uplink.sign_order(key, Action::Relay { stake, claim, tag }).await?;
        if let TxResult::Accounts(mut accounts) = uplink.submit(transaction).await?.result {
            self.registration.send_modify(|registration| registration.account = accounts.pop());
        }
        tracing::info!(%claim, %stake, "registered");
        Ok(())
    }
}
