#!/usr/bin/env python3
"""Prints the threads that a short query passes through on one host, and the time in each.

It needs Linux's perf and the right to trace. Record while one Java client asks queries in a row:

    perf record -a -e sched:sched_switch -e sched:sched_waking -o perf.data -- COMMAND
    bench/timeline.py perf.data DIR/cluster.json

Each query is followed back from its reply, from every thread to the one that woke it.
"""

import json
import re
import subprocess
import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from pathlib import Path
from statistics import median
from typing import NamedTuple

EVENT = re.compile(
    r"\s*(.*?)\s+(-?\d+)/(-?\d+)\s+([\d.]+):\s+sched:(\w+): .*?\b(?:next_)?pid=(\d+)"
)


class Step(NamedTuple):
    """One thread's part of a query, in microseconds."""

    thread: str
    waking: float
    working: float


class Trace:
    """Who woke each thread, and when it then ran."""

    def __init__(self, recording: str, roles: dict[int, str]) -> None:
        self.names: dict[int, str] = {}
        self.process: dict[int, int] = {}
        self.wakes: dict[int, list[tuple[float, int]]] = defaultdict(list)
        self.runs: dict[int, list[float]] = defaultdict(list)
        command = ["perf", "script", "-i", recording, "-F", "comm,pid,tid,time,event,trace"]
        for line in subprocess.check_output(
            command, text=True, stderr=subprocess.DEVNULL
        ).splitlines():
            if found := EVENT.match(line):
                name, process, thread, seconds, event, other = found.groups()
                self.process[int(thread)] = int(process)
                name = "Ratis" if "@" in name else re.sub(r"^c\d+-|[-\d]+$", "", name)
                self.names[int(thread)] = f"{roles.get(int(process), 'client')} {name}"
                if event == "sched_waking":
                    self.wakes[int(other)].append((float(seconds) * 1e6, int(thread)))
                else:
                    self.runs[int(other)].append(float(seconds) * 1e6)

    def caller(self) -> int:
        """The client's thread that waits for the replies."""
        return Counter(
            thread
            for thread, wakes in self.wakes.items()
            for _, by in wakes
            if self.names.get(by) == "client spinecut"
            and self.process.get(thread) == self.process[by]
        ).most_common(1)[0][0]

    def path(self, thread: int, start: float, end: float) -> list[Step]:
        """The steps from one reply to the next. A wait for the disk counts as work."""
        steps: list[Step] = []
        while end > start:
            wakes = self.wakes[thread]
            at = bisect_left(wakes, (end, 0)) - 1
            while at >= 0 and not self.hands_over(wakes[at][1], thread):
                at -= 1
            if at < 0:
                break
            woken, by = wakes[at]
            runs = self.runs[thread]
            ran = min([end, *runs[bisect_left(runs, woken) :][:1]])
            steps.append(Step(self.names[thread], ran - woken, end - ran))
            thread, end = by, woken
        return steps[::-1]

    def hands_over(self, by: int, thread: int) -> bool:
        """Otherwise an interrupt woke it, from whichever thread was running."""
        if by == 0 or "kworker" in self.names.get(by, "kworker") or thread not in self.names:
            return False
        reads_sockets = re.search("grpc|Poller|Jetty|spinecut", self.names[thread])
        return bool(reads_sockets) or self.process[by] == self.process[thread]


def main(recording: str, cluster_file: str) -> None:
    """Prints each step's medians, over the queries that took the most common path."""
    nodes = json.loads(Path(cluster_file).read_text())["nodes"]
    trace = Trace(recording, {node["pid"]: node["role"] for node in nodes})
    caller = trace.caller()
    replies = [at for at, by in trace.wakes[caller] if trace.names.get(by) == "client spinecut"]
    paths: dict[tuple[str, ...], list[list[Step]]] = defaultdict(list)
    for start, end in zip(replies, replies[1:], strict=False):
        path = trace.path(caller, start + 0.5, end + 0.5)
        paths[tuple(step.thread for step in path)].append(path)
    common = max(paths.values(), key=len)
    print(f"{len(common)} of {len(replies)} queries; µs waking, µs working")
    for steps in zip(*common, strict=True):
        waking, working = median(s.waking for s in steps), median(s.working for s in steps)
        print(f"{waking:4.0f} {working:5.0f} {steps[0].thread}")


if __name__ == "__main__":
    main(*sys.argv[1:])
