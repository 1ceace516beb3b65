#!/usr/bin/python3
"""Searches one configuration of a model with spin. Exits with 1 if an assertion is violated."""

import argparse
import re
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

MODEL_DIRECTORY = Path(__file__).resolve().parent
MODEL_NAMES = ("log", "histories", "offline_recovery", "mixed_logs", "first_election", "deltas")
MAX_SEARCH_DEPTH = 1_000_000
MAX_MINIMIZED_DEPTH = 400


@dataclass(frozen=True)
class SearchResult:
    violated_assertion: str | None  # None only after an exhaustive search.
    state_count: int
    counterexample_steps: list[str]


def run_command(command: Sequence[str], directory: str) -> str:
    process = subprocess.run(
        command, cwd=directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    if process.returncode != 0:
        raise RuntimeError(f"{command} exited with status {process.returncode}:\n{process.stdout}")
    return process.stdout


def check_model(
    parameters: Sequence[str],
    memory_limit_mib: int = 2048,
    optimization_level: int = 1,
    minimizes_counterexample: bool = False,
    model_name: str = "log",
) -> SearchResult:
    """Each of `parameters` is NAME=VALUE. Raises RuntimeError if the search is incomplete."""
    sources = [(MODEL_DIRECTORY / f"{stem}.pml").read_text() for stem in ("parameters", model_name)]
    known_names = re.findall(r"#ifndef (\w+)", "".join(sources))
    for parameter in parameters:
        name, _, value = parameter.partition("=")
        if name not in known_names or not value.isdecimal():
            raise ValueError(
                f"{parameter!r} is not NAME=NUMBER with a name from parameters.pml "
                f"or {model_name}.pml"
            )

    with tempfile.TemporaryDirectory() as directory:
        for path in MODEL_DIRECTORY.glob("*.pml"):
            # The verifier writes its counterexample next to the model.
            Path(directory, path.name).write_text(path.read_text())
        definitions = [f"-D{parameter}" for parameter in parameters]
        run_command(["spin", *definitions, "-a", f"{model_name}.pml"], directory)
        compiler_flags = ["-DSAFETY", "-DNOREDUCE", "-DNOFAIR", f"-DMEMLIM={memory_limit_mib}"]
        search_flags = ["-n", "-E", f"-m{MAX_SEARCH_DEPTH}"]
        if minimizes_counterexample:
            compiler_flags.append("-DREACH")
            search_flags += ["-i", f"-m{MAX_MINIMIZED_DEPTH}"]
        run_command(
            ["gcc", "-w", f"-O{optimization_level}", *compiler_flags, "-o", "pan", "pan.c"],
            directory,
        )
        output = run_command(["./pan", *search_flags], directory)

        state_count = int(float(re.findall(r"(\S+) states, stored", output)[0]))
        if violation := re.search(r"assertion violated +(.+) \(at depth", output):
            trace = run_command(["./pan", "-r", "-S"], directory)
            return SearchResult(violation[1], state_count, re.findall(r"step: (.+)", trace))
        if "errors: 0" not in output or re.search("not completed|depth too small", output):
            raise RuntimeError(f"the search with {parameters} is incomplete:\n{output}")
        return SearchResult(None, state_count, [])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parameters", nargs="*", metavar="NAME=VALUE", help="see parameters.pml")
    parser.add_argument("--model", choices=MODEL_NAMES, default="log")
    parser.add_argument("--memory-limit-mib", type=int, default=8192)
    parser.add_argument(
        "--minimize", action="store_true", help="search again for a shorter counterexample"
    )
    arguments = parser.parse_args()
    result = check_model(
        arguments.parameters,
        arguments.memory_limit_mib,
        optimization_level=2,
        minimizes_counterexample=arguments.minimize,
        model_name=arguments.model,
    )
    for step in result.counterexample_steps:
        print(step)
    print(f"violated_assertion={result.violated_assertion} state_count={result.state_count}")
    return int(result.violated_assertion is not None)


if __name__ == "__main__":
    sys.exit(main())
