"""Marks the tests that show a known issue of the README. A fix removes the mark and that line."""

import pytest


class BrokenPromise(Exception):
    """Unlike a failed assertion of the setup, it is the expected failure."""


def mark_known_issue(reason, is_strict=True):
    """A test that can pass by chance needs `is_strict=False`."""
    return pytest.mark.xfail(strict=is_strict, raises=BrokenPromise, reason=reason)


def check_promise(is_kept, details):
    if not is_kept:
        raise BrokenPromise(details)
