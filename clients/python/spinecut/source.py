"""A document's bytes, which can be sent again from their start."""

import os
import re
import selectors
import tempfile
import uuid
from collections.abc import Iterator, Sequence
from contextlib import ExitStack
from functools import partial
from http.client import HTTPException, HTTPResponse
from io import BytesIO
from pathlib import Path
from typing import IO, TYPE_CHECKING, Any, Union
from urllib.parse import quote

from .errors import SpinecutError
from .folders import markers_among, partitioned, require_no_table_log
from .libraries import if_imported

if TYPE_CHECKING:
    from pandas import DataFrame

Content = Union[bytes, str, os.PathLike[str], IO[bytes], "DataFrame"]

_BLOCK_BYTES = 1 << 20
_FORMATS = {
    ".json": "json",
    ".geojson": "json",
    ".jsonl": "jsonl",
    ".ndjson": "jsonl",
    ".csv": "csv",
    ".tsv": "csv",
    ".parquet": "parquet",
}
_COMPRESSED = (".gz", ".bz2", ".xz", ".zst", ".zstd")


def _stamp(status: os.stat_result) -> tuple[int, int, int]:
    return status.st_ino, status.st_size, status.st_mtime_ns


def _format_of(name: str) -> str:
    earlier, last = ["", "", *map(str.lower, Path(name).suffixes)][-2:]
    return _FORMATS.get(earlier if last in _COMPRESSED else last, "xml")


class Source:
    """Bytes in memory, or a regular file that is read a block at a time."""

    content_type = "application/octet-stream"

    def __init__(self, content: bytes | str | os.PathLike[str], name: str | None = None) -> None:
        self._content: bytes | Path = content if isinstance(content, bytes) else Path(content)
        self.name = name or ""
        if isinstance(self._content, bytes):
            self.size = len(self._content)
            return
        try:
            status = self._content.stat()
        except OSError as error:
            raise SpinecutError("CANNOT_READ", str(error), False) from error
        self.size = status.st_size
        if not self._content.is_file():
            raise ValueError(f"{self._content} is not a regular file, so a retry couldn't read it")
        self._stamp = _stamp(status)
        self.name = str(self._content) if name is None else name

    @property
    def format(self) -> str:
        return _format_of(self.name)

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


class Form:
    """Several sources as the parts of one body."""

    def __init__(self, sources: Sequence[Source]) -> None:
        if not sources:
            raise ValueError("an ingest needs at least one source")
        boundary = uuid.uuid4().hex
        self.content_type = f"multipart/form-data; boundary={boundary}"
        self._names = [source.name for source in sources if source.name]
        self._pieces: list[Source] = []
        for source in sources:
            name = _as_filename(partitioned(source.name) or source.name)
            header = f'Content-Disposition: form-data; name="source"; filename="{name}"'
            start = f"--{boundary}\r\n{header}\r\n\r\n".encode(errors="replace")
            self._pieces += [Source(start), source, Source(b"\r\n")]
        self._pieces.append(Source(f"--{boundary}--\r\n".encode()))
        self.size = sum(piece.size for piece in self._pieces)

    @property
    def format(self) -> str:
        formats = sorted({_format_of(name) for name in self._names}) or ["xml"]
        if len(formats) > 1:
            raise ValueError(f"the sources need one format, but are named as {', '.join(formats)}")
        return formats[0]

    def blocks(self) -> Iterator[bytes]:
        for piece in self._pieces:
            yield from piece.blocks()


def open_sources(
    given: Content | Sequence[Content], cleanup: ExitStack, format: str | None = None
) -> Source | Form:
    """What can be read only once is first copied to a file, which `cleanup` deletes."""
    if isinstance(given, (list, tuple)):
        markers = markers_among(_paths(given))
        data = [each for each in given if markers.isdisjoint(_paths([each]))]
        require_no_table_log(_paths(data))
        return Form([_open(each, cleanup) for each in data or given])
    source = _open(given, cleanup)
    # Only a form takes the name along.
    is_table = (format or source.format).lower() in ("csv", "parquet")
    return Form([source]) if is_table and partitioned(source.name) else source


def _paths(given: Sequence[Content]) -> list[Path]:
    return [Path(each) for each in given if isinstance(each, (str, os.PathLike))]


def _as_filename(path: str) -> str:
    """The coordinator reads columns from its folders, and undoes these escapes as Hive's."""
    return re.sub(
        r'["\\\x00-\x1f\x7f\udc80-\udcff]',
        lambda found: quote(found[0], errors="surrogateescape"),
        path.replace(os.sep, "/"),
    )


def _open(given: Any, cleanup: ExitStack) -> Source:
    if isinstance(given, (bytes, str, os.PathLike)):
        return Source(given)
    is_frame = (pandas := if_imported("pandas")) and isinstance(given, pandas.DataFrame)
    if not is_frame and not (hasattr(given, "read") and isinstance(given.read(0), bytes)):
        raise TypeError("a source is a path, bytes, a binary file, a DataFrame or a list of them")
    copy = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="spinecut-"))) / "source"
    if is_frame:
        from . import frame_source

        frame_source.write(given, copy)
        return Source(copy, "frame.parquet")
    try:
        with copy.open("wb") as out:
            out.writelines(_to_the_end(given))
    except (OSError, EOFError, HTTPException) as error:
        raise SpinecutError("CANNOT_READ", str(error), False) from error
    name = getattr(given, "name", "")
    return Source(copy, name if isinstance(name, str) else "")


def _to_the_end(file: Any) -> Iterator[bytes]:
    """A read that gives nothing doesn't always mean that there is no more."""
    while (block := file.read(_BLOCK_BYTES)) != b"":
        if block is None:  # It is in non-blocking mode.
            with selectors.DefaultSelector() as selector:
                selector.register(file.fileno(), selectors.EVENT_READ)
                selector.select()
        else:
            yield block
    if missing := _missing_bytes(file):
        raise OSError(f"the download broke off {missing} bytes before its end")


def _missing_bytes(file: Any, wrappers: tuple[int, ...] = ()) -> int:
    """What a reply of http.client or urllib3 still lacks, even inside other files."""
    if isinstance(file, HTTPResponse):
        # One that is still open was only read in part, as for a member of an archive.
        return (file.length or 0) if file.isclosed() else 0
    if isinstance(remaining := getattr(file, "length_remaining", None), int):
        return remaining if file.isclosed() else 0
    wrappers = (*wrappers, id(file))
    members = [getattr(file, "raw", None), *getattr(file, "__dict__", {}).values()]
    inner = (each for each in members if hasattr(type(each), "read") and id(each) not in wrappers)
    return max((_missing_bytes(each, wrappers) for each in inner), default=0)


def remote_urls(source: Content | Sequence[Content]) -> list[str]:
    """The sources, if they are for the workers to fetch."""
    given = source if isinstance(source, (list, tuple)) else [source]
    urls = [each for each in given if isinstance(each, str) and re.match(r"\w{2,}://", each)]
    if urls and len(urls) < len(given):
        raise ValueError("give either files or URLs, and add the others with append=True")
    return urls
