"""Runs a PostgreSQL server in a temporary directory, and `spantree sync postgres`."""

import csv
import io
import os
import shutil
import signal
import subprocess
from contextlib import suppress
from pathlib import Path
from typing import Optional, Sequence

from cluster_processes import BINARY, TIMEOUT_S, find_free_ports, wait_until

# PostgreSQL refuses to run as root. In this user namespace the caller has another user id.
UNPRIVILEGED_PREFIX = ["unshare", "--map-user=1", "--map-group=1"] if os.geteuid() == 0 else []


def find_program(name: str) -> str:
    """SPANTREE_POSTGRES_BIN selects the directory of another build than Debian's."""
    if directory := os.environ.get("SPANTREE_POSTGRES_BIN"):
        return str(Path(directory, name))
    paths = list(Path("/usr/lib/postgresql").glob(f"*/bin/{name}"))
    assert paths, f"{name} is missing; run scripts/install_packages.sh test"
    return str(max(paths))


class PostgresServer:
    def __init__(
        self,
        directory: Path,
        settings: Sequence[str] = ("fsync=off",),
        original: Optional["PostgresServer"] = None,
        is_standby: bool = False,
    ) -> None:
        """With `original`, the server is its physical clone or its standby."""
        self.directory = directory
        self.port = find_free_ports(1)
        self.settings = ["wal_level=logical", "unix_socket_directories=", *settings]
        self.settings += ["listen_addresses=127.0.0.1", f"port={self.port}"]
        if original:
            self.copy_directory(original)
        else:
            command = [*UNPRIVILEGED_PREFIX, find_program("initdb"), str(directory), "--no-sync"]
            command += ["--username=postgres", "--auth=trust", "--encoding=UTF8", "--locale=C"]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        if original and is_standby:
            self.start_as_standby(original)
        else:
            self.start()

    def copy_directory(self, original: "PostgresServer") -> None:
        shutil.rmtree(self.directory, ignore_errors=True)
        command = [*UNPRIVILEGED_PREFIX, find_program("pg_basebackup"), "--no-sync"]
        command += [f"--pgdata={self.directory}", "--checkpoint=fast", "-d", original.get_uri()]
        subprocess.run(command, check=True)

    def start_as_standby(self, primary: "PostgresServer") -> None:
        (self.directory / "standby.signal").touch()
        self.settings.append(f"primary_conninfo={primary.get_uri()}?application_name=standby")
        self.start()
        wait_until(primary.find_standby_sender, "the standby is streaming")

    def find_standby_sender(self) -> str:
        """Returns the id of the process that sends the log to the standby, or an empty string."""
        return self.query_value(
            """SELECT pid FROM pg_stat_replication
            WHERE application_name = 'standby' AND state = 'streaming' AND flush_lsn IS NOT NULL"""
        )

    def promote(self) -> None:
        assert self.query_value(f"pg_promote(true, {TIMEOUT_S:.0f})") == "t"

    def get_uri(self, database: str = "postgres", user: str = "postgres") -> str:
        return f"postgresql://{user}@127.0.0.1:{self.port}/{database}"

    def start(self) -> None:
        command = [*UNPRIVILEGED_PREFIX, find_program("postgres"), "-D", str(self.directory)]
        command += [f"--{setting}" for setting in self.settings]
        log_path = self.directory.with_suffix(".log")
        with open(log_path, "ab") as log_file:
            self._process = subprocess.Popen(command, stderr=log_file)

        def is_ready() -> bool:
            assert self._process.poll() is None, log_path.read_text()
            return subprocess.call([find_program("pg_isready"), "-q", "-d", self.get_uri()]) == 0

        wait_until(is_ready, "PostgreSQL accepts connections")

    def stop(self) -> None:
        self._process.send_signal(signal.SIGINT)
        self._process.wait(TIMEOUT_S)

    def is_running(self) -> bool:
        return self._process.poll() is None

    def pause(self, child_signal: int = signal.SIGSTOP) -> list[str]:
        """Stops the server, sends `child_signal` to its child processes, and returns their ids."""
        self._process.send_signal(signal.SIGSTOP)
        status_path = Path(f"/proc/{self._process.pid}/status")
        wait_until(lambda: "(stopped)" in status_path.read_text(), "the server is stopped")
        command = ["ps", "-o", "pid=", "--ppid", str(self._process.pid)]
        pids = subprocess.check_output(command, text=True).split()
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(int(pid), child_signal)
        return pids

    def kill(self) -> None:
        """Sends SIGKILL to the server and to all of its child processes."""
        pids = self.pause(signal.SIGKILL)
        wait_until(
            lambda: all("(zombie)" in Path(f"/proc/{pid}/status").read_text() for pid in pids),
            "the backends have released the shared memory",
        )
        self._process.kill()
        self._process.wait()

    def build_psql_command(self, database: str = "postgres") -> list[str]:
        flags = ["--no-psqlrc", "--quiet", "--csv", "--set=ON_ERROR_STOP=1"]
        return [find_program("psql"), *flags, self.get_uri(database)]

    def execute_sql(self, sql: str, database: str = "postgres") -> list[dict[str, str]]:
        """Each statement outside BEGIN and COMMIT is a transaction. At most one returns rows."""
        command = self.build_psql_command(database)
        result = subprocess.run(command, input=sql, capture_output=True, encoding="utf-8")
        assert result.returncode == 0, result.stderr
        return list(csv.DictReader(io.StringIO(result.stdout)))

    def open_session(self, sql: str) -> "subprocess.Popen[str]":
        """Starts `sql` without waiting. The session ends when its standard input is closed."""
        command = self.build_psql_command()
        session = subprocess.Popen(command, stdin=subprocess.PIPE, text=True, bufsize=1)
        print(sql, file=session.stdin)
        return session

    def dump_database(self) -> str:
        return subprocess.check_output([find_program("pg_dump"), self.get_uri()], text=True)

    def query_value(self, sql: str, database: str = "postgres") -> str:
        (row,) = self.execute_sql(f"SELECT 0, ({sql}) AS value", database)
        return row["value"]


class Connector:
    def __init__(self, log_path: Path, arguments: Sequence[object], binary: Path = BINARY) -> None:
        self.log_path = log_path
        command = [str(argument) for argument in (binary, "sync", "postgres", *arguments)]
        with open(log_path, "wb") as log_file:
            self.process = subprocess.Popen(command, stdout=log_file, stderr=log_file)

    def read_log(self) -> str:
        return self.log_path.read_text()

    def wait_for_log(self, text: str) -> None:
        wait_until(
            lambda: self.process.poll() is not None or text in self.read_log(),
            f"the connector logs {text!r}",
        )
        assert text in self.read_log(), self.read_log()

    def wait_for_error(self) -> str:
        assert self.process.wait(TIMEOUT_S) == 1, self.read_log()
        return self.read_log().rpartition("error: ")[2]

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()
