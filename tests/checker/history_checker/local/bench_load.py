"""Runs `spantree bench` beside the checker's clients, and then `spantree verify`."""

import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from ..checks.report import Report
from ..recording.recorder import UPDATES_FILE

OUTPUT_DIRECTORY = "bench"
MAX_DURATION_S = 86400


class BenchLoad:
    """Each command runs in `directory`, and logs to a file there that has its name."""

    def __init__(
        self, binary: Path, directory: Path, endpoints: list[str], workload: str, site_count: int
    ) -> None:
        self.acknowledgements_path = directory / OUTPUT_DIRECTORY / "acknowledgements.csv"
        self.time_series_path = directory / OUTPUT_DIRECTORY / "time_series.csv"
        self._binary = binary
        self._directory = directory
        self._endpoint_flags = ["--endpoints", ",".join(endpoints)]
        self._graph_arguments = [workload, "--sites", str(site_count)]
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    @contextmanager
    def run_load(self, seed: int, bench_flags: list[str]) -> Iterator[None]:
        """The `with` block must complete the record, whose updates the verification needs."""
        graph_arguments = [*self._graph_arguments, "--seed", str(seed)]
        self._start_command("generate", *graph_arguments).wait()
        self._start_command("import", "graph.csv", *self._endpoint_flags).wait()
        (self._directory / "graph.csv").unlink()
        flags = ["--duration", str(MAX_DURATION_S), "--output-dir", OUTPUT_DIRECTORY, *bench_flags]
        with self._start_command("bench", *graph_arguments, *flags, *self._endpoint_flags) as bench:
            try:
                yield
            finally:
                bench.send_signal(signal.SIGINT)
        flags = ["--run", OUTPUT_DIRECTORY, "--extra-updates", UPDATES_FILE]
        self._start_command("verify", *flags, *self._endpoint_flags).wait()

    def report_results(self, report: Report) -> None:
        for name, process in self._processes.items():
            message = f"exit status {process.returncode}; see {self._directory / name}.log"
            report.expect("bench_exact", process.returncode == 0, message)

    def _start_command(self, name: str, *arguments: str) -> subprocess.Popen[bytes]:
        with (self._directory / f"{name}.log").open("w") as log:
            self._processes[name] = subprocess.Popen(
                [self._binary, name, *arguments], cwd=self._directory, stdout=log, stderr=log
            )
        return self._processes[name]
