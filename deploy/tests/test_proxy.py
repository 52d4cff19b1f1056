"""Clients behind a real nginx."""

import subprocess

import numpy as np
import pytest

import trellis
from harness import TRELLIS, eventually, is_listening, random_vectors


@pytest.fixture
def proxy(cluster, tmp_path, start, addresses):
    """The URLs of a proxy for gRPC, one for HTTP/1.1, and one with HTTP/2 only on its front."""
    kinds = ["http2; location / { grpc_pass grpc", "; location / { proxy_pass http"]
    kinds.append(f"http2{kinds[1]}")
    lines = [
        f"{kind}_temp_path .;" for kind in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
    ]
    lines += [
        "access_log calls; client_max_body_size 0; client_body_buffer_size 1m; upstream all {"
    ]
    lines += [f"server {url.removeprefix('http://')};" for url in cluster.urls] + ["}"]
    for address, kind in zip(addresses, kinds, strict=False):
        lines.append(f"server {{ listen {address} {kind}://all; }} }}")
    head = "daemon off; master_process off; pid pid; events {} http {"
    (tmp_path / "config").write_text("\n".join([head, *lines, "}"]))
    start("nginx", "-e", "stderr", "-p", tmp_path, "-c", "config")
    eventually(lambda: is_listening(addresses[0]))
    return [f"http://{address}" for address in addresses[:3]]


def test_every_call_goes_through_the_proxy(proxy, tmp_path):
    vectors = random_vectors(500)
    np.save(tmp_path / "rows.npy", vectors)
    command = [TRELLIS, "import", "--url", proxy[0], "--behind-proxy", "--collection", "c"]
    subprocess.check_call([*command, tmp_path / "rows.npy"])
    subprocess.check_call([*command, tmp_path / "rows.npy", "--append", "--first-id", "500"])
    with trellis.Client(proxy[1], behind_proxy=True) as client:
        for row in range(20):
            hits = client.collection("c").search(vectors[row], k=2, deadline=10)
            assert sorted(hits.ids) == [row, 500 + row]

    eventually(lambda: (tmp_path / "calls").read_text().count("/search ") >= 20)
    assert all(call in (tmp_path / "calls").read_text() for call in ["/SendRows ", "/Upsert "])


def test_the_command_line_says_that_a_proxy_lacks_http_2(proxy, addresses):
    for url, lacks_it in [(proxy[1], True), (proxy[2], True), (addresses[3], False)]:
        done = subprocess.run([TRELLIS, "status", "--url", url], capture_output=True, text=True)
        assert (done.returncode, "must pass on HTTP/2" in done.stderr) == (1, lacks_it), done.stderr
