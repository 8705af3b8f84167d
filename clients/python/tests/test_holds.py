"""Tables that are read while retention removes their version, on a real cluster."""

import os
import subprocess
import threading
import time
import unittest
from unittest.mock import patch

from spinecut import Client

from .cluster import LAUNCHER, cluster
from .proxy import proxy_to

ROWS = 12_000
QUERY = "/json/_/string()"


class HoldsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.client = Client(cluster().urls, cluster().token)
        self.access = os.environ | {
            "SPINECUT_URL": cluster().urls[0],
            "SPINECUT_TOKEN": cluster().token,
        }
        self.client.ingest(
            "kept-once", b'"a row that helps to fill a pipe"\n' * ROWS, format="jsonl"
        )
        subprocess.run(
            [LAUNCHER, "keep", "kept-once", "1"], env=self.access, check=True, capture_output=True
        )

    def replace(self) -> None:
        self.client.ingest("kept-once", b"1\n", format="jsonl")

    def test_the_command_prints_every_row(self) -> None:
        command = [str(LAUNCHER), "query", "kept-once", QUERY]
        with subprocess.Popen(command, env=self.access, stdout=subprocess.PIPE) as process:
            assert process.stdout
            start = process.stdout.read(1)
            self.replace()
            self.assertEqual((start + process.stdout.read()).count(b"a row"), ROWS)

    @patch("spinecut.holds._RENEWAL_SECONDS", 0.05)
    def test_rows_hold_their_version_until_they_are_read_or_dropped(self) -> None:
        with proxy_to(cluster().urls[0]) as proxy:
            others = set(threading.enumerate())
            rows = Client(proxy.url, cluster().token).rows("kept-once", QUERY)
            self.client.rows("kept-once", QUERY)
            self.replace()
            while sum(path.endswith("?hold=true") for path in proxy.paths) < 2:
                time.sleep(0.05)
            self.assertEqual(len(list(rows)), ROWS)
            for thread in set(threading.enumerate()) - others:
                if thread.name == "spinecut-hold":
                    thread.join(60)
                    self.assertFalse(thread.is_alive())
