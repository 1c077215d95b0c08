//! Building paths, and building another when one is shunned or ends.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt, TryFutureExt};
use rand::seq::IteratorRandom;
use tokio::time::{Instant, sleep, timeout};
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{Amount, RelayId};
use tollgate_tunnel::{Funding, Rejection, Target, TunnelError, waking_timeout, wire};
use tollgate_uplink::{Backoff, CallError};

use super::{Condition, Hold, Hop, Path, Traffic, fund, redial};
use crate::client::Shared;
use crate::relays::roster::{Entry, Need, Place};
use crate::{ConnectError, Departure, Hops, Session, Stall, WalletError};

/// A relay gets this long to itself before the next is tried as well: a handshake on a long path.
const HEAD_START: Duration = Duration::from_millis(1200);
/// How long a second hop gets to answer.
const SECOND_HOP_PATIENCE: Duration = Duration::from_secs(4);
/// A wallet with less than this keeps it for the path in use, and has none standing by.
const TOO_POOR_FOR_A_SPARE: Amount = Amount(32 << 20);

/// Which relays an attempt at a path may use.
#[derive(Clone, Copy)]
enum Among<'a> {
    /// Those that no other path has chosen. They may have to be discovered and funded.
    Idle(Need<'a>),
    /// Those that hold a channel with money left, so that the attempt never waits for the ledger.
    Prepaid,
}

/// Keeps one path up. Streams prefer the lanes with the lowest numbers.
pub(crate) async fn run(shared: Arc<Shared>, lane: usize) {
    let mut old = None::<Arc<Path>>;
    let is_spare = lane >= shared.config.relays_at_once;
    let is_last = lane + 1 == shared.config.relays_at_once.max(2);
    let mut loyalty = if is_spare { shared.epoch_length() } else { Duration::ZERO };
    loop {
        let path = Arc::new(tokio::select! {
            path = build_with_retries(&shared, lane, is_spare) => path,
            path = build_prepaid(&shared, lane), if is_last => path,
        });
        *shared.trouble.lock() = None;
        path.clone().launch();
        old.take().map(|old| old.change(|it| it.leaving = true));
        loyalty = outlast(&path, loyalty).await;
        old = Some(path);
    }
}

async fn build_with_retries(shared: &Arc<Shared>, lane: usize, is_spare: bool) -> Path {
    let mut backoff = Backoff::default();
    loop {
        let error = match build(shared, lane, is_spare).await {
            Ok(path) => return path,
            Err(error) => error,
        };
        // Each try is several requests, and a ledger that is overloaded must not be hammered by
        // users who can wait.
        let seconds = match &error {
            _ if error.is_empty_wallet() => 5.0,
            ConnectError::Wallet(_) if !shared.is_desperate() => 8.0,
            ConnectError::Wallet(WalletError::Ledger(CallError::Unanswered(RpcError::Busy))) => 2.0,
            _ => 0.0,
        };
        shared.report(error);
        sleep(Duration::from_secs_f32(seconds * tollgate_runtime::random_range(0.5..1.0))).await;
        backoff.pause().await;
    }
}

/// Keeps promise 5: while the client has no path, tries to build one from prepaid channels alone,
/// whatever the other attempts are waiting for. They get a head start.
async fn build_prepaid(shared: &Arc<Shared>, lane: usize) -> Path {
    let mut changes = shared.paths.subscribe();
    loop {
        while !shared.is_desperate() {
            changes.changed().await.ok();
        }
        sleep(HEAD_START).await;
        if shared.is_desperate()
            && let Ok(first) = reach(shared, Among::Prepaid, true).await
            && let Ok(path) = complete(first, lane, Among::Prepaid).await
        {
            shared.access.add_carrier(path.first.session.tunnel());
            return path;
        }
    }
}

/// Builds one more path, for a destination that the exits of the others do not allow. It is not
/// replaced when it fails, and is closed when it has been idle for some time.
pub(crate) async fn add_path_to(shared: &Arc<Shared>, target: &Target) -> Result<(), ConnectError> {
    /// An hour, by default. Coming back costs a new channel, and staying costs one a day.
    const IDLE_EPOCHS: u32 = 6;
    let need = Need::Destination(target);
    let is_known = || !shared.access.roster.lock().exits_for(need).is_empty();
    if !is_known() {
        shared.discover().await.ok();
    }
    if !is_known() {
        return Err(ConnectError::NoExit);
    }
    let _one_at_a_time = shared.adding_path.lock().await;
    if shared.pick_path(Some(target), &[]).is_some() {
        return Ok(());
    }
    let first = match reach(shared, Among::Idle(need), true).await {
        Err(ConnectError::NoRelay) => {
            shared.discover().await?;
            reach(shared, Among::Idle(need), true).await?
        }
        first => first?,
    };
    let path = Arc::new(complete(first, usize::MAX, Among::Idle(need)).await?);
    path.clone().launch();
    let idle_time = IDLE_EPOCHS * shared.epoch_length();
    shared.serve(async move {
        let mut received = 0;
        while timeout(idle_time, outlast(&path, Duration::ZERO)).await.is_err() {
            let before = std::mem::replace(&mut received, path.traffic.received.load(Relaxed));
            if received == before {
                break;
            }
        }
        path.change(|it| it.leaving = true);
    });
    Ok(())
}

/// Waits until a path should be replaced, and returns how long the next should be kept at least.
///
/// When the whole network is crowded, every relay is slow and asks its users to leave. Moving costs
/// a fee and loads the ledger, so each move that does not help doubles the wait before the next.
async fn outlast(path: &Path, loyalty: Duration) -> Duration {
    let (built, epoch) = (Instant::now(), path.shared().epoch_length());
    let broken = |it: &Condition| {
        it.leaving
            || it.quiet
            || it.condemned.is_some()
            || it.shunned.as_ref().is_some_and(|why| !why.is_bearable())
    };
    timeout(loyalty, path.until(broken)).await.ok();
    path.until(|it| broken(it) || it.shunned.is_some()).await;
    if broken(&path.condition.borrow()) {
        return loyalty;
    }
    if built.elapsed() > 2 * (epoch + loyalty) {
        return Duration::ZERO;
    }
    (2 * loyalty).clamp(epoch, 4 * epoch)
}

async fn wait_until_a_spare_is_affordable(shared: &Shared) {
    shared.ready_funds().await.ok();
    while !can_afford_a_spare(shared) {
        sleep(Duration::from_secs(2)).await;
    }
}

fn can_afford_a_spare(shared: &Shared) -> bool {
    let balance = shared.wallet.balance();
    balance.free() >= TOO_POOR_FOR_A_SPARE || (balance.channels.0 > 0 && shared.is_desperate())
}

async fn build(shared: &Arc<Shared>, lane: usize, is_spare: bool) -> Result<Path, ConnectError> {
    // While there is no path at all, the spare lane makes the quickest that it can, and the others
    // still draw theirs fairly. Otherwise relays behind NAT, or that are not exits, would earn nothing.
    let hurried = is_spare && shared.is_desperate();
    if is_spare && !hurried {
        wait_until_a_spare_is_affordable(shared).await;
    }
    let first = match reach(shared, Among::Idle(Need::General), hurried).await {
        Err(ConnectError::NoRelay) => {
            shared.discover().await?;
            reach(shared, Among::Idle(Need::General), hurried).await?
        }
        first => first?,
    };
    // Before waiting for funds, which may have no other honest relay to come through.
    shared.access.add_carrier(first.session.tunnel());
    if is_spare && shared.ready_funds().await.is_ok() && !can_afford_a_spare(shared) {
        drop(first);
        wait_until_a_spare_is_affordable(shared).await;
        return Err(ConnectError::NoRelay);
    }
    complete(first, lane, Among::Idle(Need::General)).await
}

/// Makes a path of a first hop.
async fn complete(first: Hop, lane: usize, among: Among<'_>) -> Result<Path, ConnectError> {
    let shared = &first.hold.shared;
    let is_exit = exits_among(shared, among).contains(&first.hold.relay());
    let second = if is_exit && shared.config.hops != Hops::Two {
        let funding = channels(&first.hold, &first).await?;
        Hold::claim(&[&first.hold])?;
        attach(&first, funding).await?;
        None
    } else {
        Some(extend(&first, among).await?)
    };
    let (traffic, home) =
        (Traffic::default(), redial::home_towards(first.hold.entry.contact.address));
    Ok(Path { lane, first, second, traffic, home, condition: Default::default() })
}

/// Connects to a first hop. A blocked relay is silent, so the next is tried without waiting for it.
async fn reach(shared: &Arc<Shared>, among: Among<'_>, hurried: bool) -> Result<Hop, ConnectError> {
    let mut attempts = FuturesUnordered::new();
    let mut overtaken = Vec::<Arc<Hold>>::new();
    loop {
        let hops = shared.config.hops;
        let exits_only = hurried && hops == Hops::Auto;
        let next = if let Among::Idle(need) = among {
            let first_hop = |hops| choose(shared, Place::First, hops, need);
            let any = || attempts.is_empty().then(|| first_hop(hops)).flatten();
            first_hop(if exits_only { Hops::One } else { hops }).or_else(any)
        } else {
            let dialled: Vec<_> = overtaken.iter().map(|hold| hold.relay()).collect();
            choose_prepaid(shared, Place::First, &dialled)
        };
        let next = next.map(Arc::new);
        let head_start = match &next {
            _ if hurried => HEAD_START / 4,
            // Punching a hole takes longer, and only a user who has been cut off cannot wait for it.
            Some(hold) if hold.entry.contact.via.is_some() && !shared.is_cut_off() => {
                2 * HEAD_START
            }
            _ => HEAD_START,
        };
        if let Some(hold) = next {
            overtaken.push(hold.clone());
            attempts.push(async move {
                let (shared, contact) = (&hold.shared, &hold.entry.contact);
                let session = |link| Session::on(&shared.wallet, link, contact, &shared.options);
                (contact.relay, shared.access.links.take(contact).and_then(session).await)
            });
        }
        let (relay, connected) = match waking_timeout(head_start, attempts.next()).await {
            Ok(Some(attempt)) => attempt,
            Ok(None) => return Err(ConnectError::NoRelay),
            Err(_) => continue,
        };
        let Some(place) = overtaken.iter().position(|hold| hold.relay() == relay) else { continue };
        let Some(hold) = Arc::into_inner(overtaken.remove(place)) else { continue };
        match connected {
            Ok(session) => {
                overtaken.iter().for_each(|it| it.free());
                overtaken.truncate(if hurried { 0 } else { place });
                overtaken.iter().for_each(|it| it.pass_over());
                shared.serve(hear_out(overtaken, attempts));
                return Ok(Hop { session, hold });
            }
            Err(error) => hold.blame(&error.into()),
        }
    }
}

/// Blames those of the overtaken that never answer. The rest were only slow.
async fn hear_out(
    mut overtaken: Vec<Arc<Hold>>,
    mut attempts: impl Stream<Item = (RelayId, Result<Session, TunnelError>)> + Unpin,
) {
    while !overtaken.is_empty()
        && let Some((relay, connected)) = attempts.next().await
    {
        for hold in overtaken.extract_if(.., |hold| hold.relay() == relay) {
            connected.as_ref().inspect_err(|&error| hold.blame(&error.clone().into())).ok();
        }
    }
}

/// Funds a first hop, and adds an exit to it. Both channels are opened at once.
async fn extend(first: &Hop, among: Among<'_>) -> Result<Hop, ConnectError> {
    /// Before the first hop is blamed. Exits often die together, and one that has carried for this
    /// client may hold the only channel that works while the ledger is away.
    const EXITS_TRIED_IF_NEW: usize = 2;
    const EXITS_TRIED_IF_PROVEN: usize = 6;
    let (shared, mut attached) = (&first.hold.shared, false);
    let mut failure = ConnectError::NoRelay;
    let has_carried = (shared.wallet.channels().iter())
        .any(|channel| channel.relay == first.hold.relay() && channel.signed_bytes.0 > 0);
    for _ in 0..if has_carried { EXITS_TRIED_IF_PROVEN } else { EXITS_TRIED_IF_NEW } {
        // No relay stays claimed while the ledger is waited for.
        first.hold.unclaim();
        let hold = if let Among::Idle(need) = among {
            if !has_idle_exit(shared, need) {
                shared.discover().await?;
            }
            choose(shared, Place::Second, shared.config.hops, need)
        } else {
            choose_prepaid(shared, Place::Second, &[first.hold.relay()])
        };
        let hold = hold.ok_or(ConnectError::NoRelay)?;
        let own =
            async { if attached { Ok(Vec::new()) } else { channels(&first.hold, first).await } };
        let (own, funding) = tokio::try_join!(own, channels(&hold, first))?;
        Hold::claim(&[&first.hold, &hold])?;
        let patience = SECOND_HOP_PATIENCE * if hold.entry.contact.via.is_some() { 2 } else { 1 };
        let extended = first.session.extend(&hold.entry.contact, &shared.options);
        let paid = async { if attached { Ok(()) } else { attach(first, own).await } };
        let (paid, extended) = tokio::join!(biased; paid, waking_timeout(patience, extended));
        paid?;
        attached = true;
        match extended.unwrap_or(Err(TunnelError::Silent)) {
            Ok(session) => {
                let second = Hop { session, hold };
                match attach(&second, funding).await {
                    Ok(()) => return Ok(second),
                    Err(error) => failure = error,
                }
            }
            Err(error) => {
                hold.blame(&error.clone().into());
                failure = error.into();
            }
        }
    }
    first.hold.blame(&Departure::Stalling(Stall::NoExit));
    Err(failure)
}

/// The channels to start with at a relay: those that are open, or else a new one.
async fn channels(hold: &Hold, carrier: &Hop) -> Result<Vec<Funding>, ConnectError> {
    /// Two routes' patience, a withdrawal and an opening. The spend goes on without us.
    const PATIENCE: Duration = Duration::from_secs(12);
    let shared = &hold.shared;
    let open = fund::usable(&shared.wallet, hold.relay());
    if !open.is_empty() {
        return Ok(open);
    }
    let opened = waking_timeout(PATIENCE, async {
        let size = shared.ready_funds().await?;
        shared.wallet.open_channel(hold.relay(), size).await
    });
    let unanswered = WalletError::Ledger(RpcError::Unreachable.into());
    let opened = opened.await.unwrap_or(Err(unanswered)).inspect_err(|error| match error {
        WalletError::Ledger(CallError::Refused(_)) => hold.blame(&Departure::NoLedger),
        WalletError::Ledger(_) => carrier.hold.blame(&Departure::NoLedger),
        _ => {}
    });
    Ok(vec![opened?])
}

/// Attaches channels, all in one round trip. One is enough: a relay that has restarted asks the
/// ledger about each in turn, and the rest join in when it has heard.
async fn attach(hop: &Hop, channels: Vec<Funding>) -> Result<(), ConnectError> {
    /// The relay has just shaken hands, so it is there, and the channel may be the only one.
    const PATIENCE: Duration = Duration::from_secs(20);
    let offer = async |funding| {
        let answer = waking_timeout(PATIENCE, hop.session.attach(funding)).await;
        answer.unwrap_or(Err(TunnelError::Silent))
    };
    let offers = channels.into_iter().take(wire::MAX_CHANNELS).map(offer);
    let (mut offers, mut failure) = (offers.collect::<FuturesUnordered<_>>(), None);
    while let Some(answer) = offers.next().await {
        let Err(error) = answer else {
            waking_timeout(SECOND_HOP_PATIENCE, offers.count()).await.ok();
            return Ok(());
        };
        failure.get_or_insert(error);
    }
    let error = failure.unwrap_or(Rejection::Closed.into());
    hop.hold.blame(&error.clone().into());
    Err(error.into())
}

/// The relays that hold an open channel with money left.
fn funded_relays(shared: &Shared) -> Vec<RelayId> {
    let mut channels = shared.wallet.channels();
    channels.retain(|channel| channel.open && channel.signed_bytes < channel.deposit_bytes);
    channels.iter().map(|channel| channel.relay).collect()
}

/// The relays at which an attempt's path may end. Of the prepaid, an exit that allows only some
/// hosts is better than none.
fn exits_among(shared: &Shared, among: Among<'_>) -> Vec<RelayId> {
    let funded = funded_relays(shared);
    let roster = shared.access.roster.lock();
    if let Among::Idle(need) = among {
        return roster.exits_for(need);
    }
    let known = funded.iter().filter_map(|relay| roster.known.relays.get(relay));
    let (general, narrow): (Vec<_>, Vec<_>) =
        known.filter(|entry| entry.exit.is_some()).partition(|entry| entry.is_general_exit());
    let exits = if general.is_empty() { narrow } else { general };
    exits.iter().map(|entry| entry.contact.relay).collect()
}

/// Any funded relay that could take this place in a path of funded relays, even one that another
/// attempt has chosen.
fn choose_prepaid(shared: &Arc<Shared>, place: Place, besides: &[RelayId]) -> Option<Hold> {
    let funded = funded_relays(shared);
    let exits = exits_among(shared, Among::Prepaid);
    let now = Instant::now();
    let mut roster = shared.access.roster.lock();
    let prepaid = |place| {
        roster.unattached(place, true, now).filter(|entry| funded.contains(&entry.contact.relay))
    };
    let leads_out = |entry: &Entry| {
        let is_exit = |entry: &Entry| exits.contains(&entry.contact.relay);
        let has_exit =
            || prepaid(Place::Second).any(|next| is_exit(next) && next.contact != entry.contact);
        match shared.config.hops {
            _ if place == Place::Second => is_exit(entry),
            Hops::One => is_exit(entry),
            Hops::Auto => is_exit(entry) || has_exit(),
            Hops::Two => has_exit(),
        }
    };
    let fitting =
        prepaid(place).filter(|entry| !besides.contains(&entry.contact.relay) && leads_out(entry));
    let relay = fitting.choose(&mut tollgate_runtime::rng())?.contact.relay;
    let entry = roster.hold(relay)?;
    Some(Hold::new(shared, &roster, entry, place))
}

fn choose(shared: &Arc<Shared>, place: Place, hops: Hops, need: Need<'_>) -> Option<Hold> {
    let (desperate, now) = (shared.is_desperate(), Instant::now());
    let funded = funded_relays(shared);
    let mut roster = shared.access.roster.lock();
    let suitable = roster.exits_for(need);
    let idle = roster.idle(Place::Second, desperate, now).map(|entry| entry.contact.relay);
    let exits: Vec<_> = idle.filter(|relay| suitable.contains(relay)).collect();
    let pull = |entry: &Entry| {
        let relay = entry.contact.relay;
        let fits = match (place, hops) {
            (Place::Second, _) | (Place::First, Hops::One) => suitable.contains(&relay),
            // With no way out at all, any relay will do to look for an exit through.
            (Place::First, hops) => {
                (suitable.contains(&relay) && hops == Hops::Auto)
                    || desperate
                    || exits.iter().any(|it| *it != relay)
            }
        };
        f64::from(fits) * shared.hooks.pull.as_ref().map_or(1.0, |pull| pull(relay))
    };
    let is_funded = |entry: &Entry| funded.contains(&entry.contact.relay);
    // A relay that holds a channel is the only kind that works while the ledger is away.
    let ledger_away = matches!(*shared.trouble.lock(), Some(ConnectError::Wallet(_)));
    let kept = (shared.config.keep_relays || ledger_away)
        .then(|| roster.choose(place, ledger_away, now, |it| f64::from(is_funded(it)) * pull(it)));
    let entry = kept.flatten().or_else(|| roster.choose(place, desperate, now, pull))?;
    Some(Hold::new(shared, &roster, entry, place))
}

fn has_idle_exit(shared: &Shared, need: Need<'_>) -> bool {
    let desperate = shared.is_desperate();
    let roster = shared.access.roster.lock();
    roster
        .idle(Place::Second, desperate, Instant::now())
        .any(|entry| roster.suits(entry.contact.relay, need))
}
