#!/usr/bin/env python3
"""Counts the tasks of new users that work as written, on a cluster of its own.

usage: tasks.py TASKS.tsv FOLDER [COMMENTS]

FOLDER must be new. It needs zstd, pandas, pyarrow, polars and duckdb.
"""

import csv
import json
import math
import os
import pathlib
import re
import subprocess
import sys
import time
from typing import Any

from tasks_data import Data

ROOT = pathlib.Path(__file__).resolve().parent.parent
Q = "'/json/_[subreddit = \"de\"]'"
SHARES = (
    "for $c in /json/_ group by $s := $c/subreddit"
    " let $mean := avg($c/score), $share := count($c) return [$s, $mean, $share]"
)

# What is run for the tasks that the list only describes, or writes with a gap.
SPELLED_OUT = {
    "join to submissions: comments by domain": 'for $c in /json/_, $s in doc("rs")/json/_'
    ' where $c/link_id = concat("t3_", $s/id) group by $d := $s/domain return [$d, count($c)]',
    "query as of a date": "spinecut query wiki 'count(//page)' --as-of $(date -u +%F)",
    "one question on all documents": 'spinecut query "*" Q',
    "who ran what": "grep subreddit c/data/*/audit/*.jsonl",
    "containers / Kubernetes": f"git -C {ROOT} ls-files | grep -i dockerfile",
    "pandas, named columns": "client.frame('rc', 'for $c in /json/_ return [$c/id, $c/score]').id",
    "pandas, whole records": "client.frame('rc', '/json/_[subreddit=\"de\"]').author",
    "polars": f"import polars; polars.from_arrow(client.arrow('rc', '{SHARES}'))",
    "DuckDB on a result": f"import duckdb; a = client.arrow('rc', '{SHARES}');"
    " duckdb.sql('select sum(mean*share) from a').fetchall()",
    "upload a DataFrame": "import pandas; client.ingest('df', pandas.DataFrame({'a': [1, 2]}))",
    "Jupyter display": f"client.query('rc', '{SHARES}')._repr_html_()",
}

# The first of these that a query matches gives its document.
DOCUMENTS = {
    "replies": "threads",
    "//row": "se",
    "//version": "chain",
    "revision": "wiki",
    "": "rc",
}


def shell(command: str) -> str:
    command = re.sub(r"\bQ\b", Q, command)
    return run("bash", "-o", "pipefail", "-c", command)


def run(*command: str) -> str:
    return subprocess.run(command, check=True, capture_output=True, errors="replace").stdout


def attempt(text: str) -> str:
    if re.match("spinecut |grep |git ", text):
        return shell(text)
    if "client." in text:
        start = "import spinecut; client = spinecut.Client.from_environment()"
        return run(sys.executable, "-c", f"{start}; {text}")
    document = next(name for mark, name in DOCUMENTS.items() if mark in text)
    options = ["--params", "authors.json"] if "external" in text else []
    return run("spinecut", "query", document, text, "-o", "jsonl", *options)


def agrees(output: str, expected: list[list[Any]]) -> bool:
    values = map(json.loads, output.splitlines())
    rows = sorted(list(row.values()) if isinstance(row, dict) else [row] for row in values)
    return len(rows) == len(expected) and all(
        math.isclose(cell, wanted, abs_tol=1e-12) if isinstance(wanted, float) else cell == wanted
        for row, other in zip(rows, sorted(expected))
        for cell, wanted in zip(row, other, strict=True)
    )


def prepare(data: Data) -> None:
    """Stores the documents that no task loads."""
    cluster = json.loads(pathlib.Path("c/cluster.json").read_text())
    os.environ.update(SPINECUT_URL=",".join(cluster["urls"]), SPINECUT_TOKEN=cluster["token"])
    authors = {"a": [user["name"] for user in data.users[:5000]]}
    pathlib.Path("authors.json").write_text(json.dumps(authors))
    convert = "import pandas; pandas.read_json('RS.jsonl', lines=True).to_parquet('rs.parquet')"
    run(sys.executable, "-c", convert)
    for source in ["rs RS.jsonl", "threads threads.jsonl", "se Posts.xml", "chain chain.xml"]:
        shell("spinecut ingest " + source)
    for month in range(1, 5):
        shell(f"spinecut ingest rc2 data/RC_2023-0{month}.zst --format jsonl")


def count(tasks: list[dict[str, str]], answers: dict[str, list[list[Any]]]) -> None:
    working = 0
    for task in tasks:
        name, start = task["task"], time.monotonic()
        try:
            output, verdict = attempt(SPELLED_OUT.get(name, task["query as written"])), "works"
        except subprocess.CalledProcessError as failure:
            output, verdict = "", "fails: " + (failure.stderr + failure.stdout).split("\n")[0][:150]
        seconds = time.monotonic() - start
        if verdict == "works" and name in answers:
            verdict = "works, checked" if agrees(output, answers[name]) else "WRONG"
        working += verdict.startswith("works")
        print(f"{name}\t{seconds:.1f} s\t{len(output.splitlines())} lines\t{verdict}", flush=True)
    print(f"{working} of {len(tasks)} work as written")


def main() -> None:
    with open(sys.argv[1], encoding="utf-8") as file:
        tasks = list(csv.DictReader(file, delimiter="\t", quoting=csv.QUOTE_NONE))
    os.mkdir(sys.argv[2])
    os.chdir(sys.argv[2])
    os.environ.update(PATH=f"{ROOT}:{os.environ['PATH']}", PYTHONPATH=str(ROOT / "clients/python"))
    data = Data(int(sys.argv[3]) if sys.argv[3:] else 800_000)
    data.write(pathlib.Path())
    try:
        shell("spinecut up --dir c --workers 3 --port 7590 --no-warmup")
        prepare(data)
        count(tasks, data.answers())
    finally:
        shell("spinecut down --dir c")


if __name__ == "__main__":
    main()
