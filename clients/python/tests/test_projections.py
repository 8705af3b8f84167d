"""Projections, through the Python client and the command, which uses the Java client."""

import json
import unittest

from spinecut import Client

from .cluster import cluster
from .test_launcher import spinecut

QUERY = "count(distinct-values(//p[@n > 1]/@by))"


class ProjectionsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.client = Client(cluster().urls, cluster().token)

    def store(self, name: str) -> None:
        self.client.ingest(name, b"<r><p by='b' n='2'/><p by='a' n='1'/><p by='b' n='3'/></r>")

    def test_the_client_adds_reads_and_drops_one(self) -> None:
        self.store("keyed")
        id = self.client.add_projection("keyed", "//p", "@by")["id"]
        (built,) = self.client.projections("keyed", wait=True)
        self.assertEqual((built["state"], built["columns"]), ("ready", ["@by", "@n"]))
        for allowed, read in (True, [id]), (False, []):
            result = self.client.query("keyed", QUERY, projections=allowed)
            self.assertEqual((result.answer, result.stats["projections"]), (1, read))
        self.client.drop_projection("keyed", id)
        self.assertEqual(self.client.projections("keyed"), [])

    def test_so_does_the_command(self) -> None:
        self.store("keyed-too")
        listed = spinecut("projections", "keyed-too", "--add", "//p", "--key", "@by", "--wait")
        self.assertRegex(listed.decode(), r"ready +user +//p +@by .* @by @n")
        id = json.loads(spinecut("projections", "keyed-too", "--json"))["projections"][0]["id"]
        for option, read in ("--no-reuse", [id]), ("--no-projections", []):
            reply = json.loads(spinecut("query", "keyed-too", QUERY, "--json", option))
            self.assertEqual((reply["answer"], reply["stats"]["projections"]), ("1", read))
        self.assertNotIn(id, spinecut("projections", "keyed-too", "--drop", id).decode())
