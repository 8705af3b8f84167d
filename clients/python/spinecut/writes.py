"""How a write ends when its caller can't see it through."""

import warnings
from collections.abc import Iterator, Mapping
from contextlib import contextmanager

from .answers import Version, read_version
from .coordinator import Request
from .errors import SpinecutError
from .failover import Failover

_ABORT_PATIENCE_SECONDS = 10.0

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
    """A write that is broken off may be stored or not, so only its own ID can repeat it."""
    try:
        yield
    except SpinecutError as error:
        if error.retryable:
            error.id = id
        raise


@contextmanager
def calling_off(cluster: Failover, document: str, headers: Mapping[str, str]) -> Iterator[None]:
    """Ctrl-C, or an error of the caller's own, aborts the upload that `headers` name by then."""
    try:
        yield
    except SpinecutError:
        raise
    except BaseException:
        try:
            upload = headers.get(UPLOAD_HEADER)
            if upload and (version := call_off(cluster, upload, _ABORT_PATIENCE_SECONDS)):
                warnings.warn(f"too late to call it off: {document} has version {version.version}")
        except SpinecutError as error:
            warnings.warn(f"could not call it off, so {document} may yet get a version: {error}")
        raise
