"""A write that a failure interrupts stores its new site names only together with its updates."""

import random
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import poll_until


def test_interrupted_write_stores_its_names_only_with_its_updates(make_cluster) -> None:
    cluster = make_cluster(3)
    cluster.start_and_wait(cluster.members)
    cluster.wait_until_settled()
    leader = cluster.find_leader(0)
    followers = sorted(cluster.members - {leader})
    generator = random.Random(1)
    # The names exceed one replication message, and the updates take seconds to follow them.
    names = [f"N{generator.randbytes(100).hex()}" for _ in range(6000)]
    sites = [*names, *(generator.getrandbits(62) for _ in range(90_000))]
    body = "op,link_id,site_a,site_b,cost\n" + "".join(
        f"put,{generator.getrandbits(63)},{site},{generator.getrandbits(62)},1\n" for site in sites
    )

    def has_follower_stored_names() -> bool:
        paths = cluster.get_data_directory(followers[0]).glob("log/*")
        return any(names[-1].encode() in path.read_bytes() for path in paths if path.is_file())

    cluster.set_modes({(leader, node): [1e6, str(node)] for node in followers})
    with ThreadPoolExecutor() as executor:
        executor.submit(cluster.send_request, leader, "/v1/updates?names=true", body)
        assert poll_until(has_follower_stored_names, 20)
        # The proxy would deliver its buffered bytes even after the kill.
        cluster.set_modes({(leader, node): [1, str(node)] for node in followers})
        cluster.kill_nodes([leader])
    version = cluster.put_link(followers[0], 1)
    link_count = cluster.fetch_json(
        followers[0], f"/v1/tree?consistency=local&min_version={version}"
    )["link_count"]
    name_count = len(cluster.fetch_json(followers[0], "/v1/sites")["sites"])
    assert (name_count > 0) == (link_count > 1)


def test_torn_disk_write_stores_its_names_only_with_its_updates(make_cluster) -> None:
    cluster = make_cluster(1, uses_proxy=False)
    cluster.set_library_faults(0, TORN_WRITE_TEXT="Aberystwyth")
    cluster.start_and_wait([0])
    generator = random.Random(1)
    # A smaller batch would end with padding instead of the updates.
    body = "op,link_id,site_a,site_b,cost\n" + "".join(
        f"put,{generator.getrandbits(63)},Aberystwyth,{generator.getrandbits(62)},1\n"
        for _ in range(90_000)
    )
    assert cluster.send_request(0, "/v1/updates?names=true", body)[0] != 200
    cluster.kill_nodes([0])
    cluster.set_library_faults(0)
    cluster.start_and_wait([0])
    assert cluster.put_link(0, 1) == 1
    sites = cluster.fetch_json(0, "/v1/sites")["sites"]
    assert not sites
