//! Holds bytes back so that the rest seem to come fast. The relay itself is unmodified.
//!
//! A TCP forwarder on the far side of the slow link keeps what the relay sends until the relay
//! pauses, and then replays it at several times the link's rate. A stopwatch that starts at the first
//! byte, or that takes a download's best stretch, sees the forwarder's rate.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep_until, timeout};

/// A relay that has been silent for this long has finished, or is waiting for a receipt.
const PAUSE: Duration = Duration::from_millis(80);
const MAX_HELD_BYTES: usize = 16 << 20;
const PIECE_BYTES: usize = 16 << 10;

/// Runs the forwarder for ever.
pub async fn forward(listener: TcpListener, relay: SocketAddr, replay_mbps: f64) {
    loop {
        let Ok((mut outer, _)) = listener.accept().await else { continue };
        tokio::spawn(async move {
            let mut inner = TcpStream::connect(relay).await?;
            outer.set_nodelay(true)?;
            inner.set_nodelay(true)?;
            let (mut from_user, to_user) = outer.split();
            let (from_relay, mut to_relay) = inner.split();
            let up = async {
                tokio::io::copy(&mut from_user, &mut to_relay).await?;
                to_relay.shutdown().await
            };
            tokio::try_join!(up, copy_in_lumps(from_relay, to_user, replay_mbps))
        });
    }
}

async fn copy_in_lumps(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    replay_mbps: f64,
) -> io::Result<()> {
    let mut held = Vec::with_capacity(PIECE_BYTES);
    while from.read_buf(&mut held).await? > 0 {
        while held.len() < MAX_HELD_BYTES
            && let Ok(Ok(1..)) = timeout(PAUSE, from.read_buf(&mut held)).await
        {}
        let mut due = Instant::now();
        for piece in held.chunks(PIECE_BYTES) {
            sleep_until(due).await;
            to.write_all(piece).await?;
            due += Duration::from_secs_f64(piece.len() as f64 * 8e-6 / replay_mbps);
        }
        held.clear();
    }
    to.shutdown().await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_download_at_8_mbps_seems_to_come_at_32_once_it_has_begun() {
        let (mut relay, from_relay) = tokio::io::duplex(1 << 20);
        let (to_user, mut user) = tokio::io::duplex(1 << 20);
        tokio::spawn(copy_in_lumps(from_relay, to_user, 32.0));
        tokio::spawn(async move {
            for _ in 0..100 {
                relay.write_all(&[7; 10_000]).await.unwrap();
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        });
        user.read_u8().await.unwrap();
        let began = Instant::now();
        assert_eq!(user.read_to_end(&mut Vec::new()).await.unwrap(), 999_999);
        assert!((240..260).contains(&began.elapsed().as_millis()));
    }
}
