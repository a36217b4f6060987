"""`POST /v2/query`, against one namespace that has all the same rows."""

import gzip
import json
import random
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from wire import COSINE, EUCLIDEAN, Namespace, send

WORDS = "lease rent notice tenant patent claim licence merger share breach".split()
SCHEMA = {"text": {"type": "string", "full_text_search": True}}
KNN = ["vector", "kNN", [1, 2, 0]]
BM25 = ["text", "BM25", "rent patent breach"]
ALL = {"include_attributes": True}


def across(parts, **body):
    return send("POST", "/v2/query", {"namespaces": [part.name for part in parts], **body})


def named(count, **options):
    """Unused names in ascending order, with a prefix that no others have."""
    prefix = f"across-{uuid.uuid4().hex}-"
    return prefix, [Namespace(f"{prefix}{number:04}", **options) for number in range(count)]


def row_of(number, part, dice):
    """Each part has a topic of its own, and numbers its attributes differently. Only some have `fee` or `tags`."""
    row = {
        "vector": [dice.randrange(4) for _ in range(3)],
        "text": " ".join(dice.choices(WORDS[2 * part : 2 * part + 3] * 4 + WORDS, k=dice.randrange(1, 12))),
        "doc": f"doc-{dice.randrange(12)}",
        "year": dice.choice([None, *range(2000, 2006)]),
        **({"fee": dice.random() * 10 ** dice.randrange(12) + 0.5} if part % 2 else {}),
        **({"tags": dice.sample(WORDS, 2)} if part > 1 else {}),
    }
    return {"id": number, f"a_only_{part}": part, **row}


@pytest.fixture(scope="module")
def matters():
    """A namespace, and four others that share its rows out. Two of those are indexed."""
    dice, whole, (_, parts) = random.Random(1), Namespace(), named(4)
    homes = {number: min(dice.randrange(6), 3) for number in range(400)}
    for index, part in enumerate(parts):
        part.indexed = index >= 2
        rows = [row_of(number, index, dice) for number, home in homes.items() if home == index]
        for namespace in (part, whole):
            namespace.write(upsert_rows=rows, schema=SCHEMA, **EUCLIDEAN)
    return whole, parts, homes


AGGREGATES = {
    "rows": ["Count"],
    "sum": ["Sum", "fee"],
    "mean": ["Avg", "fee"],
    "median": ["ApproxPercentile", "fee", 0.5],
    "first": ["Min", "doc"],
    "last": ["Max", "year"],
    "years": ["Distinct", "year"],
    "docs": ["CountDistinct", "doc"],
}
ONE_FOR_EACH = {"total": 9, "per": {"attributes": ["doc"], "limit": 1}}
QUERIES = {
    "ids alone": {"rank_by": KNN, "top_k": 25},
    "approximate": {"rank_by": ["vector", "ANN", [1, 2, 0]], "top_k": 10, "filters": ["year", "Eq", 2003], **ALL},
    "an offset": {"rank_by": KNN, "top_k": 10, "offset": 37, "vector_encoding": "base64", **ALL},
    "keywords": {"rank_by": BM25, "top_k": 30, **ALL},
    "keywords and an attribute that some lack": {"rank_by": BM25, "top_k": 30, "filters": ["fee", "Eq", None]},
    "a score of an attribute": {
        "rank_by": ["Sum", [BM25, ["Saturate", ["Attribute", "fee"], {"midpoint": 1000}]]],
        "top_k": 30,
    },
    "highlights": {"rank_by": BM25, "top_k": 5, "compute_attributes": {"why": ["Highlight", "text"]}},
    "a computed score": {"rank_by": KNN, "top_k": 9, "compute_attributes": {"score": BM25}},
    "by id": {"top_k": 1000, "exclude_attributes": ["vector"]},
    "sort keys": {"rank_by": [["year", "asc"], ["fee", "desc"]], "top_k": 99, "include_attributes": ["tags"]},
    "a limit on groups": {"rank_by": BM25, "limit": ONE_FOR_EACH, "offset": 2, **ALL},
    "aggregates": {"aggregate_by": AGGREGATES},
    "aggregates of no rows": {"aggregate_by": AGGREGATES, "filters": ["year", "Eq", 1]},
    "an expression": {"aggregate_by": {"twice": ["Sum", ["Add", "year", "year"]]}},
    "groups": {"aggregate_by": AGGREGATES, "group_by": ["year", "doc"], "top_k": 20},
    "groups of elements": {"aggregate_by": {"n": ["Count"]}, "group_by": [{"tag": ["ForEachUnique", "tags"]}]},
    "several": {"queries": [{"rank_by": BM25, "top_k": 3}, {"aggregate_by": {"n": ["Count"]}}, {"top_k": 2, **ALL}]},
    "fusion": {
        "queries": [{"rank_by": KNN, "top_k": 40, "include_attributes": ["doc"]}, {"rank_by": BM25, "top_k": 40, **ALL}],
        "rerank_by": ["RRF"],
        "limit": 20,
        "offset": 3,
    },
    "one fused row for each document": {
        "queries": [{"rank_by": KNN, "top_k": 40}, {"rank_by": BM25, "top_k": 40}],
        "rerank_by": ["RRF"],
        "limit": ONE_FOR_EACH,
    },
}


@pytest.mark.parametrize("name", QUERIES)
def test_the_answer_is_that_of_one_namespace_with_all_the_rows(matters, name):
    whole, parts, homes = matters
    expected, found = whole.query(**QUERIES[name]), across(parts, **QUERIES[name]).ok()
    for result in found.get("results", [found]):
        for row in result.get("rows", []):
            assert row.pop("$namespace") == parts[homes[row["id"]]].name
    assert found.pop("performance")["approx_namespace_size"] == expected.pop("performance")["approx_namespace_size"]
    returned = "billable_logical_bytes_returned"
    assert found.pop("billing")[returned] == expected.pop("billing")[returned]
    assert found == expected


def test_rows_with_one_id_in_several_namespaces_are_different_rows():
    _, parts = named(3)
    for part in parts:
        rows = [{"id": number, "vector": [number // 2, 0, 0], "text": "rent", "home": part.name} for number in range(4)]
        part.write(upsert_rows=rows, schema=SCHEMA, **EUCLIDEAN)
    nearest = {"rank_by": ["vector", "kNN", [0, 0, 0]], "include_attributes": ["home"]}
    expected = [(number, part.name, part.name) for number in range(4) for part in parts]

    def places(rows):
        return [(row["id"], row["$namespace"], row["home"]) for row in rows]

    assert places(across(parts[::-1] + parts, top_k=99, **nearest).ok()["rows"]) == expected
    paged, after = [], None
    while len(paged) < 99 and (rows := across(parts, top_k=2, after=after, **nearest).ok()["rows"]):
        paged, after = paged + rows, {field: rows[-1][field] for field in ("$dist", "id", "$namespace")}
    assert places(paged) == expected
    across(parts, top_k=2, after={"$dist": 0, "id": 0}, **nearest).refused(400, saying="$namespace")
    queries = [{"top_k": 99, **nearest}, {"rank_by": BM25, "top_k": 99, "compute_attributes": {"!": BM25}}]
    assert places(across(parts, queries=queries, rerank_by=["RRF"]).ok()["results"][0]["rows"]) == expected


def test_each_namespace_shows_every_acknowledged_write():
    prefix, parts = named(3)
    for number in range(9):
        parts[number % 3].write(upsert_rows=[{"id": number}], deletes=[number - 3] if number >= 6 else [])
        rows = send("POST", "/v2/query", {"prefix": prefix, "top_k": 99}).ok()["rows"]
        assert [row["id"] for row in rows] == [each for each in range(number + 1) if not 3 <= each <= number - 3]
    parts[0].delete()
    assert send("POST", "/v2/query", {"prefix": prefix, "aggregate_by": {"n": ["Count"]}}).ok()["aggregations"]["n"] == 4


def test_a_missing_namespace_is_a_404_unless_it_is_to_be_ignored():
    prefix, (present, absent) = named(2)
    send("POST", "/v2/query", {"prefix": prefix, "top_k": 1}).refused(404, saying=prefix)
    assert send("POST", "/v2/query", {"prefix": prefix, "top_k": 1, "ignore_missing": True}).ok()["rows"] == []
    nothing = across([absent], aggregate_by={"n": ["Count"], "last": ["Max", "year"]}, ignore_missing=True)
    assert nothing.ok()["aggregations"] == {"n": 0, "last": None}
    present.write(upsert_rows=[{"id": 1}])
    across([present, absent], top_k=1).refused(404, saying=absent.name)
    assert across([present, absent], top_k=9, ignore_missing=True).ok()["rows"] == [{"id": 1, "$namespace": present.name}]
    assert not absent.exists()


def test_a_namespace_with_no_rows_or_without_the_vector_adds_nothing():
    _, (declared, textual, full) = named(3)
    declared.write(schema=SCHEMA)
    textual.write(upsert_rows=[{"id": "a", "text": "rent", "tags": []}], schema=SCHEMA)
    textual.wait_for_index()
    textual.write(upsert_rows=[{"id": "c", "text": "lease"}])
    full.write(upsert_rows=[{"id": "b", "vector": [1, 2, 3], "tags": [7]}], **EUCLIDEAN)
    for query, expected in [({"rank_by": KNN}, "b"), ({"rank_by": BM25}, "a"), ({"filters": ["tags", "Contains", 7]}, "b")]:
        rows = across([declared, textual, full], top_k=9, include_attributes=["vector", "text"], **query).ok()["rows"]
        assert [row["id"] for row in rows] == [expected]
    across([declared, textual, full], top_k=1, filters=["typo", "Eq", 1]).refused(400, saying="not found in schema")


STEMMED = {"text": {"type": "string", "full_text_search": {"stemming": True}}}
CLASHES = {
    "dimensions": ({"vector": [1, 2]}, {}, {"rank_by": KNN}, "type of `vector`"),
    "metric": ({}, COSINE, {"rank_by": KNN}, "`distance_metric` of `vector`"),
    "type filtered": ({"year": "2001"}, {}, {"filters": ["year", "NotEq", None]}, "type of `year`"),
    "type sorted": ({"year": True}, {}, {"rank_by": ["year", "asc"]}, "type of `year`"),
    "type returned": ({"year": [2001]}, {}, ALL, "type of `year`"),
    "tokens": ({}, {"schema": STEMMED}, {"rank_by": BM25}, "`full_text_search` setting of `text`"),
    "unsearchable": ({}, {"schema": {}}, {"filters": ["text", "ContainsAnyToken", "rent"]}, "of `text`"),
    "unfilterable": ({}, {"schema": {"year": {"filterable": False}}}, {"filters": ["year", "Eq", 1]}, "`filterable`"),
}


@pytest.mark.parametrize("name", CLASHES)
def test_schemas_that_clash_are_a_400_only_if_the_query_relies_on_the_difference(name):
    values, settings, query, message = CLASHES[name]
    (_, parts), row = named(2), {"id": 1, "vector": [1, 2, 3], "year": 2001, "text": "rent"}
    parts[0].write(upsert_rows=[row], schema=SCHEMA, **EUCLIDEAN)
    parts[1].write(**{"upsert_rows": [row | values], "schema": SCHEMA, **EUCLIDEAN, **settings})
    refusal = across(parts, top_k=9, **query)
    refusal.refused(400, saying=message)
    assert parts[1].name in refusal.text
    assert len(across(parts, top_k=9, include_attributes=["text"]).ok()["rows"]) == 2


def test_tokenizers_clash_in_a_fuzzy_highlight_and_not_in_its_filter():
    _, parts = named(2)
    for part, tokenizer in zip(parts, ["word_v4", "legal"], strict=True):
        text = {"type": "string", "fuzzy": True, "full_text_search": {"tokenizer": tokenizer}}
        part.write(upsert_rows=[{"id": 1, "text": "It follows Roe v. Wade here."}], schema={"text": text})
    fuzzy = ["text", "Fuzzy", "Wade", {"max_edit_distance": [{"min_query_chars": 3, "distance": 0}]}]
    assert len(across(parts, top_k=9, filters=fuzzy).ok()["rows"]) == 2
    highlight = {"h": ["Highlight", "text", {"rank_fragments_by": ["$fragment", *fuzzy[1:]]}]}
    across(parts, top_k=9, compute_attributes=highlight).refused(400, saying="`full_text_search` setting of `text`")


def test_a_dropped_vector_clashes_with_nothing():
    _, (changed, kept) = named(2)
    changed.write(upsert_rows=[{"id": 1, "vector": [1, 2]}], **EUCLIDEAN)
    kept.write(upsert_rows=[{"id": 2, "vector": [1, 2, 3]}], **EUCLIDEAN)
    changed.write(schema={"vector": {"drop": True}})
    assert [row["id"] for row in across([changed, kept], rank_by=KNN, top_k=9).ok()["rows"]] == [2]
    assert [row.get("vector") for row in across([changed, kept], top_k=9, **ALL).ok()["rows"]] == [None, [1, 2, 3]]


def test_ids_of_different_types_clash():
    _, parts = named(2)
    parts[0].write(upsert_rows=[{"id": 1}])
    parts[1].write(upsert_rows=[{"id": "one"}])
    across(parts, top_k=1).refused(400, saying="`id` is uint")


def test_a_thousand_names_are_served_and_no_more():
    _, parts = named(1001)
    with ThreadPoolExecutor(20) as pool:
        list(pool.map(lambda part: part.write(upsert_rows=[{"id": 1, "text": "rent"}], schema=SCHEMA), parts[:1000:5]))
    rows = across(parts[:1000], rank_by=BM25, top_k=1000, ignore_missing=True, **ALL).ok()["rows"]
    assert [row["$namespace"] for row in rows] == [part.name for part in parts[:1000:5]]
    across(parts, top_k=1, ignore_missing=True).refused(400, saying="at most 1000")


@pytest.mark.parametrize(
    "body",
    [
        {},
        {"namespaces": []},
        {"namespaces": ["a"], "prefix": "a"},
        {"namespaces": ["a/b"]},
        {"namespaces": "a"},
        {"prefix": 1},
        {"namespaces": ["a"], "ignore_missing": "yes"},
        {"namespaces": ["a"], "unknown": 1},
        {"namespaces": ["a"], "top_k": None, "queries": [{"top_k": 1, "namespaces": ["b"]}]},
    ],
    ids=json.dumps,
)
def test_a_bad_selection_is_refused(body):
    send("POST", "/v2/query", {"top_k": 1, **body}).refused()


def test_the_request_and_the_reply_may_be_gzipped(matters):
    body = json.dumps({"namespaces": [part.name for part in matters[1]], "prefix": None, "top_k": 1000, **ALL})
    reply = send("POST", "/v2/query", gzip.compress(body.encode()), {"Content-Encoding": "gzip", "Accept-Encoding": "gzip"})
    assert len(reply.ok()["rows"]) == 400 and reply.headers["Content-Encoding"] == "gzip"
