#!/usr/bin/env python3
"""Times keyed queries on two generated documents, with projections and without.

usage: bench/projections.py [SIZE [LAUNCHER]]    The defaults are 1GB and ./spinecut.

A release without projections is timed on the source alone.
"""

import json
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
import uuid
from pathlib import Path
from typing import Any

WARMUPS = 15
RUNS = 9
TOP = "order by count($r) descending return [$k, count($r)]"

# By schema: its format, the rows and the key of its projection, and queries.
DOCUMENTS = {
    "comments": (
        "jsonl",
        "/json/_",
        "author",
        {
            "top": f"for $r in /json/_ group by $k := $r/author {TOP}",
            "filtered top": f"for $r in /json/_[score > 5] group by $k := $r/author {TOP}",
            "distinct": "count(distinct-values(/json/_/author))",
            "threshold": "count(for $r in /json/_ group by $k := $r/author"
            " where sum($r/score) > 50 return $k)",
            "one day": "count(distinct-values(/json/_[created >= '2023-12-22'"
            " and created < '2023-12-23']/author))",
        },
    ),
    "posts": (
        "xml",
        "/posts/row",
        "@OwnerUserId",
        {
            "xml top": f"for $r in /posts/row[@Score > 0] group by $k := $r/@OwnerUserId {TOP}",
            "xml distinct": "count(distinct-values(/posts/row/@OwnerUserId))",
        },
    ),
}


class Cluster:
    def __init__(self, launcher: str, folder: str) -> None:
        self.launcher = launcher
        self.folder = folder
        self.run("up", "--port=0", "--workers=8", "--cores=8", f"--dir={folder}")
        self.access = json.loads(Path(folder, "cluster.json").read_text())

    def run(self, *arguments: str) -> None:
        subprocess.run([self.launcher, *arguments], check=True, stdout=subprocess.DEVNULL)

    def send(self, method: str, path: str, body: object = None) -> Any:
        request = urllib.request.Request(
            self.access["urls"][0] + path,
            None if body is None else json.dumps(body).encode(),
            {"Authorization": "Bearer " + self.access["token"], "Content-Type": "application/json"},
            method=method,
        )
        with urllib.request.urlopen(request) as reply:
            return json.load(reply)

    def worker_seconds(self) -> float:
        pids = [node["pid"] for node in self.access["nodes"] if node["role"] == "worker"]
        stats = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
        return sum(int(stat[11]) + int(stat[12]) for stat in stats) / 100

    def ingest(self, schema: str, form: str, size: str) -> None:
        file = Path(self.folder, schema)
        with file.open("wb") as out:
            command = [self.launcher, "generate", f"--schema={schema}", f"--size={size}"]
            subprocess.run(command, check=True, stdout=out)
        settings = [f"SPINECUT_URL={self.access['urls'][0]}"]
        settings += [f"SPINECUT_TOKEN={self.access['token']}"]
        command = ["env", *settings, self.launcher, "ingest", schema, str(file), "--format", form]
        start, busy = time.monotonic(), self.worker_seconds()
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        stored = self.send("GET", f"/v1/documents/{schema}")["storedBytes"]
        self.report(f"{schema} ingest", start, busy, stored)

    def project(self, schema: str, rows: str, key: str) -> None:
        path = f"/v1/documents/{schema}/projections"
        start, busy = time.monotonic(), self.worker_seconds()
        self.send("POST", path, {"rows": rows, "key": key})
        while (built := self.send("GET", path)["projections"][0])["state"] == "pending":
            time.sleep(0.2)
        self.report(f"{schema} build", start, busy, built["storedBytes"])

    def report(self, what: str, start: float, busy: float, size: int) -> None:
        seconds, cpu = time.monotonic() - start, self.worker_seconds() - busy
        print(f"{what}: {seconds:.1f} s, {cpu:.0f} CPU s, {size / 1e6:.0f} MB")

    def time(self, document: str, query: str, options: str) -> tuple[object, str]:
        """The answer, and the medians of the wait and the task time in ms."""
        waits, tasks = [], []
        for _ in range(WARMUPS + RUNS):
            path = f"/v1/queries/{uuid.uuid4()}?reuse=false&wait=60000{options}"
            start = time.monotonic()
            reply = self.send("PUT", path, {"document": document, "query": query, "limit": 10})
            waits.append(1000 * (time.monotonic() - start))
            tasks.append(sum(step["taskMillis"] for step in reply["stats"]["timeline"]))
        wait, task = (statistics.median(each[WARMUPS:]) for each in (waits, tasks))
        read = " projected" if reply["stats"].get("projections") else ""
        return reply["answer"], f"{wait:.0f} ms, tasks {task:.0f}{read}"


def main(size: str = "1GB", launcher: str = "./spinecut") -> None:
    projects = b"projections" in subprocess.check_output([launcher, "--help"])
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(launcher, folder)
        try:
            for schema, (form, rows, key, queries) in DOCUMENTS.items():
                cluster.ingest(schema, form, size)
                if projects:
                    cluster.project(schema, rows, key)
                for name, query in queries.items():
                    ways = ["&projections=false", ""] if projects else [""]
                    timed = [cluster.time(schema, query, way) for way in ways]
                    if timed[0][0] != timed[-1][0]:
                        raise SystemExit(f"the answers to {query} differ")
                    print(f"{name}: " + " | ".join(figures for _, figures in timed))
        finally:
            cluster.run("down", f"--dir={folder}")


if __name__ == "__main__":
    main(*sys.argv[1:])
