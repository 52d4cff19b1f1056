"""Under indexes, seeded random filters get from a cluster what they get from Qdrant's own engine.

Two of the engine's own faults are left out. An index of numbers takes a UUID in `value` for a
number. And under one of integers, a fraction can fail both a `nested` range and its negation.

Set SEEDS to try more of them.
"""

import os
import random
import uuid
from pathlib import Path
from typing import Any

import pytest
from engine import Both, Json

SEEDS = range(int(os.environ.get("SEEDS", "2")))
UUIDS = [uuid.UUID(int=0xABCDEF << 100 | n) for n in range(3)]
SPELLINGS = [it for one in UUIDS for it in (str(one), str(one).upper(), one.hex, one.urn)]
VALUES: dict[str, list[Any]] = {
    "keyword": ["a", "b", "A", "", *SPELLINGS[:2]],
    "uuid": SPELLINGS,
    "integer": [-1, 0, 7, 8],
    "float": [-0.5, 7, 7.5, 8.25],
    "bool": [True, False],
}
# Each field is at the top, in an object, and in a list of objects.
KEYS = ["f", "f", "d.f", "l[].f"]
FILTERS = 60


class Chance(random.Random):
    def __init__(self, seed: int, kind: str) -> None:
        super().__init__(f"{seed} {kind}")
        self.kind = kind

    def value(self, is_odd: bool) -> Json:
        """An odd value may be of any type, and can only be stored before the index is made."""
        values = VALUES[self.choice(list(VALUES)) if is_odd else self.kind]
        several = self.choices(values, k=self.randrange(4))
        return self.choice([self.choice(values)] * 4 + [several, several, None])

    def payload(self, is_odd: bool) -> Json:
        listed = [{"f": self.value(is_odd)} for _ in range(self.randrange(3))]
        members = {"f": self.value(is_odd), "d": {"f": self.value(is_odd)}, "l": listed}
        return {name: value for name, value in members.items() if self.random() < 0.9}

    def test(self) -> Json:
        strings = self.choice([SPELLINGS, SPELLINGS, VALUES["keyword"], [*SPELLINGS, "a", "b"]])
        values = self.choice([strings, strings, VALUES["integer"]])
        several = self.sample(values, self.randrange(4))
        is_numeric = self.kind in ("integer", "float")
        one = self.choice(["a", *VALUES["integer"]] if is_numeric else values)
        bound = self.choice(["gt", "gte", "lt", "lte"])
        return self.choice(
            [
                {"match": {"value": one}},
                {"match": {"any": several}},
                {"match": {"except": several}},
                {"match": {"except": several}},
                {"range": {bound: self.choice(VALUES["float"])}},
                {"values_count": {bound: 1}},
            ]
        )

    def condition(self) -> Json:
        key = self.choice([*KEYS, "f[]"])
        nested = {"key": "l", "filter": {self.clause(): [{"key": "f"} | self.test()]}}
        empty = {self.choice(["is_empty", "is_null"]): {"key": key}}
        if self.kind == "integer" and "range" in str(nested):
            return empty
        return self.choice([{"key": key} | self.test()] * 6 + [{"nested": nested}] * 2 + [empty])

    def clause(self) -> str:
        return self.choice(["must", "must", "should", "must_not"])

    def filter(self) -> Json:
        return {self.clause(): [self.condition() for _ in range(self.choice([1, 1, 2]))]}


@pytest.mark.parametrize("kind", VALUES)
@pytest.mark.parametrize("seed", SEEDS)
def test_filters_under_an_index(cluster: Any, tmp_path: Path, seed: int, kind: str) -> None:
    chance, both = Chance(seed, kind), Both(cluster.urls[seed % 3], f"{kind}-{seed}", tmp_path)
    both.upsert({id: chance.payload(is_odd=seed % 2 == 1) for id in range(30)})
    for key in dict.fromkeys(KEYS):
        both.index(key, kind)
    both.upsert({id: chance.payload(is_odd=False) for id in range(30, 60)})
    both.compare_all([chance.filter() for _ in range(FILTERS)])


@pytest.mark.parametrize("seed", SEEDS)
def test_conditional_upserts(cluster: Any, tmp_path: Path, seed: int) -> None:
    chance, both = Chance(seed, "keyword"), Both(cluster.urls[seed % 3], f"if-{seed}", tmp_path)
    for round in range(30):
        payloads = {id: chance.payload(is_odd=False) for id in chance.sample(range(9 + round), 9)}
        mode = chance.choice(["upsert", "insert_only", "update_only"])
        both.upsert_if(payloads, mode, chance.filter() if round % 4 else None)
