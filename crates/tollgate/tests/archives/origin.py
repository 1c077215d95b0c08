"""The site from which the archived networks' users download."""

import http.server
import threading


class Origin(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(200)
        self.send_header("Content-Length", self.path[1:])
        self.end_headers()
        self.wfile.write(bytes(int(self.path[1:])))


def serve() -> None:
    """Answers `/N` on port 8000 with N zeros, until the program ends."""
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 8000), Origin)
    threading.Thread(target=server.serve_forever, daemon=True).start()
