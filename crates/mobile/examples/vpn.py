"""A Linux VPN on the library: vpn.py FOLDER [INVITATION]. It needs root, and runs until its input ends."""

import fcntl
import json
import os
import socket
import struct
import subprocess
import sys

import tollgate

TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
MARK = 7


class Marker(tollgate.SocketProtector):  # type: ignore[misc]
    """On Android, this is VpnService.protect."""

    def protect(self, descriptor: int) -> bool:
        with socket.socket(fileno=os.dup(descriptor)) as own:
            own.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, MARK)
        return True


def ip(command: str) -> None:
    subprocess.run(["ip", *command.split()], check=True)


def main(folder: str, invitation: str | None = None) -> None:
    client = tollgate.Tollgate(tollgate.Options(folder=folder, invitation=invitation), Marker())

    # On Android, VpnService.Builder does all of this.
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH22x", b"example0", IFF_TUN_NO_PI))
    ip("link set example0 mtu 9000 up")
    ip("address add 198.18.0.1 dev example0")
    ip(f"route add default dev example0 table {MARK}")
    ip(f"rule add not fwmark {MARK} lookup {MARK}")
    try:
        client.carry(tun, tollgate.TunOptions(bypass=["domestic.example"]))
        print("carrying for", json.loads(client.status())["account"], flush=True)
        for link in sys.stdin:
            try:
                client.redeem(link)
                print("redeemed", flush=True)
            except (tollgate.TollgateError.BadInput, tollgate.TollgateError.SpentGift) as error:
                print("refused:", error, flush=True)
    finally:
        client.stop()
        ip(f"rule del not fwmark {MARK} lookup {MARK}")


if __name__ == "__main__":
    try:
        main(*sys.argv[1:])
    except tollgate.TollgateError as error:
        sys.exit(str(error))
