"""Seeded random calls of Qdrant's Python client, on points with odd ids and payloads.

It leaves out only what docs/qdrant.md lists under "What differs": a whole double that a `match`
could equal, a change that sets a key to null, and one that names an absent point.
"""

import random
from collections.abc import Callable
from typing import Any

from qdrant_client import models

DIM = 4
NAMES = ["a", "b", "ab"]
WORDS = ["x", "y", "", "1", "Red wool", "wool, red!", "größe"]
INTEGERS = [0, 1, 2, -1, 2**53 + 1, 2**63 - 1, -(2**63), 2**63 + 5, 2**64 - 1]
FRACTIONS = [0.5, 1.5, -0.1, 0.1 + 0.2, 5e-324, 1e300]
# Trellis and Qdrant scroll through these in the same order.
UUIDS = [f"{n:08x}-abcd-4000-8000-{n:012x}" for n in range(20)]
IDS = [*range(38), 2**53 + 1, 2**63 - 1, *UUIDS]

Call = tuple[str, dict[str, Any]]


class RandomCalls(random.Random):
    integers = INTEGERS

    def some(self, make: Callable[[], Any], least: int = 0, most: int = 3) -> list[Any]:
        return [make() for _ in range(self.randint(least, most))]

    def one_of(self, *makers: Callable[[], Any]) -> Any:
        return self.choice(makers)()

    def id(self, among: list[Any] = IDS) -> int | str:
        id = self.choice(among)
        return id if isinstance(id, int) else self.choice([id, id.upper(), id.replace("-", "")])

    def vector(self) -> list[float]:
        return [self.gauss(0, 1) for _ in range(DIM)]

    def value(self, depth: int) -> Any:
        if depth and self.random() < 0.6:
            return self.one_of(
                lambda: self.payload(depth - 1),
                lambda: self.some(lambda: self.payload(depth - 1)),
                lambda: self.some(lambda: self.value(depth - 1)),
            )
        return self.choice(
            self.choice([WORDS, self.integers, ["x", 1], [*FRACTIONS, True, False], [None]])
        )

    def payload(self, depth: int = 2) -> dict[str, Any]:
        names = self.sample([*NAMES, "a.b"], self.randint(0, 4))
        return {name: self.value(depth) for name in names}

    def key(self) -> str:
        def step() -> str:
            return self.choice(NAMES) + "[]" * self.choice([0, 0, 0, 0, 1, 1, 1, 2])

        return ".".join(self.some(step, 1, 2))

    def match(self) -> dict[str, Any]:
        kind = self.choice([WORDS, self.integers])
        rule = self.choice(["text", "text_any", "phrase", "prefix", "substring"])
        return self.one_of(
            lambda: {"value": self.choice(self.choice([kind, ["x", 1, True]]))},
            lambda: {"any": self.sample(kind, self.randint(0, 5))},
            lambda: {"except": self.sample(kind, self.randint(0, 5))},
            lambda: {rule: self.choice([*WORDS, "red", "Red"])},
        )

    def bounds(self, numbers: list[Any]) -> dict[str, Any]:
        names = self.sample(["gt", "gte", "lt", "lte"], self.choice([0, 1, 1, 1, 2]))
        return {name: self.choice(numbers) for name in names}

    def condition(self, depth: int, is_nested: bool) -> dict[str, Any]:
        kinds: list[Callable[[], Any]] = [
            *[lambda: {"key": self.key(), "match": self.match()}] * 4,
            lambda: {"key": self.key(), "range": self.bounds([*INTEGERS, *FRACTIONS])},
            lambda: {"key": self.key(), "values_count": self.bounds([0, 1, 2])},
            lambda: {self.choice(["is_empty", "is_null"]): {"key": self.key()}},
        ]
        if not is_nested:
            kinds.append(lambda: {"has_id": self.some(self.id, 0, 30)})
        if depth:
            kinds.append(lambda: self.clauses(depth - 1, is_nested))
            kinds.append(
                lambda: {"nested": {"key": self.key(), "filter": self.clauses(depth - 1, True)}}
            )
        return self.one_of(*kinds)

    def clauses(self, depth: int, is_nested: bool) -> dict[str, Any]:
        clauses: dict[str, Any] = {}
        for name in self.sample(
            ["must", "should", "must_not", "min_should"], self.choice([1] * 12 + [2, 2, 0])
        ):
            conditions = [
                self.condition(depth, is_nested) for _ in range(self.choice([1] * 6 + [2, 3, 0]))
            ]
            least = {"conditions": conditions, "min_count": self.choice([1, 1, 2])}
            clauses[name] = least if name == "min_should" else conditions
        return clauses

    def filter(self) -> models.Filter:
        return models.Filter.model_validate(self.clauses(2, False))

    def selection(self) -> dict[str, Any]:
        keys = self.some(self.key)
        payload = self.choice([True, False, keys, models.PayloadSelectorExclude(exclude=keys)])
        return {"with_payload": payload, "with_vectors": self.random() < 0.3}

    def query(self, present: list[Any]) -> dict[str, Any]:
        def example() -> Any:
            return self.one_of(self.vector, lambda: self.id(present))

        mmr = {"diversity": self.random(), "candidates_limit": self.choice([None, 5, 30])}
        query = self.one_of(
            lambda: None,
            example,
            example,
            lambda: models.NearestQuery(nearest=example(), mmr=mmr),
            lambda: models.RecommendQuery(
                recommend={"positive": self.some(example, 1), "negative": self.some(example)}
            ),
        )
        return self.selection() | {
            "query": query,
            "query_filter": self.one_of(self.filter, lambda: None),
            "limit": self.choice([1, 3, 10, 100]),
            "score_threshold": self.uniform(-1, 3) if self.random() < 0.2 else None,
        }

    def read(self, present: list[Any]) -> Call:
        page = {"offset": self.one_of(self.id, lambda: None), "limit": self.choice([1, 7, 100])}
        groups = {"group_by": self.key(), "group_size": self.randint(1, 3)}
        return self.one_of(
            *[lambda: ("count", {"count_filter": self.filter()})] * 2,
            *[lambda: ("scroll", self.selection() | page | {"scroll_filter": self.filter()})] * 6,
            *[lambda: ("query_points", self.query(present) | {"offset": self.choice([0, 0, 2])})]
            * 8,
            *[lambda: ("query_points_groups", self.query(present) | groups)] * 6,
            lambda: ("retrieve", self.selection() | {"ids": self.some(self.id, 0, 9)}),
        )

    def upsert(self, ids: list[Any]) -> Call:
        points = [
            models.PointStruct(id=id, vector=self.vector(), payload=self.payload()) for id in ids
        ]
        return "upsert", {"points": points}

    def write(self, present: list[Any]) -> Call:
        points = self.one_of(self.filter, lambda: self.some(lambda: self.id(present), 1))
        payload = {name: value for name, value in self.payload().items() if value is not None}
        return self.one_of(
            lambda: self.upsert(self.some(self.id, 1, 30)),
            lambda: (self.choice(["delete", "clear_payload"]), {"points_selector": points}),
            lambda: (
                self.choice(["set_payload", "overwrite_payload"]),
                {"points": points, "payload": payload},
            ),
            lambda: ("delete_payload", {"points": points, "keys": self.sample(NAMES, 1)}),
        )
