"""Small configurations of the model of offline recovery."""

import pytest
from check_model import check_model

FORK_ASSERTION = "generation_has_one_history"
DISCARDED_WRITE_ASSERTION = "log_keeps_acknowledged_writes"
REPEATED_PLAN_ASSERTION = "plan_acts_once"

TWO_PLANS = "MAX_PLANS=2"
ONE_DISK_FAULT = "HAS_BACKUP=1 MAX_DISK_FAULTS=1"

SAFE_CONFIGURATIONS = {
    "one_plan": "MAX_ENTRIES=3",
    "repeated_or_competing_plans": TWO_PLANS,
    "emptied_nodes": "MAX_DISK_FAULTS=2",
    "rollback": f"{ONE_DISK_FAULT} MAX_ENTRIES=1",
    "rollback_of_all_nodes": "NODE_COUNT=2 HAS_BACKUP=1 MAX_DISK_FAULTS=2",
    "rollback_across_two_plans": f"NODE_COUNT=2 MAX_ENTRIES=1 {TWO_PLANS} {ONE_DISK_FAULT}",
}

VIOLATIONS_BY_RULE = {
    "SELECTS_HIGHEST_LOG": ("", DISCARDED_WRITE_ASSERTION),
    "REFUSES_CONTRADICTING_LOGS": (TWO_PLANS, DISCARDED_WRITE_ASSERTION),
    "DRAWS_RANDOM_ID": (TWO_PLANS, FORK_ASSERTION),
    "SUMMARY_HAS_LOG_POSITION": ("", DISCARDED_WRITE_ASSERTION),
    "SUMMARY_HAS_GENERATION": (TWO_PLANS, REPEATED_PLAN_ASSERTION),
    "SUMMARY_HAS_DIRECTORY_IDENTITY": (ONE_DISK_FAULT, REPEATED_PLAN_ASSERTION),
    "APPLY_IS_ATOMIC": ("", FORK_ASSERTION),
    "FINISH_CHECKS_DIRECTORY_IDENTITY": (ONE_DISK_FAULT, FORK_ASSERTION),
    "REPEATED_APPLY_CHANGES_NOTHING": (ONE_DISK_FAULT, FORK_ASSERTION),
    "ELECTION_NEEDS_SELECTED_LOG": ("MAX_DISK_FAULTS=1", "generation_extends_selected_log"),
    "HANDSHAKE_COMPARES_GENERATIONS": ("", DISCARDED_WRITE_ASSERTION),
    "ONLY_EMPTY_NODES_JOIN": ("", DISCARDED_WRITE_ASSERTION),
    # A clause of the fault model.
    "LIMITS_IMAGES": (ONE_DISK_FAULT, FORK_ASSERTION),
}


def search_model(configuration, optimization_level=0):
    return check_model(
        configuration.split(), optimization_level=optimization_level, model_name="offline_recovery"
    )


@pytest.mark.parametrize("name", SAFE_CONFIGURATIONS)
def test_exhaustive_search_finds_no_violation(name):
    result = search_model(SAFE_CONFIGURATIONS[name], optimization_level=1)
    assert result.violated_assertion is None, "\n".join(result.counterexample_steps)


@pytest.mark.parametrize("rule", VIOLATIONS_BY_RULE)
def test_assertion_is_violated_without_rule(rule):
    configuration, expected_assertion = VIOLATIONS_BY_RULE[rule]
    assert search_model(f"{configuration} {rule}=0").violated_assertion == expected_assertion


@pytest.mark.parametrize(
    "configuration",
    [
        "REPORTS_CONCURRENT_GENERATIONS=1",
        f"REPORTS_REPEATED_RECOVERY=1 {TWO_PLANS} MAX_ENTRIES=3 NODE_COUNT=2",
    ],
)
def test_writes_of_several_generations_are_reachable(configuration):
    """A model whose new generations never committed would also have no violation."""
    assert search_model(configuration).violated_assertion == "write_is_unreachable"
