"""Wrote wallets.tar.xz beside it: write_wallets.py E217BAAC/tollgate

It is a network of e217baac with generations of 24 s, whose notes are void after 3 more, and its users' folders:

- `void` stopped cleanly, and stayed away until its generation was void. `parked` stopped cleanly at the end.
- `killed` has notes of both chains, open channels, and a closed one whose change it has not seen.
- `first-N` was killed at the Nth write of its record in its first run: in a withdrawal, or in an opening.
- `again-N` likewise in its second run, in which it exchanges its notes.

The validators have exported, as the upgrade asks. Run this in a network namespace.
"""

import json
import os
import shutil
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import origin

Process = subprocess.Popen[bytes]
OLD = sys.argv[1]
FOLDER = Path("/tmp/format1/wallets")
CREDIT = 2_000_000_000
RULES = {
    "epoch_ms": 2000, "grace_ms": 250, "max_grace_ms": 666, "turn_ms": 50, "audit_ms": 100, "starter_bps": 20_000_000,
    "channel_epochs": 40, "claim_epochs": 4, "closed_epochs": 6, "cap_epochs": 6, "hold_epochs": 1008,
    "fee_ppm": 20000, "open_fee": 1 << 20, "pass_fee": 1 << 20, "unbond_epochs": 6, "committee_seats": 9,
    "relay_stake": 10**9, "seat_stake": 10**11, "validator_stake": 10**12,
    "generation_epochs": 12, "redeem_generations": 3,
}  # fmt: skip
VALIDATORS = [f"validator-{number}" for number in range(1, 5)]
CUT = [f"{run}-{write}" for run in ("first", "again") for write in range(1, 6)]
USERS = ["void", "parked", "killed", *CUT]
NAMES = [*VALIDATORS, "relay", *USERS]


def old(*arguments: str | Path) -> Any:
    return json.loads(subprocess.check_output([OLD, "--json", *arguments]).splitlines()[-1])


def role(name: str) -> str:
    return "client" if name in USERS else name.split("-")[0]


def key(name: str) -> Path:
    return FOLDER / name / ("wallet.key" if name in USERS else f"{role(name)}.key")


def address(name: str, place: int) -> str:
    return f"127.0.0.1:{7000 + 10 * NAMES.index(name) + place}"


def command(name: str) -> list[str]:
    return [OLD, role(name), "run", "--config", str(FOLDER / name / f"{role(name)}.toml")]


def start(name: str) -> Process:
    return subprocess.Popen(command(name), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def wait_until_well(name: str) -> None:
    while True:
        try:
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address(name, 0)}/health")
            return
        except OSError:
            time.sleep(0.2)


def use(name: str) -> Process:
    client = start(name)
    curl = ["curl", "-sf", "-m", "20", "--noproxy", "", "-o", os.devnull, "--socks5-hostname", address(name, 1)]
    while subprocess.call([*curl, "http://127.0.0.1:8000/300000"]) != 0:
        time.sleep(0.2)
    return client


def end(process: Process, is_clean: bool) -> None:
    process.terminate() if is_clean else process.kill()
    process.wait()


def cut(name: str) -> None:
    run, writes = name.split("-")
    if run == "again":
        end(use(name), is_clean=False)
    record = FOLDER / name / "data/wallet"
    seen = {record.read_bytes() if record.exists() else b""}
    client, deadline = start(name), time.monotonic() + 5
    while len(seen) <= int(writes) and time.monotonic() < deadline:
        seen.add(record.read_bytes() if record.exists() else b"")
        time.sleep(0.001)
    # Every other one lives until what it has saved is on its way.
    time.sleep(int(writes) % 2 * 0.02)
    end(client, is_clean=False)


def found() -> dict[str, str]:
    ids = {}
    for name in NAMES:
        (FOLDER / name).mkdir(parents=True)
        ids[name] = old("found", "--key", key(name))["id"]
        own = {
            "validator": f'founding = "founding.bin"\npeers = "{address(name, 1)}"\nworkers = 1\n',
            "relay": f'listen = "{address(name, 1)}"\nclaim_mbps = 50.0\nmap_port = false\n'
            "[exit]\nenabled = true\nallow_private = true\n",
            "client": f'socks = "{address(name, 1)}"\nhops = "one"\n',
        }[role(name)]
        common = f'key = "{key(name).name}"\ndata = "data"\nnetwork = "../network.toml"\napi = "{address(name, 0)}"\n'
        Path(command(name)[-1]).write_text(common + own)
    plan = 'name = "wallets"\n[params]\n' + "".join(f"{rule} = {value}\n" for rule, value in RULES.items())
    for name in VALIDATORS:
        plan += f'[[founders]]\nid = "{ids[name]}"\npeers = "{address(name, 1)}"\napi = "{address(name, 0)}"\n'
    for name in ["relay", *USERS]:
        plan += f'[[accounts]]\naccount = "{ids[name]}"\namount = {CREDIT if name in USERS else RULES["relay_stake"]}\n'
    (FOLDER / "plan.toml").write_text(plan)

    def attend(name: str) -> None:
        place = ["--out", str(FOLDER / name), "--listen", address(name, 1)]
        old("found", "--key", key(name), "--plan", FOLDER / "plan.toml", *place)

    list(ThreadPoolExecutor(len(VALIDATORS)).map(attend, VALIDATORS))
    shutil.copy(FOLDER / VALIDATORS[0] / "network.toml", FOLDER)
    return ids


def main() -> None:
    origin.serve()
    ids = found()
    validators = [start(name) for name in VALIDATORS]
    wait_until_well(VALIDATORS[0])
    relay = start("relay")
    wait_until_well("relay")
    end(use("void"), is_clean=True)
    time.sleep(50)
    end(use("killed"), is_clean=False)
    time.sleep(50)
    end(use("killed"), is_clean=False)
    list(ThreadPoolExecutor(3).map(cut, CUT))
    end(use("parked"), is_clean=True)
    end(relay, is_clean=True)
    for validator in validators:
        validator.kill()
    time.sleep(1)
    exports = [["--config", command(name)[-1], "--out", str(FOLDER / name / "upgrade.bin")] for name in VALIDATORS]
    assert len({old("validator", "export", *export)["digest"] for export in exports}) == 1

    def describe(name: str) -> dict[str, Any]:
        place = {"data": str(FOLDER / name / "data"), "log": str(FOLDER / name / "log")}
        node = {"name": name, "role": role(name), "id": ids[name], "pid": 0, "api": f"http://{address(name, 0)}"}
        return node | place | {"command": ["tollgate", *command(name)[1:]]}

    (FOLDER / "devnet.json").write_text(json.dumps({"nodes": [describe(name) for name in NAMES]}))
    subprocess.check_call(["tar", "cJf", Path(__file__).with_name("wallets.tar.xz"), "-C", FOLDER, "."])


main()
