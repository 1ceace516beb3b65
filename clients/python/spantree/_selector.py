"""Balances requests over endpoints, and detects dead, partitioned and stale ones. Thread-safe.

One criterion covers all three: an endpoint is *confirmed* by a successful request that needed the
log's majority. One without a recent confirmation gets a *probe*, which is a linearizable read. A
slow response alone proves nothing, because an overloaded log withholds acknowledgements. So an
attempt is cancelled only if its endpoint's probe is overdue and another endpoint has passed a later
one. If no endpoint is confirmed, a read that needs no majority goes to one that answers a *replica
probe*, which is a local read. Probes run in short-lived threads, and only requests start
them: an idle client sends nothing.
"""

import functools
import http.client
import itertools
import math
import random
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import suppress

from ._credentials import Credentials
from ._discovery import Discovery, NodeList
from ._endpoint import Endpoint, Url
from ._errors import SpantreeError
from ._process import release_lock_on_error, register_fork_handlers, start_thread

# Bounds a client's connections and probes in a large cluster.
_MAX_BALANCED_NODE_COUNT = 8
# A client with a low request rate would otherwise find each idle connection expired.
_CONSECUTIVE_REQUESTS_PER_NODE = 16
_MIN_PROBE_INTERVAL_S = 0.1
_UNUSED_NODE_PROBE_INTERVAL_S = 1.0
_PROBE_TIMEOUT_S = 2.0
_PROBE_THREAD_NAME = "spantree-probe"


def _join_probe_threads() -> None:
    """A running probe may hold a lock of OpenSSL or the resolver; a slow one is blocked in poll."""
    deadline = time.monotonic() + _MIN_PROBE_INTERVAL_S
    for thread in threading.enumerate():
        if thread.name == _PROBE_THREAD_NAME and thread.is_alive():
            thread.join(deadline - time.monotonic())


register_fork_handlers(before=_join_probe_threads)


def _check_probe_timeout(wait_s: float) -> None:
    if wait_s >= _PROBE_TIMEOUT_S:
        raise TimeoutError


class Node(Endpoint):
    """An endpoint with its health. A race between threads can only misdirect one attempt."""

    # The start of the last request that confirmed the node.
    confirmation_time = -math.inf
    # When the first probe since then was due.
    suspicion_time = math.inf
    probe_time = -math.inf
    # Of the last failed attempt, not counting probes.
    failure_time = -math.inf
    # No attempt or probe has failed since the confirmation.
    is_healthy = False
    is_probing = False
    # The end of its last successful request or probe of any kind.
    answer_time = -math.inf
    replica_probe: threading.Thread | None = None


def _start_probe_thread(send_probe: Callable[[], None]) -> threading.Thread | None:
    thread = threading.Thread(target=send_probe, name=_PROBE_THREAD_NAME, daemon=True)
    try:
        start_thread(thread)
    except RuntimeError:  # The interpreter is exiting, or has reached its thread limit.
        return None
    return thread


class NodeSelector:
    def __init__(self, urls: Sequence[Url], credentials: Credentials, discovery: Discovery) -> None:
        self._credentials = credentials
        self._discovery = discovery
        # Reentrant, because the garbage collector may close a client's sessions in any thread.
        self._lock = threading.RLock()
        # `with` takes the lock itself, since a KeyboardInterrupt can make Condition keep it.
        self._condition = threading.Condition(self._lock)
        self._node_list: NodeList | None = None
        # Both lists are replaced, never modified. A failed node moves to their ends.
        self._configured_nodes = [Node(url, credentials) for url in dict.fromkeys(urls)]
        self._nodes = self._configured_nodes
        self._request_indices = itertools.count()
        self._creation_time = time.monotonic()
        self._round_trip_s = math.inf
        self._probe_interval_s = _MIN_PROBE_INTERVAL_S

    @release_lock_on_error
    def close_connections(self) -> None:
        with self._lock:
            self._condition.wait_for(
                lambda: not any(node.is_probing for node in self._nodes), _MIN_PROBE_INTERVAL_S
            )
        for node in self._nodes:
            node.close_connections()

    @release_lock_on_error
    def select_node(self, may_be_stale: bool) -> Node:
        """`may_be_stale` marks a request that a partitioned node would answer."""
        if self._node_list is not self._discovery.node_list:
            self._update_nodes(self._discovery.node_list)
        if len(self._nodes) == 1:
            return self._nodes[0]
        node = self._find_responsive_node() or self._find_fallback_node()
        if not may_be_stale:
            return node
        start_time = time.monotonic()
        self._start_probe(node, self._probe_interval_s)
        min_confirmation_time = start_time - 3 * self._probe_interval_s
        while node.confirmation_time < min_confirmation_time:
            with self._lock:
                self._probe_with_alternatives(node)
                latest = max(self._list_candidates(), key=lambda other: other.confirmation_time)
                if latest.confirmation_time >= min_confirmation_time:
                    return latest
                deadline = min(node.suspicion_time, start_time) + 3 * self._probe_interval_s
                if time.monotonic() < deadline:
                    self._condition.wait(_MIN_PROBE_INTERVAL_S / 5)
                    continue
            return self._find_answering_node() or node  # No node reaches a majority.
        return node

    def should_fail_over(self, node: Node, wait_s: float) -> bool:
        """Is called repeatedly while an attempt at `node` makes no progress."""
        if len(self._nodes) == 1 or wait_s < self._probe_interval_s / 2:
            return False
        self._probe_with_alternatives(node)
        suspicion_time = node.suspicion_time
        return time.monotonic() - suspicion_time >= 2 * self._probe_interval_s and any(
            other.is_healthy and other.confirmation_time > suspicion_time
            for other in self._list_candidates()
        )

    def record_response(self, node: Node, start_time: float, is_confirmation: bool) -> None:
        if (duration_s := time.monotonic() - start_time) < self._round_trip_s:
            self._round_trip_s = duration_s
            # A first response may have been slow for another reason than distance.
            self._probe_interval_s = _MIN_PROBE_INTERVAL_S + min(duration_s, _PROBE_TIMEOUT_S / 4)
        node.answer_time = time.monotonic()
        if is_confirmation and start_time > node.confirmation_time:
            node.confirmation_time, node.suspicion_time = start_time, math.inf
            node.is_healthy = True

    def record_failure(self, node: Node) -> None:
        node.failure_time = time.monotonic()
        self._demote_node(node)

    @release_lock_on_error
    def _demote_node(self, node: Node) -> None:
        node.is_healthy = False
        with self._lock:
            self._nodes, self._configured_nodes = (
                sorted(nodes, key=lambda other: other is node)
                for nodes in (self._nodes, self._configured_nodes)
            )

    @release_lock_on_error
    def _update_nodes(self, node_list: NodeList) -> None:
        with self._lock:
            previous_list, self._node_list = self._node_list, node_list
            if node_list == previous_list:
                return
            nodes = {node.url: node for node in self._configured_nodes}
            for node in self._nodes:
                if node.cluster_id == node_list.cluster_id and node.url in node_list.urls:
                    nodes[node.url] = node
                elif node.cluster_id is not None:
                    node.close_connections()
            for url in node_list.urls - nodes.keys():
                nodes[url] = Node(url, self._credentials, node_list.cluster_id)
            self._nodes = random.SystemRandom().sample(list(nodes.values()), len(nodes))

    def _list_candidates(self) -> list[Node]:
        """Always includes a configured node, since a firewall may block all discovered ones."""
        return [self._configured_nodes[0], *self._nodes[:_MAX_BALANCED_NODE_COUNT]]

    def _is_responsive(self, node: Node) -> bool:
        return node.is_healthy and time.monotonic() - node.suspicion_time < self._probe_interval_s

    def _find_responsive_node(self) -> Node | None:
        now = time.monotonic()
        nodes = self._nodes[:_MAX_BALANCED_NODE_COUNT]
        index = next(self._request_indices) // _CONSECUTIVE_REQUESTS_PER_NODE
        while nodes:
            node = nodes.pop(index % len(nodes))
            if self._is_responsive(node):
                return node
            # A short-lived client needs only one connection.
            if now - self._creation_time >= _MIN_PROBE_INTERVAL_S:
                self._start_probe(node, _UNUSED_NODE_PROBE_INTERVAL_S)
        return None

    def _find_fallback_node(self) -> Node:
        nodes = self._configured_nodes + self._nodes[:_MAX_BALANCED_NODE_COUNT]
        return min(nodes, key=lambda node: (not self._is_responsive(node), node.failure_time))

    def _find_answering_node(self) -> Node | None:
        """A refusal and silence are both failures, but only a silent node cannot serve any read."""
        nodes = dict.fromkeys(self._configured_nodes + self._nodes[:_MAX_BALANCED_NODE_COUNT])
        start_time, interval_s = time.monotonic(), self._probe_interval_s
        for node in nodes:
            is_probing = node.replica_probe is not None and node.replica_probe.is_alive()
            if not is_probing and start_time - node.answer_time >= interval_s:
                send_probe = functools.partial(self._send_replica_probe, node)
                node.replica_probe = _start_probe_thread(send_probe)
        while True:
            answering_nodes = [
                node for node in nodes if node.answer_time >= start_time - 3 * interval_s
            ]
            if answering_nodes:
                return min(answering_nodes, key=lambda node: node.failure_time)
            if time.monotonic() >= start_time + 3 * interval_s:
                return None
            time.sleep(_MIN_PROBE_INTERVAL_S / 20)

    def _probe_with_alternatives(self, node: Node) -> None:
        self._start_probe(node, self._probe_interval_s)
        if time.monotonic() - node.suspicion_time >= self._probe_interval_s:
            for other in self._list_candidates():
                self._start_probe(other, self._probe_interval_s)

    def _start_probe(self, node: Node, interval_s: float) -> None:
        now = time.monotonic()
        if now - max(node.probe_time, node.confirmation_time) < interval_s:
            return
        node.suspicion_time = min(node.suspicion_time, now)
        if node.is_probing:
            return
        node.probe_time = now
        _start_probe_thread(functools.partial(self._send_probe, node, now))

    def _send_replica_probe(self, node: Node) -> None:
        target = "/v1/tree?consistency=local"
        with suppress(OSError, http.client.HTTPException, SpantreeError):
            with node.open_response("GET", target, None, _check_probe_timeout) as response:
                response.read()
            node.answer_time = time.monotonic()

    def _send_probe(self, node: Node, start_time: float) -> None:
        node.is_probing = True  # Set in this thread, which no KeyboardInterrupt can end.
        try:
            with node.open_response("GET", "/v1/tree", None, _check_probe_timeout) as response:
                response.read()
            self.record_response(node, start_time, True)
        except (OSError, http.client.HTTPException, SpantreeError):
            self._demote_node(node)
        finally:
            with self._lock:
                node.is_probing = False
                self._condition.notify_all()
