//! Bypass lists in files, such as those that are published for a whole country.
//!
//! A line has one rule and nothing else. Any other line refuses the whole file, since it may be an exception to the
//! other lines, or show that they list what must *not* go directly.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use tollgate_platform::files::FileError;
use tollgate_platform::text;
use tollgate_protocol::HostRule;

use crate::bypass_list::{Word, doubt, is_comma, is_top_level};

/// About a million rules.
pub(crate) const MAX_BYTES: usize = 16 << 20;

/// Its domains and ranges. A `#` begins a comment.
pub(crate) fn read(file: &Path) -> anyhow::Result<Vec<HostRule>> {
    let mut bytes = Vec::new();
    File::open(file)
        .and_then(|file| file.take(MAX_BYTES as u64 + 1).read_to_end(&mut bytes))
        .map_err(FileError::at(file))?;
    ensure!(bytes.len() <= MAX_BYTES, "the bypass list {} has over 16 MiB", file.display());
    let text = text::decode(&bytes).map_err(FileError::at(file))?;
    let mut rules = Vec::new();
    // An old Mac ends its lines with CR alone.
    for (line, number) in text.lines().flat_map(|line| line.split('\r')).zip(1..) {
        let place = || format!("line {number} of the bypass list {}", file.display());
        let Some(word) = only_word(line).with_context(place)? else { continue };
        match word.parse().with_context(place)? {
            Word::Rule(rule) => rules.push(rule),
            // Published lists have such lines, and leaving one out changes the meaning of no other.
            Word::Bare(domain) if is_top_level(&domain) => {
                tracing::warn!("{} is ignored: {}", place(), doubt(word));
            }
            Word::Bare(_) => bail!("{}: {}, or else put # before it", place(), doubt(word)),
        }
    }
    Ok(rules)
}

/// What a line has besides its comment, and the empty cells that a spreadsheet adds.
fn only_word(line: &str) -> anyhow::Result<Option<&str>> {
    let is_separator = |letter: char| letter.is_whitespace() || is_comma(letter);
    let (listed, comment) = line.split_once('#').unwrap_or((line, ""));
    let word = listed.trim_end_matches(is_separator).trim_start();
    if word.is_empty() {
        return Ok(None);
    }
    // Such as `example.org##.banner`, or `example.org#@#.banner`.
    let is_adblock =
        listed.ends_with(word) && comment.trim_start_matches(['@', '?', '$', '%']).starts_with('#');
    ensure!(
        !is_adblock && !word.contains(is_separator),
        "`{:.100}` is not one domain or range; put each on its own line, and # before a title or a comment",
        line.trim()
    );
    Ok(Some(word))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rules_in(saved: &str) -> Result<Vec<String>, String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, saved).unwrap();
        let rules = read(file.path()).map_err(|error| format!("{error:#}"))?;
        Ok(rules.iter().map(HostRule::to_string).collect())
    }

    #[test]
    fn a_list_is_read_as_editors_save_it_and_a_bad_line_is_named() {
        let saved = "\u{feff}# Banks\r\nBank.example # mine\r\n\r\n 10.1.0.0/16\t\r# and\r.ir";
        assert_eq!(rules_in(saved).unwrap(), ["bank.example", "10.1.0.0/16", "ir"]);
        let error = rules_in("ir\n\nhttps://b.example/\n").unwrap_err();
        assert!(error.starts_with("line 3 of") && error.contains("b.example"), "{error}");
        assert!(rules_in("ir\r\rtwo words\r").unwrap_err().starts_with("line 3 of"));
    }

    #[test]
    fn a_line_of_another_format_refuses_the_file_by_its_number() {
        for line in [
            "Sites to keep direct in my country",
            "Blocked",
            "paper.example ; local news",
            "; exile.example",
            ";exile.example",
            "// exile.example",
            "!exile.ir",
            "-exile.ir",
            "- exile.example",
            "except exile.ir",
            "...news",
            "0.0.0.0 tracker.example",
            "127.0.0.1\tlocalhost",
            "server=/a.example/114.114.114.114",
            "[AutoProxy 0.2.9]",
            "W0F1dG9Qcm94eSAwLjIuOV0KISBDaGVja3N1bTog",
            "||exile.example^",
            "@@||bank.example",
            "exile.example##.banner",
            "exile.example#@#.banner",
            "payload:",
            "DOMAIN-SUFFIX,exile.example,PROXY",
            "DOMAIN-KEYWORD,news",
            "full:a.example",
            "a.example @!cn",
            "domain,country",
            "bank.example,in",
            "1.0.1.0,1.0.3.255",
            "1.0.1.0 255.255.255.0",
        ] {
            let error = rules_in(&format!("ir\n{line}\nbank.example\n")).expect_err(line);
            assert!(error.starts_with("line 2 of"), "{error}");
        }
    }

    #[test]
    fn a_heading_is_no_top_level_domain_but_a_countrys_code_is() {
        let saved =
            "News\ntop\nIT\n中国\nir\nnp\nza\nрф\n.shop\n*.lan\nlocalhost#mine\na.example;;\n,,\n";
        let rules = ["ir", "np", "za", "xn--p1ai", "shop", "lan", "localhost", "a.example"];
        assert_eq!(rules_in(saved).unwrap(), rules);
    }

    #[cfg(unix)]
    #[test]
    fn a_file_with_no_end_is_refused() {
        assert!(read("/dev/zero".as_ref()).unwrap_err().to_string().contains("over 16 MiB"));
    }
}
