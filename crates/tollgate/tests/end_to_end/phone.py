"""Stands in for Android and its app: phone.py INVITATION TOLLGATE [ARM64_PROGRAM]. phone.sh runs it.

The client has its own uid, no privileges and no /etc. It may use neither netlink nor hard links, as under SELinux.
A native client is killed by any system call that Android would kill it for. An arm64 one has its calls listed.
"""

import ctypes
import errno
import fcntl
import json
import os
import re
import socket
import struct
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
LIST = (HERE.parents[3] / "android/system-calls.txt").read_text()
ALLOWED = set(re.sub("#.*", "", LIST).split())
# x86's older forms of calls on the list, which arm64 does not have.
X86_TWINS = {"access", "arch_prctl", "chmod", "epoll_wait", "lstat", "mkdir", "open", "poll", "readlink", "rename"}
X86_TWINS |= {"rmdir", "stat", "unlink"}
# A build with glibc tries these and does without. The released one, with musl, must not try them.
GLIBC_ONLY = ["clone3", "rseq", "set_robust_list", "statx"]
# New phones have 16 kB pages. With those, qemu fails some calls to mmap unless it has reserved the address space.
QEMU = ["/usr/bin/qemu-aarch64", "-p", "16384", "-R", "16G"]

APP, OTHER_APP = 10100, 10200
EXIT, HOME = "203.0.113.1", "203.0.113.3"
FOREIGN, FAKE_DNS = "203.0.113.20", "198.18.0.2"
ROUTER, CARRIER = "192.168.3.1", "203.0.113.40"
ROOT = Path("phone").resolve()

invitation, native, *arm64 = sys.argv[1:]


def run(command: str) -> str:
    return subprocess.check_output(command.split(), text=True).strip()


def ask(action: str) -> str:
    """Does something as any other app, whose packets go into the TUN."""
    return run(f"{sys.executable} {HERE}/whole_device.py {action}")


def wait(what: str, is_done: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while not is_done():
        assert time.monotonic() < deadline, f"waited in vain for {what}"
        time.sleep(0.05)


def has_heard(log: str, text: str) -> bool:
    return text in Path(log).read_text()


def build_root() -> None:
    for folder in "usr", "proc", "dev":
        (ROOT / folder).mkdir(parents=True)
        run(f"mount --bind -o ro /{folder} {ROOT / folder}")
    for folder in "lib", "lib64":
        (ROOT / folder).symlink_to(f"usr/{folder}")
    (ROOT / "program").touch()
    run(f"mount --bind -o ro {arm64[0] if arm64 else native} {ROOT}/program")
    # Android lets other apps pass through an app's folders.
    (ROOT / "data").mkdir(0o771)
    os.chown(ROOT / "data", APP, APP)
    for path in Path.cwd(), ROOT, ROOT / "data":
        path.chmod(0o711)
    run(f"ip rule add priority 10 uidrange {APP}-{APP} lookup main")
    run("ip rule add priority 11 lookup 100")
    run("ip rule add priority 12 unreachable")


def confine() -> None:
    allow, kill, fail = 0x7FFF0000, 0x80000000, 0x50000
    differs, equals, masked = 1, 4, 7
    clone_thread = 0x10000
    seccomp = ctypes.CDLL("libseccomp.so.2")
    seccomp.seccomp_init.restype = ctypes.c_void_p
    rules = ctypes.c_void_p(seccomp.seccomp_init(ctypes.c_uint32(allow if arm64 else kill)))

    def add(action: int, call: str, *first_argument: int) -> None:
        number = seccomp.seccomp_syscall_resolve_name(call.encode())
        test = struct.pack("IIQQ", 0, *first_argument) if first_argument else None
        assert seccomp.seccomp_rule_add_array(rules, ctypes.c_uint32(action), number, bool(test), test) == 0, call

    add(fail | errno.EACCES, "socket", equals, socket.AF_NETLINK, 0)
    for call in "link", "linkat":
        add(fail | errno.EACCES, call)
    if not arm64:
        add(allow, "socket", differs, socket.AF_NETLINK, 0)
        # Android kills an app's children beyond a few, so the client may start only threads.
        add(allow, "clone", masked, clone_thread, clone_thread)
        for call in ALLOWED.union(X86_TWINS) - {"socket", "linkat", "clone"}:
            add(allow, call)
        for call in GLIBC_ONLY:
            add(fail | errno.ENOSYS, call)
    os.chroot(ROOT)
    os.chdir("/")
    os.setgroups([])
    os.setgid(APP)
    os.setuid(APP)
    assert seccomp.seccomp_load(rules) == 0


class App:
    """One start of the client."""

    starts = 0

    def __init__(self, listening_as: int = APP) -> None:
        App.starts += 1
        path = ROOT / "data/app.socket"
        path.unlink(missing_ok=True)
        self.listener = socket.socket(socket.AF_UNIX)
        self.listener.settimeout(120)
        self.listener.bind(str(path))
        os.chown(path, APP, APP)
        os.seteuid(listening_as)
        self.listener.listen()
        os.seteuid(0)
        qemu = [*QEMU, "-strace", "-D", f"/data/{App.starts}.calls"] if arm64 else []
        options = ["--json", "--dir", "/data/tollgate", "--app", "/data/app.socket", "--bypass", "domestic.example"]
        with open("phone.log", "a") as log:
            # Python would close descriptors after `confine`, with a call that is not on the list.
            self.client = subprocess.Popen(
                [*qemu, "/program", *([] if arm64 else ["client"]), *options],
                env={},
                stdout=subprocess.PIPE,
                stderr=log,
                close_fds=False,
                preexec_fn=confine,  # noqa: PLW1509 (no other thread runs at a start)
            )
        self.socket = self.listener.accept()[0]
        self.page = ""

    def await_line(self, key: str) -> dict[str, Any]:
        assert self.client.stdout
        for line in map(json.loads, self.client.stdout):
            self.page = line["page"]
            if key in line:
                return dict(line)
        raise AssertionError(f"the client ended with {self.client.wait()}, where -31 is a forbidden system call")

    def give_resolver(self, address: str) -> None:
        self.socket.sendall(json.dumps({"resolvers": [FAKE_DNS, address]}).encode() + b"\n")

    def give_tun(self, name: str) -> None:
        tunsetiff, iff_tun_no_pi = 0x400454CA, 0x1001
        with open("/dev/net/tun", "r+b", buffering=0) as tun:
            fcntl.ioctl(tun, tunsetiff, struct.pack("16sH22x", name.encode(), iff_tun_no_pi))
            for command in "link set up mtu 9000", "address add 198.18.0.1", "route replace default table 100":
                run(f"ip {command} dev {name}")
            socket.send_fds(self.socket, [b"\n"], [tun.fileno()])

    def visit(self, path: str, body: object = None, has_key: bool = True, **query: str) -> tuple[int, str]:
        origin, key = self.page.split("/?key=")
        address = f"{origin}{path}?{urllib.parse.urlencode(query | ({'key': key} if has_key else {}))}"
        content = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(address, content, {"content-type": "application/json"})
        try:
            answer = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=120)
        except urllib.error.HTTPError as refusal:
            return refusal.code, refusal.read().decode()
        return answer.status, answer.read().decode()

    def has_tun(self) -> bool:
        return bool(json.loads(self.visit("/v1/status")[1])["tun"])


def address_of(name: str) -> str:
    return ask(f"records {FAKE_DNS} {name}").split()[-1]


def check_traffic() -> None:
    site = address_of("blocked.example")
    assert site.startswith("198.19.")
    assert ask(f"address {site}") == EXIT
    ask(f"transfer {site}")
    ask(f"call {site} 8000")
    ask(f"call {FOREIGN} 8000")
    # The exit has no route to the home's own network.
    assert ask(f"address {ROUTER}") == "192.168.3.2"
    ask(f"call {ROUTER} 1200")


def join(app: App) -> None:
    app.await_line("waiting_for")
    status, form = app.visit("/open", link=f"{invitation}</textarea><b>")
    assert status == 200 and f"{invitation}&lt;/textarea&gt;" in form
    assert not (ROOT / "data/tollgate/wallet.key").exists(), "a tapped link was taken without asking"

    # While the relay is blocked, the mirror's name must go to the network's resolver, with no TUN carried yet.
    run(f"ip rule add priority 5 to {EXIT} prohibit")
    assert app.visit("/v1/detour", {"address": "https://mirror.example"})[0] == 200
    first_try = threading.Thread(target=app.visit, args=("/v1/join", {"link": invitation}))
    first_try.start()
    wait("the mirror's lookup", lambda: has_heard("resolver.log", "mirror.example"))
    run("ip rule delete priority 5")
    first_try.join()
    assert app.visit("/v1/join", {"link": invitation})[0] == 200
    connected = app.await_line("socks")
    assert (connected["socks"], connected["http"], connected["tun"]) == (None, None, True)


def check_page(app: App) -> None:
    status, home = app.visit("/")
    assert status == 200 and "Every program" in home and "/tun?" not in home and "proxy.pac" not in home
    for path in "/redeem", "/buy", "/invite", "/gifts", "/backup", "/detour", "/metrics", "/page.css":
        assert app.visit(path)[0] == 200, path
    assert len(app.visit("/v1/backup", {})[1].split()) == 24
    status, gift = app.visit("/v1/invite", {"gift": {"id": "friend", "amount": 100_000_000}})
    assert status == 200, gift
    link = json.loads(gift)["link"]
    form = app.visit("/open", link=link)[1]
    assert link in form and 'action="/redeem' in form
    assert app.visit("/v1/tun", {"enabled": False})[0] == 409


def check_other_apps_get_nothing(app: App) -> None:
    listeners = [line.split()[3] for line in run("ss -Hltne").splitlines() if f"uid:{APP} " in line]
    assert listeners == [urllib.parse.urlsplit(app.page).netloc], listeners
    for path in "/", "/v1/status", "/v1/channels", "/metrics", "/health", "/proxy.pac", "/open", "/backup", "/absent":
        assert app.visit(path, has_key=False)[0] == 403, path
        assert app.visit(path, has_key=False, key="0" * 32)[0] == 403, path
    assert app.visit("/v1/invite", {}, has_key=False)[0] == 403
    assert app.visit("/page.css", has_key=False)[0] == 200
    files = list((ROOT / "data/tollgate").rglob("*"))
    assert files
    for file in files:
        test = ["test", "-r", str(file), "-o", "-w", str(file)]
        assert subprocess.call(test, user=OTHER_APP, group=OTHER_APP, extra_groups=[]) == 1, file


def check_new_network(app: App) -> None:
    assert ask(f"address {address_of('bank.domestic.example')}") == HOME
    assert has_heard("resolver.log", "bank.domestic.example")
    with socket.create_connection((FOREIGN, 8080), 90) as download:
        download.sendall(b"d")
        size = len(download.recv(1))
        app.give_resolver(CARRIER)
        # None of these may cost it the TUN or the resolver that it has.
        with open(__file__) as no_tun:
            socket.send_fds(app.socket, [b'{"resolvers": ["router"]}\n'], [no_tun.fileno()])
        wait("both refusals", lambda: has_heard("phone.log", "not a TUN") and has_heard("phone.log", "must be an IP"))
        assert ask(f"address {address_of('shop.domestic.example')}") == HOME
        size += sum(map(len, iter(lambda: download.recv(1 << 20), b"")))
    assert size == 20_000_000
    assert has_heard("carrier.log", "shop.domestic.example") and not has_heard("resolver.log", "shop")
    assert not has_heard("resolver.log", "blocked") and not has_heard("carrier.log", "blocked")


def check_new_tuns(app: App) -> None:
    app.give_tun("second")
    wait("the first TUN to be closed", lambda: "first" not in run("ip -brief link"))
    check_traffic()
    run("ip link delete second")
    wait("the loss to be noticed", lambda: not app.has_tun())
    app.give_tun("third")
    wait("the third TUN", app.has_tun)
    assert ask(f"address {FOREIGN}") == EXIT


def check_calls() -> None:
    traces = "".join(file.read_text(errors="replace") for file in ROOT.glob("data/*.calls"))
    calls = set(re.findall(r"\d+ ([a-z_0-9]+)\(", traces) + re.findall(r"Unknown syscall \d+", traces))
    assert {"recvmsg", "clone", "exit_group"} <= calls <= ALLOWED, calls - ALLOWED
    print(f"All {len(calls)} system calls are on Android's list:", *sorted(calls))


def main() -> None:
    build_root()
    assert App(listening_as=OTHER_APP).client.wait(120) == 1
    assert has_heard("phone.log", f"another user ({OTHER_APP}) listens")

    unjoined = App()
    unjoined.await_line("waiting_for")
    unjoined.socket.close()
    assert unjoined.client.wait(120) == 0

    app = App()
    app.give_resolver(ROUTER)
    app.give_tun("first")
    join(app)
    check_traffic()
    check_page(app)
    check_other_apps_get_nothing(app)
    check_new_network(app)
    check_new_tuns(app)
    app.client.kill()
    app.client.wait()

    app = App()
    assert app.await_line("socks")["tun"] is False
    app.give_tun("fourth")
    assert ask(f"address {FOREIGN}") == EXIT
    app.socket.close()
    assert app.client.wait(120) == 0
    print("TCP, UDP and DNS were carried, other apps got nothing, and the client stopped with its parent.")
    if arm64:
        check_calls()


main()
