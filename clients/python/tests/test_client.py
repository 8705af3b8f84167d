"""Ingest and answers, on a real cluster."""

import gzip
import io
import os
import time
import unittest
import uuid
import warnings
from collections.abc import Callable
from decimal import Decimal
from unittest.mock import patch

import pandas as pd

from spinecut import Client, HintWarning, Node, SpinecutError, Table
from spinecut.source import Source

from .cluster import cluster

SHOP = """<shop>
  <item name="tea" price="0.1"/><item name="café ☕" price="0.2"/>
  <item name="007" price="12345678901234567890123456789012345.000000001" rare="yes">old</item>
</shop>""".encode()
DEAREST = Decimal("12345678901234567890123456789012345.000000001")


class ClientTest(unittest.TestCase):
    client: Client

    @classmethod
    def setUpClass(cls) -> None:
        cls.client = Client(cluster().urls, cluster().token)
        cls.client.ingest("shop", SHOP)

    def test_parameters_keep_every_digit_and_may_be_columns(self) -> None:
        text = "declare variable $v external; count(//item[@price = $v])"
        for value, expected in [
            (DEAREST, 1),
            (0.1, 1),
            ({0.1, 0.2}, 2),
            (pd.Series(range(100_000)) / 10, 2),
            (None, 0),
        ]:
            self.assertEqual(self.client.scalar("shop", text, parameters={"v": value}), expected)

    def test_a_hint_is_a_warning_at_the_callers_line(self) -> None:
        def download(document: str, text: str) -> None:
            self.client.download(document, text, io.BytesIO())

        client = self.client
        readers: list[Callable[[str, str], object]] = [client.rows, client.frame, client.arrow]
        cases = [(read, "//{}") for read in readers + [download]]
        cases += [(read, "count(//{})") for read in readers + [download, client.scalar]]
        for read, form in cases:
            with self.subTest(read=read, form=form):
                with self.assertWarnsRegex(HintWarning, "itme") as caught:
                    read("shop", form.format("itme"))
                self.assertEqual(caught.filename, __file__)
                with warnings.catch_warnings():
                    warnings.simplefilter("error", HintWarning)
                    read("shop", form.format("item"))

    def test_an_answer_lists_every_version_that_it_read(self) -> None:
        self.client.ingest("wanted", b"<wanted><name>tea</name></wanted>")
        result = self.client.query("shop", "count(//item[@name = doc('wanted')//name])")
        self.assertEqual(result.answer, 1)
        self.assertEqual(result.versions, (("shop", result.version), ("wanted", 1)))

    def test_scalars_keep_their_type_and_every_digit(self) -> None:
        for text, expected in {
            "sum(//@price)": Decimal("12345678901234567890123456789012345.300000001"),
            "string(//item[@rare]/@name)": "007",
            "string(//nothing)": "",
            "exists(//nothing)": False,
            "max(//nothing)": None,
            "string(//item[@name = 'café ☕']/@name)": "café ☕",
            "number(//item[@rare]) + 1": Decimal("NaN"),
        }.items():
            with self.subTest(text):
                self.assertEqual(repr(self.client.scalar("shop", text)), repr(expected))

    def test_pandas_takes_rows(self) -> None:
        text = "for $i in //item return [$i/@name, number($i/@price), $i/@rare]"
        frame = pd.DataFrame(self.client.rows("shop", text))
        self.assertEqual(list(frame.columns), ["name", "price", "rare"])
        self.assertEqual(list(frame["name"]), ["tea", "café ☕", "007"])
        self.assertEqual(list(frame["price"]), [Decimal("0.1"), Decimal("0.2"), DEAREST])
        self.assertEqual(list(frame["rare"].isna()), [True, True, False])

    def test_a_frame_has_numeric_and_boolean_columns(self) -> None:
        posts = b"""{"id": 9007199254740993, "score": 996, "w": 0.5, "ok": true, "by": "007"}
                    {"id": null, "score": 88402, "w": null, "ok": false, "by": "ada"}"""
        self.client.ingest("posts", posts, format="jsonl")
        text = "for $p in /json/_ return [$p/id, $p/score, $p/w, $p/ok, $p/by]"
        frame = self.client.frame("posts", text)
        types = [str(each) for each in frame.dtypes]
        self.assertEqual(types, ["Int64", "int64", "float64", "bool", "object"])
        self.assertEqual((frame["id"][0], frame["score"].max()), (9007199254740993, 88402))
        self.assertEqual(list(self.client.frame("posts", "//score")["node"]), [996, 88402])
        self.assertEqual(pd.DataFrame(self.client.rows("posts", text))["score"].max(), 88402)

    def test_long_values_are_marked_or_whole(self) -> None:
        body = "é" * 300
        self.client.ingest("long", f'<r><a b="{body}"/><a b="{body}"/></r>'.encode())
        for whole, expected in ((False, ("é" * 200 + "…", True)), (True, (body, False))):
            rows = self.client.rows("long", "//@b", page_size=1, whole=whole)
            nodes = [node for row in rows if isinstance(node := row["node"], Node)]
            self.assertEqual([(node.text, node.cut) for node in nodes], [expected] * 2)

    def test_a_mixed_column_has_the_same_cells_however_it_is_paged(self) -> None:
        text = "//item/(if (@rare) then string(@name) else number(@price))"
        for page_size in (1, 10):
            cells = [row["value"] for row in self.client.rows("shop", text, page_size=page_size)]
            self.assertEqual(cells, [Decimal("0.1"), Decimal("0.2"), "007"])

    def test_nodes(self) -> None:
        [row] = self.client.rows("shop", "//item[@rare]")
        node = row["node"]
        assert isinstance(node, Node)
        self.assertEqual((node.depth, node.attributes["name"], node.text), (2, "007", "old"))

    def test_short_pages_all_come_from_the_first_version(self) -> None:
        texts = [f"{i}:" + "x" * 50_000 for i in range(40)]
        self.client.ingest("wide", f"<r><t>{'</t><t>'.join(texts)}</t></r>".encode())
        first = self.client.query("wide", "//t/string()").answer
        assert isinstance(first, Table)
        self.assertLess(len(first.rows), first.total)
        rows = self.client.rows("wide", "//t/string()")
        self.client.ingest("wide", b"<r/>")
        self.assertEqual([row[first.columns[0]] for row in rows], texts)
        self.assertEqual(self.client.scalar("wide", "count(//t)", version=1), 40)

    def test_rows_deletes_the_result_that_its_pages_had_stored(self) -> None:
        self.client.ingest("three", b"<r><a/><a/><a/></r>")
        for page_size, deletions in (3, 0), (1, 1):
            with patch.object(self.client._cluster, "send", wraps=self.client._cluster.send) as spy:
                self.assertEqual(len([*self.client.rows("three", "//a", page_size=page_size)]), 3)
            sent = [call.args[0] for call in spy.call_args_list]
            self.assertEqual(sum(each.method == "DELETE" for each in sent), deletions)

    def test_ingests_a_compressed_file_by_its_extension(self) -> None:
        path = cluster().folder / "lines.jsonl.gz"
        path.write_bytes(gzip.compress(b'{"n": 1.5}\n' * 1000))
        version = self.client.ingest("lines", path)
        self.assertEqual(self.client.scalar("lines", "sum(//n)"), 1500)
        self.assertIn(version, self.client.documents())
        self.assertEqual(self.client.describe("lines")["format"], "jsonl")

    def test_appends_at_the_root_and_under_a_query(self) -> None:
        self.client.ingest("grown", b'[{"k": []}]', format="json")
        self.client.ingest("grown", b"1\n2\n", format="jsonl", append=True)
        self.client.ingest("grown", b"[3]", format="json", append=True, under="/json/_/k")
        self.assertEqual(self.client.scalar("grown", "serialize(/json)"), '[{"k":[3]},1,2]')
        with self.assertRaisesRegex(ValueError, "append=True"):
            self.client.ingest("grown", b"[4]", format="json", under="/json")

    def test_knows_the_command_lines_extensions(self) -> None:
        formats = {"a.geojson": "json", "a.JSON": "json", "a.ndjson.gz": "jsonl", "a.osm": "xml"}
        for name, expected in formats.items():
            path = cluster().folder / name
            path.touch()
            self.assertEqual(Source(path).format, expected)

    def test_ingests_with_a_dtd_and_a_condition(self) -> None:
        source, dtd = b'<!DOCTYPE a SYSTEM "a.dtd"><a>&e;</a>', b'<!ENTITY e "text">'
        self.client.ingest("entities", source, dtd=dtd)
        self.assertEqual(self.client.scalar("entities", "string(/a)"), "text")
        with self.assertRaises(SpinecutError) as caught:
            self.client.ingest("entities", b"<a/>", if_version=7)
        self.assertEqual(caught.exception.status, 409)

    def test_an_id_takes_only_the_bytes_that_it_stored(self) -> None:
        first = self.client.ingest("keyed", b"<a>1</a>", id="one")
        self.assertEqual(self.client.ingest("keyed", gzip.compress(b"<a>1</a>"), id="one"), first)
        with self.assertRaisesRegex(SpinecutError, "SOURCE_CHANGED") as caught:
            self.client.ingest("keyed", b"<a>2</a>", id="one")
        self.assertEqual(caught.exception.status, 409)

    def test_a_file_that_changes_size_is_never_sent_whole(self) -> None:
        path = cluster().folder / "changing.jsonl"
        for later in (b"1\n", b"1\n2\n3\n"):
            path.write_bytes(b"1\n2\n")
            source = Source(path)
            path.write_bytes(later)
            with self.assertRaisesRegex(SpinecutError, "CANNOT_READ"):
                list(source.blocks())

    def test_a_file_that_is_rewritten_in_place_is_never_sent_whole(self) -> None:
        path = cluster().folder / "rewritten.xml.jsonl"
        path.write_bytes(b"1\n" * (1 << 20))
        os.utime(path, (0, 0))
        source = Source(path)
        self.assertEqual(source.format, "jsonl")
        blocks = source.blocks()
        next(blocks)
        with path.open("r+b") as file:
            file.write(b"2\n" * (1 << 20))
        with self.assertRaisesRegex(SpinecutError, "CANNOT_READ"):
            next(blocks)

    def test_an_analysis_names_the_clauses(self) -> None:
        self.client.ingest("analyzed", b"<r><a k='1'/><a k='2'/><a k='2'/></r>")
        text = "count(//a[@k = 2])"
        result = self.client.analyze("analyzed", text)
        self.assertEqual(result.answer, 2)
        assert result.analysis is not None
        self.assertIn(text + "  -- counts: 2 rows", result.analysis["text"])
        self.assertIn("[@k = 2]", self.client.explain(text, document="analyzed"))
        self.assertIn("#1 = ", self.client.explain(text, verbose=True))

    def test_refusals_have_codes(self) -> None:
        with self.assertRaisesRegex(SpinecutError, "NO_SUCH_DOCUMENT"):
            self.client.scalar("absent", "1")
        with self.assertRaisesRegex(SpinecutError, "line 1, column"):
            self.client.explain("count(//")
        with self.assertRaisesRegex(SpinecutError, "TOKEN_INVALID"):
            Client(cluster().urls, "wrong").ingest("shop", b" " * 30_000_000)
        with self.assertRaises(SpinecutError) as caught:
            self.client.describe("shop?version=1")
        self.assertEqual((caught.exception.status, caught.exception.retryable), (400, False))
        with self.assertRaises(TypeError):
            self.client.scalar("shop", "//item")

    def test_an_id_says_when_it_was_made(self) -> None:
        before = time.time_ns() // 1_000_000
        made = uuid.UUID(self.client.query("shop", "1").id)
        self.assertEqual(made.version, 7)
        self.assertTrue(before <= made.int >> 80 <= time.time_ns() // 1_000_000)

    def test_reads_the_environment(self) -> None:
        settings = {"SPINECUT_URL": ",".join(cluster().urls), "SPINECUT_TOKEN": cluster().token}
        with patch.dict(os.environ, settings):
            self.assertEqual(Client.from_environment().status()["catalog"]["voters"], 5)
