"""The made-up data of tasks.py, and the answers to its queries, worked out by plain loops."""

import collections
import datetime
import gzip
import itertools
import json
import pathlib
import random
import re
import statistics
import subprocess
from typing import Any, Callable, Iterable

Row = dict[str, Any]
SUBREDDITS = ["politics", "science", "de"] + [f"r{n}" for n in range(37)]
WORDS = ["the", "of", "Vaccine", "vaccinated"] + [f"w{n}" for n in range(3000)]
YEAR_2023 = 1672531200
CHAIN_DEPTH = 1_000_000


def grouped(rows: Iterable[Any], key: Callable[[Any], Any]) -> dict[Any, list[Any]]:
    groups = collections.defaultdict(list)
    for row in rows:
        groups[key(row)].append(row)
    return groups


def counted(keys: Iterable[Any]) -> list[list[Any]]:
    counts = collections.Counter(keys).items()
    return [[*key, n] if isinstance(key, tuple) else [key, n] for key, n in counts]


def lines(rows: Iterable[Row]) -> bytes:
    return "".join(json.dumps(row) + "\n" for row in rows).encode()


def moment(comment: Row) -> datetime.datetime:
    return datetime.datetime.fromtimestamp(comment["created_utc"], datetime.timezone.utc)


def breadth(thread: Row) -> int:
    level, most = thread["replies"], 0
    while level:
        level, most = [reply for c in level for reply in c["replies"]], max(most, len(level))
    return most


class Data:
    """A forum with its users, a wiki's history, questions and answers, and a chain of versions."""

    def __init__(self, comments: int) -> None:
        self.random = random.Random(1)
        self.users = [{"name": f"u{n}", "country": f"c{n % 20}"} for n in range(comments // 8)]
        self.links = [{"id": f"s{n}", "domain": f"d{n % 50}"} for n in range(comments // 20)]
        self.comments: list[Row] = []
        self.threads: dict[str, Row] = {}
        nested: dict[str, list[Row]] = collections.defaultdict(list)
        for n in range(comments):
            link = self.skewed(self.links)["id"]
            thread = self.threads.setdefault(link, {"id": link, "replies": []})
            parent = self.random.choice(nested[link][-5:] + [thread])
            comment = {
                "id": "1004cxo" if n == 7 else f"c{n}",
                "link_id": "t3_" + link,
                "parent_id": ("t3_" if parent is thread else "t1_") + parent["id"],
                "author": "[deleted]" if n % 10 == 0 else self.skewed(self.users)["name"],
                "subreddit": self.skewed(SUBREDDITS),
                "created_utc": YEAR_2023 + self.random.randrange(365 * 86400),
                "score": int(self.random.paretovariate(1)) - 2,
                "body": self.prose(self.random.randint(1, 30)),
            }
            self.comments.append(comment)
            nested[link].append({**comment, "replies": []})
            parent["replies"].append(nested[link][-1])
        self.pages = [
            [self.revision() for _ in range(5000 if n == 0 else self.random.randint(1, 40))]
            for n in range(max(comments // 100, 10))
        ]
        self.pages[1][0]["text"] = self.prose(70_000)

    def skewed(self, choices: list[Any]) -> Any:
        return choices[int(len(choices) * self.random.random() ** 3)]

    def prose(self, words: int) -> str:
        return " ".join(self.skewed(WORDS) for _ in range(words))

    def revision(self) -> Row:
        text = f"{self.prose(9)} [[{self.prose(2)}]]\n{self.prose(20)} [[{self.prose(1)}]]"
        editor = self.skewed(self.users)["name"]
        return {"text": text, "editor": editor, "sha1": self.random.randrange(50_000)}

    def write(self, folder: pathlib.Path) -> None:
        (folder / "data").mkdir(exist_ok=True)
        for month, rows in grouped(self.comments, lambda c: moment(c).month).items():
            name = folder / f"data/RC_2023-{month:02}.zst"
            subprocess.run(["zstd", "-qfo", name], input=lines(rows), check=True)
        users = "name,country\n" + "".join(f"{u['name']},{u['country']}\n" for u in self.users)
        (folder / "users.csv.gz").write_bytes(gzip.compress(users.encode()))
        (folder / "RS.jsonl").write_bytes(lines(self.links))
        (folder / "threads.jsonl").write_bytes(lines(self.threads.values()))
        (folder / "bad.jsonl").write_text('{"a":1}\n{"a":\n{"a":2}\n')
        ids = itertools.count(123_000)
        pages = [self.page(n, page, ids) for n, page in enumerate(self.pages)]
        parts = {"wiki1": pages[:3], "wiki2": pages[3:8], "wiki3": pages[8:-1], "today": pages[-1:]}
        for part, own in parts.items():
            (folder / f"{part}.xml").write_text(f"<mediawiki>{''.join(own)}</mediawiki>")
        (folder / "Posts.xml").write_text(
            f"<posts>{''.join(map(self.question, range(999)))}</posts>"
        )
        chain = "".join(
            f'<version id="v{n}" delta="{n % 7 - 2}"'
            + (f' tag="t{n}">' if n % 1000 == 1 else ">")
            + (f'<version id="bb{n}" delta="1"/>' if n % 500 == 0 else "")
            for n in range(1, CHAIN_DEPTH + 1)
        )
        (folder / "chain.xml").write_text(chain + "</version>" * CHAIN_DEPTH)

    @staticmethod
    def page(number: int, revisions: list[Row], ids: Iterable[int]) -> str:
        history = "".join(
            f"<revision><id>{id}</id><timestamp>{2005 + min(n, 19)}-06-01T00:00:00Z</timestamp>"
            f"<contributor><username>{r['editor']}</username></contributor>"
            f"<text bytes='{len(r['text'])}'>{r['text']}</text><sha1>h{r['sha1']}</sha1></revision>"
            for (n, r), id in zip(enumerate(revisions), ids)
        )
        return f"<page><title>Page {number}</title>{history}</page>"

    @staticmethod
    def question(n: int) -> str:
        return (
            f'<row Id="{2 * n}" PostTypeId="1" AcceptedAnswerId="{2 * n + 1}"'
            f' Tags="&lt;a{n % 9}&gt;&lt;b&gt;" CreationDate="2020-01-01T00:00:00.000" />'
            f'<row Id="{2 * n + 1}" PostTypeId="2" CreationDate="2020-01-01T00:0{n % 9}:00.000" />'
        )

    def answers(self) -> dict[str, list[list[Any]]]:
        """By task, the rows in any order, for the queries that the first release refused."""
        return {**self.answers_on_comments(), **self.answers_of_joins(), **self.answers_on_wiki()}

    def answers_on_comments(self) -> dict[str, list[list[Any]]]:
        rows = self.comments
        scores = [c["score"] for c in rows]
        by_author = grouped(rows, lambda c: c["author"])
        keyword = re.compile(r"\bvaccin(e|es|ation)\b", re.I)
        return {
            "comments per month": counted(f"{moment(c):%Y-%m}" for c in rows),
            "keyword share by month": [
                [month, statistics.fmean(bool(keyword.search(c["body"])) for c in own)]
                for month, own in grouped(rows, lambda c: moment(c).month).items()
            ],
            "bigrams": counted(
                " ".join(pair)
                for c in rows
                if c["subreddit"] == "science"
                for pair in itertools.pairwise(c["body"].split(" "))
            ),
            "stddev": [[statistics.stdev(scores)]],
            "correlation": [[statistics.correlation(scores, [len(c["body"]) for c in rows])]],
            "log bins": counted(len(str(score)) - 1 for score in scores if score > 0),
            "gap between an author's comments (lag)": [
                [author, later - earlier]
                for author, own in by_author.items()
                for earlier, later in itertools.pairwise(sorted(c["created_utc"] for c in own))
            ],
            "weekday x hour": counted((moment(c).isoweekday(), moment(c).hour) for c in rows),
            "subreddit overlap pairs": counted(
                pair
                for author, own in by_author.items()
                if author != "[deleted]"
                for pair in itertools.combinations(sorted({c["subreddit"] for c in own}), 2)
            ),
            "max breadth (already nested)": [[t["id"], breadth(t)] for t in self.threads.values()],
        }

    def answers_of_joins(self) -> dict[str, list[list[Any]]]:
        rows = self.comments
        by_id = {"t1_" + c["id"]: c for c in rows}
        replies = [(c, by_id[c["parent_id"]]) for c in rows if c["parent_id"] in by_id]
        countries = {u["name"]: u["country"] for u in self.users}
        domains = {"t3_" + s["id"]: s["domain"] for s in self.links}
        return {
            "who replies to whom (flat)": counted((c["author"], p["author"]) for c, p in replies),
            "median reply latency by subreddit (flat)": [
                [name, statistics.median(c["created_utc"] - p["created_utc"] for c, p in own)]
                for name, own in grouped(replies, lambda pair: pair[0]["subreddit"]).items()
            ],
            "join to users: mean score by country": [
                [country, statistics.fmean(c["score"] for c in own)]
                for country, own in grouped(rows, lambda c: countries.get(c["author"])).items()
                if country
            ],
            "join to submissions: comments by domain": counted(domains[c["link_id"]] for c in rows),
            "SE time to accepted answer": [[240]],
        }

    def answers_on_wiki(self) -> dict[str, list[list[Any]]]:
        edits = [(n, r) for n, page in enumerate(self.pages) for r in page]
        return {
            "reverts, page of 5,000 revisions": [
                [len(edits) - len({(n, r["sha1"]) for n, r in edits})]
            ],
            "pages per editor": [
                [editor, len(own), len({n for n, _ in own})]
                for editor, own in grouped(edits, lambda edit: edit[1]["editor"]).items()
            ],
            "wiki links": [
                [link]
                for page in self.pages
                for link in re.findall(r"\[\[(.*?)]]", page[-1]["text"])
            ],
            "word count with a 300 KB revision": [
                [str(id), len(r["text"].split())] for id, (_, r) in enumerate(edits, 123_000)
            ],
        }
