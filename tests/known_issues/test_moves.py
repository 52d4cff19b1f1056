"""Drains, rebalancing, read replicas and writes, beside disks that are slow, hung or full."""

import os
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from hardships import fill_disk, free_mib, random_points, repeating, slow_down_disk
from lab import Lab, known_issue, promised, within

from harness import PATIENCE_S, TRELLIS, eventually, random_vectors

Fault = Callable[[Lab, int], None]
RESERVE_MIB = 400


def hang_disk(lab: Lab, server: int) -> None:
    lab.cleanup.enter_context(lab.hung(server))


def partitions(lab: Lab, name: str = "c") -> list[dict[str, Any]]:
    return [one for one in lab.status()["partitions"] if one["collection"] == name]


def held_by(lab: Lab, server: int, role: str = "replicas") -> set[int]:
    return {one["id"] for one in partitions(lab) if server in one.get(role, [])}


def up_with_light_writes(lab: Lab, servers: int, faulty: int) -> None:
    """The writes go to every partition of `c`, so that every disk has something to sync."""
    lab.add_volume(faulty, mib=384)
    lab.up(servers, "--rebuild-after-s=5", memory="256MiB")
    lab.load(random_vectors(3000))
    lab.cleanup.enter_context(repeating(lambda: lab.saves("upsert", random_points(30)), 0.05))


def await_no_lease(lab: Lab, server: int) -> None:
    eventually(lambda: not held_by(lab, server, "serving"))


@pytest.mark.parametrize("fault", [slow_down_disk, hang_disk])
def test_a_bad_disk_holds_up_no_other_servers_drain(lab: Lab, fault: Fault) -> None:
    up_with_light_writes(lab, 6, faulty=4)
    fault(lab, 4)
    await_no_lease(lab, 4)
    if fault is hang_disk:
        eventually(lambda: not held_by(lab, 4))
    drain = lab.spawn(TRELLIS, "drain", 5, "--url", lab.url())
    eventually(lambda: drain.poll() is not None)
    assert drain.returncode == 0


@pytest.mark.parametrize("fault", [slow_down_disk, fill_disk])
def test_a_new_collection_spreads_beside_a_bad_disk(lab: Lab, fault: Fault) -> None:
    def has_spread() -> bool:
        counts = [one["count"] for one in partitions(lab, "new")]
        return max(counts) < 0.9 * sum(counts)

    up_with_light_writes(lab, 6, faulty=4)
    lab.create("new", dim=8)
    fault(lab, 4)
    await_no_lease(lab, 4)
    lab.save("upsert", random_points(11_000), "new")
    eventually(has_spread)


def test_an_added_server_relieves_a_full_disk(lab: Lab) -> None:
    up_with_light_writes(lab, 3, faulty=2)
    fill_disk(lab, 2)
    await_no_lease(lab, 2)
    lab.start(3)
    lab.await_ready(3)
    eventually(lambda: len(held_by(lab, 2)) < len(partitions(lab)))


def test_a_large_collection_spreads_beside_three_tiny_ones(lab: Lab) -> None:
    lab.up(4, memory="128MiB")
    np.save(lab.directory / "tiny.npy", random_vectors(9000, 2))
    for name in ["one", "two", "three"]:
        assert lab.succeeds("import", "tiny.npy", name=name)
    # One partition of these takes about a third of a server's room.
    np.save(lab.directory / "long.npy", np.float16(random_vectors(11_000, 2) @ np.eye(2, 2048)))
    assert lab.succeeds("import", "long.npy", "--metric=l2")
    assert len(partitions(lab)) > 1


def up_with_read_replicas(lab: Lab, servers: int, reach: float, on_volumes: list[int]) -> None:
    """The points take 96 MiB, so that a server's read replicas take about 24."""
    for server in on_volumes:
        lab.add_volume(server, mib=768)
    lab.up(servers, f"--reach={reach}", f"--reserve-disk={RESERVE_MIB}MiB", memory="1GiB")
    lab.load(random_vectors(12_000), note=[os.urandom(4096).hex() for _ in range(12_000)])
    share = (reach * servers - 3) / servers
    quota = int(share * len(partitions(lab)) + 1e-3)
    eventually(lambda: len(read_replicas(lab, range(servers))) == quota * servers)
    lab.await_whole()
    time.sleep(3)


def read_replicas(lab: Lab, servers: Iterable[int]) -> set[tuple[int, int]]:
    return {(server, id) for server in servers for id in held_by(lab, server, "read_replicas")}


def await_no_files(lab: Lab, retired: set[tuple[int, int]]) -> None:
    def files() -> list[Path]:
        # A drain can make a voter of one.
        gone = [(server, id) for server, id in retired if id not in held_by(lab, server)]
        return [file for server, id in gone for file in lab.data(server).glob(f"blob-{id}-*")]

    eventually(lambda: not read_replicas(lab, {server for server, _ in retired}))
    eventually(lambda: not files())


def test_read_replicas_that_gave_way_do_not_fill_the_disk_again(lab: Lab) -> None:
    up_with_read_replicas(lab, 4, reach=1, on_volumes=[3])
    fill_disk(lab, 3, RESERVE_MIB - 6)
    eventually(lambda: free_mib(lab, 3) >= RESERVE_MIB)
    left = read_replicas(lab, [3])
    assert not within(PATIENCE_S, lambda: read_replicas(lab, [3]) - left)


def test_two_full_disks_are_freed_of_their_read_replicas(lab: Lab) -> None:
    up_with_read_replicas(lab, 4, reach=1, on_volumes=[2, 3])
    retired = read_replicas(lab, [2, 3])
    with lab.paused(2), lab.paused(3):
        for server in [2, 3]:
            fill_disk(lab, server, RESERVE_MIB - 10)
    await_no_files(lab, retired)


def test_retired_read_replicas_are_deleted_beside_another_servers_full_disk(lab: Lab) -> None:
    # This reach needs read replicas among five servers, and none among four.
    up_with_read_replicas(lab, 5, reach=0.75, on_volumes=[3])
    retired = read_replicas(lab, range(3))
    fill_disk(lab, 3)
    await_no_lease(lab, 3)
    lab.spawn(TRELLIS, "drain", 4, "--url", lab.url())
    await_no_files(lab, retired)


@known_issue(1606, needs_a_race=True)
def test_two_very_slow_disks_save_a_write_in_time(lab: Lab) -> None:
    lab.up(3)
    lab.create(dim=8)
    lab.save("upsert", random_points(1))
    lab.kill(2)
    eventually(lambda: lab.saves("upsert", random_points(1)))
    for server in [0, 1]:
        slow_down_disk(lab, server, delay_ms=800)

    def ends_unknown() -> bool:
        return "unknown" in str(lab.post("upsert", {"points": random_points(1)})[1].get("results"))

    promised(not within(PATIENCE_S, ends_unknown))


def test_a_server_that_a_generation_leaves_behind_is_unready_until_it_follows(lab: Lab) -> None:
    lab.add_volume(4, mib=384)
    lab.up(5)
    lab.create(dim=8)
    lab.save("upsert", random_points(2000))
    assert not held_by(lab, 4)
    with lab.hung(4):
        lab.save("upsert", random_points(10_000, first=2000))
        eventually(lambda: len(partitions(lab)) > 1)
        eventually(lambda: not lab.is_ready(4))
        lab.await_ready(0, 1, 2, 3)
    lab.await_ready(4)
