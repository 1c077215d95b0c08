//! What passes between validators, for whoever shapes, records or tests it.

use commonware_codec::{Copying, Decode, DecodeExt};
use commonware_consensus::simplex::types::Certificate;
use commonware_cryptography::blake3::Digest;
use tollgate_protocol::codec;

pub use crate::block::{Framed, Greeting};
pub use crate::committee::{peer_key, signing_key, validator_id};
pub use crate::consensus::{Scheme, Vote, vote_namespace};
use crate::net::Password;
pub use crate::net::{Courier, Lane, Transport};
use crate::{MAX_VALIDATORS, consensus, keys, signing};

/// Whether a caller's first bytes on the validators' port have the form of a password.
pub fn is_password(bytes: &[u8]) -> bool {
    Password::decode(bytes).is_some()
}

/// Whether a message is well formed for its lane, by the decoders that an engine uses. Letters are
/// the application's affair, and requests for repair or backfill are Commonware's: any will do.
pub fn is_well_formed(lane: Lane, body: &[u8]) -> bool {
    let limit = lane.max_bytes();
    let after_era = Copying(body.get(8..).unwrap_or_default());
    body.len() <= limit
        && match lane {
            Lane::Votes => Vote::decode(after_era).is_ok(),
            Lane::Certificates => {
                Certificate::<Scheme, Digest>::decode_cfg(after_era, &MAX_VALIDATORS).is_ok()
            }
            Lane::Blocks => Framed::decode(Copying(body)).is_ok(),
            Lane::Reports => codec::decode::<consensus::Gossip>(body, limit).is_ok(),
            Lane::Pledges => codec::decode::<consensus::Place>(body, limit).is_ok(),
            Lane::Signing => codec::decode::<signing::Message>(body, limit).is_ok(),
            Lane::Dealing => {
                codec::decode::<(u64, keys::Message)>(body, limit).is_ok()
                    || codec::decode::<keys::Turn>(body, limit).is_ok()
            }
            Lane::Repair | Lane::Backfill | Lane::Letters => true,
        }
}
