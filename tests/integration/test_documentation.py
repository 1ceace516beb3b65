"""Runs the examples of README.md and docs/, and checks the commands and links in their text."""

import functools
import re

import pytest
from cluster_processes import REPOSITORY, run_command
from documented_examples import build_script, run_script
from markdown_links import find_broken_links, list_links

PAGE_PATHS = [REPOSITORY / "README.md", *sorted(REPOSITORY.glob("docs/*.md"))]
JOURNAL_PATHS = sorted(REPOSITORY.glob("journal/*.md"))
PAGES = {path.name: path.read_text() for path in PAGE_PATHS}


def run_page(markdown, directory):
    return run_script(build_script(markdown), directory)


@pytest.mark.parametrize("name", [name for name, text in PAGES.items() if "```" in text])
def test_examples_run(name, tmp_path_factory):
    exit_status, output = run_page(PAGES[name], tmp_path_factory.mktemp("page"))
    assert exit_status == 0, output[-3000:]


@pytest.mark.parametrize(
    "markdown",
    [
        "```sh\nfalse | cat\ntrue\n```",
        "```sh\nspantree node --unknown-flag\n```",
        "```python\nassert False\n```",
        '```sh\necho 1\n```\n<!-- example: expect "2" -->',
        "<!-- example: cluster -->\n```sh\ncurl localhost:8000/unknown\n```",
    ],
)
def test_failing_example_is_detected(tmp_path, markdown):
    exit_status, output = run_page("```sh\necho started\n```\n" + markdown, tmp_path)
    assert exit_status != 0 and output.startswith("started")


@pytest.mark.parametrize(
    "markdown",
    [
        "```\nls\n```",
        "```json\n{\n```",
        "<!-- example: skip -->",
        '<!-- example: replace "absent" with "x" -->\n```sh\nls\n```',
    ],
)
def test_malformed_example_is_detected(markdown):
    with pytest.raises(ValueError):
        build_script(markdown)


def test_pages_do_not_share_their_package_directory(tmp_path_factory):
    """Pages run concurrently, and two cpack runs in one directory fail."""
    for _ in range(2):
        markdown = "```sh\nmkdir build/package\n```"
        exit_status, output = run_page(markdown, tmp_path_factory.mktemp("page"))
        assert exit_status == 0, output


@functools.cache
def get_help(*command):
    return run_command(*command, "--help").stdout


def list_subcommands(*command):
    return re.findall(r"^  ([a-z][\w-]*)  ", get_help(*command).partition("Subcommands:")[2], re.M)


def test_every_command_has_an_example():
    scripts = "\n".join(map(build_script, PAGES.values()))
    assert "import" in list_subcommands()
    assert set(list_subcommands()) <= set(re.findall(r"spantree ([\w-]+)", scripts))


@pytest.mark.parametrize("name", PAGES)
def test_inline_commands_and_their_flags_exist(name):
    for text in re.findall(r"`spantree\s([a-z][^`|]*)", PAGES[name]):
        command = []
        for word in text.split():
            if word.startswith("--"):
                assert re.search(rf"{word}(?![\w-])", get_help(*command)), text
            elif subcommands := list_subcommands(*command):
                assert word in subcommands, text
                command.append(word)


def test_links_and_anchors_exist():
    paths = [*PAGE_PATHS, *JOURNAL_PATHS, REPOSITORY / "CHANGELOG.md"]
    assert [link for path in paths for link in find_broken_links(path)] == []


def test_broken_link_is_detected(tmp_path):
    path = tmp_path / "a.md"
    path.write_text("# P1: `a_b`\n[valid](#p1-a_b), [no anchor](a.md#p2), [no file](b.md)\n")
    assert find_broken_links(path) == ["a.md: a.md#p2", "a.md: b.md#"]


@pytest.mark.parametrize(
    "index, paths", [("README.md", PAGE_PATHS), ("journal/README.md", JOURNAL_PATHS)]
)
def test_index_links_to_every_page(index, paths):
    targets = {target for target, _ in list_links(REPOSITORY / index)}
    assert set(paths) - targets == {REPOSITORY / index}
