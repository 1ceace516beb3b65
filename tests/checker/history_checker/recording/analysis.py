"""Clients that read paths, link details, tolerances, what-ifs and no-ops."""

from urllib.parse import urlencode

from .client import Client, Context
from .transport import LONG_TIMEOUT_S, SHORT_TIMEOUT_S, HttpRequest
from .workload import Query

ANALYSIS_QUERY_TYPES = ("path", "link", "tolerance", "what_if")


def run_analysis_reader(context: Context, query_type: str) -> None:
    client = Client(context, f"{query_type}-reader")
    generator, workload = client.generator, client.workload
    while client.wait_for_next_iteration(context.options.feature_interval_s):
        queries: list[Query]
        if query_type == "path":
            queries = [["path", *generator.choices(workload.get_site_ids(), k=2)]]
        elif query_type == "what_if":
            requests = [
                workload.generate_updates(generator) for _ in range(generator.choice((1, 9)))
            ]
            queries = [["what_if", *(row for rows in requests for row in rows)]]
        else:
            link_ids = generator.choices(workload.get_link_ids(), k=generator.choice((1, 4, 12)))
            queries = [[query_type, link_id] for link_id in link_ids]
        min_version, is_local = client.choose_read_options(context.highest_version)
        timeout_s = generator.choice((LONG_TIMEOUT_S, SHORT_TIMEOUT_S))
        client.send_read(client.choose_node(), queries, min_version, timeout_s, is_local)


def run_local_path_reader(context: Context, node: int) -> None:
    """The forest replica at `node` must answer these reads alone."""
    client = Client(context, f"local-path-reader-{node}")
    while client.wait_for_next_iteration(4 * context.options.feature_interval_s):
        sites = client.generator.choices(client.workload.get_site_ids(), k=2)
        client.send_read(node, [["path", *sites]], is_local=True)


def run_no_op_reader(context: Context) -> None:
    """Queries the range of the latest write or of an older one, and sometimes earlier versions."""
    client = Client(context, "no-op-reader")
    generator, ranges = client.generator, context.acknowledged_ranges
    while client.wait_for_next_iteration(context.options.feature_interval_s):
        if not ranges:
            continue
        first_version, version = generator.choice((ranges[-1], generator.choice(ranges)))
        first_version = max(1, first_version - generator.choice((0, 0, 50, 2000)))
        parameters = {"first_version": first_version, "version": version}
        request = HttpRequest(f"/v1/no-ops?{urlencode(parameters)}")
        client.send_to_any_node("no_ops", request, parameters)
