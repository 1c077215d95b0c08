//! One fuzz target for each decoder that faces the network, and for the code right behind it.
//!
//! A target takes any bytes and must not panic, or take much more memory than they may decode to. Signatures would stop a fuzzer at the first check, so the
//! targets behind one sign what the fuzzer makes up, as a hostile peer would. `crates/fuzz/run` runs
//! them under libFuzzer. The test suite replays `findings/` and some mutations of the seeds.

mod control;
mod engine;
mod handshake;
mod http3;
mod ledger;
mod links;
mod mux;
mod proxy;
mod punch;
mod relay;
mod rpc;
#[cfg(target_os = "linux")]
mod tun;
mod validator;
mod world;

/// Something to fuzz.
pub struct Target {
    /// Its name on the command line, and its folder in `findings/`.
    pub name: &'static str,
    run: fn(&[u8]),
    /// Well-formed inputs to start from.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

impl Target {
    /// Feeds it, and checks the most memory that it held at once, which it returns.
    pub fn feed(&self, bytes: &[u8]) -> usize {
        /// For the ledgers, relays and sessions that the targets set up.
        const SET_UP_BYTES: usize = 32 << 20;
        // A list that grows is held twice for a moment.
        let allowed = SET_UP_BYTES + 2 * tollgate_protocol::codec::most_memory(bytes.len());
        let peak = allocation_counter::measure(|| (self.run)(bytes)).bytes_max as usize;
        assert!(peak <= allowed, "{} took {peak} bytes for {}", self.name, bytes.len());
        peak
    }
}

/// Every target.
pub const TARGETS: &[Target] = &[
    Target { name: "request", run: rpc::request, seeds: rpc::requests },
    Target { name: "reply", run: rpc::reply, seeds: rpc::replies },
    Target { name: "from_client", run: control::from_client, seeds: control::client_sessions },
    Target { name: "from_relay", run: control::from_relay, seeds: control::relay_sessions },
    Target { name: "ledger", run: ledger::transactions, seeds: world::noise },
    Target { name: "snapshot", run: ledger::snapshot, seeds: ledger::snapshots },
    Target { name: "engine", run: engine::message, seeds: engine::messages },
    Target { name: "peer_message", run: validator::message, seeds: validator::messages },
    Target { name: "epoch", run: validator::epoch, seeds: validator::epochs },
    Target { name: "relay", run: relay::connections, seeds: world::noise },
    Target { name: "client_hello", run: handshake::from_client, seeds: handshake::client_hellos },
    Target { name: "relay_flight", run: handshake::from_relay, seeds: handshake::relay_flights },
    Target { name: "cover_site", run: handshake::from_site, seeds: handshake::site_flights },
    Target { name: "http3", run: http3::from_site, seeds: http3::flights },
    Target { name: "mux", run: mux::honest_peers, seeds: mux::scripts },
    Target { name: "mux_forged", run: mux::hostile_peers, seeds: mux::scripts },
    #[cfg(target_os = "linux")]
    Target { name: "tun", run: tun::packets, seeds: tun::connections },
    Target { name: "punch", run: punch::datagram, seeds: punch::datagrams },
    Target { name: "proxy", run: proxy::connection, seeds: proxy::connections },
    Target { name: "links", run: links::text, seeds: links::texts },
];
