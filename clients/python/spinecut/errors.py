"""What the client raises: one error for a request that fails, and one warning."""


class SpinecutError(Exception):
    """A refusal with a stable `code`, or `UNREACHABLE` with `status` 0 if nothing answered."""

    def __init__(self, code: str, message: str, retryable: bool, status: int = 0) -> None:
        super().__init__(code, message, retryable, status)
        self.code = code
        self.message = message
        self.retryable = retryable
        self.status = status
        self.retry_after = 0
        """For how many seconds the coordinator asked to be left alone."""
        self.id: str | None = None
        """The ID of a write that may be stored or not. Repeat it under this, never a new one."""

    def __str__(self) -> str:
        advice = f"; it may be stored, so repeat it only under the ID {self.id}" if self.id else ""
        return f"{self.code}: {self.message}{advice}"


class HintWarning(UserWarning):
    """Advice that came with an answer, such as that a name occurs nowhere in the document."""
