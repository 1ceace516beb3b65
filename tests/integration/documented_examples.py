"""Turns the examples of a Markdown page into a shell script. docs/testing.md has the rules."""

import json
import re
import shlex
import subprocess
import textwrap
import tomllib
from pathlib import Path
from typing import Callable

import yaml
from cluster_processes import BINARY, REPOSITORY

PAGE_TIMEOUT_S = 600
PARSERS: dict[str, Callable[[str], object]] = {
    "csv": str,
    "json": json.loads,
    "text": str,
    "toml": tomllib.loads,
    "yaml": yaml.safe_load,
}
ELEMENT_PATTERN = re.compile(
    r"^ *<!-- example: (?P<directive>\w+) (?P<arguments>.*?) ?-->$"
    r"|^ *```(?P<language>[^\n]*)\n(?P<code>.*?)^ *```$",
    re.MULTILINE | re.DOTALL,
)


def convert_directive(name: str, arguments: str, substitutions: dict[str, str]) -> str:
    if name == "run":
        return arguments
    match [name, *shlex.split(arguments)]:
        case ["cluster"]:
            return "start_example_cluster"
        case ["expect", text]:
            return f"expect_output {shlex.quote(text)}"
        case ["replace", original, "with", replacement]:
            substitutions[original] = replacement
            return ""
    raise ValueError(f"unknown directive: {name} {arguments}")


def convert_block(language: str, code: str) -> str:
    if language == "sh":
        return code
    if language == "python":
        return f"python3 -c {shlex.quote(code)}"
    if language not in PARSERS:
        raise ValueError(f"language {language!r} is not sh, python or in {list(PARSERS)}: {code}")
    PARSERS[language](code)
    return ""


def build_script(markdown: str) -> str:
    """Returns an empty string for a page without commands."""
    commands = []
    substitutions = {" /tmp/": " ./"}
    used_originals = set(substitutions)
    for element in ELEMENT_PATTERN.finditer(markdown):
        if name := element["directive"]:
            commands.append(convert_directive(name, element["arguments"], substitutions))
            continue
        code = textwrap.dedent(element["code"])
        for original, replacement in substitutions.items():
            if original in code:
                used_originals.add(original)
                code = code.replace(original, replacement)
        commands.append(convert_block(element["language"], code))
    if unused_originals := set(substitutions) - used_originals:
        raise ValueError(f"no block contains the replaced text {sorted(unused_originals)}")
    return "\n".join(commands).strip()


def run_script(script: str, directory: Path) -> tuple[int, str]:
    """Returns the exit status and the output. The script has its own ports and its own output
    directories under `build`, and its processes end with it."""
    (directory / "build").mkdir()
    for name in ("build/release", "build/tools"):
        (directory / name).symlink_to(REPOSITORY / name)
    for path in REPOSITORY.iterdir():
        if path.name != "build" and path.is_dir() or path.name in ("Makefile", "CMakePresets.json"):
            (directory / path.name).symlink_to(path)
    prelude_path = Path(__file__).with_name("example_prelude.sh")
    prelude = shlex.join(["source", str(prelude_path), str(BINARY.parent)])
    command = ["unshare", "--map-root-user", "--net", "--pid", "--kill-child", "--mount-proc"]
    output_path = directory / "example.log"
    with open(output_path, "ab") as output:
        result = subprocess.run(
            [*command, "bash", "-c", f"{prelude}\n{script}"],
            cwd=directory,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            timeout=PAGE_TIMEOUT_S,
        )
    return result.returncode, output_path.read_text(errors="replace")
