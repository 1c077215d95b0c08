#!/usr/bin/env bash
# Each example of the library joins, and covers a machine that can reach only the exit. scripts/try-library runs it.
#
# Usage, as root: unshare --net --mount --pid --fork --mount-proc library.sh TOLLGATE FOLDER COMMAND...
programs=$(dirname "$0")/whole_device.py
source "$(dirname "$0")/namespaces.sh"
shift 2
foreign=203.0.113.20
ip address add $foreign/24 dev internet
home user 3
ip netns exec user-router nft add rule ip home through iifname lan ip daddr != $world drop
user() { ip netns exec user "$@"; }
# The examples' one rule, like any that goes by a mark, needs this.
user sysctl -qw net.ipv4.conf.all.rp_filter=2

relay exit true 7402 $world
python3 "$programs" serve $foreign >sites.log 2>&1 &
"$tollgate" client --dir . --network network.toml >friend.log 2>&1 &
eventually grep Connected friend.log
gift() { "$tollgate" wallet gift 1GB --dir . --network network.toml "$@" 2>/dev/null | sed -n 1p; }

for example in "$@"; do
  name=${example%% *}
  mkfifo "$name.input"
  # shellcheck disable=SC2086
  user $example "$name" "$(gift --invite)" <"$name.input" >"$name.log" 2>&1 &
  running=$!
  exec 3>"$name.input"
  eventually grep carrying "$name.log"
  for action in transfer cut; do user python3 "$programs" $action $foreign; done
  user python3 "$programs" call $foreign 8000
  printf '%s\n' "$(gift)" nonsense >&3
  exec 3>&-
  wait $running
  grep -A1 -x redeemed "$name.log" | grep '^refused: ' >/dev/null
  echo "$name: TCP and UDP were carried, a gift was taken, and a bad link was refused"
done

replace_tun() { user python3 "$(dirname "$programs")/new_tun.py" "$1" "$(gift --invite)" $foreign >new_tun.log; }
replace_tun answering_site
grep "the answering site read 700000" sites.log >/dev/null

ip netns exec user-router tc qdisc add dev wan root tbf rate 4mbit burst 20k latency 100ms
replace_tun silent_site
eventually grep "$foreign got" sites.log
grep "$foreign got 1500000" sites.log >/dev/null
echo "An acknowledged upload outlived its TUN"
