"""A document's bytes, which can be sent again from their start."""

import os
from collections.abc import Iterator
from functools import partial
from io import BytesIO
from pathlib import Path

from .errors import SpinecutError

_BLOCK_BYTES = 1 << 20
_FORMATS = {".json": "json", ".geojson": "json", ".jsonl": "jsonl", ".ndjson": "jsonl"}
_COMPRESSED = (".gz", ".bz2", ".xz", ".zst", ".zstd")


def _stamp(status: os.stat_result) -> tuple[int, int, int]:
    return status.st_ino, status.st_size, status.st_mtime_ns


class Source:
    """Bytes in memory, or a regular file that is read a block at a time."""

    def __init__(self, content: bytes | str | os.PathLike[str]) -> None:
        self._content: bytes | Path = content if isinstance(content, bytes) else Path(content)
        if isinstance(self._content, bytes):
            self.size = len(self._content)
            self.format = "xml"
            return
        try:
            status = self._content.stat()
        except OSError as error:
            raise SpinecutError("CANNOT_READ", str(error), False) from error
        self.size = status.st_size
        if not self._content.is_file():
            raise ValueError(f"{self._content} is not a regular file, so a retry couldn't read it")
        self._stamp = _stamp(status)
        earlier, last = ["", "", *map(str.lower, self._content.suffixes)][-2:]
        self.format = _FORMATS.get(earlier if last in _COMPRESSED else last, "xml")

    def blocks(self) -> Iterator[bytes]:
        """Gives exactly `size` bytes. If the file has changed, it never gives the last."""
        if isinstance(self._content, bytes):
            yield from iter(partial(BytesIO(self._content).read, _BLOCK_BYTES), b"")
            return
        try:
            with self._content.open("rb") as file:
                left = self.size
                while left > 0:
                    block = file.read(min(left, _BLOCK_BYTES))
                    left -= len(block)
                    changed = _stamp(os.fstat(file.fileno())) != self._stamp
                    if changed or not block or (left == 0 and file.read(1)):
                        raise OSError("it changed while it was being sent")
                    yield block
        except OSError as error:
            raise SpinecutError("CANNOT_READ", f"{self._content}: {error}", False) from error
