//! The frames of a packet. Numbers are QUIC's variable-length integers (RFC 9000, section 16).

use std::ops::Range;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};

use crate::{LaneId, MAX_HEAD_BYTES, StreamId, Violation};

/// The most that any frame takes besides its payload.
pub(crate) const MAX_HEADER: usize = 32;
pub(crate) const MAX_ACK_RANGES: usize = 24;

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Frame {
    /// Packets of this lane that arrived, newest first, and how long ago the newest did.
    Ack {
        delay: Duration,
        ranges: Vec<Range<u64>>,
    },
    Limit(Limit),
    /// What the sender has put on this other lane is [jammed](crate::jam).
    Jammed(LaneId),
    Stream(StreamId, StreamFrame),
}

/// How much the peer may send. The one with the highest serial number holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Limit {
    pub serial: u64,
    /// The most that its streams' highest offsets may add up to.
    pub total: u64,
    /// How far each stream should run ahead of its reader.
    pub stream_window: u64,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum StreamFrame {
    /// Bytes of a stream, which may be part or all of a datagram that has these offsets.
    Data { offset: u64, bytes: Bytes, datagram: Option<Range<u64>> },
    /// The request that opens a stream, or its answer.
    Head(Bytes),
    /// The stream ends after `size` bytes, which are all to be read.
    End { size: u64, code: u64 },
    /// The stream is abandoned after `size` bytes, which need not be read.
    Reset { size: u64, code: u64 },
    /// The reader has passed on this much, and perhaps the end.
    Taken { offset: u64, is_end: bool },
    /// The reader wants no more.
    Stop { code: u64 },
}

const ACK: u8 = 0;
const LIMIT: u8 = 1;
const DATA: u8 = 2;
const DATAGRAM: u8 = 3;
const HEAD: u8 = 4;
const END: u8 = 5;
const RESET: u8 = 6;
const TAKEN: u8 = 7;
const STOP: u8 = 8;
const JAMMED: u8 = 9;

impl Frame {
    pub fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Ack { delay, ranges } => {
                let mut edge = ranges.first().map_or(0, |range| range.end);
                put(out, ACK, &[delay.as_micros() as u64, edge, ranges.len() as u64]);
                for range in ranges {
                    put_varint(out, edge - range.end);
                    put_varint(out, range.end - range.start);
                    edge = range.start;
                }
            }
            Self::Limit(limit) => {
                put(out, LIMIT, &[limit.serial, limit.total, limit.stream_window])
            }
            Self::Jammed(lane) => put(out, JAMMED, &[u64::from(*lane)]),
            Self::Stream(id, frame) => frame.encode(*id, out),
        }
    }

    pub fn decode(packet: &mut Bytes) -> Result<Self, Violation> {
        let kind = packet.try_get_u8().map_err(|_| Violation::Malformed)?;
        let first = varint(packet)?;
        let frame = match kind {
            ACK => return decode_ack(Duration::from_micros(first), packet),
            LIMIT => {
                let limit =
                    Limit { serial: first, total: varint(packet)?, stream_window: varint(packet)? };
                return Ok(Self::Limit(limit));
            }
            JAMMED => return first.try_into().map(Self::Jammed).map_err(|_| Violation::Malformed),
            DATA => StreamFrame::Data {
                offset: varint(packet)?,
                bytes: payload(packet)?,
                datagram: None,
            },
            DATAGRAM => decode_datagram(packet)?,
            HEAD => StreamFrame::Head(payload(packet)?),
            END => StreamFrame::End { size: varint(packet)?, code: varint(packet)? },
            RESET => StreamFrame::Reset { size: varint(packet)?, code: varint(packet)? },
            TAKEN => StreamFrame::Taken { offset: varint(packet)?, is_end: varint(packet)? != 0 },
            STOP => StreamFrame::Stop { code: varint(packet)? },
            _ => return Err(Violation::Malformed),
        };
        let is_too_long = matches!(&frame, StreamFrame::Head(head) if head.len() > MAX_HEAD_BYTES);
        let id = StreamId::try_from(first).ok().filter(|_| !is_too_long);
        Ok(Self::Stream(id.ok_or(Violation::Malformed)?, frame))
    }
}

impl StreamFrame {
    pub fn encode(&self, id: StreamId, out: &mut Vec<u8>) {
        let id = id.into();
        match self {
            Self::Data { offset, bytes, datagram } => {
                put_data_start(out, id, *offset, datagram.as_ref());
                put_varint(out, bytes.len() as u64);
            }
            Self::Head(bytes) => put(out, HEAD, &[id, bytes.len() as u64]),
            Self::End { size, code } => put(out, END, &[id, *size, *code]),
            Self::Reset { size, code } => put(out, RESET, &[id, *size, *code]),
            Self::Taken { offset, is_end } => put(out, TAKEN, &[id, *offset, u64::from(*is_end)]),
            Self::Stop { code } => put(out, STOP, &[id, *code]),
        }
        out.extend_from_slice(self.payload());
    }

    pub fn payload(&self) -> &[u8] {
        match self {
            Self::Data { bytes, .. } | Self::Head(bytes) => bytes,
            _ => &[],
        }
    }
}

/// Writes the header of a `Data` frame for as much of `wanted` as fits before `end`, and returns
/// that part. A frame that is cut fills the packet exactly, so that packets can be sent in batches.
pub(crate) fn begin_data(
    id: StreamId,
    mut wanted: Range<u64>,
    datagram: Option<Range<u64>>,
    out: &mut Vec<u8>,
    end: usize,
) -> Range<u64> {
    put_data_start(out, id.into(), wanted.start, datagram.as_ref());
    wanted.end = datagram.map_or(wanted.end, |datagram| datagram.end.min(wanted.end));
    let room = end - out.len();
    let width = if room < 1 << 14 { 2 } else { 4 };
    let length = (wanted.end - wanted.start).min((room - width) as u64);
    put_wide(out, length, width);
    wanted.start..wanted.start + length
}

fn put_data_start(out: &mut Vec<u8>, id: u64, offset: u64, datagram: Option<&Range<u64>>) {
    match datagram {
        None => put(out, DATA, &[id, offset]),
        Some(all) => put(out, DATAGRAM, &[id, all.start, all.end - all.start, offset - all.start]),
    }
}

fn decode_datagram(packet: &mut Bytes) -> Result<StreamFrame, Violation> {
    let start = varint(packet)?;
    let all = start..start + varint(packet)?;
    let offset = start + varint(packet)?;
    let bytes = payload(packet)?;
    if offset + bytes.len() as u64 > all.end {
        return Err(Violation::Malformed);
    }
    Ok(StreamFrame::Data { offset, bytes, datagram: Some(all) })
}

fn decode_ack(delay: Duration, packet: &mut Bytes) -> Result<Frame, Violation> {
    let mut edge = varint(packet)?;
    let count = varint(packet)?;
    if count > MAX_ACK_RANGES as u64 {
        return Err(Violation::Malformed);
    }
    let mut ranges = Vec::with_capacity(count as usize);
    for _ in 0..count {
        let end = edge.checked_sub(varint(packet)?).ok_or(Violation::Malformed)?;
        edge = end.checked_sub(varint(packet)?).ok_or(Violation::Malformed)?;
        ranges.push(edge..end);
    }
    Ok(Frame::Ack { delay, ranges })
}

fn put(out: &mut Vec<u8>, kind: u8, numbers: &[u64]) {
    out.push(kind);
    for &number in numbers {
        put_varint(out, number);
    }
}

fn put_varint(out: &mut Vec<u8>, number: u64) {
    let width = match number {
        0..0x40 => 1,
        0x40..0x4000 => 2,
        0x4000..0x4000_0000 => 4,
        _ => 8,
    };
    put_wide(out, number, width);
}

fn put_wide(out: &mut Vec<u8>, number: u64, width: usize) {
    out.put_uint(number | u64::from(width.ilog2()) << (8 * width - 2), width);
}

fn varint(packet: &mut Bytes) -> Result<u64, Violation> {
    let width = 1 << (packet.first().ok_or(Violation::Malformed)? >> 6);
    let number = packet.try_get_uint(width).map_err(|_| Violation::Malformed)?;
    Ok(number & u64::MAX >> (66 - 8 * width))
}

fn payload(packet: &mut Bytes) -> Result<Bytes, Violation> {
    match usize::try_from(varint(packet)?) {
        Ok(length) if length <= packet.len() => Ok(packet.split_to(length)),
        _ => Err(Violation::Malformed),
    }
}
