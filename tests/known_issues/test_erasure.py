"""Deleted points leave the files."""

import os

import numpy as np
from lab import points, promised, within

from harness import random_vectors


def test_imported_vectors_are_erased_while_a_server_is_down(lab):
    lab.up(3, "--erase-within-s=30")
    vectors = random_vectors(3000)
    lab.load(vectors)
    lab.await_whole()
    ids = list(range(0, 3000, 150))
    found = lab.ask("get", ids=ids)["points"]
    patterns = [np.float32(point["vector"]).tobytes() for point in found]

    def is_stored():
        try:
            files = [file.read_bytes() for file in lab.data(0).iterdir()]
        except FileNotFoundError:
            return True
        return any(pattern in file for pattern in patterns for file in files)

    assert is_stored()
    lab.kill(2)
    lab.save("delete", ids)
    promised(within(30, lambda: not is_stored()))


def test_points_are_erased_while_a_hung_follower_wants_a_snapshot(lab):
    lab.add_volume(2, mib=384)
    lab.up(3, "--erase-within-s=30")
    lab.create()
    secret, ids = os.urandom(12).hex(), list(range(1000, 1100))
    lab.save("upsert", points(ids, lambda _: {"note": secret}))
    lab.await_whole()

    def is_stored():
        try:
            files = [file for server in (0, 1) for file in lab.data(server).iterdir()]
            return any(secret.encode() in file.read_bytes() for file in files)
        except FileNotFoundError:
            return True

    with lab.hung(2):
        # These outrun the tail of the log that a leader keeps.
        for _ in range(150):
            lab.save("upsert", points(range(20), lambda _: {"x": os.urandom(10_000).hex()}))
        assert is_stored()
        lab.save("delete", ids)
        promised(within(75, lambda: not is_stored()))
