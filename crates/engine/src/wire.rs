//! What passes between validators, for whoever shapes, records or tests it.

use bytes::Bytes;
use commonware_codec::{Copying, Decode, DecodeExt, Encode};
use commonware_consensus::simplex::types::Certificate;
use commonware_consensus::types::Height;
use commonware_cryptography::blake3::Digest;
use tollgate_protocol::codec;

pub use crate::block::{Framed, RecoveryNonce};
pub use crate::committee::{peer_key, signing_key, validator_id};
pub use crate::consensus::{Scheme, Vote, vote_namespace};
use crate::net::Password;
pub use crate::net::{Interceptor, Topic, Transport};
use crate::{MAX_VALIDATORS, consensus, keys, signing};

/// Whether a caller's first bytes on the validators' port have the form of a password.
pub fn is_password(bytes: &[u8]) -> bool {
    Password::decode(bytes).is_some()
}

/// A request on [`Topic::Backfill`] for the final block at this height, as Commonware encodes one: a
/// serial number, the tag of a request, and that of a height.
pub fn block_request(height: u64) -> Bytes {
    (0_u64, 0_u8, 1_u8, Height::new(height)).encode()
}

/// Where a peer's report begins in this message, if it has one. Its first fields are its last final block and its oldest.
pub fn report_start(topic: Topic, body: &[u8]) -> Option<usize> {
    use consensus::Gossip::{BranchAndStatus, PeerStatus};
    (topic == Topic::Gossip).then_some(())?;
    match codec::decode(body, topic.max_bytes()).ok()? {
        PeerStatus(report) | BranchAndStatus(_, report) => {
            Some(body.len() - codec::encode(&report).len())
        }
        _ => None,
    }
}

/// Whether a message is well formed for its topic, by the decoders that an engine uses. Messages are
/// the application's affair, and requests for repair or backfill are Commonware's: any will do.
pub fn is_well_formed(topic: Topic, body: &[u8]) -> bool {
    let limit = topic.max_bytes();
    let after_term = Copying(body.get(8..).unwrap_or_default());
    body.len() <= limit
        && match topic {
            Topic::Votes => Vote::decode(after_term).is_ok(),
            Topic::Certificates => {
                Certificate::<Scheme, Digest>::decode_cfg(after_term, &MAX_VALIDATORS).is_ok()
            }
            Topic::Blocks => Framed::decode(Copying(body)).is_ok(),
            Topic::Gossip => codec::decode::<consensus::Gossip>(body, limit).is_ok(),
            Topic::Pledges => codec::decode::<consensus::ViewId>(body, limit).is_ok(),
            Topic::Signing => codec::decode::<signing::Message>(body, limit).is_ok(),
            Topic::Dealing => {
                codec::decode::<(u64, keys::Message)>(body, limit).is_ok()
                    || codec::decode::<keys::CeremonyMessage>(body, limit).is_ok()
            }
            Topic::Repair | Topic::Backfill | Topic::Application => true,
        }
}
