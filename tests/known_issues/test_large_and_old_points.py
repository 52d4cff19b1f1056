"""Points that an earlier release wrote, or whose size shows where it should not."""

import shutil
import time

import pyarrow as pa
import pyarrow.parquet as pq
from lab import Lab, known_issue, old_build, points, promised, run, within

from harness import TRELLIS, eventually


@known_issue(4201)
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
    promised(lab.ask("get", ids=[0])["points"])


@known_issue(4202)
def test_a_nearly_full_disk_takes_deletes_of_points_with_several_vectors(lab: Lab) -> None:
    lab.add_volume(0)
    lab.up(1)
    names, ids = "abcd", list(range(1000))
    lab.ok("PUT", "/v1/collections/c", {"vectors": {name: {"dim": 2} for name in names}})
    rows = [
        {"id": id, "vectors": dict.fromkeys(names, (id, 1)), "payload": {"text": "x" * 50_000}}
        for id in ids
    ]
    lab.save("upsert", rows, batch=50)
    # The server frees some of its log once the disk is nearly full.
    for step in range(12):
        spare = shutil.disk_usage(lab.volume(0)).free - (16 << 20)
        run("fallocate", f"--length={max(spare, 1)}", lab.volume(0) / f"filler-{step}")
        time.sleep(0.5)
    promised(within(10, lambda: lab.saves("delete", ids)))


@known_issue(4203)
def test_a_search_for_three_of_some_large_points_with_versions_is_answered(lab: Lab) -> None:
    lab.up(1, memory="1GiB")
    lab.create()
    ids, prices = list(range(120)), {f"s{shop}": 1 for shop in range(600)}
    lab.save("upsert", points(ids, lambda _: {"text": "x" * 57_000}))
    lab.save("payload", [{"id": id, "set": prices, "version": 2} for id in ids])
    query = {"vector": [0, 0], "k": 3, "filter": {"must": [{"has_id": ids}]}, "deadline_ms": 5000}
    status, reply = lab.post("search", query)
    assert status in (200, 413), reply
    promised(status == 200, reply)
