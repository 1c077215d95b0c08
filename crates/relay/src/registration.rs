//! Joining the network: learning the relay's address, bonding its stake, and telling the directory.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;
use tollgate_protocol::rpc::{Request, Response};
use tollgate_protocol::{
    AccountState, Action, AddressTag, Amount, Certified, Contact, Descriptor, IpPrefix, Rate,
    Refusal, Role, RoutedPrefix, Signed, TxResult,
};
use tollgate_uplink::{Backoff, CallError, Uplink};

use crate::reachability::{Host, Ingress};
use crate::settle::ledger_time;
use crate::status::Status;
use crate::{Config, Reachability};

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

/// What keeps a relay from being listed, and so from being found by users.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum RegistrationError {
    #[error("No validator has answered: {0}.")]
    NoLedger(String),
    #[error("The relay's stake is {needed}, and its account has {available}.")]
    NoStake { needed: Amount, available: Amount },
    #[error("The ledger would not register the relay: {0}.")]
    Refused(Refusal),
    #[error("`public_address` does not lead to {0}, where the validators see this machine.")]
    WrongAddress(IpAddr),
    #[error("Nobody can connect to port {0}, and no other relay would be a rendezvous.")]
    Unreachable(u16),
}

impl RegistrationError {
    /// What the operator can do about it.
    pub fn remedy(&self) -> &'static str {
        match self {
            Self::WrongAddress(_) => "Correct it, or remove it and let the relay find its address.",
            Self::Unreachable(_) => {
                "Turn on UPnP in your router; or forward that TCP port to this machine, open it in \
                 the firewall, and set `public_address`."
            }
            Self::NoLedger(_) => "Check the connection, and the endpoints in the network file.",
            Self::NoStake { .. } => {
                "Send the difference to the relay's account; it then joins by itself."
            }
            Self::Refused(_) => {
                "It keeps trying. If this lasts, check that the program is up to date."
            }
        }
    }
}

impl From<CallError> for RegistrationError {
    fn from(error: CallError) -> Self {
        match error {
            CallError::Refused(Refusal::InsufficientFunds { needed, available }) => {
                Self::NoStake { needed, available }
            }
            CallError::Refused(refusal) => Self::Refused(refusal),
            unanswered => Self::NoLedger(unanswered.to_string()),
        }
    }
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
    loop {
        let _ = status.wait_for(|status| status.drain_reason.is_none()).await;
        let claimed = *claim.borrow();
        let error = registrar.renew(claimed).await.err();
        let is_done = error.is_none();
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
                tokio::select! {
                    () = sleep(pause.mul_f32(tollgate_runtime::random_range(0.7..1.0))) => {}
                    _ = claim.changed() => {}
                    () = ingress.closed() => {}
                }
            }
            _ => backoff.pause().await,
        }
    }
}

/// The IP prefix that most validators see this machine on. One alone could name any.
pub(crate) async fn observed_prefix(
    uplink: &Uplink,
    config: &Config,
) -> Result<(IpPrefix, Certified<RoutedPrefix>), CallError> {
    let mut counts = HashMap::new();
    for response in uplink.ask_all(&Request::IpPrefix).await? {
        let Response::IpPrefix(ip_prefix, certificate) = response else { continue };
        if certificate.verify(uplink.network()) == Ok(&ip_prefix.routed()) {
            counts.entry(ip_prefix).or_insert((0, certificate)).0 += 1;
        }
    }
    let stated = config.public_addresses().await;
    let is_stated = |prefix| stated.iter().any(|address| IpPrefix::of(address.ip()) == prefix);
    let best =
        counts.into_iter().max_by_key(|(ip_prefix, (count, _))| (is_stated(*ip_prefix), *count));
    best.map(|(ip_prefix, (_, certificate))| (ip_prefix, certificate)).ok_or(CallError::Forged)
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
        uplink.announce(Signed::new(uplink.network().id(), key, descriptor)).await?;
        Ok(())
    }

    /// Repeating this does no harm: the transaction names the whole bond, not an addition to it.
    async fn register(&self, claim: Rate, tag: AddressTag) -> Result<(), CallError> {
        let Host { uplink, key, .. } = &self.host;
        let account = uplink.account(key.id()).await?;
        let bonded = account.bonds.iter().find(|bond| bond.role == Role::Relay);
        let bonded = bonded.map_or(Amount::ZERO, |bond| bond.stake);
        let stake = bonded.max(uplink.network().params().relay_stake);
        let available = bonded + account.balance;
        self.registration.send_modify(|registration| registration.account = Some(account));
        if available < stake {
            return Err(Refusal::InsufficientFunds { needed: stake, available }.into());
        }
        let transaction = uplink.sign_order(key, Action::Relay { stake, claim, tag }).await?;
        if let TxResult::Accounts(mut accounts) = uplink.submit(transaction).await?.result {
            self.registration.send_modify(|registration| registration.account = accounts.pop());
        }
        tracing::info!(%claim, %stake, "registered");
        Ok(())
    }
}
