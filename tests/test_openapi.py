"""Schemathesis makes requests, valid and not, from /openapi.json."""

import os
import subprocess
import sys
from pathlib import Path

from harness import random_vectors

# More finds more: EXAMPLES=500 scripts/end-to-end -k openapi
EXAMPLES = os.environ.get("EXAMPLES", "25")


def test_no_request_gets_a_5xx_or_a_reply_that_the_document_does_not_describe(cluster, tmp_path):
    # One is the length that a generated vector is likeliest to have.
    cluster.load("fuzzed", random_vectors(1000, dim=1))
    schemathesis = Path(sys.executable).with_name("schemathesis")
    config = Path(__file__).with_name("schemathesis.toml")
    command = [schemathesis, "--config-file", config, "run", f"{cluster.urls[0]}/openapi.json"]
    env = os.environ | {"SCHEMATHESIS_HOOKS": str(Path(__file__).with_name("late_searches.py"))}
    subprocess.run([*command, "--max-examples", EXAMPLES], cwd=tmp_path, env=env, check=True)

    assert not cluster.panics()
    with cluster.client() as client:
        servers = client.status()["servers"]
        assert all(server["up"] for server in servers)
        assert client.collection("fuzzed").info().dim == 1
    assert servers[0]["searches"] and servers[0]["saved_writes"], "no request got past the checks"
