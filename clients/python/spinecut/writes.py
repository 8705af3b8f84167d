"""How a write ends when its caller can't see it through."""

from collections.abc import Iterator
from contextlib import contextmanager

from .answers import Version, read_version
from .coordinator import Request
from .errors import SpinecutError
from .failover import Failover

UPLOAD_HEADER = "Spinecut-Upload"
"""A request that names its upload here stores nothing once that is aborted or refused."""


def call_off(cluster: Failover, upload: str, patience: float | None = None) -> Version | None:
    """Ends every request that names the upload. If one has committed, this gives its version."""
    path = f"/v1/uploads/{upload}"
    while True:
        try:
            cluster.send(Request("DELETE", path), patience)
            return None
        except SpinecutError as error:
            if error.code != "UPLOAD_IN_USE":
                raise
        status = cluster.send(Request("GET", path), patience)
        if "version" in status:
            return read_version(status["version"])


@contextmanager
def telling_id(id: str) -> Iterator[None]:
    """After a retryable error a write may be stored or not, so only its own ID can repeat it."""
    try:
        yield
    except SpinecutError as error:
        if error.retryable:
            error.id = id
        raise
