//! What a lead and a partner say to each other.
//!
//! A connection begins with a signed [`TeamInvite`], which is answered with the room that is granted. A lead that is
//! only recruiting then hangs up. For each relay it connects again, with the same invitation, and sends the relay's
//! descriptor and then [`Order`]s. Hanging up is the order to leave.

use std::io;
use std::net::IpAddr;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::sync::mpsc;
use tokio::time::Instant;
use tollgate_protocol::{
    ByteCount, Contact, Delivery, ExitPolicy, PriorityClaim, Rate, Receipt, Signed, TeamInvite,
};
use tollgate_runtime::net::TcpStream;
use tollgate_transport::tls::{self, ServerInfo};
use tollgate_transport::wire::{Attach, MAX_MESSAGE_BYTES};
use tollgate_transport::{Transport, tcp};

use crate::measurer::{Fetched, Limits};
use crate::wire::{Purpose, greet, receive, receive_variant, send};

/// For a few fixed fields, or a receipt or a statement on each of a probe's channels.
const SMALL_BYTES: usize = 2 << 10;
pub const MAX_DESCRIPTOR_BYTES: usize = ExitPolicy::MAX_BYTES + SMALL_BYTES;

/// An enum of which each variant has only the room that it can need.
pub trait Message: borsh::BorshDeserializeBounded {
    /// The limit for the variant with this index.
    fn max_bytes(variant: u8) -> usize;
}

impl Message for Order {
    fn max_bytes(variant: u8) -> usize {
        const ATTACH: u8 = 1;
        // That is all that a relay takes for one channel, and enough for all of a probe's.
        if variant == ATTACH { MAX_MESSAGE_BYTES } else { SMALL_BYTES }
    }
}

impl Message for Answer {
    fn max_bytes(variant: u8) -> usize {
        const FETCHED: u8 = 2;
        if variant == FETCHED { Fetched::MAX_BYTES } else { SMALL_BYTES }
    }
}

/// What a lead tells a partner. All but `Pay` are answered, in order.
#[derive(BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded)]
pub enum Order {
    /// Connect to the relay, unless connected.
    Connect,
    /// Attach these channels, and time a round trip. The claim is kept for when it is needed.
    Attach(Vec<Attach>, Option<Signed<PriorityClaim>>),
    Fetch(Limits),
    /// Pass these on to the relay.
    Pay(Vec<Receipt>),
    /// Close the stream.
    Finish,
}

/// What a partner says. `None` is a failure to reach the relay.
#[derive(BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded)]
pub enum Answer {
    /// With the connection's [`Binding`](tollgate_transport::wire::Binding), and whether the connection is new.
    Connected(Option<([u8; 32], bool)>),
    /// With the round trip, in microseconds.
    Attached(Option<u64>),
    Fetched(Fetched),
    /// Unasked: all that the connection has carried.
    Owes(ByteCount),
    /// With the relay's newest statement on each channel.
    Finished(Vec<Signed<Delivery>>),
}

/// A partner's answer to an invitation.
pub struct Granted<T> {
    pub connection: T,
    /// How much of its link it keeps for the probe.
    pub room: Option<Rate>,
    pub round_trip: Duration,
}

/// Connects to a partner, and invites it.
pub async fn invite(
    partner: &Contact,
    source: Option<IpAddr>,
    invitation: impl FnOnce() -> Signed<TeamInvite>,
) -> io::Result<Granted<impl Transport>> {
    const UNSENT_BYTES: u32 = 64 << 10;
    let stream = TcpStream::connect(partner.address, source).await?;
    tcp::tune(&stream, UNSENT_BYTES);
    let Contact { pin, bridge_secret, disguise, .. } = *partner;
    let began = Instant::now();
    let (mut connection, _) =
        tls::connect(stream, ServerInfo { pin, bridge_secret, disguise }).await?;
    let handshake = began.elapsed();
    greet(&mut connection, Default::default(), Purpose::Partner).await?;
    send(&mut connection, &invitation()).await?;
    let room = receive(&mut connection, size_of::<Option<Rate>>()).await?;
    // Each of the two exchanges takes some work as well.
    let round_trip = handshake.min(began.elapsed() - handshake);
    Ok(Granted { connection, room, round_trip })
}

/// Carries messages both ways, until the connection fails or either channel is closed.
pub async fn carry<Out: BorshSerialize, In: Message>(
    connection: impl Transport,
    mut outgoing: mpsc::Receiver<Out>,
    incoming: mpsc::Sender<In>,
) {
    let (mut from, mut to) = tokio::io::split(connection);
    let write = async {
        while let Some(message) = outgoing.recv().await {
            send(&mut to, &message).await.ok()?;
        }
        Some(())
    };
    let read = async {
        // Nothing is read until there is room for it, so the sender's own socket holds what has to wait.
        while let Ok(room) = incoming.reserve().await {
            room.send(receive_variant(&mut from, In::max_bytes).await.ok()?);
        }
        Some(())
    };
    tokio::select! {
        biased;
        _ = write => {}
        _ = read => {}
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{NetworkId, SecretKey, codec};

    use super::*;
    use crate::Trace;
    use crate::channels::MAX_CHANNELS;

    /// Whether a connection hands this message on.
    async fn is_taken<T: Message + BorshSerialize>(message: T) -> bool {
        let (mut near, far) = tokio::io::duplex(2 * Fetched::MAX_BYTES);
        send(&mut near, &message).await.unwrap();
        drop(near);
        let (_said, outgoing) = mpsc::channel::<()>(1);
        let (incoming, mut heard) = mpsc::channel::<T>(2);
        carry(far, outgoing, incoming).await;
        heard.recv().await.is_some()
    }

    #[tokio::test]
    async fn only_a_trace_may_be_as_long_as_a_trace() {
        let key = SecretKey::from_seed([1; 32]);
        let receipt = *Receipt::sign(NetworkId([0; 32]), &key, ByteCount(1));
        assert!(is_taken(Order::Pay(vec![receipt; MAX_CHANNELS])).await);
        assert!(!is_taken(Order::Pay(vec![receipt; 100])).await);

        let mut trace = Trace::default();
        for ms in 0..60_000 {
            trace.push(Duration::from_millis(ms), 1);
        }
        assert!(is_taken(Answer::Fetched(Fetched { trace, fault: None, is_whole: true })).await);
        let attach = codec::encode(&Order::Attach(Vec::new(), None));
        assert_eq!(Order::max_bytes(attach[0]), MAX_MESSAGE_BYTES);
    }
}
