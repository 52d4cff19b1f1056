"""Clients behind a real nginx, which has deploy/nginx.conf with only its addresses changed."""

import http.server
import os
import shutil
import ssl
import subprocess
import threading
from contextlib import closing
from http.client import HTTPSConnection

import numpy as np
import pytest

import trellis
from harness import ROOT, TRELLIS, Cluster, eventually, is_listening, random_vectors


@pytest.fixture
def nginx(tmp_path, start, addresses):
    """Runs nginx with these settings, which must listen on the first address."""

    def run(settings):
        kinds = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
        paths = "".join(f"{kind}_temp_path .;" for kind in kinds)
        head = "daemon off; master_process off; pid pid; events {}"
        (tmp_path / "config").write_text(f"{head} http {{ access_log calls; {paths}\n{settings}}}")
        start("nginx", "-e", "stderr", "-p", tmp_path, "-c", "config")
        eventually(lambda: is_listening(addresses[0]))

    return run


@pytest.fixture
def shipped(nginx, tmp_path, addresses):
    """Runs the shipped settings before three servers, whose authority is in `certs`."""

    def run(servers, certs):
        shutil.copytree(certs / "127.0.0.1", tmp_path / "trellis")
        settings = (ROOT / "deploy/nginx.conf").read_text()
        settings = settings.replace("listen 443", f"listen {addresses[0]}")
        for number, server in enumerate(servers, 1):
            settings = settings.replace(f"trellis-{number}:7700", server)
        nginx(settings)
        return f"https://{addresses[0]}"

    return run


def test_large_calls_and_long_streams_go_through_the_proxy(shipped, tmp_path):
    vectors = random_vectors(6000, 96)
    np.save(tmp_path / "rows.npy", vectors[:4000])
    with Cluster(tmp_path, 3, "--tls") as cluster:
        servers = [url.removeprefix("https://") for url in cluster.urls]
        url = shipped(servers, cluster.directory / "certs")
        ca, key = cluster.ca, cluster.api_key
        env = os.environ | {"TRELLIS_URL": url, "TRELLIS_CA": ca, "TRELLIS_API_KEY": key}
        command = [TRELLIS, "import", "--behind-proxy", "--collection=c", tmp_path / "rows.npy"]
        subprocess.check_call(command, env=env)
        subprocess.check_call([*command, "--append", "--first-id=6000"], env=env)
        with trellis.Client(url, behind_proxy=True, ca=ca, api_key=key) as client:
            points = client.collection("c")
            points.upsert(range(4000, 6000), vectors[4000:])
            assert np.array_equal(points.get(range(6000)).vectors, vectors)
            for row in range(20):
                hits = points.search(vectors[row], k=2, deadline=10)
                assert sorted(hits.ids) == [row, 6000 + row]
            client.create("other", dim=2).drop()
        # Qdrant's gRPC needs the trailers too. The request is one empty message.
        curl = ["curl", "-si", "--http2", "--noproxy", "*", "--cacert", ca, "--data-binary", "@-"]
        curl += ["-H", "content-type: application/grpc", f"{url}/qdrant.Qdrant/HealthCheck"]
        assert b"grpc-status: 0" in subprocess.check_output(curl, input=bytes(5))

    eventually(lambda: (tmp_path / "calls").read_text().count("/search ") >= 20)
    assert all(call in (tmp_path / "calls").read_text() for call in ["/SendRows ", "/Merge "])


@pytest.fixture
def silent_servers(tmp_path):
    """The addresses of three that hang up on each request, and the requests that they have read."""
    subprocess.check_call([TRELLIS, "certs", "--dir", tmp_path / "certs", "127.0.0.1"])
    context, requests = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), []
    context.load_cert_chain(*(tmp_path / f"certs/127.0.0.1/{name}.pem" for name in ["cert", "key"]))

    class Handler(http.server.BaseHTTPRequestHandler):
        def hang_up(self):
            body = self.rfile.read(int(self.headers.get("content-length", 0)))
            requests.append((self.command, self.path, body))

        do_GET = do_PUT = do_DELETE = do_POST = do_PATCH = hang_up

    servers = [http.server.HTTPServer(("127.0.0.1", 0), Handler) for _ in range(3)]
    for server in servers:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
    yield [f"127.0.0.1:{server.server_port}" for server in servers], requests
    for server in servers:
        server.shutdown()
        server.server_close()


def call(tmp_path, address, method):
    context = ssl.create_default_context(cafile=tmp_path / "certs/ca.pem")
    with closing(HTTPSConnection(address, context=context)) as connection:
        connection.request(method, "/collections/a%20b/points?wait=true", b"{}")
        return connection.getresponse().status


@pytest.mark.parametrize("method", ["PUT", "DELETE", "POST", "PATCH"])
def test_a_write_is_never_sent_twice(shipped, silent_servers, tmp_path, addresses, method):
    servers, requests = silent_servers
    shipped(servers, tmp_path / "certs")
    assert call(tmp_path, addresses[0], method) == 502
    assert requests == [(method, "/collections/a%20b/points?wait=true", b"{}")]


def test_a_search_goes_round_servers_that_are_down(shipped, silent_servers, tmp_path, addresses):
    servers, requests = silent_servers
    shipped([*addresses[1:3], servers[0]], tmp_path / "certs")
    call(tmp_path, addresses[0], "POST")
    assert len(requests) == 1


def test_the_command_line_says_that_a_proxy_lacks_http_2(nginx, cluster, addresses):
    server = "server {{ listen {}; location / {{ proxy_pass {}; }} }}"
    fronts = [addresses[0], f"{addresses[1]} http2"]
    nginx("".join(server.format(front, cluster.urls[0]) for front in fronts))
    plain, front_only = (f"http://{address}" for address in addresses[:2])
    for url, lacks_it in [(plain, True), (front_only, True), (addresses[3], False)]:
        done = subprocess.run([TRELLIS, "status", "--url", url], capture_output=True, text=True)
        assert (done.returncode, "must pass on HTTP/2" in done.stderr) == (1, lacks_it), done.stderr
