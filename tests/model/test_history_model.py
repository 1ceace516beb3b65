"""Small configurations of the models of diverged histories, mixed logs and the first election."""

import pytest
from check_model import check_model


def search_histories(configuration):
    """The compilation of the verifier dominates the time."""
    return check_model(configuration.split(), optimization_level=0, model_name="histories")


@pytest.mark.parametrize(
    "configuration",
    [
        "NODE_COUNT=2 MAX_HISTORY_ENTRIES=4",
        "NODE_COUNT=3 MAX_HISTORY_ENTRIES=3",
        "NODE_COUNT=3 MAX_HISTORY_ENTRIES=4 MAX_FORKS=2",
    ],
)
def test_exhaustive_search_finds_no_violation(configuration):
    result = search_histories(configuration)
    assert result.violated_assertion is None, "\n".join(result.counterexample_steps)


@pytest.mark.parametrize(
    "rule, assertions",
    [
        ("RANKS_BY_KNOWN_COMMITS", "one_history_continues original_history_continues"),
        ("RANKS_BY_START_TIME", "one_history_continues"),
    ],
)
def test_assertion_is_violated_without_rule(rule, assertions):
    result = search_histories(f"{rule}=0")
    assert result.violated_assertion in assertions.split()


@pytest.mark.parametrize(
    "model_name, disabled_rule, assertions",
    [
        ("mixed_logs", None, {None}),
        ("mixed_logs", "AWAITS_COMPARISON", {"elected_logs_agree"}),
        ("mixed_logs", "COMPARES_ENTRIES", {"elected_logs_agree"}),
        ("mixed_logs", "COMPARES_RECOVERY_COUNTS", {"elected_logs_agree"}),
        ("mixed_logs", "COMPARES_EACH_BOOT", {"conflict_is_real"}),
        ("first_election", None, {None}),
        ("first_election", "ACCEPTS_DAMAGED_FOUNDERS", {"minority_blocks_no_election"}),
        ("first_election", "CHECKS_LOST_INDEX", {"election_erases_no_evidence"}),
        ("first_election", "CHECKS_ENTRY_FILES", {"election_erases_no_evidence"}),
    ],
)
def test_assertion_is_violated_only_without_a_rule(
    model_name: str, disabled_rule: str | None, assertions: set[str | None]
) -> None:
    parameters = ["NODE_COUNT=3", *([f"{disabled_rule}=0"] if disabled_rule else [])]
    result = check_model(parameters, optimization_level=0, model_name=model_name)
    assert result.violated_assertion in assertions, "\n".join(result.counterexample_steps)
