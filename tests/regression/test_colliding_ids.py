"""Ids that were computed to collide in a fixed hash cost no more than other ids."""

import os
from pathlib import Path

import pytest
from fault_cluster import wait_for_result

LINK_COUNT = 200_000
# Release 0.2.0 hashed an id as MixBits(id ^ mask), with one of these masks in each table.
MASKS = {"forest": 0xD6E8FEB86659FD93, "slot": 0x9E3779B97F4A7C15, "bulk": 2**64 - 1}


def invert_mix_bits(bits):
    for factor in (0xC4CEB9FE1A85EC53, 0xFF51AFD7ED558CCD):
        bits = (bits ^ bits >> 33) * pow(factor, -1, 2**64) % 2**64
    return bits ^ bits >> 33


def measure_cpu_seconds(make_cluster, tmp_path, ids):
    """Of one node, for an import of a path whose links and sites have `ids`."""
    cluster = make_cluster(1, uses_proxy=False)
    cluster.start_and_wait([0])
    rows = (f"{each},{each},{next_id},1\n" for each, next_id in zip(ids, ids[1:]))
    (tmp_path / "graph.csv").write_text("link_id,site_a,site_b,cost\n" + "".join(rows))
    result = cluster.run_command("import", tmp_path / "graph.csv", "--bulk")
    assert result.returncode == 0, result.stderr
    wait_for_result(lambda: cluster.list_link_ids(0, ids[:1]), "the slot has the links")
    assert cluster.fetch_json(0)["total_cost"] == str(len(ids) - 1)
    fields = Path(f"/proc/{cluster.processes[0].pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


@pytest.mark.parametrize("mask", MASKS.values(), ids=MASKS)
def test_import_of_colliding_ids_takes_ordinary_cpu_time(make_cluster, tmp_path, mask):
    hashes = range(1, LINK_COUNT + 2)
    colliding_ids = [invert_mix_bits(each) ^ mask for each in hashes]
    other_ids = [invert_mix_bits(each) ^ 12345 for each in hashes]
    ordinary_seconds = measure_cpu_seconds(make_cluster, tmp_path, other_ids)
    assert measure_cpu_seconds(make_cluster, tmp_path, colliding_ids) < 2 * ordinary_seconds + 1
