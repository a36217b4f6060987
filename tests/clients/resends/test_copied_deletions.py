"""Transports of the Python SDK that send a DELETE again by themselves, with the same retry count."""

import asyncio
import contextlib
import threading
import uuid
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from test_late_attempts import AS_AN_OLD_SDK, NODES, ids, send, through, write_with_python
from turbopuffer import AsyncTurbopuffer, DefaultHttpxClient, InternalServerError, NotFoundError, Turbopuffer
from turbopuffer.lib.transport_urllib3 import Urllib3Transport

URL = NODES[0]["url"]


class Relay(BaseHTTPRequestHandler):
    """Has the server's `answer` deal with each request. If that gives nothing, the connection breaks."""

    def do_DELETE(self):
        if reply := self.server.answer((self.command, self.path, dict(self.headers))):
            status, headers, body = reply
            self.send_response_only(status)
            for name, value in headers.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)

    do_GET = do_DELETE


@contextlib.contextmanager
def relay(answer):
    with ThreadingHTTPServer(("127.0.0.1", 0), Relay) as server:
        server.answer = answer
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


@pytest.fixture
def name():
    return f"copied-{uuid.uuid4().hex}"


def delete_with_aiohttp(url, name, **options):
    async def delete():
        async with AsyncTurbopuffer(base_url=url) as client:
            await client.namespace(name).delete_all(**options)

    asyncio.run(delete())


def delete_with_urllib3(url, name, **options):
    client = DefaultHttpxClient(transport=Urllib3Transport())
    Turbopuffer(base_url=url, http_client=client).namespace(name).delete_all(**options)


def survives_a_lost_reply(delete, name):
    """Whether a namespace outlives the call that deleted the previous one of its name."""
    lost = []

    def answer(request):
        reply = send(URL, *request)
        if reply[0] != 200 or lost:
            return reply
        lost.append(reply)
        write_with_python(NODES[1]["url"], name)

    write_with_python(URL, name)
    # The call may be told that its outcome is unknown.
    with relay(answer) as url, contextlib.suppress(InternalServerError):
        delete(url, name)
    assert lost
    return through(URL, name).exists()


def test_a_deletion_whose_reply_is_lost_spares_the_next_namespace_of_that_name(name):
    assert survives_a_lost_reply(delete_with_aiohttp, name)


def test_an_old_sdks_deletion_whose_reply_is_lost_spares_the_next_namespace(name):
    assert survives_a_lost_reply(partial(delete_with_aiohttp, **AS_AN_OLD_SDK), name)


def test_a_deletion_through_urllib3_spares_the_next_namespace(name):
    assert survives_a_lost_reply(delete_with_urllib3, name)


def test_an_old_sdks_deletion_through_urllib3_spares_the_next_namespace(name):
    assert survives_a_lost_reply(partial(delete_with_urllib3, **AS_AN_OLD_SDK), name)


@pytest.mark.parametrize("options", [{}, AS_AN_OLD_SDK])
@pytest.mark.parametrize("exists", [True, False])
def test_no_late_copy_of_a_deletion_takes_the_next_namespace_of_that_name(name, exists, options):
    held = []

    def answer(request):
        if request in held:
            return send(URL, *request)
        held.append(request)

    if exists:
        write_with_python(URL, name)
    with relay(answer) as url, contextlib.nullcontext() if exists else pytest.raises(NotFoundError):
        delete_with_aiohttp(url, name, **options)
    write_with_python(URL, name)
    for request in held:
        send(NODES[1]["url"], *request)
    assert ids(URL, name) == [1, 2]


def test_deleting_a_missing_namespace_hinders_no_later_deletion(name):
    for _ in range(8):
        with pytest.raises(NotFoundError):
            delete_with_aiohttp(URL, name)
    write_with_python(URL, name)
    delete_with_aiohttp(URL, name)
    assert not through(URL, name).exists()


def test_with_keys_a_name_can_be_used_and_deleted_again_and_again(name):
    for _ in range(8):
        write_with_python(URL, name)
        delete_with_aiohttp(URL, name, extra_headers={"Idempotency-Key": str(uuid.uuid4())})
        assert not through(URL, name).exists()


def test_without_keys_a_name_can_be_used_and_deleted_twice(name):
    for _ in range(2):
        write_with_python(URL, name)
        delete_with_aiohttp(URL, name)
        assert not through(URL, name).exists()


def test_an_old_sdks_second_deletion_of_a_name_is_told_unknown_and_deletes_nothing(name):
    write_with_python(URL, name)
    delete_with_aiohttp(URL, name, **AS_AN_OLD_SDK)
    write_with_python(URL, name)
    with pytest.raises(InternalServerError) as raised:
        delete_with_aiohttp(URL, name, **AS_AN_OLD_SDK)
    assert raised.value.response.headers["x-should-retry"] == "false"
    assert ids(URL, name) == [1, 2]


class KnownBugError(Exception):
    """The one failure that a test of an open bug expects."""


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="known bug second_deletion_told_unknown")
def test_an_old_sdk_can_use_and_delete_a_name_twice(name):
    write_with_python(URL, name)
    delete_with_aiohttp(URL, name, **AS_AN_OLD_SDK)
    write_with_python(URL, name)
    try:
        delete_with_aiohttp(URL, name, **AS_AN_OLD_SDK)
    except InternalServerError as error:
        raise KnownBugError from error
