//! Binary hash trees, which let one certificate cover many items and a short path prove any one.
//!
//! Leaves, inner nodes and the root are hashed apart, and the root binds the number of leaves, so a
//! path proves an item's position as well as its presence. An odd node is carried up unchanged.

use borsh::BorshSerialize;

use crate::{Digest, parallel};

/// Every level of a tree, leaves first.
#[derive(Clone, Debug)]
pub struct Tree {
    levels: Vec<Vec<Digest>>,
}

impl Tree {
    /// The tree over these items, in order.
    pub fn new<T: BorshSerialize>(items: &[T]) -> Self {
        Self::over(items.iter().map(leaf).collect(), |pairs| pairs.iter().map(join).collect())
    }

    /// The same tree, hashed on several threads if it is large. For when everyone waits for it.
    pub fn new_parallel<T: BorshSerialize + Sync>(items: &[T]) -> Self {
        parallel::with_threads(items.len(), || {
            Self::over(parallel::map(items, leaf), |pairs| parallel::map(pairs, join))
        })
    }

    /// Makes it the tree over `items`, which differ from those that it was over only at these places.
    pub fn replace<T: BorshSerialize + Sync>(&mut self, items: &[T], mut places: Vec<usize>) {
        places.sort_unstable();
        let mut hashes = parallel::map(&places, |&place| leaf(&items[place]));
        for level in &mut self.levels {
            for (place, hash) in places.iter_mut().zip(hashes) {
                level[*place] = hash;
                *place /= 2;
            }
            places.dedup();
            hashes = parallel::map(&places, |&place| {
                level
                    .get(2 * place + 1)
                    .map_or(level[2 * place], |right| node(&level[2 * place], right))
            });
        }
    }

    /// What a certificate signs.
    pub fn root(&self) -> Digest {
        root(self.leaves(), self.top())
    }

    /// The path from one item to the root, if there is an item at that place.
    pub fn path(&self, index: usize) -> Option<Path> {
        self.levels[0].get(index)?;
        self.subtree_path(0, index)
    }

    /// The path from a run of `2^height` items, if there are so many runs. The last is shorter, and is empty if the tree is.
    pub fn subtree_path(&self, height: usize, number: usize) -> Option<Path> {
        let index = number.checked_mul(1 << height)?;
        let siblings = (self.levels.iter().enumerate().skip(height))
            .filter_map(|(height, level)| level.get((index >> height) ^ 1).copied());
        (index == 0 || index < self.levels[0].len()).then(|| Path {
            index: index as u64,
            leaves: self.leaves(),
            siblings: siblings.collect(),
        })
    }

    /// The tree over all the items of these trees.
    pub fn joining(trees: Vec<Self>) -> Self {
        let leaves = trees.into_iter().flat_map(|mut tree| tree.levels.swap_remove(0));
        Self::over(leaves.collect(), |pairs| pairs.iter().map(join).collect())
    }

    fn top(&self) -> Digest {
        self.levels.last().and_then(|level| level.first()).copied().unwrap_or(Digest::ZERO)
    }

    fn over(leaves: Vec<Digest>, join_all: impl Fn(&[[Digest; 2]]) -> Vec<Digest>) -> Self {
        let mut levels = vec![leaves];
        while let Some(level @ [_, _, ..]) = levels.last().map(Vec::as_slice) {
            let (pairs, odd) = level.as_chunks();
            let mut above = join_all(pairs);
            above.extend(odd);
            levels.push(above);
        }
        Self { levels }
    }

    fn leaves(&self) -> u64 {
        self.levels[0].len() as u64
    }
}

message! {
    /// Shows that an item is in a tree.
    pub struct Path {
        index: u64,
        leaves: u64,
        siblings: Vec<Digest>,
    }
}

impl Path {
    /// The item's place, from 0. [`Self::proves`] proves it too.
    pub fn index(&self) -> u64 {
        self.index
    }

    /// How many items the tree has, likewise.
    pub fn leaves(&self) -> u64 {
        self.leaves
    }

    /// Whether this path leads from the item to the root.
    pub fn proves<T: BorshSerialize>(&self, from: &T, to: Digest) -> bool {
        self.index < self.leaves && self.leads(0, leaf(from), to)
    }

    /// Whether this path leads to the root from a whole run of `2^height` items, which are those of `from`.
    pub fn proves_subtree(&self, height: usize, from: &Tree, to: Digest) -> bool {
        (self.index == 0 || self.index < self.leaves)
            && self.index.is_multiple_of(1 << height)
            && from.leaves() == (self.leaves - self.index).min(1 << height)
            && self.leads(height, from.top(), to)
    }

    /// This path within a subtree, and then that subtree's own.
    pub fn followed_by(mut self, outer: &Self) -> Self {
        self.siblings.extend(&outer.siblings);
        Self { index: outer.index + self.index, leaves: outer.leaves, siblings: self.siblings }
    }

    fn leads(&self, height: usize, mut hash: Digest, to: Digest) -> bool {
        let mut index = self.index >> height;
        let mut width = self.leaves.div_ceil(1 << height);
        let mut siblings = self.siblings.iter();
        while width > 1 {
            if index ^ 1 < width {
                let Some(sibling) = siblings.next() else { return false };
                hash = if index.is_multiple_of(2) {
                    node(&hash, sibling)
                } else {
                    node(sibling, &hash)
                };
            }
            index /= 2;
            width = width.div_ceil(2);
        }
        siblings.next().is_none() && root(self.leaves, hash) == to
    }
}

fn leaf<T: BorshSerialize>(item: &T) -> Digest {
    Digest::of("leaf", item)
}

fn node(left: &Digest, right: &Digest) -> Digest {
    Digest::of("node", &(left, right))
}

fn join([left, right]: &[Digest; 2]) -> Digest {
    node(left, right)
}

fn root(leaves: u64, top: Digest) -> Digest {
    Digest::of("root", &(leaves, top))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hurried_tree_is_the_same_tree() {
        let items: Vec<_> = (0..20_001u32).collect();
        assert_eq!(Tree::new_parallel(&items).levels, Tree::new(&items).levels);
    }

    #[test]
    fn a_tree_with_some_items_replaced_is_the_tree_over_the_new_ones() {
        for size in 0..20 {
            let mut items = Vec::from_iter(0..size as u32);
            let mut tree = Tree::new(&items);
            let places = Vec::from_iter((0..size).rev().step_by(3));
            places.iter().for_each(|&place| items[place] += 100);
            tree.replace(&items, places);
            assert_eq!(tree.levels, Tree::new(&items).levels);
        }
    }

    #[test]
    fn a_path_proves_its_own_item_and_no_other() {
        for size in 0..20u32 {
            let items: Vec<_> = (0..size).collect();
            let tree = Tree::new(&items);
            assert_eq!(tree.path(items.len()), None);
            for (index, item) in items.iter().enumerate() {
                let path = tree.path(index).unwrap();
                assert!(path.proves(item, tree.root()));
                assert!(!path.proves(&(item + 1), tree.root()));
                assert!(!Path { index: path.index + 1, ..path.clone() }.proves(item, tree.root()));
                assert!(!Path { leaves: path.leaves + 1, ..path }.proves(item, tree.root()));
            }
        }
    }
}
