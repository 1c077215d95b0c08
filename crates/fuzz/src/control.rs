//! A tunnel's control stream in each direction, cut at odd places, into the meter that reads it.

use std::collections::BTreeSet;
use std::sync::LazyLock;
use std::time::Duration;

use borsh::BorshDeserializeBounded;
use tokio::time::Instant;
use tollgate_protocol::{ByteCount, ChannelId, Rate, Receipt};
use tollgate_session::relay::{
    Conditions, Credentials, CreditRule, Direction, LedgerTime, PendingClaims, Sessions,
};
use tollgate_transport::wire::{
    self, Attach, Binding, Deframer, FromClient, FromRelay, Highest, Payment,
};
use tollgate_transport::{Ending, Payer, Rejection};

use crate::world::*;

/// A relay that always has more to send must never carry more than its channels hold. The messages go
/// to one of two sessions, which change places at each ping, so that channels move between them.
pub fn from_client(bytes: &[u8]) {
    static CHANNELS: LazyLock<Vec<Credentials>> =
        LazyLock::new(|| (1..=8).map(credentials).collect());
    let params = network().params();
    let book = PendingClaims::new(key(0).id(), params, Vec::new());
    let mut sessions = Sessions::new(book, CreditRule::new(params, Rate::mbps(50)), Vec::new());
    let time = LedgerTime::new(checkpoint().time, &checkpoint());
    let mut now = Instant::now();
    let mut ids = [sessions.open(now), sessions.open(now)];
    let owner = |channel: ChannelId| (1..=8).find(|&index| key(index).id::<ChannelId>() == channel);
    let mut attached = BTreeSet::new();
    let mut carried = ByteCount::ZERO;
    for message in messages(bytes) {
        let id = ids[0];
        match message {
            FromClient::Attach(attach) => {
                let owner = owner(attach.channel);
                attached.extend(owner);
                let offer = owner.map(|owner| &CHANNELS[usize::from(owner) - 1]);
                sessions.handle_attach(id, offer.ok_or(Rejection::BadProof), time, now);
            }
            FromClient::Payment(Payment { receipts, taken }) => {
                for Receipt { channel, total, .. } in receipts {
                    let signer = key(owner(channel).unwrap_or(0));
                    _ = sessions.handle_receipt(
                        id,
                        &Receipt::sign(network().id(), signer, total),
                        time,
                    );
                }
                sessions.handle_taken(id, &taken);
            }
            FromClient::Release(channel) => sessions.handle_release(id, channel, time),
            FromClient::Yield(channel) => sessions.handle_yield(id, channel, time),
            FromClient::Ping | FromClient::Priority(_) => ids.reverse(),
        }
        now += Duration::from_millis(300);
        for id in ids {
            sessions.handle_timeout(id, Conditions::default(), now);
            for direction in [Direction::Down(1), Direction::Up] {
                let room = sessions.room(id, direction);
                sessions.handle_carried(id, direction, room);
                carried += room;
            }
        }
        assert!(carried <= attached.iter().map(|&owner| terms(owner).deposit).sum());
    }
}

fn credentials(owner: u8) -> Credentials {
    let binding = Binding([0; 32]);
    let signature = key(owner).sign(network().id(), &binding);
    let offer =
        Attach { channel: key(owner).id(), proof: channel_proof(owner), signature, receipt: None };
    Credentials::check(&offer, network(), key(0).id(), binding).expect("the channel is genuine")
}

/// Whatever a relay says, a client must never sign for more than it sent.
pub fn from_relay(bytes: &[u8]) {
    const SENT: ByteCount = ByteCount(3 << 19);
    let mut payer = Payer::default();
    let now = Instant::now();
    (1..=2).for_each(|index| {
        payer.attach(network().id(), key(index).clone(), terms(index), ByteCount::ZERO)
    });
    payer.handle_sent(SENT);
    for message in messages(bytes) {
        match message {
            FromRelay::Forwarded(total) => _ = payer.handle_forwarded(total, now),
            FromRelay::Attached(Ok(Highest::Signed(receipt))) => _ = receipt.verify(network().id()),
            FromRelay::Attached(Ok(Highest::Saved(proof))) => _ = proof.verify(network()),
            FromRelay::Revoke(recall) => _ = payer.handle_revoke(recall),
            FromRelay::Returned(id, _) => payer.handle_return(id, ByteCount::ZERO),
            FromRelay::Ended(ending) => drop(ending.to_string()),
            _ => {}
        }
        payer.poll_payment(now + Duration::from_secs(1));
        assert!(payer.channels().map(|channel| channel.signed).sum::<ByteCount>() <= SENT);
    }
}

pub fn messages<T: BorshDeserializeBounded>(bytes: &[u8]) -> Vec<T> {
    let mut deframer = Deframer::default();
    let mut messages = Vec::new();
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
    let attach = |index| {
        let Receipt { channel, signature, .. } = receipt(index, 0);
        let proof = channel_proof(index);
        FromClient::Attach(Box::new(Attach { channel, proof, signature, receipt: None }))
    };
    let pay = |index, total| {
        let taken = vec![(1, ByteCount(total))];
        FromClient::Payment(Payment { receipts: vec![receipt(index, total)], taken })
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
