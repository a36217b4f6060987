#!/usr/bin/env python3
"""Records and checks branches, legal holds and purges, beside a fault run on the same cluster.

    holds.py record holds.jsonl --node URL ... --objects URL --seconds 600
    holds.py audit holds.jsonl --node URL ... --objects URL    # once the purge deadline has passed
    holds.py check holds.jsonl

Each client has a source of its own, and resends every change under one key until it is acknowledged. So
the state is known at each read, but for the writes that race a hold. Every version of a row has a secret,
which is looked for in the emulator's objects. It is not seen in a log entry that is compressed.
"""

import argparse
import http.client
import json
import os
import random
import re
import sys
import threading
import time
import urllib.request
import uuid
from collections import Counter, defaultdict

CLIENTS = 6
IDS = 300
GROUPS = 7
# Rows from this id on are written once, with no key, to race a hold.
FIRST_RACER = 1000
SECRET = re.compile(rb"<secret:[0-9a-f]{16}>")
MAX_INSISTING = 240
READ = {
    "queries": [
        {"top_k": 10_000, "include_attributes": ["secret", "group"]},
        {"aggregate_by": {"rows": ["Count"]}, "group_by": ["group"]},
        {"rank_by": ["id", "desc"], "limit": {"total": 50, "per": {"attributes": ["group"], "limit": 2}}},
        {"top_k": 10_000, "filters": ["secret", "Glob", "*a>"]},
    ]
}


def new_secret():
    return f"<secret:{random.getrandbits(64):016x}>"


def new_row(id):
    vector = [random.random() for _ in range(4)]
    return {"id": id, "vector": vector, "secret": new_secret(), "group": random.randrange(GROUPS)}


def exchange(url, method, body, headers, patience):
    """The status and the body of the reply, or None for each."""
    request = urllib.request.Request(url, body, headers, method=method)
    try:
        with urllib.request.urlopen(request, timeout=patience) as reply:
            return reply.status, reply.read()
    except urllib.error.HTTPError as refusal:
        return refusal.code, b""
    except (OSError, http.client.HTTPException):
        return None, None


class Recorder:
    def __init__(self, options):
        self.options, self.file, self.lock = options, open(options.record, "a", buffering=1), threading.Lock()

    def note(self, **line):
        with self.lock:
            print(json.dumps({**line, "returned": time.monotonic()}), file=self.file)

    def send(self, op, name, method, path, body=None, key=None, node=None):
        headers = {"authorization": f"Bearer {os.environ['FRESHET_API_KEY']}"}
        if key:
            headers["idempotency-key"] = key
        node, sent = node or random.choice(self.options.node), time.monotonic()
        data = body and json.dumps(body).encode()
        status, reply = exchange(node + path.format(name), method, data, headers, random.choice([1, 4, 4, 15]))
        reply = json.loads(reply) if reply else None
        request = None if op == "read" else body
        self.note(op=op, name=name, node=node, sent=sent, request=request, key=key, status=status, reply=reply)
        return status, reply

    def insist(self, op, name, method, path, body=None, node=None):
        key, end = uuid.uuid4().hex, time.monotonic() + MAX_INSISTING
        while time.monotonic() < end:
            status, reply = self.send(op, name, method, path, body, key, node)
            if status not in (None, 429, 503):
                return reply
            time.sleep(0.2)
        self.note(op="stuck", name=name, status=None)
        raise TimeoutError(f"{op} of {name}")

    def change(self, op, name, body):
        self.insist(op, name, "POST", "/v2/namespaces/{}", body)

    def set_hold(self, name, is_held):
        self.insist("hold", name, "PATCH", "/v1/namespaces/{}/metadata", {"read_only": is_held})

    def read(self, name, node=None):
        self.insist("read", name, "POST", "/v2/namespaces/{}/query", READ, node)

    def write(self, name):
        ids = random.sample(range(IDS), 30)
        patches = [{"id": id, "secret": new_secret()} for id in ids[20:25]]
        body = {"upsert_rows": [new_row(id) for id in ids[:20]], "patch_rows": patches, "deletes": ids[25:]}
        self.change("write", name, {**body, "distance_metric": "euclidean_squared"})
        self.read(name)

    def race(self, name):
        body = {"upsert_rows": [new_row(random.randrange(FIRST_RACER, 1 << 50))], "create_namespace": False}
        self.send("race", name, "POST", "/v2/namespaces/{}", body)

    def scan(self, op, name):
        """Notes the secrets in each of the namespace's objects, unless the emulator is down."""
        base, prefix = self.options.objects.split("/objects/")
        status, listing = exchange(f"{base}/objects?prefix={prefix}/namespaces/{name}/", "GET", None, {}, 5)
        if status == 200:
            bodies = {key: exchange(f"{base}/objects/{key}", "GET", None, {}, 5)[1] for key in json.loads(listing)}
            found = {key: [it.decode() for it in set(SECRET.findall(body or b""))] for key, body in bodies.items()}
            self.note(op=op, name=name, status=200, found=found)

    def purge(self, name):
        reply = self.insist("purge", name, "POST", "/v1/namespaces/{}/purge")
        end = time.monotonic() + MAX_INSISTING
        while reply["is_purging"]:
            if time.monotonic() > end:
                return self.note(op="stuck", name=name, status=None)
            time.sleep(0.3)
            reply = self.insist("purge status", name, "GET", "/v1/namespaces/{}/purge")
        self.scan("scan after a purge", name)

    def hold(self, source, name):
        self.change("branch", name, {"branch_from_namespace": source})
        racers = [threading.Timer(random.uniform(0, 0.5), self.race, [name]) for _ in range(8)]
        for racer in racers:
            racer.start()
        time.sleep(0.2)
        self.set_hold(name, True)
        self.race(name)
        self.read(name)
        for racer in racers:
            racer.join()
        self.write(source)
        self.read(name)

    def attack(self, name):
        """An attempt of unknown outcome may land at any time, so this is for holds that are never lifted."""
        self.send("forbidden", name, "DELETE", "/v2/namespaces/{}")
        self.send("forbidden", name, "POST", "/v2/namespaces/{}", {"deletes": list(range(IDS))})
        self.send("forbidden", name, "POST", "/v1/namespaces/{}/schema", {"secret": {"drop": True}})
        self.read(name)

    def run_client(self, end):
        source, kept = f"holds-{uuid.uuid4().hex[:8]}", []
        while time.monotonic() < end:
            for _ in range(random.randint(1, 4)):
                self.write(source)
            name = f"{source}-{uuid.uuid4().hex[:8]}"
            self.hold(source, name)
            if random.random() < 0.3:
                self.purge(random.choice([source, name]))
            if random.random() < 0.5:
                kept.append(name)
            else:
                self.set_hold(name, False)
                self.write(name)
                self.insist("delete", name, "DELETE", "/v2/namespaces/{}")
                self.read(name)
            if kept and random.random() < 0.2:
                self.change("branch", f"{name}-heir", {"branch_from_namespace": random.choice(kept)})
                kept.append(f"{name}-heir")
            if kept:
                self.attack(random.choice(kept))

    def audit(self, names):
        # A read would open the namespace, and so prompt its purge.
        for name in names:
            self.scan("scan at the deadline", name)
        for name in names:
            self.read(name)


class Checker:
    def __init__(self, lines):
        self.counts, self.violations = Counter(), []
        self.rows, self.held, self.frozen = {}, set(), {}
        self.racers = defaultdict(list)
        for line in lines:
            if line["op"] == "race":
                self.racers[line["name"]].append(line)

    def require(self, is_kept, what):
        if not is_kept:
            self.violations.append(f"line {self.number}: {what}")

    def take(self, number, line):
        self.number, op, name, status = number, line["op"], line["name"], line["status"]
        self.counts[f"{op}: {status}"] += 1
        self.require(op != "stuck", f"{name} made no progress")
        if status in (None, 429, 503):
            return
        if op == "forbidden":
            return self.require(status == 400, f"a change to a hold got a {status}")
        if op == "race":
            return self.require(status in (200, 400, 404), f"a racing write got a {status}")
        is_absent = op == "read" and name not in self.rows
        self.require(status == (404 if is_absent else 200), f"{op} got a {status}")
        if status != 200 or is_absent:
            return
        if op == "read":
            self.check_read(name, line["reply"]["results"])
        elif op.startswith("scan"):
            self.check_scan(name, line["found"])
        else:
            self.apply(op, name, line["request"])

    def apply(self, op, name, request):
        if op == "write":
            rows = self.rows.setdefault(name, {})
            rows.update({row["id"]: (row["secret"], row["group"]) for row in request["upsert_rows"]})
            for patch in request["patch_rows"]:
                if patch["id"] in rows:
                    rows[patch["id"]] = (patch["secret"], rows[patch["id"]][1])
            for id in request["deletes"]:
                rows.pop(id, None)
        elif op == "branch":
            source = request["branch_from_namespace"]
            self.rows[name] = dict(self.frozen.get(source, self.rows[source]))
        elif op == "delete":
            del self.rows[name]
        elif op == "hold" and request["read_only"]:
            self.held.add(name)
        elif op == "hold":
            self.held.discard(name)
            self.frozen.pop(name, None)

    def check_read(self, name, results):
        seen = {row["id"]: (row.get("secret"), row.get("group")) for row in results[0]["rows"]}
        expected = dict(self.rows[name])
        for racer in self.racers[name]:
            row = racer["request"]["upsert_rows"][0]
            # Once the hold is lifted, a write that was sent while it stood may be applied.
            is_barred = racer.get("is_after_hold") and name in self.held
            self.require(not (is_barred and racer["status"] == 200), "a write to a hold was acknowledged")
            may_count = racer["status"] in (None, 503) and not is_barred
            if racer["status"] == 200 or (may_count and row["id"] in seen):
                expected[row["id"]] = (row["secret"], row["group"])
        self.require(seen == expected, f"{name} differs in {set(seen.items()) ^ set(expected.items())}")
        if name in self.held:
            self.require(self.frozen.setdefault(name, seen) == seen, f"{name} changed while it was held")
        groups = defaultdict(list)
        for id, (_, group) in sorted(seen.items()):
            groups[group].append(id)
        sizes = [(it["group"], it["rows"]) for it in results[1]["aggregation_groups"]]
        self.require(sizes == sorted((group, len(ids)) for group, ids in groups.items()), "wrong groups")
        last = sorted((id for ids in groups.values() for id in ids[-2:]), reverse=True)
        self.require([row["id"] for row in results[2]["rows"]] == last, "wrong rows for each group")
        globbed = sorted(id for id, (secret, _) in seen.items() if secret and secret.endswith("a>"))
        self.require([row["id"] for row in results[3]["rows"]] == globbed, "wrong matches of a glob")

    def check_scan(self, name, found):
        live = {secret for secret, _ in self.rows.get(name, {}).values()}
        if name in self.rows:
            live.update(racer["request"]["upsert_rows"][0]["secret"] for racer in self.racers[name])
        for key, secrets in found.items():
            self.counts["live secrets found"] += len(live.intersection(secrets))
            self.require(live.issuperset(secrets), f"{key} holds {len(set(secrets) - live)} dead secrets")


def check(lines):
    held_since = {}
    for line in lines:
        if line["op"] == "hold" and line["status"] == 200:
            held_since.setdefault(line["name"], line["returned"])
        if line["op"] == "race":
            line["is_after_hold"] = line["sent"] > held_since.get(line["name"], line["sent"])
    checker = Checker(lines)
    for number, line in enumerate(lines, 1):
        checker.take(number, line)
    for what in ["forbidden: 400", "race: 200", "race: 400", "scan after a purge: 200", "live secrets found"]:
        checker.require(checker.counts[what], f"the run had no {what}")
    for what, count in sorted(checker.counts.items()):
        print(f"{count:9}  {what}")
    print(*checker.violations[:20], f"{len(checker.violations)} violations", sep="\n")
    return not checker.violations


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("command", choices=["record", "audit", "check"])
    parser.add_argument("record", help="the file that holds the record")
    parser.add_argument("--node", action="append", metavar="URL", help="a node; FRESHET_API_KEY must be an admin key")
    parser.add_argument("--objects", metavar="URL", help="such as http://emulator:9000/_control/objects/BUCKET")
    parser.add_argument("--seconds", type=float, default=600, help="how long the load lasts")
    options = parser.parse_args()

    if options.command == "record":
        work = [(Recorder.run_client, time.monotonic() + options.seconds)] * CLIENTS
    else:
        with open(options.record) as file:
            lines = [json.loads(line) for line in file]
        if options.command == "check":
            sys.exit(not check(lines))
        names = sorted({line["name"] for line in lines})
        work = [(Recorder.audit, names[first::32]) for first in range(32)]
    recorder = Recorder(options)
    for task, argument in work:
        threading.Thread(target=task, args=[recorder, argument]).start()


if __name__ == "__main__":
    main()
