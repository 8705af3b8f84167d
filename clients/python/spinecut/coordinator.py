"""One attempt at one request, on one coordinator."""

import json
import math
import socket
import ssl
import threading
import time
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
# Once a reply has begun, it comes as fast as it is read.
_SILENCE_WITHIN_REPLY_SECONDS = 45.0
_UNFRAMED = "the reply has neither a length nor chunks: it broke off, or a proxy speaks HTTP/1.0"

T = TypeVar("T")


class NotSent(SpinecutError):
    """No connection was made, so the request has had no effect."""


def read_json(response: HTTPResponse) -> Json:
    reply: Json = json.loads(response.read())
    return reply


@dataclass(frozen=True)
class Request:
    """`body` is called for each attempt, and gives the bytes from their start. So may `path` be.

    After `silence` seconds without a reply, the connection is taken for lost, even if its
    coordinator is well; or sooner, if `has_stopped` says so. No attempt outlasts `deadline`, which
    is a time of `time.monotonic`. One that isn't `repeatable` is sent at most once.
    """

    method: str
    path: str | Callable[[], str]
    headers: dict[str, str] = field(default_factory=dict)
    body: Callable[[], bytes | Iterable[bytes] | None] = lambda: None
    silence: float = 15.0
    deadline: float = math.inf
    has_stopped: Callable[[], bool] = lambda: False
    repeatable: bool = True

    def within_deadline(self, seconds: float) -> float:
        return max(0.001, min(seconds, self.deadline - time.monotonic()))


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
        connection = None
        try:
            connection = self._connect(request.within_deadline(_PROBE_TIMEOUT_SECONDS))
            with closing(connection), self._watched(connected := connection.sock, request):
                connected.settimeout(request.within_deadline(request.silence))
                headers = request.headers | self._authorization
                path = request.path if isinstance(request.path, str) else request.path()
                # A refusal may come, and the connection close, before the body has gone.
                with suppress(ConnectionError, ssl.SSLEOFError):
                    connection.request(request.method, path, request.body(), headers)
                connected.settimeout(request.within_deadline(request.silence))
                with connection.getresponse() as response:
                    if not response.isclosed():
                        connected.settimeout(request.within_deadline(_SILENCE_WITHIN_REPLY_SECONDS))
                    return self._read(response, read)
        except ssl.SSLCertVerificationError as error:
            raise SpinecutError("UNTRUSTED", f"{self._address}: {error}", False) from error
        except (OSError, HTTPException) as error:
            kind = NotSent if connection is None else SpinecutError
            raise kind("UNREACHABLE", f"{self._address}: {error}", True) from error

    def _read(self, response: HTTPResponse, read: Callable[[HTTPResponse], T]) -> T:
        status = response.status
        # The library takes the end of the stream for the end of the headers, and then of the body.
        framed = response.chunked or response.length is not None
        try:
            if status < 300:
                if not framed and read is not read_json:
                    raise HTTPException(_UNFRAMED)
                return read(response)
            error = read_json(response)["error"]
            refusal = SpinecutError(error["code"], error["message"], error["retryable"], status)
        except (json.JSONDecodeError, UnicodeDecodeError, KeyError, TypeError) as garbled:
            if not framed:
                raise HTTPException(_UNFRAMED) from garbled
            message = f"{self._address} sent HTTP {status}, and not a reply of the API"
            refusal = SpinecutError("BAD_REPLY", message, status >= 500, status)
        with suppress(ValueError):
            refusal.retry_after = int(response.getheader("Retry-After", "0"))
        raise refusal

    def _connect(self, timeout: float = _PROBE_TIMEOUT_SECONDS) -> HTTPConnection:
        connection = (
            HTTPSConnection(self._address, timeout=timeout, context=self._tls)
            if self._tls
            else HTTPConnection(self._address, timeout=timeout)
        )
        connection.connect()
        return connection

    def _is_alive(self) -> bool:
        with suppress(OSError, HTTPException), closing(self._connect()) as connection:
            connection.request("GET", "/health")
            return connection.getresponse().status == 200
        return False

    @contextmanager
    def _watched(self, connected: socket.socket, request: Request) -> Iterator[None]:
        """Breaks the connection if the coordinator freezes: a timeout would stop work too."""
        finished = threading.Event()
        # A second handle on the connection stays valid whenever the first is closed.
        handle = socket.socket(fileno=socket.dup(connected.fileno()))

        def watch() -> None:
            with handle, suppress(OSError):
                while not finished.wait(_PROBE_EVERY_SECONDS):
                    if not self._is_alive() or request.has_stopped():
                        handle.shutdown(socket.SHUT_RDWR)
                        return

        threading.Thread(target=watch, name="spinecut-watch", daemon=True).start()
        try:
            yield
        finally:
            finished.set()
