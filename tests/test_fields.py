"""Dates, places, words, facets and orders, through the Python client and the command line."""

import datetime
import json
import random
import subprocess
import threading
from collections import Counter
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest

import trellis
from harness import TRELLIS, Cluster

DAY, NOON = (
    datetime.timedelta(days=1),
    datetime.datetime(2026, 3, 4, 12, tzinfo=datetime.timezone.utc),
)
FIELDS = "at=datetime,where=geo,title=text,brand=keyword,price=float,sizes=integer"
ROWS = 6000


def must(key: str, **test: Any) -> dict[str, Any]:
    return {"must": {"key": key, **test}}


def listing(id: int) -> dict[str, Any]:
    return {
        "at": NOON + id % 30 * DAY,
        "where": {"lat": 52.5 + id % 100 / 100, "lon": 13.4},
        "title": f"Red hat, model w{id % 1500}",
        "brand": f"b{id % 7 * id % 11}",
        "price": id * 7919 % 500 / 4,
        "sizes": [id % 5, 3 + id % 4],
    }


@pytest.fixture
def shop(target: Any, load: Any, tmp_path: Path) -> Any:
    vectors = np.random.default_rng(1).normal(size=(ROWS, 8))
    rows = [{"id": id, "vector": vectors[id], **listing(id)} for id in range(ROWS)]
    pd.DataFrame(rows).to_parquet(tmp_path / "rows.parquet")
    load(tmp_path / "rows.parquet", "--payload", f"--field={FIELDS}")
    return target


def in_order(shop: trellis.Collection, filter: Any, **options: Any) -> list[int]:
    ids, start = [], None
    while True:
        page = shop.scroll(filter, start=start, **options)
        ids += page.ids.tolist()
        if (start := page.next) is None:
            return ids


def test_imported_dates_places_and_words_are_found(shop: trellis.Collection) -> None:
    near = {"center": {"lat": 52.5, "lon": 13.4}, "radius": 5000}
    for filter, holds in [
        (must("at", range={"gte": NOON + 28 * DAY}), lambda id: id % 30 >= 28),
        (must("at", range={"lt": np.datetime64("2026-03-05")}), lambda id: id % 30 == 0),
        (must("at", range={"lte": np.datetime64("2026-03-04T12", "h")}), lambda id: id % 30 == 0),
        (must("where", geo_radius=near), lambda id: id % 100 < 5),
        (must("title", match={"text": "W77 red"}), lambda id: id % 1500 == 77),
    ]:
        expected = set(filter_ids(holds))
        assert shop.count(filter) == len(expected)
        hits = shop.search(np.zeros(8), 20, filter=filter, deadline=20).ids.tolist()
        assert set(hits) <= expected and len(hits) == min(20, len(expected))

    for bad in [{"at": 1772625600}, {"at": "soon"}, {"where": {"lat": 91, "lon": 0}}, {"title": 1}]:
        with pytest.raises(trellis.TrellisError, match="its field"):
            shop.set_payload([1], [bad])
    with pytest.raises(trellis.TrellisError, match="give dates as bounds"):
        shop.delete_by_filter({"must_not": {"key": "at", "range": {"gt": 1772625600}}})
    shop.set_payload([1], [{"at": pd.Timestamp("1999-01-01")}])
    assert shop.scroll(order_by="at", limit=1).ids.tolist() == [1]


def filter_ids(holds: Any) -> list[int]:
    return [id for id in range(ROWS) if holds(id)]


def test_facets_and_orders_are_exact(shop: trellis.Collection, cluster: Cluster) -> None:
    cheap, ids = must("price", range={"lt": 60}), filter_ids(lambda id: listing(id)["price"] < 60)
    brands = Counter(listing(id)["brand"] for id in ids)
    commonest = sorted(brands.items(), key=lambda it: (-it[1], it[0]))
    assert list(shop.facet("brand", cheap, limit=4).items()) == commonest[:4]
    assert shop.facet("sizes", cheap) == Counter(
        size for id in ids for size in {*listing(id)["sizes"]}
    )

    by_price = sorted(ids, key=lambda id: (listing(id)["price"], id))
    assert in_order(shop, cheap, order_by="price", limit=701) == by_price
    by_size = sorted(ids, key=lambda id: (-max(listing(id)["sizes"]), id))
    assert in_order(shop, cheap, order_by="sizes", descending=True, limit=333) == by_size
    for call in [lambda: shop.facet("price"), lambda: shop.scroll(order_by="brand")]:
        with pytest.raises(trellis.TrellisError, match="first declare"):
            call()

    def lines(*arguments: str) -> list[Any]:
        among = [
            f"--url={cluster.urls[1]}",
            f"--collection={shop.name}",
            "--filter",
            json.dumps(cheap),
        ]
        done = subprocess.run([TRELLIS, *arguments, *among], check=True, capture_output=True)
        return list(map(json.loads, done.stdout.splitlines()))

    assert [(it["value"], it["count"]) for it in lines("facet", "brand")] == commonest[:10]
    assert [it["id"] for it in lines("scroll", "--order-by=price")] == by_price[:10]


def test_points_that_move_meanwhile_count_and_come_once(shop: trellis.Collection) -> None:
    def overwrite() -> None:
        chance, vectors = random.Random(1), np.random.default_rng(2)
        version = 0
        # With versions, the client sends again a write that a busy host has not confirmed in time.
        while not is_over.is_set():
            ids, version = chance.sample(range(ROWS), 40), version + 1
            shop.upsert(
                ids, vectors.normal(size=(40, 8)), map(listing, ids), versions=[version] * 40
            )
            shop.set_payload(ids[:10], [{"seen": True}] * 10, versions=[version] * 10)

    is_over, writer = threading.Event(), threading.Thread(target=overwrite)
    brands = Counter(listing(id)["brand"] for id in range(ROWS))
    by_price = sorted(range(ROWS), key=lambda id: (listing(id)["price"], id))
    writer.start()
    try:
        for _ in range(30):
            assert shop.facet("brand", limit=20) == brands
            assert shop.scroll(order_by="price", limit=400).ids.tolist() == by_price[:400]
        assert writer.is_alive()
    finally:
        is_over.set()
        writer.join()
