//! Shares a run among several processes on one machine, when one may not open enough files.
//!
//! Each process acts as one of many hosts. They talk over the loopback of a network namespace of their
//! own, so their ports are free and nothing outside can reach them.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use anyhow::Context;
use nix::sched::{CloneFlags, unshare};
use nix::sys::resource::{Resource, getrlimit};

use super::address::Layout;
use super::user_session::TRANSFERS_AT_ONCE;
use crate::population::Population;
use crate::tool;

/// 4 for a runtime and a wallet, and sockets for its paths, its dials and its downloads' origins.
pub const FILES_PER_USER: usize = 11;
/// Namespaces, a TUN device and a pipe.
pub const FILES_PER_NODE: usize = 6;
/// The folder, within a run's, that holds those of all parts but the first.
pub const FOLDER: &str = "parts";
const FIRST_PORT: u16 = 7400;

/// How many files this process may have open.
pub fn most_files() -> anyhow::Result<usize> {
    Ok(getrlimit(Resource::RLIMIT_NOFILE)?.0 as usize)
}

/// How many processes a population needs, if each may have so many files open.
pub fn count(all: &Population, most_files: usize) -> usize {
    let validators = all.validators.len();
    // Downloads pile up under overload, and a user with the network file calls every validator.
    let for_each_user = FILES_PER_USER + TRANSFERS_AT_ONCE + validators + 1;
    let nodes = validators + all.relays.len() + all.probers.len();
    let parts = (for_each_user * all.users.len() + FILES_PER_NODE * nodes).div_ceil(most_files);
    parts + Layout::even(parts, 0).hosts_without_users(all)
}

/// Where so many parts listen.
pub fn addresses(parts: usize) -> Vec<SocketAddr> {
    (FIRST_PORT..).take(parts).map(|port| (Ipv4Addr::LOCALHOST, port).into()).collect()
}

/// Where a part other than the first keeps its files.
pub fn folder(out: &Path, part: usize) -> PathBuf {
    out.join(FOLDER).join(part.to_string())
}

/// Starts every part but the first, which is the caller. Call it before starting any thread.
pub fn start(parts: usize) -> anyhow::Result<Vec<Child>> {
    unshare(CloneFlags::CLONE_NEWNET).context("cannot make a network namespace")?;
    tool::run("ip", &["link", "set", "lo", "up"], "")?;
    let start = |part| {
        let mut command = Command::new("/proc/self/exe");
        command.args(std::env::args_os().skip(1)).arg(format!("--part={part}"));
        command.spawn().context("cannot start a part of the run")
    };
    (1..parts).map(start).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::{Changes, Form, Scenario};

    #[test]
    fn no_part_has_more_members_than_it_has_files_for() {
        let text = include_str!("../../../../scenarios/market.toml");
        let all = Population::of(&Scenario::parse(text, Form::Live, &Changes::default()).unwrap());
        assert_eq!([1 << 20, 20_000].map(|most_files| count(&all, most_files)), [1, 2]);
        for most_files in [1024, 4096, 20_000] {
            let layout = Layout::even(count(&all, most_files), 0);
            let mut files = vec![0; layout.hosts];
            for member in all.members() {
                let is_user = matches!(member, crate::population::Member::User(_));
                files[layout.host_of(&all, member)] +=
                    if is_user { FILES_PER_USER + TRANSFERS_AT_ONCE } else { FILES_PER_NODE };
            }
            assert!(files.iter().all(|&needed| needed < most_files), "{files:?}");
        }
    }
}
