"""memory_full follows the memory that a node needs, not the free pages that it retains."""

import re
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from api_client import open_connection
from cluster_processes import wait_until

HEADER = "link_id,site_a,site_b,cost\n"


def read_resident_mib(cluster):
    status = Path(f"/proc/{cluster.nodes[0]['pid']}/status").read_text()
    return int(re.search(r"VmRSS:\s+(\d+)", status)[1]) / 1024


def test_idle_node_accepts_puts_after_buffers_have_filled_its_memory(start_cluster):
    cluster = start_cluster(1, "--memory-limit", "160MiB")
    body = b" " * (30 << 20)
    with ExitStack() as stack:
        for _ in range(6):
            connection = stack.enter_context(closing(open_connection(cluster.endpoints[0])))
            # The node buffers the body while it waits for the last byte.
            with suppress(ConnectionError):  # It refuses those that do not fit.
                connection.request("POST", "/v1/updates", body, {"Content-Length": len(body) + 1})
        # Together with the reserves of 50 MiB, that exceeds the threshold of 144 MiB.
        wait_until(lambda: read_resident_mib(cluster) > 100, "the bodies are buffered")
    wait_until(lambda: read_resident_mib(cluster) < 50, "free pages are released")
    assert cluster.client.send_with_retries("/v1/updates", HEADER + "1,2,3,4\n").status == 200
