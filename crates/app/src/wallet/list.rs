//! A file of transfers, for staking many volunteers or crediting many users at once.

use anyhow::{Context, bail, ensure};
use tollgate_protocol::Amount;

use super::history::Event;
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
pub(super) fn ensure_unsent(transfers: &[Transfer], done: &[Event]) -> anyhow::Result<()> {
    let was_sent = |transfer: &&Transfer| {
        done.contains(&Event::Sent { amount: transfer.amount, to: transfer.to.account })
    };
    let lines: Vec<_> =
        transfers.iter().filter(was_sent).map(|transfer| transfer.line.to_string()).collect();
    ensure!(
        lines.is_empty(),
        "nothing was sent, because these lines were already sent in the last day: {}; \
         remove them, or add --again to pay them twice",
        lines.join(", ")
    );
    Ok(())
}
