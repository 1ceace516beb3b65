"""The shapes of responses and errors."""

from typing import Any

from ..history import History, Operation
from .report import Report

VERSION_FIELDS = {
    "write": ("first_version", "version"),
    "read": ("version",),
    "export": ("version",),
    "backup": ("version",),
    "watch_probe": ("version",),
    "snapshot_create": ("version", "ttl_s", "replica_count"),
    "snapshot_read": ("version",),
    "snapshot_export": ("version",),
    "snapshot_diff": ("from_version", "version"),
    "epoch": ("from_version", "version"),
}
STAGED_VERSION_FIELDS = ("first_staged_version", "staged_version")
STAGING_MODES = ("stage", "stage_last")
# These requests are always valid, and depend on no retained history.
VALID_KINDS = (
    "read",
    "export",
    "session",
    "site_lookup",
    "job_start",
    "job_finish",
    "snapshot_create",
)


def has_versions(operation: Operation) -> bool:
    response = operation.response
    names = STAGED_VERSION_FIELDS if operation.is_staged_write() else VERSION_FIELDS[operation.kind]
    return isinstance(response, dict) and all(type(response.get(name)) is int for name in names)


def check_write_status(write: Operation, report: Report) -> None:
    expected_status = 202 if write.request.get("bulk") in STAGING_MODES else 200
    message = f"expected status {expected_status}"
    report.expect("response_shape", write.status == expected_status, message, write)


def is_error_body(body: Any) -> bool:
    error = body.get("error") if isinstance(body, dict) else None
    return isinstance(error, dict) and all(
        isinstance(error.get(name), str) and error[name] for name in ("code", "message")
    )


def check_error(operation: Operation, report: Report) -> None:
    is_valid = (
        is_error_body(operation.response)
        and (operation.status < 500 or operation.status in (503, 504))
        and (operation.status == 504) == (operation.get_error_code() == "outcome_unknown")
    )
    message = "expected 4xx, 503, or 504 with outcome_unknown, and a code and message"
    report.expect("error_shape", is_valid, message, operation)


def check_invalid_request(operation: Operation, report: Report) -> None:
    if operation.status != 200 and not operation.is_final_refusal():
        return
    error_message = (
        operation.response["error"]["message"] if is_error_body(operation.response) else ""
    )
    substrings = operation.request["substrings"]
    is_valid = operation.status != 200 and all(text in error_message for text in substrings)
    message = "expected 4xx with a message that contains"
    report.expect("invalid_input_refused", is_valid, message, substrings, operation)


def check_guarded_request(operation: Operation, report: Report) -> None:
    if operation.status == 200 or operation.is_final_refusal():
        status = operation.request["expected_status"]
        promise = "oversized_refused" if status == 413 else "unauthorized_refused"
        report.expect(promise, operation.status == status, f"expected status {status}", operation)


def check_shapes(history: History, report: Report) -> None:
    """Also removes successes without valid versions, so that later checks can rely on them."""
    well_formed = []
    for operation in history.operations:
        if operation.is_success() and operation.kind in VERSION_FIELDS:
            message = "malformed response, or a version is not a JSON number"
            if not report.expect("response_shape", has_versions(operation), message, operation):
                continue
            if operation.kind == "write":
                check_write_status(operation, report)
        elif operation.status > 200 and operation.kind != "health":
            check_error(operation, report)
        if operation.kind == "invalid":
            check_invalid_request(operation, report)
        elif operation.kind == "guarded":
            check_guarded_request(operation, report)
        elif operation.kind in VALID_KINDS and operation.status >= 200:
            message = "a valid request got a final refusal"
            report.expect(
                "valid_input_accepted", not operation.is_final_refusal(), message, operation
            )
        well_formed.append(operation)
    history.operations = well_formed
