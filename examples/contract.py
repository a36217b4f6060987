"""Uploads a contract through one node and finds it at once through another.

Start a cluster with `cargo run --release -- dev`, then in another terminal:

    pip install turbopuffer
    export TURBOPUFFER_API_KEY=...    # the key that the cluster printed
    python3 examples/contract.py http://127.0.0.1:8080 http://127.0.0.1:8081

With one URL, such as that of `freshet serve`, it does both there.
"""

import re
import sys
import time
import uuid
import zlib

from turbopuffer import Turbopuffer

DIMENSIONS = 256
CLAUSES = [
    "The tenant shall pay rent monthly in advance, on the first day of each month.",
    "Either party may terminate this lease by giving ninety days of written notice.",
    "The landlord shall keep the roof, the walls and the heating in good repair.",
    "Any dispute arising from this lease shall be settled by arbitration in Geneva.",
]
QUESTION = "How much notice is needed to terminate?"


def embed(text):
    """Counts words into a fixed number of bins. A real application calls an embedding model here."""
    vector = [0.0] * DIMENSIONS
    for word in re.findall(r"\w+", text.lower()):
        vector[zlib.crc32(word.encode()) % DIMENSIONS] += 1
    return vector


def once() -> dict[str, str]:
    """Headers for one change, so that it takes effect once however often the SDK resends it."""
    return {"Idempotency-Key": str(uuid.uuid4())}


def main(upload_url, search_url):
    uploading = Turbopuffer(base_url=upload_url).namespace("contracts")
    searching = Turbopuffer(base_url=search_url).namespace("contracts")
    contract = f"lease-{time.time_ns()}"

    def search():
        return searching.query(
            rank_by=("vector", "ANN", embed(QUESTION)),
            filters=("contract", "Eq", contract),
            top_k=1,
            include_attributes=["text"],
        ).rows

    rows = [
        {"id": f"{contract}/{number}", "vector": embed(text), "contract": contract, "text": text}
        for number, text in enumerate(CLAUSES)
    ]
    uploading.write(upsert_rows=rows, distance_metric="cosine_distance", extra_headers=once())
    print(f"Uploaded {contract} through {upload_url}")

    # No waiting and no polling: an acknowledged write is in every later search.
    [clause] = search()
    print(f"Asked {search_url}: {QUESTION}\n  {clause['text']}")

    uploading.write(delete_by_filter=("contract", "Eq", contract), extra_headers=once())
    print(f"Deleted it; the same search now finds {len(search())} clauses")


if __name__ == "__main__":
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    main(sys.argv[1], sys.argv[-1])
