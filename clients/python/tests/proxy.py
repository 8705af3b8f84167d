"""A proxy in front of a real coordinator that loses or replaces replies, and can speak TLS."""

import json
import ssl
import threading
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass, field
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit


@dataclass
class Sent:
    method: str
    path: str
    body: bytes
    headers: dict[str, str]


@dataclass
class Proxy:
    url: str = ""
    holds_back: Callable[[Sent], bool] = lambda _: False
    replies_to_lose: int = 0
    uploads_to_hold: int = 0
    held: threading.Event = field(default_factory=threading.Event)
    rows_to_cut: int = 0
    false_replies: list[tuple[int, object]] = field(default_factory=list)
    paths: list[str] = field(default_factory=list)


@contextmanager
def proxy_to(url: str, tls: ssl.SSLContext | None = None) -> Iterator[Proxy]:
    proxy = Proxy()

    class Handler(BaseHTTPRequestHandler):
        def forward(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if len(body) < int(self.headers.get("Content-Length", 0)):
                return
            if proxy.holds_back(Sent(self.command, self.path, body, dict(self.headers))):
                proxy.held.wait()
                return
            with closing(HTTPConnection(urlsplit(url).netloc)) as connection:
                connection.request(self.command, self.path, body, dict(self.headers))
                response = connection.getresponse()
                status, reply = response.status, response.read()
            if self.path != "/health":
                proxy.paths.append(self.path)
                if proxy.replies_to_lose > 0 and not self.path.startswith("/v1/uploads"):
                    proxy.replies_to_lose -= 1
                    return
                if proxy.uploads_to_hold > 0 and self.path.startswith("/v1/documents/"):
                    proxy.uploads_to_hold -= 1
                    proxy.held.wait(30)
                if proxy.false_replies and not self.path.startswith("/v1/uploads?"):
                    status, false_reply = proxy.false_replies.pop(0)
                    reply = json.dumps(false_reply).encode()
            self.send_response_only(status)
            self.send_header("Content-Length", str(len(reply)))
            self.end_headers()
            if proxy.rows_to_cut > 0 and ("/rows" in self.path or "/export" in self.path):
                proxy.rows_to_cut -= 1
                reply = reply[: len(reply) // (2 + proxy.rows_to_cut)]
            with suppress(ConnectionError):
                self.wfile.write(reply)

        do_GET = do_PUT = do_POST = do_DELETE = forward

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        if tls:
            server.socket = tls.wrap_socket(server.socket, server_side=True)
        proxy.url = f"{'https' if tls else 'http'}://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield proxy
        finally:
            proxy.held.set()
            server.shutdown()
