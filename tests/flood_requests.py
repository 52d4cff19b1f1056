"""The data and the largest requests with which `floods.py` drives a server."""

import json
import struct
from collections.abc import Iterator

# The method, or GRPC, with the path and the body.
Request = tuple[str, str, bytes | None]

SETTINGS = {
    "other": {"dim": 2},
    "texts": {"dim": 2},
    "wide": {"dim": 4096},
    "many": {"dim": 2, "id_type": "string", "fields": {"shop": "integer"}},
}
TEXTS, MANY = 300, 10_000
TEXT = {"text": "word " * 12_000}
DEADLINE_MS = 3000


def post(name: str, verb: str, **body: object) -> Request:
    return "POST", f"/v1/collections/{name}/{verb}", compact(body)


def qdrant(name: str, verb: str, method: str = "POST", **body: object) -> Request:
    return method, f"/collections/{name}/points{verb}?timeout={DEADLINE_MS // 1000}", compact(body)


def compact(value: object) -> bytes:
    return json.dumps(value, separators=(",", ":")).encode()


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def message(*fields: tuple[int, int | bytes]) -> bytes:
    """Protobuf, from the numbers of fields and their values."""
    return b"".join(
        varint(tag << 3) + varint(value)
        if isinstance(value, int)
        else varint(tag << 3 | 2) + varint(len(value)) + value
        for tag, value in fields
    )


def rpc(call: str, name: str, *fields: tuple[int, int | bytes]) -> Request:
    return "GRPC", call, message((1, name.encode()), *fields)


def long_id(number: int) -> str:
    return f"{number:090}"


def wide(count: int) -> list[dict]:
    return [{"id": n, "vector": [n % 9, n % 7] * 2048} for n in range(count)]


def texts(count: int) -> list[dict]:
    return [{"id": n, "vector": [n, 0], "payload": TEXT | {"shop": n}} for n in range(count)]


def many(padding: int = 0) -> list[dict]:
    return [
        {
            "id": long_id(n),
            "vector": [n % 100, n // 100],
            "payload": {"shop": n, "t": "x" * padding},
        }
        for n in range(MANY)
    ]


def floats(vector: list[float]) -> bytes:
    return struct.pack(f"<{len(vector)}f", *vector)


def stored_points() -> Iterator[Request]:
    other = [{"id": n, "vector": [n, 0]} for n in range(100)]
    for name, points, step in [
        ("other", other, 100),
        ("texts", texts(TEXTS), 20),
        ("wide", wide(50), 50),
        ("many", many(800), 500),
    ]:
        for first in range(0, len(points), step):
            yield post(name, "upsert", points=points[first : first + step])


def requests() -> Iterator[tuple[str, Request]]:
    yield from reads()
    yield from writes()
    for path in ["/v1/collections", "/v1/collections/many", "/v1/aliases", "/v1/cluster"]:
        yield path, ("GET", path, None)
    for path in ["/v1/slow-log", "/metrics", "/openapi.json", "/readyz", "/collections/many"]:
        yield path, ("GET", path, None)
    for call in ["ListCollections", "GetCluster", "GetUsage", "GetSlowLog", "GetTimes"]:
        yield f"grpc {call}", ("GRPC", call, b"")
    for call in ["GetRoutes", "Check"]:
        yield f"grpc {call}", rpc(call, "many")
    fields = {f"{n:060}": "keyword" for n in range(32)}
    yield "create", ("PUT", "/v1/collections/new", compact({"dim": 4096, "fields": fields}))
    yield "declare", ("PATCH", "/v1/collections/texts", compact({"fields": fields}))
    yield "alias", ("PUT", "/v1/aliases/a", compact({"collection": "many"}))
    yield "drop", ("DELETE", "/v1/collections/many", None)


def reads() -> Iterator[tuple[str, Request]]:
    patient = {"deadline_ms": DEADLINE_MS}
    near = {"vector": [0, 0], "with_payload": True, **patient}
    words = " ".join(f"w{n}" for n in range(9000))
    by_text = {"must_not": {"key": "text", "match": {"text_any": words}}}
    by_ids = {"must": {"has_id": list(range(10_000))}}
    ids = [long_id(n) for n in range(MANY)]
    yield "search payloads", post("texts", "search", k=130, **near)
    yield "search beam", post("many", "search", k=1000, beam=4096, **near)
    yield "search exact", post("many", "search", k=1000, exact=True, **near)
    yield "search text", post("texts", "search", k=100, filter=by_text, **near)
    yield "search ids", post("texts", "search", k=100, filter=by_ids, **near)
    yield "search groups", post("many", "search", k=1000, group_by="shop", **near)
    for name, count, k in [("many", 1000, 10), ("many", 1000, 100), ("texts", 1000, 100)]:
        yield f"batch {name} {k}", post(name, "search/batch", searches=[{"k": k, **near}] * count)
        one = message((2, floats([0, 0])), (3, k), (4, DEADLINE_MS), (8, 1))
        yield f"grpc batch {name} {k}", rpc("BatchSearch", name, *[(2, one)] * count)
        one = message((2, floats([0, 0])), (3, k), (4, 1000 * DEADLINE_MS), (8, 1))
        yield f"grpc stream {name} {k}", rpc("SearchStream", name, *[(2, one)] * count)
        query = {"query": [0, 0], "limit": k, "with_payload": True}
        yield f"qdrant batch {name} {k}", qdrant(name, "/query/batch", searches=[query] * count)
    for name, listed in [("texts", list(range(130))), ("wide", [1] * 2048), ("many", ids[:9000])]:
        yield f"get {name}", post(name, "get", ids=listed)
        fields = [(3, id.encode()) if name == "many" else (2, id) for id in listed]
        yield f"grpc get {name}", rpc("Get", name, *fields)
        yield f"qdrant get {name}", qdrant(name, "", ids=listed, with_vector=True)
    for name in ["texts", "many"]:
        yield f"scroll {name}", post(name, "scroll", limit=1000, **patient)
        yield f"grpc scroll {name}", rpc("Scroll", name, (4, 1000), (5, DEADLINE_MS))
        yield f"qdrant scroll {name}", qdrant(name, "/scroll", limit=10_000)
    yield "ids", post("many", "ids")
    yield "grpc ids", rpc("ListIds", "many", (4, b""))
    yield "count", post("texts", "count", filter=by_text, **patient)
    yield "grpc count", rpc("Count", "texts", (2, compact(by_text)), (3, DEADLINE_MS))
    yield "qdrant count", qdrant("texts", "/count", filter=by_text)
    groups = {"group_by": "shop", "limit": 100, "group_size": 10, "with_payload": True}
    yield "qdrant groups", qdrant("texts", "/query/groups", query=[0, 0], **groups)
    yield "check", post("many", "check")


def writes() -> Iterator[tuple[str, Request]]:
    def encoded(point: dict) -> bytes:
        id = (1, point["id"]) if isinstance(point["id"], int) else (3, point["id"].encode())
        return message(id, (2, floats(point["vector"])), (4, compact(point.get("payload", {}))))

    for name, size, points in [
        ("wide", "large", wide(2000)),
        ("wide", "medium", wide(350)),
        ("texts", "large", texts(550)),
        ("texts", "medium", texts(90)),
        ("many", "large", many(3000)),
        ("many", "medium", many()),
    ]:
        yield f"upsert {name} {size}", post(name, "upsert", points=points)
        yield f"grpc upsert {name} {size}", rpc("Upsert", name, *[(2, encoded(p)) for p in points])
        if name == "many":
            points = [point | {"id": n} for n, point in enumerate(points)]
        yield f"qdrant upsert {name} {size}", qdrant(name, "", "PUT", points=points)
    for size, count, change in [("large", 550, TEXT), ("small", 10_000, {"seen": True})]:
        changes = [{"id": n, "set": change} for n in range(count)]
        yield f"payload {size}", post("texts", "payload", points=changes)
        fields = [(2, message((1, n), (3, compact(change)))) for n in range(count)]
        yield f"grpc payload {size}", rpc("SetPayload", "texts", *fields)
    ids, every = [long_id(n) for n in range(MANY)], {"must": {"key": "shop", "range": {"gte": 0}}}
    yield "qdrant payload ids", qdrant("many", "/payload", points=ids[:9000], payload=TEXT)
    yield "qdrant payload filter", qdrant("many", "/payload", filter=every, payload=TEXT)
    yield "delete", post("many", "delete", ids=ids)
    yield "grpc delete", rpc("Delete", "many", *[(3, id.encode()) for id in ids])
    yield "delete filter", post("many", "delete-by-filter", filter=every, deadline_ms=DEADLINE_MS)
    yield "grpc delete filter", rpc("DeleteByFilter", "many", (2, compact(every)), (3, DEADLINE_MS))
    deletes = [{"delete": {"points": [7] * 10_000}}] * 1500
    yield "qdrant operations", qdrant("texts", "/batch", operations=deletes)
