//! A UDP flow to a bypassed host.
//!
//! As at an exit, an ICMP error ends nothing, and a flow keeps its first address until another has answered. While none
//! has, each of the others in turn is sent one copy of the latest datagram.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::pin::pin;
use std::time::Duration;

use futures::{Stream, StreamExt};
use tokio::net::UdpSocket;
use tokio::time::{Instant, sleep_until};
use tollgate_runtime::net;

use crate::Recipient;

/// QUIC's first probe timeout (RFC 9002, section 6.2.2).
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

/// Carries one flow until its recipient has gone, or `sent` ends. An answer may have `longest` bytes.
pub(crate) async fn carry_flow(
    addresses: Vec<SocketAddr>,
    sent: impl Stream<Item: AsRef<[u8]>>,
    longest: usize,
    recipient: &Recipient,
    deliver: impl Fn(&[u8]),
) -> io::Result<()> {
    let mut untried = addresses.into_iter();
    let mut socket = next_socket(&mut untried).await.ok_or(io::ErrorKind::NotFound)?;
    let mut trial = None::<UdpSocket>;
    let mut next_trial = Instant::now() + ANSWER_TIMEOUT;
    let mut latest = None::<Vec<u8>>;
    let mut sent = pin!(sent);
    let mut answer = vec![0; longest];
    loop {
        let is_searching = untried.len() > 0 || trial.is_some();
        tokio::select! {
            payload = sent.next() => {
                let Some(payload) = payload else { return Ok(()) };
                send(&socket, payload.as_ref()).await?;
                recipient.handle_upload();
                latest = is_searching.then(|| payload.as_ref().to_vec());
            }
            size = socket.recv(&mut answer) => match size {
                Ok(size) => {
                    (untried, trial) = Default::default();
                    recipient.handle_download();
                    deliver(&answer[..size]);
                }
                // An address that refuses has taken nothing, so the flow begins again at the next.
                Err(_) => {
                    if trial.is_none() {
                        trial = next_socket(&mut untried).await;
                        send_copy(trial.as_ref(), latest.as_deref()).await;
                    }
                    socket = trial.take().unwrap_or(socket);
                }
            },
            Some(_) = async { trial.as_ref()?.peek_sender().await.ok() } => {
                socket = trial.take().unwrap_or(socket);
            }
            () = sleep_until(next_trial), if is_searching && latest.is_some() => {
                next_trial = Instant::now() + ANSWER_TIMEOUT;
                trial = next_socket(&mut untried).await;
                send_copy(trial.as_ref(), latest.as_deref()).await;
            }
            () = recipient.gone() => return Ok(()),
        }
    }
}

/// A socket that sends to one address, and hears only that.
pub async fn connected_udp(to: SocketAddr) -> io::Result<UdpSocket> {
    let any =
        if to.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = net::bind_udp(SocketAddr::new(any, 0)).await?;
    socket.connect(to).await?;
    Ok(socket)
}

/// For the next address that has a route.
async fn next_socket(untried: &mut impl Iterator<Item = SocketAddr>) -> Option<UdpSocket> {
    for address in untried {
        if let Ok(socket) = connected_udp(address).await {
            return Some(socket);
        }
    }
    None
}

async fn send_copy(trial: Option<&UdpSocket>, latest: Option<&[u8]>) {
    if let Some((trial, latest)) = trial.zip(latest) {
        trial.send(latest).await.ok();
    }
}

/// Fails only if the socket has lost its route or its address, which a new flow may have.
async fn send(socket: &UdpSocket, payload: &[u8]) -> io::Result<()> {
    use io::ErrorKind::{AddrNotAvailable, InvalidInput, NetworkUnreachable};
    // A send reports an earlier datagram's ICMP error, and then sends nothing.
    if socket.send(payload).await.is_err()
        && let Err(error) = socket.send(payload).await
        && matches!(error.kind(), AddrNotAvailable | InvalidInput | NetworkUnreachable)
    {
        return Err(error);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use futures::stream;
    use tokio::sync::Notify;

    use super::*;

    #[tokio::test]
    async fn a_flow_finds_the_address_that_answers_past_a_closed_and_a_silent_one() {
        let bind = async || UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let (closed, silent, server) = (bind().await, bind().await, bind().await);
        let addresses = Vec::from([&closed, &silent, &server].map(|it| it.local_addr().unwrap()));
        drop(closed);
        let recipient = Recipient::new(None, 443);
        let answered = Notify::new();
        let sent = stream::repeat(b"hello").take(1).chain(stream::pending());
        let serve = async {
            let (_, flow) = server.recv_from(&mut [0; 5]).await.unwrap();
            server.send_to(b"hi", flow).await.unwrap();
            answered.notified().await;
        };
        tokio::select! {
            ended = carry_flow(addresses, sent, 100, &recipient, |_| answered.notify_one()) => {
                panic!("it has ended: {ended:?}");
            }
            () = serve => {}
        }
    }
}
