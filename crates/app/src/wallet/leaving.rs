//! Draining a relay's held pay before it leaves. Only a bonded relay is scored, and only a score releases that pay.

use anyhow::bail;
use tollgate_protocol::{ByteCount, Payout, RelayId, RelayRecord};
use tollgate_uplink::Uplink;
use tollgate_wallet::retry;

use crate::output::{error_line, spinner};

const WAY_OUT: &str = "To leave without it, add --now. The pay then waits until this key bonds as a \
                       relay again, which takes a new stake.";

/// Waits for as long as each settlement lowers the pay that leaving would strand, and fails if one does not.
///
/// It always waits for one, since a relay may keep its receipts until an epoch ends, and the ledger cannot see those.
pub async fn drain(uplink: &Uplink, relay: RelayId) -> anyhow::Result<()> {
    let mut held_before = None;
    loop {
        let record = retry(|| uplink.relay(relay)).await?;
        let row = match record.unsettled.previous().filter(|_| owed(&record) > ByteCount::ZERO) {
            Some(epoch) => retry(|| uplink.payout(epoch, relay)).await?.0,
            None => None,
        };
        let stranded = stranded(&record, row.as_ref());
        if stranded == ByteCount::ZERO && held_before.is_some() {
            return Ok(());
        }
        let held = held(&record);
        if stranded > ByteCount::ZERO
            && held > ByteCount::ZERO
            && row.is_none_or(|row| row.paid_bytes == ByteCount::ZERO)
        {
            bail!(
                "{held} of this relay's pay is held, and it has no score to release it, so it has not \
                 left. Run the relay until it is scored; `tollgate relay explain` says why it is not. \
                 {WAY_OUT}"
            );
        }
        if held_before
            .replace(held)
            .is_some_and(|before| ByteCount::ZERO < before && before <= held)
        {
            bail!(
                "{held} of this relay's pay is held, and users add to it faster than its score releases \
                 it, so it has not left. Lower its speed limit, and try again. {WAY_OUT}"
            );
        }
        let awaited = match stranded {
            ByteCount::ZERO => {
                "Receipts that this relay has yet to claim await the next payout".into()
            }
            _ => format!("{stranded} of pay awaits this relay's next score"),
        };
        error_line(format_args!(
            "{awaited}, so keep it running. It leaves once that is paid, or at once with --now."
        ));
        let _progress = spinner("Waiting for the next payout");
        uplink.follow_payout(record.unsettled, relay, |_| {}).await;
    }
}

fn held(record: &RelayRecord) -> ByteCount {
    record.totals.map_or(ByteCount::ZERO, |totals| totals.held_bytes)
}

fn owed(record: &RelayRecord) -> ByteCount {
    held(record).saturating_add(record.unsettled_bytes)
}

/// What the spare cap in its `last` row does not cover.
fn stranded(record: &RelayRecord, last: Option<&Payout>) -> ByteCount {
    owed(record).saturating_sub(last.map_or(ByteCount::ZERO, |row| row.spare_cap_bytes))
}
