"""`freshet serve` on a folder, through its HTTP API, with a namespace for each tenant. It has nothing to tune."""

import base64
import http.client
import json
import os
import secrets
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from service import Client, Service, Setting
from workload import TOP_K, Query, Rows, Vectors

BATCH_ROWS = 2_000
MAX_WAIT_SECONDS = 600


def encode(vector: Vectors) -> str:
    return base64.b64encode(vector.astype("<f4").tobytes()).decode()


class FreshetClient(Client):
    def __init__(self, address: str, key: str) -> None:
        self.link, self.headers = http.client.HTTPConnection(address), {"Authorization": f"Bearer {key}"}

    def call(self, method: str, path: str, body: object = None, may_wait: bool = False) -> Any:
        for _ in range(MAX_WAIT_SECONDS):
            self.link.request(method, path, None if body is None else json.dumps(body).encode(), self.headers)
            reply = self.link.getresponse()
            text = reply.read()
            if reply.status == 200:
                return json.loads(text)
            if reply.status != 429 or not may_wait:
                break
            time.sleep(1)
        raise RuntimeError(f"{path}: {reply.status} {text!r}")

    def search(self, query: Query, setting: Setting) -> list[int]:
        body: dict[str, object] = {"rank_by": ["vector", "ANN", encode(query.vector)], "top_k": TOP_K}
        if query.one_in > 1:
            body["filters"] = [f"a{query.one_in}", "Eq", query.value]
        return [row["id"] for row in self.call("POST", f"/v2/namespaces/t{query.tenant}/query", body)["rows"]]

    def write(self, tenant: int, rows: Rows) -> None:
        upserts = [{"id": id, "vector": encode(vector), **attributes} for id, vector, attributes in rows.each()]
        body = {"distance_metric": "cosine_distance", "upsert_rows": upserts}
        self.call("POST", f"/v2/namespaces/t{tenant}", body, may_wait=True)


class Freshet(Service):
    name = "Freshet"
    ladders = [[0]]

    def __init__(self, program: Path, folder: Path) -> None:
        self.key = secrets.token_hex(16)
        # One thread searches, as befits the one core that it is measured on.
        flags = ["--listen=127.0.0.1:0", "--stop-with-stdin", "--memory=24GiB", "--threads=1"]
        with open(folder / "log", "w") as log:
            self.process = subprocess.Popen(
                [program, "serve", f"--data={folder}", *flags],
                env={"FRESHET_ADMIN_KEY": self.key, "PATH": os.defpath},
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                text=True,
            )
        self.pid = self.process.pid
        ready = next((line for line in self.process.stdout or () if line.startswith("ready at ")), None)
        if ready is None:
            raise RuntimeError((folder / "log").read_text())
        self.address = ready.split("://")[1].strip()

    def connect(self) -> FreshetClient:
        return FreshetClient(self.address, self.key)

    def load(self, tenant: int, rows: Rows) -> None:
        parts = [rows.part(start, BATCH_ROWS) for start in range(0, len(rows.vectors), BATCH_ROWS)]
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda part: self.connect().write(tenant, part), parts))
        client = self.connect()
        for _ in range(MAX_WAIT_SECONDS):
            if client.call("GET", f"/v2/namespaces/t{tenant}/metadata")["index"]["status"] == "up-to-date":
                return
            time.sleep(1)
        raise RuntimeError(f"t{tenant} is not being indexed")

    def stop(self) -> None:
        self.process.kill()
        self.process.communicate()
