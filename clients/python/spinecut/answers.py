"""The API's replies as Python values. A number is never a float."""

import html
from dataclasses import dataclass, field
from decimal import Decimal, InvalidOperation
from typing import Any

Json = dict[str, Any]
Scalar = Decimal | str | bool | None

_SHOWN_ROWS = 50
_SHOWN_CHARACTERS = 200


@dataclass(frozen=True)
class Node:
    """A node of the document. `text` is the start of its string value.

    With `cut`, the text or an attribute was cut short and ends in an added "…". A JSON array or
    object has its JSON text. `json_type` is "" in XML.
    """

    position: int
    depth: int
    kind: str
    name: str
    attributes: dict[str, str]
    text: str
    json_type: str = ""
    cut: bool = False

    @property
    def value(self) -> Scalar:
        """A JSON number, Boolean or null as such, and otherwise the text."""
        return _scalar(self.text, "empty" if self.json_type == "null" else self.json_type)


Cell = Scalar | Node
Row = dict[str, Cell]


@dataclass(frozen=True)
class Table:
    """One page of a sequence: the rows from `offset` on, of `total` in all."""

    columns: list[str]
    rows: list[Row]
    offset: int
    total: int

    def _repr_html_(self) -> str:
        """What a notebook shows."""
        shown = self.rows[:_SHOWN_ROWS]
        lines = ["".join(f"<th>{_html(name)}</th>" for name in self.columns)]
        lines += ["".join(f"<td>{_html(cell)}</td>" for cell in row.values()) for row in shown]
        body = "".join(f"<tr>{line}</tr>" for line in lines)
        return f"<table>{body}</table><p>{len(shown):,} of {self.total:,} rows</p>"


@dataclass(frozen=True)
class Result:
    """A finished query. `stats` is as the API gives it, as is a scalar date's `column_type`.

    `versions` has the name and number of its own version, and of those that it named.
    `analysis` is the API's too, and only `Client.analyze` gives one.
    """

    id: str
    document: str
    version: int
    answer: Scalar | Table
    hints: list[str]
    stats: Json
    column_type: str = ""
    versions: tuple[tuple[str, int], ...] = ()
    analysis: Json | None = None

    def _repr_html_(self) -> str:
        answer = self.answer
        shown = answer._repr_html_() if isinstance(answer, Table) else f"<pre>{_html(answer)}</pre>"
        return shown + "".join(f"<p>{html.escape(hint)}</p>" for hint in self.hints)


def _html(cell: Cell) -> str:
    if isinstance(cell, Node):
        attributes = "".join(f' {name}="{value}"' for name, value in cell.attributes.items())
        is_tagged = cell.kind == "element" and not cell.json_type
        cell = f"<{cell.name}{attributes}>{cell.text}" if is_tagged else cell.text
    text = "" if cell is None else str(cell)
    return html.escape(text if len(text) <= _SHOWN_CHARACTERS else text[:_SHOWN_CHARACTERS] + "…")


@dataclass(frozen=True)
class SkippedLines:
    """How many lines an ingest left out, what was wrong with the first, and where they were.

    `first` has the source and the line of up to 100. The source is "" if there was only one.
    """

    count: int = 0
    cause: str = ""
    first: tuple[tuple[str, int], ...] = ()


@dataclass(frozen=True)
class Version:
    """A stored version of a document."""

    document: str
    version: int
    format: str
    nodes: int
    depth: int
    chunks: int
    source_bytes: int
    stored_bytes: int
    skipped_lines: SkippedLines = SkippedLines()
    # If it was made from another document: the version that was read, and how many rows.
    source_version: int | None = None
    rows: int | None = None
    # How many nested rows named a parent that wasn't there.
    orphans: int | None = None
    # Advice on the query that has just made it.
    hints: tuple[str, ...] = field(default=(), compare=False)
    # From an ingest of CSV: each column's type, unless it has only nulls.
    columns: dict[str, str] = field(default_factory=dict, compare=False)


def read_version(reply: Json) -> Version:
    same = {
        key: reply[key] for key in ("document", "version", "format", "nodes", "depth", "chunks")
    }
    if skipped := reply.get("skippedLines"):
        first = tuple((each.get("source", ""), each["line"]) for each in skipped["first"])
        same["skipped_lines"] = SkippedLines(skipped["count"], skipped["cause"], first)
    same |= {key: reply.get(key) for key in ("rows", "orphans")}
    same |= {"source_version": reply.get("sourceVersion"), "hints": tuple(reply.get("hints", ()))}
    same["columns"] = reply.get("columns", {})
    return Version(**same, source_bytes=reply["sourceBytes"], stored_bytes=reply["storedBytes"])


@dataclass(frozen=True)
class Update:
    """What an update has changed, or would."""

    # The nodes that it named for deletion, without those inside them, and those given a value.
    deleted: int
    replaced: int
    # The version in which it chose them.
    source_version: int
    # None after a dry run.
    saved: Version | None
    hints: tuple[str, ...] = field(default=(), compare=False)


def read_update(reply: Json) -> Update:
    saved = read_version(reply) if "version" in reply else None
    hints = tuple(reply.get("hints", ()))
    return Update(reply["deleted"], reply["replaced"], reply["sourceVersion"], saved, hints)


def read_result(reply: Json) -> Result:
    kind, answer = reply["type"], reply["answer"]
    return Result(
        reply["id"],
        reply["document"],
        reply["version"],
        _table(answer) if kind == "table" else _scalar(answer, kind),
        reply["hints"],
        reply["stats"],
        reply.get("columnType", ""),
        tuple((read["document"], read["version"]) for read in reply.get("versions", [reply])),
        reply.get("analysis"),
    )


def _table(page: Json) -> Table:
    columns = page["columns"]
    types = page.get("cellTypes") or [page["types"]] * len(page["rows"])
    rows = [
        dict(zip(columns, map(_cell, cells, kinds), strict=True))
        for cells, kinds in zip(page["rows"], types, strict=True)
    ]
    return Table(columns, rows, page["offset"], page["total"])


def _cell(cell: Json | str | None, kind: str) -> Cell:
    return read_node(cell) if isinstance(cell, dict) else _scalar(cell, kind)


def read_node(cell: Json) -> Node:
    return Node(
        int(cell["position"]),
        int(cell["depth"]),
        **{key: cell[key] for key in ("kind", "name", "attributes", "text")},
        json_type=cell.get("jsonType", ""),
        cut=cell.get("cut", False),
    )


def read_number(text: str) -> Decimal | str:
    """JSON allows exponents that no Decimal can hold. Such a number stays text, as in a query."""
    try:
        return Decimal(text)
    except InvalidOperation:
        return text


def _scalar(text: str | None, kind: str) -> Scalar:
    if text is None or kind == "empty":
        return None
    if kind == "number":
        return read_number(text)
    return text == "true" if kind == "boolean" else text
