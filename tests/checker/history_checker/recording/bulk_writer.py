"""A client that imports small graphs with `bulk=stage` while the other writers pause."""

import time

from ..checks.availability import FRESHNESS_LIMIT_S
from .client import RETRY_DELAY_S, Context
from .workload import generate_cost
from .writers import Writer

MAX_IN_FLIGHT = 4
# Above the --bulk-quiet-time of a local cluster.
QUIET_TIME_S = 0.3
MAX_IDLE_WAIT_S = 1.0
LINKS_PER_DELETION = 6
NEW_SITE_COUNT = 24


class BulkWriter(Writer):
    def __init__(self, context: Context, marker_index: int) -> None:
        super().__init__(context, marker_index, MAX_IN_FLIGHT)
        self._imported_rows: dict[int, str] = {}  # By link id, since the last deletion.

    def run_imports(self) -> None:
        writers_enabled = self.context.writers_enabled
        while self.wait_for_next_iteration(1.0):
            writers_enabled.clear()
            time.sleep(QUIET_TIME_S)
            ending = self.generator.choice(("last", "own_write", "other_writes", "idle"))
            self._import_links(has_last_request=ending == "last")
            if ending == "own_write":
                self._write_ordinary_request()
            elif ending != "other_writes":
                self._wait_until_visible()
            writers_enabled.set()
            for _ in range(3 if self._acknowledged else 0):
                self._send_probe()
            if self.generator.random() < 0.7:
                self._delete_imported_links()
        self._delete_imported_links()

    def _import_links(self, has_last_request: bool) -> None:
        replacement_probability = self.generator.choice((0, 0, 0.005, 0.1))
        self._bulk_parameter = "stage"
        for _ in range(self.generator.randint(1, 8)):
            request_count = self.generator.randint(1, MAX_IN_FLIGHT)
            self.write_requests(
                [self._generate_rows(replacement_probability) for _ in range(request_count)]
            )
            # Some pauses are close to the --bulk-idle-timeout of a local cluster.
            time.sleep(self.generator.choice((0, 0, 0, 0, 0.05, 0.05, 0.3)))
        if has_last_request:
            self._bulk_parameter = "stage_last"
            self.write_requests([self._generate_rows(replacement_probability)])
        self._bulk_parameter = None

    def _write_ordinary_request(self) -> None:
        """The bulk modes of earlier releases get status 200, so they must end the run too."""
        self._bulk_parameter = self.generator.choice((None, "true", "last"))
        self.write_requests([self._generate_rows(0) if self._bulk_parameter else None])
        self._bulk_parameter = None
        self.send_read(self.choose_node(), [["total"]], None, MAX_IDLE_WAIT_S)

    def _generate_rows(self, replacement_probability: float) -> list[str]:
        generator, workload = self.generator, self.workload
        link_ids = workload.get_bulk_link_ids()
        sites = [*workload.get_site_ids(), *link_ids[:NEW_SITE_COUNT]]
        rows = []
        for _ in range(generator.randint(1, 12)):
            link_id = generator.choice(link_ids)
            if generator.random() < replacement_probability:
                link_id = generator.choice(list(self._imported_rows) or [link_id])
            site_a, site_b = generator.choices(sites, k=2)
            self._imported_rows[
                link_id
            ] = row = f"put,{link_id},{site_a},{site_b},{generate_cost(generator)}"
            is_existing = generator.random() < replacement_probability
            rows.append(
                generator.choice(workload.generate_updates(generator)) if is_existing else row
            )
        return rows

    def _wait_until_visible(self) -> None:
        """While reads succeed, no write may end the run before `bulk_visible` could fail."""
        start = time.monotonic()
        limit_s = self.context.manifest.bulk_idle_timeout_s + FRESHNESS_LIMIT_S
        while time.monotonic() < start + limit_s + MAX_IDLE_WAIT_S:
            read = self.send_read(self.choose_node(), [["total"]], None, MAX_IDLE_WAIT_S)
            if read.status == 200 and read.get_version() >= self.context.highest_version:
                return
            if read.status != 200 and time.monotonic() > start + MAX_IDLE_WAIT_S:
                return
            time.sleep(RETRY_DELAY_S)

    def _delete_imported_links(self) -> None:
        """Deletes the cheapest first, so that the shards must supply the others as replacements."""
        rows = self._imported_rows
        link_ids = sorted(rows, key=lambda link_id: float(rows[link_id].rpartition(",")[2]))
        for start in range(0, len(link_ids), LINKS_PER_DELETION):
            deleted_ids = link_ids[start:][:LINKS_PER_DELETION]
            self.write_requests([[f"delete,{link_id},,," for link_id in deleted_ids]])
            self._read_own_write(self, self.context.highest_version)  # Awaits its epoch.
        rows.clear()
