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

impl Transfer {
    pub fn event(&self) -> Event {
        Event::Sent { amount: self.amount, to: self.to.account }
    }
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
    // A list may have equal lines, and one payment accounts for only one of them.
    let mut unsent: Vec<_> = transfers.iter().collect();
    let [sent, doubtful] = [Outcome::Done, Outcome::Unknown].map(|outcome| {
        let payments = history.iter().filter(|entry| entry.outcome == outcome);
        let line_of = |entry: &Entry| {
            let place = unsent.iter().position(|line| line.event() == entry.event)?;
            Some(unsent.remove(place))
        };
        payments.filter_map(line_of).collect::<Vec<_>>()
    });
    unsent.retain(|line| sent.iter().chain(&doubtful).any(|it| it.event() == line.event()));
    let alike = match numbers(unsent) {
        lines if lines.is_empty() => lines,
        lines => format!(
            ". These equal lines were not sent, and will need --again, so keep them: {lines}"
        ),
    };
    ensure!(
        sent.is_empty(),
        "nothing was sent, because these lines were already sent in the last day: {}; \
         remove them, or add --again to pay them twice{alike}",
        numbers(sent)
    );
    ensure!(
        doubtful.is_empty(),
        "nothing was sent, because these lines may have been paid, and the ledger no longer remembers: \
         {}; ask their payees, and then remove them, or add --again to pay them anyway{alike}",
        numbers(doubtful)
    );
    Ok(())
}

fn numbers(mut transfers: Vec<&Transfer>) -> String {
    transfers.sort_by_key(|transfer| transfer.line);
    transfers.iter().map(|transfer| transfer.line.to_string()).collect::<Vec<_>>().join(", ")
}
