//! The account that a transfer goes to. Credit sent to a mistyped one is gone for good.

use std::io::IsTerminal;

use anyhow::ensure;
use tollgate_protocol::{AccountId, AccountState, BadAccount};
use tollgate_uplink::Uplink;

use super::retry;
use crate::output::{Output, error_line};

/// An account as it was typed.
#[derive(Clone, Copy)]
pub(super) struct Recipient {
    pub account: AccountId,
    is_hex: bool,
}

impl Recipient {
    pub fn parse(text: &str) -> Result<Self, BadAccount> {
        Ok(Self { account: AccountId::parse(text)?, is_hex: text.parse::<AccountId>().is_ok() })
    }

    /// Warns of an account that neither a checksum nor the ledger vouches for. A person at a terminal
    /// is asked whether to go on, and a script is not.
    pub async fn check(self, uplink: &Uplink, output: Output) -> anyhow::Result<AccountId> {
        let Self { account, is_hex } = self;
        let read = || uplink.account(account);
        if !is_hex || retry("Reading the account", read).await? != AccountState::default() {
            return Ok(account);
        }
        error_line(format_args!(
            "warning: the ledger has no record of account {account}. Hexadecimal has no checksum, \
             and credit sent to a mistyped account is lost. The `tollgate1…` form is safe."
        ));
        if !output.json && std::io::stdin().is_terminal() && std::io::stdout().is_terminal() {
            error_line("Type `yes` to send it anyway.");
            let mut answer = String::new();
            std::io::stdin().read_line(&mut answer)?;
            ensure!(answer.trim() == "yes", "nothing was sent");
        }
        Ok(account)
    }
}
