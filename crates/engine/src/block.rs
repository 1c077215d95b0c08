//! A block: as the application sees it, and as it travels and is stored.

use bytes::{BufMut, Bytes};
use commonware_codec::{Buf, EncodeSize, Error, RangeCfg, Read, ReadExt, Write};
use commonware_consensus::types::Height;
use commonware_consensus::{BoundedBlock, Heightable};
use commonware_cryptography::blake3::{self, Blake3};
use commonware_cryptography::{Digestible, Hasher};
use tollgate_protocol::{Timestamp, ValidatorId};

use crate::committee::{MAX_PEERS, MAX_VALIDATORS};

/// The most that an application can put in one block.
pub const MAX_PAYLOAD_BYTES: usize = 4 << 20;

/// Twice the size of a dealing to the largest committee.
pub(crate) const MAX_DEALING_BYTES: usize = MAX_VALIDATORS * (4 << 10);
pub(crate) const MAX_BLOCK_BYTES: usize =
    MAX_PAYLOAD_BYTES + MAX_DEALING_BYTES + MAX_PEERS * size_of::<RecoveryNonce>() + 4096;
const VERSION: u8 = 1;

/// One entry of the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    /// Its place, counted from 1.
    pub height: u64,
    /// Its proposer's clock. It is never before its parent's, and no honest validator votes for
    /// it while it is over half a second ahead of its own.
    pub time: Timestamp,
    /// The leader who made it.
    pub proposer: ValidatorId,
    /// What the leader's application put in it.
    pub payload: Bytes,
}

/// A number that a validator draws when it starts, and waits to see in a final block.
pub type RecoveryNonce = [u8; 16];

/// A block with what the engine adds to it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Framed {
    /// The application's part.
    pub block: Block,
    /// The digest of the block before.
    pub parent: blake3::Digest,
    /// Those that the proposer had lately heard.
    pub nonces: Vec<RecoveryNonce>,
    /// One dealer's part in a handover, or the certified era that this block begins, or nothing.
    pub dealing: Bytes,
}

impl Framed {
    /// Block 0, which nobody proposes or executes.
    pub(crate) fn genesis(origin: [u8; 32]) -> Self {
        let proposer = ValidatorId([0; 32]);
        Self {
            block: Block { height: 0, time: Timestamp(0), proposer, payload: Bytes::new() },
            parent: origin.into(),
            nonces: Vec::new(),
            dealing: Bytes::new(),
        }
    }

    fn write_header(&self, buf: &mut impl BufMut) {
        VERSION.write(buf);
        self.block.height.write(buf);
        self.block.time.0.write(buf);
        self.block.proposer.0.write(buf);
        self.parent.write(buf);
        self.nonces.write(buf);
        self.dealing.write(buf);
    }
}

impl Write for Framed {
    fn write(&self, buf: &mut impl BufMut) {
        self.write_header(buf);
        self.block.payload.write(buf);
    }
}

impl EncodeSize for Framed {
    fn encode_size(&self) -> usize {
        let fixed = 1 + 8 + 8 + 32 + 32;
        fixed
            + self.nonces.encode_size()
            + self.dealing.encode_size()
            + self.block.payload.encode_size()
    }
}

impl Read for Framed {
    type Cfg = ();

    fn read_cfg(buf: &mut impl Buf, (): &()) -> Result<Self, Error> {
        if u8::read(buf)? != VERSION {
            return Err(Error::Invalid("Block", "unknown version"));
        }
        let height = u64::read(buf)?;
        let time = Timestamp(u64::read(buf)?);
        let proposer = ValidatorId(ReadExt::read(buf)?);
        let parent = ReadExt::read(buf)?;
        let nonces = Vec::read_cfg(buf, &(RangeCfg::new(..=MAX_PEERS), ()))?;
        let dealing = Bytes::read_cfg(buf, &RangeCfg::new(..=MAX_DEALING_BYTES))?;
        let payload = Bytes::read_cfg(buf, &RangeCfg::new(..=MAX_PAYLOAD_BYTES))?;
        Ok(Self { block: Block { height, time, proposer, payload }, parent, nonces, dealing })
    }
}

impl BoundedBlock for Framed {
    fn max_encode_size((): &()) -> usize {
        MAX_BLOCK_BYTES
    }
}

impl Digestible for Framed {
    type Digest = blake3::Digest;

    fn digest(&self) -> blake3::Digest {
        let mut header = b"tollgate/block/1".to_vec();
        self.write_header(&mut header);
        Blake3::hash(&[&header, &self.block.payload])
    }
}

impl Heightable for Framed {
    fn height(&self) -> Height {
        Height::new(self.block.height)
    }
}

impl commonware_consensus::Block for Framed {
    fn parent(&self) -> blake3::Digest {
        self.parent
    }
}
