# shellcheck shell=bash
# A machine to cover, with an invitation for its client, and sites for it to visit.
#
#     user ── router and resolver ──┬── domestic sites
#                                   └── validator, exit relay, foreign site and resolver
programs=$(dirname "$0")/whole_device.py
source "$(dirname "$0")/namespaces.sh"
set -o errtrace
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
# listens MACHINE PROTOCOL ADDRESS
listens() { "$1" ss -Hln "--$2" src "$3" | grep .; }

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
is_as_before() { [ "$before" = "$(routes)" ]; }
start_plain() {
  "${as_user[@]}" "$@" "$tollgate" client --dir user --api 127.0.0.1:1082 >plain.log 2>&1 &
  client=$!
  eventually grep Connected plain.log
}
# Prints the status, and leaves the body in `answer`.
page() {
  user curl -s --noproxy '*' -o answer -w '%{http_code}' "127.0.0.1:1082$1?key=$(cat user/data/page.key)" "${@:2}"
}
switch() { page /v1/tun -H 'content-type: application/json' -d "$1"; }
# The strictest setting, which some systems have.
user sysctl -qw net.ipv4.conf.all.rp_filter=1
eventually ask address $foreign
eventually listens env udp $foreign:53
eventually listens router udp 192.168.3.1:53
eventually listens user tcp 192.168.3.2
eventually user sh -c '! ip address | grep tentative'
before=$(routes)
