"""A synced table whose server has a standby."""

import os
import shutil
import signal
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Iterator

from cluster_processes import wait_until
from postgres_processes import PostgresServer
from synced_table import SyncedTable


class ReplicatedTable:
    """`sync.server` is the current primary. The two servers exchange their roles."""

    def __init__(self, sync: SyncedTable) -> None:
        self.sync = sync
        sync.execute_sql("ALTER SYSTEM SET wal_keep_size = '200MB'; SELECT pg_reload_conf()")
        self.standby = PostgresServer(
            sync.directory / "standby", original=sync.server, is_standby=True
        )
        self.uri = sync.flags["--database"] = (
            f"host=127.0.0.1,127.0.0.1 port={sync.server.port},{self.standby.port} "
            "user=postgres target_session_attrs=primary"
        )

    def remove_standby(self) -> None:
        if self.standby.is_running():
            self.standby.kill()
        shutil.rmtree(self.standby.directory)

    def set_synchronous_standby_names(self, names: str) -> None:
        for server in (self.sync.server, self.standby):
            server.execute_sql(
                f"ALTER SYSTEM SET synchronous_standby_names = '{names}'; SELECT pg_reload_conf()"
            )
        query = "SELECT sync_priority FROM pg_stat_replication WHERE application_name = 'standby'"
        wait_until(lambda: self.sync.server.query_value(query) == "1", "the standby has a priority")

    def wait_for_standby(self) -> None:
        query = (
            f"pg_last_wal_replay_lsn() >= '{self.sync.server.query_value('pg_current_wal_lsn()')}'"
        )
        wait_until(lambda: self.standby.query_value(query) == "t", "the standby has caught up")

    def stop_sender_if_idle(self, pid: int) -> bool:
        """A busy sender may hold a spinlock, for which every commit would then wait."""
        os.kill(pid, signal.SIGSTOP)
        status_path = Path(f"/proc/{pid}/status")
        wait_until(lambda: "(stopped)" in status_path.read_text(), "the WAL sender is stopped")
        query = f"SELECT wait_event FROM pg_stat_activity WHERE pid = {pid}"
        if self.sync.server.query_value(query) == "WalSenderMain":
            return True
        os.kill(pid, signal.SIGCONT)
        return False

    @contextmanager
    def pause_replication(self) -> Iterator[None]:
        pid = int(self.sync.server.find_standby_sender())
        wait_until(lambda: self.stop_sender_if_idle(pid), "the WAL sender is stopped while idle")
        try:
            yield
        finally:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)

    def promote_standby(self) -> None:
        self.standby.promote()
        self.sync.server, self.standby = self.standby, self.sync.server

    def switch_over(self) -> None:
        """The former primary keeps its directory, and with it the connector's slot."""
        self.sync.server.stop()
        self.promote_standby()
        self.standby.start_as_standby(self.sync.server)

    def fail_over(self) -> None:
        self.sync.server.kill()
        self.promote_standby()

    def rebuild_standby(self) -> None:
        self.standby.copy_directory(self.sync.server)
        self.standby.start_as_standby(self.sync.server)

    def verify_state(self) -> None:
        self.sync.verify_state()
        assert self.sync.export_links() == self.sync.read_table_links(self.sync.rows_query)
