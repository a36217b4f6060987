#!/usr/bin/env python3
"""Judges a real node's recall by brute force, on a class of data that the index was not designed on. It needs numpy.

    recall_classes.py PROGRAM CLASS [--material FOLDER]

Each depth gets a node of its own, on a bucket that has never been queried, and 2,250 distinct queries from one client.
Then a node that can cache nothing gets 250 at each depth. journal/unseen-classes.md describes the files that some classes read.
"""
import argparse, base64, contextlib, dataclasses, gzip, http.client, json, os, re, shutil, subprocess, tempfile, time, zlib
import numpy as np

DEPTHS, FIRST, STEADY, QUERIES = (1, 10, 100), 250, 500, 2250
WARM, COLD = "--cache-memory 3GiB --cache-disk 0", "--cache-memory 1MiB --cache-disk 0 --latency 1-2"
COSINE, EUCLIDEAN = "cosine_distance", "euclidean_squared"
random = np.random.default_rng(1)


@dataclasses.dataclass
class Data:
    rows: np.ndarray  # By id, as they are after every write.
    queries: np.ndarray
    metric: str
    element: str = "f32"
    attributes: dict = dataclasses.field(default_factory=dict)
    filter: object = lambda number: (None, True)  # For a query's number: its filter, and the mask of the rows that match.
    first_version: np.ndarray = None  # These are written first, and overwritten where `rows` differs.
    deleted: np.ndarray = ()
    pauses: tuple = ()  # The load waits for the indexer at these ids.


def normal(*shape):
    return random.standard_normal(shape, dtype="f4")


def unit(vectors):
    return vectors / np.maximum(np.linalg.norm(vectors, axis=-1, keepdims=True), 1e-30)


def material(name):
    return np.load(f"{arguments.material}/{name}.npy", mmap_mode="r")


def sample(vectors, count):
    return vectors[random.choice(len(vectors), count, replace=False)].astype("f4")


def hold_out(vectors):
    return vectors[QUERIES:], vectors[:QUERIES]


def trivial():
    """Only for debugging this script."""
    return Data(*hold_out(normal(8000, 8)), EUCLIDEAN)


def hashed_words():
    """Sparse and non-negative: real passages as TF-IDF, hashed to 768 dimensions. A query is twelve words in a row from one."""
    texts = [re.findall(r"\w+", json.loads(line)["text"].lower()) for line in gzip.open(f"{arguments.material}/passages.jsonl.gz")]
    for number in random.choice(len(texts), QUERIES, replace=False):
        start = random.integers(max(1, len(texts[number]) - 12))
        texts.append(texts[number][start:start + 12])
    counts = np.zeros((len(texts), 768), "f4")
    for row, words in zip(counts, texts):
        row += np.bincount([zlib.crc32(word.encode()) % 768 for word in words], minlength=768)
    weights = np.log1p(counts) * np.log(len(counts) / (1 + (counts > 0).sum(0))).astype("f4")
    return Data(weights[:-QUERIES], weights[-QUERIES:], COSINE, "f16")


def sign_bits():
    """Real embeddings cut to a bit for each of 256 dimensions, so that the distance is Hamming's."""
    return Data(*hold_out((sample(material("chunks"), 200_000 + QUERIES) > 0).astype("f4")), EUCLIDEAN, "i8")


def recommender():
    """Largest inner product, by the usual further dimension. Items have log-normal lengths, and a user mixes three tastes."""
    genres = normal(200, 64) * np.arange(1, 65) ** -0.3
    items = unit(unit(genres)[random.integers(200, size=300_000)] + 0.1 * normal(300_000, 64)) * random.lognormal(0, 0.5, (300_000, 1))
    users = unit(unit(genres)[random.integers(200, size=(QUERIES, 3))].sum(1) + 0.1 * normal(QUERIES, 64))
    squares = (items ** 2).sum(1)
    return Data(np.c_[items, np.sqrt(squares.max() - squares)], np.c_[users, np.zeros(QUERIES)], EUCLIDEAN)


def raw_features():
    """A table that nobody scaled: 16 columns of heavy-tailed amounts, counts and flags, whose scales span four orders of magnitude."""
    count = 400_000 + QUERIES
    factors = normal(count, 4) @ normal(4, 16) * 0.4 + 0.7 * random.standard_t(5, (count, 16)).clip(-8, 8)
    amounts = np.exp(factors[:, :8]) * np.logspace(0, 4, 8)
    return Data(*hold_out(np.c_[amounts, np.floor(3 * np.exp(factors[:, 8:12])), factors[:, 12:] > 0.5]), EUCLIDEAN)


def cross_modal():
    """Text against images in 1,536 dimensions. Each side has its own offset and its own directions, and images have six outsized coordinates."""
    concepts, shared = normal(5000, 96), normal(96, 1536) * (np.arange(1, 97, dtype="f4") ** -0.5)[:, None]

    def side(count, outsized):
        meaning = unit((concepts[random.integers(5000, size=(count, 2))].sum(1) + normal(count, 96)) @ shared)
        vectors = meaning + unit(normal(count, 32) @ normal(32, 1536)) + 0.8 * unit(normal(1536)) + 0.01 * normal(count, 1536)
        vectors[:, :6] += outsized * (1 + normal(count, 6))
        return unit(vectors)

    return Data(side(100_000, 0.3), side(QUERIES, 0.0), COSINE, "f16")


def sensor_windows():
    """Curves, not clumps: overlapping windows of 96 readings from 50 machines, in order of time. Queries come from later, with a spike."""
    steps = np.arange(5200)
    series = np.sin(steps * random.uniform(0.03, 0.4, (50, 1))) * random.uniform(0, 3, (50, 1)) + 0.3 * normal(50, 5200).cumsum(1)
    windows = np.lib.stride_tricks.sliding_window_view(series, 96, axis=1)
    rows, queries = windows[:, :4000].transpose(1, 0, 2).reshape(-1, 96), sample(windows[:, 4100:].reshape(-1, 96), QUERIES)
    queries[np.arange(QUERIES), random.integers(96, size=QUERIES)] += 5
    return Data(*((part - part.mean(1, keepdims=True)) / part.std(1, keepdims=True) for part in (rows, queries)), EUCLIDEAN)


def two_models():
    """A botched migration. One model's rows are of length 1 and padded with zeros, another's have lengths about 8, and 2% failed and are zero."""
    old = np.pad(sample(material("legal-128"), 100_000), ((0, 0), (0, 128)))
    new = unit(sample(material("chunks"), 100_000)) * random.lognormal(2, 0.4, (100_000, 1)).astype("f4")
    rows, queries = hold_out(random.permutation(np.r_[old, new]))
    rows[random.random(len(rows)) < 0.02] = 0
    return Data(rows, queries, EUCLIDEAN)


def other_titles():
    """More like this, but elsewhere: the filter removes the three titles that are most common among the query's 200 nearest rows."""
    order = random.permutation(200_000)
    kept, vectors = np.sort(order[QUERIES:]), material("legal-128").astype("f4")
    titles = np.loadtxt(f"{arguments.material}/legal-128-attrs.csv", int, delimiter=",", skiprows=1, usecols=0)[kept]
    rows, queries = vectors[kept], vectors[order[:QUERIES]]
    nearest = (np.argpartition(line, -200)[-200:] for block in np.array_split(queries, 20) for line in block @ rows.T)
    banned = [np.argsort(np.bincount(titles[ids], minlength=55))[-3:].tolist() for ids in nearest]
    return Data(rows, queries, COSINE, "f16", {"title": titles}, lambda number: (["title", "NotIn", banned[number]], ~np.isin(titles, banned[number])))


def rim_filter():
    """A filter that keeps the outliers of every cluster: a price that rises with a row's distance from its product line's centre, over a floor."""
    count = 250_000 + QUERIES
    spread = random.lognormal(-0.7, 0.5, count).astype("f4")
    lines = normal(400, 24)[random.integers(400, size=count)] @ normal(24, 192)
    rows, queries = hold_out(unit(lines) + spread[:, None] * unit(normal(count, 192) * np.arange(1, 193, dtype="f4") ** -0.4))
    prices = (1000 * spread[QUERIES:]).astype(int)
    floors = np.quantile(prices, random.uniform(0.7, 0.98, QUERIES)).astype(int).tolist()
    return Data(rows, queries, COSINE, "f32", {"price": prices}, lambda number: (["price", "Gte", floors[number]], prices >= floors[number]))


def holes():
    """Real rows, of which a fifth are overwritten by a drifted model, and whole subjects are deleted. The queries still ask for those subjects."""
    first = unit(sample(material("chunks"), 250_000))
    rows, moved = first.copy(), random.random(len(first)) < 0.2
    rows[moved] = unit(first[moved] + 0.7 * first[moved] @ np.linalg.qr(normal(256, 256))[0])
    subjects = (first @ sample(first, 200).T).argmax(1)
    deleted = np.flatnonzero(subjects < 30)
    return Data(rows, sample(first[deleted], QUERIES), COSINE, first_version=first, deleted=deleted)


def growing():
    """Real rows in order, in four ever smaller loads, with 5% deleted. A query is the sum of an old row and a recent one."""
    rows = unit(material("chunks")[:800_000:2].astype("f4"))
    queries = sample(rows[:320_000], QUERIES) + sample(rows[320_000:], QUERIES)
    return Data(rows, queries, COSINE, "f16", deleted=np.flatnonzero(random.random(len(rows)) < 0.05), pauses=(320_000, 380_000, 395_000))


def distances(ids, query):
    rows, query = data.rows[ids].astype("f8"), query.astype("f8")
    return 1 - unit(rows) @ unit(query) if data.metric == COSINE else ((rows - query) ** 2).sum(1)


def exact_answers():
    """The distances of each query's 100 nearest rows. A matrix product picks 300, which are then measured in f64."""
    rows = unit(data.rows) if data.metric == COSINE else data.rows.astype("f8")
    halves = 0 if data.metric == COSINE else (rows ** 2).sum(1) / 2
    answers = []
    for block in np.array_split(data.queries, 30):
        for query, products in zip(block, block @ rows.T):
            scores = np.where(live & data.filter(len(answers))[1], halves - products, np.inf)
            answers.append(np.sort(distances(np.argpartition(scores, 300)[:300], query))[:100])
    return answers


def no_further(found, last):
    """Allows for the node's arithmetic, which is f32."""
    return found <= last * (1 + 1e-6) + (5e-7 if data.metric == COSINE else 0)


def encode(vector):
    return base64.b64encode(vector.tobytes()).decode()


class Node:
    def __init__(self, description):
        self.link = http.client.HTTPConnection(description["nodes"][0]["url"].removeprefix("http://"))
        self.headers = {"Authorization": "Bearer " + description["api_key"]}

    def call(self, path, body=None):
        for _ in range(600):
            self.link.request("POST" if body else "GET", path, body and json.dumps(body), self.headers)
            reply = self.link.getresponse()
            text = reply.read()
            if reply.status not in (429, 503):
                break
            time.sleep(0.2)
        assert reply.status < 300, text
        return json.loads(text)

    def status(self):
        return self.call("/admin/status")["namespaces"][0]

    def search(self, query, depth, filters=None):
        body = {"rank_by": ["vector", "ANN", encode(query)], "top_k": depth, "filters": filters}
        return sorted({row["id"] for row in self.call("/v2/namespaces/rows/query", body)["rows"]})

    def recall(self, number, depth):
        filters, matching = data.filter(number)
        ids = self.search(data.queries[number], depth, filters)
        assert len(ids) == depth and (live & matching)[ids].all(), f"query {number} got a wrong answer"
        return no_further(distances(ids, data.queries[number]), answers[number][depth - 1]).mean()

    def lost_rows(self, count):
        """Asks for rows by their own vectors: a tenth are the longest, a tenth the shortest, and the rest are drawn at random."""
        lengths = np.linalg.norm(data.rows, axis=1)
        ids = np.array([id for id in np.argsort(lengths) if live[id] and lengths[id] > 0])
        tenth = count // 10
        asked = np.r_[ids[:tenth], ids[-tenth:], random.choice(ids[tenth:-tenth], count - 2 * tenth, replace=False)]
        lost = [int(id) for id in random.permutation(asked) if not no_further(distances(self.search(data.rows[id], 1), data.rows[id]), 0).any()]
        return {"asked": count, "lost": len(lost), "examples": lost[:5]}


@contextlib.contextmanager
def running(folder, flags):
    with contextlib.suppress(FileNotFoundError):
        os.remove(folder + "/cluster.json")
    command = f"dev --nodes 1 --port 0 {flags} --data {folder} --indexer-flag=--threads=2 -- --threads 2"
    process = subprocess.Popen([arguments.program, *command.split()], stdout=subprocess.DEVNULL)
    try:
        while not os.path.exists(folder + "/cluster.json"):
            assert process.poll() is None, "the node did not start"
            time.sleep(0.1)
        yield Node(json.load(open(folder + "/cluster.json")))
    finally:
        process.terminate()
        process.wait()


@contextlib.contextmanager
def never_queried(flags):
    folder = work + "/trial"
    shutil.copytree(work + "/loaded", folder, copy_function=lambda old, new: (os.link if os.path.getsize(old) > 1 << 20 else shutil.copy2)(old, new))
    with running(folder, flags) as node:
        yield node
    shutil.rmtree(folder)


def load(node):
    def upsert(ids, vectors):
        schema = {"vector": {"type": f"[{vectors.shape[1]}]{data.element}", "ann": True}}
        for part in np.array_split(ids, 1 + len(ids) // 20_000):
            columns = {"id": part.tolist(), "vector": list(map(encode, vectors[part]))} | {name: values[part].tolist() for name, values in data.attributes.items()}
            node.call("/v2/namespaces/rows", {"distance_metric": data.metric, "schema": schema, "upsert_columns": columns})

    def settle():
        counts = []
        while len(counts) < 8 or len(set(counts[-8:])) > 1 or node.status()["backlog_rows"]:
            counts.append(node.status()["segments"])
            time.sleep(1)

    for ids in np.split(np.arange(len(data.rows)), data.pauses):
        upsert(ids, data.rows if data.first_version is None else data.first_version)
        settle()
    if data.first_version is not None:
        upsert(np.flatnonzero((data.rows != data.first_version).any(1)), data.rows)
    if len(data.deleted):
        node.call("/v2/namespaces/rows", {"deletes": data.deleted.tolist()})
        settle()
    report("loaded", rows=int(live.sum()), segments=node.status()["segments"])


def report(trial, **figures):
    print(json.dumps({"class": arguments.name, "trial": trial} | {name: round(value, 4) if isinstance(value, float) else value for name, value in figures.items()}), flush=True)


def warm(node, depth):
    node.call("/v1/namespaces/rows/hint_cache_warm")
    while node.status()["cache"]["state"] != "memory":
        time.sleep(0.1)
    numbers = np.r_[:FIRST, np.resize(np.arange(FIRST, QUERIES - STEADY), arguments.between), QUERIES - STEADY:QUERIES]
    recalls = np.array([node.recall(number, depth) for number in numbers])
    reported = node.call("/v2/namespaces/rows/metadata").get("recall", {}).get("vector")
    report("warm", top=depth, first=recalls[:FIRST].mean(), between=recalls[FIRST:-STEADY].mean(), steady=recalls[-STEADY:].mean(),
           poor=(recalls < 0.5).mean(), reported=reported, segments=node.status()["segments"])
    if depth == 1:
        report("own vector, warm", **node.lost_rows(arguments.own))


def cold(node):
    for depth in DEPTHS:
        recalls = np.array([node.recall(number, depth) for number in range(FIRST)])
        report("cold", top=depth, first=recalls.mean(), poor=(recalls < 0.5).mean())
    report("own vector, cold", **node.lost_rows(100))


CLASSES = {make.__name__: make for make in (trivial, hashed_words, sign_bits, recommender, raw_features, cross_modal, sensor_windows, two_models, other_titles, rim_filter, holes, growing)}
parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("program")
parser.add_argument("name", choices=CLASSES)
parser.add_argument("--material", default=".", help="the folder of real embeddings and text")
parser.add_argument("--between", type=int, default=1500, help="queries between the first 250 and the last 500; past 1,500 they repeat")
parser.add_argument("--own", type=int, default=2000, help="rows to ask a warm node for by their own vectors")
arguments = parser.parse_args()

data = CLASSES[arguments.name]()
data.rows = data.rows.astype("<f2" if data.element == "f16" else "<f4").astype("<f4")
data.queries = data.queries.astype("<f4")
live = ~np.isin(np.arange(len(data.rows)), data.deleted)
answers = exact_answers()
with tempfile.TemporaryDirectory() as work:
    with running(work + "/loaded", WARM + " --backlog-limit 2GiB --grace 5s") as node:
        load(node)
    for depth in DEPTHS:
        with never_queried(WARM) as node:
            warm(node, depth)
    with never_queried(COLD) as node:
        cold(node)
