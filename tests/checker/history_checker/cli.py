"""Records a spantree cluster's history under faults and checks it against every promise.

Exit status: 0 passed, 1 failed, 2 could not run, 3 inconclusive.
"""

import argparse
import gc
import random
import shlex
import shutil
import signal
import subprocess
import sys
import time
from contextlib import nullcontext, suppress
from dataclasses import replace
from pathlib import Path

from .checks.periods import DEFAULT_SETTLE_S
from .checks.report import Report, Verdict
from .checks.suite import check_history
from .fault_summary import format_fault_summary
from .history import FAULTS_FILE, History, read_history, write_faults
from .local.bench_load import BenchLoad
from .local.cluster import BULK_IDLE_TIMEOUT_S, choose_bulk_flags, run_cluster
from .local.commands import CommandRunner
from .local.faults import DEFAULT_KINDS, INJECTIONS, FaultInjector
from .local.member_changes import MemberChangeSchedule
from .local.resizing import run_resize_schedule
from .recording.client import LoadOptions
from .recording.connections import parse_endpoint, set_credentials
from .recording.recorder import make_manifest, record_history
from .recording.workload import MAX_SITE_COUNT

DEFAULT_BINARY = Path(__file__).parents[3] / "build/release/bin/spantree"
DEFAULT_BENCH_FLAGS = "--update-rate 3000 --query-rate 1000 --burst-period 3"


def make_load_options(arguments: argparse.Namespace) -> LoadOptions:
    if not 1 <= arguments.sites <= MAX_SITE_COUNT:
        raise ValueError(f"--sites is {arguments.sites}, expected 1 to {MAX_SITE_COUNT}")
    return LoadOptions(
        arguments.sites,
        arguments.write_rate,
        arguments.read_rate,
        arguments.export_interval,
        arguments.feature_interval,
        arguments.resolve_timeout,
        arguments.binary_bodies,
        arguments.bulk,
        arguments.large_requests,
        arguments.read_token_file and arguments.read_token_file.read_text().strip(),
    )


def print_report(history: History, report: Report, settle_s: float) -> int:
    if history.faults:
        print(format_fault_summary(history, settle_s), end="\n\n")
    print(report.format_text())
    return report.get_verdict().value


def run_record(arguments: argparse.Namespace) -> int:
    set_credentials(arguments.ca_file, arguments.token_file)
    endpoints = [parse_endpoint(text) for text in arguments.endpoints.split(",")]
    manifest = make_manifest(
        endpoints,
        arguments.seed,
        arguments.exclusive,
        arguments.forest_nodes,
        arguments.transient_nodes,
        arguments.session_timeout,
    )
    with record_history(arguments.output, manifest, make_load_options(arguments)):
        print(f"recording to {arguments.output} with seed {arguments.seed}", flush=True)
        with suppress(KeyboardInterrupt):
            time.sleep(arguments.duration)
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        print("resolving unknown outcomes and taking the final reads", flush=True)
    print("recording complete")
    return 0


def run_check(arguments: argparse.Namespace) -> int:
    gc.disable()  # A record is millions of acyclic objects that live until exit.
    history = read_history(
        arguments.directory, arguments.faults, arguments.acknowledgements, arguments.time_series
    )
    report = check_history(history, arguments.settle)
    return print_report(history, report, arguments.settle)


def create_credentials(binary: Path, directory: Path) -> list[str]:
    """Creates certificates and tokens for this process, and returns the flags of `cluster up`."""
    subprocess.run([binary, "security", "init", "--dir", directory], check=True)
    set_credentials(directory / "ca.crt", directory / "admin.token")
    return ["--security-dir", str(directory / "hosts/localhost")]


def run_local(arguments: argparse.Namespace) -> int:
    directory = arguments.output.resolve()
    directory.mkdir(parents=True)
    print(f"seed {arguments.seed}, record and node logs in {directory}", flush=True)
    binary = arguments.binary.resolve()
    security_flags = create_credentials(binary, directory / "security") if arguments.tls else []
    arguments.read_token_file = directory / "security/read.token" if arguments.tls else None
    flags = [*security_flags, "--session-timeout", str(arguments.session_timeout)]
    flags += choose_bulk_flags(arguments.seed) if arguments.bulk else []
    flags += ["--replacement-timeout", "2"] if arguments.member_changes else []
    with run_cluster(
        binary,
        directory / "cluster",
        arguments.nodes,
        arguments.added_nodes,
        arguments.base_port,
        arguments.seed,
        flags + arguments.cluster_flags,
    ) as cluster:
        endpoints = [node.endpoint for node in cluster.all_nodes]
        forest_nodes = [node.index for node in cluster.select_nodes("forest")]
        transient_nodes = []
        if arguments.added_nodes:
            forest_nodes, transient_nodes = [], list(range(1, len(endpoints)))
        manifest = make_manifest(
            endpoints,
            arguments.seed,
            arguments.bench is None,
            forest_nodes,
            transient_nodes,
            arguments.session_timeout,
        )
        if arguments.bulk:
            manifest = replace(manifest, bulk_idle_timeout_s=BULK_IDLE_TIMEOUT_S)
        runner = CommandRunner(binary, directory, manifest)
        schedule = (arguments.fault_kinds, arguments.duration)
        injector = FaultInjector(cluster, arguments.seed)
        member_schedule = MemberChangeSchedule(cluster, injector, arguments.seed)
        bench = arguments.bench and BenchLoad(
            binary, directory, endpoints, arguments.bench, arguments.bench_sites
        )
        with (
            bench.run_load(arguments.seed, arguments.bench_flags) if bench else nullcontext(),
            record_history(directory, manifest, make_load_options(arguments)),
            runner.run_commands() if arguments.commands else nullcontext(),
        ):
            injector.wait_before_faults()
            if arguments.member_changes:
                member_schedule.run_rounds(arguments.duration)
            elif arguments.added_nodes:
                has_settled = run_resize_schedule(cluster, injector, arguments.seed, *schedule)
            else:
                injector.inject_faults(*schedule)
            injector.wait_after_faults()
            write_faults(directory / FAULTS_FILE, injector.faults + injector.events)
            proxy_delay_ms = round(cluster.network.max_delay_s * 1000)
    runner.restore_backups(arguments.base_port, security_flags)
    bench_paths = ([bench.acknowledgements_path], [bench.time_series_path]) if bench else ([], [])
    history = read_history(directory, None, *bench_paths)
    report = check_history(history)
    if bench:
        bench.report_results(report)
    else:
        report.require_checks("graph_export_exact")
    report.note_counts["longest delay of the proxies, in ms"] = proxy_delay_ms
    if arguments.commands:
        report.require_checks("backup_exact", "restore_skips_versions")
    exits = injector.unexpected_exits
    report.expect("no_crash", not exits, "nodes exited without a fault that explains it", *exits)
    if arguments.member_changes:
        member_schedule.report_results(report)
    elif arguments.added_nodes:
        report.expect("resize_completes", has_settled, "the cluster did not settle at its new size")
    if arguments.bulk:
        run_count = cluster.count_bulk_runs()
        print(f"{run_count} bulk runs were applied")
        if run_count == 0:
            report.inconclusive_reasons.append("no bulk run was applied")
    if report.get_verdict() is Verdict.PASSED:
        shutil.rmtree(cluster.directory)
    return print_report(history, report, DEFAULT_SETTLE_S)


def add_load_arguments(
    parser: argparse.ArgumentParser, duration_s: float, export_interval_s: float, timeout_s: float
) -> None:
    add = parser.add_argument
    add("--output", type=Path, required=True, help="new directory for the record")
    add("--seed", type=int, default=random.randrange(1 << 30), help="random unless given")
    add("--duration", type=float, default=duration_s, help="seconds of load")
    add("--sites", type=int, default=48, help="sites in the checker's subgraph")
    add("--write-rate", type=float, default=40, help="approximate requests per second")
    add("--read-rate", type=float, default=160, help="approximate requests per second")
    add("--export-interval", type=float, default=export_interval_s, help="seconds")
    add("--feature-interval", type=float, default=1.0, help="seconds, per secondary feature")
    add("--session-timeout", type=float, default=600, help="that of the nodes, in seconds")
    add("--resolve-timeout", type=float, default=timeout_s, help="seconds of retries at the end")
    add("--binary-bodies", action="store_true", help="send half of the writes in binary")
    add(
        "--large-requests",
        type=int,
        nargs="?",
        const=10_000,
        default=0,
        metavar="ROWS",
        help="also write requests of up to this many rows, which the log relays",
    )
    add("--bulk", action="store_true", help="alternate between bulk imports and other writes")


def make_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("python3 tests/checker", description=__doc__)
    commands = parser.add_subparsers(required=True)

    def add_command(name: str, summary: str) -> argparse.ArgumentParser:
        formatter = argparse.ArgumentDefaultsHelpFormatter
        return commands.add_parser(name, help=summary, formatter_class=formatter)

    local = add_command("local", "start a cluster, inject faults, record and check")
    local.set_defaults(run=run_local)
    add_load_arguments(local, duration_s=90, export_interval_s=0.5, timeout_s=30)
    local.set_defaults(feature_interval=0.15)
    add = local.add_argument
    add("--binary", type=Path, default=DEFAULT_BINARY, help="the spantree executable")
    add("--nodes", type=int, default=7, help="at least 3, including --added-nodes")
    add("--added-nodes", type=int, default=0, help="grow by this many nodes, then shrink back")
    add("--member-changes", action="store_true", help="change log members while old disks return")
    add("--base-port", type=int, help="free ports unless given")
    add("--fault-kinds", nargs="+", choices=INJECTIONS, default=DEFAULT_KINDS)
    add("--tls", action="store_true", help="use mutual TLS, HTTPS and tokens")
    add("--cluster-flags", type=shlex.split, default=[], help="further flags of `cluster up`")
    add("--bench-sites", type=int, default=20_000, help="sites in the graph of --bench")
    add("--bench-flags", type=shlex.split, default=DEFAULT_BENCH_FLAGS, help="flags of `bench`")
    add = local.add_mutually_exclusive_group().add_argument
    add("--bench", metavar="WORKLOAD", help="also import, run and verify this workload")
    add("--commands", action="store_true", help="also run backup, restore and the GeoJSON export")

    record = add_command("record", "record a running cluster until --duration or SIGTERM")
    record.set_defaults(run=run_record)
    add_load_arguments(record, duration_s=86400, export_interval_s=300, timeout_s=120)
    add = record.add_argument
    add("--endpoints", required=True, help="URL,URL,...")
    add("--ca-file", type=Path, help="the CA certificate, or else $SPANTREE_CA_FILE")
    add("--token-file", type=Path, help="the write token, or else $SPANTREE_TOKEN")
    add("--read-token-file", type=Path, help="the read token, with which writes must be refused")
    add("--exclusive", action="store_true", help="the cluster is empty and has no other writer")
    add("--forest-nodes", nargs="*", type=int, default=[], help="indexes into --endpoints")
    add("--transient-nodes", nargs="*", type=int, default=[], help="those that join or leave")

    check = add_command("check", "check a record")
    check.set_defaults(run=run_check)
    add = check.add_argument
    add("directory", type=Path)
    add("--faults", type=Path, help="CSV: start_unix_s,end_unix_s,kind,target")
    add("--acknowledgements", type=Path, nargs="+", default=[], help="CSV files of spantree bench")
    add("--time-series", type=Path, nargs="+", default=[], help="CSV files of spantree bench")
    add("--settle", type=float, default=DEFAULT_SETTLE_S, help="seconds from ready to healthy")
    return parser


def run_command_line() -> int:
    arguments = make_parser().parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        return int(arguments.run(arguments))
    except (OSError, ValueError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
