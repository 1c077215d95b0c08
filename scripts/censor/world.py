"""A small internet in network namespaces, with a network founded and joined as the guides say.

    users (this process) ── wire ── internet ─┬─ validators
                                              ├─ nginx: the cover site, and the sites that users browse
                                              └─ relays, one in each namespace, with default settings

The addresses are public ones, since a relay behaves differently on others. No packet can leave the machine.
"""
import argparse
import base64
import hashlib
import json
import multiprocessing
import os
import pathlib
import re
import socket
import subprocess
import sys
import tempfile
import time

import wire

USER, VALIDATORS, SITE = "11.0.0.2", "11.1.0.2", "11.2.0.2"
COVER = "www.example.org"
BROWSED = ["docs.example.com", "news.example.net", "shop.example.com"]
# From Debian's python3.11-doc, debian-handbook and gimp-help-en.
PAGES = ["/usr/share/doc/python3.11/html", "/usr/share/doc/debian-handbook/html/en-US", "/usr/share/gimp/2.0/help/en"]
DOWNLOAD_BYTES = [300_000, 1_000_000, 3_000_000, 8_000_000]


def arguments(description):
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", default="target/release/tollgate", type=os.path.abspath)
    # Off by default, since it needs `caddy`. With it relays offer their UDP lanes, and Chromium uses only
    # HTTP/3. Use it after changing that lane. See journal/udp-lanes.md.
    parser.add_argument("--http3", action="store_true", help="the sites have HTTP/3 too")
    return parser


def isolate():
    """Starts this script again in namespaces of its own, so that all that it starts ends with it."""
    if os.getpid() != 1:
        flags = "--net --mount --pid --fork --kill-child --mount-proc".split()
        os.execvp("unshare", ["unshare", *flags, sys.executable, "-B", "-u", *sys.argv])


def wait(seconds, what, look):
    deadline = time.monotonic() + seconds
    while not (found := look()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {seconds} s for {what}")
        time.sleep(0.05)
    return found


def is_listening(address, port):
    with socket.socket() as probe:
        probe.settimeout(1)
        return probe.connect_ex((address, port)) == 0


class Host:
    """A network namespace, and a folder to work in."""

    def __init__(self, folder, address=None, is_here=False):
        folder.mkdir()
        self.folder, self.address, self.pid = folder, address, os.getpid()
        if not is_here:
            holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep inf"], stdout=subprocess.PIPE)
            holder.stdout.readline()
            self.pid = holder.pid
        self.run("ip link set lo up")

    def start(self, command, **options):
        options = {"stdout": open(self.folder / "log", "a"), "stderr": subprocess.STDOUT, **options}
        return subprocess.Popen(self.enter(f"exec {command}"), cwd=self.folder, stdin=subprocess.DEVNULL, **options)

    def run(self, command, stdin=""):
        done = subprocess.run(self.enter(command), cwd=self.folder, input=stdin, capture_output=True, text=True)
        if done.returncode:
            raise RuntimeError(f"{command}: {done.stdout}{done.stderr}")
        return done.stdout

    def enter(self, command):
        return ["nsenter", f"--net=/proc/{self.pid}/ns/net", "sh", "-ec", command]

    def attach(self, folder, address):
        """A new host, which has this one as its router."""
        host, link = Host(folder, address), folder.name
        gateway = address.rsplit(".", 1)[0] + ".1"
        self.run(f"""sysctl -q net.ipv4.ip_forward=1; ip link add {link} type veth peer name eth0 netns {host.pid}
            ip address add {gateway}/24 dev {link}; ip link set {link} up""")
        host.run(f"ip address add {address}/24 dev eth0; ip link set eth0 up; ip route add default via {gateway}")
        return host


class World:
    def __init__(self, program, has_http3=False):
        self.program, self.relays, self.has_http3 = program, [], has_http3
        self.temporary = tempfile.TemporaryDirectory(prefix="censor-", ignore_cleanup_errors=True)
        self.folder = pathlib.Path(self.temporary.name)
        self.network = self.folder / "validators/network.toml"
        (self.folder / "hosts").write_text(f"127.0.0.1 localhost\n{SITE} {COVER} {' '.join(BROWSED)}\n")
        subprocess.run(["mount", "--bind", self.folder / "hosts", "/etc/hosts"], check=True)
        self.users = Host(self.folder / "users", USER, is_here=True)
        self.internet = Host(self.folder / "internet")
        self.lay_wire()
        self.serve_sites()
        if has_http3:
            self.serve_http3()
        self.found_network()

    def lay_wire(self):
        ends = wire.open_tun("wire"), wire.open_tun("users")
        self.users.run(f"""ip link set users netns {self.internet.pid}; ip address add {USER}/24 dev wire
            ip link set wire up txqueuelen 10000; ip route add default dev wire""")
        self.internet.run("ip address add 11.0.0.1/24 dev users; ip link set users up txqueuelen 10000")
        multiprocessing.Process(target=wire.carry, args=ends, daemon=True).start()

    def serve_sites(self):
        """Nginx much as it comes, with an ECDSA certificate under an RSA intermediate. Every high port leads to it."""
        site = self.site = self.internet.attach(self.folder / "site", SITE)
        names = ",".join(f"DNS:{name}" for name in [COVER, *BROWSED])
        request = "openssl req -x509 -nodes -days 90"
        site.run(f"""{request} -newkey rsa:4096 -subj '/O=Example Trust/CN=Root' -keyout root.key -out root.pem
            {request} -newkey rsa:2048 -subj '/O=Example Trust/CN=R3' -keyout ca.key -out ca.pem -CA root.pem -CAkey root.key
            {request} -newkey ec -pkeyopt ec_paramgen_curve:P-256 -subj /CN={COVER} -addext subjectAltName={names} \
                -addext basicConstraints=CA:FALSE -keyout site.key -out site.pem -CA ca.pem -CAkey ca.key
            cat ca.pem >> site.pem; mkdir www; echo Welcome > www/index.html""")
        key = base64.b64decode("".join(site.run("openssl pkey -in site.key -pubout").splitlines()[1:-1]))
        self.site_pin = base64.b64encode(hashlib.sha256(key).digest()).decode()
        self.pages = []
        for number, root in enumerate(map(pathlib.Path, PAGES)):
            (site.folder / f"www/{number}").symlink_to(root.resolve(strict=True))
            self.pages.append([f"/{number}/{page.relative_to(root)}" for page in root.rglob("*.html")])
        for size in DOWNLOAD_BYTES:
            (site.folder / f"www/{size}.bin").write_bytes(os.urandom(size))
        (site.folder / "nginx.conf").write_text("""daemon off; user root; pid pid; worker_processes 2; events {}
            http { include /etc/nginx/mime.types; access_log off; gzip on; gzip_types text/css application/javascript;
              server { listen 443 ssl http2; root www;
                ssl_protocols TLSv1.2 TLSv1.3; ssl_certificate site.pem; ssl_certificate_key site.key; } }""")
        site.run("nft -f -", "table ip nat {\nchain in { type nat hook prerouting priority 0; tcp dport 1024-65535 redirect to 443; }\n}")
        site.start("nginx -p . -c nginx.conf -e log")
        wait(10, "nginx", lambda: is_listening(SITE, 443))

    def serve_http3(self) -> None:
        """Caddy, with the same certificate and pages. Every UDP port from 443 up leads to it."""
        settings = ["{", "admin off", "auto_https off", "}", ":444 {", "tls site.pem site.key", "root * www", "encode gzip", "file_server", "}"]
        (self.site.folder / "Caddyfile").write_text("\n".join(settings))
        self.site.run("nft add rule ip nat in udp dport 443-65535 redirect to 444")
        self.site.start("env HOME=. caddy run")
        wait(10, "Caddy", lambda: is_listening(SITE, 444))

    def found_network(self):
        host = self.validators = self.internet.attach(self.folder / "validators", VALIDATORS)
        make_key = lambda name: json.loads(host.run(f"{self.program} found --json --key {name}.key"))
        addresses = lambda number: (f'peers = "{VALIDATORS}:700{number}"', f'api = "{VALIDATORS}:710{number}"')
        founders = ", ".join(f'{{ id = "{make_key(number)["id"]}", {", ".join(addresses(number))} }}' for number in range(4))
        (host.folder / "plan.toml").write_text(f"""name = "censored"\nepoch_ms = 30000\nwitnesses = []\nfounders = [{founders}]
            accounts = [{{ account = "{make_key("treasury")["id"]}", amount = "1PB" }}]""")
        found = f"{self.program} found --plan plan.toml"
        for ceremony in [host.start(f"{found} --key {number}.key --out {number or '.'}") for number in range(4)]:
            ceremony.wait(60)
        for number in range(4):
            files = 'network = "network.toml"', 'founding = "founding.bin"', f'key = "{number}.key"', f'data = "data{number}"'
            (host.folder / f"{number}.toml").write_text("\n".join(files + addresses(number)))
            host.start(f"{self.program} validator run --config {number}.toml")
        status = lambda number: host.run(f"curl -s --noproxy '*' http://{VALIDATORS}:710{number}/v1/status || true")
        wait(60, "the validators", lambda: all('"caught_up":true' in status(number) for number in range(4)))

    def fund(self, text, amount):
        """Pays the first account that the text names."""
        account = re.search(r"tollgate1\w+", text)[0]
        self.validators.run(f"{self.program} wallet send {account} {amount} --key treasury.key --network network.toml")

    def add_relay(self, can_have_443=True, is_behind_nat=False):
        """Starts an exit."""
        name = f"relay{len(self.relays)}"
        host = self.internet.attach(self.folder / name, f"11.{10 + len(self.relays)}.0.2")
        if is_behind_nat:
            host.run("nft -f -", """table ip nat {
                chain out { type nat hook postrouting priority 100; oif eth0 masquerade; }
                chain in { type filter hook input priority 0; iif eth0 drop; }
            }""")
            router, host = host, host.attach(self.folder / f"{name}-home", "192.168.1.2")
            host.address = router.address
        host.wrapper = "" if can_have_443 else "setpriv --bounding-set -net_bind_service"
        self.fund(host.run(f"{self.program} relay init --network {self.network} --mbps 100 --exit"), "2GB")
        # Only a relay of a test network takes a cover site whose certificate is home-made.
        with open(host.folder / "relay.toml", "a") as config:
            config.write(f'cover = "{COVER}"\nexit.allow_private = true\n')
        self.relays.append(host)
        self.start_relay(host)
        return host

    def start_relay(self, host):
        host.process = host.start(f"{host.wrapper} {self.program} relay run")
        listening = lambda: re.search(rf"0\.0\.0\.0:(\d+) .*pid={host.process.pid},", host.run("ss -ltnp"))
        host.port = int(wait(30, "a relay's port", listening)[1])

    def invitations(self, count):
        """Links with credit, from a user who can reach the validators and every relay."""
        for relay in self.relays:
            wait(120, "a relay to register", lambda: "registered" in (relay.folder / "log").read_text().lower())
        inviter = Client(self, self.validators, 0, f"--network {self.network}")
        wait(30, "the inviter to start", lambda: "credit" in inviter.log())
        self.fund(inviter.host.run(f"{self.program} wallet balance --dir {inviter.folder}"), "1TB")
        wait(120, "the inviter to connect", inviter.can_fetch)
        links = inviter.host.run(f"{self.program} wallet gift 10GB --invite --count {count} --dir {inviter.folder}")
        inviter.stop()
        return re.findall(r"tollgate:\w+", links)


class Client:
    """A user's client, which keeps its folder from one start to the next."""

    def __init__(self, world, host, number, flags):
        self.host, self.port, self.folder = host, 2000 + 3 * number, host.folder / f"client{number}"
        self.command = (
            f"{world.program} client --no-browser --dir {self.folder} {flags} --socks 127.0.0.1:{self.port}"
            f" --http 127.0.0.1:{self.port + 1} --api 127.0.0.1:{self.port + 2}"
        )
        self.start()

    def start(self):
        self.process = self.host.start(self.command, stdout=open(self.folder.with_suffix(".log"), "w"))

    def stop(self):
        self.process.terminate()
        self.process.wait()

    def log(self):
        return self.folder.with_suffix(".log").read_text()

    def can_fetch(self, path="/", seconds=10):
        curl = f"curl -ksf -m {seconds} -o /dev/null --noproxy '' --socks5-hostname 127.0.0.1:{self.port} https://{BROWSED[0]}{path}"
        return self.host.start(curl).wait() == 0
