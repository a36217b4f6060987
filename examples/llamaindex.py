"""A vector store for LlamaIndex, which has none of its own for this API. Copy the classes into your program.

    pip install turbopuffer llama-index-core
    TURBOPUFFER_API_KEY=KEY python examples/llamaindex.py http://127.0.0.1:8080

It keeps each node's text and metadata, so an index needs no other storage. Metadata becomes attributes to filter on,
of which `id` and `vector` get the prefix `metadata_`.
"""

import sys
from collections.abc import Sequence
from typing import Any

from llama_index.core import Document, MockEmbedding, VectorStoreIndex
from llama_index.core.retrievers import VectorIndexRetriever
from llama_index.core.schema import BaseNode
from llama_index.core.vector_stores.types import (
    BasePydanticVectorStore,
    MetadataFilter,
    MetadataFilters,
    VectorStoreQuery,
    VectorStoreQueryResult,
)
from llama_index.core.vector_stores.utils import metadata_dict_to_node, node_to_metadata_dict
from turbopuffer import NotFoundError, Turbopuffer

OPERATORS = {"==": "Eq", "!=": "NotEq", "<": "Lt", "<=": "Lte", ">": "Gt", ">=": "Gte"} | {
    "in": "In",
    "nin": "NotIn",
    "contains": "Contains",
    "any": "ContainsAny",
}


def attribute(key: str) -> str:
    return f"metadata_{key}" if key in ("id", "vector") else key


def translated(filters: MetadataFilters | MetadataFilter) -> Any:
    if isinstance(filters, MetadataFilter):
        if filters.operator not in OPERATORS:
            raise NotImplementedError(f"the operator {filters.operator}")
        name = attribute(filters.key)
        test = (name, OPERATORS[filters.operator], filters.value)
        # A missing value is less than any other here, but matches no comparison in LlamaIndex.
        return ("And", [test, (name, "NotEq", None)]) if filters.operator in ("<", "<=") else test
    parts = [translated(part) for part in filters.filters]
    return ("Not", ("Or", parts)) if filters.condition == "not" else ("Or" if filters.condition == "or" else "And", parts)


class FreshetStore(BasePydanticVectorStore):  # type: ignore[misc]
    """One namespace, searched by vector."""

    namespace: Any
    stores_text: bool = True

    @property
    def client(self) -> Any:
        return self.namespace

    def add(self, nodes: Sequence[BaseNode], **_: Any) -> list[str]:
        rows = [
            {attribute(key): value for key, value in node_to_metadata_dict(node).items()}
            | {"id": node.node_id, "vector": node.get_embedding()}
            for node in nodes
        ]
        if rows:
            schema = {"_node_content": {"type": "string", "filterable": False}}
            self.namespace.write(upsert_rows=rows, schema=schema, distance_metric="cosine_distance")
        return [node.node_id for node in nodes]

    def delete(self, ref_doc_id: str, **_: Any) -> None:
        if self.namespace.exists():
            self.namespace.write(delete_by_filter=("ref_doc_id", "Eq", ref_doc_id))

    def query(self, query: VectorStoreQuery, **_: Any) -> VectorStoreQueryResult:
        if query.mode != "default":
            raise NotImplementedError(f"the mode {query.mode}")
        filters = [translated(query.filters)] if query.filters else []
        filters += [(name, "In", ids) for name, ids in [("ref_doc_id", query.doc_ids), ("id", query.node_ids)] if ids]
        try:
            rows = self.namespace.query(
                rank_by=("vector", "ANN", query.query_embedding),
                limit=query.similarity_top_k,
                filters=("And", filters),
                include_attributes=["_node_content", "_node_type"],
                extra_body={"unknown_attributes": "null"},
            ).rows
        except NotFoundError:
            rows = []
        nodes = [metadata_dict_to_node(row.to_dict()) for row in rows]
        return VectorStoreQueryResult(nodes, [1 - row["$dist"] for row in rows], [row.id for row in rows])


class FreshetIndex(VectorStoreIndex):  # type: ignore[misc]
    """Searches the whole store. Once it is given an image or an index node, a plain index searches only those."""

    def as_retriever(self, **options: Any) -> VectorIndexRetriever:
        return VectorIndexRetriever(self, callback_manager=self._callback_manager, object_map=self._object_map, **options)


if __name__ == "__main__":
    store = FreshetStore(namespace=Turbopuffer(base_url=sys.argv[1]).namespace("llamaindex-notes"))
    # Put your own model in the place of this one.
    index = FreshetIndex.from_vector_store(store, embed_model=MockEmbedding(embed_dim=8))
    index.insert(Document(text="Rent is due monthly.", id_="new", metadata={"year": 2024}))
    index.insert(Document(text="Rent is due weekly.", id_="old", metadata={"year": 1998}))
    recent = MetadataFilters(filters=[MetadataFilter(key="year", operator=">=", value=2000)])
    print("Since 2000:", *(found.text for found in index.as_retriever(filters=recent).retrieve("rent")))
    index.delete_ref_doc("new")
    print("Left:", *(found.text for found in index.as_retriever().retrieve("rent")))
    index.delete_ref_doc("old")
