//! A file of transfers, for staking many volunteers or crediting many users at once.

use anyhow::{Context, bail, ensure};
use tollgate_protocol::Amount;

use super::history::{Entry, Event, Outcome};
use super::recipient::Recipient;

/// One line of the file.
pub(super) struct Transfer {
    /// Counted from 1.
    pub line: usize,
    pub to: Recipient,
    pub amount: Amount,
}

/// Reads an account and an amount from each line. `#` starts a comment. One bad line fails them all.
pub(super) fn parse(text: &str) -> anyhow::Result<Vec<Transfer>> {
    let mut transfers = Vec::new();
    for (line, text) in (1..).zip(text.lines()) {
        let text = text.split('#').next().unwrap_or_default().trim();
        if text.is_empty() {
            continue;
        }
        let read = || {
            let Some((to, amount)) = text.split_once(char::is_whitespace) else {
                bail!("expected an account and an amount");
            };
            Ok(Transfer { line, to: Recipient::parse(to)?, amount: amount.trim().parse()? })
        };
        transfers
            .push(read().with_context(|| format!("nothing was sent, because of line {line}"))?);
    }
    Ok(transfers)
}

/// A transfer cannot be taken back, so a list that is run twice, or again after it stopped, is refused.
pub(super) fn ensure_unsent(transfers: &[Transfer], history: &[Entry]) -> anyhow::Result<()> {
    let lines = |outcome| {
        let has_it = |transfer: &&Transfer| {
            let event = Event::Sent { amount: transfer.amount, to: transfer.to.account };
            history.iter().any(|entry| entry.event == event && entry.outcome == outcome)
        };
        let lines = transfers.iter().filter(has_it).map(|transfer| transfer.line.to_string());
        lines.collect::<Vec<_>>().join(", ")
    };
    let sent = lines(Outcome::Done);
    ensure!(
        sent.is_empty(),
        "nothing was sent, because these lines were already sent in the last day: {sent}; \
         remove them, or add --again to pay them twice"
    );
    let doubtful = lines(Outcome::Unknown);
    ensure!(
        doubtful.is_empty(),
        "nothing was sent, because these lines may have been paid, and the ledger no longer remembers: \
         {doubtful}; ask their payees, and then remove them, or add --again to pay them anyway"
    );
    Ok(())
}
