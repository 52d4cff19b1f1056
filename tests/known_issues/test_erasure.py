"""Deleted points leave the files."""

import numpy as np
from lab import promised, within

from harness import random_vectors


def test_imported_vectors_are_erased_while_a_server_is_down(lab):
    lab.up(3, "--erase-within-s=30")
    vectors = random_vectors(3000)
    lab.load(vectors)
    lab.await_whole()
    ids = list(range(0, 3000, 150))
    points = lab.ask("get", ids=ids)["points"]
    patterns = [np.float32(point["vector"]).tobytes() for point in points]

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
