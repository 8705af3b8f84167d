"""Writes that are called off, repeated or cut short, on a real cluster."""

import codecs
import io
import os
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from collections.abc import Callable
from contextlib import closing
from http.client import HTTPConnection, HTTPResponse
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from spinecut import Client, SpinecutError

from .cluster import LAUNCHER, cluster
from .proxy import Sent, proxy_to

NEST = ["--rows", "/json/_", "--id", "id", "--parent", "up", "--request-id", "k"]
IN_PYTHON = """
import signal, spinecut
signal.signal(signal.SIGTERM, signal.default_int_handler)
client = spinecut.Client.from_environment()
"""


def deliver(request: Sent) -> str:
    with closing(HTTPConnection(urlsplit(cluster().urls[1]).netloc)) as connection:
        connection.request(request.method, request.path, request.body, request.headers)
        return connection.getresponse().read().decode()


class WritesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.client = Client(cluster().urls, cluster().token)
        self.client.ingest("few-rows", b'{"id":1}\n', format="jsonl")

    def stopped(self, command: list[str]) -> tuple[Sent, str]:
        """Stops a program while its first request for work is held back. Gives its messages too."""
        held: list[Sent] = []

        def hold(request: Sent) -> bool:
            appends = request.path.startswith("/v1/documents/") and "/append" in request.path
            if is_work := "?wait=" in request.path or request.method == "PUT" or appends:
                held.append(request)
            return is_work

        with proxy_to(cluster().urls[0]) as proxy:
            proxy.holds_back = hold
            access = {"SPINECUT_URL": proxy.url, "SPINECUT_TOKEN": cluster().token}
            with subprocess.Popen(
                command, env=os.environ | access, stderr=subprocess.PIPE, text=True
            ) as process:
                while not held and process.poll() is None:
                    time.sleep(0.01)
                process.send_signal(signal.SIGTERM)
                said = process.communicate()[1]
        self.assertTrue(held, said)
        return held[0], said

    def test_work_that_is_called_off_at_once_stays_so_and_can_run_again(self) -> None:
        commands = {
            "off-command": [str(LAUNCHER), "nest", "few-rows", "off-command", *NEST],
            "off-python": [
                sys.executable,
                "-c",
                IN_PYTHON + "client.query_into('few-rows', '/json/_', 'off-python', id='k')",
            ],
            "off-ingest": [
                sys.executable,
                "-c",
                IN_PYTHON + "client.ingest('off-ingest', b'<r/>')",
            ],
        }
        access = {"SPINECUT_URL": cluster().urls[1], "SPINECUT_TOKEN": cluster().token}
        for document, command in commands.items():
            with self.subTest(document):
                self.assertIn("UPLOAD_CLOSED", deliver(self.stopped(command)[0]))
                self.assertRaisesRegex(SpinecutError, "NO_SUCH", self.client.describe, document)
                subprocess.run(command, env=os.environ | access, check=True, capture_output=True)
                self.assertEqual(self.client.describe(document)["versions"], [1])

    def test_a_stopped_append_tells_its_id(self) -> None:
        with tempfile.NamedTemporaryFile(suffix=".jsonl") as file:
            _, said = self.stopped([str(LAUNCHER), "ingest", "few-rows", file.name, "--append"])
        self.assertRegex(said, "run this again with --id [0-9a-f-]{36}")

    def test_an_append_of_unknown_outcome_tells_its_id(self) -> None:
        with proxy_to(cluster().urls[0]) as proxy, self.assertRaises(SpinecutError) as raised:
            proxy.replies_to_lose = 1
            hasty = Client(proxy.url, cluster().token, patience=0)
            hasty.ingest("few-rows", b"2\n", format="jsonl", append=True)
        self.client.ingest("few-rows", b"2\n", format="jsonl", append=True, id=raised.exception.id)
        self.assertEqual(self.client.scalar("few-rows", "count(/json/_)"), 2)

    def test_a_file_that_grows_after_a_lost_reply_is_reported_as_stored(self) -> None:
        with tempfile.TemporaryDirectory() as folder, proxy_to(cluster().urls[0]) as proxy:
            log = Path(folder, "log.jsonl")
            log.write_text("2\n")

            def grow(request: Sent) -> bool:
                if request.body:
                    log.write_text("2\n3\n")
                return False

            proxy.holds_back, proxy.replies_to_lose = grow, 1
            version = Client(proxy.url, cluster().token).ingest("few-rows", log, append=True)
        self.assertEqual(self.client.describe("few-rows")["version"], version.version)
        self.assertEqual(self.client.scalar("few-rows", "count(/json/_)"), 2)

    def test_a_download_that_breaks_off_is_not_stored(self) -> None:
        wrappers: list[Callable[[Any], Any]] = [
            lambda reply: reply,
            io.BufferedReader,
            lambda reply: codecs.EncodedFile(reply, "utf-8", "latin-1"),
        ]
        for rest in (
            b"Content-Length: 9\r\n\r\n12",
            b"Transfer-Encoding: chunked\r\n\r\n2\r\n12\r\n",
        ):
            for wrap in wrappers:
                near, far = socket.socketpair()
                with far:
                    far.sendall(b"HTTP/1.1 200 OK\r\n" + rest)
                with near, HTTPResponse(near) as reply:
                    reply.begin()
                    with self.assertRaisesRegex(SpinecutError, "CANNOT_READ"):
                        self.client.ingest("cut", wrap(reply), format="jsonl")

    def test_a_pipe_that_does_not_block_is_read_to_its_end(self) -> None:
        out, into = os.pipe()
        os.set_blocking(out, False)
        os.write(into, b"12")

        def finish() -> None:
            os.write(into, b"34\n")
            os.close(into)

        threading.Timer(0.3, finish).start()
        with open(out, "rb") as pipe:
            self.client.ingest("piped", pipe, format="jsonl")
        self.assertEqual(self.client.scalar("piped", "sum(/json/_)"), 1234)
