"""Points that an earlier release wrote, or whose size shows where it should not."""

import shutil
import time

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from hardships import MIB
from lab import Lab, old_build, points, run, within

from harness import TRELLIS, eventually


def test_a_point_that_was_appended_after_its_late_delete_outlives_an_upgrade(lab: Lab) -> None:
    lab.up(1, "--finalize-after-s=1", program=old_build("fcdde5a4"))
    lab.create()
    lab.save("upsert", [{"id": 0, "vector": [0, 1], "version": 1}])
    lab.save("payload", [{"id": 0, "set": {"price": 7}, "version": 7}])
    lab.ask("delete", ids=[0], versions=[5])
    rows = lab.directory / "rows.parquet"
    pq.write_table(pa.table({"id": [0], "vector": [[0.0, 9.0]], "price": [9]}), rows)
    assert lab.succeeds("import", rows, "--append", "--payload", program=lab.program)
    assert lab.ask("get", ids=[0])["points"][0]["vector"] == [0, 9]
    lab.kill(0)
    lab.start(0, "--alone", program=TRELLIS)
    eventually(lambda: lab.status()["format"] >= 10)
    lab.save("payload", [{"id": 0, "set": {"price": 8}, "version": 8}])
    assert lab.ask("get", ids=[0])["points"]


def save_large_points(lab: Lab) -> list[int]:
    lab.add_volume(0)
    lab.up(1)
    names, ids = "abcd", list(range(1000))
    lab.ok("PUT", "/v1/collections/c", {"vectors": {name: {"dim": 2} for name in names}})
    rows = [
        {"id": id, "vectors": dict.fromkeys(names, (id, 1)), "payload": {"text": "x" * 50_000}}
        for id in ids
    ]
    lab.save("upsert", rows, batch=50)
    return ids


def leave_free(lab: Lab, mib: int, step: int = 0) -> None:
    """The server is paused, so that it takes none of the room between measuring and filling."""
    with lab.paused(0):
        spare = shutil.disk_usage(lab.volume(0)).free - mib * MIB
        run("fallocate", f"--length={max(spare, 1)}", lab.volume(0) / f"filler-{step}")


def test_a_disk_that_is_filled_before_a_checkpoint_takes_deletes(lab: Lab) -> None:
    ids = save_large_points(lab)
    leave_free(lab, 16)
    time.sleep(4)
    assert within(10, lambda: lab.saves("delete", ids))


@pytest.mark.parametrize("free_mib", [16, 4])
def test_a_nearly_full_disk_takes_deletes_of_points_with_several_vectors(
    lab: Lab, free_mib: int
) -> None:
    ids = save_large_points(lab)
    # The server frees some of its log once the disk is nearly full.
    for step in range(12):
        leave_free(lab, free_mib, step)
        time.sleep(0.5)
    assert within(10, lambda: lab.saves("delete", ids))


def test_a_search_for_three_of_some_large_points_with_versions_is_answered(lab: Lab) -> None:
    lab.up(1, memory="1GiB")
    lab.create()
    ids, prices = list(range(120)), {f"s{shop}": 1 for shop in range(600)}
    lab.save("upsert", points(ids, lambda _: {"text": "x" * 57_000}))
    lab.save("payload", [{"id": id, "set": prices, "version": 2} for id in ids])
    query = {"vector": [0, 0], "k": 3, "filter": {"must": [{"has_id": ids}]}, "deadline_ms": 5000}
    status, reply = lab.post("search", query)
    assert status == 200 and len(reply["hits"]) == 3, reply


def test_check_compares_the_graphs_of_large_points_with_versions(lab: Lab) -> None:
    lab.up(1, memory="1GiB")
    lab.ok("PUT", "/v1/collections/c", {"vectors": {name: {"dim": 2} for name in "ab"}})
    ids, prices = range(120), {f"s{shop}": 1 for shop in range(600)}
    payload = {"text": "x" * 57_000}
    rows = [{"id": id, "vectors": dict.fromkeys("ab", (id, 1)), "payload": payload} for id in ids]
    lab.save("upsert", rows)
    lab.save("payload", [{"id": id, "set": prices, "version": 2} for id in ids])
    status, report = lab.post("check", {})
    assert status == 200 and report["mismatched"] == 0, report


def test_a_backup_restores_deletes_that_keep_large_changes(lab: Lab) -> None:
    place = f"--backups={lab.directory / 'backups'}"
    lab.up(1, place)
    lab.create()
    ids, members = list(range(20)), {f"m{n}": "x" * 92 for n in range(600)}
    lab.ask("delete", ids=ids, versions=[2] * len(ids))
    lab.save("payload", [{"id": id, "set": members, "version": 3} for id in ids], batch=5)
    assert lab.succeeds("backup", "create")
    assert lab.succeeds("backup", "restore", "--as=again", place)
    lab.save("upsert", [point | {"version": 3} for point in points(ids)], name="again")
    restored = lab.ask("get", name="again", ids=ids)["points"]
    assert [point["payload"] for point in restored] == [members] * len(ids)
