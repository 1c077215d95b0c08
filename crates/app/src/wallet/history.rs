//! `tollgate wallet history`. The ledger keeps no account's past, so this is what one machine remembers.

use tollgate_protocol::Amount;
use tollgate_wallet::{Event, Movement, Outcome};

use crate::output::{Output, error_line};

pub fn show(movements: &[Movement], remarks: Vec<String>, output: Output) -> anyhow::Result<()> {
    if output.json {
        remarks.iter().for_each(error_line);
    }
    let mut lines: Vec<_> = movements.iter().map(describe).chain(remarks).collect();
    lines.push("Not listed: the passes that find relays, any fee but a channel's, what others sent, swaps (see `wallet swaps`), stakes, and what was done on other machines.".into());
    output.show(&movements, lines.join("\n"))
}

fn describe(movement: &Movement) -> String {
    let gifts = movement.gifts.map_or("a gift".into(), |count| format!("{count} gifts"));
    let (sign, amount, what) = match movement.event {
        Event::Other => (' ', Amount::ZERO, "a stake or a vote".into()),
        Event::Sent { amount, to } => ('-', amount, format!("sent to {}", to.to_bech32m())),
        Event::Gave { amount } => ('-', amount, format!("made into {gifts}")),
        Event::Redeemed { amount } => ('+', amount, format!("redeemed from {gifts}")),
        Event::Allowance { amount } => ('+', amount, "collected from an allowance".into()),
        Event::Channel { relay, signed_bytes, fee } => (
            '-',
            signed_bytes.price().saturating_add(fee),
            format!("for {signed_bytes} through relay {relay:.8}, with the channel's fee"),
        ),
    };
    let outcome = match movement.outcome {
        Outcome::Done => "",
        Outcome::Pending => " (not confirmed: it may still take effect)",
        Outcome::NotDone => " (not done, and now it never will be)",
        Outcome::Unknown => " (not confirmed, and too old for the ledger to say)",
    };
    let loss = if movement.is_lost { ", in a block that the network lost" } else { "" };
    format!("{}  {:>10}  {what}{loss}{outcome}", movement.time_ms.utc(), format!("{sign}{amount}"))
}
