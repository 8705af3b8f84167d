"""Splits queries' waits by phase and by what the workers did. Times are in milliseconds.

journal/reading-the-benchmarks.md defines each column.
"""

import math
import re
from bisect import insort
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cached_property
from operator import itemgetter
from statistics import fmean, median
from typing import Any

from machines import Machine, epoch_seconds, percentages, print_use, quantile

Amounts = defaultdict[str, float]

# A query is named USER/ID, with /projection added where it reads one.
LINE = re.compile(
    r"(\S+) DEBUG TimingLog - query=\S*?/([^/\s]+)(?:/projection)? (.*) (call|superstep)$"
)
ROUNDS = {"Round": "merging rounds", "ForwardingRound": "forwarding", "Broadcasts": "broadcasts"}
MAIN, OTHER = "longest pass", "other passes"
CLASSES = ("all", "few keys", "text search", "many keys", "joins")
STATES = ("computing", "sending", "disk", "core", "line", "rows", "finished")
WAITS = {"core": "preempted", "disk": "disk", "rows": "rows"}
CAUSES = {
    "sending": "network or coordinator",
    "disk": "disk",
    "core": "lost its core",
    "line": "in line",
    "rows": "others' rows",
}


def add_up(amounts: Iterable[dict[str, float]]) -> Amounts:
    total: Amounts = defaultdict(float)
    for each in amounts:
        for name, amount in each.items():
            total[name] += amount
    return total


@dataclass
class Share:
    """One worker's part of a step: a call with its own tasks, and any with tasks that it took over.

    The calls are as the worker logged them, by its own clock and in order of arrival.
    """

    worker: str
    calls: list[dict[str, float]]
    end: float = 0
    tasks: int = 0
    results: int = 0
    failures: int = 0
    runs_again: bool = False

    @cached_property
    def transit(self) -> float:
        """What the coordinator waited beyond the worker's own time."""
        ends = [call["arrived"] + call["took"] - self.calls[0]["arrived"] for call in self.calls]
        return max(0, self.end - max(ends, default=0))

    @cached_property
    def finish(self) -> float:
        """When its own tasks were done, here or elsewhere. Helping others doesn't put that off."""
        if self.runs_again or not self.calls:
            return self.end
        return min(self.end, self.transit + self.calls[0]["took"])

    def states(self, until: float) -> dict[str, float]:
        """They add up to `until`. Threads overlap, so waits get only what computing leaves."""
        sending = min(self.transit, until)
        served = reached = 0.0
        times: Amounts = defaultdict(float)
        for call in self.calls:
            start = sending + call["arrived"] - self.calls[0]["arrived"]
            end = min(until, start + call["took"])
            if end > start:
                served += max(0, end - max(start, reached))
                reached = max(reached, end)
                for name in ("cpu", *WAITS.values()):
                    times[name] += call[name] * (end - start) / call["took"]
        computing = min(served, times["cpu"])
        waited = sum(times[name] for name in WAITS.values())
        scale = min(1, (served - computing) / waited) if waited else 0
        return {
            "computing": computing,
            "sending": sending,
            "line": max(0, served - computing - waited * scale),
            "finished": max(0, until - sending - served),
            **{state: times[name] * scale for state, name in WAITS.items()},
        }


@dataclass
class Step:
    """A superstep, with any further waves of its tasks."""

    key: str
    phase: str
    start: float
    took: float = 0
    shares: dict[str, Share] = field(default_factory=dict)

    @cached_property
    def ranked(self) -> list[Share]:
        """The workers that were given tasks of their own, from the first to finish to the last."""
        given = (share for share in self.shares.values() if share.tasks)
        return sorted(given, key=lambda share: share.finish)

    def finished(self, part: float) -> float:
        return quantile([share.finish for share in self.ranked] or [self.took], part)

    @cached_property
    def states(self) -> dict[str, float]:
        """The mean worker's time until 90% had finished."""
        until = self.finished(0.9)
        total = add_up(share.states(until) for share in self.ranked)
        return {state: total[state] / max(1, len(self.ranked)) for state in STATES}

    @cached_property
    def causes(self) -> dict[str, float]:
        """The time after the 90%, shared out by what the last worker had more of than the rest."""
        until = self.finished(0.9)
        if not self.ranked or self.took <= until:
            return {}
        last = self.ranked[-1]
        if last.failures or last.runs_again:
            return {"a fault" if last.failures else "tasks run again": self.took - until}
        rest = [share for share in self.ranked if share.finish <= until]
        usual = add_up(share.states(share.finish) for share in rest)
        excess = {
            s: max(0, ms - usual[s] / len(rest)) for s, ms in last.states(last.finish).items()
        }
        more = min(last.tasks, last.results) * len(rest) / sum(share.tasks for share in rest) - 1
        by_count = min(excess["computing"], max(0, more) * usual["computing"] / len(rest))
        causes = {CAUSES[state]: excess[state] for state in CAUSES}
        causes |= {"more tasks": by_count, "slower tasks": excess["computing"] - by_count}
        scale = (self.took - until) / max(sum(causes.values()), 1e-9)
        return {cause: time * scale for cause, time in causes.items()}


@dataclass
class Query:
    traced: dict[str, Any]
    steps: list[Step]
    coordinators: int

    @property
    def wait(self) -> float:
        return float(self.traced["waitMillis"])

    def kind(self) -> str:
        if "/join-" in self.traced["class"]:
            return "joins"
        if any(step.phase in ROUNDS.values() for step in self.steps):
            return "many keys"
        searches = re.search(r"\b(contains[\w-]*|matches)\(", self.traced["query"])
        return "text search" if searches else "few keys"

    def cpu(self) -> float:
        shares = (share for step in self.steps for share in step.shares.values())
        return sum(call["cpu"] for share in shares for call in share.calls)

    def on_coordinator(self) -> dict[str, float]:
        stats = self.traced["stats"]
        first = self.steps[0].start if self.steps else 0
        end = self.steps[-1].start + self.steps[-1].took if self.steps else 0
        return {
            "admission": stats["queuedMillis"],
            "planning": first,
            "pin and solving": end - first - sum(step.took for step in self.steps),
            "parsing and combining": max(0, stats["millis"] - stats["queuedMillis"] - end),
            "recording and HTTP": self.wait - max(stats["millis"], stats["queuedMillis"] + end),
        }


class Logs:
    """The lines of `TimingLog`, by query."""

    def __init__(self, machines: list[Machine]) -> None:
        self.calls: dict[tuple[str, str, str], list[dict[str, float]]] = defaultdict(list)
        self.waves: dict[str, dict[str, list[dict[str, str]]]] = defaultdict(dict)
        for machine in machines:
            for found in filter(None, map(LINE.match, machine.log)):
                fields = dict(pair.split("=") for pair in found[3].split())
                if found[4] == "superstep":
                    self.waves[found[2]].setdefault(machine.name, []).append(fields)
                else:
                    key = (found[2], fields.pop("step"), "w-" + machine.name)
                    times = {name: int(micros) / 1e3 for name, micros in fields.items()}
                    times["arrived"] = 1e3 * epoch_seconds(found[1]) - times["took"]
                    insort(self.calls[key], times, key=itemgetter("arrived"))

    def query(self, traced: dict[str, Any]) -> Query:
        """Of the coordinators that ran it, the one whose timeline the client got."""
        runs = self.waves[traced["id"]].values()
        waves = [wave for run in runs for wave in run]
        steps: list[Step] = []
        for shown in traced["stats"]["timeline"]:
            _, wave = min(
                ((abs(int(wave["start"]) / 1e3 - shown["startMillis"]), wave) for wave in waves),
                key=itemgetter(0),
            )
            if not steps or steps[-1].key != wave["step"]:
                phase = ROUNDS.get(wave["sender"].rpartition(".")[2], OTHER)
                steps.append(Step(wave["step"], phase, shown["startMillis"]))
            self.add_wave(traced["id"], steps[-1], wave)
        if passes := [step for step in steps if step.phase == OTHER]:
            max(passes, key=lambda step: step.took).phase = MAIN
        return Query(traced, steps, len(runs))

    def add_wave(self, query: str, step: Step, wave: dict[str, str]) -> None:
        offset = int(wave["start"]) / 1e3 - step.start
        step.took = offset + int(wave["took"]) / 1e3
        for listed in filter(None, wave["workers"].split(",")):
            worker, *numbers = listed.split(":")
            end, tasks, _, results, failures = map(int, numbers)
            if tasks or results:
                calls = self.calls[query, step.key, worker]
                share = step.shares.setdefault(worker, Share(worker, calls))
                share.runs_again |= tasks > 0 and offset > 1
                share.end = offset + end / 1e3
                share.tasks += tasks
                share.results += results
                share.failures += failures


@dataclass
class Hardware:
    workers: int
    bytes_a_milli: float
    round_trip: float

    def limit(self, query: Query) -> float:
        trips = 3 if query.kind() in ("few keys", "text search") else 5
        reading: float = query.traced["stats"]["bytesRead"] / self.bytes_a_milli
        return trips * self.round_trip + reading

    def even(self, query: Query) -> float:
        return 3 * self.round_trip + query.cpu() / self.workers


def print_group(title: str, queries: list[Query], hardware: Hardware) -> None:
    """Every time is a mean over the queries, so the phases add up to the wait."""
    count = len(queries)
    wait = fmean(query.wait for query in queries)
    limit, even = fmean(map(hardware.limit, queries)), fmean(map(hardware.even, queries))
    own = add_up(query.on_coordinator() for query in queries)
    print(
        f"| **{title}** ({count}) | | | | **{wait:,.0f}** | {limit:,.1f}; {even:,.0f}"
        f" | {' / '.join(f'{time / count:,.0f}' for time in own.values())} |"
        + " |" * (len(STATES) + 1)
    )
    for phase in (MAIN, OTHER, *ROUNDS.values()):
        steps = [step for query in queries for step in query.steps if step.phase == phase]
        took = sum(step.took for step in steps) / count
        if steps and took >= 0.005 * wait:
            half, most = (sum(step.finished(part) for step in steps) / count for part in (0.5, 0.9))
            states = add_up(step.states for step in steps)
            shares = (f"{100 * states[state] / (most * count):.0f}" for state in STATES)
            print(
                f"| {phase} | {len(steps) / count:.1f} | {half:,.0f} | {most:,.0f} | {took:,.0f}"
                f" | | | {' | '.join(shares)}"
                f" | {percentages(add_up(step.causes for step in steps), 0.15)} |"
            )


def print_table(trace: list[dict[str, Any]], machines: list[Machine], round_trip: float) -> None:
    logs = Logs(machines)
    queries = sorted(map(logs.query, trace), key=lambda query: query.wait)
    workers = [machine for machine in machines if machine.role() == "worker"]
    bandwidth = median(worker.memory_bytes_a_second for worker in workers)
    hardware = Hardware(len(workers), len(workers) * bandwidth / 1e3, round_trip)
    print(
        f"{len(workers)} workers, which read memory at {bandwidth / 1e9:.1f} GB/s in the median."
        f" {sum(query.coordinators > 1 for query in queries)} queries ran on several coordinators."
        "\n\n| Class | Queries | p50 ms | p99 | The limit's p50 | p99 | Task CPU ms a query"
        " | Of all task CPU |\n|---|---|---|---|---|---|---|---|"
    )
    classes = {kind: [q for q in queries if kind in ("all", q.kind())] for kind in CLASSES}
    classes = {kind: some for kind, some in classes.items() if some}
    for kind, some in classes.items():
        waits, limits = [query.wait for query in some], list(map(hardware.limit, some))
        cpu = sum(query.cpu() for query in some)
        print(
            f"| {kind} | {len(some)} | {quantile(waits, 0.5):,.0f} | {quantile(waits, 0.99):,.0f}"
            f" | {quantile(limits, 0.5):.1f} | {quantile(limits, 0.99):.1f}"
            f" | {cpu / len(some):,.0f} | {cpu / sum(q.cpu() for q in queries):.0%} |"
        )
    print(
        "\n| Queries, and phase | Steps | Half, ms | 90% | Last | Limit; even | Coordinator | "
        + " | ".join(state.capitalize() for state in STATES)
        + " | Why the last was last |\n"
        + "|---" * (8 + len(STATES))
        + "|"
    )
    for kind, some in classes.items():
        middle = some[math.floor(0.4 * len(some)) : math.ceil(0.6 * len(some))]
        print_group(f"{kind}, typical", middle, hardware)
        print_group(f"{kind}, slowest 1%", some[-math.ceil(len(some) / 100) :], hardware)
    print_totals(queries, len(workers))
    ends = [(epoch_seconds(query.traced["endedAt"]), query.wait) for query in queries]
    print_use(machines, min(end - wait / 1e3 for end, wait in ends), max(ends)[0])


def print_totals(queries: list[Query], workers: int) -> None:
    steps = [step for query in queries for step in query.steps if step.ranked]
    tails = add_up({step.ranked[-1].worker: step.took - step.finished(0.9)} for step in steps)
    worst = sorted(tails.values())[-math.ceil(workers / 10) :]
    parts = add_up(step.states for step in steps)
    parts |= add_up(query.on_coordinator() for query in queries) | {"tails": sum(tails.values())}
    slowest = Counter(query.traced["class"] for query in queries[-math.ceil(len(queries) / 100) :])
    print(
        f"\nAll waits together: {percentages(parts)}."
        f"\nThe tails: {percentages(add_up(step.causes for step in steps))}."
        f" A tenth of the workers caused {sum(worst) / max(sum(tails.values()), 1e-9):.0%} of them."
        f"\nThe slowest 1%: {', '.join(f'{n} × `{form}`' for form, n in slowest.most_common())}.\n"
    )
