//! Carries the network's keys out of format 1, into the founding file of a new log.

use std::io::{self, Read};
use std::num::NonZeroU64;
use std::sync::Arc;

use borsh::BorshDeserialize;
use tollgate_protocol::{Digest, ValidatorId, codec};

use super::{BadFounding, Founding, Keys};
use crate::Committee;

impl Founding {
    /// The founding of a log that `committee` begins from the state `base`, with the keys that it holds.
    ///
    /// `file` is a founding file in format 1, and `engine_state` is from that log's newest snapshot, if it had one.
    pub fn upgrade(
        file: &[u8],
        engine_state: Option<impl Read>,
        committee: &[ValidatorId],
        base: Digest,
    ) -> Result<Self, BadFounding> {
        let (_, content, checksum): (u8, (NonZeroU64, Keys), Digest) =
            codec::decode(file, Self::MAX_BYTES)?;
        if checksum != Digest::of("tollgate/founding/1", &content) {
            return Err(BadFounding::Damaged);
        }
        let (term_blocks, first) = content;
        let sharings = match engine_state {
            Some(state) => keys_in(state).map_err(|_| BadFounding::OtherCommittee)?,
            None => vec![first],
        };
        let keys = sharings.into_iter().find(|keys| keys.holders().is(committee));
        let keys = Arc::new(keys.ok_or(BadFounding::OtherCommittee)?);
        let founding = Self::new(keys, Some(base)).ok_or(BadFounding::Damaged)?;
        Ok(founding.with_term_blocks(term_blocks.get()))
    }
}

/// The sitting committee's keys in an engine state of format 1, and then any that were dealt to the next.
fn keys_in(mut state: impl Read) -> io::Result<Vec<Keys>> {
    /// The version, origin, term length, height, last block, term root and previous committee.
    type Head = (u8, Digest, u64, u64, Digest, Digest, Committee);
    const HANDOVER_DEALT: u8 = 2;
    let (_, keys, _nominees, handover) =
        <(Head, Keys, Committee, u8)>::deserialize_reader(&mut state)?;
    let mut all = vec![keys];
    if handover == HANDOVER_DEALT {
        all.push(Keys::deserialize_reader(&mut state)?);
    }
    Ok(all)
}
