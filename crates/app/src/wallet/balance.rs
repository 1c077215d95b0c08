//! `tollgate wallet balance`: where the credit is, and how sure that is.

use anyhow::bail;
use serde_json::json;
use tollgate_protocol::{AccountId, AccountState, Amount, Role};
use tollgate_uplink::Uplink;
use tollgate_wallet::{Balance, Statement};

use crate::output::Output;

/// For a key whose notes and channels are not looked for.
pub fn show_account(
    id: AccountId,
    account: AccountState,
    uplink: &Uplink,
    output: Output,
) -> anyhow::Result<()> {
    let balance = Balance { account: account.balance, ..Balance::default() };
    let lines = describe(id, balance, ", besides any notes and channels", &account, uplink);
    let value = json!({ "account": id, "total": balance.total(), "where": balance, "bonds": account.bonds });
    output.show(&value, lines.join("\n"))
}

pub fn show(
    id: AccountId,
    statement: Statement,
    uplink: &Uplink,
    output: Output,
) -> anyhow::Result<()> {
    let Statement { account, balance, is_saved, as_of, allowances } = statement;
    let Some(balance) = balance else {
        bail!(
            "the balance is not known yet, since this folder's data may be behind the ledger; a client or prober \
             that is running catches up by itself, and so does `tollgate wallet restore`. Account {} has {}, \
             besides any notes and channels. Before a restore, stop every other client of this key, or \
             validators can link the account to its next channels",
            id.to_bech32m(),
            account.balance
        );
    };
    let is_bound = balance.total() > balance.account;
    let scope = if is_bound { " at most" } else { " in all" };
    let mut lines = describe(id, balance, scope, &account, uplink);
    if is_bound {
        let when = as_of
            .map_or("when its client or prober last ran".into(), |time| time.utc().to_string());
        lines.push(if is_saved {
            format!("All but the account is as of {when}.")
        } else {
            "What another device with this seed phrase has spent may not be counted yet.".into()
        });
    }
    lines.extend(allowances.iter().map(super::allowances::describe));
    let value = json!({
        "allowances": allowances,
        "account": id,
        "total": balance.total(),
        "where": balance,
        "bonds": account.bonds,
        "at_most": is_bound,
        "as_of_ms": as_of,
    });
    output.show(&value, lines.join("\n"))
}

pub fn describe_bonds(account: &AccountState, uplink: &Uplink) -> impl Iterator<Item = String> {
    account.bonds.iter().map(|bond| {
        let role = format!("{:?}", bond.role).to_lowercase();
        let returns = bond.returns.and_then(|epoch| uplink.start_of(epoch));
        let returns = returns.map(|time| format!(", and returning at about {}", time.utc()));
        let lent = match bond.lent {
            Amount::ZERO => String::new(),
            lent => format!(" ({lent} of it is its sponsor's)"),
        };
        let staked =
            format!("{:>10}  staked as a {role}{lent}{}", bond.stake, returns.unwrap_or_default());
        match bond.earned {
            Amount::ZERO => staked,
            earned if bond.role == Role::Relay => {
                format!("{staked}\n{earned:>10}  earned, and kept until late probers have reported")
            }
            earned => {
                format!("{staked}\n{earned:>10}  earned, and counted as stake until collected")
            }
        }
    })
}

fn describe(
    id: AccountId,
    balance: Balance,
    scope: &str,
    account: &AccountState,
    uplink: &Uplink,
) -> Vec<String> {
    let mut lines = vec![
        format!("Account {}", id.to_bech32m()),
        format!("{:>10}  of credit{scope}", balance.total()),
    ];
    let parts = [
        (balance.account, "in the account"),
        (balance.notes, "in anonymous notes and purses"),
        (balance.channels, "prepaid at relays"),
        (balance.returning, "coming back from relays"),
    ];
    for (amount, place) in parts {
        if amount > Amount::ZERO {
            lines.push(format!("{amount:>10}  {place}"));
        }
    }
    lines.extend(describe_bonds(account, uplink));
    lines
}
