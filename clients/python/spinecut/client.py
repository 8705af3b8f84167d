"""The operations that a user calls."""

import base64
import hashlib
import json
import math
import os
import re
import secrets
import ssl
import time
import uuid
import warnings
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import replace
from http.client import HTTPResponse
from itertools import chain
from typing import TYPE_CHECKING, BinaryIO, Literal, cast, TypeVar
from urllib.parse import quote, urlencode

from .activity import Activity, crc32c
from .admin import Administration
from .answers import (
    Json,
    Node,
    Result,
    Row,
    Scalar,
    Table,
    Update,
    Version,
    read_result,
    read_update,
    read_version,
)
from .backups import BackupTarget
from .coordinator import Coordinator, Request
from .downloads import ResumingCopy, file_of_scalar, ranges, write_all
from .errors import HintWarning, SpinecutError
from .failover import Failover
from .holds import holding, start_hold
from .parameters import Parameters, to_json
from .source import Content, Form, Source, open_sources, remote_urls
from .writes import UPLOAD_HEADER, call_off, calling_off, telling_id

if TYPE_CHECKING:
    from pandas import DataFrame
    from pyarrow import Table as ArrowTable

_T = TypeVar("_T")
_OVERTAKEN_SECONDS = 60
_WAIT_MILLIS = 1000
_PAGE_ROWS = 10_000
# Formats that are stored as JSON Lines.
_TABLES = ("csv", "parquet")
_RELEASE_PATIENCE_SECONDS = 5.0
# Lets the cluster say that the time is up, and stop the query.
_TIMEOUT_GRACE_SECONDS = 1.0
# An upload's activity ends this wait long before.
_INGEST_SILENCE_SECONDS = 7 * 86_400.0
# Before these replies the cluster may have to run a query.
_DOWNLOAD_SILENCE_SECONDS = 60.0
_SUBTREES_SILENCE_SECONDS = 3_600.0
_LISTING_SILENCE_SECONDS = 120.0


class Client:
    """Calls a cluster. One client serves any number of threads, and needs no closing.

    A failed request raises `SpinecutError`. One that may yet succeed is first retried under the
    same ID, on each coordinator in turn, until `patience` seconds after its first failure.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        token: str,
        *,
        ca: str | os.PathLike[str] | None = None,
        patience: float = 30,
    ) -> None:
        """`urls` is a list, or is separated by commas. `ca` is the cluster's ca.pem."""
        token = token.strip()
        if not (token.isascii() and token.isprintable()):
            raise ValueError("the token has a character that no token has")
        tls = ssl.create_default_context(cafile=None if ca is None else os.fspath(ca))
        listed = urls.split(",") if isinstance(urls, str) else urls
        self._cluster = Failover([Coordinator(url, token, tls) for url in listed], patience)

    @classmethod
    def from_environment(cls) -> "Client":
        """Reads SPINECUT_URL, SPINECUT_TOKEN, SPINECUT_CA and SPINECUT_RETRY_SECONDS."""
        return cls(
            os.environ["SPINECUT_URL"],
            os.environ["SPINECUT_TOKEN"],
            ca=os.environ.get("SPINECUT_CA") or None,
            patience=float(os.environ.get("SPINECUT_RETRY_SECONDS") or 30),
        )

    def ingest(
        self,
        document: str,
        source: Content | Sequence[Content],
        *,
        format: str | None = None,
        dtd: bytes | None = None,
        id: str | None = None,
        if_version: int | None = None,
        skip_bad_lines: bool = False,
        append: bool = False,
        under: str | None = None,
        drop_root_attributes: bool = False,
        header: bool | None = None,
        skip: int | None = None,
        skip_last: int | None = None,
        delimiter: str | None = None,
        decimal: str | None = None,
        null: str | Sequence[str] = (),
        types: Mapping[str, str] | None = None,
    ) -> Version:
        """Stores a path's file, bytes, a binary file, a DataFrame or a list of them as a version.

        One `id` makes one version. `skip_bad_lines` leaves out malformed lines of JSON Lines or
        CSV, which the version's `skipped_lines` then reports. `append` adds what is in the
        source's root to the latest version: to its root, or to what the query `under` selects.
        Strings that start with s3:// or https:// are fetched by the cluster's workers.
        `drop_root_attributes` lets an XML root that is left out lose its attributes.

        The rest is for CSV: whether it has a `header`, lines to `skip` at its start and end, words
        for `null`, and `types` of columns, each "string", "number" or "boolean".
        """
        if under is not None and not append:
            raise ValueError("under needs append=True")
        given: Json = {
            "skipBadLines": skip_bad_lines or None,
            "dropRootAttributes": drop_root_attributes or None,
            "header": header,
            "skip": skip,
            "skipLast": skip_last,
            "delimiter": delimiter,
            "decimal": decimal,
            "null": [null] if isinstance(null, str) else list(null) or None,
            "type": [f"{column}={kind}" for column, kind in (types or {}).items()] or None,
        }
        options = {name: value for name, value in given.items() if value is not None}
        if urls := remote_urls(source):
            order: Json = {"sources": urls, "format": format} | options
            order |= {"append": append, "under": under}
            if dtd is not None:
                order["dtd"] = base64.b64encode(dtd).decode()
            return self._fetch_sources(document, order, id, if_version)
        with ExitStack() as cleanup:
            content = open_sources(source, cleanup, format)
            format = format or content.format
            prefix = dtd or b""
            version = self._ingest(
                document, content, format, prefix, id, if_version, options, append, under
            )
        return version

    def _fetch_sources(
        self, document: str, order: Json, id: str | None, if_version: int | None
    ) -> Version:
        headers = {} if if_version is None else {"If-Match": str(if_version)}
        body = json.dumps(order).encode()
        headers |= {"Content-Type": "application/json", "Content-Length": str(len(body))}

        def begin(key: str) -> Json:
            headers["Idempotency-Key"] = _checked_id(key)
            path = _path("documents", document, "fetch", "begin")
            listing = Request("POST", path, headers, lambda: body, _LISTING_SILENCE_SECONDS)
            return self._cluster.send(listing)

        status = _under(id, begin)
        activity = Activity(self._cluster, status, status.get("totalBytes", 0))
        request = Request(
            "POST",
            _path("documents", document, "fetch"),
            headers | {UPLOAD_HEADER: status["upload"]},
            lambda: activity.counting([body]),
            silence=_INGEST_SILENCE_SECONDS,
            has_stopped=activity.has_stopped,
        )
        with self._writing(document, request, id):
            return read_version(self._cluster.send(request))

    def _ingest(
        self,
        document: str,
        content: Source | Form,
        format: str,
        prefix: bytes,
        id: str | None,
        if_version: int | None,
        options: Json,
        append: bool,
        under: str | None,
    ) -> Version:
        in_url: Json = {k: json.dumps(v) if isinstance(v, bool) else v for k, v in options.items()}
        action = ["append"] if append else []
        path = _path(
            "documents",
            document,
            *action,
            format=format,
            dtdBytes=len(prefix) or None,
            under=under,
            **in_url,
        )
        identity = {} if if_version is None else {"If-Match": str(if_version)}
        stored = "jsonl" if format.lower() in _TABLES else format
        upload = {"document": document, "format": stored, "dtdCrc32c": crc32c(prefix)}
        if prefix:
            upload["dtdSha256"] = hashlib.sha256(prefix).hexdigest()
        if under is not None:
            upload["under"] = under
        if "dropRootAttributes" in options:
            upload["dropRootAttributes"] = "true"

        def begin(key: str) -> Json:
            identity["Idempotency-Key"] = _checked_id(key)
            target = f"{'/'.join(['/v1/uploads', *action])}?{urlencode(upload)}&size={content.size}"
            return self._cluster.send(Request("POST", target, identity))

        if options.keys() - {"skipBadLines", "dropRootAttributes"}:
            self._require_table_options(document)
        status = _under(id, begin)
        activity = Activity(self._cluster, status, content.size)
        was_sent = False

        def body() -> Iterator[bytes]:
            nonlocal was_sent
            yield from activity.counting(chain([prefix], content.blocks()))
            was_sent = True

        identity[UPLOAD_HEADER] = status["upload"]
        length = str(len(prefix) + content.size)
        request = Request(
            "POST" if append else "PUT",
            path,
            identity | {"Content-Type": content.content_type, "Content-Length": length},
            body,
            silence=_INGEST_SILENCE_SECONDS,
            has_stopped=activity.has_stopped,
        )
        with self._writing(document, request, id):
            try:
                return read_version(self._cluster.send(request))
            except SpinecutError as error:
                # A retry can't read the source, but an earlier request had all of it.
                if error.code != "CANNOT_READ" or not was_sent:
                    raise
                if (version := call_off(self._cluster, status["upload"])) is None:
                    raise
                if id is None:
                    return version
                message = f"{error.message}. But this ID made version {version.version}"
                raise SpinecutError(
                    "SOURCE_CHANGED", f"{message}, and that is stored", False
                ) from error

    def _require_table_options(self, document: str) -> None:
        """Releases before 0.6.0 would pass over them. This route came with the options."""
        try:
            self._cluster.send(
                Request("GET", _path("documents", document, "columns", format="xml"))
            )
        except SpinecutError as error:
            if error.code != "NO_SUCH_ROUTE":
                raise
            message = "the options for tables need a cluster of release 0.6.0 or later"
            raise SpinecutError("OLDER_NODES", message, False, error.status) from error

    @contextmanager
    def _writing(self, document: str, request: Request, id: str | None) -> Iterator[None]:
        """After Ctrl-C, only a caller who has chosen the ID can resume the upload."""
        unwanted = request.headers if id is None else {}
        with telling_id(request.headers["Idempotency-Key"]):
            with calling_off(self._cluster, document, unwanted):
                yield

    def query(
        self,
        document: str,
        text: str,
        *,
        version: int | None = None,
        parameters: Parameters | None = None,
        id: str | None = None,
        limit: int = 1000,
        timeout: float | None = None,
        on_progress: Callable[[Json], object] | None = None,
        reuse: bool = True,
        projections: bool = True,
    ) -> Result:
        """Waits for a scalar, or for the first page of a table. Ctrl-C cancels the query.

        `timeout` is in seconds. `on_progress` is given the API's progress about once a second.
        `parameters` has the values of the external variables. Without `reuse` the query runs even
        if an equal one has the answer, and without `projections` it reads only the document itself.
        """
        body = _body(document, text, version, parameters, limit)

        def ask(chosen: str) -> Result:
            end = (
                time.monotonic()
                + (math.inf if timeout is None else timeout)
                + _TIMEOUT_GRACE_SECONDS
            )
            try:
                return self._submit(
                    chosen, body, on_progress, False, timeout, reuse, projections=projections
                )
            except SpinecutError as error:
                if id is None and error.code == "DEADLINE_EXCEEDED":
                    # Nobody will ask again under this ID, which would keep its version for a week.
                    with suppress(SpinecutError):
                        cancel = Request("DELETE", _path("queries", chosen), deadline=end)
                        self._cluster.send(cancel, 0)
                raise

        return _under(id, ask)

    def nest(
        self,
        document: str,
        into: str,
        *,
        rows: str,
        id: str,
        parent: str,
        children: str | None = None,
        version: int | None = None,
        request_id: str | None = None,
        if_version: int | None = None,
        on_progress: Callable[[Json], object] | None = None,
    ) -> Version:
        """Stores as `into` the tree that a document's flat rows describe. Ctrl-C calls it off.

        `rows` selects them, and the expressions `id` and `parent` start at each. `children` is the
        key of a JSON row's children. One `request_id` makes one version.
        """
        given = {"rows": rows, "id": id, "parent": parent, "children": children, "version": version}
        members = {key: value for key, value in given.items() if value is not None}
        body = to_json({"document": document} | members)
        return read_version(
            _under(
                request_id,
                lambda key: self._derive(into, "from-rows", body, key, if_version, on_progress),
            )
        )

    def query_into(
        self,
        document: str,
        text: str,
        into: str,
        *,
        version: int | None = None,
        parameters: Parameters | None = None,
        id: str | None = None,
        if_version: int | None = None,
        on_progress: Callable[[Json], object] | None = None,
    ) -> Version:
        """Stores a query's rows as `into`, without fetching them. One `id` makes one version."""
        body = _body(document, text, version, parameters)
        return read_version(
            _under(
                id, lambda key: self._derive(into, "from-query", body, key, if_version, on_progress)
            )
        )

    def update(
        self,
        document: str,
        text: str,
        *,
        parameters: Parameters | None = None,
        id: str | None = None,
        if_version: int | None = None,
        dry_run: bool = False,
        on_progress: Callable[[Json], object] | None = None,
    ) -> Update:
        """Deletes nodes or replaces their values, as a new version. One `id` makes one version.

        `text` has the XQuery Update Facility's `delete` and `replace value of`. A dry run checks
        and counts them, and stores nothing.
        """
        given = {"parameters": parameters} if parameters else {}
        body = to_json({"query": text, "dryRun": dry_run} | given)
        return read_update(
            _under(
                id, lambda key: self._derive(document, "update", body, key, if_version, on_progress)
            )
        )

    def _derive(
        self,
        into: str,
        action: str,
        body: str,
        id: str,
        if_version: int | None,
        on_progress: Callable[[Json], object] | None,
    ) -> Json:
        headers = {"Content-Type": "application/json", "Idempotency-Key": _checked_id(id)}
        if if_version is not None:
            headers["If-Match"] = str(if_version)
        begin = Request("POST", _path("documents", into, action, "begin"), headers, body.encode)
        work = replace(begin, path=_path("documents", into, action, wait=_WAIT_MILLIS))
        try:
            headers[UPLOAD_HEADER] = self._cluster.send(begin)["upload"]
        except SpinecutError as error:
            if error.code != "NO_SUCH_ROUTE":  # Release 0.4.0 lacks it.
                raise
        deadlines: dict[str, float] = {}
        with telling_id(id), calling_off(self._cluster, into, headers):
            while "progress" in (reply := self._cluster.send(work, deadlines=deadlines)):
                headers[UPLOAD_HEADER] = reply["upload"]
                if on_progress:
                    on_progress(reply["progress"])
        return reply

    def scalar(
        self,
        document: str,
        text: str,
        *,
        version: int | None = None,
        parameters: Parameters | None = None,
    ) -> Scalar:
        """The answer to a query that gives at most one value, such as a count."""
        result = self.query(document, text, version=version, parameters=parameters, limit=1)
        _warn_of_hints(result)
        if isinstance(result.answer, Table):
            raise TypeError("the query gives a sequence: read it with rows()")
        return result.answer

    def rows(
        self,
        document: str,
        text: str,
        *,
        version: int | None = None,
        parameters: Parameters | None = None,
        page_size: int = _PAGE_ROWS,
        whole: bool = False,
    ) -> Iterator[Row]:
        """Every row of the answer, all from one version. Later pages are fetched as they are read.

        A scalar is one row with the column `value`, and an empty sequence has no rows. With
        `whole`, nodes have all of their attributes' values, and a leaf all of its text.
        """
        if page_size < 1:
            raise ValueError("page_size is at least 1")
        body = _body(document, text, version, parameters, page_size)
        result = _under(None, lambda id: self._submit(id, body, hold=True))
        _warn_of_hints(result)
        if not isinstance(result.answer, Table):
            return iter([] if result.answer is None else [{"value": result.answer}])
        rows = self._rows_from(result.answer, result.id, page_size, whole)
        if len(result.answer.rows) == result.answer.total and not whole:
            return rows
        return holding(rows, self._hold(result.id))

    def frame(
        self,
        document: str,
        text: str,
        *,
        version: int | None = None,
        parameters: Parameters | None = None,
        decimals: bool = False,
    ) -> "DataFrame":
        """Every row in a pandas DataFrame, with whole values and typed columns.

        Numbers with a fraction are floats, or with `decimals` exact.
        """
        from .frames import to_frame

        return to_frame(*self._arrow(document, text, version, parameters), decimals)

    def arrow(
        self,
        document: str,
        text: str,
        *,
        version: int | None = None,
        parameters: Parameters | None = None,
    ) -> "ArrowTable":
        """Every row in a pyarrow Table, whose types lose nothing."""
        return self._arrow(document, text, version, parameters)[0]

    def download(
        self,
        document: str,
        text: str,
        out: BinaryIO,
        *,
        format: Literal["csv", "jsonl", "arrow", "parquet"] = "csv",
        version: int | None = None,
        parameters: Parameters | None = None,
    ) -> None:
        """Writes every row to a binary file, however many there are. A scalar is one row."""
        body = _body(document, text, version, parameters, 0)
        result = _under(None, lambda id: self._submit(id, body, store=True))
        _warn_of_hints(result)
        if not isinstance(result.answer, Table):
            return write_all(out, file_of_scalar(result.answer, result.column_type, format))
        with self._stored(result.id) as stored:
            if format == "parquet":  # It can't be joined from ranges.
                path = _path("queries", result.id, "rows", format=format)
                request = Request("GET", path, silence=_DOWNLOAD_SILENCE_SECONDS)
                return self._copy(request, ResumingCopy(out))
            for part in self._download(stored, format):
                write_all(out, part)

    def export(
        self,
        document: str,
        out: BinaryIO,
        *,
        path: str | None = None,
        version: int | None = None,
        parameters: Parameters | None = None,
    ) -> None:
        """Writes a version to a binary file, or the elements that the query `path` selects."""
        copy = ResumingCopy(out)

        def wanted() -> int | None:
            return copy.version if version is None else version

        if path is not None:
            request = _with_json("POST", "/v1/export", _body(document, path, None, parameters))
            request = _with_member(request, "version", wanted)
            request = replace(request, silence=_SUBTREES_SILENCE_SECONDS)
        elif parameters:
            raise ValueError("parameters are for the query of path=")
        else:
            request = Request(
                "GET",
                lambda: _path("documents", document, "content", version=wanted()),
                silence=_DOWNLOAD_SILENCE_SECONDS,
            )
        copy.headers.update(request.headers)
        request = replace(request, headers=copy.headers)
        while True:
            try:
                return self._copy(request, copy)
            except SpinecutError as error:
                if error.code != "NO_SUCH_VERSION" or wanted() == version:
                    raise
                copy.version = None  # The latest may still start the same.

    def _copy(self, request: Request, copy: ResumingCopy) -> None:
        """Patience is for failures with no progress between them."""
        while True:
            copied = copy.size
            try:
                return self._cluster.receive(request, copy)
            except SpinecutError as error:
                if not error.retryable or copy.size == copied:
                    raise

    def page(self, id: str, offset: int, limit: int = 1000, *, whole: bool = False) -> Table:
        """Another page of a query's table. Large rows make it shorter than `limit`."""
        path = _path("queries", id, offset=offset, limit=limit, whole="true" if whole else None)
        answer = read_result(self._finish(Request("GET", path), None)).answer
        if not isinstance(answer, Table):
            raise TypeError("the query gives a scalar, which has no pages")
        return answer

    def cancel(self, id: str) -> bool:
        """Cancels a query. False means that it had already ended."""
        reply = self._cluster.send(Request("DELETE", _path("queries", id)))
        return bool(reply["state"] == "cancelled")

    def explain(
        self,
        text: str,
        *,
        document: str | None = None,
        parameters: Parameters | None = None,
        verbose: bool = False,
    ) -> str:
        """The plan of a query, on a document's latest version or on any, without running it."""
        given = {"query": text, "document": document, "parameters": parameters or None}
        body = to_json({key: value for key, value in given.items() if value is not None})
        path = "/v1/explain?verbose=true" if verbose else "/v1/explain"
        return str(self._cluster.send(_with_json("POST", path, body))["plan"])

    def analyze(
        self,
        document: str,
        text: str,
        *,
        version: int | None = None,
        parameters: Parameters | None = None,
        projections: bool = True,
    ) -> Result:
        """Runs a query. `analysis["text"]` tells what each step took, and for which clauses."""
        body = _body(document, text, version, parameters)
        return _under(
            None, lambda id: self._submit(id, body, projections=projections, analyze=True)
        )

    def documents(self) -> list[Version]:
        """The latest version of each document."""
        reply = self._cluster.send(Request("GET", "/v1/documents"))
        return [read_version(each) for each in reply["documents"]]

    def describe(self, document: str, *, version: int | None = None) -> Json:
        """A version's names and depths, as the API gives them."""
        return self._cluster.send(Request("GET", _path("documents", document, version=version)))

    def projections(self, document: str, *, wait: bool = False) -> list[Json]:
        """A document's projections, as the API gives them.

        `wait` lasts until none is pending and the guesses that follow an ingest have been made.
        """
        request = Request("GET", _path("documents", document, "projections"))
        while True:
            reply = self._cluster.send(request)
            listed: list[Json] = reply["projections"]
            busy = reply.get("guessing") or any(each["state"] == "pending" for each in listed)
            if not wait or not busy:
                return listed
            time.sleep(_WAIT_MILLIS / 1000)

    def add_projection(self, document: str, rows: str, key: str) -> Json:
        """Asks for a projection of the rows on a path, by a key that starts at a row."""
        path = _path("documents", document, "projections", ticket=self._ticket())
        return self._cluster.send(_with_json("POST", path, json.dumps({"rows": rows, "key": key})))

    def drop_projection(self, document: str, id: str) -> None:
        path = _path("documents", document, "projections", id, ticket=self._ticket())
        self._cluster.send(Request("DELETE", path))

    def backups(
        self, target: str | os.PathLike[str], *, on_progress: Callable[[Json], object] | None = None
    ) -> BackupTarget:
        """The backups in a folder on this machine, or under an s3:// prefix."""
        return BackupTarget(self._cluster, target, on_progress)

    def purge(
        self, document: str, *, on_progress: Callable[[Json], object] | None = None
    ) -> list[str]:
        """Erases all but a document's latest version, or after its removal all of it.

        Returns the nodes that are down, and so have yet to follow.
        """
        reply = self._begin_purge(document)
        while "stage" in reply:
            if on_progress:
                on_progress(reply)
            path = _path("documents", document, "purge", "wait", wait=_WAIT_MILLIS)
            reply = self._cluster.send(Request("POST", path))
        return list(reply["pending"])

    def _begin_purge(self, document: str) -> Json:
        """An append may overtake a ticket. No copy of that request can act, so it takes another."""
        deadline = time.monotonic() + _OVERTAKEN_SECONDS
        while True:
            path = _path("documents", document, "purge", ticket=self._ticket(), wait=0)
            try:
                return self._cluster.send(Request("POST", path))
            except SpinecutError as refusal:
                if refusal.code != "REQUEST_OVERTAKEN" or time.monotonic() > deadline:
                    raise

    def _ticket(self) -> str:
        """Makes a change safe to send again."""
        return str(self._cluster.send(Request("GET", "/v1/ticket"))["ticket"])

    @property
    def admin(self) -> Administration:
        """Tokens, and other users' queries."""
        return Administration(self._cluster, self._ticket)

    def status(self) -> Json:
        """The cluster's health, as the API gives it."""
        return self._cluster.send(Request("GET", "/v1/status"))

    def _submit(
        self,
        id: str,
        body: str,
        on_progress: Callable[[Json], object] | None = None,
        store: bool = False,
        timeout: float | None = None,
        reuse: bool = True,
        hold: bool = False,
        projections: bool = True,
        analyze: bool = False,
    ) -> Result:
        flags = {"store": "true" if store else None, "reuse": None if reuse else "false"}
        flags["projections"] = None if projections else "false"
        flags["analyze"] = "true" if analyze else None
        path = _path("queries", id, hold="true" if hold else None, wait=_WAIT_MILLIS, **flags)
        request = _with_json("PUT", path, body)
        if timeout is not None:
            request = _with_timeout(request, timeout)
        try:
            return read_result(self._finish(request, on_progress))
        except KeyboardInterrupt:
            self._try_to_delete(_path("queries", id), patience=0)
            raise

    def _finish(self, request: Request, on_progress: Callable[[Json], object] | None) -> Json:
        deadlines: dict[str, float] = {}
        while (reply := self._cluster.send(request, deadlines=deadlines))["state"] == "running":
            if on_progress:
                on_progress(reply["progress"])
        return reply

    def _arrow(
        self, document: str, text: str, version: int | None, parameters: Parameters | None
    ) -> tuple["ArrowTable", list[str]]:
        """The table, and the API's type of each column."""
        from .frames import of_scalar, read_stream

        body = _body(document, text, version, parameters, 0)
        result = _under(None, lambda id: self._submit(id, body, store=True))
        _warn_of_hints(result, depth=2)
        if not isinstance(result.answer, Table):
            return of_scalar(result.answer, result.column_type), ["decimal"]
        with self._stored(result.id) as stored:
            table = read_stream(b"".join(self._download(stored, "arrow")))
            return table, [column["type"] for column in stored["columns"]]

    @contextmanager
    def _stored(self, id: str) -> Iterator[Json]:
        """Has every row stored, and describes them. Afterwards the cluster may delete them."""
        end_hold = self._hold(id)
        try:
            yield self._finish(
                Request("GET", _path("queries", id, "result", wait=_WAIT_MILLIS)), None
            )
        finally:
            end_hold()
            self._release(id)

    def _hold(self, id: str) -> Callable[[], None]:
        return start_hold(self._cluster, Request("GET", _path("queries", id, hold="true")))

    def _download(self, stored: Json, format: str) -> Iterator[bytes]:
        """The parts of a file with every row."""

        def fetch(offset: int, limit: int) -> bytes:
            heading = "false" if offset else "true"
            path = _path(
                "queries",
                stored["id"],
                "rows",
                format=format,
                offset=offset,
                limit=limit,
                heading=heading,
            )
            request = Request("GET", path, silence=_DOWNLOAD_SILENCE_SECONDS)
            return self._cluster.receive(request, HTTPResponse.read)

        return ranges(stored, fetch)

    def _release(self, id: str) -> None:
        """Deletes a query's stored rows. If that fails, they expire in an hour."""
        self._try_to_delete(_path("queries", id, "result"), _RELEASE_PATIENCE_SECONDS)

    def _try_to_delete(self, path: str, patience: float) -> None:
        with suppress(SpinecutError):
            self._cluster.send(Request("DELETE", path), patience)

    def _rows_from(self, page: Table, id: str, page_size: int, whole: bool) -> Iterator[Row]:
        first = page
        cells = (cell for row in page.rows for cell in row.values())
        if whole and any(isinstance(cell, Node) and cell.cut for cell in cells):
            page = self.page(id, page.offset, page_size, whole=True)
        yield from page.rows
        while (end := page.offset + len(page.rows)) < page.total:
            page = self.page(id, end, page_size, whole=whole)
            yield from page.rows
        if page is not first:
            self._release(id)


def _new_id() -> str:
    """A UUID of version 7: a restored catalog takes only IDs that show they are newer than it."""
    millis = time.time_ns() // 1_000_000
    random_bits = secrets.randbits(12) << 64 | secrets.randbits(62)
    return str(uuid.UUID(int=millis << 80 | 7 << 76 | 2 << 62 | random_bits))


def _warn_of_hints(result: Result, depth: int = 1) -> None:
    """The warnings point at the user's line, which is `depth` calls above the caller's."""
    for hint in result.hints:
        warnings.warn(hint, HintWarning, stacklevel=2 + depth)


def _under(id: str | None, work: Callable[[str], _T]) -> _T:
    """Without an ID this makes one, and another if a restored catalog asks for a prefix."""
    try:
        return work(_new_id() if id is None else id)
    except SpinecutError as error:
        prefix = re.search(r"'(r[0-9]+-)'", error.message)
        if id is not None or error.code != "ID_PREDATES_RESTORE" or not prefix:
            raise
    return work(prefix[1] + _new_id())


def _checked_id(id: str) -> str:
    """The cluster refuses it just so, but a header can't carry every string there."""
    if not (id.isascii() and id.isprintable()):
        raise SpinecutError("BAD_NAME", f"{id!r} has a character that no ID has", False)
    return id


def _body(
    document: str,
    text: str,
    version: int | None,
    parameters: Parameters | None,
    limit: int | None = None,
) -> str:
    """Its JSON is written once for all attempts, since a generator gives its items only once."""
    given = {"version": version, "parameters": parameters or None, "limit": limit}
    members = {key: value for key, value in given.items() if value is not None}
    return to_json({"document": document, "query": text} | members)


def _path(collection: str, name: str, *below: str, **parameters: str | int | None) -> str:
    if not name.strip("."):
        raise ValueError(f"{name!r} is not a name")
    given = {key: value for key, value in parameters.items() if value is not None}
    return (
        "/".join(["/v1", collection, quote(name, safe=""), *below])
        + f"?{urlencode(given, doseq=True)}"
    )


def _with_timeout(request: Request, seconds: float) -> Request:
    """Each attempt gives the cluster only what is left of the time."""
    end = time.monotonic() + seconds

    def millis() -> int:
        return max(1, round((end - time.monotonic()) * 1000))

    timed = _with_member(request, "timeoutMillis", millis)
    return replace(timed, deadline=end + _TIMEOUT_GRACE_SECONDS)


def _with_member(request: Request, name: str, value: Callable[[], int | None]) -> Request:
    """Adds to a body of JSON what `value` gives at each attempt."""
    plain = cast(bytes, request.body())

    def body() -> bytes:
        now = value()
        return plain if now is None else f'{{"{name}":{to_json(now)},'.encode() + plain[1:]

    return replace(request, body=body)


def _with_json(method: str, path: str, body: str) -> Request:
    return Request(method, path, {"Content-Type": "application/json"}, body.encode)
