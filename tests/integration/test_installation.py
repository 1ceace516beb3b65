"""The Debian package and a fresh clone each run the main job outside the checkout."""

import platform
import re
import subprocess
import tomllib

import pytest
from cluster_processes import BINARY, REPOSITORY, find_free_ports
from documented_examples import run_script
from markdown_links import find_broken_links


def get_output(*command):
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert result.returncode == 0, result.stdout[-5000:]
    return result.stdout


@pytest.fixture(scope="module")
def package_path(tmp_path_factory):
    directory = tmp_path_factory.mktemp("package")
    get_output("cpack", "--config", BINARY.parents[1] / "CPackConfig.cmake", "-B", directory)
    (path,) = directory.glob("spantree_*.deb")
    return path


def run_dpkg(root, *arguments):
    options = [
        f"--root={root}",
        f"--log={root}/dpkg.log",
        "--force-script-chrootless,depends,bad-path",
    ]
    get_output("unshare", "--map-root-user", "dpkg", *options, *arguments)


@pytest.fixture
def root(package_path, tmp_path):
    """A directory in which dpkg has installed the package."""
    (tmp_path / "root/var/lib/dpkg").mkdir(parents=True)
    run_dpkg(tmp_path / "root", "--install", package_path)
    return tmp_path / "root"


def test_service_command_runs_the_main_job(root, tmp_path):
    libraries = re.findall(r"(\S+)\.so\S* =>", get_output("ldd", root / "usr/bin/spantree"))
    assert set(libraries) == {"libc", "libm", "libgcc_s", "libstdc++"}
    unit = (root / "usr/lib/systemd/system/spantree.service").read_text()
    script = f"""
        PATH={root}/usr/bin:/usr/bin
        mount --types tmpfs none {REPOSITORY}
        mount --bind {root}/var/lib /var/lib
        mount --bind {root}/etc /etc
        {re.search("ExecStart=(.*)", unit)[1]}
        spantree cluster init
        spantree generate metro --sites 2000
        spantree import graph.csv
        MAINPID=$!
        {re.search("ExecReload=(.*)", unit)[1]}
        until grep --quiet "nothing to reload" tmp.*; do kill -0 $MAINPID; sleep 0.02; done
        spantree bench metro --sites 2000 --duration 1 --update-rate 2000 --query-rate 500 -o run
        spantree verify --run run
        stop_servers
    """
    exit_status, output = run_script(script, tmp_path)
    assert exit_status == 0 and "verified" in output, output
    assert list((root / "var/lib/spantree/log").iterdir())


def test_package_creates_its_user_and_keeps_edits_and_data(root, package_path):
    assert re.search(r"^spantree:.*nologin$", (root / "etc/passwd").read_text(), re.MULTILINE)
    config_path = root / "etc/spantree/spantree.toml"
    config_path.write_text("zone = 'east'")
    (root / "var/lib/spantree/log").mkdir(parents=True)
    run_dpkg(root, "--install", package_path)
    assert config_path.read_text() == "zone = 'east'"
    run_dpkg(root, "--purge", "spantree")
    assert (root / "var/lib/spantree/log").exists() and not config_path.exists()


def test_packaged_documentation_has_no_broken_link(root):
    paths = list((root / "usr/share/doc/spantree").rglob("*.md"))
    assert {"README.md", "CHANGELOG.md", "tutorial.md"} <= {path.name for path in paths}
    assert [link for path in paths for link in find_broken_links(path)] == []


def test_program_and_packages_have_the_latest_version_of_the_changelog(root, package_path):
    changelog = (root / "usr/share/doc/spantree/CHANGELOG.md").read_text()
    expected = re.search(r"^## (.*)", changelog, re.MULTILINE)[1]
    assert get_output(root / "usr/bin/spantree", "--version").strip() == expected
    assert get_output("dpkg-deb", "--field", package_path, "Version").strip() == expected
    for path in ("pyproject.toml", "clients/python/pyproject.toml"):
        assert tomllib.loads((REPOSITORY / path).read_text())["project"]["version"] == expected


def test_unit_is_valid_and_hardened(root):
    path = root / "usr/lib/systemd/system/spantree.service"
    path.write_text(path.read_text().replace("ExecStart=", f"ExecStart={root}/usr/bin/"))
    assert "spantree" not in get_output("systemd-analyze", "verify", path)
    get_output("systemd-analyze", "security", "--offline=true", "--threshold=20", path)


@pytest.mark.skipif(platform.machine() != "x86_64", reason="only x86-64 has optional features")
@pytest.mark.parametrize(
    "cpu_model, is_supported", [("qemu64", False), ("Penryn", False), ("Nehalem", True)]
)
def test_processor_below_the_minimum_gets_a_message(cpu_model, is_supported):
    command = ["qemu-x86_64", "-cpu", cpu_model, BINARY, "plan", "--sites", "10", "--links", "10"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == (0 if is_supported else 1)
    assert ("does not support x86-64-v2" in result.stderr) != is_supported


def test_fresh_clone_builds_and_runs_the_main_job():
    flags = f"DEMO_FLAGS=--duration 3 --base-port {find_free_ports(6)}"
    output = get_output(REPOSITORY / "scripts/check_clone.sh", REPOSITORY.as_uri(), flags)
    assert "verified" in output
