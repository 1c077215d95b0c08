"""The link between users and everyone else: two TUN devices, and a delay that needs no netem.

The delay follows from the user's port, so that browsers and clients meet the same range of round trips.
"""
import fcntl
import heapq
import itertools
import os
import select
import struct
import time

SHORTEST_DELAY, LONGEST_DELAY = 0.010, 0.050


def open_tun(name):
    set_interface, tun_without_prefix = 0x400454CA, 0x1001
    tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tun, set_interface, struct.pack("16sH", name.encode(), tun_without_prefix))
    return tun


def delay(port):
    """One way, in seconds."""
    return SHORTEST_DELAY + (LONGEST_DELAY - SHORTEST_DELAY) * (port * 40503 % 65536) / 65536


def carry(users, internet):
    """Moves packets between the two devices for ever."""
    waiting, order = [], itertools.count()
    while True:
        pause = max(0, waiting[0][0] - time.monotonic()) if waiting else None
        for source in select.select([users, internet], [], [], pause)[0]:
            port_at, destination = (20, internet) if source == users else (22, users)
            try:
                for _ in range(16):
                    packet = os.read(source, 2048)
                    due = time.monotonic() + delay(int.from_bytes(packet[port_at : port_at + 2], "big"))
                    heapq.heappush(waiting, (due, next(order), destination, packet))
            except BlockingIOError:
                pass
        while waiting and waiting[0][0] <= time.monotonic():
            os.write(*heapq.heappop(waiting)[2:])
