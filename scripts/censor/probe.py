#!/usr/bin/env python3
"""Sends the same probes to a relay and to its cover site, and prints what each did. It takes five minutes."""
import concurrent.futures
import ctypes
import os
import pathlib
import re
import socket
import ssl
import statistics
import struct
import time
import warnings
from collections.abc import Callable

from tamper import Middlebox, record
from world import COVER, SITE, Client, World, arguments, isolate, wait

GET = f"GET / HTTP/1.1\r\nHost: {COVER}\r\nConnection: close\r\n\r\n".encode()
H2_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0"
CHANGE_CIPHER_SPEC = record(20, b"\1")
SO_ATTACH_FILTER = 26


def connect(address):
    peer = socket.create_connection((address, 443), 10)
    peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return peer


def listen(peer, seconds):
    """What the server says, and how and when it ends the connection, to the nearest 5 s."""
    told, began = b"", time.monotonic()
    peer.settimeout(seconds)
    try:
        while more := peer.recv(65536):
            told += more
        ending = "FIN"
    except TimeoutError:
        return told, "open"
    except OSError as error:
        ending = getattr(error, "reason", None) or "RST"
    return told, f"{ending} at {5 * round((time.monotonic() - began) / 5)} s"


def outline(stream):
    """Its records' types and lengths, less the last two bits of an ECDSA signature's, or its first line."""
    if stream[1:2] != b"\3":
        return re.sub(rb"Date: [^\r]*", b"", stream)[:24], len(stream)
    records = []
    while stream:
        length = int.from_bytes(stream[3:5], "big")
        records.append(f"{stream[0]}:{'~96' if 93 <= length <= 97 else length}")
        stream = stream[5 + length :]
    return " ".join(records)


def sending(*pieces, pause=0.0, half_close=False, seconds=3):
    def probe(address):
        with connect(address) as peer:
            for piece in pieces:
                peer.sendall(piece)
                time.sleep(pause)
            if half_close:
                peer.shutdown(socket.SHUT_WR)
            told, ending = listen(peer, seconds)
            return outline(told), ending

    return probe


def context(version=None, curve=None, protocol=None, ciphers="DEFAULT"):
    made = ssl._create_unverified_context()
    made.set_ciphers(f"{ciphers}:@SECLEVEL=0")
    if version:
        made.minimum_version = made.maximum_version = version
    if curve:
        made.set_ecdh_curve(curve)
    if protocol:
        made.set_alpn_protocols([protocol])
    return made


def speaking(request=GET, name=COVER, resumes=False, seconds=3, **choices):
    def probe(address):
        tls, session = context(**choices), None
        for _ in range(1 + resumes):
            with tls.wrap_socket(connect(address), server_hostname=name, session=session) as peer:
                chosen = peer.cipher()[:2], peer.session_reused, hash(peer.getpeercert(True)) % 1000
                peer.sendall(request)
                told, ending = listen(peer, seconds)
                session = peer.session
        return chosen, outline(told), ending

    return probe


def stock_hello():
    outgoing = ssl.MemoryBIO()
    try:
        context().wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname=COVER).do_handshake()
    except ssl.SSLWantReadError:
        return outgoing.read()


def writing_after_the_end(address):
    """A socket that is closed answers the first byte with a reset. A proxy's is only half closed."""
    with context(protocol="h2").wrap_socket(connect(address), server_hostname=COVER) as tls:
        peer = socket.socket(fileno=os.dup(tls.fileno()))
        peer.sendall(record(23, os.urandom(40)))
        listen(peer, 3)
        for sent in range(1, 6):
            peer.sendall(b"\0")
            time.sleep(0.5)
            if peer.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
                return f"reset after {sent} bytes"
        return "never reset"


def never_acknowledging(address):
    """Counts the retransmissions of the answer to a hello, in 25 s."""
    wire = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
    wire.bind(("wire", 0x800))
    wire.settimeout(1)
    with connect(address) as peer:
        drop_all = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
        peer.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(drop_all)))
        peer.sendall(stock_hello())
        port, began, times = peer.getsockname()[1].to_bytes(2, "big"), time.monotonic(), []
        while time.monotonic() < began + 25:
            try:
                packet = wire.recv(2048)
            except TimeoutError:
                continue
            if packet[22:24] == port and packet[20 + (packet[32] >> 4) * 4 :].startswith(b"\x16\3\3"):
                times.append(time.monotonic())
    longest = max(later - earlier for earlier, later in zip(times, times[1:]))
    return "backs off" if longest > 4 else f"{len(times)} copies, at most {longest:.1f} s apart"


def downloading(pause=0, megabytes=1, times=1):
    def probe(address):
        for _ in range(times):
            with context().wrap_socket(connect(address), server_hostname=COVER) as peer:
                peer.sendall(GET.replace(b"/", f"/{megabytes}000000.bin".encode(), 1))
                time.sleep(pause)
                began = time.monotonic()
                told, _ = listen(peer, 10)
        return "whole" if len(told) > megabytes * 1e6 else "cut", "slow" if time.monotonic() > began + 8 else "fast"

    return probe


def datagrams(*sent: bytes) -> Callable[[str], list[tuple[str, int]]]:
    """The form and size of each datagram that answers them before the first pause."""

    def probe(address: str) -> list[tuple[str, int]]:
        with socket.socket(type=socket.SOCK_DGRAM) as peer:
            peer.settimeout(2)
            peer.connect((address, 443))
            for datagram in sent:
                peer.send(datagram)
            answers = []
            try:
                while answer := peer.recv(2048):
                    answers.append(("long" if answer[0] & 0x80 else "short", round(len(answer), -1)))
                    peer.settimeout(0.1)
            except TimeoutError:
                pass
            return answers

    return probe


def udp_probes() -> dict[str, Callable[[str], list[tuple[str, int]]]]:
    recorded = (pathlib.Path(__file__).parents[2] / "crates/transport/tests/hellos/chromium-156-quic.bin").read_bytes()
    first, second = recorded[:1250], recorded[1250:]

    def replay(address: str) -> list[tuple[str, int]]:
        # The site would take a second copy for part of the first, until it has forgotten that.
        time.sleep(0 if address == SITE else 20)
        return datagrams(first, second)(address)

    return {
        "a QUIC hello": replay,
        "an unknown version of QUIC": datagrams(first[:1] + b"\x1a\x2a\x3a\x4a" + first[5:6] + os.urandom(8) + first[14:]),
        "a QUIC hello that does not open": datagrams(first[:6] + os.urandom(8) + first[14:]),
        "a short header": datagrams(b"\x40" + os.urandom(1199)),
        "a byte of UDP": datagrams(b"\0"),
    }


def answer_time(address):
    """The median time to answer a hello, over that of TCP's own handshake."""
    samples = []
    for _ in range(40):
        hello, began = stock_hello(), time.monotonic()
        with connect(address) as peer:
            connected = time.monotonic()
            peer.sendall(hello)
            peer.recv(1)
            samples.append(time.monotonic() - connected - (connected - began))
    return f"{statistics.median(samples) * 1000:.1f} ms"


def probes(hello):
    """`hello` is one that a user has sent."""
    stock, junk = stock_hello(), os.urandom(20_000)
    # X25519 becomes a group that nobody has, among the shares and among the groups.
    without_x25519 = hello.replace(b"\0\x1d\0\x20", b"\0\x42\0\x20").replace(b"\0\x1d\0\x17", b"\0\x42\0\x17")
    flipped = lambda at: hello[:at] + bytes([hello[at] ^ 1]) + hello[at + 1 :]
    return {
        "a page": speaking(),
        "no name": speaking(name=None),
        "another name": speaking(name="other.example"),
        "HTTP/2": speaking(H2_PREFACE, protocol="h2"),
        "an unknown ALPN": speaking(protocol="x"),
        "TLS 1.0": speaking(version=ssl.TLSVersion.TLSv1),
        "TLS 1.2": speaking(version=ssl.TLSVersion.TLSv1_2),
        "no shared suite": speaking(version=ssl.TLSVersion.TLSv1_2, ciphers="kRSA"),
        "P-521 alone": speaking(curve="secp521r1"),
        "an unknown curve": speaking(curve="brainpoolP256r1"),
        "a share that needs a retry": sending(without_x25519),
        "a TLS 1.3 ticket": speaking(resumes=True),
        "a TLS 1.2 ticket": speaking(resumes=True, version=ssl.TLSVersion.TLSv1_2),
        "idle after the handshake": speaking(b"", seconds=70),
        "a replay": sending(hello),
        "a replay, then idle": sending(hello, seconds=70),
        "a replay, then junk": sending(hello, CHANGE_CIPHER_SPEC + record(23, junk[:53]), pause=0.3),
        "a replay, with a byte more": sending(hello + b"\0"),
        "a replay in two records": sending(record(22, hello[5:99]) + record(22, hello[99:])),
        "a replay in slow pieces": sending(hello[:3], hello[3:900], hello[900:], pause=0.4),
        **{f"a replay with byte {at} changed": sending(flipped(at)) for at in [0, 1, 2, 3, 4, 5, 8, 10, 20, 43, 50, 80, len(hello) - 1]},
        "a hello byte by byte": sending(*(stock[at : at + 1] for at in range(len(stock))), pause=0.005),
        "a hello, and a half close": sending(stock, half_close=True),
        "half a hello": sending(hello[:900], seconds=70),
        "half a hello, and a half close": sending(hello[:900], half_close=True),
        "an empty record": sending(record(22, b"")),
        "an oversized record": sending(b"\x16\3\1\xff\xff" + junk),
        "SSL 2": sending(b"\x80\x2e\1\0\2\0\x15\0\0\0\x10" + junk[:37]),
        "plain HTTP": sending(GET),
        **{f"{length} bytes of junk": sending(b"\x42" + junk[1:length]) for length in [1, 5, 50, 20_000]},
        "silence": sending(seconds=70),
        "only a half close": sending(half_close=True),
        "writing after the end": writing_after_the_end,
        "never acknowledging": never_acknowledging,
        "not reading for 25 s": downloading(pause=25),
        **udp_probes(),
    }


def compare(probes, relay):
    def attempt(probe, address):
        try:
            return probe(address)
        except OSError as error:
            return getattr(error, "reason", None) or type(error).__name__

    with concurrent.futures.ThreadPoolExecutor(2 * len(probes)) as pool:
        answers = {name: [pool.submit(attempt, probe, address) for address in (SITE, relay)] for name, probe in probes.items()}
    for name, (site, relayed) in answers.items():
        site, relayed = site.result(), relayed.result()
        print(f"same     {name}: {site}" if site == relayed else f"DIFFERS  {name}: the site {site}, the relay {relayed}")


def main():
    options = arguments(__doc__).parse_args()
    isolate()
    warnings.simplefilter("ignore", DeprecationWarning)
    world = World(options.program, options.http3)
    relay = world.add_relay()
    [invitation] = world.invitations(1)
    with Middlebox(world) as middlebox:
        client = Client(world, world.users, 0, f"--invite {invitation}")
        wait(60, "the client", client.can_fetch)
        client.stop()
    hello = middlebox.hellos[0]
    compare(probes(hello), relay.address)
    compare({"time to answer": answer_time}, relay.address)
    compare({"16 MB": downloading(megabytes=8, times=2)}, relay.address)
    relay.process.terminate()
    relay.process.wait()
    world.start_relay(relay)
    # The relay has to wait out the site's timeout once, to know it.
    time.sleep(100)
    compare({"a replay after a restart, then idle": sending(hello, seconds=70)}, relay.address)


if __name__ == "__main__":
    main()
