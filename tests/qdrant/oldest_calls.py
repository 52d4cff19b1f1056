"""Makes the calls of Qdrant's oldest supported client, on a cluster and in its own local mode.

Its arguments are the cluster's URL and a protocol. It fails at the first reply that differs.
"""

import sys
from typing import Any
from urllib.parse import urlsplit

from qdrant_client import QdrantClient, models

url, protocol = sys.argv[1:]
remote = QdrantClient(url, grpc_port=urlsplit(url).port, prefer_grpc=protocol == "grpc", timeout=60)
clients, name = [remote, QdrantClient(":memory:")], f"oldest-{protocol}"


def plain(value: Any) -> Any:
    if isinstance(value, list | tuple):
        return list(map(plain, value))
    if hasattr(value, "model_dump"):
        return plain(value.model_dump(exclude={"version"}))
    if isinstance(value, dict):
        return {key: plain(member) for key, member in value.items() if member is not None}
    return value


def each(call: str, *args: Any, **options: Any) -> list[Any]:
    return [plain(getattr(client, call)(name, *args, **options)) for client in clients]


def same(call: str, *args: Any, **options: Any) -> None:
    found, expected = each(call, *args, **options)
    assert found == expected, (call, found, expected)


def terms(*indices: int) -> models.SparseVector:
    return models.SparseVector(indices=list(indices), values=[float(it) for it in indices])


params, ids, whole = models.VectorParams(size=2, distance="Dot"), [1, 2, 3], {"with_vectors": True}
each("create_collection", params)
each("upsert", models.Batch(ids=ids, vectors=[[id, 2] for id in ids], payloads=[{"a": 1}] * 3))
same("retrieve", ids, **whole)
same("scroll", **whole)
same("search", [1, 0], **whole)
same("recommend", [1, [3, 0]], **whole)
same("search_groups", [1, 0], group_by="a", **whole)
each("delete_collection")

each("create_collection", {"photo": params}, {"words": models.SparseVectorParams()})
vectors = [{"photo": [id, 2], "words": terms(*range(1, id))} for id in ids]
points = [{"id": id, "vector": vectors[id - 1], "payload": {"a": id}} for id in ids]
each("upsert", [models.PointStruct(**point) for point in points])
same("retrieve", ids, **whole)
queries = [models.NamedVector(name="photo", vector=[1, 0])]
queries += [models.NamedSparseVector(name="words", vector=it) for it in (terms(1, 2), terms())]
for query in queries:
    same("search", query, **whole)
same("search_groups", queries[0], group_by="a", **whole)
batch = [models.SearchRequest(vector=query, limit=2, with_payload=True) for query in queries]
same("search_batch", batch)
each("update_vectors", [models.PointVectors(id=3, vector={"photo": [5, 5], "words": terms()})])
same("scroll", **whole)
same("count")
each("delete_collection")
