//! The stream on which a prober is a sink in a census.

use std::future::poll_fn;

use bytes::Bytes;
use h2::RecvStream;
use h2::server::SendResponse;
use http::Response;
use tokio::time::{Instant, timeout};
use tollgate_protocol::census::{FromSink, Timing};
use tollgate_transport::wire::Deframer;
use tollgate_transport::{next_message, poll_drained};

use super::server::{Peer, deny};
use crate::census::Census;
use crate::timers;

/// Serves one sink until it leaves or the census is over.
pub(super) async fn serve(
    census: &std::sync::Arc<Census>,
    peer: &Peer,
    mut receive: RecvStream,
    mut respond: SendResponse<Bytes>,
) -> Option<()> {
    let mut messages = Deframer::default();
    let hello = timeout(timers::BODY, next_message(&mut messages, &mut receive)).await;
    let FromSink::Hello(hello) = hello.ok()?.ok()? else { return None };
    census.uplink.catch_up(hello.ticket.era()).await;
    let (sink, mut granted) =
        census.admit(*hello).map_err(|denial| deny(&mut respond, denial)).ok()?;
    // A flood of unpaid connections must not push it out.
    peer.slot.mark_attached(Instant::now());
    let mut send = respond.send_response(Response::new(()), false).ok()?;
    let serve = async {
        let FromSink::Open(nonce) = next_message(&mut messages, &mut receive).await.ok()? else {
            return None;
        };
        let listen = async {
            for _ in 0..Timing::MOST_TALLIES {
                let FromSink::Tally(tally) =
                    next_message(&mut messages, &mut receive).await.ok()?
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
                poll_fn(|cx| poll_drained(&mut send, cx)).await.ok()?;
                peer.ticket.raise_capacity(sink.ask());
                let size = granted.recv().await?;
                if chunk.len() != size {
                    chunk = nonce.repeat(size / nonce.len()).into();
                }
                peer.overhead.handle_census(size);
                send.send_data(chunk.clone(), false).ok()?;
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
