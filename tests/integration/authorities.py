"""Certificate authorities: those of `spantree security init`, and hierarchies from `openssl`."""

import subprocess
from pathlib import Path
from typing import Optional

from cluster_processes import run_command


def initialize_authority(directory: Path, *hosts: str) -> Path:
    result = run_command("security", "init", "--dir", directory, *hosts)
    assert result.returncode == 0, result.stderr
    return directory


def create_external_authority(
    directory: Path, issuer: Optional[Path] = None, validity_days: int = 1000
) -> Path:
    """Creates a CA with `openssl`, and lets `security init` issue hosts/localhost from it."""
    directory.mkdir()
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc".split()
    command += ["-keyout", "ca.key", "-out", "ca.crt", "-days", str(validity_days)]
    command += ["-subj", f"/CN={directory.name}", "-addext", "keyUsage=critical,keyCertSign"]
    if issuer:
        command += ["-CA", str(issuer / "ca.crt"), "-CAkey", str(issuer / "ca.key")]
    subprocess.run(command, cwd=directory, check=True, capture_output=True)
    return initialize_authority(directory)


def append_ca_certificate(path: Path, authority: Path) -> None:
    path.write_text(path.read_text() + (authority / "ca.crt").read_text())


def read_token(authority: Path, level: str) -> str:
    return (authority / f"{level}.token").read_text().strip()


def get_credential_flags(authority: Path, level: str) -> list[object]:
    return ["--ca-file", authority / "ca.crt", "--token-file", authority / f"{level}.token"]
