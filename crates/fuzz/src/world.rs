//! A network whose every key the targets hold.

use std::sync::LazyLock;

use arbitrary::{Result, Unstructured};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::*;

/// How many keys have money.
pub const KEYS: u8 = 12;

/// Epochs are short and deadlines near, so that a few bytes reach every expiry.
pub static AUTHORITY: LazyLock<Authority> = LazyLock::new(|| {
    let params = Params {
        channel_epochs: 2,
        claim_epochs: 1,
        closed_epochs: 1,
        hold_epochs: 3,
        unbond_epochs: 1,
        ..Params::for_epoch_ms(8_000)
    };
    // Nearly all that 64 bits hold, so that sums of real balances can overflow too.
    let fund = |index| Allocation { account: key(index).id(), amount: Amount(u64::MAX / 13) };
    Authority::new(params, (0..KEYS).map(fund).collect())
});

pub fn network() -> &'static Network {
    AUTHORITY.network()
}

pub fn key(index: u8) -> &'static SecretKey {
    static ALL: LazyLock<Vec<SecretKey>> =
        LazyLock::new(|| (0..=u8::MAX).map(|seed| SecretKey::from_seed([seed; 32])).collect());
    &ALL[usize::from(index)]
}

pub fn signed<T: Statement>(signer: u8, statement: T) -> Signed<T> {
    Signed::new(network().id(), key(signer), statement)
}

pub fn receipt(channel: u8, total: u64) -> Receipt {
    *Receipt::sign(network().id(), key(channel), ByteCount(total))
}

pub fn terms(channel: u8) -> ChannelTerms {
    ChannelTerms {
        id: key(channel).id(),
        relay: key(0).id(),
        deposit: ByteCount(1 << 20),
        expires: Epoch(9),
    }
}

pub fn checkpoint() -> Checkpoint {
    Checkpoint {
        height: 7,
        time: Timestamp(1_000),
        epoch: Epoch(1),
        epoch_ends: Timestamp(16_000),
        settled: Some(Epoch(0)),
        outcomes: Digest::ZERO,
        version: Version::SECOND,
        upgrade_at: None,
    }
}

pub fn proof(result: TxResult) -> Proof {
    AUTHORITY.prove(Outcome { transaction: Digest::ZERO, result }, checkpoint())
}

pub fn channel_proof(channel: u8) -> Proof {
    proof_of(terms(channel))
}

pub fn proof_of(terms: ChannelTerms) -> Proof {
    let state = ChannelState { terms, saved: ByteCount(5), closed: false };
    proof(TxResult::Channels(vec![None, Some(state)]))
}

pub fn contact() -> Contact {
    let address = ([192, 0, 2, 1], 443).into();
    let pin = Digest::ZERO;
    let bridge_secret = BridgeSecret([7; 16]);
    Contact {
        relay: key(0).id(),
        address,
        pin,
        bridge_secret,
        disguise: Default::default(),
        via: Some(Rendezvous {
            relay: key(1).id(),
            address,
            pin,
            bridge_secret,
            disguise: Default::default(),
        }),
    }
}

pub fn descriptor() -> Signed<Descriptor> {
    let prefix = Some(AUTHORITY.certify(RoutedPrefix::of(contact().address.ip())));
    signed(0, Descriptor { contact: contact(), exit: Some(Default::default()), prefix, serial: 1 })
}

/// Seeds for a target whose input is a string of choices.
pub fn noise() -> Vec<Vec<u8>> {
    let noise = |seed: u8| (0..8u8).flat_map(|part| Digest::of("noise", &(seed, part)).0).collect();
    (0..16).map(noise).collect()
}

/// A number near a power of two, which is where arithmetic breaks.
pub fn number(input: &mut Unstructured) -> Result<u64> {
    let top = u64::MAX.checked_shr(input.int_in_range(0..=64)?).unwrap_or(0);
    Ok(top.saturating_add_signed(input.int_in_range(-2..=2)?))
}

/// Joins packets into one input. Each has a byte of choices, and its length.
pub fn join_packets(packets: &[(u8, Vec<u8>)]) -> Vec<u8> {
    let encode = |(choices, packet): &(u8, Vec<u8>)| {
        [&[*choices][..], &(packet.len() as u16).to_be_bytes(), packet].concat()
    };
    packets.iter().flat_map(encode).collect()
}

/// Splits any input in that way.
pub fn split_packets(mut bytes: &[u8]) -> impl Iterator<Item = (u8, &[u8])> {
    std::iter::from_fn(move || {
        let &[choices, high, low] = bytes.split_off(..3)? else { return None };
        let length = usize::from(u16::from_be_bytes([high, low])).min(bytes.len());
        Some((choices, bytes.split_off(..length)?))
    })
}
