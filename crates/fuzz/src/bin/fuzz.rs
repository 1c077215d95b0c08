//! Runs the target that `TARGET` names under libFuzzer. With `SEEDS` it first fills that folder, and
//! with no target it lists them.

#![no_main]

use std::path::Path;
use std::sync::LazyLock;
use std::{env, fs, process};

use tollgate_fuzz::{TARGETS, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = env::var("TARGET").unwrap_or_default();
    let Some(target) = TARGETS.iter().find(|target| target.name == name) else {
        TARGETS.iter().for_each(|target| println!("{}", target.name));
        process::exit(i32::from(!name.is_empty()));
    };
    if let Some(folder) = env::var_os("SEEDS") {
        for (place, seed) in (target.seeds)().into_iter().enumerate() {
            fs::write(Path::new(&folder).join(format!("seed-{place}")), seed)
                .expect("SEEDS is a folder");
        }
    }
    target
});

libfuzzer_sys::fuzz_target!(init: LazyLock::force(&TARGET), |bytes: &[u8]| {
    TARGET.feed(bytes);
});
