//! A relay that comes back with an old or empty disk, or at another address, while the ledger is away.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tollgate_protocol::rpc::{self, Reply, Request, Response, RpcError};
use tollgate_protocol::{
    Action, ByteCount, Claims, Descriptor, Epoch, Listing, Params, ProbeChannel, ProbeDisclosure,
    Query, Receipt, Reports, Role, Signed, Timestamp, Transaction,
};
use tollgate_relay::{Config, Relay, RelayHooks};
use tollgate_testkit::{Chain, simulated};
use tollgate_transport::Funding;
use tollgate_uplink::{Route, Uplink};

use crate::priority::draw_committee;
use crate::world::*;

/// A validator that has lost its quorum. It logs nothing, and certifies no prefix that it had not before.
struct NoQuorum {
    chain: Arc<Chain>,
    sees: IpAddr,
    knows_prefix: bool,
    announced: watch::Sender<Option<Descriptor>>,
}

#[async_trait]
impl Route for NoQuorum {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        match rpc::decode_request(&request).unwrap() {
            Request::Submit(_) => std::future::pending().await,
            Request::IpPrefix if !self.knows_prefix => std::future::pending().await,
            Request::Sighting(relay) => {
                return Ok(rpc::encode(&Reply::Ok(self.chain.sight(relay, self.sees))).into());
            }
            Request::Announce(descriptor) | Request::Heartbeat(descriptor) => {
                self.announced.send_replace(Some(descriptor.unverified().clone()));
            }
            _ => {}
        }
        self.chain.exchange(request).await
    }
}

async fn move_with_no_quorum(to: [u8; 4], knows_prefix: bool) {
    let world = World::new().await;
    world.relay().await.stop().await.unwrap();
    let (announced, mut heard) = watch::channel(None);
    let validator =
        Arc::new(NoQuorum { chain: world.chain.clone(), sees: to.into(), knows_prefix, announced });
    let uplink = Uplink::new(world.network().clone(), vec![validator]);
    let config = Config { listen: (to, 0).into(), ..world.config(0) };
    let start = || {
        tollgate_relay::start_with(config.clone(), key(0), uplink.clone(), RelayHooks::default())
    };
    let _relay = until("the relay to start", || start().ok()).await;
    let is_new = |heard: &Option<Descriptor>| {
        heard.as_ref().is_some_and(|it| it.contact.address.ip() == IpAddr::from(to))
    };
    let news = timeout(Duration::from_secs(20), heard.wait_for(is_new));
    assert!(news.await.is_ok(), "its new address was not announced");
}

#[simulated]
async fn with_no_quorum_a_relay_announces_its_new_port() {
    move_with_no_quorum([127, 0, 0, 1], true).await;
}

/// A validator that can lose its quorum, and then has only an old tip. It notes each descriptor's serial.
struct Halting {
    chain: Arc<Chain>,
    old_tip: Mutex<Option<Bytes>>,
    serials: Mutex<Vec<u64>>,
}

#[async_trait]
impl Route for Halting {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let old_tip = self.old_tip.lock().clone();
        match (rpc::decode_request(&request).unwrap(), old_tip) {
            (Request::Submit(_), Some(_)) => std::future::pending().await,
            (Request::Tip, Some(tip)) => return Ok(tip),
            (Request::Announce(descriptor) | Request::Heartbeat(descriptor), _) => {
                self.serials.lock().push(descriptor.unverified().serial);
            }
            _ => {}
        }
        self.chain.exchange(request).await
    }
}

/// A validator that has a descriptor from the relay's lost disk, or only says so.
struct Remembering {
    chain: Arc<Chain>,
    last: Mutex<Signed<Descriptor>>,
    is_up: AtomicBool,
    lies: bool,
}

#[async_trait]
impl Route for Remembering {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let last = self.last.lock().clone();
        let reply = match rpc::decode_request(&request).unwrap() {
            _ if !self.is_up.load(Relaxed) => return Err(RpcError::Unreachable),
            Request::Announce(new)
                if !self.lies && new.unverified().serial > last.unverified().serial =>
            {
                *self.last.lock() = *new;
                Ok(Response::Announced)
            }
            Request::Heartbeat(new)
                if !self.lies && new.unverified().serial > last.unverified().serial =>
            {
                return self.chain.exchange(request).await;
            }
            Request::Announce(_) | Request::Heartbeat(_) => Err(RpcError::Outranked),
            Request::Locate(_) => {
                Ok(Response::Listings(vec![Listing { descriptor: last, payout: None }]))
            }
            _ => return self.chain.exchange(request).await,
        };
        Ok(rpc::encode::<Reply>(&reply).into())
    }
}

#[simulated]
async fn a_relay_with_an_empty_disk_goes_on_from_its_own_serial_however_far_ahead_and_no_liars() {
    const AHEAD: u64 = 1 << 60;
    // A relay announces itself four times an epoch.
    let world = World::with(Params::for_epoch_ms(10_000)).await;
    let config = world.config(0);
    let old = world.relay().await;
    let contact = old.listed().await;
    old.stop().await.unwrap();
    std::fs::remove_file(config.data.join("serial")).unwrap();
    let remembering = |signer, serial, lies: bool| {
        let prefix = None;
        let descriptor = Descriptor { contact: contact.clone(), exit: None, prefix, serial };
        let last = Signed::new(world.network().id(), &key(signer), descriptor).into();
        Arc::new(Remembering { chain: world.chain.clone(), last, is_up: lies.into(), lies })
    };
    let honest = remembering(0, AHEAD, false);
    let liar = remembering(1, u64::MAX, true);
    let routes: Vec<Arc<dyn Route>> = vec![world.chain.clone(), honest.clone(), liar];
    let uplink = Uplink::new(world.network().clone(), routes);
    let start = || {
        tollgate_relay::start_with(config.clone(), key(0), uplink.clone(), RelayHooks::default())
    };
    let relay = until("the relay to start", || start().ok()).await;
    relay.listed().await;

    // The one validator that knows better was away at the relay's start.
    honest.is_up.store(true, Relaxed);
    let serial = || Some(honest.last.lock().unverified().serial).filter(|&serial| serial != AHEAD);
    assert_eq!(until("a higher serial", serial).await, AHEAD + 1);
}

/// A directory drops a descriptor unless its serial is the highest yet.
async fn outrank_the_last_descriptor(lost_files: &[&str], is_tip_older: bool) {
    let world = World::new().await;
    let tip = async || world.chain.exchange(rpc::encode(&Request::Tip).into()).await.unwrap();
    let pass_time = || world.chain.block(200_000, Transaction::query(Query::Accounts(Vec::new())));
    let chain = world.chain.clone();
    let validator = Arc::new(Halting { chain, old_tip: None.into(), serials: Mutex::default() });
    let start = || {
        let uplink = Uplink::new(world.network().clone(), vec![validator.clone()]);
        tollgate_relay::start_with(world.config(0), key(0), uplink, RelayHooks::default()).ok()
    };
    let older_tip = tip().await;
    pass_time();
    let relay = until("the relay to start", start).await;
    relay.listed().await;
    relay.stop().await.unwrap();
    let last = validator.serials.lock().drain(..).max().unwrap();
    for name in lost_files {
        std::fs::remove_file(world.config(0).data.join(name)).ok();
    }
    pass_time();
    let old_tip = if is_tip_older { older_tip } else { tip().await };
    *validator.old_tip.lock() = Some(old_tip);

    let _relay = until("the relay to start", start).await;
    let first = until("a descriptor", || validator.serials.lock().first().copied()).await;
    assert!(first > last, "serial {first} came after {last}");
}

#[simulated]
async fn with_no_quorum_a_relay_that_has_lost_its_disk_outranks_its_last_descriptor() {
    outrank_the_last_descriptor(&["channels", "accounts", "receipts", "serial"], false).await;
}

#[simulated]
async fn a_killed_relay_outranks_a_descriptor_that_is_newer_than_the_halted_ledger() {
    outrank_the_last_descriptor(&["channels", "accounts"], true).await;
}

#[simulated]
async fn a_relay_that_has_lost_its_disk_outranks_a_descriptor_that_is_newer_than_the_halted_ledger()
{
    outrank_the_last_descriptor(&["channels", "accounts", "receipts", "serial"], true).await;
}

#[simulated]
async fn with_no_quorum_a_relay_announces_an_address_in_a_prefix_that_was_never_certified() {
    move_with_no_quorum([127, 9, 0, 1], false).await;
}

/// A validator that keeps the relay's old address and certificate alive, and whose clock is at the end of time.
struct Liar(Arc<Chain>);

#[async_trait]
impl Route for Liar {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        match rpc::decode_request(&request).unwrap() {
            Request::Sighting(relay) => {
                let lie = self.0.authority.sight(relay, [127, 0, 0, 1], Timestamp(u64::MAX));
                Ok(rpc::encode(&Reply::Ok(lie)).into())
            }
            Request::Submit(_) => std::future::pending().await,
            _ => self.0.exchange(request).await,
        }
    }
}

struct Down;

#[async_trait]
impl Route for Down {
    async fn exchange(&self, _: Bytes) -> Result<Bytes, RpcError> {
        Err(RpcError::Unreachable)
    }
}

#[simulated]
async fn one_liar_can_neither_hold_back_a_move_with_no_quorum_nor_choose_its_serial() {
    let to = IpAddr::from([127, 9, 0, 1]);
    let world = World::new().await;
    world.relay().await.stop().await.unwrap();
    let (announced, mut heard) = watch::channel(None);
    let honest =
        Arc::new(NoQuorum { chain: world.chain.clone(), sees: to, knows_prefix: false, announced });
    let liar = Arc::new(Liar(world.chain.clone()));
    let uplink =
        Uplink::new(world.network().clone(), vec![honest.clone(), honest, liar, Arc::new(Down)]);
    let config = Config { listen: (to, 0).into(), ..world.config(0) };
    let start = || {
        tollgate_relay::start_with(config.clone(), key(0), uplink.clone(), RelayHooks::default())
    };
    let _relay = until("the relay to start", || start().ok()).await;
    let is_there =
        |heard: &Option<Descriptor>| heard.as_ref().is_some_and(|it| it.contact.address.ip() == to);
    let moved = timeout(Duration::from_secs(60), heard.wait_for(is_there)).await.unwrap();
    let serial = moved.unwrap().as_ref().unwrap().serial;
    assert!(serial < 1 << 41, "the serial is {serial}");
}

#[simulated]
async fn receipts_on_an_old_disk_that_were_paid_long_ago_are_not_shown_as_lost() {
    let params = Params {
        channel_epochs: 3,
        claim_epochs: 3,
        closed_epochs: 3,
        ..Params::for_epoch_ms(20_000)
    };
    let world = World::with(params).await;
    let relay = world.relay().await;
    let (tunnel, funding) = world.user(&relay, 15 * MB).await;
    world.chain.cut(true);
    let moved = world.download(&tunnel, 5 * MB).await;
    tunnel.close().await;
    relay.stop().await.unwrap();
    let files = ["receipts", "channels", "accounts"].map(|name| world.config(0).data.join(name));
    let backup = files.clone().map(|path| std::fs::read(path).unwrap());

    world.chain.cut(false);
    let relay = world.relay().await;
    until("the claim", || (world.on_ledger(&funding).saved.0 == moved).then_some(())).await;
    relay.stop().await.unwrap();
    world.chain.run_until(|checkpoint| checkpoint.epoch.0 >= 12);
    for (path, content) in files.iter().zip(backup) {
        std::fs::write(path, content).unwrap();
    }

    let relay = world.relay().await;
    let answered = || {
        let overview = relay.overview();
        let statement = overview.statement;
        assert_eq!(statement.refused_bytes.0, 0, "{statement:?}");
        assert!(statement.signed_bytes.0 <= moved, "{statement:?}");
        (overview.unsaved_channels == 0 && statement.unknown_bytes.0 == 0).then_some(statement)
    };
    assert_eq!(until("the ledger's answer", answered).await.saved_bytes.0, moved);
}

#[simulated]
async fn a_total_that_a_wiped_relay_had_forgotten_is_not_shown_as_newly_signed() {
    let world = World::new().await;
    let relay = world.relay().await;
    let (tunnel, funding) = world.user(&relay, 15 * MB).await;
    let before = world.download(&tunnel, 5 * MB).await;
    tunnel.close().await;
    relay.stop().await.unwrap();
    std::fs::remove_dir_all(world.config(0).data).unwrap();

    world.chain.cut(true);
    let relay = world.start(0, world.config(0), RelayHooks::default()).await;
    let mindful = Funding { signed: ByteCount(before), ..funding };
    let (tunnel, _) = world.attach(&relay, &mindful).await.unwrap();
    let since = world.download(&tunnel, MB).await;
    tunnel.close().await;
    let signed = || relay.overview().statement.signed_bytes.0;
    until("the receipts", || (signed() >= since).then_some(())).await;
    sleep(Duration::from_millis(100)).await;
    assert_eq!(signed(), since);
}

#[simulated]
async fn the_folder_of_another_network_or_key_is_refused_and_still_serves_its_own() {
    let trial = World::with(Params::for_epoch_ms(20_000)).await;
    let real = World::new().await;
    let relay = trial.relay().await;
    let (tunnel, funding) = trial.user(&relay, 15 * MB).await;
    trial.chain.cut(true);
    let moved = trial.download(&tunnel, MB).await;
    tunnel.close().await;
    relay.stop().await.unwrap();

    for (world, relay, whose) in [(&real, 0, "another network"), (&trial, 1, "another relay")] {
        let refusal = || {
            let uplink = Uplink::new(world.network().clone(), vec![world.chain.clone()]);
            let hooks = RelayHooks::default();
            let started = tollgate_relay::start_with(trial.config(0), key(relay), uplink, hooks);
            let error = started.err().unwrap_or_else(|| panic!("it runs on the files of {whose}"));
            // The last run may still hold the folder's lock.
            error.to_string().contains(whose).then_some(())
        };
        until("a refusal", refusal).await;
    }
    trial.chain.cut(false);
    let _relay = trial.relay().await;
    until("the claim", || (trial.on_ledger(&funding).saved.0 == moved).then_some(())).await;
}

/// A validator that logs claims, and whose acknowledgements are lost.
struct LosesAcknowledgements(Arc<Chain>);

#[async_trait]
impl Route for LosesAcknowledgements {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let decoded = rpc::decode_request(&request).unwrap();
        let answer = self.0.exchange(request).await;
        match decoded {
            Request::Submit(Transaction::Claims(_)) => std::future::pending().await,
            _ => answer,
        }
    }
}

#[simulated]
async fn a_receipt_whose_payout_overtakes_its_acknowledgement_is_shown_once() {
    let world = World::new().await;
    let validator = Arc::new(LosesAcknowledgements(world.chain.clone()));
    let uplink = Uplink::new(world.network().clone(), vec![validator]);
    let relay =
        tollgate_relay::start_with(world.config(0), key(0), uplink, RelayHooks::default()).unwrap();
    relay.listed().await;
    let (tunnel, funding) = world.user(&relay, 15 * MB).await;
    let moved = world.download(&tunnel, 2 * MB).await;
    let statement = || relay.overview().statement;
    until("the last receipt", || (statement().signed_bytes.0 == moved).then_some(())).await;

    // A newcomer's proof is how this relay learns that the ledger's clock has jumped.
    world.chain.run_until(|checkpoint| checkpoint.epoch == Epoch(1));
    world.user(&relay, 3 * MB).await;
    until("the claim", || (world.on_ledger(&funding).saved.0 == moved).then_some(())).await;
    world.chain.run_until(|checkpoint| checkpoint.settled.is_some());
    until("the payout", || relay.overview().latest).await;
    let statement = statement();
    assert!(statement.signed_bytes.0 <= moved, "a receipt is shown twice: {statement:?}");
}

/// A validator that can leave questions about channels unanswered.
struct IgnoresQueries(Arc<Chain>, AtomicBool);

#[async_trait]
impl Route for IgnoresQueries {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        match rpc::decode_request(&request).unwrap() {
            Request::Submit(Transaction::Query { query: Query::Channels(_), .. })
                if self.1.load(Relaxed) =>
            {
                Err(RpcError::Unreachable)
            }
            _ => self.0.exchange(request).await,
        }
    }
}

/// A client saves a receipt for 2 MB itself. Once the relay has that row, it downloads 1 MB and then 2 more.
async fn hand_over_a_saved_receipt(is_attached: bool, is_answered: bool) {
    let world = World::new().await;
    let validator = Arc::new(IgnoresQueries(world.chain.clone(), false.into()));
    let uplink = Uplink::new(world.network().clone(), vec![validator.clone()]);
    let relay =
        tollgate_relay::start_with(world.config(0), key(0), uplink, RelayHooks::default()).unwrap();
    relay.listed().await;
    let funding = world.channel(relay.id(), 15 * MB);
    let attach = async || world.attach(&relay, &funding).await.unwrap().0;
    let early = if is_attached { Some(attach().await) } else { None };
    let network = world.network().id();
    let receipts = vec![*Receipt::sign(network, &funding.key, ByteCount(2 * MB))];
    let claims = Signed::new(network, &key(1), Claims { receipts, close: Vec::new() });
    world.chain.submit(Transaction::Claims(claims));
    validator.1.store(!is_answered, Relaxed);

    // A newcomer's proof is how this relay learns that the ledger's clock has jumped.
    world.chain.run_until(|checkpoint| checkpoint.settled.is_some());
    world.user(&relay, 3 * MB).await;
    let statement = || relay.overview().statement;
    until("the row", || (statement().signed_bytes.0 == 2 * MB).then_some(())).await;
    let tunnel = match early {
        Some(tunnel) => tunnel,
        None => attach().await,
    };
    world.download(&tunnel, MB).await;
    world.download(&tunnel, 2 * MB).await;
    sleep(Duration::from_secs(1)).await;
    let shown = statement().signed_bytes.0;
    let total = signed(&tunnel);
    assert!(shown <= total, "a receipt is shown twice: {total} as {shown}");
    if is_answered {
        let is_exact = || statement().signed_bytes.0 == signed(&tunnel);
        until("the exact figure", || is_exact().then_some(())).await;
    }
}

#[simulated]
async fn a_receipt_that_a_prober_saves_an_epoch_before_it_hands_it_over_is_shown_once() {
    hand_over_a_saved_receipt(true, true).await;
}

#[simulated]
async fn a_receipt_that_was_saved_before_its_channel_was_ever_offered_is_shown_once() {
    hand_over_a_saved_receipt(false, true).await;
}

#[simulated]
async fn a_receipt_that_was_saved_before_is_shown_once_though_no_channel_can_be_looked_up() {
    hand_over_a_saved_receipt(true, false).await;
    hand_over_a_saved_receipt(false, false).await;
}

/// A relay with a quota carries 5 MB, and comes back so many epochs later without its count of them.
/// Returns how much of the month the relay had forgotten while it served its next user.
async fn recount_the_month(has_backup: bool, epochs_away: u64, is_cut_off: bool) -> u64 {
    let world = World::with(Params::for_epoch_ms(20_000)).await;
    let start = || world.relay_with(0, |config| config.monthly_quota_gb = Some(100_000));
    start().await.stop().await.unwrap();
    let files = ["receipts", "channels", "accounts"].map(|name| world.config(0).data.join(name));
    let backup = files.clone().map(|path| std::fs::read(path).unwrap());
    let relay = start().await;
    let (tunnel, funding) = world.user(&relay, 15 * MB).await;
    let before = world.download(&tunnel, 5 * MB).await;
    tunnel.close().await;
    let spare = world.channel(relay.id(), 15 * MB);
    until("the receipts", || (relay.overview().statement.signed_bytes.0 == before).then_some(()))
        .await;
    relay.stop().await.unwrap();
    assert_eq!(world.on_ledger(&funding).saved.0, before);
    world.chain.run_until(|checkpoint| checkpoint.settled >= Some(Epoch(epochs_away)));
    for (path, content) in files.iter().zip(backup) {
        if has_backup { std::fs::write(path, content) } else { std::fs::remove_file(path) }
            .unwrap();
    }

    world.chain.cut(is_cut_off);
    let config = Config { monthly_quota_gb: Some(100_000), ..world.config(0) };
    let relay = world.start(0, config, RelayHooks::default()).await;
    let counted = || relay.overview().month_bytes.0;
    if !is_cut_off {
        until("the month's count", || (counted() >= before).then_some(())).await;
    }
    let (tunnel, _) = world.attach(&relay, &spare).await.unwrap();
    let since = world.download(&tunnel, MB).await;
    let forgotten = before.saturating_sub(counted());
    world.chain.cut(false);
    until("the month's count", || (counted() >= before + since).then_some(())).await;
    assert!(counted() < 2 * before, "{before} and {since} were counted as {}", counted());
    forgotten
}

#[simulated]
async fn an_empty_disk_gives_a_relay_no_new_quota() {
    recount_the_month(false, 5, false).await;
}

#[simulated]
async fn an_old_disk_gives_a_relay_no_new_quota() {
    recount_the_month(true, 2, false).await;
}

#[simulated]
async fn an_empty_disk_gives_a_new_quota_only_until_the_relay_reaches_the_ledger() {
    recount_the_month(false, 2, true).await;
}

/// Open: see `journal/bugs/bug-n67-quota-after-a-lost-disk.md`.
#[simulated]
#[should_panic(expected = "it has a new quota")]
async fn an_empty_disk_gives_no_new_quota_to_a_relay_that_cannot_reach_the_ledger() {
    assert_eq!(recount_the_month(false, 2, true).await, 0, "it has a new quota");
}

#[simulated]
async fn a_relay_slows_down_before_its_quota_ends_with_pay_held() {
    let world = World::new().await;
    // Two seconds of this link are all but 1 MB of the quota.
    let limit = |config: &mut Config| {
        config.monthly_quota_gb = Some(1);
        config.claim_mbps = 3_996.0;
    };
    let relay = world.relay_with(0, limit).await;
    let is_slowed = || {
        let notices = relay.overview().notices;
        notices.iter().any(|notice| notice.what.contains("slowed")).then_some(())
    };
    let (tunnel, _) = world.user(&relay, 15 * MB).await;
    assert_eq!(is_slowed(), None);
    let download = async {
        world.download(&tunnel, 2 * MB).await;
        std::future::pending().await
    };
    tokio::select! {
        () = download => {}
        () = until("the relay to slow down", is_slowed) => {}
    }
    let more = timeout(Duration::from_secs(3), world.download(&tunnel, 5 * MB)).await;
    assert!(more.is_err(), "it still carries at full speed");
    tunnel.wait_for(|status| status.draining).await;
    drop(tunnel);

    // It cannot tell a probe from a newcomer, and must serve that to be paid.
    let (newcomer, _) = world.user(&relay, 15 * MB).await;
    assert!(world.download(&newcomer, 1_000).await >= 1_000);
}

#[simulated]
async fn a_relay_that_is_cut_off_and_hears_of_later_epochs_from_a_user_skips_no_row() {
    assert_no_row_is_skipped(RpcError::Unreachable).await;
}

#[simulated]
async fn a_relay_that_is_cut_off_together_with_a_validator_skips_no_row() {
    for answer in [RpcError::NotYet, RpcError::CatchingUp, RpcError::Busy] {
        assert_no_row_is_skipped(answer).await;
    }
}

#[simulated]
async fn rows_that_no_validator_could_show_are_fetched_once_one_can() {
    /// It is fetching the first epochs but one, while the flag is set.
    struct Fetching(Arc<Chain>, AtomicBool);
    #[async_trait]
    impl Route for Fetching {
        async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
            match rpc::decode_request(&request).unwrap() {
                Request::Payout(Epoch(1..5), _) if self.1.load(Relaxed) => {
                    Err(RpcError::CatchingUp)
                }
                _ => self.0.exchange(request).await,
            }
        }
    }

    let world = World::with(Params::for_epoch_ms(20_000)).await;
    let validator = Arc::new(Fetching(world.chain.clone(), true.into()));
    let config = world.config(0);
    let relay = world.start_behind(validator.clone(), 0, config, RelayHooks::default()).await;
    relay.listed().await;
    world.chain.run_until(|checkpoint| checkpoint.settled >= Some(Epoch(0)));
    until("the first row", || relay.overview().latest).await;
    world.chain.run_until(|checkpoint| checkpoint.settled >= Some(Epoch(8)));
    until("the last row", || relay.overview().latest.filter(|it| it.epoch == Epoch(8))).await;
    validator.1.store(false, Relaxed);
    sleep(Duration::from_secs(60)).await;
    assert_eq!(Vec::from_iter(relay.epochs().iter().map(|it| it.epoch.0)), Vec::from_iter(0..=8));
}

/// The validator gives this `answer` while the two are cut off.
async fn assert_no_row_is_skipped(answer: RpcError) {
    let world = World::with(Params::for_epoch_ms(20_000)).await;
    let (tell, read) = tokio::sync::watch::channel(Vec::new());
    let on_paid: tollgate_relay::PayoutObserver =
        Arc::new(move |settled| tell.send_modify(|epochs| epochs.push(settled.summary.epoch.0)));
    let hooks = RelayHooks { on_paid: Some(on_paid), ..RelayHooks::default() };
    let is_cut = Arc::new(AtomicBool::new(false));
    let validator = Arc::new(Severable(world.chain.clone(), is_cut.clone(), answer));
    let relay = world.start_behind(validator, 0, world.config(0), hooks).await;
    relay.listed().await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    is_cut.store(true, Relaxed);
    world.chain.run_until(|checkpoint| checkpoint.settled >= Some(Epoch(6)));
    let _user = world.user(&relay, MB).await;
    tokio::time::sleep(Duration::from_secs(120)).await;
    is_cut.store(false, Relaxed);
    until("the last row", || read.borrow().contains(&6).then_some(())).await;
    assert_eq!(*read.borrow(), [0, 1, 2, 3, 4, 5, 6]);
}

/// A validator that gives only this error while the flag is set.
struct Severable(Arc<Chain>, Arc<AtomicBool>, RpcError);

#[async_trait]
impl Route for Severable {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        if self.1.load(Relaxed) {
            return Err(self.2.clone());
        }
        self.0.exchange(request).await
    }
}

/// A validator that has kept no row at all.
struct HasPrunedAll(Arc<Chain>);

#[async_trait]
impl Route for HasPrunedAll {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        match rpc::decode_request(&request).unwrap() {
            Request::Payout(..) | Request::Payouts(..) => Err(RpcError::Pruned),
            _ => self.0.exchange(request).await,
        }
    }
}

#[simulated]
async fn an_empty_disk_gets_its_statement_and_its_quota_back_though_every_row_is_pruned() {
    let world = World::with(Params::for_epoch_ms(20_000)).await;
    let relay = world.relay().await;
    let (tunnel, _) = world.user(&relay, 15 * MB).await;
    let before = world.download(&tunnel, 5 * MB).await;
    tunnel.close().await;
    until("the receipts", || (relay.overview().statement.signed_bytes.0 == before).then_some(()))
        .await;
    relay.stop().await.unwrap();
    world.chain.run_until(|checkpoint| checkpoint.settled >= Some(Epoch(3)));
    for name in ["receipts", "channels", "accounts"] {
        std::fs::remove_file(world.config(0).data.join(name)).unwrap();
    }

    let start = || {
        let uplink =
            Uplink::new(world.network().clone(), vec![Arc::new(HasPrunedAll(world.chain.clone()))]);
        tollgate_relay::start_with(world.config(0), key(0), uplink, RelayHooks::default()).ok()
    };
    let relay = until("the relay to start", start).await;
    until("the month's count", || (relay.overview().month_bytes.0 >= before).then_some(())).await;
    let statement = relay.overview().statement;
    let shown = [statement.unrecorded_bytes, statement.saved_bytes, statement.held_bytes];
    assert_eq!(shown, [ByteCount(before); 3]);
}

/// A validator that has kept only the summary of epoch 1.
struct HasPruned(Arc<Chain>);

#[async_trait]
impl Route for HasPruned {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        match rpc::decode_request(&request).unwrap() {
            Request::Payout(Epoch(1), _) | Request::Payouts(Epoch(1), _) => Err(RpcError::Pruned),
            _ => self.0.exchange(request).await,
        }
    }
}

/// A validator of a network that has lost even the summary of epoch 1.
struct HasLost(HasPruned);

#[async_trait]
impl Route for HasLost {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        match rpc::decode_request(&request).unwrap() {
            Request::Epoch(Epoch(1)) | Request::Measurement(Epoch(1), _) => Err(RpcError::Pruned),
            _ => self.0.exchange(request).await,
        }
    }
}

/// A validator that is looking for epoch 1 for ever.
struct IsFetching(Arc<Chain>);

#[async_trait]
impl Route for IsFetching {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        match rpc::decode_request(&request).unwrap() {
            Request::Epoch(Epoch(1))
            | Request::Payout(Epoch(1), _)
            | Request::Measurement(Epoch(1), _) => Err(RpcError::CatchingUp),
            _ => self.0.exchange(request).await,
        }
    }
}

/// One of four validators. Until the flag is set, only the one that denies every row can be asked for rows.
struct DeniesOrIsAway(Arc<Chain>, usize, Arc<AtomicBool>);

#[async_trait]
impl Route for DeniesOrIsAway {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        match rpc::decode_request(&request).unwrap() {
            Request::Payout(..) if self.1 == 0 => Err(RpcError::NotFound),
            Request::Payout(..) if !self.2.load(Relaxed) => Err(RpcError::Unreachable),
            _ => self.0.exchange(request).await,
        }
    }
}

#[simulated]
async fn one_validators_denial_of_a_row_gives_a_relay_no_new_quota() {
    let world = World::with(Params::for_epoch_ms(20_000)).await;
    let config = || Config { monthly_quota_gb: Some(100_000), ..world.config(0) };
    let relay = world.relay_with(0, |config| config.monthly_quota_gb = Some(100_000)).await;
    let (tunnel, _) = world.user(&relay, 15 * MB).await;
    let before = world.download(&tunnel, 5 * MB).await;
    tunnel.close().await;
    until("the receipts", || (relay.overview().statement.signed_bytes.0 == before).then_some(()))
        .await;
    relay.stop().await.unwrap();
    world.chain.run_until(|checkpoint| checkpoint.settled >= Some(Epoch(5)));
    for name in ["receipts", "channels", "accounts"] {
        std::fs::remove_file(config().data.join(name)).unwrap();
    }

    let are_back = Arc::<AtomicBool>::default();
    let start = || {
        let validator = |place| {
            Arc::new(DeniesOrIsAway(world.chain.clone(), place, are_back.clone())) as Arc<dyn Route>
        };
        let uplink = Uplink::new(world.network().clone(), (0..4).map(validator).collect());
        tollgate_relay::start_with(config(), key(0), uplink, RelayHooks::default()).ok()
    };
    let relay = until("the relay to start", start).await;
    sleep(Duration::from_secs(5)).await;
    are_back.store(true, Relaxed);
    until("the month's count", || (relay.overview().month_bytes.0 >= before).then_some(())).await;
}

/// One of four validators. Two have pruned the old rows. The two that keep them are away until the flag is
/// set, which happens at the latest when the recount has gone past the relay's rows.
struct PrunedOrIsAway(Arc<Chain>, usize, Arc<AtomicBool>);

#[async_trait]
impl Route for PrunedOrIsAway {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        if let Request::Payout(epoch, _) = rpc::decode_request(&request).unwrap() {
            self.2.fetch_or(epoch == Epoch(4), Relaxed);
            if epoch < Epoch(4) && self.1 < 2 {
                return Err(RpcError::Pruned);
            } else if epoch < Epoch(4) && !self.2.load(Relaxed) {
                return Err(RpcError::Unreachable);
            }
        }
        self.0.exchange(request).await
    }
}

#[simulated]
async fn rows_that_only_some_validators_have_pruned_count_for_the_quota() {
    recount_beside_pruned_validators(false).await;
}

#[simulated]
async fn pruned_rows_that_the_statement_went_on_without_count_for_the_quota() {
    recount_beside_pruned_validators(true).await;
}

async fn recount_beside_pruned_validators(has_backup: bool) {
    let world = World::with(Params::for_epoch_ms(20_000)).await;
    let config = || Config { monthly_quota_gb: Some(100_000), ..world.config(0) };
    let first_run = || world.relay_with(0, |config| config.monthly_quota_gb = Some(100_000));
    let files = ["receipts", "channels", "accounts"].map(|name| config().data.join(name));
    let mut backup = None;
    if has_backup {
        first_run().await.stop().await.unwrap();
        world.chain.run_until(|checkpoint| checkpoint.settled == Some(Epoch(0)));
        let relay = first_run().await;
        until("the first row", || relay.overview().latest).await;
        relay.stop().await.unwrap();
        backup = Some(files.clone().map(|path| std::fs::read(path).unwrap()));
    }
    let relay = first_run().await;
    let (tunnel, _) = world.user(&relay, 15 * MB).await;
    let before = world.download(&tunnel, 5 * MB).await;
    tunnel.close().await;
    until("the receipts", || (relay.overview().statement.signed_bytes.0 == before).then_some(()))
        .await;
    relay.stop().await.unwrap();
    world.chain.run_until(|checkpoint| checkpoint.settled >= Some(Epoch(5)));
    for (place, path) in files.iter().enumerate() {
        match &backup {
            Some(backup) => std::fs::write(path, &backup[place]).unwrap(),
            None => std::fs::remove_file(path).unwrap(),
        }
    }

    let are_back = Arc::<AtomicBool>::default();
    let start = || {
        let validator = |place| {
            Arc::new(PrunedOrIsAway(world.chain.clone(), place, are_back.clone())) as Arc<dyn Route>
        };
        let uplink = Uplink::new(world.network().clone(), (0..4).map(validator).collect());
        tollgate_relay::start_with(config(), key(0), uplink, RelayHooks::default()).ok()
    };
    let relay = until("the relay to start", start).await;
    let passed = until("the recount to go on", || are_back.load(Relaxed).then_some(()));
    timeout(Duration::from_secs(45), passed).await.ok();
    are_back.store(true, Relaxed);
    until("the month's count", || (relay.overview().month_bytes.0 >= before).then_some(())).await;
}

#[simulated]
async fn a_relay_whose_missed_rows_were_pruned_goes_on_to_the_newest() {
    goes_on_to_the_newest(|chain| Arc::new(HasPruned(chain))).await;
}

#[simulated]
async fn a_relay_that_missed_a_lost_epoch_goes_on_to_the_newest() {
    goes_on_to_the_newest(|chain| Arc::new(HasLost(HasPruned(chain)))).await;
}

#[simulated]
async fn a_relay_that_waits_for_an_old_epoch_closes_probes_channels_and_shows_the_newest_meanwhile()
{
    let world = World::new().await;
    let network = world.network().id();
    drop(world.relay().await);
    let (probers, epoch) = draw_committee(&world);
    let relay = world.relay().await;
    until("the first row", || relay.overview().latest).await;
    relay.stop().await.unwrap();

    let probe = world.channel(key(0).id(), MB);
    let disclosure = ProbeChannel {
        receipt: *Receipt::sign(network, &probe.key, ByteCount(1_000)),
        signature: probe.key.sign(network, &ProbeDisclosure { prober: probers[0].id(), epoch }),
        delivery: None,
    };
    let reports = Reports { epoch, ticket: None, reports: Vec::new(), channels: vec![disclosure] };
    world.chain.submit(Transaction::Reports(Signed::new(network, &probers[0], reports)));
    world.chain.run_until(|checkpoint| checkpoint.settled == Some(Epoch(3)));
    assert!(!world.on_ledger(&probe).closed);

    let start = || {
        let validator = |_| Arc::new(IsFetching(world.chain.clone())) as Arc<dyn Route>;
        let uplink = Uplink::new(world.network().clone(), (0..4).map(validator).collect());
        tollgate_relay::start_with(world.config(0), key(0), uplink, RelayHooks::default()).ok()
    };
    let relay = until("the relay to start", start).await;
    let is_behind = || {
        let notices = relay.overview().notices;
        notices.iter().any(|notice| notice.what.starts_with("The statement is behind"))
    };
    until("the newest row", || relay.overview().latest.filter(|it| it.epoch == Epoch(3))).await;
    until("the channel to close", || world.on_ledger(&probe).closed.then_some(())).await;

    until("the statement to catch up", || (!is_behind()).then_some(())).await;
    assert_eq!(relay.overview().statement.probe_bytes, ByteCount(1_000));
}

async fn goes_on_to_the_newest(route: fn(Arc<Chain>) -> Arc<dyn Route>) {
    let world = World::new().await;
    let has_read = |relay: &Relay, epoch| {
        relay.overview().latest.filter(|latest| latest.epoch == Epoch(epoch))
    };
    drop(world.relay().await);
    world.chain.run_until(|checkpoint| checkpoint.settled == Some(Epoch(0)));
    let relay = world.relay().await;
    until("the first row", || has_read(&relay, 0)).await;
    relay.stop().await.unwrap();
    world.chain.run_until(|checkpoint| checkpoint.settled == Some(Epoch(3)));

    let start = || {
        let validator = |_| route(world.chain.clone());
        let uplink = Uplink::new(world.network().clone(), (0..4).map(validator).collect());
        tollgate_relay::start_with(world.config(0), key(0), uplink, RelayHooks::default()).ok()
    };
    let relay = until("the relay to start", start).await;
    until("the newest row", || has_read(&relay, 3)).await;
}

#[simulated]
async fn new_limits_do_not_bond_a_relay_that_has_left_again() {
    let world = World::new().await;
    world.relay().await.stop().await.unwrap();
    let uplink = world.chain.uplink();
    let order = uplink.sign_order(&key(0), Action::Unbond(Role::Relay)).await.unwrap();
    uplink.submit(order).await.unwrap();
    let config = Config { has_registered: true, ..world.config(0) };
    let relay = world.start(0, config, RelayHooks::default()).await;
    until("the notice", || {
        relay.overview().health().err().filter(|what| what.contains("has left"))
    })
    .await;
    assert!(uplink.account(relay.id().account()).await.unwrap().bonds[0].returns.is_some());
}

#[simulated]
async fn a_relay_that_starts_in_a_halt_does_not_say_that_it_has_no_stake() {
    let world = World::new().await;
    world.relay().await.stop().await.unwrap();
    world.chain.cut(true);
    let config = Config { paused: true, ..world.config(0) };
    let relay = world.start(0, config, RelayHooks::default()).await;
    sleep(Duration::from_secs(60)).await;
    assert_eq!(relay.overview().stake_in_words(), "an unknown amount");
}

#[simulated]
async fn a_relay_that_began_to_rest_in_a_halt_does_not_report_it_once_it_is_over() {
    let world = World::new().await;
    world.chain.cut(true);
    let now = jiff::Zoned::try_from(tollgate_runtime::wall_time()).unwrap();
    let [from, to] =
        [now.clone(), now + Duration::from_secs(120)].map(|at| at.strftime("%H:%M").to_string());
    let config = Config { hours: Some(format!("{from}-{to}").parse().unwrap()), ..world.config(0) };
    let relay = world.start(0, config, RelayHooks::default()).await;
    sleep(Duration::from_secs(300)).await;
    assert!(relay.overview().resting.is_some());
    world.chain.cut(false);
    sleep(Duration::from_secs(120)).await;
    let notices = relay.overview().notices;
    assert!(notices.iter().all(|notice| !notice.is_fault), "{notices:?}");
}
