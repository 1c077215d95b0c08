//! The start of a packet: a byte of flags, and the big-endian fields that they announce.

use bytes::{Buf, BufMut, Bytes};

use crate::Violation;

/// In place of a frame's kind, this byte ends a packet's frames. What follows is ignored.
pub const PADDING: u8 = 0xff;

const PING: u8 = 1;
const CLOCK: u8 = 2;
const CHALLENGE: u8 = 4;
const RESPONSE: u8 = 8;
const SHARD: u8 = 16;
const BE_FRUGAL: u8 = 32;
const UNHURRIED: u8 = 64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Header {
    /// The sender wants an acknowledgement at once.
    pub is_ping: bool,
    /// The sender asks the receiver to be [frugal](crate::frugal).
    pub asks_frugality: bool,
    /// The sender is frugal, so the acknowledgement may wait.
    pub is_unhurried: bool,
    /// The sender's clock in microseconds, which wraps. It goes with acknowledgements.
    pub clock: Option<u32>,
    /// A token for the peer to send back, which shows that it receives at its address.
    pub challenge: Option<u64>,
    pub response: Option<u64>,
    /// The rest of the packet is parity, and not frames.
    pub shard: Option<Shard>,
}

/// Parity number `index` of `total`, over `count` packets, of which the first is `back` before this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Shard {
    pub back: u16,
    pub count: u16,
    pub total: u8,
    pub index: u8,
}

impl Header {
    pub fn encode(&self, out: &mut Vec<u8>) {
        let flag = |flag: u8, is_set: bool| flag * u8::from(is_set);
        out.push(
            flag(PING, self.is_ping)
                | flag(BE_FRUGAL, self.asks_frugality)
                | flag(UNHURRIED, self.is_unhurried)
                | flag(CLOCK, self.clock.is_some())
                | flag(CHALLENGE, self.challenge.is_some())
                | flag(RESPONSE, self.response.is_some())
                | flag(SHARD, self.shard.is_some()),
        );
        if let Some(clock) = self.clock {
            out.put_u32(clock);
        }
        for token in [self.challenge, self.response].into_iter().flatten() {
            out.put_u64(token);
        }
        if let Some(Shard { back, count, total, index }) = self.shard {
            out.put_u16(back);
            out.put_u16(count);
            out.extend([total, index]);
        }
    }

    /// Makes a ping of a packet that has been encoded.
    pub fn mark_ping(packet: &mut [u8]) {
        packet[0] |= PING;
    }

    pub fn decode(packet: &mut Bytes) -> Result<Self, Violation> {
        let flags = packet.try_get_u8().map_err(|_| Violation::Malformed)?;
        let mut field = |flag: u8, width: usize| {
            let value = (flags & flag != 0).then(|| packet.try_get_uint(width));
            value.transpose().map_err(|_| Violation::Malformed)
        };
        Ok(Self {
            is_ping: flags & PING != 0,
            asks_frugality: flags & BE_FRUGAL != 0,
            is_unhurried: flags & UNHURRIED != 0,
            clock: field(CLOCK, 4)?.map(|clock| clock as u32),
            challenge: field(CHALLENGE, 8)?,
            response: field(RESPONSE, 8)?,
            shard: field(SHARD, 6)?.map(|bits| Shard {
                back: (bits >> 32) as u16,
                count: (bits >> 16) as u16,
                total: (bits >> 8) as u8,
                index: bits as u8,
            }),
        })
    }
}
