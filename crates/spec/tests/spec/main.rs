//! Holds the documents, and the specification's test vectors, to the code.

#![cfg(test)]

use std::path::{Path, PathBuf};

mod documents;
mod examples;
mod vectors;

fn repository() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}
