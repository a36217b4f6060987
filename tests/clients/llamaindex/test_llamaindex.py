"""The store in examples/llamaindex.py, under LlamaIndex itself."""

import os
import runpy
import subprocess
import sys
import uuid
from pathlib import Path

from llama_index.core import Document, MockEmbedding
from llama_index.core.schema import ImageDocument, TextNode
from llama_index.core.vector_stores.types import MetadataFilter, MetadataFilters, VectorStoreQuery
from turbopuffer import Turbopuffer

EXAMPLE = str(Path(__file__).parents[3] / "examples/llamaindex.py")
URL = os.environ["FRESHET_URLS"].split(",")[0]


def test_the_example_filters_and_deletes_documents():
    printed = subprocess.check_output([sys.executable, EXAMPLE, URL], text=True, timeout=600)
    assert printed == "Since 2000: Rent is due monthly.\nLeft: Rent is due weekly.\n"


def test_nodes_come_back_whole_and_nearest_first():
    store = runpy.run_path(EXAMPLE)["FreshetStore"](namespace=Turbopuffer(base_url=URL).namespace(uuid.uuid4().hex))

    def search(**options):
        return store.query(VectorStoreQuery(query_embedding=[1, 0], similarity_top_k=9, **options))

    assert search().ids == []
    metadata = [{"year": year, "source": {"pages": [year % 10]}} for year in (2000, 2001, 2002)]
    store.add([TextNode(id_=id, text=id * 9000, embedding=[n, 1], metadata=metadata[n]) for n, id in enumerate("abc")])
    found = search()
    assert (found.ids, found.similarities[2]) == (["c", "b", "a"], 0)
    assert [(node.text, node.metadata) for node in found.nodes[2:]] == [("a" * 9000, metadata[0])]
    assert search(node_ids=["a", "b"]).ids == ["b", "a"]
    parts = [MetadataFilter(key="year", value=2000), MetadataFilter(key="year", operator="in", value=[2000, 2001])]
    for condition, ids in [("and", ["a"]), ("or", ["b", "a"]), ("not", ["c"])]:
        assert search(filters=MetadataFilters(filters=parts, condition=condition)).ids == ids


def test_filters_mean_what_they_do_in_llamaindex():
    store = runpy.run_path(EXAMPLE)["FreshetStore"](namespace=Turbopuffer(base_url=URL).namespace(uuid.uuid4().hex))
    store.delete("never added")
    store.add([TextNode(id_="a", embedding=[1, 1], metadata={"year": 1990, "id": "7"}), TextNode(id_="b", embedding=[1, 0])])
    for key, operator, value, ids in [("year", "<", 2000, ["a"]), ("id", "==", "7", ["a"]), ("court", "==", "high", [])]:
        filters = MetadataFilters(filters=[MetadataFilter(key=key, operator=operator, value=value)])
        assert store.query(VectorStoreQuery(query_embedding=[1, 0], similarity_top_k=9, filters=filters)).ids == ids


def test_an_image_hides_no_text():
    example = runpy.run_path(EXAMPLE)
    store = example["FreshetStore"](namespace=Turbopuffer(base_url=URL).namespace(uuid.uuid4().hex))
    index = example["FreshetIndex"].from_vector_store(store, embed_model=MockEmbedding(embed_dim=8))
    index.insert(Document(text="lease"))
    index.insert(ImageDocument(text="scan"))
    assert sorted(found.text for found in index.as_retriever(similarity_top_k=9).retrieve("rent")) == ["lease", "scan"]
