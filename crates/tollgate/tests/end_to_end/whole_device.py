"""The sites, resolvers and applications of device_home.sh. The first argument names a function here."""

import contextlib
import hashlib
import itertools
import json
import os
import pathlib
import random
import socket
import struct
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

PORT = 8080
CONTENT = random.Random(1).randbytes(20_000_000)
PAGE = b'<script>document.write("Past the " + "firewall")</script>'


def in_background(function, *arguments):
    threading.Thread(target=function, args=arguments).start()


def read_all(stream):
    return b"".join(iter(lambda: stream.recv(1 << 20), b""))


def wait_for(file, text):
    while not pathlib.Path(file).exists() or text not in pathlib.Path(file).read_text():
        time.sleep(0.1)


def serve(*addresses):
    def answer(stream, peer):
        with stream:
            match stream.recv(1):
                case b"a":
                    stream.sendall(peer[0].encode())
                case b"t":
                    stream.sendall(hashlib.sha256(read_all(stream)).digest() + CONTENT)
                case b"d":
                    stream.sendall(CONTENT)
                case b"c":
                    stream.sendall(CONTENT[:100_000])
                    stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                case b"r":
                    stream.sendall(b"too large")
                case b"u":
                    name, size = stream.recv(20, socket.MSG_WAITALL).decode().strip(), "a reset"
                    with contextlib.suppress(OSError):
                        size = len(read_all(stream))
                    print(name, "got", size, flush=True)
                case b"e":
                    size = 0
                    with contextlib.suppress(OSError):
                        wait_for("replaced", "replaced")
                        while piece := stream.recv(1 << 14):
                            size += len(piece)
                            stream.sendall(piece * 50)
                    print("the answering site read", size, flush=True)
                case b"s":
                    size = 0
                    with contextlib.suppress(OSError):
                        wait_for("go", "go")
                        while piece := stream.recv(2000):
                            size += len(piece)
                            stream.sendall(piece)
                            time.sleep(0.2)
                    print("the slow site read", size, flush=True)
                case b"w":
                    wait_for("go", "go")
                    size = "a reset"
                    with contextlib.suppress(OSError):
                        size = len(read_all(stream))
                    print("the late reader got", size, flush=True)
                case b"m":
                    stream.sendall(b"1")
                    wait_for("go", "go")
                    stream.sendall(b"2")
                case b"G":
                    stream.recv(1 << 16)
                    stream.sendall(b"HTTP/1.0 200 OK\r\nContent-Type: text/html\r\n\r\n" + PAGE)

    def accept(listener):
        while True:
            in_background(answer, *listener.accept())

    def echo(datagrams):
        while True:
            datagrams.sendto(*datagrams.recvfrom(1 << 16))

    def play(datagrams):
        name, peer = datagrams.recvfrom(100)
        datagrams.connect(peer)
        with contextlib.suppress(ConnectionRefusedError):
            while datagrams.send(bytes(1200)):
                time.sleep(0.02)
        print(name.decode(), "has left", flush=True)

    for own in addresses:
        family = socket.AF_INET6 if ":" in own else socket.AF_INET
        in_background(accept, socket.create_server((own, PORT), family=family, backlog=1000))
        datagrams = socket.socket(family, socket.SOCK_DGRAM)
        datagrams.bind((own, PORT))
        in_background(echo, datagrams)
        player = socket.socket(family, socket.SOCK_DGRAM)
        player.bind((own, PORT + 2))
        in_background(play, player)


def resolve(own, answer):
    """Logs each name, and gives one address for all with no label `absent` or `empty`."""

    def reply(query):
        name = query[12 : query.index(0, 12)]
        print(bytes(byte if byte > 32 else ord(".") for byte in name).decode(), flush=True)
        if b"\6absent" in name or b"\5empty" in name:
            flags = 0x8183 if b"\6absent" in name else 0x8180
            return query[:2] + struct.pack(">5H", flags, 1, 0, 0, 0) + query[12 : 17 + len(name)]
        header = query[:2] + struct.pack(">5H", 0x8180, 1, 1, 0, 0)
        record = struct.pack(">3HIH", 0xC00C, 1, 1, 5, 4) + socket.inet_aton(answer)
        return header + query[12 : 17 + len(name)] + record

    def by_tcp(listener):
        while True:
            with listener.accept()[0] as stream:
                message = reply(stream.recv(512)[2:])
                stream.sendall(struct.pack(">H", len(message)) + message)

    family, _, _, _, where = socket.getaddrinfo(own, 53)[0]
    in_background(by_tcp, socket.create_server(where, family=family))
    server = socket.socket(family, socket.SOCK_DGRAM)
    server.bind(where)
    while True:
        query, peer = server.recvfrom(512)
        server.sendto(reply(query), peer)


def forward(own: str, resolver: str) -> None:
    """Passes queries on, as dnsmasq does."""
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind((own, 53))

    def pass_on(message: bytes, peer: tuple[str, int]) -> None:
        with socket.socket(type=socket.SOCK_DGRAM) as onward:
            onward.sendto(message, (resolver, 53))
            server.sendto(onward.recv(512), peer)

    while True:
        in_background(pass_on, *server.recvfrom(512))


def connect(host, request):
    stream = socket.create_connection((host, PORT), timeout=90)
    stream.sendall(request)
    return stream


def address(host):
    """Prints where the site sees the connection come from."""
    print(read_all(connect(host, b"a")).decode())


def await_message(host: str) -> None:
    stream = connect(host, b"m")
    assert stream.recv(1) == b"1"
    print("begun", flush=True)
    assert stream.recv(1) == b"2"


def ask_twice(resolver: str) -> None:
    """From one socket, before and after it is told to go."""
    kept = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
    kept.settimeout(30)
    kept.connect(socket.getaddrinfo(resolver, 53)[0][4])
    for _ in range(2):
        kept.send(struct.pack(">6H", 7, 0x100, 1, 0, 0, 0) + b"\4site\3org\0\0\1\0\1")
        kept.recv(512)
        print("answered", flush=True)
        wait_for("go", "go")


def other_tool(server: str) -> None:
    """Stands for a proxy on this machine, which calls its server once it is used."""
    with socket.create_server(("127.0.0.1", 9050)).accept()[0]:
        try:
            socket.create_connection((server, PORT), timeout=10)
            print("reached its server")
        except OSError:
            print("cut off from its server")


def transfer(host):
    stream = connect(host, b"t" + CONTENT[::-1])
    stream.shutdown(socket.SHUT_WR)
    assert read_all(stream) == hashlib.sha256(CONTENT[::-1]).digest() + CONTENT


def download(host: str) -> None:
    assert read_all(connect(host, b"d")) == CONTENT


def cut(host):
    try:
        read_all(connect(host, b"c"))
    except ConnectionResetError:
        return
    raise AssertionError("a cut download passed for a whole one")


def crowd(host):
    with ThreadPoolExecutor(20) as pool:
        assert all(pool.map(lambda _: read_all(connect(host, b"a")), range(200)))


def pause(host):
    stream = connect(host, b"d")
    first = stream.recv(1)
    print("begun", flush=True)
    time.sleep(15)
    assert first + read_all(stream) == CONTENT


def call(host, largest=60_000):
    family, _, _, _, site = socket.getaddrinfo(host, PORT)[0]
    datagrams = socket.socket(family, socket.SOCK_DGRAM)
    datagrams.settimeout(30)
    datagrams.connect(site)
    for size in [160] * 50 + [0, 1200, int(largest)]:
        datagrams.send(CONTENT[:size])
        assert datagrams.recv(1 << 16) == CONTENT[:size]


def query(resolver, name, kind, code=0):
    labels = b"".join(bytes([len(label)]) + label.encode() for label in name.split("."))
    question = labels + struct.pack(">BHH", 0, kind, 1)
    datagrams = socket.socket(type=socket.SOCK_DGRAM)
    datagrams.settimeout(30)
    datagrams.connect((resolver, 53))
    datagrams.send(struct.pack(">6H", 7, 0x100, 1, 0, 0, 0) + question)
    answer = datagrams.recv(512)
    assert answer[:4] == struct.pack(">HH", 7, 0x8180 + code)
    assert answer[12:].startswith(question)
    return answer


def mail(resolver, name, code=0):
    query(resolver, name, 15, int(code))


def records(resolver, name):
    """Prints how many A, AAAA, SVCB and HTTPS records a name has, and then its address."""
    answers = [query(resolver, name, kind) for kind in (1, 28, 64, 65)]
    print(*(answer[7] for answer in answers), socket.inet_ntoa(answers[0][-4:]))


def escape(site, own):
    """Tries to go round the tunnel, as WebRTC does, by naming the network's address or its interface."""
    for kind in socket.SOCK_STREAM, socket.SOCK_DGRAM:
        for by_address in True, False:
            attempt = socket.socket(type=kind)
            attempt.settimeout(2)
            if by_address:
                attempt.bind((own, 0))
            else:
                attempt.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"eth")
            try:
                attempt.connect((site, PORT))
                attempt.send(b"a")
            except OSError:
                continue
            raise AssertionError(f"{kind!r} got out")


def try_every_way(*targets: str) -> None:
    """Sends what it can to each HOST,PORT: from a plain socket, from each own address, and tied to the link."""
    links = json.loads(subprocess.check_output(["ip", "-json", "address", "show", "eth"]))
    ways = [None, "eth", *(entry["local"] for entry in links[0]["addr_info"])]
    for target, kind, way in itertools.product(targets, (socket.SOCK_STREAM, socket.SOCK_DGRAM), ways):
        family, *_, address = socket.getaddrinfo(*target.split(","))[0]
        with contextlib.suppress(OSError), socket.socket(family, kind) as attempt:
            attempt.settimeout(0.2)
            if way == "eth":
                attempt.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"eth")
            elif way:
                attempt.bind((way, 0))
            if kind == socket.SOCK_STREAM:
                attempt.connect(address)
            attempt.sendto(b"a", address)


def listen(port: str, user: str) -> None:
    """A server of this user, in both families, which ends when it is told to."""
    os.seteuid(int(user))
    with socket.create_server(("::", int(port)), family=socket.AF_INET6, dualstack_ipv6=True):
        os.seteuid(0)
        wait_for("go", "go")


def dial_from(ports: str, *pairs: str) -> None:
    """Dials each OWN,SITE from these ports. OWN may be empty."""
    for port, pair in itertools.product(ports.split(","), pairs):
        own, site = pair.split(",")
        with socket.socket(socket.AF_INET6 if ":" in site else socket.AF_INET) as attempt:
            attempt.settimeout(0.2)
            attempt.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            attempt.bind((own, int(port)))
            attempt.connect_ex((site, PORT))


def as_user(function: str, *arguments: str) -> None:
    # Lookups import this codec, from a folder that the user may not be able to read.
    "a".encode("idna")
    os.setuid(1000)
    globals()[function](*arguments)


def look_up(domain, count):
    for number in range(int(count)):
        print(socket.gethostbyname(f"site{number}.{domain}.example"))


def upload(host, size):
    connect(host, b"u" + host.ljust(20).encode() + CONTENT[: int(size)]).close()


def upload_to_slow_site(host: str) -> None:
    stream = connect(host, b"s" + bytes(50_000))
    stream.shutdown(socket.SHUT_WR)
    while not subprocess.check_output(["ss", "-Htn", "state", "fin-wait-2", "dst", host]):
        time.sleep(0.01)
    print("acknowledged", flush=True)
    wait_for("sites.log", "the slow site")


def trickle(host, site):
    """Uploads in small pieces until the client's socket to the site takes no more, and prints how much."""

    def queued():
        return subprocess.check_output(["ss", "-Htn", "state", "established", "dst", site]).split()[1]

    stream = connect(host, b"w")
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    queues = []
    while len(queues) < 20 or queues[-1] != queues[-20] or int(queues[-1]) < 10_000:
        stream.sendall(bytes(2000))
        time.sleep(0.01)
        queues.append(queued())
    stream.close()
    print(2000 * len(queues))


def refused_upload(host):
    for _ in range(20):
        stream = connect(host, b"")
        with contextlib.suppress(OSError):
            stream.sendall(b"r" + CONTENT)
        assert stream.recv(100) == b"too large"


def leave_stream(host, more=0, own=""):
    family, _, _, _, site = socket.getaddrinfo(host, PORT + 2)[0]
    datagrams = socket.socket(family, socket.SOCK_DGRAM)
    datagrams.settimeout(30)
    datagrams.bind((own, 0))
    datagrams.sendto(host.encode(), site)
    datagrams.recv(2000)
    print("begun", flush=True)
    for _ in range(int(more)):
        datagrams.recv(2000)


def peer(site, own, log):
    """Listens on a port and dials from it, and uses both kinds of connection once the machine is covered."""

    def from_own_port():
        stream = socket.socket()
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        stream.settimeout(90)
        stream.bind((own, 22000))
        return stream

    listener, dialled = from_own_port(), from_own_port()
    listener.listen()
    dialled.connect((site, PORT))
    print("listening", flush=True)
    login = listener.accept()[0]
    login.sendall(b"before, ")
    print("accepted", flush=True)
    wait_for(log, "Every program")
    login.sendall(b"and after")
    assert from_own_port().connect_ex((site, PORT)), "a new connection got out"
    with contextlib.suppress(ConnectionError):
        dialled.sendall(b"a")
        assert not dialled.recv(100), "an old connection got out"


def busy_peer(site, own, sharing):
    """Sends on an accepted connection, and on one that it dialled from another port that it listens on."""
    os.setuid(1000)
    server = socket.create_server((own, 22000), reuse_port=sharing == "shared")
    with socket.create_server((own, 22001), reuse_port=True):
        dialled = socket.socket()
        dialled.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        dialled.bind((own, 22001))
        dialled.connect((site, PORT))
        print("listening", flush=True)
        login = server.accept()[0]
        print("accepted", flush=True)
        input()
        login.sendall(b"before, ")
        dialled.sendall(b"t, and more")
        print("sent", flush=True)
        input()
        login.sendall(b"and after")
        with contextlib.suppress(OSError):
            login.shutdown(socket.SHUT_WR)
        # A send only queues. A reset shows here.
        assert not login.recv(1)
        with contextlib.suppress(OSError):
            dialled.shutdown(socket.SHUT_WR)
            assert not dialled.recv(100), "an old connection got out"


def log_in(own, server):
    assert read_all(socket.create_connection((server, 22000), 90, (own, 0))) == b"before, and after"


globals()[sys.argv[1]](*sys.argv[2:])
