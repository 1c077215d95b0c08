"""An app that replaces its TUN just after an upload: new_tun.py INVITATION SITE."""

import fcntl
import os
import pathlib
import struct
import subprocess
import sys

import tollgate

TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001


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
    programs = pathlib.Path(__file__).with_name("whole_device.py")
    subprocess.run([sys.executable, programs, "upload", site, "1500000"], check=True)
    carry_new_tun(client, "second0", site)
    subprocess.run([sys.executable, programs, "address", site], check=True)
    client.stop()


main(*sys.argv[1:])
