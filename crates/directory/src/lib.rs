//! Relays' addresses, which each validator keeps for itself and off the log.
//!
//! Relays announce themselves every so often, so nothing here is irreplaceable. There are two ways to
//! learn an address: a user pays for a pass, which reveals a few relays picked by capped capacity, and a prober
//! may locate the relays that it is drawn for. `journal/directory.md` and `journal/dealing.md` have the
//! reasons and the limits.

mod dealer;
mod location;
mod probers;
mod sample;
mod second_hops;
mod weights;

use std::collections::BTreeMap;
use std::sync::Arc;

use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{
    AddressTag, BadListing, Certified, Descriptor, Digest, Discover, Epoch, ExitPolicy,
    FindRendezvous, HostingList, Locate, Measurement, Network, Payout, Policy, ProberId, Prospects,
    PublicKey, RelayId, Roster, RoutedPrefix, Signed, Statement, Timestamp, Transaction, TxResult,
};

pub use crate::dealer::Dealer;
pub use crate::location::{CLOUDS, LocationDatabase, Route, as_number};
pub use crate::probers::ProberDirectory;

/// What validators sign to get a secret that they all share and no user knows. It decides what each
/// pass reveals, so the signature must never leave them.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    borsh::BorshSerialize,
    borsh::BorshDeserialize,
    borsh::BorshDeserializeBounded,
)]
pub struct DirectorySecret;

impl Statement for DirectorySecret {
    const DOMAIN: &'static str = "tollgate/directory/1";
    const IS_LASTING: bool = true;
}

/// One validator's table of addresses. It has at most one entry for each bonded relay.
#[derive(Debug)]
pub struct Directory {
    network: Network,
    entries: BTreeMap<RelayId, Announcement>,
    /// The newest descriptor of each bonded relay that has been dropped for its silence. Only that relay
    /// is shown it, so that it can find its secret again however long ago it lost its disk.
    lapsed: BTreeMap<RelayId, Signed<Descriptor>>,
    /// The prefix in which each relay was measured in the newest settled epoch.
    measured_in: BTreeMap<RelayId, AddressTag>,
    dealer: Dealer,
    /// Whether the dealer has the validators' secret yet.
    is_unlocked: bool,
}

/// All that a directory has heard, for the same validator to read back after a restart.
#[derive(Debug, borsh::BorshDeserialize)]
pub struct SavedAnnouncements {
    entries: BTreeMap<RelayId, Announcement>,
    lapsed: BTreeMap<RelayId, Signed<Descriptor>>,
}

#[derive(Clone, Debug, borsh::BorshSerialize, borsh::BorshDeserialize)]
struct Announcement {
    descriptor: Signed<Descriptor>,
    /// The last certificate that the relay showed. The descriptor lacks it if the relay has moved since.
    prefix: Certified<RoutedPrefix>,
    heard: Timestamp,
}

impl Announcement {
    fn is_certified(&self) -> bool {
        self.descriptor.unverified().prefix.is_some()
    }
}

/// A descriptor that is newer than the one in the directory, and not yet verified.
#[derive(Debug)]
pub struct News {
    descriptor: Signed<Descriptor>,
    /// A certificate that needs no checking, if the descriptor has the same.
    genuine: Option<Certified<RoutedPrefix>>,
}

/// One that has been verified.
#[derive(Debug)]
pub struct VerifiedNews(Signed<Descriptor>);

impl VerifiedNews {
    /// The descriptor.
    pub fn descriptor(&self) -> &Signed<Descriptor> {
        &self.0
    }
}

impl News {
    /// Spares the pairing, if the descriptor has the certificate that the caller knows to be `genuine` for its prefix.
    pub fn given(
        self,
        genuine: impl FnOnce(RoutedPrefix) -> Option<Certified<RoutedPrefix>>,
    ) -> Self {
        let prefix = self.descriptor.unverified().prefix.as_ref();
        let genuine = prefix.and_then(|prefix| genuine(*prefix.unverified()));
        Self { genuine: genuine.or(self.genuine), ..self }
    }

    /// Checks the descriptor. A certificate that is new takes a pairing.
    pub fn verify(self, network: &Network) -> Result<VerifiedNews, RpcError> {
        Self::verify_all(network, vec![self]).remove(0)
    }

    /// The same for many, which share that pairing.
    pub fn verify_all(network: &Network, all: Vec<Self>) -> Vec<Result<VerifiedNews, RpcError>> {
        let given =
            Vec::from_iter(all.iter().map(|news| (&news.descriptor, news.genuine.as_ref())));
        let verdicts = Signed::verify_descriptors(network, &given);
        let conclude = |(news, verdict): (Self, Result<(), BadListing>)| match verdict {
            Ok(()) => Ok(VerifiedNews(news.descriptor)),
            Err(error) => Err(RpcError::Malformed(error.to_string())),
        };
        all.into_iter().zip(verdicts).map(conclude).collect()
    }
}

impl Directory {
    /// Relays announce at least once an epoch. Users are not sent to one that has missed two.
    const FRESH_EPOCHS: u64 = 2;
    /// A relay that is cut off from validators still carries traffic, so probers may go on trying it.
    const KEPT_EPOCHS: u64 = 12;

    /// An empty directory. It answers no pass until it is [unlocked](Self::unlock).
    pub fn new(network: Network) -> Self {
        Self {
            network,
            entries: BTreeMap::new(),
            lapsed: BTreeMap::new(),
            measured_in: BTreeMap::new(),
            dealer: Dealer::new(Digest::ZERO),
            is_unlocked: false,
        }
    }

    /// A directory that goes on from what was [saved](Self::save), which is not checked again.
    pub fn resume(
        network: Network,
        SavedAnnouncements { entries, lapsed }: SavedAnnouncements,
    ) -> Self {
        let mut directory = Self { lapsed, ..Self::new(network) };
        for entry in entries.into_values() {
            directory.insert(entry);
        }
        directory
    }

    /// The addresses, which decode as [`SavedAnnouncements`].
    pub fn save(&self) -> impl borsh::BorshSerialize {
        (&self.entries, &self.lapsed)
    }

    /// Supplies the validators' shared secret.
    pub fn unlock(&mut self, secret: &Certified<DirectorySecret>) {
        self.dealer.set_secret(secret.signature().randomness());
        self.is_unlocked = true;
    }

    /// See [`Dealer::set_terms`].
    pub fn set_terms(&mut self, policy: Arc<Policy>, hosting_list: Arc<HostingList>) {
        self.dealer.set_terms(policy, hosting_list);
    }

    /// What holds a relay back. It would tell a stranger where the relay is, so only its own prefix may ask, and
    /// anyone else is answered as if the relay were unknown.
    pub fn prospects(&self, relay: RelayId, from: RoutedPrefix) -> Result<Prospects, RpcError> {
        let entry = self.entries.get(&relay).filter(|entry| *entry.prefix.unverified() == from);
        entry.map(|_| self.dealer.prospects(relay, from)).ok_or(RpcError::NotFound)
    }

    /// Takes a bonded relay's descriptor, unless one as new is known. `now` is the ledger's time.
    pub fn announce(
        &mut self,
        descriptor: Signed<Descriptor>,
        is_bonded: impl FnOnce(RelayId) -> bool,
        now: Timestamp,
    ) -> Result<(), RpcError> {
        if !is_bonded(descriptor.signer()) {
            return Err(RpcError::Forbidden);
        }
        if let Some(news) = self.news(descriptor)? {
            self.accept(news.verify(&self.network)?, now);
        }
        Ok(())
    }

    /// The first step of [`Self::announce`], for a caller that verifies without holding the directory.
    /// Anyone who was given a descriptor can repeat it, so only a new one is a sign of life. For the same
    /// reason, the one that outranks it is not shown here: its relay can [locate](Self::locate) itself.
    pub fn news(&self, descriptor: Signed<Descriptor>) -> Result<Option<News>, RpcError> {
        // It would otherwise wait to be verified, and be charged to nobody once its sender has hung up.
        if !descriptor.unverified().exit.as_ref().is_none_or(tollgate_protocol::ExitPolicy::fits) {
            return Err(RpcError::Malformed("the exit's policy is too long".into()));
        }
        if self.newest(descriptor.signer()) == Some(&descriptor) {
            return Ok(None);
        }
        if self.is_outranked(&descriptor) {
            return Err(RpcError::Outranked);
        }
        let known = self.entries.get(&descriptor.signer());
        Ok(Some(News { descriptor, genuine: known.map(|known| known.prefix.clone()) }))
    }

    /// The last step, for a relay that was alive at `heard`. A newer descriptor may have come meanwhile, and
    /// then stays. A relay that is not listed yet needs a certificate.
    pub fn accept(&mut self, VerifiedNews(descriptor): VerifiedNews, heard: Timestamp) {
        let last = self.entries.get(&descriptor.signer()).map(|known| &known.prefix);
        if let Some(prefix) = descriptor.unverified().prefix.as_ref().or(last).cloned()
            && !self.is_outranked(&descriptor)
        {
            let before = self.entries.get(&descriptor.signer()).map(|known| known.heard);
            let heard = heard.max(before.unwrap_or_default());
            self.insert(Announcement { descriptor, prefix, heard });
        }
    }

    /// See [`Dealer::is_weighed`].
    pub fn is_weighed(&self) -> bool {
        self.dealer.is_weighed()
    }

    /// Call it soon after announcements, or validators may not agree on a deal. See [`Dealer::weigh_changes`].
    pub fn weigh_changes(&mut self) {
        self.dealer.weigh_changes();
    }

    /// Reads from an epoch's measurements whether a census is in force. [`Self::settle`] goes by that.
    pub fn note_census(&mut self, measurements: &[Measurement]) {
        let in_force = measurements.first().and_then(|row| row.census.status.in_force);
        self.dealer.set_has_census(in_force.is_some());
    }

    /// Takes the rows, the roster, the length and the end of the newest settled epoch, and forgets relays that have
    /// left or gone quiet. An epoch with no draw gave no scores, and needs no roster.
    pub fn settle(
        &mut self,
        payouts: &[Payout],
        roster: Option<&Roster>,
        length_ms: u64,
        is_bonded: impl Fn(RelayId) -> bool,
        end: Timestamp,
    ) {
        let epoch_ms = self.network.params().epoch_ms;
        // The ledger's time stands still in a halt, so a relay that announced all through one seems quiet after it.
        let kept_ms = Self::KEPT_EPOCHS * epoch_ms + length_ms.saturating_sub(epoch_ms);
        let is_quiet = |entry: &Announcement| end.ms_since(entry.heard) >= kept_ms;
        let quiet = self.entries.iter().filter(|(_, entry)| is_quiet(entry));
        self.lapsed.extend(quiet.map(|(&relay, entry)| (relay, entry.descriptor.clone())));
        self.lapsed.retain(|&relay, _| is_bonded(relay));
        self.entries.retain(|&relay, entry| is_bonded(relay) && !is_quiet(entry));
        let listed = roster.into_iter().flat_map(|roster| &roster.relays);
        self.measured_in = listed.map(|relay| (relay.id, relay.tag)).collect();
        for (&relay, entry) in &self.entries {
            self.dealer.set_away(relay, self.is_away(entry));
        }
        self.dealer.settle(payouts, length_ms, |relay| self.entries.contains_key(&relay));
    }

    /// The relays that a pass reveals. Asking again, or asking another validator, gives the same
    /// ones for as long as they stay.
    ///
    /// A relay at an uncertified address takes none of the places. It follows them, on the passes
    /// that showed it before it moved.
    pub fn discover(
        &self,
        request: &Signed<Discover>,
        now: Timestamp,
    ) -> Result<Vec<Signed<Descriptor>>, RpcError> {
        self.dealer()?;
        let life_ms = self.network.params().pass_life_ms();
        let owner = request.signer();
        let Discover { pass } = request.verify(self.network.id()).or(Err(RpcError::Forbidden))?;
        let (outcome, proved) =
            pass.verify_credential(&self.network).or(Err(RpcError::Forbidden))?;
        let epochs_late = match outcome.result {
            TxResult::Pass(key) if key == owner => 0,
            TxResult::DatedPass(key, date) if key == owner => proved.epoch.0.saturating_sub(date.0),
            _ => return Err(RpcError::Forbidden),
        };
        let late_ms = epochs_late.saturating_mul(self.network.params().epoch_ms);
        if now.ms_since(proved.time).saturating_add(late_ms) > life_ms {
            return Err(RpcError::Forbidden);
        }
        self.deal(owner, now)
    }

    /// The same for a pass's key, whether or not it was paid for. Only a validator may be told.
    pub fn deal(
        &self,
        owner: PublicKey,
        now: Timestamp,
    ) -> Result<Vec<Signed<Descriptor>>, RpcError> {
        let dealer = self.dealer()?;
        let is_fresh =
            |relay| self.entries.get(&relay).is_some_and(|entry| self.is_fresh(entry, now));
        let is_certified = |relay| self.entries.get(&relay).is_some_and(Announcement::is_certified);
        let (mut dealt, moved): (Vec<_>, Vec<_>) =
            dealer.deal(owner, is_fresh).into_iter().partition(|&relay| is_certified(relay));
        if !moved.is_empty() {
            dealt = dealer.deal_among(owner, is_certified, is_fresh);
        }
        Ok(self.descriptors(dealt.into_iter().chain(moved)))
    }

    /// The relays that one pass would show at certified addresses, for users to dial. If there are none, no pass shows any.
    pub fn any_deal(&self, now: Timestamp) -> Result<Vec<Signed<Descriptor>>, RpcError> {
        let mut dealt = self.deal(PublicKey([0; 32]), now)?;
        dealt.retain(|relay| {
            relay.unverified().prefix.is_some() && !relay.unverified().is_second_hop_only()
        });
        Ok(dealt)
    }

    /// A few other relays that take connections, for a relay that may not.
    pub fn meet(
        &self,
        request: &Signed<FindRendezvous>,
        is_bonded: impl FnOnce(RelayId) -> bool,
        now: Timestamp,
    ) -> Result<Vec<Signed<Descriptor>>, RpcError> {
        let dealer = self.dealer()?;
        let asker = request.signer();
        if !is_bonded(asker) || request.verify(self.network.id()).is_err() {
            return Err(RpcError::Forbidden);
        }
        let picked = dealer.meeting_points(request.signer(), |relay| {
            let entry =
                self.entries.get(&relay).filter(|entry| relay != asker && entry.is_certified())?;
            let is_direct = entry.descriptor.unverified().contact.via.is_none();
            is_direct.then(|| self.is_fresh(entry, now))
        });
        Ok(self.descriptors(picked))
    }

    /// Those of the requested relays that the prober is drawn for, as far as they are known. A relay may
    /// also ask for itself.
    pub fn locate(
        &self,
        request: &Signed<Locate>,
        is_drawn: impl Fn(ProberId, Epoch, RelayId) -> bool,
    ) -> Result<Vec<Signed<Descriptor>>, RpcError> {
        if request.unverified().relays.len() > Transaction::MAX_ITEMS {
            return Err(RpcError::Malformed("too many relays at once".into()));
        }
        let Locate { epoch, relays } =
            request.verify(self.network.id()).or(Err(RpcError::Forbidden))?;
        let prober = request.signer();
        let itself = request.signer();
        if *relays == [itself] {
            return Ok(self.newest(itself).into_iter().cloned().collect());
        }
        Ok(self
            .descriptors(relays.iter().copied().filter(|&relay| is_drawn(prober, *epoch, relay))))
    }

    /// The certificates of the listed relays' IP prefixes.
    pub fn prefixes(&self) -> impl Iterator<Item = &Certified<RoutedPrefix>> {
        self.entries.values().map(|entry| &entry.prefix)
    }

    /// How many relays' addresses are known.
    pub fn known(&self) -> usize {
        self.entries.len()
    }

    fn newest(&self, relay: RelayId) -> Option<&Signed<Descriptor>> {
        let listed = self.entries.get(&relay).map(|entry| &entry.descriptor);
        listed.or_else(|| self.lapsed.get(&relay))
    }

    fn is_outranked(&self, descriptor: &Signed<Descriptor>) -> bool {
        let known = self.newest(descriptor.signer());
        known.is_some_and(|known| known.unverified().serial >= descriptor.unverified().serial)
    }

    fn dealer(&self) -> Result<&Dealer, RpcError> {
        self.is_unlocked.then_some(&self.dealer).ok_or(RpcError::CatchingUp)
    }

    fn insert(&mut self, entry: Announcement) {
        let Descriptor { contact, exit, .. } = entry.descriptor.unverified();
        let is_exit = exit.as_ref().is_some_and(ExitPolicy::is_general);
        self.dealer.set_away(contact.relay, self.is_away(&entry));
        if entry.descriptor.unverified().is_second_hop_only() {
            self.dealer.insert_second_hop(contact.relay);
        } else {
            self.dealer.insert(contact.relay, *entry.prefix.unverified(), is_exit);
        }
        self.dealer.set_on_https_port(contact.relay, contact.is_on_https_port());
        self.entries.insert(contact.relay, entry);
    }

    fn is_away(&self, entry: &Announcement) -> bool {
        self.measured_in.get(&entry.descriptor.signer()) != Some(&entry.prefix.tag())
    }

    fn is_fresh(&self, entry: &Announcement, now: Timestamp) -> bool {
        now.ms_since(entry.heard) < Self::FRESH_EPOCHS * self.network.params().epoch_ms
    }

    fn descriptors(&self, relays: impl IntoIterator<Item = RelayId>) -> Vec<Signed<Descriptor>> {
        let entries = relays.into_iter().filter_map(|relay| self.entries.get(&relay));
        entries.map(|entry| entry.descriptor.clone()).collect()
    }
}

#[cfg(test)]
mod tests;
