"""Real clusters, started by `trellis cluster up`, and ways to harm them."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import time
import urllib.request
from pathlib import Path

import numpy as np

import trellis

ROOT = Path(__file__).parent.parent
TRELLIS = Path(os.environ.get("TRELLIS", ROOT / "target/release/trellis")).resolve()
# Long enough for a slow machine. No test waits this long unless it fails.
PATIENCE_S = 60
# What the commands print goes here, so that standard output is left for a caller's own results.
STDERR = 2
CLAIMS = contextlib.ExitStack()


def eventually(condition):
    deadline = time.monotonic() + PATIENCE_S
    while not (result := condition()):
        assert time.monotonic() < deadline, "it never came true"
        time.sleep(0.05)
    return result


def claim_ports(count):
    """The first of `count` ports that no other test will be given while this process lasts.

    They are below the range of outgoing connections, and apart from those that `trellis cluster up`
    and the audit choose. A claim is an abstract socket, so it holds while its server is down.
    """
    for base in range(20_000, 28_000, 10):
        with contextlib.suppress(OSError), contextlib.ExitStack() as claims:
            for block in range(base, base + count, 10):
                claims.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0trellis-tests-{block}")
            if not any(is_listening(f"127.0.0.1:{port}") for port in range(base, base + count)):
                CLAIMS.push(claims.pop_all())
                return base
    raise AssertionError("no ports are free")


def is_listening(address):
    host, port = address.split(":")
    with socket.socket() as probe:
        return probe.connect_ex((host, int(port))) == 0


def fetch(url):
    """The body of a success, or else `None`."""
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.suppress(OSError), direct.open(url, timeout=PATIENCE_S) as reply:
        return reply.read().decode()


def random_vectors(count, dim=8, seed=0):
    return np.random.default_rng(seed).standard_normal((count, dim), np.float32)


class Cluster(contextlib.AbstractContextManager):
    def __init__(self, directory, servers, *flags, memory="512MiB", threads=1, env=None):
        self.directory, self.env = directory / "cluster", env
        sizes = ["--servers", str(servers), "--memory", memory, "--threads", str(threads)]
        ports = [] if "--base-port" in flags else ["--base-port", str(claim_ports(servers))]
        self.command("up", *sizes, *ports, *flags)
        self.urls = [server["url"] for server in self.cluster_file["servers"]]
        credentials = self.cluster_file.get("credentials", {})
        self.ca, self.api_key = credentials.get("ca"), credentials.get("api_key")

    def __exit__(self, *_):
        for server in range(len(self.urls)):
            with contextlib.suppress(ProcessLookupError):
                self.signal(server, signal.SIGKILL)

    @property
    def cluster_file(self):
        return json.loads((self.directory / "cluster.json").read_text())

    def command(self, *arguments):
        command = [TRELLIS, "cluster", *arguments, "--dir", self.directory]
        subprocess.run(command, check=True, stdout=STDERR, env=self.env)

    def signal(self, server, number):
        os.kill(self.cluster_file["servers"][server]["pid"], number)

    def client(self, **options):
        return trellis.Client(self.urls[0], ca=self.ca, api_key=self.api_key, **options)

    def load(self, name, vectors, *flags):
        file = self.directory / f"{name}.npy"
        np.save(file, vectors)
        access = ["--ca", self.ca, "--api-key", self.api_key] if self.ca else []
        command = [TRELLIS, "import", "--url", self.urls[0], *access, "--collection", name, file]
        subprocess.run([*command, *flags], check=True, stdout=STDERR)

    def panics(self):
        logs = [log.read_text() for log in self.directory.glob("*.log")]
        assert logs
        return [line for log in logs for line in log.splitlines() if "panicked" in line]
