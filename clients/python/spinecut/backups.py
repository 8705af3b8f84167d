"""Backups of a cluster's documents, in a folder on this machine or in an object store."""

import base64
import json
import os
import re
import stat
import uuid
import warnings
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from urllib.parse import quote

from .answers import Json
from .coordinator import Request
from .errors import SpinecutError
from .failover import Failover

_NAME = r"[0-9A-Za-z][0-9A-Za-z.-]*"
_PATH = rf"(backups|pending|files)/({_NAME})?"
_CALL_OFF_PATIENCE_SECONDS = 10.0


class BackupTarget:
    """The backups in one folder or under one s3:// prefix. `backup` is an ID; none is the newest.

    A call that is broken off copies only what is left when it is made again. Ctrl-C calls it off.
    """

    def __init__(
        self,
        cluster: Failover,
        target: str | os.PathLike[str],
        on_progress: Callable[[Json], object] | None,
    ) -> None:
        self._cluster = cluster
        self._target = os.fspath(target)
        self._on_progress = on_progress
        self._is_folder = not self._target.startswith("s3://")
        if not self._target or (self._is_folder and re.match(r"\w+:/", self._target)):
            raise ValueError("a target is a folder or s3://BUCKET/PATH")

    def take(self, *, keep: int | None = None) -> Json:
        """Backs up every version, and then drops all but the newest `keep` backups."""
        return self._run("/v1/backups", keep=keep)

    def list(self) -> list[str]:
        """The IDs of the whole backups, oldest first."""
        return [str(id) for id in self._run("/v1/backups/list")["backups"]]

    def verify(self, *, backup: str | None = None) -> Json:
        """Reads a backup through."""
        return self._run("/v1/backups/verify", backup=backup)

    def restore(self, *, backup: str | None = None, document: str | None = None) -> Json:
        """Fills an empty cluster, or stores one `document`'s latest version as a new one."""
        if document is None:
            return self._run("/v1/backups/restore", backup=backup)
        return self._run(f"/v1/documents/{quote(document, safe='')}/restore", backup=backup)

    def _run(self, path: str, **options: str | int | None) -> Json:
        body: Json = {key: value for key, value in options.items() if value is not None}
        body["target"] = "client" if self._is_folder else self._target
        headers = {"Content-Type": "application/json", "Idempotency-Key": str(uuid.uuid4())}
        request = Request("POST", path + "?wait=1000", headers, lambda: json.dumps(body).encode())
        try:
            return self._repeat(request, body)
        except SpinecutError:
            raise
        except BaseException:
            body.pop("answers", None)
            body["cancel"] = True
            self._call_off(request)
            raise

    def _call_off(self, request: Request) -> None:
        try:
            if self._cluster.send(request, _CALL_OFF_PATIENCE_SECONDS)["state"] == "done":
                warnings.warn("too late to call it off: it is done")
        except SpinecutError as error:
            warnings.warn(f"could not call it off, but it stops without this call: {error}")

    def _repeat(self, request: Request, body: Json) -> Json:
        deadlines: dict[str, float] = {}
        furthest = 0
        while "progress" in (reply := self._cluster.send(request, deadlines=deadlines)):
            if reply["progress"]["doneBytes"] > furthest:
                # An error starts the work again, so only work that is new renews the patience.
                furthest = reply["progress"]["doneBytes"]
                deadlines.clear()
            if self._on_progress:
                self._on_progress(reply["progress"])
            if self._is_folder:
                root = Path(self._target)
                body["answers"] = {step["id"]: _answer(root, step) for step in reply["steps"]}
        return reply


def _answer(root: Path, step: Json) -> str | bool:
    """Takes a step that the coordinator asks for. False says that its file is missing."""
    try:
        return base64.b64encode(_take(root, step)).decode()
    except FileNotFoundError:
        return False


def _take(root: Path, step: Json) -> bytes:
    file = _resolve(root, step["path"])
    if step["action"] == "list":
        folder, start = step["path"].split("/")
        return _list(root / folder, start, step.get("after", ""), step.get("limit"))
    if step["action"] == "read":
        with file.open("rb") as source:
            source.seek(step["offset"])
            return source.read(step["length"])
    if step["action"] == "write":
        _write(file, _resolve(root, step["temporary"]), step)
    elif step["action"] == "delete":
        file.unlink()
        if file.parent.name != "files":  # An index must not outlast its files.
            _sync(file.parent)
    else:
        raise OSError("the cluster asks for a step that this client lacks")
    return b""


def _resolve(root: Path, path: str) -> Path:
    if not re.fullmatch(_PATH, path):
        raise OSError("the cluster asks for a file that is no part of a backup")
    return root / path


def _list(folder: Path, start: str, after: str, limit: int | None) -> bytes:
    names = (name for name in os.listdir(folder) if name.startswith(start) and name > after)
    lines: list[str] = []
    for name in sorted(name for name in names if re.fullmatch(_NAME, name)):
        if len(lines) == limit:
            break
        with suppress(FileNotFoundError):
            if stat.S_ISREG((status := (folder / name).stat()).st_mode):
                lines.append(f"{name} {status.st_size}\n")
    return "".join(lines).encode()


def _make(folder: Path) -> None:
    """Syncs only the folders that get a new entry. Those above may not be readable."""
    if not folder.is_dir():
        _make(folder.parent)
        folder.mkdir(mode=0o700, exist_ok=True)
        _sync(folder.parent)


def _write(file: Path, temporary: Path, step: Json) -> None:
    """Only a first block makes the temporary file, so a late repeat of another leaves no gap."""
    _make(file.parent)
    if step["offset"] == 0:
        temporary.touch()
    with temporary.open("r+b") as out:
        out.seek(step["offset"])
        out.write(base64.b64decode(step["data"]))
    if step["last"]:
        _sync(temporary)
        temporary.replace(file)
        _sync(file.parent)


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
