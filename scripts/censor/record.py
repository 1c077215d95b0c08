#!/usr/bin/env python3
"""Records Chromium's visits to the cover site, and the same visits to other sites through Tollgate.

Each visit is to another port, so that it finds nothing in the cache and resumes no TLS session.
A visit through Tollgate starts the client anew.
"""
import collections
import concurrent.futures
import multiprocessing
import random
import time

import tap
from browser import Browser
from world import BROWSED, COVER, DOWNLOAD_BYTES, Client, World, arguments, isolate, wait


def visit(world, browser, sites):
    """Reads some pages, and may download a file or stay idle. Says whether the pages loaded."""
    pages, has_loaded = random.choice(world.pages), True
    site = f"{random.choice(sites)}:{random.randrange(11_000, 65_536)}"
    for _ in range(random.choice([1, 1, 1, 2, 2, 4])):
        has_loaded &= browser.open(f"https://{site}{random.choice(pages)}")
        time.sleep(random.expovariate(1 / 0.4))
    kind = random.random()
    if kind < 0.05:
        browser.download(f"/{random.choice(DOWNLOAD_BYTES)}.bin")
    elif kind < 0.07:
        time.sleep(30)
    browser.hang_up()
    return has_loaded


def visit_directly(world, number, until):
    browser, outcomes = Browser(world, number), collections.Counter()
    while time.monotonic() < until:
        outcomes["direct", visit(world, browser, [COVER])] += 1
    return outcomes


def visit_through_tollgate(world, number, until, invitation):
    client = Client(world, world.users, number, f"--invite {invitation}")
    browser, outcomes = Browser(world, number, client.port), collections.Counter()
    while time.monotonic() < until:
        wait(120, "a client to connect", lambda: "Connected" in client.log())
        outcomes["through Tollgate", visit(world, browser, BROWSED)] += 1
        client.stop()
        client.start()
    client.stop()
    return outcomes


def main():
    parser = arguments(__doc__)
    parser.add_argument("flows", help="the file to write")
    parser.add_argument("--minutes", type=float, default=20)
    parser.add_argument("--browsers", type=int, default=12, help="how many visit the cover site at once")
    parser.add_argument("--clients", type=int, default=4, help="how many use Tollgate at once")
    # Off by default, so that a recording holds only TLS over TCP. It records punched paths too,
    # whose datagrams' sizes once picked them out at 99%. Use it after changing those. See
    # journal/censor-attacks.md.
    parser.add_argument("--behind-nat", action="store_true", help="two of the three relays are reached by punched paths")
    options = parser.parse_args()
    isolate()
    world = World(options.program, options.http3)
    for number in range(3):
        world.add_relay(is_behind_nat=options.behind_nat and number > 0)
    invitations = world.invitations(options.clients) if options.clients else []

    stop = multiprocessing.Event()
    watcher = multiprocessing.Process(target=tap.watch, args=(options.flows, stop))
    watcher.start()
    until = time.monotonic() + 60 * options.minutes
    with concurrent.futures.ThreadPoolExecutor(options.clients + options.browsers) as pool:
        users = [pool.submit(visit_through_tollgate, world, number, until, link) for number, link in enumerate(invitations)]
        users += [pool.submit(visit_directly, world, options.clients + number, until) for number in range(options.browsers)]
    stop.set()
    watcher.join()
    for (way, has_loaded), count in sum((user.result() for user in users), collections.Counter()).items():
        print(f"{count} visits {way} {'loaded' if has_loaded else 'FAILED'}")


if __name__ == "__main__":
    main()
