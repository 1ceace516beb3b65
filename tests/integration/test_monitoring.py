"""The metrics of a running cluster, and the example alerts."""

import re
import subprocess

import yaml
from api_client import send_request
from cluster_processes import REPOSITORY, wait_until

ALERTS_PATH = REPOSITORY / "packaging/alerts.yml"
# Each alert fires after these samples, one per minute, replace those of a healthy cluster.
HEALTHY_SERIES = {
    "up{}": "1x30",
    "spantree_cluster_reachable{}": "1x30",
    "spantree_cluster_available{}": "1x30",
    "spantree_cluster_healthy{}": "1x20 0x9",
    "spantree_cluster_pending_updates{}": "500x30",
    "spantree_cluster_version{}": "0+1000x30",
    "spantree_cluster_epoch{}": "0+60x30",
    'spantree_update_lag_seconds_bucket{le="2",}': "0+9995x30",
    "spantree_update_lag_seconds_count{}": "0+10000x30",
    'spantree_http_responses_total{status="200",}': "0+1000x30",
    'spantree_http_responses_total{status="503",}': "0+1x30",
    "spantree_node_resident_bytes{}": "70x30",
    "spantree_node_memory_limit_bytes{}": "100x30",
    "spantree_forest_free_memory_bytes{}": "15x30",
    "spantree_shard_free_memory_bytes{}": "15x30",
    "spantree_node_free_disk_bytes{}": "2000000000x30",
    "spantree_node_reserved_disk_bytes{}": "300000000x30",
    "spantree_shard_has_storage_failure{}": "0x30",
    "spantree_node_has_storage_failure{}": "0x30",
    "spantree_log_has_corrupt_file{}": "0x27 1x2",
    "spantree_node_certificate_remaining_seconds{}": "3000000x30",
}
FAULTY_SERIES = {
    "NoLeader": {"spantree_cluster_reachable{}": "0x30"},
    "Unavailable": {"spantree_cluster_available{}": "0x30"},
    "EpochsStalled": {"spantree_cluster_epoch{}": "7x30", "spantree_cluster_version{}": "900x30"},
    "LagHigh": {'spantree_update_lag_seconds_bucket{le="2",}': "0+9980x30"},
    "RequestsFailing": {'spantree_http_responses_total{status="503",}': "0+20x30"},
    "Degraded": {"spantree_cluster_healthy{}": "0x30"},
    "NodeDown": {"up{}": "0x30"},
    "MemoryHigh": {"spantree_node_resident_bytes{}": "85x30"},
    "DiskLow": {"spantree_node_free_disk_bytes{}": "1000000000x30"},
    "CheckpointsFailing": {"spantree_shard_has_storage_failure{}": "1x30"},
    "NodeStateNotStored": {"spantree_node_has_storage_failure{}": "1x30"},
    "LogCorrupt": {"spantree_log_has_corrupt_file{}": "1x30"},
    "CertificateExpiring": {"spantree_node_certificate_remaining_seconds{}": "2000000x30"},
}


def run_promtool(*arguments, text=None):
    command = [REPOSITORY / "build/tools/promtool", *arguments]
    result = subprocess.run(command, input=text, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def fetch_samples(endpoint):
    lines = send_request(endpoint, "/metrics").text.splitlines()
    return {line.split()[0]: float(line.split()[1]) for line in lines if not line.startswith("#")}


def describe_alert_test(changed_series, expected_alerts):
    series = [
        # promtool reads 0x30 as a hexadecimal number.
        {"series": name.replace("}", 'job="spantree"}'), "values": re.sub(r"\b0x", "0+0x", values)}
        for name, values in (HEALTHY_SERIES | changed_series).items()
    ]
    samples = [
        {"labels": f'{{alertname="Spantree{name}"}}', "value": 1} for name in expected_alerts
    ]
    expression = 'count by (alertname) (ALERTS{alertstate="firing"})'
    check = {"expr": expression, "eval_time": "30m", "exp_samples": samples}
    return {"interval": "1m", "input_series": series, "promql_expr_test": [check]}


def test_each_alert_fires_for_its_fault_and_no_other(tmp_path):
    assert re.findall(r"alert: Spantree(\w+)", ALERTS_PATH.read_text()) == list(FAULTY_SERIES)
    bulk_import_series = {"spantree_cluster_epoch{}": "7x30"}
    tests = [describe_alert_test({}, []), describe_alert_test(bulk_import_series, [])]
    tests += [describe_alert_test(series, [name]) for name, series in FAULTY_SERIES.items()]
    tests += [
        describe_alert_test({f"spantree_{role}_free_memory_bytes{{}}": "5x30"}, ["MemoryHigh"])
        for role in ("forest", "shard")
    ]
    large_reserve_series = {"spantree_node_reserved_disk_bytes{}": "1500000000x30"}
    tests.append(describe_alert_test(large_reserve_series, ["DiskLow"]))
    test_path = tmp_path / "tests.yml"
    test_path.write_text(yaml.dump({"rule_files": [str(ALERTS_PATH)], "tests": tests}))
    run_promtool("test", "rules", test_path)


def test_disk_reserve_includes_the_minimum_and_the_next_checkpoints(start_cluster):
    cluster = start_cluster(1, "--min-free-disk", "100MiB")
    cluster.write_random_updates()

    def get_checkpoint_reserve():
        return fetch_samples(cluster.endpoints[0])["spantree_node_reserved_disk_bytes"] - (
            100 << 20
        )

    wait_until(lambda: 0 < get_checkpoint_reserve() < 50 << 20, "the checkpoints are reserved")


def test_status_node_list_and_metrics_show_the_software_version(start_cluster):
    cluster = start_cluster(3)
    version = re.search(r"VERSION ([\d.]+) LANG", (REPOSITORY / "CMakeLists.txt").read_text())[1]
    services = cluster.client.fetch_json("/v1/status")["services"]
    assert [service["software_version"] for service in services] == [version] * 9
    for arguments, row_count in ((["status"], 9), (["nodes", "list"], 3)):
        assert cluster.run_client_command(*arguments).stdout.count(f" {version}\n") == row_count
    sample_name = f'spantree_node_info{{software_version="{version}"}}'
    assert [fetch_samples(each)[sample_name] for each in cluster.endpoints] == [1, 1, 1]


def test_metrics_are_valid_complete_and_outlast_the_leader(start_cluster):
    cluster = start_cluster(3)
    endpoint = cluster.endpoints[0]
    cluster.client.write_updates([{"op": "delete", "link_id": str(id)} for id in range(7)])
    for _ in range(3):
        send_request(endpoint, "/v1/tree/links/1")

    def sum_samples(name):
        return sum(fetch_samples(each).get(name, 0) for each in cluster.endpoints)

    wait_until(lambda: sum_samples("spantree_update_lag_seconds_count") == 7, "lag is recorded")
    wait_until(lambda: sum_samples("spantree_node_recent_peers") == 6, "each node has two peers")
    assert sum_samples("spantree_update_lag_seconds_sum") > 0
    labels = '{method="GET",route="/v1/tree/links/{link_id}"}'
    assert sum_samples("spantree_http_request_duration_seconds_count" + labels) == 3

    text = send_request(endpoint, "/metrics").text
    run_promtool("check", "metrics", text=text)
    names = set(re.findall(r"# TYPE spantree_(\w+)", text))
    manual = (REPOSITORY / "docs/monitoring.md").read_text()
    assert names <= set(re.findall(r"`(\w+)", manual))
    pattern = r"spantree_(\w+?)(?:_bucket|_count)?\b"
    assert set(re.findall(pattern, ALERTS_PATH.read_text() + manual)) <= names

    cluster.kill_node(1)
    cluster.kill_node(2)
    wait_until(lambda: not fetch_samples(endpoint)["spantree_cluster_reachable"], "no node leads")
    assert fetch_samples(endpoint)["spantree_shard_slots"] == 3
