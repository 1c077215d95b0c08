//! Records that the ledger shares with its snapshots.
//!
//! Claims touch every page of channels within a second, and a snapshot takes several to write. So a shared page is
//! not copied when it is first changed. Its changed records are kept beside it, and go in once it is no longer shared.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

/// 72 KiB of channels, and 20,000 pages for a clone of 20 million.
pub const PAGE: usize = 1024;
/// Beyond this, a copy of the page is quicker than keeping them in order.
const MOST_CHANGES: usize = PAGE / 8;

/// Up to [`PAGE`] records. It is encoded as a list of them.
#[derive(Clone, Debug)]
pub struct Page<R> {
    records: Arc<Vec<R>>,
    /// What takes the place of some of those, in order of offset.
    changes: Vec<(usize, R)>,
}

impl<R> Page<R> {
    pub fn new(first: R) -> Self {
        Self { records: Arc::new(vec![first]), changes: Vec::new() }
    }

    pub fn len(&self) -> usize {
        self.records.len()
    }

    pub fn get(&self, offset: usize) -> Option<&R> {
        match self.change_of(offset) {
            Ok(place) => Some(&self.changes[place].1),
            Err(_) => self.records.get(offset),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &R> {
        (0..).map_while(|offset| self.get(offset))
    }

    fn change_of(&self, offset: usize) -> Result<usize, usize> {
        self.changes.binary_search_by_key(&offset, |(changed, _)| *changed)
    }
}

impl<R: Clone> Page<R> {
    pub fn get_mut(&mut self, offset: usize) -> Option<&mut R> {
        if Arc::strong_count(&self.records) == 1 || self.changes.len() == MOST_CHANGES {
            return self.unshare().get_mut(offset);
        }
        let place = match self.change_of(offset) {
            Ok(place) => place,
            Err(place) => {
                self.changes.insert(place, (offset, self.records.get(offset)?.clone()));
                place
            }
        };
        Some(&mut self.changes[place].1)
    }

    pub fn push(&mut self, record: R) {
        let records = self.unshare();
        // A copied page has no room to spare, and doubling it would overshoot.
        records.reserve_exact((records.len() + 1).next_power_of_two() - records.len());
        records.push(record);
    }

    pub fn pop(&mut self) -> Option<R> {
        self.unshare().pop()
    }

    fn unshare(&mut self) -> &mut Vec<R> {
        let records = Arc::make_mut(&mut self.records);
        if !self.changes.is_empty() {
            for (offset, record) in std::mem::take(&mut self.changes) {
                records[offset] = record;
            }
        }
        records
    }
}

impl<R: BorshSerialize> BorshSerialize for Page<R> {
    fn serialize<To: Write>(&self, to: &mut To) -> io::Result<()> {
        (self.len() as u32).serialize(to)?;
        self.iter().try_for_each(|record| record.serialize(to))
    }
}

impl<R: BorshDeserialize> BorshDeserialize for Page<R> {
    fn deserialize_reader<From: Read>(from: &mut From) -> io::Result<Self> {
        let mut records = Vec::deserialize_reader(from)?;
        records.shrink_to_fit();
        Ok(Self { records: Arc::new(records), changes: Vec::new() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shared_page_is_copied_only_after_many_changes_and_each_clone_encodes_what_it_saw() {
        let mut model = Vec::from_iter(0..PAGE as u32);
        let mut page: Page<u32> = borsh::from_slice(&borsh::to_vec(&model).unwrap()).unwrap();
        let mut clones = Vec::new();
        for step in 0..2 * MOST_CHANGES {
            clones.push((page.clone(), model.clone()));
            let offset = step * 389 % PAGE;
            *page.get_mut(offset).unwrap() += 5000;
            model[offset] += 5000;
            assert_eq!(Arc::ptr_eq(&page.records, &clones[0].0.records), step < MOST_CHANGES);
        }
        assert_eq!(page.get_mut(PAGE), None);
        for (clone, seen) in clones {
            assert_eq!(borsh::to_vec(&clone).unwrap(), borsh::to_vec(&seen).unwrap());
        }

        assert!(!page.changes.is_empty());
        page.get_mut(0);
        assert!(page.changes.is_empty());
        assert_eq!(*page.records, model);
    }
}
