"""Documents that the cluster makes from others."""

import io
import unittest

from spinecut import Client, SpinecutError

from .cluster import cluster

ROWS = b'{"id":2,"up":1}\n{"id":1}\n{"id":3,"up":9}\n'


class NestingTest(unittest.TestCase):
    def setUp(self) -> None:
        self.client = Client(cluster().urls, cluster().token)
        self.source = self.client.ingest("flat-rows", ROWS, format="jsonl")

    def exported(self, document: str) -> bytes:
        out = io.BytesIO()
        self.client.export(document, out)
        return out.getvalue().strip()

    def test_rows_become_one_tree_for_an_id(self) -> None:
        first, again = (
            self.client.nest(
                "flat-rows",
                "tree",
                rows="/json/_",
                id="id",
                parent="up",
                children="c",
                request_id="once",
            )
            for _ in range(2)
        )
        self.assertEqual(first, again)
        self.assertIn(first, self.client.documents())
        self.assertEqual((first.rows, first.orphans), (3, 1))
        self.assertEqual(first.source_version, self.source.version)
        self.assertEqual(
            self.exported("tree"), b'[{"id":1,"c":[{"id":2,"up":1,"c":[]}]},{"id":3,"up":9,"c":[]}]'
        )

    def test_a_cycle_names_its_row(self) -> None:
        with self.assertRaisesRegex(SpinecutError, r"row 1 \(id '2'\) is its own ancestor"):
            self.client.nest("flat-rows", "none", rows="/json/_", id="id", parent="id")

    def test_an_answer_becomes_a_document(self) -> None:
        query = "declare variable $least external; /json/_[id >= $least]"
        stored = self.client.query_into("flat-rows", query, "picked", parameters={"least": 2})
        self.assertEqual(self.exported("picked"), b'{"id":2,"up":1}\n{"id":3,"up":9}')
        with self.assertRaisesRegex(SpinecutError, "VERSION_MISMATCH"):
            self.client.query_into("flat-rows", "/json/_", "picked", if_version=stored.version + 1)
