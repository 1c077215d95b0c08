//! Nothing that a document points to may quietly go away.

use std::fs;
use std::path::{Path, PathBuf};

use crate::repository;

#[test]
fn every_link_between_documents_leads_to_a_file_and_a_heading() {
    let mut links = 0;
    let mut broken = Vec::new();
    for page in pages() {
        for link in link_targets(&prose(&page)).filter(|link| !link.contains("://")) {
            let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
            let target = if file.is_empty() { page.clone() } else { page.with_file_name(file) };
            links += 1;
            if !target.exists() || !(anchor.is_empty() || has_heading(&target, anchor)) {
                broken.push(format!("{}: {link}", page.display()));
            }
        }
    }
    assert!(links > 100 && broken.is_empty(), "{broken:#?}");
}

#[test]
fn every_test_that_guards_a_promise_exists() {
    let sources = files(&repository().join("crates"), "rs");
    let code: String = sources.iter().map(|path| fs::read_to_string(path).unwrap()).collect();
    let page = prose(&repository().join("docs/promises.md"));
    let named: Vec<_> = code_spans(&page).filter(|name| name.matches('_').count() > 2).collect();
    let missing: Vec<_> =
        named.iter().filter(|name| !code.contains(&format!("fn {name}("))).collect();
    assert!(named.len() > 50 && missing.is_empty(), "docs/promises.md names {missing:?}");
}

#[test]
fn every_source_path_in_the_reference_pages_exists() {
    let is_source = |span: &&str| span.starts_with("crates/") || span.contains("/src/");
    let mut paths = 0;
    let mut missing = Vec::new();
    for page in files(&repository().join("docs"), "md") {
        for path in code_spans(&prose(&page)).filter(is_source) {
            paths += 1;
            if !repository().join("crates").join(path.trim_start_matches("crates/")).exists() {
                missing.push(format!("{}: {path}", page.display()));
            }
        }
    }
    assert!(paths > 20 && missing.is_empty(), "{missing:#?}");
}

#[test]
fn every_page_and_journal_entry_is_in_its_index() {
    for folder in ["docs", "journal"].map(|name| repository().join(name)) {
        let index = prose(&folder.join("README.md"));
        let mut unlisted = files(&folder, "md");
        unlisted.retain(|page| !page.ends_with("README.md"));
        unlisted.retain(|page| !link_targets(&index).any(|link| folder.join(link) == *page));
        assert!(unlisted.is_empty(), "{unlisted:#?}");
    }
}

fn pages() -> Vec<PathBuf> {
    let top = ["README.md", "CONTRIBUTING.md", "CHANGELOG.md", "SECURITY.md"];
    let mut pages = top.map(|name| repository().join(name)).to_vec();
    pages.extend(files(&repository().join("docs"), "md"));
    pages.extend(files(&repository().join("journal"), "md"));
    pages
}

fn files(folder: &Path, extension: &str) -> Vec<PathBuf> {
    let mut found = Vec::new();
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            found.extend(files(&path, extension));
        } else if path.extension().is_some_and(|own| own == extension) {
            found.push(path);
        }
    }
    found
}

/// A page without its fenced blocks.
fn prose(page: &Path) -> String {
    fs::read_to_string(page).unwrap().split("```").step_by(2).collect()
}

fn code_spans(prose: &str) -> impl Iterator<Item = &str> {
    prose.split('`').skip(1).step_by(2)
}

fn link_targets(prose: &str) -> impl Iterator<Item = &str> {
    prose.split("](").skip(1).filter_map(|rest| rest.split(')').next())
}

/// Whether GitHub gives one of the page's headings this anchor.
fn has_heading(page: &Path, anchor: &str) -> bool {
    let anchor_of = |heading: &str| {
        let mut text = heading.trim_start_matches('#').trim().to_lowercase();
        text.retain(|letter| letter.is_alphanumeric() || " -_".contains(letter));
        text.replace(' ', "-")
    };
    prose(page).lines().any(|line| line.starts_with('#') && anchor_of(line) == anchor)
}
