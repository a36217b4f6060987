"""LangChain's standard vector store tests, on its turbopuffer store. Both are unmodified."""

import os
import random
import uuid

import pytest
from langchain_tests.integration_tests import vectorstores
from langchain_turbopuffer import TurbopufferVectorStore
from turbopuffer import Turbopuffer


class TestStore(vectorstores.VectorStoreIntegrationTests):
    @pytest.fixture
    def vectorstore(self):
        client = Turbopuffer(base_url=random.choice(os.environ["FRESHET_URLS"].split(",")))
        namespace = client.namespace(f"langchain-{uuid.uuid4().hex}")
        # The store expects an empty namespace to answer, so it has to exist.
        vector = {"type": f"[{vectorstores.EMBEDDING_SIZE}]f32", "ann": True}
        namespace.write(
            schema={"id": "string", "vector": vector},
            distance_metric="cosine_distance",
            extra_body={"create_namespace": True},
        )
        store = TurbopufferVectorStore(namespace=namespace, embedding=self.get_embeddings())
        yield store
        store.delete()
