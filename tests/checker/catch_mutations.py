"""Builds a binary for each planted bug and shows that the history checker rejects it."""

import argparse
import re
import subprocess
import sys
from pathlib import Path

CHECKER_DIRECTORY = Path(__file__).resolve().parent
MUTATE_SCRIPT = CHECKER_DIRECTORY.parent / "mutations" / "mutate.py"

# The flags of `local` that trigger each bug, which keeps the runs short.
FLAGS = {
    "acknowledge_before_fsync": "--fault-kinds power_loss_all",
    "acknowledge_before_epoch": (
        "--fault-kinds pause_forests --cluster-flags=--roles=log:3,forest:1,shard:3"
    ),
    "bulk_run_skips_record": "--fault-kinds pause --bulk",
    "checkpoint_without_fsync": "--fault-kinds power_loss_all",
    "commit_without_majority": "--fault-kinds partition partition_slow_clock",
    "idle_bulk_run_stays_open": "--fault-kinds slow_disk --bulk --duration 60",
    "jobs_missing_from_snapshot": "--fault-kinds kill_all",
    "light_links_in_cut_rule": "--fault-kinds kill",
    "min_version_ignored": "--fault-kinds pause partition",
    "missing_slot_in_coverage": "--fault-kinds kill pause",
    "names_missing_from_snapshot": "--fault-kinds kill_all",
    "no_deduplication": "--fault-kinds kill",
    "no_ops_before_checkpoint": "--fault-kinds kill_pair --nodes 4",
    "no_read_index": "--fault-kinds partition_slow_clock",
    "origin_not_checked": "--fault-kinds kill",
    "restore_skips_updates": "--fault-kinds kill --commands",
    "resumed_job_keeps_old_session": "--fault-kinds kill",
    "session_expires_late": "--fault-kinds pause --session-timeout 15 --duration 45",
    "slot_query_at_another_epoch": "--fault-kinds pause --feature-interval 0.02",
    "staging_skips_record": "--fault-kinds pause --bulk",
    "tolerance_tie_ignores_membership": "--fault-kinds kill",
    "vote_with_old_disk": "--fault-kinds old_disk_election",
    "watch_skips_epoch": "--fault-kinds kill",
    "watch_without_heartbeat": "--fault-kinds kill",
}
# An overloaded machine alone can violate these, so they count only for a bug in availability.
TIMING_PROMISES = {"available_when_healthy", "fresh", "quick_refusal"}
AVAILABILITY_MUTATIONS = ("watch_without_heartbeat",)


def list_violated_promises(name: str, directory: Path, job_count: int) -> list[str]:
    binary, report_path = directory / f"{name}.bin", directory / f"{name}.txt"
    with (directory / f"{name}.build.log").open("w") as log:
        command = [sys.executable, str(MUTATE_SCRIPT), "--jobs", str(job_count), "build", name]
        subprocess.run([*command, "--output", str(binary)], stdout=log, stderr=log, check=True)
    with report_path.open("w") as report:
        command = [sys.executable, str(CHECKER_DIRECTORY), "local", "--binary", str(binary)]
        command += ["--output", str(directory / name), "--seed", "1", "--duration", "30"]
        subprocess.run([*command, *FLAGS[name].split()], stdout=report)
    binary.unlink()
    promises = set(re.findall(r"^VIOLATION (\w+)", report_path.read_text(), re.MULTILINE))
    return sorted(promises if name in AVAILABILITY_MUTATIONS else promises - TIMING_PROMISES)


def run_command_line() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True, help="new directory for the records")
    parser.add_argument("--only", nargs="+", choices=FLAGS, default=list(FLAGS))
    parser.add_argument("--jobs", type=int, default=4, help="parallel compiler jobs")
    arguments = parser.parse_args()
    arguments.output.mkdir(parents=True)
    missed_count = 0
    for name in arguments.only:
        promises = list_violated_promises(name, arguments.output.resolve(), arguments.jobs)
        print(f"{name}: {'caught by ' + ', '.join(promises) if promises else 'MISSED'}", flush=True)
        missed_count += not promises
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(run_command_line())
