//! Unauthenticated peers fill both of a validator's ports with connections.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use rustix::process::Signal;
use tokio::net::{TcpSocket, TcpStream};
use tollgate_validator::Config;

use crate::devnet::{Devnet, Node, wait};

const FILES: usize = 3_500;

fn validator_limited_to(files: usize) -> (Devnet, Node, Config) {
    let mut net = Devnet::start(&["--relays", "1", "--probers", "0", "--clients", "0"]);
    let mut validator = net.all("validator").remove(0);
    let config = Config::load(Path::new(validator.command.last().unwrap())).unwrap();
    net.stop(&validator, Signal::KILL);
    let limited = ["sh", "-c", &format!("ulimit -n {files} && exec \"$@\""), "sh"];
    validator.command.splice(..0, limited.map(String::from));
    net.restart(&validator);
    validator.read("/v1/supply");
    (net, validator, config)
}

fn caller(number: usize) -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 66, (number / 250) as u8, (number % 250) as u8], 0).into()).unwrap();
    socket
}

async fn flood(port: SocketAddr, calls: usize) -> Vec<TcpStream> {
    let mut held = Vec::new();
    for call in 0..calls {
        held.push(caller(call).connect(port).await.unwrap());
    }
    held
}

#[tokio::test]
async fn a_validator_with_both_ports_full_still_has_files_for_its_disk() {
    let needed = 2 * FILES as u64;
    assert!(rlimit::increase_nofile_limit(needed).unwrap() >= needed, "too few files are allowed");
    let (net, validator, config) = validator_limited_to(FILES);

    let files = format!("/proc/{}/fd", net.all("validator")[0].pid);
    let open = || fs::read_dir(&files).unwrap().count();
    let held = (flood(config.api, FILES).await, flood(config.peers, 1_000).await);
    let mut seen = 0;
    let most = wait("it to take all that it will", || {
        let before = std::mem::replace(&mut seen, open());
        (seen <= before).then_some(before)
    });
    assert!((500..FILES - 1_000).contains(&most), "{most} files are open");
    drop(held);
    validator.read("/v1/supply");
}

/// Open: journal/bugs/bug-runbook-leads.md.
#[tokio::test]
#[should_panic(expected = "callers have taken the disk's files")]
async fn a_validator_that_may_open_only_400_files_keeps_some_for_its_disk() {
    const FEW: usize = 400;
    assert!(rlimit::increase_nofile_limit(2_048).unwrap() >= 2_048, "too few files are allowed");
    let (net, validator, config) = validator_limited_to(FEW);
    let files = format!("/proc/{}/fd", net.all("validator")[0].pid);
    let mut held = Vec::new();
    for number in 0..2 * FEW {
        for port in [config.api, config.peers] {
            held.push(caller(number).connect(port).await);
        }
        tokio::time::sleep(Duration::from_millis(2)).await;
        // One that has stopped has none.
        let open = fs::read_dir(&files).map_or(0, Iterator::count);
        let has_run_out =
            || fs::read_to_string(&validator.log).unwrap().contains("Too many open files");
        assert!(open > 0 || has_run_out(), "it has stopped for another reason");
        assert!((1..FEW - 16).contains(&open), "callers have taken the disk's files");
    }
}
