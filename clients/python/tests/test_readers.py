"""Typed results, in the tools that analysts read them with."""

import datetime
import io
import json
import tempfile
import unittest
from decimal import Decimal

import duckdb
import pandas as pd
import polars as pl
import pyarrow.parquet as pq

from spinecut import Client

from .cluster import cluster

LINES = b"""{"id": 1, "by": "a", "ok": true, "price": 2, "p": 1, "at": 86400}
            {"id": 2, "by": "b", "ok": false, "price": -0.25, "p": 2.5e-60, "at": 0,
             "on": "1970-01-01"}
            {"id": 3}"""
ROWS = """for $r in /json/_[id <= %d] let $t := from-unix-time($r/at)
          return [$r/id, $r/by, $r/ok, $r/price, $r/p, $r/id div 1, $t, xs:date($r/on)]"""


class ReadersTest(unittest.TestCase):
    client: Client

    @classmethod
    def setUpClass(cls) -> None:
        cls.client = Client(cluster().urls, cluster().token)
        cls.client.ingest("goods", LINES, format="jsonl")

    def parquet(self, document: str, text: str) -> bytes:
        out = io.BytesIO()
        self.client.download(document, text, out, format="parquet")
        return out.getvalue()

    def test_types_do_not_depend_on_the_rows(self) -> None:
        wanted = ["int64", "string", "bool", "decimal128(38, 2)", "double", "decimal128(38, 18)"]
        wanted += ["timestamp[us, tz=UTC]", "date32[day]"]
        for rows in range(4):
            arrow = self.client.arrow("goods", ROWS % rows)
            self.assertEqual([str(each) for each in arrow.schema.types], wanted)
            self.assertEqual(len(arrow), rows)
            self.assertEqual(pq.read_table(io.BytesIO(self.parquet("goods", ROWS % rows))), arrow)

    def test_polars_duckdb_and_pandas_read_every_type(self) -> None:
        second = (2, "b", False, Decimal("-0.25"), 2.5e-60, Decimal(2))
        self.assertEqual(pl.DataFrame(self.client.arrow("goods", ROWS % 3)).row(1)[:6], second)
        with tempfile.NamedTemporaryFile(suffix=".parquet") as file:
            file.write(self.parquet("goods", ROWS % 3))
            file.flush()
            midnight = datetime.datetime(1970, 1, 1, tzinfo=datetime.timezone.utc)
            self.assertEqual(pl.read_parquet(file.name).row(1)[6:], (midnight, midnight.date()))
            self.assertEqual(tuple(pd.read_parquet(file.name).iloc[1])[:6], second)
            rows = duckdb.read_parquet(file.name).project("#1, #2, #3, #4, #5, #6").fetchall()
            self.assertEqual(rows[1:], [second, (3, None, None, None, None, Decimal(3))])

    def test_a_parquet_file_of_several_row_groups(self) -> None:
        records = [{"id": id, "note": f"{id:050}"} for id in range(300_000)]
        self.client.ingest("notes", "\n".join(map(json.dumps, records)).encode(), format="jsonl")
        text = "for $r in /json/_ return [$r/id, $r/note]"
        file = pq.ParquetFile(io.BytesIO(self.parquet("notes", text)))
        self.assertGreater(file.num_row_groups, 1)
        self.assertTrue(file.read().to_pylist() == records)
