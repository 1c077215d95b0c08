//! Changes to `relay.toml` that the program makes for its owner.

use std::path::Path;

use anyhow::bail;
use serde::{Deserialize, Serialize};
use tollgate_platform::files;
use tollgate_relay::{Config, Hours};
use toml_edit::{Item, value};

/// What a volunteer can set on her page.
#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Limits {
    pub claim_mbps: f64,
    pub monthly_quota_gb: Option<u32>,
    pub hours: Option<Hours>,
    #[serde(default)]
    pub paused: bool,
}

/// The relay would not start with a setting.
#[derive(Debug, thiserror::Error)]
#[error("{0}; nothing was changed")]
pub struct BadSetting(pub String);

impl Limits {
    pub fn of(config: &Config) -> Self {
        Self {
            claim_mbps: config.claim_mbps,
            monthly_quota_gb: config.monthly_quota_gb.map(|gb| gb.try_into().unwrap_or(u32::MAX)),
            hours: config.hours.clone(),
            paused: config.paused,
        }
    }

    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        if self.claim_mbps > 1e6 {
            bail!(BadSetting("the speed is in Mbps, and at most 1000000".into()));
        }
        // A higher `limit_mbps` would keep a new speed from slowing anything.
        let old = Config::load(path)?;
        let is_outdated =
            self.claim_mbps != old.claim_mbps && old.limit_mbps > Some(self.claim_mbps);
        let changes = [
            ("claim_mbps", Some(value(self.claim_mbps))),
            ("monthly_quota_gb", self.monthly_quota_gb.map(i64::from).map(value)),
            ("hours", self.hours.as_ref().map(Hours::to_string).map(value)),
            ("paused", self.paused.then(|| value(true))),
        ];
        edit(path, changes.into_iter().chain(is_outdated.then_some(("limit_mbps", None))))
    }
}

/// Sets or removes settings. It keeps the owner's comments, and the paths as they were written.
pub fn edit(
    path: &Path,
    changes: impl IntoIterator<Item = (&'static str, Option<Item>)>,
) -> anyhow::Result<()> {
    let edited = tollgate_config::edited(path, changes)?;
    if let Some(rule) = toml::from_str::<Config>(&edited)?.validation_error() {
        bail!(BadSetting(rule.into()));
    }
    Ok(files::rewrite(path, edited.as_bytes())?)
}

#[cfg(test)]
mod tests {
    use tollgate_platform::text;

    use super::*;

    #[test]
    fn limits_are_set_and_lifted_with_no_comment_lost_and_a_bad_one_changes_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("relay.toml");
        let typed =
            "# mine\nclaim_mbps = 5\n# at night\nhours = \"22:00-07:00\"\n[exit]\nenabled = true\n";
        std::fs::write(&path, typed).unwrap();
        let limits =
            Limits { claim_mbps: 0.0, monthly_quota_gb: Some(9), hours: None, paused: true };
        assert!(limits.save(&path).unwrap_err().is::<BadSetting>());
        let absurd = Limits { claim_mbps: 1e30, hours: None, ..limits };
        assert!(absurd.save(&path).unwrap_err().is::<BadSetting>());
        assert_eq!(text::read(&path).unwrap(), typed);

        let limits = Limits { claim_mbps: 7.5, ..limits };
        limits.save(&path).unwrap();
        let config = Config::load(&path).unwrap();
        assert!(Limits::of(&config) == limits && config.exit.enabled);
        assert_eq!(text::read(&path).unwrap().matches("# ").count(), 2);
    }

    #[test]
    fn a_new_speed_holds_the_relay_though_its_file_had_a_higher_limit() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("relay.toml");
        for (claim_mbps, limit) in [(50.0, Some(60.0)), (70.0, Some(60.0)), (5.0, None)] {
            std::fs::write(&path, "claim_mbps = 50\nlimit_mbps = 60\n").unwrap();
            Limits { claim_mbps, monthly_quota_gb: None, hours: None, paused: false }
                .save(&path)
                .unwrap();
            assert_eq!(Config::load(&path).unwrap().limit_mbps, limit);
        }
    }
}
