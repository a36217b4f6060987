"""Keyword search through the official SDK, straight after each write and once it is indexed."""

import math
from collections import Counter
from random import Random

import pytest
import turbopuffer
from wire import URLS

TEXTS = ["notice of breach", "breach of contract and breach of duty", "duty to mitigate", ""]
DEFAULTS = {
    "tokenizer": "word_v4",
    "language": "english",
    "stemming": False,
    "remove_stopwords": False,
    "case_sensitive": False,
    "ascii_folding": False,
    "max_token_length": 39,
    "k1": 1.2,
    "b": 0.75,
    "k3": 8.0,
}


def sdk(namespace):
    return turbopuffer.Turbopuffer(base_url=URLS[-1], max_retries=0).namespace(namespace.name)


def load(namespace, texts, options=True):
    kind = "[]string" if isinstance(texts[0], list) else "string"
    rows = [{"id": id, "text": text, "n": id} for id, text in enumerate(texts, 1)]
    namespace.write(upsert_rows=rows, schema={"text": {"type": kind, "full_text_search": options}})


def ranked(namespace, rank_by, top_k=10, **rest):
    rows = sdk(namespace).query(rank_by=rank_by, top_k=top_k, **rest).rows
    return [(row.id, pytest.approx(row["$dist"], rel=1e-5)) for row in rows]


def matching(namespace, *filter):
    return [row.id for row in sdk(namespace).query(rank_by=("id", "asc"), filters=filter, top_k=10).rows]


def bm25(documents, query):
    words = {id: text.split() for id, text in documents.items()}
    mean = sum(max(len(each), 1) for each in words.values()) / len(words)
    scores = Counter()
    for term, repeats in sorted(Counter(query.split()).items()):
        holding = {id: each for id, each in words.items() if term in each}
        rarity = math.log(1 + (len(words) - len(holding) + 0.5) / (len(holding) + 0.5))
        for id, each in holding.items():
            damped = each.count(term) * 2.2 / (each.count(term) + 1.2 * (0.25 + 0.75 * len(each) / mean))
            scores[id] += rarity * damped * repeats * 9 / (repeats + 8)
    return sorted(scores.items(), key=lambda item: (-round(item[1], 9), item[0]))


def test_scores_follow_the_formula_and_filters_do_not_change_them(namespace):
    load(namespace, TEXTS)
    query = ("text", "BM25", "Breach, duty duty!")
    assert ranked(namespace, query) == [(2, 1.629305), (3, 1.325106), (1, 0.736170)]
    assert ranked(namespace, query, filters=("n", "NotEq", 2)) == [(3, 1.325106), (1, 0.736170)]
    assert namespace.ids(rank_by=query, offset=1, top_k=1) == [3]
    assert ranked(namespace, ("text", "BM25", "?")) == []
    assert namespace.schema()["text"] == {"type": "string", "filterable": False, "full_text_search": DEFAULTS}


def test_scores_count_only_live_documents(namespace):
    random, documents = Random(1), {}
    words = lambda count: " ".join(f"w{int(200 ** random.random())}" for _ in range(count))
    for size in (1500, 400, 50):
        ids = random.sample(range(2000), size)
        deletes, written = ids[: size // 4], {id: words(random.randrange(30)) for id in ids[size // 4 :]}
        namespace.write(
            upsert_rows=[{"id": id, "text": text, "vector": [random.random(), 1]} for id, text in written.items()],
            deletes=deletes,
            schema={"text": {"type": "string", "full_text_search": True}},
            distance_metric="euclidean_squared",
        )
        documents = {id: text for id, text in (documents | written).items() if id not in deletes}
        for query in [words(count) for count in (1, 2, 5, 20)]:
            assert ranked(namespace, ("text", "BM25", query)) == bm25(documents, query)[:10]


def test_search_that_is_turned_on_or_changed_is_right_at_once_and_gets_its_index(namespace):
    namespace.write(upsert_rows=[{"id": 1, "text": "The Duties"}, {"id": 2, "text": "a duty"}])
    with pytest.raises(turbopuffer.BadRequestError, match="full_text_search"):
        ranked(namespace, ("text", "BM25", "duty"))
    for options, expected in [(True, [2]), ({"stemming": True}, [1, 2]), ({"max_token_length": 3}, [])]:
        sdk(namespace).update_schema(schema={"text": {"type": "string", "full_text_search": options}})
        for _ in range(2):
            assert [id for id, _ in ranked(namespace, ("text", "BM25", "duty"))] == expected
            if expected:
                assert matching(namespace, "text", "ContainsAnyToken", "duty") == expected
            else:
                with pytest.raises(turbopuffer.BadRequestError, match="max_token_length"):
                    matching(namespace, "text", "ContainsAnyToken", "duty")
            if namespace.indexed:
                namespace.wait_for_index()
    assert matching(namespace, "text", "Eq", "a duty") == [2]


def test_token_filters(namespace):
    texts = [["breach of contract"], ["contract", "breach"], ["the contract was in clear breach"], [], None]
    load(namespace, texts, {"stemming": True, "remove_stopwords": True})
    find = lambda *filter: matching(namespace, "text", *filter)
    prefix = {"last_as_prefix": True}
    assert find("ContainsAllTokens", "contracts breached") == [1, 2, 3]
    assert find("ContainsAnyToken", "clearly tort") == [3]
    assert find("ContainsAllTokens", "breach cl") == [] and find("ContainsAllTokens", "breach cl", prefix) == [3]
    assert find("ContainsAnyToken", "of") == find("ContainsAllTokens", "of") == find("ContainsTokenSequence", "of") == []
    assert find("ContainsTokenSequence", "breach in contracts") == [1]
    assert find("ContainsTokenSequence", "breach contract") == find("ContainsTokenSequence", "contract breach") == []
    assert find("ContainsNear", ["contract", "breach"], {"within": 2}) == [1]
    assert find("ContainsNear", ["contract", "breach"], {"within": 3}) == [1, 3]
    assert find("ContainsNear", ["contract", "clear breach"], {"within": 2, "ordered": True}) == [3]
    assert find("ContainsNear", ["breach", "breach"], {"within": 9}) == []
    assert matching(namespace, "Not", ("text", "ContainsAnyToken", "breach")) == [4, 5]


def test_token_filters_work_wherever_a_filter_does(namespace):
    rows = [{"id": id, "text": text, "vector": [id, 0]} for id, text in enumerate(TEXTS, 1)]
    schema = {"text": {"type": "string", "full_text_search": True}}
    namespace.write(upsert_rows=rows, schema=schema, distance_metric="euclidean_squared")
    duty = ["text", "ContainsAllTokens", "duty"]
    assert namespace.ids(rank_by=["vector", "ANN", [9, 0]], filters=duty) == [3, 2]
    assert namespace.count(filters=duty) == 2
    assert namespace.write(deletes=[1, 3], delete_condition=duty)["rows_affected"] == 1
    namespace.write(delete_by_filter=["text", "ContainsTokenSequence", "of contract"])
    assert namespace.ids() == [1, 4]


def test_a_delete_by_a_word_that_is_too_long_to_be_a_token_deletes_nothing(namespace):
    hashes = [f"{number:040x}" for number in range(3)]
    load(namespace, hashes)
    namespace.try_write(delete_by_filter=["text", "ContainsAllTokens", hashes[0]]).refused()
    with pytest.raises(turbopuffer.BadRequestError, match="max_token_length"):
        matching(namespace, "text", "ContainsAllTokens", hashes[0])
    assert namespace.ids() == [1, 2, 3]


def test_score_expressions(namespace):
    load(namespace, TEXTS)
    breach, duty = ("text", "BM25", "breach"), ("text", "BM25", "duty duty")
    assert ranked(namespace, ("Sum", [breach, duty])) == [(2, 1.629305), (3, 1.325106), (1, 0.736170)]
    assert ranked(namespace, ("Product", 2, duty), 1) == ranked(namespace, ("Product", duty, 2), 1) == [(3, 2.650212)]
    assert ranked(namespace, ("Max", [1, breach, duty])) == [(3, 1.325106), (1, 1), (2, 1), (4, 1)]
    assert ranked(namespace, ("Sum", [("n", "Gt", 2), ("Product", 0, breach)])) == [(3, 1), (4, 1)]
    assert ranked(namespace, ("text", "BM25", "notice MIT", {"last_as_prefix": True})) == [(1, 1.278702), (3, 1)]


def test_tokens_that_the_client_made(namespace):
    load(namespace, [["§ 1983", "Claim"], ["claim"]], {"tokenizer": "pre_tokenized_array"})
    assert [id for id, _ in ranked(namespace, ("text", "BM25", ["Claim"]))] == [1]
    assert matching(namespace, "text", "ContainsTokenSequence", ["§ 1983", "Claim"]) == [1]
    message = r"invalid input \\?'claim\\?' for rank_by field .*text.*, expecting \[\]string"
    with pytest.raises(turbopuffer.BadRequestError, match=message):
        ranked(namespace, ("text", "BM25", "claim"))


def test_fusion_adds_reciprocal_ranks(namespace):
    load(namespace, TEXTS)
    queries = [
        {"rank_by": ("text", "BM25", "duty"), "top_k": 9, "include_attributes": ["text"]},
        {"rank_by": ("n", "asc"), "top_k": 2, "include_attributes": ["n"]},
    ]
    [fused] = sdk(namespace).multi_query(queries=queries, rerank_by=("RRF",)).results
    scores = [(row.id, pytest.approx(row["$dist"])) for row in fused.rows]
    assert scores == [(2, 2 / 62), (1, 1 / 61), (3, 1 / 61)]
    assert (fused.rows[0].text, fused.rows[0].n) == (TEXTS[1], 2)
    weighted = ["RRF", {"rank_constant": 1, "weights": [1, 3]}]
    [page] = namespace.query(queries=queries, rerank_by=weighted, offset=1, limit=1)["results"]
    assert [(row["id"], row["$dist"]) for row in page["rows"]] == [(2, pytest.approx(4 / 3))]


def test_the_legal_tokenizer_finds_a_citation_however_it_is_printed(namespace):
    pairs = [
        ("15 U.S.C. § 78j(b)", "15 USC 78j(b)"),
        ("138 S. Ct. 2206", "138 S.Ct. 2206"),
        ("plaintiff’s", "plaintiff's"),
        ("indem\u00adni\ufb01ed cafe\u0301", "indemnified café"),
    ]
    load(namespace, [text for pair in pairs for text in pair] + ["17 C.F.R. § 240.10b-5"], {"tokenizer": "legal"})
    for number, pair in enumerate(pairs):
        for text in pair:
            assert matching(namespace, "text", "ContainsTokenSequence", text) == [2 * number + 1, 2 * number + 2]
    assert matching(namespace, "text", "ContainsTokenSequence", "10b-5") == [9]


def test_proximity_takes_alternatives_prefixes_sentences_and_paragraphs(namespace):
    texts = [
        "The lease was terminated. Notice was late.",
        "Termination of the rental agreement needs notice.",
        "The lease ended.\nNotice of termination followed.",
    ]
    load(namespace, texts)
    near = lambda *operands, **options: matching(namespace, "text", "ContainsNear", operands, options)
    ending, lease = {"prefix": "Terminat"}, {"any": ["lease", "rental agreement"]}
    assert near(ending, lease, within=1) == [1] and near(ending, lease, within=2) == [1, 2]
    assert near(ending, lease, within=9, ordered=True) == [2]
    assert near(ending, "notice", same="sentence") == [2, 3]
    assert near(lease, "notice", same="paragraph") == [1, 2]


def test_patterns(namespace):
    rows = [{"id": "a/1", "text": "Smith v. Jones", "tags": ["x/y.pdf"]}, {"id": "b/2", "text": "SMYTHE\nv. Roe"}, {"id": "b/3"}]
    namespace.write(upsert_rows=rows, schema={"text": {"type": "string", "glob": True, "regex": True, "fuzzy": True}})
    find = lambda *filter: "".join(id[-1] for id in matching(namespace, *filter))
    assert find("id", "Glob", "b*") == "23" and find("tags", "Glob", "*.pdf") == "1"
    assert find("text", "Glob", "S*v. *") == "12" and find("text", "Glob", "sm*") == ""
    assert find("text", "IGlob", "sm*roe") == "2" and find("text", "NotGlob", "Smith*") == "23"
    assert find("text", "Regex", r"(?i)sm[iy]th") == "12" and find("text", "Regex", "^Jones") == ""
    distances = {"max_edit_distance": [{"min_query_chars": 3, "distance": 0}, {"min_query_chars": 6, "distance": 1}]}
    assert find("text", "Fuzzy", "Smithe", distances) == "1" and find("text", "Fuzzy", "Sm", distances) == ""
    assert find("text", "Fuzzy", "Smithe", distances | {"case_sensitive": False}) == "12"
    assert namespace.schema()["text"]["regex"] and not namespace.schema()["text"]["filterable"]
    assert namespace.write(delete_by_filter=["text", "Regex", "Roe$"])["rows_affected"] == 1


def test_scores_that_read_an_attribute(namespace):
    rows = [{"id": 1, "n": -2, "at": "2026-01-01"}, {"id": 2, "n": 6, "at": "2026-01-08"}, {"id": 3}]
    namespace.write(upsert_rows=rows, schema={"at": "datetime"})
    n = ("Attribute", "n")
    assert ranked(namespace, ("Max", [0, n])) == [(2, 6), (1, 0), (3, 0)]
    assert ranked(namespace, ("Saturate", n, {"midpoint": 2})) == [(2, 0.75), (1, 0), (3, 0)]
    assert ranked(namespace, ("Decay", n, {"midpoint": 2, "exponent": 2})) == [(1, 1), (2, 0.1), (3, 0)]
    age = ("Dist", ("Attribute", "at"), "2026-01-08T00:00:00Z")
    assert ranked(namespace, ("Decay", age, {"midpoint": "1w"})) == [(2, 1), (1, 0.5), (3, 0)]


def test_highlights_point_into_the_stored_text(namespace):
    text = "😀 No duty here. Nothing. A ﬁrst breach of duty under 15 U.S.C. § 1.\nThe end."
    load(namespace, [[text, "Duty"], ["silence"]], {"tokenizer": "legal"})

    def highlights(rank_by=("text", "BM25", "first duty usc"), **options):
        query = {"rank_by": rank_by, "top_k": 2, "compute_attributes": {"h": ("Highlight", "text", options)}}
        return [row["h"] for row in sdk(namespace).query(**query).rows]

    best = {"text": "A ﬁrst breach of duty under 15 U.S.C. § 1.", "array_index": 0}
    assert highlights() == [[best, {"text": "Duty", "array_index": 1}, {"text": "😀 No duty here.", "array_index": 0}]]
    assert [each["text"] for each in highlights(fragment_by="word", fragment_limit=4)[0]] == ["duty", "ﬁrst", "duty", "U.S.C"]
    for unit, encoding, width in [("utf-8", "utf-8", 1), ("utf-16", "utf-16-le", 2), ("codepoints", "utf-32-le", 4)]:
        [[fragment]] = highlights(include_offsets=unit, fragment_limit=1)
        cut = lambda start, end: text.encode(encoding)[start * width : end * width].decode(encoding)
        assert cut(*fragment["fragment_range"]) == best["text"]
        assert [cut(*each) for each in fragment["match_ranges"]] == ["ﬁrst", "duty", "U.S.C"]
    phrase = ("$fragment", "ContainsTokenSequence", "breach of duty")
    [[fragment], none] = highlights(("id", "asc"), rank_fragments_by=phrase, include_offsets="codepoints")
    assert [text[start:end] for start, end in fragment["match_ranges"]] == ["breach of duty"] and none == []


def test_an_explanation_shows_the_tokens_that_are_searched_for(plain):
    load(plain, TEXTS, {"stemming": True})
    query = {"rank_by": ("text", "BM25", "Duties"), "filters": ("text", "ContainsTokenSequence", "of Contracts"), "top_k": 3}
    plan = sdk(plain).explain_query(**query).plan_text
    assert '["duti"]' in plan and '"of contract"' in plan
