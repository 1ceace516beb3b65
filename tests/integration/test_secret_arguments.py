"""No error message repeats a token or a password from the arguments."""

import traceback

import pytest
import spantree
from cluster_processes import run_command

PASSWORD = "hunter2"
TOKEN = "5ec7e7" * 10 + "abcd"


@pytest.mark.parametrize(
    "arguments, expected",
    [
        (f"status --token={TOKEN}", "not expected: --token=***"),
        (f"status --token {PASSWORD}", "not expected: --token\n"),
        (f"status -p{PASSWORD} --user=a", "not expected: -p*** --user=***"),
        (f"status {TOKEN}", "not expected: ***"),
        (f"--token={PASSWORD} status", "not expected: --token=***"),
        (f"--token={PASSWORD}", 'but found "--token=***"'),
        (f"nodes --token={PASSWORD}", 'but found "--token=***"'),
        (f"in-tree --token {PASSWORD} 1", "not expected: --token\n"),
        (f"import --password {PASSWORD}:1 graph.csv", "not expected: --password\n"),
        (f"sync postgres --table t --password={PASSWORD}", "not expected: --password=***"),
        (f"sync postgres --table t --dsn=postgres://a:{PASSWORD}@b", "not expected: --dsn=***"),
        (f"sync postgres --table t host=a password={PASSWORD}", "not expected: password=***"),
        (f"sync postgres --table t --peer-database a:{PASSWORD}", "--peer-database is not a"),
        (f"status --token-file {TOKEN}", "file of --token-file: No such file or directory"),
        (f"status --endpoints http://a:{PASSWORD}@localhost:1", "--endpoints has a user"),
        (f"status --endpoints a:{PASSWORD},/@localhost:1", "--endpoints has a user"),
        (f"status --endpoints localhost:1/?token={TOKEN}", "or a query"),
        (f"import https://a:{PASSWORD}@localhost/graph.csv", '"https://***@localhost/graph.csv"'),
        (f"import https://a:{TOKEN}@localhost/graph.csv", '"https://***"...'),
    ],
)
def test_error_names_the_argument_without_its_secret(arguments, expected):
    result = run_command(*arguments.split())
    assert result.returncode != 0 and expected in result.stderr, result.stderr
    assert PASSWORD not in result.stdout + result.stderr
    assert TOKEN[:6] not in result.stdout + result.stderr


def test_python_client_omits_the_password_of_an_invalid_endpoint():
    with pytest.raises(ValueError, match=r"endpoint '\*\*\*@localhost/path' is not"):
        spantree.Client(f"http://a:{PASSWORD}@localhost/path")


def test_python_omits_the_value_of_a_missing_token_file():
    with pytest.raises(FileNotFoundError, match="token_file") as error:
        spantree.Client(token_file=TOKEN)
    assert TOKEN not in "".join(traceback.format_exception(error.value))
