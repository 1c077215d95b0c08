//! The main functions of the simulated processes. Each starts a real node, as the `tollgate`
//! program would, with its default settings but for those that the plan varies.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tollgate_client::Client;
use tollgate_prober::MeasurerConfig;
use tollgate_protocol::{Amount, ByteCount, ChannelTerms, Endpoint, Receipt, SecretKey};
use tollgate_relay::{ExitConfig, Internet, RelayHooks};
use tollgate_testkit::loopback::ANY_PORT;
use tollgate_transport::ReceiptObserver;
use tollgate_uplink::Uplink;
use tollgate_wallet::{Gift, Introduction, Invitation};

use crate::bugs::Bug;
use crate::check::SharedRecord;
use crate::plan::{RelayPlan, UserPlan};
use crate::tampering::{Tampering, Throttle};
use crate::traffic::{self, Applications};
use crate::validators::Validators;

pub const GIFT: Amount = Amount(10 << 30);
/// How often a client's wallet is looked at.
const WALLET_POLL: Duration = Duration::from_millis(250);

/// What a process is started with.
pub struct Launch {
    pub key: SecretKey,
    pub data: PathBuf,
    pub validators: Arc<Validators>,
    pub endpoints: Vec<Endpoint>,
    pub record: SharedRecord,
    pub bug: Option<Bug>,
    pub uses_proxies: bool,
    /// Asks it to stop cleanly.
    pub stop: CancellationToken,
}

impl Launch {
    pub async fn relay(self, place: usize, plan: RelayPlan) {
        if self.bug == Some(Bug::RelayForgets) {
            std::fs::remove_dir_all(&self.data).ok();
        }
        let config = tollgate_relay::Config {
            data: self.data,
            map_port: false,
            claim_mbps: plan.claim_mbps,
            exit: ExitConfig { enabled: plan.is_exit, ..ExitConfig::default() },
            ..Default::default()
        };
        let record = self.record.clone();
        let on_receipt = move |receipt: &Receipt| record.lock().handle_receipt(place, receipt);
        let mut hooks =
            RelayHooks { on_receipt: Some(Arc::new(on_receipt)), ..RelayHooks::default() };
        let uplink = Uplink::direct(self.validators.network().clone(), &self.endpoints, None);
        if self.bug.is_some() || plan.throttle.is_some() {
            hooks.dial = Some(Arc::new(Tampering {
                honest: Internet::new(&config, &uplink),
                validators: self.validators.clone(),
                bug: self.bug,
                throttle: plan.throttle.map(|share| Throttle::new(share * plan.access.up.mbps)),
            }));
        }
        let relay = tollgate_relay::start_with(config, self.key, uplink, hooks);
        let relay = relay.expect("the relay's configuration and files are sound");
        if let Some(contact) = self.stop.run_until_cancelled(relay.listed()).await {
            self.record.lock().relays[place].contact.get_or_insert(contact);
        }
        self.stop.cancelled().await;
        relay.stop().await.expect("the disk works");
    }

    pub async fn user(self, place: usize, plan: UserPlan, gift: Gift) {
        if self.bug == Some(Bug::ClientForgets) {
            std::fs::remove_dir_all(&self.data).ok();
        }
        let starting = self.start_client(place, &plan, gift);
        let Some(client) = self.stop.run_until_cancelled(starting).await else { return };
        let applications = Arc::new(Applications {
            user: place,
            client: client.clone(),
            record: self.record.clone(),
            habits: plan.habits.clone(),
            bug: self.bug,
        });
        let watch_wallet = async {
            loop {
                self.record.lock().handle_wallet(place, &client.wallet().channels());
                sleep(WALLET_POLL).await;
            }
        };
        let running =
            async { tokio::join!(applications.run(tollgate_runtime::random()), watch_wallet) };
        self.stop.run_until_cancelled(running).await;
        client.stop().await.expect("the disk works");
    }

    /// Like a user, it tries again if the client gives up on starting.
    async fn start_client(&self, place: usize, plan: &UserPlan, gift: Gift) -> Arc<Client> {
        self.record.lock().users[place].is_active = true;
        loop {
            let introduce = |relay: &usize| {
                let relay = &self.record.lock().relays[*relay];
                Some(Introduction { contact: relay.contact.clone()?, exit: relay.is_exit })
            };
            if let Some(relays) = plan.invited_to.iter().map(introduce).collect() {
                let network = self.validators.network().id();
                let config = tollgate_client::Config {
                    data: self.data.clone(),
                    invite: Some(Invitation {
                        gift: Some(gift),
                        ..Invitation::new(network, relays)
                    }),
                    socks: self.uses_proxies.then_some(ANY_PORT),
                    http: self.uses_proxies.then_some(ANY_PORT),
                    hops: plan.hops,
                    first_channel_bytes: ByteCount(plan.first_channel_mib << 20),
                    ..Default::default()
                };
                let file = (self.validators.network().clone(), self.endpoints.clone());
                let file = plan.knows_validators.then_some(file);
                match Client::start_with(config, self.key.clone(), file, self.hooks(place)).await {
                    Ok(client) => return Arc::new(client),
                    Err(error) => self.record.lock().trace(format_args!("did not start: {error}")),
                }
            }
            sleep(Duration::from_secs(2)).await;
        }
    }

    fn hooks(&self, user: usize) -> tollgate_client::Hooks {
        let left = Arc::new(Mutex::new(BTreeSet::new()));
        let mut hooks = tollgate_client::Hooks::default();
        if self.bug == Some(Bug::ClientHoldsGrudges) {
            let left = left.clone();
            hooks.weight = Some(Arc::new(move |relay| f64::from(!left.lock().contains(&relay))));
        }
        let record = self.record.clone();
        hooks.left = Some(Arc::new(move |relay, why| {
            left.lock().insert(relay);
            record.lock().handle_session_failure(relay, why);
        }));
        let record = self.record.clone();
        hooks.connected = Some(Arc::new(move |target, relays| {
            if let Some(id) = traffic::transfer_to(target) {
                record.lock().handle_connected(id, relays);
            }
        }));
        hooks.signed = Some(self.observer(Some(user)));
        hooks
    }

    pub async fn prober(self, address: IpAddr) {
        let hooks =
            tollgate_prober::Hooks { signed: Some(self.observer(None)), ..Default::default() };
        let config = tollgate_prober::Config {
            data: self.data,
            listen: Some(SocketAddr::new(address, 8443)),
            measurer: MeasurerConfig { link_mbps: 1000.0, ..MeasurerConfig::default() },
            ..Default::default()
        };
        let uplink = Uplink::direct(self.validators.network().clone(), &self.endpoints, None);
        let prober = tollgate_prober::start(&config, self.key, uplink, hooks);
        let _prober = prober.expect("the prober's configuration and files are sound");
        self.stop.cancelled().await;
    }

    fn observer(&self, user: Option<usize>) -> ReceiptObserver {
        let record = self.record.clone();
        Arc::new(move |terms: &ChannelTerms, total| record.lock().handle_signed(user, terms, total))
    }
}
