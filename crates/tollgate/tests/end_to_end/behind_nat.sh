#!/usr/bin/env bash
# Chromium loads an HTTPS page through two hops. The first is a volunteer's relay behind Linux NAT,
# and the user, behind a NAT of its own, cannot reach the validator or the site.
#
#     user ── NAT and firewall ──┬── NAT ── volunteer
#                                └── validator, rendezvous relay, exit relay, site
#
# Usage, as root: unshare --net --mount --pid --fork --mount-proc behind_nat.sh TOLLGATE FOLDER
source "$(dirname "$0")/namespaces.sh"
home volunteer 2
home user 3
ip netns exec user-router nft add rule ip home through tcp dport '{ 443, 7000, 7001 }' drop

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
