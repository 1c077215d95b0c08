//! A file of transfers, for staking many volunteers or crediting many users at once.

use anyhow::{Context, bail, ensure};
use tollgate_protocol::Amount;
use tollgate_wallet::Transfer;

use super::recipient::Recipient;
use crate::sheet::{is_error_cell, is_invisible};

/// Reads an account and an amount from each line, as an editor or a spreadsheet saves them. `#` starts a comment.
/// One bad line fails them all.
pub(super) fn parse(text: &str) -> anyhow::Result<Vec<(Recipient, Transfer)>> {
    let mut transfers = Vec::new();
    for (line, text) in (1..).zip(text.replace("\r\n", "\n").split(['\n', '\r'])) {
        if let Some(error) = spreadsheet_error(text) {
            bail!(
                "nothing was sent, because of line {line}: `{error}` is a spreadsheet's error, not an account; \
                 if the line is a comment, put a space after the `#`"
            );
        }
        let is_row = || {
            text.split('#').skip(1).any(|rest| rest.trim_start().starts_with(char::is_numeric))
                || text.split(is_separator).any(|cell| Recipient::parse(cell).is_ok())
        };
        let text = text.split('#').next().unwrap_or_default().trim_matches(is_separator);
        // Every account has a digit, so a heading that has none is no mistyped payment.
        let is_heading = transfers.is_empty() && !text.contains(char::is_numeric) && !is_row();
        if text.is_empty() || is_heading {
            continue;
        }
        let read = || {
            let Some((to, amount)) = text.split_once(is_separator) else {
                bail!("expected an account and an amount; a comment begins with `#`");
            };
            let to = Recipient::parse(to).context("the account comes first")?;
            let amount = amount.trim_start_matches(is_separator);
            ensure!(
                !amount.contains([',', ';', '\t', '|']),
                "`{amount}` is not one amount: write a fraction with a point, as in 1.5GB, leave thousands \
                 ungrouped, and put `#` before anything that follows"
            );
            let amount = amount.parse().with_context(|| format!("`{amount}`"))?;
            Ok((to, Transfer { line, to: to.account, amount }))
        };
        transfers
            .push(read().with_context(|| format!("nothing was sent, because of line {line}"))?);
    }
    ensure!(
        !transfers.is_empty(),
        "nothing was sent, because no line has an account and an amount"
    );
    Ok(transfers)
}

/// A first cell that is an error in any language, or that begins like one and is followed by an amount, or by
/// such an error.
fn spreadsheet_error(line: &str) -> Option<&str> {
    let mut cells = line.split(is_separator).filter(|cell| !cell.is_empty());
    let first = cells.next()?;
    let word = first.strip_prefix('#')?;
    let is_capitals = word.starts_with(char::is_alphabetic) && !word.contains(char::is_lowercase);
    // An amount may be in several parts, as in `1 500,5 MB`.
    let rest = Vec::from_iter(cells.take(8));
    let is_amount =
        |text: &str| text.split('#').next().unwrap_or_default().parse::<Amount>().is_ok();
    let has_amount = (1..=rest.len()).any(|parts| is_amount(&rest[..parts].concat()));
    let has_error = rest.first().is_some_and(|&second| second == first || is_error_cell(second));
    let is_in_table = line.split_once(first).is_some_and(|(_, rest)| !rest.starts_with(' '));
    let has_figure = is_in_table && rest.first().is_some_and(|it| it.starts_with(char::is_numeric));
    let is_row = (has_amount || has_figure || has_error) && Recipient::parse(word).is_err();
    (is_error_cell(first) || is_capitals && is_row).then_some(first)
}

/// Quotes count too.
fn is_separator(character: char) -> bool {
    is_invisible(character) || matches!(character, ',' | ';' | '|' | '"')
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::AccountId;

    use super::*;

    const PAYEE: AccountId = AccountId([7; 32]);

    fn read(text: &str) -> anyhow::Result<Vec<Transfer>> {
        let lines = parse(&text.replace('@', &PAYEE.to_bech32m()))?;
        Ok(lines.into_iter().map(|(_, transfer)| transfer).collect())
    }

    #[test]
    fn a_list_is_read_as_editors_and_spreadsheets_save_it() {
        for text in [
            "# stakes\n@ 1.5GB\n",
            "#TODO\n@ 1.5GB\n#@,2GB",
            "#TODO #URGENT 2 more\n@ 1.5GB\n",
            "account,amount # for 2027\n@ 1.5GB\n",
            "# stakes\r@ 1.5GB\r",
            "account,amount\r\n@,1.5GB\r\n,\r\n",
            "sep=;\n\"@\";\"1.5 GB\";;",
            "\n\u{200e}@\t1.5\u{a0}gb # for a relay",
        ] {
            let transfer = Transfer { line: 2, to: PAYEE, amount: Amount(1_500_000_000) };
            assert_eq!(read(text).unwrap(), [transfer], "{text:?}");
        }
    }

    #[test]
    fn a_list_that_pays_nobody_or_is_unclear_is_refused() {
        for (text, reason) in [
            ("", "no line has"),
            ("# @ 1GB\naccount,amount\n", "no line has"),
            ("@,1,5GB", "line 1: `1,5GB` is not one amount"),
            ("@ 1GB\n@,\"1,000MB\"", "line 2: `1,000MB` is not one amount"),
            ("@ 1GB @ 1GB", "line 1"),
            ("@ 1GB\nand the rest", "line 2"),
            ("@,1GB\n#¡REF!,5GB", "line 2: `#¡REF!`"),
            ("@ 500", "line 1: `500`"),
            ("@,1GB\n#N/A,2GB", "line 2: `#N/A` is a spreadsheet's error"),
            ("\"#REF!\";#REF!\n@;1GB", "line 1: `#REF!`"),
            ("@,1GB\n#NV\t2GB", "line 2: `#NV`"),
            ("@,1GB\n#YOK,2MB,# Ali", "line 2: `#YOK`"),
            ("@,1GB\n#YOK;2 MB;Ali", "line 2: `#YOK`"),
            ("@,1GB\n#YOK,#YOK", "line 2: `#YOK`"),
            ("@,1GB\n#YOK;1,5 GB", "line 2: `#YOK`"),
            ("@,1GB\n#YOK,\"1 500 MB\",Ali", "line 2: `#YOK`"),
            ("Order #12,#N/A,7MB\n@,1GB", "line 1"),
            ("@,1GB\n#YOK;1.500.000 kB", "line 2: `#YOK`"),
            ("@,1GB\n#YOK\t500", "line 2: `#YOK`"),
            ("Order # 12,#N/A,7MB\n@,1GB", "line 1"),
            ("Order #A,@,7MB\n@,1GB", "line 1"),
            ("Order #12,@,7MB\n@,1GB", "line 1"),
        ] {
            let told = format!("{:#}", read(text).unwrap_err());
            assert!(told.contains(reason), "{told}");
        }
    }
}
