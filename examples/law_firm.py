"""Searches a folder of contracts by meaning and by wording at once, with one highlighted hit for each.

Start a cluster and set TURBOPUFFER_API_KEY as the README says, and then:

    pip install turbopuffer wordllama 'tokenizers<1'
    python3 examples/law_firm.py examples/contracts http://127.0.0.1:8080 http://127.0.0.1:8081

`wordllama` is a small embedding model that comes inside its package. Any other will do.
"""

import logging
import sys
import uuid
from pathlib import Path

import wordllama
from turbopuffer import Turbopuffer

MODEL = wordllama.WordLlama.load(cache_dir=Path(wordllama.__file__).parent, disable_download=True)
# Importing the model turns on a log line for every request.
logging.getLogger().setLevel(logging.WARNING)
SCHEMA = {"text": {"type": "string", "full_text_search": {"tokenizer": "legal", "stemming": True}}}
ONE_FOR_EACH_CONTRACT = {"total": 5, "per": {"attributes": ["contract"], "limit": 1}}
AMENDMENT = "The parties waive any claim under 15 USC 78j(b). All other terms stay in force."


def once() -> dict[str, str]:
    """Headers for one change, so that it takes effect once however often the SDK resends it."""
    return {"Idempotency-Key": str(uuid.uuid4())}


def upload(namespace, contract, text):
    """Replaces a contract's paragraphs with those of `text`, in one atomic write."""
    paragraphs = [each.strip() for each in text.split("\n\n") if each.strip()]
    rows = [
        {"id": f"{contract}/{number}", "contract": contract, "text": paragraph, "vector": vector.tolist()}
        for number, (paragraph, vector) in enumerate(zip(paragraphs, MODEL.embed(paragraphs)))
    ]
    old = ("contract", "Eq", contract)
    namespace.write(
        delete_by_filter=old, upsert_rows=rows, schema=SCHEMA, distance_metric="cosine_distance", extra_headers=once()
    )


def search(namespace, question, phrase):
    """The best paragraph of each contract, by what `question` means and by having `phrase`."""
    has_phrase = lambda attribute: (attribute, "ContainsTokenSequence", phrase)
    wording = lambda attribute: ("Sum", [("Product", 10, has_phrase(attribute)), (attribute, "BM25", phrase)])
    options = {"rank_fragments_by": wording("$fragment"), "fragment_limit": 1, "include_offsets": "codepoints"}
    shared = {
        "limit": ONE_FOR_EACH_CONTRACT,
        "include_attributes": ["contract", "text"],
        "compute_attributes": {"highlights": ("Highlight", "text", options)},
    }
    by_meaning = {"rank_by": ("vector", "ANN", MODEL.embed([question])[0].tolist())}
    queries = [by_meaning | shared, {"rank_by": wording("text")} | shared]
    [fused] = namespace.multi_query(queries=queries, rerank_by=("RRF",)).results
    # The two queries may have chosen different paragraphs of one contract. The better comes first.
    best = {}
    for row in fused.rows:
        best.setdefault(row["contract"], row)
    return list(best.values())


def show(namespace, question, phrase):
    print(f'\n{question} With the words "{phrase}":')
    for row in search(namespace, question, phrase):
        text = row["text"]
        for fragment in row["highlights"]:
            for start, end in reversed(fragment["match_ranges"]):
                text = f"{text[:start]}[{text[start:end]}]{text[end:]}"
        print(f"  {row['contract']}: {text}")


def main(folder, upload_url, search_url):
    uploading = Turbopuffer(base_url=upload_url).namespace("law-firm")
    searching = Turbopuffer(base_url=search_url).namespace("law-firm")
    for path in sorted(Path(folder).glob("*.txt")):
        upload(uploading, path.stem, path.read_text(encoding="utf-8"))
    show(searching, "How can a party cancel the agreement?", "written notice")

    # No waiting and no polling: an acknowledged write is in every later search, through any node.
    upload(uploading, "amendment", AMENDMENT)
    show(searching, "Is there a claim for securities fraud?", "15 U.S.C. § 78j(b)")
    uploading.delete_all(extra_headers=once())


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    main(*sys.argv[1:])
