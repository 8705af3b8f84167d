"""Commands through the real launcher, whose flags a test inside a JVM never meets."""

import io
import os
import subprocess
import unittest

import pyarrow as pa
import pyarrow.parquet as pq

from spinecut import Client

from .cluster import LAUNCHER, cluster


def spinecut(*arguments: str, java_options: str = "") -> bytes:
    settings = {"SPINECUT_URL": ",".join(cluster().urls), "SPINECUT_TOKEN": cluster().token}
    settings["SPINECUT_JAVA_OPTS"] = java_options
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

    def test_starts_from_its_cache_of_classes(self) -> None:
        loaded = spinecut("ls", java_options="-Xlog:class+load").decode()
        self.assertRegex(loaded, r"io\.spinecut\.cli\.Main source: shared objects file")

    def test_the_small_jar_has_the_classes_of_every_command(self) -> None:
        for form in "table", "csv", "jsonl":
            for query in "//n", "//n/[name(), string()]", "(//n)[2]/string()":
                with self.subTest(form=form, query=query):
                    self.assertIn(b"5", spinecut("query", "launched", query, "-o", form))
        query = "declare variable $k as xs:integer external; //n[. > $k]"
        page = spinecut("query", "launched", query, "--param=k=4", "--limit=1", "--json")
        self.assertIn(b'"5"', page)
        spinecut("query", "launched", "//n", "--into", "launched-again")
        self.assertIn(b"launched-again", spinecut("ls"))
        spinecut("rm", "launched-again")
        self.assertNotIn(b"launched-again", spinecut("ls"))
        self.assertIn(b"worker", spinecut("status"))

    def test_describes_the_outline(self) -> None:
        self.assertRegex(spinecut("describe", "launched").decode(), r"(?s)\noutline.*\n +n +2 ")
