import tempfile

import pytest


@pytest.fixture(autouse=True)
def runtime_directory(monkeypatch):
    """It holds the resume tokens of the nodes that this test starts."""
    with tempfile.TemporaryDirectory(prefix="spantree-", dir="/dev/shm") as directory:
        monkeypatch.setenv("RUNTIME_DIRECTORY", directory)
        yield directory
