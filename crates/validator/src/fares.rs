//! The first bytes on the public port, which decide whether anything more is read.
//!
//! [`Fare`] has the protocol.

use std::sync::Arc;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tollgate_node::turnstile::{Turnstile, Visit};
use tollgate_protocol::{Fare, Line};

use crate::context::Context;

/// Lets a caller in, on its line's allowance or for a fare.
pub async fn collect(
    stream: &mut TcpStream,
    line: Line,
    turnstile: &Arc<Turnstile>,
    context: &Context,
) -> Option<Visit> {
    let mut first = [0];
    stream.peek(&mut first).await.ok().filter(|&read| read == 1)?;
    if first != [Fare::ASK] {
        return turnstile.enter(line);
    }
    stream.read_u8().await.ok()?;
    if !turnstile.is_strained(line) {
        stream.write_all(&Fare::FREE.0).await.ok()?;
        return turnstile.enter(line);
    }
    let fare = Fare(context.host.random());
    stream.write_all(&fare.0).await.ok()?;
    fare.is_paid_by(stream.read_u64().await.ok()?).then_some(())?;
    context.metrics.fares.inc();
    Some(turnstile.enter_prepaid(line, Fare::BUYS))
}
