"""What a limited key can learn, and what outlasts a delete."""

import pyarrow.parquet as pq
from lab import Lab, known_issue, old_build, points, promised

from harness import TRELLIS, Cluster
from test_keys import Shop

SECRET = "a-secret-that-was-removed"


@known_issue(904)
def test_a_limited_key_cannot_tell_a_taken_name_by_trying_to_take_it(lab: Lab) -> None:
    with Cluster(lab.directory, 1, "--tls") as cluster:
        shop = Shop(cluster)
        key = shop.add_key("write", "--collections=own,own-*")
        free, taken = (
            shop.call(key, "PUT", f"/v1/collections/{name}", {"dim": 2})[0]
            for name in ("own-free", "own-live")
        )
    assert free == 200
    promised(taken == free, taken)


@known_issue(905)
def test_a_deleted_point_leaves_the_backups(lab: Lab) -> None:
    def is_stored() -> bool:
        files = [path for path in (lab.directory / "backups").rglob("*") if path.is_file()]
        return any(SECRET.encode() in file.read_bytes() for file in files)

    lab.up(1, f"--backups={lab.directory}/backups")
    lab.create()
    lab.save("upsert", points(range(100), lambda id: {"note": SECRET if id == 0 else "kept"}))
    assert lab.succeeds("backup", "create")
    assert is_stored()
    lab.save("delete", [0])
    assert lab.succeeds("backup", "create")
    promised(not is_stored())


def test_an_older_export_brings_no_name_of_a_removed_member(lab: Lab) -> None:
    """The first payload starts the partition's one renewal, which the append must not overtake."""

    def has_name(file: str) -> bool:
        return SECRET in str(pq.read_table(lab.directory / file).to_pylist())

    old = old_build("fcdde5a4")
    lab.up(1, program=old)
    lab.create()
    lab.save("upsert", [{"id": 0, "vector": [0, 1], "payload": {SECRET: 1}, "version": 1}])
    lab.save("payload", [{"id": 0, "set": {SECRET: None}, "version": 2}])
    assert lab.succeeds("export", "old.parquet", program=old)
    assert has_name("old.parquet")
    lab.wipe(0)
    lab.up(1, program=TRELLIS)
    lab.create()
    lab.save("upsert", points([1], lambda _: {"kept": 1}))
    assert lab.succeeds("import", "--append", "old.parquet")
    assert lab.succeeds("export", "new.parquet")
    assert not has_name("new.parquet")
