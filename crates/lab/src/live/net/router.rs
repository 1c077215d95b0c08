//! What routers do to their subscribers: NAT at a volunteer's home, and the wall around users.
//!
//! All of it is real nftables, and port mapping is real miniupnpd.

use std::net::Ipv4Addr;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::Context;
use tokio::net::TcpListener;

use super::Namespace;
use super::link::PRIVATE;
use crate::attack;
use crate::live::address::{RELAY_PORT, RELAYS};
use crate::scenario::Nat;

/// Makes a router translate addresses. A port mapper keeps its files in `folder`.
pub fn translate(router: &Namespace, nat: Nat, folder: &Path) -> anyhow::Result<()> {
    let ports = if nat == Nat::Symmetric { "fully-random" } else { "" };
    // The router must drop what is sent to it unasked. If it answered, it would also remember the
    // attempt, and then give the machine's own packets to that peer a different port.
    router.nft(&format!(
        r#"table inet home {{
            chain mapped {{ }}
            chain mapped_in {{ }}
            chain mapped_out {{ }}
            chain input {{ type filter hook input priority 0; iifname "wan" drop; }}
            chain forward {{
                type filter hook forward priority 0; policy drop;
                iifname "lan" accept; ct state established,related accept; jump mapped;
            }}
            chain prerouting {{ type nat hook prerouting priority -100; jump mapped_in; }}
            chain postrouting {{
                type nat hook postrouting priority 100;
                jump mapped_out; oifname "wan" masquerade {ports};
            }}
        }}"#
    ))?;
    if nat == Nat::Mapped { map_ports(router, folder) } else { Ok(()) }
}

/// Makes a router the forwarder of a relay that [holds bytes back](attack::forward). It runs until the
/// process ends.
pub fn hold_back(router: &Namespace, replay_mbps: f64) -> anyhow::Result<()> {
    router.nft(
        r#"table inet home {
            chain postrouting { type nat hook postrouting priority 100; oifname "wan" masquerade; }
        }"#,
    )?;
    router.run(|| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listener = runtime.block_on(TcpListener::bind((Ipv4Addr::UNSPECIFIED, RELAY_PORT)))?;
        let forwarder = attack::forward(listener, (PRIVATE, RELAY_PORT).into(), replay_mbps);
        std::thread::spawn(move || runtime.block_on(forwarder));
        Ok(())
    })
}

/// Puts a censor in the users' router. Unless `only_relays`, it begins by letting everything through.
pub fn build_wall(router: &Namespace, only_relays: bool) -> anyhow::Result<()> {
    let rest = if only_relays {
        format!("iifname \"lan\" ip daddr != {RELAYS} drop;")
    } else {
        String::new()
    };
    router.nft(&format!(
        r#"table ip wall {{
            set blocked {{ type ipv4_addr; }}
            chain forward {{
                type filter hook forward priority 0;
                ip daddr @blocked drop; ip saddr @blocked drop; {rest}
            }}
        }}"#
    ))
}

/// Replaces the censor's block list.
pub fn block(router: &Namespace, addresses: impl Iterator<Item = Ipv4Addr>) -> anyhow::Result<()> {
    let entries = addresses.map(|address| format!("add element ip wall blocked {{ {address} }}\n"));
    router.nft(&format!("flush set ip wall blocked\n{}", entries.collect::<String>()))
}

fn map_ports(router: &Namespace, folder: &Path) -> anyhow::Result<()> {
    const SETTINGS: &str = "ext_ifname=wan
listening_ip=lan
enable_upnp=yes
enable_natpmp=yes
secure_mode=yes
uuid=7011ca7e-0000-4000-8000-000000000001
upnp_table_name=home
upnp_nat_table_name=home
upnp_forward_chain=mapped
upnp_nat_chain=mapped_in
upnp_nat_postrouting_chain=mapped_out
allow 1-65535 192.168.1.0/24 1-65535
";
    let settings = folder.join("miniupnpd.conf");
    std::fs::create_dir_all(folder)?;
    std::fs::write(&settings, SETTINGS)?;
    let mut command = Command::new("miniupnpd");
    command.arg("-d").arg("-f").arg(settings).arg("-P").arg(folder.join("miniupnpd.pid"));
    command.stdin(Stdio::null()).stdout(Stdio::null());
    command.stderr(std::fs::File::create(folder.join("miniupnpd.log"))?);
    // It runs until the sandbox ends.
    router.run(|| command.spawn().map(drop).context("cannot run miniupnpd"))
}
