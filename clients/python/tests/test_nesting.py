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

    def test_ids_in_csv_are_as_written(self) -> None:
        rows = b"id,up\n4e51,\n1.1,4e51\n1.10,4e51\n1.10.1,1.10\n"
        self.client.ingest("steps", rows, format="csv")
        with self.assertRaisesRegex(SpinecutError, "may or may not mean"):
            self.client.nest("steps", "plan", rows="/json/_", id="id", parent="up")
        tree = self.client.nest(
            "steps", "plan", rows="/json/_", id="string(id)", parent="string(up)"
        )
        self.assertEqual(tree.orphans, 0)
        above = "string-join(//_[id = '1.10.1']/ancestor::_/id, ' ')"
        self.assertEqual(self.client.scalar("plan", above), "4e51 1.10")

    def test_a_row_does_not_get_a_key_twice(self) -> None:
        with self.assertRaisesRegex(SpinecutError, "already has the key 'up'.*--children"):
            self.client.nest("flat-rows", "no", rows="/json/_", id="id", parent="up", children="up")

    def test_a_code_that_may_be_a_number_is_refused(self) -> None:
        self.client.ingest("steps", b"id,up\n1,root\n2,1.0\n", format="csv")
        with self.assertRaisesRegex(SpinecutError, "may or may not mean"):
            self.client.nest("steps", "plan", rows="/json/_", id="id", parent="up")
        self.client.nest("steps", "plan", rows="/json/_", id="number(id)", parent="number(up)")
        self.assertEqual(self.client.scalar("plan", "count(/json/_)"), 1)
