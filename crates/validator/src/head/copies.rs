//! Copies of blocks, which witnesses keep and cannot read, and give back if no validator's disk has them.
//!
//! Every validator sends a nearly empty block with its head. Of any other it sends only the votes, and the digests of its
//! parts, each of which a witness fetches from one validator. Sealing is deterministic, so those digests agree.
//! The parts are named as soon as the block is proposed, so a witness has them by the time of its head.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tollgate_directory::DirectorySecret;
use tollgate_engine::{BlockCopy, CopiedBlock, Watch};
use tollgate_protocol::{
    Certified, Digest, Extension, OfferedCopy, ReturnedCopies, WitnessId, codec,
};

use crate::context::Context;
use crate::head::chain::Chain;
use crate::head::notices::{self, Notices};
use crate::mempool::dissemination::Mempool;
use crate::storage::secrets;
use crate::wire::batch::{Batch, Payload};

/// Every member sends each witness its own copy of a small block, with each head until that is cosigned. Together their
/// copies have at most this much of batches, which is about what their heads and votes take.
const COMMITTEE_BYTES: usize = 4 << 10;
/// Batches are added until a part is this long.
const PART_BYTES: usize = 256 << 10;
/// A witness that lags is offered this much of what a quorum of the others has already.
const COSIGNED_BYTES: usize = 2 * Payload::MAX_BYTES;
/// So many times as much is kept, since the log goes on while such a witness fetches the oldest parts.
const KEPT_PER_OFFERED: usize = 4;
/// A block may wait this long between its proposal and its execution.
const PROPOSALS_KEPT: usize = tollgate_engine::MAX_BACKLOG as usize + 8;

/// A block, and a list of its batches and of [notices](super::notices).
type Content = (BlockCopy, Vec<Vec<u8>>);
pub type Opened = (Vec<(Option<CopiedBlock>, BlockCopy)>, BTreeMap<Digest, Batch>);

pub struct Copies {
    context: Arc<Context>,
    mempool: Arc<Mempool>,
    /// It follows from the directory's secret, which every committee has.
    key: Watch<Option<[u8; 32]>>,
    /// That of the log before the last restart, which members that have joined since cannot make.
    ended_key: Option<[u8; 32]>,
    recent: Mutex<BTreeMap<u64, Arc<Recent>>>,
    /// The parts of the last large blocks that were proposed, oldest first.
    proposed: Mutex<VecDeque<Arc<Parts>>>,
    pub pieces: Pieces,
}

/// What each witness has so far given back in pieces.
#[derive(Default)]
pub struct Pieces(Mutex<BTreeMap<WitnessId, Vec<u8>>>);

struct Recent {
    /// The batches of each part.
    parts: Vec<Vec<Digest>>,
    /// Of all its batches.
    size: usize,
    /// They differ between validators, and so go with the votes.
    notices: Vec<Vec<u8>>,
    sealed: OnceCell<Sealed>,
}

struct Sealed {
    copy: OfferedCopy,
    is_proved: bool,
    parts: Option<Arc<Parts>>,
}

/// What a large block's parts are sealed from.
struct Parts {
    /// It goes in the first, and has no votes.
    block: BlockCopy,
    batches: Vec<Vec<Digest>>,
    /// The digest of each, once sealed.
    names: OnceCell<Vec<Digest>>,
}

impl Copies {
    pub fn start(context: Arc<Context>, mempool: Arc<Mempool>) -> Arc<Self> {
        let copies = Arc::new(Self {
            ended_key: secrets::inherited_copy_key(&context),
            context,
            mempool,
            key: Watch::default(),
            recent: Mutex::default(),
            proposed: Mutex::default(),
            pieces: Pieces::default(),
        });
        let this = copies.clone();
        let saved = secrets::load(&this.context, secrets::DIRECTORY);
        copies.context.spawn(async move {
            let secret: Certified<DirectorySecret> = match saved {
                Some(saved) => saved,
                None => this.context.engine.sign(DirectorySecret).await,
            };
            this.key.set(Some(key_of(&secret)));
        });
        copies
    }

    /// Waits for the key, which a new log's first blocks or a new member's can precede by seconds.
    pub async fn until_able_to_seal(&self) {
        self.key.until(Option::is_some).await;
    }

    pub fn has_key(&self) -> bool {
        self.key.get().is_some()
    }

    /// Whether a block's copy surely has parts.
    pub fn is_large(&self, payload: &Payload) -> bool {
        payload.size() > self.small_bytes()
    }

    /// Names the parts of a large block that has been proposed, and serves them from now on.
    pub async fn prepare(&self, block: BlockCopy, payload: &Payload) -> Option<Vec<Digest>> {
        let parts = self.parts_of(block, divide(payload));
        {
            let mut proposed = self.proposed.lock();
            if proposed.len() == PROPOSALS_KEPT {
                proposed.pop_front();
            }
            proposed.push_back(parts.clone());
        }
        self.name(&parts).await
    }

    /// The key, encrypted for this validator alone, and then any ended log's, encrypted for every member. It is the
    /// same at every call.
    pub fn sealed_key(&self) -> Option<Vec<u8>> {
        let key = self.key.get()?;
        let mut sealed = secrets::seal_copy_key(&self.context.key, self.context.network.log(), key);
        if let Some(ended) = self.ended_key {
            sealed.extend(secrets::seal_ended_key(key, ended));
        }
        Some(sealed)
    }

    /// Takes note of a block that has been executed.
    pub fn add(&self, height: u64, payload: &Payload) {
        let parts = divide(payload);
        let cosigned = self.context.chain.read(Chain::cosigned);
        let notices = self.context.notices.lock().for_copy();
        let mut recent = self.recent.lock();
        recent.insert(
            height,
            Arc::new(Recent { parts, size: payload.size(), notices, sealed: OnceCell::new() }),
        );
        forget_cosigned(&mut recent, cosigned, KEPT_PER_OFFERED);
    }

    /// Seals a block's copy, and says whether that lacks the votes, which only a later block's has.
    pub async fn is_unproved(&self, height: u64) -> bool {
        let Some(block) = self.recent.lock().get(&height).cloned() else { return false };
        self.sealed(height, &block).await.is_some_and(|sealed| !sealed.is_proved)
    }

    /// The copies of the blocks after one height, up to another.
    pub async fn between(&self, after: u64, last: u64) -> Vec<(u64, Vec<u8>)> {
        let mut wanted = BTreeMap::from_iter(
            self.recent.lock().range(after + 1..).map(|(&height, block)| (height, block.clone())),
        );
        forget_cosigned(&mut wanted, self.context.chain.read(Chain::cosigned), 1);
        wanted.retain(|height, _| *height <= last);
        let mut copies = Vec::new();
        for (height, block) in wanted {
            let sealed = self.sealed(height, &block).await;
            copies.extend(sealed.map(|sealed| (height, sealed.copy.clone().into_bytes())));
        }
        copies
    }

    /// Answers [`Request::CopyPart`](tollgate_protocol::rpc::Request::CopyPart).
    pub async fn part(&self, digest: Digest) -> Option<Vec<u8>> {
        let find = |parts: &Arc<Parts>| {
            Some((parts.clone(), parts.names.get()?.iter().position(|name| *name == digest)?))
        };
        let of_proposal = self.proposed.lock().iter().rev().find_map(find);
        let (parts, place) = of_proposal.or_else(|| {
            let recent = self.recent.lock();
            recent.values().rev().find_map(|block| find(block.sealed.get()?.parts.as_ref()?))
        })?;
        self.seal_part(&parts, place).await
    }

    /// Puts back what leads on from the log, and returns the last height of that.
    pub async fn restore(&self, witness: WitnessId, copies: Vec<Vec<u8>>) -> Option<u64> {
        let key = self.key.get()?;
        let context = self.context.clone();
        let open = move || {
            open(&context.notices, key, copies, |all| context.disk.write(notices::FILE, &all))
        };
        let (blocks, mut batches) = self.context.host.compute(open).await;
        let blocks = self
            .context
            .recover(|recovery, view| recovery.take_copies(witness, blocks, view.chain));
        let blocks = self.context.engine.restore_blocks(blocks).await;
        let payloads = blocks.iter().filter_map(|block| Payload::decode(&block.payload));
        let named = payloads.flat_map(|payload| payload.batches);
        self.mempool.keep(named.filter_map(|entry| batches.remove(&entry.digest)).collect());
        Some(blocks.last()?.height)
    }

    async fn sealed<'a>(&self, height: u64, block: &'a Recent) -> Option<&'a Sealed> {
        let seal = async || self.seal_block(height, block).await.ok_or(());
        block.sealed.get_or_try_init(seal).await.ok()
    }

    async fn seal_block(&self, height: u64, block: &Recent) -> Option<Sealed> {
        let mut framed = self.context.engine.copy_block(height).await?;
        let is_proved = framed.is_proved();
        if block.size <= self.small_bytes()
            && let sealed = self.seal(framed.clone(), &block.parts[0], &block.notices).await?
            && sealed.len() <= Extension::MAX_COPY_BYTES
        {
            return Some(Sealed {
                copy: OfferedCopy { parts: Vec::new(), sealed },
                is_proved,
                parts: None,
            });
        }
        let sealed = self.seal(framed.take_votes(), &[], &block.notices).await?;
        let parts = self.parts_of(framed, block.parts.clone());
        let copy = OfferedCopy { parts: self.name(&parts).await?, sealed };
        Some(Sealed { copy, is_proved, parts: Some(parts) })
    }

    fn small_bytes(&self) -> usize {
        COMMITTEE_BYTES / self.context.committee().members().len()
    }

    /// Those of its proposal, if that was seen, so that they are named only once.
    fn parts_of(&self, block: BlockCopy, batches: Vec<Vec<Digest>>) -> Arc<Parts> {
        let proposed = self.proposed.lock();
        let known = proposed.iter().find(|parts| parts.block == block && parts.batches == batches);
        known.cloned().unwrap_or_else(|| Arc::new(Parts { block, batches, names: OnceCell::new() }))
    }

    async fn name(&self, parts: &Parts) -> Option<Vec<Digest>> {
        let name = async |place| {
            let part = self.seal_part(parts, place).await.ok_or(())?;
            Ok(self.context.host.compute(move || OfferedCopy::digest_of(&part)).await)
        };
        let name_all = async || {
            join_all((0..parts.batches.len()).map(name))
                .await
                .into_iter()
                .collect::<Result<_, ()>>()
        };
        parts.names.get_or_try_init(name_all).await.ok().cloned()
    }

    async fn seal_part(&self, parts: &Parts, place: usize) -> Option<Vec<u8>> {
        let framed = if place == 0 { parts.block.clone() } else { BlockCopy::default() };
        self.seal(framed, &parts.batches[place], &[]).await
    }

    async fn seal(
        &self,
        framed: BlockCopy,
        digests: &[Digest],
        notices: &[Vec<u8>],
    ) -> Option<Vec<u8>> {
        let key = self.key.get()?;
        // The digests fix the batches, so a nonce is only ever used for one content.
        let nonce = Digest::of("tollgate/copy-nonce/1", &(key, &framed, digests, notices));
        let batches = self.mempool.read_all(digests).await?;
        let mut content: Content = (framed, notices.to_vec());
        let seal = move || {
            content.1.extend(batches.into_iter().map(Vec::from));
            secrets::seal(key, nonce.0, &content)
        };
        Some(self.context.host.compute(seal).await)
    }
}

impl Pieces {
    /// Takes a piece of what a witness gives back, and returns the copies if it completes them.
    pub fn assemble(&self, witness: WitnessId, piece: &ReturnedCopies) -> Option<Vec<Vec<u8>>> {
        let mut returned = self.0.lock();
        let mut bytes = returned.remove(&witness).filter(|_| piece.offset > 0).unwrap_or_default();
        let length = bytes.len() + piece.bytes.len();
        if piece.offset != bytes.len() as u64 || length > ReturnedCopies::MAX_BYTES {
            return None;
        }
        bytes.extend(&piece.bytes);
        if piece.is_last {
            return codec::decode(&bytes, length).ok();
        }
        returned.insert(witness, bytes);
        None
    }
}

/// The batches of each of a block's parts.
fn divide(payload: &Payload) -> Vec<Vec<Digest>> {
    let mut parts = vec![Vec::new()];
    let mut filled = 0;
    for entry in &payload.batches {
        if filled >= PART_BYTES {
            parts.push(Vec::new());
            filled = 0;
        }
        parts.last_mut().expect("there is one").push(entry.digest);
        filled += entry.size as usize;
    }
    parts
}

pub fn key_of(secret: &Certified<DirectorySecret>) -> [u8; 32] {
    Digest::of("tollgate/copy-key/1", secret).0
}

pub fn opens(key: [u8; 32], sealed: &[u8]) -> bool {
    secrets::open::<Content>(key, sealed).is_some()
}

/// The blocks and the batches in these copies. It takes back their notices too. It blocks.
pub fn open(
    notices: &Mutex<Notices>,
    key: [u8; 32],
    copies: Vec<Vec<u8>>,
    save_notices: impl FnOnce(Vec<u8>),
) -> Opened {
    let opened = copies.into_iter().filter_map(|sealed| secrets::open::<Content>(key, &sealed));
    let (blocks, batches): (Vec<_>, Vec<_>) = opened.unzip();
    let notices = notices.lock().take_back(batches.iter().flatten());
    if let Some(notices) = notices {
        save_notices(notices);
    }
    let batches = batches.into_iter().flatten().filter_map(|bytes| Batch::parse(bytes.into()));
    let blocks = Vec::from_iter(blocks.into_iter().map(|copy: BlockCopy| (copy.identify(), copy)));
    (blocks, BTreeMap::from_iter(batches.map(|batch| (batch.digest, batch))))
}

/// Keeps every block that no quorum of witnesses has, and the last few of the rest.
/// Leaves so many times as much of what is cosigned as a witness is offered.
fn forget_cosigned(recent: &mut BTreeMap<u64, Arc<Recent>>, cosigned: u64, times: usize) {
    let mut bytes = 0;
    let surplus = recent.range(..=cosigned).rev().enumerate().find(|(count, (_, block))| {
        bytes += block.size;
        *count >= times * Extension::MAX_COPIES || bytes > times * COSIGNED_BYTES
    });
    if let Some((_, (&height, _))) = surplus {
        *recent = recent.split_off(&(height + 1));
    }
}
