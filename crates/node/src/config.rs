//! Configuration files, which are TOML.

use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tollgate_protocol::{Endpoint, Network, NetworkFile};

use crate::files::{self, FileError, Problem};

/// Reads a configuration. An error names the file, the line and the key.
pub fn load<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    let text = std::fs::read_to_string(path).map_err(FileError::at(path))?;
    toml::from_str(&text).map_err(invalid(path))
}

/// Makes the relative paths of a configuration count from the folder of its `file`.
pub fn anchor<'a>(file: &Path, paths: impl IntoIterator<Item = &'a mut PathBuf>) {
    for path in paths {
        *path = file.parent().unwrap_or(file).join(&path);
    }
}

/// Writes a configuration.
pub fn save<T: Serialize>(path: &Path, config: &T) -> Result<(), FileError> {
    files::write(path, toml::to_string(config).map_err(invalid(path))?.as_bytes())
}

/// Reads and checks a network file.
pub fn load_network(path: &Path) -> Result<(Network, Vec<Endpoint>), FileError> {
    let NetworkFile { genesis, endpoints } = load(path)?;
    Ok((Network::new(genesis).map_err(invalid(path))?, endpoints))
}

fn invalid<E: ToString>(path: &Path) -> impl FnOnce(E) -> FileError {
    move |error| FileError::at(path)(Problem::Invalid(error.to_string()))
}
