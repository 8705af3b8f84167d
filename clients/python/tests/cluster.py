"""A real cluster on loopback, shared by all the tests of a run."""

import atexit
import json
import os
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache
from pathlib import Path

LAUNCHER = Path(__file__).resolve().parents[3] / "spinecut"


class Cluster:
    def __init__(self) -> None:
        self.folder = Path(tempfile.mkdtemp(prefix="spinecut-python-"))
        atexit.register(self._stop)
        options = ["--port=0", "--no-warmup"]
        self._run("up", "--workers=3", "--coordinators=2", "--cores=3", *options)
        facts = json.loads((self.folder / "cluster.json").read_text())
        self.urls: list[str] = facts["urls"]
        self.token: str = facts["token"]
        self.coordinators: list[int] = [
            node["pid"] for node in facts["nodes"] if node["role"] == "coordinator"
        ]
        self.workers: list[int] = [
            node["pid"] for node in facts["nodes"] if node["role"] == "worker"
        ]

    def _run(self, *arguments: str) -> None:
        command = [str(LAUNCHER), *arguments, f"--dir={self.folder}"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def _stop(self) -> None:
        self._run("down")
        shutil.rmtree(self.folder)


@cache
def cluster() -> Cluster:
    return Cluster()


@contextmanager
def frozen(*processes: int) -> Iterator[None]:
    for process in processes:
        os.kill(process, signal.SIGSTOP)
    try:
        yield
    finally:
        for process in processes:
            os.kill(process, signal.SIGCONT)
