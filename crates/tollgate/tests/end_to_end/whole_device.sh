#!/usr/bin/env bash
# `tollgate client --tun` on a machine whose router counts every packet that is not for the exit or a domestic site.
#
# Usage, as root: unshare --net --mount --pid --fork --mount-proc whole_device.sh TOLLGATE FOLDER
source "$(dirname "$0")/device_home.sh"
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
router nft list counter inet watch leaks | tee /dev/stderr | grep 'packets 0 ' >/dev/null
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
wait $client && exit 1
ask escape $foreign 192.168.3.2
rm user.log
start
kill $client
wait $client
is_as_before

echo "The page's switch" >&2
stop_plain() {
  kill $client
  wait $client
  rm plain.log
}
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
router nft reset counter inet watch leaks >/dev/null
ip -n user link delete tollgate0
wait $client && exit 1
grep -q 'no longer covered' user.log
ask address $foreign 2>/dev/null && exit 1
ask escape $foreign 192.168.3.2
router nft list counter inet watch leaks | tee /dev/stderr | grep 'packets 0 ' >/dev/null
router nft delete table inet watch
user "$tollgate" client --go-direct
is_as_before
[ "$(ask address $foreign)" = 203.0.113.3 ]
ask call $foreign 1200
ask mail 192.168.3.1 direct.example
rm user.log
start
kill $client
wait $client
is_as_before
