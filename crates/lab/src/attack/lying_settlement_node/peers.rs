//! Lies to other validators.
//!
//! *Stalling*, it sends its blocks and votes as late as it can without losing its turn.
//! *Equivocating*, it gives half of its peers a twin of each of its blocks, and signs every vote for
//! the twin as well. A twin is empty, which keeps everyone's receipts out, and now and then it is
//! dated an epoch ahead, which would close the epoch early.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use commonware_codec::{Copying, DecodeExt, Encode};
use commonware_consensus::simplex::types::{Finalize, Notarize, Proposal};
use commonware_cryptography::Digestible;
use commonware_cryptography::blake3::Digest;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tollgate_engine::wire::{Framed, Interceptor, Scheme, Topic, Transport, Vote};
use tollgate_engine::{Committee, Timing};
use tollgate_protocol::ValidatorId;

use super::vouches::FalseVoucher;
use super::{Liar, batches};
use crate::scenario::Lie;

/// A leader's vote can leave just before its block, and has to wait to learn the twin.
const VOTE_DELAY: Duration = Duration::from_millis(15);
const REMEMBERED_TWINS: usize = 64;

#[derive(Clone)]
pub(super) struct TwoFaced {
    liar: Arc<Liar>,
    runtime: Handle,
    /// Its own blocks, each with its twin.
    twins: Arc<Mutex<VecDeque<(Digest, Digest)>>>,
    voucher: Arc<FalseVoucher>,
}

impl TwoFaced {
    pub fn new(liar: Arc<Liar>) -> Self {
        let voucher = Arc::new(FalseVoucher::new(liar.clone()));
        Self { liar, runtime: Handle::current(), twins: Arc::default(), voucher }
    }

    fn twin_block(&self, body: &Bytes) -> Option<Bytes> {
        let mut framed = Framed::decode(Copying(body)).ok()?;
        if framed.block.proposer != self.liar.key.id() {
            return None;
        }
        let original = framed.digest();
        let early = framed.block.height.is_multiple_of(8);
        let ahead_ms = if early { self.liar.network.params().epoch_ms } else { 1 };
        framed.block.time = framed.block.time.plus_ms(ahead_ms);
        framed.block.payload = Bytes::new();
        let mut twins = self.twins.lock();
        twins.truncate(REMEMBERED_TWINS);
        twins.push_front((original, framed.digest()));
        Some(framed.encode())
    }

    fn twin_vote(&self, body: &Bytes) -> Option<Bytes> {
        let (term, vote) = body.split_first_chunk::<8>()?;
        // A signature does not cover the signer's place, so a committee of one can make it.
        let alone = Committee::new(&[self.liar.key.id()])?;
        let scheme = Scheme::signer(self.liar.network.id(), &alone, &self.liar.key)?;
        let twin = |proposal: Proposal<Digest>| {
            let twins = self.twins.lock();
            let (_, payload) = *twins.iter().find(|(own, _)| *own == proposal.payload)?;
            Some(Proposal { payload, ..proposal })
        };
        let vote = match Vote::decode(Copying(vote)).ok()? {
            Vote::Notarize(honest) => {
                let mut vote = Notarize::sign(&scheme, twin(honest.proposal)?)?;
                vote.attestation.signer = honest.attestation.signer;
                self.liar.told(Lie::Equivocate);
                Vote::Notarize(vote)
            }
            Vote::Finalize(honest) => {
                let mut vote = Finalize::sign(&scheme, twin(honest.proposal)?)?;
                vote.attestation.signer = honest.attestation.signer;
                Vote::Finalize(vote)
            }
            Vote::Nullify(_) => return None,
        };
        Some([term, &vote.encode()[..]].concat().into())
    }

    fn stall(&self) -> Duration {
        let Timing { leader_timeout, idle_block, .. } = Timing::default();
        let stalls = self.liar.does(Lie::StallBelowTimeout);
        // The block has waited for work already, and still has to travel.
        if stalls { (leader_timeout - idle_block).mul_f64(0.75) } else { Duration::ZERO }
    }
}

impl Interceptor for TwoFaced {
    fn outgoing(&self, topic: Topic, to: &[ValidatorId], body: Bytes, wire: &Arc<dyn Transport>) {
        self.voucher.outgoing(topic, to, &body, wire);
        if topic == Topic::Blocks
            && self.liar.does(Lie::ForgeBatches)
            && let Ok(Framed { block, .. }) = Framed::decode(Copying(&body))
        {
            for letter in batches::forge(&self.liar, block.height) {
                wire.send(Topic::Application, to, letter);
            }
        }
        let stall = self.stall();
        let equivocates = self.liar.does(Lie::Equivocate);
        if !matches!(topic, Topic::Blocks | Topic::Votes | Topic::Signing)
            || (stall.is_zero() && !equivocates)
        {
            return wire.send(topic, to, body);
        }
        let block =
            (equivocates && topic == Topic::Blocks).then(|| self.twin_block(&body)).flatten();
        if topic == Topic::Blocks && !stall.is_zero() {
            self.liar.told(Lie::StallBelowTimeout);
        }
        let this = self.clone();
        let mut to = to.to_vec();
        let wire = wire.clone();
        self.runtime.spawn(async move {
            tokio::time::sleep(stall.max(VOTE_DELAY)).await;
            let twin = if topic == Topic::Votes { this.twin_vote(&body) } else { block };
            if let Some(twin) = twin {
                to.sort();
                wire.send(topic, &to.split_off(to.len().div_ceil(2)), twin);
            }
            wire.send(topic, &to, body);
        });
    }

    fn incoming(&self, topic: Topic, _: ValidatorId, body: &Bytes) -> bool {
        self.voucher.see(topic, body);
        true
    }
}
