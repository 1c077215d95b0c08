#!/usr/bin/env python3
"""Checks that users behind a firewall that allows only ports 80 and 443 can join, when one relay in eight is on 443."""
import sys
import time

from world import Client, World, arguments, isolate, wait

RELAYS, USERS = 8, 6


def main():
    options = arguments(__doc__).parse_args()
    isolate()
    world = World(options.program)
    ports = [world.add_relay(can_have_443=number == RELAYS - 1).port for number in range(RELAYS)]
    print("relays chose ports", *ports)
    invitations = world.invitations(USERS)
    world.internet.run("nft -f -", """table ip firewall {
        chain pass { type filter hook forward priority 0; iif users tcp dport { 80, 443 } accept; iif users drop; }
    }""")
    joined = 0
    for number, invitation in enumerate(invitations):
        began, client = time.monotonic(), Client(world, world.users, number, f"--invite {invitation}")
        try:
            wait(60, "a download", lambda: client.can_fetch("/1000000.bin"))
            print(f"joined and fetched 1 MB in {time.monotonic() - began:.1f} s")
            joined += 1
        except TimeoutError as error:
            print(error, client.log())
        client.stop()
    sys.exit(ports.count(443) != 1 or joined < USERS)


if __name__ == "__main__":
    main()
