"""Payloads and string ids through the Python client, and in an export that Arrow reads."""

import json
import subprocess
import uuid
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import trellis
from harness import PATIENCE_S, TRELLIS, random_vectors


@pytest.fixture
def client(cluster):
    with cluster.client() as client:
        yield client


def test_string_ids_and_payloads_come_back_as_they_were_sent(client):
    shop = client.create("shop", dim=1, id_type="string", fields={"price": "float"})
    ids = [str(2**60), "007", str(uuid.uuid4()), "größe/" + "x" * 100]
    shop.upsert(ids, [[1], [2], [3], [4]], [{"price": np.float32(1.5)}, None, {}, {"a": [1]}])
    shop.set_payload([ids[3], ids[3]], [{"a": None, "b": 1}, {"c": 2}])
    payloads = [{"price": 1.5}, None, {}, {"b": 1, "c": 2}]

    stored, hits = shop.get(ids), shop.search([0], with_payload=True, deadline=PATIENCE_S)
    assert (
        (stored.ids.tolist(), stored.payloads)
        == (hits.ids.tolist(), hits.payloads)
        == (ids, payloads)
    )
    assert shop.search([0], k=1, deadline=PATIENCE_S).ids.tolist() == ids[:1]
    rows = shop.search_many([[0], [9]], k=5, with_payload=True, deadline=PATIENCE_S)
    assert rows.ids.tolist() == [[*ids, None], [*ids[::-1], None]]
    assert rows.payloads == [payloads, payloads[::-1]]

    shop.delete(hits.ids[1:])
    with pytest.raises(trellis.WriteRefused, match="no point with this id") as refusal:
        shop.set_payload(ids[:2], [{"price": 2}] * 2)
    assert (refusal.value.saved.tolist(), refusal.value.refused.tolist()) == (ids[:1], ids[1:2])
    with pytest.raises(ValueError, match="not JSON compliant"):
        shop.set_payload(ids[:1], [{"price": float("nan")}])


@pytest.mark.parametrize("missing", [np.datetime64("NaT", "s"), np.ma.masked])
def test_a_missing_value_is_not_taken_for_no_bound_or_a_removal(client, missing):
    points = client.create("missing", dim=1)
    points.upsert([1], [[1]], [{"at": 9}])
    with pytest.raises(ValueError, match="NaT and masked"):
        points.delete_by_filter({"must": {"key": "at", "range": {"gte": 5, "lte": missing}}})
    with pytest.raises(ValueError, match="NaT and masked"):
        points.set_payload([1], [{"at": missing}])
    assert points.get([1]).payloads == [{"at": 9}]


def test_the_nulls_with_which_arrow_fills_rows_remove_no_member(client):
    points = client.create("arrow-nulls", dim=1)
    points.upsert([1, 2], [[1], [2]], [{"a": 0, "b": 0}] * 2)
    changes = [{"a": 1}, {"b": 2}]
    columns = [pa.array(changes), pa.chunked_array([changes]), pa.Table.from_pylist(changes)]
    of_pandas = pd.arrays.ArrowExtensionArray(columns[0])
    for column in [*columns, of_pandas, pd.Series(of_pandas)]:
        with pytest.raises(ValueError, match="list of dicts"):
            points.set_payload([1, 2], column)
    points.set_payload([1, 2], pa.array([{"a": 1}, {"a": 2}]))
    assert points.get([1, 2]).payloads == [{"a": 1, "b": 0}, {"a": 2, "b": 0}]


def test_arrows_encoded_and_extended_types_are_payloads(client):
    points = client.create("arrow-encodings", dim=1)
    table = pa.Table.from_pandas(pd.DataFrame({"span": pd.interval_range(0, 1)}))
    sizes = pa.DictionaryArray.from_arrays([0], pa.array([[19.99]], pa.list_(pa.float32())))
    points.upsert([1], [[1]], table.append_column("sizes", sizes))
    assert points.get([1]).payloads == [{"span": {"left": 0, "right": 1}, "sizes": [19.99]}]


def test_concurrent_changes_of_one_payload_are_all_kept(client):
    points = client.create("hot", dim=1)
    points.upsert([1], [[1]])
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda n: points.set_payload([1], [{str(n): n}]), range(500)))
    assert points.get([1]).payloads == [{str(n): n for n in range(500)}]


def test_a_hits_payload_is_its_own_vectors_while_the_id_is_overwritten(client):
    points = client.create("overwritten", dim=1)

    def overwrite(values):
        for value in values:
            points.upsert(range(4), [[value]] * 4, [{"value": value}] * 4)

    overwrite([1])
    seen = set()
    with ThreadPoolExecutor(1) as pool:
        writing = pool.submit(overwrite, range(2, 150))
        while not writing.done():
            hits = points.search([0], with_payload=True, allow_partial=True, deadline=PATIENCE_S)
            assert [payload["value"] ** 2 for payload in hits.payloads] == hits.distances.tolist()
            assert hits.partial or len(hits.ids) == 4
            seen.update(hits.distances)
        writing.result()
    assert len(seen) > 10


def test_an_export_keeps_payloads_that_come_late_and_are_large(cluster, client, tmp_path):
    def run(command, collection):
        target = ["--url", cluster.urls[0], "--collection", collection]
        subprocess.run([TRELLIS, command, *target, tmp_path / "late.parquet"], check=True)

    payloads = [None] * 2800 + [{"row": row, "text": "x" * 60_000} for row in range(200)]
    client.create("late", dim=8).upsert(range(3000), random_vectors(3000), payloads)
    run("export", "late")
    texts = pq.read_table(tmp_path / "late.parquet")["payload"].to_pylist()
    assert [text and json.loads(text) for text in texts] == payloads
    run("import", "restored")
    assert client.collection("restored").get(range(3000)).payloads == payloads


def test_searches_take_filters_and_fields_can_be_declared_later(client):
    shop = client.create("filtered", dim=1, id_type="string")
    rows = range(100)
    shop.upsert([f"p{n}" for n in rows], [[n] for n in rows], [{"ten": n // 10} for n in rows])
    later = {"must": [{"key": "ten", "range": {"gte": np.int64(8)}}]}

    def found(*query, **options):
        return shop.search(*query, k=3, deadline=PATIENCE_S, **options).ids.tolist()

    for kind in ["integer", None]:
        shop.update(fields={"ten": kind})
        assert shop.info().fields.get("ten") == kind
        assert found([0], filter=later | {"must_not": {"has_id": ["p81"]}}) == ["p80", "p82", "p83"]
        assert found([0], filter=later, group_by="ten") == ["p80", "p90"]
        assert found([0], group_by="ten", exclude=["p0", "p10", "p20"]) == ["p30", "p40", "p50"]
    blocked = {"must_not": [{"has_id": ["p10"]}]}
    assert found([0], filter=blocked, group_by="ten", exclude=[]) == ["p0", "p11", "p20"]
    assert found([0], filter=blocked, group_by="ten", exclude=["p0"]) == ["p11", "p20", "p30"]
    assert found(id="p0", max_distance=4) == ["p1", "p2"]
    many = shop.search_many([[0], [200]], k=1, filter=later, deadline=PATIENCE_S)
    assert many.ids.tolist() == [["p80"], ["p99"]]
    with pytest.raises(ValueError, match="JSON"):
        found([0], filter={"must": {"key": "ten", "range": {"lt": float("nan")}}})


def test_matches_are_paged_counted_and_deleted_through_an_alias(cluster):
    vectors, even = random_vectors(50), {"must": {"key": "even", "match": {"value": True}}}
    with cluster.client() as client:
        payloads = [{"even": id % 2 == 0} for id in range(50)]
        client.create("shelf", dim=8).upsert(range(50), vectors, payloads)
        client.set_alias("live", "shelf")
        assert client.aliases() == {"live": "shelf"}
        live = client.collection("live")
        first = live.scroll(even, limit=20)
        rest = live.scroll(even, start=first.next)
        assert ([*first.ids, *rest.ids], rest.next) == (list(range(0, 50, 2)), None)
        nearest = live.search(vectors[0], filter=even).ids
        later = live.search(vectors[0], 5, filter=even, exclude=nearest[:5]).ids
        assert list(later) == list(nearest[5:])
        assert (live.count(even), live.delete_by_filter(even), live.count()) == (25, 25, 25)
        assert live.scroll(even).vectors.shape == (0, 8)
        client.delete_alias("live")
