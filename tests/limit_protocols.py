"""Spells a call of `limit_calls.py` in each protocol, with as many items as fit in its body."""

import struct
from collections.abc import Callable
from typing import Any

from flood_requests import DEADLINE_MS, Request, compact, floats, message, post, qdrant, rpc, varint
from limit_calls import Call, Json, payload

Field = tuple[int, int | bytes]
Protocol = Callable[[Call, int], Request]
TIMEOUT_S = DEADLINE_MS // 1000


def fitted(protocol: Protocol, call: Call) -> Request:
    is_batch = call.verb == "search" and "searches" in call.sizes
    most_bytes = (32 if call.verb in ("upsert", "payload") else 4 if is_batch else 1) << 20
    two, three = (len(protocol(call, count)[2] or b"") for count in (2, 3))
    return protocol(call, min(call.items(), (most_bytes - two) // (three - two + 8)))


def own_search(call: Call) -> Json:
    search = {"vector": call.on.vector(0), "k": call.hits(), "with_payload": True}
    search |= {"using": call.on.names[-1]} if call.on.named else {}
    return search | own_reading(call) | ({"group_by": "n"} if call.size("groups") else {})


def own_reading(call: Call) -> Json:
    return {"deadline_ms": DEADLINE_MS} | ({"filter": it} if (it := call.filter()) else {})


def http(call: Call, count: int) -> Request:
    name, verb, ids, given = call.on.name, call.verb, call.ids(count), payload(call.sizes)
    match verb:
        case "search" if call.size("searches"):
            return post(name, "search/batch", searches=[own_search(call)] * count)
        case "search":
            return post(name, verb, **own_search(call))
        case "scroll" | "facet":
            field = {"field": "items"} if verb == "facet" else {}
            return post(name, verb, limit=call.size("limit", 100), **field, **own_reading(call))
        case "delete-by-filter":
            return post(name, verb, **own_reading(call))
        case "get" | "delete":
            return post(name, verb, ids=ids)
        case "payload":
            return post(name, verb, points=[{"id": id, "set": given} for id in ids])
    member = "vectors" if call.on.named else "vector"
    points = [{"id": id, member: vectors(call, id), "payload": given} for id in ids]
    return post(name, verb, points=points)


def vectors(call: Call, id: int) -> Json | list[int]:
    return dict.fromkeys(call.on.names, call.on.vector(id)) or call.on.vector(id)


def grpc(call: Call, count: int) -> Request:
    name, ids, given = call.on.name, call.ids(count), compact(payload(call.sizes))
    filter, limit = call.filter(), call.size("limit", 100)

    def filtered(tag: int) -> list[Field]:
        return [(tag, compact(filter))] if filter else []

    def point(id: int) -> bytes:
        vector = floats(call.on.vector(id))
        named = [(7, entry(name, message((1, vector)))) for name in call.on.names]
        return message((1, id), (4, given), *(named or [(2, vector)]))

    match call.verb:
        case "search":
            search: list[Field] = [(2, floats(call.on.vector(0))), (3, call.hits()), (8, 1)]
            search += [(4, DEADLINE_MS), *filtered(9), *[(12, b"n")] * bool(call.size("groups"))]
            search += [(14, it.encode()) for it in call.on.names[-1:]]
            if call.size("searches"):
                return rpc("BatchSearch", name, *[(2, message(*search))] * count)
            return rpc("Search", name, *search)
        case "scroll":
            return rpc("Scroll", name, *filtered(2), (4, limit), (5, DEADLINE_MS))
        case "facet":
            return rpc("Facet", name, (2, b"items"), *filtered(3), (4, limit), (5, DEADLINE_MS))
        case "delete-by-filter":
            return rpc("DeleteByFilter", name, *filtered(2), (3, DEADLINE_MS))
        case "get" | "delete":
            return rpc(call.verb.title(), name, (2, b"".join(map(varint, ids))))
        case "payload":
            return rpc("SetPayload", name, *[(2, message((1, id), (3, given))) for id in ids])
    return rpc("Upsert", name, *[(2, point(id)) for id in ids])


def qdrants_rest(call: Call, count: int) -> Request:
    name, ids, given = call.on.name, call.ids(count), payload(call.sizes)
    filter, limit = call.filter(), call.size("limit", 100)
    wanted = {
        "with_payload": {"exclude": call.keys()} if call.keys() else True,
        "with_vector": True,
    }
    match call.verb:
        case "search":
            near = {"query": call.on.vector(0), "limit": call.hits()}
            near |= {"using": call.on.names[-1]} if call.on.named else {}
            query = near | wanted | {"filter": filter}
            query |= {"prefetch": [near] * it} if (it := call.size("prefetches")) else {}
            if call.size("searches"):
                return qdrant(name, "/query/batch", searches=[query] * count)
            if call.size("groups"):
                return qdrant(name, "/query/groups", group_by="n", group_size=1, **query)
            return qdrant(name, "/query", **query)
        case "scroll":
            return qdrant(name, "/scroll", filter=filter, limit=limit, **wanted)
        case "facet":
            facet = {"key": "items", "filter": filter, "limit": limit}
            return "POST", f"/collections/{name}/facet?timeout={TIMEOUT_S}", compact(facet)
        case "delete-by-filter":
            return qdrant(name, "/delete", filter=filter)
        case "get":
            return qdrant(name, "", ids=ids, **wanted)
        case "delete":
            return qdrant(name, "/delete", points=ids)
        case "payload":
            return qdrant(name, "/payload", points=ids, payload=given)
    points = [{"id": id, "vector": vectors(call, id), "payload": given} for id in ids]
    return qdrant(name, "", "PUT", points=points)


def qdrants_grpc(call: Call, count: int) -> Request:
    ids = [message((1, id)) for id in call.ids(count)]
    filter, limit = call.filter(), call.size("limit", 100)
    left_out = message(*[(1, key.encode()) for key in call.keys()])
    payloads, yes = message((3, left_out) if left_out else (1, 1)), message((1, 1))
    selected = message((1, message(*[(1, id) for id in ids])))
    given = message(*members(3, payload(call.sizes)))

    def send(method: str, timeout_tag: int, *fields: Field, more: bytes = b"") -> Request:
        body = message((1, call.on.name.encode()), (timeout_tag, TIMEOUT_S), *fields)
        return "GRPC", f"/qdrant.Points/{method}", body + more

    def filtered(tag: int) -> list[Field]:
        return [(tag, qdrants_filter(filter))] if filter else []

    def point(id: int) -> bytes:
        vector = message((101, message((1, floats(call.on.vector(id))))))
        named = message(*[(1, entry(name, vector)) for name in call.on.names])
        own = message((2, named) if named else (1, vector))
        return message((1, message((1, id))), (4, own)) + given

    match call.verb:
        case "search":
            near = message((1, message((2, message((1, floats(call.on.vector(0))))))))
            using = [name.encode() for name in call.on.names[-1:]]
            prefetch = message((2, near), (7, call.hits()), *[(3, it) for it in using])
            query: list[Field] = [(3, near), *[(4, it) for it in using], *filtered(5)]
            query += [(2, prefetch)] * call.size("prefetches")
            if call.size("groups"):
                query += [(8, payloads), (9, yes), (11, call.hits()), (12, 1), (13, b"n")]
                return send("QueryGroups", 16, *query)
            query += [(8, call.hits()), (10, yes), (11, payloads)]
            if call.size("searches"):
                return send("QueryBatch", 4, *[(2, message(*query))] * count)
            return send("Query", 15, *query)
        case "scroll":
            return send("Scroll", 11, *filtered(2), (4, limit), (6, payloads), (7, yes))
        case "facet":
            return send("Facet", 6, (2, b"items"), *filtered(3), (4, limit))
        case "delete-by-filter":
            return send("Delete", 6, (3, message(*filtered(2))))
        case "get":
            return send("Get", 8, *[(2, id) for id in ids], (4, payloads), (5, yes))
        case "delete":
            return send("Delete", 6, (3, selected))
        case "payload":
            return send("SetPayload", 9, (5, selected), more=given)
    return send("Upsert", 7, *[(3, point(id)) for id in call.ids(count)])


def entry(name: str, value: bytes) -> bytes:
    return message((1, name.encode()), (2, value))


def double(tag: int, number: float) -> bytes:
    return varint(tag << 3 | 1) + struct.pack("<d", number)


def members(tag: int, json: Json) -> list[Field]:
    return [(tag, entry(name, qdrants_value(value))) for name, value in json.items()]


def qdrants_value(value: Any) -> bytes:
    match value:
        case float():
            return double(2, value)
        case int():
            return message((3, value))
        case str():
            return message((4, value.encode()))
        case dict():
            return message((6, message(*members(1, value))))
    return message((7, message(*[(1, qdrants_value(item)) for item in value])))


def qdrants_filter(filter: Json) -> bytes:
    [(clause, conditions)] = filter.items()
    return message(*[(1 if clause == "should" else 3, qdrants_condition(it)) for it in conditions])


def qdrants_condition(condition: Json) -> bytes:
    test: Field
    match condition:
        case {"has_id": ids}:
            return message((3, message(*[(1, message((1, id))) for id in ids])))
        case {"match": {"any": values}}:
            test = 2, message((6, message((1, b"".join(map(varint, values))))))
        case {"match": {"phrase": text}}:
            test = 2, message((9, text.encode()))
        case {"match": {"text_any": text}}:
            test = 2, message((10, text.encode()))
        case {"geo_polygon": {"exterior": {"points": ring}}}:
            corners = [(1, double(1, it["lon"]) + double(2, it["lat"])) for it in ring]
            test = 7, message((1, message(*corners)))
        case _:
            return message((4, qdrants_filter(condition)))
    return message((1, message((1, condition["key"].encode()), test)))


QDRANTS: list[Protocol] = [qdrants_rest, qdrants_grpc]
PROTOCOLS: list[Protocol] = [http, grpc, *QDRANTS]
