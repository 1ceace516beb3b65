"""The memory of the log's entries is bounded, however long the checkpoint interval is."""

from concurrent.futures import ThreadPoolExecutor

from fault_cluster import wait_for_result

WRITER_COUNT = 16
OFFSET = "x" * 1024


def test_offsets_cause_a_checkpoint_and_are_refused_while_it_is_delayed(make_cluster):
    flags = ["--checkpoint-interval", 3600, "--replacement-timeout", 3600]
    cluster = make_cluster(3, flags, uses_proxy=False)
    cluster.node_flags = {0: ["--role", "log", "--memory-limit", "64MiB"]}
    cluster.node_flags.update({node: ["--role", "forest+shard"] for node in (1, 2)})
    cluster.start_and_wait(range(3))
    version = cluster.put_link(0, 1)
    sessions = [cluster.fetch_json(0, "/v1/sessions", {})["session"] for _ in range(WRITER_COUNT)]
    for session in sessions:
        cluster.fetch_json(0, f"/v1/sources/feed{session}?session={session}", {})
    sequences = dict.fromkeys(sessions, 1)

    def write_offsets(session, write_count):
        """Returns the response that has ended the writes."""
        for _ in range(write_count):
            body = {"session": session, "sequence": sequences[session], "updates": []}
            response = cluster.send_request(0, f"/v1/updates?offset={OFFSET}", body)
            if response[0] != 200:
                break
            sequences[session] += 1
        return response

    def is_refused_for_memory():
        with ThreadPoolExecutor(WRITER_COUNT) as pool:
            responses = list(pool.map(write_offsets, sessions, [20] * WRITER_COUNT))
        # The limit of 8 MiB allows about 7,000 offsets.
        assert sum(sequences.values()) < 20_000
        return any(status == 429 and "checkpoint" in str(body) for status, body in responses)

    cluster.pause_node(2)
    wait_for_result(is_refused_for_memory, "an offset is refused")
    cluster.resume_node(2)
    wait_for_result(lambda: write_offsets(sessions[0], 1)[0] == 200, "an offset is stored")
    assert cluster.fetch_json(0, "/v1/status")["truncated_version"] == version
