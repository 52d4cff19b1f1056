"""Revivals whose only survivor has a bad block in its router, its directory or its payloads."""

import signal

import pyarrow.parquet as pq

from harness import eventually, random_vectors

ROWS = 6000


def load_and_stop(lab, servers=3):
    """Returns the partitions that server 2 has. Records are far larger than directory entries."""
    lab.up(servers, f"--backups={lab.directory / 'backups'}")
    tags = [f"tag {id}." for id in range(ROWS)]
    lab.load(random_vectors(ROWS).repeat(4, axis=1), "--datatype=f32", "--metric=l2", tag=tags)
    assert lab.succeeds("check")
    partitions = [p for p in lab.status()["partitions"] if 2 in p["replicas"]]
    lab.kill(*lab.ports, number=signal.SIGTERM)
    return partitions


def blobs_by_size(lab, partition):
    """The segment, the graph, the directory's table, and the rest."""
    blobs = lab.data(2).glob(f"blob-{partition['id']}-*")
    return sorted(blobs, key=lambda blob: -blob.stat().st_size)


def spoil_a_sector(blob):
    contents = blob.read_bytes()
    # Other servers may have links to the file.
    blob.unlink()
    blob.write_bytes(bytes(512) + contents[512:])


def revive_from_server_2(lab, partition):
    lab.wipe(*set(partition["replicas"]) - {2})
    for server in lab.ports:
        lab.start(server)
    lab.waive("revive", lab.ports)


def exported_ids(lab, *flags, name="c"):
    assert lab.succeeds("export", *flags, "out.parquet", name=name, via=2)
    rows = pq.read_table(lab.directory / "out.parquet").to_pylist()
    assert all(f"tag {row['id']}." in str(row) for row in rows)
    return [row["id"] for row in rows]


def await_count(lab):
    eventually(lambda: lab.post("count", {})[1].get("count") == ROWS)


def test_a_check_reports_a_survivors_bad_record_at_once(lab):
    partition = load_and_stop(lab)[-1]
    spoil_a_sector(blobs_by_size(lab, partition)[0])
    revive_from_server_2(lab, partition)
    output, _ = (check := lab.begin("check", via=2)).communicate(timeout=60)
    assert check.returncode == 1 and f"partition {partition['id']} is damaged" in output, output


def test_a_bad_block_of_a_survivors_directory_is_derived_from_the_records(lab):
    partition = load_and_stop(lab)[-1]
    spoil_a_sector(blobs_by_size(lab, partition)[2])
    revive_from_server_2(lab, partition)
    await_count(lab)
    assert exported_ids(lab) == list(range(ROWS))
    lab.await_whole()
    lab.save("delete", list(range(100)))
    assert lab.succeeds("check")


def test_a_sealed_collection_does_without_a_survivors_damaged_directory(lab):
    lost, *_, partition = load_and_stop(lab)
    spoil_a_sector(blobs_by_size(lab, partition)[2])
    for blob in blobs_by_size(lab, lost):
        blob.unlink()
    revive_from_server_2(lab, partition)
    eventually(lambda: lab.post("get", {"ids": list(range(50))})[1].get("partial"))
    assert len(exported_ids(lab, "--allow-partial")) == ROWS - lost["count"]


def test_a_survivor_with_a_bad_directory_loses_nothing_though_its_server_lacks_other_partitions(
    lab,
):
    partition = load_and_stop(lab, servers=5)[-1]
    spoil_a_sector(blobs_by_size(lab, partition)[2])
    revive_from_server_2(lab, partition)
    await_count(lab)
    assert lab.succeeds("backup", "create", via=2)
    assert lab.succeeds("backup", "restore", "--backups=backups", "--as=restored", via=2)
    assert exported_ids(lab, name="restored") == list(range(ROWS))
    lab.salvage_into_a_new_cluster(*lab.ports)
    assert exported_ids(lab) == list(range(ROWS))


def test_a_lost_router_is_named_and_leaves_servers_ready_until_a_copy_is_put_back(lab):
    partition = load_and_stop(lab)[0]
    [router] = lab.data(2).glob("blob-1-*")
    sound = router.read_bytes()
    spoil_a_sector(router)
    revive_from_server_2(lab, partition)
    lab.await_ready(0, 1, 2)
    assert any(router.name in warning for warning in lab.status()["warnings"])
    router.write_bytes(sound)
    lab.await_whole()
    assert exported_ids(lab) == list(range(ROWS))


def test_a_collection_whose_router_is_lost_is_salvaged(lab):
    partition = load_and_stop(lab)[0]
    spoil_a_sector(*lab.data(2).glob("blob-1-*"))
    revive_from_server_2(lab, partition)
    lab.await_ready(0, 1, 2)
    lab.salvage_into_a_new_cluster(2)
    assert exported_ids(lab) == list(range(ROWS))
