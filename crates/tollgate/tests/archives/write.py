"""Wrote the archives beside it: write.py NAME PROGRAM [LATER_PROGRAM]

Each is a devnet whose nodes were all killed in mid-epoch. It has notes, open channels, unclaimed receipts and an
invitation. `expected.json` has what the old programs said. Run this in a network namespace.

| NAME      | Programs             | Also                                                            |
| founded   | e217baac             | A fifth validator joined. The validators have exported.         |
| restarted | e217baac             | The same, after it lost its quorum and was restarted            |
| version2  | c20f3a7e             | Witnesses, held pay and a gift. Three validators have exported. |
| version3  | a99c1319             | Witnesses, held pay and a gift                                  |
| switched  | c20f3a7e, a99c1319   | The same, after the switch, and a backup from before it         |
| version4  | 30d6a837             | As version3, with an allowance, votes, a backup and copies      |
"""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
import tomllib
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import origin

Node = dict[str, Any]
KIND, FOUNDER, OLD = sys.argv[1], sys.argv[2], sys.argv[-1]
IS_FORMAT_1 = KIND in ("founded", "restarted")
FOLDER = Path("/tmp/format1" if IS_FORMAT_1 else "/tmp/archives", KIND)
NETWORK = ["--network", str(FOLDER / "network.toml")]


def old(*arguments: str | Path) -> Any:
    return json.loads(subprocess.check_output([OLD, "--json", *arguments]).splitlines()[-1])


def get(node: Node, path: str) -> Any:
    try:
        return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(node["api"] + path))
    except OSError:
        return {}


def wait(look: Callable[[], object]) -> None:
    while not look():
        time.sleep(0.3)


def config(node: Node) -> Path:
    return Path(node["command"][node["command"].index("--config") + 1])


def configure(node: Node, **settings: str | Path | float) -> None:
    text = config(node).read_text()
    for key, value in settings.items():
        text = f"{key} = {json.dumps(value, default=str)}\n" + re.sub(rf"(?m)^{key} = .*\n", "", text)
    config(node).write_text(text)


def start(node: Node) -> None:
    node["pid"] = subprocess.Popen(node["command"], stderr=subprocess.DEVNULL).pid


def kill(nodes: list[Node]) -> None:
    for node in nodes:
        os.kill(node["pid"], signal.SIGKILL)
    time.sleep(1)


def download(client: Node, size: int) -> int:
    command = ["curl", "-sf", "-m", "60", "--noproxy", "", "-o", os.devnull, "--socks5-hostname", client["socks"]]
    wait(lambda: subprocess.call([*command, f"http://127.0.0.1:8000/{size}"]) == 0)
    return size


def settle(validator: Node, epochs: int) -> int:
    def settled() -> int:
        return int(get(validator, "/v1/status").get("settled_epoch") or 0)

    goal = settled() + epochs
    wait(lambda: settled() >= goal)
    return goal


def export(validators: list[Node], name: str) -> list[str]:
    def one(node: Node) -> str:
        return str(old("validator", "export", "--config", config(node), "--out", config(node).with_name(name))["digest"])

    return [one(node) for node in validators]


def restart_network(nodes: list[Node], validators: list[Node]) -> None:
    kill(nodes)
    assert len(set(export(validators, "handover.bin"))) == 1
    handover = config(validators[0]).with_name("handover.bin")
    plan = f'name = "devnet"\nrestart_from = "{handover}"\n'
    for node in validators:
        settings = tomllib.loads(config(node).read_text())
        plan += f'[[founders]]\nid = "{node["id"]}"\npeers = "{settings["peers"]}"\napi = "{settings["api"]}"\n'
    (FOLDER / "restart.toml").write_text(plan)

    def attend(node: Node) -> None:
        key, out = config(node).with_name("validator.key"), config(node).with_name("restart")
        listen = tomllib.loads(config(node).read_text())["peers"]
        old("found", "--key", key, "--plan", FOLDER / "restart.toml", "--out", out, "--listen", listen)
        configure(node, network=out / "network.toml", founding=out / "founding.bin", genesis_snapshot=handover)

    list(ThreadPoolExecutor(len(validators)).map(attend, validators))
    shutil.copy(handover.with_name("restart") / "network.toml", FOLDER)
    for node in nodes:
        start(node)


def admit(validators: list[Node]) -> Node:
    folder, peers, api = FOLDER / "validator-5", "127.0.0.1:7000", "127.0.0.1:7001"
    key = folder / "validator.key"
    folder.mkdir()
    like = config(validators[0])
    shutil.copy(like, folder)
    node: Node = json.loads(json.dumps(validators[0]).replace("validator-1", "validator-5"))
    node |= {"id": old("found", "--key", key)["id"], "api": f"http://{api}"}
    shutil.copy(like.parent / tomllib.loads(like.read_text())["founding"], folder)
    configure(node, key=key, data=node["data"], founding=folder / "founding.bin", peers=peers, api=api)
    configure(node, network=FOLDER / "network.toml")
    start(node)
    old("wallet", *NETWORK, "--key", FOLDER / "prober-1/prober.key", "send", node["id"], "1TB")
    old("wallet", *NETWORK, "--key", key, "stake", "validator", "--peers", peers, "--api", api)
    for member in validators[:3]:
        old("wallet", *NETWORK, "--key", config(member).with_name("validator.key"), "approve", "validator", node["id"])
    wait(lambda: node["id"] in get(node, "/v1/status").get("committee", []))
    return node


def switch(nodes: list[Node], validators: list[Node]) -> None:
    kill(nodes)
    shutil.copytree(validators[3]["data"], FOLDER / "data-of-version-2")
    for node in nodes:
        node["command"][0] = OLD
        start(node)
    wait(lambda: get(validators[0], "/v1/status").get("version") == 3)
    settle(validators[0], 2)


def outrun_scores(relays: list[Node]) -> None:
    """Lets the relays carry far more than they claim, so that their pay is held."""
    kill(relays)
    for relay in relays:
        configure(relay, limit_mbps=200.0)
        start(relay)


def exported_by_a_copy(validator: Node) -> str:
    """The digest of its export. A real export would leave a note beside its key."""
    copy = FOLDER / "copy"
    shutil.copytree(config(validator).parent, copy)
    configure({"command": ["--config", str(copy / "validator.toml")]}, key=copy / "validator.key", data=copy / "data")
    digest = old("validator", "export", "--config", copy / "validator.toml", "--out", copy / "export.bin")["digest"]
    shutil.rmtree(copy)
    return str(digest)


def use_version_4(validators: list[Node], absent: Node) -> None:
    """Leaves an allowance that is taken, a motion that has passed and one that waits, and a backup."""
    giver = ["wallet", *NETWORK, "--key", str(FOLDER / "prober-1/prober.key")]
    link = old(*giver, "gift", "50MB", "--every", "30d", "--cap", "1GB", "--name", "friends")["link"]
    old("wallet", "redeem", link, "--config", config(absent))
    keys = [["wallet", *NETWORK, "--key", str(config(node).with_name("validator.key"))] for node in validators]
    for key in keys[:3]:
        old(*key, "vote", "census", "off")
    old(*keys[0], "vote", "entry", "any-relay")
    old("validator", "backup", FOLDER / "backup", "--config", config(validators[0]))


def export_copies(witnesses: list[Node]) -> None:
    """From copies of the witnesses, since one that has exported cosigns no more."""
    for witness in witnesses:
        copy = FOLDER / "copy"
        shutil.copytree(config(witness).parent, copy)
        configure({"command": ["--config", str(copy / "witness.toml")]}, key=copy / "witness.key", data=copy / "data")
        old("witness", "export-copies", FOLDER / f"{witness['name']}.copies", "--config", copy / "witness.toml")
        shutil.rmtree(copy)


def main() -> None:
    origin.serve()
    sizes = ["--epoch", "15s", "--clients", "2", "--relays", "2", "--probers", "5"]
    sizes += [] if IS_FORMAT_1 else ["--relay-mbps", "4"]
    devnet = subprocess.Popen([FOUNDER, "devnet", "--dir", str(FOLDER), *sizes])
    listing = FOLDER / "devnet.json"
    wait(listing.exists)
    nodes: list[Node] = json.loads(listing.read_text())["nodes"]
    validators = [node for node in nodes if node["role"] == "validator"]
    others = [node for node in nodes if node not in validators]
    user, absent = (node for node in nodes if node["role"] == "client")
    moved = download(user, 3_000_000) + download(absent, 1_000_000)
    settle(validators[0], 2)
    if KIND == "restarted":
        restart_network(nodes, validators)
        moved += download(user, 1_000_000) + download(absent, 1_000_000)
    if KIND == "switched":
        switch(nodes, validators)
    if KIND == "version4":
        use_version_4(validators, absent)
    if IS_FORMAT_1:
        validators.append(admit(validators))
    else:
        outrun_scores([node for node in nodes if node["role"] == "relay"])
        moved += download(user, 200_000_000)
    listing.write_text(json.dumps({"nodes": validators + others}).replace(OLD, "tollgate"))

    expected = {
        "invitation": old("wallet", "gift", "1GB", "--invite", "--config", config(user))["link"],
        "phrase": old("wallet", "backup", "--config", config(absent))["phrase"],
    }
    if not IS_FORMAT_1:
        expected["gift"] = old("wallet", "gift", "100MB", "--config", config(user))["link"]
    last = settle(validators[0], 2)
    paths = [f"/v1/epochs/{epoch}{part}" for epoch in range(last + 1) for part in ("", "/payouts", "/probes")]
    expected["answers"] = {path: get(validators[0], path) for path in paths}
    assert IS_FORMAT_1 or any(row["held_bytes"] for row in expected["answers"][f"/v1/epochs/{last}/payouts"])
    if KIND == "version4":
        expected["answers"]["/v1/policy"] = get(validators[0], "/v1/policy")
        expected["allowances"] = old("wallet", "allowances", "--config", config(absent))
    expected["issued"] = get(validators[0], "/v1/supply")["issued"]
    moved += download(user, 2_000_000)
    time.sleep(4)
    expected["balances"] = [old("wallet", "balance", "--config", config(node))["total"] for node in (user, absent)]
    paths = [f"/v1/channels/{channel['id']}" for channel in get(user, "/v1/channels")]
    expected["saved"] = {path: get(validators[0], path)["saved_bytes"] for path in paths}

    # The fourth stops some blocks before the rest, and the relays keep receipts that no ledger has seen.
    kill(validators[3:4])
    time.sleep(3)
    kill(validators[:3] + validators[4:])
    expected["unclaimed"] = download(user, 1_000_000)
    expected["moved"] = moved + expected["unclaimed"]
    time.sleep(3)
    kill(others)
    if IS_FORMAT_1:
        digests = export(validators, "upgrade.bin")
        assert digests.count(digests[0]) == 4 and digests[3] != digests[0], digests
    elif KIND == "version2":
        assert len(set(export(validators[:3], "upgrade.bin"))) == 1
    else:
        expected["export"] = exported_by_a_copy(validators[0])
    if KIND == "version4":
        export_copies([node for node in nodes if node["role"] == "witness"])
    devnet.terminate()
    devnet.wait()
    (FOLDER / "expected.json").write_text(json.dumps(expected))
    for node in nodes:
        Path(node["log"]).unlink()
    archive = Path(__file__).with_name(f"{KIND}.tar.xz")
    subprocess.check_call(["tar", "cJf", archive, "-C", FOLDER, "."])


main()
