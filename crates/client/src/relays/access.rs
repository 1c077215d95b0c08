//! A user's way to the ledger, and to the network's identity, when only relays can be reached.
//!
//! Requests go first through the relays already connected, then straight to any validators that are
//! known, then through some other relay, in case all of those lie, and last by a [detour](crate::detour). The [`Uplink`] checks every
//! answer, so the order cannot change what is believed.
//!
//! It does change who learns what, since a relay sees when it forwards, though not what. What names the wallet's
//! account goes by a second uplink, which turns to the relays that hold its channels only when a
//! validator and another relay have both failed it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::time::Instant;
use tollgate_config::eras;
use tollgate_config::network_file::Contents;
use tollgate_platform::files::{self, FileError, Problem};
use tollgate_platform::home::Ownership;
use tollgate_protocol::rpc::{self, Request, Response, RpcError};
use tollgate_protocol::{AccountId, Contact, Endpoint, Genesis, Network, NetworkId, RelayId};
use tollgate_session::paths::{Hops, PassCounts};
use tollgate_transport::{Denial, RelayConnection, Tunnel, TunnelError};
use tollgate_uplink::{Direct, GatewayKeys, Route, Uplink};
use tollgate_wallet::{Introduction, Invitation};

use super::dial_log::DialLog;
use super::freeze_bypass::FreezeBypass;
use super::greeting::greet;
use super::links::LinkCache;
use super::membership;
use super::roster::{Entry, Known, RelayTable, Standing};
use crate::config::{Config, RouteHook};
use crate::detour::{DetourRoute, Detours, LastResort};
use crate::error::StartError;
use crate::path::Paths;

/// A client's network, its known relays, and an uplink over them.
pub struct Access {
    uplink: Uplink,
    account_uplink: Uplink,
    pub(crate) roster: Arc<Mutex<RelayTable>>,
    pub(crate) links: LinkCache,
    pub(crate) freeze_bypass: FreezeBypass,
    session_routes: Mutex<Vec<(Tunnel, Arc<dyn Route>)>>,
    validators: Vec<Arc<dyn Route>>,
    fallback: Arc<dyn Route>,
    pub(crate) detours: Arc<Detours>,
    gateway_keys: GatewayKeys,
    hook: Option<RouteHook>,
    folder: PathBuf,
    /// The log that its passes are of.
    pub(crate) log: NetworkId,
    /// Held while the list of relays is written.
    saving: Arc<tokio::sync::Mutex<()>>,
    /// In a client, the wallet has it.
    _owner: Option<Ownership>,
}

/// Who needs the way to the ledger.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Caller {
    Client,
    /// It has no sessions, and little time.
    Command,
}

impl Access {
    const FILE: &str = "relays";
    const FORMAT: u32 = 10;
    /// Names the log that the saved passes are of, if that is not the first.
    const LOG: &str = "relays.log-id";
    const LOG_FORMAT: u32 = 8;
    /// Has a newcomer's invitation from when its relays have answered until it has joined.
    const JOINING: &str = "joining";

    /// Finds the network from `given`, the configuration's network file, its data folder or its
    /// invitation, in that order. It writes only the log of dials, and spares the exits of a client that
    /// last ran with two hops.
    pub async fn find(
        owner: &Ownership,
        config: &Config,
        given: Option<(Network, Vec<Endpoint>)>,
        hook: Option<RouteHook>,
    ) -> Result<Self, StartError> {
        let account = match files::read_key(&config.key) {
            Err(error) if error.is_missing() => None,
            key => Some(key?.id()),
        };
        let mut dial_log = DialLog::load(owner, &config.data, account)?;
        if !Self::has_joined(&config.data) && !owner.is_found_by_key() {
            dial_log.forbid_dials();
        }
        dial_log.set_spares_exits(dial_log.spares_exits() || config.hops == Hops::Two);
        let access =
            Self::find_for(Caller::Command, account, dial_log, config, given, hook).await?;
        Ok(Self { _owner: Some(owner.clone()), ..access })
    }

    /// `account` is that of a key which may already hold credit.
    pub(crate) async fn find_for(
        caller: Caller,
        account: Option<AccountId>,
        dial_log: DialLog,
        config: &Config,
        given: Option<(Network, Vec<Endpoint>)>,
        hook: Option<RouteHook>,
    ) -> Result<Self, StartError> {
        let spares_exits = dial_log.spares_exits();
        let saved = Self::load(&config.data)?;
        let given = match (given, &config.network) {
            // A client that knows relays reaches the ledger through them, and need not wait for seeds.
            (None, Some(path)) if saved.is_some() => Some(tollgate_config::load_network(path)?),
            (None, Some(path)) => {
                Some(tollgate_uplink::find_validators(path, config.source).await?)
            }
            (given, _) => given,
        };
        let links = LinkCache::new(config.source, dial_log.clone());
        let detours = Detours::load(config, links.clone());
        if let Some(Ok(file)) = config.network.as_deref().map(tollgate_config::load::<Contents>) {
            detours.list(file.mirrors);
        }
        let mut greeting = None;
        let mut endpoints = Vec::new();
        let network = match (given, &saved, &config.invite) {
            (Some((network, given)), ..) => {
                endpoints = given;
                network
            }
            (None, Some((network, _)), _) => {
                // The list may have come from a network file that was given for another key.
                if network.genesis_hash() != network.id() {
                    membership::check(&config.data, account, network)?;
                }
                network.clone()
            }
            (None, None, Some(invitation)) => {
                let greeted = loop {
                    match greet(invitation, &links, spares_exits, &detours).await {
                        Err(StartError::Unanswered(_)) if detours.reload() => {}
                        greeted => break greeted?,
                    }
                };
                membership::check(&config.data, account, &greeted.network)?;
                greeting.insert(greeted).network.clone()
            }
            (None, None, None) => return Err(StartError::NoNetwork),
        };
        if let Some(era) = config.invite.as_ref().and_then(|invitation| invitation.era) {
            network.prefer(era);
        }
        eras::keep(&network, vec![config.data.join(eras::FILE)]);
        let log = network.log();
        let known = match saved {
            Some((saved, known)) if Self::log_of(&config.data, &saved) == log => known,
            // Only the relays outlive a restart. The new ledger neither takes nor renews old passes.
            Some((saved, known)) if saved.id() == network.id() => {
                Known { relays: known.relays, ..Known::default() }
            }
            _ => Known::default(),
        };
        let gateway_keys = GatewayKeys::new(network.clone());
        gateway_keys.observe(known.epoch);
        let mut roster = RelayTable { known, dial_log };
        if let Some(invitation) = &config.invite {
            introduce(&mut roster, &network, invitation)?;
        }

        let roster = Arc::new(Mutex::new(roster));
        let table = roster.clone();
        let contacts = move || {
            table.lock().dialable(spares_exits).into_iter().map(|relay| relay.contact).collect()
        };
        let detour = DetourRoute::new(detours.clone(), Box::new(contacts));
        let uplink = Uplink::new(network, Vec::new());
        let tip = greeting.as_ref().and_then(|greeting| greeting.tip.as_ref());
        tip.and_then(|tip| tip.verify(uplink.network()).ok()).inspect(|tip| uplink.observe(**tip));
        uplink.latest().inspect(|tip| gateway_keys.observe_checkpoint(tip));
        if let Some(key) = greeting.and_then(|greeting| greeting.gateway_key) {
            gateway_keys.learn(&key);
        }

        let freeze_bypass = FreezeBypass::default();
        let fallback = FallbackRoute {
            roster: roster.clone(),
            links: links.clone(),
            spares_exits,
            caller,
            unanswered: Mutex::default(),
            freeze_bypass: freeze_bypass.clone(),
        };
        endpoints.shuffle(&mut tollgate_runtime::rng());
        let direct = |endpoint| {
            Arc::new(Direct::new(uplink.network().id(), endpoint, config.source)) as Arc<dyn Route>
        };
        let validators: Vec<_> =
            endpoints.iter().map(|endpoint| hooked(hook.as_ref(), direct(endpoint))).collect();
        let fallback = LastResort::new(
            gateway_keys.through(fallback),
            gateway_keys.through(detour),
            detours.clone(),
            uplink.network().clone(),
            &validators,
        );
        let fallback = hooked(hook.as_ref(), Arc::new(fallback));
        let account_uplink = uplink.sibling(Vec::new());
        let access = Self {
            uplink,
            account_uplink,
            roster,
            links,
            freeze_bypass,
            session_routes: Mutex::default(),
            validators,
            fallback,
            detours,
            gateway_keys,
            hook,
            folder: config.data.clone(),
            log,
            saving: Arc::default(),
            _owner: None,
        };
        access.change_session_routes(|_| ());
        Ok(access)
    }

    /// Whether a client has saved a list of relays in this folder, even one that is now damaged.
    pub fn has_joined(data: &Path) -> bool {
        data.join(Self::FILE).exists()
    }

    /// The invitation with which a client was joining in this folder when it was stopped or killed.
    pub fn unfinished_join(data: &Path) -> Option<Invitation> {
        let link = std::fs::read_to_string(data.join(Self::JOINING)).ok()?;
        link.parse().ok().filter(|_| !Self::has_joined(data))
    }

    pub(crate) fn begin_join(&self, invitation: &Invitation) -> Result<(), FileError> {
        if Self::has_joined(&self.folder) {
            return Ok(());
        }
        files::write(&self.folder.join(Self::JOINING), invitation.to_string().as_bytes())
    }

    pub(crate) fn end_join(&self) {
        std::fs::remove_file(self.folder.join(Self::JOINING)).ok();
    }

    /// The ledger.
    pub fn uplink(&self) -> &Uplink {
        &self.uplink
    }

    /// An invitation to up to three known relays, or `None` if none is known. It prefers relays that
    /// have not failed, leads with an exit, has one on port 443 if any is and one that works if any
    /// does, and is shortest when none is behind NAT.
    pub fn invitation(&self) -> Option<Invitation> {
        const RELAYS: usize = 3;
        let mut relays: Vec<_> = self.roster.lock().known.relays.values().cloned().collect();
        relays.retain(|entry| !entry.is_second_hop_only());
        relays.shuffle(&mut tollgate_runtime::rng());
        relays.sort_by_key(|entry| {
            (entry.has_failed(), entry.contact.via.is_some(), entry.score.is_none())
        });
        let exit = relays.iter().position(Entry::is_general_exit).unwrap_or(0);
        relays.get_mut(..=exit)?.rotate_right(1);
        let on_https_port = relays.iter().position(|entry| entry.contact.is_on_https_port());
        if let Some(place) = on_https_port.filter(|place| *place >= RELAYS) {
            relays.swap(RELAYS - 1, place);
        }
        // Those that are untried may all be blocked. One is enough, since it holds the account's channels.
        let working = relays.iter().position(|entry| entry.standing == Standing::Working);
        if let Some(place) = working.filter(|place| *place >= RELAYS) {
            let spare = if relays[1].contact.is_on_https_port() { 2 } else { 1 };
            relays.swap(spare, place);
        }
        let introduce =
            |entry: Entry| Introduction { exit: entry.exit.is_some(), contact: entry.contact };
        let relays = relays.into_iter().take(RELAYS).map(introduce).collect();
        Some(Invitation::to(self.uplink.network(), relays, self.detours.for_invitation()))
    }

    /// Adds an invitation's relays and mirrors to those that a stopped client has saved. It leaves a folder alone
    /// that has joined no network, or another than the one that this was given.
    pub async fn save_invitation(&self, invitation: &Invitation) -> std::io::Result<()> {
        let saved = Self::load(&self.folder).map_err(std::io::Error::other)?;
        let is_own = match saved {
            Some((network, _)) => network.genesis_hash() == self.uplink.network().genesis_hash(),
            None => Self::has_joined(&self.folder),
        };
        if is_own {
            self.introduce(invitation).map_err(std::io::Error::other)?;
            self.try_save().await?;
        }
        Ok(())
    }

    pub(crate) fn introduce(&self, invitation: &Invitation) -> Result<(), StartError> {
        introduce(&mut self.roster.lock(), self.uplink.network(), invitation)?;
        self.detours.introduce(invitation);
        Ok(())
    }

    pub(crate) fn bank(&self) -> &Uplink {
        &self.account_uplink
    }

    /// A session with a relay that the client has dialled, and that answers.
    pub(crate) fn first_hop(&self) -> Option<Tunnel> {
        self.session_routes.lock().first().map(|(tunnel, _)| tunnel.clone())
    }

    /// A client that knows no relay must talk to validators anyway. It gets the key for sealed requests from
    /// them too, as others do in their greeting, so that its first channel does not wait for that.
    pub(crate) async fn fetch_first_gateway_key(self: Arc<Self>) {
        if !self.roster.lock().known.relays.is_empty() {
            return;
        }
        let key_in = |response| match response {
            Response::GatewayKey(key) => Some(key),
            _ => None,
        };
        if let Ok(key) = self.uplink.ask(&Request::GatewayKey, key_in).await {
            self.gateway_keys.learn(&key);
        }
    }

    /// The newest comes first, as the one most lately known to be there.
    pub(crate) fn add_session_route(&self, tunnel: &Tunnel) {
        self.uplink.latest().inspect(|tip| self.gateway_keys.observe_checkpoint(tip));
        let route =
            self.gateway_keys.through(SessionRoute(tunnel.clone(), self.freeze_bypass.clone()));
        let route = hooked(self.hook.as_ref(), Arc::new(route));
        self.change_session_routes(|session_routes| {
            session_routes.retain(|(other, _)| other.relay() != tunnel.relay());
            session_routes.insert(0, (tunnel.clone(), route));
        });
    }

    pub(crate) fn remove_session_route(&self, relay: RelayId) {
        if self.session_routes.lock().iter().any(|(other, _)| other.relay() == relay) {
            self.change_session_routes(|session_routes| {
                session_routes.retain(|(other, _)| other.relay() != relay)
            });
        }
    }

    /// Saves the relays now, and whenever they have changed.
    pub(crate) async fn keep_saved(self: Arc<Self>, paths: Arc<Paths>) {
        loop {
            self.save().await;
            paths.roster_changed.notified().await;
        }
    }

    /// Saves the genesis and the relays, without which a user behind a firewall cannot come back.
    pub(crate) async fn save(&self) {
        if let Err(error) = self.try_save().await {
            tracing::warn!("the list of relays was not saved: {error}");
        }
    }

    /// The same, for a caller that must know whether the relays are on disk.
    pub(crate) async fn try_save(&self) -> std::io::Result<()> {
        let dial_log = self.roster.lock().dial_log.clone();
        if let Err(error) = dial_log.save().await {
            tracing::warn!("the log of dials was not saved: {error}");
        }
        self.gateway_keys.observe(self.uplink.latest().map(|tip| tip.epoch).unwrap_or_default());
        // The guard goes with the write, or one that a stop has cut off could overlap the stop's own.
        let turn = self.saving.clone().lock_owned().await;
        let epoch = self.gateway_keys.epoch();
        let known = self.roster.lock().known.to_save(epoch);
        let PassCounts { by_detour, direct } = known.passes_without_path;
        let saved = (self.uplink.network().genesis().clone(), known, by_detour, direct);
        let path = self.folder.join(Self::FILE);
        let folder = self.folder.clone();
        let network = self.uplink.network().clone();
        let log = self.log;
        let detours = self.detours.clone();
        let write = tollgate_runtime::spawn_blocking(move || {
            let _turn = turn;
            detours.save()?;
            files::save(&path, Self::FORMAT, &saved)?;
            if Self::log_of(&folder, &network) == log {
                return Ok(());
            }
            files::save(&folder.join(Self::LOG), Self::LOG_FORMAT, &log)
        });
        write.await?.map_err(std::io::Error::other)?;
        self.end_join();
        Ok(())
    }

    fn load(folder: &Path) -> Result<Option<(Network, Known)>, FileError> {
        let path = folder.join(Self::FILE);
        let saved = match files::load::<(Genesis, Known, u32, u32)>(&path, Self::FORMAT) {
            Err(FileError { problem: Problem::Format { found: 9, .. }, .. }) => {
                files::load(&path, 9).map(|old| {
                    old.map(|(genesis, known, by_detour)| (genesis, known, by_detour, 0))
                })
            }
            Err(FileError { problem: Problem::Format { found: 8, .. }, .. }) => {
                files::load(&path, 8).map(|old| old.map(|(genesis, known)| (genesis, known, 0, 0)))
            }
            saved => saved,
        };
        match saved {
            Err(error) if matches!(error.problem, Problem::Damaged) => Ok(None),
            saved => {
                let Some((genesis, known, by_detour, direct)) = saved? else { return Ok(None) };
                let known =
                    Known { passes_without_path: PassCounts { by_detour, direct }, ..known };
                // A network file may have vouched for them, and may be gone.
                let eras = eras::read(&folder.join(eras::FILE)).proofs;
                let network =
                    Network::with_eras(genesis.clone(), &eras).or_else(|_| Network::new(genesis));
                Ok(network.ok().map(|network| (network, known)))
            }
        }
    }

    fn log_of(folder: &Path, saved: &Network) -> NetworkId {
        let log = files::load(&folder.join(Self::LOG), Self::LOG_FORMAT).ok().flatten();
        log.unwrap_or(saved.genesis_hash())
    }

    fn change_session_routes(&self, change: impl FnOnce(&mut Vec<(Tunnel, Arc<dyn Route>)>)) {
        let mut session_routes = self.session_routes.lock();
        change(&mut session_routes);
        let session_routes = session_routes.iter().map(|(_, route)| route);
        let validators = self.validators.iter();
        let routes =
            session_routes.clone().chain(validators.clone().take(4)).chain([&self.fallback]);
        self.uplink.set_ranked_routes(routes.chain(validators.clone().skip(4)).cloned().collect());
        // Only one validator comes first, since where one is blocked they all are.
        let routes = validators.clone().take(1).chain([&self.fallback]).chain(session_routes);
        self.account_uplink.set_ranked_routes(routes.chain(validators.skip(1)).cloned().collect());
    }
}

/// Adds the relays of an invitation, if it is to this network or to one that this network replaced.
fn introduce(
    roster: &mut RelayTable,
    network: &Network,
    invitation: &Invitation,
) -> Result<(), StartError> {
    let invited = invitation.network;
    let own = network.genesis_hash();
    if invited != own && !network.succeeds(invited) {
        return Err(StartError::ForeignInvitation { invited, own });
    }
    invitation.relays.iter().for_each(|relay| roster.introduce(relay.clone()));
    Ok(())
}

fn hooked(hook: Option<&RouteHook>, route: Arc<dyn Route>) -> Arc<dyn Route> {
    match hook {
        Some(hook) => hook(route),
        None => route,
    }
}

/// Through a relay that is in use.
struct SessionRoute(Tunnel, FreezeBypass);

#[async_trait]
impl Route for SessionRoute {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let exchange = async { self.0.rpc(request.clone()).await.map_err(unanswered) };
        self.1.beside(Some(self.0.relay()), request.clone(), exchange).await
    }
}

/// Through any known relay, and a different one every few seconds.
struct FallbackRoute {
    roster: Arc<Mutex<RelayTable>>,
    links: LinkCache,
    /// With two hops, a relay that may become the exit must not see the client's address.
    spares_exits: bool,
    caller: Caller,
    /// When each relay was last dialled or asked, unless it brought an answer. It may be cut off from the validators.
    unanswered: Mutex<BTreeMap<RelayId, Instant>>,
    freeze_bypass: FreezeBypass,
}

impl FallbackRoute {
    fn last_unanswered(&self, relay: RelayId) -> Option<Instant> {
        self.unanswered.lock().get(&relay).copied()
    }

    /// Some relays may be blocked, so others follow without waiting for a failure.
    async fn call(&self) -> Option<(RelayId, RelayConnection)> {
        const HEAD_START: Duration = Duration::from_millis(700);
        const FIRST_FEW: usize = 3;
        let mut relays = self.roster.lock().dialable(self.spares_exits);
        relays.retain(|relay| !relay.is_in_use);
        relays.shuffle(&mut tollgate_runtime::rng());
        self.unanswered
            .lock()
            .retain(|id, _| relays.iter().any(|relay| relay.contact.relay == *id));
        relays.sort_by_key(|relay| {
            let unanswered = self.last_unanswered(relay.contact.relay);
            (unanswered, relay.has_failed(), relay.contact.via.is_some())
        });
        if self.caller == Caller::Client {
            relays.truncate(FIRST_FEW);
        } else if let Some(place) = relays.iter().position(|it| it.standing == Standing::Working)
            && place >= FIRST_FEW
        {
            // A command has no sessions and little time, so it goes through them all. One that the client
            // was using comes early, and yet not first, since it holds the account's channels.
            relays[FIRST_FEW - 1..=place].rotate_right(1);
        }
        let contacts = relays.into_iter().map(|relay| relay.contact);
        let connect = |(rank, contact): (u32, Contact)| async move {
            tokio::time::sleep(rank * HEAD_START).await;
            // If this call is given up, the next begins with others.
            self.unanswered.lock().insert(contact.relay, Instant::now());
            let link = if self.caller == Caller::Command {
                // A command has no time to wait out one relay after another that is cut off from the validators.
                self.links.share_if_forwarding(&contact).await
            } else {
                self.links.share(&contact).await
            };
            if link.as_ref().is_err_and(|error| *error != LinkCache::CUT_OFF) {
                self.roster.lock().handle_unreachable(&contact);
            }
            Some((contact.relay, link.ok()?))
        };
        let attempts: FuturesUnordered<_> = (0..).zip(contacts).map(connect).collect();
        attempts.filter_map(std::future::ready).next().await
    }

    async fn exchange_by_link(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let ready = self.links.ready(|relay| self.last_unanswered(relay));
        let (relay, link) = match ready {
            Some(ready) => ready,
            None => self.call().await.ok_or(RpcError::Unreachable)?,
        };
        self.unanswered.lock().insert(relay, Instant::now());
        let reply = link
            .rpc(request)
            .await
            .inspect_err(|_| self.links.forget(relay))
            .map_err(unanswered)?;
        if matches!(rpc::decode_reply(&reply), Ok(Ok(_))) {
            self.unanswered.lock().remove(&relay);
        }
        Ok(reply)
    }
}

#[async_trait]
impl Route for FallbackRoute {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        self.freeze_bypass.beside(None, request.clone(), self.exchange_by_link(request)).await
    }
}

fn unanswered(error: TunnelError) -> RpcError {
    if error == Denial::Busy.into() { RpcError::Busy } else { RpcError::Unreachable }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::poll;
    use tollgate_protocol::Params;
    use tollgate_protocol::testing::Authority;

    use super::*;

    #[test]
    fn lists_of_formats_8_and_9_open() {
        let folder = tempfile::tempdir().unwrap();
        let network = Authority::new(Params::for_epoch_ms(1000), Vec::new()).network().clone();
        let old = (network.genesis().clone(), Known { fruitless_passes: 2, ..Known::default() });
        files::save(&folder.path().join(Access::FILE), 8, &old).unwrap();
        let (_, known) = Access::load(folder.path()).unwrap().unwrap();
        assert_eq!((known.fruitless_passes, known.passes_without_path), (2, PassCounts::default()));

        files::save(&folder.path().join(Access::FILE), 9, &(old.0, old.1, 5u32)).unwrap();
        let (_, known) = Access::load(folder.path()).unwrap().unwrap();
        let counts = PassCounts { by_detour: 5, direct: 0 };
        assert_eq!((known.fruitless_passes, known.passes_without_path), (2, counts));
    }

    #[test]
    fn a_save_waits_for_the_write_of_one_that_was_cut_off() {
        // While its one thread for files is kept busy, every write is under way. They then run in order.
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_all().max_blocking_threads(1).build().unwrap().block_on(async {
            let folder = tempfile::tempdir().unwrap();
            let key = folder.path().join("wallet.key");
            let config = Config { key, data: folder.path().into(), ..Config::default() };
            let network = Authority::new(Params::for_epoch_ms(1000), Vec::new()).network().clone();
            let owner = config.home().take().unwrap();
            let access =
                Access::find(&owner, &config, Some((network, Vec::new())), None).await.unwrap();
            access.save().await;
            let list = folder.path().join(Access::FILE);
            std::fs::remove_file(&list).unwrap();

            let (release, held) = std::sync::mpsc::channel::<()>();
            tollgate_runtime::spawn_blocking(move || held.recv());
            assert!(poll!(pin!(access.save())).is_pending());
            let take_first = tollgate_runtime::spawn_blocking({
                let list = list.clone();
                move || std::fs::remove_file(list)
            });
            let mut second = pin!(access.save());
            assert!(poll!(&mut second).is_pending());
            drop(release);
            take_first.await.unwrap().unwrap();
            tollgate_runtime::spawn_blocking(|| ()).await.unwrap();
            assert!(!list.exists(), "the second write began before the first had ended");
            second.await;
            assert!(list.exists());
        });
    }
}
