"""A restore is whole or absent, and undoes no write, wherever its tool or its server is stopped."""

import contextlib
import itertools
import json
import os
import signal
import socket
import subprocess
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest

from harness import PATIENCE_S, TRELLIS, Cluster, eventually

LIVE, DELETED = range(600), range(1000, 3000)
OVERWRITTEN, REMOVED = LIVE[-2:]
FIELDS = {"fields": {"from": "keyword"}}
KINDS = {
    "plain": {"dim": 32},
    "named": {"vectors": {"a": {"dim": 32}, "b": {"dim": 2}}, "sparse_vectors": {"words": {}}},
}
# The gRPC message by which an importer says that it has finished a step.
FINISHED = b"\0\0\0\0\2\x1a\0"


def point(kind: str, id: int, source: str, **more: int) -> dict[str, Any]:
    vector = [(id * axis) % 17 + 1 for axis in range(32)]
    named = {"a": vector, "b": [id, 1], "words": {"indices": [id], "values": [1]}}
    vectors = {"vector": vector} if kind == "plain" else {"vectors": named}
    return {"id": id, "payload": {"from": source}, **vectors, **more}


def call(cluster: Cluster, method: str, path: str, body: Any = None) -> Any:
    """Asks a server that is never stopped. Returns `None` if there is no such collection."""
    url = f"{cluster.urls[2]}/v1/collections/{path}"
    request = urllib.request.Request(url, json.dumps(body).encode(), method=method)
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    deadline = time.monotonic() + PATIENCE_S
    while True:
        try:
            with direct.open(request, timeout=PATIENCE_S) as reply:
                return json.load(reply)
        except urllib.error.HTTPError as error:
            if error.code in (404, 409):
                return None
            assert error.code >= 500 and time.monotonic() < deadline, error.read()


def write(cluster: Cluster, path: str, body: Any) -> set[str]:
    """Repeats a write until each item is saved or stale."""

    def outcomes() -> set[str] | None:
        results = call(cluster, "POST", path, body)["results"]
        ends = {result.get("code") or result["outcome"] for result in results}
        return ends if ends <= {"saved", "stale"} else None

    return eventually(outcomes)


class Stepper(contextlib.AbstractContextManager):
    """A proxy that calls `stop` when the tool has taken so many steps, and passes on nothing more.

    A step is the first frame of a call's rows or deletes, or the word that a stage has finished.
    """

    def __init__(self, url: str, steps: int, stop: Callable[[], None]):
        host, port = url.removeprefix("http://").split(":")
        self.target, self.steps_left, self.stop = (host, int(port)), steps, stop
        self.lock, self.sockets = threading.Lock(), [socket.create_server(("127.0.0.1", 0))]
        self.url = f"http://127.0.0.1:{self.sockets[0].getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def __exit__(self, *_: object) -> None:
        for one in self.sockets:
            with contextlib.suppress(OSError):
                one.shutdown(socket.SHUT_RDWR)
            one.close()

    def accept(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                ends = [self.sockets[0].accept()[0], socket.create_connection(self.target)]
                self.sockets += ends
                threading.Thread(target=self.send_frames, args=ends, daemon=True).start()
                threading.Thread(target=self.send_replies, args=ends, daemon=True).start()

    def send_replies(self, tool: socket.socket, server: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := server.recv(1 << 16):
                with self.lock:
                    tool.sendall(data)

    def send_frames(self, tool: socket.socket, server: socket.socket) -> None:
        streams = set()
        with contextlib.suppress(OSError), tool.makefile("rb") as frames:
            server.sendall(frames.read(24))
            while header := frames.read(9):
                body, is_data = frames.read(int.from_bytes(header[:3], "big")), header[3] == 0
                has_rows = is_data and len(body) > 1000 and header[5:] not in streams
                streams |= {header[5:]} if has_rows else set()
                with self.lock:
                    server.sendall(header + body)
                    if has_rows or (is_data and FINISHED in body[-2 * len(FINISHED) :]):
                        self.steps_left -= 1
                        if self.steps_left == 0:
                            self.stop()
                            self.__exit__()
            server.shutdown(socket.SHUT_WR)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    directory = tmp_path_factory.mktemp("restores")
    env = os.environ | {"TRELLIS_BACKUPS": str(directory / "backups")}
    with Cluster(directory, 3, env=env) as cluster:
        for kind, settings in KINDS.items():
            call(cluster, "PUT", kind, settings | FIELDS)
            points = [point(kind, id, "backup") for id in LIVE]
            write(cluster, f"{kind}/upsert", {"points": points})
            write(cluster, f"{kind}/delete", {"ids": [*DELETED], "versions": [2] * len(DELETED)})
            command = [TRELLIS, "backup", "create", "--url", cluster.urls[0], "--collection", kind]
            subprocess.run(command, check=True, env=env)
        yield cluster


def write_once_it_exists(cluster: Cluster, kind: str, name: str, given_up: threading.Event) -> bool:
    """As a running application does. The collection must be whole when it is first seen."""
    while (found := call(cluster, "POST", f"{name}/get", {"ids": [*LIVE]})) is None:
        if given_up.wait(0.005):
            return False
    assert len(found["points"]) == len(LIVE)
    late = [point(kind, id, "feed", version=1) for id in DELETED[::-100]]
    assert write(cluster, f"{name}/upsert", {"points": late}) == {"stale"}
    write(cluster, f"{name}/upsert", {"points": [point(kind, OVERWRITTEN, "application")]})
    write(cluster, f"{name}/delete", {"ids": [REMOVED]})
    return True


def assert_has_backup_and_writes(cluster: Cluster, kind: str, name: str) -> None:
    found = call(cluster, "POST", f"{name}/get", {"ids": [*LIVE, *DELETED]})["points"]
    expected = {id: "backup" for id in LIVE[:-2]} | {OVERWRITTEN: "application"}
    assert {one["id"]: one["payload"]["from"] for one in found} == expected
    assert call(cluster, "GET", name)["fields"] == FIELDS["fields"]
    if kind == "named":
        search = {"using": "b", "vector": [7, 1], "k": 1, "deadline_ms": 20_000}
        assert call(cluster, "POST", f"{name}/search", search)["hits"][0]["id"] == 7


def restore_and_stop(cluster: Cluster, kind: str, victim: str, steps: int) -> bool:
    """Returns whether the restore had so many steps."""
    name, given_up = f"{kind}-{victim}-{steps}", threading.Event()

    def stop() -> None:
        tool.kill() if victim == "tool" else cluster.signal(0, signal.SIGKILL)

    with Stepper(cluster.urls[0], steps, stop) as proxy, ThreadPoolExecutor() as threads:
        writer = threads.submit(write_once_it_exists, cluster, kind, name, given_up)
        try:
            urls = ",".join([proxy.url, *cluster.urls[1:]])
            flags = [f"--collection={kind}", f"--as={name}", f"--url={urls}", "--behind-proxy"]
            tool = subprocess.Popen([TRELLIS, "backup", "restore", *flags], env=cluster.env)
            eventually(lambda: proxy.steps_left <= 0 or tool.poll() is not None)
            # The first time, the other servers have to free the name by themselves.
            if victim == "server" and steps == 1:
                tool.wait(2 * PATIENCE_S)
            if victim == "server":
                eventually(lambda: proxy.steps_left > 0 or proxy.sockets[0].fileno() < 0)
                cluster.command("start")
            status = tool.wait(2 * PATIENCE_S)
            assert status == 0 or (victim == "tool" and proxy.steps_left <= 0)
            if status != 0:
                # The restore can be run again once the name is free, unless it has been published.
                again = [TRELLIS, "backup", "restore", *flags[:2], f"--url={cluster.urls[1]}"]
                eventually(
                    lambda: (
                        call(cluster, "GET", name)
                        or subprocess.run(again, check=False, env=cluster.env).returncode == 0
                    )
                )
            assert writer.result(PATIENCE_S)
        finally:
            given_up.set()
    assert_has_backup_and_writes(cluster, kind, name)
    call(cluster, "DELETE", name)
    return proxy.steps_left <= 0


@pytest.mark.parametrize("victim", ["tool", "server"])
@pytest.mark.parametrize("kind", KINDS)
def test_a_restore_that_is_stopped_at_any_step_is_whole_or_absent(cluster, kind, victim):
    stops = itertools.takewhile(
        lambda steps: restore_and_stop(cluster, kind, victim, steps), itertools.count(1)
    )
    # Some rows, the deletes, and the word to publish.
    assert len(list(stops)) >= 3
    assert not cluster.panics()


def test_a_backup_has_an_ids_delete_or_the_write_that_replaced_it(cluster):
    def upsert(name: str, ids: range, version: int) -> set[str]:
        points = [{"id": id, "vector": [id, 1], "version": version} for id in ids]
        return write(cluster, f"{name}/upsert", {"points": points})

    def run(*words: str) -> None:
        flags = ["--collection=feed", f"--url={cluster.urls[0]}"]
        subprocess.run([TRELLIS, "backup", *words, *flags], check=True, env=cluster.env)

    def bring_back(ids: range, has_ended: threading.Event) -> None:
        for at in itertools.takewhile(lambda _: not has_ended.is_set(), range(0, len(ids), 2)):
            upsert("feed", ids[at : at + 2], 3)

    call(cluster, "PUT", "feed", {"dim": 2})
    for round in range(4):
        ids, has_ended = range(2000 * round, 2000 * (round + 1)), threading.Event()
        write(cluster, "feed/delete", {"ids": [*ids], "versions": [2] * len(ids)})
        with ThreadPoolExecutor(8) as threads:
            feeds = [threads.submit(bring_back, ids[first::8], has_ended) for first in range(8)]
            run("create")
            has_ended.set()
        assert not any(feed.exception() for feed in feeds)
        run("restore", f"--as=feed-{round}")
        assert upsert(f"feed-{round}", ids, 1) == {"stale"}
