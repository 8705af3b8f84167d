"""Keeps retention from deleting the versions whose rows are still being read."""

import threading
import weakref
from collections.abc import Callable, Iterator
from contextlib import suppress

from .answers import Row
from .coordinator import Request
from .errors import SpinecutError
from .failover import Failover

_RENEWAL_SECONDS = 10.0


def start_hold(cluster: Failover, renewal: Request) -> Callable[[], None]:
    """Renews the hold until the result is called."""
    ended = threading.Event()

    def renew() -> None:
        while not ended.wait(_RENEWAL_SECONDS):
            with suppress(SpinecutError):
                cluster.send(renewal)

    threading.Thread(target=renew, name="spinecut-hold", daemon=True).start()
    return ended.set


def holding(rows: Iterator[Row], end_hold: Callable[[], None]) -> Iterator[Row]:
    """The same rows. Their hold lasts until they end, or until nobody can read them."""

    def read() -> Iterator[Row]:
        try:
            yield from rows
        finally:
            end_hold()

    reader = read()
    weakref.finalize(reader, end_hold)
    return reader
