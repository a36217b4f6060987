"""The three ways in which programs call a cluster. Each times its calls, and gives back the replies."""

import http.client
import inspect
import json
import os
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import turbopuffer
from corpus import Json

URL, KEY = os.environ["FRESHET_URLS"].split(",")[0], os.environ["TURBOPUFFER_API_KEY"]
SDK = turbopuffer.Turbopuffer(base_url=URL, max_retries=0)
PATHS = {"query": "/query", "multi_query": "/query", "write": "", "metadata": "/metadata"}

Call = tuple[str, str, Json]
"""A namespace, the Python SDK's method, and the body."""
Timed = tuple[float, Json]
"""Milliseconds, and the reply. That of a refusal has an `error`."""


def timed(send: Callable[[str, str, Json], Any], call: Call) -> Timed:
    began = time.perf_counter()
    reply = send(*call)
    took = 1000 * (time.perf_counter() - began)
    return took, reply if isinstance(reply, dict) else reply.to_dict(mode="json", warnings=False)


def by_http(calls: list[Call]) -> list[Timed]:
    link = http.client.HTTPConnection(URL.removeprefix("http://"), timeout=300)

    def send(name: str, method: str, body: Json) -> Any:
        verb, data = ("POST", json.dumps(body).encode()) if body else ("GET", None)
        link.request(verb, f"/v2/namespaces/{name}{PATHS[method]}", data, {"Authorization": f"Bearer {KEY}"})
        return json.load(link.getresponse())

    link.connect()
    return [timed(send, call) for call in calls]


def by_python(calls: list[Call]) -> list[Timed]:
    known = {method: inspect.signature(getattr(SDK.namespace("any"), method)).parameters for method in PATHS}

    def send(name: str, method: str, body: Json) -> Any:
        named = {field: value for field, value in body.items() if field in known[method]}
        extra = {field: value for field, value in body.items() if field not in named}
        try:
            return getattr(SDK.namespace(name), method)(**named, extra_body=extra or None)
        except turbopuffer.APIError as refusal:
            return {"error": str(refusal)}

    return [timed(send, call) for call in calls]


def by_typescript(calls: list[Call]) -> list[Timed]:
    sdk = Path(os.environ["NODE_PATH"], "@turbopuffer/turbopuffer/index.mjs").resolve()
    command = ["node", str(Path(__file__).with_name("sdk.mjs")), str(sdk), URL]
    printed = subprocess.run(command, input=json.dumps(calls), text=True, stdout=subprocess.PIPE, check=True).stdout
    return [(took, reply) for took, reply in json.loads(printed)]


CLIENTS = {"HTTP": by_http, "Python": by_python, "TypeScript": by_typescript}
