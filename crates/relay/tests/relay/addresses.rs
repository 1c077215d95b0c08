//! Relays on a machine that has IPv4 and IPv6, whose addresses change. Each test has a network of its own.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::time::timeout;
use tollgate_protocol::Params;
use tollgate_protocol::rpc::{self, Reply, Request, Response, RpcError};
use tollgate_relay::{Config, Reachability, Relay, RelayHooks};
use tollgate_testkit::{Chain, ip, ran_apart};
use tollgate_transport::{Target, Tunnel, wire};
use tollgate_uplink::Route;

use crate::world::*;

const SOURCE: &str = "203.0.113.2";
const OLD: &str = "2001:db8:2::2";
const NEW: &str = "2001:db8:2::3";
/// Where a router that translates IPv6 shows the relay.
const OUTSIDE: &str = "2001:db8:3::5";

/// Runs a test on a machine with these addresses, whose `/etc/hosts` is a copy.
fn ran_on_two_families() -> bool {
    let machine = format!(
        "PATH=$PATH:/usr/sbin:/sbin
        ip link set lo up
        ip link add lan type veth peer name switch
        ip link set lan up; ip link set switch up
        ip address add {SOURCE}/32 dev lan
        ip address add 203.0.113.80/32 dev lan
        for address in 2001:db8:1::1 {OLD} {OUTSIDE} 2001:db8:80::80 fd00::2; do
            ip address add $address/64 dev lan nodad
            until ip -6 route show table local | grep -q \"local $address \"; do sleep 0.01; done
        done
        hosts=$(mktemp)
        printf '203.0.113.80 both.test\n2001:db8:80::80 both.test\n{OLD} home.test\n' >$hosts
        mount --bind $hosts /etc/hosts; rm $hosts
        exec \"$@\""
    );
    ran_apart(&["unshare", "--net", "--mount", "sh", "-ec", &machine, "sh"])
}

/// A validator that sees the relay at this address.
struct SeenAt(Arc<Chain>, IpAddr);

#[async_trait]
impl Route for SeenAt {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let reply = self.0.reply(rpc::decode_request(&request).unwrap(), self.1).await;
        Ok(rpc::encode(&reply).into())
    }
}

/// Its relays announce themselves every 2 s.
async fn brisk_world() -> World {
    World::with(Params::for_epoch_ms(8_000)).await
}

fn listening(world: &World, relay: u8, listen: &str) -> Config {
    Config { listen: listen.parse().unwrap(), ..world.config(relay) }
}

async fn start_seen_at(world: &World, relay: u8, config: Config, address: &str) -> Relay {
    let validator = Arc::new(SeenAt(world.chain.clone(), address.parse().unwrap()));
    world.start_behind(validator, relay, config, RelayHooks::default()).await
}

async fn listed_at(world: &World, config: Config, address: &str) -> Relay {
    let relay = start_seen_at(world, 0, config, address).await;
    relay.listed().await;
    relay
}

async fn ipv6_helper(world: &World) -> Relay {
    let config = listening(world, 1, "[2001:db8:1::1]:7001");
    let helper = start_seen_at(world, 1, config, "2001:db8:1::1").await;
    helper.listed().await;
    helper
}

async fn assert_serves(world: &World, relay: &Relay) {
    world.download(&world.user(relay, 3 * MB).await.0, 1000).await;
}

/// Waits until a relay gives this reason for not being listed. It fails if the relay announces a way instead.
async fn assert_unlisted(relay: &Relay, reason: &str) {
    until(reason, || {
        let overview = relay.overview();
        assert_eq!(overview.reachability, None, "it announces {:?}", relay.contact());
        overview.notices.into_iter().find(|notice| notice.is_fault && notice.what.contains(reason))
    })
    .await;
}

#[tokio::test]
async fn on_two_families_an_ipv6_helper_does_not_call_an_open_ipv4_port_closed() {
    if ran_on_two_families() {
        return;
    }
    let world = World::new().await;
    let _helper = ipv6_helper(&world).await;
    let relay = listed_at(&world, listening(&world, 0, "203.0.113.2:7000"), SOURCE).await;
    assert_eq!(relay.overview().reachability, Some(Reachability::Direct));
    assert_serves(&world, &relay).await;
}

#[tokio::test]
async fn on_two_families_a_relay_behind_an_ipv4_nat_waits_for_an_ipv4_rendezvous() {
    if ran_on_two_families() {
        return;
    }
    let world = World::new().await;
    let _useless = ipv6_helper(&world).await;
    let relay = start_seen_at(&world, 0, listening(&world, 0, "127.0.0.2:7000"), "127.0.0.1").await;
    assert_unlisted(&relay, "no other relay would be a rendezvous").await;
    let _helper = world.relay_with(2, |_| {}).await;
    relay.listed().await;
    assert_serves(&world, &relay).await;
}

/// Its port is closed at [`OUTSIDE`], from where its packets come.
fn behind_nat66(world: &World) -> Config {
    Config { source: OUTSIDE.parse().ok(), ..listening(world, 0, "[fd00::2]:7000") }
}

#[tokio::test]
async fn on_two_families_a_port_that_nat66_forwards_is_announced_at_its_outside_address() {
    if ran_on_two_families() {
        return;
    }
    let world = World::new().await;
    let _helper = ipv6_helper(&world).await;
    let forward = TcpListener::bind((OUTSIDE, 7000)).await.unwrap();
    let forwarded = forward.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((mut outside, _)) = forward.accept().await {
            tokio::spawn(async move {
                let mut inside = TcpStream::connect("[fd00::2]:7000").await?;
                tokio::io::copy_bidirectional(&mut outside, &mut inside).await
            });
        }
    });
    let relay = listed_at(&world, behind_nat66(&world), OUTSIDE).await;
    assert_eq!((relay.contact().address, relay.contact().via), (forwarded, None));
    assert_serves(&world, &relay).await;
}

#[tokio::test]
async fn on_two_families_a_relay_behind_nat66_guesses_no_address_and_is_reached_by_a_hole() {
    if ran_on_two_families() {
        return;
    }
    let world = World::new().await;
    let relay = start_seen_at(&world, 0, behind_nat66(&world), OUTSIDE).await;
    assert_unlisted(&relay, "translates this machine's IPv6 address").await;
    let _helper = ipv6_helper(&world).await;
    relay.listed().await;
    assert_serves(&world, &relay).await;
}

fn close_port() {
    ip("-6 rule add pref 2 lookup local");
    ip("-6 rule add pref 1 ipproto tcp dport 7000 prohibit");
    ip("-6 rule delete pref 0");
}

async fn assert_moves_to_new_address(relay: &Relay) {
    until("the new address", || (relay.contact().address.ip().to_string() == NEW).then_some(()))
        .await;
}

#[tokio::test]
async fn on_two_families_a_relay_whose_ipv6_address_is_replaced_announces_the_new_one() {
    if ran_on_two_families() {
        return;
    }
    let world = brisk_world().await;
    let relay = listed_at(&world, listening(&world, 0, "[::]:7000"), OLD).await;
    assert_eq!(relay.contact().address.ip().to_string(), OLD);
    ip(&format!("address add {NEW}/64 dev lan nodad"));
    ip(&format!("address delete {OLD}/64 dev lan"));
    assert_moves_to_new_address(&relay).await;
    assert_serves(&world, &relay).await;
}

#[tokio::test]
async fn on_two_families_a_relay_follows_its_name_within_an_ipv6_prefix() {
    if ran_on_two_families() {
        return;
    }
    let world = brisk_world().await;
    let public_address = Some("home.test:7000".into());
    let config = Config { public_address, ..listening(&world, 0, "[::]:7000") };
    let relay = listed_at(&world, config, OLD).await;
    assert_eq!(relay.contact().address.ip().to_string(), OLD);
    std::fs::write("/etc/hosts", format!("{NEW} home.test\n")).unwrap();
    assert_moves_to_new_address(&relay).await;
}

#[tokio::test]
async fn on_two_families_a_relay_behind_a_firewall_announces_the_address_that_it_punches_from() {
    if ran_on_two_families() {
        return;
    }
    close_port();
    let world = brisk_world().await;
    let _helper = ipv6_helper(&world).await;
    let relay = listed_at(&world, listening(&world, 0, "[::]:7000"), OLD).await;
    assert!(relay.contact().via.is_some() && relay.contact().address.ip().to_string() == OLD);
    ip(&format!("address add {NEW}/64 dev lan nodad"));
    ip(&format!("address change {OLD}/64 dev lan nodad preferred_lft 0"));
    assert_moves_to_new_address(&relay).await;
}

/// A validator that deals no helpers once it is told not to.
struct Dealer(SeenAt, AtomicBool);

#[async_trait]
impl Route for Dealer {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        match rpc::decode_request(&request).unwrap() {
            Request::FindRendezvous(_) if self.1.load(SeqCst) => {
                Ok(rpc::encode(&Reply::Ok(Response::Listings(Vec::new()))).into())
            }
            _ => self.0.exchange(request).await,
        }
    }
}

#[tokio::test]
async fn on_two_families_a_new_address_keeps_the_rendezvous_that_invitations_name() {
    if ran_on_two_families() {
        return;
    }
    close_port();
    let world = brisk_world().await;
    let _helper = ipv6_helper(&world).await;
    let dealer = Arc::new(Dealer(SeenAt(world.chain.clone(), OLD.parse().unwrap()), false.into()));
    let config = listening(&world, 0, "[::]:7000");
    let relay = world.start_behind(dealer.clone(), 0, config, RelayHooks::default()).await;
    relay.listed().await;
    let rendezvous = relay.contact().via.unwrap();
    dealer.1.store(true, SeqCst);
    ip(&format!("address add {NEW}/64 dev lan nodad"));
    ip(&format!("address change {OLD}/64 dev lan nodad preferred_lft 0"));
    assert_moves_to_new_address(&relay).await;
    assert_eq!(relay.contact().via, Some(rendezvous));
}

#[tokio::test]
async fn on_two_families_a_relay_on_two_lans_announces_the_address_of_its_default_route() {
    if ran_on_two_families() {
        return;
    }
    let cable = "2001:db8:2:7::2";
    ip(&format!("address add {cable}/64 dev lan nodad"));
    until("the address", || std::net::UdpSocket::bind((cable, 0)).ok()).await;
    ip(&format!("-6 route add default dev lan src {cable}"));
    let world = World::new().await;
    let relay = listed_at(&world, listening(&world, 0, "[::]:7000"), cable).await;
    assert_eq!(relay.contact().address.ip().to_string(), cable);
}

#[tokio::test]
async fn on_two_families_a_relay_leaves_a_deprecated_address_of_its_former_lan() {
    if ran_on_two_families() {
        return;
    }
    let world = brisk_world().await;
    let relay = listed_at(&world, listening(&world, 0, "[::]:7000"), OLD).await;
    let new: IpAddr = "2001:db8:2:1::2".parse().unwrap();
    ip(&format!("address add {new}/64 dev lan nodad"));
    ip(&format!("address change {OLD}/64 dev lan nodad preferred_lft 0"));
    until("the new address", || (relay.contact().address.ip() == new).then_some(())).await;
}

#[tokio::test]
async fn on_two_families_a_udp_flow_ends_when_its_exit_loses_the_address_that_it_is_sent_from() {
    if ran_on_two_families() {
        return;
    }
    let route_from =
        |source| ip(&format!("route replace local 198.51.100.80 dev lo src {source} table local"));
    route_from(SOURCE);
    let world = World::new().await;
    let relay = world.relay().await;
    let (tunnel, _) = world.user(&relay, 3 * MB).await;
    let site = UdpSocket::bind("198.51.100.80:7080").await.unwrap();
    let answered_flow = async |source: &str| {
        let target = Target::Datagrams { host: "198.51.100.80".into(), port: 7080 };
        let mut flow = tunnel.open(&target).await.unwrap();
        flow.write_all(&wire::datagram(b"hello")).await.unwrap();
        let (_, exit) = site.recv_from(&mut [0; 8]).await.unwrap();
        assert_eq!(exit.ip().to_string(), source);
        site.send_to(b"", exit).await.unwrap();
        assert_eq!(flow.read_u16().await.unwrap(), 0);
        flow
    };
    let mut old = answered_flow(SOURCE).await;
    // As beside keepalived, where binding an address does not show that it is there.
    std::fs::write("/proc/sys/net/ipv4/ip_nonlocal_bind", "1").unwrap();
    ip("address add 203.0.113.3/32 dev lan");
    route_from("203.0.113.3");
    ip(&format!("address delete {SOURCE}/32 dev lan"));
    let ended = timeout(Duration::from_secs(60), old.read_u8()).await;
    ended.expect("the dead flow is still open").unwrap_err();
    answered_flow("203.0.113.3").await;
}

/// The addresses that a site with this name sees, by TCP and by UDP, of an exit that has a `source`.
async fn seen_by(hosts: &[&str]) -> Vec<String> {
    let world = World::new().await;
    let relay = world.relay_with(0, |config| config.source = SOURCE.parse().ok()).await;
    let (tunnel, _) = world.user(&relay, 3 * MB).await;
    let mut seen = Vec::new();
    for host in hosts {
        let callers = callers(&tunnel, host).await;
        seen.extend(callers.map(|caller| caller.ip().to_canonical().to_string()));
    }
    seen
}

async fn callers(tunnel: &Tunnel, host: &str) -> [SocketAddr; 2] {
    let by_tcp = TcpListener::bind("[::]:0").await.unwrap();
    let port = by_tcp.local_addr().unwrap().port();
    let _stream = tunnel.open(&Target::Host { host: host.into(), port }).await.unwrap();
    let by_udp = UdpSocket::bind("[::]:0").await.unwrap();
    let port = by_udp.local_addr().unwrap().port();
    let mut flow = tunnel.open(&Target::Datagrams { host: host.into(), port }).await.unwrap();
    flow.write_all(&wire::datagram(b"hello")).await.unwrap();
    [by_tcp.accept().await.unwrap().1, by_udp.recv_from(&mut [0; 8]).await.unwrap().1]
}

#[tokio::test]
async fn on_two_families_a_site_that_an_exits_source_can_reach_sees_no_other_address() {
    if ran_on_two_families() {
        return;
    }
    assert_eq!(seen_by(&["both.test", "::ffff:203.0.113.80"]).await, [SOURCE; 4]);
}

#[tokio::test]
async fn on_two_families_a_site_with_only_ipv6_sees_no_address_but_an_ipv4_source() {
    if ran_on_two_families() {
        return;
    }
    let world = World::new().await;
    let separate = world.relay_with(0, |config| config.source = SOURCE.parse().ok()).await;
    let (host, port) = ("2001:db8:80::80", 7080);
    let _site = TcpListener::bind((host, port)).await.unwrap();
    let next_hop = tollgate_protocol::Contact {
        address: (host.parse::<std::net::IpAddr>().unwrap(), port).into(),
        ..separate.contact()
    };
    let targets = [
        Target::Host { host: host.into(), port },
        Target::Datagrams { host: host.into(), port },
        Target::Relay(next_hop),
    ];
    let listening_there =
        |config: &mut tollgate_relay::Config| config.source = Some(config.listen.ip());
    let denying = world
        .relay_with(1, |config| {
            listening_there(config);
            config.exit.deny_hosts = vec!["::/0".parse().unwrap()];
        })
        .await;
    for relay in [&separate, &denying] {
        let (tunnel, _) = world.user(relay, 3 * MB).await;
        for target in &targets {
            let denial = tunnel.open(target).await.err();
            assert_eq!(denial, Some(tollgate_transport::Denial::Forbidden.into()), "{target:?}");
        }
    }
    let open = world.relay_with(2, listening_there).await;
    let (tunnel, _) = world.user(&open, 3 * MB).await;
    tunnel.open(&targets[0]).await.unwrap();
}

#[tokio::test]
async fn on_two_families_an_exit_that_listens_at_a_second_address_or_a_vpns_shows_no_other() {
    if ran_on_two_families() {
        return;
    }
    ip("link add vpn type veth peer name provider");
    ip("link set vpn up");
    ip("address add 198.51.100.9/32 dev vpn");
    let world = World::new().await;
    let (host, port) = ("2001:db8:80::80", 7080);
    let _site = TcpListener::bind((host, port)).await.unwrap();
    let cases = [
        (SOURCE, "lan src 203.0.113.80", false),
        ("198.51.100.9", "vpn src 198.51.100.9", false),
        (SOURCE, "lan src 203.0.113.2", true),
    ];
    for (number, (source, default_route, is_reached)) in (0..).zip(cases) {
        ip(&format!("route replace default dev {default_route}"));
        let config = listening(&world, number, &format!("{source}:{}", 7001 + u16::from(number)));
        let config = Config { source: source.parse().ok(), ..config };
        let relay = start_seen_at(&world, number, config, source).await;
        relay.listed().await;
        let (tunnel, _) = world.user(&relay, 3 * MB).await;
        let by_tcp = Target::Host { host: host.into(), port };
        for target in [by_tcp, Target::Datagrams { host: host.into(), port }] {
            let denial = (!is_reached).then(|| tollgate_transport::Denial::Forbidden.into());
            assert_eq!(tunnel.open(&target).await.err(), denial, "{default_route}: {target:?}");
        }
    }
}
