"""Drives each route at its limits with many callers at once, while another key searches.

    python tests/floods.py --memory 128 256 2048

For each route the server is restarted on a copy of the same data. It prints the peak resident
size, the other key's longest waits and the callers' outcomes, and exits with 1 if a server died,
passed `--memory`, or kept the other key waiting for a second. It needs `grpcio`.
"""

import argparse
import collections
import contextlib
import functools
import http.client
import json
import multiprocessing
import pathlib
import posixpath
import re
import shutil
import ssl
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.sharedctypes import SynchronizedArray
from multiprocessing.synchronize import Event

import grpc

from flood_requests import SETTINGS, Request, requests, stored_points
from harness import PATIENCE_S, TRELLIS, claim_ports, eventually

# A server's address, its authority's certificate, and an API key.
Caller = tuple[str, str, str]


@functools.cache
def trusting(authority: str) -> ssl.SSLContext:
    return ssl.create_default_context(cadata=authority)


def call(caller: Caller, request: Request, patience_s: float = PATIENCE_S) -> int | str:
    """Makes a call on a new connection, reads all of its reply, and returns its status."""
    (address, authority, key), (method, path, body) = caller, request
    if method == "GRPC":
        options = [("grpc.max_receive_message_length", -1), ("grpc.use_local_subchannel_pool", 1)]
        options += [("grpc.enable_http_proxy", 0), ("grpc.enable_retries", 0)]
        credentials = grpc.ssl_channel_credentials(authority.encode())
        with grpc.secure_channel(address, credentials, options) as channel:
            stub = channel.unary_stream(posixpath.join("/trellis.v1.Trellis", path))
            try:
                collections.deque(stub(body, patience_s, [("authorization", f"Bearer {key}")]), 0)
            except grpc.RpcError as error:
                return error.code().name
        return 200
    link = http.client.HTTPSConnection(address, timeout=patience_s, context=trusting(authority))
    with contextlib.closing(link):
        try:
            link.request(method, path, body, {"Authorization": f"Bearer {key}"})
            reply = link.getresponse()
            is_saved = True
            while chunk := reply.read(1 << 20):
                is_saved &= b'"refused"' not in chunk and b'"unknown"' not in chunk
        except (OSError, http.client.HTTPException) as error:
            return type(error).__name__
    return reply.status if is_saved or method == "GET" else "unsaved"


def peak_mib(pid: int) -> int:
    status = pathlib.Path(f"/proc/{pid}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) >> 10


def trellis(*words: object) -> str:
    command = [TRELLIS, *map(str, words)]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()


class Server:
    def __init__(self, directory: pathlib.Path, memory_mib: int) -> None:
        self.directory, self.memory_mib = directory, memory_mib
        keys = [trellis("key", "read-write", "--file", directory / "keys") for _ in range(2)]
        self.address = f"127.0.0.1:{claim_ports(1)}"
        trellis("certs", "--dir", directory / "certs", "127.0.0.1")
        authority = (directory / "certs/ca.pem").read_text()
        self.flooder, self.other = [(self.address, authority, key) for key in keys]
        trellis("init", "--data", directory / "data")
        with self.running():
            for name, settings in SETTINGS.items():
                self.insist(("PUT", f"/v1/collections/{name}", json.dumps(settings).encode()))
            for request in stored_points():
                self.insist(request)
        shutil.copytree(directory / "data", directory / "filled")

    def insist(self, request: Request) -> None:
        eventually(lambda: call(self.flooder, request) == 200)

    @contextlib.contextmanager
    def running(self) -> Iterator[subprocess.Popen]:
        command = [TRELLIS, "serve", "--alone", "--data=data", "--keys=keys", "--threads=4"]
        command += [f"--listen={self.address}", f"--memory={self.memory_mib}MiB"]
        command += ["--tls=certs/127.0.0.1"]
        with (self.directory / "log").open("w") as log:
            options = {"cwd": self.directory, "stderr": log, "stdin": subprocess.PIPE}
            with subprocess.Popen([*command, "--exit-with-stdin"], **options) as process:
                try:
                    self.insist(("GET", "/readyz", None))
                    yield process
                finally:
                    process.kill()

    def flood(self, request: Request, callers: int, seconds: float) -> tuple[bool, str]:
        for file in (self.directory / "data").iterdir():
            file.unlink()
        shutil.copytree(self.directory / "filled", self.directory / "data", dirs_exist_ok=True)
        spawning = multiprocessing.get_context("spawn")
        waits, is_over = spawning.Array("d", 3), spawning.Event()
        with self.running() as process, ThreadPoolExecutor(callers) as pool:
            other = spawning.Process(target=watch, args=(self.other, waits, is_over))
            other.start()
            eventually(lambda: waits[1])
            ends_at = time.monotonic() + seconds

            def keep_calling(_: int) -> list[int | str]:
                statuses = [call(self.flooder, request)]
                while time.monotonic() < ends_at:
                    statuses.append(call(self.flooder, request))
                return statuses

            seen = collections.Counter(
                s for of in pool.map(keep_calling, range(callers)) for s in of
            )
            is_over.set()
            other.join()
            if process.poll() is not None:
                return False, "it died: " + (self.directory / "log").read_text()[-1000:]
            peak = peak_mib(process.pid)
        search_s, health_s, failures = waits
        is_kept = peak <= self.memory_mib and max(search_s, health_s) < 1 and not failures
        waited = f"search {search_s:.2f} s, healthz {health_s:.2f} s, {failures:.0f} failed"
        return is_kept, f"{peak:4} MiB, {waited}, {dict(seen)}"


def watch(caller: Caller, waits: SynchronizedArray, is_over: Event) -> None:
    """Records the longest waits for a search and for `/healthz`, and then how many failed."""
    search = json.dumps({"vector": [0, 0], "deadline_ms": 1000}).encode()
    asked = [("POST", "/v1/collections/other/search", search), ("GET", "/healthz", None)]
    while not is_over.wait(0.02) and multiprocessing.parent_process().is_alive():
        for kind, request in enumerate(asked):
            began = time.monotonic()
            waits[2] += call(caller, request) != 200
            waits[kind] = max(waits[kind], time.monotonic() - began)


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--memory", type=int, nargs="+", default=[128, 256, 2048], metavar="MIB")
    parser.add_argument("--callers", type=int, default=200)
    parser.add_argument("--seconds", type=float, default=4)
    parser.add_argument("--routes", default="", metavar="REGEX")
    args, all_kept = parser.parse_args(), True
    for memory_mib in args.memory:
        with tempfile.TemporaryDirectory() as directory:
            server = Server(pathlib.Path(directory), memory_mib)
            for name, request in requests():
                if re.search(args.routes, name):
                    is_kept, seen = server.flood(request, args.callers, args.seconds)
                    print("ok  " if is_kept else "FAIL", memory_mib, f"{name:28}", seen, flush=True)
                    all_kept &= is_kept
    return all_kept


if __name__ == "__main__":
    sys.exit(not main())
