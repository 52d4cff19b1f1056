"""`import --append` erases no part of a payload unless it is asked to."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

OLD = {"price": 1, "seller": {"id": 7, "name": "Ann"}}


@pytest.fixture(params=[[1, 2], ["a" * 40, "b"]], ids=["integers", "strings"])
def ids(request, client, target):
    """The first has a payload, and the second is absent."""
    id_type = "integer" if request.param[0] == 1 else "string"
    client.create(target.name, dim=2, id_type=id_type).upsert(request.param[:1], [[0, 0]], [OLD])
    return request.param


@pytest.fixture
def rows(ids, tmp_path):
    def write(**columns):
        path = tmp_path / "rows.parquet"
        pq.write_table(pa.table({"id": ids, "vector": [[1, 1], [2, 2]], **columns}), path)
        return path

    return write


def test_rows_without_payloads_need_a_flag_to_overwrite_points_with_some(load, target, ids, rows):
    assert "`price` of its payload; give --keep-payloads" in load(rows(), "--append", status=1)
    assert target.get(ids).vectors.tolist() == [[0, 0]]
    for flag, payload in [("--keep-payloads", OLD), ("--drop-payloads", None)]:
        load(rows(), "--append", flag)
        got = target.get(ids)
        assert np.array_equal(got.vectors, [[1, 1], [2, 2]]) and got.payloads == [payload, None]
    load(rows(), "--append")


def test_so_do_rows_with_only_some_of_the_columns(load, target, ids, rows):
    path = rows(price=[2, 3], **{"seller.id": [8, None]})
    assert "`seller.name`" in load(path, "--append", "--payload", status=1)
    load(path, "--append", "--payload", "--keep-payloads")
    kept = {"price": 2, "seller": {"id": 8, "name": "Ann"}}
    assert target.get(ids).payloads == [kept, {"price": 3}]


@pytest.mark.parametrize(
    "columns",
    [
        {"payload": pa.nulls(2, pa.string())},
        {"payload": [None, '{"price": 3}']},
        {"payload": ["{}", "{}"]},
        {"payload": ['{"price": null, "seller": {"id": 8, "name": "Bo"}}', "{}"]},
        {"price": [None, 3], "seller": [{"id": 8, "name": "Bo"}, None]},
    ],
)
def test_so_do_nulls_in_any_column(load, target, ids, rows, columns) -> None:
    assert "would lose `price`" in load(rows(**columns), "--append", "--payload", status=1)
    assert target.get(ids).payloads == [OLD]
    load(rows(**columns), "--append", "--payload", "--drop-payloads")
    assert (target.get(ids).payloads[0] or {}).get("price") is None


def test_rows_with_a_value_for_every_member_need_no_flag(load, target, ids, rows) -> None:
    load(rows(price=[2, None], seller=[{"id": 8, "name": "Bo"}] * 2), "--append", "--payload")
    seller = {"seller": {"id": 8, "name": "Bo"}}
    assert target.get(ids).payloads == [{"price": 2, **seller}, seller]


def test_payloads_that_no_one_reply_holds_are_checked(client, load, target, tmp_path):
    points = client.create(target.name, dim=1)
    points.upsert(range(200), np.zeros((200, 1)), [{"text": "x" * 60_000}] * 200)
    np.save(tmp_path / "rows.npy", np.ones((200, 1)))
    assert "would lose `text`" in load(tmp_path / "rows.npy", "--append", "--first-id=0", status=1)


def test_a_structure_lacks_the_members_that_only_other_rows_have(load, target, ids, rows):
    load(rows(seller=[{"name": "Bo"}, {"id": 9}]), "--append", "--payload", "--keep-payloads")
    kept = {"price": 1, "seller": {"id": 7, "name": "Bo"}}
    assert target.get(ids).payloads == [kept, {"seller": {"id": 9}}]


def test_a_null_in_json_replaces_no_member_that_is_to_be_kept(load, target, ids, rows):
    given = '{"price": null, "seller": {"id": 8, "name": null}, "tags": [null]}'
    load(rows(payload=pa.array([given] * 2, pa.json_())), "--append", "--keep-payloads")
    kept = {"price": 1, "seller": {"id": 8, "name": "Ann"}, "tags": [None]}
    assert target.get(ids).payloads == [kept, {"seller": {"id": 8}, "tags": [None]}]


def test_a_row_with_a_version_makes_an_older_upsert_stale(load, target, ids, rows):
    target.delete(ids)
    load(rows(price=[2, 3], v=[5, 5]), "--append", "--payload", "--version-column=v")
    assert target.upsert(ids, [[0, 0]] * 2, [{"discount": 1}] * 2, versions=[3, 3]).size == 2
    assert target.get(ids).payloads == [{"price": 2}, {"price": 3}]
