//! A draw, for a prober that has the roster before it. Most of a roster is keys and tags, which stay.
//!
//! Each old relay's row is encoded, cut into words of 8 bytes, and compared with its new row:
//!
//! ```text
//! edit = which words differ: u16, word...        word = which bytes differ: u8, those bytes
//! ```
//!
//! An edit of `0xffff` says that the relay has left.

use borsh::BorshDeserialize;

use crate::{Beacon, Certified, DrawProof, Roster, RosterProber, RosterRelay, codec};

const WORD_BYTES: usize = 8;
const LEFT: u16 = u16::MAX;

message! {
    /// What makes a [`DrawProof`] out of an earlier roster.
    pub struct DrawChanges {
        beacon: Certified<Beacon>,
        edits: Vec<u8>,
        joined: Vec<RosterRelay>,
        probers: Vec<RosterProber>,
    }
}

impl DrawChanges {
    /// From `old` to `new`.
    pub fn between(old: &Roster, DrawProof { roster: new, beacon }: &DrawProof) -> Self {
        let mut edits = Vec::new();
        for before in &old.relays {
            match new.relay_place(before.id) {
                Some(place) => edits.extend(edit(before, &new.relays[place])),
                None => edits.extend(LEFT.to_le_bytes()),
            }
        }
        let joined = new.relays.iter().filter(|relay| old.relay_place(relay.id).is_none());
        let probers = new.probers.clone();
        Self { beacon: beacon.clone(), edits, joined: joined.copied().collect(), probers }
    }

    /// The new draw, which is still to be verified, unless the changes do not fit `old`.
    pub fn apply(self, old: &Roster) -> Option<DrawProof> {
        let Self { beacon, edits, joined: mut relays, probers } = self;
        let mut edits = &edits[..];
        for before in &old.relays {
            let words = u16::deserialize(&mut edits).ok()?;
            if words == LEFT {
                continue;
            }
            let mut row = codec::encode(before);
            for (_, word) in
                (0..).zip(row.chunks_mut(WORD_BYTES)).filter(|(at, _)| words >> at & 1 == 1)
            {
                let bytes = *edits.split_off_first()?;
                for (_, byte) in (0..).zip(word).filter(|(at, _)| bytes >> at & 1 == 1) {
                    *byte = *edits.split_off_first()?;
                }
            }
            relays.push(borsh::from_slice(&row).ok()?);
        }
        relays.sort_by_key(|relay| relay.id);
        let roster = Roster { epoch: beacon.unverified().epoch, relays, probers };
        Some(DrawProof { roster, beacon })
    }

    /// The new draw's beacon.
    pub fn beacon(&self) -> &Certified<Beacon> {
        &self.beacon
    }

    /// About how long it is.
    pub fn size(&self) -> usize {
        self.edits.len() + size_of_val(&*self.joined) + size_of_val(&*self.probers)
    }
}

const _: () = assert!(size_of::<RosterRelay>() < 16 * WORD_BYTES, "an edit has 15 words at most");

fn edit(before: &RosterRelay, after: &RosterRelay) -> Vec<u8> {
    let [before, after] = [before, after].map(codec::encode);
    let mut words = 0u16;
    let mut changes = Vec::new();
    for (place, (old, new)) in before.chunks(WORD_BYTES).zip(after.chunks(WORD_BYTES)).enumerate() {
        if old != new {
            let differing = || (0..new.len()).filter(|&at| old[at] != new[at]);
            words |= 1 << place;
            changes.push(differing().map(|at| 1 << at).sum());
            changes.extend(differing().map(|at| new[at]));
        }
    }
    [&words.to_le_bytes()[..], &changes].concat()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Authority;
    use crate::{AddressTag, Digest, Epoch, Rate, RelayId};

    /// In each epoch 1% of the relays are replaced, and every score and priority changes.
    fn roster(epoch: u64) -> Roster {
        let relay = |number: u64| {
            let noise = u64::from_le_bytes(Digest::of("noise", &(epoch, number)).prefix());
            let id = Digest::of("relay", &number);
            let mut relay =
                RosterRelay::new(RelayId(id.0), Rate::mbps(200), AddressTag(id.prefix()));
            relay.expected = Rate(90_000_000 + noise % 20_000_000);
            relay.priority = (noise >> 48) as u32;
            relay.pulls = u8::from(noise.is_multiple_of(24));
            relay
        };
        let mut relays = Vec::from_iter((50 * epoch..50 * epoch + 5_000).map(relay));
        relays.sort_by_key(|relay| relay.id);
        Roster { epoch: Epoch(epoch), relays, probers: Vec::new() }
    }

    #[test]
    fn a_draw_is_rebuilt_from_a_seventh_of_its_bytes_and_only_with_the_right_roster() {
        let draw = DrawProof {
            beacon: Authority::default().certify(roster(2).beacon()),
            roster: roster(2),
        };
        let changes = DrawChanges::between(&roster(1), &draw);
        let bytes = codec::encode(&changes).len();
        assert!(6 * bytes < codec::encode(&draw).len(), "{bytes}");
        assert_ne!(changes.clone().apply(&roster(0)).as_ref(), Some(&draw));
        let mut cut = changes.clone();
        cut.edits.pop();
        assert_eq!(cut.apply(&roster(1)), None);
        assert_eq!(changes.apply(&roster(1)), Some(draw));
    }
}
