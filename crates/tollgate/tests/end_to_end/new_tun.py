"""An app that replaces its TUN just after an upload: new_tun.py INVITATION SITE."""

import fcntl
import os
import socket
import struct
import subprocess
import sys
import termios
import time

import tollgate

TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
PORT = 8080


def carry_new_tun(client: tollgate.Tollgate, name: str, site: str) -> None:
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN_NO_PI))
    for command in "link set up", "address add 198.18.0.1", f"route replace {site}":
        subprocess.run(["ip", *command.split(), "dev", name], check=True)
    client.carry(tun, tollgate.TunOptions())
    os.close(tun)


def main(invitation: str, site: str) -> None:
    client = tollgate.Tollgate(tollgate.Options(folder="replacer", invitation=invitation), None)
    carry_new_tun(client, "first0", site)
    with socket.create_connection((site, PORT)) as upload:
        upload.sendall(b"u" + site.ljust(20).encode() + bytes(1_500_000))
        upload.shutdown(socket.SHUT_WR)
        while any(fcntl.ioctl(upload, termios.TIOCOUTQ, bytes(4))):
            time.sleep(0.005)
    carry_new_tun(client, "second0", site)
    with socket.create_connection((site, PORT), 90) as visit:
        visit.sendall(b"a")
        assert visit.recv(1)
    client.stop()


main(*sys.argv[1:])
