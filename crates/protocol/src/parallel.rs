//! Spreads work on every relay over several threads, for the moments when everyone waits for it.

const THREADS: usize = 8;
/// With fewer items than this, starting a thread costs about as much as it saves.
const LEAST_EACH: usize = 2048;

/// What `items.iter().map(each).collect()` gives, in the same order whatever the threads do.
pub fn map<T: Sync, U: Send>(items: &[T], each: impl Fn(&T) -> U + Sync) -> Vec<U> {
    let parts = items.chunks(part_length(items.len()));
    in_parts(parts, |part| part.iter().map(&each).collect())
}

/// The same for items that change.
pub fn map_mut<T: Send, U: Send>(items: &mut [T], each: impl Fn(&mut T) -> U + Sync) -> Vec<U> {
    let parts = items.chunks_mut(part_length(items.len()));
    in_parts(parts, |part| part.iter_mut().map(&each).collect())
}

/// The results of two pieces of work on so many items, which run side by side if those are many.
pub fn join<A: Send, B>(
    items: usize,
    first: impl FnOnce() -> A + Send,
    second: impl FnOnce() -> B,
) -> (A, B) {
    if items < LEAST_EACH {
        return (first(), second());
    }
    std::thread::scope(|scope| {
        let first = scope.spawn(first);
        let second = second();
        (result_of(first), second)
    })
}

fn result_of<T>(thread: std::thread::ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

fn part_length(items: usize) -> usize {
    items.div_ceil(THREADS).max(LEAST_EACH)
}

fn in_parts<P: Send, U: Send>(
    parts: impl ExactSizeIterator<Item = P>,
    map_part: impl Fn(P) -> Vec<U> + Sync,
) -> Vec<U> {
    if parts.len() <= 1 {
        return parts.map(map_part).next().unwrap_or_default();
    }
    std::thread::scope(|scope| {
        let threads: Vec<_> = parts.map(|part| scope.spawn(|| map_part(part))).collect();
        let parts = Vec::from_iter(threads.into_iter().map(result_of));
        let mut results = Vec::with_capacity(parts.iter().map(Vec::len).sum());
        parts.into_iter().for_each(|part| results.extend(part));
        results
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn results_keep_their_order_on_any_number_of_threads() {
        for count in [0, LEAST_EACH, LEAST_EACH + 1, THREADS * LEAST_EACH + 5] {
            let mut items = Vec::from_iter(0..count);
            assert!(map(&items, |item| item + 1).into_iter().eq(1..=count));
            assert!(map_mut(&mut items, std::mem::take).into_iter().eq(0..count));
        }
    }
}
