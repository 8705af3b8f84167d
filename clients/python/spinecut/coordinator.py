"""One attempt at one request, on one coordinator."""

import json
import socket
import ssl
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass, field
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from typing import TypeVar
from urllib.parse import urlsplit

from .answers import Json
from .errors import SpinecutError

_PROBE_EVERY_SECONDS = 1.0
_PROBE_TIMEOUT_SECONDS = 3.0
# Ends the wait on a connection that was lost while its coordinator stayed up.
_SILENCE_SECONDS = 600.0

T = TypeVar("T")


def read_json(response: HTTPResponse) -> Json:
    reply: Json = json.loads(response.read())
    return reply


@dataclass(frozen=True)
class Request:
    """`body` is called for each attempt, and gives the bytes from their start."""

    method: str
    path: str
    headers: dict[str, str] = field(default_factory=dict)
    body: Callable[[], bytes | Iterable[bytes] | None] = lambda: None


class Coordinator:
    """Each request has a connection of its own, so threads may share a coordinator."""

    def __init__(self, url: str, token: str, tls: ssl.SSLContext) -> None:
        parts = urlsplit(url.strip())
        if parts.scheme not in ("http", "https") or not parts.hostname or parts.path.strip("/"):
            raise ValueError(f"a coordinator's URL is http[s]://HOST:PORT, and this is {url!r}")
        self._address = parts.netloc
        self._tls = tls if parts.scheme == "https" else None
        self._authorization = {"Authorization": f"Bearer {token}"}

    def send(self, request: Request, read: Callable[[HTTPResponse], T]) -> T:
        """Waits for the reply for as long as the coordinator answers its health check."""
        try:
            with closing(self._connect()) as connection, self._watched(connection.sock):
                connection.sock.settimeout(_SILENCE_SECONDS)
                headers = request.headers | self._authorization
                # A refusal may come, and the connection close, before the body has gone.
                with suppress(ConnectionError, ssl.SSLEOFError):
                    connection.request(request.method, request.path, request.body(), headers)
                return self._read(connection.getresponse(), read)
        except ssl.SSLCertVerificationError as error:
            raise SpinecutError("UNTRUSTED", f"{self._address}: {error}", False) from error
        except (OSError, HTTPException) as error:
            raise SpinecutError("UNREACHABLE", f"{self._address}: {error}", True) from error

    def _read(self, response: HTTPResponse, read: Callable[[HTTPResponse], T]) -> T:
        status = response.status
        try:
            if status < 300:
                return read(response)
            error = read_json(response)["error"]
            refusal = SpinecutError(error["code"], error["message"], error["retryable"], status)
        except (json.JSONDecodeError, UnicodeDecodeError, KeyError, TypeError):
            message = f"{self._address} sent HTTP {status}, and not a reply of the API"
            refusal = SpinecutError("BAD_REPLY", message, status >= 500, status)
        raise refusal

    def _connect(self) -> HTTPConnection:
        connection = (
            HTTPSConnection(self._address, timeout=_PROBE_TIMEOUT_SECONDS, context=self._tls)
            if self._tls
            else HTTPConnection(self._address, timeout=_PROBE_TIMEOUT_SECONDS)
        )
        connection.connect()
        return connection

    def _is_alive(self) -> bool:
        with suppress(OSError, HTTPException), closing(self._connect()) as connection:
            connection.request("GET", "/health")
            return connection.getresponse().status == 200
        return False

    @contextmanager
    def _watched(self, connected: socket.socket) -> Iterator[None]:
        """Breaks the connection if the coordinator freezes: a timeout would stop work too."""
        finished = threading.Event()
        # A second handle on the connection stays valid whenever the first is closed.
        handle = socket.socket(fileno=socket.dup(connected.fileno()))

        def watch() -> None:
            with handle, suppress(OSError):
                while not finished.wait(_PROBE_EVERY_SECONDS):
                    if not self._is_alive():
                        handle.shutdown(socket.SHUT_RDWR)
                        return

        threading.Thread(target=watch, name="spinecut-watch", daemon=True).start()
        try:
            yield
        finally:
            finished.set()
