"""Requests generated from the node's own OpenAPI description, valid and invalid alike.

None may get a 5xx, and every reply must be as described. FRESHET_FUZZ_CASES makes the run longer.
FRESHET_FUZZ_SHARD=3/8 takes every eighth operation, since merely collecting all their edge cases takes minutes.
"""

import os

import hypothesis
import schemathesis
from schemathesis.checks import not_a_server_error
from schemathesis.core.errors import UnsupportedSchema
from schemathesis.specs.openapi import checks
from wire import COSINE, KEY, URLS, Namespace, send

HEADERS = {"Authorization": f"Bearer {KEY}"}
CHECKS = [
    not_a_server_error,
    checks.status_code_conformance,
    checks.content_type_conformance,
    checks.response_schema_conformance,
]
# Named like the strings that a generator tries first, so that some random filters bind.
ROW = {"id": 0, "vector": [0.6, 0.8], "0": "", "00": 0, "1": [0.5], "A": False}
CONFIG = schemathesis.Config(seed=int(os.environ["FRESHET_OPENAPI_SEED"]))

description = schemathesis.openapi.from_url(f"{URLS[0]}/openapi.json", headers=HEADERS, config=CONFIG)
shard, shards = map(int, os.environ.get("FRESHET_FUZZ_SHARD", "0/1").split("/"))
description = description.include(name=[it.ok().label for it in description.get_all_operations()][shard::shards])
existing = Namespace()
assert "'not':" not in repr(description.raw_schema), "a discarded draw could hide an error about our own `not`"
unsupported = UnsupportedSchema.from_reason


def draw_again_after_a_negation(reason):
    """Schemathesis sometimes negates a schema in a way that it then cannot draw from. Ours has no `not`."""
    if reason.startswith("a `not`") and hypothesis.currently_in_test_context():
        hypothesis.reject()
    return unsupported(reason)


UnsupportedSchema.from_reason = staticmethod(draw_again_after_a_negation)


@description.parametrize()
@hypothesis.settings(max_examples=int(os.environ.get("FRESHET_FUZZ_CASES", 150)), database=None)
def test_no_request_gets_a_server_error_or_an_undescribed_reply(case):
    for url in URLS[:2]:
        case.call_and_validate(base_url=url, headers=HEADERS, checks=CHECKS)
        if "namespace" not in (case.path_parameters or {}):
            continue
        # A random name is nearly always missing, so the request goes again to one that is not.
        case.path_parameters["namespace"] = existing.name
        if not existing.exists():
            send("POST", existing.v2, {"upsert_rows": [ROW], **COSINE}, {"X-Stainless-Retry-Count": "0"}).ok()
