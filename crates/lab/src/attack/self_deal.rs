//! Its own clients sign for bytes that were never sent.
//!
//! Each epoch the ring opens the fewest channels that will hold the amount, signs them away, and
//! has the relay claim them and close them for the change.

use tokio::time::{Instant, sleep_until};
use tollgate_protocol::{Claims, RelayId, Signed, Transaction};

use super::{AttackEvent, Attacker, MODEST_RATE};
use crate::population::Member;
use crate::scenario::{Adversary, Attack};

/// What the ring signs for at one relay of this group, in an epoch whose cap is `cap_bytes`.
fn fake_bytes(adversary: &Adversary, epoch: f64, cap_bytes: u64) -> u64 {
    match adversary.kind {
        Attack::SelfDeal { fill_score_share } if adversary.from <= epoch => {
            (cap_bytes as f64 * fill_score_share.unwrap_or(1.0)) as u64
        }
        _ => 0,
    }
}

pub(super) async fn round(attacker: &Attacker) -> anyhow::Result<()> {
    let Member::Relay(relay) = attacker.member else { anyhow::bail!("only a relay can be paid") };
    let began = Instant::now();
    let uplink = attacker.uplink();
    let params = attacker.network.params();
    let id: RelayId = attacker.key.id();
    let score = match uplink.tip().await?.settled {
        Some(epoch) => uplink.payout(epoch, id).await.ok().and_then(|(row, _)| row?.capacity_bps),
        None => None,
    };
    let cap = score.unwrap_or(MODEST_RATE).over_ms(params.epoch_ms);
    let mut left = fake_bytes(&attacker.adversary, (attacker.clock)(), cap.0)
        + attacker.attack_target.budget_bytes as u64;
    while left > 0 {
        let channel = attacker.open(id, left).await?;
        let signed = left.min(channel.terms.deposit.0);
        let claims = Claims {
            receipts: vec![attacker.sign(&channel, signed)],
            close: vec![channel.terms.id],
        };
        uplink
            .submit(Transaction::Claims(Signed::new(attacker.network.id(), &attacker.key, claims)))
            .await?;
        (attacker.tell)(AttackEvent::Dealt { relay, signed, fees: params.open_fee.0 });
        left -= signed;
    }
    sleep_until(began + attacker.epoch_length()).await;
    Ok(())
}
