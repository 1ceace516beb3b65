"""Runs all clients, in several processes so that parsing the feed does not delay the others."""

import multiprocessing
import os
import signal
import subprocess
import threading
import time
import traceback
from collections.abc import Callable, Iterator, MutableSequence, Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import contextmanager
from functools import partial
from multiprocessing.synchronize import Event
from pathlib import Path

from ..graph import UPDATE_FIELDS
from ..history import IDS_PER_RECORD, Manifest, OperationLog, read_operations, write_manifest
from . import analysis, guards, readers, snapshots, streams
from .bulk_writer import BulkWriter
from .client import Client, Context, LoadOptions
from .sessions import EndingSessionWriter
from .site_names import SiteNameWriter
from .writers import RETRY_WINDOW, LargeRequestWriter, Writer

UPDATES_FILE = "updates.csv"
FIRST_RESERVED_ID = 1 << 63
RESERVED_ID_COUNT = 1 << 32
SEQUENTIAL_WRITER_COUNT = 6


def make_manifest(
    endpoints: list[str],
    seed: int,
    exclusive: bool,
    forest_nodes: list[int],
    transient_nodes: list[int],
    session_timeout_s: float,
) -> Manifest:
    if not set(transient_nodes) < set(range(len(endpoints))):
        raise ValueError(f"--transient-nodes must be some of the indexes 0 to {len(endpoints) - 1}")
    # The id range follows the start time, so consecutive records on one cluster do not overlap.
    first_id = FIRST_RESERVED_ID + int(time.time()) * IDS_PER_RECORD % RESERVED_ID_COUNT
    clock_offset_s = time.time() - time.monotonic()
    return Manifest(
        endpoints,
        seed,
        first_id,
        exclusive,
        clock_offset_s,
        forest_nodes,
        transient_nodes,
        session_timeout_s,
    )


def run_concurrently(tasks: Sequence[Callable[[], object]]) -> None:
    """Runs each task in a thread. An exception ends the process, which fails the recording."""
    with ThreadPoolExecutor(len(tasks)) as executor:
        for future in as_completed([executor.submit(task) for task in tasks]):
            if error := future.exception():
                traceback.print_exception(error)
                os._exit(1)


def run_writers(context: Context) -> None:
    count = SEQUENTIAL_WRITER_COUNT
    interval_s = count / context.options.write_rate
    name_writer = SiteNameWriter(context, count + 5)
    tasks: list[Callable[[], object]] = [
        *(partial(Writer(context, index).run_load, interval_s) for index in range(count)),
        partial(Writer(context, count, RETRY_WINDOW).run_load, 8 * interval_s),
        partial(Writer(context, count + 1, RETRY_WINDOW).run_load, 8 * interval_s),
        partial(Writer(context, count + 2).run_load, 0.2, write_probability=0.01),
        name_writer.run_name_requests,
        EndingSessionWriter(context, count + 6).run_jobs,
        EndingSessionWriter(context, count + 7).run_idle_sessions,
        partial(analysis.run_no_op_reader, context),
    ]
    if context.options.has_bulk_writes:
        tasks.append(BulkWriter(context, count + 4).run_imports)
    if context.options.max_large_request_rows:
        tasks.append(partial(LargeRequestWriter(context, count + 9).run_load, 1.0))
    deletion_done = threading.Event()

    def run_load_and_deletion() -> None:
        run_concurrently(tasks)
        readers.delete_tree_layers(context, count + 3)
        deletion_done.set()

    final_writer = Writer(context, count + 8)
    run_concurrently([run_load_and_deletion, partial(final_writer.write_after_stop, deletion_done)])
    nodes = context.list_nodes()
    run_concurrently([partial(readers.run_final_read, context, node) for node in nodes])
    name_writer.list_all_sites()
    # Without other writers the feed is idle now, so its first line is a heartbeat.
    streams.probe_watch(Client(context, "final-watch-probe"))


def run_readers(context: Context) -> None:
    tasks: list[Callable[[], object]] = [
        partial(readers.run_invalid_requests, context),
        partial(readers.run_future_reads, context),
        partial(guards.run_guarded_requests, context),
        partial(streams.run_watch_probes, context),
        partial(streams.run_link_exports, context),
        partial(snapshots.run_snapshot_client, context, read_count=4),
        partial(snapshots.run_snapshot_client, context, read_count=40),
    ]
    for node in context.manifest.forest_nodes:
        tasks.append(partial(analysis.run_local_path_reader, context, node))
    for query_type in analysis.ANALYSIS_QUERY_TYPES:
        tasks.append(partial(analysis.run_analysis_reader, context, query_type))
    for node in range(len(context.manifest.endpoints)):
        tasks.append(partial(readers.run_health_probe, context, node))
        tasks += [partial(readers.run_reader, context, node, mode) for mode in (True, False)]
    run_concurrently(tasks)


def run_watcher(context: Context) -> None:
    streams.Watcher(context, "watcher", reads_slowly=False).run_load()


def run_slow_watcher(context: Context) -> None:
    streams.Watcher(context, "slow-watcher", reads_slowly=True).run_load()


PROCESSES = {
    "writers": run_writers,
    "readers": run_readers,
    "watcher": run_watcher,
    "slow-watcher": run_slow_watcher,
    "exporter": streams.run_exports,
}


def exit_with_parent() -> None:
    parent = multiprocessing.parent_process()
    assert parent is not None
    parent.join()
    os._exit(1)


def run_process(
    name: str,
    directory: Path,
    manifest: Manifest,
    options: LoadOptions,
    stop_event: Event,
    probe_results: MutableSequence[int],
) -> None:
    # The parent turns these signals into `stop_event`, also when they go to the process group.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    threading.Thread(target=exit_with_parent, daemon=True).start()
    PROCESSES[name](
        Context(manifest, options, OperationLog(directory, name), stop_event, probe_results)
    )


def write_acknowledged_updates(directory: Path) -> None:
    """Writes every acknowledged update once, in version order. sort(1) bounds the memory."""
    with (directory / UPDATES_FILE).open("w") as output:
        print("version", *UPDATE_FIELDS, sep=",", file=output, flush=True)
        command = ["sort", "--field-separator=,", "--key=1,1n", "--unique", "--buffer-size=64M"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output, text=True) as sorter:
            for write in read_operations(directory, "writers"):
                if write.kind == "write" and write.is_success():
                    rows = enumerate(write.request["updates"], write.get_version_range()[0])
                    for version, row in rows:
                        print(version, row, sep=",", file=sorter.stdin)
    if sorter.returncode != 0:
        raise subprocess.CalledProcessError(sorter.returncode, command)


@contextmanager
def record_history(directory: Path, manifest: Manifest, options: LoadOptions) -> Iterator[None]:
    """Records during the `with` block, then resolves unknown outcomes and takes the final reads."""
    directory.mkdir(parents=True, exist_ok=True)
    if any(directory.glob("*.jsonl")):
        raise FileExistsError(f"output directory {directory} already contains a record")
    write_manifest(directory, manifest)
    spawner = multiprocessing.get_context("spawn")
    stop_event = spawner.Event()
    arguments = (
        directory,
        manifest,
        options,
        stop_event,
        spawner.RawArray("b", len(manifest.endpoints)),
    )
    processes = [spawner.Process(None, run_process, name, (name, *arguments)) for name in PROCESSES]
    for process in processes:
        process.start()
    try:
        yield
        stop_event.set()
        for process in processes:
            process.join()
    finally:
        for process in processes:
            process.kill()
    write_acknowledged_updates(directory)
    if failed_names := [process.name for process in processes if process.exitcode != 0]:
        raise ChildProcessError(f"recording processes {failed_names} failed")
