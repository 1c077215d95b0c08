//! Spreads work on every relay over several threads, for the moments when everyone waits for it.
//!
//! A caller that is in a Rayon pool, as a validator's ledger is, uses that. Any other gets threads of its own. In a
//! shared pool, a block would wait behind work that runs beside the log.

use rayon::prelude::*;

const THREADS: usize = 8;
/// With fewer items than this, starting a thread costs about as much as it saves.
const LEAST_EACH: usize = 2048;

/// What `items.iter().map(each).collect()` gives, in the same order whatever the threads do.
pub fn map<T: Sync, U: Send>(items: &[T], each: impl Fn(&T) -> U + Sync) -> Vec<U> {
    if items.len() <= LEAST_EACH {
        return items.iter().map(each).collect();
    }
    with_threads(items.len(), || items.par_iter().with_max_len(LEAST_EACH).map(&each).collect())
}

/// The same for items that change.
pub fn map_mut<T: Send, U: Send>(items: &mut [T], each: impl Fn(&mut T) -> U + Sync) -> Vec<U> {
    if items.len() <= LEAST_EACH {
        return items.iter_mut().map(each).collect();
    }
    with_threads(items.len(), || items.par_iter_mut().with_max_len(LEAST_EACH).map(&each).collect())
}

/// What `each` gives for every run of `length` items, joined in order.
pub fn flat_map_chunks<T: Sync, U: Send>(
    items: &[T],
    length: usize,
    each: impl Fn(&[T]) -> Vec<U> + Sync,
) -> Vec<U> {
    if items.len() <= LEAST_EACH {
        return items.chunks(length).flat_map(each).collect();
    }
    let chunks: Vec<_> =
        with_threads(items.len(), || items.par_chunks(length).map(&each).collect());
    chunks.into_iter().flatten().collect()
}

/// The results of two pieces of work on so many items, which run side by side if those are many.
pub fn join<A: Send, B: Send>(
    items: usize,
    first: impl FnOnce() -> A + Send,
    second: impl FnOnce() -> B + Send,
) -> (A, B) {
    if items <= LEAST_EACH {
        return (first(), second());
    }
    with_threads(items, || rayon::join(first, second))
}

/// Starts threads for so many items, which all the calls above share while `work` runs.
pub fn with_threads<T: Send>(items: usize, work: impl FnOnce() -> T + Send) -> T {
    if items <= LEAST_EACH || rayon::current_thread_index().is_some() {
        return work();
    }
    let pool = rayon::ThreadPoolBuilder::new().num_threads(THREADS.min(items.div_ceil(LEAST_EACH)));
    pool.build().expect("threads can be started").install(work)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn results_keep_their_order_on_any_number_of_threads() {
        for count in [0, LEAST_EACH, LEAST_EACH + 1, THREADS * LEAST_EACH + 5] {
            let mut items = Vec::from_iter(0..count);
            assert!(map(&items, |item| item + 1).into_iter().eq(1..=count));
            assert_eq!(flat_map_chunks(&items, 100, <[_]>::to_vec), items);
            assert!(map_mut(&mut items, std::mem::take).into_iter().eq(0..count));
        }
    }
}
