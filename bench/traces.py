#!/usr/bin/env python3
"""Reads the files that `spinecut bench busy-hour --trace FILE` writes.

usage:
  bench/traces.py phases FILE SECOND...   waits and work between those seconds
  bench/traces.py passes FILE FORM        each pass of the queries whose form has that word
  bench/traces.py ratios FILE OTHER       each form's median wait and task time, OTHER / FILE
  bench/traces.py table FILE FOLDER MS    where the time went, by the machines' logs and samples
                                          in FOLDER, if a round trip between them takes MS
  bench/traces.py load FOLDER START END   the same for a load between those times (date +%s)
"""

import json
import math
import statistics
import sys
from collections import defaultdict
from itertools import pairwise
from pathlib import Path
from typing import Any

from breakdown import print_table
from machines import print_load, quantile, read_machines

Query = dict[str, Any]


def read(file: str) -> list[Query]:
    return [json.loads(line) for line in Path(file).read_bytes().splitlines()]


def task_millis(query: Query) -> float:
    return math.fsum(step["taskMillis"] for step in query["stats"]["timeline"])


def phases(queries: list[Query], seconds: list[float]) -> None:
    print("from s\tqueries\tp50 ms\tp90\tp99\ttask s\thedged\tretried\tdisk MB")
    for start, end in pairwise([0, *seconds, math.inf]):
        some = [query for query in queries if start <= query["second"] < end]
        if not some:
            continue
        waits = [query["waitMillis"] for query in some]
        hedged, retried, disk = (
            sum(query["stats"].get(name, 0) for query in some)
            for name in ("hedgedTasks", "retriedTasks", "diskBytes")
        )
        quantiles = [quantile(waits, part) for part in (0.5, 0.9, 0.99)]
        work = sum(map(task_millis, some)) / 1e3
        row = [start, len(some), *quantiles, work, hedged, retried, disk / 1e6]
        print("\t".join(f"{cell:.0f}" for cell in row))


def passes(queries: list[Query], form: str) -> None:
    for query in queries:
        if form in query["class"]:
            print(f"{query['class']} at {query['second']:.0f} s: {query['waitMillis']:.0f} ms")
            for step in query["stats"]["timeline"]:
                print(
                    f"  from {step['startMillis']:.0f} for {step['millis']:.0f} ms:"
                    f" {step['tasks']} tasks on {step['workerCount']} workers,"
                    f" {step['taskMillis']:.0f} task ms, {step['hedgedTasks']} hedged"
                )


def medians(queries: list[Query]) -> dict[str, list[float]]:
    by_form: dict[str, list[tuple[float, float]]] = defaultdict(list)
    for query in queries:
        by_form[query["class"]].append((query["waitMillis"], task_millis(query)))
    return {
        form: [statistics.median(column) for column in zip(*rows, strict=True)]
        for form, rows in by_form.items()
    }


def ratios(first: list[Query], second: list[Query]) -> None:
    old, new = medians(first), medians(second)
    rows = sorted(
        (new[form][0] / old[form][0], new[form][1] / old[form][1], form)
        for form in old.keys() & new.keys()
    )
    waits, tasks, _ = zip(*rows, strict=True)
    mean = (statistics.geometric_mean(waits), statistics.geometric_mean(tasks), "geometric mean")
    print("wait\ttask\tform")
    for wait, task, form in [*rows, mean]:
        print(f"{wait:.2f}\t{task:.2f}\t{form}")


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["phases", trace, *starts]:
            phases(read(trace), [float(start) for start in starts])
        case ["passes", trace, word]:
            passes(read(trace), word)
        case ["ratios", trace, other]:
            ratios(read(trace), read(other))
        case ["table", trace, folder, round_trip]:
            print_table(read(trace), read_machines(folder), float(round_trip))
        case ["load", folder, start, end]:
            print_load(read_machines(folder), float(start), float(end))
        case _:
            sys.exit(__doc__)
