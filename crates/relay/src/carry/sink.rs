//! The stream on which a prober is a sink in a census.

use std::future::poll_fn;

use bytes::Bytes;
use tokio::time::timeout;
use tollgate_protocol::census::{FromSink, Timing};
use tollgate_transport::wire::Deframer;
use tollgate_transport::{RawStream, next_message};

use super::server::Peer;
use crate::census::Census;
use crate::timers;

/// About one TLS record. Each sink's lane is slow, and would cut a chunk into several packets, whose headers
/// would take most of the margin that a figure allows for users.
const PACKET_BYTES: usize = 16_000;

/// Serves one sink until it leaves or the census is over.
pub(super) async fn serve(
    census: &std::sync::Arc<Census>,
    peer: &Peer,
    stream: RawStream,
) -> Option<()> {
    let mut messages = Deframer::default();
    let hello = timeout(timers::BODY, next_message(&mut messages, &stream)).await;
    let FromSink::Hello(hello) = hello.ok()?.ok()? else { return None };
    census.uplink.catch_up(hello.ticket.era()).await;
    let (sink, mut granted) = census.admit(*hello).map_err(|denial| stream.deny(denial)).ok()?;
    let _exempt = peer.slot.exempt();
    peer.link.set_packet_size(PACKET_BYTES);
    stream.grant();
    let serve = async {
        let FromSink::Open(nonce) = next_message(&mut messages, &stream).await.ok()? else {
            return None;
        };
        let listen = async {
            for _ in 0..Timing::MOST_TALLIES {
                let FromSink::Tally(tally) = next_message(&mut messages, &stream).await.ok()?
                else {
                    return None;
                };
                sink.take_tally(tally).then_some(())?;
            }
            None
        };
        let feed = async {
            let mut chunk = Bytes::new();
            loop {
                poll_fn(|cx| stream.poll_room(cx)).await.ok()?;
                sink.ask();
                let size = granted.recv().await?;
                if chunk.len() != size {
                    chunk = nonce.repeat(size / nonce.len()).into();
                }
                peer.overhead.handle_census(size);
                // A report on each tally would take a packet more, and about 1/20 off a slow link's figure.
                stream.write_unprompted(chunk.clone());
            }
        };
        tokio::select! {
            biased;
            ended = listen => ended,
            ended = feed => ended,
        }
    };
    sink.ended.run_until_cancelled(serve).await?
}
