"""Imports and exports. A file that is refused breaks no promise, unless it is a sound one."""

import json
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from lab import matching, old_build, points, promised, within

from harness import random_vectors


def write(lab, name, ids=(1,), **columns):
    (lab.directory / name).parent.mkdir(parents=True, exist_ok=True)
    table = pa.table({"id": list(ids), "vector": [[1.0, id] for id in ids], **columns})
    pq.write_table(table, lab.directory / name)
    return name


def test_an_older_export_drops_no_payload_silently(lab):
    lab.up(1)
    lab.create()
    lab.save("upsert", points([1], lambda _: {"shop": 7}))
    if lab.succeeds("export", "old.parquet", program=old_build("d7f54cc")):
        promised("payload" in pq.read_schema(lab.directory / "old.parquet").names)


def test_an_export_of_format_8_is_refused_only_where_it_would_drop_something(lab):
    lab.up(1)
    for name, settings in [("plain", {}), ("feed", {}), ("named", {"vectors": {"a": {"dim": 1}}})]:
        lab.create(name, **settings)
        lab.save("upsert", points(range(1000)), name)
    lab.save("upsert", [{"id": 999, "vector": [1, 2], "version": 7}], "feed")
    for name in ["plain", "feed", "named"]:
        is_written = lab.succeeds("export", name, name=name, program=old_build("5b5237a6"))
        promised(is_written == (name == "plain"), name)
        promised(lab.succeeds("export", "new.parquet", name=name))
    promised(pq.read_table(lab.directory / "plain").num_rows == 1000)


def test_a_column_with_a_dot_in_its_name_can_be_matched(lab):
    lab.up(1)
    file = write(lab, "rows.parquet", **{"seller.id": ["a"]})
    if lab.succeeds("import", file, "--payload", "--field=seller.id=keyword"):
        promised(lab.ask("count", filter=matching("seller.id", value="a"))["count"] == 1)


def test_a_folder_gives_its_column_though_it_is_named_itself(lab):
    lab.up(1)
    write(lab, "night/shop=7/part.parquet", price=[2.5])
    if lab.succeeds("import", "night/shop=7", "--payload"):
        promised(lab.ask("count", filter=matching("shop", value=7))["count"] == 1)


def test_a_partition_of_a_delta_table_gives_no_deleted_row(lab):
    lab.up(1)
    write(lab, "table/day=1/part.parquet")
    log = lab.directory / "table/_delta_log"
    log.mkdir()
    for number, action in enumerate(["add", "remove"]):
        (log / f"{number:020}.json").write_text(
            json.dumps({action: {"path": "day=1/part.parquet"}})
        )
    if lab.succeeds("import", "table/day=1"):
        promised(lab.ask("count")["count"] == 0)


def test_a_decimal_is_not_rounded(lab):
    lab.up(1)
    seller = pa.array([Decimal(1234567890123456789)], pa.decimal128(38, 10))
    if lab.succeeds("import", write(lab, "rows.parquet", seller=seller), "--payload"):
        assert lab.succeeds("export", "out.parquet")
        [payload] = pq.read_table(lab.directory / "out.parquet")["payload"].to_pylist()
        promised("1234567890123456789" in payload, payload)


def test_an_export_keeps_its_metric_beside_another_file(lab):
    lab.up(1)
    lab.create("old", metric="cosine")
    lab.save("upsert", points([2]), "old")
    assert lab.succeeds("export", "old.parquet", name="old")
    if lab.succeeds("import", "old.parquet", write(lab, "more.parquet")):
        promised(lab.ok("GET", "/v1/collections/c")["metric"] == "cosine")


def test_an_import_does_not_wait_for_ever_for_a_hung_disk(lab):
    lab.add_volume(3)
    lab.up(5, "--rebuild-after-s=10")
    np.save(lab.directory / "rows.npy", random_vectors(100_000, 32))
    command = lab.begin("import", "rows.npy")
    assert any("planning" in line for line in command.stdout)
    with lab.hung(3):
        promised(within(45, lambda: command.poll() is not None))


def test_a_sparse_vector_with_no_entries_is_imported_as_zero(lab):
    lab.up(1)
    lists = [("indices", pa.list_(pa.int32())), ("values", pa.list_(pa.float64()))]
    sparse = pa.struct([("type", pa.int8()), ("size", pa.int32()), *lists])
    vectors = pa.array([(0, 3, [1], [5.0]), (0, 3, [], [])], sparse)
    promised(lab.succeeds("import", write(lab, "rows.parquet", [1, 2], vector=vectors)))


def test_an_old_cluster_takes_back_the_export_that_was_made_before_its_upgrade(lab):
    old = old_build("d7f54cc")
    lab.up(1, program=old)
    lab.create()
    lab.save("upsert", [{"id": 1, "vector": [1, 2]}])
    if lab.succeeds("export", "c.parquet"):
        promised(lab.succeeds("import", "c.parquet", name="back", program=old))


def test_a_terminated_append_says_that_rows_were_saved(lab):
    lab.up(1)
    lab.create(dim=8)
    np.save(lab.directory / "rows.npy", random_vectors(1_000_000))
    command = lab.begin("import", "rows.npy")
    assert within(60, lambda: lab.ok("GET", "/v1/collections/c")["count"])
    command.terminate()
    promised("rows are known to be saved" in command.communicate()[0])


def part(lab, folder, id, **columns):
    (lab.directory / folder).mkdir(parents=True)
    table = pa.table({"id": [id], "vector": [[1.0, id]], **columns})
    pq.write_table(table, lab.directory / folder / "0.parquet")


def test_an_append_keeps_the_type_of_a_folders_column(lab):
    lab.up(1)
    part(lab, "december/month=12", 1)
    part(lab, "january/month=01", 2)
    assert lab.succeeds("import", "december", "--payload")
    assert lab.succeeds("import", "january", "--payload", "--append")
    promised(lab.ask("count", filter={"must": {"key": "month", "range": {"gte": 1}}})["count"] == 2)


def test_a_distant_folder_gives_the_same_payload_through_a_link(lab):
    lab.up(1)
    part(lab, "lang=en/out", 1)
    (lab.directory / "link").symlink_to("lang=en/out")
    for name, path in [("a", "lang=en/out"), ("b", "link")]:
        assert lab.succeeds("import", path, "--payload", name=name)
        promised(lab.ask("get", name, ids=[1])["points"][0].get("payload") == {"lang": "en"})


def test_columns_whose_names_differ_by_a_dotted_suffix_are_imported(lab):
    lab.up(1)
    part(lab, "rows", 1, **{"name": ["a"], "name.1": ["b"]})
    promised(lab.succeeds("import", "rows", "--payload"))
