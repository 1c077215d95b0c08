//! A tunnel's control stream in each direction, cut at odd places, into the meter that reads it.

use std::time::Duration;

use borsh::BorshDeserialize;
use tokio::time::Instant;
use tollgate_protocol::{ByteCount, ChannelId, Rate, Receipt, Terms};
use tollgate_tunnel::wire::{self, Attach, Deframer, FromClient, FromRelay, Highest, Payment};
use tollgate_tunnel::{Account, CreditRule, Ending, Payer, Rejection, Tab};

use crate::world::*;

/// A relay that always has more to send must never carry more than its channels hold.
pub fn from_client(bytes: &[u8]) {
    let mut tab = Tab::new(CreditRule::new(network().params(), Rate::mbps(50)));
    let owner = |channel: ChannelId| (1..=8).find(|&it| key(it).id::<ChannelId>() == channel);
    let (mut attached, mut deposits, mut carried) = (Vec::new(), 0, 0);
    for message in messages(bytes) {
        match message {
            FromClient::Attach(attach) => {
                if let Some(owner) = owner(attach.channel).filter(|it| !attached.contains(it)) {
                    let terms: Terms = terms(owner);
                    attached.push(owner);
                    deposits += terms.deposit.0;
                    tab.attach(Account::new(terms, ByteCount::ZERO));
                }
            }
            FromClient::Payment(Payment { receipts, taken }) => {
                for Receipt { channel, total, .. } in receipts {
                    let signer = key(owner(channel).unwrap_or(0));
                    _ = tab.handle_receipt(&Receipt::sign(network().id(), signer, total));
                }
                taken.into_iter().for_each(|(stream, bytes)| tab.handle_taken(stream, bytes));
            }
            FromClient::Release(channel) => _ = tab.release(channel),
            FromClient::Ping => tab.settle().into_iter().for_each(|account| tab.attach(account)),
            FromClient::Yield(id) => {
                tab.recall(id);
                tab.lend(id).into_iter().for_each(|account| tab.attach(account));
            }
        }
        let down = tab.room_to_send(1);
        tab.handle_sent(1, down);
        let up = tab.room_to_forward();
        tab.handle_forwarded(up);
        carried += down.0 + up.0;
        assert!(carried <= deposits);
    }
}

/// Whatever a relay says, a client must never sign for more than it sent.
pub fn from_relay(bytes: &[u8]) {
    const SENT: ByteCount = ByteCount(3 << 19);
    let (mut payer, now) = (Payer::default(), Instant::now());
    (1..=2)
        .for_each(|it| payer.attach(network().id(), key(it).clone(), terms(it), ByteCount::ZERO));
    payer.handle_sent(SENT);
    for message in messages(bytes) {
        match message {
            FromRelay::Forwarded(total) => _ = payer.handle_forwarded(total, now),
            FromRelay::Attached(Ok(Highest::Signed(receipt))) => _ = receipt.verify(network().id()),
            FromRelay::Attached(Ok(Highest::Saved(proof))) => _ = proof.verify(network()),
            FromRelay::Recall(recall) => _ = payer.handle_recall(recall),
            FromRelay::Returned(id, _) => payer.handle_return(id, ByteCount::ZERO),
            FromRelay::Ended(ending) => drop(ending.to_string()),
            _ => {}
        }
        payer.poll_payment(now + Duration::from_secs(1));
        assert!(payer.channels().map(|channel| channel.signed).sum::<ByteCount>() <= SENT);
    }
}

pub fn messages<T: BorshDeserialize>(bytes: &[u8]) -> Vec<T> {
    let (mut deframer, mut messages) = (Deframer::default(), Vec::new());
    for piece in bytes.chunks(1 + bytes.len() % 61) {
        deframer.push(piece);
        loop {
            match deframer.pop() {
                Ok(Some(message)) => messages.push(message),
                Ok(None) => break,
                Err(_) => return messages,
            }
        }
    }
    messages
}

pub fn client_sessions() -> Vec<Vec<u8>> {
    let attach = |it| {
        let (Receipt { channel, signature, .. }, proof) = (receipt(it, 0), channel_proof(it));
        FromClient::Attach(Box::new(Attach { channel, proof, signature, receipt: None }))
    };
    let pay = |it, total| {
        let taken = vec![(1, ByteCount(total))];
        FromClient::Payment(Payment { receipts: vec![receipt(it, total)], taken })
    };
    let release = FromClient::Release(key(2).id());
    let session = [
        attach(1),
        pay(1, 9_000),
        attach(2),
        FromClient::Ping,
        pay(1, 1 << 20),
        release,
        attach(3),
    ];
    vec![session.iter().flat_map(wire::frame).collect()]
}

pub fn relay_sessions() -> Vec<Vec<u8>> {
    let session = [
        FromRelay::Attached(Ok(Highest::Signed(receipt(1, 9)))),
        FromRelay::Attached(Ok(Highest::Saved(Box::new(channel_proof(1))))),
        FromRelay::Attached(Err(Rejection::Full)),
        FromRelay::Forwarded(ByteCount(5_000)),
        FromRelay::Forwarded(ByteCount(1 << 20)),
        FromRelay::Ended(Ending::Superseded(key(1).id())),
    ];
    vec![session.iter().flat_map(wire::frame).collect()]
}
