"""Keys, paths, names, compression and the shape of errors."""

import gzip
import http.client
import json
from urllib.parse import urlsplit

import pytest
from wire import KEY, URLS, Namespace, send

ENDPOINTS = [
    ("POST", "/v2/namespaces/{}/query", {"top_k": 1}),
    ("DELETE", "/v2/namespaces/{}", None),
    ("GET", "/v1/namespaces/{}/metadata", None),
    ("GET", "/v2/namespaces/{}/metadata", None),
    ("GET", "/v1/namespaces/{}/schema", None),
    ("POST", "/v1/namespaces/{}/schema", {"a": "int"}),
    ("PATCH", "/v1/namespaces/{}/metadata", {"read_only": True}),
    ("GET", "/v1/namespaces/{}/hint_cache_warm", None),
    ("POST", "/v1/namespaces/{}/_debug/recall", {}),
    ("GET", "/v1/namespaces/{}/_debug/warm_cache", None),
    ("GET", "/v1/namespaces/{}/_debug/purge_cache", None),
    ("POST", "/v2/namespaces/{}/explain_query", {"top_k": 1}),
]
WRITE = ("POST", "/v2/namespaces/{}", {"upsert_rows": [{"id": 1}]})
NOT_BUILT = [
    ("GET", "/v1/namespaces/{}/operations/token", None),
]
OTHERS = [
    ("GET", "/v1/namespaces", None),
    ("POST", "/v2/namespaces/bad!name", b"{"),
    ("POST", "/v2/namespaces/{}/async", {"copy_from_namespace": "a"}),
]


@pytest.mark.parametrize("method, path, body", [WRITE, *ENDPOINTS, *NOT_BUILT, *OTHERS])
def test_the_key_is_checked_first(plain, method, path, body):
    for authorization in [None, "Bearer wrong", f"Bearer {KEY}x", f"Basic {KEY}", KEY]:
        send(method, path.format(plain.name), body, {"Authorization": authorization}).refused(401)
    assert not plain.exists()


@pytest.mark.parametrize("method, path, body", ENDPOINTS)
def test_a_missing_namespace_is_404_on_every_node(plain, method, path, body):
    for _ in URLS:
        send(method, path.format(plain.name), body).refused(404)


@pytest.mark.parametrize("method, path, body", NOT_BUILT)
def test_an_endpoint_that_is_not_built_is_400(plain, method, path, body):
    plain.write(upsert_rows=[{"id": 1}])
    send(method, path.format(plain.name), body).refused(400)


def test_unknown_paths_and_methods(plain):
    send("POST", "/v3/namespaces", {}).refused(404)
    for path in [f"{plain.v2}/nothing", f"{plain.v2}/query/more"]:
        send("POST", path, {}).refused(400)
    for method, path in [("GET", f"{plain.v2}/query"), ("PUT", plain.v2), ("DELETE", "/v1/namespaces")]:
        send(method, path).refused(405)


@pytest.mark.parametrize(
    "name", [".", "..", "%2E%2e", "a%2Fb", "a%20b", "%C3%A9", "%ff", "a%00", "a%", "a" * 129]
)
def test_a_bad_name_is_400(name):
    for method, path, body in [WRITE, *ENDPOINTS]:
        send(method, path.format(name), body).refused(400)


def test_similar_names_are_different_namespaces(plain):
    base = plain.name
    names = [base, base.upper(), f"{base}.", f"{base}-", f"..{base}", f"{base}_log", base.ljust(128, "x")]
    for index, name in enumerate(names):
        Namespace(name).write(upsert_rows=[{"id": index}])
    assert Namespace(base.replace("-", "%2D")).ids() == [0]
    plain.delete()
    for index, name in enumerate(names[1:], 1):
        assert Namespace(name).ids() == [index]


def test_what_the_sdks_add_is_ignored(plain):
    headers = {"Prefer": "respond-async", "X-Stainless-Retry-Count": "0"}
    # With both, a change would be deferred.
    for name, value in headers.items():
        send("POST", f"{plain.v2}?stainless_overload=copyFrom", WRITE[2], {name: value}).ok()
    query = {"queries": [{"top_k": 1}]}
    reply = send("POST", f"{plain.v2}/query?stainless_overload=multiQuery", query, headers).ok()
    assert reply["results"] == [{"rows": [{"id": 1}]}]


def test_a_deletion_with_a_parameter_is_refused_and_deletes_nothing(plain):
    send("POST", plain.v2, WRITE[2]).ok()
    assert send("DELETE", f"{plain.v2}?id=2").status == 400
    assert plain.ids() == [1]


def test_a_connection_outlives_errors(plain):
    connection = http.client.HTTPConnection(urlsplit(URLS[0]).netloc)
    connection.connect()
    socket = connection.sock
    for body, status in [(b"{", 400), (json.dumps(WRITE[2]), 200), (b"[]", 422), (json.dumps(WRITE[2]), 200)]:
        connection.request("POST", plain.v2, body, {"Authorization": f"Bearer {KEY}"})
        response = connection.getresponse()
        response.read()
        assert (response.status, connection.sock) == (status, socket)
    connection.close()


def test_gzip_in_both_directions(plain):
    rows = [{"id": 1, "text": "long " * 1000}]
    body = gzip.compress(json.dumps({"upsert_rows": rows}).encode())
    for _ in URLS:
        send("POST", plain.v2, body, {"Content-Encoding": "gzip"}).ok()
    for broken in [body[:-9], b"not gzip", body[:-5] + b"wrong"]:
        send("POST", plain.v2, broken, {"Content-Encoding": "gzip"}).refused(400)
    cases = [("gzip", True, "gzip"), ("br, gzip;q=0.5", True, "gzip"), ("gzip", False, None)]
    for accepted, large, encoding in [*cases, ("identity", True, None), ("gzip;q=0", True, None)]:
        query = {"top_k": 1, "include_attributes": large}
        for _ in URLS:
            reply = send("POST", f"{plain.v2}/query", query, {"Accept-Encoding": accepted})
            assert reply.ok()["rows"] == (rows if large else [{"id": 1}])
            assert reply.headers["Content-Encoding"] == encoding


def test_the_size_limit_counts_inflated_bytes(plain):
    body = gzip.compress(b'{"upsert_rows":[{"id":1}]' + b" " * (513 << 20) + b"}", compresslevel=6)
    send("POST", plain.v2, body, {"Content-Encoding": "gzip"}).refused(413)
    assert not plain.exists()


def test_broken_json_is_400_and_the_wrong_shape_is_422(plain):
    plain.write(upsert_rows=[{"id": 1}])
    for path in [plain.v2, f"{plain.v2}/query", f"{plain.v1}/schema"]:
        for body in [b"", b"{", b'{"a": NaN}', b'{"\xff": 1}', b"[" * 100_000]:
            send("POST", path, body).refused(400)
        for body in [[], "text", {"unknown": 5}]:
            send("POST", path, body).refused(422)
    plain.try_write(upsert_rows={"id": 1}).refused(422, saying="invalid type: map, expected a sequence")
    plain.try_query(top_k=1, consistency="strong").refused(422, saying="expected struct Consistency")
    plain.try_query(top_k=1, consistency={"level": "x"}).refused(422, saying="unknown variant `x`")


def test_a_clients_own_request_id_is_echoed_if_it_is_fit_for_a_log(plain):
    for given, is_echoed in [("tpreq_abc", True), ("a" * 128, True), ("a" * 129, False), ("two words", False)]:
        reply = send("GET", f"{plain.v1}/schema", headers={"X-Request-Id": given})
        assert reply.headers["X-Request-Id"] == given if is_echoed else reply.headers["X-Request-Id"].isdigit()
