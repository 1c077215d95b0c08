//! The bypass list that the user has set on her page or by `/v1/tun`, which outlasts a restart.
//!
//! It stands in for the list of her settings and flags until that changes. The new one then applies, less the rules
//! that she has removed, so that no site goes back to being reached directly without her saying so.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::Context;
use tollgate_platform::files;
use tollgate_protocol::HostRule;

/// In the data folder. It has the settings' list and then the user's own.
const FILE: &str = "bypass";
const FORMAT: u32 = 1;

pub(crate) struct BypassChoice {
    file: PathBuf,
    configured: Vec<HostRule>,
    chosen: Vec<HostRule>,
    is_saved: bool,
}

impl BypassChoice {
    /// `configured` is the list of this start's settings and flags. Nothing is written.
    pub fn load(data: &Path, configured: &[HostRule]) -> anyhow::Result<Self> {
        let file = data.join(FILE);
        let mut choice =
            Self { file, configured: configured.into(), chosen: configured.into(), is_saved: true };
        choice.apply_file().with_context(|| {
            let file = choice.file.display();
            format!("the page's bypass list cannot be read (to use the settings', delete {file})")
        })?;
        Ok(choice)
    }

    fn apply_file(&mut self) -> anyhow::Result<()> {
        let Some([configured, chosen]) = files::load::<[Vec<String>; 2]>(&self.file, FORMAT)?
        else {
            return Ok(());
        };
        let [before, kept, now] =
            [configured, chosen.clone(), texts(&self.configured)].map(BTreeSet::from_iter);
        if before == now {
            self.chosen = chosen.iter().map(|rule| rule.parse()).collect::<Result<_, _>>()?;
        } else {
            let removed = BTreeSet::from_iter(before.difference(&kept));
            self.chosen.retain(|rule| !removed.contains(&rule.to_string()));
            self.is_saved = false;
        }
        Ok(())
    }

    pub fn list(&self) -> &[HostRule] {
        &self.chosen
    }

    pub fn set(&mut self, list: &[HostRule]) {
        if self.chosen != list {
            self.chosen = list.into();
            self.is_saved = false;
        }
    }

    /// Takes in the list that earlier releases kept with the TUN's switch, unless a choice has been saved since. That
    /// does not say whether a rule was added on the page or deleted from the settings, so only what both have stays.
    pub fn narrow_to(&mut self, listed: Vec<String>) {
        if self.file.exists() {
            return;
        }
        let listed = BTreeSet::from_iter(listed);
        self.chosen.retain(|rule| listed.contains(&rule.to_string()));
        self.is_saved = false;
        if self.chosen.len() < listed.len() {
            tracing::warn!(
                "bypass rules that were kept only with the switch no longer apply; add them again under Whole device"
            );
        }
    }

    /// Writes any change. Call it only while this process owns the data folder.
    pub fn save(&mut self) -> anyhow::Result<()> {
        if !self.is_saved {
            files::save(&self.file, FORMAT, &[texts(&self.configured), texts(&self.chosen)])?;
            self.is_saved = true;
        }
        Ok(())
    }
}

fn texts(rules: &[HostRule]) -> Vec<String> {
    rules.iter().map(HostRule::to_string).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_choice_lasts_until_the_settings_change_and_a_removal_for_as_long_as_they_have_the_rule() {
        let data = tempfile::tempdir().unwrap();
        let rules = |text: &str| Vec::from_iter(text.split(' ').map(|rule| rule.parse().unwrap()));
        let start = |configured| {
            let mut choice = BypassChoice::load(data.path(), &rules(configured)).unwrap();
            choice.save().unwrap();
            choice
        };
        let mut first = start("kept removed");
        first.set(&rules("kept added"));
        first.save().unwrap();
        assert_eq!(start("removed kept").list(), rules("kept added"));
        assert_eq!(start("kept removed new").list(), rules("kept new"));
        assert_eq!(start("kept removed").list(), rules("kept"));
        assert_eq!(start("kept").list(), rules("kept"));
        assert_eq!(start("kept removed").list(), rules("kept removed"));
    }
}
