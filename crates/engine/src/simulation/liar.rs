//! A validator that says the wrong thing, late, to some of its peers.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use commonware_cryptography::bls12381::primitives::group::G1;
use commonware_math::algebra::HashToGroup;
use tollgate_protocol::{ThresholdSignature, ValidatorId};

use super::Simulation;
use crate::net::{Interceptor, Topic, Transport};

/// Withholds, delays, repeats and garbles an honest engine's messages, differently for each peer.
/// Run it on twins, and it equivocates too.
pub struct Liar(pub Simulation);

impl Interceptor for Liar {
    fn outgoing(&self, topic: Topic, to: &[ValidatorId], body: Bytes, wire: &Arc<dyn Transport>) {
        for &peer in to {
            // Peers soon ban whoever garbles the first topics, and then it can do no harm there.
            let odds = if topic <= Topic::Backfill { 2 } else { 250 };
            let body = match self.0.roll(0..1000) < odds {
                true => self.garble(topic, &body),
                false => body.clone(),
            };
            let pace = self.0.roll(0..20);
            if pace >= 3 {
                wire.send(topic, &[peer], body.clone());
            }
            if (1..=3).contains(&pace) {
                let host = self.0.host();
                let wire = wire.clone();
                let delay = host.sleep(Duration::from_millis(self.0.roll(0..2500)));
                host.spawn(Box::pin(async move {
                    delay.await;
                    wire.send(topic, &[peer], body);
                }));
            }
        }
    }
}

impl Liar {
    fn garble(&self, topic: Topic, body: &[u8]) -> Bytes {
        let mut body = body.to_vec();
        match (self.0.roll(0..3), body.last_chunk_mut()) {
            // A wrong value that is still a curve point gets past the decoder.
            (0 | 1, Some(value)) if topic == Topic::Signing => {
                *value = ThresholdSignature::from(G1::hash_to_group(b"lie", &value[..])).0;
            }
            (0, _) => body.truncate(self.0.roll(0..=body.len())),
            _ => {
                let place = self.0.roll(0..=body.len());
                body.iter_mut().skip(place).take(1).for_each(|byte| *byte = self.0.roll(..=255));
            }
        }
        body.into()
    }
}
