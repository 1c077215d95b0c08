//! One subscriber's link: a machine, its router, and the wire into the lab's internet.
//!
//! ```text
//! machine (eth0) ──veth── (lan) router (wan) ──TUN── internet
//!                      tbf: down ┘        └ tbf: up
//! ```
//!
//! Shaping on the machine's own device would push back on its sockets, which no provider does, so it
//! happens on the router. A link that needs no shaping, NAT or firewall has no router.

use std::fs::{File, OpenOptions};
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;

use anyhow::Context;
use nix::libc;

use super::Namespace;

/// A router's address on its own side.
pub const GATEWAY: Ipv4Addr = Ipv4Addr::new(192, 168, 1, 1);
/// The address of a machine behind NAT.
pub const PRIVATE: Ipv4Addr = Ipv4Addr::new(192, 168, 1, 2);

/// What the kernel puts before each packet on the wire, to say how it is to be cut into segments.
pub const OFFLOAD_HEADER: usize = 10;
/// So many segments travel as one packet. That cuts the internet's work several times over, and
/// still fits the smallest burst of a shaper.
const SEGMENTS: usize = 6;
const LEAST_BURST_BYTES: f64 = 16_000.0;

/// A link, built.
#[derive(Debug)]
pub struct Link {
    /// Where its nodes run.
    pub machine: Namespace,
    /// What stands between them and the internet, if anything does.
    pub router: Option<Namespace>,
    shape: Option<Shape>,
}

/// What to build.
#[derive(Clone, Debug)]
pub struct Wiring {
    /// The address that the machine uses unless a node binds another.
    pub address: Ipv4Addr,
    /// The addresses that its nodes may bind.
    pub range: Option<String>,
    /// Further addresses of the machine's.
    pub aliases: Vec<Ipv4Addr>,
    /// Whether `address` is the router's, and the machine has a private one.
    pub translated: bool,
    /// Whether it has a router.
    pub routed: bool,
    /// How the router shapes it.
    pub shape: Option<Shape>,
    /// How many threads can serve its wire.
    pub queues: usize,
}

/// A link's speed.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// Towards the internet.
    pub up_mbps: f64,
    /// From it.
    pub down_mbps: f64,
    /// How long a full queue takes to drain.
    pub queue_ms: f64,
    /// How many seconds' worth an idle link may send at once.
    pub burst_s: f64,
    /// How fast it sends them, if there is a limit.
    pub peak_mbps: Option<f64>,
    /// Whether the router is beyond the upload's bottleneck, as a rented server would be.
    pub is_router_beyond: bool,
}

impl Link {
    /// Builds a link, and returns it with the queues of its wire.
    pub fn build(wiring: &Wiring) -> anyhow::Result<(Self, Vec<File>)> {
        let machine = Namespace::new()?;
        let router = wiring.routed.then(Namespace::new).transpose()?;
        let edge = router.as_ref().unwrap_or(&machine);
        let wire =
            edge.run(|| (0..wiring.queues).map(|_| open_tun(wiring.queues > 1)).collect())?;
        let wan = format!("link set wan up txqueuelen 8192 gso_max_segs {SEGMENTS}");
        let mut inside = vec!["link set lo up".to_owned()];
        inside.extend(wiring.range.iter().map(|range| format!("route add local {range} dev lo")));
        if let Some(router) = &router {
            // With one hardware address at both ends there is no need for ARP, whose table all
            // namespaces share.
            let end = format!("address 02:00:00:00:00:01 gso_max_segs {SEGMENTS}");
            let mut lines = vec![
                format!("link add lan {end} type veth peer eth0 {end} netns {}", machine.path()),
                "link set lo up".to_owned(),
                "link set lan up arp off".to_owned(),
                format!("address add {GATEWAY}/24 dev lan"),
                wan,
                "route add default dev wan".to_owned(),
            ];
            inside.push("link set eth0 up arp off".to_owned());
            if wiring.translated {
                lines.push(format!("address add {}/32 dev wan", wiring.address));
                inside.push(format!("address add {PRIVATE}/24 dev eth0"));
                inside.push(format!("route add default via {GATEWAY}"));
            } else {
                let range = wiring.range.clone().unwrap_or_else(|| wiring.address.to_string());
                lines.push(format!("route add {range} dev lan"));
                inside.push(format!("address add {}/32 dev eth0", wiring.address));
                inside.push("route add default dev eth0".to_owned());
                for alias in &wiring.aliases {
                    lines.push(format!("route add {alias} dev lan"));
                    inside.push(format!("address add {alias}/32 dev eth0"));
                }
            }
            router.batch("ip", &lines)?;
        } else {
            inside.push(wan);
            inside.push(format!("address add {}/32 dev wan", wiring.address));
            inside.push("route add default dev wan".to_owned());
        }
        machine.batch("ip", &inside)?;
        let link = Self { machine, router, shape: wiring.shape };
        link.throttle(1.0)?;
        Ok((link, wire))
    }

    /// Sets its speed to a multiple of what it was built with.
    pub fn throttle(&self, factor: f64) -> anyhow::Result<()> {
        let (Some(router), Some(shape)) = (&self.router, self.shape) else { return Ok(()) };
        let bucket = |device, mbps: f64, peak_mbps: Option<f64>| {
            let bytes_per_s = (mbps * factor * 125_000.0).max(125.0);
            let burst = (bytes_per_s * shape.burst_s.max(0.01)).max(LEAST_BURST_BYTES);
            let limit = bytes_per_s * shape.queue_ms / 1e3 + LEAST_BURST_BYTES;
            let bucket = format!("rate {bytes_per_s:.0}bps burst {burst:.0} limit {limit:.0}");
            let peak = peak_mbps.map_or(String::new(), |peak_mbps| {
                format!(
                    "peakrate {:.0}bps mtu {LEAST_BURST_BYTES:.0}",
                    bytes_per_s * peak_mbps / mbps
                )
            });
            format!("qdisc replace dev {device} root tbf {bucket} {peak}")
        };
        let down = bucket("lan", shape.down_mbps, None);
        if shape.is_router_beyond {
            self.machine.batch("tc", &[bucket("eth0", shape.up_mbps, shape.peak_mbps)])?;
            router.batch("tc", &[down]).map(drop)
        } else {
            router.batch("tc", &[bucket("wan", shape.up_mbps, shape.peak_mbps), down]).map(drop)
        }
    }
}

#[allow(unsafe_code, reason = "a TUN device is set up by ioctl")]
fn open_tun(many_queues: bool) -> anyhow::Result<File> {
    let mut options = OpenOptions::new();
    options.read(true).write(true).custom_flags(libc::O_NONBLOCK);
    let file = options.open("/dev/net/tun").context("cannot open /dev/net/tun")?;
    let queues = if many_queues { libc::IFF_MULTI_QUEUE } else { 0 };
    let flags = (libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_VNET_HDR | queues) as libc::c_short;
    let mut request = [0u8; size_of::<libc::ifreq>()];
    request[..3].copy_from_slice(b"wan");
    request[libc::IFNAMSIZ..][..2].copy_from_slice(&flags.to_ne_bytes());
    let offloads = libc::c_ulong::from(libc::TUN_F_CSUM | libc::TUN_F_TSO4);
    // SAFETY: the file is open, and `request` is an `ifreq` that outlives the call.
    let failed = unsafe {
        libc::ioctl(file.as_raw_fd(), libc::TUNSETIFF, request.as_mut_ptr()) < 0
            || libc::ioctl(file.as_raw_fd(), libc::TUNSETOFFLOAD, offloads) < 0
    };
    if failed {
        return Err(std::io::Error::last_os_error()).context("cannot make a TUN device");
    }
    Ok(file)
}
