//! Bypass lists in files, such as those that are published for a whole country.

use std::path::Path;

use anyhow::{Context, ensure};
use tollgate_platform::text;
use tollgate_protocol::HostRule;

use crate::device::BypassList;

/// About a million rules.
const MAX_BYTES: u64 = 16 << 20;

/// Its domains and ranges. A `#` begins a comment.
pub(crate) fn read(file: &Path) -> anyhow::Result<Vec<HostRule>> {
    let size = file.metadata().map_or(0, |metadata| metadata.len());
    ensure!(size <= MAX_BYTES, "the bypass list {} has over 16 MiB", file.display());
    let mut rules = Vec::new();
    for (line, number) in text::read(file)?.lines().zip(1..) {
        // An old Mac ends its lines with CR alone.
        for line in line.split('\r') {
            let listed = line.split_once('#').map_or(line, |(listed, _)| listed);
            let place = || format!("line {number} of the bypass list {}", file.display());
            rules.extend(listed.parse::<BypassList>().with_context(place)?.0);
        }
    }
    Ok(rules)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_is_read_as_editors_save_it_and_a_bad_line_is_named() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let saved = "\u{feff}# Banks\r\nBank.example # mine\r\n\r\n 10.1.0.0/16\t\r# and\r.ir";
        std::fs::write(&file, saved).unwrap();
        let rules = Vec::from_iter(read(file.path()).unwrap().iter().map(HostRule::to_string));
        assert_eq!(rules, ["bank.example", "10.1.0.0/16", "ir"]);
        std::fs::write(&file, "ir\n\nhttps://b.example/\n").unwrap();
        let error = format!("{:#}", read(file.path()).unwrap_err());
        assert!(error.starts_with("line 3 of") && error.contains("b.example"), "{error}");
    }
}
