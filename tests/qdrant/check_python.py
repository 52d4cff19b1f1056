"""Qdrant's Python client gets from a cluster what it gets from its own exact local mode."""

import signal
import ssl
from functools import partial

import httpx
import pytest
from qdrant_client import QdrantClient, models
from qdrant_client.common.version_check import get_server_version
from shop import (
    FILTERS,
    IDS,
    OTHER,
    PROTOCOLS,
    QUERY,
    as_sent,
    assert_same,
    connect,
    points,
    refusal_of,
)

from harness import Cluster, random_vectors

pytestmark = pytest.mark.filterwarnings(
    "ignore:Payload indexes have no effect", "ignore:Local mode"
)


@pytest.fixture(scope="module", params=PROTOCOLS)
def protocol(request):
    return request.param


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, protocol):
    with Cluster(tmp_path_factory.mktemp(protocol), 3) as cluster:
        yield cluster


class Both:
    """Makes each call of the cluster and of the local mode, and compares the replies."""

    def __init__(self, url, protocol, name, distance):
        self.name, self.protocol, self.remote = name, protocol, connect(url, protocol)
        self.clients = [self.remote, QdrantClient(":memory:")]
        self.same("create_collection", models.VectorParams(size=8, distance=distance))
        self.change("upsert", [models.PointStruct(**point) for point in points()])

    def each(self, call, *args, **kwargs):
        return [getattr(client, call)(self.name, *args, **kwargs) for client in self.clients]

    def same(self, call, *args, **kwargs):
        found, expected = self.each(call, *args, **kwargs)
        assert_same(*as_sent([found, expected], self.protocol))
        return found

    def change(self, call, *args, **kwargs):
        self.each(call, *args, **kwargs)
        self.scroll_all(limit=1000, with_vectors=True)

    def scroll_all(self, **options):
        """UUIDs come in another order."""

        def scroll(client, offset=None):
            page, offset = client.scroll(self.name, offset=offset, **options)
            return page + ([] if offset is None else scroll(client, offset))

        both = [sorted(scroll(one), key=lambda point: str(point.id)) for one in self.clients]
        assert_same(*as_sent(both, self.protocol))


@pytest.mark.parametrize("distance", ["Cosine", "Euclid", "Dot"])
def test_every_kind_of_query(cluster, protocol, distance):
    both = Both(cluster.urls[0], protocol, distance, distance)
    hits = both.same("query_points", QUERY, with_vectors=True).points
    both.same("query_points", QUERY, score_threshold=(hits[4].score + hits[5].score) / 2)
    both.same("query_points", QUERY, limit=5, offset=7, with_payload=False, using="")
    both.same("query_points", QUERY, limit=50, search_params=models.SearchParams(exact=True))
    both.same("query_points", 7, with_payload=["price", "maker.name", "sizes[].eu"])
    excluded = models.PayloadSelectorExclude(exclude=["tags", "maker.since"])
    both.same("query_points", IDS[-1], with_payload=excluded)
    mmr = models.Mmr(diversity=0.6, candidates_limit=40)
    both.same("query_points", models.NearestQuery(nearest=QUERY, mmr=mmr), offset=1)
    examples = models.RecommendInput(positive=[1, IDS[-2], OTHER], negative=[9])
    both.same("query_points", models.RecommendQuery(recommend=examples))
    both.same("query_batch_points", [models.QueryRequest(query=one) for one in (QUERY, OTHER, 3)])
    both.same("query_points_groups", "maker.name", QUERY, limit=8, group_size=2)


def test_filters_with_and_without_indexes(cluster, protocol):
    both = Both(cluster.urls[1], protocol, "filters", "Euclid")
    declared = {"price": "float", "tags": "keyword", "stock": "bool", "sizes[].eu": "integer"}
    for indexes in [{}, declared]:
        for field, schema in indexes.items():
            both.each("create_payload_index", field, schema)
        for wanted in map(models.Filter.model_validate, FILTERS):
            assert both.same("query_points", QUERY, query_filter=wanted).points
            both.same("count", wanted)
            both.scroll_all(scroll_filter=wanted, limit=60, with_payload=False)
    both.each("delete_payload_index", "sizes[].eu")
    info = both.remote.get_collection("filters")
    assert (info.points_count, set(info.payload_schema)) == (300, {"price", "tags", "stock"})


def test_a_collection_is_migrated_out_of_trellis(cluster, protocol):
    both, copy = Both(cluster.urls[0], protocol, "migrated", "Dot"), QdrantClient(":memory:")
    both.remote.migrate(copy, ["migrated"])
    assert copy.count("migrated").count == len(IDS)
    config = both.remote.get_collection("migrated").config
    assert config.hnsw_config.ef_construct >= 4
    assert config.optimizer_config.vacuum_min_vector_number >= 100


def test_every_kind_of_write(cluster, protocol):
    both = Both(cluster.urls[2], protocol, "writes", "Cosine")
    first, second = map(models.Filter.model_validate, FILTERS[:2])
    ids = [2**64 - 1, IDS[-1].replace("-", "")]
    both.change("upsert", models.Batch(ids=ids, vectors=[QUERY, OTHER], payloads=[{"a": 1}, {}]))
    both.same("retrieve", [5, *ids, 12345], with_vectors=True)
    both.change("set_payload", {"price": 1, "new": [2]}, [1, 49, IDS[-2]])
    both.change("set_payload", {"sale": True}, first)
    both.change("overwrite_payload", {"only": 1}, [2, 3])
    both.change("delete_payload", ["title", "absent"], second)
    both.change("clear_payload", [4])
    both.change("delete", [5, 12345, IDS[-3]])
    operations = [
        models.UpsertOperation(upsert={"points": [{"id": 500, "vector": QUERY}]}),
        models.SetPayloadOperation(set_payload={"payload": {"b": 2}, "points": [500]}),
        models.DeleteOperation(delete={"filter": second}),
    ]
    both.change("batch_update_points", operations)
    both.change("delete", models.Filter())
    assert both.same("count").count == 0
    both.change("upload_collection", random_vectors(100), ids=range(100))
    both.same("scroll", offset=17, limit=5)
    both.same("query_points", offset=3, limit=5)


def test_collections_and_aliases(cluster, protocol):
    both = Both(cluster.urls[0], protocol, "blue", "Dot")
    for actions in [
        [models.CreateAliasOperation(create_alias={"collection_name": "blue", "alias_name": "a"})],
        [models.RenameAliasOperation(rename_alias={"old_alias_name": "a", "new_alias_name": "b"})],
    ]:
        assert all(client.update_collection_aliases(actions) for client in both.clients)
        assert len(both.same("get_collection_aliases").aliases) == 1
    assert_same(*(client.query_points("b", QUERY) for client in both.clients))
    assert "blue" in [one.name for one in both.remote.get_collections().collections]
    assert both.same("collection_exists") and both.same("delete_collection")
    assert not both.same("collection_exists") and not both.remote.delete_collection("blue")
    assert both.remote.get_aliases().aliases == []
    agent = {"User-Agent": "python-client/1.21.0"}
    assert get_server_version(cluster.urls[0], agent, None, 60) == both.remote.info().version


def test_what_is_not_supported_says_so_and_changes_nothing(cluster, protocol):
    both = Both(cluster.urls[0], protocol, "refusals", "Euclid")
    client, params = both.remote, models.VectorParams(size=8, distance="Dot")
    sparse = models.SparseVector(indices=[1], values=[1.0])
    for call in [
        lambda c: client.create_collection("l1", models.VectorParams(size=8, distance="Manhattan")),
        lambda c: client.create_payload_index(
            c, "title", models.TextIndexParams(type="text", tokenizer="prefix")
        ),
        lambda c: client.create_snapshot(c),
        lambda c: client.query_points(c, [QUERY, OTHER]),
        lambda c: client.query_points(c, models.SampleQuery(sample="random")),
        lambda c: client.set_payload(c, {"price": None}, [1]),
        lambda c: client.set_payload(c, {"name": "x"}, [1], key="sizes[0]"),
    ]:
        status, message = refusal_of(partial(call, "refusals"))
        assert status == 400 and "not supported" in message
    for status, call in [
        (404, lambda: client.set_payload("refusals", {"a": 1}, [1, 12345])),
        (400, lambda: client.facet("refusals", "seller")),
        (400, lambda: client.scroll("refusals", order_by="price")),
        (404, lambda: client.query_points("absent", QUERY)),
        (400, lambda: client.upsert("refusals", [models.PointStruct(id="7", vector=QUERY)])),
        (400, lambda: client.upsert("refusals", [models.PointStruct(id=7, vector=[1.0])])),
        (400, lambda: client.query_points("refusals", sparse)),
        (400, lambda: client.query_points("refusals", QUERY, using="text")),
        (400, lambda: client.upsert("refusals", [models.PointStruct(id=1, vector={"a": QUERY})])),
        (400, lambda: client.delete("refusals", [8, "7"])),
        (400, lambda: client.retrieve("refusals", ["7"])),
        (409, lambda: client.create_collection("refusals", params)),
    ]:
        assert refusal_of(call)[0] == status
    both.scroll_all(limit=1000, with_vectors=True)


@pytest.mark.parametrize("kind", ["keyword", "integer", "float", "uuid", "datetime", "text"])
def test_an_index_with_nested_is_refused(cluster, kind):
    with httpx.Client(base_url=f"{cluster.urls[0]}/collections", trust_env=False) as http:
        http.put(f"nested-{kind}", json={"vectors": {"size": 2, "distance": "Dot"}})
        index = {"field_name": "items[].a", "field_schema": {"type": kind, "nested": "items"}}
        reply = http.put(f"nested-{kind}/index", json=index)
        http.delete(f"nested-{kind}")
    assert reply.status_code == 400 and "not supported" in reply.text


def test_a_key_is_taken_from_qdrants_header(secured):
    tls = ssl.create_default_context(cafile=secured.ca)

    def status(method, path, key):
        with httpx.Client(verify=tls, headers={"api-key": key}) as http:
            return http.request(method, secured.urls[0] + path).status_code

    assert status("GET", "/collections", secured.api_key) == 200
    assert status("GET", "/collections", "another") == 401


def test_a_partial_reply_and_an_unsaved_write_are_errors(tmp_path, protocol):
    with Cluster(tmp_path, 3) as cluster:
        client = Both(cluster.urls[0], protocol, "c", "Euclid").remote
        cluster.signal(1, signal.SIGKILL)
        cluster.signal(2, signal.SIGKILL)
        for call in [
            lambda: client.upsert("c", [models.PointStruct(id=1, vector=QUERY)]),
            lambda: client.query_points("c", QUERY),
            lambda: client.count("c", models.Filter.model_validate(FILTERS[0])),
        ]:
            assert refusal_of(call)[0] in (503, 504)
