"""A TCP proxy on loopback that can stop forwarding, and a partition built from such proxies."""

import contextlib
import socket
import threading
from collections.abc import Iterator

from api_client import ApiClient
from cluster_processes import Cluster


def _forward_bytes(
    source: socket.socket, target: socket.socket, is_open: threading.Event, stop_marker: bytes
) -> None:
    with source, contextlib.suppress(OSError):
        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        try:
            while data := source.recv(1 << 16):
                if stop_marker and stop_marker in data:
                    index = data.index(stop_marker)
                    target.sendall(data[:index])
                    data = data[index:]
                    is_open.clear()
                is_open.wait()
                target.sendall(data)
        finally:
            target.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def run_tcp_proxy(
    target_port: int, is_open: threading.Event, stop_marker: bytes = b""
) -> Iterator[int]:
    """Yields the proxy's port. It forwards only while `is_open` is set, and clears that event when
    it reaches the bytes `stop_marker` from a client."""

    def accept_connections() -> None:
        with contextlib.suppress(OSError):
            while True:
                client = listener.accept()[0]
                try:
                    server = socket.create_connection(("127.0.0.1", target_port))
                except OSError:
                    client.close()
                    continue
                for source, target, marker in (client, server, stop_marker), (server, client, b""):
                    arguments = source, target, is_open, marker
                    threading.Thread(target=_forward_bytes, args=arguments, daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=accept_connections, daemon=True).start()
        is_open.set()
        try:
            yield listener.getsockname()[1]
        finally:
            is_open.set()
            listener.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def route_peers_through_proxies(cluster: Cluster, node_id: int) -> Iterator[threading.Event]:
    """Restarts the nodes. Clearing the event partitions `node_id` from peers, not from clients."""
    is_connected = threading.Event()
    with contextlib.ExitStack() as stack:
        routes = []
        for node in cluster.nodes:
            address = node["command"][node["command"].index("--advertise") + 1]
            port = stack.enter_context(run_tcp_proxy(int(address.split(":")[1]), is_connected))
            routes.append(f"--connect-to={address}=127.0.0.1:{port}")
        own_route = routes.pop(node_id)
        for index in range(cluster.node_count):
            cluster.kill_node(index)
            cluster.restart_node(index, *(routes if index == node_id else [own_route]))
            ApiClient(cluster.endpoints).wait_until_healthy()
        yield is_connected
