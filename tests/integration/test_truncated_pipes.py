"""Every command refuses the last row of an uncompressed pipe unless it has a line end."""

import os
import subprocess

from cluster_processes import BINARY, TIMEOUT_S

FILES = {
    "graph.csv": "link_id,site_a,site_b,cost\n1,1,2,40\n2,2,3,12",
    "sites.csv": "id,lon,lat\n1,6,50\n2,7,51\n3,8,5",
    "extra.csv": "version,op,link_id,site_a,site_b,cost\n3,put,2,2,3,12",
}


def run_shell(cluster, directory, script):
    for name, text in FILES.items():
        (directory / name).write_text(text)
    environment = {
        **os.environ,
        "SPANTREE_ENDPOINTS": cluster.endpoints[0],
        "BINARY": str(BINARY.resolve()),
    }
    arguments = ["bash", "-c", 'spantree() { "$BINARY" "$@"; }; ' + script]
    return subprocess.run(
        arguments, cwd=directory, env=environment, capture_output=True, text=True, timeout=TIMEOUT_S
    )


def test_last_row_of_a_pipe_needs_a_line_end(start_cluster, tmp_path):
    cluster = start_cluster(1)
    for script in [
        "cat graph.csv | spantree import -",
        "cat graph.csv | spantree import - --bulk",
        (
            "cat graph.csv | spantree apply /dev/stdin --no-bulk --batch-rows 1 --prefetch-rows 1"
            " --job ''"
        ),
        "iconv -t utf-16 graph.csv | spantree import - --encoding utf-16",
        "spantree import <(cat graph.csv)",
        "gzip < graph.csv | spantree import -",
        "gzip < graph.csv | spantree what-if -",
        "gzip < graph.csv | spantree diff -",
        "spantree export --sites <(gzip < sites.csv)",
        "mkfifo fifo; cat graph.csv > fifo & spantree import fifo",
        "spantree export --sites <(cat sites.csv)",
        "spantree verify <(cat graph.csv)",
        "spantree verify graph.csv --extra-updates <(cat extra.csv)",
    ]:
        result = run_shell(cluster, tmp_path, script)
        assert result.returncode != 0 and "append a line end" in result.stderr, script
        assert cluster.client.fetch_json("/v1/links/2")["link"] is None, script
    for script in [
        "(cat graph.csv && echo) | spantree import -",
        "(cat graph.csv && echo) | iconv -t utf-16 | spantree import - --encoding utf-16",
        "spantree import graph.csv",
        "spantree import - < graph.csv",
        "(cat graph.csv && echo) | gzip | spantree import -",
        "gzip < graph.csv > graph.csv.gz; spantree import graph.csv.gz",
        "spantree export --sites sites.csv",
    ]:
        result = run_shell(cluster, tmp_path, script)
        assert result.returncode == 0, (script, result.stderr)
        assert cluster.client.fetch_json("/v1/tree")["total_cost"] == "52"
