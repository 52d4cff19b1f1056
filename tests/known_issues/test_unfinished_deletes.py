"""Deletes that show only in part: during an upgrade, and just after a disk was full."""

import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from lab import Lab, known_issue, matching, old_build, promised

from harness import TRELLIS, eventually

PATIENT = {"deadline_ms": 20_000}


@known_issue(1002)
def test_a_delete_that_a_change_overtook_takes_its_point_in_format_9(lab: Lab) -> None:
    lab.up(1, program=old_build("fcdde5a4"))
    lab.create()
    lab.kill(0)
    lab.start(0, "--alone", program=TRELLIS)
    eventually(lambda: lab.saves("delete", [1]))
    lab.save("upsert", [{"id": 0, "vector": [0, 1], "version": 1}])
    lab.save("payload", [{"id": 0, "set": {"price": 7}, "version": 7}])
    lab.ask("delete", ids=[0], versions=[5])
    assert lab.status()["format"] == 9
    promised(not lab.ask("get", ids=[0])["points"])


@pytest.mark.parametrize("length", [10, 2000])
def test_no_search_returns_a_point_that_another_has_shown_deleted_after_a_full_disk(
    lab: Lab, length: int
) -> None:
    def hits(using: str) -> list[object]:
        return lab.ask("search", using=using, vector=[0, 0], **PATIENT)["hits"]

    lab.add_volume(0)
    lab.up(3)
    vectors = {"photo": {"dim": 2}, "title": {"dim": 2}}
    lab.ok("PUT", "/v1/collections/c", {"vectors": vectors, "fields": {"n": "integer"}})
    filler = lab.volume(0) / "filler"
    size = shutil.disk_usage(lab.volume(0)).free - (16 << 20)
    subprocess.run(["fallocate", f"-l{size}", filler], check=True)
    # Servers look at their disks once a second, and then tell each other.
    time.sleep(3)
    filler.unlink()
    point = {"vectors": dict.fromkeys(vectors, (1, 1)), "payload": {"n": 0, "text": "x" * length}}
    eventually(lambda: lab.saves("upsert", [{"id": 0, **point}]))
    with ThreadPoolExecutor(1) as pool:
        for id in range(60):
            lab.save("upsert", [{"id": id, **point}])
            first = pool.submit(lab.ask, "delete", ids=[id], via=1)
            while hits("photo") and not first.done():
                pass
            lab.ask("delete-by-filter", filter=matching("n", value=0), **PATIENT)
            left = hits("title")
            first.result()
            assert not left
