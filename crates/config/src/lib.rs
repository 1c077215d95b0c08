//! Configuration files, which are TOML.

pub mod eras;
pub mod network_file;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tollgate_platform::files::{self, FileError, Problem};
use tollgate_platform::text;
use tollgate_protocol::{Endpoint, HostRule, Network};
use toml::{Table, Value};

use crate::network_file::LocalNetwork;

/// Reads a configuration. An error names the file, the line and the key.
pub fn load<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    let text = text::read(path)?;
    if let Some(setting) = empty_path(&text) {
        return Err(invalid(path)(format!(
            "`{setting}` is empty; give it a path, or remove that line"
        )));
    }
    toml::from_str(&text).map_err(|error| explain(&error, &text)).map_err(invalid(path))
}

/// The first setting that should name a file or a folder, and is empty.
fn empty_path(text: &str) -> Option<&'static str> {
    const PATHS: [&str; 6] =
        ["network", "key", "data", "founding", "genesis_snapshot", "restart_from"];
    let settings: Table = text.parse().ok()?;
    PATHS.into_iter().find(|&name| settings.get(name).and_then(Value::as_str) == Some(""))
}

/// Text copied from a page can hold characters that only look like spaces or quotes.
fn explain(error: &toml::de::Error, text: &str) -> String {
    let first = error.span().and_then(|span| text.get(span.start..)?.chars().next());
    match first.filter(|letter| !letter.is_ascii()) {
        Some(letter) => format!(
            "{error}That is the character U+{:04X}; type the line again with plain spaces and quotes.",
            u32::from(letter)
        ),
        None => error.to_string(),
    }
}

/// Makes the relative paths of a configuration count from the folder of its `file`.
pub fn anchor<'a>(file: &Path, paths: impl IntoIterator<Item = &'a mut PathBuf>) {
    for path in paths {
        *path = file.parent().unwrap_or(file).join(&path);
    }
}

/// How a configuration `file` should name a path: from its own folder if it is in there, so that the folder can move.
pub fn path_from(file: &Path, path: &Path) -> std::io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    let folder = std::path::absolute(file)?.with_file_name("");
    Ok(path.strip_prefix(folder).unwrap_or(&path).to_owned())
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

/// The host and the port of `host:port`, if that is something to connect to. The host is a name, an
/// IPv4 address, or an IPv6 address in brackets.
pub fn split_port(authority: &str) -> Option<(&str, u16)> {
    let (host, port) = authority.rsplit_once(':')?;
    let is_name = !host.starts_with(['*', '.']) && matches!(host.parse(), Ok(HostRule::Domain(_)));
    let port = port.parse().ok().filter(|&port| port != 0)?;
    (is_name || authority.parse::<SocketAddr>().is_ok()).then_some((host, port))
}

fn invalid<E: ToString>(path: &Path) -> impl FnOnce(E) -> FileError {
    move |error| FileError::at(path)(Problem::Invalid(error.to_string()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_character_that_only_looks_right_is_named() {
        for (text, named) in
            [("claim_mbps =\u{a0}20", "U+00A0"), ("hours = “9:00-17:00”", "U+201C")]
        {
            let message = explain(&toml::from_str::<Table>(text).unwrap_err(), text);
            assert!(message.contains(named), "{message}");
        }
    }

    #[test]
    fn an_address_to_connect_to_has_a_host_and_a_port_and_nothing_else() {
        for sound in ["home.example.org:443", "v1:443", "81.2.3.4:443", "[2a02::1]:443"] {
            assert!(matches!(split_port(sound), Some((_, 443))), "{sound}");
        }
        for mistyped in [
            "example.org",
            "example.org:0",
            ":443",
            "https://example.org:443",
            "2a02::1:443",
            "81.2.3:443",
            " example.org:443",
        ] {
            assert_eq!(split_port(mistyped), None, "{mistyped}");
        }
    }
}
