//! The orders for which the [`Inbox`](super::Inbox) has no room. They wait on disk, in pages, until one of a page's
//! orders is due for a look.

use std::collections::BTreeMap;

use tollgate_protocol::Timestamp;

use super::inbox::Watched;

/// A million orders, in about 300 MB. One look at each takes 6 days.
const MAX_PAGES: usize = 4096;

/// Orders, each with the time of its next look.
pub(super) type Page = Vec<(Watched, Timestamp)>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct PageId {
    /// When its first order is due.
    pub due: Timestamp,
    pub nonce: u64,
}

pub(super) struct Overflow {
    /// The pages that are only in memory.
    pub unsaved: BTreeMap<PageId, Page>,
    /// The pages that are on disk, each with its orders once those have been read back.
    pub saved: BTreeMap<PageId, Option<Page>>,
    /// The pages on disk whose orders are back in the inbox.
    pub spent: Vec<PageId>,
    max_pages: usize,
    was_crowded: bool,
}

impl Default for Overflow {
    fn default() -> Self {
        Self::new(MAX_PAGES)
    }
}

impl Overflow {
    pub fn new(max_pages: usize) -> Self {
        Self {
            unsaved: BTreeMap::new(),
            saved: BTreeMap::new(),
            spent: Vec::new(),
            max_pages,
            was_crowded: false,
        }
    }

    pub fn is_full(&self) -> bool {
        self.pages() >= self.max_pages
    }

    /// Whether it has been 3/4 full since it was last under half full.
    pub fn is_crowded(&mut self) -> bool {
        let least = if self.was_crowded { self.max_pages / 2 } else { self.max_pages / 4 * 3 };
        self.was_crowded = self.pages() >= least;
        self.was_crowded
    }

    fn pages(&self) -> usize {
        self.unsaved.len() + self.saved.len()
    }

    pub fn push(&mut self, page: Page) {
        if let Some(due) = page.iter().map(|(_, due)| *due).min() {
            self.unsaved.insert(PageId { due, nonce: tollgate_runtime::random() }, page);
        }
    }

    /// Takes a page that is due and in memory.
    pub fn pop(&mut self, now: Timestamp) -> Option<Page> {
        if let Some(first) = self.unsaved.first_entry().filter(|first| first.key().due <= now) {
            return Some(first.remove());
        }
        let (id, page) = self.saved.extract_if(.., |_, page| page.is_some()).next()?;
        self.spent.push(id);
        page
    }

    /// The page to read from disk, unless one that has been read is still waiting.
    pub fn wanted(&self, now: Timestamp) -> Option<PageId> {
        let first = self.saved.keys().next().copied();
        first.filter(|id| id.due <= now && self.saved.values().all(Option::is_none))
    }
}
