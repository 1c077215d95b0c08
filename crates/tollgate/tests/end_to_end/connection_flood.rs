//! Unauthenticated peers fill both of a validator's ports with connections.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;

use rustix::process::Signal;
use tokio::net::{TcpSocket, TcpStream};
use tollgate_validator::Config;

use crate::devnet::{Devnet, wait};

const FILES: usize = 3_500;

async fn flood(port: SocketAddr, calls: usize) -> Vec<TcpStream> {
    let mut held = Vec::new();
    for call in 0..calls {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 66, (call / 250) as u8, (call % 250) as u8], 0).into()).unwrap();
        held.push(socket.connect(port).await.unwrap());
    }
    held
}

#[tokio::test]
async fn a_validator_with_both_ports_full_still_has_files_for_its_disk() {
    let needed = 2 * FILES as u64;
    assert!(rlimit::increase_nofile_limit(needed).unwrap() >= needed, "too few files are allowed");
    let mut net = Devnet::start(&["--relays", "1", "--probers", "0", "--clients", "0"]);
    let mut validator = net.all("validator").remove(0);
    let config = Config::load(Path::new(validator.command.last().unwrap())).unwrap();
    net.stop(&validator, Signal::KILL);
    let limited = ["sh", "-c", &format!("ulimit -n {FILES} && exec \"$@\""), "sh"];
    validator.command.splice(..0, limited.map(String::from));
    net.restart(&validator);
    validator.read("/v1/supply");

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
