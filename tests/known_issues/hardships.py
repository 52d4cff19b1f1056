"""Slow and full disks, slow links, and the traffic that runs beside a test."""

import contextlib
import os
import socket
import threading
import time
from collections.abc import Callable, Iterator
from queue import SimpleQueue
from typing import Any

from lab import Lab, run

from harness import eventually, random_vectors

MIB = 1 << 20


@contextlib.contextmanager
def repeating(action: Callable[[], object], pause_s: float = 0.0) -> Iterator[None]:
    """Another thread repeats `action` meanwhile."""
    is_over = threading.Event()

    def repeat() -> None:
        while not is_over.wait(pause_s):
            action()

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()


def random_points(count: int, first: int = 0) -> list[dict[str, Any]]:
    vectors = random_vectors(count, seed=first).tolist()
    return [{"id": first + row, "vector": vector} for row, vector in enumerate(vectors)]


def is_full_reply(lab: Lab, search: dict[str, Any], via: int = 0) -> bool:
    status, reply = lab.post("search", search, via=via)
    return status == 200 and not reply["partial"]


def free_mib(lab: Lab, server: int) -> int:
    volume = os.statvfs(lab.volume(server))
    return volume.f_bavail * volume.f_frsize // MIB


def fill_disk(lab: Lab, server: int, left_mib: int = 8) -> None:
    """By default, this leaves less than any reserve."""
    assert lab.volume(server).is_mount()
    run("fallocate", f"--length={free_mib(lab, server) - left_mib}MiB", lab.volume(server) / "fill")


def slow_down_disk(lab: Lab, server: int, delay_ms: int = 500) -> None:
    """From now on, each of the server's syncs takes this much longer."""
    pid, syncs = lab.processes[server].pid, "fdatasync,fsync"
    delay = [f"--trace={syncs}", f"--inject={syncs}:delay_exit={delay_ms}ms"]
    trace = lab.directory / f"syncs-{server}.log"
    lab.spawn("strace", "-qq", "--follow-forks", f"--output={trace}", *delay, f"--attach={pid}")
    eventually(lambda: "TracerPid:\t0" not in run("cat", f"/proc/{pid}/status"))


class SlowLink:
    """A proxy before a server, which holds back what passes either way for `delay_s`."""

    def __init__(self, lab: Lab, server: int) -> None:
        self.delay_s = 0.0
        # Nothing passes while a test holds this lock.
        self.stalled = threading.Lock()
        # It counts the pieces that have `marker`. If it `swallows`, their connections then hang.
        self.marker, self.marked, self.swallows = b"no marker", 0, False
        self.port = 26_000 + server
        self.address = f"127.0.0.1:{self.port}"
        listener = lab.cleanup.enter_context(socket.create_server(("127.0.0.1", self.port)))
        lab.cleanup.callback(listener.shutdown, socket.SHUT_RDWR)
        self.spawn(self.accept, listener, int(lab.address(server).partition(":")[2]))

    @staticmethod
    def spawn(work: Callable[..., None], *arguments: object) -> threading.Thread:
        thread = threading.Thread(target=work, args=arguments, daemon=True)
        thread.start()
        return thread

    def accept(self, listener: socket.socket, port: int) -> None:
        with contextlib.suppress(OSError):
            while True:
                self.spawn(self.relay, listener.accept()[0], port)

    def relay(self, near: socket.socket, port: int) -> None:
        with (
            contextlib.suppress(OSError),
            near,
            socket.create_connection(("127.0.0.1", port)) as far,
        ):
            back = self.spawn(self.carry, far, near)
            self.carry(near, far)
            back.join()

    def carry(self, source: socket.socket, target: socket.socket) -> None:
        held: SimpleQueue[tuple[float, bytes]] = SimpleQueue()

        def take() -> None:
            with contextlib.suppress(OSError):
                while chunk := source.recv(1 << 16):
                    if self.marker in chunk:
                        self.marked += 1
                        while self.swallows and source.recv(1 << 16):
                            pass
                    held.put((time.monotonic() + self.delay_s, chunk))
            held.put((time.monotonic() + self.delay_s, b""))

        self.spawn(take)
        with contextlib.suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while True:
                due, chunk = held.get()
                time.sleep(max(0, due - time.monotonic()))
                with self.stalled:
                    pass
                if not chunk:
                    return target.shutdown(socket.SHUT_WR)
                target.sendall(chunk)
