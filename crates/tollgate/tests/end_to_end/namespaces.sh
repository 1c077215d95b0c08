# shellcheck shell=bash
# What the scripts beside this one begin with: an internet, a validator on it, and ways to add homes and relays.
# Their arguments are the program and an empty folder.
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
witnesses = []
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
listen = "$source:0"
source = "$source"
claim_mbps = 50
exit = { enabled = $is_exit, allow_private = true }
CONFIG
  "$@" "$tollgate" relay run --config "$name.toml" 2>"$name.log" &
  eventually "$@" curl -f --noproxy '*' "$api/health"
}
