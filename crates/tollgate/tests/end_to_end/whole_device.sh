#!/usr/bin/env bash
# `tollgate client --tun` on a machine whose router counts every packet that is not for the exit or a domestic site.
#
#     user ── router and resolver ──┬── domestic sites
#                                   └── validator, exit relay, foreign site and resolver
#
# Usage, as root: unshare --net --mount --pid --fork --mount-proc whole_device.sh TOLLGATE FOLDER
programs=$(dirname "$0")/whole_device.py
source "$(dirname "$0")/namespaces.sh"
trap 'echo "line $LINENO failed: $BASH_COMMAND" >&2' ERR
foreign=203.0.113.20
domestic=203.0.113.30
listed=203.0.113.40
for address in $foreign $domestic $listed; do ip address add "$address/24" dev internet; done
ip address add 2001:db8::20/128 dev lo
home user 3
router() { ip netns exec user-router "$@"; }

# Only the exit can resolve the foreign site's name.
echo "$foreign blocked.example" >hosts
mount --bind hosts /etc/hosts
echo 'nameserver 192.168.3.1' >resolv.conf
mount --bind resolv.conf /etc/resolv.conf
mount -t tmpfs none /run/systemd 2>/dev/null || true
as_user=(ip netns exec user sh -c 'mount --bind /dev/null /etc/hosts && exec "$@"' -)
user() { "${as_user[@]}" "$@"; }
ask() { user python3 "$programs" "$@"; }

relay exit true 7402 $world
python3 "$programs" serve $foreign $domestic $listed 2001:db8::20 >sites.log 2>&1 &
python3 "$programs" resolve $foreign 0.0.0.0 >abroad.log 2>&1 &
router python3 "$programs" resolve 192.168.3.1 $domestic >resolver.log 2>&1 &
ask serve 192.168.3.2 >server.log 2>&1 &
"$tollgate" client --dir . --network network.toml >friend.log 2>&1 &
eventually grep Connected friend.log
invitation=$("$tollgate" wallet gift 5GB --invite --dir . --network network.toml | sed -n 1p)
mkdir user
echo "resolver = '$foreign'" >user/client.toml

routes() { user sh -c 'ip rule; ip -6 rule; ip route show table all; nft list ruleset'; }
start() {
  "${as_user[@]}" "$tollgate" client --dir user --tun --bypass "domestic.example,$listed" "$@" >user.log 2>&1 &
  client=$!
  eventually grep 'Every program' user.log
}
# The strictest setting, which some systems have.
user sysctl -qw net.ipv4.conf.all.rp_filter=1
eventually ask address $foreign
eventually user sh -c '! ip address | grep tentative'
before=$(routes)
start --invite "$invitation"
router nft -f - <<RULES
table inet watch {
  counter leaks {}
  chain through { type filter hook forward priority -1; iifname lan ip daddr != { $world, $domestic, $listed } counter name leaks drop; }
}
RULES

echo "TCP, by name and by address" >&2
for host in blocked.example $foreign 2001:db8::20; do ask transfer $host; done
ask cut blocked.example
ask crowd blocked.example
user chromium --headless --no-sandbox --disable-gpu --no-first-run --disable-sync --disable-background-networking \
  --disable-component-update --user-data-dir=profile --dump-dom http://blocked.example:8080/ 2>chromium.log |
  grep 'Past the firewall' >/dev/null

echo "UDP and DNS" >&2
for host in blocked.example 2001:db8::20 www.domestic.example; do ask call $host; done
ask mail 192.168.3.1 blocked.example
grep -q blocked.example abroad.log

echo "The bypass list, and the machine's own servers" >&2
[ "$(ask address blocked.example)" = $world ]
for host in www.domestic.example $listed; do [ "$(ask address $host)" = 203.0.113.3 ]; done
ask transfer www.domestic.example
router python3 "$programs" transfer 192.168.3.2
ask escape $foreign 192.168.3.2

echo "A change of network, during a download" >&2
ask pause blocked.example >pause.log 2>&1 &
download=$!
eventually grep begun pause.log
router ip address add 192.168.4.1/24 dev lan
ip -n user address del 192.168.3.2/24 dev eth
ip -n user address add 192.168.4.2/24 dev eth
ip -n user route add default via 192.168.4.1
wait $download
ip -n user address flush dev eth scope global
ip -n user address add 192.168.3.2/24 dev eth
ip -n user route add default via 192.168.3.1

echo "With every relay blocked" >&2
router nft add rule ip home through ip daddr $world drop
user timeout 8 python3 "$programs" address blocked.example 2>/dev/null && exit 1
ask escape $foreign 192.168.3.2
router nft flush chain ip home through
eventually ask address blocked.example
router nft list counter inet watch leaks | tee /dev/stderr | grep -q 'packets 0 '
grep blocked resolver.log >&2 && exit 1

echo "Errors" >&2
user "$tollgate" client --dir second --tun >second.log 2>&1 && exit 1
grep -q 'tollgate0 is in use' second.log
user setpriv --bounding-set -net_admin "$tollgate" client --dir second --tun >second.log 2>&1 && exit 1
grep -q 'only root\|is in use' second.log
ask address blocked.example >/dev/null

echo "A stop, and a kill" >&2
kill $client
wait $client
diff <(echo "$before") <(routes) >&2
start
ask address blocked.example >/dev/null
kill -9 $client
is_as_before() { [ "$before" = "$(routes)" ]; }
eventually is_as_before

echo "The page's switch" >&2
start_plain() {
  "${as_user[@]}" "$@" "$tollgate" client --dir user --api 127.0.0.1:1082 >plain.log 2>&1 &
  client=$!
  eventually grep Connected plain.log
}
stop_plain() {
  kill $client
  wait $client
  rm plain.log
}
# Prints the status, and leaves the body in `answer`.
page() {
  user curl -s --noproxy '*' -o answer -w '%{http_code}' "127.0.0.1:1082$1?key=$(cat user/data/page.key)" "${@:2}"
}
switch() { page /v1/tun -H 'content-type: application/json' -d "$1"; }
start_plain setpriv --bounding-set -net_admin
[ "$(switch '{"enabled": true}')" = 403 ]
grep -q not_root answer
is_as_before
stop_plain
start_plain
[ "$(switch '{"enabled": true, "bypass": ["1.2.3.4/33"]}')" = 422 ]
[ "$(page /tun -d enabled=true --data-urlencode "bypass=domestic.example, $listed")" = 303 ]
eventually ask address blocked.example
[ "$(ask address www.domestic.example)" = 203.0.113.3 ]
ask escape $foreign 192.168.3.2
[ "$(page /)" = 200 ]
grep -q 'Every program on this device' answer
user "$tollgate" status --api 127.0.0.1:1082 >status.log
grep -q '^tun  *on' status.log
grep -q '^connections  *[1-9]' status.log
[ "$(switch '{"enabled": true}')" = 200 ]
[ "$(switch '{"enabled": true, "bypass": []}')" = 409 ]
[ "$(switch '{"enabled": false}')" = 200 ]
eventually is_as_before
[ "$(switch '{"enabled": true, "bypass": []}')" = 200 ]
eventually ask address blocked.example
[ "$(ask address $listed)" = $world ]
stop_plain
is_as_before

echo "A lost interface" >&2
start
ip -n user link delete tollgate0
wait $client && exit 1
grep -q 'no longer covered' user.log
is_as_before
