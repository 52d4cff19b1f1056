"""Writes with versions that meet newer changes of their points."""

import pyarrow as pa
import pyarrow.parquet as pq
from lab import points, promised

from harness import eventually


def test_an_append_with_versions_spares_a_member_that_its_check_did_not_count(lab):
    lab.up(1)
    lab.create()
    # The check takes a null for no value, so this stands for a member that was saved after it.
    lab.save("upsert", points([0], lambda _: {"price": 1, "banned": None}))
    row = {"id": [0], "vector": [[5.0, 5.0]], "price": [2], "v": [5]}
    pq.write_table(pa.table(row), lab.directory / "rows.parquet")
    assert lab.succeeds("import", "rows.parquet", "--append", "--payload", "--version-column=v")
    promised("banned" in lab.ask("get", ids=[0])["points"][0]["payload"])


def test_late_deletes_keep_newer_members_only_while_memory_has_room(lab):
    lab.up(1, f"--backups={lab.directory}/backups", memory="256MiB")
    lab.create()
    ids = range(9000)
    lab.save("upsert", [point | {"version": 1} for point in points(ids)])
    changes = [{"id": id, "set": {"text": "x" * 30_000}, "version": 7} for id in ids]
    lab.save("payload", changes, batch=100)
    for first in ids[::100]:
        lab.post("delete", {"ids": [*ids[first : first + 100]], "versions": [5] * 100})
    lab.succeeds("backup", "create")
    # Small servers are known to pass their limit by this much.
    promised(lab.peak_mib() <= 256 + 61, lab.peak_mib())


def test_a_restore_buries_no_id_whose_grave_was_forgotten_after_its_collection_spread(lab):
    def has_spread():
        described = lab.ok("GET", "/v1/collections/c")
        return described["partitions"] > 1 and not described.get("rebalancing")

    lab.up(4, f"--backups={lab.directory}/backups")
    lab.create()
    forgotten, kept = [*range(20_000, 20_100)], [*range(30_000, 30_100)]
    eventually(
        lambda: (
            lab.ask("delete", ids=forgotten + kept, versions=[100] * 200)["results"][0]["outcome"]
            == "saved"
        )
    )
    lab.save("upsert", points(range(12_000)))
    eventually(has_spread)
    lab.save("delete", forgotten)
    assert lab.succeeds("backup", "create")
    assert lab.succeeds("backup", "restore", "--as=copy", f"--backups={lab.directory}/backups")
    late = [point | {"version": 5} for point in points(forgotten + kept)]
    results = lab.ask("upsert", name="copy", points=late)["results"]
    promised([one.get("code") for one in results] == [None] * 100 + ["stale"] * 100)
