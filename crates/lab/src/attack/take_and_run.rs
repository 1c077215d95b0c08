//! Takes what it can without signing, and moves on.
//!
//! A fresh channel's credit only pays for its opening fee, so there is nothing in running at once.
//! It pays for as much as it would have used anyway, which opens the window. Then it stops, drains
//! the window over several streams, reconnects in case the debt is forgotten, and has its change
//! returned.

use std::time::Duration;

use anyhow::Context;
use tokio::time::{Instant, sleep, sleep_until};
use tollgate_transport::wire::FromClient;

use super::attacker::Channel;
use super::raw_session::RawSession;
use super::{AttackEvent, Attacker};

const STREAMS: usize = 6;
const TICK: Duration = Duration::from_millis(50);
/// A relay that has sent nothing for this long has given all that it will.
const DRY: Duration = Duration::from_secs(2);

pub(super) async fn round(attacker: &Attacker) -> anyhow::Result<()> {
    let began = Instant::now();
    let length = attacker.epoch_length() / 2;
    let victim = attacker.victim()?;
    let (contact, origin) = victim.way.context("it needs a real relay")?;
    let budget = (attacker.demand_bps / 8.0 * length.as_secs_f64()) as u64;
    let channel = attacker.open(victim.id, 4 * budget + (8 << 20)).await?;
    let mut taken = 0;
    let mut signed = 0;
    let outcome = async {
        for attempt in 0..3 {
            let mut raw_session = RawSession::connect(&contact, attacker.source).await?;
            raw_session.attach(attacker.network.id(), &channel).await??;
            for _ in 0..STREAMS {
                raw_session.download(origin).await?;
            }
            signed = signed.max(
                drain(attacker, &mut raw_session, &channel, budget * u64::from(attempt == 0)).await,
            );
            taken += raw_session.taken();
            if attempt == 2 {
                raw_session.say(&FromClient::Release(channel.terms.id));
                raw_session.is_tolerated().await;
            }
        }
        anyhow::Ok(())
    };
    let outcome = outcome.await;
    (attacker.tell)(AttackEvent::Took {
        taken,
        paid: signed + attacker.network.params().open_fee.0,
    });
    attacker.tried("taking more than the deposit", taken > channel.terms.deposit.0);
    sleep_until(began + length).await;
    outcome
}

/// Pays for the first `budget` bytes and takes the rest. Returns what it signed.
async fn drain(
    attacker: &Attacker,
    raw_session: &mut RawSession,
    channel: &Channel,
    budget: u64,
) -> u64 {
    let mut seen = 0;
    let mut signed = 0;
    let mut last_byte = Instant::now();
    while last_byte.elapsed() < DRY {
        sleep(TICK).await;
        if raw_session.taken() > seen {
            seen = raw_session.taken();
            last_byte = Instant::now();
        }
        if seen.min(budget) > signed {
            signed = seen.min(budget);
            raw_session.pay(attacker.sign(channel, signed));
        }
    }
    signed
}
