"""Seeded random filters, facets and orders get from a cluster what they get from Qdrant's engine.

Three of the engine's own faults are left out. An index of numbers takes a UUID in `value` for a
number. An index overlooks `gte` beside `gt`, and `lte` beside `lt`. And a value of another type
than its index's can fail both a `nested` range and its negation.

Set SEEDS to try more of them.
"""

import itertools
import os
import random
import uuid
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import pytest
from engine import ALL, Both, Json

SEEDS = range(int(os.environ.get("SEEDS", "2")))
UUIDS = [uuid.UUID(int=0xABCDEF << 100 | n) for n in range(3)]
SPELLINGS = [it for one in UUIDS for it in (str(one), str(one).upper(), one.hex, one.urn)]
DATES = [
    "2024-01-02",
    "2024-01-02 03:04",
    "2024-01-02T04:04:00+01:00",
    "1969-12-31T23:59:59.9999995Z",
]
DATES += ["2024-01-02T03:04:00.000001Z", "2024-01-02T03:04:00.5", "2031-07-09 23:00:00-0800"]
DATES += ["2024-01-02 03:04:00.25 UTC", "2024-01-02t03:04:05+0100"]
PLACES = [
    {"lat": lat, "lon": lon} for lat in (-60, 52.5, 52.52, 89) for lon in (-179.9, 13.4, 13.43, 179)
]
TEXTS = ["Red wool", "wool, red!", "red", "wool hat", "Été 2024", "hat red-wool", "", "?"]
VALUES: dict[str, list[Any]] = {
    "keyword": ["a", "b", "A", "", *SPELLINGS[:2]],
    "uuid": SPELLINGS,
    "integer": [-1, 0, 7, 8],
    "float": [-0.5, 7, 7.5, 8.25],
    "bool": [True, False],
    "datetime": DATES,
    "geo": PLACES,
    "text": TEXTS,
}
# Each field is at the top, in an object, and in a list of objects.
KEYS = ["f", "f", "d.f", "l[].f"]
ORDERED = ("integer", "float", "datetime")
FILTERS = 80


class Chance(random.Random):
    def __init__(self, seed: int, kind: str) -> None:
        super().__init__(f"{seed} {kind}")
        self.kind, self.has_odd = kind, seed % 2 == 1

    def value(self, is_odd: bool) -> Json:
        """An odd value may be of any type, and can only be stored before the index is made."""
        values = VALUES[self.choice(list(VALUES)) if is_odd else self.kind]
        several = self.choices(values, k=self.randrange(4))
        return self.choice([self.choice(values)] * 4 + [several, several, None])

    def payload(self, is_odd: bool) -> Json:
        listed = [{"f": self.value(is_odd)} for _ in range(self.randrange(3))]
        members = {"f": self.value(is_odd), "d": {"f": self.value(is_odd)}, "l": listed}
        return {name: value for name, value in members.items() if self.random() < 0.9}

    def rich_test(self) -> Json:
        sides = [self.choice(["gt", "gte"]), self.choice(["lt", "lte"])]
        bounds = self.sample(sides, self.choice([1, 2]))
        circle = {
            "center": self.choice(PLACES),
            "radius": self.choice([1, 2100, 3100, 5e5, 5e6, 1.5e7]),
        }
        south, north = sorted(self.sample([-90, -60, 52.5, 52.51, 89.5], 2))
        west, east = self.sample([-180, -179.9, -170, 13.4, 13.41, 170, 180], 2)
        box = {"top_left": {"lat": north, "lon": west}, "bottom_right": {"lat": south, "lon": east}}
        rule = self.choice(["text", "text", "text_any", "phrase", "value"])
        tests: dict[str, list[Json]] = {
            "datetime": [{"range": {bound: self.choice(DATES) for bound in bounds}}],
            "geo": [{"geo_radius": circle}, {"geo_bounding_box": box}],
            "text": [{"match": {rule: self.choice([*TEXTS, "ÉTÉ", "hat red"])}}],
        }
        return self.choice(tests[self.kind if self.kind in tests else self.choice(list(tests))])

    def test(self) -> Json:
        if self.random() < (0.8 if self.kind in ("datetime", "geo", "text") else 0.1):
            return self.rich_test()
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
        if self.has_odd and self.kind in ORDERED and "range" in str(nested):
            return empty
        return self.choice([{"key": key} | self.test()] * 6 + [{"nested": nested}] * 2 + [empty])

    def clause(self) -> str:
        return self.choice(["must", "must", "should", "must_not"])

    def filter(self) -> Json:
        return {self.clause(): [self.condition() for _ in range(self.choice([1, 1, 2]))]}


@pytest.mark.parametrize("kind", VALUES)
@pytest.mark.parametrize("seed", SEEDS)
def test_filters_facets_and_orders(cluster: Any, tmp_path: Path, seed: int, kind: str) -> None:
    chance, both = Chance(seed, kind), Both(cluster.urls[seed % 3], f"{kind}-{seed}", tmp_path)
    both.upsert({id: chance.payload(is_odd=chance.has_odd) for id in range(30)})
    both.compare_all([chance.filter() for _ in range(FILTERS // 2)])
    for key in dict.fromkeys(KEYS):
        both.index(key, kind)
    both.upsert({id: chance.payload(is_odd=False) for id in range(30, 60)})
    both.compare_all([chance.filter() for _ in range(FILTERS)])
    for _ in range(FILTERS // 2):
        key, limit = chance.choice(KEYS), chance.choice([1, 3, 20, 200])
        filter = chance.choice(
            [{}, chance.filter(), {"must": [{"has_id": chance.sample(range(70), 30)}]}]
        )
        if kind in ("keyword", "uuid", "integer", "bool"):
            both.compare_facet(key, filter, limit)
        if kind in ORDERED:
            start = chance.choice([None, chance.choice(VALUES[kind])])
            order = {"key": key, "direction": chance.choice(["asc", "desc"]), "start_from": start}
            both.compare_order(order, filter, limit)


def test_every_spelling_of_a_date(cluster: Any, tmp_path: Path) -> None:
    """Many of these are no dates, and the engine decides which."""
    days = ["2024-01-02", "2024-1-2", " +2024-01-02", "2024 - 01 - 02"]
    times = ["03:04", "03:04:05", "3:4:5", "03:04:05.25", "03:04:60", "03 : 04 : 05"]
    zones = ["", "Z", "z", "Z ", " Z", "UTC", " UTC", " utc", " GMT", "+01", "+0100", " -01:30"]
    dates = [*days, *map("".join, itertools.product(days, "Tt ", times, zones))]
    limits = [f"2024-01-02T{at}Z" for at in ("00:00:00", "02:05:00", "03:04:05", "03:04:05.1")]
    both = Both(cluster.urls[0], "dates", tmp_path)
    both.upsert({id: {"f": date} for id, date in enumerate(dates)})
    for _ in range(2):
        for bound, limit in itertools.product(["gt", "lte"], limits):
            both.compare({"must": [{"key": "f", "range": {bound: limit}}]})
        both.index("f", "datetime")
    both.compare_order({"key": "f", "direction": "asc", "start_from": None}, {}, ALL)


@pytest.mark.parametrize("kind", ["integer", "datetime"])
def test_fractions_on_a_field_of_whole_numbers(cluster: Any, tmp_path: Path, kind: str) -> None:
    """A date counts as its microseconds."""
    both, wholes = Both(cluster.urls[0], f"fractions-{kind}", tmp_path), range(-9, 10)
    dates = [(datetime(1970, 1, 1, tzinfo=UTC) + timedelta(microseconds=n)) for n in wholes]
    values = wholes if kind == "integer" else [date.isoformat() for date in dates]
    both.upsert({id: {"f": value} for id, value in enumerate(values)})
    both.index("f", kind)
    for number in (-1e30, -7.5, -7.0, -0.5, 0.5, 7.0, 7.5, 1e30):
        for direction in ("asc", "desc"):
            both.compare_order({"key": "f", "direction": direction, "start_from": number}, {}, 3)
        for bound in ("gt", "gte", "lt", "lte"):
            both.compare({"must": [{"key": "f", "range": {bound: number}}]})


def test_a_facet_has_the_least_of_many_values_that_tie(cluster: Any, tmp_path: Path) -> None:
    both = Both(cluster.urls[0], "ties", tmp_path)
    both.index("f", "keyword")
    # Two to a point: beyond 1,024 points an upsert waits for linking, which a busy host starves.
    values = [[f"v{nth}", f"w{nth % 900}"] for nth in range(2000)]
    both.upsert({id: {"f": values[2 * id] + values[2 * id + 1]} for id in range(1000)})
    for limit in (10, 205, 1000):
        both.compare_facet("f", {}, limit)


@pytest.mark.parametrize("stride", [1, 3], ids=["simple", "overlapping"])
@pytest.mark.parametrize("seed", SEEDS)
def test_polygons(cluster: Any, tmp_path: Path, seed: int, stride: int) -> None:
    """Places and corners are on one grid, so many places lie on a border. A ring that goes to
    every third corner winds round the centre three times, and round other places twice.
    """
    chance = Chance(seed, "geo")
    both = Both(cluster.urls[seed % 3], f"polygons-{seed}-{stride}", tmp_path)

    def ring(radii: range) -> Json:
        steps = [(0, 1), (1, 1), (1, 0), (1, -1), (0, -1), (-1, -1), (-1, 0), (-1, 1)]
        reach = [chance.choice(radii) / 2 for _ in steps]
        points = [{"lat": 50 + n * r, "lon": e * r} for (n, e), r in zip(steps, reach, strict=True)]
        points = (points * stride)[::stride]
        return {"points": [*points, points[0]][:: chance.choice([1, -1])]}

    def condition() -> Json:
        holes = [ring(range(1, 4))] * chance.randrange(2)
        return {"key": "f", "geo_polygon": {"exterior": ring(range(6, 12)), "interiors": holes}}

    grid = [{"lat": 50 + n / 2, "lon": e / 2} for n in range(-12, 13) for e in range(-12, 13)]
    both.upsert({id: {"f": chance.sample(grid, chance.choice([1, 1, 2]))} for id in range(500)})
    for _ in range(2):
        both.compare_all([{chance.clause(): [condition()]} for _ in range(20)])
        both.index("f", "geo")


@pytest.mark.parametrize("seed", SEEDS)
def test_conditional_upserts(cluster: Any, tmp_path: Path, seed: int) -> None:
    chance, both = Chance(seed, "keyword"), Both(cluster.urls[seed % 3], f"if-{seed}", tmp_path)
    for round in range(30):
        payloads = {id: chance.payload(is_odd=False) for id in chance.sample(range(9 + round), 9)}
        mode = chance.choice(["upsert", "insert_only", "update_only"])
        both.upsert_if(payloads, mode, chance.filter() if round % 4 else None)
