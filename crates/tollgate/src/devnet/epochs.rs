//! One line for each settled epoch: who carried what, scored what, and was paid what.

use std::cmp::Reverse;
use std::fmt::Write;

use tollgate_app::output::Output;
use tollgate_protocol::{ByteCount, Epoch, Payout};
use tollgate_uplink::{Backoff, Uplink};

use super::processes::Node;

/// Prints each epoch as it settles, having verified it like any other reader.
pub async fn follow(uplink: &Uplink, nodes: &[Node], output: Output) -> anyhow::Result<()> {
    for epoch in (0..).map(Epoch) {
        let mut backoff = Backoff::default();
        let payouts = loop {
            // Unlike the whole table, the summary is waited for.
            if uplink.epoch(epoch).await.is_ok()
                && let Ok((payouts, _)) = uplink.payouts(epoch).await
            {
                break payouts;
            }
            backoff.pause().await;
        };
        let json = serde_json::json!({ "epoch": epoch, "payouts": payouts });
        output.show(&json, describe(epoch, payouts, nodes))?;
    }
    Ok(())
}

fn describe(epoch: Epoch, mut payouts: Vec<Payout>, nodes: &[Node]) -> String {
    const MAX_NAMED: usize = 3;
    let relays = nodes.iter().filter(|node| node.role == "relay").count();
    let scores = payouts.iter().filter_map(|row| row.capacity_bps);
    let mut line = format!("epoch {epoch}: {} of {relays} relays scored", scores.clone().count());
    if let (Some(least), Some(most)) = (scores.clone().min(), scores.max()) {
        let _ = write!(line, " ({least} to {most})");
    }

    let carried = |row: &Payout| row.signed_bytes - row.probe_bytes;
    payouts.retain(|row| carried(row) + row.paid_bytes + row.held_bytes > ByteCount::ZERO);
    payouts.sort_by_key(|row| Reverse(carried(row) + row.paid_bytes));
    for row in payouts.iter().take(MAX_NAMED) {
        let node = nodes.iter().find(|node| node.id == row.relay.key());
        let name = node.map_or_else(|| format!("{:.8}", row.relay), |node| node.name.clone());
        let score = row.capacity_bps.map_or("withheld".to_owned(), |score| score.to_string());
        let _ =
            write!(line, "; {name} carried {}, score {score}, paid {}", carried(row), row.amount);
        if row.held_bytes > ByteCount::ZERO {
            let _ = write!(line, ", held {}", row.held_bytes);
        }
    }
    match payouts.len() {
        0 => line + "; no traffic",
        1..=MAX_NAMED => line,
        all => format!("{line}; and {} more", all - MAX_NAMED),
    }
}
