"""`import --append`, through a proxy that interferes once the first rows are on their way."""

import contextlib
import functools
import socket
import socketserver
import subprocess
import threading

import numpy as np

from harness import PATIENCE_S, TRELLIS, random_vectors

ROWS, DIM = 2000, 64


def append(cluster, name, file, interfere):
    """The connection that carries the rows is broken if `interfere` returns true."""
    host, port = cluster.urls[0].removeprefix("http://").split(":")
    pending = [interfere]

    def relay(source, sink, limit=np.inf):
        with contextlib.suppress(OSError):
            while data := source.recv(4096):
                limit -= len(data)
                if limit < 0 and pending and pending.pop()():
                    break
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def serve(client, *_):
        with socket.create_connection((host, int(port))) as server:
            threading.Thread(target=relay, args=(server, client), daemon=True).start()
            relay(client, server, 30_000)

    np.save(file, random_vectors(ROWS, DIM))
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), serve) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{proxy.server_address[1]}"
        command = [TRELLIS, "import", "--url", url, "--behind-proxy", "--collection", name, file]
        command += ["--append", "--first-id=0"]
        ended = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)
        proxy.shutdown()
    assert not pending, ended.stderr
    return ended


def test_rows_whose_outcome_is_unknown_are_named_and_not_sent_again(cluster, tmp_path):
    with cluster.client() as client:
        points = client.create("unknown", DIM)
        points.upsert([ROWS], random_vectors(1, DIM))
        ended = append(cluster, "unknown", tmp_path / "rows.npy", lambda: True)
        assert ended.returncode == 1 and "may still take effect" in ended.stderr
        assert ": 0 1 2 " in ended.stderr and len(points.get([0]).ids) == 0


def test_all_rows_go_to_the_collection_that_an_alias_first_stood_for(cluster, tmp_path):
    with cluster.client() as client:
        old, new = client.create("old", DIM), client.create("new", DIM)
        client.set_alias("live", "old")
        switch = functools.partial(client.set_alias, "live", "new")
        assert append(cluster, "live", tmp_path / "rows.npy", switch).returncode == 0
        assert (old.count(), new.count()) == (ROWS, 0)
