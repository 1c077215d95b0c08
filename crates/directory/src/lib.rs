//! Relays' addresses, which each validator keeps for itself and off the log.
//!
//! Relays announce themselves every so often, so nothing here is irreplaceable. There are two ways to
//! learn an address: a user pays for a pass, which reveals a few relays picked by score, and a seat
//! may locate the relays that it is drawn for. `journal/directory.md` has the reasons and the limits.

mod sample;

use std::collections::BTreeMap;

use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{
    BadListing, Certified, Descriptor, Discover, Epoch, ExitPolicy, Fact, Locate, Meet, Network,
    Payout, Rate, RelayId, SeatId, Signed, Statement, Timestamp, Transaction,
};

use crate::sample::{Candidate, Ring};

/// What validators sign to get a secret that they all share and no user knows. It decides what each
/// pass reveals, so the signature must never leave them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct DirectorySecret;

impl Statement for DirectorySecret {
    const DOMAIN: &'static str = "tollgate/directory/1";
}

/// One validator's table of addresses. It has at most one entry for each bonded relay.
#[derive(Debug)]
pub struct Directory {
    network: Network,
    entries: BTreeMap<RelayId, Entry>,
    scores: BTreeMap<RelayId, Rate>,
    ring: Option<Ring>,
}

/// All that a directory has heard, for the same validator to read back after a restart.
#[derive(Debug, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Heard(BTreeMap<RelayId, Entry>);

#[derive(Clone, Debug, borsh::BorshSerialize, borsh::BorshDeserialize)]
struct Entry {
    descriptor: Signed<Descriptor>,
    heard: Timestamp,
}

impl Directory {
    /// Relays announce at least once an epoch. Users are not sent to one that has missed two.
    const FRESH_EPOCHS: u64 = 2;
    /// A relay that is cut off from validators still carries traffic, so seats may go on trying it.
    const KEPT_EPOCHS: u64 = 12;

    /// An empty directory. It answers no pass until it is [unlocked](Self::unlock).
    pub fn new(network: Network) -> Self {
        Self { network, entries: BTreeMap::new(), scores: BTreeMap::new(), ring: None }
    }

    /// A directory that goes on from what was [heard](Self::heard), which is not checked again.
    pub fn resume(network: Network, Heard(entries): Heard) -> Self {
        Self { entries, ..Self::new(network) }
    }

    /// A copy of the addresses, to be saved.
    pub fn heard(&self) -> Heard {
        Heard(self.entries.clone())
    }

    /// Supplies the validators' shared secret.
    pub fn unlock(&mut self, secret: &Certified<DirectorySecret>) {
        let mut ring = Ring::new(secret.signature().randomness());
        self.entries.keys().for_each(|&relay| ring.insert(relay));
        self.ring = Some(ring);
    }

    /// Takes a bonded relay's descriptor, unless one as new is known. `now` is the ledger's time.
    pub fn announce(
        &mut self,
        descriptor: Signed<Descriptor>,
        is_bonded: impl FnOnce(RelayId) -> bool,
        now: Timestamp,
    ) -> Result<(), RpcError> {
        let relay = descriptor.signer();
        let known = self.entries.get(&relay).map(|entry| entry.descriptor.unverified());
        let new = descriptor.unverified();
        if !is_bonded(relay) {
            return Err(RpcError::Forbidden);
        }
        match known {
            // Anyone who was given a descriptor can repeat it, so only a new one is a sign of life.
            Some(known) if known.serial >= new.serial => return Ok(()),
            // Most announcements change nothing, and the line's certificate is the costly check.
            Some(known) if known.contact == new.contact && known.prefix == new.prefix => {
                descriptor.verify(self.network.id()).map_err(|_| BadListing::Descriptor)
            }
            _ => descriptor.verify_descriptor(&self.network),
        }
        .map_err(|error| RpcError::Malformed(error.to_string()))?;
        self.entries.insert(relay, Entry { descriptor, heard: now });
        if let Some(ring) = &mut self.ring {
            ring.insert(relay);
        }
        Ok(())
    }

    /// Takes the newest settled epoch's scores, and forgets relays that have left or gone quiet.
    pub fn settle(
        &mut self,
        payouts: &[Payout],
        is_bonded: impl Fn(RelayId) -> bool,
        now: Timestamp,
    ) {
        self.scores =
            payouts.iter().filter_map(|row| Some((row.relay, row.capacity_bps?))).collect();
        let kept_ms = Self::KEPT_EPOCHS * self.network.params().epoch_ms;
        self.entries
            .retain(|&relay, entry| is_bonded(relay) && now.ms_since(entry.heard) < kept_ms);
        if let Some(ring) = &mut self.ring {
            ring.retain(|relay| self.entries.contains_key(&relay));
        }
    }

    /// The relays that a pass reveals. Asking again, or asking another validator, gives the same
    /// ones for as long as they stay.
    pub fn discover(
        &self,
        request: &Signed<Discover>,
        now: Timestamp,
    ) -> Result<Vec<Signed<Descriptor>>, RpcError> {
        let ring = self.ring.as_ref().ok_or(RpcError::CatchingUp)?;
        let (params, owner) = (self.network.params(), request.signer());
        let Discover { pass } = request.verify(self.network.id()).or(Err(RpcError::Forbidden))?;
        let (outcome, proved) = pass.verify(&self.network).or(Err(RpcError::Forbidden))?;
        let life_ms = params.channel_epochs.saturating_mul(params.epoch_ms);
        if outcome.fact != Fact::Pass(owner) || now.ms_since(proved.time) > life_ms {
            return Err(RpcError::Forbidden);
        }
        let picked = ring.pick(owner, |relay| {
            let entry = self.entries.get(&relay)?;
            // An unscored relay gets a small share, so that it can start.
            let weight = self.scores.get(&relay).map_or(params.starter_bps.0 / 4, |score| score.0);
            Some(Candidate {
                weight,
                exit: entry
                    .descriptor
                    .unverified()
                    .exit
                    .as_ref()
                    .is_some_and(ExitPolicy::is_general),
                fresh: self.is_fresh(entry, now),
            })
        });
        Ok(self.descriptors(picked))
    }

    /// A few other relays that take connections, for a relay that may not.
    pub fn meet(
        &self,
        request: &Signed<Meet>,
        is_bonded: impl FnOnce(RelayId) -> bool,
        now: Timestamp,
    ) -> Result<Vec<Signed<Descriptor>>, RpcError> {
        let (ring, asker) = (self.ring.as_ref().ok_or(RpcError::CatchingUp)?, request.signer());
        if !is_bonded(asker) || request.verify(self.network.id()).is_err() {
            return Err(RpcError::Forbidden);
        }
        let picked = ring.pick(request.signer(), |relay| {
            let entry = self.entries.get(&relay).filter(|_| relay != asker)?;
            let fresh = self.is_fresh(entry, now);
            // A score shows that strangers have got through, and speed does not matter here.
            let weight = if self.scores.contains_key(&relay) { 16 } else { 1 };
            let is_direct = entry.descriptor.unverified().contact.via.is_none();
            is_direct.then_some(Candidate { weight, exit: false, fresh })
        });
        Ok(self.descriptors(picked))
    }

    /// Those of the requested relays that the seat is drawn for, as far as they are known.
    pub fn locate(
        &self,
        request: &Signed<Locate>,
        is_drawn: impl Fn(SeatId, Epoch, RelayId) -> bool,
    ) -> Result<Vec<Signed<Descriptor>>, RpcError> {
        if request.unverified().relays.len() > Transaction::MAX_ITEMS {
            return Err(RpcError::Malformed("too many relays at once".into()));
        }
        let Locate { epoch, relays } =
            request.verify(self.network.id()).or(Err(RpcError::Forbidden))?;
        let seat = request.signer();
        Ok(self.descriptors(relays.iter().copied().filter(|&relay| is_drawn(seat, *epoch, relay))))
    }

    /// How many relays' addresses are known.
    pub fn known(&self) -> usize {
        self.entries.len()
    }

    fn is_fresh(&self, entry: &Entry, now: Timestamp) -> bool {
        now.ms_since(entry.heard) < Self::FRESH_EPOCHS * self.network.params().epoch_ms
    }

    fn descriptors(&self, relays: impl IntoIterator<Item = RelayId>) -> Vec<Signed<Descriptor>> {
        let entries = relays.into_iter().filter_map(|relay| self.entries.get(&relay));
        entries.map(|entry| entry.descriptor.clone()).collect()
    }
}

#[cfg(test)]
mod tests;
