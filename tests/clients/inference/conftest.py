"""The real models of examples/, and a cluster that calls them. FRESHET_TEST_PROGRAM names the program."""

import contextlib
import json
import os
import subprocess
import sys
import threading
import time
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from types import SimpleNamespace

import pytest
from turbopuffer import Turbopuffer

EXAMPLES = Path(__file__).parents[3] / "examples"
PROGRAM = os.path.abspath(os.environ["FRESHET_TEST_PROGRAM"])
START_LIMIT_SECONDS = 600


@contextlib.contextmanager
def running(command, log, is_ready, **options):
    with log.open("w") as output, subprocess.Popen(command, stdout=output, stderr=output, **options) as process:
        try:
            give_up = time.monotonic() + START_LIMIT_SECONDS
            while not is_ready():
                assert process.poll() is None and time.monotonic() < give_up, log.read_text()
                time.sleep(0.1)
            yield process
        finally:
            process.terminate()


@contextlib.contextmanager
def serving(command, log, **options):
    """Gives the process and its URL."""
    with running(command, log, lambda: "ready at " in log.read_text(), **options) as process:
        yield process, log.read_text().split("ready at ")[1].split()[0]


@pytest.fixture(scope="session")
def serve():
    """Starts `freshet serve` in a folder."""
    return lambda folder, *flags: serving([PROGRAM, "serve", *flags], folder / "serve.log", cwd=folder)


@pytest.fixture(scope="session")
def models(tmp_path_factory):
    """The URL of their server, the example's file with that in it, and a way to call them."""
    log = tmp_path_factory.mktemp("models") / "log"
    with serving([sys.executable, EXAMPLES / "serve_models.py", "0"], log) as (_, url):

        def post(path, body):
            return json.load(urllib.request.urlopen(url + path, json.dumps(body).encode()))

        text = (EXAMPLES / "models.toml").read_text().replace("http://127.0.0.1:8070", url)
        yield SimpleNamespace(url=url, file_text=text, post=post)


@pytest.fixture(scope="session")
def provider(models):
    """MiniLM behind a key, which its errors quote. `before` is called with each request, and may give a status."""
    state = SimpleNamespace(secrets=["hidden-path", "hidden-key"], before=lambda request: None)

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            is_known = (self.path, self.headers["Authorization"]) == ("/hidden-path", "Bearer hidden-key")
            status = state.before(request) or 200 if is_known else 401
            if status == "hang up":
                return
            reply = models.post("/v1/embeddings", request) if status == 200 else {"error": state.secrets}
            self.send_response(status)
            self.end_headers()
            self.wfile.write(json.dumps(reply).encode())

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        state.file_text = f"""
            [embedding.hosted]
            url = "http://127.0.0.1:{server.server_port}/hidden-path"
            id = "sentence-transformers/all-MiniLM-L6-v2"
            api_key_variable = "HOSTED_KEY"
            query_prefix = "query: "
            document_prefix = "passage: "
        """
        yield state
        server.shutdown()


@pytest.fixture(scope="session")
def cluster(tmp_path_factory, models, provider):
    folder = tmp_path_factory.mktemp("cluster")
    (folder / "models.toml").write_text(models.file_text + provider.file_text)
    flags = ["--models", folder / "models.toml", "--threads", "2", "--log", "info,freshet=debug,freshet_server=debug"]
    command = [PROGRAM, "dev", "--nodes", "2", "--port", "0", "--data", folder / "data", "--", *flags]
    description = folder / "data/cluster.json"
    with running(command, folder / "dev.log", description.exists, env=os.environ | {"HOSTED_KEY": "hidden-key"}):
        described = json.loads(description.read_text())
        urls, key = [node["url"] for node in described["nodes"]], described["api_key"]

        def tool(*arguments):
            variables = os.environ | {"FRESHET_URL": urls[0], "FRESHET_API_KEY": key}
            return subprocess.run([PROGRAM, *arguments], env=variables, capture_output=True, text=True, timeout=600)

        clients = [Turbopuffer(base_url=url, api_key=key) for url in urls]
        yield SimpleNamespace(clients=clients, tool=tool, folder=folder)
