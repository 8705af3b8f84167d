"""Whole results and exports, on a real cluster."""

import datetime
import io
import json
import unittest
import uuid
from decimal import Decimal
from typing import Literal, get_args

import pyarrow.parquet as pq

from spinecut import Client, Node
from spinecut.frames import read_stream

from .cluster import cluster
from .proxy import proxy_to

COUNT = 300_000
BY_SCORE = "for $r in /json/_ order by $r/score descending return [$r/id, $r/score, $r/by]"


def record(id: int) -> dict[str, object]:
    return {"id": id, "score": id * 7919 % 1000, "by": f"user-{id * id % 99_991}"}


class DownloadTest(unittest.TestCase):
    client: Client
    lines = "".join(json.dumps(record(id), separators=(",", ":")) + "\n" for id in range(COUNT))
    ids = sorted(range(COUNT), key=lambda id: -(id * 7919 % 1000))

    @classmethod
    def setUpClass(cls) -> None:
        cls.client = Client(cluster().urls, cluster().token)
        cls.client.ingest("many", cls.lines.encode(), format="jsonl")

    def test_a_large_sorted_frame(self) -> None:
        frame = self.client.frame("many", BY_SCORE)
        self.assertTrue(frame.to_dict("records") == [record(id) for id in self.ids])

    def test_records_are_the_rows_of_a_frame(self) -> None:
        frame = self.client.frame("many", "/json/_[score < 100]")
        wanted = [record(id) for id in range(COUNT) if id * 7919 % 1000 < 100]
        self.assertTrue(frame.to_dict("records") == wanted)

    def test_members_of_records_keep_their_values(self) -> None:
        lines = b"""{"id": 9007199254740993, "tags": ["a", {"b": null}], "ok": true}
                    {"price": 0.1, "position": 3}"""
        self.client.ingest("records", lines, format="jsonl")
        frame = self.client.frame("records", "/json/_")
        self.assertEqual(list(frame.columns), ["id", "tags", "ok", "price", "position"])
        self.assertEqual(frame["id"][0], 9007199254740993)
        self.assertEqual(frame["tags"][0], ["a", {"b": None}])
        exact = self.client.frame("records", "/json/_", decimals=True)
        self.assertEqual(exact["price"][1], Decimal("0.1"))
        self.assertEqual(list(self.client.frame("records", "//tags/_")["node"]), ["a", {"b": None}])

    def test_a_notebook_shows_text_as_text(self) -> None:
        self.client.ingest("marked", b'[{"by": "<b>"}]', format="json")
        shown = self.client.query("marked", "for $r in /json/_ return [$r/by, $r]")._repr_html_()
        self.assertIn("<td>&lt;b&gt;</td><td>{&quot;by&quot;:&quot;&lt;b&gt;&quot;}</td>", shown)
        self.assertIn("1 of 1 rows", shown)

    def test_columns_have_their_types(self) -> None:
        xml = b"""<r>
            <s n="1" p="12345678901234567.89" d="2024-02-29" t="2024-02-29T23:30:00-01:00"/>
            <s p="0.1" d="1969-12-31" t="2024-01-01T00:00:00.5Z"/></r>"""
        self.client.ingest("typed", xml)
        text = """for $s in //s return [$s/@n + 1, number($s/@p), exists($s/@n), xs:date($s/@d),
                                        xs:dateTime($s/@t), number($s/@n), $s]"""
        table = self.client.arrow("typed", text)
        self.assertEqual(
            [str(each) for each in table.schema.types],
            ["int64", "decimal128(38, 2)", "bool", "date32[day]"]
            + ["timestamp[us, tz=UTC]", "double", "string"],
        )
        frame = self.client.frame("typed", text, decimals=True)
        self.assertEqual([each.kind for each in frame.dtypes], list("iObMMfO"))
        first, second = (list(row) for row in frame.itertuples(index=False))
        self.assertEqual(first[:3], [2, Decimal("12345678901234567.89"), True])
        self.assertEqual(second[3], datetime.datetime(1969, 12, 31))
        self.assertEqual(first[4].isoformat(), "2024-03-01T00:30:00+00:00")
        assert isinstance(first[6], Node)
        self.assertEqual(first[6].attributes["n"], "1")
        self.assertEqual(self.client.frame("typed", text).iloc[1, 1], 0.1)

    def test_numbers_too_long_for_arrow_are_still_numbers(self) -> None:
        self.client.ingest("scores", b'<r><p s="1"/><p s="2"/><p/></r>')
        thirds = self.client.frame("scores", "//p/(number(@s) div 3)").iloc[:, 0]
        self.assertEqual((str(thirds.dtype), thirds.count(), thirds[0]), ("float64", 2, 1 / 3))
        exact = self.client.frame("scores", "//p/(number(@s) div 3)", decimals=True).iloc[:, 0]
        self.assertEqual((exact[0], exact.count()), (Decimal("0.333333333333333333"), 2))
        tiny = self.client.frame("scores", "sum(//@s) + 1e-80", decimals=True)
        self.assertEqual(tiny.iloc[0, 0], Decimal("3." + "0" * 79 + "1"))

    def test_json_leaves_too_long_for_arrow_are_still_numbers(self) -> None:
        self.client.ingest("tiny", b"[0.5, 1.2345678901234567e-70, null]", format="json")
        floats = self.client.frame("tiny", "/json/_").iloc[:, 0]
        self.assertEqual(list(floats.dropna()), [0.5, 1.2345678901234567e-70])
        self.assertEqual((str(floats.dtype), len(floats)), ("float64", 3))
        exact = self.client.frame("tiny", "/json/_", decimals=True).iloc[:, 0]
        self.assertEqual(list(exact), [Decimal("0.5"), Decimal("1.2345678901234567e-70"), None])

    def test_a_json_number_too_large_for_a_decimal_stays_text(self) -> None:
        huge = "1e9999999999999999999999"
        self.client.ingest("huge", f"[{huge}, 1]".encode(), format="json")
        self.assertEqual(list(self.client.frame("huge", "/json/_")["node"]), [huge, 1])
        nodes = [row["node"] for row in self.client.rows("huge", "/json/_")]
        self.assertEqual([node.value for node in nodes if isinstance(node, Node)], [huge, 1])

    def test_a_scalar_downloads_as_a_table_of_one_row_does(self) -> None:
        self.client.ingest("one", b"<r><v/></r>")
        for value in "count(//v)", "1e-9", "number('x')", "true()", "''", "'é, \"b\"\n'":
            for format in get_args(Literal["csv", "jsonl", "arrow"]):
                scalar, table = io.BytesIO(), io.BytesIO()
                self.client.download("one", value, scalar, format=format)
                rows = f"for $v in //v let $value := {value} return [$value]"
                self.client.download("one", rows, table, format=format)
                if format == "arrow":
                    cells = [read_stream(each.getvalue()).to_pylist() for each in (scalar, table)]
                    self.assertEqual(str(cells[0]), str(cells[1]))
                else:
                    self.assertEqual(scalar.getvalue(), table.getvalue())

    def test_a_scalar_date_has_the_type_of_its_column(self) -> None:
        times = ["2020-01-02T03:04:05" + end for end in ("", ".25Z", "-05:30", ".1234567")]
        cases = [("date", day) for day in ("2020-01-02", "2020-01-02Z", "0001-01-01")]
        cases += [("dateTime", time) for time in times] + [("string", "2020-01-02")]
        for cast, text in cases:
            self.client.ingest("time", f"<r><v>{text}</v></r>".encode())
            value = f"xs:{cast}(.)" if cast != "string" else "string(.)"
            scalar = self.client.arrow("time", f"max(//v/{value})")
            table = self.client.arrow("time", f"//v/{value}")
            self.assertEqual(scalar.column(0), table.column(0), text)
        none = self.client.arrow("time", "max(//v[. = '']/xs:date(.))")
        self.assertEqual((str(none.column(0).type), len(none)), ("string", 0))

    def test_a_scalar_and_no_rows(self) -> None:
        self.assertEqual(list(self.client.frame("many", "count(/json/_)")["value"]), [COUNT])
        least = self.client.frame("many", f"count(/json) - {2**63 + 1}")["value"]
        self.assertEqual((str(least.dtype), least[0]), ("int64", -(2**63)))
        empty = self.client.frame("many", "for $r in /json/_[id < 0] return [$r/id, $r/by]")
        self.assertEqual((list(empty.columns), len(empty)), (["id", "by"], 0))

    def test_ranges_that_break_off_are_fetched_again(self) -> None:
        out = io.BytesIO()
        with proxy_to(cluster().urls[0]) as proxy:
            proxy.rows_to_cut = 3
            Client(proxy.url, cluster().token).download("many", BY_SCORE, out, format="jsonl")
        self.assertEqual(proxy.rows_to_cut, 0)
        rows = [json.loads(line) for line in out.getvalue().splitlines()]
        self.assertTrue(rows == [record(id) for id in self.ids])

    def test_an_export_goes_on_where_it_broke_off(self) -> None:
        out = io.BytesIO()
        with proxy_to(cluster().urls[0]) as proxy:
            proxy.rows_to_cut = 2
            Client(proxy.url, cluster().token).export("many", out, path="/json/_")
        self.assertEqual(proxy.rows_to_cut, 0)
        self.assertTrue(out.getvalue().decode() == self.lines)

    def test_each_step_of_a_parquet_download_renews_the_patience(self) -> None:
        out = io.BytesIO()
        with proxy_to(cluster().urls[0]) as proxy:
            proxy.rows_to_cut = 3
            client = Client(proxy.url, cluster().token, patience=0)
            client.download("many", BY_SCORE, out, format="parquet")
        self.assertEqual(proxy.rows_to_cut, 0)
        self.assertEqual(pq.read_table(out)["id"].to_pylist(), self.ids)

    def test_long_ids_stay_whole_beside_a_namesake_with_a_fraction(self) -> None:
        self.client.ingest("kinds", b'[{"id": 7.5, "kind": 1}]', format="json")
        text = """for $u in /json/_, $k in doc('kinds')/json/_ where $u/kind = $k/kind
            return [$u/id, $k/kind]"""
        for first, dtype in ((1234567890123456789, "int64"), (2**70, "object")):
            users = [{"id": first + each, "kind": 1} for each in range(3)]
            self.client.ingest("users", json.dumps(users).encode(), format="json")
            ids = self.client.frame("users", text)["id"]
            self.assertEqual((list(ids), ids.dtype), ([each["id"] for each in users], dtype))

    def test_exports_a_whole_version(self) -> None:
        out = io.BytesIO()
        self.client.export("many", out)
        self.assertTrue(out.getvalue().decode() == self.lines)

    def test_a_hundred_thousand_uuids_are_one_parameter(self) -> None:
        ids = [str(uuid.uuid5(uuid.NAMESPACE_OID, str(each))) for each in range(100_000)]
        self.client.ingest("uuids", json.dumps([ids[7], "other", ids[-1]]).encode(), format="json")
        text = "declare variable $ids external; count(//_[. = $ids])"
        self.assertEqual(self.client.scalar("uuids", text, parameters={"ids": ids}), 2)
