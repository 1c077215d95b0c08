//! Configuration files, which are TOML.

pub mod address;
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
use toml_edit::{DocumentMut, Item};

use crate::network_file::LocalNetwork;

/// Reads a configuration. An error names the file, the line and the key.
pub fn load<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    let text = text::read(path)?;
    if let Some(advice) = bad_path(path, &text) {
        return Err(invalid(path)(advice));
    }
    toml::from_str(&text).map_err(|error| explain(&error, &text)).map_err(invalid(path))
}

/// What is wrong with the first setting that would name another file or folder than its author meant.
fn bad_path(file: &Path, text: &str) -> Option<String> {
    const PATHS: [&str; 6] =
        ["network", "key", "data", "founding", "genesis_snapshot", "restart_from"];
    let settings: Table = text.parse().ok()?;
    PATHS.into_iter().find_map(|name| match settings.get(name)?.as_str()? {
        "" => Some(format!("`{name}` is empty; give it a path, or remove that line")),
        // A folder that is really named `~` may hold a key.
        path if Path::new(path).starts_with("~") && !file.with_file_name("~").exists() => Some(
            format!("`{name}` begins with `~`, which only a shell expands; write the whole path"),
        ),
        _ => None,
    })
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

/// A file's text, with these settings set or removed. It keeps the owner's comments, and the paths as they were written.
///
/// A key that is set may be dotted, if the file has nothing but a table under its first part.
pub fn edited(
    path: &Path,
    changes: impl IntoIterator<Item = (&'static str, Option<impl Into<Item>>)>,
) -> Result<String, FileError> {
    let mut document: DocumentMut = text::read(path)?.parse().map_err(invalid(path))?;
    for (key, item) in changes {
        if let Some(mut item) = item.map(Into::into) {
            let mut place = document.as_item_mut();
            for part in key.split('.') {
                if place.is_none() {
                    let mut table = toml_edit::Table::new();
                    table.set_dotted(true);
                    *place = table.into();
                }
                place = &mut place[part];
            }
            let old = place.as_value();
            if let (Some(new), Some(old)) = (item.as_value_mut(), old) {
                new.decor_mut().clone_from(old.decor());
            }
            *place = item;
        } else if let Some((key, _)) = document.remove_entry(key) {
            // All the comments since the setting before count as this one's.
            let comments = key.leaf_decor().prefix().and_then(|it| it.as_str()).unwrap_or_default();
            let rest = document.trailing().as_str().unwrap_or_default();
            let trailing = format!("{comments}{rest}");
            document.set_trailing(trailing);
        }
    }
    Ok(document.to_string())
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
    fn a_path_from_the_home_folder_is_refused_unless_a_folder_has_that_name() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("client.toml");
        std::fs::write(&path, "key = '~/wallet.key'").unwrap();
        assert!(load::<Table>(&path).unwrap_err().to_string().contains("`key` begins with `~`"));
        std::fs::create_dir(folder.path().join("~")).unwrap();
        load::<Table>(&path).unwrap();
    }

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
