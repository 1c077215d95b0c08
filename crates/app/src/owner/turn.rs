//! A list, or a gift with no name, takes over an equal one that was cut short. That is only right if its command is
//! dead, and an owner cannot tell: the command may have lost the last owner, and be on its way to this one.
//! So such commands take turns, by a lock that each holds itself, through every change of owner.

use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::time::{Instant, sleep};
use tollgate_platform::home::{Home, Turn};
use tollgate_wallet::Origin;

use super::{POLL, Request};

/// As long as another list may wait out a rate limit.
pub const TURN_TIMEOUT: Duration = Duration::from_secs(600);

/// Waits for a request's turn, if it needs one.
pub async fn take(home: &Home, request: &Request) -> anyhow::Result<Option<Turn>> {
    let work = match request {
        Request::SendList { .. } => "lists",
        Request::Give(gift) if gift.origin != Origin::KeepsId => "gifts",
        Request::GiveMany(order) if !order.is_named => "gifts",
        _ => return Ok(None),
    };
    let deadline = Instant::now() + TURN_TIMEOUT;
    loop {
        match home.take_turn(work) {
            Err(error) if error.is_in_use() => sleep(POLL).await,
            turn => return turn.map(Some).context("nothing was sent"),
        }
        ensure!(Instant::now() < deadline, "other {work} are being paid; nothing was sent");
    }
}
