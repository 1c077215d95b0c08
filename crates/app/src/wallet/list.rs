//! A file of transfers, for staking many volunteers or crediting many users at once.

use anyhow::{Context, bail};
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

/// Why a list is refused.
#[derive(Debug, thiserror::Error)]
#[error("nothing was sent, because {reason}")]
pub(super) struct Repeated {
    reason: String,
    /// The payments that each account for one of the lines that it names.
    pub payments: Vec<Entry>,
}

/// A transfer cannot be taken back, so a list that is run twice, or again after it stopped, is refused.
pub(super) fn ensure_unsent(transfers: &[Transfer], history: &[Entry]) -> Result<(), Repeated> {
    // A list may have equal lines, and one payment accounts for only one of them.
    let mut unsent: Vec<_> = transfers.iter().collect();
    let mut payments = Vec::new();
    let mut surplus = Vec::new();
    let [sent, doubtful] = [Outcome::Done, Outcome::Unknown].map(|outcome| {
        let mut lines = Vec::new();
        for entry in history.iter().filter(|entry| entry.outcome == outcome) {
            if let Some(place) = unsent.iter().position(|line| line.event() == entry.event) {
                lines.push(unsent.remove(place));
                payments.push(entry.clone());
            } else if outcome == Outcome::Done {
                surplus.push(entry.event);
            }
        }
        lines
    });
    if payments.is_empty() {
        return Ok(());
    }
    unsent.retain(|line| payments.iter().any(|entry| entry.event == line.event()));
    let overpaid: Vec<_> = transfers.iter().filter(|it| surplus.contains(&it.event())).collect();
    // One refusal names them all, since the `--again` that it advises lifts the check for every line.
    let mut reasons = Vec::new();
    if !sent.is_empty() {
        reasons.push(format!(
            "these lines were already sent in the last day: {}; \
             remove them, or add --again to pay them twice",
            numbers(sent)
        ));
    }
    if !doubtful.is_empty() {
        reasons.push(format!(
            "these lines may have been paid, and the ledger no longer remembers: {}; \
             ask their payees, and remove those that were paid, since --again pays them anyway",
            numbers(doubtful)
        ));
    }
    let mut reason = reasons.join(". Also, ");
    if !overpaid.is_empty() {
        reason += ". These have been sent more than once already: ";
        reason += &numbers(overpaid);
    }
    if !unsent.is_empty() {
        reason += ". These equal lines were not sent, and will need --again, so keep them: ";
        reason += &numbers(unsent);
    }
    Err(Repeated { reason, payments })
}

fn numbers(mut transfers: Vec<&Transfer>) -> String {
    transfers.sort_by_key(|transfer| transfer.line);
    transfers.iter().map(|transfer| transfer.line.to_string()).collect::<Vec<_>>().join(", ")
}
