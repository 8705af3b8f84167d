#!/usr/bin/env python3
"""Measures a Linux machine for `bench/traces.py table`, one JSON object a line, until it is ended.

usage: bench/sample.py > FILE

The first line has the processor, and how fast one core reads memory. Each later one has what the
last two seconds added: the cores' ticks by state and by thread name, and bytes of network and disk.
"""

import json
import os
import re
import time
from collections import Counter
from pathlib import Path

STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
SECONDS = 2


def memory_bytes_a_second() -> float:
    """By the C library's search for a byte, on more than the caches hold. The best of five."""
    ones = b"\1" * (512 << 20)
    times = []
    for _ in range(5):
        start = time.perf_counter()
        ones.find(0)
        times.append(time.perf_counter() - start)
    return len(ones) / min(times)


def machine_counts() -> Counter[str]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    counts = Counter(dict(zip(STATES, map(int, ticks), strict=False)))
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        device, *columns = line.replace(":", " ").split()
        # A tunnel's bytes pass two devices, so this takes the busiest and not the sum.
        if device != "lo":
            counts["received"] = max(counts["received"], int(columns[0]))
            counts["sent"] = max(counts["sent"], int(columns[8]))
    paging = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    counts["read"], counts["written"] = (int(paging[key]) << 10 for key in ("pgpgin", "pgpgout"))
    return counts


def thread_ticks() -> Counter[tuple[str, str]]:
    """By id and name, for the threads of each JVM, and for every other process as a whole."""
    ticks: Counter[tuple[str, str]] = Counter()
    for process in filter(str.isdigit, os.listdir("/proc")):
        try:
            name, used = read_stat(f"/proc/{process}/stat")
            if name != "java":
                ticks[process, "process " + name] = used
                continue
            for thread in os.listdir(f"/proc/{process}/task"):
                name, used = read_stat(f"/proc/{process}/task/{thread}/stat")
                ticks[thread, name] = used
        except (FileNotFoundError, ProcessLookupError):
            continue
    return ticks


def read_stat(path: str) -> tuple[str, int]:
    with open(path, "rb", buffering=0) as file:
        name, _, rest = file.read(512).decode(errors="replace").partition("(")[2].rpartition(")")
    columns = rest.split(maxsplit=13)
    return name, int(columns[11]) + int(columns[12])


def main() -> None:
    model = re.search(r"cpu family\s*: (.*)", Path("/proc/cpuinfo").read_text())
    first = {"family": model and model[1], "cores": os.cpu_count()}
    print(json.dumps({**first, "memory": round(memory_bytes_a_second())}), flush=True)
    counts, threads = machine_counts(), thread_ticks()
    while True:
        time.sleep(SECONDS)
        old_counts, old_threads = counts, threads
        counts, threads = machine_counts(), thread_ticks()
        by_name: Counter[str] = Counter()
        for (thread, name), used in threads.items():
            if (thread, name) in old_threads or not name.startswith("process "):
                by_name[re.sub(r"[-#/\d:_ ]+$", "", name)] += used - old_threads[thread, name]
        sample = {"at": round(time.time(), 1), **(counts - old_counts), "threads": +by_name}
        print(json.dumps(sample, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
