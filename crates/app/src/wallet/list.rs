//! A file of transfers, for staking many volunteers or crediting many users at once.

use anyhow::{Context, bail};
use tollgate_protocol::Amount;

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
