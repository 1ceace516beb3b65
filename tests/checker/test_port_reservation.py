from history_checker.local.cluster import PORTS_PER_NODE, find_base_port


def test_ports_of_nodes_that_do_not_run_stay_reserved():
    port_count = 30 * PORTS_PER_NODE
    base_ports = [find_base_port(30) for _ in range(20)]
    ports = [base_port + index for base_port in base_ports for index in range(port_count)]
    assert len(set(ports)) == len(ports)
