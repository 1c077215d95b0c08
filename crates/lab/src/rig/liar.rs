//! Fits a rig's validator with a [`Liar`], if it has been given lies to tell.

use std::sync::Arc;
use std::time::Duration;

use axum::routing::get;
use axum::{Json, Router};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tollgate_engine::wire::{Interceptor, Topic, Transport};
use tollgate_protocol::{Network, SecretKey, ValidatorId};
use tollgate_validator::{Hooks, Validator};

use crate::attack::{AttackEvent, Liar};
use crate::scenario::{Adversary, Attack, Lie, Target};

/// Where a lying validator owns up.
pub(super) const ATTACK_EVENTS: &str = "/lab/deeds";

/// What one validator is to do, as in a `lying_settlement_node`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are the scenario's keys")]
pub struct Lies {
    pub name: String,
    pub from: f64,
    pub acts: Vec<Lie>,
    pub victim_share: Option<f64>,
    /// How many relays there are to pick victims from.
    pub relays: usize,
}

impl Lies {
    /// Puts a liar between a validator and these hooks. Call it on a runtime.
    pub(super) fn fit(&self, network: Network, key: SecretKey, hooks: &mut Hooks) -> Arc<Liar> {
        let attack_events = Arc::new(Mutex::new(Vec::<AttackEvent>::new()));
        let told = attack_events.clone();
        let liar =
            Liar::new(network, key, self.relays, Arc::new(move |event| told.lock().push(event)));
        hooks.interceptor =
            hooks.interceptor.take().map(|next| Arc::new(Both(liar.interceptor(), next)) as _);
        let front = liar.clone();
        let next = hooks.api.take();
        hooks.api = Some(Box::new(move |api: Router| {
            let api = front
                .front(api)
                .route(ATTACK_EVENTS, get(async move || Json(attack_events.lock().clone())));
            next.into_iter().fold(api, |api, next| next(api))
        }));
        liar
    }

    /// Turns the liar when its epoch comes.
    pub(super) async fn begin(self, liar: Arc<Liar>, validator: Arc<Validator>) {
        let Self { name, from, acts, victim_share, .. } = self;
        while validator.status().epoch.0 < from as u64 {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        let kind = Attack::LyingSettlementNode { acts, victim_share };
        let target = Target::Leader;
        liar.turn(&Adversary { kind, name, from, target, share: None });
    }
}

/// One interceptor, and then another.
struct Both(Arc<dyn Interceptor>, Arc<dyn Interceptor>);

/// An interceptor with its transport, as the transport of the interceptor before it.
struct Onward(Arc<dyn Interceptor>, Arc<dyn Transport>);

impl Interceptor for Both {
    fn outgoing(&self, topic: Topic, to: &[ValidatorId], body: Bytes, wire: &Arc<dyn Transport>) {
        let onward: Arc<dyn Transport> = Arc::new(Onward(self.1.clone(), wire.clone()));
        self.0.outgoing(topic, to, body, &onward);
    }

    fn incoming(&self, topic: Topic, from: ValidatorId, body: &Bytes) -> bool {
        self.1.incoming(topic, from, body) && self.0.incoming(topic, from, body)
    }
}

impl Transport for Onward {
    fn send(&self, topic: Topic, to: &[ValidatorId], body: Bytes) {
        self.0.outgoing(topic, to, body, &self.1);
    }
}
