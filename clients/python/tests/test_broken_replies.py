"""Replies that break off or never come, and files that fill. No cluster is needed."""

import io
import json
import socket
import threading
import time
import unittest
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from typing import Any, BinaryIO, cast

from spinecut import Client, SpinecutError

BODY = b'{"documents":[]}'
SIZED = b"HTTP/1.1 200 OK\r\nContent-Length: 16\r\n\r\n" + BODY
RESULT = b"/v1/queries/q/result"
CHUNKED = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n10\r\n" + BODY + b"\r\n0\r\n\r\n"


@dataclass
class Server:
    """Sends the planned replies, and then the usual one. To None it says nothing."""

    usual: bytes | None
    url: str = ""
    planned: list[bytes | None] = field(default_factory=list)
    requests: list[bytes] = field(default_factory=list)
    targets: list[bytes] = field(default_factory=list)
    last_head: list[bytes] = field(default_factory=list)


@contextmanager
def serving(usual: bytes | None) -> Iterator[Server]:
    server = Server(usual)

    def reply(caller: socket.socket) -> None:
        with caller, caller.makefile("rb") as lines, suppress(OSError):
            head = list(iter(lambda: lines.readline().strip(), b""))
            if not head or b"/health" in head[0]:
                caller.sendall(SIZED)
                return
            lengths = (int(line[15:]) for line in head if line.startswith(b"Content-Length:"))
            server.requests.append(lines.read(next(lengths, 0)))
            server.targets.append(head[0].split()[1])
            server.last_head = head
            text = server.planned.pop(0) if server.planned else server.usual
            if text is None:
                lines.read()
            else:
                caller.sendall(text)

    def accept() -> None:
        with suppress(OSError):
            while True:
                threading.Thread(target=reply, args=(listener.accept()[0],), daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        server.url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        threading.Thread(target=accept, daemon=True).start()
        yield server


def of_version(number: int, reply: bytes) -> bytes:
    headers = b"\r\nSpinecut-Version: %d\r\nSpinecut-Resume: files%d\r\n\r\n" % (number, number)
    return reply.replace(b"\r\n\r\n", headers, 1)


class SmallFile(io.RawIOBase):
    """Takes three bytes at a time, as an unbuffered file may, until it is full."""

    def __init__(self, room: int) -> None:
        self.room = room
        self.content = b""

    def write(self, block: Any) -> int:
        if len(self.content) >= self.room:
            raise OSError("no space left")
        self.content += block[:3]
        return len(block[:3])


class BrokenRepliesTest(unittest.TestCase):
    def test_a_refusal_is_repeated_only_after_its_retry_after(self) -> None:
        error = {"code": "TOO_MANY_QUERIES", "message": "full", "retryable": True}
        body = json.dumps({"error": error}).encode()
        head = b"HTTP/1.1 429 Full\r\nRetry-After: 1\r\nContent-Length: %d\r\n\r\n"
        with serving(SIZED) as server:
            server.planned.append(head % len(body) + body)
            start = time.monotonic()
            self.assertEqual(Client(server.url, "token").documents(), [])
            self.assertGreaterEqual(time.monotonic() - start, 1)

    def test_only_an_id_of_its_own_is_replaced_after_a_restore(self) -> None:
        error = {"code": "ID_PREDATES_RESTORE", "message": "start with 'r17-'.", "retryable": False}
        body = json.dumps({"error": error}).encode()
        head = b"HTTP/1.1 410 Gone\r\nConnection: close\r\nContent-Length: %d\r\n\r\n"
        for id, attempts in ((None, 2), ("mine", 1)):
            with serving(head % len(body) + body) as server:
                client = Client([server.url], "token")
                self.assertRaises(SpinecutError, client.query, "doc", "1", id=id)
                self.assertRaises(SpinecutError, client.ingest, "doc", b"<r/>", id=id)
                self.assertEqual(len(server.requests), 2 * attempts)
                ids = {"ids": iter([7])}
                self.assertRaises(SpinecutError, client.query, "doc", "1", parameters=ids, id=id)
                self.assertEqual(json.loads(server.requests[-1])["parameters"], {"ids": [7]})

    def test_a_reply_that_is_cut_at_any_byte_is_asked_for_again(self) -> None:
        for whole in SIZED, CHUNKED:
            with serving(whole) as server:
                client = Client([server.url] * 2, "token")
                for cut in range(len(whole)):
                    server.planned = [whole[:cut]]
                    self.assertEqual(client.documents(), [], cut)
                    server.planned = [whole[:cut]]
                    client.export("d", out := io.BytesIO())
                    self.assertEqual(out.getvalue(), BODY, cut)

    def test_an_export_that_breaks_while_it_skips_goes_on(self) -> None:
        with serving(SIZED) as server:
            server.planned = [SIZED[:-2], SIZED[:-9]]
            Client(server.url, "token").export("d", out := io.BytesIO())
            self.assertEqual(out.getvalue(), BODY)

    def test_an_export_goes_on_with_the_version_that_it_began_with(self) -> None:
        whole = of_version(12, SIZED)
        with serving(whole) as server:
            client = Client([server.url] * 2, "token")
            for cut in range(len(whole)):
                has_bytes = cut > len(whole) - len(BODY)
                server.planned = [whole[:cut]]
                client.export("d", io.BytesIO())
                self.assertEqual(server.targets[-1].split(b"?")[1], b"version=12" * has_bytes)
                self.assertEqual(b"Spinecut-Resume: files12" in server.last_head, has_bytes)
                server.planned = [whole[:cut]]
                client.export("d", io.BytesIO(), path="/r")
                asked = json.loads(server.requests[-1]).get("version")
                self.assertEqual(asked, 12 if has_bytes else None)
                self.assertEqual(b"Spinecut-Resume: files12" in server.last_head, has_bytes)

    def test_so_does_one_that_breaks_inside_its_first_chunk(self) -> None:
        whole = of_version(12, CHUNKED)
        with serving(whole) as server:
            server.planned = [whole[: whole.index(BODY) + 5]]
            Client(server.url, "token").export("d", out := io.BytesIO())
            self.assertEqual(out.getvalue(), BODY)
            self.assertIn(b"Spinecut-Resume: files12", server.last_head)

    def test_an_export_whose_version_is_gone_is_cut_short(self) -> None:
        error = b'{"error":{"code":"NO_SUCH_VERSION","message":"why","retryable":false}}'
        gone = b"HTTP/1.1 404 Not Found\r\nContent-Length: %d\r\n\r\n%b" % (len(error), error)
        with serving(of_version(2, SIZED.replace(b"doc", b"new"))) as server:
            server.planned = [of_version(1, SIZED)[:-2], gone]
            with self.assertRaisesRegex(SpinecutError, "CUT_SHORT"):
                Client(server.url, "token").export("d", io.BytesIO())

    def test_an_overtaken_deletion_of_a_result_is_repeated_but_not_for_ever(self) -> None:
        error = b'{"error":{"code":"REQUEST_OVERTAKEN","message":"why","retryable":true}}'
        overtaken = b"HTTP/1.1 503 Late\r\nContent-Length: %d\r\n\r\n%b" % (len(error), error)
        with serving(SIZED) as server:
            server.planned = [overtaken]
            Client(server.url, "token")._release("q")
            self.assertEqual([path.split(b"?")[0] for path in server.targets], [RESULT] * 2)
        with serving(overtaken) as server:
            start = time.monotonic()
            Client(server.url, "token", patience=120)._release("q")
            self.assertLess(time.monotonic() - start, 100)

    def test_a_short_write_is_finished_or_reported(self) -> None:
        with serving(SIZED) as server:
            client = Client(server.url, "token")
            client.export("d", cast(BinaryIO, roomy := SmallFile(100)))
            self.assertEqual(roomy.content, BODY)
            with self.assertRaisesRegex(SpinecutError, "CANNOT_WRITE"):
                client.export("d", cast(BinaryIO, SmallFile(6)))

    def test_a_missing_file_is_an_error_of_the_client(self) -> None:
        with serving(SIZED) as server, self.assertRaisesRegex(SpinecutError, "CANNOT_READ"):
            Client(server.url, "token").ingest("d", "no such file.xml")

    def test_a_timeout_ends_the_call_and_no_retry_renews_it(self) -> None:
        with serving(None) as server:
            server.planned = [b""] * 3
            start = time.monotonic()
            with self.assertRaisesRegex(SpinecutError, "DEADLINE_EXCEEDED"):
                Client(server.url, "token").query("d", "1", timeout=2)
            self.assertLess(time.monotonic() - start, 12)
            given = [json.loads(body)["timeoutMillis"] for body in server.requests]
            self.assertLess(given[-1], given[0] - 20)

    def test_a_connection_that_is_lost_without_a_reset_is_left(self) -> None:
        with serving(SIZED) as server:
            server.planned = [None]
            start = time.monotonic()
            self.assertEqual(Client(server.url, "token").documents(), [])
            self.assertLess(time.monotonic() - start, 60)
