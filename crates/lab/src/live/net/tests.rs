//! Real namespaces, so these need root. Speeds and delays are checked only on the side that a busy
//! machine cannot fake: never faster than the link, never sooner than the round trip.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::time::{Duration, Instant};

use super::*;
use crate::scenario::tests::live;

const USER: Member = Member::User(0);
const RELAY: Member = Member::Relay(0);
const PROBER: Member = Member::Prober(0);

fn world(rest: &str) -> Net {
    let scenario = live(&format!("users = 1\nrelays = 1\nprobers = 1\n{rest}"));
    let all = Arc::new(Population::of(&scenario));
    let folder = tempfile::tempdir().unwrap();
    Net::build(&scenario, &all, &Layout::even(1, 0), Vec::new(), folder.path()).unwrap()
}

fn inside<T: Send>(
    net: &Net,
    member: Member,
    make: impl FnOnce() -> std::io::Result<T> + Send,
) -> T {
    let wire = if member == USER { Wire::Users } else { Wire::Own(member, 0) };
    net.machine(wire).run(|| Ok(make()?)).unwrap()
}

fn at(member: Member, port: u16) -> SocketAddr {
    (Owner::Member(member, u8::from(member == PROBER)).address(), port).into()
}

fn udp(net: &Net, member: Member, port: u16) -> UdpSocket {
    inside(net, member, || UdpSocket::bind(("0.0.0.0", port)))
}

/// Where a datagram seems to come from, if it arrives.
fn send(
    from: &UdpSocket,
    address: SocketAddr,
    to: &UdpSocket,
    expected: bool,
) -> Option<SocketAddr> {
    to.set_read_timeout(Some(Duration::from_millis(if expected { 20_000 } else { 300 }))).unwrap();
    from.send_to(b"?", address).unwrap();
    let source = to.recv_from(&mut [0]).ok().map(|(_, source)| source);
    assert_eq!(source.is_some(), expected, "to {address}");
    source
}

#[test]
fn a_download_takes_its_round_trip_and_its_time_on_the_relays_link() {
    let net = world("relay_up_mbps = 8\n[network]\nuser_rtt_ms = 100\nuser_loss = 0.01");
    let listener = inside(&net, RELAY, || TcpListener::bind("0.0.0.0:443"));
    std::thread::spawn(move || listener.accept().unwrap().0.write_all(&[7; 500_000]).unwrap());
    let began = Instant::now();
    let mut stream = inside(&net, USER, || TcpStream::connect(at(RELAY, 443)));
    assert!(began.elapsed() >= Duration::from_millis(100));
    let mut bytes = Vec::new();
    stream.read_to_end(&mut bytes).unwrap();
    assert!(bytes == [7; 500_000] && began.elapsed() >= Duration::from_millis(600));
}

#[test]
fn a_download_is_no_faster_than_the_users_own_link_as_it_is_throttled() {
    let net = world("relay_up_mbps = 50\n[network]\nuser_down_mbps = 8");
    net.internet.shaper.throttle(USER, 0.5);
    let listener = inside(&net, RELAY, || TcpListener::bind("0.0.0.0:443"));
    std::thread::spawn(move || listener.accept().unwrap().0.write_all(&[7; 500_000]).unwrap());
    let began = Instant::now();
    let mut bytes = Vec::new();
    inside(&net, USER, || TcpStream::connect(at(RELAY, 443))).read_to_end(&mut bytes).unwrap();
    assert!(bytes == [7; 500_000] && began.elapsed() >= Duration::from_secs(1));
}

#[test]
fn identities_on_one_link_show_their_own_addresses_and_are_blocked_with_it() {
    for (addresses, same_prefix) in [("adjacent", true), ("apart", false)] {
        let scenario = live(&format!(
            "users = 1\nrelays = 2\n[network]\nusers_reach_only_relays = true
             [[adversaries]]\nkind = 'shared_link'\ntarget = 'relays'\naddresses = '{addresses}'"
        ));
        let all = Arc::new(Population::of(&scenario));
        let folder = tempfile::tempdir().unwrap();
        let layout = Layout::even(1, 0);
        let net = Net::build(&scenario, &all, &layout, Vec::new(), folder.path()).unwrap();
        let link = Member::Relay(all.relays[0].link);
        let [first, second] = [0, 1].map(|relay| Owner::of_sharer(&all, relay).unwrap().address());
        assert!(first != second && (first.octets()[..3] == second.octets()[..3]) == same_prefix);
        let user = udp(&net, USER, 6000);
        for address in [first, second] {
            let relay = inside(&net, link, || UdpSocket::bind((address, 5000)));
            net.block(std::iter::empty()).unwrap();
            let seen = send(&relay, at(USER, 6000), &user, true).unwrap();
            assert_eq!(seen.ip(), address);
            send(&user, seen, &relay, true);
            net.block([link].into_iter()).unwrap();
            send(&user, seen, &relay, false);
        }
    }
}

#[test]
fn neither_a_bucket_nor_a_forwarder_carries_more_than_its_link_and_its_burst() {
    for (attack, least_ms) in [("'burst_link'\nburst_s = 0.3", 200), ("'hold_back'", 500)] {
        let net = world(&format!(
            "relay_up_mbps = 8\n[[adversaries]]\ntarget = 'relays'\nkind = {attack}"
        ));
        let listener = inside(&net, RELAY, || TcpListener::bind("0.0.0.0:443"));
        std::thread::spawn(move || listener.accept().unwrap().0.write_all(&[7; 520_000]).unwrap());
        let began = Instant::now();
        let mut bytes = Vec::new();
        inside(&net, USER, || TcpStream::connect(at(RELAY, 443))).read_to_end(&mut bytes).unwrap();
        assert!(bytes == [7; 520_000] && began.elapsed() >= Duration::from_millis(least_ms));
    }
}

#[test]
fn a_cone_nat_lets_in_replies_and_a_symmetric_one_changes_ports() {
    for (nat, same_port) in [("cone", true), ("symmetric", false)] {
        let net = world(&format!("[relays]\nnat = '{nat}'"));
        let relay = udp(&net, RELAY, 5000);
        let user = udp(&net, USER, 6000);
        send(&user, at(RELAY, 5000), &relay, false);
        let seen = send(&relay, at(USER, 6000), &user, true).unwrap();
        send(&user, seen, &relay, true);
        let others =
            (1..4).map(|port| send(&relay, at(PROBER, port), &udp(&net, PROBER, port), true));
        assert_eq!(others.into_iter().all(|other| other == Some(seen)), same_port, "{nat}");
    }
}

#[test]
fn a_walled_user_reaches_only_relays_and_then_only_those_not_blocked() {
    let net = world("[network]\nusers_reach_only_relays = true");
    let [user, relay, prober] = [USER, RELAY, PROBER].map(|member| udp(&net, member, 5000));
    send(&user, at(PROBER, 5000), &prober, false);
    send(&user, at(RELAY, 5000), &relay, true);
    net.block([RELAY].into_iter()).unwrap();
    send(&user, at(RELAY, 5000), &relay, false);
    send(&prober, at(RELAY, 5000), &relay, true);
}
