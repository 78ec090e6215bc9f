"""Compares a running validator's OpenAPI document with its routes and replies."""

import http.client
import json
import re
from contextlib import closing
from urllib.parse import urlsplit

import jsonschema
import openapi_spec_validator
import pytest
from conftest import REPOSITORY, TIMEOUT_S, create_job

HASH = "11" * 32
SIGNATURE = "22" * 64
# Under ZIP 215, the identity point is a key for which this signature of any message is valid.
IDENTITY_KEY = "01" + "00" * 31
IDENTITY_SIGNATURE = IDENTITY_KEY + "00" * 32
JOB = {"batch": 0, "index": 0}
CHUNK = {"manifest_id": HASH, "index": 0}
QUERY = {"ranges": [{"start": [1], "end": [2]}], "max_rows": 2, "min_height": 0, "wait_ms": 0}
ACTIONS = [
    {"transfer": {"recipient": HASH, "amount": "12.50"}},
    {"upload_program": {"program": HASH, "chunk_index": 0, "chunk_count": 1, "bytes": "00ff"}},
    {"claim": {"job": JOB, "trace": {"digest": HASH}}},
    {"acknowledge_shards": {"generation": 0, "groups": [[0, 2**64 - 1]]}},
]
TRANSACTIONS = [
    {"body": {"signer": HASH, "action": action}, "signature": SIGNATURE} for action in ACTIONS
]
STATE_CHUNK = {
    "replay": [JOB, {"segment": {"segment_index": 0, "start_hash": HASH}}],
    "supplier": IDENTITY_KEY,
    "signature": IDENTITY_SIGNATURE,
    "total_bytes": 0,
    "offset": 0,
    "bytes": "",
}
# The request body and the expected status for each path.
EXCHANGES = {
    "/v1/query": (QUERY, 200),
    "/v1/transactions": ({"transactions": TRANSACTIONS, "min_height": 0}, 200),
    "/v1/receipt": (HASH, 200),
    "/v1/moves": ([], 200),
    "/v1/mailbox": ({"recipient": HASH, "after_sequence": 0, "wait_ms": 0}, 200),
    "/v1/validator-changes": (0, 200),
    "/v1/validator-changes/upload": ([], 200),
    "/v1/status": (None, 200),
    "/v1/connection": (None, 200),
    "/v1/start-state": (STATE_CHUNK, 200),
    "/v1/results/offer": ({"min_height": 0, "number": 2**40}, 200),
    "/v1/results/upload": ({"min_height": 0, "number": 2**40, "result": [1]}, 404),
    "/v1/shards/offer": ({"min_height": 0, "numbers": [2**40]}, 200),
    "/v1/shards/upload": (
        {"min_height": 0, "shards": [[2**40, {"index": 0, "siblings": [HASH], "bytes": [1]}]]},
        200,
    ),
    "/v1/shards/download": ([2**40], 503),
    "/v1/data/download": (CHUNK, 404),
    "/v1/archive/download": ([HASH], 200),
    "/v1/blocks": (1, 200),
    "/v1/state-sync": ([], 200),
    "/healthz": (None, 200),
    "/readyz": (None, 200),
    "/metrics": (None, 200),
    "/v1/openapi.json": (None, 200),
}


def send_request(devnet, path, body=None):
    """Return the reply's status, media type and body. A request with a `body` is a POST."""
    address = urlsplit(devnet.list_nodes("validator")[0]["rpc_url"]).netloc
    with closing(http.client.HTTPConnection(address, timeout=TIMEOUT_S)) as connection:
        if body is None:
            connection.request("GET", path)
        else:
            connection.request("POST", path, json.dumps(body))
        reply = connection.getresponse()
        return reply.status, reply.headers.get_content_type(), reply.read()


@pytest.fixture(scope="module")
def document(devnet):
    return json.loads(send_request(devnet, "/v1/openapi.json")[2])


def validate_body(document, description, value):
    """Validate `value` against a request or response object, rejecting undocumented fields."""

    def forbid_unknown_fields(schema):
        return schema | {"additionalProperties": False} if "properties" in schema else schema

    components = json.loads(json.dumps(document["components"]), object_hook=forbid_unknown_fields)
    schema = description["content"]["application/json"]["schema"]
    jsonschema.validate(value, schema | {"components": components})


def test_document_is_valid_openapi(document):
    openapi_spec_validator.validate(document)


def test_document_lists_every_route(document):
    def read_sources(crate):
        paths = REPOSITORY.glob(f"crates/{crate}/src/**/*.rs")
        return "".join(path.read_text() for path in paths if path.name != "tests.rs")

    # An axum router cannot list its routes.
    source = read_sources("validator")
    constants = dict(re.findall(r'const (\w+): &str = "(.*)"', source + read_sources("types")))
    routes = {constants[name] for name in re.findall(r"\.route\(\s*([^,]+),", source)}
    assert set(document["paths"]) == routes == set(EXCHANGES)


@pytest.mark.parametrize("path", EXCHANGES)
def test_exchange_matches_document(devnet, document, path):
    check_exchange(devnet, document, path, *EXCHANGES[path])


def test_shard_download_matches_document(devnet, client, document):
    client.submit_batch("shards", [create_job(result_bytes=1000)])
    client.wait_for_batch("shards", include_results=True, timeout_s=TIMEOUT_S)
    check_exchange(devnet, document, "/v1/shards/download", [0], 200)


def check_exchange(devnet, document, path, body, expected_status):
    operation = document["paths"][path]["get" if body is None else "post"]
    if body is not None:
        validate_body(document, operation["requestBody"], body)
    status, media_type, reply = send_request(devnet, path, body)
    assert status == expected_status, reply
    response = operation["responses"]["200" if status == 200 else f"{status // 100}XX"]
    assert media_type in response["content"]
    if media_type == "application/json":
        validate_body(document, response, json.loads(reply))


@pytest.mark.parametrize(
    ("path", "body"),
    [
        ("/v1/query", {"ranges": []}),
        ("/v1/query", QUERY | {"ranges": [{"start": [256]}]}),
        ("/v1/validator-changes", -1),
        ("/v1/data/download", CHUNK | {"manifest_id": "11"}),
        ("/v1/start-state", STATE_CHUNK | {"bytes": "xy"}),
    ],
)
def test_document_and_validator_reject_the_same_request(devnet, document, path, body):
    operation = document["paths"][path]["post"]
    with pytest.raises(jsonschema.ValidationError):
        validate_body(document, operation["requestBody"], body)
    status, _, reply = send_request(devnet, path, body)
    assert status == 400
    validate_body(document, operation["responses"]["4XX"], json.loads(reply))
