"""Servers that a test starts one by one, and faults of their volumes and links."""

import contextlib
import ctypes
import fcntl
import http.client
import json
import os
import shutil
import signal
import struct
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import PATIENCE_S, ROOT, TRELLIS, eventually, is_listening

CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000
FS_IOC_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, 2


class BrokenPromise(Exception):
    """The only failure that is expected. A test whose set-up fails is a failure like any other."""


def known_issue(bug, needs_a_race=False):
    """A pass fails the test, unless the bug shows only by timing, which a fast machine can hide."""
    return pytest.mark.xfail(reason=f"bug {bug}", raises=BrokenPromise, strict=not needs_a_race)


def promised(is_kept, seen=""):
    if not is_kept:
        raise BrokenPromise(seen)


def within(seconds, condition):
    deadline = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return result


def run(*command, **options):
    words = list(map(str, command))
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True, **options).stdout


def old_build(commit):
    return run(ROOT / "scripts/build-recorded", commit).strip()


def points(ids, payload=lambda _: None):
    return [{"id": id, "vector": [id, 1], "payload": payload(id)} for id in ids]


def matching(key, **match):
    return {"must": [{"key": key, "match": match}]}


class Lab:
    """It needs a network namespace of its own, since its ports are fixed."""

    def __init__(self, directory):
        self.directory = directory
        self.processes, self.ports, self.cleanup = {}, {}, contextlib.ExitStack()
        # Without markers only the witnesses can notice an old disk, and most tests are of them.
        self.marker_dir = "off"
        # The data directories that are no longer where they began.
        self.moved: dict[int, Path] = {}

    def up(self, count, *flags, memory="512MiB", program=TRELLIS, after_init=lambda: None):
        self.flags, self.program = [f"--memory={memory}", *flags], program
        self.ports = {server: 25_000 + server for server in range(count)}
        run(program, "init", "--data", self.data(0))
        after_init()
        for server in self.ports:
            self.start(server, join=[self.address(0)] if server else [])
            self.await_ready(server)
        if count >= 3:
            self.await_whole()

    def address(self, server):
        return f"127.0.0.1:{self.ports.get(server, 25_000 + server)}"

    def url(self, server=0):
        return f"http://{self.address(server)}"

    def volume(self, server):
        return self.directory / f"volume-{server}"

    def data(self, server):
        return self.moved.get(server, self.volume(server) / "data")

    def log(self, server):
        return self.directory / f"server-{server}.log"

    def spawn(self, *command, **options):
        process = subprocess.Popen(list(map(str, command)), cwd=self.directory, **options)
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.kill)
        return process

    def start(self, server, *flags, join=None, program=None):
        others = [self.address(other) for other in self.ports if other != server]
        command = [program or self.program, "serve", "--threads=1", f"--data={self.data(server)}"]
        command += [f"--listen={self.address(server)}", *self.flags, *flags]
        command += [f"--join={address}" for address in (others if join is None else join)]
        with self.log(server).open("a") as log:
            env = os.environ | {"TRELLIS_MARKER_DIR": self.marker_dir}
            env = {name: value for name, value in env.items() if value is not None}
            # `cut` knows a server's packets by its group.
            self.processes[server] = self.spawn(
                *command, stderr=log, group=25_000 + server, env=env
            )
        # Some tests expect the server to refuse to start.
        process = self.processes[server]
        eventually(lambda: is_listening(self.address(server)) or process.poll() is not None)

    def kill(self, *servers, number=signal.SIGKILL):
        for server in servers:
            self.processes[server].send_signal(number)
        for server in servers:
            self.processes[server].wait(PATIENCE_S)

    def restart(self, server, *flags):
        self.kill(server, number=signal.SIGTERM)
        self.start(server, *flags)

    def waive(self, order, servers, without=()):
        """Gives each server `revive` or `end-wait`, as soon as it is a member."""
        for via in servers:
            eventually(
                lambda via=via: self.call("GET", "/healthz", via=via)[1].get("server") is not None
            )
            server = self.ok("GET", "/healthz", via=via)["server"]
            self.ok("POST", f"/v1/servers/{server}/{order}", {"without": list(without)}, via=via)

    def salvage_into_a_new_cluster(self, *servers):
        """Follows docs/recovery.md, for the collection `c`."""
        self.kill(*self.ports)
        run(TRELLIS, "salvage", *map(self.data, servers), "--out", self.directory / "salvaged")
        for server in self.ports:
            shutil.rmtree(self.data(server), ignore_errors=True)
        self.up(3)
        assert self.succeeds("import", "--allow-partial", "salvaged/c.parquet")

    def wipe(self, *servers):
        self.kill(*servers)
        for server in servers:
            shutil.rmtree(self.data(server))

    @contextlib.contextmanager
    def paused(self, server):
        self.processes[server].send_signal(signal.SIGSTOP)
        os.waitpid(self.processes[server].pid, os.WUNTRACED)
        yield
        self.processes[server].send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def own_network(self) -> Iterator[None]:
        """Servers that start meanwhile can reuse the ports of earlier ones, and hear none."""
        libc = ctypes.CDLL(None)
        with open("/proc/thread-self/ns/net") as former:
            assert libc.unshare(CLONE_NEWNET) == 0
            try:
                run("ip", "link", "set", "lo", "up")
                yield
            finally:
                assert libc.setns(former.fileno(), CLONE_NEWNET) == 0

    def cut(self, *links):
        """Drops all packets between these pairs of servers, and mends the other links."""
        ways = [way for link in links for way in (link, link[::-1])]
        rules = "".join(f"meta skgid {25_000 + a} tcp dport {self.ports[b]} drop;" for a, b in ways)
        chain = f"chain out {{ type filter hook output priority 0; {rules} }};"
        run("nft", "-f", "-", input=f"flush ruleset; table ip cuts {{ {chain} }}\n")

    def add_volume(self, server, mib=1024, kind="ext4"):
        volume = self.volume(server)
        volume.mkdir()
        run("truncate", f"--size={mib}M", volume.with_suffix(".img"))
        run(f"mkfs.{kind}", "-q", *["-m0", "-b4096"] * (kind == "ext4"), volume.with_suffix(".img"))
        self.mount(server)
        self.cleanup.callback(run, "umount", "--lazy", volume)

    def mount(self, server):
        run("mount", "-o", "loop", self.volume(server).with_suffix(".img"), self.volume(server))

    def unmount(self, server):
        eventually(lambda: subprocess.run(["umount", self.volume(server)]).returncode == 0)
        eventually(lambda: not run("losetup", "-j", self.volume(server).with_suffix(".img")))

    @contextlib.contextmanager
    def hung(self, server):
        assert self.volume(server).is_mount()
        run("fsfreeze", "--freeze", self.volume(server))
        try:
            yield
        finally:
            run("fsfreeze", "--unfreeze", self.volume(server))

    def snapshot(self, server):
        image = self.volume(server).with_suffix(".img")
        with self.hung(server):
            run("cp", "--sparse=always", image, image.with_suffix(".old"))

    def roll_back_in_place(self, server):
        volume = self.volume(server)
        device = run("findmnt", "--noheadings", "--output=SOURCE", volume).strip()
        # An open loop device stays attached.
        with open(device, "rb"):
            eventually(lambda: subprocess.run(["umount", volume]).returncode == 0)
            run("dd", f"if={volume.with_suffix('.old')}", f"of={device}", "bs=1M", "conv=fsync")
            run("mount", device, volume)

    def roll_back(self, server):
        self.unmount(server)
        self.volume(server).with_suffix(".old").replace(self.volume(server).with_suffix(".img"))
        self.mount(server)

    @contextlib.contextmanager
    def powerless(self, server):
        """Loses whatever the volume has not synced. Its users must end meanwhile."""
        assert self.volume(server).is_mount()
        descriptor = os.open(self.volume(server), os.O_RDONLY)
        fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSH))
        os.close(descriptor)
        yield
        self.unmount(server)
        self.mount(server)

    def stored_bytes(self, server):
        contents = []
        for file in self.data(server).iterdir():
            with contextlib.suppress(OSError):
                contents.append(file.read_bytes())
        return b"".join(contents)

    def peak_mib(self):
        with contextlib.ExitStack() as files:
            paths = [f"/proc/{process.pid}/status" for process in self.processes.values()]
            lines = [line for path in paths for line in files.enter_context(open(path))]
        return max(int(line.split()[1]) >> 10 for line in lines if line.startswith("VmHWM"))

    def send(self, method, path, body=None, via=0):
        """Sends a request, and returns the function that waits for its status and its reply."""
        link = http.client.HTTPConnection(self.address(via), timeout=PATIENCE_S)
        link.request(method, path, None if body is None else json.dumps(body))

        def receive():
            with contextlib.closing(link):
                reply = link.getresponse()
                text = reply.read().decode()
                return reply.status, json.loads(text) if text.startswith("{") else text

        return receive

    def call(self, method, path, body=None, via=0):
        try:
            return self.send(method, path, body, via)()
        except (OSError, http.client.HTTPException) as error:
            return 0, {"error": repr(error)}

    def ok(self, method, path, body=None, via=0):
        """Repeats a call for as long as the cluster is too busy for it, or `via` is starting."""

        def answer():
            status, reply = self.call(method, path, body, via)
            if status == 0 and "Refused" in reply["error"] and self.processes[via].poll() is None:
                return False
            assert status in (200, 429, 503, 504), reply
            return status == 200 and [reply]

        return eventually(answer)[0]

    def post(self, verb, body, name="c", via=0):
        return self.call("POST", f"/v1/collections/{name}/{verb}", body, via)

    def ask(self, verb, name="c", via=0, **body):
        return self.ok("POST", f"/v1/collections/{name}/{verb}", body, via)

    def create(self, name="c", dim=2, **settings):
        self.ok("PUT", f"/v1/collections/{name}", {"dim": dim, **settings})

    def saves(self, verb, items, name="c", via=0):
        status, reply = self.post(verb, {"ids" if verb == "delete" else "points": items}, name, via)
        return status == 200 and all(result["outcome"] == "saved" for result in reply["results"])

    def save(self, verb, items, name="c", via=0, batch=500):
        for first in range(0, len(items), batch):
            eventually(lambda at=first: self.saves(verb, items[at : at + batch], name, via))

    def status(self, via=0):
        return self.ok("GET", "/v1/cluster", via=via)

    def is_ready(self, *servers):
        return all(self.call("GET", "/readyz", via=server)[0] == 200 for server in servers)

    def await_ready(self, *servers):
        eventually(lambda: self.is_ready(*servers))

    def await_whole(self):
        def is_whole():
            status = self.status()
            ready = [server for server in status["servers"] if server["up"] and server["ready"]]
            return len(ready) == len(self.ports) and not status["warnings"]

        eventually(is_whole)

    def begin(self, *words, name="c", via=0, program=TRELLIS):
        """Starts a command about a collection. All that it prints goes to its `stdout`."""
        env = os.environ | {"TRELLIS_URL": self.url(via)}
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        return self.spawn(program, *words, f"--collection={name}", env=env, **pipes)

    def succeeds(self, *words, **options):
        command = self.begin(*words, **options)
        print(command.communicate(timeout=3 * PATIENCE_S)[0])
        assert command.returncode in (0, 1)
        return command.returncode == 0

    def load(self, vectors, *flags, **columns):
        lists = pa.FixedSizeListArray.from_arrays(np.float32(vectors).ravel(), vectors.shape[1])
        table = pa.table({"id": np.arange(len(vectors)), "vector": lists, **columns})
        pq.write_table(table, self.directory / "rows.parquet")
        assert self.succeeds("import", "rows.parquet", *flags, *["--payload"] * bool(columns))
        if len(self.ports) >= 3:
            self.await_whole()
