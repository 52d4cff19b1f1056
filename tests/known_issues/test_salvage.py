"""`trellis salvage`, on the directories of servers that were killed after upserts and deletes."""

import hashlib
import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest
from lab import Lab, points, run

from harness import TRELLIS, eventually, random_vectors

ROWS = 3000


def fill(lab, servers=3, kind="payloads", checkpoints=False):
    """Returns each live id's vector and payload. With `checkpoints`, none is only in the log."""
    lab.up(servers, "--erase-within-s=30" if checkpoints else "--rebuild-after-s=300")
    vectors = np.float16(random_vectors(2 * ROWS)).tolist()
    name = (lambda row: f"{'long id ' * (row % 5)}{row}") if kind == "strings" else int
    payload = (lambda row: None) if kind == "plain" else lambda row: {"tag": f"tag {row}."}
    if kind == "strings":
        lab.create(dim=len(vectors[0]), id_type="string", datatype="f16")
        rows = [{"id": name(i), "vector": vectors[i], "payload": payload(i)} for i in range(ROWS)]
        lab.save("upsert", rows)
    else:
        columns = {"tag": [payload(row)["tag"] for row in range(ROWS)]} if payload(0) else {}
        lab.load(np.array(vectors[:ROWS]), "--metric=l2", "--datatype=f32", **columns)
    rows = {name(row): row for row in range(ROWS)}
    newer = {name(row): ROWS + row for row in [*range(0, ROWS, 7), *range(ROWS - 50, ROWS)]}
    items = [{"id": id, "vector": vectors[i], "payload": payload(i)} for id, i in newer.items()]
    lab.save("upsert", items)
    deleted = {name(row) for row in range(0, ROWS, 10)}
    lab.save("delete", list(deleted))
    assert lab.succeeds("check")
    if checkpoints:
        time.sleep(30)
    lab.kill(*lab.ports, number=signal.SIGKILL)
    live = {id: row for id, row in (rows | newer).items() if id not in deleted}
    return {id: (vectors[row], payload(row)) for id, row in live.items()}


def contents(directories):
    files = [file for directory in directories for file in directory.iterdir()]
    return {
        file: (hashlib.sha256(file.read_bytes()).digest(), file.stat().st_ctime) for file in files
    }


def salvage(lab, *servers, out="out"):
    """Returns the points, and what the command doubts."""
    directories, out = [lab.data(server) for server in servers], lab.directory / out
    before = contents(directories)
    subprocess.run([TRELLIS, "salvage", *directories, "--out", out], check=True)
    assert contents(directories) == before
    rows = pq.read_table(out / "c.parquet").to_pylist()
    points = {row["id"]: (row["vector"], json.loads(row["payload"] or "null")) for row in rows}
    assert len(points) == len(rows)
    doubts = out / "c.doubts.json"
    return points, json.loads(doubts.read_text()) if doubts.exists() else None


def spoil(file, offset=0, size=512):
    damaged = bytearray(file.read_bytes())
    damaged[offset : offset + size] = bytes(byte ^ 0xA5 for byte in damaged[offset : offset + size])
    file.write_bytes(damaged)


def segments(lab, server):
    return [blob for blob in lab.data(server).glob("blob-*") if b"tag " in blob.read_bytes()]


@pytest.mark.parametrize("kind", ["payloads", "plain", "strings"])
def test_a_sound_directory_gives_every_point_as_it_was_last_written(lab, kind):
    expected = fill(lab, kind=kind)
    assert salvage(lab, 2) == (expected, None)


def test_one_wrong_byte_in_each_file_loses_no_point_of_a_checkpoint(lab):
    expected = fill(lab)
    for blob in lab.data(2).glob("blob-*"):
        spoil(blob, offset=100, size=1)
    spoil(lab.data(2) / "enrolment-a")
    assert salvage(lab, 2) == (expected, None)


def test_the_points_of_bad_blocks_are_named_and_another_directory_supplies_them(lab):
    expected = fill(lab)
    for blob in segments(lab, 2):
        spoil(blob)
    points, doubts = salvage(lab, 2)
    assert all(expected[id] == it for id, it in points.items())
    assert sorted(doubts["missing"]) == sorted(expected.keys() - points.keys())
    assert 0 < len(doubts["missing"]) <= len(segments(lab, 2)) * 4096 // (4 * len(expected[1][0]))
    assert doubts["unconfirmed"] == []
    assert salvage(lab, 2, 1, out="both")[0] == expected


@pytest.mark.parametrize("kind", ["payloads", "plain", "strings"])
def test_blobs_alone_give_every_point_of_their_checkpoints(lab, kind):
    expected = fill(lab, kind=kind, checkpoints=True)
    for file in [*lab.data(2).glob("*log-*"), *lab.data(2).glob("blob-1-*")]:
        file.unlink()
    points, doubts = salvage(lab, 2)
    assert points == expected
    assert doubts["missing"] == doubts["unconfirmed"] == []
    assert "its log is damaged or lost" in doubts["doubts"][0]


def test_no_damage_to_any_file_makes_up_a_point(lab):
    """Every blob and every file of the log has a bad sector."""
    expected = fill(lab, kind="plain")
    for file in [*lab.data(2).glob("log-0*"), *lab.data(2).glob("blob-*")]:
        spoil(file, offset=file.stat().st_size // 2)
    points, doubts = salvage(lab, 2)
    right = [id for id, point in points.items() if expected.get(id) == point]
    assert len(right) > len(expected) / 2 and doubts["doubts"]
    assert all(0 <= id < ROWS for id in points)


BLOCK = 4096
DAMAGES: dict[str, Callable[[bytes], bytes | None]] = {
    "missing": lambda _: None,
    "empty": lambda _: b"",
    "zeroed": lambda it: bytes(len(it)),
    "cut by a byte": lambda it: it[:-1],
    "cut to a half": lambda it: it[: len(it) // 2],
    "cut to whole blocks": lambda it: it[: len(it) * 9 // 10 // BLOCK * BLOCK],
    # A segment's payloads begin in this hole.
    "with a hole": lambda it: (
        it[: len(it) * 3 // 4].ljust(len(it) * 5 // 6, b"\0") + it[len(it) * 5 // 6 :]
    ),
    "flipped": lambda it: it[:100] + bytes(byte ^ 1 for byte in it[100:101]) + it[101:],
}


def victims(directory: Path) -> Iterator[list[Path]]:
    """Each file, all files of each partition, all blobs, and the whole log."""
    blobs = sorted(directory.glob("blob-*"))
    yield from ([file] for file in sorted(directory.iterdir()))
    for owner in sorted({blob.name.split("-")[1] for blob in blobs}):
        yield [blob for blob in blobs if blob.name.split("-")[1] == owner]
    yield blobs
    yield sorted(directory.glob("*log-*"))


def sound_bytes(before: bytes, after: bytes | None) -> bytes:
    """A blob's contents, with zeroes for each block that the damage has touched."""
    blocks = [(at, before[at : at + BLOCK]) for at in range(0, len(before), BLOCK)]
    return b"".join(
        it[:-4] if (after or b"")[at : at + BLOCK] == it else b"\0" for at, it in blocks
    )


@pytest.mark.parametrize("has_log", [True, False])
def test_any_damage_to_any_file_costs_only_the_points_in_it_and_is_reported(
    lab: Lab, has_log: bool
) -> None:
    expected = fill(lab, checkpoints=True)
    directory = lab.data(2)
    for file in [] if has_log else list(directory.glob("*log-*")):
        file.unlink()
    whole = {file: file.read_bytes() for file in directory.iterdir()}
    for files, (name, damage) in [
        (it, how) for it in victims(directory) for how in DAMAGES.items()
    ]:
        damaged = {file: damage(whole[file]) for file in files}
        for file, left in damaged.items():
            file.unlink() if left is None else file.write_bytes(left)
        case = f"{[file.name for file in files]} {name}"
        points, doubts = salvage(lab, 2)
        doubts = doubts or {"doubts": [], "missing": [], "unconfirmed": []}
        wrong = {id for id, point in points.items() if expected.get(id) != point}
        assert wrong == set(), case
        lost = expected.keys() - points.keys()
        assert set(doubts["missing"]) <= lost, case
        assert set(doubts["missing"]) == lost or "ids" in str(doubts["doubts"]), case
        # With no manifest, a file's checksums are known only from two blocks that agree.
        sound = [sound_bytes(it, damaged.get(file, it)) for file, it in whole.items()]
        sound = [it for it in sound if b"tag " in it and (has_log or len(it) > BLOCK)]
        for id in lost:
            vector, tag = np.float32(expected[id][0]).tobytes(), expected[id][1]["tag"].encode()
            assert not any(vector in it and b'\0\0{"tag":"%s"}' % tag in it for it in sound), case
        shutil.rmtree(lab.directory / "out")
        for file in files:
            file.write_bytes(whole[file])


def test_some_directories_of_five_give_all_points_and_one_names_the_partitions_that_it_lacks(lab):
    expected = fill(lab, servers=5)
    assert salvage(lab, 0, 2, 4) == (expected, None)
    points, doubts = salvage(lab, 2, out="one")
    assert all(expected[id] == point for id, point in points.items())
    assert set(doubts["missing"]) <= expected.keys() - points.keys()
    assert "no data directory has a replica" in doubts["doubts"][0]


def test_mistaken_arguments_are_refused(lab):
    lab.up(1)
    lab.create()

    def refusal(*words):
        options = {"capture_output": True, "text": True, "cwd": lab.directory}
        done = subprocess.run([TRELLIS, "salvage", *words], check=False, **options)
        assert done.returncode == 1
        return done.stderr

    assert "stop it first" in refusal(lab.data(0))
    lab.kill(0)
    assert "inside a data directory" in refusal(lab.data(0), "--out", lab.data(0) / "out")
    assert "not empty" in refusal(lab.data(0), "--out", lab.directory)
    assert "no sound `enrolment`" in refusal(lab.volume(0))
    assert "does not exist" in refusal("nowhere")
    assert "only: c" in refusal(lab.data(0), "--collection=d")


def test_replicas_that_a_running_server_has_set_aside_are_read(lab):
    lab.add_volume(0)
    lab.up(3)
    lab.create()
    lab.save("upsert", [{"id": 1, "vector": [1, 1]}])
    time.sleep(3)
    with lab.paused(2):
        lab.snapshot(0)
        lab.processes[2].kill()
    lab.kill(2)
    lab.save("upsert", [{"id": 2, "vector": [2, 1]}])
    lab.kill(0, 1)
    lab.roll_back(0)
    lab.start(0)
    lab.start(2)
    aside = lab.data(1).rename(lab.volume(1) / "aside")
    lab.start(1)
    lab.await_whole()
    lab.wipe(1)
    aside.rename(lab.data(1))
    lab.start(1)
    eventually(lambda: "`kept-1-*`" in str(lab.status()["warnings"]))
    run(TRELLIS, "salvage", lab.data(1), "--kept=1", "--out", lab.directory / "out")
    assert sorted(pq.read_table(lab.directory / "out/c.parquet")["id"].to_pylist()) == [1, 2]


def test_salvage_doubts_a_log_that_was_cut_short(lab: Lab) -> None:
    lab.up(3)
    lab.create()
    lab.save("upsert", points(range(200), lambda id: {"id": id}), batch=1)
    assert lab.succeeds("check")
    lab.kill(*lab.ports)
    log = max(lab.data(0).glob("log-0*"))
    os.truncate(log, len(log.read_bytes().rstrip(b"\0")) // 2 | 1)
    saved, doubts = salvage(lab, 0)
    assert len(saved) < 200
    assert doubts is not None, f"{200 - len(saved)} points are missing"
