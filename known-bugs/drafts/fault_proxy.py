"""An HTTP proxy on loopback that can lose or replace a request or its response."""

import contextlib
import http.client
import threading
import urllib.parse
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


class FaultProxy(ThreadingHTTPServer):
    """Each hook gets the request's target, and returns true to close the connection without a response."""

    daemon_threads = True

    def __init__(self, upstream_url: str) -> None:
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.upstream = urllib.parse.urlsplit(upstream_url).netloc
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.drops_request: Callable[[str], object] = lambda _: False
        self.drops_response: Callable[[str], object] = lambda _: False

    def handle_error(self, *_: object) -> None:
        """A killed client resets its connections."""


class ProxyHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def read_body(self) -> bytes:
        if "Transfer-Encoding" not in self.headers:
            return self.rfile.read(int(self.headers.get("Content-Length", 0)))
        chunks = []
        while size := int(self.rfile.readline(), 16):
            chunks.append(self.rfile.read(size + 2)[:-2])
        self.rfile.readline()
        return b"".join(chunks)

    def forward_request(self) -> None:
        body = self.read_body()
        if self.server.drops_request(self.path):
            self.close_connection = True
            return
        framing_headers = ("content-length", "transfer-encoding")
        headers = {name: value for name, value in self.headers.items() if name.lower() not in framing_headers}
        with contextlib.closing(http.client.HTTPConnection(self.server.upstream, timeout=60)) as connection:
            connection.request(self.command, self.path, body or None, headers)
            response = connection.getresponse()
            content = response.read()
        if self.server.drops_response(self.path):
            self.close_connection = True
            return
        self.send_response_only(response.status)
        for name, value in response.getheaders():
            if name.lower() not in framing_headers:
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_POST = do_PUT = forward_request

    def log_message(self, *_: object) -> None:
        """Requests are not logged."""


@contextlib.contextmanager
def start_proxy(upstream_url: str) -> Iterator[FaultProxy]:
    with FaultProxy(upstream_url) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            yield proxy
        finally:
            proxy.shutdown()
