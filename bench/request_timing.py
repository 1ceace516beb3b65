"""Timed calls and HTTP requests, and the rows of the tables that report them."""

import http.client
import json
import statistics
import time
import timeit
from collections.abc import Callable
from typing import Any


class RetryableError(SystemExit):
    """The response has the status 429, 503 or 504."""


def print_header() -> None:
    print(f"{'':<24}{'rows':>10}{'runs':>6}{'median ms':>12}{'max ms':>12}{'rows/s':>12}")


def print_timing(label: str, row_count: int, durations_s: list[float]) -> None:
    median_s = statistics.median(durations_s)
    print(
        f"{label:<24}{row_count:>10}{len(durations_s):>6}{1e3 * median_s:>12.2f}"
        f"{1e3 * max(durations_s):>12.2f}{row_count / median_s:>12.0f}",
        flush=True,
    )


def time_calls(label: str, row_count: int, call: Callable[[], object], call_count: int = 3) -> None:
    print_timing(label, row_count, timeit.repeat(call, "gc.enable()", number=1, repeat=call_count))


def send_request(
    connection: http.client.HTTPConnection, target: str, body: bytes | None = None
) -> tuple[float, Any]:
    """Returns the duration in seconds and the decoded response."""
    start_time = time.perf_counter()
    connection.request("GET" if body is None else "POST", target, body)
    response = connection.getresponse()
    text = response.read()
    duration_s = time.perf_counter() - start_time
    if response.status != 200:
        error_type = RetryableError if response.status in (429, 503, 504) else SystemExit
        raise error_type(f"error: {target} returned status {response.status}: {text!r}")
    return duration_s, json.loads(text)


def try_request(
    connection: http.client.HTTPConnection, target: str, body: bytes | None = None
) -> Any:
    """Returns the decoded response, or None if the status asks for a retry."""
    try:
        return send_request(connection, target, body)[1]
    except RetryableError:
        return None
