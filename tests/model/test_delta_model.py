"""Small configurations of the model of deltas and their evidence of a commit."""

import pytest
from check_model import check_model

OLD_LEADERS = "AWAITS_UPDATE_COMMIT=0 AWAITS_BASE_COMMIT=0"
OLD_COORDINATORS = "PROPOSES_WITNESSED_TERM=0"
STORED_UNBOUND_DELTAS = f"{OLD_LEADERS} {OLD_COORDINATORS} TOLERATES_UNBOUND_DELTAS=1"


@pytest.mark.parametrize(
    "configuration, expected_assertion",
    [
        ("", None),
        (OLD_COORDINATORS, None),
        (OLD_LEADERS, None),
        (f"{OLD_COORDINATORS} AWAITS_UPDATE_COMMIT=0", "delta_matches_log"),
        (f"{OLD_COORDINATORS} AWAITS_BASE_COMMIT=0", "delta_matches_log"),
        (STORED_UNBOUND_DELTAS, None),
        (f"{STORED_UNBOUND_DELTAS} ORDERS_EVIDENCE_BY_TERM=0", "log_can_restart"),
    ],
)
def test_assertion_is_violated_only_without_a_rule(configuration, expected_assertion):
    result = check_model(configuration.split(), optimization_level=0, model_name="deltas")
    assert result.violated_assertion == expected_assertion, "\n".join(result.counterexample_steps)
