//! Which of the blocks that witnesses give back are taken. It has no clock or sockets.
//!
//! A restore drops final blocks that only absent witnesses had cosigned, and those witnesses keep their copies. They
//! are no more than may be faulty, and the true blocks are with more than that. So blocks on which so many agree come first.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tollgate_engine::{BlockCopy, CopiedBlock};
use tollgate_protocol::WitnessId;

use crate::head::trail::Trail;

/// A witness that is up offers its copies twice a second.
const OTHERS_FIRST: Duration = Duration::from_secs(5);
/// The same, once they have had none of the blocks before.
const OTHERS_AGAIN: Duration = Duration::from_secs(1);
/// The most that is taken from a guest at once. Every witness gives as many, so the others' can be compared.
const GUEST_BLOCKS: u64 = 16;
/// Of the copies that each guest gives at once, since they wait in memory.
pub const MAX_GUEST_BYTES: u64 = 8 << 20;

#[derive(Default)]
pub struct Returns {
    /// Callers that no known list names. A list in between may have, and then only they have the blocks that appointed
    /// them. Anyone can be a guest, so none counts towards an agreement.
    pub guests: BTreeSet<WitnessId>,
    /// The blocks that each witness gave last.
    given: BTreeMap<WitnessId, Vec<CopiedBlock>>,
    /// The first block that is lacking, and when a copy of that first came with enough witnesses heard.
    lacking: Option<(u64, Duration)>,
    /// It has had to take blocks from too few witnesses.
    pub has_taken_alone: bool,
    trail: Option<Trail>,
}

/// What a validator knows as copies come.
#[derive(Clone, Copy)]
pub struct Need {
    /// The first block that it lacks.
    pub height: u64,
    pub max_faults: usize,
    /// Every witness that is worth waiting for has been heard.
    pub has_heard_witnesses: bool,
    pub now: Duration,
}

impl Returns {
    /// The height to ask witnesses for, if only later blocks can show whether the lacking one is true.
    pub fn read_ahead(&self, need: Need) -> Option<u64> {
        let trail = self.trail.as_ref().filter(|trail| trail.is_of_use(need))?;
        let is_stuck = !need.has_heard_witnesses
            && need.now >= trail.begun_at + OTHERS_FIRST
            && !trail.is_agreed_at(need.height, need.max_faults);
        is_stuck.then(|| trail.last().height)
    }

    /// Those of a witness's copies that may go into the log.
    pub fn choose(
        &mut self,
        witness: WitnessId,
        copies: Vec<(Option<CopiedBlock>, BlockCopy)>,
        need: Need,
    ) -> Vec<BlockCopy> {
        let mut blocks = Vec::from_iter(copies.iter().filter_map(|(block, _)| *block));
        blocks.sort();
        let first_of =
            |blocks: &Vec<CopiedBlock>| blocks.iter().find(|it| it.height == need.height).copied();
        let first = first_of(&blocks);
        let is_guest = self.guests.contains(&witness);
        if !is_guest {
            self.extend_trail(witness, first, &blocks, need);
        }
        let Some(first) = first else { return Vec::new() };
        self.given.insert(witness, blocks);
        self.lacking.take_if(|(height, _)| *height != need.height);
        let (_, since) = *self.lacking.get_or_insert((need.height, need.now));
        // A witness sends no copies until it has been heard.
        self.lacking.take_if(|_| !need.has_heard_witnesses);
        // Of two final blocks at one height, the earlier is the one that was dropped.
        let is_dropped =
            self.given.values().filter_map(first_of).any(|other| other.time > first.time);
        let wait = if self.has_taken_alone { OTHERS_AGAIN } else { OTHERS_FIRST };
        let takes_all = need.has_heard_witnesses && need.now >= since + wait && !is_dropped;
        self.has_taken_alone |= takes_all;
        let is_agreed = |block: CopiedBlock| {
            let named = self.given.iter().filter(|(giver, _)| !self.guests.contains(giver));
            let holders = named.filter(|(_, given)| given.binary_search(&block).is_ok());
            let vouches = |trail: &Trail| {
                trail.has(&block) && trail.is_agreed_at(block.height, need.max_faults)
            };
            holders.count() > need.max_faults || self.trail.as_ref().is_some_and(vouches)
        };
        let suits_a_guest = |block: CopiedBlock| {
            let replaces =
                |other: &CopiedBlock| other.height == block.height && other.time > block.time;
            block.height < need.height + GUEST_BLOCKS
                && !self.given.values().flatten().any(replaces)
        };
        let is_taken =
            |block| (takes_all && (!is_guest || suits_a_guest(block))) || is_agreed(block);
        let taken = copies.into_iter().filter(|(block, _)| block.is_none_or(is_taken));
        taken.map(|(_, copy)| copy).collect()
    }

    fn extend_trail(
        &mut self,
        witness: WitnessId,
        first: Option<CopiedBlock>,
        blocks: &[CopiedBlock],
        need: Need,
    ) {
        if !self.trail.as_ref().is_some_and(|trail| trail.is_of_use(need)) {
            self.trail = first.map(|first| Trail::new(witness, first, need.now));
        }
        if let Some(trail) = &mut self.trail {
            trail.add(witness, blocks, need.now);
        }
    }
}
