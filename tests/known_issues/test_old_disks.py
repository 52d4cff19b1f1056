"""Old disks, revival and power cuts."""

import json
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest
from lab import Lab, known_issue, points, promised, run, within

from harness import PATIENCE_S, TRELLIS, eventually, random_vectors


@pytest.mark.parametrize("roll_back", [Lab.roll_back, Lab.roll_back_in_place])
def test_the_founders_first_snapshot_founds_no_second_cluster(lab, roll_back):
    lab.add_volume(0, mib=384)
    lab.up(3, after_init=lambda: lab.snapshot(0))
    lab.create()
    lab.kill(0, 1, 2)
    roll_back(lab, 0)
    lab.start(0, join=[])
    promised(not within(20, lambda: lab.post("get", {"ids": [1]})[0] == 404))


def test_a_local_cluster_starts_again_after_a_power_cut(lab):
    lab.add_volume(0, kind="xfs")
    home = lab.volume(0) / "cluster"
    run(TRELLIS, "cluster", "up", "--servers=1", "--memory=256MiB", "--tls", f"--dir={home}")
    lab.cleanup.callback(subprocess.run, [TRELLIS, "cluster", "down", f"--dir={home}"])
    [server] = json.loads((home / "cluster.json").read_text())["servers"]
    with lab.powerless(0):
        os.kill(server["pid"], signal.SIGKILL)
    run(TRELLIS, "cluster", "start", f"--dir={home}")


def revive_without(lab, lost):
    lab.wipe(*lost)
    others = set(lab.ports) - set(lost)
    for server in lost:
        lab.start(server)
    lab.kill(*others, number=signal.SIGTERM)
    for server in others:
        lab.start(server)
    lab.waive("revive", others)


def test_a_partition_whose_survivor_has_no_files_is_given_up(lab):
    lab.up(5)
    lab.load(random_vectors(3000))
    holders = next(p["replicas"] for p in lab.status()["partitions"] if 2 in p["replicas"])
    lab.kill(2)
    for blob in lab.data(2).glob("blob-*"):
        blob.unlink()
    revive_without(lab, set(holders) - {2})
    within(20, lambda: lab.is_ready(*range(5)))
    promised(lab.succeeds("export", "--allow-partial", "--patience-s=10", "rest.parquet"))


@pytest.mark.parametrize("servers", [3, 5])
def test_a_revival_salvages_a_survivor_with_a_bad_bit_in_its_files(lab, servers):
    lab.up(servers)
    lab.load(random_vectors(3000))
    holders = next(p["replicas"] for p in lab.status()["partitions"] if 2 in p["replicas"])
    lab.kill(2)
    for blob in lab.data(2).glob("blob-*"):
        if damaged := bytearray(blob.read_bytes()):
            damaged[len(damaged) // 2] ^= 1
            blob.write_bytes(damaged)
    revive_without(lab, set(holders) - {2})
    within(20, lambda: lab.is_ready(*range(servers)))
    eventually(lambda: lab.post("count", {})[1].get("count") == 3000)
    assert lab.succeeds("export", "all.parquet")


def test_a_revival_rescues_the_sound_records_of_a_survivor_with_bad_blocks(lab):
    lab.up(5)
    vectors = random_vectors(3000)
    lab.load(vectors, "--datatype=f32", "--metric=l2", tag=[f"tag {id}." for id in range(3000)])
    deleted = range(0, 3000, 10)
    lab.save("delete", list(deleted))
    assert lab.succeeds("check")
    partition = next(p for p in lab.status()["partitions"] if 2 in p["replicas"])
    lab.kill(*range(5), number=signal.SIGTERM)
    for blob in lab.data(2).glob(f"blob-{partition['id']}-*"):
        contents = blob.read_bytes()
        blob.unlink()
        blob.write_bytes(bytes(4096) + contents[4096:])
    lab.wipe(*set(partition["replicas"]) - {2})
    for server in range(5):
        lab.start(server)
    lab.waive("revive", range(5))
    eventually(lambda: lab.post("get", {"ids": [0]})[1].get("partial"))
    assert lab.succeeds("export", "--allow-partial", "rest.parquet")
    assert not lab.succeeds("export", "all.parquet")
    rows = pq.read_table(lab.directory / "rest.parquet").to_pylist()
    # A checkpoint may have left the deletes to the graph alone.
    live = [row for row in rows if row["id"] not in deleted]
    assert 0 < 2700 - len(live) <= 4096 // (4 * vectors.shape[1])
    for row in rows:
        assert row["vector"] == vectors[row["id"]].tolist()
        assert f"tag {row['id']}." in str(row)


def revive_with_a_bad_block(lab, vectors):
    lab.up(3)
    lab.load(vectors, tag=[f"tag {id}." for id in range(3000)])
    assert lab.succeeds("check")
    lab.kill(*range(3), number=signal.SIGTERM)
    for blob in lab.data(2).glob("blob-*"):
        if b"tag " in (contents := blob.read_bytes()):
            blob.unlink()
            blob.write_bytes(bytes(4096) + contents[4096:])
    lab.wipe(0, 1)
    for server in range(3):
        lab.start(server)
    lab.waive("revive", range(3))
    eventually(lambda: lab.post("count", {})[1].get("count") == 3000)


def test_a_survivor_with_a_bad_block_answers_rightly_and_is_healed_by_upserts(lab):
    revive_with_a_bad_block(lab, vectors := random_vectors(3000))
    ids = range(0, 3000, 50)
    with ThreadPoolExecutor(len(ids)) as pool:
        replies = pool.map(lambda id: (id, *lab.post("get", {"ids": [id]})), ids)
    served = {id: reply["points"] for id, status, reply in replies if status == 200}
    in_bad_blocks = len(lab.status()["partitions"]) * 4096 // vectors[0].nbytes
    assert len(served) / len(ids) >= 1 - in_bad_blocks / 3000
    for id, [point] in served.items():
        assert (np.float32(point["vector"]) == vectors[id]).all()
    lab.save("upsert", [{"id": id, "vector": row} for id, row in enumerate(vectors.tolist())])
    lab.await_whole()
    assert lab.succeeds("export", "all.parquet")
    assert pq.read_table(lab.directory / "all.parquet").num_rows == 3000


def test_a_survivor_that_loads_with_a_bad_block_can_be_exported_in_part(lab):
    revive_with_a_bad_block(lab, vectors := random_vectors(3000))
    assert lab.succeeds("export", "--allow-partial", "--patience-s=5", "rest.parquet")
    rows = pq.read_table(lab.directory / "rest.parquet").to_pylist()
    assert 0 < 3000 - len(rows) <= len(lab.status()["partitions"]) * 4096 // vectors[0].nbytes
    assert all((np.float32(row["vector"]) == vectors[row["id"]]).all() for row in rows)
    assert not lab.succeeds("import", "rest.parquet", name="copy")


def test_a_survivor_with_a_bad_bit_in_its_log_is_salvaged(lab):
    lab.up(3)
    lab.load(random_vectors(3000))
    lab.kill(2)
    lab.wipe(0, 1)
    for file in lab.data(2).glob("log-0*"):
        damaged = bytearray(file.read_bytes())
        damaged[8] ^= 1
        file.write_bytes(damaged)
    # The server has set its log aside by the time that an operator looks.
    lab.start(2)
    eventually(lambda: list(lab.data(2).glob("set-aside-*")))
    lab.kill(2)
    lab.salvage_into_a_new_cluster(2)
    assert within(20, lambda: lab.post("count", {})[1].get("count") == 3000)


def test_a_point_of_a_lost_partition_is_not_called_absent(lab):
    lab.up(5)
    lab.load(random_vectors(3000))
    time.sleep(4)
    home = lab.ask("get", ids=[0])["points"][0]["partition"]
    revive_without(lab, next(p["replicas"] for p in lab.status()["partitions"] if p["id"] == home))
    eventually(lambda: lab.post("get", {"ids": [0]})[1].get("partial"))
    status, reply = lab.post("search", {"id": 0, "deadline_ms": 10_000})
    promised(status != 404 or "lost" in str(reply), reply)


def test_a_volume_that_is_rolled_back_with_its_settings_does_not_answer_alone(lab):
    lab.marker_dir = None
    lab.add_volume(0)
    lab.up(1)
    lab.create()
    lab.save("upsert", points([1]))
    lab.snapshot(0)
    lab.ports |= {server: 25_000 + server for server in (1, 2)}
    for server in (1, 2):
        lab.start(server)
    lab.await_whole()
    lab.save("upsert", points([2]))
    lab.kill(0, 1, 2)
    lab.roll_back(0)
    lab.start(0, "--alone", join=[])
    promised(not within(10, lambda: lab.post("get", {"ids": [2]})[1].get("points") == []))


def test_a_drained_server_that_returns_empty_lets_no_old_disk_in(lab):
    lab.add_volume(0)
    lab.up(3, "--rebuild-after-s=10")
    lab.create()
    lab.save("upsert", points([1]))
    lab.await_whole()
    with lab.paused(1):
        lab.snapshot(0)
        lab.processes[1].kill()
    lab.kill(1)
    for server in (3, 4):
        lab.start(server)
        lab.await_ready(server)
    drain = lab.spawn(TRELLIS, "drain", 2, env=os.environ | {"TRELLIS_URL": lab.url()})
    wait = "the drain of server 2 waits for server 1"
    assert within(3 * PATIENCE_S, lambda: drain.poll() == 0 or wait in str(lab.status()))
    is_drained = within(10, lambda: drain.poll() == 0)
    lab.save("upsert", points([2]))
    lab.kill(0, 2, 3, 4)
    lab.roll_back(0)
    if is_drained:
        lab.wipe(2)
    for server in range(3):
        lab.start(server)
    promised(not within(30, lambda: lab.post("get", {"ids": [2]})[1].get("points") == []))
    for server in (3, 4):
        lab.start(server)
    assert lab.ask("get", ids=[2])["points"]
    eventually(lambda: len(lab.status()["servers"]) == 4)


def up_with_two_volumes(lab):
    for server in (0, 1):
        lab.add_volume(server)
    lab.up(3)
    lab.create()
    lab.save("upsert", points([1]))


def test_a_bind_mount_of_a_bare_mount_point_vouches_for_no_old_disk(lab):
    up_with_two_volumes(lab)
    roll_one_back_and_unmount_another(lab)
    # From within a container, the host's directory is just another file system.
    run("mount", "-t", "tmpfs", "host", lab.volume(1))
    lab.cleanup.callback(run, "umount", "--lazy", lab.volume(1))
    assert_no_old_answer(lab)


def test_an_old_directory_under_a_mount_point_vouches_for_no_old_disk(lab):
    up_with_two_volumes(lab)
    for change in (lab.unmount, lab.mount):
        lab.kill(1, number=signal.SIGTERM)
        change(1)
        lab.start(1)
        lab.await_ready(1)
        time.sleep(3)
    roll_one_back_and_unmount_another(lab)
    assert_no_old_answer(lab)


@pytest.mark.parametrize(
    ("is_clone", "has_name", "can_be_named"),
    [
        (False, True, True),
        (True, True, True),
        (True, False, True),
        (True, False, False),
    ],
)
def test_a_twin_volume_vouches_for_no_old_disk(lab, is_clone, has_name, can_be_named):
    def hide_the_devices_name() -> None:
        if not has_name:
            number = run("mountpoint", "--fs-devno", lab.volume(1)).strip()
            run("mount", "-t", "tmpfs", "none", f"/sys/dev/block/{number}/loop")

    lab.add_volume(0)
    lab.add_volume(1)
    if not can_be_named:
        lab.data(1).mkdir()
        run("chattr", "+i", lab.volume(1))
    own, twin = lab.volume(1).with_suffix(".img"), lab.directory / "twin.img"
    lab.unmount(1)
    run("cp", "--sparse=always", own, twin)
    lab.mount(1)
    hide_the_devices_name()
    lab.up(3)
    lab.create()
    roll_one_back_and_unmount_another(lab)
    if not is_clone:
        # It differs only in its UUID, as if both had been formatted in one second.
        run("tune2fs", "-U", "random", twin)
        own.rename(own.with_suffix(".own"))
        twin = twin.rename(own)
    run("mount", "-o", "loop", twin, lab.volume(1))
    hide_the_devices_name()
    for server in range(3):
        lab.start(server)
    patience_s = 15 if can_be_named else PATIENCE_S
    promised(not within(patience_s, lambda: lab.post("get", {"ids": [2]})[1].get("points") == []))
    assert "has its own volume mounted" in str(lab.status()["warnings"])


def up_on_a_share_with_no_locks(lab: Lab) -> None:
    if not Path("/dev/fuse").exists():
        pytest.skip("FUSE stands in for NFS")
    share = lab.directory / "share"
    share.mkdir()
    for server in range(2):
        lab.volume(server).mkdir()
        run("bindfs", share, lab.volume(server))
        lab.cleanup.callback(run, "umount", "--lazy", lab.volume(server))
    lab.up(1)
    lab.create()
    lab.save("upsert", points([1]))


@known_issue(122)
def test_a_second_server_stays_out_of_the_shared_directory_of_a_paused_one(lab: Lab) -> None:
    up_on_a_share_with_no_locks(lab)
    with lab.paused(0):
        lab.start(1, "--alone", join=[])
        eventually(lambda: lab.is_ready(1) or lab.processes[1].poll() is not None)
        is_refused = "another server is using" in lab.log(1).read_text()
        lab.kill(1)
    promised(is_refused)


def test_a_second_server_stays_out_of_a_directory_whose_mounts_pass_on_no_locks(lab: Lab) -> None:
    up_on_a_share_with_no_locks(lab)
    lab.start(1, "--alone", join=[])
    assert lab.processes[1].wait(30) != 0
    assert "another server is using" in lab.log(1).read_text()
    lab.kill(0)
    lab.start(0, "--alone")
    assert len(lab.ask("get", ids=[1])["points"]) == 1


def roll_one_back_and_unmount_another(lab):
    lab.await_whole()
    time.sleep(3)
    with lab.paused(2):
        lab.snapshot(0)
        lab.processes[2].kill()
    lab.kill(2)
    lab.save("upsert", points([2]))
    lab.kill(0, 1)
    lab.roll_back(0)
    lab.unmount(1)


def assert_no_old_answer(lab):
    for server in range(3):
        lab.start(server)

    def found():
        return lab.post("get", {"ids": [2]})[1].get("points")

    is_absent = within(15, lambda: found() == [])
    lab.kill(1)
    lab.mount(1)
    promised(not is_absent)
    lab.start(1)
    eventually(found)
