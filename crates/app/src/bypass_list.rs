//! Reads bypass rules from what people type or paste.
//!
//! Any word is a valid top-level domain, and lists in other formats are full of hosts that must not go directly. So a
//! word counts only where it can mean nothing else.

use std::str::FromStr;

use anyhow::{bail, ensure};
use tollgate_client::known_suffix;
use tollgate_protocol::HostRule;

/// A name has at most 253 characters, each of which may take 4 bytes before it is put in Punycode.
const MAX_WORD_BYTES: usize = 1024;

/// Domains and ranges as people type them: parted by commas, semicolons, spaces or lines.
#[derive(Clone, Debug)]
pub(crate) struct BypassList(pub Vec<HostRule>);

/// What one word says.
pub(crate) enum Word {
    Rule(HostRule),
    /// A name with no dot, such as `news`, which may as well be a heading or part of a sentence.
    Bare(String),
}

impl FromStr for Word {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        ensure!(text.len() <= MAX_WORD_BYTES, "`{text:.40}…` is too long for a domain");
        let rule = text.parse()?;
        let HostRule::Domain(domain) = &rule else { return Ok(Self::Rule(rule)) };
        ensure!(
            !domain.starts_with('-') && !text.starts_with(".."),
            "`{text}` is not a domain; a bypass list has no bullets or exceptions"
        );
        let has_dot = domain.contains('.') || text.trim_start_matches('*').starts_with('.');
        let is_country = text.chars().count() == 2
            && text.chars().all(char::is_lowercase)
            && is_top_level(domain);
        if has_dot || is_country || text.starts_with("xn--") || text == "localhost" {
            Ok(Self::Rule(rule))
        } else {
            Ok(Self::Bare(domain.clone()))
        }
    }
}

impl FromStr for BypassList {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let items = text.split(|letter| is_comma(letter) || "\r\n".contains(letter));
        let items = items.map(|item| Vec::from_iter(item.split_whitespace()));
        // A line such as `lan,news` is neither a sentence nor a pasted file.
        let is_deliberate =
            !text.trim().contains(['\r', '\n']) && items.clone().all(|words| words.len() <= 1);
        let mut rules = Vec::new();
        for words in items {
            if let [address, next, ..] = words[..]
                && address.parse::<std::net::IpAddr>().is_ok()
            {
                bail!(
                    "`{address} {next:.100}` looks like a line of a hosts file; put each rule on its own line"
                );
            }
            for word in words {
                rules.push(match word.parse()? {
                    Word::Rule(rule) => rule,
                    Word::Bare(domain) if is_deliberate => HostRule::Domain(domain),
                    Word::Bare(_) => bail!(doubt(word)),
                });
            }
        }
        Ok(Self(rules))
    }
}

/// A rule on each line, written so that it is read back as it is.
pub(crate) fn lines(rules: &[HostRule]) -> String {
    let line = |rule: &HostRule| match rule.to_string().parse() {
        Ok(Word::Bare(domain)) => format!(".{domain}"),
        _ => rule.to_string(),
    };
    Vec::from_iter(rules.iter().map(line)).join("\n")
}

/// What to say of a [bare](Word::Bare) word.
pub(crate) fn doubt(word: &str) -> String {
    format!(
        "`{word}` may be only a word; to reach every site under that name directly, write `.{word}`"
    )
}

pub(crate) fn is_comma(letter: char) -> bool {
    ",;،؛，；、".contains(letter)
}

/// It asks about a name under it, since some countries are listed only by a wildcard or by their second levels.
pub(crate) fn is_top_level(domain: &str) -> bool {
    known_suffix(&format!("co.{domain}")).is_some()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(typed: &str) -> anyhow::Result<Vec<String>> {
        Ok(typed.parse::<BypassList>()?.0.iter().map(HostRule::to_string).collect())
    }

    #[test]
    fn a_bypass_list_is_read_however_its_items_are_parted() {
        let rules = read(" Bank.example, *.ir،.рф\r\n\r\n10.1.0.0/16；qq.example,").unwrap();
        assert_eq!(rules, ["bank.example", "ir", "xn--p1ai", "10.1.0.0/16", "qq.example"]);
        assert_eq!(read("lan, News").unwrap(), ["lan", "news"]);
        let error = read("a.example, https://b.example/").unwrap_err();
        assert!(error.to_string().starts_with("`https://b.example/` is not"), "{error}");
    }

    #[test]
    fn pasted_words_are_not_taken_for_domains() {
        for pasted in [
            "Sites to keep direct in my country",
            "paper.example ; local news",
            "News\npaper.example",
            "0.0.0.0 tracker.example",
            "DOMAIN-SUFFIX,a.example,PROXY\nDOMAIN-SUFFIX,b.example,DIRECT",
            "ir,-exile.ir",
        ] {
            assert!(read(pasted).is_err(), "{pasted}");
        }
    }

    #[test]
    fn a_list_that_the_page_shows_is_read_back_unchanged() {
        let BypassList(rules) = "news,ir,nas,рф,a.example,10.0.0.1".parse().unwrap();
        assert_eq!(lines(&rules).parse::<BypassList>().unwrap().0, rules);
    }
}
