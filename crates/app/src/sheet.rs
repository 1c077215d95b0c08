//! Gifts as a spreadsheet has them: a file of labels comes in, and a CSV table goes out.

use anyhow::ensure;
use tollgate_wallet::{CampaignError, Gifts, Kind, Row};

/// The first line of a table.
pub fn heading(gifts: &Gifts) -> &'static str {
    match gifts {
        Gifts::Campaign(campaign) if campaign.order.allowance.is_some() => {
            "number,label,amount,state,link,periods"
        }
        Gifts::Campaign(campaign) if campaign.order.kind == Kind::Volunteer => {
            "number,label,amount,state,link,relay"
        }
        _ => "number,label,amount,state,link",
    }
}

/// Reads a label from each line that is not empty, less the quotes and the empty cells that a spreadsheet adds.
/// A table is refused, since its titles and headings would be paid for too.
pub fn labels(text: &str) -> anyhow::Result<Vec<String>> {
    let is_padding = |character: char| {
        character.is_whitespace() || matches!(character, ',' | ';' | '\u{feff}' | '\u{1a}')
    };
    let bad = |why| CampaignError::BadOrder(why);
    let mut labels = Vec::new();
    for (number, line) in (1..).zip(text.replace("\r\n", "\n").split(['\n', '\r'])) {
        let line = line.trim_matches(is_padding);
        let visible = line.trim_start_matches(is_invisible);
        ensure!(
            !visible.strip_prefix("# ").is_some_and(|rest| rest.starts_with(char::is_numeric)),
            bad(format!(
                "line {number} may be a comment or a label; remove it, or put it in quotes"
            ))
        );
        ensure!(
            !is_error_cell(visible.trim_end_matches(is_invisible).trim_matches('"')),
            bad(format!("line {number} is a spreadsheet's error, `{line}`"))
        );
        if visible.starts_with("# ") || visible.starts_with("```") {
            continue;
        }
        ensure!(
            !line.starts_with('"') || line.matches('"').count() % 2 == 0,
            bad(format!("line {number} has a quote that it does not close; a label is one line"))
        );
        let cell = line.strip_prefix('"').and_then(|rest| rest.strip_suffix('"'));
        let cell = cell.filter(|cell| !cell.replace("\"\"", "").contains('"'));
        ensure!(
            cell.is_some() || !line.replace(", ", "").contains([',', ';', '\t']),
            bad(format!(
                "line {number} has several columns; keep only the labels' column, with no heading, or put the label in quotes"
            ))
        );
        let label = cell.map_or(line.into(), |cell| cell.trim().replace("\"\"", "\""));
        if !label.chars().all(is_invisible) && (number, &*label) != (1, "sep=") {
            labels.push(label);
        }
    }
    ensure!(!labels.is_empty(), bad("no line has a label".into()));
    Ok(labels)
}

/// White space, or a mark that right-to-left editors add.
pub fn is_invisible(character: char) -> bool {
    character.is_whitespace()
        || matches!(character, '\u{61c}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}' | '\u{feff}')
}

/// Whether a cell is like `#N/A`, `#REF!` or `#NAME?`. Spreadsheets translate these, so they are known by their shape.
pub fn is_error_cell(cell: &str) -> bool {
    let is_capitals =
        !cell.contains(|letter: char| letter.is_lowercase() || letter.is_whitespace());
    cell == "#NV"
        || cell.starts_with('#')
            && is_capitals
            && cell.contains(char::is_alphabetic)
            && cell.contains(['/', '!', '?'])
}

/// One line of a table. An apostrophe keeps a spreadsheet from running a label as a formula, also where it would
/// part cells at semicolons.
pub fn line(Row { number, label, amount, state, link, periods, relay }: &Row) -> String {
    let guard = |part: &str| {
        let start = part.trim_start_matches(|it: char| it.is_whitespace() || it == '"');
        let is_formula = start.starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠']);
        format!("{}{part}", if is_formula { "'" } else { "" })
    };
    let label = Vec::from_iter(label.split(';').map(guard)).join(";").replace('"', "\"\"");
    let link = link.as_deref().unwrap_or_default();
    let periods = periods.map(|periods| format!(",{periods}")).unwrap_or_default();
    let relay = relay.map(|it| it.map_or(",".into(), |id| format!(",{id}"))).unwrap_or_default();
    format!("{number},\"{label}\",{},{},{link}{periods}{relay}", amount.0, state.name())
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::Amount;
    use tollgate_wallet::State;

    use super::*;

    #[test]
    fn labels_are_read_as_editors_and_spreadsheets_save_them() {
        for text in [
            "Doe, Jane\nمینا \"M\"",
            "sep=;\r\n\"Doe, Jane\";;\r\n;;\r\n\"مینا \"\"M\"\"\"\r\n",
            "Doe, Jane\n\u{200f}\n\u{200b},\n\u{61c}\n\u{2067}\u{2069}\n\u{200f}# note\n# \u{200f}\nمینا \"M\"",
            "# for May, and June;\r Doe, Jane\u{a0}\r\"\"\rمینا \"M\"\r",
        ] {
            assert_eq!(labels(text).unwrap(), ["Doe, Jane", "مینا \"M\""], "{text:?}");
        }
        assert!(labels("a\n\"two\nlines\"").unwrap_err().to_string().contains("line 2"));
        for table in ["title\na,b", "title\na;b", "title\na\tb", "title\n\"a\",\"b\""] {
            assert!(labels(table).unwrap_err().to_string().contains("line 2 has several columns"));
        }
        assert!(labels(",\n").is_err());
        for unclear in ["a\n#N/A", "a\n\u{200f}#N/A", "a\n\"#REF!\"", "a\n# 12"] {
            assert!(labels(unclear).unwrap_err().to_string().contains("line 2"));
        }
        assert_eq!(labels("#12\n\"# 13\"\n#VIP").unwrap(), ["#12", "# 13", "#VIP"]);
    }

    #[test]
    fn a_label_stays_text_in_a_table() {
        for (label, cell) in [
            ("=1+1", "'=1+1"),
            ("+98 912", "'+98 912"),
            ("a;@b", "a;'@b"),
            ("a\",=b", "a\"\",=b"),
            ("a@b.org", "a@b.org"),
        ] {
            let label = label.into();
            let row = Row {
                number: 1,
                label,
                amount: Amount(2),
                state: State::Taken,
                link: None,
                periods: None,
                relay: None,
            };
            assert_eq!(line(&row), format!("1,\"{cell}\",2,taken,"));
        }
    }
}
