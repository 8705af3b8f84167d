"""Tokens, and other users' queries."""

import json
from collections.abc import Callable
from datetime import timedelta
from urllib.parse import quote, urlencode

from .answers import Json
from .coordinator import Request
from .failover import Failover


class Administration:
    """Every method needs the role admin."""

    def __init__(self, cluster: Failover, ticket: Callable[[], str]) -> None:
        self._cluster = cluster
        self._ticket = ticket

    def queries(self, *, user: str | None = None) -> list[Json]:
        """Everyone's running and recent queries, newest first, or one user's recent ones."""
        return list(self._cluster.send(Request("GET", _path("queries", user=user)))["queries"])

    def cancel(self, id: str, *, user: str) -> bool:
        """Cancels a user's query. False means that it had already ended."""
        reply = self._cluster.send(Request("DELETE", _path("queries", id, user=user)))
        return bool(reply["state"] == "cancelled")

    def create_token(
        self,
        user: str,
        *,
        role: str | None = None,
        documents: str | None = None,
        writes: str | None = None,
        expires: timedelta | None = None,
    ) -> Json:
        """The reply has the `id`, and the secret as `token`, which is never shown again.

        `documents` is a glob of those that it is for. `writes` is a glob of the only ones that it
        may change, which it may read as well. The role is write if that is given, and else read.
        If the reply is lost this raises an error: then look in `tokens` for one to revoke.
        """
        grant = {
            "user": user,
            "role": role or ("read" if writes is None else "write"),
            "documents": documents,
            "writes": writes,
            "expiresInSeconds": None if expires is None else int(expires.total_seconds()),
        }
        headers = {"Content-Type": "application/json"}
        request = Request(
            "POST", _path("tokens"), headers, json.dumps(grant).encode, repeatable=False
        )
        return self._cluster.send(request)

    def tokens(self) -> list[Json]:
        """Those that are not revoked."""
        return list(self._cluster.send(Request("GET", _path("tokens")))["tokens"])

    def revoke_token(self, id: str) -> list[str]:
        """Returns the IDs of the token's running queries, which are cancelled with it."""
        reply = self._cluster.send(Request("DELETE", _path("tokens", id, ticket=self._ticket())))
        return list(reply.get("cancelledQueries", []))


def _path(*segments: str, **parameters: str | None) -> str:
    if not segments[-1].strip("."):
        raise ValueError(f"{segments[-1]!r} is not a name")
    given = urlencode({key: value for key, value in parameters.items() if value is not None})
    return "/".join(["/v1/admin", *(quote(each, safe="") for each in segments)]) + f"?{given}"
