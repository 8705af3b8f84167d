"""Commands through the real launcher, whose flags a test inside a JVM never meets."""

import io
import os
import subprocess
import unittest

import pyarrow as pa
import pyarrow.parquet as pq

from spinecut import Client

from .cluster import LAUNCHER, cluster


def spinecut(*arguments: str) -> bytes:
    settings = {"SPINECUT_URL": ",".join(cluster().urls), "SPINECUT_TOKEN": cluster().token}
    return subprocess.check_output([str(LAUNCHER), *arguments], env=os.environ | settings)


class LauncherTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls) -> None:
        Client(cluster().urls, cluster().token).ingest("launched", b"<r><n>4</n><n>5</n></r>")

    def test_writes_binary_formats(self) -> None:
        query = ("query", "launched", "//n/xs:integer(.)", "-o")
        parquet = pq.read_table(io.BytesIO(spinecut(*query, "parquet")))
        self.assertEqual(parquet.column(0).to_pylist(), [4, 5])
        self.assertEqual(pa.ipc.open_stream(spinecut(*query, "arrow")).read_all(), parquet)

    def test_describes_the_outline(self) -> None:
        self.assertRegex(spinecut("describe", "launched").decode(), r"(?s)\noutline.*\n +n +2 ")
