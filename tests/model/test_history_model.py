"""Small configurations of the models of diverged histories, the force flag and mixed logs."""

import pytest
from check_model import check_model

FORKS = "NODE_COUNT=2 MAX_FORCED_RECOVERIES=0"
FORCED_RECOVERIES = "NODE_COUNT=2 MAX_FORKS=0"


def search_histories(configuration):
    """The compilation of the verifier dominates the time."""
    return check_model(configuration.split(), optimization_level=0, model_name="histories")


@pytest.mark.parametrize(
    "configuration", ["NODE_COUNT=2 MAX_HISTORY_ENTRIES=4", "NODE_COUNT=3 MAX_HISTORY_ENTRIES=3"]
)
def test_exhaustive_search_finds_no_violation(configuration):
    result = search_histories(configuration)
    assert result.violated_assertion is None, "\n".join(result.counterexample_steps)


@pytest.mark.parametrize(
    "configuration, rule, assertions",
    [
        (FORKS, "RANKS_BY_KNOWN_COMMITS", "one_history_continues original_history_continues"),
        (FORKS, "RANKS_BY_START_TIME", "one_history_continues"),
        (
            FORCED_RECOVERIES,
            "CHECKS_REPLACED_HISTORY",
            "replaced_entries_precede_force replaced_history_has_no_leader",
        ),
        (FORCED_RECOVERIES, "ABANDONS_ONLY_KNOWN_ENTRIES", "replaced_entries_precede_force"),
        (FORCED_RECOVERIES, "COMPARES_COMMIT_TIME", "replaced_entries_precede_force"),
        (FORCED_RECOVERIES, "LEADER_REJECTS_REPLACEMENT", "replaced_history_has_no_leader"),
        (FORCED_RECOVERIES, "REJECTION_COVERS_ELECTING_LIST", "replaced_history_has_no_leader"),
        (FORCED_RECOVERIES, "CONFIRMS_LEADER_AFTER_MEETING", "only_running_history_stops_recovery"),
    ],
)
def test_assertion_is_violated_without_rule(configuration, rule, assertions):
    result = search_histories(f"{configuration} {rule}=0")
    assert result.violated_assertion in assertions.split()


@pytest.mark.parametrize(
    "model_name, disabled_rule, assertions",
    [
        ("force_flag", None, {None}),
        ("force_flag", "VOTE_RECORDS_FLAG", {"intact_disk_forces_once"}),
        ("force_flag", "CHECKS_EARLIER_RESULT", {"intact_disk_forces_once"}),
        ("force_flag", "REQUIRES_EARLIER_CANDIDATE", {"intact_disk_forces_once"}),
        ("force_flag", "LEADER_RECORDS_FLAG", {"known_recovery_is_not_repeated"}),
        ("force_flag", "EACH_START_CHANGES_MAP", {"reported_flag_does_not_force"}),
        (
            "force_flag",
            "CHECKS_FLAG_IN_MAP",
            {"known_recovery_is_not_repeated", "reported_flag_does_not_force"},
        ),
        ("force_flag", "RECORDS_FLAG_RESET", {"start_without_flag_enables_it"}),
        ("mixed_logs", None, {None}),
        ("mixed_logs", "AWAITS_COMPARISON", {"elected_logs_agree"}),
        ("mixed_logs", "COMPARES_ENTRIES", {"elected_logs_agree"}),
        ("mixed_logs", "COMPARES_RECOVERY_COUNTS", {"elected_logs_agree"}),
        ("mixed_logs", "COMPARES_EACH_BOOT", {"conflict_is_real"}),
    ],
)
def test_assertion_is_violated_only_without_a_rule(
    model_name: str, disabled_rule: str | None, assertions: set[str | None]
) -> None:
    parameters = ["NODE_COUNT=3", *([f"{disabled_rule}=0"] if disabled_rule else [])]
    result = check_model(parameters, optimization_level=0, model_name=model_name)
    assert result.violated_assertion in assertions, "\n".join(result.counterexample_steps)
