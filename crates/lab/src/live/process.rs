//! A validator, relay or prober as its host sees it: a process of this same program, on its own link.
//!
//! It reads its [`Environment`] from its input and writes [`Observation`]s to its output, a line of JSON
//! each. What it logs goes to a file.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::{Child, Stdio};
use std::sync::Arc;

use anyhow::Context;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use super::node::{Environment, Node};
use super::{Observation, Testbed};
use crate::population::Member;

/// A member's process.
#[derive(Debug)]
pub struct Process {
    child: Child,
    log: PathBuf,
}

impl Process {
    /// Starts a member.
    pub fn start(
        testbed: &Arc<Testbed>,
        member: Member,
        now: &Environment,
    ) -> anyhow::Result<Self> {
        let log = testbed.setup.out.join(format!("logs/{member}.log"));
        let mut command = crate::child::node();
        command.arg("member").arg(serde_json::to_string(&member)?).arg(&testbed.setup.out);
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        command.stderr(File::options().create(true).append(true).open(&log)?);
        let spawn = || command.spawn().with_context(|| format!("cannot start {member}"));
        let mut child = testbed.net.machine(testbed.wire(member, now.line)).run(spawn)?;
        let output = child.stdout.take().context("no pipe")?;
        let testbed = testbed.clone();
        std::thread::spawn(move || {
            let lines = BufReader::new(output).lines().map_while(Result::ok);
            for observation in
                lines.filter_map(|line| serde_json::from_str::<Observation>(&line).ok())
            {
                testbed.observe(observation);
            }
        });
        let mut process = Self { child, log };
        process.update(now);
        Ok(process)
    }

    /// A process that has ended cannot be signalled, and needs no signal.
    fn signal(&self, signal: Signal) {
        let _ = kill(Pid::from_raw(self.child.id() as i32), signal);
    }
}

impl Node for Process {
    fn freeze(&mut self, frozen: bool) {
        self.signal(if frozen { Signal::SIGSTOP } else { Signal::SIGCONT });
    }

    fn update(&mut self, environment: &Environment) {
        if let (Some(input), Ok(line)) = (&mut self.child.stdin, serde_json::to_string(environment))
        {
            // If it has died, its successor will be told.
            let _ = input.write_all(format!("{line}\n").as_bytes());
        }
    }

    fn terminate(&mut self) {
        self.signal(Signal::SIGTERM);
    }

    fn kill(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }

    fn ended(&mut self) -> Option<String> {
        let status = self.child.try_wait().ok()??;
        let log = std::fs::read_to_string(&self.log).unwrap_or_default();
        Some(format!("{status}: {}", log.lines().next_back().unwrap_or_default()))
    }

    fn pid(&self) -> Option<u32> {
        Some(self.child.id())
    }
}
