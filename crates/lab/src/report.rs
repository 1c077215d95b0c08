//! What a run ends in: `report.json` for programs, and a summary for the terminal.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::path::Path;
use std::process::ExitCode;

use anyhow::Context;
use serde::{Deserialize, Serialize};

use crate::scenario::Targets;

/// The outcome of a run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// Broken promises.
    pub violations: Vec<String>,
    /// What was asked for and not acted out, and why the run is void if it is.
    pub not_run: Vec<String>,
    /// Every measure that the run could give.
    pub measures: Measures,
    /// The same for each kind of adversary.
    pub by_adversary: BTreeMap<String, Measures>,
}

/// Numbers by name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Measures(pub BTreeMap<String, f64>);

impl Report {
    /// Marks the run as proving nothing, because the lab rather than the system set its limits.
    pub fn void(&mut self, why: impl std::fmt::Display) {
        self.not_run.push(format!("the run is void: {why}"));
    }

    /// Voids the run if any host had ended before it did. That host's validator was down, unplanned.
    pub fn note_lost_hosts(&mut self, hosts: &[usize]) {
        if !hosts.is_empty() {
            self.void(format!("hosts {hosts:?} ended early; their output says why"));
        }
    }

    /// Lists the targets that nothing was measured for, writes `report.json` and prints a summary.
    /// The code is a failure if a promise was broken.
    pub fn conclude(&mut self, targets: &Targets, out: &Path) -> anyhow::Result<ExitCode> {
        for bound in targets.bounds().filter(|bound| self.measures.get(bound.measure).is_none()) {
            self.not_run.push(format!("target {}: this run gave no such measure", bound.measure));
        }
        let path = out.join("report.json");
        std::fs::create_dir_all(out)
            .and_then(|()| std::fs::write(&path, serde_json::to_vec_pretty(self)?))
            .with_context(|| format!("cannot write {}", path.display()))?;
        print!("{}", self.summary(targets)?);
        Ok(if self.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    fn summary(&self, targets: &Targets) -> Result<String, std::fmt::Error> {
        const SHOWN: usize = 20;
        let mut text = String::new();
        for (name, &value) in &self.measures.0 {
            write!(text, "{name:<40}{value:>16.3}")?;
            for bound in targets.bounds().filter(|bound| bound.measure == name) {
                let verdict = if bound.admits(value) { "met" } else { "MISSED" };
                let side = if bound.least { "least" } else { "most" };
                write!(text, "  {verdict}: at {side} {}", bound.limit)?;
            }
            writeln!(text)?;
        }
        for (kind, measures) in &self.by_adversary {
            let each = measures.0.iter().map(|(name, value)| format!("{name} {value:.3}"));
            writeln!(text, "{kind}: {}", each.collect::<Vec<_>>().join(", "))?;
        }
        for (label, lines) in [("not run", &self.not_run), ("VIOLATION", &self.violations)] {
            for line in lines.iter().take(SHOWN) {
                writeln!(text, "{label}: {line}")?;
            }
        }
        writeln!(text, "{} violations, {} not run", self.violations.len(), self.not_run.len())?;
        Ok(text)
    }
}

impl Measures {
    /// Notes a measure, if there is one. JSON has no infinity, so neither has a report.
    pub fn set(&mut self, name: &str, value: impl Into<Option<f64>>) {
        if let Some(value) = value.into().filter(|value| value.is_finite()) {
            self.0.insert(name.to_owned(), value);
        }
    }

    /// Notes a measure, unless it is already higher.
    pub fn raise(&mut self, name: &str, value: Option<f64>) {
        self.set(name, value.into_iter().chain(self.get(name)).reduce(f64::max));
    }

    /// A measure, if the run gave it.
    pub fn get(&self, name: &str) -> Option<f64> {
        self.0.get(name).copied()
    }
}
