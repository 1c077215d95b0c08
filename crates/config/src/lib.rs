//! Configuration files, which are TOML.

pub mod network_file;

use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tollgate_platform::files::{self, FileError, Problem};
use tollgate_platform::text;
use tollgate_protocol::{Endpoint, Network};
use toml::{Table, Value};

use crate::network_file::LocalNetwork;

/// Reads a configuration. An error names the file, the line and the key.
pub fn load<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    toml::from_str(&text::read(path)?).map_err(invalid(path))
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

/// Writes a file that holds no secret, so that other users of the machine can read it.
pub fn save_public<T: Serialize>(path: &Path, content: &T) -> Result<(), FileError> {
    files::write_public(path, toml::to_string(content).map_err(invalid(path))?.as_bytes())
}

/// Writes the settings that differ from the defaults, with dotted keys and no tables, so that any
/// other setting can be added at the end of the file.
///
/// `examples` has two lines for each setting worth offering: `## What it does.` and `# key = value`.
/// A setting that is written takes its example's place, so that no example can repeat a key.
pub fn save_changes<T: Serialize + Default>(
    path: &Path,
    config: &T,
    examples: &str,
) -> Result<(), FileError> {
    let settings = Table::try_from(config).map_err(invalid(path))?;
    let defaults = Table::try_from(T::default()).map_err(invalid(path))?;
    files::write(path, merge(&changed_lines("", &settings, &defaults), examples).as_bytes())
}

fn merge(changed: &str, examples: &str) -> String {
    let key = |line: &str| line.trim_start_matches("# ").split(" = ").next().map(str::to_owned);
    let mut unplaced: Vec<_> = changed.lines().collect();
    let mut explained = String::new();
    for line in examples.lines() {
        if line.starts_with("##") {
            explained += "\n";
        }
        let written = unplaced.iter().position(|setting| key(setting) == key(line));
        explained += written.map_or(line, |index| unplaced.remove(index));
        explained += "\n";
    }
    unplaced.iter().map(|line| format!("{line}\n")).collect::<String>() + &explained
}

fn changed_lines(prefix: &str, settings: &Table, defaults: &Table) -> String {
    let mut lines = String::new();
    for (key, value) in settings {
        match (value, defaults.get(key)) {
            (value, Some(default)) if value == default => {}
            (Value::Table(inner), Some(Value::Table(default))) => {
                lines += &changed_lines(&format!("{prefix}{key}."), inner, default);
            }
            _ => lines += &format!("{prefix}{key} = {value}\n"),
        }
    }
    lines
}

/// Reads and checks a network file, with the newest validators known on this machine.
pub fn load_network(path: &Path) -> Result<(Network, Vec<Endpoint>), FileError> {
    LocalNetwork::load(path, None).map(|file| (file.network, file.endpoints))
}

fn invalid<E: ToString>(path: &Path) -> impl FnOnce(E) -> FileError {
    move |error| FileError::at(path)(Problem::Invalid(error.to_string()))
}
