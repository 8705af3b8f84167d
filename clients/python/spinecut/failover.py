"""Repeats a request, unchanged, on one coordinator after another."""

import random
import time
from collections.abc import Callable, Sequence
from dataclasses import replace
from http.client import HTTPResponse

from .answers import Json
from .coordinator import Coordinator, NotSent, Request, T, read_json
from .errors import SpinecutError

_LONGEST_PAUSE_SECONDS = 1.0


class Failover:
    """Stays with a coordinator until it fails."""

    def __init__(self, coordinators: Sequence[Coordinator], patience: float) -> None:
        if not coordinators:
            raise ValueError("give at least one coordinator's URL")
        self._coordinators = coordinators
        self._patience = patience
        self._current = random.randrange(len(coordinators))

    def send(
        self,
        request: Request,
        patience: float | None = None,
        deadlines: dict[str, float] | None = None,
    ) -> Json:
        """The same as `receive`, for a reply of JSON."""
        return self.receive(request, read_json, patience, deadlines)

    def receive(
        self,
        request: Request,
        read: Callable[[HTTPResponse], T],
        patience: float | None = None,
        deadlines: dict[str, float] | None = None,
    ) -> T:
        """Tries every coordinator, and goes on until `patience` seconds after the first failure.

        The polls of one query share `deadlines`, which has one for each code that a coordinator has
        replied with. An error starts the query again, so progress must not renew the patience.
        """
        patience = self._patience if patience is None else patience
        count = len(self._coordinators)
        index = self._current
        failures = 0
        deadline = 0.0
        rests_until = [0.0] * count
        while True:
            _require_time(request)
            try:
                return self._coordinators[index].send(request, read)
            except SpinecutError as error:
                # The deadline is the caller's own, and a retry would start it afresh.
                if not error.retryable or error.code == "DEADLINE_EXCEEDED":
                    raise
                if not request.repeatable and not isinstance(error, NotSent):
                    self._current = (index + 1) % count
                    message = f"{error.message}; it may have been carried out, so it isn't repeated"
                    raise SpinecutError(error.code, message, False, error.status) from error
                rests_until[index] = time.monotonic() + error.retry_after * random.uniform(1, 1.5)
                index = self._current = (index + 1) % count
                _require_time(request)
                if isinstance(error.__cause__, TimeoutError):
                    # In case the reply was only slow.
                    request = replace(request, silence=2 * request.silence)
                failures += 1
                now = time.monotonic()
                if failures == 1:
                    deadline = now + patience
                if failures >= count and now >= deadline:
                    raise
                if deadlines is not None and error.status != 0:
                    if now > deadlines.setdefault(error.code, now + patience):
                        raise
            if failures >= count:
                pause = random.uniform(0.5, 1) * min(0.05 * failures, _LONGEST_PAUSE_SECONDS)
                rest = min(rests_until[index], deadline) - time.monotonic()
                time.sleep(request.within_deadline(max(pause, rest)))


def _require_time(request: Request) -> None:
    if time.monotonic() >= request.deadline:
        raise SpinecutError("DEADLINE_EXCEEDED", "the query has no answer within its timeout", True)
