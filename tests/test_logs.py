"""What the slow log and a server's own log say of clients' calls."""

import json
import subprocess
from contextlib import suppress
from pathlib import Path
from typing import Any

import pandas as pd
import pytest

import trellis
from harness import TRELLIS, Cluster, eventually, fetch, random_vectors
from trellis import Sparse

IDS, TERMS = list(range(3000)), Sparse(range(300), [1] * 300)
KINDS: dict[str, dict[str, Any]] = {
    "sparse": {"vector": TERMS, "using": "words"},
    "listed": {"vector": [0, 0], "filter": {"must": {"has_id": IDS}}},
}


@pytest.mark.parametrize("kind", KINDS)
def test_the_slow_log_has_searches_that_make_no_walk(
    cluster: Cluster, client: trellis.Client, kind: str
) -> None:
    shop = client.create(kind, 2, sparse_vectors={"words": {}})
    shop.upsert(IDS, {"": random_vectors(len(IDS), 2), "words": [TERMS] * len(IDS)})

    def logged() -> set[int]:
        # It has too little time.
        with suppress(trellis.TrellisError):
            shop.search(**KINDS[kind], k=7, deadline=0.005)
        logs = [json.loads(fetch(f"{url}/v1/slow-log"))["searches"] for url in cluster.urls]
        return {span["k"] for log in logs for span in log if span["collection"] == kind}

    assert eventually(logged) == {7}


def test_an_id_cannot_write_a_line_of_the_log(cluster: Cluster, tmp_path: Path) -> None:
    """Two senders have it, so the import fails."""
    rows = tmp_path / "rows.parquet"
    pd.DataFrame({"id": ["a\nINFO made up"], "vector": [[1.0, 2.0]]}).to_parquet(rows)
    command = [TRELLIS, "import", "--url", cluster.urls[0], "--collection=twice", rows]
    senders = [subprocess.Popen([*command, f"--sender={n}/2"]) for n in (1, 2)]
    assert all([sender.wait() for sender in senders])

    def lines() -> list[str]:
        logs = (log.read_text() for log in cluster.directory.glob("server-*.log"))
        return [line for log in logs for line in log.splitlines() if "made up" in line]

    assert all("a\\nINFO made up" in line for line in eventually(lines))
