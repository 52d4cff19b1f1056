"""Reads just after a partition has been without its majority for so long that others went on."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lab import Lab

from harness import eventually, random_vectors

ROWS, DELETED, WRITERS, BATCH = 6000, 3000, 8, 20
# Slots are freed without a partition once it has had no majority for 30 s.
OUTAGE_S = 42


def test_a_count_has_the_points_in_slots_whose_deletes_are_recorded_late(lab: Lab) -> None:
    lab.up(5, memory="256MiB")
    vectors = random_vectors(ROWS, 8)
    lab.load(vectors)
    placements = [set(partition["replicas"]) for partition in lab.status()["partitions"]]

    def lost_with(pair: tuple[int, int]) -> list[set[int]]:
        return [servers for servers in placements if set(pair) <= servers]

    pairs = filter(lost_with, itertools.combinations(range(5), 2))
    victims = min(pairs, key=lambda pair: len(lost_with(pair)))
    via = min(lost_with(victims)[0] - set(victims))
    has_paused, is_over, counts = threading.Event(), threading.Event(), list[int]()

    def delete(writer: int) -> None:
        for first in range(writer * BATCH, DELETED, WRITERS * BATCH):
            if not has_paused.is_set():
                lab.post("delete", {"ids": [*range(first, first + BATCH)]}, via=via)

    def count() -> None:
        while not is_over.is_set():
            status, reply = lab.post("count", {"deadline_ms": 8000}, via=via)
            counts.extend([reply["count"]] if status == 200 else [])

    with ThreadPoolExecutor(2 * WRITERS) as pool:
        try:
            pool.map(delete, range(WRITERS))
            time.sleep(0.06)
            with lab.paused(victims[0]), lab.paused(victims[1]):
                has_paused.set()
                time.sleep(3)
                lab.post("delete", {"ids": [*range(DELETED)]}, via=via)
                time.sleep(OUTAGE_S)
                rows = [
                    {"id": ROWS + at, "vector": vectors[at % DELETED].tolist()}
                    for at in range(2 * DELETED)
                ]
                results = lab.ask("upsert", points=rows, via=via)["results"]
                for _ in range(12):
                    pool.submit(count)
                time.sleep(0.5)
            eventually(lambda: len(counts) > 100)
        finally:
            is_over.set()
    # Deletes that had begun can only lower the count.
    unknown = sum(result["outcome"] == "unknown" for result in results)
    assert min(counts) >= lab.ask("count", via=via, deadline_ms=8000)["count"] - unknown
