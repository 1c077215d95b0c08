//! Joining the network: learning the relay's address, bonding its stake, and telling the directory.

use std::cmp::Reverse;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::maybe_done;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};
use tollgate_platform::clock;
use tollgate_protocol::rpc::{Request, Response, RpcError};
use tollgate_protocol::{
    AccountState, Action, AddressTag, Amount, Certified, Contact, Descriptor, Epoch, IpPrefix,
    Locate, NetworkId, Params, Rate, Refusal, Role, RoutedPrefix, Sighting, Signed, Timestamp,
    TxResult, ValidatorId, Voucher,
};
use tollgate_uplink::{Announced, Backoff, CallError, Homes, Uplink};

use crate::Reachability;
use crate::identity::Proofs;
use crate::reachability::{FormerWays, Host, Ingress, disagreement, last_prefix, observed_prefix};
use crate::registration_error::RegistrationError;
use crate::settle::ledger_time;
use crate::small_files::SmallFiles;
use crate::status::Status;
use crate::timers;

/// How far a relay has got with joining.
#[derive(Clone, Debug, Default)]
pub(crate) struct Registration {
    pub contact: Option<Contact>,
    pub reachability: Option<Reachability>,
    pub account: Option<AccountState>,
    pub error: Option<RegistrationError>,
    /// Validators have its address.
    pub is_listed: bool,
    /// The log that it started on has shown that its owner unstaked it.
    pub has_left: bool,
}

/// How long a relay waits, this time, before it announces itself again.
pub fn announce_pause(params: &Params) -> Duration {
    longest_pause(params).mul_f32(tollgate_runtime::random_range(0.7..1.0))
}

/// A validator that has lost the directory gets it back within this time.
fn longest_pause(params: &Params) -> Duration {
    Duration::from_millis(params.epoch_ms / 4).min(Duration::from_secs(120))
}

/// Joins the network, and stays listed.
pub(crate) async fn run(
    host: Host,
    listening: SocketAddr,
    mut claim: watch::Receiver<Rate>,
    mut status: watch::Receiver<Status>,
    registration: watch::Sender<Registration>,
    unreached: Arc<Notify>,
) {
    let log = host.uplink.network().log();
    let params = host.uplink.network().params().clone();
    let pause = longest_pause(&params);
    let ingress = Ingress::restore(&host, listening);
    let ip_prefix = last_prefix(&host.config);
    let serial = Serial::load(host.files.clone());
    let homes = Homes::default();
    let former = FormerWays::restore(&host);
    let listing =
        Listing { ip_prefix, is_recorded: false, listening, ingress, former, serial, homes };
    let mut registrar = Registrar { host, registration, registered: None, renewed: None, listing };
    let mut backoff = Backoff::default();
    // Each try holds a request open at every validator, so a crowd that kept trying would never get in.
    let patience = Backoff::between(pause / 64, pause / 2);
    let mut unanswered = patience.clone();
    loop {
        if status.borrow().drain_reason.is_some() {
            // It does not try again while it rests, so this would outlast the outage.
            registrar.registration.send_modify(|registration| {
                registration.error.take_if(|error| error.is_unanswered());
            });
        }
        tokio::select! {
            biased;
            _ = status.wait_for(|status| status.drain_reason.is_none()) => {}
            () = registrar.watch_for_departure(log) => {}
        }
        let claimed = status.borrow().claim_on_demand.unwrap_or(*claim.borrow());
        let error = registrar.renew(claimed).await.err();
        let is_done = error.is_none();
        let is_unanswered = error.as_ref().is_some_and(RegistrationError::is_unanswered);
        // A new log that lacks its bond may only have lost it.
        let has_left =
            matches!(error, Some(RegistrationError::Left | RegistrationError::Leaving(_)))
                && registrar.host.uplink.network().log() == log;
        registrar.registration.send_modify(|registration| {
            registration.has_left = has_left || registration.has_left && !is_done;
            if let Some(new) = error.as_ref().filter(|_| registration.error != error) {
                tracing::warn!("{new} {}", new.remedy());
            }
            registration.error = error;
            registration.is_listed |= is_done;
        });
        if is_done {
            // Announcing needs no quorum, and must not wait for one.
            timeout(timers::LEDGER_HEALTH, registrar.keep_loan()).await.ok();
        }
        match &mut registrar.listing.ingress {
            Some(ingress) if is_done => {
                backoff = Backoff::default();
                unanswered = patience.clone();
                tokio::select! {
                    () = sleep(announce_pause(&params)) => {}
                    _ = claim.changed() => {}
                    () = ingress.closed() => {}
                    // A firewall may have closed its port.
                    () = unreached.notified() => ingress.retest(),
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
    registered: Option<(Rate, AddressTag)>,
    /// When it last [kept its loan](Self::keep_loan).
    renewed: Option<Epoch>,
    listing: Listing,
}

/// Where the relay is, and how users reach it.
struct Listing {
    ip_prefix: IpPrefix,
    /// Whether validators have said so in this run.
    is_recorded: bool,
    listening: SocketAddr,
    ingress: Option<Ingress>,
    former: FormerWays,
    serial: Serial,
    homes: Homes,
}

/// The serial of the last descriptor, which the next must exceed or be ignored.
///
/// It is the time by the ledger or by the validators' clocks, which run on through a halt. The last
/// serial is kept on disk too, in case those clocks are set back. If the disk is lost as well, the
/// validators show the descriptor that outranks the relay's, and it goes on from there.
struct Serial {
    files: SmallFiles,
    last: u64,
}

impl Registrar {
    async fn renew(&mut self, claim: Rate) -> Result<(), RegistrationError> {
        let Self { host, registration, registered, listing, .. } = self;
        if let Some(held) = held_certificate(host, listing.ip_prefix)
            && *registered == Some((claim, held.tag()))
            && registration.borrow().error.is_none()
            && listing.heartbeat(host, held).await
        {
            return Ok(());
        }
        let disagreement = listing.observe(host).await?;
        let ip_prefix = listing.ip_prefix;
        let held = held_certificate(host, ip_prefix);
        let certificate = match held {
            Some(held) if *registered == Some((claim, held.tag())) => held,
            held => {
                // The directory needs no quorum, and a relay that is bonded already must stay within reach.
                let patience =
                    if held.is_some() { timers::SLOW_LEDGER } else { timers::SLOW_CERTIFICATE };
                let mut meanwhile = pin!(maybe_done(async {
                    sleep(patience).await;
                    let certificate = held_certificate(host, ip_prefix);
                    listing.announce(host, registration, certificate).await.ok();
                }));
                let mut registering = pin!(async {
                    let certificate = match held {
                        Some(held) => held,
                        None => certify(host, ip_prefix)
                            .await
                            .map_err(|error| disagreement.unwrap_or_else(|| error.into()))?,
                    };
                    if *registered != Some((claim, certificate.tag())) {
                        let is_first = registered.is_none() && !host.config.has_registered;
                        register(host, registration, claim, certificate.tag(), is_first).await?;
                    }
                    Ok(certificate)
                });
                let outcome = tokio::select! {
                    outcome = &mut registering => outcome,
                    () = &mut meanwhile => registering.await,
                };
                if outcome.as_ref().is_err_and(RegistrationError::is_unanswered) {
                    meanwhile.await;
                }
                outcome?
            }
        };
        if registered.replace((claim, certificate.tag())).is_none()
            && let Some(ingress) = &mut listing.ingress
        {
            ingress.retest();
        }
        match listing.announce(host, registration, Some(certificate)).await {
            Err(error) if error == CallError::Unanswered(RpcError::Forbidden).into() => {
                Err(self.departure().await?.unwrap_or(error))
            }
            outcome => outcome,
        }
    }

    /// Notes, for ever, whether this `log` shows that it has left. It does not announce while it rests, so no refusal tells it.
    async fn watch_for_departure(&mut self, log: NetworkId) {
        let uplink = self.host.uplink.clone();
        let network = uplink.network();
        loop {
            sleep(announce_pause(network.params())).await;
            if self.registered.is_some()
                && let Ok(departure) = self.departure().await
                && network.log() == log
            {
                self.registration
                    .send_modify(|registration| registration.has_left = departure.is_some());
            }
            self.keep_loan().await;
        }
    }

    /// The ledger unbonds a sponsored relay that shows no life for 4 times `hold_epochs`. One that rests, or has no
    /// score, shows it by registering again.
    async fn keep_loan(&mut self) -> Option<()> {
        let Self { host, registration, registered, renewed, listing } = self;
        let tip = host.uplink.latest()?;
        let params = host.uplink.network().params();
        let account = registration.borrow().account.clone()?;
        account.bonds.iter().find(|bond| bond.lent > Amount::ZERO && bond.returns.is_none())?;
        *renewed = renewed.or(registered.and(Some(tip.epoch)));
        if renewed.is_none_or(|last| last.0.abs_diff(tip.epoch.0) >= params.hold_epochs) {
            let (claim, tag) = if let Some(registered) = *registered {
                registered
            } else {
                // A restart of the network voids the certificate that it had.
                let certificate = match held_certificate(host, listing.ip_prefix) {
                    Some(held) => held,
                    None => {
                        listing.observe(host).await.ok()?;
                        certify(host, listing.ip_prefix).await.ok()?
                    }
                };
                (host.config.claim_within_quota(params), certificate.tag())
            };
            register(host, registration, claim, tag, false).await.ok()?;
            *renewed = Some(tip.epoch);
        }
        Some(())
    }

    /// Whether its owner has taken the stake back while it ran.
    async fn departure(&self) -> Result<Option<RegistrationError>, CallError> {
        let Host { uplink, key, .. } = &self.host;
        let account = uplink.account(key.id()).await?;
        let departure = departure(uplink, &account);
        self.registration.send_modify(|registration| registration.account = Some(account));
        Ok(departure)
    }
}

fn departure(uplink: &Uplink, account: &AccountState) -> Option<RegistrationError> {
    let Some(bond) = account.bonds.iter().find(|bond| bond.role == Role::Relay) else {
        return Some(RegistrationError::Left);
    };
    bond.returns.and_then(|epoch| uplink.start_of(epoch)).map(RegistrationError::Leaving)
}

impl Listing {
    /// Tells its homes that it lives, and says whether that is enough: nothing has changed, and they agree.
    async fn heartbeat(&mut self, host: &Host, prefix: Certified<RoutedPrefix>) -> bool {
        let Host { uplink, config, key, .. } = host;
        let contact = match &self.ingress {
            Some(ingress)
                if self.is_recorded
                    && ingress.still_serves(config, self.listening, self.ip_prefix).await =>
            {
                ingress.contact.clone()
            }
            _ => return false,
        };
        let serial = self.serial.next(ledger_time(uplink).now).await;
        let exit = host.server.guard.rules().published();
        let descriptor = Descriptor { contact, exit, prefix: Some(prefix), serial };
        let signed = Signed::new(uplink.network().id(), key, descriptor);
        let Some(answers) = self.homes.heartbeat(uplink, signed).await else { return false };
        let (sightings, clocks) = answers.into_iter().unzip();
        keep_sightings(host, self.ip_prefix, sightings);
        self.serial.follow(clocks, uplink.max_liars());
        true
    }

    /// Follows the relay's public address and the validators' clocks, which takes no quorum. It returns any
    /// [`disagreement`].
    async fn observe(
        &mut self,
        host: &Host,
    ) -> Result<Option<RegistrationError>, RegistrationError> {
        let Host { uplink, config, server, key, .. } = host;
        let answers = uplink.sightings(key.id()).await?;
        let ip_prefix = observed_prefix(uplink, config, &answers, self.ip_prefix).await?;
        let disagreement = disagreement(uplink, &answers, ip_prefix);
        let (sightings, clocks) = answers.into_iter().unzip();
        keep_sightings(host, ip_prefix, sightings);
        self.serial.follow(clocks, uplink.max_liars());
        if std::mem::replace(&mut self.ip_prefix, ip_prefix) != ip_prefix || !self.is_recorded {
            server.identity.move_to(ip_prefix);
            crate::carry::record_public_address(&host.files, ip_prefix);
            server.guard.set_public_address(ip_prefix);
            server.services.pipes.dial.set_public_address(ip_prefix);
            self.is_recorded = true;
        }
        Ok(disagreement)
    }

    /// Opens a way in if there is none, and tells every validator.
    async fn announce(
        &mut self,
        host: &Host,
        registration: &watch::Sender<Registration>,
        prefix: Option<Certified<RoutedPrefix>>,
    ) -> Result<(), RegistrationError> {
        let Host { uplink, config, key, .. } = host;
        let ingress = match &self.ingress {
            Some(ingress) if ingress.still_serves(config, self.listening, self.ip_prefix).await => {
                ingress
            }
            old => {
                let new = Ingress::open(host, self.listening, self.ip_prefix, old.as_ref()).await?;
                new.save(&host.files);
                self.former.handle_move(host, old.as_ref(), &new);
                self.ingress.insert(new)
            }
        };
        let contact = ingress.contact.clone();
        let reachability = ingress.reachability();
        registration.send_modify(|registration| {
            if registration.reachability.replace(reachability) != Some(reachability) {
                tracing::info!("users reach the relay {reachability}");
            }
            registration.contact = Some(contact.clone());
        });
        let exit = host.server.guard.rules().published();
        let serial = self.serial.next(ledger_time(uplink).now).await;
        let descriptor = Descriptor { contact, exit, prefix, serial };
        let announce =
            |descriptor| uplink.announce(Signed::new(uplink.network().id(), key, descriptor));
        // Only the relay's own signature moves the serial, so no liar can use it up.
        if announce(descriptor.clone()).await? == Announced::Outranked
            && let Some(last) = last_descriptor(host).await?
            && last.serial >= serial
            && last != descriptor
        {
            self.serial.last = last.serial;
            let serial = self.serial.next(ledger_time(uplink).now).await;
            announce(Descriptor { serial, ..descriptor.clone() }).await?;
        }
        self.homes.told_all(uplink, descriptor, self.ip_prefix);
        Ok(())
    }
}

impl Serial {
    const FILE: &str = "serial";
    const FORMAT: u32 = 1;

    fn load(files: SmallFiles) -> Self {
        Self { last: files.load(Self::FILE, Self::FORMAT).unwrap_or(0), files }
    }

    /// Goes on from the latest time that no liar can have chosen. A serial that was too high would
    /// outrank those of a later, empty disk.
    fn follow(&mut self, mut clocks: Vec<Timestamp>, liars: usize) {
        clocks.sort_unstable_by_key(|&clock| Reverse(clock));
        let unconfirmed = clocks.first().map(|&latest| latest.min(clock::now()));
        if let Some(now) = clocks.get(liars).copied().or(unconfirmed) {
            self.last = self.last.max(now.0);
        }
    }

    async fn next(&mut self, now: Timestamp) -> u64 {
        let serial = now.0.max(self.last.saturating_add(1));
        self.last = serial;
        self.files.save(Self::FILE, Self::FORMAT, &serial);
        self.files.flush().await;
        serial
    }
}

/// This relay's descriptor with the highest serial, of those that validators have.
async fn last_descriptor(host: &Host) -> Result<Option<Descriptor>, CallError> {
    let Host { uplink, key, .. } = host;
    let locate = Locate { epoch: Epoch(0), relays: vec![key.id()] };
    let found = uplink.locate(Signed::new(uplink.network().id(), key, locate)).await?;
    Ok(found.into_iter().find(|descriptor| descriptor.contact.relay == key.id()))
}

/// Keeps each validator's sighting at this address, including those of validators that are silent now.
fn keep_sightings(host: &Host, address: IpPrefix, new: Vec<Signed<Sighting>>) {
    let Host { uplink, server, key, .. } = host;
    let old = server.proofs.get();
    let sighting = Sighting { relay: key.id(), address };
    let of = |validator: ValidatorId| {
        let all = old.sightings.iter().chain(&new);
        let mut its = all.filter(|signed| signed.signer::<ValidatorId>() == validator);
        its.find(|signed| signed.verify(uplink.network().id()) == Ok(&sighting)).cloned()
    };
    let sightings = uplink.validators().into_iter().filter_map(of).collect();
    server.proofs.set(Proofs { sightings, ..old });
}

/// The certificate for this address's prefix, if the relay has it already.
fn held_certificate(host: &Host, address: IpPrefix) -> Option<Certified<RoutedPrefix>> {
    let held = host.server.proofs.get().certificate;
    held.filter(|held| held.verify(host.uplink.network()) == Ok(&address.routed()))
}

/// Gets that certificate. Each validator signs only what it sees for itself, so all are asked.
async fn certify(host: &Host, address: IpPrefix) -> Result<Certified<RoutedPrefix>, CallError> {
    let Host { uplink, server, .. } = host;
    for response in uplink.ask_all(&Request::IpPrefix).await? {
        if let Response::IpPrefix(_, certificate) = response
            && certificate.verify(uplink.network()) == Ok(&address.routed())
        {
            let proofs = Proofs { certificate: Some(certificate.clone()), ..server.proofs.get() };
            server.proofs.set(proofs);
            return Ok(certificate);
        }
    }
    Err(RpcError::Unreachable.into())
}

/// Whether a sponsored stake is still there to be bonded.
pub async fn is_funded(uplink: &Uplink, voucher: Voucher) -> Result<bool, CallError> {
    let account = uplink.account(Voucher::account_of(voucher.sponsor, voucher.key)).await?;
    Ok(account.balance >= uplink.network().params().relay_stake.max(Amount(1)))
}

/// Repeating this does no harm: the transaction names the whole bond, not an addition to it.
async fn register(
    host: &Host,
    registration: &watch::Sender<Registration>,
    claim: Rate,
    tag: AddressTag,
    may_bond: bool,
) -> Result<(), RegistrationError> {
    let Host { uplink, key, config, .. } = host;
    let account = uplink.account(key.id()).await?;
    let bonded = account.bonds.iter().find(|bond| bond.role == Role::Relay);
    if bonded.is_none() && !config.has_registered {
        host.server.services.pipes.dial.handle_first_run();
    }
    let offered = config.voucher.filter(|_| bonded.is_none());
    let voucher = match offered {
        Some(voucher) if is_funded(uplink, voucher).await? => offered,
        _ => None,
    };
    let bonded = bonded.map_or(Amount::ZERO, |bond| bond.stake);
    let stake = bonded.max(uplink.network().params().relay_stake);
    let available = bonded + account.balance;
    let departure = departure(uplink, &account).filter(|_| !may_bond);
    registration.send_modify(|registration| registration.account = Some(account));
    if let Some(departure) = departure {
        return Err(departure);
    }
    let action = match voucher {
        Some(voucher) => Action::SponsoredRelay { voucher, claim, tag },
        None if available >= stake => Action::Relay { stake, claim, tag },
        None if offered.is_some() => return Err(RegistrationError::Refused(Refusal::SpentVoucher)),
        None => {
            return Err(RegistrationError::NoStake { account: key.id(), needed: stake, available });
        }
    };
    let transaction = uplink.sign_order(key, action).await?;
    if let TxResult::Accounts(mut accounts) = uplink.submit(transaction).await?.result {
        registration.send_modify(|registration| registration.account = accounts.pop());
    }
    tracing::info!(%claim, %stake, "registered");
    Ok(())
}
