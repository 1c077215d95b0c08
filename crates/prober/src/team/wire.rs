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
    ByteCount, Contact, Delivery, PriorityClaim, Rate, Receipt, Signed, TeamInvite,
};
use tollgate_runtime::net::TcpStream;
use tollgate_transport::tls::{self, ServerInfo};
use tollgate_transport::wire::Attach;
use tollgate_transport::{Transport, tcp};

use crate::measurer::{Fetched, Limits};
use crate::wire::{Purpose, greet, receive, send};

/// A trace of a minute.
pub const MAX_BYTES: usize = 1 << 20;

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
pub async fn carry<Out: BorshSerialize, In: borsh::BorshDeserializeBounded>(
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
        while let Ok(message) = receive(&mut from, MAX_BYTES).await {
            incoming.send(message).await.ok()?;
        }
        Some(())
    };
    tokio::select! {
        biased;
        _ = write => {}
        _ = read => {}
    }
}
