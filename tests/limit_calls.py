"""Calls of which any two sizes are at their documented limits, before a protocol spells them."""

import itertools
from dataclasses import dataclass
from typing import Any

Json = dict[str, Any]

LIMITS = {
    # Of a batch of writes, and of each payload in it.
    "points": 10_000,
    "repeats": 10_000,
    "members": 6000,
    "items": 256,
    "text": 8000,
    "depth": 32,
    # Of a filter.
    "conditions": 128,
    "values": 10_000,
    "ids": 10_000,
    "words": 10_000,
    "corners": 500,
    "levels": 8,
    # Of a query, and of its reply.
    "k": 1000,
    "searches": 1000,
    "groups": 1000,
    "limit": 10_000,
    "keys": 256,
    "prefetches": 16,
}
ONLY_QDRANTS = {"keys", "prefetches"}
OF_PAYLOADS = ["members", "items", "text", "depth"]
OF_FILTERS = ["conditions", "values", "ids", "words", "corners", "levels"]
# Those that change the points come last.
VERBS = {
    "search": ["k", "searches", "groups", "keys", "prefetches", *OF_FILTERS],
    "scroll": ["limit", "keys", *OF_FILTERS],
    "facet": ["limit", *OF_FILTERS],
    "get": ["points", "repeats", "keys"],
    "delete-by-filter": OF_FILTERS,
    "payload": ["points", "repeats", *OF_PAYLOADS],
    "upsert": ["points", "repeats", *OF_PAYLOADS],
    "delete": ["points", "repeats"],
}
FIELDS = {"n": "integer", "items": "integer", "text": "text", "at": "geo"}


@dataclass(frozen=True)
class Collection:
    name: str
    points: int
    dim: int = 2
    named: int = 0
    payloads: tuple[str, ...] = ()

    @property
    def names(self) -> list[str]:
        return [f"{n:x}" for n in range(self.named)]

    def settings(self) -> Json:
        named = {"vectors": {name: {"dim": self.dim} for name in self.names}}
        return (named if self.named else {"dim": self.dim}) | {"fields": FIELDS}

    def vector(self, id: int) -> list[int]:
        return [id % 97, id // 97] if self.dim == 2 else [id % 10, id % 7] * (self.dim // 2)

    def stored(self) -> list[Json]:
        shared, points = payload(self.payloads), []
        for id in range(self.points):
            vectors = dict.fromkeys(self.names, self.vector(id))
            own = {"vectors": vectors} if vectors else {"vector": self.vector(id)}
            points.append({"id": id, "payload": shared | {"n": id}} | own)
        return points


def payload(sizes: tuple[str, ...]) -> Json:
    """Two of these share its 64 KiB."""
    parts = max(1, len({"members", "text"} & {*sizes}))
    made: Json = {"at": {"lon": 1.5, "lat": 1.5}}
    if "members" in sizes:
        made["members"] = {f"{n:x}": 0 for n in range(LIMITS["members"] // parts)}
    if "text" in sizes:
        made["text"] = " ".join(f"w{n}" for n in range(LIMITS["text"] // parts))
    if "items" in sizes:
        made["items"] = list(range(LIMITS["items"]))
    for _ in range(LIMITS["depth"] - 3 if "depth" in sizes else 0):
        inner = {name: made.pop(name) for name in ("members", "deep") if name in made}
        made["deep"] = inner
    return made


COLLECTIONS = [
    Collection("many", 10_000),
    Collection("large", 300, payloads=("members", "text", "items")),
    Collection("wide", 200, dim=4096),
    Collection("named", 100, named=16, payloads=("text",)),
]


@dataclass(frozen=True)
class Call:
    verb: str
    sizes: tuple[str, ...]
    on: Collection

    def __str__(self) -> str:
        return f"{self.verb} of {' by '.join(self.sizes)} on {self.on.name}"

    def size(self, name: str, usual: int = 0) -> int:
        return LIMITS[name] if name in self.sizes else usual

    def items(self) -> int:
        """How many points or searches it has, if its body has room for them."""
        if self.verb == "search":
            return min(self.size("searches", 1), 100_000 // self.hits())
        return max(self.size("points", 100), self.size("repeats"))

    def hits(self) -> int:
        return max(self.size("k", 10), self.size("groups"))

    def ids(self, count: int) -> list[int]:
        distinct = 100 if "points" in self.sizes else 1
        return [n % distinct if "repeats" in self.sizes else n for n in range(count)]

    def keys(self) -> list[str]:
        return [f"members.{n:x}.x" for n in range(self.size("keys"))]

    def filter(self) -> Json | None:
        """Every condition fails, so all are tested. A read takes every point, and a delete none."""
        share = max(1, len({"values", "ids", "words"} & {*self.sizes}))
        values, ids, words = (self.size(it) * 9 // 10 // share for it in ("values", "ids", "words"))
        ring = [{"lon": 9 + n / 100, "lat": n % 2} for n in range(self.size("corners") - 2)]
        polygon = {"exterior": {"points": [*ring, {"lon": 9, "lat": 5}, *ring[:1]]}}
        text = " ".join(f"x{n}" for n in range(words))
        given = [
            (values, {"key": "items", "match": {"any": list(range(1000, 1000 + values))}}),
            (ids, {"has_id": list(range(20_000, 20_000 + ids))}),
            (words, {"key": "text", "match": {"text_any": text}}),
            (ring, {"key": "at", "geo_polygon": polygon}),
        ]
        conditions = [condition for size, condition in given if size]
        levels = self.size("levels", 1)
        # Groups add conditions of their own.
        while len(conditions) < self.size("conditions", levels + 8 * (levels > 1)) - levels - 3:
            phrase = {"phrase": f"w{len(conditions) + 2} w1"}
            conditions.append({"key": "text", "match": phrase})
        for _ in range(levels - 2):
            conditions = [{"should": conditions}]
        clause = "should" if self.verb == "delete-by-filter" else "must_not"
        return {clause: conditions} if conditions else None


def calls() -> list[Call]:
    """Every pair of each verb's sizes, on every collection."""
    pairs = [(verb, it) for verb in VERBS for it in itertools.combinations(VERBS[verb], 2)]
    pairs.remove(("search", ("searches", "groups")))
    return [Call(verb, pair, on) for verb, pair in pairs for on in COLLECTIONS]
