"""Real clients whose requests show a sign of a proxy."""

import json
import os
import re
import subprocess
import uuid
from pathlib import Path

import pytest
import urllib3
from test_late_attempts import AS_AN_OLD_SDK, NODES, ids, send, through
from turbopuffer import Turbopuffer

URL = NODES[0]["url"]
PROXIED = {"authorization": f"Bearer {os.environ['TURBOPUFFER_API_KEY']}", "x-forwarded-for": "203.0.113.7"}
PUT = {"upsert_rows": [{"id": 1}]}


@pytest.fixture
def name():
    """One whose row has been put through the proxy, and then deleted."""
    name = f"proxied-{uuid.uuid4().hex}"
    assert send(URL, "POST", f"/v2/namespaces/{name}", PROXIED, json.dumps(PUT))[0] == 200
    through(URL, name).write(deletes=[1])
    return name


def curl(url, *flags):
    headers = [part for item in PROXIED.items() for part in ("-H", ": ".join(item))]
    return subprocess.run(["curl", "-sS", *flags, *headers, "-d", json.dumps(PUT), url], check=False).returncode == 0


def with_node(url):
    script = """
        const [url, headers, body] = process.argv.slice(1);
        fetch(url, { method: "POST", headers: JSON.parse(headers), body }).then((it) => process.exit(it.ok ? 0 : 1));
    """
    return subprocess.run(["node", "-e", script, url, json.dumps(PROXIED), json.dumps(PUT)], check=False).returncode == 0


def with_urllib3(url):
    return urllib3.request("POST", url, headers=PROXIED, body=json.dumps(PUT)).status == 200


@pytest.mark.parametrize("client", [lambda url: curl(url, "--fail", "--location"), with_node, with_urllib3])
def test_a_client_that_follows_redirects_can_repeat_a_write(client, name):
    assert client(f"{URL}/v2/namespaces/{name}")
    assert ids(URL, name) == [1]


@pytest.mark.parametrize("flags", [[], ["--fail"], ["--fail", "--user-agent", "myjob"]])
def test_curl_gets_no_redirect_that_it_could_take_for_success(flags, name):
    assert curl(f"{URL}/v2/namespaces/{name}", *flags)
    assert ids(URL, name) == [1]


def test_a_held_repeat_of_a_client_that_follows_redirects_undoes_nothing(name):
    url = f"{URL}/v2/namespaces/{name}"
    assert urllib3.request("POST", url, headers=PROXIED, body=json.dumps(PUT), redirect=False).status == 307
    assert ids(URL, name) == []


def test_an_older_sdk_can_repeat_its_changes_but_no_copy_of_one_undoes_another(name):
    headers = {**AS_AN_OLD_SDK["extra_headers"], "x-forwarded-for": "203.0.113.7", "x-request-id": "same"}
    namespace = Turbopuffer(base_url=URL, default_headers=headers).namespace(name)
    for _ in range(3):
        namespace.delete_all(**AS_AN_OLD_SDK)
        sent = namespace.with_raw_response.write(**PUT, **AS_AN_OLD_SDK).http_request
        namespace.write(deletes=[1], **AS_AN_OLD_SDK)
        assert send(URL, "POST", sent.url.path, dict(sent.headers), sent.content)[0] == 503
        assert ids(URL, name) == []


def test_the_manuals_nginx_sends_no_request_twice():
    manual = (Path(__file__).parents[3] / "docs/operating/deploying.md").read_text()
    examples = re.findall(r"```nginx\n(.*?)```", manual, re.DOTALL)
    assert examples and all("proxy_next_upstream off;" in example for example in examples)
