"""Keeps retention from deleting the versions whose rows are still being read."""

import threading
import weakref
from collections.abc import Iterator
from contextlib import suppress

from .answers import Row
from .coordinator import Request
from .errors import SpinecutError
from .failover import Failover

_RENEWAL_SECONDS = 10.0


def holding(rows: Iterator[Row], cluster: Failover, renewal: Request) -> Iterator[Row]:
    """The same rows. The hold is renewed until they end, or until nobody can read them."""
    ended = threading.Event()

    def renew() -> None:
        while not ended.wait(_RENEWAL_SECONDS):
            with suppress(SpinecutError):
                cluster.send(renewal)

    def read() -> Iterator[Row]:
        try:
            yield from rows
        finally:
            ended.set()

    reader = read()
    weakref.finalize(reader, ended.set)
    threading.Thread(target=renew, name="spinecut-hold", daemon=True).start()
    return reader
