"""An app that replaces its TUN just after an upload: new_tun.py CASE INVITATION SITE."""

import fcntl
import os
import pathlib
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


def upload(site: str, content: bytes) -> socket.socket:
    """Returns once the TUN has acknowledged all of it."""
    stream = socket.create_connection((site, PORT))
    stream.sendall(content)
    stream.shutdown(socket.SHUT_WR)
    while any(fcntl.ioctl(stream, termios.TIOCOUTQ, bytes(4))):
        time.sleep(0.005)
    return stream


def silent_site(invitation: str, site: str) -> None:
    client = tollgate.Tollgate(tollgate.Options(folder="replacer", invitation=invitation), None)
    carry_new_tun(client, "first0", site)
    upload(site, b"u" + site.ljust(20).encode() + bytes(1_500_000)).close()
    carry_new_tun(client, "second0", site)
    with socket.create_connection((site, PORT), 90) as visit:
        visit.sendall(b"a")
        assert visit.recv(1)
    client.stop()


def answering_site(invitation: str, site: str) -> None:
    client = tollgate.Tollgate(tollgate.Options(folder="answered", invitation=invitation), None)
    carry_new_tun(client, "first0", site)
    with upload(site, b"e" + bytes(700_000)):
        carry_new_tun(client, "second0", site)
        pathlib.Path("replaced").write_text("replaced")
        while "the answering site read" not in pathlib.Path("sites.log").read_text():
            time.sleep(0.1)
    client.stop()


globals()[sys.argv[1]](*sys.argv[2:])
