#!/usr/bin/env python3
"""Changes handshakes on their way, and prints whether Chromium and a client still get through.

A change that only Chromium survives blocks Tollgate at no cost. One that only Tollgate survives picks it out.
"""
import contextlib
import itertools
import socket
import threading
import time

from browser import Browser
from world import COVER, Client, World, arguments, isolate, wait

UP, DOWN = "up", "down"
SO_ORIGINAL_DST = 80


def record(kind, payload, version=b"\3\3"):
    return bytes([kind]) + version + len(payload).to_bytes(2, "big") + payload


def versioned(version):
    return lambda seen: seen[:1] + version + seen[3:]


def split(at):
    return lambda seen: record(seen[0], seen[5:][:at], seen[1:3]) + record(seen[0], seen[5:][at:], seen[1:3])


def flipped(seen):
    return seen[:-1] + bytes([seen[-1] ^ 1])


def late(seen):
    time.sleep(0.5)
    return seen


# The direction, the record's number in it, and what is sent instead. Each side begins hello, ChangeCipherSpec.
CHANGES = {
    "nothing": (UP, 0, bytes),
    "the client's hello, late": (UP, 0, late),
    "the client's hello, in a record of version 3.3": (UP, 0, versioned(b"\3\3")),
    "the client's hello, in a record of version 3.0": (UP, 0, versioned(b"\3\0")),
    "the client's hello, in a record of version 4.1": (UP, 0, versioned(b"\4\1")),
    "the client's hello, in two records": (UP, 0, split(100)),
    "the client's hello, split in its header": (UP, 0, split(2)),
    "the client's hello, after an empty record": (UP, 0, split(0)),
    "the client's hello, after a warning": (UP, 0, lambda seen: record(21, b"\1\x70") + seen),
    "the client's hello, and a ChangeCipherSpec": (UP, 0, lambda seen: seen + record(20, b"\1")),
    "the client's hello, with a bit flipped": (UP, 0, flipped),
    "the server's hello, in a record of version 3.1": (DOWN, 0, versioned(b"\3\1")),
    "the server's hello, in two records": (DOWN, 0, split(50)),
    "the server's hello, after an empty record": (DOWN, 0, split(0)),
    "the server's hello, after a warning": (DOWN, 0, lambda seen: record(21, b"\1\x70") + seen),
    "the server's hello, after a ChangeCipherSpec": (DOWN, 0, lambda seen: record(20, b"\1") + seen),
    **{
        f"the {whose}'s {name}": (direction, number, change)
        for whose, direction, handshake_records in [("client", UP, 3), ("server", DOWN, 6)]
        for name, number, change in [
            ("ChangeCipherSpec, dropped", 1, lambda seen: b""),
            ("ChangeCipherSpec, twice", 1, lambda seen: 2 * seen),
            ("ChangeCipherSpec, 8 times", 1, lambda seen: 8 * seen),
            ("ChangeCipherSpec, of version 3.1", 1, versioned(b"\3\1")),
            ("first encrypted record, of version 3.1", 2, versioned(b"\3\1")),
            ("first encrypted record, with a bit flipped", 2, flipped),
            ("second encrypted record, after a ChangeCipherSpec", 3, lambda seen: record(20, b"\1") + seen),
            ("first record after the handshake, of version 3.1", handshake_records, versioned(b"\3\1")),
        ]
    },
}


class Middlebox:
    """Takes over users' connections, keeps their hellos, and makes one change to each."""

    def __init__(self, world, change=CHANGES["nothing"]):
        self.users, self.change, self.hellos = world.users, change, []
        self.listener = socket.create_server(("127.0.0.1", 0))

    def __enter__(self):
        rule = f"oif wire meta l4proto tcp meta mark 0 redirect to {self.listener.getsockname()[1]}"
        self.users.run("nft -f -", f"table ip middlebox {{\nchain out {{ type nat hook output priority 0; {rule}; }}\n}}")
        threading.Thread(target=self.accept, daemon=True).start()
        return self

    def __exit__(self, *_):
        self.users.run("nft delete table ip middlebox")

    def accept(self):
        while True:
            user, server = self.listener.accept()[0], socket.socket()
            server.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, 1)
            server.connect((socket.inet_ntoa(user.getsockopt(socket.SOL_IP, SO_ORIGINAL_DST, 16)[4:8]), 443))
            for ends in [(UP, user, server), (DOWN, server, user)]:
                threading.Thread(target=self.copy, args=ends, daemon=True).start()

    def copy(self, direction, source, destination):
        reader = source.makefile("rb")
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(OSError):
            for number in itertools.count():
                if not (header := reader.read(5)):
                    break
                seen = header + reader.read(int.from_bytes(header[3:], "big"))
                if (direction, number) == (UP, 0):
                    self.hellos.append(seen)
                destination.sendall(self.change[2](seen) if (direction, number) == self.change[:2] else seen)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_WR)


def main():
    options = arguments(__doc__).parse_args()
    isolate()
    world = World(options.program, options.http3)
    world.add_relay()
    browser = Browser(world, 0)
    for number, ((name, change), invitation) in enumerate(zip(CHANGES.items(), world.invitations(len(CHANGES)))):
        with Middlebox(world, change):
            client = Client(world, world.users, number, f"--invite {invitation}")
            chromium = browser.open(f"https://{COVER}:{11_000 + number}/")
            try:
                tollgate = wait(6, "the client", lambda: client.can_fetch(seconds=6))
            except TimeoutError:
                tollgate = False
            client.process.kill()
        outcomes = ["neither", "ONLY TOLLGATE", "ONLY CHROMIUM", "both"]
        print(f"{outcomes[2 * chromium + tollgate]:14} {name}")


if __name__ == "__main__":
    main()
