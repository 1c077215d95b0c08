#!/usr/bin/env bash
# Runs the client as Android's app does, against real nodes. With an arm64 program, it runs that under qemu.
#
# Usage, as root: unshare --net --mount --pid --fork --mount-proc phone.sh TOLLGATE FOLDER [ARM64_PROGRAM]
source "$(dirname "$0")/device_home.sh"
python3 "$programs" resolve $listed $domestic >carrier.log 2>&1 &
router python3 "$programs" serve 192.168.3.1 >printer.log 2>&1 &
eventually listens router tcp 192.168.3.1:8080
eventually listens env udp $listed:53
user sysctl -qw net.ipv4.conf.{all,default}.rp_filter=0
user python3 "$(dirname "$programs")/phone.py" "$invitation" "$tollgate" "${@:3}"
