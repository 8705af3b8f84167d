"""Sources that the workers of a real cluster fetch, from a server on loopback."""

import gzip
import ssl
import tempfile
import threading
import unittest
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from spinecut import Client, SpinecutError

from .cluster import cluster


class RemoteSourcesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.client = Client(cluster().urls, cluster().token)
        self.secrets = cluster().folder / "secrets"
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.folder = Path(folder.name)
        files = partial(SimpleHTTPRequestHandler, directory=folder.name)
        server = ThreadingHTTPServer(("127.0.0.1", 0), files)
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(self.secrets / "api.pem", self.secrets / "api.key")
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        self.url = f"https://127.0.0.1:{server.server_port}/"

    def test_urls_are_fetched_once_they_are_allowed(self) -> None:
        (self.folder / "a.xml").write_bytes(b"<r><a n='1'>&e;</a></r>")
        (self.folder / "b.xml.gz").write_bytes(gzip.compress(b"<r><b n='10'/></r>"))
        urls = [self.url + "a.xml", self.url + "b.xml.gz"]
        with self.assertRaisesRegex(SpinecutError, "under no prefix"):
            self.client.ingest("fetched", urls)
        settings = self.secrets / "sources.properties"
        settings.write_text(f"allow = {self.url}\nauthority = ca.pem\n")
        self.addCleanup(settings.unlink)
        self.client.ingest("fetched", urls, dtd=b"<!ENTITY e 'text'>")
        for _ in range(2):
            added = self.client.ingest("fetched", urls[1], append=True, under="//a", id="more")
            self.assertEqual(added.version, 2)
        self.assertEqual(self.client.scalar("fetched", "sum(//a[. = 'text']//@n)"), 11)
        self.assertEqual(self.client.scalar("fetched", "sum(//@n)"), 21)
