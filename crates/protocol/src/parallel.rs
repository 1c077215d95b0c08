//! Spreads work on every relay over several threads, for the moments when everyone waits for it.

const THREADS: usize = 8;
/// With fewer items than this, starting a thread costs about as much as it saves.
const LEAST_EACH: usize = 2048;

/// What `items.iter().map(each).collect()` gives, in the same order whatever the threads do.
pub fn map<T: Sync, U: Send>(items: &[T], each: impl Fn(&T) -> U + Sync) -> Vec<U> {
    let map_part = |part: &[T]| part.iter().map(&each).collect::<Vec<_>>();
    if items.len() <= LEAST_EACH {
        return map_part(items);
    }
    std::thread::scope(|scope| {
        let parts = items.chunks(items.len().div_ceil(THREADS).max(LEAST_EACH));
        let threads: Vec<_> = parts.map(|part| scope.spawn(|| map_part(part))).collect();
        let mut results = Vec::with_capacity(items.len());
        for thread in threads {
            results.extend(thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        }
        results
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn results_keep_their_order_on_any_number_of_threads() {
        for count in [0, LEAST_EACH, LEAST_EACH + 1, THREADS * LEAST_EACH + 5] {
            let items = Vec::from_iter(0..count);
            assert!(map(&items, |item| item + 1).into_iter().eq(1..=count));
        }
    }
}
