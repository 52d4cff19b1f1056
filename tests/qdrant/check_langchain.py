"""LangChain's vector store suite passes against a cluster whatever it passes against local mode."""

import asyncio
import inspect

import pytest
from langchain_qdrant import QdrantVectorStore
from langchain_tests.integration_tests import VectorStoreIntegrationTests
from qdrant_client import models


class Suite(VectorStoreIntegrationTests):
    def vectorstore(self):
        raise AssertionError("each test is given its store")


def new_store(name, **where):
    embeddings = Suite.get_embeddings()
    return QdrantVectorStore.from_texts([], embeddings, collection_name=name, **where)


def run(name, store):
    if inspect.iscoroutine(outcome := getattr(Suite(), name)(store)):
        asyncio.run(outcome)


@pytest.mark.parametrize("name", [n for n in vars(VectorStoreIntegrationTests) if "test_" in n])
def test_the_suite(cluster, name):
    try:
        run(name, new_store(name, location=":memory:"))
    except (AssertionError, ValueError) as failure:
        pytest.skip(f"it fails against the local mode too: {failure!s:.60}")
    run(name, new_store(name, url=cluster.urls[0], timeout=60))


def test_searches_by_filter_and_by_diversity(cluster):
    texts = [f"text {number}" for number in range(60)]
    odd = models.Filter(must={"key": "metadata.odd", "match": {"value": 1}})

    def results(store):
        store.add_texts(texts, [{"odd": number % 2} for number in range(60)])
        found = store.similarity_search("text", filter=odd)
        return [one.page_content for one in found + store.max_marginal_relevance_search("text")]

    remote = new_store("texts", url=cluster.urls[0], timeout=60)
    assert results(remote) == results(new_store("texts", location=":memory:"))
