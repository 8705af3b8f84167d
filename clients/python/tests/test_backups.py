"""Backups in a folder, which the Python client and the command must both be able to read."""

import random
import tempfile
import unittest
import warnings
from pathlib import Path

from spinecut import Client, SpinecutError
from spinecut.answers import Json

from .cluster import cluster
from .test_launcher import spinecut


class BackupsTest(unittest.TestCase):
    def test_a_document_comes_back_from_a_folder(self) -> None:
        client = Client(cluster().urls, cluster().token)
        noise = random.Random(1).randbytes(3_000_000).hex()
        client.ingest("saved", f"<r><a>{noise}</a><a/></r>".encode())
        folder = Path(self.enterContext(tempfile.TemporaryDirectory())) / "backups"
        stages = set()
        backups = client.backups(folder, on_progress=lambda now: stages.add(now["stage"]))
        first = backups.take()["backup"]
        self.assertIn("copying", stages)
        self.assertIn(b"is whole", spinecut("backup", str(folder), "--verify"))

        client.ingest("saved", b"<r/>")
        second = backups.take(keep=2)["backup"]
        self.assertEqual(backups.list(), [first, second])
        self.assertEqual(backups.restore(document="saved", backup=first)["restored"]["version"], 3)
        self.assertEqual(client.scalar("saved", "sum(//a/string-length())"), len(noise))
        self.assertEqual(len(backups.take(keep=1)["backups"]), 1)

        lost = next((folder / "files").iterdir())
        lost.unlink()
        with self.assertRaisesRegex(SpinecutError, lost.name):
            backups.verify()

    def test_an_interrupt_calls_a_restore_off(self) -> None:
        client = Client(cluster().urls, cluster().token)
        client.ingest("interrupted", b"<r/>")
        folder = Path(self.enterContext(tempfile.TemporaryDirectory())) / "new" / "backups"
        client.backups(folder).take()

        def interrupt(progress: Json) -> None:
            if progress["stage"] == "copying":
                raise KeyboardInterrupt

        # It warns unless the cluster confirms that it is called off.
        with warnings.catch_warnings(action="error"):
            with self.assertRaises(KeyboardInterrupt):
                client.backups(folder, on_progress=interrupt).restore(document="interrupted")
        self.assertEqual(client.describe("interrupted")["versions"], [1])
