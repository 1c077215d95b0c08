//! What the ring's members on one host tell each other, as files in a folder.
//!
//! Honest probers leave word of their channels here too. A cheater may use that only once the epoch is
//! over, when their reports have told it anyway; the lab uses it to know who was really served.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};

use tollgate_protocol::{ChannelId, Timestamp};

use super::classifier::FlowSample;

/// The ring's pooled knowledge.
#[derive(Clone, Debug)]
pub(super) struct Ring(PathBuf);

impl Ring {
    /// The ring whose members all use this folder.
    pub(super) fn under(shared: &Path) -> io::Result<Self> {
        let folder = shared.join("ring");
        ["probes", "glimpses", "links", "calls"]
            .iter()
            .try_for_each(|name| fs::create_dir_all(folder.join(name)))?;
        Ok(Self(folder))
    }

    pub(super) fn announce_probe(&self, channel: ChannelId, tip_off: bool) -> io::Result<()> {
        fs::write(self.0.join(format!("probes/{channel}")), [u8::from(tip_off)])
    }

    /// If a channel is a prober's, whether that prober has tipped the ring off.
    pub(super) fn probe_tip_off(&self, channel: ChannelId) -> Option<bool> {
        fs::read(self.0.join(format!("probes/{channel}"))).ok().map(|word| word == [1])
    }

    /// Tells a relay that a team will measure it between these times.
    pub(super) fn call(&self, relay: usize, from: Timestamp, to: Timestamp) -> io::Result<()> {
        let path = self.0.join(format!("calls/{relay}"));
        let line = format!("{} {}\n", from.0, to.0);
        File::options().create(true).append(true).open(path)?.write_all(line.as_bytes())
    }

    pub(super) fn is_called(&self, relay: usize, now: Timestamp) -> bool {
        let calls = fs::read_to_string(self.0.join(format!("calls/{relay}"))).unwrap_or_default();
        let span = |line: &str| {
            let (from, to) = line.split_once(' ')?;
            Some(from.parse::<u64>().ok()?..to.parse().ok()?)
        };
        calls.lines().filter_map(span).any(|span| span.contains(&now.0))
    }

    pub(super) fn share(&self, relay: usize, flow_samples: &[FlowSample]) -> io::Result<()> {
        let path = self.0.join(format!("glimpses/{relay}"));
        let line = serde_json::to_string(flow_samples)? + "\n";
        File::options().create(true).append(true).open(path)?.write_all(line.as_bytes())
    }

    /// All that its relays saw before this epoch.
    pub(super) fn flow_samples(&self, before: f64) -> io::Result<Vec<FlowSample>> {
        let mut all = Vec::new();
        for file in fs::read_dir(self.0.join("glimpses"))? {
            let lines = BufReader::new(File::open(file?.path())?).lines().map_while(Result::ok);
            all.extend(
                lines
                    .filter_map(|line| serde_json::from_str::<Vec<FlowSample>>(&line).ok())
                    .flatten(),
            );
        }
        all.retain(|flow_sample| flow_sample.epoch < before);
        Ok(all)
    }

    /// The file in which the identities on one link keep their lease on it.
    pub(super) fn link_lease(&self, link: usize) -> io::Result<File> {
        let path = self.0.join(format!("links/{link}"));
        File::options().read(true).write(true).create(true).truncate(false).open(path)
    }
}
