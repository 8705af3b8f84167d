"""Deleting nodes and replacing their values."""

import io
import unittest
from unittest import mock

from spinecut import Client, SpinecutError

from .cluster import cluster

ROWS = b'{"id":1,"who":"ada"}\n{"id":2,"who":"bob"}\n'
CHANGE = (
    "declare variable $id external;"
    " delete node /json/_[id = $id], replace value of node /json/_[2]/who with ()"
)


class UpdatesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.client = Client(cluster().urls, cluster().token)
        self.source = self.client.ingest("updated", ROWS, format="jsonl")

    def exported(self) -> bytes:
        out = io.BytesIO()
        self.client.export("updated", out)
        return out.getvalue()

    def test_an_id_makes_one_version_and_a_dry_run_none(self) -> None:
        dry = self.client.update("updated", CHANGE, parameters={"id": 1}, id="once", dry_run=True)
        self.assertEqual((dry.deleted, dry.replaced, dry.saved), (1, 1, None))
        self.assertEqual(self.exported(), ROWS)

        first, again = (
            self.client.update("updated", CHANGE, parameters={"id": 1}, id="once") for _ in range(2)
        )
        self.assertEqual(first, again)
        self.assertEqual(first.source_version, self.source.version)
        self.assertIn(first.saved, self.client.documents())
        self.assertEqual(self.exported(), b'{"id":2,"who":null}\n')

    def test_a_refusal_changes_nothing(self) -> None:
        with self.assertRaisesRegex(SpinecutError, "can't change the root"):
            self.client.update("updated", "delete nodes //*")
        with self.assertRaises(SpinecutError) as refusal:
            self.client.update("updated", "delete nodes //id", if_version=self.source.version + 1)
        self.assertEqual(refusal.exception.code, "VERSION_MISMATCH")
        self.assertEqual(self.exported(), ROWS)

    def test_a_purge_leaves_the_latest_version_and_no_old_answer(self) -> None:
        asked = self.client.query("updated", "string(/json/_[1]/who)")
        self.client.update("updated", "delete node /json/_[1]")
        self.assertEqual(self.client.purge("updated"), [])

        self.assertEqual(self.exported(), b'{"id":2,"who":"bob"}\n')
        with self.assertRaises(SpinecutError) as refusal:
            self.client.query("updated", "string(/json/_[1]/who)", id=asked.id)
        self.assertEqual(refusal.exception.code, "QUERY_EXPIRED")

    def test_a_purge_takes_another_ticket_if_a_write_overtakes_it(self) -> None:
        overtaken = self.client._ticket()
        self.client.update("updated", "delete node /json/_[1]")
        tickets = [overtaken, self.client._ticket()]
        with mock.patch.object(self.client, "_ticket", side_effect=tickets):
            self.assertEqual(self.client.purge("updated"), [])
