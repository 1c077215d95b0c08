//! The real witness, and the stand-in for the others and for the validators that it would hear from.
//!
//! A witness cosigns only what over a third of the validators offer it. So each offer of the real validator's is
//! repeated to it in every other's name, and the parts that it asks of them all come from the real one. The other
//! witnesses cosign what it has, when it has. They are sent each head, and fetch no parts.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use async_trait::async_trait;
use bytes::Bytes;
use tokio::sync::{Mutex, mpsc};
use tokio::time::timeout;
use tollgate_protocol::rpc::{self, Reply, Request, Response, RpcError};
use tollgate_protocol::{NetworkId, SecretKey, Signed, Testimony, ValidatorId};
use tollgate_uplink::{Route, Uplink};
use tollgate_witness::WAITING_REQUESTS;

use super::{REAL, Solo};
use crate::rig::{Rig, RoundTrip, distant_uplink};
use crate::witnesses::WitnessKeys;

/// How long a validator keeps a witness's request waiting for a new head.
const HOLD: Duration = Duration::from_secs(4);
const LOG: &str = "witness-0.log";

/// It ends when this is dropped.
pub struct WitnessProcess {
    child: Child,
    network: PathBuf,
}

/// The real witness's route to the real validator.
struct RealRoute {
    network: NetworkId,
    route: Arc<dyn Route>,
    /// Each other witness, with its own route there.
    fellows: Vec<(SecretKey, Arc<dyn Route>)>,
    mirrors: Vec<mpsc::Sender<Bytes>>,
}

/// Its route to another validator.
struct MirrorRoute {
    id: ValidatorId,
    offers: Mutex<mpsc::Receiver<Bytes>>,
    /// To the real validator, for all but testimony.
    route: Arc<dyn Route>,
}

impl WitnessProcess {
    pub fn start(solo: &Solo, rig: &Rig) -> anyhow::Result<Self> {
        let network = rig.network_file();
        let rtt_ms = solo.witness_rtt_ms.unwrap_or(solo.validator_rtt_ms);
        let mut command = crate::child::node();
        command.arg("solo-witness").arg(&network).arg(rig.key_file(REAL));
        command.args([solo.witnesses.to_string(), rtt_ms.to_string()]);
        let log = File::create(network.with_file_name(LOG))?;
        let child = command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(log).spawn();
        Ok(Self { child: child.context("cannot start the witness")?, network })
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// Fails if it has stopped by itself.
    pub fn check(&mut self) -> anyhow::Result<()> {
        match self.child.try_wait()? {
            Some(status) => bail!("the witness ended ({status}); see rig/{LOG}"),
            None => Ok(()),
        }
    }
}

impl Drop for WitnessProcess {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
        let _ = std::fs::remove_dir_all(WitnessKeys::data(&self.network, 0));
    }
}

/// Runs the first of so many witnesses, until its input ends. All their keys follow from the real validator's.
pub fn serve_witness(
    network_file: &Path,
    validator_key: &Path,
    count: usize,
    round_trip: Duration,
) -> anyhow::Result<()> {
    tollgate_platform::process::stop_on_panic();
    std::thread::spawn(|| {
        let _ = std::io::stdin().read(&mut [0]);
        std::process::exit(0)
    });
    let (network, endpoints) = tollgate_config::load_network(network_file)?;
    let keys = WitnessKeys::new(&tollgate_platform::files::read_key(validator_key)?, count);
    let (own, fellows) = keys.split_first();
    tokio::runtime::Runtime::new()?.block_on(async {
        let reach: RoundTrip = Arc::new(move |_| Some(round_trip));
        let dial = || distant_uplink(&network, &endpoints[REAL..=REAL], &reach).routes()[0].clone();
        let mut mirrors = Vec::new();
        let mut routes = Vec::<Arc<dyn Route>>::new();
        for other in &endpoints[REAL + 1..] {
            let (sender, offers) = mpsc::channel(WAITING_REQUESTS);
            mirrors.push(sender);
            routes.push(Arc::new(MirrorRoute {
                id: other.id,
                offers: offers.into(),
                route: dial(),
            }));
        }
        let fellows = fellows.into_iter().map(|key| (key, dial())).collect();
        routes.push(Arc::new(RealRoute { network: network.id(), route: dial(), fellows, mirrors }));
        for witness in own.start(network_file, |_| Uplink::new(network.clone(), routes.clone()))? {
            witness.run_until(std::future::pending()).await?;
        }
        Ok(())
    })
}

#[async_trait]
impl Route for RealRoute {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let Ok(Request::Testify(testimony)) = rpc::decode_request(&request) else {
            return self.route.exchange(request).await;
        };
        let said = testimony.unverified();
        for (key, route) in &self.fellows {
            let cosign = |own: &Signed<_>| Signed::new(self.network, key, *own.unverified());
            let same =
                Testimony { cosignature: said.cosignature.as_ref().map(cosign), ..said.clone() };
            let request =
                rpc::encode(&Request::Testify(Signed::new(self.network, key, same).into()));
            let route = route.clone();
            tokio::spawn(async move { route.exchange(request.into()).await });
        }
        let reply = self.route.exchange(request).await?;
        if let Ok(Ok(Response::Extension(_) | Response::ComingParts(_))) = rpc::decode_reply(&reply)
        {
            for mirror in &self.mirrors {
                mirror.try_send(reply.clone()).ok();
            }
        }
        Ok(reply)
    }

    fn validator(&self) -> Option<ValidatorId> {
        self.route.validator()
    }
}

#[async_trait]
impl Route for MirrorRoute {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        if !matches!(rpc::decode_request(&request), Ok(Request::Testify(_))) {
            return self.route.exchange(request).await;
        }
        let offer = timeout(HOLD, async { self.offers.lock().await.recv().await }).await;
        Ok(offer.ok().flatten().unwrap_or_else(|| rpc::encode(&Reply::Ok(Response::Shown)).into()))
    }

    fn validator(&self) -> Option<ValidatorId> {
        Some(self.id)
    }
}
