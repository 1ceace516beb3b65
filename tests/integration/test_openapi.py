"""docs/openapi.yaml against a running cluster, in both directions.

A new operation needs an `example` for its body and for each required parameter. The examples run in
the order of the file.
"""

import http.client
import json
import re
import ssl
from contextlib import closing
from urllib.parse import urlencode

import pytest
import yaml
from api_client import RETRIED_STATUSES
from cluster_processes import REPOSITORY, TIMEOUT_S, Cluster, run_command, wait_until
from jsonschema import Draft202012Validator

DOCUMENT = yaml.safe_load((REPOSITORY / "docs/openapi.yaml").read_text())
ACCESS_LEVELS = [None, "read", "write", "admin"]


def resolve_strictly(value):
    """Inlines each $ref, and forbids the properties that a schema does not name."""
    if isinstance(value, list):
        return [resolve_strictly(element) for element in value]
    if not isinstance(value, dict):
        return value
    if "$ref" in value:
        _, _, section, name = value["$ref"].split("/")
        return resolve_strictly(DOCUMENT["components"][section][name])
    defaults = {"additionalProperties": False} if "properties" in value else {}
    return defaults | {name: resolve_strictly(field) for name, field in value.items()}


SPECIFICATION = resolve_strictly(DOCUMENT)
OPERATIONS = {
    (method.upper(), path): operation
    for path, methods in SPECIFICATION["paths"].items()
    for method, operation in methods.items()
}
UNKNOWN_OPERATION = {"responses": {"default": SPECIFICATION["components"]["responses"]["Error"]}}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    authority = tmp_path_factory.mktemp("openapi") / "authority"
    assert run_command("security", "init", "--dir", authority).returncode == 0
    flags = ["--security-dir", str(authority / "hosts/localhost")]
    cluster = Cluster(authority.parent / "cluster", 4, flags)
    cluster.start()
    yield cluster
    cluster.stop()


def validate_value(value, schema):
    Draft202012Validator.check_schema(schema)
    Draft202012Validator(schema).validate(value)


def validate_response(response, operation):
    """Returns the body, or the first line of a JSON Lines body, if it is JSON."""
    responses = operation["responses"]
    expected = responses["default" if response.status >= 400 else str(response.status)]
    for name, header in expected.get("headers", {}).items():
        validate_value(json.loads(response.headers[name]), header["schema"])
    content_type = response.headers.get_content_type()
    assert content_type in expected["content"]
    if not content_type.endswith("json"):
        return response.read()
    body = json.loads(response.readline() if "ndjson" in content_type else response.read())
    validate_value(body, expected["content"][content_type]["schema"])
    return body


def call_route(cluster, route, arguments, body=None, access_level="admin"):
    """Returns the status and the body, after validating the response of every attempt."""
    method, template = route
    query = {
        name: str(value).lower() if isinstance(value, bool) else value
        for name, value in arguments.items()
    }
    path = re.sub(r"\{(\w+)\}", lambda match: query.pop(match[1], "1"), template)
    authority = cluster.directory.parent / "authority"
    token = access_level and (authority / f"{access_level}.token").read_text().strip()
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    context = ssl.create_default_context(cafile=authority / "ca.crt")
    results = []

    def send_attempt():
        connection = http.client.HTTPSConnection(
            "localhost", cluster.base_port, timeout=TIMEOUT_S, context=context
        )
        with closing(connection):
            connection.request(method, f"{path}?{urlencode(query)}", body, headers)
            response = connection.getresponse()
            operation = OPERATIONS.get(route, UNKNOWN_OPERATION)
            results.append((response.status, validate_response(response, operation)))
        return response.status not in RETRIED_STATUSES

    wait_until(send_attempt, f"{route} has a final response")
    return results[-1]


def test_routes_are_those_of_the_server(cluster):
    status, body = call_route(cluster, ("GET", "/unknown"), {})
    assert status == 404
    assert set(re.findall(r"([A-Z]+) (/[^,]*)", body["error"]["message"])) == set(OPERATIONS)


def test_error_codes_are_those_of_the_server():
    catalogue = (REPOSITORY / "src/wire/error.proto").read_text()
    public_codes = re.findall(r"(\w+) = \d+; +// \d{3}", catalogue.lower())
    schema = SPECIFICATION["components"]["schemas"]["Error"]["properties"]["error"]
    assert set(schema["properties"]["code"]["enum"]) == set(public_codes)


@pytest.mark.parametrize("route", OPERATIONS, ids=" ".join)
def test_parameters_and_access_level_are_those_of_the_server(cluster, route):
    operation = OPERATIONS[route]
    security = operation.get("security", SPECIFICATION["security"])
    access_level = security[0]["token"][0] if security else None
    for lower_level in ACCESS_LEVELS[: ACCESS_LEVELS.index(access_level)]:
        status, _ = call_route(cluster, route, {"unknown": 1}, access_level=lower_level)
        assert status == (403 if lower_level else 401)

    status, body = call_route(cluster, route, {"unknown": 1}, access_level=access_level)
    assert status == 400
    accepted_names = re.findall(r"\w+", body["error"]["message"].partition("accepts")[2])
    expected = {(name, "query") for name in accepted_names}
    expected |= {(name, "path") for name in re.findall(r"\{(\w+)\}", route[1])}
    assert {(entry["name"], entry["in"]) for entry in operation.get("parameters", [])} == expected


def list_values(parameter):
    if "example" in parameter:
        validate_value(parameter["example"], parameter["schema"])
        return [parameter["example"]]
    return (
        [True]
        if parameter["schema"].get("type") == "boolean"
        else parameter["schema"].get("enum", [])
    )


def test_examples_succeed_with_responses_that_match_the_schemas(cluster):
    for route, operation in OPERATIONS.items():
        body = None
        if "requestBody" in operation:
            content_type, content = next(iter(operation["requestBody"]["content"].items()))
            validate_value(content["example"], content["schema"])
            body = json.dumps(content["example"]) if "json" in content_type else content["example"]
        arguments, variants = {}, [{}]
        for parameter in operation.get("parameters", []):
            name = parameter["name"]
            if (name, parameter["in"]) == ("version", "path"):
                snapshot = call_route(cluster, ("POST", "/v1/snapshots"), {})[1]
                arguments |= {field: str(snapshot[field]) for field in ("version", "snapshot_id")}
            elif name == "at_version":
                variants += [
                    {name: call_route(cluster, ("POST", "/v1/snapshots"), {})[1]["version"]}
                ]
            elif name == "from_version" and parameter.get("required"):
                arguments[name] = call_route(cluster, ("POST", "/v1/snapshots"), {})[1]["version"]
            elif name == "from_version":
                arguments[name] = 0  # Otherwise a watch waits for the next update.
            elif parameter.get("description") == "Only for a CSV body":
                csv_body = operation["requestBody"]["content"]["text/csv"]["example"]
                if name == "row_names":
                    csv_body = re.sub(r"\n(?=.)", "\nname,", csv_body)
                for value in list_values(parameter):
                    assert call_route(cluster, route, {name: value}, csv_body)[0] == 200, name
            elif name in ("order", "limit"):  # Each needs the other.
                variants.append({"order": "cost_desc", "limit": 1, name: list_values(parameter)[0]})
            elif not parameter.get("required"):
                variants += [{name: value} for value in list_values(parameter)]
            elif name == "request_id":
                # A retry of the request that founded the cluster, which begins the cluster id.
                arguments[name] = int(re.search(r"\(id (\w{8})", cluster.read_logs())[1], 16)
            elif name == "session":
                arguments |= call_route(cluster, ("POST", "/v1/sessions"), {})[1]
            else:
                arguments[name] = list_values(parameter)[0]
        for variant in variants:
            status, answer = call_route(cluster, route, arguments | variant, body)
            is_staged = variant.get("bulk") in ("stage", "stage_last")
            assert status == (202 if is_staged else 200), (route, variant, answer)
