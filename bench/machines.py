"""What a run's machines recorded: their nodes' logs, and the samples of `bench/sample.py`."""

import json
import lzma
import math
import re
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from datetime import datetime
from itertools import accumulate
from operator import itemgetter
from pathlib import Path
from typing import Any

from sample import SECONDS, STATES

Sample = dict[str, Any]

# What a thread does, by the start of its name. The first match counts.
THREADS = {
    "tasks": r"task$|merge|query",
    "background tasks": r"background",
    "ingest": r"ingest",
    "reading ahead": r"read-ahead",
    "calls and TLS": r"grpc|rpc|runs|task-batches|ForkJoinPool|trunk|scheduler|Jetty|qtp",
    "compiling": r"C[12] ",
    "collecting": r"GC |G1 |VM Thread",
    "other processes": r"process ",
    "other threads": r"",
}


@dataclass
class Machine:
    name: str
    log: list[str]
    memory_bytes_a_second: float
    samples: list[Sample]

    def role(self) -> str:
        started = (re.search(r" role=(\w+) .*started", line) for line in self.log)
        return next((found[1] for found in started if found), "client")

    def between(self, start: float, end: float) -> list[Sample]:
        return [sample for sample in self.samples if start < sample["at"] <= end + SECONDS]


def read_machines(folder: str) -> list[Machine]:
    """Each has NAME.samples and NAME.log at any depth, which may be compressed by xz."""

    def lines(files: Iterable[Path]) -> list[str]:
        texts = (
            lzma.decompress(f.read_bytes()) if f.suffix == ".xz" else f.read_bytes() for f in files
        )
        return [line for text in texts for line in text.decode(errors="replace").splitlines()]

    machines = []
    for file in sorted(Path(folder).rglob("*.samples*")):
        name = file.name.partition(".samples")[0]
        first, *samples = map(json.loads, lines([file]))
        log = lines(file.parent.glob(name + ".log*"))
        machines.append(Machine(name, log, first["memory"], samples))
    return machines


def epoch_seconds(time: str) -> float:
    return datetime.fromisoformat(time).timestamp()


def quantile(values: Iterable[float], part: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(len(ordered) * part) - 1]


def percentages(amounts: dict[str, float], least: float = 0.005) -> str:
    total = sum(amounts.values())
    ranked = sorted(amounts.items(), key=lambda item: -item[1])
    return ", ".join(f"{name} {n / total:.0%}" for name, n in ranked if n > least * total)


def core_use(samples: Iterable[Sample]) -> dict[str, float]:
    """The cores' ticks, by what they did. Busy ticks that no thread has count as the kernel's."""
    ticks: Counter[str] = Counter()
    busy = 0
    for sample in samples:
        busy += sum(sample.get(state, 0) for state in STATES)
        for thread, used in sample["threads"].items():
            ticks[next(kind for kind in THREADS if re.match(THREADS[kind], thread))] += used
        for state, name in (("idle", "idle"), ("iowait", "idle on disk"), ("steal", "stolen")):
            ticks[name] += sample.get(state, 0)
    ticks["kernel"] = max(0, busy - ticks.total())
    return dict(ticks)


def use_and_rates(samples: Sequence[Sample]) -> str:
    rates = (
        f"{name} {sum(each.get(name, 0) for each in samples) / len(samples) / SECONDS / 1e6:.1f}"
        for name in ("sent", "received", "read", "written")
    )
    return f"{percentages(core_use(samples))} | {', '.join(rates)}"


def print_use(machines: list[Machine], start: float, end: float) -> None:
    print("| Machines | Their cores | MB/s each |\n|---|---|---|")
    for role in sorted({machine.role() for machine in machines}):
        some = [machine for machine in machines if machine.role() == role]
        if samples := [sample for machine in some for sample in machine.between(start, end)]:
            print(f"| {len(some)} × {role} | {use_and_rates(samples)} |")


def print_load(machines: list[Machine], start: float, end: float) -> None:
    """A machine has finished a phase once it has moved 99% of that phase's bytes."""
    print(f"The load took {end - start:.0f} s.\n")
    print(
        "| Phase | Half, s | 90% | Last | Their cores up to the 90% | MB/s each"
        " | The last tenth: bytes ÷ the others'; their cores |\n|---|---|---|---|---|---|---|"
    )
    for phase, role, counter in (
        ("uploaders send", "coordinator", "sent"),
        ("workers receive", "worker", "received"),
        ("workers write", "worker", "written"),
    ):
        finishes = []
        for machine in (machine for machine in machines if machine.role() == role):
            samples = machine.between(start, end)
            moved = list(accumulate(sample.get(counter, 0) for sample in samples))
            at = next(s["at"] for s, n in zip(samples, moved, strict=True) if n >= 0.99 * moved[-1])
            finishes.append((at - start, moved[-1], machine))
        finishes.sort(key=itemgetter(0))
        half, most, last = (quantile((at for at, _, _ in finishes), q) for q in (0.5, 0.9, 1))
        tenth = math.ceil(len(finishes) / 10)
        late, others = finishes[-tenth:], finishes[:-tenth] or finishes
        more = sum(n for _, n, _ in late) / tenth / (sum(n for _, n, _ in others) / len(others))
        used = [s for _, _, machine in finishes for s in machine.between(start, start + most)]
        by_late = [s for at, _, machine in late for s in machine.between(start, start + at)]
        print(
            f"| {phase} | {half:.0f} | {most:.0f} | {last:.0f} | {use_and_rates(used)}"
            f" | {more:.2f}; {percentages(core_use(by_late), 0.05)} |"
        )
