"""Whether the cluster works on an upload whose request has no reply yet."""

import time
from collections.abc import Iterable, Iterator
from contextlib import suppress

from .answers import Json
from .coordinator import Request
from .errors import SpinecutError
from .failover import Failover

_IDLE_SECONDS = 60.0
_LOOK_EVERY_SECONDS = 10.0
# Work shows a slice at a time, and the network may hold as much.
_UNSEEN_BYTES = 32_000_000
_SLOWEST_BYTES_A_SECOND = 100_000
# The last steps of a commit show nothing, and nor does comparing a source with its version.
_COMMITTED_BYTES_A_SECOND = 250_000_000
_COMPARISON_SECONDS = 3_600.0


class Activity:
    """A source's size doesn't show how long it takes: kilobytes can unpack to gigabytes."""

    def __init__(self, cluster: Failover, status: Json, size: int) -> None:
        """`status` is the reply that began the upload."""
        self._cluster = cluster
        self._status = status
        self._size = size
        self._limit = _IDLE_SECONDS
        self._moved = self._looked = time.monotonic()

    def counting(self, blocks: Iterable[bytes]) -> Iterator[bytes]:
        """The body of one attempt. Each block that is sent counts as work."""
        self._limit = (
            (_COMPARISON_SECONDS if self._status["state"] == "committed" else _IDLE_SECONDS)
            + min(self._size, _UNSEEN_BYTES) / _SLOWEST_BYTES_A_SECOND
            + self._size / _COMMITTED_BYTES_A_SECOND
        )
        for block in blocks:
            self._moved = time.monotonic()
            yield block

    def has_stopped(self) -> bool:
        if time.monotonic() - max(self._moved, self._looked) > _LOOK_EVERY_SECONDS:
            with suppress(SpinecutError):
                self._look()
            self._looked = time.monotonic()
        return time.monotonic() - self._moved > self._limit

    def _look(self) -> None:
        last = self._status
        self._status = self._cluster.send(Request("GET", f"/v1/uploads/{last['upload']}"), 0)
        if self._status.get("activity") != last.get("activity"):
            self._moved = time.monotonic()


def crc32c(content: bytes) -> int:
    """The standard library has only the other CRC-32."""
    table = list(range(256))
    for _ in range(8):
        table = [each >> 1 ^ (0x82F63B78 if each & 1 else 0) for each in table]
    crc = 0xFFFFFFFF
    for byte in content:
        crc = table[(crc ^ byte) & 255] ^ crc >> 8
    return crc ^ 0xFFFFFFFF
