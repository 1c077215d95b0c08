//! Datagrams to a relay's open UDP port, and what is said at a meeting point.

use is::stun::{StunMessage, TransId};
use is::{DefaultSha1HmacProvider, Sha1HmacProvider};
use tollgate_protocol::{Digest, IpPrefix, Sighting, codec};
use tollgate_transport::punch::{
    Acceptance, FromRendezvous, PunchAnswer, PunchRequest, ToRendezvous, stun,
};
use tollgate_transport::wire;

use crate::control::messages;
use crate::world::{contact, key, network, signed};

pub fn datagram(bytes: &[u8]) {
    let contact = contact();
    let datagram = &bytes[..bytes.len().min(stun::LONGEST_MESSAGE)];
    if let Some(answer) = stun::answer(datagram, contact.address, contact.bridge_secret) {
        assert!(answer.len() <= datagram.len(), "it could be used to amplify a flood");
    }
    drop(messages::<ToRendezvous>(bytes));
    drop(messages::<FromRendezvous>(bytes));
    if let Ok(answer) = codec::decode::<PunchAnswer>(bytes, wire::MAX_MESSAGE_BYTES) {
        sighting().is_among(&answer.sightings, network().id(), &[key(1).id()]);
    }
}

pub fn sighting() -> Sighting {
    Sighting { relay: contact().relay, address: IpPrefix::of(contact().address.ip()) }
}

pub fn datagrams() -> Vec<Vec<u8>> {
    let contact = contact();
    let encode = |message: StunMessage| {
        let hmac = |key: &[u8], parts: &[&[u8]]| DefaultSha1HmacProvider.sha1_hmac(key, parts);
        let mut bytes = vec![0; stun::LONGEST_MESSAGE];
        let size =
            message.to_bytes(Some(&contact.bridge_secret.0), &mut bytes, hmac).expect("it fits");
        bytes[..size].to_vec()
    };
    let call = PunchRequest { relay: contact.relay, port: 1, nonce: 2, proof: Digest::ZERO };
    let signature = key(0).sign(network().id(), &Acceptance(call, 2));
    let answer = PunchAnswer { port: 2, signature, sightings: vec![signed(1, sighting())] };
    vec![
        codec::encode(&answer),
        encode(StunMessage::binding_request("a:b", TransId::new(), true, 1, 1, true)),
        encode(StunMessage::binding_reply(TransId::new(), contact.address)),
        wire::frame(&FromRendezvous::Offer(1, call, contact.address.ip())).into(),
        wire::frame(&ToRendezvous::Answer(1, answer.clone())).into(),
    ]
}
