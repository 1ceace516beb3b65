"""Learns the URLs of the cluster's nodes. Thread-safe; forks and pickles keep the result."""

import json
import time
from typing import NamedTuple

from ._endpoint import ConnectError, Endpoint, Url, parse_url
from ._errors import SpantreeError
from ._resolver import WaitHandler, resolve_host

_REFRESH_INTERVAL_S = 5.0


class NodeList(NamedTuple):
    cluster_id: str
    urls: frozenset[Url]


def _resolve_host(url: Url, handle_wait: WaitHandler) -> set[object]:
    try:
        return {entry[4][0] for entry in resolve_host(url.host, url.port, handle_wait)}
    except OSError:
        return set()


def _is_same_server(left: Url, right: Url, handle_wait: WaitHandler) -> bool:
    if (left.scheme, left.port) != (right.scheme, right.port):
        return False
    return left.host == right.host or bool(
        _resolve_host(left, handle_wait) & _resolve_host(right, handle_wait)
    )


class Discovery:
    def __init__(self, is_enabled: bool) -> None:
        self.node_list = NodeList("", frozenset())
        self._is_enabled = is_enabled
        self._refresh_time: float | None = None

    def refresh_if_due(self, endpoint: Endpoint, handle_wait: WaitHandler) -> None:
        """Raises the errors of the connection, which the caller's request would meet too."""
        now = time.monotonic()
        # The time of an unpickled copy may be from another machine's clock.
        is_due = self._refresh_time is None or abs(now - self._refresh_time) > _REFRESH_INTERVAL_S
        if not self._is_enabled or not is_due:
            return
        self._refresh_time = now
        try:
            with endpoint.open_response("GET", "/v1/endpoints", None, handle_wait) as response:
                answer = json.loads(response.read())
            own_url = parse_url(answer["own_endpoint"])
            # Otherwise the endpoint is a proxy or a tunnel. The advertised addresses may then
            # belong to other hosts in this network, and the user may rely on the proxy.
            if _is_same_server(endpoint.url, own_url, handle_wait):
                urls = map(parse_url, answer["endpoints"])
                self.node_list = NodeList(
                    str(answer["cluster_id"]),
                    frozenset(url for url in urls if url.scheme == own_url.scheme),
                )
        except SpantreeError as error:
            # A node that has not joined yet refuses only briefly, but a proxy may always do so.
            if error.code == "unavailable":
                self._refresh_time = None
        except (ValueError, LookupError, TypeError):
            pass  # A proxy has answered with a page of its own.
        except ConnectError:
            self._refresh_time = None
            raise
