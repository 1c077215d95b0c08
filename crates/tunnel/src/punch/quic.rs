//! A reliable byte stream over a punched path: one QUIC connection, with one stream in it.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use quinn::congestion::BbrConfig;
use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::{Endpoint, EndpointConfig, TokioRuntime, TransportConfig, VarInt};
use tokio::net::UdpSocket;
use tokio::time::timeout;
use tokio_util::io::InspectWriter;

use super::socket::Unbatched;
use crate::Transport;
use crate::loss::{Advice, Loss, Reporter};
use crate::tls::{Identity, Pinned};

const ALPN: &[u8] = b"h3";
const PATIENCE: Duration = Duration::from_secs(6);
/// The tunnel inside has its own, tighter limits on what a peer may send.
const RECEIVE_WINDOW: u32 = 16 << 20;
const CALLERS_SEND_WINDOW: u64 = 2 << 20;

pub(super) async fn connect(
    socket: UdpSocket,
    relay: SocketAddr,
    pinned: Pinned,
) -> io::Result<impl Transport> {
    let mut tls = pinned.client_config();
    tls.alpn_protocols = vec![ALPN.to_vec()];
    let tls = QuicClientConfig::try_from(tls).map_err(io::Error::other)?;
    let mut config = quinn::ClientConfig::new(Arc::new(tls));
    config.transport_config(transport(0, CALLERS_SEND_WINDOW));
    let connecting = endpoint(socket, None)?.connect_with(config, relay, &relay.ip().to_string());
    let (send, receive) = connecting.map_err(io::Error::other)?.await?.open_bi().await?;
    Ok(tokio::io::join(receive, send))
}

pub(super) async fn accept<Report: Fn(Loss) -> Advice + Send + Unpin + 'static>(
    socket: UdpSocket,
    identity: &Identity,
    send_window: u64,
    report: Report,
) -> io::Result<impl Transport + use<Report>> {
    let mut tls = identity.server_config();
    tls.alpn_protocols = vec![ALPN.to_vec()];
    let tls = QuicServerConfig::try_from(tls).map_err(io::Error::other)?;
    let mut config = quinn::ServerConfig::with_crypto(Arc::new(tls));
    config.transport_config(transport(1, send_window)).max_incoming(4);
    let endpoint = endpoint(socket, Some(config))?;
    let first_stream = async {
        let connecting =
            endpoint.accept().await.ok_or(io::ErrorKind::ConnectionAborted)?.accept()?;
        endpoint.set_server_config(None);
        let connection = connecting.await?;
        Ok::<_, io::Error>((connection.accept_bi().await?, connection))
    };
    let ((send, receive), connection) = timeout(PATIENCE, first_stream).await??;
    let mut reporter = Reporter::new(report);
    let watch = move |_: &[u8]| {
        let totals = || {
            let path = connection.stats().path;
            Some((path.sent_packets as u32, path.lost_packets as u32))
        };
        if let Some((loss, advice)) = reporter.poll(totals) {
            connection.set_send_window(fitting_window(send_window, loss, advice));
        }
    };
    Ok(tokio::io::join(receive, InspectWriter::new(send, watch)))
}

/// BBR takes no notice of loss, and cannot be changed on a live connection. So one that is losing much
/// on an overfull link may have no more under way than it has just got through.
fn fitting_window(usual: u64, loss: Loss, advice: Advice) -> u64 {
    const PACKET_BYTES: u64 = 1200;
    const FEWEST_PACKETS: u32 = 8;
    let packets = loss.sent.saturating_sub(loss.resent).max(FEWEST_PACKETS);
    if advice.bids_yield(loss) { usual.min(u64::from(packets) * PACKET_BYTES) } else { usual }
}

fn endpoint(socket: UdpSocket, server: Option<quinn::ServerConfig>) -> io::Result<Endpoint> {
    // The usual 200 kB overflows whenever this process is a few milliseconds late.
    let _ = socket2::SockRef::from(&socket).set_recv_buffer_size(2 << 20);
    let socket = Arc::new(Unbatched::new(socket.into_std()?)?);
    Endpoint::new_with_abstract_socket(
        EndpointConfig::default(),
        server,
        socket,
        Arc::new(TokioRuntime),
    )
}

fn transport(incoming_streams: u32, send_window: u64) -> Arc<TransportConfig> {
    let mut config = TransportConfig::default();
    config
        .congestion_controller_factory(Arc::new(BbrConfig::default()))
        .initial_rtt(Duration::from_millis(150))
        .max_concurrent_bidi_streams(incoming_streams.into())
        .max_concurrent_uni_streams(VarInt::from_u32(0))
        .datagram_receive_buffer_size(None)
        .stream_receive_window(RECEIVE_WINDOW.into())
        .send_window(send_window)
        .keep_alive_interval(Some(Duration::from_secs(12)));
    Arc::new(config)
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use tollgate_protocol::SecretKey;

    use super::*;

    #[tokio::test]
    async fn a_relay_hears_what_a_punched_connection_has_sent() {
        let bind = async || UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let (near, far, identity) =
            (bind().await, bind().await, Identity::of(&SecretKey::generate()));
        let (relay, pinned) =
            (far.local_addr().unwrap(), Pinned { pin: identity.pin, knock: None });
        let (reports, heard) = std::sync::mpsc::channel();
        let report = move |loss| {
            reports.send(loss).unwrap();
            Advice::default()
        };
        let call = async {
            let mut caller = connect(near, relay, pinned).await.unwrap();
            caller.write_u8(0).await.unwrap();
            caller
        };
        let (_caller, answered) = tokio::join!(call, accept(far, &identity, 1 << 20, report));
        let mut answered = answered.unwrap();
        answered.write_all(&[0; 24_000]).await.unwrap();
        tokio::time::sleep(Duration::from_millis(600)).await;
        answered.write_u8(0).await.unwrap();
        assert!(heard.try_iter().map(|loss| loss.sent).sum::<u32>() > 0);
    }

    #[test]
    fn only_a_connection_that_loses_much_on_an_overfull_link_has_its_window_cut() {
        let window = |resent, is_overfull| {
            let loss = Loss { sent: 30, resent, spared: 0 };
            fitting_window(1 << 20, loss, Advice { is_overfull, ceiling: None })
        };
        assert_eq!(
            [window(10, true), window(1, true), window(10, false)],
            [24_000, 1 << 20, 1 << 20]
        );
    }
}
