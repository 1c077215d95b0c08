//! Fetching the copies of large blocks, and giving copies back. The caller supplies the clock and the sockets.

use tollgate_protocol::rpc::{Request, Response};
use tollgate_protocol::{Digest, NetworkId, ReturnedCopies, SecretKey, Signed, ValidatorId, codec};

use crate::prefetch::Prefetcher;
use crate::record::Entry;

/// A validator takes at most two terms at once, which is about this much on a quiet network.
const RUN_BYTES: usize = 1 << 20;
/// A block that became final through a later one can only be taken back with it.
const RUN_BLOCKS: u64 = 16;

/// A head that enough validators have offered, and what is still to be fetched of its blocks.
pub struct Backed {
    pub(crate) entry: Entry,
    pub(crate) parts: Vec<Part>,
}

pub(crate) struct Part {
    pub height: u64,
    pub digest: Digest,
    /// One at least is honest.
    pub holders: Vec<ValidatorId>,
}

impl Backed {
    /// The whole entry, unless some part is to be had from nobody. The prefetcher must be [running](Prefetcher::run).
    pub async fn fetch(mut self, prefetcher: &Prefetcher) -> Option<Entry> {
        self.entry.copies.extend(prefetcher.gather(self.parts).await?);
        self.entry.copies.sort_by_key(|(height, _)| *height);
        Some(self.entry)
    }
}

/// The copies to give back at once, from this height on. The entries are oldest first.
pub fn copies_from(entries: impl IntoIterator<Item = Entry>, first: u64) -> Vec<Vec<u8>> {
    let mut run = Vec::new();
    let mut bytes = size_of::<u32>();
    let mut next = first;
    for entry in entries {
        for block in entry.copies.chunk_by(|one, other| one.0 == other.0) {
            if block[0].0 < next {
                continue;
            }
            bytes += block.iter().map(|(_, copy)| size_of::<u32>() + copy.len()).sum::<usize>();
            if block[0].0 > next || bytes > ReturnedCopies::MAX_BYTES {
                return run;
            }
            run.extend(block.iter().map(|(_, copy)| copy.clone()));
            next += 1;
        }
        if bytes >= RUN_BYTES && next - first >= RUN_BLOCKS {
            break;
        }
    }
    run
}

/// Sends copies to a validator, in pieces, until it refuses one.
pub async fn give_back<Reply: Future<Output = Option<Response>>>(
    network: NetworkId,
    key: &SecretKey,
    (to, nonce): (ValidatorId, u128),
    copies: &[Vec<u8>],
    ask: impl Fn(Request) -> Reply,
) {
    /// A validator waits 10 s for a request's body, and a slow link may be shared among all of them.
    const PIECE_BYTES: usize = 64 << 10;
    let encoded = codec::encode(&copies);
    for (place, piece) in encoded.chunks(PIECE_BYTES).enumerate() {
        let offset = place * PIECE_BYTES;
        let is_last = offset + piece.len() == encoded.len();
        let piece =
            ReturnedCopies { to, nonce, offset: offset as u64, bytes: piece.to_vec(), is_last };
        let answer = ask(Request::ReturnCopies(Signed::new(network, key, piece).into())).await;
        if !matches!(answer, Some(Response::Shown | Response::Behind(_))) {
            return;
        }
    }
}
