//! This validator's copy of the keys that open requests forwarded by relays.
//!
//! Deriving one takes a quorum, so they are saved, for a restart during a halt.

use std::cmp::Ordering;
use std::sync::Arc;

use tollgate_engine::Watch;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{Certified, Epoch, EraNumber, Gateway, GatewayKey, GatewaySecret};

use crate::context::Context;
use crate::storage::secrets;

pub struct GatewayKeys {
    context: Arc<Context>,
    /// The newest key, and the one before it.
    keys: Watch<[Option<KeyPair>; 2]>,
}

struct KeyPair {
    secret: Certified<GatewaySecret>,
    gateway: Arc<Gateway>,
    /// Absent until a quorum has signed it.
    certificate: Option<Certified<GatewayKey>>,
    public: GatewayKey,
}

type SavedKeys = [Option<(Certified<GatewaySecret>, Option<Certified<GatewayKey>>)>; 2];

impl KeyPair {
    fn new(secret: Certified<GatewaySecret>, certificate: Option<Certified<GatewayKey>>) -> Self {
        let gateway = Arc::new(Gateway::new(&secret));
        Self { secret, public: gateway.key(), gateway, certificate }
    }
}

impl GatewayKeys {
    pub fn start(context: Arc<Context>) -> Arc<Self> {
        let saved: SavedKeys = secrets::load(&context, secrets::GATEWAY).unwrap_or_default();
        let keys =
            saved.map(|pair| pair.map(|(secret, certificate)| KeyPair::new(secret, certificate)));
        let this = Arc::new(Self { context, keys: Watch::new(keys) });
        this.context.spawn(this.clone().rotate());
        this
    }

    /// The key that users should seal to now.
    pub async fn current(&self) -> Certified<GatewayKey> {
        let (era, epoch) = self.context.progress.read(|now| (now.era, now.tip.epoch));
        let current = |[newest, _]: &[Option<KeyPair>; 2]| {
            let is_due = |pair: &&KeyPair| pair.public.era >= era && pair.public.is_current(epoch);
            newest.as_ref().filter(is_due)?.certificate.clone()
        };
        self.keys.find(current).await
    }

    /// An era's key pair that begins in this epoch. It waits for one that is still being derived.
    pub async fn get(&self, era: EraNumber, from: Epoch) -> Result<Arc<Gateway>, RpcError> {
        match era.cmp(&self.context.network.era()) {
            Ordering::Less => return Err(RpcError::StaleKey),
            Ordering::Greater => return Err(RpcError::CatchingUp),
            Ordering::Equal => {}
        }
        let look = |keys: &[Option<KeyPair>; 2]| {
            let mut pairs = keys.iter().flatten().filter(|pair| pair.public.era == era);
            match pairs.clone().find(|pair| pair.public.from == from) {
                Some(pair) => Some(Ok(pair.gateway.clone())),
                None => {
                    pairs.any(|pair| pair.public.from > from).then_some(Err(RpcError::StaleKey))
                }
            }
        };
        self.keys.find(look).await
    }

    /// A liar must not learn a key ahead of its time, which may come after it is evicted.
    pub fn endorses_secret(&self, secret: GatewaySecret) -> bool {
        secret.from == GatewayKey::period(self.context.tip().epoch)
    }

    pub async fn endorses_key(&self, key: &GatewayKey) -> bool {
        self.get(key.era, key.from).await.is_ok_and(|gateway| gateway.key() == *key)
    }

    async fn rotate(self: Arc<Self>) {
        let progress = &self.context.progress;
        loop {
            // Past periods' keys are of no use to a validator that is replaying the log.
            progress.until(|_| self.context.engine.status().caught_up).await;
            let (era, from) = progress.read(|now| (now.era, GatewayKey::period(now.tip.epoch)));
            let derive = async {
                self.derive(from).await;
                std::future::pending().await
            };
            tokio::select! {
                biased;
                () = progress.until(|now| now.era > era || GatewayKey::period(now.tip.epoch) > from) => {}
                () = derive => {}
            }
        }
    }

    async fn derive(&self, from: Epoch) {
        let engine = &self.context.engine;
        let pair = KeyPair::new(engine.sign(GatewaySecret { from }).await, None);
        let public = pair.public.clone();
        self.keys.update(|keys| {
            if keys[0].as_ref().is_none_or(|saved| saved.public != public) {
                let is_last = |old: &KeyPair| old.public.from.plus(GatewayKey::EPOCHS) == from;
                *keys = [Some(pair), keys[0].take().filter(is_last)];
            }
        });
        let certificate = engine.sign(public).await;
        self.keys.update(|[newest, _]| {
            if let Some(pair) = newest {
                pair.certificate = Some(certificate);
            }
        });
        let to_save = |pair: &KeyPair| (pair.secret.clone(), pair.certificate.clone());
        let saved: SavedKeys =
            self.keys.read(|keys| keys.each_ref().map(|pair| pair.as_ref().map(to_save)));
        secrets::save(&self.context, secrets::GATEWAY, &saved).await;
    }
}
