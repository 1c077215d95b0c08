#!/usr/bin/env bash
# Chromium loads an HTTPS page through two hops. The first is a volunteer's relay behind Linux NAT,
# and the user, behind a NAT of its own, cannot reach the validator or the site.
#
#     user ── NAT and firewall ──┬── NAT ── volunteer
#                                └── validator, rendezvous relay, exit relay, site
#
# Usage, as root: unshare --net --mount --pid --fork --mount-proc behind_nat.sh TOLLGATE FOLDER
set -euo pipefail
PATH=$PATH:/usr/sbin:/sbin
tollgate=$1
cd "$2"
trap '[ $? = 0 ] || tail -n 20 ./*.log >&2' EXIT
world=203.0.113.1
rendezvous=203.0.113.9

mkdir -p /run/netns && mount -t tmpfs none /run/netns
ip link set lo up
ip link add internet type bridge
ip address add $world/24 dev internet
ip address add $rendezvous/24 dev internet
ip link set internet up

# home NAME NUMBER: a machine behind its own router.
home() {
  local name=$1 router=$1-router
  ip netns add "$name" && ip netns add "$router"
  ip link add "$name" type veth peer wan netns "$router"
  ip link set "$name" master internet up
  ip -n "$router" link add lan type veth peer eth netns "$name"
  ip -n "$router" address add "203.0.113.$2/24" dev wan
  ip -n "$router" address add "192.168.$2.1/24" dev lan
  ip -n "$name" address add "192.168.$2.2/24" dev eth
  for link in "$router wan" "$router lan" "$name eth" "$name lo"; do
    ip -n "${link% *}" link set "${link#* }" up
  done
  ip -n "$name" route add default via "192.168.$2.1"
  ip netns exec "$router" bash -c 'echo 1 >/proc/sys/net/ipv4/ip_forward'
  ip netns exec "$router" nft -f - <<RULES
table ip home {
  chain out { type nat hook postrouting priority 100; oifname wan masquerade; }
  chain own { type filter hook input priority 0; iifname wan drop; }
  chain through { type filter hook forward priority 0; iifname wan ct state new drop; }
}
RULES
}
home volunteer 2
home user 3
ip netns exec user-router nft add rule ip home through tcp dport '{ 443, 7000, 7001 }' drop

eventually() {
  for _ in $(seq 450); do
    "$@" >/dev/null 2>&1 && return
    sleep 0.2
  done
  echo "never succeeded: $*" >&2
  return 1
}
id_of() { "$tollgate" found --key "$1.key"; }

cat >plan.toml <<PLAN
name = "nat"
epoch_ms = 15000
founders = [{ id = "$(id_of validator)", peers = "$world:7000", api = "$world:7001" }]
accounts = [
  { account = "$(id_of rendezvous)", amount = 1_000_000_000 },
  { account = "$(id_of exit)", amount = 1_000_000_000 },
  { account = "$(id_of volunteer)", amount = 1_000_000_000 },
  { account = "$(id_of wallet)", amount = 100_000_000_000 },
]
PLAN
"$tollgate" found --key validator.key --plan plan.toml
cat >validator.toml <<CONFIG
network = "network.toml"
founding = "founding.bin"
key = "validator.key"
data = "validator"
peers = "$world:7000"
api = "$world:7001"
CONFIG
"$tollgate" validator run 2>validator.log &

# relay NAME IS_EXIT API_PORT SOURCE [WRAPPER...]
relay() {
  local name=$1 is_exit=$2 api=127.0.0.1:$3 source=$4
  shift 4
  cat >"$name.toml" <<CONFIG
key = "$name.key"
data = "$name"
api = "$api"
source = "$source"
claim_mbps = 50
exit = { enabled = $is_exit, allow_private = true }
CONFIG
  "$@" "$tollgate" relay run --config "$name.toml" 2>"$name.log" &
  eventually "$@" curl -f --noproxy '*' "$api/health"
}
# A rendezvous sees the user's address, so it cannot be the exit, which starts too late to be chosen.
relay rendezvous false 7403 $rendezvous
relay volunteer false 7402 192.168.2.2 ip netns exec volunteer
relay exit true 7402 $world
volunteer() { ip netns exec volunteer "$tollgate" relay "$@" --config volunteer.toml; }
volunteer status | tee /dev/stderr | grep 'hole punching' >/dev/null

openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=site \
  -keyout site.key -out site.pem 2>site.log
echo '<script>document.write("Past the " + "firewall")</script>' >index.html
openssl s_server -accept 443 -key site.key -cert site.pem -WWW >site.log 2>&1 &

"$tollgate" client --dir . --hops one --network network.toml >friend.log 2>&1 &
eventually grep Connected friend.log
invitation=$("$tollgate" wallet gift 1GB --invite --dir . --network network.toml | sed -n 1p)
# The rendezvous relay is of no use as a first hop.
nft -f - <<RULES
table ip world {
  chain out {
    type filter hook output priority 0
    ip saddr $rendezvous ip daddr $world tcp dport != { 7000, 7001 } ct state new reject with tcp reset
  }
}
RULES
user() { ip netns exec user "$@"; }
if user curl -ks --noproxy '*' --max-time 1 "https://$world/index.html"; then
  echo "the firewall lets the user reach the site" >&2
  exit 1
fi
user "$tollgate" client --dir user --hops two --invite "$invitation" >user.log 2>&1 &
eventually grep Connected user.log

user chromium --headless --no-sandbox --disable-gpu --disable-quic --no-first-run --disable-sync \
  --disable-background-networking --disable-component-update --user-data-dir=profile \
  --ignore-certificate-errors --proxy-server=socks5://127.0.0.1:1080 \
  --dump-dom "https://$world/index.html" 2>chromium.log | grep 'Past the firewall'

# Only the volunteer could have led to the exit, so it was the first hop, and was paid.
was_paid() { volunteer statement --json | grep -E '"saved_bytes": ?[1-9]'; }
eventually was_paid
