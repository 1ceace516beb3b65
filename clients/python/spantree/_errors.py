from typing import Literal

Retention = Literal["retained", "lost", "unknown"]


class SpantreeError(Exception):
    """A refusal, or a failure that outlasted the timeout. `code` is as in the HTTP API."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class RetryableError(SpantreeError):
    """One attempt has failed."""

    # A node lacks the memory for a request of this size. Otherwise memory_full means that it is
    # full, until a replica moves or an operator adds memory.
    is_size_refusal = False


class SizeRefusalError(SpantreeError):
    """Ends the retries of a request because only a smaller one can succeed."""


class LostVersionError(SpantreeError):
    """Ends the retries of a write because an earlier write of its session has a lost version."""


class WriteError(SpantreeError):
    """The first `stored_count` updates were stored, the next `unknown_count` may be, no others.

    `retention` tells whether the cluster still had the stored updates after the failure.
    """

    def __init__(
        self,
        code: str,
        message: str,
        stored_count: int = 0,
        unknown_count: int = 0,
        retention: Retention = "retained",
    ) -> None:
        super().__init__(code, message)
        if code == "history_truncated":
            # Any of the acknowledged updates may be lost.
            stored_count, unknown_count = 0, stored_count + unknown_count
            retention = "lost"
        self.retention = retention
        self.stored_count = stored_count
        self.unknown_count = unknown_count

    def __str__(self) -> str:
        counts = f"stored_count={self.stored_count}, unknown_count={self.unknown_count}"
        return f"{super().__str__()} ({counts}, retention={self.retention})"
