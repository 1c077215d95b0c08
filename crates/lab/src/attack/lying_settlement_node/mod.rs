//! A real validator, with a liar between it and its peers, and another between it and the public.

mod batches;
mod peers;
mod public;
mod vouches;

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use tollgate_engine::wire::Interceptor;
use tollgate_protocol::{Network, RelayId, SecretKey};

use super::AttackEvent;
use crate::scenario::{Adversary, Attack, Lie};

/// Any validator can be fitted with one. It passes everything through until it is turned.
pub struct Liar {
    network: Network,
    key: SecretKey,
    relays: usize,
    turned: Mutex<Option<Adversary>>,
    victims: Mutex<BTreeSet<RelayId>>,
    tell: Arc<dyn Fn(AttackEvent) + Send + Sync>,
}

impl Liar {
    /// A liar with this validator's key, among so many relays. It reports each lie that it tells.
    pub fn new(
        network: Network,
        key: SecretKey,
        relays: usize,
        tell: Arc<dyn Fn(AttackEvent) + Send + Sync>,
    ) -> Arc<Self> {
        Arc::new(Self {
            network,
            key,
            relays,
            turned: Mutex::default(),
            victims: Mutex::default(),
            tell,
        })
    }

    /// Begins to lie as this adversary does.
    pub fn turn(&self, adversary: &Adversary) {
        *self.turned.lock() = Some(adversary.clone());
    }

    /// What stands between the engine and its peers. Call it on a runtime.
    pub fn interceptor(self: &Arc<Self>) -> Arc<dyn Interceptor> {
        Arc::new(peers::TwoFaced::new(self.clone()))
    }

    /// The validator's API, with lies.
    pub fn front(self: &Arc<Self>, api: axum::Router) -> axum::Router {
        public::front(self.clone(), api)
    }

    /// With no acts named, it does them all, but for false vouching, which would have it check every batch twice.
    fn does(&self, lie: Lie) -> bool {
        matches!(&*self.turned.lock(), Some(Adversary { kind: Attack::LyingSettlementNode { acts, .. }, .. })
            if (acts.is_empty() && lie != Lie::VouchFalsely) || acts.contains(&lie))
    }

    /// It spends its share of victims on the first relays that bring it claims, which it can hurt.
    fn picks_on(&self, relay: RelayId, claims: bool) -> bool {
        let share = match &*self.turned.lock() {
            Some(Adversary { kind: Attack::LyingSettlementNode { victim_share, .. }, .. }) => {
                victim_share.unwrap_or(1.0)
            }
            _ => return false,
        };
        let mut victims = self.victims.lock();
        if claims && (victims.len() as f64) < share * self.relays as f64 && victims.insert(relay) {
            (self.tell)(AttackEvent::Ignored(relay));
        }
        victims.contains(&relay)
    }

    fn told(&self, lie: Lie) {
        let Some(kind) = self.turned.lock().as_ref().map(|adversary| adversary.name.clone()) else {
            return;
        };
        (self.tell)(AttackEvent::Lied { kind, lie });
    }
}
