//! One session of an honest user: it starts the client, and fetches and sends what it wishes to.
//!
//! It behaves like a patient browser behind the proxy. It has a few transfers under way at most, and
//! takes up a broken one where it broke off. Bytes are paid for before it sees them. If they are wrong
//! it hangs up and goes without, and has no way to tell the client why.

use std::cell::Cell;
use std::collections::HashMap;
use std::io::ErrorKind;
use std::net::IpAddr;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::io::BufReader;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tollgate_checker::Entry;
use tollgate_client::{Client, Config, FailureReason, Hooks};
use tollgate_protocol::{ByteCount, ChannelId, ChannelTerms, RelayId};
use tollgate_transport::TunnelError;
use tollgate_wallet::{Introduction, Invitation, Wallet};

use super::active_transfers::ActiveTransfers;

use super::observation::DONE;
use super::origin::{self, Route, Transfer};
use super::setup::Control;
use super::workload::{Session, TransferRequest};
use super::{Observation, Testbed};
use crate::libc_shim::true_time;
use crate::measures::TIMED_TRANSFER_BYTES;
use crate::population::Member;
use crate::scenario::Nat;

/// As many as a browser has to one site.
pub const TRANSFERS_AT_ONCE: usize = 6;
/// A transfer that is silent for this long is tried again.
const TIMEOUT: Duration = Duration::from_secs(30);
/// What the socket between the proxy and an application holds.
const SOCKET_BYTES: usize = 1 << 20;
const RETRY: Duration = Duration::from_millis(250);

/// One session.
pub struct UserSession<'a> {
    testbed: &'a Arc<Testbed>,
    user: usize,
    session: &'a Session,
    source: IpAddr,
    data: &'a Path,
    /// Told when a deposit has been spent to the end.
    spent: Arc<Notify>,
    active_transfers: Arc<ActiveTransfers>,
    /// The client's, once it has started.
    wallet: Arc<OnceLock<Wallet>>,
}

impl<'a> UserSession<'a> {
    /// A session from this address, with the wallet in `data`.
    pub fn new(
        testbed: &'a Arc<Testbed>,
        user: usize,
        session: &'a Session,
        source: IpAddr,
        data: &'a Path,
    ) -> Self {
        let spent = Default::default();
        let active_transfers = Default::default();
        let wallet = Default::default();
        Self { testbed, user, session, source, data, spent, active_transfers, wallet }
    }

    /// Waits for the session to begin, and sees it through. `vanish` takes the user off the network.
    pub async fn make(&self, vanish: impl FnOnce()) -> anyhow::Result<()> {
        let Self { testbed, user, session, .. } = self;
        let timetable = self.testbed.timetable();
        timetable.reach(session.starts).await;
        testbed.counters.came_online(*user);
        let arrives = testbed.setup.all.users[*user].traits.arrives;
        if arrives > 0.0 && session.starts == arrives && !self.data.exists() {
            testbed.counters.arrived(*user, timetable.moment(arrives));
        }
        // Whatever it asked for while its device was off is lost, save a newcomer's first request.
        let since = timetable.now() - 2.0 / timetable.epoch_s;
        let Ok(client) = timeout(timetable.until(session.ends), self.start_client()).await else {
            return Ok(());
        };
        let client = client?;
        self.wallet.get_or_init(|| client.wallet().clone());
        tokio::select! {
            () = timetable.reach(session.ends) => {}
            () = self.spent.notified(), if !session.tops_up => {}
            () = self.active_transfers.take_pulse() => {}
            _ = futures::future::join(self.browse(&client, since), self.retry_when_blocked(&client)) => {}
        }
        if session.silent {
            vanish();
        } else if let Err(error) = client.stop().await {
            testbed.counters.ended(&format!("stopping: {error}"), None);
        }
        Ok(())
    }

    async fn start_client(&self) -> anyhow::Result<Client> {
        let Self { testbed, user, session, .. } = self;
        let setup = &self.testbed.setup;
        let invited = *user >= testbed.users_with_files;
        loop {
            let usual = Config::default();
            let config = Config {
                data: self.data.to_owned(),
                invite: invited.then(|| self.invitation()),
                source: Some(self.source),
                relays_at_once: session
                    .relays_at_once
                    .map_or(usual.relays_at_once, |count| count.min(8)),
                keep_relays: session.loyal,
                first_channel_bytes: session
                    .prepaid_bytes
                    .map_or(usual.first_channel_bytes, ByteCount),
                ..usual
            };
            let network = (!invited).then(|| (setup.network.clone(), setup.endpoints.clone()));
            let config = setup.spec.tune("client", config)?;
            let key = setup.key(Member::User(*user));
            match Client::start_with(config, key, network, self.hooks()).await {
                Ok(client) => return Ok(client),
                Err(error) => testbed.counters.ended(&format!("starting: {error}"), None),
            }
            sleep(4 * RETRY).await;
        }
    }

    /// Three relays that a friend has been using, so one of them is an exit.
    fn invitation(&self) -> Invitation {
        let Testbed { setup, relays, .. } = &**self.testbed;
        let exit = |relay| relays.get(&relay).is_some_and(|&index| setup.all.relays[index].exit);
        let contacts = self.testbed.recommendable().into_iter();
        let mut known: Vec<_> =
            contacts.map(|contact| Introduction { exit: exit(contact.relay), contact }).collect();
        known.shuffle(&mut rand::rng());
        if let Some(first) = known.iter().position(|contact| contact.exit) {
            known.swap(0, first);
        }
        known.truncate(3);
        Invitation::new(setup.network.id(), known)
    }

    fn hooks(&self) -> Hooks {
        let user = self.user;
        let spent = self.spent.clone();
        let latest = Arc::new(Mutex::new(HashMap::<RelayId, (ChannelId, f64)>::new()));
        let testbed = self.testbed.clone();
        let channels = latest.clone();
        let signed = move |terms: &ChannelTerms, total| {
            testbed.recorder.signed(terms.id, total);
            if !testbed.setup.all.users[user].traits.honest() {
                testbed.recorder.record(Entry::NoUser(terms.id));
            }
            if let Some(&relay) = testbed.relays.get(&terms.relay) {
                testbed.counters.signed(user, relay, terms, total);
            }
            channels.lock().insert(terms.relay, (terms.id, testbed.timetable().now()));
            if total >= terms.deposit {
                spent.notify_one();
            }
        };
        let testbed = self.testbed.clone();
        let active_transfers = self.active_transfers.clone();
        let wallet = self.wallet.clone();
        let left = move |relay, why: &FailureReason| {
            tracing::debug!(user, relay = testbed.relays.get(&relay), %why, "left a relay");
            testbed.counters.left_relay(why);
            // Silence is no fault of the relay's while it is the user who could not hear.
            let me = Member::User(user);
            let waited = matches!(
                why,
                FailureReason::Failed(TunnelError::Silent) | FailureReason::Stalling(_)
            );
            let was_away = testbed.is_just_back(me);
            let heard =
                testbed.net.internet.faults().passes(Some(me), None) && !(waited && was_away);
            let held = wallet.get().map(Wallet::channels).unwrap_or_default();
            let mut open = held.iter().filter(|channel| channel.relay == relay && channel.open);
            let funded = open
                .rfind(|channel| channel.signed_bytes < channel.deposit_bytes)
                .map(|channel| channel.id);
            let last = latest.lock().remove(&relay);
            // A channel that stood by, or that was left for another reason before, counts too. But
            // where there are NATs or second hops, it may be only the way to it that never worked,
            // and a user who was away may have been in the middle of dialling it.
            let is_plain = || {
                testbed.setup.all.relays.iter().all(|other| other.exit && other.nat == Nat::Open)
            };
            if let Some(channel) = funded.or(last.map(|(channel, _)| channel))
                && (last.is_some() || !was_away && is_plain())
                && let Some(&relay) = testbed.relays.get(&relay)
                && heard
                && matches!(why, FailureReason::Failed(_) | FailureReason::Stalling(_))
            {
                // A relay that left, and is back at another address, is still gone from this one.
                // That is no excuse if the user has signed there since, and still has a channel.
                let now = testbed.timetable().now();
                let used = last.map(|(_, used)| used);
                let found = |at| used.is_some_and(|used| used > at) && funded.is_some();
                let departure = testbed.setup.all.relays[relay].departure;
                let moved =
                    departure.is_some_and(|departure| departure.at < now && !found(departure.at));
                if !(moved && matches!(why, FailureReason::Failed(TunnelError::Unreachable(_)))) {
                    let kept = if funded.is_some() { "still holds" } else { "has given back" };
                    let used = used.map_or("nothing lately".into(), |at| format!("at {at:.2}"));
                    let why = format!(
                        "user {user} left relay {relay} at {now:.2}: {why:?}; \
                         it signed there {used}, and {kept} the channel; {active_transfers}"
                    );
                    tracing::info!(target: "cut_offs", "{why}");
                    testbed.recorder.record(Entry::CutOff { channel, why });
                }
            }
        };
        let testbed = self.testbed.clone();
        let pull = move |relay| {
            let Some(relay) =
                testbed.relays.get(&relay).map(|&index| &testbed.setup.all.relays[index])
            else {
                return 1.0;
            };
            // With no probes there are no scores, so users go by what the scores should have been.
            let unscored = testbed.setup.spec.control == Some(Control::Unprobed);
            relay.pull * if unscored { relay.up_mbps.min(relay.claim_mbps) } else { 1.0 }
        };
        let testbed = self.testbed.clone();
        Hooks {
            connected: None,
            weight: Some(Arc::new(pull)),
            signed: Some(Arc::new(signed)),
            left: Some(Arc::new(left)),
            route: Some(Arc::new(move |route| testbed.recorder.tap(&testbed.setup.network, route))),
        }
    }

    async fn browse(&self, client: &Client, since: f64) {
        let timetable = self.testbed.timetable();
        let requests = self
            .session
            .requests
            .iter()
            .filter(|request| request.at >= since || request.at == self.session.starts);
        let requests = stream::iter(requests).then(|request| async move {
            timetable.reach(request.at).await;
            *request
        });
        requests
            .for_each_concurrent(TRANSFERS_AT_ONCE, |request| self.perform_request(client, request))
            .await;
    }

    /// A user whose relay is blocked wants something at once, so that its wait counts from the block.
    async fn retry_when_blocked(&self, client: &Client) {
        loop {
            self.testbed.counters.stranded(self.user).await;
            self.perform_request(client, TransferRequest::hello(0.0)).await;
        }
    }

    async fn perform_request(&self, client: &Client, mut request: TransferRequest) {
        let is_judged = self.testbed.setup.scenario.judged().contains(&(request.at as usize));
        let is_long = u64::from(request.up.max(request.down)) > TIMED_TRANSFER_BYTES;
        let stopwatch = (is_judged && is_long).then(|| self.testbed.counters.stopwatch());
        while let Err(outcome) = self.attempt(client, &mut request).await {
            self.testbed.counters.ended(&outcome, None);
            sleep(RETRY).await;
        }
        if let Some(mut stopwatch) = stopwatch {
            // A user who was sent junk has gone without the rest.
            stopwatch.is_finished = request.down == 0;
        }
    }

    /// Leaves in `request` what is still wanted.
    async fn attempt(&self, client: &Client, request: &mut TransferRequest) -> Result<(), String> {
        let testbed = self.testbed;
        let began = Instant::now();
        let origin = origin::address(request.origin);
        let connection = client
            .connect(&origin.ip().to_string(), origin.port())
            .await
            .map_err(|error| error.to_string())?;
        let relays: Vec<_> =
            connection.relays().iter().filter_map(|id| testbed.relays.get(id).copied()).collect();
        let &entry = relays.first().ok_or("the client used a relay that the lab does not know")?;
        let route = Route {
            user: self.user as u32,
            entry: entry as u32,
            exit: relays.get(1).map(|&relay| relay as u32),
        };
        let transfer = Transfer {
            seed: rand::random(),
            up: request.up,
            down: request.down,
            route: Some(route),
        };

        let way = connection.route();
        let listed = self.active_transfers.begin(transfer);
        let heard = Cell::new(began);
        let stall = Cell::new(Duration::ZERO);
        let checked = |bytes| {
            // The connection may have been resumed through another first hop.
            let place = |relay: &RelayId| testbed.relays.get(relay).map(|&index| index as u32);
            let now: Vec<_> = way.relays().iter().filter_map(place).collect();
            let route = Route {
                entry: now.first().copied().unwrap_or(route.entry),
                exit: now.get(1).copied(),
                ..route
            };
            testbed.counters.received(route, bytes);
            listed.received(bytes);
            let since = heard.replace(Instant::now());
            stall.set(stall.get().max(since.elapsed()));
            if transfer.up <= transfer.down {
                let at = true_time().0;
                let ms = since.elapsed().as_millis();
                let first = since == began;
                tracing::trace!(target: "stalls", relay = entry, at, ms, first, "waited");
            }
            *request = TransferRequest { up: 0, down: request.down - bytes as u32, ..*request };
        };
        // An upload is silent until it is over, so it is given time for a slow link.
        let timeout = TIMEOUT + Duration::from_millis(u64::from(transfer.up) / 50);
        let silence = async {
            while heard.get().elapsed() < timeout {
                tokio::time::sleep_until(heard.get() + timeout).await;
            }
        };
        let (socket, proxys_end) = tokio::io::duplex(SOCKET_BYTES);
        let mut socket = BufReader::new(socket);
        let proxy = tokio::spawn(connection.carry(proxys_end));
        let outcome = tokio::select! {
            outcome = transfer.ask(&mut socket, checked) => outcome,
            () = silence => Err(ErrorKind::TimedOut.into()),
        };
        drop(socket);
        match outcome {
            Ok(()) => testbed
                .counters
                .ended(DONE, (transfer.up <= transfer.down).then(|| stall.get().as_secs_f32())),
            Err(error) if origin::is_wrong_bytes(&error) => {
                testbed.observe(Observation::WrongBytes { user: self.user, relays });
                testbed.counters.ended(&error.to_string(), None);
            }
            Err(error) => {
                let cause = proxy.now_or_never().and_then(|carried| carried.ok()?.err());
                return Err(cause.unwrap_or(error).to_string());
            }
        }
        Ok(())
    }
}
