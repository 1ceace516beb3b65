"""Marks the tests that run release 0.2.0, whose commit a shallow clone lacks."""

import pytest
from cluster_processes import PREVIOUS_RELEASE_BINARY

needs_previous_release = pytest.mark.skipif(
    not PREVIOUS_RELEASE_BINARY.exists(), reason="`make build-previous-release` has not built it"
)
