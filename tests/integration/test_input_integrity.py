"""The bytes that an import stores are the bytes that it validated."""

import gzip
import json

from test_planner_files import get_stored_version, run_with_pipe


def test_gzip_pipe_is_verified_before_any_row_is_stored(start_cluster, tmp_path):
    cluster = start_cluster(1)
    row_count = 1_000_000  # Several read blocks.
    # Level 0 stores the text verbatim.
    content = gzip.compress(
        b"op,id,from,to,cost\nput,1,5,6,900\n" + b"delete,2,,,\n" * (row_count - 1), compresslevel=0
    )
    path = tmp_path / "updates.csv.gz"
    path.write_bytes(content.replace(b"6,900", b"6,100"))
    errors = run_with_pipe(cluster, path, "apply", "-", "--no-bulk")[1]
    assert "gzip data: incorrect data check" in errors and "no row was stored" in errors
    assert get_stored_version(cluster) == 0

    path.write_bytes(content)
    summary = json.loads(run_with_pipe(cluster, path, "apply", "-", "--no-bulk")[0])
    assert (summary["version"], summary["total_cost"]) == (row_count, "900")
