//! What a witness remembers, and what it says.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{
    Ancestry, BadExtension, Certified, Digest, Extension, Head, Network, NetworkId, OfferedCopy,
    Remembered, SecretKey, Signed, Testimony, ValidatorId, WitnessId, rpc,
};

use crate::copies::{Backed, Part};
use crate::keys::SealedKeys;

/// A witness's head, and the offers of a next one.
#[derive(Clone, Debug, Default)]
pub struct Record {
    /// The newest head that it has accepted, which may not be on disk yet.
    accepted: Option<Head>,
    saved: Option<Certified<Head>>,
    /// Each validator's last offer, while that is above `accepted` and leads on from it.
    offers: BTreeMap<ValidatorId, Offer>,
    /// They must be on disk before the next head is cosigned.
    pub(crate) keys: SealedKeys,
    /// Its disk was emptied, and it has had no head since.
    pub(crate) has_forgotten: bool,
}

#[derive(Clone, Debug)]
struct Offer {
    head: Certified<Head>,
    way: Vec<Ancestry>,
    copies: BTreeMap<u64, OfferedCopy>,
}

/// What must be on disk before a head is cosigned.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub(crate) head: Certified<Head>,
    /// In order of height. A block may have several.
    pub(crate) copies: Vec<(u64, Vec<u8>)>,
}

impl Entry {
    pub(crate) fn height(&self) -> u64 {
        self.head.unverified().height()
    }
}

impl Record {
    /// That of a witness whose disk was emptied.
    pub fn forgotten() -> Self {
        Self { has_forgotten: true, ..Self::default() }
    }

    /// Whether it may have cosigned blocks that it knows nothing of.
    pub fn has_forgotten(&self) -> bool {
        self.has_forgotten
    }

    /// Judges a validator's offer, after which another head may be [backed](Self::backed).
    pub fn offer(
        &mut self,
        network: &Network,
        me: WitnessId,
        from: ValidatorId,
        extension: Extension,
    ) -> Result<(), BadExtension> {
        let is_key = |(of, key): &&(u64, Vec<u8>)| {
            *of == Extension::KEY_HEIGHT && key.len() <= Extension::MAX_KEY_BYTES
        };
        if let Some((_, key)) = extension.copies.iter().find(is_key) {
            // A validator that has lost its disk leaves out the key to the log before.
            if self.keys.get(&from).is_none_or(|kept| !kept.starts_with(key)) {
                self.keys.insert(from, key.clone());
            }
        }
        let own = self.accepted.as_ref();
        let height = extension.head.unverified().height();
        if height <= own.map_or(0, Head::height) {
            return Ok(());
        }
        extension.verify(network, me, own)?;
        let way = extension.way();
        let mut copies = BTreeMap::new();
        for (of, copy) in extension.copies {
            if (way[0].height + 1..=height).contains(&of) && copy.len() <= Extension::MAX_COPY_BYTES
            {
                copies.extend(OfferedCopy::from_bytes(copy).map(|copy| (of, copy)));
            }
        }
        self.offers.insert(from, Offer { head: extension.head, way, copies });
        Ok(())
    }

    /// The parts that a validator's last offer names, of the blocks that are still to be accepted.
    pub fn parts_offered_by(&self, validator: ValidatorId) -> Vec<Digest> {
        let first = self.accepted.as_ref().map_or(0, Head::height) + 1;
        let copies =
            self.offers.get(&validator).into_iter().flat_map(|it| it.copies.range(first..));
        copies.flat_map(|(_, copy)| copy.parts.iter().copied()).collect()
    }

    /// The head to cosign next. The caller [fetches](Backed::fetch) its parts, and then [accepts](Self::accept) it,
    /// one head at a time.
    ///
    /// A retired quorum's keys can certify anything, so a head must be on the ways of more validators than may lie.
    /// So many must also name the same parts for each block, and what each of them sent of it is kept.
    pub fn backed(&self, max_liars: usize) -> Option<Backed> {
        let mut heads = Vec::from_iter(self.offers.values().map(|offer| &offer.head));
        heads.sort_by_key(|head| std::cmp::Reverse(head.unverified().height()));
        heads.dedup();
        heads.into_iter().find_map(|head| self.back(head, max_liars))
    }

    fn back(&self, head: &Certified<Head>, max_liars: usize) -> Option<Backed> {
        let end = head.unverified().ancestry;
        let backers =
            Vec::from_iter(self.offers.iter().filter(|(_, offer)| offer.way.contains(&end)));
        if backers.len() <= max_liars {
            return None;
        }
        let new = self.accepted.as_ref().map_or(0, Head::height) + 1..=end.height;
        let offered = backers.iter().flat_map(|(_, offer)| offer.copies.range(new.clone()));
        let mut entry = Entry { head: head.clone(), copies: Vec::new() };
        let mut wanted = Vec::new();
        for height in BTreeSet::from_iter(offered.map(|(&height, _)| height)) {
            // An honest validator sends no copy of a block that a quorum of witnesses has had for a while.
            let mut named = BTreeMap::<&[Digest], Vec<ValidatorId>>::new();
            for &(&validator, offer) in &backers {
                let parts = offer.copies.get(&height).map(|copy| &copy.parts[..]);
                named.entry(parts.unwrap_or_default()).or_default().push(validator);
            }
            let (parts, holders) =
                named.into_iter().rfind(|(_, holders)| holders.len() > max_liars)?;
            let sent = holders.iter().filter_map(|holder| self.offers[holder].copies.get(&height));
            let distinct = BTreeSet::from_iter(sent.take(max_liars + 1).map(|copy| &copy.sealed));
            entry.copies.extend(distinct.into_iter().map(|sealed| (height, sealed.clone())));
            wanted.extend(parts.iter().map(|&digest| Part {
                height,
                digest,
                holders: holders.clone(),
            }));
        }
        Some(Backed { entry, parts: wanted })
    }

    /// Commits to a head. The caller makes its entry durable, and then passes it to [`Self::add`].
    pub fn accept(&mut self, entry: &Entry) {
        let head = self.accepted.insert(entry.head.unverified().clone());
        self.offers.retain(|_, Offer { way, .. }| way[..way.len() - 1].contains(&head.ancestry));
    }

    /// Takes an entry that is on disk. They must come in order.
    pub fn add(&mut self, entry: &Entry) {
        if self.accepted.as_ref().is_none_or(|own| own.height() < entry.height()) {
            self.accept(entry);
        }
        self.saved = Some(entry.head.clone());
        self.has_forgotten = false;
    }

    /// The head that it cosigns.
    pub fn head(&self) -> Option<&Head> {
        self.saved.as_ref().map(Certified::unverified)
    }

    pub(crate) fn certified_head(&self) -> Option<&Certified<Head>> {
        self.saved.as_ref()
    }

    /// Its request to a validator.
    pub fn testify(
        &self,
        network: NetworkId,
        key: &SecretKey,
        (to, nonce): (ValidatorId, u128),
    ) -> rpc::Request {
        let own = self.head().map_or(Ancestry::ORIGIN, |head| head.ancestry);
        let testimony = Testimony {
            to,
            nonce,
            remembered: Remembered { head: self.saved.clone(), checkpoint: None },
            cosignature: (!self.has_forgotten).then(|| Signed::new(network, key, own)),
            copies: Vec::new(),
        };
        rpc::Request::Testify(Signed::new(network, key, testimony).into())
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::Timestamp;
    use tollgate_protocol::testing::Authority;

    use super::*;

    fn me() -> WitnessId {
        SecretKey::from_seed([1; 32]).id()
    }

    fn extension(blocks: &[u8]) -> Extension {
        let blocks = Vec::from_iter(blocks.iter().map(|&block| Digest([block; 32])));
        let ancestry = blocks.iter().copied().fold(Ancestry::ORIGIN, Ancestry::after);
        let head = Head {
            ancestry,
            time: Timestamp(0),
            settled: None,
            witnesses: vec![me()].try_into().unwrap(),
        };
        let head = Authority::default().certify(head);
        Extension { head, from: Ancestry::ORIGIN, blocks, cosignatures: vec![], copies: vec![] }
    }

    /// The height that is accepted when one of four validators offers these blocks.
    fn offer(record: &mut Record, from: u8, blocks: &[u8]) -> Result<Option<u64>, BadExtension> {
        let network = Authority::default().network().clone();
        record.offer(&network, me(), ValidatorId([from; 32]), extension(blocks))?;
        let backed = record.backed(1).inspect(|backed| record.accept(&backed.entry));
        Ok(backed.map(|backed| backed.entry.height()))
    }

    #[test]
    fn a_head_on_its_way_to_the_disk_is_not_cosigned_yet_and_already_rules_out_a_fork() {
        let mut record = Record::default();
        assert_eq!(offer(&mut record, 2, &[1, 9, 3]), Ok(None));
        assert_eq!(offer(&mut record, 0, &[1, 2]), Ok(None));
        assert_eq!(offer(&mut record, 1, &[1, 2]), Ok(Some(2)));
        assert_eq!(record.head(), None);
        assert_eq!(offer(&mut record, 3, &[1, 9, 3]), Err(BadExtension::Unlinked));
    }

    #[test]
    fn a_liar_that_comes_first_can_neither_spoil_a_copy_nor_leave_it_out() {
        let copy = |parts: &[u8], sealed| {
            let parts = parts.iter().map(|&part| Digest([part; 32])).collect();
            vec![(1, OfferedCopy { parts, sealed: vec![sealed] }.into_bytes())]
        };
        let network = Authority::default().network().clone();
        for lie in [Vec::new(), copy(&[], 6), copy(&[6], 6)] {
            for parts in [&[][..], &[1, 2]] {
                let mut record = Record::default();
                let mut offers = (0..).zip([lie.clone(), copy(parts, 1), copy(parts, 1)]);
                let backed = offers.find_map(|(from, copies)| {
                    let extension = Extension { copies, ..extension(&[1]) };
                    record.offer(&network, me(), ValidatorId([from; 32]), extension).unwrap();
                    record.backed(1)
                });
                let backed = backed.unwrap();
                assert!(backed.entry.copies.contains(&(1, vec![1])));
                assert_eq!(Vec::from_iter(backed.parts.iter().map(|part| part.digest.0[0])), parts);
            }
        }
    }

    #[test]
    fn one_validator_with_a_retired_quorums_keys_cannot_lead_it_off_the_log() {
        let mut record = Record::default();
        assert_eq!(offer(&mut record, 0, &[6, 6, 6]), Ok(None));
        assert_eq!(offer(&mut record, 0, &[6, 6, 6, 6]), Ok(None));
        assert_eq!(offer(&mut record, 1, &[1]), Ok(None));
        assert_eq!(offer(&mut record, 2, &[1, 2]), Ok(Some(1)));
        assert_eq!(offer(&mut record, 3, &[1, 2, 3]), Ok(Some(2)));
    }
}
