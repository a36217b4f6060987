"""What a page of search results needs: one fused hit for each document, and short highlights."""

import random
from collections import Counter

from wire import COSINE

SCHEMA = {"text": {"type": "string", "full_text_search": True}}


def test_a_limit_for_each_group_thins_the_fused_rows(namespace):
    draw = random.Random(1)
    words = ["rent", "notice", "lease", "term"]
    rows = [
        {"id": id, "vector": [draw.random(), 1], "doc": draw.choice([*"abcdefg", None]), "page": id % 2, "text": " ".join(draw.choices(words, k=5))}
        for id in range(100)
    ]
    namespace.write(upsert_rows=rows, schema=SCHEMA, **COSINE)
    queries = [
        {"rank_by": ["vector", "ANN", [1, 0]], "top_k": 30, "include_attributes": ["page"]},
        {"rank_by": ["text", "BM25", "rent"], "top_k": 30, "compute_attributes": {"why": ["Highlight", "text"]}},
    ]

    def fused(**rest):
        return namespace.try_query(queries=queries, rerank_by=["RRF"], **rest)

    everything = fused().ok()["results"][0]["rows"]
    for attributes, most, offset, total in [(["doc"], 1, 0, 20), (["doc"], 3, 4, 9), (["page", "doc"], 1, 2, 50), (["id"], 1, 0, 99)]:
        counts, expected = Counter(), []
        for row in everything:
            group = tuple(rows[row["id"]][name] for name in attributes)
            counts[group] += 1
            expected += [row] * (counts[group] <= most)
        limit = {"total": total, "per": {"attributes": attributes, "limit": most}}
        assert fused(limit=limit, offset=offset).ok()["results"][0]["rows"] == expected[offset:][:total]
    fused(limit={"total": 1, "per": {"attributes": ["absent"], "limit": 1}}).refused(400, saying="limit rows per `absent`")


def highlights(namespace, words, **options):
    why = ["Highlight", "text", {"fragment_by": "none", **options}]
    rows = namespace.query(rank_by=["text", "BM25", words], top_k=100, compute_attributes={"why": why})["rows"]
    return {row["id"]: row["why"][0] for row in rows}


def test_a_short_highlight_has_the_most_different_matches_and_whole_words(plain):
    text = "rent rent rent " + "filler " * 20 + "on notice the rent is due " + "filler " * 20
    plain.write(upsert_rows=[{"id": 1, "text": text}], schema=SCHEMA)
    for most, expected in [(2, "re"), (9, "rent rent"), (15, "notice the rent"), (30, "on notice the rent is due"), (999, text.strip())]:
        assert highlights(plain, "rent notice", max_chars=most) == {1: {"text": expected}}
    why = ["Highlight", "text", {"max_chars": 0}]
    plain.try_query(rank_by=["text", "BM25", "rent"], top_k=1, compute_attributes={"why": why}).refused(400, saying="max_chars")


def test_a_short_highlight_points_into_the_stored_text(plain):
    draw = random.Random(2)
    words = ["rent", "Kündigung", "a", "§", "契約書", "😀😀", "notwithstanding,", "\n"]
    texts = [" ".join([*draw.choices(words, k=draw.randrange(60)), "rent", *draw.choices(words[2:], k=9)]) for _ in range(60)]
    plain.write(upsert_rows=[{"id": id, "text": text} for id, text in enumerate(texts)], schema=SCHEMA)
    whole = highlights(plain, "rent kündigung", include_offsets="codepoints")
    for most in [1, 5, 12, 40, 150]:
        short = highlights(plain, "rent kündigung", include_offsets="codepoints", max_chars=most)
        for id, text in enumerate(texts):
            start, end = short[id]["fragment_range"]
            assert short[id]["text"] == text[start:end] == text[start:end].strip() and end - start <= most
            within = [[max(left, start), min(right, end)] for left, right in whole[id]["match_ranges"] if left < end and start < right]
            assert short[id]["match_ranges"] == within != []
