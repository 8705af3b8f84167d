"""Tables that are read while retention removes their version, on a real cluster."""

import io
import os
import subprocess
import threading
import time
import unittest
from unittest.mock import patch

from spinecut import Client, SpinecutError

from .cluster import LAUNCHER, cluster
from .proxy import Sent, proxy_to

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

    @patch("spinecut.holds._RENEWAL_SECONDS", 0.05)
    def test_a_download_holds_its_version_while_it_waits(self) -> None:
        renewed = threading.Event()

        def delay_until_renewed(sent: Sent) -> bool:
            if sent.path.endswith("?hold=true"):
                renewed.set()
            elif "/rows" in sent.path:
                renewed.wait(20)
            return False

        out = io.BytesIO()
        with proxy_to(cluster().urls[0]) as proxy:
            proxy.holds_back = delay_until_renewed
            Client(proxy.url, cluster().token).download("kept-once", QUERY, out)
        self.assertTrue(renewed.is_set())
        self.assertEqual(out.getvalue().count(b"a row"), ROWS)

    def test_a_query_that_times_out_is_cancelled_unless_its_id_was_given(self) -> None:
        late = {"error": {"code": "DEADLINE_EXCEEDED", "message": "late", "retryable": True}}
        methods: list[str] = []

        def note(sent: Sent) -> bool:
            if sent.path.startswith("/v1/queries/"):
                methods.append(sent.method)
            return False

        with proxy_to(cluster().urls[0]) as proxy:
            proxy.holds_back = note
            for id in ("to-be-asked-again", None):
                proxy.false_replies = [(503, late)]
                with self.assertRaisesRegex(SpinecutError, "DEADLINE_EXCEEDED"):
                    Client(proxy.url, cluster().token).query("kept-once", "1", id=id, timeout=60)
        self.assertEqual(methods, ["PUT", "PUT", "DELETE"])
