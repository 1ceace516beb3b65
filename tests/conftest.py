"""Keeps the resume tokens of the tests' nodes in temporary directories."""

import tempfile
from contextlib import contextmanager

import pytest


@contextmanager
def use_runtime_directory():
    with (
        tempfile.TemporaryDirectory(prefix="spantree-", dir="/dev/shm") as directory,
        pytest.MonkeyPatch.context() as monkeypatch,
    ):
        monkeypatch.setenv("RUNTIME_DIRECTORY", directory)
        yield


@pytest.fixture(autouse=True, scope="session")
def runtime_directory_of_shared_fixtures():
    with use_runtime_directory():
        yield


@pytest.fixture(autouse=True)
def runtime_directory():
    """Clusters that start from the same archive have the same id, and may get the same ports."""
    with use_runtime_directory():
        yield
