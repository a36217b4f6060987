"""A release's files work outside the checkout, for someone who has only Python.

FRESHET_TEST_RELEASE names the folder that `scripts/build-release` filled. Otherwise one is made of FRESHET_TEST_PROGRAM.
The Python that runs this needs turbopuffer's SDK.
"""

import os
import re
import signal
import socket
import subprocess
import sys
import sysconfig
import time
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
HYBRID_EXAMPLE = re.search(r"```python\n(.*?)```", (ROOT / "docs/start/installing.md").read_text(), re.S)[1]
PRELUDE = """
import freshet_db, os, turbopuffer
def rows_of(server):
    return turbopuffer.Turbopuffer(base_url=server.url, api_key=server.api_key).namespace("rows")
"""


def run(*command, **options):
    done = subprocess.run(command, text=True, capture_output=True, timeout=300, **options)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout.strip()


@pytest.fixture(scope="module")
def release(tmp_path_factory):
    if given := os.environ.get("FRESHET_TEST_RELEASE"):
        return Path(given)
    folder = tmp_path_factory.mktemp("dist")
    run(ROOT / "scripts/build-release", folder, os.environ["FRESHET_TEST_PROGRAM"])
    return folder


@pytest.fixture(scope="module")
def environment(release, tmp_path_factory):
    folder = tmp_path_factory.mktemp("environment")
    run(sys.executable, "-m", "venv", folder)
    run(folder / "bin/pip", "--disable-pip-version-check", "install", "--no-index", *release.glob("*.whl"))
    return folder


@pytest.fixture
def python(environment, tmp_path):
    """Runs a program that has the wheel and the SDK, and nothing on its PATH."""
    variables = {"PYTHONPATH": sysconfig.get_path("purelib"), "TMPDIR": str(tmp_path), "PATH": ""}
    return lambda code, **more: run(environment / "bin/python", "-c", code, cwd=tmp_path, env=variables | more)


def is_listening(url):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", int(url.rsplit(":", 1)[1]))) == 0


def test_the_archive_holds_a_stripped_program_and_the_checksums_hold(release, tmp_path):
    run("sha256sum", "--check", *release.glob("*.sha256"), cwd=release)
    run("tar", "--extract", "--file", *release.glob("*.tar.gz"), cwd=tmp_path)
    assert run(tmp_path / "freshet", "--version").startswith("freshet ")
    assert ".debug_info" not in run("readelf", "--sections", tmp_path / "freshet")


def test_the_manuals_hybrid_query_runs_on_a_private_server_that_leaves_nothing(python, tmp_path):
    printed = python(HYBRID_EXAMPLE + "print(server.url)", FRESHET_BUCKET=str(tmp_path / "real-data"))
    answer, url = printed.splitlines()
    assert answer == "Either party may terminate this lease."
    assert not is_listening(url) and list(tmp_path.iterdir()) == []


def test_a_folder_keeps_its_rows_and_servers_do_not_share_theirs(python):
    code = """
with freshet_db.serve("kept") as first:
    rows_of(first).write(upsert_rows=[{"id": 7}])
with freshet_db.serve("kept") as again, freshet_db.serve() as other:
    print(rows_of(again).query(rank_by=("id", "asc"), top_k=9).rows[0].id, rows_of(other).exists())
"""
    assert python(PRELUDE + code) == "7 False"


def test_a_server_that_cannot_start_says_why(python):
    code = """
with freshet_db.serve("kept"):
    try:
        freshet_db.serve("kept")
    except freshet_db.ServerError as error:
        print(error)
"""
    assert "another `freshet serve` is using it" in python(PRELUDE + code)


def test_a_server_ends_with_a_program_that_crashes(python):
    url = python(PRELUDE + "print(freshet_db.serve().url, flush=True); os._exit(0)")
    deadline = time.monotonic() + 120
    while is_listening(url):
        assert time.monotonic() < deadline
        time.sleep(0.2)


class KnownBugError(Exception):
    """The one failure that a test of an open bug expects."""


def comes_true(condition, seconds):
    deadline = time.monotonic() + seconds
    while not condition() and time.monotonic() < deadline:
        time.sleep(0.2)
    return condition()


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="known bug private_server_leaves_its_rows")
def test_a_private_server_leaves_nothing_when_its_program_crashes(python, tmp_path):
    code = """
server = freshet_db.serve()
rows_of(server).write(upsert_rows=[{"id": 7}])
print(server.url, flush=True)
os._exit(0)
"""
    url = python(PRELUDE + code)
    assert comes_true(lambda: not is_listening(url), 120)
    if not comes_true(lambda: not list(tmp_path.iterdir()), 5):
        raise KnownBugError


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="known bug pool_keeps_private_server_alive")
def test_a_server_ends_with_a_program_that_crashes_though_a_forked_worker_lives_on(python):
    code = """
import time
url = freshet_db.serve().url
if worker := os.fork():
    print(url, worker, flush=True)
else:
    os.closerange(1, 3)
    time.sleep(600)
os._exit(0)
"""
    url, worker = python(PRELUDE + code).split()
    has_ended = comes_true(lambda: not is_listening(url), 5)
    os.kill(int(worker), signal.SIGKILL)
    assert comes_true(lambda: not is_listening(url), 120)
    if not has_ended:
        raise KnownBugError
