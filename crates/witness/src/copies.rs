//! Fetching the copies of large blocks, and giving copies back. The caller supplies the clock and the sockets.

use std::time::Duration;

use futures::future::select_ok;
use futures::{StreamExt, TryStreamExt, stream};
use tollgate_protocol::rpc::{self, Request, Response};
use tollgate_protocol::{
    Digest, NetworkId, OfferedCopy, ReturnedCopies, SecretKey, Signed, ValidatorId, codec,
};

use crate::prefetch::Prefetcher;
use crate::record::Entry;

/// About 32 MiB in flight: a full block.
pub(crate) const CONCURRENT_PARTS: usize = 96;
/// A part that has not come is asked of one more validator this often.
const HEDGE_AFTER: Duration = Duration::from_secs(1);
/// A validator takes at most two terms at once, which is about this much on a quiet network.
const RUN_BYTES: usize = 1 << 20;
/// A block that became final through a later one can only be taken back with it.
const RUN_BLOCKS: u64 = 16;
/// No block of version 3 is longer, with its votes and framing.
const OLD_BLOCK_BYTES: usize = 20 << 20;
/// The most that a validator of version 3 takes back at once.
const OLD_RUN_BYTES: usize = 64 << 20;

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
    /// The whole entry, unless some part is to be had from nobody. `ask` sends a request after a delay.
    pub async fn fetch<Reply: Future<Output = Option<Response>>>(
        mut self,
        prefetcher: &Prefetcher,
        ask: impl Fn(Duration, ValidatorId, Request) -> Reply,
    ) -> Option<Entry> {
        let ask = &ask;
        let fetch = |Part { height, digest, holders }| async move {
            let part = match prefetcher.take(digest).await {
                None => fetch_part(digest, holders, ask).await,
                prefetched => prefetched,
            };
            part.map(|part| (height, part)).ok_or(())
        };
        let fetches = Vec::from_iter(self.parts.into_iter().map(fetch));
        let parts = stream::iter(fetches).buffer_unordered(CONCURRENT_PARTS);
        self.entry.copies.extend(parts.try_collect::<Vec<_>>().await.ok()?);
        self.entry.copies.sort_by_key(|(height, _)| *height);
        Some(self.entry)
    }
}

pub(crate) async fn fetch_part<Reply: Future<Output = Option<Response>>>(
    digest: Digest,
    mut holders: Vec<ValidatorId>,
    ask: &impl Fn(Duration, ValidatorId, Request) -> Reply,
) -> Option<Vec<u8>> {
    let first = usize::from(digest.0[0]) % holders.len();
    holders.rotate_left(first);
    let mut attempts = Vec::new();
    for (turn, holder) in (0..).zip(holders) {
        let reply = ask(turn * HEDGE_AFTER, holder, Request::CopyPart(digest));
        attempts.push(Box::pin(async move {
            match reply.await {
                Some(Response::CopyPart(part)) if OfferedCopy::digest_of(&part) == digest => {
                    Ok(part)
                }
                _ => Err(()),
            }
        }));
    }
    Some(select_ok(attempts).await.ok()?.0)
}

/// The copies to give back at once, from this height on. The entries are oldest first.
pub fn copies_from(entries: impl IntoIterator<Item = Entry>, first: u64) -> Vec<Vec<u8>> {
    let mut run = Vec::new();
    let mut bytes = size_of::<u32>();
    let mut most = OLD_RUN_BYTES;
    let mut next = first;
    for entry in entries {
        for block in entry.copies.chunk_by(|one, other| one.0 == other.0) {
            if block[0].0 < next {
                continue;
            }
            let length: usize = block.iter().map(|(_, copy)| size_of::<u32>() + copy.len()).sum();
            bytes += length;
            if length > OLD_BLOCK_BYTES {
                most = ReturnedCopies::MAX_BYTES;
            }
            if block[0].0 > next || bytes > most {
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

/// Sends copies to a validator, in pieces, and says whether it has taken them all.
pub async fn give_back<Reply: Future<Output = Option<Response>>>(
    network: NetworkId,
    key: &SecretKey,
    (to, nonce): (ValidatorId, u128),
    copies: &[Vec<u8>],
    ask: impl Fn(Request) -> Reply,
) -> bool {
    const PIECE_BYTES: usize = rpc::MAX_REQUEST_BYTES / 2;
    let encoded = codec::encode(&copies);
    for (place, piece) in encoded.chunks(PIECE_BYTES).enumerate() {
        let offset = place * PIECE_BYTES;
        let is_last = offset + piece.len() == encoded.len();
        let piece =
            ReturnedCopies { to, nonce, offset: offset as u64, bytes: piece.to_vec(), is_last };
        let answer = ask(Request::ReturnCopies(Signed::new(network, key, piece).into())).await;
        if !matches!(answer, Some(Response::Shown | Response::Behind(_))) {
            return false;
        }
    }
    true
}
