#!/usr/bin/env python3
"""Measures, from outside, whether a real node holds its recall target. It needs numpy.

    recall_audits.py PROGRAM                                    # generated passages, topics and single words
    recall_audits.py PROGRAM ROWS.npy QUESTIONS.npy WORDS.npy   # your own rows, with easy and hard queries

Every trial starts a node of its own on a bucket that has never been queried, so it has no evidence.
One client sends each query as soon as the last is answered, except where a trial saturates the node. Recall is judged by brute force.
"""
import argparse, base64, concurrent.futures, contextlib, copy, http.client, itertools, json, multiprocessing, os, re, shutil, signal, subprocess, tempfile, time
import numpy as np

DEPTHS, FILTERS, KINDS = (1, 10, 100), ("none", "10%", "1%", "away"), ("easy", "hard")
REGIONS, WRITE_ROWS = 16, 50_000
WARM, COLD = "--cache-memory 3GiB --cache-disk 0", "--cache-memory 1MiB --cache-disk 0 --latency 1-2"
CLIENT_PROCESSES, CONNECTIONS_EACH = 4, 16
random = np.random.default_rng(1)


def unit(vectors):
    return (vectors / np.linalg.norm(vectors, axis=1, keepdims=True)).astype("<f4")


def encode(vector):
    return base64.b64encode(vector.tobytes()).decode()


def generated():
    """150,000 passages of a topic and six words. The easy queries are further passages, and the hard ones are words."""
    topics, words = unit(random.normal(size=(1000, 256))), unit(random.normal(size=(100_000, 256)))
    rows = topics[random.integers(len(topics), size=151_000)]
    for _ in range(6):
        rows = rows + 0.5 * words[random.integers(len(words), size=len(rows))]
    return unit(rows[1000:]), unit(rows[:1000]), words[:1000]


class Data:
    """Rows and queries, with the cosine of each query's last true neighbour at every depth and under every filter."""

    def __init__(self, rows, easy, hard):
        self.rows, self.queries = rows, {"easy": easy[:1000], "hard": hard[:1000]}
        self.centres = rows[random.choice(len(rows), REGIONS, replace=False)]
        self.regions, self.buckets = (rows @ self.centres.T).argmax(1), random.integers(100, size=len(rows))
        self.last = {}
        for kind, queries in self.queries.items():
            for first in range(0, len(queries), 100):
                for number, cosines in enumerate(queries[first:first + 100] @ rows.T, first):
                    for name in FILTERS:
                        matching = cosines[self.filter(name, queries[number], as_mask=True)]
                        self.last[kind, number, name] = np.sort(np.partition(matching, -100)[-100:])[::-1]

    def filter(self, name, query, as_mask=False):
        if name == "none":
            return slice(None) if as_mask else None
        if name == "away":
            far = np.argsort(self.centres @ query)[:REGIONS // 4]
            return np.isin(np.arange(REGIONS), far)[self.regions] if as_mask else ["region", "In", far.tolist()]
        percent = int(name[:-1])
        return self.buckets < percent if as_mask else ["bucket", "Lt", percent]


class Cluster:
    """`freshet dev` on a folder."""

    def __init__(self, folder, flags, nodes=1, threads=4):
        with contextlib.suppress(FileNotFoundError):
            os.remove(folder + "/cluster.json")
        command = f"dev --nodes {nodes} --port 0 {flags} --data {folder} -- --threads {threads}"
        self.process = subprocess.Popen([arguments.program, *command.split()], stdout=subprocess.DEVNULL)
        while not os.path.exists(folder + "/cluster.json"):
            assert self.process.poll() is None, "the cluster did not start"
            time.sleep(0.1)
        self.description = json.load(open(folder + "/cluster.json"))
        self.connect(0)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.terminate()
        self.process.wait()

    def connect(self, node):
        self.link = http.client.HTTPConnection(self.description["nodes"][node]["url"].removeprefix("http://"))

    def call(self, path, body=None):
        while True:
            self.link.request("POST" if body else "GET", path, body and json.dumps(body), {"Authorization": "Bearer " + self.description["api_key"]})
            reply = self.link.getresponse()
            text = reply.read().decode()
            if reply.status not in (429, 503):
                assert reply.status < 300, text
                return text if path == "/metrics" else json.loads(text)
            time.sleep(0.2)

    def status(self):
        return max(self.call("/admin/status")["namespaces"], key=lambda line: line["epoch"])

    def warm(self):
        self.call("/v1/namespaces/rows/hint_cache_warm")
        while self.status()["cache"]["state"] != "memory":
            time.sleep(0.1)

    def reported(self):
        return self.call("/v2/namespaces/rows/metadata").get("recall", {}).get("vector", {"measured": None, "audits": 0})

    def counter(self, name):
        found = re.search(rf"^freshet_{name}_total (\d+)", self.call("/metrics"), re.M)
        return int(found[1]) if found else 0

    def recall(self, kind, depth=10, name="none", target=None):
        """Of the next query of that kind. A row is right if it is no further than the last of the exact answer."""
        number = int(random.integers(len(data.queries[kind])))
        query = data.queries[kind][number]
        body = {"rank_by": ["vector", "ANN", encode(query)], "top_k": depth, "filters": data.filter(name, query)}
        found = self.call("/v2/namespaces/rows/query", body | ({"recall_target": target} if target else {}))["rows"]
        return (data.rows[[row["id"] for row in found]] @ query >= data.last[kind, number, name][depth - 1] - 1e-6).sum() / depth

    def recalls(self, count, *query):
        """With the mean search time in microseconds."""
        before = self.counter("search_microseconds")
        recalls = np.array([self.recall(*query) for _ in range(count)])
        return recalls, (self.counter("search_microseconds") - before) / count


def load(folder):
    with Cluster(folder, WARM + " --backlog-limit 2GiB --grace 5s") as cluster:
        for first in range(0, len(data.rows), WRITE_ROWS):
            part = slice(first, first + WRITE_ROWS)
            columns = {"id": list(range(len(data.rows)))[part], "vector": list(map(encode, data.rows[part])),
                       "region": data.regions[part].tolist(), "bucket": data.buckets[part].tolist()}
            cluster.call("/v2/namespaces/rows", {"distance_metric": "cosine_distance", "upsert_columns": columns})
        counts = []
        while len(counts) < 20 or len(set(counts[-20:])) > 1 or cluster.status()["backlog_rows"]:
            counts.append(cluster.status()["segments"])
            time.sleep(1)
        print(f"{len(data.rows):,} rows in {counts[-1]} segments")


@contextlib.contextmanager
def fresh(flags=WARM, nodes=1, threads=4):
    folder = work + "/trial"
    shutil.copytree(work + "/loaded", folder, copy_function=lambda old, new: (os.link if os.path.getsize(old) > 1 << 20 else shutil.copy2)(old, new))
    try:
        with Cluster(folder, flags, nodes, threads) as cluster:
            if flags == WARM:
                cluster.warm()
            yield cluster
    finally:
        shutil.rmtree(folder)


def part(*choices):
    """This run's share of all the combinations."""
    index, count = map(int, arguments.part.split("/"))
    return list(itertools.product(*choices))[index::count]


def first_and_steady():
    print("queries  filter  top  first 250  steady  poor  reported  audits  search us: first  steady")
    for kind, name, depth in part(KINDS, FILTERS, DEPTHS):
        with fresh() as cluster:
            first, first_cost = cluster.recalls(250, kind, depth, name)
            middle, _ = cluster.recalls(arguments.queries, kind, depth, name)
            steady, cost = cluster.recalls(arguments.queries, kind, depth, name)
            poor, reported = f"{(np.concatenate([first, middle, steady]) < 0.5).mean():.1%}" if depth == 10 else "", cluster.reported()
            print(f"{kind:8} {name:6} {depth:4} {first.mean():10.3f} {steady.mean():7.3f} {poor:>5} {reported['measured']!s:>9} {reported['audits']:7} {first_cost:17.0f} {cost:7.0f}")


def cold():
    print("cold, and so never audited: 250 queries at top 1, 10 and 100")
    with fresh(COLD) as cluster:
        for kind, name in part(KINDS, FILTERS):
            print(f"{kind:8} {name:6}", *(f"{cluster.recalls(250, kind, depth, name)[0].mean():.3f}" for depth in DEPTHS))


def interleaved():
    print("one query in 20 among easy ones without a filter: its recall at top 1 and 10, and the mean of all against the reported one")
    for kind, name in part(KINDS, FILTERS):
        figures = []
        for depth in DEPTHS[:2]:
            with fresh() as cluster:
                rounds = np.array([[cluster.recall("easy", depth) for _ in range(19)] + [cluster.recall(kind, depth, name)] for _ in range(300)])
                figures.append(f"{rounds[:, -1].mean():.3f} (all {rounds.mean():.3f}, reported {cluster.reported()['measured']})")
        print(f"{kind:8} {name:6}", *figures)


def change():
    print("hard queries after 10,000 easy ones: the worst 20 in a row, and the mean of queries 1-100, 101-300 and 301-1000")
    for name, depth in part(("none", "10%"), DEPTHS[:2]):
        with fresh() as cluster:
            cluster.recalls(10_000, "easy", depth, name)
            hard, _ = cluster.recalls(1000, "hard", depth, name)
            worst = np.convolve(hard, np.ones(20) / 20, "valid").min()
            print(f"{name:6} top {depth:<3} {worst:.2f}", *(f"{part.mean():.3f}" for part in np.split(hard, [100, 300])))


def targets():
    print("steady recall, and search time in microseconds, at targets of 0.9, 0.93, 0.95, 0.97 and 0.99")
    for kind, depth in part(KINDS, DEPTHS):
        with fresh() as cluster:
            cluster.recalls(2 * arguments.queries, kind, depth)
            runs = [cluster.recalls(arguments.queries, kind, depth, "none", target) for target in (0.9, 0.93, 0.95, 0.97, 0.99)]
            print(f"{kind:8} top {depth:<3}", *(f"{recalls.mean():.3f} ({cost:5.0f})" for recalls, cost in runs))


def takeover():
    print("recall, search time and audits over 100 queries: at first, before the owner is killed, and on its successor")
    for kind, in part(KINDS):
        with fresh(nodes=2) as cluster:
            owner = [node["name"] for node in cluster.description["nodes"]].index(cluster.status()["owner"])

            def sample():
                before = cluster.reported()["audits"]
                recalls, cost = cluster.recalls(100, kind)
                return f"{recalls.mean():.3f} {cost:5.0f} us, audits {before}-{cluster.reported()['audits']};"

            cluster.connect(owner)
            figures, until = [sample()], time.time() + 30
            while time.time() < until:
                cluster.recall(kind)
            figures.append(sample())
            os.kill(cluster.description["nodes"][owner]["pid"], signal.SIGKILL)
            cluster.connect(1 - owner)
            cluster.warm()
            print(f"{kind:8}", *figures, sample())


def saturate(cluster, depth, phases):
    """Many clients send each phase's kind of query for its seconds, to a node on one core. Gives each answer's time and recall."""
    node = cluster.description["nodes"][0]["pid"]
    subprocess.run(["taskset", "--all-tasks", "--cpu-list", "--pid", "0", str(node)], stdout=subprocess.DEVNULL, check=True)
    began, results = time.time(), multiprocessing.Queue()

    def connection(_):
        client, answers, until = copy.copy(cluster), [], 0
        client.connect(0)
        for kind, seconds in phases:
            until += seconds
            while (sent := time.time() - began) < until:
                answers.append((sent, client.recall(kind, depth)))
        return answers

    def process(seed):
        random.bit_generator.state = np.random.default_rng(seed).bit_generator.state
        os.sched_setaffinity(0, os.sched_getaffinity(0) - {0})
        with concurrent.futures.ThreadPoolExecutor(CONNECTIONS_EACH) as threads:
            results.put(sum(threads.map(connection, range(CONNECTIONS_EACH)), []))

    for seed in range(CLIENT_PROCESSES):
        multiprocessing.get_context("fork").Process(target=process, args=[seed]).start()
    return np.array(sorted(answer for _ in range(CLIENT_PROCESSES) for answer in results.get(timeout=300))).T


def saturated():
    print("a saturated node: the recall of the first 250 queries, then recall (answers a second) in seconds 0-5, 5-10, 10-20, 20-30 and 30-40")
    for (earlier_seconds, kind), depth in part(((0, "easy"), (0, "hard"), (30, "hard")), DEPTHS[:2]):
        with fresh(threads=1) as cluster:
            times, recalls = saturate(cluster, depth, [("easy", earlier_seconds), (kind, 40)])
            times -= earlier_seconds
            spans = [(recalls[(start <= times) & (times < end)], end - start) for start, end in itertools.pairwise((0, 5, 10, 20, 30, 40))]
            print(f"{kind} {'after easy' if earlier_seconds else 'from new':10} top {depth:<3} {recalls[times >= 0][:250].mean():.3f} |",
                  *(f"{span.mean():.3f} ({len(span) / seconds:4.0f})" for span, seconds in spans), "audits:", cluster.reported()["audits"])


TRIALS = {trial.__name__: trial for trial in (first_and_steady, cold, interleaved, change, targets, takeover, saturated)}
parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("program")
parser.add_argument("files", nargs="*")
parser.add_argument("--only", action="append", choices=TRIALS)
parser.add_argument("--queries", type=int, default=1500, help="for each steady figure")
parser.add_argument("--part", default="0/1", help="INDEX/COUNT: only this share of each trial, so that several machines can divide them")
parser.add_argument("--keep", help="a folder in which the loaded bucket is kept for the next run")
arguments = parser.parse_args()
data = Data(*([unit(np.load(path).astype("f4")) for path in arguments.files] or generated()))
with tempfile.TemporaryDirectory() as temporary:
    work = arguments.keep or temporary
    if not os.path.exists(work + "/loaded"):
        load(work + "/loaded")
    for name in arguments.only or TRIALS:
        TRIALS[name]()
