#!/usr/bin/env bash
# What a covered machine must neither lose nor leak. Each case has the machine of device_home.sh to itself.
#
# Usage, as root: unshare --net --mount --pid --fork --mount-proc device_cases.sh TOLLGATE FOLDER CASE
source "$(dirname "$0")/device_home.sh"
is_direct() { [ "$(ask address "$1")" = 203.0.113.3 ]; }
is_tunnelled() { [ "$(ask address "$1")" = $world ]; }
fails() { ! "$@" 2>/dev/null; }
stop() {
  kill "-$1" $client
  wait $client || [ "$1" = KILL ]
  rm -f user.log plain.log
}

kept_addresses() {
  for signal in TERM KILL TERM; do
    start --invite "$invitation"
    ask look_up "run$client" 1000 >>given
    stop $signal
  done
  [ "$(sort -u given | wc -l)" = 3000 ]
}

crash() {
  start --invite "$invitation"
  stop KILL
  sleep 2
  fails ask address $foreign
  # A start that fails does not open it, and one with no flag covers it again.
  fails user "$tollgate" client --dir user --api 192.0.2.1:1082
  fails ask address $foreign
  start_plain
  is_tunnelled $foreign
  stop TERM
  is_as_before
}

lost_terminal() {
  echo "invite = '$invitation'" >>user/client.toml
  echo 'tun = true' >>user/client.toml
  # A terminal's end sends SIGHUP twice, and neither cuts an upload.
  start_plain env --default-signal=HUP
  router tc qdisc add dev wan root tbf rate 4mbit burst 20k latency 100ms
  ask upload blocked.example 1000000
  kill -HUP $client
  eventually grep SIGHUP plain.log
  kill -HUP $client 2>/dev/null || true
  fails wait $client || { echo "a hangup passes for a requested stop" >&2 && false; }
  fails ask address $foreign
  grep -q 'stays offline; start it again' plain.log
  eventually grep 'blocked.example got' sites.log
  grep -q 'blocked.example got 1000000' sites.log
  rm plain.log

  # sudo and logind add a SIGTERM.
  start_plain env --default-signal=HUP
  for signal in STOP TERM HUP CONT; do kill -$signal $client; done
  fails wait $client
  fails ask address $foreign

  # Output that nobody reads stops nothing.
  mkfifo closed
  "${as_user[@]}" "$tollgate" client --dir user >closed 2>&1 &
  client=$!
  true <closed
  eventually is_tunnelled $foreign
  stop TERM
  is_as_before
}

lasting_switch() {
  echo "invite = '$invitation'" >>user/client.toml
  start_plain
  [ "$(switch '{"enabled": true, "bypass": ["domestic.example"]}')" = 200 ]
  stop TERM
  start_plain
  is_tunnelled $foreign
  is_direct domestic.example
  [ "$(switch '{"enabled": false}')" = 200 ]
  stop TERM
  start_plain
  is_direct $foreign
}

own_sockets() {
  echo "invite = '$invitation'" >>user/client.toml
  start_plain
  user ss -Htunep state connected dst $world | grep tollgate >sockets.log
  user ss -Huanep | grep tollgate >>sockets.log || true
  fails grep -v fwmark:0x746f6c6c sockets.log
}

switch_during_uploads() {
  start --invite "$invitation" --api 127.0.0.1:1082
  router tc qdisc add dev wan root tbf rate 4mbit burst 20k latency 100ms
  for host in blocked.example domestic.example; do
    [ "$(switch '{"enabled": true}')" = 200 ]
    ask upload $host 1500000
    [ "$(switch '{"enabled": false}')" = 200 ]
    eventually grep "$host got" sites.log
    grep -q "$host got 1500000" sites.log
  done
}

cut_upload_at_a_stop() {
  start --invite "$invitation"
  router tc qdisc add dev wan root tbf rate 16kbit burst 2k latency 100ms
  ask upload domestic.example 200000
  kill -TERM $client
  eventually grep 'waiting for uploads' user.log
  kill -TERM $client
  fails wait $client
  grep -q 'may not have reached their sites' user.log
  is_as_before
}

early_answer() {
  start --invite "$invitation"
  ask refused_upload domestic.example
  ask cut domestic.example
}

closed_socket() {
  start --invite "$invitation"
  for host in blocked.example 2001:db8::20; do
    ask leave_stream $host
    eventually grep "$host has left" sites.log
  done
  # The router tells a site nothing, so this looks at the client's own socket.
  ask leave_stream domestic.example
  has_no_flow() { [ -z "$(user ss -Hun dst $domestic)" ]; }
  eventually has_no_flow
}

log_in_to_peer() {
  eventually grep listening peer.log
  router ip address add 198.51.100.7/32 dev lo
  router python3 "$programs" log_in 198.51.100.7 192.168.3.2 >login.log 2>&1 &
  login=$!
  eventually grep accepted peer.log
}

listening_port() {
  ask peer $foreign 192.168.3.2 user.log >peer.log 2>&1 &
  peer=$!
  log_in_to_peer
  start --invite "$invitation"
  wait $peer
  wait $login
}

mirror() {
  # Its port is silent, so the client is dialling it for most of the time.
  start --invite "$invitation" --detour https://mirror.example:8081/
  router nft -f - <<RULES
table ip censor {
  counter dials {}
  chain through { type filter hook forward priority -1; tcp dport 8081 counter name dials drop; ip daddr $world drop; }
}
RULES
  user nft 'table ip watch { counter leaks {}; chain out { type filter hook postrouting priority 0; oifname eth udp dport 8081 counter name leaks; }; }'
  stop KILL
  "${as_user[@]}" "$tollgate" client --dir user --tun >user.log 2>&1 &
  has_dialled() { router nft list counter ip censor dials | grep 'packets [1-9]'; }
  eventually has_dialled
  user bash -c 'echo secret >/dev/udp/mirror.example/8081'
  sleep 1
  user nft list counter ip watch leaks | grep 'packets 0 ' >/dev/null
}

searched_names() {
  start --invite "$invitation"
  for domain in lan fritz.box domestic.example; do
    printf 'nameserver 192.168.3.1\nsearch %s\n' $domain >resolv.conf
    user getent hosts blocked.example | grep '^198.19' >/dev/null
    ask mail 192.168.3.1 blocked.example.$domain 2>/dev/null || [ $domain = lan ]
  done
  fails grep blocked resolver.log
}

local_names() {
  start --invite "$invitation"
  for lines in 'nameserver 192.168.3.1' 'nameserver 192.168.3.1\noptions use-vc' \
    'nameserver 192.168.3.77\nnameserver 192.168.3.1'; do
    echo -e "$lines\nsearch fritz.box" >resolv.conf
    user getent ahostsv4 nas | grep "^$domestic" >/dev/null
    is_direct domestic.example
    is_tunnelled blocked.example
  done
  user getent hosts 192.168.3.9 || true
  grep -q 9.3.168.192.in-addr resolver.log
  fails grep 'nas\|in-addr' abroad.log
}

link_local_resolver() {
  router ip address add fe80::1/64 dev lan nodad
  router python3 "$programs" resolve fe80::1%lan $domestic >>resolver.log 2>&1 &
  echo 'nameserver fe80::1%eth' >resolv.conf
  eventually is_direct domestic.example
  start --invite "$invitation"
  is_tunnelled blocked.example || { echo "no name resolves" >&2 && false; }
  is_direct domestic.example
  echo 'options use-vc' >>resolv.conf
  is_tunnelled blocked.example
  user getent ahostsv4 nas | grep "^$domestic" >/dev/null
  fails grep blocked resolver.log
}

no_exit_for_a_query() {
  # No exit connects to a multicast address.
  echo "resolver = '224.0.0.53'" >user/client.toml
  start --invite "$invitation"
  ask mail 192.168.3.1 blocked.example 2
}

stand_in_by_proxy() {
  start --invite "$invitation" --socks 127.0.0.1:1080
  user curl -sS --noproxy '' --socks5 127.0.0.1:1080 http://blocked.example:8080/ | grep firewall >/dev/null
}

neighbours() {
  start --invite "$invitation"
  router ip address add 2001:db8:3::1/64 dev lan nodad
  router python3 "$programs" serve 2001:db8:3::1 >neighbour.log 2>&1 &
  ip -n user address add 2001:db8:3::2/64 dev eth nodad
  is_neighbour() { [ "$(ask address 2001:db8:3::1)" = 2001:db8:3::2 ]; }
  eventually is_neighbour
  ip -n user address del 2001:db8:3::2/64 dev eth
  is_forgotten() { ! routes | grep 2001:db8:3:; }
  eventually is_forgotten
}

deleted_rules() {
  start --invite "$invitation"
  user sh -c 'nft flush ruleset; for priority in $(seq 9100 9109); do ip rule del priority $priority; done' 2>/dev/null
  eventually is_tunnelled $foreign
  eventually ask escape $foreign 192.168.3.2
}

ipv6_turned_off() {
  ip -n user address add 2001:db8:3::2/64 dev eth nodad
  start --invite "$invitation"
  user sysctl -qw net.ipv6.conf.all.disable_ipv6=1
  eventually grep 'cannot be kept up' user.log
  user sh -c 'for priority in $(seq 9090 9109); do while ip rule del priority $priority; do :; done; done' 2>/dev/null
  eventually is_tunnelled $foreign
  eventually user sh -c 'ip rule | grep ^9097'
}

seen_by() { ip netns exec box python3 "$programs" address "$1"; }
add_container() {
  ip netns add box
  ip -n user link add inner type veth peer eth netns box
  user sh -c 'ip address add 172.17.0.1/24 dev inner; ip link set inner up; sysctl -qw net.ipv4.ip_forward=1'
  user nft 'table ip boxes { chain out { type nat hook postrouting priority 100; iifname inner masquerade; }; }'
  ip netns exec box sh -c 'ip address add 172.17.0.2/24 dev eth; ip link set eth up; ip route add default via 172.17.0.1'
}

container() {
  add_container
  [ "$(seen_by $foreign)" = 203.0.113.3 ]
  start --invite "$invitation"
  [ "$(seen_by $foreign)" = $world ]
  [ "$(seen_by $listed)" = 203.0.113.3 ]
  ip netns exec box python3 "$programs" transfer $foreign
  stop KILL
  fails seen_by $foreign
}

# The far guest's own link is wide, so only the errors of the narrow one between tell of its size.
narrow_lossy_hotspot() {
  add_container
  ip netns add far
  ip -n box link add wide type veth peer eth netns far
  user sh -ec 'ip link set inner mtu 1300; ip address add fd17::1/64 dev inner nodad
    ip route add 172.18.0.0/24 via 172.17.0.2; ip route add fd18::/64 via fd17::2; sysctl -qw net.ipv6.conf.all.forwarding=1'
  ip netns exec box sh -ec 'ip link set eth mtu 1300; ip link set wide up; sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1
    ip address add 172.18.0.1/24 dev wide; ip address add fd18::1/64 dev wide nodad
    ip address add fd17::2/64 dev eth nodad; ip route add default via fd17::1'
  ip netns exec far sh -ec 'ip link set eth up gso_max_segs 1; ip address add 172.18.0.2/24 dev eth; ip address add fd18::2/64 dev eth nodad
    ip route add default via 172.18.0.1; ip route add default via fd18::1'
  ip netns exec box nft 'table inet air { chain lose { type filter hook forward priority 0; meta l4proto tcp numgen random mod 100 < 1 drop; }; }'
  start --invite "$invitation"
  for site in $foreign 2001:db8::20; do
    eventually ip netns exec far python3 "$programs" address $site
    # The download comes first, while the guest still offers segments of full size.
    for action in download transfer call; do ip netns exec far python3 "$programs" $action $site; done
  done
}

deleted_parts() {
  add_container
  start --invite "$invitation"
  is_covered() {
    [ "$filter" = "$(user nft -t list table inet tollgate)" ] && is_tunnelled $foreign && ask address 2001:db8::20 &&
      [ "$(seen_by $foreign)" = $world ] && ip -n user route get 192.168.3.1 | grep 'dev eth' >/dev/null
  }
  filter=$(user nft -t list table inet tollgate)
  is_covered
  sleep 2
  fails grep 'another program' user.log
  for damage in 'nft flush chain inet tollgate '{prerouting,forward,direct} 'ip link set tollgate0 down' \
    'ip address flush dev tollgate0' 'ip '{-4,-6}' route flush table '{1953459308,1953459309}; do
    user sh -c "$damage"
    eventually is_covered || { echo "after $damage" >&2 && false; }
  done
}

reload_during_a_join() {
  router nft add rule ip home through ip daddr $world drop
  "${as_user[@]}" "$tollgate" client --dir user --tun --invite "$invitation" >user.log 2>&1 &
  eventually user nft list table inet tollgate
  sleep 2
  user nft flush ruleset
  eventually user nft list table inet tollgate
  fails ask address $foreign
}

# The argument is what removes the container's network.
lose_container() {
  add_container
  start --invite "$invitation"
  user nft "table ip watch { counter leaks {}; chain out { type filter hook postrouting priority 0; ip saddr $foreign rt ip nexthop != 172.17.0.2 counter name leaks; }; }"
  ip netns exec box python3 "$programs" leave_stream $foreign 1000000 >stream.log 2>&1 &
  eventually grep begun stream.log
  user sh -c "$1"
  sleep 2
  user nft list counter ip watch leaks | grep 'packets 0 ' >/dev/null
  eventually grep "$foreign has left" sites.log
}

gone_container() {
  # Some providers give routes to private ranges.
  ip -n user route add 172.16.0.0/12 via 192.168.3.1
  lose_container 'ip link delete inner'
}

hotspot_becomes_uplink() {
  ip -n user route add $world via 192.168.3.1
  lose_container 'ip address add 10.9.0.2/24 dev inner; ip route replace default via 10.9.0.1; ip address del 172.17.0.1/24 dev inner'
}

switch_during_a_trickle() {
  user sysctl -qw net.ipv4.tcp_wmem='4096 65536 65536'
  start --invite "$invitation" --api 127.0.0.1:1082
  sent=$(ask trickle domestic.example $domestic)
  (sleep 3 && echo go >go) &
  [ "$(switch '{"enabled": false}')" = 200 ]
  eventually grep 'reader got' sites.log
  grep -q "reader got $sent" sites.log
}

lost_address() {
  ip -n user address add 192.168.3.9/24 dev eth
  start --invite "$invitation"
  ask leave_stream blocked.example 1000000 192.168.3.9 >stream.log 2>&1 &
  eventually grep begun stream.log
  ip -n user address del 192.168.3.9/24 dev eth
  eventually grep 'blocked.example has left' sites.log
}

failed_sends() {
  mkfifo steps
  exec 3<>steps
  ask busy_peer $foreign 192.168.3.2 "${1:-exclusive}" <steps >peer.log 2>&1 &
  peer=$!
  log_in_to_peer
  user tc qdisc add dev eth root pfifo limit 0
  echo >&3
  eventually grep sent peer.log
  user tc qdisc del dev eth root
  start --invite "$invitation"
  echo >&3
  wait $peer || { grep -q ConnectionResetError peer.log && echo "the login is reset" >&2; exit 1; }
  wait $login
}

failed_sends_on_a_shared_port() { failed_sends shared; }

address_records() {
  start --invite "$invitation"
  for name in Blocked.Example www.DOMESTIC.example; do
    found=$(ask records 192.168.3.1 $name)
    [[ $found = '1 0 0 0 198.19.'* ]]
    [ "$found" = "$(ask records 192.168.3.1 "${name,,}")" ]
  done
  fails grep -i 'blocked\|domestic' resolver.log abroad.log
  for name in Printer NAS.Lan router.home.arpa; do
    [ "$(ask records 192.168.3.1 $name)" = "1 1 1 1 $domestic" ]
  done
  for name in Blocked.Example www.DOMESTIC.example; do ask mail 192.168.3.1 $name; done
  [ "$(cat abroad.log)" = .Blocked.Example ]
  grep -q DOMESTIC resolver.log
  fails grep -i blocked resolver.log
}

replaced_bypass() {
  echo "invite = '$invitation'" >>user/client.toml
  start_plain
  [ "$(switch "{\"enabled\": true, \"bypass\": [\"$foreign\"]}")" = 200 ]
  stop TERM
  start
  stop KILL
  start_plain
  is_tunnelled $foreign
}

lasting_bypass() {
  printf '%s\n' "invite = '$invitation'" "bypass = ['$foreign']" 'tun = true' >>user/client.toml
  start_plain
  is_direct $foreign
  [ "$(switch "{\"enabled\": false, \"bypass\": [\"$listed\"]}")" = 200 ]
  for signal in KILL TERM; do
    stop $signal
    start_plain
    is_tunnelled $foreign || { echo "a removed range is bypassed again" >&2 && false; }
    is_direct $listed
  done
}

deleted_setting() {
  printf '%s\n' "invite = '$invitation'" "bypass = ['$foreign']" >>user/client.toml
  start_plain
  [ "$(switch '{"enabled": true}')" = 200 ]
  is_direct $foreign
  stop TERM
  sed -i '/^bypass/d' user/client.toml
  start_plain
  is_tunnelled $foreign || { echo "a deleted range is still bypassed" >&2 && false; }
}

queued_switches() {
  start --invite "$invitation" --api 127.0.0.1:1082
  router tc qdisc add dev wan root tbf rate 4mbit burst 20k latency 100ms
  ask upload blocked.example 1500000
  switch '{"enabled": false, "bypass": []}' >off.status &
  off=$!
  eventually grep 'waiting for uploads' user.log
  [ "$(switch '{"enabled": true}')" = 200 ]
  wait $off
  is_tunnelled $listed || { echo "a removed range is bypassed again" >&2 && false; }
}

long_list() {
  echo "invite = '$invitation'" >>user/client.toml
  start_plain
  { seq -f 'shop%06g.example' 130000 && echo domestic.example; } >long.txt
  [ "$(page /tun -d enabled=true --data-urlencode bypass@long.txt)" = 303 ]
  is_direct domestic.example
  is_tunnelled $foreign
}

curious_guest() {
  add_container
  start --invite "$invitation"
  look_up() { "$@" getent ahostsv4 blocked.example | sed -n '1s/ .*//p'; }
  hers=$(look_up user)
  is_tunnelled "$hers"
  fails ip netns exec box getent hosts "$hers"
  fails seen_by "$hers" || { echo "a guest reached her site" >&2 && false; }
  its=$(ask_from_box() { ip netns exec box sh -c 'mount --bind /dev/null /etc/hosts && exec "$@"' - "$@"; } && look_up ask_from_box)
  [[ $its = 198.19.* && $its != "$hers" ]]
  [ "$(seen_by "$its")" = $world ]
  fails ip netns exec box getent ahostsv4 news.geek.lan
  fails grep geek resolver.log
  # Once the machine has a resolver, a guest's lookup may have come by that.
  ask forward 172.17.0.1 192.168.3.1 &
  eventually listens user udp 172.17.0.1:53
  [ "$(seen_by "$(look_up user)")" = $world ]
}

kill_while_the_gate_is_replaced() {
  start --invite "$invitation"
  stop KILL
  # This `ip` kills its caller just after the old rules have gone.
  mkdir bin && cp "$(command -v ip)" bin/ip
  printf '#!/bin/sh\n[ "$1 $2 $3" = "link set tollgate0" ] && kill -KILL $PPID && exit\nexec %s "$@"\n' "$PWD/bin/ip" >killer
  chmod +x killer
  user sh -c 'mount --bind killer "$(command -v ip)" && exec timeout 60 "$@"' - "$tollgate" client --dir user >killed.log 2>&1 || true
  fails user sh -c 'ip rule | grep ^9092'
  user nft flush ruleset
  fails ask address $foreign || { echo "the machine is open" >&2 && false; }
  start_plain
  is_tunnelled $foreign
  stop TERM
  is_as_before
}

own_forwarder() {
  ask forward 192.168.3.2 192.168.3.1 &
  eventually listens user udp 192.168.3.2:53
  echo 'nameserver 192.168.3.2' >resolv.conf
  start --invite "$invitation"
  is_direct domestic.example
  is_tunnelled blocked.example
  fails grep blocked resolver.log
}

unknown_domain() {
  start --invite "$invitation"
  for domain in lan fritz.box; do
    printf 'nameserver 192.168.3.1\nsearch %s\n' $domain >resolv.conf
    user getent hosts news.geek films.nas >/dev/null
    user getent ahostsv4 films.nas.$domain | grep "^$domestic" >/dev/null
  done
  fails grep geek resolver.log
}

reload_with_guest() {
  add_container
  start --invite "$invitation"
  ip netns exec box python3 "$programs" await_message $foreign >guest.log 2>&1 &
  guest=$!
  eventually grep begun guest.log
  # The second repair begins after a whole look at the rules has ended.
  has_rule() { user ip rule | grep ^9100 >/dev/null; }
  for _ in 1 2; do
    user ip rule delete priority 9100
    eventually has_rule
  done
  user nft delete table inet tollgate
  eventually user nft list table inet tollgate
  echo go >go
  wait $guest
}

# The client is paused, so that no repair can come between.
reload_before_a_repair() {
  add_container
  start --invite "$invitation"
  ip netns exec box python3 "$programs" await_message $foreign >guest.log 2>&1 &
  guest=$!
  eventually grep begun guest.log
  kill -STOP $client
  user nft 'flush ruleset; table ip boxes { chain out { type nat hook postrouting priority 100; iifname inner masquerade; }; }'
  ask escape $foreign 192.168.3.2
  fails timeout 2 ip netns exec box python3 "$programs" address $foreign
  kill -CONT $client
  eventually grep 'it is back' user.log
  # As for a guest that was too new to be in the client's copy.
  sleep 2
  user nft flush set inet tollgate guests4
  echo go >go
  wait $guest
}

killed_holder() {
  add_container
  start --invite "$invitation"
  # `nft` lists several guests on several lines.
  for number in 3 4; do
    ip -n box address add 172.17.0.$number/24 dev eth
    ip netns exec box curl -sS --noproxy '*' --interface 172.17.0.$number $foreign:8080 >/dev/null
  done
  ip netns exec box python3 "$programs" await_message $foreign >guest.log 2>&1 &
  guest=$!
  eventually grep begun guest.log
  ip netns exec box python3 "$programs" leave_stream $foreign 1000000 >stream.log 2>&1 &
  eventually grep begun stream.log
  for child in $(cat /proc/$client/task/*/children); do
    if grep -qs -e --interactive "/proc/$child/cmdline"; then holder=$child; fi
  done
  kill -KILL "$holder"
  sleep 1
  eventually user nft list table inet tollgate_held
  sleep 2
  fails grep 'has left' sites.log
  kill -STOP $client
  user nft delete table inet tollgate
  ask escape $foreign 192.168.3.2
  kill -CONT $client
  echo go >go
  wait $guest
}

lost_interface() {
  start --invite "$invitation"
  ask upload_to_slow_site $foreign >upload.log 2>&1 &
  eventually grep acknowledged upload.log
  ip -n user link delete tollgate0
  echo go >go
  eventually grep 'the slow site' sites.log
  grep -q 'the slow site read 50000' sites.log
}

reload_after_a_crash() {
  add_container
  user sysctl -qw net.ipv6.conf.all.forwarding=1
  router ip address add 2001:db8:3::1/64 dev lan nodad
  router ip address add fe80::1/64 dev lan nodad
  router ip address add 198.51.100.7/32 dev lo
  user sh -c 'ip address add 2001:db8:3::2/64 dev eth nodad; ip -6 route add default via 2001:db8:3::1; ip address add fd00::1/64 dev inner nodad'
  ip netns exec box sh -c 'ip address add fd00::2/64 dev eth nodad; ip -6 route add default via fd00::1'
  router python3 "$programs" serve 192.168.3.1 2001:db8:3::1 >neighbour.log 2>&1 &
  eventually user sh -c '! ip address | grep tentative'
  before=$(routes | sed '/^table ip boxes/,$d')
  # It counts even a question for a site's hardware address.
  router nft "table inet watch { counter leaks {}; chain in { type filter hook prerouting priority -300; iifname lan jump sent; }; chain sent { ip daddr $foreign counter name leaks; ip6 daddr 2001:db8::20 counter name leaks; th dport 53 counter name leaks; }; }
    table arp watch { counter leaks {}; chain in { type filter hook input priority 0; iifname lan arp daddr ip $foreign counter name leaks; }; }"
  has_not_leaked() { [ "$(router nft list counters | grep -c 'packets 0 ')" = 2 ]; }
  is_sealed() {
    router nft reset counters >/dev/null
    ask as_user try_every_way {$foreign,2001:db8::20},65535
    ask try_every_way $foreign,65535 {$foreign,2001:db8::20},8080 {192.168.3.1,2001:db8:3::1,fe80::1%eth,$listed},53
    ip netns exec box python3 "$programs" try_every_way {$foreign,2001:db8::20},8080 192.168.3.1,53
    has_not_leaked
  }
  fails is_sealed
  ask listen 8443 0 >ended.log 2>&1 &
  servers=$!
  ask listen 8444 1000 >>ended.log 2>&1 &
  servers="$servers $!"
  for port in 8443 8444; do eventually listens user tcp :$port; done
  start --invite "$invitation"
  fails user "$tollgate" client --go-direct
  is_tunnelled $foreign
  stop KILL
  eventually fails user nft list table inet tollgate_held
  fails ask address $foreign
  user nft flush ruleset
  is_sealed || { echo "the reload has opened the machine" >&2 && false; }
  [ "$(ask address 192.168.3.1)" = 192.168.3.2 ]
  [ "$(ask address 2001:db8:3::1)" = 2001:db8:3::2 ]
  is_direct $listed
  [ "$(router curl -sS --noproxy '*' -m 10 --interface 198.51.100.7 192.168.3.2:8080 | grep -c firewall)" = 1 ]
  echo go >go
  wait $servers
  ask as_user dial_from 8443,8444 {,192.168.3.2},$foreign {,2001:db8:3::2},2001:db8::20
  ask dial_from 8443,8444 ,$foreign
  has_not_leaked || { echo "a dial has left from an ended server's port" >&2 && false; }
  if [ "${1-}" = root ]; then
    ask dial_from 8443 192.168.3.2,$foreign ,2001:db8::20
    ask try_every_way 2001:db8::20,65535
    has_not_leaked || { echo "root has dialled directly" >&2 && false; }
  fi

  # A start with no flag covers it again.
  start_plain
  is_tunnelled $foreign
  stop KILL
  user nft flush ruleset
  is_sealed
  user "$tollgate" client --go-direct
  is_direct $foreign
  is_as_before
}

roots_dials_after_a_reload() { reload_after_a_crash root; }

reload_after_a_crash_during_a_join() {
  router nft add rule ip home through ip daddr $world drop
  "${as_user[@]}" "$tollgate" client --dir user --tun --invite "$invitation" >user.log 2>&1 &
  client=$!
  eventually user sh -c 'ip -6 rule | grep unreachable'
  stop KILL
  user nft flush ruleset
  fails ask address $foreign
  ask escape $foreign 192.168.3.2
}

# The arguments are a search domain, and a site whose name a search would leak or mistake.
refuse_search() {
  search() { printf 'nameserver 192.168.3.1\nsearch %s\noptions ndots:%s\n' "$1" "$2" >resolv.conf; }
  search "$1" 3
  # A client that ran until the timeout would log the same words, and end with 124.
  local status=0
  user timeout 60 "$tollgate" client --dir user --tun --invite "$invitation" >refusal.log 2>&1 || status=$?
  [ $status = 1 ]
  grep -q 'ndots:1' refusal.log
  is_as_before
  search . 3
  start --invite "$invitation"
  # A new lease can bring the search list to a machine that is covered.
  search "$1" 3
  fails user getent ahostsv4 "$2"
  eventually grep 'ndots:1' user.log
  search "$1" 1
  user getent ahostsv4 "$2" | grep "^198.19.* $2\$" >/dev/null
  user getent ahostsv4 nas | grep "^$domestic" >/dev/null
  fails grep "$2" resolver.log abroad.log
}

unknown_domain_search() { refuse_search lan news.geek; }

# The resolver behind the exit has an address for every name that begins with `blocked`.
wildcard_search() { refuse_search fritz.box blocked.example; }

silent_search() {
  # No resolver runs there.
  echo "resolver = '$domestic'" >user/client.toml
  refuse_search fritz.box blocked.example
}

saved_firewall() {
  start --invite "$invitation"
  user sh -c '(echo flush ruleset; nft list ruleset) >saved'
  grep -q tollgate saved
  user nft -f saved || { echo "the saved firewall does not load" >&2; exit 1; }
}

kept_resolver_socket() {
  start --invite "$invitation"
  ask ask_twice fe80::1%eth >asker.log 2>&1 &
  asker=$!
  eventually grep answered asker.log
  stop KILL
  start
  echo go >go
  wait $asker
}

local_detour() {
  ask other_tool $foreign >tool.log 2>&1 &
  eventually listens user tcp 127.0.0.1:9050
  start --invite "$invitation" --detour socks5://127.0.0.1:9050
  router nft "table ip censor { chain through { type filter hook forward priority -1; ip daddr $world drop; }; }"
  stop KILL
  "${as_user[@]}" "$tollgate" client --dir user --tun >user.log 2>&1 &
  eventually grep 'its server' tool.log
  grep -q reached tool.log || { echo "the TUN holds the detour" >&2 && false; }
}

"$3"
