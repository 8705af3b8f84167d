"""Replies that are too large to hold, or to ask for again from their start."""

import json
import zlib
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from decimal import Decimal
from http.client import HTTPResponse, IncompleteRead
from io import RawIOBase
from typing import BinaryIO

from .answers import Json, Scalar
from .errors import SpinecutError

_RANGES_AHEAD = 4
_BLOCK_BYTES = 1 << 20


def ranges(result: Json, fetch: Callable[[int, int], bytes]) -> Iterator[bytes]:
    """A stored result in order, from whole ranges that are fetched by offset and limit."""
    starts: list[int] = result["ranges"]
    started: deque[Future[bytes]] = deque()
    with ThreadPoolExecutor(_RANGES_AHEAD, "spinecut-rows") as threads:
        for start, end in zip(starts, [*starts[1:], result["rows"]], strict=True):
            started.append(threads.submit(fetch, start, end - start))
            if len(started) == _RANGES_AHEAD:
                yield started.popleft().result()
        while started:
            yield started.popleft().result()


def file_of_scalar(value: Scalar, column_type: str, format: str) -> bytes:
    """One row with the column `value`, or none for the empty sequence, as the cluster writes it."""
    if format in ("arrow", "parquet"):
        from .frames import of_scalar, write_parquet, write_stream

        write = write_stream if format == "arrow" else write_parquet
        return write(of_scalar(value, column_type))
    if format not in ("csv", "jsonl"):
        raise ValueError(f"{format!r} is not a format")
    lines = ["value"] if format == "csv" else []
    if isinstance(value, Decimal):
        lines.append('"NaN"' if value.is_nan() and format == "jsonl" else f"{value:f}")
    elif isinstance(value, str) and format == "csv":
        is_plain = value and not any(mark in value for mark in ',"\r\n')
        lines.append(value if is_plain else '"' + value.replace('"', '""') + '"')
    elif value is not None:
        lines.append(json.dumps(value, ensure_ascii=False))
    return "".join(line + "\n" for line in lines).encode()


def write_all(out: BinaryIO, block: bytes) -> None:
    """An unbuffered file may take only a part, and says so only by its count."""
    try:
        while block:
            taken: int | None = out.write(block)
            if taken is None and not isinstance(out, RawIOBase):
                return  # A plain object with a `write` need not count.
            if not taken:
                raise OSError("it takes no more bytes")
            block = block[taken:]
    except OSError as error:
        raise SpinecutError("CANNOT_WRITE", str(error), False) from error


class ResumingCopy:
    """Copies a reply to a file. Of a repeated reply, it checks and skips what it has copied."""

    def __init__(self, out: BinaryIO) -> None:
        self._out = out
        self._checksum = 0
        self.size = 0
        self.version: int | None = None
        """Of the bytes copied. Only a byte of the body shows that a header is whole."""
        self.headers: dict[str, str] = {}
        """For a repeated request. They let it go on though that version has been removed."""

    def __call__(self, reply: HTTPResponse) -> None:
        checksum = 0
        left = self.size
        while left > 0 and (block := reply.read(min(left, _BLOCK_BYTES))):
            checksum = zlib.crc32(block, checksum)
            left -= len(block)
        if left > 0 and reply.length:
            raise IncompleteRead(b"", reply.length)
        if left > 0 or checksum != self._checksum:
            message = "the export broke off, and the document has a new version since"
            raise SpinecutError("CUT_SHORT", message, False)
        # A read that breaks off returns nothing, and the first byte says what to go on with.
        while block := reply.read(_BLOCK_BYTES if self.size else 1):
            self._write(block)
            version = reply.getheader("Spinecut-Version")
            self.version = int(version) if version else None
            if resume := reply.getheader("Spinecut-Resume"):
                self.headers["Spinecut-Resume"] = resume
        if reply.length:
            raise IncompleteRead(b"", reply.length)

    def _write(self, block: bytes) -> None:
        write_all(self._out, block)
        self._checksum = zlib.crc32(block, self._checksum)
        self.size += len(block)
