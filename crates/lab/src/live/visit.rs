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
use tollgate_client::{Client, Config, Departure, Hooks};
use tollgate_protocol::{ByteCount, ChannelId, RelayId, Terms};
use tollgate_transport::TunnelError;
use tollgate_wallet::{Introduction, Invitation, Wallet};

use super::cast::Control;
use super::habits::{Session, Wish};
use super::machine::Machine;
use super::note::DONE;
use super::origin::{self, Route, Transfer};
use super::underway::Underway;
use super::{Note, Stage};
use crate::measures::TIMED_TRANSFER_BYTES;
use crate::population::Member;
use crate::quirks::true_time;
use crate::scenario::Nat;

/// As many as a browser has to one site.
const TRANSFERS_AT_ONCE: usize = 6;
/// A transfer that is silent for this long is tried again.
const PATIENCE: Duration = Duration::from_secs(30);
/// What the socket between the proxy and an application holds.
const SOCKET_BYTES: usize = 1 << 20;
const RETRY: Duration = Duration::from_millis(250);

/// One session.
pub struct Visit<'a> {
    stage: &'a Arc<Stage>,
    user: usize,
    session: &'a Session,
    source: IpAddr,
    data: &'a Path,
    /// Told when a deposit has been spent to the end.
    spent: Arc<Notify>,
    underway: Arc<Underway>,
    /// The client's, once it has started.
    wallet: Arc<OnceLock<Wallet>>,
}

impl<'a> Visit<'a> {
    /// A session from this address, with the wallet in `data`.
    pub fn new(
        stage: &'a Arc<Stage>,
        user: usize,
        session: &'a Session,
        source: IpAddr,
        data: &'a Path,
    ) -> Self {
        let (spent, underway, wallet) = Default::default();
        Self { stage, user, session, source, data, spent, underway, wallet }
    }

    /// Waits for the session to begin, and sees it through. `vanish` takes the user off the network.
    pub async fn make(&self, vanish: impl FnOnce()) -> anyhow::Result<()> {
        let Self { stage, user, session, .. } = self;
        let timetable = self.stage.timetable();
        timetable.reach(session.starts).await;
        stage.tally.came_online(*user);
        let arrives = stage.cast.all.users[*user].traits.arrives;
        if arrives > 0.0 && session.starts == arrives && !self.data.exists() {
            stage.tally.arrived(*user, timetable.moment(arrives));
        }
        // Whatever it wished for while its device was off is lost, save a newcomer's first wish.
        let since = timetable.now() - 2.0 / timetable.epoch_s;
        let Ok(client) = timeout(timetable.until(session.ends), self.start_client()).await else {
            return Ok(());
        };
        let client = client?;
        self.wallet.get_or_init(|| client.wallet().clone());
        tokio::select! {
            () = timetable.reach(session.ends) => {}
            () = self.spent.notified(), if !session.tops_up => {}
            () = self.underway.take_pulse() => {}
            _ = futures::future::join(self.browse(&client, since), self.knock(&client)) => {}
        }
        if session.silent {
            vanish();
        } else if let Err(error) = client.stop().await {
            stage.tally.ended(&format!("stopping: {error}"), None);
        }
        Ok(())
    }

    async fn start_client(&self) -> anyhow::Result<Client> {
        let Self { stage, user, session, .. } = self;
        let cast = &self.stage.cast;
        let invited = *user >= stage.users_with_files;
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
            let network = (!invited).then(|| (cast.network.clone(), cast.endpoints.clone()));
            let config = cast.script.tune("client", config)?;
            let key = cast.key(Member::User(*user));
            match Client::start_with(config, key, network, self.hooks()).await {
                Ok(client) => return Ok(client),
                Err(error) => stage.tally.ended(&format!("starting: {error}"), None),
            }
            sleep(4 * RETRY).await;
        }
    }

    /// Three relays that a friend has been using, so one of them is an exit.
    fn invitation(&self) -> Invitation {
        let Stage { cast, relays, .. } = &**self.stage;
        let exit = |relay| relays.get(&relay).is_some_and(|&index| cast.all.relays[index].exit);
        let contacts = self.stage.recommendable().into_iter();
        let mut known: Vec<_> =
            contacts.map(|contact| Introduction { exit: exit(contact.relay), contact }).collect();
        known.shuffle(&mut rand::rng());
        known.iter().position(|it| it.exit).inspect(|&first| known.swap(0, first));
        known.truncate(3);
        Invitation { network: cast.network.id(), relays: known, gift: None }
    }

    fn hooks(&self) -> Hooks {
        let user = self.user;
        let spent = self.spent.clone();
        let latest = Arc::new(Mutex::new(HashMap::<RelayId, (ChannelId, f64)>::new()));
        let stage = self.stage.clone();
        let channels = latest.clone();
        let signed = move |terms: &Terms, total| {
            stage.recorder.signed(terms.id, total);
            stage
                .relays
                .get(&terms.relay)
                .inspect(|&&relay| stage.tally.signed(user, relay, terms, total));
            channels.lock().insert(terms.relay, (terms.id, stage.timetable().now()));
            if total >= terms.deposit {
                spent.notify_one();
            }
        };
        let stage = self.stage.clone();
        let underway = self.underway.clone();
        let wallet = self.wallet.clone();
        let left = move |relay, why: &Departure| {
            tracing::debug!(user, relay = stage.relays.get(&relay), %why, "left a relay");
            stage.tally.left_relay(why);
            // Silence is no fault of the relay's while it is the user who could not hear.
            let me = Member::User(user);
            let waited =
                matches!(why, Departure::Failed(TunnelError::Silent) | Departure::Stalling(_));
            let was_away = stage.machine(me).is_some_and(Machine::is_just_back);
            let heard =
                stage.net.internet.weather().passes(Some(me), None) && !(waited && was_away);
            let held = wallet.get().map(Wallet::channels).unwrap_or_default();
            let mut open = held.iter().filter(|it| it.relay == relay && it.open);
            let funded = open.rfind(|it| it.signed_bytes < it.deposit_bytes).map(|it| it.id);
            let last = latest.lock().remove(&relay);
            // A channel that stood by, or that was left for another reason before, counts too. But
            // where there are NATs or second hops, it may be only the way to it that never worked,
            // and a user who was away may have been in the middle of dialling it.
            let is_plain = || stage.cast.all.relays.iter().all(|it| it.exit && it.nat == Nat::Open);
            if let Some(channel) = funded.or(last.map(|(channel, _)| channel))
                && (last.is_some() || !was_away && is_plain())
                && let Some(&relay) = stage.relays.get(&relay)
                && heard
                && matches!(why, Departure::Failed(_) | Departure::Stalling(_))
            {
                // A relay that left, and is back at another address, is still gone from this one.
                // That is no excuse if the user has signed there since, and still has a channel.
                let now = stage.timetable().now();
                let used = last.map(|(_, used)| used);
                let found = |at| used.is_some_and(|used| used > at) && funded.is_some();
                let departure = stage.cast.all.relays[relay].departure;
                let moved = departure.is_some_and(|it| it.at < now && !found(it.at));
                if !(moved && matches!(why, Departure::Failed(TunnelError::Unreachable(_)))) {
                    let kept = if funded.is_some() { "still holds" } else { "has given back" };
                    let used = used.map_or("nothing lately".into(), |at| format!("at {at:.2}"));
                    let why = format!(
                        "user {user} left relay {relay} at {now:.2}: {why:?}; \
                         it signed there {used}, and {kept} the channel; {underway}"
                    );
                    tracing::info!(target: "cut_offs", "{why}");
                    stage.recorder.record(Entry::CutOff { channel, why });
                }
            }
        };
        let stage = self.stage.clone();
        let pull = move |relay| {
            let Some(relay) = stage.relays.get(&relay).map(|&index| &stage.cast.all.relays[index])
            else {
                return 1.0;
            };
            // With no probes there are no scores, so users go by what the scores should have been.
            let unscored = stage.cast.script.control == Some(Control::Unprobed);
            relay.pull * if unscored { relay.up_mbps.min(relay.claim_mbps) } else { 1.0 }
        };
        let stage = self.stage.clone();
        Hooks {
            pull: Some(Arc::new(pull)),
            signed: Some(Arc::new(signed)),
            left: Some(Arc::new(left)),
            route: Some(Arc::new(move |route| stage.recorder.tap(&stage.cast.network, route))),
        }
    }

    async fn browse(&self, client: &Client, since: f64) {
        let timetable = self.stage.timetable();
        let wishes = self
            .session
            .wishes
            .iter()
            .filter(|wish| wish.at >= since || wish.at == self.session.starts);
        let wishes = stream::iter(wishes).then(|wish| async move {
            timetable.reach(wish.at).await;
            *wish
        });
        wishes.for_each_concurrent(TRANSFERS_AT_ONCE, |wish| self.grant(client, wish)).await;
    }

    /// A user whose relay is blocked wants something at once, so that its wait counts from the block.
    async fn knock(&self, client: &Client) {
        loop {
            self.stage.tally.stranded(self.user).await;
            self.grant(client, Wish::hello(0.0)).await;
        }
    }

    async fn grant(&self, client: &Client, mut wish: Wish) {
        let is_judged = self.stage.cast.scenario.judged().contains(&(wish.at as usize));
        let is_long = u64::from(wish.up.max(wish.down)) > TIMED_TRANSFER_BYTES;
        let stopwatch = (is_judged && is_long).then(|| self.stage.tally.stopwatch());
        while let Err(outcome) = self.attempt(client, &mut wish).await {
            self.stage.tally.ended(&outcome, None);
            sleep(RETRY).await;
        }
        if let Some(mut stopwatch) = stopwatch {
            // A user who was sent junk has gone without the rest.
            stopwatch.is_finished = wish.down == 0;
        }
    }

    /// Leaves in `wish` what is still wanted.
    async fn attempt(&self, client: &Client, wish: &mut Wish) -> Result<(), String> {
        let stage = self.stage;
        let began = Instant::now();
        let origin = origin::address(wish.origin);
        let connection = client
            .connect(&origin.ip().to_string(), origin.port())
            .await
            .map_err(|it| it.to_string())?;
        let relays: Vec<_> =
            connection.relays().iter().filter_map(|id| stage.relays.get(id).copied()).collect();
        let &entry = relays.first().ok_or("the client used a relay that the lab does not know")?;
        let route = Route {
            user: self.user as u32,
            entry: entry as u32,
            exit: relays.get(1).map(|&it| it as u32),
        };
        let transfer =
            Transfer { seed: rand::random(), up: wish.up, down: wish.down, route: Some(route) };

        let way = connection.route();
        let listed = self.underway.begin(transfer);
        let heard = Cell::new(began);
        let stall = Cell::new(Duration::ZERO);
        let checked = |bytes| {
            // The connection may have been resumed through another first hop.
            let place = |relay: &RelayId| stage.relays.get(relay).map(|&index| index as u32);
            let now: Vec<_> = way.relays().iter().filter_map(place).collect();
            let route = Route {
                entry: now.first().copied().unwrap_or(route.entry),
                exit: now.get(1).copied(),
                ..route
            };
            stage.tally.received(route, bytes);
            listed.received(bytes);
            let since = heard.replace(Instant::now());
            stall.set(stall.get().max(since.elapsed()));
            if transfer.up <= transfer.down {
                let at = true_time().0;
                let ms = since.elapsed().as_millis();
                let first = since == began;
                tracing::trace!(target: "stalls", relay = entry, at, ms, first, "waited");
            }
            *wish = Wish { up: 0, down: wish.down - bytes as u32, ..*wish };
        };
        // An upload is silent until it is over, so it is given time for a slow link.
        let patience = PATIENCE + Duration::from_millis(u64::from(transfer.up) / 50);
        let silence = async {
            while heard.get().elapsed() < patience {
                tokio::time::sleep_until(heard.get() + patience).await;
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
            Ok(()) => stage
                .tally
                .ended(DONE, (transfer.up <= transfer.down).then(|| stall.get().as_secs_f32())),
            Err(error) if origin::is_wrong_bytes(&error) => {
                stage.note(Note::WrongBytes { user: self.user, relays });
                stage.tally.ended(&error.to_string(), None);
            }
            Err(error) => {
                let cause = proxy.now_or_never().and_then(|carried| carried.ok()?.err());
                return Err(cause.unwrap_or(error).to_string());
            }
        }
        Ok(())
    }
}
