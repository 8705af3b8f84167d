"""An admin's work, through the Python client and the command, which uses the Java client."""

import unittest
from datetime import timedelta

from spinecut import Client, SpinecutError

from .cluster import cluster
from .proxy import proxy_to
from .test_launcher import spinecut


class AdminTest(unittest.TestCase):
    def setUp(self) -> None:
        self.client = Client(cluster().urls, cluster().token)
        self.client.ingest("shelf-books", b"<r><p n='1'/><p n='2'/></r>")

    def check_saves_but_cannot_remove(self, token: str, prefix: str) -> None:
        analyst = Client(cluster().urls, token)
        analyst.ingest(f"{prefix}-notes", b"<r><p/></r>")
        self.assertEqual(analyst.query("shelf-books", "count(//p)", id="mine").answer, 2)
        with self.assertRaises(SpinecutError) as refusal:
            analyst.ingest("shelf-books", b"<r/>")
        self.assertEqual(refusal.exception.code, "NAME_NOT_ALLOWED")

    def test_the_client(self) -> None:
        admin = self.client.admin
        made = admin.create_token("ida", documents="shelf-*", writes="ida-*", expires=timedelta(1))
        self.check_saves_but_cannot_remove(made["token"], "ida")
        self.assertIn("ida-*", [each.get("writes") for each in admin.tokens()])
        self.assertIn(("ida", "mine"), [(each["user"], each["id"]) for each in admin.queries()])
        self.assertEqual([each["id"] for each in admin.queries(user="ida")], ["mine"])
        self.assertFalse(admin.cancel("mine", user="ida"))
        self.assertEqual(admin.revoke_token(made["id"]), [])
        self.assertNotIn(made["id"], [each["id"] for each in admin.tokens()])

    def test_a_token_is_asked_for_once_though_its_reply_is_lost(self) -> None:
        with proxy_to(cluster().urls[0]) as proxy:
            proxy.replies_to_lose = 1
            with self.assertRaisesRegex(SpinecutError, "may have been carried out"):
                Client([proxy.url], cluster().token).admin.create_token("once")
        self.assertEqual([each["user"] for each in self.client.admin.tokens()].count("once"), 1)

    def test_the_command(self) -> None:
        token = spinecut("token", "create", "jo", "--documents", "shelf-*", "--writes", "jo-*")
        self.check_saves_but_cannot_remove(token.decode().strip(), "jo")
        self.assertRegex(spinecut("token", "ls").decode(), r"jo +write +shelf-\* +jo-\*")
        self.assertRegex(spinecut("ls", "--queries", "--all").decode(), r"mine +jo +done")
        self.assertRegex(spinecut("ls", "--queries", "--user", "jo").decode(), r"mine +jo +done")
        self.assertEqual(spinecut("cancel", "mine", "--user", "jo"), b"done\n")
