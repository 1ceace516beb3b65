"""Small configurations of the log's model. Each search is exhaustive or ends at a violation."""

import pytest
from check_model import check_model

LOST_ENTRY_ASSERTION = "leader_has_acknowledged_entries"
EVIDENCE_ASSERTION = "log_contains_evidence"

LATE_FAULTS = "HAS_FAULTS_DURING_CHANGES=0"
ONE_REPLACEMENT = "NODE_COUNT=4 MAX_LISTS=2"
UNLIMITED_FAULTS = "LIMITS_FAULTS=0 NODE_COUNT=2 FOUNDER_COUNT=1 MAX_LISTS=0 MAX_ELECTIONS=2"
MOVED_VOTER = (
    f"{LATE_FAULTS} NODE_COUNT=4 FOUNDER_COUNT=1 MAX_LISTS=2 MAX_ELECTIONS=1 MAX_DISK_FAULTS=1 "
    "MINIMIZES_RECORDS=1"
)
REMOVED_HALF = f"{MOVED_VOTER} MAX_REMOVALS=2"
LAST_NODE = (
    f"{LATE_FAULTS} NODE_COUNT=3 INITIAL_NODE_COUNT=2 FOUNDER_COUNT=1 MAX_LISTS=2 MAX_REMOVALS=1 "
    "MAX_ELECTIONS=1 MAX_DISK_FAULTS=1 HAS_ANY_CHANGE_ORDER=1"
)
FORMER_MEMBERS = f"{LATE_FAULTS} MAX_DISK_FAULTS=2 HAS_LOG_ERASURE=0 HAS_RECOVERY_OF_LATER_LISTS=0"
SAME_LIST = "MAX_LISTS=0 MINIMIZES_RECORDS=1 USES_SYMMETRY=1"
FOUR_OF_FIVE = f"{SAME_LIST} NODE_COUNT=5 FOUNDER_COUNT=5 MAX_SILENT_ELECTORS=1 MAX_LOST_DISKS=1"
DELAYED_FOUR_OF_FIVE = f"{FOUR_OF_FIVE} MAX_DISK_FAULTS=1 MAX_CANDIDACIES=1"
SIX_OF_SEVEN = f"{SAME_LIST} NODE_COUNT=7 FOUNDER_COUNT=7 MAX_SILENT_ELECTORS=1 MAX_LOST_DISKS=2"
ONE_TOKEN = f"{SAME_LIST} NODE_COUNT=3 HAS_INTACT_RESTARTS=1 MAX_WRITES=1 MAX_TOKEN_COPIES=1"
DEPOSITED_TOKEN = f"{ONE_TOKEN} HAS_TOKEN_HANDOVER=1"


def find_violation(configuration):
    """These searches are short, so the compilation of the verifier dominates their time."""
    return check_model(configuration.split(), optimization_level=0)


def count_steps(result, action):
    return sum(f" {action}(" in step for step in result.counterexample_steps)


def test_release_rules_let_former_members_elect_a_leader():
    """Two founders are replaced. The three founders then have a stale, an empty and an old disk."""
    result = find_violation(f"{FORMER_MEMBERS} USES_RELEASE_RULES=1")
    assert result.violated_assertion == LOST_ENTRY_ASSERTION
    assert count_steps(result, "remove_voter") == 2
    assert count_steps(result, "start_from_old_copy") == 1
    assert count_steps(result, "start_from_empty_disk") == 1
    assert "run_recovery_election" in result.counterexample_steps[-1]


def test_release_rules_let_former_members_commit_a_second_history():
    result = find_violation(
        f"{FORMER_MEMBERS} {ONE_REPLACEMENT} USES_RELEASE_RULES=1 MAX_ELECTIONS=1 "
        "ASSERTS_LEADER_LOG=0 ASSERTS_LEADER_TERM=0"
    )
    assert result.violated_assertion == "commit_extends_history"


def test_forgotten_vote_elects_two_leaders_in_a_term_without_rejoining():
    result = find_violation(
        "NODE_COUNT=3 MAX_LISTS=0 MAX_CANDIDACIES=1 REJOINS_AFTER_RESTART=0 ASSERTS_LEADER_LOG=0"
    )
    assert result.violated_assertion == "term_has_one_leader"


SAFE_CONFIGURATIONS = {
    "deposited_token": DEPOSITED_TOKEN,
    "two_replacements": f"{LATE_FAULTS} MINIMIZES_RECORDS=1",  # Includes FORMER_MEMBERS.
    "faults_during_a_replacement": "MAX_LISTS=2 MINIMIZES_RECORDS=1",
    "early_census": f"{ONE_REPLACEMENT} {LATE_FAULTS} HAS_EARLY_CENSUS=1",
    "leader_change": f"{LATE_FAULTS} NODE_COUNT=4 MAX_LISTS=3 MAX_ELECTIONS=1 MAX_DISK_FAULTS=1",
    "delayed_votes": "NODE_COUNT=3 MAX_LISTS=0 MAX_CANDIDACIES=1 "
    "HAS_INTACT_RESTARTS=1 MINIMIZES_RECORDS=1",
    "one_to_three_voters": "NODE_COUNT=3 FOUNDER_COUNT=1 MAX_VOTERS=3 HAS_ANY_CHANGE_ORDER=1 "
    "HAS_INTACT_RESTARTS=1 MINIMIZES_RECORDS=1",
    "joining_node": f"{ONE_REPLACEMENT} {LATE_FAULTS} INITIAL_NODE_COUNT=3 MINIMIZES_RECORDS=1",
    "two_to_three_voters": "NODE_COUNT=5 FOUNDER_COUNT=2 MAX_LISTS=2 MINIMIZES_RECORDS=1",
    "overwritten_list": "NODE_COUNT=3 MIN_VOTERS=2 MAX_VOTERS=2 MAX_LISTS=1 MAX_ELECTIONS=1",
    "detected_copies_after_growth": f"{ONE_REPLACEMENT} INITIAL_NODE_COUNT=3 HAS_DISK_IMAGES=0 "
    "MINIMIZES_RECORDS=1",
    "detected_copy_of_one_node": "NODE_COUNT=3 INITIAL_NODE_COUNT=1 FOUNDER_COUNT=1 MAX_VOTERS=3 "
    "MAX_LISTS=3 HAS_DISK_IMAGES=0",
    "removed_node": f"{ONE_REPLACEMENT} MAX_REMOVALS=1 MINIMIZES_RECORDS=1",
    "removed_node_and_image": f"{MOVED_VOTER} MAX_REMOVALS=1",
    "confirmed_removal_and_image": f"{MOVED_VOTER} MAX_REMOVALS=1 HAS_REMOVAL_CONFIRMATIONS=1",
    "half_of_the_nodes_removed": f"{REMOVED_HALF} HAS_REMOVAL_CONFIRMATIONS=1",
    "growth_after_all_but_one_node_are_removed": LAST_NODE,
    "unlimited_faults": f"{UNLIMITED_FAULTS} MAX_WRITES=1 HAS_EARLY_STORES=1",
    "four_of_five": f"{FOUR_OF_FIVE} MAX_WRITES=1 MAX_ELECTIONS=1 MAX_DISK_FAULTS=1",
    "four_of_five_with_delayed_votes": f"{DELAYED_FOUR_OF_FIVE} MAX_REJOIN_ENTRIES=1",
    "six_of_seven": f"{SIX_OF_SEVEN} MAX_WRITES=1 MAX_DISK_FAULTS=2",
    "resume_token": ONE_TOKEN,
    "voters_prove_their_list": "NODE_COUNT=4 HAS_TARGET_ENTRIES=1 MAX_LISTS=3 MAX_DISK_FAULTS=2",
    "voters_prove_their_list_after_growth": f"{FORMER_MEMBERS} NODE_COUNT=4 INITIAL_NODE_COUNT=3 "
    "HAS_TARGET_ENTRIES=1 MAX_LISTS=3 HAS_CHANGES_DURING_GROWTH=0",
}


@pytest.mark.parametrize("name", SAFE_CONFIGURATIONS)
def test_exhaustive_search_finds_no_violation(name):
    result = check_model(SAFE_CONFIGURATIONS[name].split())
    assert result.violated_assertion is None, "\n".join(result.counterexample_steps)


def test_recovery_election_with_a_lost_disk_is_reachable_after_two_replacements():
    """A model that never completed a member change or a census would also have no violation."""
    result = find_violation(f"{LATE_FAULTS} REPORTS_RECOVERY=1")
    assert result.violated_assertion == "recovery_is_unreachable"


CONFIGURATIONS_BY_RULE = {
    "GATES_MEMBER_CHANGES": f"{LATE_FAULTS} MAX_DISK_FAULTS=1",
    "COUNTS_ONLY_CONFIRMED": f"{LATE_FAULTS} MAX_DISK_FAULTS=2",
    "CENSUS_HAS_MARGIN": f"{LATE_FAULTS} MAX_DISK_FAULTS=1 MAX_LISTS=3",
    "COMPARES_EVIDENCE": f"{ONE_REPLACEMENT} {LATE_FAULTS}",
    "CENSUS_FOLLOWS_VOTER_BOOTS": SAFE_CONFIGURATIONS["early_census"],
    "RECORD_HAS_TERM": f"{ONE_REPLACEMENT} {LATE_FAULTS} MAX_DISK_FAULTS=1 MAX_ELECTIONS=1 "
    "MAX_WRITES=2",
    "GATES_ESTABLISHMENT": f"{LATE_FAULTS} MAX_DISK_FAULTS=1 MAX_LISTS=2 INITIAL_NODE_COUNT=3",
    "POLLS_LEARNERS": SAFE_CONFIGURATIONS["two_to_three_voters"],
    "POLLS_PREVIOUS_VOTERS": SAFE_CONFIGURATIONS["overwritten_list"],
    "GATE_COUNTS_REMOVED_NODES": SAFE_CONFIGURATIONS["removed_node_and_image"],
    "STORES_REMOVAL_BEFORE_CONFIRMING": SAFE_CONFIGURATIONS["confirmed_removal_and_image"],
    "TRACKS_UNWITNESSED_VOTERS": SAFE_CONFIGURATIONS["removed_node_and_image"],
    "GATE_ALWAYS_NEEDS_MAJORITY": REMOVED_HALF,
    "LIST_PROOF_HAS_MARGIN": SAFE_CONFIGURATIONS["voters_prove_their_list"],
    "TOKEN_HAS_POSITION": ONE_TOKEN,
    "CHECKS_INCARNATION": ONE_TOKEN,
    "ADOPTS_ONLY_STORED_INCARNATIONS": ONE_TOKEN,
    "TICKET_IS_SINGLE_USE": DEPOSITED_TOKEN,
    "GRANT_NAMES_BOOT": DEPOSITED_TOKEN,
    "RECOVERY_VOTE_DEACTIVATES": f"{ONE_TOKEN} MAX_ELECTIONS=1",
    # Clauses of the fault model.
    "EXCLUDES_IMAGE_OF_LAST_NODE": LAST_NODE,
    "EXCLUDES_IMAGE_OF_FORMER_MAP": f"{ONE_REPLACEMENT} {LATE_FAULTS} MAX_DISK_FAULTS=2 "
    "INITIAL_NODE_COUNT=3",
}


@pytest.mark.parametrize("rule", CONFIGURATIONS_BY_RULE)
def test_acknowledged_entry_is_lost_without_rule(rule):
    result = find_violation(f"{CONFIGURATIONS_BY_RULE[rule]} {rule}=0")
    assert result.violated_assertion == LOST_ENTRY_ASSERTION


def test_four_of_five_voters_lose_an_acknowledged_entry_with_two_lost_disks():
    """With five nodes, the census would need all five."""
    result = find_violation(
        f"{FOUR_OF_FIVE} NODE_COUNT=7 USES_SYMMETRY=0 MAX_WRITES=1 MAX_LOST_DISKS=2 "
        "MAX_DISK_FAULTS=2"
    )
    assert result.violated_assertion == LOST_ENTRY_ASSERTION


def test_token_that_is_redeemed_twice_loses_an_acknowledged_entry():
    result = find_violation(f"{ONE_TOKEN} MAX_TOKEN_COPIES=2 MAX_DISK_FAULTS=1")
    assert result.violated_assertion == LOST_ENTRY_ASSERTION
    assert count_steps(result, "resume_with_token") == 2


def test_term_has_two_leaders_if_an_admission_needs_no_entry():
    assert find_violation(DELAYED_FOUR_OF_FIVE).violated_assertion == "term_has_one_leader"


def test_partial_recovery_election_with_a_lost_disk_is_reachable():
    result = find_violation(f"{FOUR_OF_FIVE} HAS_INTACT_RESTARTS=1 REPORTS_PARTIAL_RECOVERY=1")
    assert result.violated_assertion == "recovery_is_unreachable"


@pytest.mark.parametrize("configuration", [ONE_TOKEN, DEPOSITED_TOKEN], ids=["local", "deposited"])
def test_election_that_needs_a_resumed_member_is_reachable(configuration):
    result = find_violation(f"{configuration} REPORTS_RESUMED_VOTE=1")
    assert result.violated_assertion == "resumed_vote_is_unreachable"


def test_disks_of_removed_nodes_need_not_count_as_images():
    result = check_model(REMOVED_HALF.split())
    assert result.violated_assertion is None, "\n".join(result.counterexample_steps)


@pytest.mark.parametrize("rule", ["COMPARES_EVIDENCE", "RECORD_HAS_TIMELINE"])
def test_evidence_is_ignored_beyond_the_fault_model_without_rule(rule):
    result = find_violation(f"{UNLIMITED_FAULTS} {rule}=0")
    assert result.violated_assertion == EVIDENCE_ASSERTION


def test_search_that_exceeds_the_memory_limit_is_an_error():
    with pytest.raises(RuntimeError, match="is incomplete"):
        check_model([], memory_limit_mib=176, optimization_level=0)


def test_unknown_parameter_is_an_error():
    with pytest.raises(ValueError, match="MAX_LIST=2"):
        check_model(["MAX_LIST=2"])
