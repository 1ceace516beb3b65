"""Runs the examples of README.md and docs/, and checks the commands that their text names."""

import functools
import os
import re
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster_processes import REPOSITORY, run_command
from documented_examples import build_script, run_script

PAGES = {
    path.name: path.read_text()
    for path in [REPOSITORY / "README.md", *sorted(REPOSITORY.glob("docs/*.md"))]
}


def run_page(markdown, directory):
    return run_script(build_script(markdown), directory)


@pytest.fixture(scope="module")
def page_runs(request, tmp_path_factory):
    """Starts the selected pages, several at a time on a large machine."""
    items = [item for item in request.session.items if item.originalname == "test_examples_run"]
    with ThreadPoolExecutor(max(len(os.sched_getaffinity(0)) // 8, 1)) as executor:
        yield {
            name: executor.submit(run_page, PAGES[name], tmp_path_factory.mktemp("page"))
            for name in (item.callspec.params["name"] for item in items)
        }


@pytest.mark.parametrize("name", [name for name, text in PAGES.items() if "```" in text])
def test_examples_run(page_runs, name):
    exit_status, output = page_runs[name].result()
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
