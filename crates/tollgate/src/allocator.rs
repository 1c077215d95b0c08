//! Under a validator's load the system's allocator is slower than jemalloc, and keeps what was freed.

use std::ffi::{CStr, c_char};
use std::sync::atomic::AtomicPtr;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// By default each core has 4 arenas, each keeps its freed pages for 10 s, and every large block takes an extra page.
/// Work moves between threads, so that came to a fifth of a validator's memory. See `journal/whole-runs.md`.
const SETTINGS: &CStr = c"narenas_ratio:0.5,dirty_decay_ms:2000,cache_oblivious:false";

// SAFETY: jemalloc declares this symbol as a weak `const char *`, for programs to define, and only reads it.
#[allow(unsafe_code, reason = "jemalloc reads its settings before `main`")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static MALLOC_CONF: AtomicPtr<c_char> = AtomicPtr::new(SETTINGS.as_ptr().cast_mut());
