//! One page of a [segment](super::segment): sorted nullifiers as a Golomb-coded set (as in BIP-158).
//!
//! Among `n` sorted fingerprints, each shares about `log2(n)` leading bits with the one before. So a
//! page stores the first 80 bits of each as a Rice-coded difference, which loses nothing:
//!
//! ```text
//! page  = count: u16, spills: u8, entry...
//! entry = difference >> k in unary, its low k bits, the last 40 bits, denomination: 3 bits
//! ```
//!
//! The first entry has its 80 bits in place of a difference. At a billion nullifiers, each takes
//! 11.8 bytes.

use tollgate_ledger::{Fingerprint, Nullifier};
use tollgate_protocol::Denomination;

/// What a page of 4 KiB has room for after its checksum.
pub const CONTENT_BYTES: usize = 4096 - blake3::OUT_LEN;
const HEADER_BYTES: usize = 3;
pub const CAPACITY_BITS: usize = 8 * (CONTENT_BYTES - HEADER_BYTES);
const HEAD_BITS: u32 = 80;
const TAIL_BITS: u32 = 8 * size_of::<Fingerprint>() as u32 - HEAD_BITS;
const DENOMINATION_BITS: u32 = 3;

/// How many nullifiers there are, from which their encoding and its size follow.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize,
)]
pub struct Counts {
    pub all: u64,
}

impl Counts {
    pub fn of(nullifiers: &[Nullifier]) -> Self {
        Self { all: nullifiers.len() as u64 }
    }

    pub fn plus(self, other: Self) -> Self {
        Self { all: self.all + other.all }
    }

    /// The bits that they take if they are spread evenly.
    pub fn expected_bits(self) -> u64 {
        // The differences add up to 2^80, and rounding each quotient down saves 0.42 to 0.46.
        let quotient_bits = self.all.next_power_of_two() - self.all * 2 / 5;
        let fixed_bits = self.all * u64::from(self.rice_bits() + 1 + TAIL_BITS + DENOMINATION_BITS);
        fixed_bits + quotient_bits
    }

    /// The Rice parameter `k`: `2^k` is between half the mean difference and all of it.
    fn rice_bits(self) -> u32 {
        HEAD_BITS - self.all.next_power_of_two().ilog2()
    }
}

/// A page that is being filled.
pub struct PageWriter {
    rice_bits: u32,
    count: u16,
    last_head: u128,
    bits: usize,
    content: Vec<u8>,
}

impl PageWriter {
    pub fn new(counts: Counts) -> Self {
        let content = vec![0; CONTENT_BYTES + size_of::<u128>()];
        Self { rice_bits: counts.rice_bits(), count: 0, last_head: 0, bits: 0, content }
    }

    /// Adds the next nullifier in order, and returns whether there was room for it.
    pub fn push(&mut self, nullifier: Nullifier) -> bool {
        let mut bytes = [0; 16];
        bytes[1..].copy_from_slice(&nullifier.fingerprint.0);
        let whole = u128::from_be_bytes(bytes);
        let head = whole >> TAIL_BITS;
        let difference = head - self.last_head;
        let low_bits = if self.count == 0 { HEAD_BITS } else { self.rice_bits };
        let quotient = difference >> low_bits;
        let rest_bits = low_bits + 1 + TAIL_BITS + DENOMINATION_BITS;
        if quotient + u128::from(rest_bits) > (CAPACITY_BITS - self.bits) as u128 {
            return false;
        }
        self.bits += quotient as usize;
        self.put(1, 1);
        self.put(difference, low_bits);

        self.put(whole, TAIL_BITS);
        self.put(nullifier.denomination.index() as u128, DENOMINATION_BITS);
        self.count += 1;
        self.last_head = head;
        true
    }

    /// Its content. It `spills` if the next nullifier would have been on it, had there been room.
    pub fn finish(mut self, spills: bool) -> Vec<u8> {
        self.content[..2].copy_from_slice(&self.count.to_le_bytes());
        self.content[2] = spills.into();
        self.content.truncate(CONTENT_BYTES);
        self.content
    }

    fn put(&mut self, value: u128, width: u32) {
        let window = self.content[HEADER_BYTES + self.bits / 8..].first_chunk_mut().expect(PADDED);
        let added = (value & mask(width)) << (self.bits % 8);
        *window = (u128::from_le_bytes(*window) | added).to_le_bytes();
        self.bits += width as usize;
    }
}

const PADDED: &str = "a page is padded by the width of one read or write";

/// The nullifiers of a page whose checksum was good, in order.
pub struct PageReader {
    pub spills: bool,
    rice_bits: u32,
    left: u16,
    last_head: Option<u128>,
    bits: usize,
    content: Vec<u8>,
}

impl PageReader {
    pub fn new(counts: Counts, content: &[u8]) -> Self {
        Self {
            spills: content[2] != 0,
            rice_bits: counts.rice_bits(),
            left: u16::from_le_bytes([content[0], content[1]]),
            last_head: None,
            bits: 0,
            content: [&content[HEADER_BYTES..], &[0; size_of::<u128>()]].concat(),
        }
    }

    fn take_bits(&mut self, width: u32) -> u128 {
        let value = self.peek() & mask(width);
        self.bits += width as usize;
        value
    }

    fn take_unary(&mut self) -> u128 {
        let start = self.bits;
        while self.peek() as u64 == 0 {
            self.bits += 64;
        }
        self.bits += self.peek().trailing_zeros() as usize + 1;
        (self.bits - start - 1) as u128
    }

    /// At least the next 121 bits.
    fn peek(&self) -> u128 {
        let window = self.content[self.bits / 8..].first_chunk().expect(PADDED);
        u128::from_le_bytes(*window) >> (self.bits % 8)
    }
}

impl Iterator for PageReader {
    type Item = Nullifier;

    fn next(&mut self) -> Option<Nullifier> {
        self.left = self.left.checked_sub(1)?;
        let low_bits = if self.last_head.is_none() { HEAD_BITS } else { self.rice_bits };
        let difference = self.take_unary() << low_bits | self.take_bits(low_bits);
        let head = *self.last_head.insert(self.last_head.unwrap_or(0) + difference);
        let whole = head << TAIL_BITS | self.take_bits(TAIL_BITS);
        let index = self.take_bits(DENOMINATION_BITS) as usize;
        let denomination = Denomination::all().nth(index).expect("a page holds what was written");
        let [_, bytes @ ..] = whole.to_be_bytes();
        Some(Nullifier { fingerprint: Fingerprint(bytes), denomination })
    }
}

fn mask(width: u32) -> u128 {
    (1 << width) - 1
}
