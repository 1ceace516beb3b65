"""A minimal client of the HTTP API, with the retries that its contract prescribes."""

import http.client
import itertools
import json
import time
from dataclasses import dataclass
from typing import Any, Iterator, Optional, Sequence
from urllib.parse import urlsplit

from cluster_processes import TIMEOUT_S, wait_until

RETRIED_STATUSES = (429, 503, 504)


@dataclass
class Response:
    status: int
    headers: http.client.HTTPMessage
    text: str

    def parse_json(self) -> Any:
        return json.loads(self.text)


def open_connection(endpoint: str) -> http.client.HTTPConnection:
    return http.client.HTTPConnection(urlsplit(endpoint).netloc, timeout=TIMEOUT_S)


def send_request(
    endpoint: str, path: str, body: Optional[str] = None, content_type: str = "application/json"
) -> Response:
    """Makes one attempt: a GET, or a POST if there is a body."""
    connection = open_connection(endpoint)
    try:
        method = "GET" if body is None else "POST"
        connection.request(method, path, body, {"Content-Type": content_type})
        response = connection.getresponse()
        return Response(response.status, response.headers, response.read().decode())
    finally:
        connection.close()


def iterate_changes(endpoint: str, from_version: int) -> Iterator[Any]:
    connection = open_connection(endpoint)
    try:
        connection.request("GET", f"/v1/watch?from_version={from_version}")
        response = connection.getresponse()
        assert response.status == 200, response.read()
        yield from (json.loads(line) for line in response if line.strip())
    finally:
        connection.close()


class ApiClient:
    """Sends each attempt to the next endpoint, so that tests cover every node's gateway."""

    def __init__(self, endpoints: Sequence[str]) -> None:
        self._endpoints = endpoints
        self._next_endpoints = itertools.cycle(endpoints)
        self._session: Optional[str] = None
        self._sequence = 0

    def send_with_retries(
        self, path: str, body: Optional[str] = None, content_type: str = "application/json"
    ) -> Response:
        deadline = time.monotonic() + TIMEOUT_S
        while True:
            try:
                response = send_request(next(self._next_endpoints), path, body, content_type)
                if response.status not in RETRIED_STATUSES:
                    return response
                failure = response.text
            except (OSError, http.client.HTTPException) as error:
                failure = repr(error)
            assert time.monotonic() < deadline, f"timeout while retrying {path}: {failure}"
            time.sleep(0.02)

    def fetch_json(self, path: str, body: object = None) -> Any:
        response = self.send_with_retries(path, None if body is None else json.dumps(body))
        assert response.status == 200, response.text
        return response.parse_json()

    def write_updates(self, updates: Sequence[dict[str, str]]) -> Any:
        if self._session is None:
            self._session = self.fetch_json("/v1/sessions", {})["session"]
        self._sequence += 1
        return self.repeat_last_write(updates)

    def stage_updates(self, updates: Sequence[dict[str, str]]) -> Any:
        """Returns the last version, which need not be visible."""
        response = self.send_with_retries(
            "/v1/updates?bulk=stage", json.dumps({"updates": updates})
        )
        assert response.status == 202, response.text
        return response.parse_json()["staged_version"]

    def repeat_last_write(self, updates: Sequence[dict[str, str]]) -> Any:
        request = {"session": self._session, "sequence": self._sequence, "updates": updates}
        return self.fetch_json("/v1/updates", request)

    def wait_until_healthy(self) -> None:
        """The status alone may still describe a node's previous process; /healthz does not."""
        for endpoint in self._endpoints:
            ApiClient([endpoint]).fetch_json("/healthz")
        self.wait_until_status_is_healthy()

    def wait_until_status_is_healthy(self) -> None:
        """The status confirms only the log members, which suffices if no disk has changed."""
        wait_until(lambda: self.fetch_json("/v1/status")["healthy"], "the cluster is healthy")
