"""Writes fail once a recovery has lost acknowledged requests of their session."""

import re
import subprocess

from fault_cluster import make_put, wait_for_result


def format_rows(link_ids):
    return "".join(f"{link_id},{link_id},{link_id + 1},1\n" for link_id in link_ids)


def test_import_reports_its_lost_requests(make_cluster):
    cluster = make_cluster(1, uses_proxy=False)
    cluster.start_and_wait([0])
    command = cluster.make_command(
        "import", "-", "--no-bulk", "--batch-rows", 20_000, "--prefetch-rows", 20_000
    )
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    ) as process:

        def store_rows(link_ids):
            process.stdin.write(format_rows(link_ids))
            process.stdin.flush()
            # A pipe is read in blocks of 4 MiB, so the last rows are not sent yet.
            target = f"/v1/tree?consistency=local&min_version={link_ids.start + 50_000}"
            wait_for_result(lambda: cluster.send_request(0, target)[0] == 200, f"{target} succeeds")

        try:
            process.stdin.write("link_id,site_a,site_b,cost\n")
            store_rows(range(0, 250_000))
            cluster.kill_nodes([0])
            old_disk = cluster.copy_disk(0, "copy")
            cluster.start_and_wait([0])
            # The lost requests are fewer than the 32 of the session window.
            store_rows(range(250_000, 500_000))
            cluster.kill_nodes([0])
            cluster.replace_disk(0, old_disk)
            cluster.recover_nodes([0])
            error_text = process.communicate(format_rows(range(500_000, 500_010)), timeout=30)[1]
        finally:
            process.kill()
    print(error_text)
    assert process.returncode == 1
    assert re.search(r"rows 1 to \d+ .*lost", error_text)


def test_http_write_after_a_lost_sequence_gets_a_final_error(make_cluster):
    cluster = make_cluster(1, uses_proxy=False)
    cluster.start_and_wait([0])
    session = cluster.fetch_json(0, "/v1/sessions", "")["session"]
    body = {"session": session, "updates": [make_put(1, 1, 2, 1)]}
    cluster.kill_nodes([0])
    old_disk = cluster.copy_disk(0, "copy")
    cluster.start_and_wait([0])
    cluster.fetch_json(0, "/v1/updates", {**body, "sequence": 1})
    cluster.kill_nodes([0])
    cluster.replace_disk(0, old_disk)
    cluster.recover_nodes([0])
    cluster.put_link(0, 3)
    status, response = cluster.send_request(0, "/v1/updates", {**body, "sequence": 2})
    assert status == 410, response
