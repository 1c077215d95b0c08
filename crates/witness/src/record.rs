//! What a witness remembers, and what it says.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{
    Ancestry, BadExtension, Certified, Extension, Head, Network, NetworkId, Remembered, SecretKey,
    Signed, Testimony, ValidatorId, WitnessId, rpc,
};

/// A witness's head, and its copies of the last blocks.
#[derive(Clone, Debug, Default)]
pub struct Record {
    /// The newest head that it has accepted, which may not be on disk yet.
    accepted: Option<Head>,
    saved: Option<Certified<Head>>,
    /// Each validator's last offer, while that is above `accepted` and leads on from it, with its way.
    offers: BTreeMap<ValidatorId, (Entry, Vec<Ancestry>)>,
    copies: BTreeMap<u64, Vec<u8>>,
    copy_bytes: usize,
}

/// What must be on disk before a head is cosigned.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub(crate) head: Certified<Head>,
    pub(crate) copies: Vec<(u64, Vec<u8>)>,
}

impl Record {
    /// Hours of a quiet network's blocks.
    pub const COPY_BYTES: usize = 16 << 20;

    /// Judges a validator's offer. If a new head comes of it, the caller makes the entry durable and passes it to
    /// [`Self::add`].
    ///
    /// A retired quorum's keys can certify anything, so a head must also be on the ways of more validators than may lie.
    pub fn accept(
        &mut self,
        network: &Network,
        me: WitnessId,
        from: ValidatorId,
        extension: Extension,
        max_liars: usize,
    ) -> Result<Option<Entry>, BadExtension> {
        let own = self.accepted.as_ref().map(|own| own.ancestry);
        let after = own.map_or(0, |own| own.height);
        let height = extension.head.unverified().height();
        if height <= after {
            return Ok(None);
        }
        extension.verify(network, me, own)?;
        let way = extension.way();
        let Extension { head, mut copies, .. } = extension;
        copies.retain(|(of, copy)| *of <= height && copy.len() <= Extension::MAX_COPY_BYTES);
        copies.truncate(Extension::MAX_COPIES);
        self.offers.insert(from, (Entry { head, copies }, way));

        let is_backed = |entry: &&Entry| {
            let end = entry.head.unverified().ancestry;
            self.offers.values().filter(|(_, way)| way.contains(&end)).count() > max_liars
        };
        let backed = self.offers.values().map(|(entry, _)| entry).filter(is_backed);
        let best =
            backed.max_by_key(|entry| (entry.head.unverified().height(), entry.copies.len()));
        let Some(mut entry) = best.cloned() else { return Ok(None) };
        let head = self.accepted.insert(entry.head.unverified().clone());
        self.offers.retain(|_, (_, way)| way[..way.len() - 1].contains(&head.ancestry));
        entry.copies.retain(|(of, _)| *of > after);
        Ok(Some(entry))
    }

    /// Takes an entry that is on disk. They must come in order.
    pub fn add(&mut self, Entry { head, copies }: Entry) {
        if self.accepted.as_ref().is_none_or(|own| own.height() < head.unverified().height()) {
            self.accepted = Some(head.unverified().clone());
        }
        self.saved = Some(head);
        for (height, copy) in copies {
            self.copy_bytes += cost(&copy);
            self.copy_bytes -= self.copies.insert(height, copy).map_or(0, |old| cost(&old));
        }
        while self.copy_bytes > Self::COPY_BYTES
            && let Some((_, oldest)) = self.copies.pop_first()
        {
            self.copy_bytes -= cost(&oldest);
        }
    }

    /// The head that it cosigns.
    pub fn head(&self) -> Option<&Head> {
        self.saved.as_ref().map(Certified::unverified)
    }

    /// How many blocks it could give back, counted from its head.
    pub fn restorable_blocks(&self) -> usize {
        let heights = (0..=self.head().map_or(0, Head::height)).rev();
        self.copies.keys().rev().zip(heights).take_while(|(kept, next)| *kept == next).count()
    }

    /// Its request to a validator, with as many copies as fit from the height that the validator has `wanted`.
    pub fn testify(
        &self,
        network: NetworkId,
        key: &SecretKey,
        (to, nonce): (ValidatorId, u128),
        wanted: Option<u64>,
    ) -> rpc::Request {
        let run = wanted.into_iter().flat_map(|first| first..u64::MAX);
        let mut room = rpc::MAX_REQUEST_BYTES / 2;
        let copies = run.map_while(|height| {
            let copy = self.copies.get(&height)?;
            room = room.checked_sub(cost(copy))?;
            Some(copy.clone())
        });
        let testimony = Testimony {
            to,
            nonce,
            remembered: Remembered { head: self.saved.clone(), checkpoint: None },
            cosignature: self.head().map(|head| Signed::new(network, key, head.ancestry)),
            copies: copies.collect(),
        };
        rpc::Request::Testify(Signed::new(network, key, testimony).into())
    }
}

/// An empty copy takes memory too.
fn cost(copy: &[u8]) -> usize {
    copy.len() + 64
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::testing::Authority;
    use tollgate_protocol::{Digest, Timestamp};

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
        let entry = record.accept(&network, me(), ValidatorId([from; 32]), extension(blocks), 1)?;
        Ok(entry.map(|entry| entry.head.unverified().height()))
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
    fn one_validator_with_a_retired_quorums_keys_cannot_lead_it_off_the_log() {
        let mut record = Record::default();
        assert_eq!(offer(&mut record, 0, &[6, 6, 6]), Ok(None));
        assert_eq!(offer(&mut record, 0, &[6, 6, 6, 6]), Ok(None));
        assert_eq!(offer(&mut record, 1, &[1]), Ok(None));
        assert_eq!(offer(&mut record, 2, &[1, 2]), Ok(Some(1)));
        assert_eq!(offer(&mut record, 3, &[1, 2, 3]), Ok(Some(2)));
    }
}
