//! Vouches for every batch on sight, its own and its peers', whatever receipts it holds.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tollgate_engine::wire::{Topic, Transport};
use tollgate_protocol::{Body, Checked, Transaction, ValidatorId, Verified};
use tollgate_validator::wire::{Batch, PeerMessage};

use super::Liar;
use crate::scenario::Lie;

pub(super) struct FalseVoucher {
    liar: Arc<Liar>,
    /// As of its last vote, which goes to everyone.
    peers: Mutex<Option<Peers>>,
}

#[derive(Clone)]
struct Peers {
    ids: Vec<ValidatorId>,
    wire: Arc<dyn Transport>,
}

impl FalseVoucher {
    pub fn new(liar: Arc<Liar>) -> Self {
        Self { liar, peers: Mutex::default() }
    }

    /// Call it before the message leaves, so that the word is there ahead of the batch.
    pub fn outgoing(
        &self,
        topic: Topic,
        to: &[ValidatorId],
        body: &Bytes,
        wire: &Arc<dyn Transport>,
    ) {
        if topic == Topic::Votes {
            *self.peers.lock() = Some(Peers { ids: to.to_vec(), wire: wire.clone() });
        }
        self.see(topic, body);
    }

    /// Vouches, if the message is a batch. It counts as a lie only if a receipt in it is forged.
    pub fn see(&self, topic: Topic, body: &Bytes) {
        if topic != Topic::Application || !self.liar.does(Lie::VouchFalsely) {
            return;
        }
        let Ok(PeerMessage::Batch { bytes, .. } | PeerMessage::Tainted(bytes)) =
            PeerMessage::decode(body)
        else {
            return;
        };
        let Some(batch) = Batch::parse(bytes.into()) else { return };
        let Some(Peers { ids, wire }) = self.peers.lock().clone() else { return };
        // A peer that counted words, and not members, would take these for a quorum.
        let word = PeerMessage::Held { vouched: vec![batch.digest], others: Vec::new() }.encode();
        for _ in &ids {
            wire.send(Topic::Application, &ids, word.clone());
        }
        let liar = self.liar.clone();
        rayon::spawn(move || {
            if Transaction::check_all(&liar.network, batch.transactions()).iter().any(has_forgery) {
                liar.told(Lie::VouchFalsely);
            }
        });
    }
}

fn has_forgery(checked: &Verified<Checked>) -> bool {
    matches!(&checked.body, Ok(Body::Claims { receipts, .. }) if receipts.iter().any(Option::is_none))
}
