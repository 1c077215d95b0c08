//! The account that a transfer goes to. Credit sent to a mistyped one is gone for good.

use std::io::IsTerminal;

use anyhow::{Context, bail, ensure};
use tollgate_protocol::{AccountId, BadAccount, Query, Transaction, TxResult};
use tollgate_uplink::{CallError, Uplink};
use tollgate_wallet::retry;

use crate::output::{Output, error_line};

/// An account as it was typed.
#[derive(Clone, Copy)]
pub struct Recipient {
    pub account: AccountId,
    is_hex: bool,
}

impl Recipient {
    pub fn parse(text: &str) -> Result<Self, BadAccount> {
        Ok(Self { account: AccountId::parse(text)?, is_hex: text.parse::<AccountId>().is_ok() })
    }
}

/// Warns of each account that neither a checksum nor the ledger vouches for. A person at a terminal
/// is asked whether to go on, and a script is not.
pub async fn check(
    recipients: &[Recipient],
    uplink: &Uplink,
    output: Output,
) -> anyhow::Result<()> {
    let unchecked: Vec<_> = recipients.iter().filter(|it| it.is_hex).map(|it| it.account).collect();
    let mut is_any_unknown = false;
    for accounts in unchecked.chunks(Transaction::MAX_ITEMS) {
        let read = || uplink.submit(Transaction::query(Query::Accounts(accounts.to_vec())));
        let answer = retry(read).await.context("nothing was sent")?;
        let TxResult::Accounts(states) = answer.result else { bail!(CallError::Forged) };
        for (account, _) in accounts.iter().zip(states).filter(|(_, it)| it.is_unused()) {
            is_any_unknown = true;
            error_line(format_args!(
                "warning: the ledger has no record of account {account}. Hexadecimal has no checksum, \
                 and credit sent to a mistyped account is lost. The `tollgate1…` form is safe."
            ));
        }
    }
    let is_attended =
        !output.json && std::io::stdin().is_terminal() && std::io::stdout().is_terminal();
    if is_any_unknown && is_attended {
        error_line("Type `yes` to send anyway.");
        let mut answer = String::new();
        std::io::stdin().read_line(&mut answer)?;
        ensure!(answer.trim() == "yes", "nothing was sent");
    }
    Ok(())
}
