"""Valid requests with a part swapped for an extreme value, sent to a namespace that has documents.

Few generated requests pass the parser. Many of these do, so they reach the log, the search and the
indexer. FRESHET_FUZZ_CASES makes the run longer.
"""

import copy
import os
from random import Random

import pytest
from oracle import DIMENSIONS, SCHEMA, random_filter, random_value, random_vector
from wire import Namespace, send

IDS = range(600)
CASES = 4 * int(os.environ.get("FRESHET_FUZZ_CASES", 150))
NUMBERS = [0, 1, -1, 9_999, 2**63 - 1, -(2**63), 2**64 - 1, 1e-45, 3.4e38, -3.4e38, 1.7e308, -1.7e308]
VECTORS = [[element] * DIMENSIONS for element in (0, 1e-45, 1e-23, 1e19, 3.4e38, -3.4e38)]
EXTREMES = [*NUMBERS, *VECTORS, None, True, [], {}, "", "\0", "id", "vector", "x" * 5000, "0000-01-01"]


def random_row(random, id):
    vector = random.choice(VECTORS) if random.random() < 0.05 else random_vector(random)
    return {"id": id, "vector": vector} | {name: random_value(random, name) for name in SCHEMA}


def random_request(random, namespace):
    filter, name = random_filter(random, IDS), random.choice(list(SCHEMA))
    first, second = random.sample(IDS, 2)
    patch = {name: random_value(random, name)}
    nearest = ["vector", random.choice(["ANN", "kNN"]), random_row(random, 0)["vector"]]
    sums = {"count": ["Count"]} | {name: ["Sum", name] for name in ("int", "uint", "float")}
    query = f"{namespace.v2}/query"
    requests = [
        (namespace.v2, {"upsert_rows": [random_row(random, first)], "deletes": [second]}),
        (namespace.v2, {"patch_rows": [{"id": first} | patch], "patch_condition": filter}),
        (namespace.v2, {"patch_by_filter": {"filters": filter, "patch": patch}}),
        (query, {"rank_by": nearest, "filters": filter, "top_k": 10, "include_attributes": True}),
        (query, {"rank_by": nearest, "limit": 300, "offset": 1}),
        (query, {"rank_by": [name.removeprefix("[]"), "desc"], "filters": filter, "limit": 5}),
        (query, {"queries": [{"aggregate_by": sums, "filters": filter}]}),
        (f"{namespace.v1}/_debug/recall", {"num": 2, "top_k": 3, "filters": filter}),
    ]
    return copy.deepcopy(random.choice(requests))


def mutate(random, part):
    if not isinstance(part, (list, dict)) or not part or random.random() < 0.1:
        return random.choice(NUMBERS if type(part) in (int, float) else EXTREMES)
    place = random.choice(list(part) if isinstance(part, dict) else range(len(part)))
    part[place] = mutate(random, part[place])
    return part


@pytest.mark.parametrize("metric", ["cosine_distance", "euclidean_squared"])
def test_no_request_gets_a_server_error_or_spoils_the_namespace(metric):
    seed = int(os.environ["FRESHET_MUTATIONS_SEED"])
    random, namespace = Random(seed), Namespace(indexed=True)
    namespace.write(upsert_rows=[random_row(random, id) for id in IDS], schema=SCHEMA, distance_metric=metric)
    accepted = 0
    for _ in range(CASES):
        path, body = random_request(random, namespace)
        reply = send("POST", path, mutate(random, body) if random.random() < 0.8 else body)
        assert reply.status in (200, 400, 422), (reply.text, body)
        accepted += reply.status == 200
        distances = [row["$dist"] for row in reply.body.get("rows", []) if "$dist" in row]
        assert distances == sorted(distances) and min(distances, default=0) >= 0, body
        assert metric != "cosine_distance" or max(distances, default=0) <= 2, body
    assert accepted > CASES / 4
    before = namespace.rows()
    namespace.wait_for_index()
    assert namespace.rows() == before
