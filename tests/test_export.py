"""An export is ordinary Parquet, which another implementation reads and can write again."""

import subprocess

import numpy as np
import pyarrow.parquet as pq

from harness import TRELLIS, random_vectors


def test_arrow_reads_an_export_and_its_rewrite_is_imported_only_on_request(cluster, tmp_path):
    def run(command, collection, *arguments):
        target = ["--url", cluster.urls[0], "--collection", collection]
        return subprocess.run([TRELLIS, command, *target, *arguments], check=False).returncode

    vectors = random_vectors(1000)
    cluster.load("original", vectors)
    exported, rewritten = tmp_path / "exported.parquet", tmp_path / "rewritten.parquet"
    assert run("export", "original", exported) == 0

    table = pq.read_table(exported)
    assert table["id"].to_pylist() == list(range(1000))
    assert np.array_equal(table["vector"].to_pylist(), vectors)

    # Arrow keeps the metadata, and with it a checksum that no longer fits.
    pq.write_table(table.slice(0, 500), rewritten)
    assert run("import", "half", rewritten) == 1
    assert run("import", "half", rewritten, "--skip-checksum") == 0
