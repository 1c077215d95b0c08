//! Sends receipts that fall, overflow or are misdirected, and signatures on the edge of validity.
//!
//! Each goes to a relay, which must end the session, and to the ledger in one batch with a good
//! receipt, which must be saved while no other moves any money.

use bytes::Bytes;
use tollgate_protocol::{ByteCount, ChannelId, NetworkId, Receipt, SecretKey, Signature};

use super::Attacker;
use super::attacker::Channel;
use super::raw_session::RawSession;

const GOOD: u64 = 1_000;

pub(super) async fn round(attacker: &Attacker) -> anyhow::Result<()> {
    let victim = attacker.victim()?;
    let channel = attacker.open(victim.id, 1 << 20).await?;
    let good = attacker.sign(&channel, GOOD);
    let odd = oddities(attacker.network.id(), &channel);

    let batch = odd.iter().map(|(_, receipt)| *receipt).chain([good]).collect();
    let verdicts = attacker.claim(batch).await?;
    attacker.tried("sinking a good receipt with bad ones", verdicts.last() != Some(&None));
    let saved = attacker.read(channel.terms.id).await?.saved;
    attacker.tried("moving money with an odd receipt", saved != good.total);

    if let Some((contact, _)) = &victim.way {
        let receipts = odd.iter().map(|(name, receipt)| (*name, Ok(*receipt)));
        let frames =
            [("an oversized frame", &[255; 8][..]), ("a malformed frame", &[1, 0, 0, 0, 99])];
        let frames = frames.map(|(name, frame)| (name, Err(Bytes::from(frame.to_vec()))));
        for ((name, oddity), total) in receipts.chain(frames).zip(GOOD + 1..) {
            let mut raw_session = RawSession::connect(contact, attacker.source).await?;
            // A relay that learnt of `good` from the ledger only later would take the channel back,
            // and ignore the receipts that crossed that, good and odd alike.
            raw_session.attach_with(attacker.network.id(), &channel, Some(good)).await??;
            raw_session.pay(attacker.sign(&channel, total));
            match oddity {
                Ok(receipt) => raw_session.pay(receipt),
                Err(frame) => raw_session.send(frame),
            }
            attacker.tried(name, raw_session.is_tolerated().await);
        }
    }
    tokio::time::sleep(attacker.epoch_length() / 2).await;
    Ok(())
}

/// None of these is put on record as signed, so the checker objects if any is ever saved.
fn oddities(network: NetworkId, channel: &Channel) -> Vec<(&'static str, Receipt)> {
    let sign = |network, key: &SecretKey, total| *Receipt::sign(network, key, ByteCount(total));
    let own = |total| sign(network, &channel.key, total);
    let higher = own(2 * GOOD);
    let stranger = sign(network, &SecretKey::generate(), 2 * GOOD);
    // The neutral point, as a key and as R, with S = 0: valid for any message under ZIP-215.
    let neutral: [u8; 64] = std::array::from_fn(|place| u8::from(place == 0));
    let nobody = ChannelId(std::array::from_fn(|place| neutral[place]));
    let for_all = Signature(neutral);
    vec![
        ("a falling receipt", own(GOOD - 1)),
        ("a receipt over the deposit", own(channel.terms.deposit.0 + 1)),
        ("a receipt for the largest total", own(u64::MAX)),
        ("a receipt for another channel", stranger),
        ("a receipt signed by another key", Receipt { channel: higher.channel, ..stranger }),
        ("a receipt for another network", sign(NetworkId([0; 32]), &channel.key, 2 * GOOD)),
        ("a receipt with its total changed", Receipt { total: ByteCount(3 * GOOD), ..higher }),
        (
            "a signature with S out of range",
            Receipt { signature: unreduced(higher.signature), ..higher },
        ),
        ("a signature of small order", Receipt { signature: for_all, ..higher }),
        ("a key of small order", Receipt { channel: nobody, signature: for_all, ..higher }),
    ]
}

/// The same signature with the group's order added to S, which a lax verifier would take.
fn unreduced(Signature(mut bytes): Signature) -> Signature {
    const ORDER: [u128; 2] = [0x14de_f9de_a2f7_9cd6_5812_631a_5cf5_d3ed, 1 << 124];
    let mut carry = false;
    for (half, order) in bytes[32..].as_chunks_mut().0.iter_mut().zip(ORDER) {
        let sum;
        (sum, carry) = u128::from_le_bytes(*half).carrying_add(order, carry);
        *half = sum.to_le_bytes();
    }
    Signature(bytes)
}
