//! A real validator, with a liar between it and its peers, and another between it and the public.

mod peers;
mod public;

use std::sync::Arc;

use parking_lot::Mutex;
use tollgate_engine::wire::Courier;
use tollgate_protocol::{Digest, Network, RelayId, SecretKey};

use super::Deed;
use crate::scenario::{Adversary, Attack, Lie};

/// Any validator can be fitted with one. It passes everything through until it is turned.
pub struct Liar {
    network: Network,
    key: SecretKey,
    turned: Mutex<Option<Adversary>>,
    tell: Arc<dyn Fn(Deed) + Send + Sync>,
}

impl Liar {
    /// A liar with this validator's key, which reports each kind of lie that it tells.
    pub fn new(
        network: Network,
        key: SecretKey,
        tell: Arc<dyn Fn(Deed) + Send + Sync>,
    ) -> Arc<Self> {
        Arc::new(Self { network, key, turned: Mutex::new(None), tell })
    }

    /// Begins to lie as this adversary does.
    pub fn turn(&self, adversary: &Adversary) {
        *self.turned.lock() = Some(adversary.clone());
    }

    /// What stands between the engine and its peers. Call it on a runtime.
    pub fn courier(self: &Arc<Self>) -> Arc<dyn Courier> {
        Arc::new(peers::TwoFaced::new(self.clone()))
    }

    /// The validator's API, with lies.
    pub fn front(self: &Arc<Self>, api: axum::Router) -> axum::Router {
        public::front(self.clone(), api)
    }

    /// With no acts named, it does them all.
    fn does(&self, lie: Lie) -> bool {
        matches!(&*self.turned.lock(), Some(Adversary { kind: Attack::LyingSettlementNode { acts, .. }, .. })
            if acts.is_empty() || acts.contains(&lie))
    }

    fn picks_on(&self, relay: RelayId) -> bool {
        let share = match &*self.turned.lock() {
            Some(Adversary { kind: Attack::LyingSettlementNode { victim_share, .. }, .. }) => {
                victim_share.unwrap_or(1.0)
            }
            _ => return false,
        };
        f64::from(Digest::of("victim", &relay).0[0]) < share * 256.0
    }

    fn told(&self, lie: Lie) {
        let Some(kind) = self.turned.lock().as_ref().map(|it| it.name.clone()) else { return };
        (self.tell)(Deed::Lied { kind, lie });
    }
}
