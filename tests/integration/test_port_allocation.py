from cluster_processes import find_free_ports


def test_port_ranges_that_are_not_bound_yet_do_not_overlap():
    base_ports = [find_free_ports(16) for _ in range(30)]
    ports = [base_port + index for base_port in base_ports for index in range(16)]
    assert len(set(ports)) == len(ports)
