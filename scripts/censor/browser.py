"""Chromium with one tab, driven over its DevTools protocol."""
import itertools
import json
import urllib.request

import websocket

from world import wait

# These spare the processor, and change nothing on the wire.
THRIFT = (
    "--headless --disable-gpu --window-size=500,300 --disable-site-isolation-trials --disable-background-networking"
    " --disable-features=BackForwardCache,RenderDocument,OriginKeyedProcessesByDefault,SpareRendererForSitePerProcess"
)


class Browser:
    def __init__(self, world, number, socks_port=None):
        profile = world.users.folder / f"chromium{number}"
        proxy = f"--proxy-server=socks5://127.0.0.1:{socks_port}" if socks_port else "--no-proxy-server"
        if world.has_http3 and not socks_port:
            proxy += " '--origin-to-force-quic-on=*'"
        world.users.start(
            f"chromium {THRIFT} {proxy} --no-sandbox --enable-benchmarking --enable-net-benchmarking --user-data-dir={profile}"
            f" --remote-debugging-port=0 --ignore-certificate-errors-spki-list={world.site_pin} about:blank"
        )
        listing = profile / "DevToolsActivePort"
        port = wait(60, "Chromium", lambda: listing.exists() and listing.read_text().split())[0]
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        tabs = lambda: [target for target in json.load(direct.open(f"http://127.0.0.1:{port}/json")) if target["type"] == "page"]
        url = wait(60, "a tab", tabs)[0]["webSocketDebuggerUrl"]
        self.socket = websocket.create_connection(url, 90, suppress_origin=True, http_no_proxy=["*"])
        self.numbers = itertools.count()

    def open(self, url):
        """Loads a page and all that is on it, and says whether that worked."""
        if self.call("Page.navigate", url=url).get("errorText"):
            return False
        self.evaluate("new Promise(done => document.readyState == 'complete' ? done() : addEventListener('load', done))")
        return True

    def download(self, path):
        self.evaluate(f"fetch('{path}', {{cache: 'no-store'}}).then(answer => answer.arrayBuffer()).then(() => 0)")

    def hang_up(self):
        self.evaluate("chrome.benchmarking.closeConnections()")

    def evaluate(self, promise):
        bounded = f"Promise.race([{promise}, new Promise(done => setTimeout(done, 20000))])"
        self.call("Runtime.evaluate", expression=bounded, awaitPromise=True)

    def call(self, method, **parameters):
        number = next(self.numbers)
        self.socket.send(json.dumps({"id": number, "method": method, "params": parameters}))
        while (reply := json.loads(self.socket.recv())).get("id") != number:
            pass
        return reply.get("result", {})
